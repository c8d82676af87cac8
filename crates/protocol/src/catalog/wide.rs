//! Wide rows, in which long documents lie. A plain retrieval covers none of them, and finds only a [`Stub`] in the seat.
//!
//! A long document is cut into *ranges* of one slot each. In a *shared* row each document has one seat, and stripe j holds
//! range j of them all. In a row of its *own* it fills the seats itself, range by range and then stripe by stripe, so
//! storing it rewrites nothing else. A row never changes: a commit drops some, and adds others.

mod chunks;
mod class;
mod coding;
mod finding;
mod lookup;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::chunks::{ChunkId, Shelved};
pub use self::class::Class;
pub use self::coding::{Ranges, Stub};
pub(crate) use self::finding::RowChanges;
pub use self::finding::{Berth, WideIndex};
use self::lookup::Lookup;
use crate::catalog::{Commit, Entry, Limits, NameKey};
use crate::trust::Digest;
use crate::trust::encoding::at_most;

/// The wide rows of one snapshot. Clones share them until either changes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct WideRows {
    rows: Arc<BTreeMap<RowId, Arc<WideRow>>>,
    /// The last snapshot that dropped any. Every later one's rows follow from their ids.
    last_drop: u64,
    /// See [`WideIndex::longest_plain`].
    longest_plain: u32,
    /// These two follow from the rows. Each is made when it is first needed, and then kept up to date.
    #[serde(skip)]
    lookup: Arc<OnceLock<Lookup>>,
    #[serde(skip)]
    kept_bytes: OnceLock<u64>,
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
        let rows = (0..).zip(rows).map(|(nth, row)| (RowId { added: 0, nth }, row.into()));
        (self.rows, self.lookup, self.kept_bytes) = (Arc::new(rows.collect()), Arc::default(), OnceLock::new());
    }

    /// Every row, in order.
    pub fn iter(&self) -> impl Iterator<Item = (RowId, &Arc<WideRow>)> {
        self.rows.iter().map(|(&id, row)| (id, row))
    }

    /// The row with this id.
    pub fn get(&self, id: RowId) -> Option<&Arc<WideRow>> {
        self.rows.get(&id)
    }

    /// The rows that have any version of the name with this [key](Lodger::key), in order.
    pub fn with_key(&self, key: u64) -> impl Iterator<Item = (RowId, &Arc<WideRow>)> {
        self.lookup().with_key(key).map(|id| (id, &self.rows[&id]))
    }

    /// Those of them that queries cover.
    pub fn live_with_key(&self, key: u64) -> impl Iterator<Item = (RowId, &Arc<WideRow>)> {
        self.with_key(key).filter(|(_, row)| row.kept_by.is_none())
    }

    /// The rows of this [size group](Stub::size_group) that queries cover, and that have at most so many documents, in order.
    pub fn of_group(&self, group: usize, most_lodgers: usize) -> impl Iterator<Item = (RowId, &Arc<WideRow>)> {
        BTreeSet::from_iter(self.lookup().of_group(group, most_lodgers)).into_iter().map(|id| (id, &self.rows[&id]))
    }

    /// Whether this is the root of a stripe of a document that is too long to come with its write.
    pub fn has_chunk(&self, root: Digest) -> bool {
        self.lookup().has_root(root)
    }

    /// The row that has this document.
    pub fn holder_of(&self, lodger: Lodger) -> Option<(RowId, &Arc<WideRow>)> {
        self.with_key(lodger.key).find(|(_, row)| row.lodgers.contains(&lodger))
    }

    /// The long document that has this name now.
    pub fn standing(&self, name: NameKey) -> Option<Lodger> {
        let key = name.short();
        self.live_with_key(key).flat_map(|(_, row)| &row.lodgers).find(|lodger| lodger.key == key).copied()
    }

    /// The stored bytes of the earlier versions.
    pub(crate) fn kept_bytes(&self) -> u64 {
        *self.kept_bytes.get_or_init(|| self.rows.values().map(|row| row.kept_bytes()).sum())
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
        for &id in &commit.wide.dropped {
            self.set(id, None);
            self.last_drop = commit.number;
        }
        commit.new_rows().for_each(|(id, row)| self.set(id, Some(row)));
        self.longest_plain = self.longest_plain.max(commit.longest_plain);
    }

    fn set(&mut self, id: RowId, new: Option<&Arc<WideRow>>) {
        let rows = Arc::make_mut(&mut self.rows);
        let old = if let Some(new) = new { rows.insert(id, new.clone()) } else { rows.remove(&id) };
        if let Some(lookup) = Arc::make_mut(&mut self.lookup).get_mut() {
            old.iter().for_each(|old| lookup.remove((id, old)));
            new.iter().for_each(|new| lookup.insert((id, new)));
        }
        if let Some(bytes) = self.kept_bytes.get_mut() {
            *bytes = *bytes + new.map_or(0, |new| new.kept_bytes()) - old.map_or(0, |old| old.kept_bytes());
        }
    }

    fn lookup(&self) -> &Lookup {
        self.lookup.get_or_init(|| Lookup::of(self.rows.iter().map(|(&id, row)| (id, &**row))))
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

    fn kept_bytes(&self) -> u64 {
        self.kept_by.map_or(0, |_| self.lodgers.iter().map(|lodger| u64::from(lodger.stub.stored)).sum())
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
