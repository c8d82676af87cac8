//! What a library holds at each snapshot, and the chain of hashes that proves it.
//!
//! A [`Head`] is a signature on a [`Manifest`], which holds one commit's changes and names its parent and a
//! [`Checkpoint`]. Those give the [`Catalog`], whose entries verify documents and whose stripes verify [`Piece`]s.

mod catalog;
mod checkpoint;
mod head;
mod manifest;
mod name;
mod packing;
mod piece;

pub use catalog::{Catalog, Fork};
pub use checkpoint::{Blob, Checkpoint, CheckpointId};
pub use head::{Head, SnapshotId};
pub use manifest::{Attempt, Commit, Entry, MAX_STRIPES, Manifest, Receipt, WriteId};
pub use name::{Name, NameError};
pub use packing::{BadPacking, Limits, MAX_EXPANSION, MAX_PARTS, Packed, Packing, Unfit};
pub use piece::{Label, Piece, Stripe};
