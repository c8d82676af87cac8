//! Linearizability of each name, by Porcupine. The search goes by times and values alone, so it also catches a
//! library whose snapshot numbers tell a consistent lie.

use std::collections::BTreeMap;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, check_operations_timeout};

use super::{Case, Promise, Strangers, Verdict, Violation};
use crate::{Digest, Micros, Operation, Outcome};

const PATIENCE_PER_NAME: Duration = Duration::from_secs(10);

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    if case.strangers == Strangers::Meanwhile {
        return verdict.notes.push("linearizability was not checked: it needs every writer's history".into());
    }
    // Without writes there is nothing to order, and the check of contents has compared every read.
    for (name, operations) in case.names.iter().filter(|(_, operations)| operations.iter().any(|op| !op.is_get())) {
        match check_operations_timeout(&steps(case, name, operations), PATIENCE_PER_NAME) {
            CheckResult::Ok => {}
            CheckResult::Unknown => verdict.notes.push(format!("linearizability of {name:?} was not decided in time")),
            CheckResult::Illegal => verdict.violations.push(Violation {
                promise: Promise::Linearizable,
                evidence: format!("no order of the {} operations on {name:?} fits their times", operations.len()),
            }),
        }
    }
}

#[derive(Clone)]
struct Register;

#[derive(Clone, Debug)]
enum Step {
    Read(Option<Digest>),
    Write { value: Option<Digest>, existed: Option<bool> },
}

impl Model for Register {
    /// `None` until the first step: strangers may have left anything.
    type State = Option<Option<Digest>>;
    type Op = Step;
    type Metadata = ();

    fn init() -> Self::State {
        None
    }

    fn step(state: &Self::State, step: &Step) -> (bool, Self::State) {
        match *step {
            Step::Read(value) => (state.is_none_or(|held| held == value), Some(value)),
            Step::Write { value, existed } => {
                (state.zip(existed).is_none_or(|(held, existed)| held.is_some() == existed), Some(value))
            }
        }
    }
}

/// The search is exponential in what overlaps, so it gets only the operations that can matter.
fn steps(case: &Case, name: &str, operations: &[&Operation]) -> Vec<porcupine_rs::Operation<Register>> {
    let mut steps = Vec::new();
    let mut add = |call_time: Micros, return_time: Micros, op| {
        steps.push(porcupine_rs::Operation { client_id: None, call_time, return_time, op, metadata: None });
    };
    if case.strangers == Strangers::Never {
        add(Micros::MIN, Micros::MIN + 1, Step::Read(case.generated(name)));
    }

    // Of the reads that saw one write, the first to return and the last to begin bind the order as all of them do.
    // Deletes all leave the same value, so those reads are told apart by snapshot.
    let mut reads = BTreeMap::<_, Vec<&Operation>>::new();
    let mut commits: Vec<_> = operations.iter().filter(|op| op.is_acknowledged()).map(|op| op.snapshot()).collect();
    commits.sort();
    // One that only learned that the document is long names no write. It is judged by its snapshot alone.
    for read in operations.iter().filter(|op| matches!(op.outcome, Outcome::Read { .. })) {
        let era = commits.partition_point(|commit| *commit <= read.snapshot());
        reads.entry((read.value(), era)).or_default().push(read);
    }
    for alike in reads.values() {
        let ends = [alike.iter().min_by_key(|read| read.returned), alike.iter().max_by_key(|read| read.called)];
        for read in ends.into_iter().flatten() {
            add(read.called, latest_effect(case, read, operations), Step::Read(read.value()));
        }
    }

    // A put in doubt that nobody read can only show as a name that existed.
    let unread = |op: &Operation| {
        op.is_in_doubt() && op.value().is_some() && reads.keys().all(|(value, _)| *value != op.value())
    };
    let first_unread = operations.iter().filter(|op| unread(op)).map(|op| op.called).min().unwrap_or(Micros::MAX);
    for write in operations.iter().filter(|op| !unread(op)) {
        let (value, returned) = (write.value(), write.returned + case.clock_error);
        if let Outcome::Acknowledged { existed, .. } = write.outcome {
            let existed = (!existed || returned < first_unread).then_some(existed);
            add(write.called, returned, Step::Write { value, existed });
        } else if write.is_in_doubt() {
            // Taking effect after everything else is the same as never.
            add(write.called, Micros::MAX, Step::Write { value, existed: None });
        }
    }
    steps
}

/// Where writes settle, a read may see one that is not yet acknowledged, and that later reads still miss. It then counts
/// as lasting as long as that write. No read counts as beginning early, so none is excused for missing a write.
fn latest_effect(case: &Case, read: &Operation, operations: &[&Operation]) -> Micros {
    let returned = read.returned + case.clock_error;
    if !case.histories[0].header.layout.settles {
        return returned;
    }
    let may_have_seen = |write: &&&Operation| write.value() == read.value() && write.called <= returned;
    let end = |write: &&Operation| match write.is_in_doubt() {
        true => Some(Micros::MAX),
        false => write.is_acknowledged().then_some(write.returned + case.clock_error),
    };
    operations.iter().filter(may_have_seen).filter_map(end).fold(returned, Micros::max)
}
