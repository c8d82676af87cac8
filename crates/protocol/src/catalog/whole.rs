//! All that is known of a snapshot, as librarians and exports need it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalog::table::{Row, Table};
use crate::catalog::text_index::BLOCK_MARK;
use crate::catalog::{
    Archive, Checkpoint, Commit, Details, Directory, Entry, GenerationId, History, Index, Listing, Manifest, Name,
    NameKey, Part, ReadersPart, Receipt, Section, Sizing, SnapshotId, Stripe, TextIndex, WideRow, WideRows, WriteId,
};
use crate::trust::encoding::{Malformed, decode, encode};

/// Writes remembered for their retries: several seconds even of a bulk import.
const RECEIPTS_KEPT: usize = 4096;
/// What the tables and indexes of one copy of the catalog take for a name, apart from its text.
const BYTES_PER_ROW: usize = 48;

/// A library at one snapshot.
#[derive(Clone, Default)]
pub struct Catalog {
    /// With the slots, which a reader's listing lacks.
    listing: Listing,
    summary: Summary,
    directory: Directory,
    /// See [`Self::listed_bytes`].
    listed_bytes: u64,
}

/// All of a snapshot but its names. It is what a server needs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Summary {
    id: SnapshotId,
    stripes: Vec<Option<Stripe>>,
    /// The latest writes, oldest first.
    receipts: VecDeque<(WriteId, Receipt)>,
    /// No write committed after this snapshot is missing from `receipts`.
    forgotten: u64,
    text_index: TextIndex,
    wide: WideRows,
    archive: Archive,
    history: History,
}

/// Two histories disagree, which only a lost register or a stolen librarian's key can bring about.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("two different snapshots have the number {0}; tell the library's tenant")]
pub struct Fork(pub u64);

impl Catalog {
    /// Snapshot 0, with which a library begins.
    pub fn founding(documents: BTreeMap<Name, (Entry, Details)>, stripes: Vec<Stripe>) -> Self {
        let wide = WideRows::founding(documents.values().map(|(entry, _)| *entry));
        let summary = Summary { stripes: stripes.into_iter().map(Some).collect(), wide, ..Summary::default() };
        let rows = documents.iter().map(|(name, (entry, details))| (name.as_str(), *entry, details.view()));
        Self::new(Listing::founding(summary.id, rows), summary)
    }

    /// The same, for a library that begins with another's log and earlier versions.
    pub fn with_archive(mut self, archive: Archive) -> Self {
        self.summary.archive = archive;
        self.summary.weigh();
        self
    }

    /// The same, for one that begins with long documents.
    pub fn with_wide_rows(mut self, rows: Vec<WideRow>) -> Self {
        self.summary.wide.begin_with(rows);
        self.summary.weigh();
        self
    }

    /// The same with its directory, once it has all else that it begins with.
    pub fn with_directory(self, sizing: Sizing) -> Self {
        let slots = self.iter().map(|(name, entry)| (NameKey::of(name).short(), entry.slot));
        Self { directory: Directory::founding(sizing, slots, self.wide().iter()), ..self }
    }

    fn new(listing: Listing, summary: Summary) -> Self {
        Self { listed_bytes: listing.rows("").map(bytes_of).sum(), listing, summary, directory: Directory::default() }
    }

    /// About how much memory one copy of all the names and their details takes.
    pub fn listed_bytes(&self) -> u64 {
        self.listed_bytes
    }

    /// One name's part of that.
    pub fn listed_bytes_of(&self, name: &Name) -> usize {
        self.listing.row(name.as_str()).map_or(0, bytes_of) as usize
    }

    /// The snapshot that it describes.
    pub fn id(&self) -> SnapshotId {
        self.summary.id
    }

    /// That snapshot's number.
    pub fn snapshot(&self) -> u64 {
        self.id().number
    }

    /// A commit that follows this snapshot, with nothing else filled in.
    pub fn next_commit(&self) -> Commit {
        let (id, history) = (self.id(), self.summary.history.root());
        Commit { history, number: id.number + 1, parent: id.manifest, ..Commit::default() }
    }

    /// Every stripe by its number, with `None` for one that is empty.
    pub fn stripes(&self) -> &[Option<Stripe>] {
        self.summary.stripes()
    }

    /// The log and the earlier versions.
    pub fn archive(&self) -> &Archive {
        self.summary.archive()
    }

    /// Where the long documents lie.
    pub fn wide(&self) -> &WideRows {
        self.summary.wide()
    }

    /// Where each name lies, by its key.
    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Whether the library is [large](Sizing::large_from).
    pub fn is_large(&self) -> bool {
        self.directory.is_large()
    }

    /// Every document's name and details.
    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// The entry for this name, if there is one.
    pub fn get(&self, name: &Name) -> Option<Entry> {
        self.listing.row(name.as_str()).map(|row| row.entry)
    }

    /// Every entry in name order, those of blocks too.
    pub fn iter(&self) -> impl Iterator<Item = (&str, Entry)> {
        self.listing.rows("").map(|row| (row.name, row.entry))
    }

    /// The index of the documents' text that readers search.
    pub fn text_index(&self) -> &TextIndex {
        &self.summary.text_index
    }

    /// Every block that is stored, in order, whether or not that index uses it.
    pub fn blocks(&self) -> impl Iterator<Item = (GenerationId, u32)> {
        self.listing.rows(&BLOCK_MARK.to_string()).map_while(|row| GenerationId::of_block(row.name))
    }

    /// What became of a recent write.
    pub fn receipt(&self, write: WriteId) -> Option<Receipt> {
        self.summary.receipts.iter().find_map(|&(id, receipt)| (id == write).then_some(receipt))
    }

    /// Whether a write made after `snapshot` would still have its receipt, had it been applied.
    pub fn remembers_writes_after(&self, snapshot: u64) -> bool {
        snapshot >= self.summary.forgotten
    }

    /// Merges the names that have changed in with the rest, so that they do not pile up.
    pub fn compact(&mut self) {
        self.listing = self.listing.compacted();
    }

    /// The whole catalog as a checkpoint.
    pub fn to_checkpoint(&self) -> Checkpoint {
        let [listing, slots] = self.listing.to_sections();
        let sections = [Index::of(self).to_bytes(), listing, encode(&self.summary), slots, self.directory.to_bytes()];
        Checkpoint { number: self.snapshot(), sections: sections.map(Bytes::from) }
    }
}

impl Part for Catalog {
    const SECTIONS: &[Section] = &[Section::Summary, Section::Listing, Section::Slots, Section::Directory];

    fn parse(sections: &[Bytes]) -> Result<Self, Malformed> {
        let listing = Listing::new(Table::parse(&sections[1], Some(&sections[2]))?);
        Ok(Self { directory: Directory::parse(&sections[3..])?, ..Self::new(listing, Summary::parse(sections)?) })
    }

    fn id(&self) -> SnapshotId {
        self.summary.id
    }

    fn apply(&mut self, manifest: &Manifest) -> Result<(), Fork> {
        self.summary.history.check(manifest)?;
        // A manifest may have a name twice.
        let names = BTreeSet::from_iter(manifest.names.iter().map(|(name, _)| name.as_str()));
        let bytes_in = |listing: &Listing| names.iter().filter_map(|name| listing.row(name)).map(bytes_of).sum::<u64>();
        let others = self.listed_bytes.saturating_sub(bytes_in(&self.listing));
        self.listing.apply(manifest)?;
        self.listed_bytes = others + bytes_in(&self.listing);
        self.directory.apply(manifest)?;
        self.summary.apply(manifest)
    }
}

fn bytes_of(row: Row) -> u64 {
    (row.name.len() + row.details.0.len() + BYTES_PER_ROW) as u64
}

impl Summary {
    /// Every stripe by its number, with `None` for one that is empty.
    pub fn stripes(&self) -> &[Option<Stripe>] {
        &self.stripes
    }

    /// The log and the earlier versions.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Where the long documents lie.
    pub fn wide(&self) -> &WideRows {
        &self.wide
    }

    /// The hashes of its manifest and of all before it.
    pub fn history(&self) -> &History {
        &self.history
    }

    fn weigh(&mut self) {
        self.archive.wide_bytes = self.wide.kept_bytes();
    }
}

impl Part for Summary {
    const SECTIONS: &[Section] = &[Section::Summary];

    fn parse(sections: &[Bytes]) -> Result<Self, Malformed> {
        let mut summary: Self = decode(&sections[0])?;
        summary.weigh();
        Ok(summary)
    }

    fn id(&self) -> SnapshotId {
        self.id
    }

    fn apply(&mut self, manifest: &Manifest) -> Result<(), Fork> {
        manifest.follows(self.id)?;
        let Self { id, stripes, receipts, forgotten, text_index, wide, archive, history } = self;
        history.apply(manifest)?;
        wide.apply(manifest);
        archive.apply(&manifest.archive);
        if let Some(new) = &manifest.text_index {
            text_index.clone_from(new);
        }
        *id = manifest.id();
        stripes.resize(manifest.stripe_count as usize, None);
        for (number, version) in &manifest.stripes {
            if let Some(stripe) = stripes.get_mut(*number as usize) {
                stripe.clone_from(version);
            }
        }
        receipts
            .extend(manifest.writes.iter().map(|&(write, existed)| (write, Receipt { snapshot: id.number, existed })));
        for (_, receipt) in receipts.drain(..receipts.len().saturating_sub(RECEIPTS_KEPT)) {
            *forgotten = receipt.snapshot;
        }
        if !(manifest.wide.dropped.is_empty() && manifest.wide.added.is_empty()) {
            self.weigh();
        }
        Ok(())
    }
}
