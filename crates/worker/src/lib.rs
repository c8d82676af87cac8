//! Workers: further machines that scan for one server. They are its operator's own, and nobody else knows of them.
//!
//! A [`Worker`] holds one [part](lanternfold_scheme::Part) of every piece in memory, and nothing that lasts. Where it has room, those of the shorter long
//! documents are among them. The server
//! keeps the disk, the keys and the protocol. Its scan is a [`Pool`], which sends each query to enough workers, joins their
//! sums and checks them. A worker that is lost, slow or wrong therefore costs time, and never a right answer.
//!
//! A worker sees what its server sees of a query, and no more. Which workers are asked, and when, follows from their
//! speed and health alone.

#![warn(missing_docs)]

pub mod messages;
mod pool;
mod worker;

pub use pool::{Crew, Pool};
pub use worker::{OpenScan, PartOfPiece, Worker};
