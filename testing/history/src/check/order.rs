//! Snapshots against time: whatever starts after an acknowledgment sees it, and no client goes back.

use std::collections::BTreeMap;

use super::{Case, Promise, Verdict};
use crate::{Micros, Operation};

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    let mut report = |promise, operation: &Operation, earlier: &Operation| {
        let [ours, theirs] = [operation, earlier].map(|op| op.snapshot().unwrap_or_default());
        let what = format!("had snapshot {ours}, after {} had {theirs}", case.describe(earlier));
        verdict.violations.push(case.violation(promise, operation, what));
    };
    let everywhere = Newest::of(case.operations().filter(|op| op.is_acknowledged()));
    for history in case.histories {
        // One clock needs no allowance.
        let here = Newest::of(history.operations.iter().filter(|op| op.is_acknowledged()));
        let mut clients = BTreeMap::<u32, Vec<&Operation>>::new();
        for operation in history.operations.iter().filter(|op| op.snapshot().is_some()) {
            let missed = here.missed_by(operation, 0).or_else(|| everywhere.missed_by(operation, case.clock_error));
            if let Some(write) = missed {
                report(Promise::Visibility, operation, write);
            }
            if operation.is_get() {
                clients.entry(operation.client).or_default().push(operation);
            }
        }
        for reads in clients.values() {
            let seen = Newest::of(reads.iter().copied());
            for read in reads {
                if let Some(earlier) = seen.missed_by(read, 0) {
                    report(Promise::NeverOlder, read, earlier);
                }
            }
        }
    }
}

/// The operations that each brought a newer snapshot than any before, in the order they returned.
struct Newest<'a>(Vec<&'a Operation>);

impl<'a> Newest<'a> {
    fn of(operations: impl Iterator<Item = &'a Operation>) -> Self {
        let mut operations: Vec<_> = operations.collect();
        operations.sort_by_key(|op| op.returned);
        operations.dedup_by(|later, kept| later.snapshot() <= kept.snapshot());
        Self(operations)
    }

    /// One that had surely returned before `operation` began, with a newer snapshot than it got.
    fn missed_by(&self, operation: &Operation, clock_error: Micros) -> Option<&'a Operation> {
        let before = self.0.partition_point(|earlier| earlier.returned + clock_error < operation.called);
        self.0[..before].last().copied().filter(|earlier| earlier.snapshot() > operation.snapshot())
    }
}
