//! Star-product private retrieval over a Reed-Solomon code, with no I/O.
//!
//! The papers' n, k, T, R, L and A are [`Settings`]' `servers`, `seats`, `colluders`, `silent`, `lanes` and `axes`.
//! A reader [prepares](Scheme::prepare) a query for each share, and [aims](Scheme::aim) them. A server
//! [finishes](Scheme::finish) its query and [expands](Scheme::expand) it into one
//! coefficient for each piece of its shard. Anyone can [fold](Scheme::fold) enough servers' sums into one, and only the
//! reader, who knows the seat, can [unfold](Scheme::unfold) that. A reader that has the answers themselves can
//! [correct](Scheme::correct) wrong ones, and a relay can [prove](Scheme::wrong_answers) who lied to a query of its own.

#![warn(missing_docs)]

mod bundle;
mod changes;
mod checking;
mod code;
mod correct;
mod decode;
mod linear;
mod locate;
mod parts;
mod probe;
mod query;
mod settings;
mod sums;

pub use changes::{Changes, Guess};
pub use checking::{FingerprintTable, WeightedSum};
pub use correct::{Corrected, OfWidth};
pub use locate::{Fingerprint, Fingerprinter};
pub use parts::Part;
pub use probe::Fingerprints;
pub use query::{Pads, Query, QueryLengthError, Slot};
pub use settings::{Scheme, Settings, SettingsError};
pub use sums::{Step, Widths};
