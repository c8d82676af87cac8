//! One collection's names, lengths and details, opened: what listing and searching need, and a retrieval does not.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};

use crate::catalog::table::Row;
use crate::catalog::{Details, Entry, Manifest, Name, Part, SealedListing, SnapshotId, Table};
use crate::keyring::{CollectionId, Keyring, Unopened};
use crate::trust::encoding::{Malformed, decode, encode};

/// Names that are not documents' begin with a control character, so they all come before this.
pub(super) const FIRST_NAME: &str = " ";
/// A change copies a page, which has up to twice this many rows.
const PAGE_ROWS: usize = 64;

/// The documents at one snapshot. Clones share the pages that neither has changed, so they are cheap.
#[derive(Clone, Default)]
pub struct Listing {
    pub(super) id: SnapshotId,
    /// In name order. None is empty.
    pages: Vec<Arc<Table>>,
    rows: usize,
    pub(super) memory_bytes: usize,
    pub(super) last_serial: u64,
}

/// One document of a listing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Listed<'a> {
    /// The collection that it lies in.
    pub collection: CollectionId,
    /// The name that it is retrieved by.
    pub name: &'a str,
    /// Its length before compression.
    pub bytes: u32,
    /// The slots that it lies in. With more than one it is a long document.
    pub parts: usize,
    /// Whether it is the text of a long PDF. That has no details of its own.
    pub is_text: bool,
    /// Its title, citations and so on.
    pub details: Details<&'a str>,
    /// What the index of the text knows it by. Each collection's serials count from 1, and none is given twice. A name
    /// keeps its own until its bytes are replaced.
    pub serial: u64,
}

/// Picks rows by their collections, names and entries. It is offered those of blocks too.
pub type Sieve<'a> = dyn Fn(CollectionId, &str, Entry) -> bool + Send + Sync + 'a;

/// A page of an [update](Listing::update_from).
#[derive(Serialize, Deserialize)]
enum Posted {
    /// By its position in the older listing.
    Kept(usize),
    New(Arc<Table>),
}

impl Listed<'_> {
    /// Its name, within its collection.
    pub fn to_name(&self) -> Name {
        Name::reserved(self.name.into()).within(self.collection)
    }
}

impl Listing {
    /// Opens one collection.
    pub fn open(sealed: &SealedListing, keyring: &Keyring, collection: CollectionId) -> Result<Self, Unopened> {
        Self::default().follow(sealed, keyring, collection)
    }

    /// The same, for one who has this earlier listing of that collection. Where it can, it opens only what has come since.
    pub fn follow(
        &self,
        sealed: &SealedListing,
        keyring: &Keyring,
        collection: CollectionId,
    ) -> Result<Self, Unopened> {
        self.follow_by(sealed, keyring, collection, Self::take_in)
    }

    /// The same for one that has only the rows which `keeps` picks.
    pub fn follow_some(
        &self,
        sealed: &SealedListing,
        keyring: &Keyring,
        collection: CollectionId,
        keeps: &Sieve,
    ) -> Result<Self, Unopened> {
        self.follow_by(sealed, keyring, collection, |listing, table| listing.take_in_some(table, keeps))
    }

    fn follow_by(
        &self,
        sealed: &SealedListing,
        keyring: &Keyring,
        collection: CollectionId,
        take_in: impl Fn(&mut Self, &Table),
    ) -> Result<Self, Unopened> {
        let reached = sealed.runs.iter().rposition(|run| run.id == self.id).filter(|_| self.id.number > 0);
        let mut listing = reached.map(|_| self.clone()).unwrap_or_default();
        for run in &sealed.runs[reached.map_or(0, |at| at + 1)..] {
            run.tables(keyring, collection).try_for_each(|table| table.map(|table| take_in(&mut listing, &table)))?;
        }
        Ok(Self { id: sealed.id(), ..listing })
    }

    /// Moves one that has only the names [under a prefix](super::Seeker::under) on by these manifests, which must follow it.
    pub fn follow_under(
        mut self,
        log: &[Arc<Manifest>],
        keyring: &Keyring,
        collection: CollectionId,
        prefix: &str,
    ) -> Result<Self, Unopened> {
        for run in SealedListing::default().then(log.iter().map(Arc::as_ref)).runs {
            for table in run.tables(keyring, collection) {
                self.take_in_some(&table?, &|_, name, _| name.starts_with(prefix));
            }
            self.id = run.id;
        }
        Ok(self)
    }

    /// Its documents among those of another collection, for a search of both. Of two with one name its own comes
    /// second, and is what [`Self::get`] gives.
    pub fn among(&self, other: &Self) -> Self {
        let (mut own, mut pages) = (self.rows("").peekable(), Vec::new());
        let cut = |rows: &[Row], pages: &mut Vec<_>| {
            let runs =
                rows.chunk_by(|one, next| one.collection == next.collection).flat_map(|run| run.chunks(PAGE_ROWS));
            pages.extend(runs.map(|rows| Arc::new(Table::of(rows[0].collection, rows))));
        };
        for page in &other.pages {
            let before = Vec::from_iter(own.peeking_take_while(|row| row.name <= page.name(page.len() - 1)));
            if before.is_empty() {
                pages.push(page.clone());
            } else {
                let both = page.rows(0..page.len()).merge_by(before, |other, own| other.name <= own.name);
                cut(&Vec::from_iter(both), &mut pages);
            }
        }
        cut(&Vec::from_iter(own), &mut pages);
        let mut both = Self { id: self.id, ..Self::default() };
        both.replace(0..0, pages);
        both
    }

    /// The snapshot that it lists.
    pub fn id(&self) -> SnapshotId {
        self.id
    }

    /// That snapshot's number.
    pub fn snapshot(&self) -> u64 {
        self.id.number
    }

    /// The last [serial](Listed::serial) that was given.
    pub fn last_serial(&self) -> u64 {
        self.last_serial
    }

    /// At least as many as it lists, and seldom many more.
    pub fn most_documents(&self) -> usize {
        self.rows
    }

    /// It takes longer for some names than for others, so a retrieval must not wait for it.
    pub fn get(&self, name: &str) -> Option<Listed<'_>> {
        self.named(name).last()
    }

    /// The same for a listing of [two collections](Self::among), each of which may have the name.
    pub fn named<'a>(&'a self, name: &str) -> impl Iterator<Item = Listed<'a>> {
        self.rows(name).take_while(move |row| row.name == name).filter_map(Row::listed)
    }

    /// Every document, in name order.
    pub fn iter(&self) -> impl Iterator<Item = Listed<'_>> {
        self.starting_at("")
    }

    /// The documents whose names are `first` or come after it, in name order.
    pub fn starting_at<'a>(&'a self, first: &str) -> impl Iterator<Item = Listed<'a>> + use<'a> {
        self.rows(first.max(FIRST_NAME)).filter_map(Row::listed)
    }

    /// The documents whose names start with `prefix`, in name order.
    pub fn starting_with<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = Listed<'a>> {
        self.starting_at(prefix).take_while(move |listed| listed.name.starts_with(prefix))
    }

    /// Each name that is listed differently here than in `older`, in order, with `None` if it is gone. It reads no page
    /// that the two share.
    pub fn changes_since<'a>(&'a self, older: &'a Self) -> impl Iterator<Item = (&'a str, Option<Listed<'a>>)> {
        let own = |one: &'a Self, other: &Self| {
            let shared = other.positions();
            one.pages.iter().filter(move |page| !shared.contains_key(&address(page))).flat_map(|page| page.iter())
        };
        let both = own(self, older).merge_join_by(own(older, self), |new, old| new.name.cmp(old.name));
        let changed = both.map(EitherOrBoth::left_and_right).filter(|(new, old)| new != old);
        changed.filter_map(|(new, old)| Some((new.or(old)?.name, new)))
    }

    /// What leads here from `older`, or from any listing, for a copy in another of this program's workers. It is no stored
    /// format: the pages go as they lie in memory, which is many times quicker than as a run.
    pub fn update_from(&self, older: Option<&Self>) -> Vec<u8> {
        let kept = older.map(Self::positions).unwrap_or_default();
        let post = |page| kept.get(&address(page)).map_or_else(|| Posted::New(page.clone()), |&at| Posted::Kept(at));
        encode(&(self.id, self.last_serial, older.map(Self::id), Vec::from_iter(self.pages.iter().map(post))))
    }

    /// This listing after what [`Self::update_from`] gave. It fails if that leads from another.
    pub fn updated(&self, update: &[u8]) -> Result<Self, Malformed> {
        let (id, last_serial, from, pages): (_, _, Option<SnapshotId>, Vec<Posted>) = decode(update)?;
        let receive = |page| match page {
            Posted::Kept(at) => self.pages.get(at).cloned(),
            Posted::New(page) => Some(page),
        };
        let pages: Option<Vec<_>> = pages.into_iter().map(receive).collect();
        let pages = pages.filter(|_| from.is_none_or(|from| from == self.id)).ok_or(Malformed)?;
        let mut listing = Self { id, last_serial, ..Self::default() };
        listing.replace(0..0, pages);
        Ok(listing)
    }

    pub(super) fn row(&self, name: &str) -> Option<Row<'_>> {
        self.rows(name).next().filter(|row| row.name == name)
    }

    pub(super) fn rows<'a>(&'a self, first: &str) -> impl Iterator<Item = Row<'a>> + use<'a> {
        let pages = &self.pages[self.pages.partition_point(|page| page.name(page.len() - 1) < first)..];
        let mut start = pages.first().map_or(0, |page| page.position(first));
        pages.iter().flat_map(move |page| page.rows(std::mem::take(&mut start)..page.len()))
    }

    /// How many rows lie from `first` to `last`. It reads no name in between.
    pub(super) fn count(&self, first: &str, last: &str) -> usize {
        let [start, end] = [first, last].map(|name| self.page_of(name));
        let before = |page: usize, name| self.pages.get(page).map_or(0, |page| page.position(name));
        let whole: usize = self.pages[start..end].iter().map(|page| page.len()).sum();
        whole + before(end, last) + usize::from(self.row(last).is_some()) - before(start, first)
    }

    /// Lays over its own those of these rows that `keeps` picks. Any other takes its name out.
    pub(super) fn take_in_some(&mut self, table: &Table, keeps: &Sieve) {
        let mut some = Table::new(table.collection, table.last_serial);
        for row in table.rows(0..table.len()) {
            if !row.is_deletion() && keeps(row.collection, row.name, row.entry) {
                some.push(row);
            } else if self.row(row.name).is_some() {
                some.push(Row { entry: Entry { slots: 0, ..row.entry }, ..row });
            }
        }
        self.take_in(&some);
    }

    /// Lays these rows over its own.
    pub(super) fn take_in(&mut self, table: &Table) {
        self.last_serial = self.last_serial.max(table.last_serial);
        let mut start = 0;
        while start < table.len() {
            let at = self.page_of(table.name(start));
            let end = self.pages.get(at + 1).map_or(table.len(), |next| table.position(next.name(0)));
            let replaced = at..self.pages.len().min(at + 1);
            let old = self.pages[replaced.clone()].iter().flat_map(|page| page.rows(0..page.len()));
            let both = old.merge_join_by(table.rows(start..end), |old, new| old.name.cmp(new.name));
            let rows = Vec::from_iter(both.map(|both| both.reduce(|_, new| new)).filter(|row| !row.is_deletion()));
            let each = rows.len().div_ceil((rows.len() / PAGE_ROWS).max(1)).max(1);
            let pages = Vec::from_iter(rows.chunks(each).map(|rows| Arc::new(Table::of(table.collection, rows))));
            self.replace(replaced, pages);
            start = end;
        }
    }

    fn replace(&mut self, replaced: Range<usize>, pages: Vec<Arc<Table>>) {
        for new in &pages {
            (self.rows, self.memory_bytes) = (self.rows + new.len(), self.memory_bytes + new.memory_bytes());
        }
        for old in self.pages.splice(replaced, pages) {
            (self.rows, self.memory_bytes) = (self.rows - old.len(), self.memory_bytes - old.memory_bytes());
        }
    }

    /// The page in which this name belongs.
    fn page_of(&self, name: &str) -> usize {
        self.pages.partition_point(|page| page.name(0) <= name).saturating_sub(1)
    }

    fn positions(&self) -> HashMap<usize, usize> {
        self.pages.iter().map(address).zip(0..).collect()
    }
}

fn address(page: &Arc<Table>) -> usize {
    Arc::as_ptr(page).addr()
}

#[cfg(test)]
mod tests {
    use lanternfold_scheme::Slot;

    use crate::catalog::{Catalog, Entry, Generation, GenerationId};

    #[test]
    fn a_generation_is_whole_only_up_to_its_first_missing_block_wherever_the_pages_end() {
        let ids = [1, 2, 3, 4].map(|begun| GenerationId { begun, nonce: 0 });
        let entry = Entry { slot: Slot(0), stored: 0, length: 0, slots: 1, is_text: false };
        for missing in [0, 1, 63, 64, 150, 299, 300] {
            let blocks = ids[..3].iter().flat_map(|id| (0..300).map(|number| id.block(number)));
            let blocks = blocks.filter(|name| *name != ids[1].block(missing));
            let all = blocks.map(|name| (name, (entry, Default::default()))).collect();
            let catalog = Catalog::founding(Default::default(), all, Vec::new());
            for (blocks, (id, whole)) in itertools::iproduct!(0..310, ids.into_iter().zip([300, missing, 300, 0])) {
                assert_eq!(catalog.has_all_of(Generation { id, blocks }), blocks <= whole);
            }
            assert_eq!(Vec::from_iter(catalog.generations()), ids[..3]);
            assert!(catalog.blocks_of(ids[1]).eq((0..300).filter(|&number| number != missing)));
        }
    }
}
