//! A library's sealed documents, catalog and archive at several snapshots, which are called *nights*.
//!
//! All of it is sealed as the servers hold it, and the hashes that lead from a signed head to every byte need no key. So
//! making a backup, checking it and letting nights go take none. The recovery keys open the roster of each night.
//!
//! ```text
//! contents                    the library, and which nights there are
//! nights/NUMBER               a roster and a head. It is written after all that it needs
//! catalog/HASH                manifests, and the blobs of checkpoints
//! stripes/NUMBER/SERIAL-HASH  a stripe: its new records, and where earlier files have the others
//! volumes/XX/HASH             the log and the earlier versions
//! long/XX/HASH                long documents
//! ```
//!
//! Adding a night changes no file that is sound but `contents`.

#![warn(missing_docs)]

mod adding;
mod catalog;
mod changes;
mod checking;
mod folder;
mod letting_go;
mod needs;
mod nights;
mod reading;
mod stripes;
mod volumes;

pub use crate::checking::Damaged;
pub use crate::folder::Flaw;
pub use crate::nights::{Backup, Night};
