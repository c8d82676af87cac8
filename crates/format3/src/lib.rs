//! Reads a library of format 3 from its servers' folders, which are in their format 3 or 4.
//!
//! This is frozen. It shares nothing with the rest of the program but the field's arithmetic, so no later change can
//! alter how old bytes are read, and only the migration links it. It writes nothing, and trusts no folder: every file
//! is checked against hashes that lead back to a signed head or to the librarians' register.

#![warn(missing_docs)]

mod archive;
mod catalog;
mod disks;
mod documents;
mod roster;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{Context as Hasher, SHA256};
use serde::{Deserialize, Serialize};

pub use crate::archive::{Action, LogEntry, LogItem, Version};
use crate::catalog::Catalog;
use crate::disks::Disks;
pub use crate::documents::{Details, Document};
pub use crate::roster::{Cell, Node, Roster, Scheme, SignIn};

/// A SHA-256, or a piece's BLAKE3.
pub type Digest = [u8; 32];
/// A public key of Ed25519.
pub type Key = [u8; 32];

/// A snapshot's number, and the hash of its manifest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct SnapshotId {
    pub number: u64,
    pub manifest: Digest,
}

/// A library at its last snapshot.
pub struct Library {
    disks: Disks,
    catalog: Catalog,
}

impl Library {
    /// Finds the last snapshot: the newest head in these servers' `folders`, or a later one that the `register` names.
    /// The folders may come in any order, and from any cells.
    pub fn open(library: &Key, roster: &Roster, folders: Vec<PathBuf>, register: Option<SnapshotId>) -> Result<Self> {
        ensure!(
            !roster.awaits_endorsement(),
            "a librarian's revocation or a new root key is only half published; finish that with the earlier version"
        );
        let disks = Disks { scheme: roster.scheme, folders: folders.clone() };
        let mut seen = heads_in(library, roster, folders);
        seen.extend(register);
        seen.sort();
        seen.dedup();
        let last = *seen.last().context("none of the folders has a head of this library")?;
        let behind = || {
            format!(
                "cannot read the library's last snapshot, number {}. The folders may be copies from before it was made",
                last.number
            )
        };
        let catalog = Catalog::at(&disks, last).with_context(behind)?;

        let mut ancestor = Some(last);
        for &other in seen.iter().rev() {
            while let Some(id) = ancestor.filter(|id| id.number > other.number) {
                ancestor = catalog::parent(&disks, id);
            }
            ensure!(
                ancestor.is_none_or(|id| id == other),
                "the folders and the register hold two different snapshots with the number {}; leave out the folders \
                 that were not in service, or run `recover-register` with the earlier version",
                other.number
            );
        }
        Ok(Self { disks, catalog })
    }

    /// The snapshot that is read.
    pub fn snapshot(&self) -> SnapshotId {
        self.catalog.id
    }

    /// How long librarians had seen it run. Earlier versions expire by this.
    pub fn age_ms(&self) -> u64 {
        self.catalog.archive.age_ms
    }
}

impl SnapshotId {
    /// The value of a register, from its line of text, unless that is damaged.
    pub fn in_register(text: &str) -> Option<Self> {
        let (value, checksum) = text.trim().rsplit_once(' ')?;
        let (number, manifest) = value.strip_prefix("lanternfold-register-3 ")?.split_once(' ')?;
        let id = Self { number: number.parse().ok()?, manifest: hex::FromHex::from_hex(manifest).ok()? };
        (hex::encode(&sha256(&[value.as_bytes()])[..8]) == checksum).then_some(id)
    }
}

/// The snapshots of the heads in these servers' folders that count under the roster, and the one that it endorses.
pub fn heads_in(library: &Key, roster: &Roster, folders: Vec<PathBuf>) -> Vec<SnapshotId> {
    let disks = Disks { scheme: roster.scheme, folders };
    disks.heads().filter(|head| roster.honours(library, head)).chain(roster.endorsed()).map(|head| head.id).collect()
}

/// Whether a node's data folder has files of this name.
pub fn is_stored_file(name: &str) -> bool {
    let starts = ["head-", "manifest-", "checkpoint-", "piece-", "volume-", "library-"];
    name == "register" || starts.iter().any(|start| name.starts_with(start))
}

/// Of the parts end to end.
fn sha256(parts: &[&[u8]]) -> Digest {
    let mut hasher = Hasher::new(&SHA256);
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finish().as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

/// Decodes the value that `bytes` begin with. Fields at the end of a type can thus be left out.
fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).context("it is not in format 3")
}
