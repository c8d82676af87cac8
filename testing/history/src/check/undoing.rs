//! Restoring, purging and the log. That a restore brings back the right bytes is for the checker of contents, to which it
//! is a put like any other.

use std::collections::BTreeMap;

use super::{Case, Given, Promise, Verdict, Violation};
use crate::{Action, History, LogLine, Operation, Outcome};

/// A version can be restored for as long as was promised, unless it was purged. Then it never can.
pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for operations in case.names.values() {
        for restore in operations {
            let Action::Restore { seen_at, kept_until, .. } = restore.action else { continue };
            let mut purges = operations.iter().filter(|op| op.action == Action::Purge);
            match restore.outcome {
                Outcome::Acknowledged { snapshot, .. } => {
                    let is_between =
                        |purge: &&&Operation| purge.snapshot().is_some_and(|at| seen_at < at && at < snapshot);
                    if let Some(purge) = purges.find(is_between) {
                        let what = format!("brought back what {} had erased", case.describe(purge));
                        verdict.violations.push(case.violation(Promise::Purged, restore, what));
                    }
                }
                Outcome::NotKept => {
                    let may_have_erased = |purge: &&Operation| {
                        purge.called <= restore.returned + case.clock_error
                            && (purge.is_in_doubt() || purge.snapshot() > Some(seen_at))
                    };
                    if restore.returned < kept_until && !purges.any(may_have_erased) {
                        let what = format!("found that the version of snapshot {seen_at} was no longer kept");
                        verdict.violations.push(case.violation(Promise::Restorable, restore, what));
                    }
                }
                _ => {}
            }
        }
    }
}

/// Judges the library's log, read after the last write, against the history of all who wrote.
///
/// It must have each acknowledged write once, under its writer and its snapshot, and nothing else but writes in doubt.
pub fn check_log(history: &History, log: &[LogLine]) -> Vec<Violation> {
    let case = Case::new(std::slice::from_ref(history), Given::default()).expect("there is a history");
    let (mut unclaimed, mut violations) = (BTreeMap::<_, Vec<u64>>::new(), Vec::new());
    for LogLine { client, name, deed, snapshot } in log {
        unclaimed.entry((*client, name.as_str(), *deed)).or_default().push(*snapshot);
    }
    let writes = || history.operations.iter().filter_map(|op| Some((op, (op.client, op.name.as_str(), op.deed()?))));

    for (write, key) in writes() {
        let Outcome::Acknowledged { snapshot, existed } = write.outcome else { continue };
        let snapshots = unclaimed.entry(key).or_default();
        match snapshots.iter().position(|&logged| logged == snapshot) {
            // Deleting nothing is not logged.
            _ if write.action == Action::Delete && !existed => {}
            Some(at) => _ = snapshots.swap_remove(at),
            None => violations.push(case.violation(Promise::Logged, write, "is not in the log")),
        }
    }
    for (_, key) in writes().filter(|(write, _)| write.is_in_doubt()) {
        unclaimed.entry(key).or_default().pop();
    }
    for ((client, name, deed), snapshots) in unclaimed {
        let evidence =
            |at| format!("the log has a {deed:?} of {name:?} at snapshot {at} that client {client} never made");
        violations
            .extend(snapshots.into_iter().map(|at| Violation { promise: Promise::Logged, evidence: evidence(at) }));
    }
    violations
}
