//! Exact bytes: replays each name's writes in the order of their snapshots, and compares every read with the result.
//! A write in doubt may explain a change once; a refused write, never.

use std::collections::BTreeSet;

use super::{Case, Promise, Strangers, Verdict};
use crate::{Action, Digest, Long, Operation, Outcome};

type Value = Option<Digest>;

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for (name, operations) in &case.names {
        let mut reads: Vec<_> = operations.iter().copied().filter(|op| op.is_get() && op.is_answered()).collect();
        reads.sort_by_key(|read| (read.snapshot(), read.returned));
        let mut replay = Replay::new(case, case.generated(name), operations);
        for read in reads {
            if let Outcome::Searched { wrong_blocks } = read.outcome {
                let what = format!("brought {wrong_blocks} blocks that differ from the index's");
                verdict.violations.extend((wrong_blocks > 0).then(|| case.violation(Promise::ExactBytes, read, what)));
                continue;
            }
            if let Outcome::Long { snapshot } = read.outcome {
                if let Err(why) = replay.judge_long(read, snapshot) {
                    let what = format!("was told that the document is too long at snapshot {snapshot}, {why}");
                    verdict.violations.push(case.violation(Promise::ExactBytes, read, what));
                }
                continue;
            }
            match replay.judge(read) {
                Ok(()) => verdict.unexplained_reads += usize::from(replay.is_foreign(read.value())),
                Err((promise, why)) => {
                    let found = read.value().map_or("no document".into(), |digest| format!("bytes {digest}"));
                    let snapshot = read.snapshot().unwrap_or_default();
                    let what = format!("found {found} at snapshot {snapshot}, {why}");
                    verdict.violations.push(case.violation(promise, read, what));
                }
            }
        }
    }
    let when = match case.strangers {
        Strangers::Never => return,
        Strangers::Earlier => "before",
        Strangers::Meanwhile => "during",
    };
    verdict.notes.push(format!(
        "others wrote to the library {when} these histories, so {} reads could not be compared with what was \
         uploaded; pass every history of the library to `check`",
        verdict.unexplained_reads
    ));
}

/// One name, moving up through the snapshots.
struct Replay<'a> {
    case: &'a Case<'a>,
    generated: Value,
    writes: Vec<&'a Operation>,
    /// Acknowledged writes yet to be passed, the next one last.
    ahead: Vec<&'a Operation>,
    /// Writes in doubt that have explained nothing yet, the earliest first.
    in_doubt: Vec<&'a Operation>,
    /// What the name may hold now: one value, or any of a commit that wrote it several times.
    possible: Vec<Value>,
    /// The snapshot of the last read that was accepted, and what it found.
    settled: Option<(u64, Value)>,
    /// Bytes that reads have seen come and go.
    replaced: BTreeSet<Digest>,
    /// Nothing has been read or written yet.
    untouched: bool,
}

impl<'a> Replay<'a> {
    fn new(case: &'a Case, generated: Value, operations: &[&'a Operation]) -> Self {
        let mut writes: Vec<_> = operations.iter().copied().filter(|op| !op.is_get()).collect();
        writes.sort_by_key(|write| write.called);
        let mut ahead: Vec<_> = writes.iter().copied().filter(|write| write.is_acknowledged()).collect();
        ahead.sort_by_key(|write| std::cmp::Reverse(write.snapshot()));
        let in_doubt = writes.iter().copied().filter(|write| write.is_in_doubt()).collect();
        let (possible, replaced) = (vec![generated], BTreeSet::new());
        Self { case, generated, writes, ahead, in_doubt, possible, settled: None, replaced, untouched: true }
    }

    fn judge(&mut self, read: &Operation) -> Result<(), (Promise, String)> {
        let (snapshot, value) = (read.snapshot().unwrap_or_default(), read.value());
        self.pass_writes(snapshot);
        if self.settled.is_some_and(|(at, other)| at == snapshot && other != value) {
            return Err((Promise::ExactBytes, "where another read found something else".into()));
        }
        if !(self.possible.contains(&value) || self.spend_write_in_doubt(read) || self.may_be_a_strangers(value)) {
            return Err(self.diagnose(value));
        }
        self.replaced.extend(self.settled.and_then(|(_, before)| before).filter(|before| Some(*before) != value));
        (self.possible, self.settled, self.untouched) = (vec![value], Some((snapshot, value)), false);
        Ok(())
    }

    /// A plain retrieval of a long document shows that the name holds one, though not which.
    fn judge_long(&mut self, read: &Operation, snapshot: u64) -> Result<(), &'static str> {
        self.pass_writes(snapshot);
        let (is_plain, at_first) = (read.action != Action::GetLong, self.case.generated_long(&read.name));
        let may_be_an_exports = !self.case.is_beginning_known && self.untouched;
        if !is_plain && at_first != Some(Long::TooLong) && !may_be_an_exports {
            return Err("though a long retrieval has room for any");
        }
        let long = self.writes.iter().filter(|write| is_plain && matches!(write.action, Action::PutLong(_)));
        let mut long: Vec<Value> = long.map(|write| write.value()).collect();
        long.extend(at_first.filter(|&how| is_plain || how == Long::TooLong).map(|_| self.generated));
        let is_long = |write: &&&Operation| long.contains(&write.value());
        let may_be_long = |value: &Value| long.contains(value) || self.is_foreign(*value);
        if self.settled.is_some_and(|(at, value)| at == snapshot && !may_be_long(&value)) {
            return Err("where another read found something else");
        }
        let mut possible: Vec<Value> = self.possible.iter().copied().filter(may_be_long).collect();
        if possible.is_empty() {
            let began = |write: &&&Operation| write.called <= read.returned + self.case.clock_error;
            possible = self.in_doubt.iter().filter(is_long).filter(began).map(|write| write.value()).collect();
            if let [only] = possible[..] {
                // A restore that began later may bring the same bytes once more.
                self.in_doubt.retain(|write| write.value() != only || !began(&write));
            }
        }
        if possible.is_empty() {
            return if self.may_be_a_strangers(None) { Ok(()) } else { Err("which holds no long one of that name") };
        }
        self.possible = possible;
        Ok(())
    }

    fn pass_writes(&mut self, snapshot: u64) {
        let mut commit = None;
        while let Some(write) = self.ahead.pop_if(|write| write.snapshot() <= Some(snapshot)) {
            if commit != write.snapshot() {
                commit = write.snapshot();
                self.possible.clear();
            }
            self.possible.push(write.value());
            self.untouched = false;
        }
    }

    fn spend_write_in_doubt(&mut self, read: &Operation) -> bool {
        let explains =
            |write: &&Operation| write.value() == read.value() && write.called <= read.returned + self.case.clock_error;
        self.in_doubt.iter().position(explains).map(|index| self.in_doubt.remove(index)).is_some()
    }

    /// Strangers delete, or write bytes of their own. They never bring back bytes that we know.
    fn may_be_a_strangers(&self, value: Value) -> bool {
        let had_the_chance = match self.case.strangers {
            Strangers::Never => false,
            Strangers::Earlier => self.untouched,
            Strangers::Meanwhile => true,
        };
        had_the_chance && (value.is_none() || self.is_foreign(value))
    }

    fn is_foreign(&self, value: Value) -> bool {
        value != self.generated && self.writes.iter().all(|write| write.value() != value)
    }

    fn diagnose(&self, value: Value) -> (Promise, String) {
        let sources: Vec<_> = self.writes.iter().filter(|write| write.value() == value).collect();
        let Some(source) = sources.last() else {
            let why = if value == self.generated { "as if it had never been written" } else { "which nobody wrote" };
            return (Promise::ExactBytes, why.into());
        };
        let write = self.case.describe(source);
        if sources.iter().all(|write| !write.is_acknowledged() && !write.is_in_doubt()) && value != self.generated {
            (Promise::RefusedWritesVanish, format!("though {write} was refused"))
        } else if value.is_some_and(|digest| self.replaced.contains(&digest)) {
            (Promise::AtMostOnce, format!("though what {write} wrote had been seen replaced"))
        } else {
            (Promise::ExactBytes, format!("which belongs to another snapshot: see {write}, {:?}", source.outcome))
        }
    }
}
