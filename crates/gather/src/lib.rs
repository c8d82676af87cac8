//! Asking many servers and making do with those that answer: for heads, history, pieces and answers.
//!
//! Whom to ask, when to ask again and when to give up follow from timeouts, refusals and counts alone. Nothing here
//! knows which document is wanted, or whether it decoded.

mod answers;
mod heads;
pub mod history;
mod pieces;
pub mod quorum;

pub use answers::Gathering;
pub use heads::{Pinned, attestations, newest_head};
pub use pieces::{fetch_piece, read_stripe, stripe_pieces};
