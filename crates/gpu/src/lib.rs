//! The scan on a graphics card. [`CardScan`] takes the place of the processor's scan in a server.
//!
//! The card is not trusted to be right. Every sum is checked against fingerprints that the processor keeps, and while
//! the card is wrong, lost or full, the processor answers from its own copy of the shard.
//!
//! From the top: `scan` batches queries and handles faults. `shard` keeps the card's copy up with the snapshots, and
//! `layout` decides where each piece goes. `memory` has the buffers and runs the kernels, through `vulkan`. The kernels
//! are Rust too, in `kernels/`, and are compiled when the crate is built.

#![cfg(feature = "vulkan")]
#![warn(missing_docs)]

mod error;
mod geometry;
mod layout;
mod memory;
mod scan;
mod shard;
#[cfg(test)]
mod tests;
mod vulkan;

pub use error::CardError;
pub use scan::{CardScan, CardSettings};
pub use vulkan::Driver;
