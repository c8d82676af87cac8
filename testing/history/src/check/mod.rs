//! One checker for each promise.
//!
//! Every violation is a proof: where a history leaves room for an innocent explanation (clocks that differ, a write
//! in doubt, a writer whose history is missing) the checkers take it, and the verdict's notes say what that cost.

mod availability;
mod contents;
mod linearizable;
mod order;
mod outages;
mod undoing;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

pub use self::undoing::check_log;
use crate::{Action, Digest, Header, History, Long, Micros, Operation, SECOND};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// A retrieval returns what the name held at the snapshot it pinned.
    ExactBytes,
    /// Retrievals complete while no more servers are down than the library may lose. Within capacity, writes do too.
    Completion,
    /// With more down, reads and writes are refused promptly.
    PromptRefusal,
    /// A write is acknowledged only while enough servers can hold it.
    Quorum,
    /// What starts after an acknowledgment sees it.
    Visibility,
    /// A client's snapshots never go back.
    NeverOlder,
    AtMostOnce,
    RefusedWritesVanish,
    /// Each name behaves like a single register.
    Linearizable,
    /// What was deleted or replaced can be restored for the time that the tenant set.
    Restorable,
    /// What was purged never comes back.
    Purged,
    /// The log has every write, under its writer, and no others.
    Logged,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.evidence)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub violations: Vec<Violation>,
    /// Reads of what a writer outside these histories may have written. Only the reader's own check vouches for them.
    pub unexplained_reads: usize,
    /// What could not be judged, and why.
    pub notes: Vec<String>,
}

/// What the caller vouches for, since histories cannot show it themselves.
#[derive(Clone, Copy, Debug, Default)]
pub struct Given {
    /// The most by which the clocks of two histories may differ.
    pub clock_error: Micros,
    /// Nobody else has written since the library was generated. A librarian's own housekeeping commits otherwise look
    /// like a stranger's.
    pub complete: bool,
    /// The library can carry this load, under these faults. Only an outage then excuses a read or a write that fails.
    pub within_capacity: bool,
}

/// Judges histories of one library together.
pub fn check(histories: &[History], given: Given) -> Verdict {
    let mut verdict = Verdict::default();
    if let Some(case) = Case::new(histories, given) {
        contents::check(&case, &mut verdict);
        order::check(&case, &mut verdict);
        availability::check(&case, &mut verdict);
        undoing::check(&case, &mut verdict);
        linearizable::check(&case, &mut verdict);
    }
    verdict
}

/// The histories, arranged for the checkers.
struct Case<'a> {
    histories: &'a [History],
    start: Micros,
    clock_error: Micros,
    within_capacity: bool,
    is_beginning_known: bool,
    strangers: Strangers,
    names: BTreeMap<&'a str, Vec<&'a Operation>>,
}

/// Whether anyone wrote whose history is not here.
#[derive(Clone, Copy, PartialEq)]
enum Strangers {
    Never,
    Earlier,
    Meanwhile,
}

impl<'a> Case<'a> {
    fn new(histories: &'a [History], given: Given) -> Option<Self> {
        let start = histories.iter().map(|history| history.header.start).min()?;
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for operation in histories.iter().flat_map(|history| &history.operations) {
            names.entry(operation.name.as_str()).or_default().push(operation);
        }
        let clock_error = if histories.len() > 1 { given.clock_error } else { 0 };
        let earliest = &histories.iter().min_by_key(|history| history.header.first_snapshot)?.header;
        let strangers = match given.complete {
            true if earliest.generated_snapshot == 0 => Strangers::Earlier,
            true => Strangers::Never,
            false => Strangers::in_library_of(histories, earliest),
        };
        let (within_capacity, is_beginning_known) = (given.within_capacity, earliest.generated_snapshot > 0);
        Some(Self { histories, start, clock_error, within_capacity, is_beginning_known, strangers, names })
    }

    fn operations(&self) -> impl Iterator<Item = &'a Operation> + use<'a> {
        self.histories.iter().flat_map(|history| &history.operations)
    }

    fn generated(&self, name: &str) -> Option<Digest> {
        self.histories.iter().find_map(|history| history.generated.get(name).copied())
    }

    fn generated_long(&self, name: &str) -> Option<Long> {
        self.histories.iter().find_map(|history| history.long.get(name).copied())
    }

    /// Says enough about an operation to find it in its history.
    fn describe(&self, operation: &Operation) -> String {
        let Operation { client, name, action, called, returned, .. } = operation;
        let verb = match action {
            Action::Get | Action::GetHinted => "get",
            Action::Search => "search",
            Action::GetLong => "long get",
            Action::Put(_) | Action::PutLong(_) => "put",
            Action::Delete => "delete",
            Action::Restore { .. } => "restore",
            Action::Purge => "purge",
        };
        let [from, until] = [called, returned].map(|time| (time - self.start) as f64 / SECOND as f64);
        format!("client {client}'s {verb} of {name:?} from {from:.4} s to {until:.4} s")
    }

    fn violation(&self, promise: Promise, operation: &Operation, what: impl fmt::Display) -> Violation {
        Violation { promise, evidence: format!("{} {what}", self.describe(operation)) }
    }
}

impl Strangers {
    /// Strangers show as missing parts, or as more snapshots than the recorded writes can have made.
    fn in_library_of(histories: &[History], earliest: &Header) -> Self {
        let headers = || histories.iter().map(|history| &history.header);
        let operations = || histories.iter().flat_map(|history| &history.operations);
        let first = earliest.first_snapshot;
        let last = operations().filter_map(Operation::snapshot).fold(first, u64::max);
        let committed: BTreeSet<u64> =
            operations().filter(|op| op.is_acknowledged()).filter_map(Operation::snapshot).collect();
        let explained = committed.range(first + 1..).count() + operations().filter(|op| op.is_in_doubt()).count();
        let part_missing = headers()
            .any(|header| headers().filter(|other| other.start == header.start).count() < header.parts as usize);
        let alone = matches!(histories, [only] if only.header.own_library);
        if !alone && (part_missing || last - first > explained as u64) {
            Self::Meanwhile
        } else if earliest.generated_snapshot < first {
            Self::Earlier
        } else {
            Self::Never
        }
    }
}
