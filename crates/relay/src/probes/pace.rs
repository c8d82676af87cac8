//! When to probe, and how to look like a reader. There is no I/O here.
//!
//! Probes are scans, which a library at its peak cannot spare many of. So the relays share one small budget,
//! in proportion to their readers. Every query that a server sees is then about equally likely to be a probe.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanternfold_protocol::Members;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::queries::Span;
use lanternfold_protocol::timing::{LONG_CATCH_UP, WATCH_PAUSE};
use lanternfold_protocol::trust::PublicKey;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

/// Probes a second, up to half of them twins. A server that lies to a tenth of them is missed for
/// 30 s about once in 3 million times. If it lies to a tenth of one kind alone, that is once in 2,000 at worst.
const BUDGET: f64 = 5.0;
/// Those 30 s. A relay keeps its budget for so long after its last reader, and one relay's hints count for so long at a stretch.
const TIME_TO_CATCH: Duration = Duration::from_secs(30);
/// The budget of a relay without readers. It is enough to show operators a damaged server.
const IDLE_BUDGET: f64 = 0.5;
/// However few readers a relay has, it takes this part of an equal share.
const LEAST_SHARE: f64 = 0.25;
/// Rates are averages over about this long.
const MEMORY: Duration = Duration::from_secs(5);
/// The rate of lone probes is worked out afresh at least this often.
const RETHINK: Duration = Duration::from_millis(250);

/// In the long run one relay's hints count for one part in so many of the time.
const HINT_RECOVERY: u32 = 10;

/// How many readers' visits, and how many pinned heads, are remembered.
const REMEMBERED: usize = 64;
/// Of the retrievals that followed one pin, this many are remembered.
const LONGEST_VISIT: usize = 16;

pub struct ProbeRate {
    rng: StdRng,
    /// This relay's share of the budget.
    share: f64,
    readers: Count,
    last_reader: Option<Instant>,
    /// Retrievals and probes sent since the last look at the servers; and up to that look, ours and everyone's.
    sent: f64,
    ours: Count,
    everyones: Count,
    /// Each server's count of queries at the last look.
    counters: BTreeMap<PublicKey, u64>,
    hinted_until: Option<Instant>,
    /// For each relay that has given hints, when its allowance will be whole again.
    hinters: BTreeMap<PublicKey, Instant>,
    /// The latest heads, the oldest first.
    heads: VecDeque<Head>,
    /// When a reader's pin last began or ended, and whether it began.
    last_pin: Option<(Instant, bool)>,
    /// For each of the latest pins, the retrievals that followed it.
    visits: VecDeque<Vec<Timing>>,
}

/// How a reader's retrieval stood to the pins before it, as a server could see.
#[derive(Clone, Copy, Default)]
pub struct Timing {
    pin: Option<Instant>,
    /// Whether it came while that pin was under way. The delay then counts from its start, and otherwise from its end.
    pub is_beside_pin: bool,
    pub delay: Duration,
    snapshots_behind: u64,
    pub span: Span,
}

/// A count in which the past fades.
#[derive(Default)]
struct Count(Option<(f64, Instant)>);

impl ProbeRate {
    pub fn new(seed: [u8; 32]) -> Self {
        let (readers, last_reader, sent, ours, everyones, counters) = Default::default();
        let (hinted_until, hinters, heads, last_pin, visits) = Default::default();
        let (rng, share) = (StdRng::from_seed(seed), 0.0);
        Self {
            rng,
            share,
            readers,
            last_reader,
            sent,
            ours,
            everyones,
            counters,
            hinted_until,
            hinters,
            heads,
            last_pin,
            visits,
        }
    }

    pub fn note_pin_begun(&mut self) {
        self.last_pin = Some((Instant::now(), true));
    }

    /// A reader's pin has ended with this head.
    pub fn note_pin(&mut self, head: Head) {
        self.last_pin = Some((Instant::now(), false));
        self.note_head(head);
    }

    /// A reader's retrieval has come. Returns its timing and, if it is to have a twin, whether that goes first.
    pub fn note_reader(&mut self, head: &Head, span: Span) -> (Timing, Option<bool>) {
        self.last_reader = Some(Instant::now());
        let readers = self.readers.add(1.0) / MEMORY.as_secs_f64();
        let chance = self.twins_per_second(readers) / readers;
        let timing = Timing {
            pin: self.last_pin.map(|(at, _)| at),
            is_beside_pin: self.last_pin.is_some_and(|(_, began)| began),
            delay: self.last_pin.map_or(Duration::ZERO, |(at, _)| at.elapsed().min(LONG_CATCH_UP)),
            snapshots_behind: self.heads.back().map_or(0, |newest| newest.number().saturating_sub(head.number())),
            span,
        };
        (timing, self.rng.random_bool(chance).then(|| self.rng.random()))
    }

    /// Keeps the timing of a retrieval that the servers answered, for lone probes to imitate.
    pub fn learn(&mut self, timing: Timing) {
        match self.visits.iter_mut().rfind(|visit| visit[0].pin == timing.pin) {
            Some(visit) if visit.len() < LONGEST_VISIT => visit.push(timing),
            _ => remember(&mut self.visits, vec![timing]),
        }
    }

    /// A forged head would otherwise be the newest for ever.
    pub fn keep_valid_heads(&mut self, members: &Members) {
        self.heads.retain(|head| members.upholds(head));
    }

    /// Some reader's visit, for lone probes to replay.
    pub fn draw_visit(&mut self) -> Vec<Timing> {
        let drawn = self.rng.random_range(0..self.visits.len().max(1));
        self.visits.get(drawn).cloned().unwrap_or(vec![Timing::default()])
    }

    /// The head for each of those probes, given the outcome of their own pin if they wait for it.
    pub fn heads_for(&mut self, visit: &[Timing], pinned: Option<Head>) -> Option<Vec<Head>> {
        pinned.inspect(|&pinned| self.note_head(pinned));
        let newest = pinned.or(self.heads.back().copied())?;
        let imitate = |timing: &Timing| {
            let wanted = newest.number().saturating_sub(timing.snapshots_behind);
            self.heads.iter().copied().find(|head| head.number() >= wanted).unwrap_or(newest)
        };
        Some(visit.iter().map(imitate).collect())
    }

    /// How long to pause, and whether a visit of lone probes is due then. The past says nothing of when the next will be.
    pub fn next_visit(&mut self) -> (Duration, bool) {
        let mean_length =
            self.visits.iter().map(Vec::len).sum::<usize>().max(1) as f64 / self.visits.len().max(1) as f64;
        let readers = self.readers.add(0.0) / MEMORY.as_secs_f64();
        let rate = self.probes_per_second() - self.twins_per_second(readers);
        let pause = -(1.0 - self.rng.random::<f64>()).ln() * mean_length / rate;
        if pause < RETHINK.as_secs_f64() { (Duration::from_secs_f64(pause), true) } else { (RETHINK, false) }
    }

    /// A retrieval or a probe has gone to the servers.
    pub fn note_sent(&mut self) {
        self.sent += 1.0;
    }

    /// Works out this relay's share from the servers' counts of queries.
    /// If the load were even, its share would be one in `relays`. Liars cannot move a median.
    pub fn note_counters(&mut self, counters: &[(PublicKey, u64)], relays: usize) {
        let rise = |&(key, now): &(PublicKey, u64)| now.checked_sub(self.counters.insert(key, now)?);
        let mut rises: Vec<u64> = counters.iter().filter_map(rise).collect();
        rises.sort_unstable();
        let everyones = self.everyones.add(rises.get(rises.len() / 2).map_or(0.0, |&rise| rise as f64));
        let (ours, equal) = (self.ours.add(std::mem::take(&mut self.sent)), 1.0 / relays.max(1) as f64);
        self.share = ((ours + equal) / (everyones + 1.0)).clamp(LEAST_SHARE * equal, 1.0);
    }

    /// Another relay says that it has caught a server that this one still uses.
    pub fn hint(&mut self, from: PublicKey) {
        let now = Instant::now();
        // Until the next hint is due, and a little longer.
        let until = now + 2 * WATCH_PAUSE;
        let gained = until - self.hinted_until.map_or(now, |earlier| earlier.max(now));
        let whole_at = self.hinters.entry(from).or_insert(now);
        let whole_after = now.max(*whole_at) + gained * HINT_RECOVERY;
        if whole_after <= now + TIME_TO_CATCH * HINT_RECOVERY {
            (*whole_at, self.hinted_until) = (whole_after, Some(until));
        }
    }

    /// At most every other retrieval has a twin. Lone probes take what that leaves of the budget.
    fn twins_per_second(&self, readers_per_second: f64) -> f64 {
        self.probes_per_second().min(readers_per_second) / 2.0
    }

    fn probes_per_second(&self) -> f64 {
        let has_readers = self.last_reader.is_some_and(|at| at.elapsed() < TIME_TO_CATCH);
        let is_hinted = self.hinted_until.is_some_and(|until| Instant::now() < until);
        let budget = if has_readers { BUDGET } else { IDLE_BUDGET };
        budget * if is_hinted { 1.0 } else { self.share }
    }

    pub fn note_head(&mut self, head: Head) {
        if self.heads.back().is_none_or(|newest| newest.number() < head.number()) {
            remember(&mut self.heads, head);
        }
    }
}

impl Count {
    /// Returns the new count.
    fn add(&mut self, more: f64) -> f64 {
        let left = self.0.map_or(0.0, |(count, at)| count * (-at.elapsed().div_duration_f64(MEMORY)).exp());
        self.0.insert((left + more, Instant::now())).0
    }
}

fn remember<T>(latest: &mut VecDeque<T>, new: T) {
    if latest.len() == REMEMBERED {
        latest.pop_front();
    }
    latest.push_back(new);
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::catalog::{Commit, Manifest};
    use lanternfold_protocol::trust::SigningKey;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn lone_probes_come_as_many_as_late_and_as_far_behind_as_a_reader_did() {
        let (key, mut pace) = (SigningKey::generate(), ProbeRate::new([0; 32]));
        let head = |number| Head::sign(&key.public(), &Manifest::new(Commit { number, ..Commit::default() }), &key);
        pace.note_pin(head(7));
        pace.note_pin(head(8));
        for (pause, number) in [(90, 8), (0, 8), (5, 7)] {
            tokio::time::advance(Duration::from_millis(pause)).await;
            let (timing, _) = pace.note_reader(&head(number), Span::Documents);
            pace.learn(timing);
        }
        let visit = pace.draw_visit();
        let heads = pace.heads_for(&visit, Some(head(9))).unwrap();
        let probes = heads.iter().zip(&visit).map(|(head, timing)| (head.number(), timing.delay.as_millis()));
        assert_eq!(probes.collect::<Vec<_>>(), [(9, 90), (9, 90), (8, 95)]);
        assert!(!visit[0].is_beside_pin);

        pace.note_pin_begun();
        assert!(pace.note_reader(&head(9), Span::Documents).0.is_beside_pin);
    }
}
