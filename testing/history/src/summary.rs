//! Histories in figures. Waits run from when an operation was due; one that brought no result waited forever.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::{Action, History, Micros, Operation, Outcome, Promise, Refusal, SECOND, Verdict};

/// The causes of a refusal, which are listed even when there was none.
const CAUSES: [&str; 4] = ["overload", "outage", "deadline", "throttled"];
const KINDS: [(&str, Action); 4] =
    [("by_name", Action::Get), ("hinted", Action::GetHinted), ("long", Action::GetLong), ("search", Action::Search)];

/// The last line that a trial prints. Counts cover reads and writes: `offered = completed + not_found + refused`.
#[derive(Debug, Serialize)]
pub struct Summary {
    pub offered: usize,
    pub completed: usize,
    pub not_found: usize,
    /// Everything that brought no result; `refused_by` says why.
    pub refused: usize,
    pub violations: usize,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub worst_10s_p99_ms: Option<f64>,
    pub put_p99_ms: Option<f64>,
    pub cpu_ms_per_get: Option<f64>,
    pub reader_sent_bytes_per_get: Option<f64>,
    pub reader_received_bytes_per_get: Option<f64>,

    pub gets: usize,
    pub gets_refused: usize,
    pub writes: usize,
    pub writes_refused: usize,
    /// For each kind of read that there was.
    pub waits_by: BTreeMap<&'static str, Kind>,
    pub refused_by: BTreeMap<&'static str, usize>,
    pub violations_by: BTreeMap<Promise, usize>,
    /// From time zero until the last operation was due.
    pub seconds: f64,
    /// Retrievals that brought a result, over the time from zero until the last of them returned.
    pub answered_per_s: Option<f64>,
    /// Over the retrievals that brought a result, for runs that refuse on purpose.
    pub answered_p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    pub put_p50_ms: Option<f64>,
    pub refusal_p99_ms: Option<f64>,
    pub refusal_max_ms: Option<f64>,
    /// How late the generator itself began operations. It is part of every wait.
    pub generator_lag_p99_ms: Option<f64>,
    pub cpu_ms_per_get_by_role: BTreeMap<String, Option<f64>>,
    pub unexplained_reads: usize,
    pub seed: Option<u64>,
    pub setup: Option<String>,
    pub shared: Option<String>,
    pub notes: Vec<String>,
}

/// The reads of one kind.
#[derive(Debug, Serialize)]
pub struct Kind {
    pub count: usize,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

impl Summary {
    pub fn new(histories: &[History], verdict: &Verdict) -> Self {
        let all = operations(histories);
        let (gets, writes): (Vec<&Operation>, Vec<_>) = all.iter().partition(|op| op.is_get());
        let refused: Vec<_> = all.iter().filter(|op| !op.is_answered()).collect();
        let gets_refused = refused.iter().filter(|op| op.is_get()).count();
        let answered = gets.len() - gets_refused;
        let not_found = gets.iter().filter(|op| matches!(op.outcome, Outcome::Read { value: None, .. })).count();

        let of_kind = |action| {
            let waits = Waits::of(gets.iter().copied().filter(|op| op.action == action));
            let [p50_ms, p99_ms] = [50, 99].map(|percent| waits.percentile_ms(percent));
            (!waits.0.is_empty()).then_some(Kind { count: waits.0.len(), p50_ms, p99_ms })
        };
        let waits = Waits::of(gets.iter().copied());
        let put_waits =
            Waits::of(writes.iter().copied().filter(|op| matches!(op.action, Action::Put(_) | Action::PutLong(_))));
        let refusal_waits = Waits::new(refused.iter().map(|op| op.returned - op.at));
        let start = start(histories);
        let since_start = |time: Option<Micros>| (time.unwrap_or(start) - start) as f64 / SECOND as f64;
        let last_answer = gets.iter().filter(|op| op.is_answered()).map(|op| op.returned).max();

        let per_get = |total: f64| ratio(total, answered as f64);
        let costs = || histories.iter().map(|history| &history.costs);
        let cpu_ms = totals(costs().flat_map(|costs| costs.cpu_ms.clone()));
        let mut notes = verdict.notes.clone();
        if !cpu_ms.contains_key("server") {
            notes.push("cpu_ms_per_get leaves out the library's nodes, which the generators could not see".into());
        }
        Self {
            offered: all.len(),
            completed: all.len() - not_found - refused.len(),
            not_found,
            refused: refused.len(),
            violations: verdict.violations.len(),
            p50_ms: waits.percentile_ms(50),
            p99_ms: waits.percentile_ms(99),
            worst_10s_p99_ms: worst_10s_p99_ms(&gets),
            put_p99_ms: put_waits.percentile_ms(99),
            cpu_ms_per_get: per_get(cpu_ms.values().sum()),
            reader_sent_bytes_per_get: per_get(costs().map(|costs| costs.reader_sent_bytes as f64).sum()),
            reader_received_bytes_per_get: per_get(costs().map(|costs| costs.reader_received_bytes as f64).sum()),
            gets: gets.len(),
            gets_refused,
            writes: writes.len(),
            writes_refused: refused.len() - gets_refused,
            waits_by: KINDS.into_iter().filter_map(|(name, action)| Some((name, of_kind(action)?))).collect(),
            refused_by: totals(refused.iter().map(|op| (reason(&op.outcome), 1)).chain(CAUSES.map(|cause| (cause, 0)))),
            violations_by: totals(verdict.violations.iter().map(|violation| (violation.promise, 1))),
            seconds: since_start(all.last().map(|op| op.at)),
            answered_per_s: ratio(answered as f64, since_start(last_answer)),
            answered_p99_ms: Waits::of(gets.iter().copied().filter(|op| op.is_answered())).percentile_ms(99),
            max_ms: waits.percentile_ms(100),
            put_p50_ms: put_waits.percentile_ms(50),
            refusal_p99_ms: refusal_waits.percentile_ms(99),
            refusal_max_ms: refusal_waits.percentile_ms(100),
            generator_lag_p99_ms: Waits::new(all.iter().map(|op| op.called - op.at)).percentile_ms(99),
            cpu_ms_per_get_by_role: cpu_ms.into_iter().map(|(role, total)| (role, per_get(total))).collect(),
            unexplained_reads: verdict.unexplained_reads,
            seed: histories.first().map(|history| history.header.seed),
            setup: histories.first().map(|history| history.header.setup.clone()),
            shared: histories.first().map(|history| history.header.shared.clone()),
            notes,
        }
    }
}

/// The operations that fell due in one second of a run.
#[derive(Debug, Serialize)]
pub struct Second {
    pub second: i64,
    pub gets: usize,
    pub gets_refused: usize,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// Over the reads that brought a result, and over the others.
    pub answered_p99_ms: Option<f64>,
    pub refusal_p99_ms: Option<f64>,
    pub writes: usize,
    pub writes_refused: usize,
    pub write_max_ms: Option<f64>,
}

pub fn timeline(histories: &[History]) -> Vec<Second> {
    let start = start(histories);
    let second = |op: &Operation| (op.at - start) / SECOND;
    let row = |due: &[&Operation]| {
        let (gets, writes): (Vec<&Operation>, Vec<_>) = due.iter().partition(|op| op.is_get());
        let refused = |operations: &[&Operation]| operations.iter().filter(|op| !op.is_answered()).count();
        let waits = Waits::of(gets.iter().copied());
        let p99_ms = |is_answered: bool| {
            let reads = gets.iter().filter(|op| op.is_answered() == is_answered);
            Waits::new(reads.map(|op| op.returned - op.at)).percentile_ms(99)
        };
        Second {
            second: second(due[0]),
            gets: gets.len(),
            gets_refused: refused(&gets),
            p50_ms: waits.percentile_ms(50),
            p99_ms: waits.percentile_ms(99),
            answered_p99_ms: p99_ms(true),
            refusal_p99_ms: p99_ms(false),
            writes: writes.len(),
            writes_refused: refused(&writes),
            write_max_ms: Waits::of(writes.iter().copied()).percentile_ms(100),
        }
    };
    operations(histories).chunk_by(|a, b| second(a) == second(b)).map(row).collect()
}

/// In the order they fell due.
fn operations(histories: &[History]) -> Vec<&Operation> {
    let mut operations: Vec<_> = histories.iter().flat_map(|history| &history.operations).collect();
    operations.sort_by_key(|op| op.at);
    operations
}

fn start(histories: &[History]) -> Micros {
    histories.iter().map(|history| history.header.start).min().unwrap_or(0)
}

fn reason(outcome: &Outcome) -> &'static str {
    match outcome {
        Outcome::Refused { why: Refusal::Overload, .. } => "overload",
        Outcome::Refused { why: Refusal::Throttled, .. } => "throttled",
        Outcome::Refused { why: Refusal::Deadline, .. } => "deadline",
        Outcome::Refused { why: Refusal::Unavailable, .. } => "outage",
        Outcome::Unknown { .. } => "unknown_outcome",
        Outcome::Stalled => "stalled",
        _ => "error",
    }
}

/// The window slides a second at a time, so that a bad moment cannot hide by straddling two.
fn worst_10s_p99_ms(gets: &[&Operation]) -> Option<f64> {
    let (first, last) = (gets.first()?.at, gets.last()?.at);
    let before = |time: Micros| gets.partition_point(|op| op.at < time);
    let windows = (first..=(last - 9 * SECOND).max(first)).step_by(SECOND as usize);
    let mut windows = windows.map(|from| &gets[before(from)..before(from + 10 * SECOND)]).filter(|due| !due.is_empty());
    windows.try_fold(0.0, |worst: f64, due| Some(worst.max(Waits::of(due.iter().copied()).percentile_ms(99)?)))
}

fn totals<K: Ord, V: Default + std::ops::AddAssign>(amounts: impl Iterator<Item = (K, V)>) -> BTreeMap<K, V> {
    let mut totals = BTreeMap::new();
    amounts.for_each(|(key, amount)| *totals.entry(key).or_default() += amount);
    totals
}

fn ratio(total: f64, count: f64) -> Option<f64> {
    (count > 0.0).then(|| (total / count * 1000.0).round() / 1000.0)
}

/// Sorted.
struct Waits(Vec<Micros>);

impl Waits {
    const ENDLESS: Micros = Micros::MAX;

    fn new(waits: impl Iterator<Item = Micros>) -> Self {
        let mut waits: Vec<_> = waits.collect();
        waits.sort_unstable();
        Self(waits)
    }

    fn of<'a>(operations: impl Iterator<Item = &'a Operation>) -> Self {
        Self::new(operations.map(|op| if op.is_answered() { op.returned - op.at } else { Self::ENDLESS }))
    }

    /// By nearest rank.
    fn percentile_ms(&self, percent: usize) -> Option<f64> {
        let wait = self.0[(self.0.len() * percent).div_ceil(100).checked_sub(1)?];
        (wait != Self::ENDLESS).then(|| wait as f64 / 1000.0)
    }
}
