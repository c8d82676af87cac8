//! All that is known of a snapshot, as librarians and exports need it.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use itertools::Itertools;

use crate::Refusal;
use crate::catalog::listing::FIRST_NAME;
use crate::catalog::run::{SEGMENT_BYTES, seal_logged};
use crate::catalog::table::Row;
use crate::catalog::text_index::BLOCK_MARK;
use crate::catalog::{
    Archive, Checkpoint, Commit, Details, Directory, Entry, Generation, GenerationId, History, Index, Listed, Listing,
    Manifest, Move, Name, NewRun, Part, PublicCatalog, Receipt, Runs, SealedCatalog, SealedListing, Sizing, SnapshotId,
    Stripe, Summary, Table, Tally, TextIndex, WideRow, WideRows, WriteId,
};
use crate::keyring::{CollectionId, Keyring, NoKey, Unopened};

/// A library at one snapshot.
#[derive(Clone)]
pub struct Catalog {
    public: PublicCatalog,
    /// With the slots, which a reader's listing lacks. Everybody's is always there.
    listings: BTreeMap<CollectionId, Listing>,
    /// It has every collection.
    keyring: Arc<Keyring>,
}

/// What a commit does to one name.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// It has no document afterwards.
    Deleted,
    /// It has new bytes.
    Put(Entry, Details),
    /// The same, after others that this commit has put there. A serial is left out, as it would be with a commit for each,
    /// or their writer would take the new serial for that of its own bytes.
    Overwritten(Entry, Details),
    /// It has the same bytes, and so keeps its serial.
    Kept(Entry, Details),
}

impl Catalog {
    /// Snapshot 0 of a library with no documents.
    pub fn empty(keyring: Arc<Keyring>) -> Self {
        Self { public: PublicCatalog::default(), listings: [Default::default()].into(), keyring }
    }

    /// Snapshot 0 of a library that begins with these.
    pub fn founding(keyring: Arc<Keyring>, documents: BTreeMap<Name, (Entry, Details)>, stripes: Vec<Stripe>) -> Self {
        let wide = WideRows::founding(documents.values().map(|(entry, _)| *entry));
        let summary = Summary { stripes: stripes.into_iter().map(Some).collect(), wide, ..Summary::default() };
        Self::excerpt(keyring, summary, &documents)
    }

    /// One that has only these of a snapshot's documents, which is enough to read them. Their serials count from 1.
    pub fn excerpt(keyring: Arc<Keyring>, summary: Summary, documents: &BTreeMap<Name, (Entry, Details)>) -> Self {
        let mut catalog = Self::empty(keyring);
        catalog.public.summary = summary;
        for (collection, documents) in &documents.iter().chunk_by(|(name, _)| name.collection()) {
            let (listing, mut last_serial) = (catalog.listings.entry(collection).or_default(), 0);
            let rows = documents
                .map(|(name, (entry, details))| row(name, *entry, details, next_serial(&mut last_serial, name)));
            segments(collection, 0, rows).for_each(|table| listing.take_in(&table));
            listing.last_serial = last_serial;
        }
        catalog
    }

    /// Gives an [excerpt](Self::excerpt) other documents of one collection.
    pub fn set_listing(&mut self, collection: CollectionId, listing: Listing) {
        self.listings.insert(collection, listing);
    }

    /// Opens every collection of a checkpoint.
    pub fn open(SealedCatalog { public, listing }: SealedCatalog, keyring: Arc<Keyring>) -> Result<Self, Unopened> {
        let mut collections = listing.collections();
        collections.insert(CollectionId::EVERYBODY);
        let open = |collection| Listing::open(&listing, &keyring, collection).map(|listing| (collection, listing));
        Ok(Self { public, listings: collections.into_iter().map(open).try_collect()?, keyring })
    }

    /// The same, for a library that begins with another's log and earlier versions.
    pub fn with_archive(mut self, archive: Archive) -> Self {
        self.public.summary.archive = archive;
        self.public.summary.weigh();
        self
    }

    /// The same, for one that begins with long documents.
    pub fn with_wide_rows(mut self, rows: Vec<WideRow>) -> Self {
        self.public.summary.wide.begin_with(rows);
        self.public.summary.weigh();
        self
    }

    /// The same with its directory and its index, once it has all else that it begins with.
    pub fn with_directory(mut self, sizing: Sizing) -> Self {
        let slots = self.iter().map(|(name, entry)| (self.keyring.tag(&name).short(), entry.slot));
        self.public.directory = Directory::founding(sizing, slots, self.wide().iter());
        self.public.index = Index::of(&self);
        self
    }

    /// The same after that, for one that begins with this index's blocks. The stripes from `first_dealt` on are dealt.
    pub fn with_text_index(mut self, text_index: TextIndex, first_dealt: usize) -> Self {
        self.public.index.begin_with(text_index.clone(), first_dealt);
        self.public.summary.text_index = text_index;
        self
    }

    /// The keys that it opens and seals with.
    pub fn keyring(&self) -> &Arc<Keyring> {
        &self.keyring
    }

    /// Gives it later generations of those.
    pub fn set_keyring(&mut self, keyring: Arc<Keyring>) {
        self.keyring = keyring;
    }

    /// The part that servers have too.
    pub fn public(&self) -> &PublicCatalog {
        &self.public
    }

    /// About how much memory all the names and their details take.
    pub fn listed_bytes(&self) -> u64 {
        self.listings.values().map(|listing| listing.memory_bytes as u64).sum()
    }

    /// One name's part of that.
    pub fn listed_bytes_of(&self, name: &Name) -> usize {
        self.row(name).map_or(0, Row::memory_bytes)
    }

    /// The snapshot that it describes.
    pub fn id(&self) -> SnapshotId {
        self.public.summary.id
    }

    /// That snapshot's number.
    pub fn snapshot(&self) -> u64 {
        self.id().number
    }

    /// A commit that follows this snapshot, with nothing else filled in.
    pub fn next_commit(&self) -> Commit {
        let (id, history) = (self.id(), self.public.summary.history.root());
        Commit {
            history,
            number: id.number + 1,
            parent: id.manifest,
            documents: self.names() as u64,
            ..Commit::default()
        }
    }

    /// Places the stripes of, and [completes](Directory::complete), a commit that follows this snapshot, which `parent` made.
    /// Of the stripes that it writes, these have only blocks that may be `dealt`.
    pub fn complete(&self, parent: &Commit, commit: Commit, dealt: &[u32]) -> Commit {
        let last = parent.brief.as_ref().map(|brief| brief.outset).unwrap_or_default();
        let outset = if parent.makes_an_outset() { Checkpoint::of_index(&self.public.index).id() } else { last };
        let commit = Commit { placing: self.public.index.placing_for(&commit, dealt), ..commit };
        self.directory().complete(commit, self.stripes(), outset).tallied(parent)
    }

    /// Whether a commit that writes nothing would give stripes better places in their regions.
    pub fn has_stripes_to_place(&self) -> bool {
        self.public.index.has_stripes_to_place()
    }

    /// That of its snapshot, if the library is large.
    pub fn tally(&self) -> Option<Tally> {
        self.public.index.tally()
    }

    /// Every stripe by its number, with `None` for one that is empty.
    pub fn stripes(&self) -> &[Option<Stripe>] {
        self.public.summary.stripes()
    }

    /// The log and the earlier versions.
    pub fn archive(&self) -> &Archive {
        self.public.summary.archive()
    }

    /// The hashes of its manifest and of all before it.
    pub fn history(&self) -> &History {
        self.public.summary.history()
    }

    /// Where the long documents lie.
    pub fn wide(&self) -> &WideRows {
        self.public.summary.wide()
    }

    /// Where each name lies, by its key.
    pub fn directory(&self) -> &Directory {
        &self.public.directory
    }

    /// Whether the library is [large](Sizing::large_from).
    pub fn is_large(&self) -> bool {
        self.directory().is_large()
    }

    /// The name and details of each document in everybody's collection.
    pub fn listing(&self) -> &Listing {
        self.listing_of(CollectionId::EVERYBODY)
    }

    /// The same for any collection.
    pub fn listing_of(&self, collection: CollectionId) -> &Listing {
        static EMPTY: LazyLock<Listing> = LazyLock::new(Listing::default);
        self.listings.get(&collection).unwrap_or(&EMPTY)
    }

    /// Everybody's, and those of all collections that have ever had a name.
    pub fn listings(&self) -> impl Iterator<Item = (CollectionId, &Listing)> {
        self.listings.iter().map(|(&collection, listing)| (collection, listing))
    }

    /// The document of this name, as its collection lists it.
    pub fn listed(&self, name: &Name) -> Option<Listed<'_>> {
        self.row(name)?.listed()
    }

    /// The entry for this name, if there is one.
    pub fn get(&self, name: &Name) -> Option<Entry> {
        self.row(name).map(|row| row.entry)
    }

    fn row(&self, name: &Name) -> Option<Row<'_>> {
        self.listing_of(name.collection()).row(name.as_str())
    }

    /// Every entry in name order, those of blocks too.
    pub fn iter(&self) -> impl Iterator<Item = (Name, Entry)> {
        self.listings().flat_map(|(collection, listing)| {
            listing.rows("").filter_map(move |row| Some((Name::stored(row.name).ok()?.within(collection), row.entry)))
        })
    }

    /// The same without a [`Name`] for each, which for ten million takes seconds.
    pub fn entries(&self) -> impl Iterator<Item = (CollectionId, &str, Entry)> {
        let is_plain = |name: &str| name.bytes().fold(true, |is_plain, byte| is_plain & matches!(byte, b' '..=b'~'));
        let is_name = move |name: &str| {
            (1..=Name::MAX_BYTES).contains(&name.len()) && is_plain(name) || Name::stored(name).is_ok()
        };
        self.listings().flat_map(move |(collection, listing)| {
            listing.rows("").filter(move |row| is_name(row.name)).map(move |row| (collection, row.name, row.entry))
        })
    }

    /// How many those are.
    pub fn names(&self) -> usize {
        self.listings.values().map(Listing::most_documents).sum()
    }

    /// The index of the documents' text that readers search.
    pub fn text_index(&self) -> &TextIndex {
        &self.public.summary.text_index
    }

    /// Every block that is stored, in order, whether or not that index uses it.
    pub fn blocks(&self) -> impl Iterator<Item = (GenerationId, u32)> {
        self.listing().rows(&BLOCK_MARK.to_string()).map_while(|row| GenerationId::of_block(row.name))
    }

    /// The generations of those, in order. It takes no time over their blocks.
    pub fn generations(&self) -> impl Iterator<Item = GenerationId> {
        let after = |&id: &GenerationId| self.blocks_from(id.block(u32::MAX)).map(|it| it.0).find(|&next| next > id);
        std::iter::successors(self.blocks().next().map(|(id, _)| id), after)
    }

    /// The numbers of one generation's blocks that are stored.
    pub fn blocks_of(&self, id: GenerationId) -> impl Iterator<Item = u32> {
        self.blocks_from(id.block(0)).map_while(move |(own, number)| (own == id).then_some(number))
    }

    fn blocks_from(&self, first: Name) -> impl Iterator<Item = (GenerationId, u32)> {
        self.listing().rows(first.as_str()).map_while(|row| GenerationId::of_block(row.name))
    }

    /// Whether all of a generation's blocks are stored.
    pub fn has_all_of(&self, Generation { id, blocks }: Generation) -> bool {
        blocks == 0 || self.listing().count(id.block(0).as_str(), id.block(blocks - 1).as_str()) == blocks as usize
    }

    /// What became of a recent write.
    pub fn receipt(&self, write: WriteId) -> Option<Receipt> {
        self.public.summary.receipts.iter().find_map(|&(id, receipt)| (id == write).then_some(receipt))
    }

    /// Whether a write made after `snapshot` would still have its receipt, had it been applied.
    pub fn remembers_writes_after(&self, snapshot: u64) -> bool {
        snapshot >= self.public.summary.forgotten
    }

    /// A commit that follows this snapshot, with all that it says of these names filled in.
    pub fn commit_of(&self, outcomes: &BTreeMap<Name, Outcome>) -> Result<Commit, NoKey> {
        let (mut commit, mut named) = (self.next_commit(), Vec::new());
        for (collection, outcomes) in &outcomes.iter().chunk_by(|(name, _)| name.collection()) {
            let mut table = Table::new(collection, self.listing_of(collection).last_serial);
            for (name, outcome) in outcomes {
                let old = self.row(name);
                let new = match (outcome, old) {
                    (Outcome::Deleted, _) => None,
                    (Outcome::Kept(entry, details), Some(old)) => Some(row(name, *entry, details, old.serial)),
                    (
                        Outcome::Kept(entry, details)
                        | Outcome::Put(entry, details)
                        | Outcome::Overwritten(entry, details),
                        _,
                    ) => {
                        if matches!(outcome, Outcome::Overwritten(..)) {
                            next_serial(&mut table.last_serial, name);
                        }
                        Some(row(name, *entry, details, next_serial(&mut table.last_serial, name)))
                    }
                };
                table.push(new.unwrap_or(Row::deletion(name)));
                let [from, to] = [old, new].map(|row| row.map(|row| row.entry.slot));
                // A new name counts, since a deleted document may have had it. Only documents have serials.
                let is_other = |new: Row| old.is_none_or(|old| (old.serial, old.details) != (new.serial, new.details));
                let is_redescribed = self.is_large() && new.is_some_and(|new| new.serial != 0 && is_other(new));
                commit.moves.push(Move { key: self.keyring.tag(name).short(), from, to, is_redescribed });
                commit.documents = commit.documents + u64::from(to.is_some()) - u64::from(from.is_some());
            }
            let entries = table.rows(0..table.len()).map(|row| row.entry);
            commit.longest_plain = commit.longest_plain.max(self.wide().longest_plain_with(entries));
            named.extend(seal_logged(&self.keyring, commit.number, &table)?);
        }
        Ok(Commit { named: Bytes::from(named), ..commit })
    }

    /// Moves on to the next snapshot. If it fails, nothing has changed.
    pub fn apply(&mut self, manifest: &Manifest) -> Result<(), Refusal> {
        let tables = manifest.tables(&self.keyring)?;
        self.public.apply(manifest)?;
        tables.iter().for_each(|table| self.listings.entry(table.collection).or_default().take_in(table));
        self.listings.values_mut().for_each(|listing| listing.id = manifest.id());
        Ok(())
    }

    /// The whole catalog as a checkpoint of one run, which is how a library begins.
    pub fn to_checkpoint(&self) -> Checkpoint {
        let tables = self.listings().flat_map(|(collection, it)| segments(collection, it.last_serial, it.rows("")));
        let run = NewRun::seal(Runs::default(), self.id(), &self.keyring, self.keyring.generation(), tables.map(Ok));
        let run = run.expect("its keyring has every collection");
        self.public.to_checkpoint(run.runs.clone()).with(run)
    }
}

impl Manifest {
    /// The rows that it changes, collection by collection. It takes the keys of them all.
    pub fn tables(&self, keyring: &Keyring) -> Result<Vec<Table>, Unopened> {
        let sealed = SealedListing::of(self);
        sealed.collections().into_iter().flat_map(|collection| sealed.merged(keyring, collection, true)).collect()
    }

    /// The names of those rows.
    pub fn names(&self, keyring: &Keyring) -> Result<Vec<Name>, Unopened> {
        Ok(self.tables(keyring)?.iter().flat_map(Table::names).collect())
    }
}

fn row<'a>(name: &'a Name, entry: Entry, details: &'a Details, serial: u64) -> Row<'a> {
    Row { collection: name.collection(), name: name.as_str(), entry, details: details.view(), serial }
}

/// Only documents take one, since gaps between serials cost the index of the text room.
fn next_serial(last: &mut u64, name: &Name) -> u64 {
    if name.as_str() < FIRST_NAME {
        return 0;
    }
    *last = last.wrapping_add(1);
    *last
}

/// There is at least one, which has the last serial.
fn segments<'a>(
    collection: CollectionId,
    last_serial: u64,
    rows: impl Iterator<Item = Row<'a>>,
) -> impl Iterator<Item = Table> {
    let (mut rows, mut is_first) = (rows.peekable(), true);
    std::iter::from_fn(move || {
        let mut table = Table::new(collection, last_serial);
        while let Some(row) = rows.next_if(|_| table.memory_bytes() < SEGMENT_BYTES) {
            table.push(row);
        }
        (std::mem::take(&mut is_first) || table.len() > 0).then_some(table)
    })
}
