//! Wide rows, in which long documents lie. A plain retrieval covers none of them, and finds only a [`Stub`] in the seat.
//!
//! A long document is cut into *ranges* of one slot each. In a *shared* row each document has one seat, and stripe j holds
//! range j of them all. In a row of its *own* it fills the seats itself, range by range and then stripe by stripe, so
//! storing it rewrites nothing else. A row never changes: a commit drops some, and adds others.

mod chunks;
mod class;
mod coding;
mod finding;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::chunks::{ChunkId, Shelved};
pub use self::class::Class;
pub use self::coding::{Ranges, Stub};
pub(crate) use self::finding::RowChanges;
pub use self::finding::{Berth, WideIndex};
use crate::catalog::{Commit, Entry, Limits, NameKey};
use crate::trust::Digest;
use crate::trust::encoding::at_most;

/// The wide rows of one snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct WideRows {
    rows: BTreeMap<RowId, Arc<WideRow>>,
    /// The last snapshot that dropped any. Every later one's rows follow from their ids.
    last_drop: u64,
    /// See [`WideIndex::longest_plain`].
    longest_plain: u32,
}

/// Queries number the rows in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowId {
    /// The snapshot that added it.
    pub added: u64,
    /// Its position among that commit's.
    pub nth: u32,
}

/// One wide row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WideRow {
    /// By seat. With only one, the row is that document's own.
    #[serde(deserialize_with = "at_most::<256, _, _>")]
    pub lodgers: Vec<Lodger>,
    /// The roots of its stripes, in order.
    #[serde(deserialize_with = "at_most::<{ Limits::MOST_SLOTS }, _, _>")]
    pub roots: Vec<Digest>,
    /// For an earlier version, the entry of the log that last displaced it. No query covers such a row.
    pub kept_by: Option<u64>,
}

/// A document in a wide row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lodger {
    /// The [short hash](crate::catalog::NameKey::short) of its name.
    pub key: u64,
    /// Which version it is.
    pub stub: Stub,
    /// A copy of its sealed record, which has its key. So it outlives the stripe that it has a seat in.
    seat: [[u8; 32]; 4],
}

/// What one commit does to the wide rows, in the order of the fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WideChanges {
    /// The rows that go.
    #[serde(deserialize_with = "at_most::<{ WideChanges::MOST_DROPPED }, _, _>")]
    pub dropped: Vec<RowId>,
    /// The new ones.
    #[serde(deserialize_with = "at_most::<4096, _, _>")]
    pub added: Vec<(Arc<WideRow>, Arrival)>,
}

/// How the servers come by the pieces of a new row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arrival {
    /// With the manifest.
    Staged,
    /// Before it, [chunk by chunk](Shelved).
    Shelved,
    /// They are those of a row that the commit drops.
    Held,
}

impl WideRows {
    /// Those that a library begins with, beside these entries.
    pub(crate) fn founding(entries: impl Iterator<Item = Entry>) -> Self {
        Self { longest_plain: longest_plain(entries), ..Self::default() }
    }

    pub(crate) fn begin_with(&mut self, rows: Vec<WideRow>) {
        self.rows = (0..).zip(rows).map(|(nth, row)| (RowId { added: 0, nth }, row.into())).collect();
    }

    /// Every row, in order.
    pub fn iter(&self) -> impl Iterator<Item = (RowId, &Arc<WideRow>)> {
        self.rows.iter().map(|(&id, row)| (id, row))
    }

    /// The row that has this document.
    pub fn holder_of(&self, lodger: Lodger) -> Option<(RowId, &Arc<WideRow>)> {
        self.iter().find(|(_, row)| row.lodgers.contains(&lodger))
    }

    /// The long document that has this name now.
    pub fn standing(&self, name: NameKey) -> Option<Lodger> {
        let (key, live) = (name.short(), self.rows.values().filter(|row| row.kept_by.is_none()));
        live.flat_map(|row| &row.lodgers).find(|lodger| lodger.key == key).copied()
    }

    /// The stored bytes of the earlier versions.
    pub(crate) fn kept_bytes(&self) -> u64 {
        let kept = self.rows.values().filter(|row| row.kept_by.is_some()).flat_map(|row| &row.lodgers);
        kept.map(|lodger| u64::from(lodger.stub.stored)).sum()
    }

    /// The last snapshot that dropped a row.
    pub fn last_drop(&self) -> u64 {
        self.last_drop
    }

    /// [`Commit::longest_plain`] for a commit with these entries.
    pub fn longest_plain_with(&self, entries: impl Iterator<Item = Entry>) -> u32 {
        self.longest_plain.max(longest_plain(entries))
    }

    pub(crate) fn apply(&mut self, commit: &Commit) {
        for id in &commit.wide.dropped {
            self.rows.remove(id);
            self.last_drop = commit.number;
        }
        self.rows.extend(commit.new_rows().map(|(id, row)| (id, row.clone())));
        self.longest_plain = self.longest_plain.max(commit.longest_plain);
    }
}

impl RowId {
    /// The number by which the directory knows it: 52 bits, and never 0.
    pub(crate) fn short(self) -> u64 {
        (self.added << 20).wrapping_add(self.nth.into()) % ((1 << 52) - 1) + 1
    }
}

impl WideRow {
    /// Whether it has several documents.
    pub fn is_shared(&self) -> bool {
        self.lodgers.len() > 1
    }

    /// The ranges of its longest document.
    pub fn slots(&self) -> usize {
        self.lodgers.iter().map(|lodger| lodger.stub.slots()).max().unwrap_or(0)
    }

    /// Whether a retrieval of this class covers it.
    pub fn is_in(&self, class: Class) -> bool {
        self.kept_by.is_none() && self.slots() <= class.slots()
    }
}

impl Lodger {
    /// `None` unless `seat` has the length of a stub's record.
    pub(super) fn new(name: NameKey, stub: Stub, seat: &[u8]) -> Option<Self> {
        let (seat, []) = seat.as_chunks() else { return None };
        Some(Self { key: name.short(), stub, seat: seat.try_into().ok()? })
    }

    /// The body of its record.
    pub fn seat(&self) -> Bytes {
        Bytes::copy_from_slice(self.seat.as_flattened())
    }
}

impl WideChanges {
    /// No longer list is decoded.
    pub const MOST_DROPPED: usize = 1 << 16;

    /// The roots of the new stripes whose pieces come in this way.
    pub fn roots(&self, arrival: Arrival) -> impl Iterator<Item = Digest> {
        self.added.iter().filter(move |(_, own)| *own == arrival).flat_map(|(row, _)| row.roots.iter().copied())
    }
}

impl Commit {
    /// The wide rows that it adds.
    pub fn new_rows(&self) -> impl Iterator<Item = (RowId, &Arc<WideRow>)> {
        (0..).zip(&self.wide.added).map(|(nth, (row, _))| (RowId { added: self.number, nth }, row))
    }
}

fn longest_plain(entries: impl Iterator<Item = Entry>) -> u32 {
    entries.filter(|entry| !entry.is_long()).map(|entry| entry.length).max().unwrap_or(0)
}
