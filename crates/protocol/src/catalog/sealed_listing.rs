//! The listing as it travels and as devices store it: [runs](super::run), of which a later one overrides an earlier.
//!
//! Fetching it and following it take no key, so neither can show which keys a device has.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;

use crate::catalog::run::{Run, SEGMENT_BYTES};
use crate::catalog::{Blob, Fork, Manifest, Part, ReadersPart, Section, SnapshotId, Spool, Table};
use crate::keyring::{CollectionId, Keyring, Unopened};
use crate::trust::encoding::{Malformed, decode, encode};

/// The names and details of every collection at one snapshot, unopened. Clones share the runs.
#[derive(Clone, Default)]
pub struct SealedListing {
    /// Oldest first.
    pub(super) runs: Vec<Arc<Run>>,
    /// The number of the newest checkpoint that it has heard of.
    checkpoint: u64,
}

/// A row on its way through a merge.
struct Cursor {
    table: Rc<Table>,
    at: usize,
    /// How many runs are newer than its own.
    age: usize,
}

impl SealedListing {
    /// From a checkpoint's sections. Without that of the slots, entries lack their slots and stored lengths.
    pub fn new(listing: Arc<dyn Spool>, slots: Option<Arc<dyn Spool>>) -> Result<Self, Malformed> {
        Ok(Self { runs: Run::parse_all(listing, slots)?.into_iter().map(Arc::new).collect(), checkpoint: 0 })
    }

    /// The names that one commit changes.
    pub fn of(manifest: &Manifest) -> Self {
        Self::default().then([manifest])
    }

    /// With the runs of these manifests after its own.
    pub fn then<'a>(mut self, manifests: impl IntoIterator<Item = &'a Manifest>) -> Self {
        self.runs.extend(manifests.into_iter().map(|it| Arc::new(Run::logged(it.id(), it.named.clone()))));
        self
    }

    /// What leads here from `older`, for a copy in another of this program's workers.
    pub fn update_from(&self, older: &Self) -> Vec<u8> {
        let kept = self.runs.iter().zip(&older.runs).take_while(|(own, older)| Arc::ptr_eq(own, older)).count();
        let new = Self { runs: self.runs[kept..].into(), checkpoint: 0 };
        encode(&(kept, self.runs[..kept].last().map(|run| run.id), Bytes::from(new.to_bytes())))
    }

    /// This copy after what [`Self::update_from`] gave. It fails if that leads from another.
    pub fn updated(&self, update: &[u8]) -> Result<Self, Malformed> {
        let (kept, from, new): (usize, Option<SnapshotId>, Bytes) = decode(update)?;
        let kept = self.runs.get(..kept).filter(|kept| kept.last().map(|run| run.id) == from).ok_or(Malformed)?;
        Ok(Self { runs: [kept, &Self::parse(&[new])?.runs].concat(), checkpoint: 0 })
    }

    /// Those that have ever had a name.
    pub fn collections(&self) -> BTreeSet<CollectionId> {
        self.runs.iter().flat_map(|run| run.collections()).collect()
    }

    /// Of the one whose sealed rows take most.
    pub fn most_bytes_of_a_titled_collection(&self) -> usize {
        let titled = self.runs.iter().flat_map(|run| run.sealed_bytes()).filter(|(of, _)| of.is_titled());
        titled.into_grouping_map().sum().into_values().max().unwrap_or(0)
    }

    /// The last [serial](crate::catalog::Listed::serial) that its runs know this collection to have given, or 0.
    pub fn last_serial(&self, keyring: &Keyring, collection: CollectionId) -> u64 {
        let tables = self.runs.iter().flat_map(|run| run.tables(keyring, collection)).map_while(Result::ok);
        tables.map(|table| table.last_serial).max().unwrap_or(0)
    }

    /// One collection's documents in name order, a few MB at a time. Stop at the first error.
    pub fn pages(&self, keyring: &Keyring, collection: CollectionId) -> impl Iterator<Item = Result<Table, Unopened>> {
        self.merged(keyring, collection, false)
    }

    /// The same, perhaps with the rows that say that a name is deleted. There is at least one page.
    pub fn merged(
        &self,
        keyring: &Keyring,
        collection: CollectionId,
        keeps_deletions: bool,
    ) -> impl Iterator<Item = Result<Table, Unopened>> {
        let (last_serial, failure) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(None)));
        let runs = self.runs.iter().rev().filter(|run| !run.is_empty()).enumerate().map(|(age, run)| {
            let (last_serial, failure) = (last_serial.clone(), failure.clone());
            let tables = run.tables(keyring, collection);
            tables.map_while(move |table| table.map_err(|why| failure.set(Some(why))).ok()).flat_map(move |table| {
                last_serial.set(table.last_serial.max(last_serial.get()));
                let table = Rc::new(table);
                (0..table.len()).map(move |at| Cursor { table: table.clone(), at, age })
            })
        });
        let mut rows = Vec::from_iter(runs.map(Box::new))
            .into_iter()
            .kmerge_by(|one, other| (one.name(), one.age) < (other.name(), other.age))
            .dedup_by(|newer, older| newer.name() == older.name())
            .filter(move |cursor| keeps_deletions || !cursor.table.row(cursor.at).is_deletion())
            .peekable();
        let mut is_first = true;
        std::iter::from_fn(move || {
            if !std::mem::take(&mut is_first) {
                rows.peek()?;
            }
            let mut page = Table::new(collection, last_serial.get());
            while let Some(cursor) = rows.next_if(|_| page.memory_bytes() < SEGMENT_BYTES) {
                page.push(cursor.table.row(cursor.at));
            }
            Some(failure.take().map_or(Ok(page), Err))
        })
    }
}

impl Cursor {
    fn name(&self) -> &str {
        self.table.name(self.at)
    }
}

impl Part for SealedListing {
    const SECTIONS: &[Section] = &[Section::Listing];

    fn parse(sections: &[Bytes]) -> Result<Self, Malformed> {
        Self::new(Arc::new(sections[0].clone()), None)
    }

    fn id(&self) -> SnapshotId {
        self.runs.last().map(|run| run.id).unwrap_or_default()
    }

    fn apply(&mut self, manifest: &Manifest) -> Result<(), Fork> {
        manifest.follows(self.id())?;
        *self = Self { checkpoint: manifest.checkpoint.number, ..std::mem::take(self).then([manifest]) };
        Ok(())
    }
}

impl ReadersPart for SealedListing {
    const NAME: &str = "listing";
    const KEEPS_TITLES: bool = true;

    fn to_bytes(&self) -> Vec<u8> {
        self.runs.iter().map(|run| run.to_bytes().expect("a device's copy is in memory")).concat()
    }

    /// Only a librarian can merge runs.
    fn is_overgrown(&self) -> bool {
        let merged_since = self.runs.iter().take_while(|run| run.id.number <= self.checkpoint);
        let bytes =
            |is_logged| merged_since.clone().filter(|run| run.is_logged == is_logged).map(|run| run.bytes()).sum();
        bytes(true) > Blob::MAX_BYTES.max(bytes(false))
    }
}
