//! What clients sent and got back, and what that says about the promises.
//!
//! A [`History`] is the record of one load generator. [`check`] judges any number of them together and
//! [`Summary`] condenses them. Nothing here knows the library's code, so its bugs cannot hide from the checkers.

mod check;
mod file;
mod record;
mod summary;

pub use check::{Given, Promise, Verdict, Violation, check, check_log};
pub use file::ReadError;
pub use record::{
    Action, Costs, Deed, Digest, Fault, FaultKind, Header, History, Layout, LogLine, Long, Micros, Node, Operation,
    Outcome, Refusal, SECOND,
};
pub use summary::{Second, Summary, timeline};
