//! Hand-made histories: each checker fails on a bad one, and passes the innocent one most like it.
//! Times are in milliseconds.

mod availability;
mod figures;
mod long;
mod safety;
mod undoing;

use std::collections::BTreeSet;
use std::ops::Range;

use lanternfold_history::*;

/// A library in which "doc" holds "original" at snapshot 1.
fn history(operations: impl IntoIterator<Item = Operation>) -> History {
    History {
        header: Header {
            library: "test".into(),
            layout: Layout { shares: 40, tolerated: 6, librarians: 2, settles: false },
            start: 0,
            seed: 0,
            generated_snapshot: 1,
            first_snapshot: 1,
            own_library: true,
            parts: 1,
            setup: String::new(),
            shared: String::new(),
        },
        generated: [("doc".into(), digest("original"))].into(),
        long: Default::default(),
        operations: operations.into_iter().collect(),
        faults: Vec::new(),
        costs: Costs::default(),
    }
}

fn digest(text: &str) -> Digest {
    Digest::of(text.as_bytes())
}

/// Each is by a client of its own.
fn operation(time: Range<i64>, action: Action, outcome: Outcome) -> Operation {
    let (called, returned) = (time.start * 1000, time.end * 1000);
    Operation { client: time.start as u32, name: "doc".into(), action, at: called, called, returned, outcome }
}

fn get(time: Range<i64>, snapshot: u64, text: &str) -> Operation {
    operation(time, Action::Get, Outcome::Read { snapshot, value: Some(digest(text)) })
}

fn miss(time: Range<i64>, snapshot: u64) -> Operation {
    operation(time, Action::Get, Outcome::Read { snapshot, value: None })
}

fn put(time: Range<i64>, text: &str, outcome: Outcome) -> Operation {
    operation(time, Action::Put(digest(text)), outcome)
}

fn acknowledged(snapshot: u64) -> Outcome {
    Outcome::Acknowledged { snapshot, existed: true }
}

fn refused(why: Refusal) -> Outcome {
    Outcome::Refused { why, message: String::new() }
}

fn unknown() -> Outcome {
    Outcome::Unknown { message: String::new() }
}

/// The promises broken, with clocks that may differ by 50 ms.
fn broken(histories: &[History]) -> Vec<Promise> {
    broken_given(histories, Given { clock_error: 50_000, ..Given::default() })
}

fn broken_given(histories: &[History], given: Given) -> Vec<Promise> {
    let promises: BTreeSet<_> = check(histories, given).violations.iter().map(|violation| violation.promise).collect();
    promises.into_iter().collect()
}
