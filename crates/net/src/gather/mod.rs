//! Asking many servers and making do with those that answer: for heads, history, pieces and answers.
//!
//! Whom to ask, when to ask again and when to give up follow from timeouts, refusals and counts alone. Nothing here
//! knows which document is wanted, or whether it decoded.

mod answers;
mod countersigned;
mod forecast;
mod heads;
mod held;
pub mod history;
mod keys;
mod lag;
mod loss;
mod outage;
mod past;
mod peers;
mod pieces;
pub mod quorum;
mod records;
mod reminders;
mod remnant;
mod roll;
mod spoiled;
mod survey;
mod tallies;
mod votes;
mod wide;

pub use answers::{Breadth, Gathered, Gathering, TrafficPrice};
pub use countersigned::{are_pledged, check_built, check_countersigned, pledges};
pub use heads::{VerifiedPin, attestations, knowing_no_newer_roster, newest_head, newest_head_noting, verify_pin};
pub use held::newest_held;
pub use keys::{fresh_offers, learn_keys};
pub use loss::{is_lost, scarce_roots};
pub use outage::{heard_lately, shortfall, until_all_are_silent, until_enough_are_up};
pub use past::{Doubt, Past, Salvaged, Sought};
pub use peers::call_in_time;
pub use pieces::{Laggards, fetch_piece, read_stripe, read_volume, stripe_pieces, stripe_pieces_noting};
pub use records::ServerRecords;
pub use reminders::Reminders;
pub use remnant::Remnant;
pub use roll::{is_present, signatures, until_signed};
pub use spoiled::{is_spoiled, is_volume_spoiled, read_spoiled, read_spoiled_volume};
pub use survey::survey;
pub use tallies::{Tallies, Tally};
pub use votes::certify;
pub use wide::{is_row_lost, is_row_spoiled, read_row};
