//! Makes one part of an index, in memory that does not grow with the library.

mod blocks;
mod citing;
mod kept;
mod postings;
mod runs;
mod scratch;
mod shelf;
mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use self::blocks::Binder;
pub use self::blocks::Blocks;
use self::citing::{Authorities, strangers};
pub use self::scratch::Scratch;
use self::scratch::{Sorter, Table};
use self::shelf::ShelfBuilder;
pub use self::sweep::Sweep;
use crate::cases::{Case, Known};
use crate::header::{EVERYBODY, Keys, Part, Shelf, encode};
use crate::text::{Extent, Text};

/// Documents that are worked on together.
const BATCH: usize = 4096;
/// A part with more documents is seldom made anew, and its serials would be too much for every device to download.
const MOST_SERIALS: u64 = 1 << 15;

/// One that the listing names, with a text or without.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Document {
    /// Whose key seals all that is made of it.
    pub collection: u16,
    /// Its name and details.
    pub case: Case,
    /// The listing's number for it.
    pub serial: u64,
    /// A hash of its name, serial, bytes and details.
    pub version: u64,
    /// A hash of its serial and details, which tells from the listing alone whether it has changed.
    pub row: u64,
    /// What the [`Source`] finds its text by.
    pub content: [u8; 32],
    /// Of its bytes, and of the copy of its text if it is a long PDF, as far as those have been read.
    pub fingerprints: Fingerprints,
    /// `None` if it is not to be read, such as the copy of a long PDF's text.
    pub extent: Option<Extent>,
    /// Its text is left to a later part, for lack of time or since reading it failed.
    pub is_unread: bool,
    /// What a device without a listing is told of it. One that would not fit a page is stored empty.
    pub record: Bytes,
}

/// Each is the first half of a SHA-256.
pub type Fingerprints = [Option<[u8; 16]>; 2];

/// What a [`Builder`] asks about its documents, from several threads.
pub trait Source: Sync {
    /// Asked once for each that has an extent.
    fn text(&self, document: &Document) -> io::Result<Text>;

    /// The keys by which a device without a listing finds a document, and its score for them. Asked only with records.
    fn labels(&self, _: &Document) -> (Vec<String>, u8) {
        (Vec::new(), 0)
    }
}

/// How a part spends its bytes. `journal/decisions/text-index.md` compares the choices.
#[derive(Clone, Copy)]
pub struct Layout {
    /// No block is longer.
    pub block_bytes: usize,
    /// From 4 to 8.
    pub score_bits: u8,
    /// The most pages that one list takes.
    pub list_pages: usize,
    /// A longer directory goes into blocks.
    pub directory_bytes: usize,
    /// A main part's shelf with so many pages of lists and runs has them *dealt*. Each query then covers only some of them,
    /// and a search may [miss](crate::SearchPlan::do_without_missed) a block.
    pub dealt_from: usize,
}

/// Takes the documents of a part, in any order.
pub struct Builder {
    scratch: Scratch,
    has_records: bool,
    documents: Sorter<Document>,
    /// Of this part's own documents.
    own: BTreeMap<u16, Totals>,
    contents: BTreeMap<u16, Collection>,
}

/// A finished part.
pub struct Built {
    /// For the header.
    pub part: Part,
    /// For the library.
    pub blocks: Blocks,
    /// For building later parts.
    pub contents: Contents,
}

/// What an indexer keeps of a part, most of it on disk.
#[derive(Clone)]
pub struct Contents {
    /// By collection and name.
    documents: Table<Entry>,
    cases: Table<Known>,
    collections: BTreeMap<u16, Collection>,
}

/// A document's number, a hash of its details, and itself without those and its record.
type Entry = (u64, u32, Document);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Collection {
    /// Of this part and those before it.
    totals: Totals,
    /// For each of those, the numbers that no longer count.
    outdated: Vec<BTreeSet<u64>>,
}

/// Sums over some documents.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Totals {
    documents: u64,
    with_words: u64,
    without_text: u64,
    unread: u64,
    words: u64,
    versions: u64,
    last_serial: u64,
}

impl Layout {
    /// A smaller block could not hold a sealed list.
    pub const LEAST_BLOCK_BYTES: usize = 96;
}

impl Totals {
    /// `apply` adds or subtracts.
    fn count(&mut self, document: &Document, apply: fn(u64, u64) -> u64) {
        let extent = document.extent.clone().unwrap_or_default();
        self.documents = apply(self.documents, 1);
        self.with_words = apply(self.with_words, (extent.words > 0).into());
        self.without_text = apply(self.without_text, extent.lacks_text.into());
        self.unread = apply(self.unread, document.is_unread.into());
        self.words = apply(self.words, extent.words.into());
        self.versions = apply(self.versions, document.version);
        self.last_serial = self.last_serial.max(document.serial);
    }
}

impl Builder {
    /// With records, the part is for devices that hold no listing.
    pub fn new(scratch: Scratch, has_records: bool) -> Self {
        let (own, contents) = Default::default();
        Self { documents: scratch.sorter(), scratch, has_records, own, contents }
    }

    /// It replaces any of its name in the `earlier` parts, which must be the same in every call.
    pub fn add(&mut self, earlier: &mut [Contents], document: &Document) -> io::Result<()> {
        let &Document { collection, ref case, serial, .. } = document;
        self.remove(earlier, collection, &case.name)?;
        self.collection(earlier, collection).totals.count(document, u64::wrapping_add);
        self.own.entry(collection).or_default().count(document, u64::wrapping_add);
        let order = if self.has_records { encode(&(case.court.as_deref().unwrap_or(""), case.year)) } else { vec![] };
        self.documents.insert(&[&collection.to_be_bytes(), &order, &serial.to_be_bytes()], document)
    }

    /// Returns whether those parts have it. No name may be both added and removed.
    pub fn remove(&mut self, earlier: &mut [Contents], collection: u16, name: &str) -> io::Result<bool> {
        let Some((part, number, old)) = Contents::locate(earlier, collection, name)? else { return Ok(false) };
        let Collection { totals, outdated } = self.collection(earlier, collection);
        if outdated[part].insert(number) {
            totals.count(&old, u64::wrapping_sub);
        }
        Ok(true)
    }

    fn collection(&mut self, earlier: &[Contents], collection: u16) -> &mut Collection {
        self.contents.entry(collection).or_insert_with(|| {
            let totals = earlier.iter().rev().find_map(|part| Some(part.collections.get(&collection)?.totals));
            Collection { totals: totals.unwrap_or_default(), outdated: vec![BTreeSet::new(); earlier.len()] }
        })
    }

    /// Over all collections.
    fn sum(&self, earlier: &[Contents], of: fn(Totals) -> u64) -> u64 {
        let all = earlier.iter().flat_map(|part| &part.collections).chain(&self.contents).rev();
        all.unique_by(|(collection, _)| **collection).map(|(_, it)| of(it.totals)).fold(0, u64::wrapping_add)
    }

    /// See [`crate::Header::contents`].
    pub fn hash(&self, earlier: &[Contents]) -> [u8; 8] {
        self.sum(earlier, |totals| totals.versions).wrapping_add(crate::READING.into()).to_le_bytes()
    }

    /// The usual layout for what it has taken, with nothing dealt.
    pub fn layout(&self, block_bytes: usize) -> Layout {
        // Each switch sends every open device the header, and an index with records is switched every few seconds.
        let (list_pages, directory_bytes) = if self.has_records { (12, 1 << 10) } else { (1, 30 << 10) };
        Layout { block_bytes, score_bits: 8, list_pages, directory_bytes, dealt_from: usize::MAX }
    }

    /// What it has taken, without building it.
    pub fn into_contents(self) -> io::Result<Contents> {
        Ok(self.sort()?.1)
    }

    /// The documents in the order of their numbers, and the tables in which they are looked up.
    fn sort(self) -> io::Result<(Table<Document>, Contents)> {
        let Self { scratch, has_records, documents, own, contents: collections } = self;
        let mut ordered = documents.finish()?;
        let (mut documents, mut cases) = (scratch.sorter(), scratch.sorter());
        for &collection in own.keys() {
            let prefix = collection.to_be_bytes();
            for batch in &numbered(&mut ordered, collection, has_records).chunks(BATCH) {
                let know = |(number, document): (u64, Document)| {
                    let known = Known::new(collection, number, &document.case, document.extent.as_ref());
                    let print = document.case.print();
                    let case = Case { name: document.case.name, ..Case::default() };
                    (known.keys(), known, print, Document { case, record: Bytes::new(), ..document })
                };
                let batch: Vec<_> = batch.try_collect()?;
                for (keys, known, print, document) in batch.into_par_iter().map(know).collect::<Vec<_>>() {
                    documents.insert(&[&prefix, known.name.as_bytes(), &[0]], &(known.number, print, document))?;
                    for key in keys {
                        cases.insert(&[&prefix, &encode(&key), &known.number.to_be_bytes()], &known)?;
                    }
                }
            }
        }
        Ok((ordered, Contents { documents: documents.finish()?, cases: cases.finish()?, collections }))
    }

    /// No other part may have this `salt`, or servers would see which of their pages are the same.
    pub fn finish(
        mut self,
        earlier: &mut [Contents],
        layout: Layout,
        source: &dyn Source,
        keys: &dyn Keys,
        salt: u64,
    ) -> io::Result<Built> {
        if earlier.is_empty() {
            // So that even an empty library has a block to search.
            self.collection(earlier, EVERYBODY);
        }
        // Every word takes a block of each part, and the hands would not go round if more than one of those were dealt.
        let layout = if earlier.is_empty() { layout } else { Layout { dealt_from: usize::MAX, ..layout } };
        let (scratch, has_records, own) = (self.scratch.clone(), self.has_records, self.own.clone());
        let (mut ordered, mut contents) = self.sort()?;
        let mut binder = Binder::new(scratch.file()?, layout.block_bytes, keys, salt)?;
        for collection in contents.collections.keys().copied().collect_vec() {
            let Collection { totals, ref outdated } = contents.collections[&collection];
            let told = if has_records && own.values().map(|it| it.documents).sum::<u64>() <= MOST_SERIALS {
                usize::MAX
            } else {
                0
            };
            let serials = numbered(&mut ordered, collection, has_records).take(told).map_ok(|(_, it)| it.serial);
            let serials = serials.try_collect()?;
            let shelf = Shelf {
                serials,
                strangers: strangers(earlier, collection, numbered(&mut ordered, collection, has_records))?,
                collection,
                with_words: totals.with_words as u32,
                without_text: totals.without_text as u32,
                unread: totals.unread as u32,
                last_serial: totals.last_serial,
                outdated: outdated.iter().map(|numbers| numbers.iter().copied().collect()).collect(),
                ..Shelf::default()
            };
            let sums = [totals, own.get(&collection).copied().unwrap_or_default()];
            let authorities = Authorities::new(&scratch, collection, earlier.iter_mut().chain([&mut contents]));
            ShelfBuilder::new(shelf, sums, layout, has_records, &scratch, &mut binder, authorities)?
                .build(numbered(&mut ordered, collection, has_records), source)?;
        }
        let (part, blocks) = binder.finish(layout.directory_bytes)?;
        Ok(Built { part, blocks, contents })
    }
}

fn numbered(
    ordered: &mut Table<Document>,
    collection: u16,
    has_records: bool,
) -> impl Iterator<Item = io::Result<(u64, Document)>> {
    let documents = ordered.under(collection.to_be_bytes().into()).zip(0..);
    documents.map(move |(document, at)| document.map(|it| (if has_records { at } else { it.serial }, it)))
}

impl Contents {
    /// The document of this name in an index of these parts, without its details.
    pub fn find(parts: &mut [Self], collection: u16, name: &str) -> io::Result<Option<Document>> {
        Ok(Self::locate(parts, collection, name)?.map(|(.., document)| document))
    }

    /// Likewise each of them.
    pub fn each(parts: &[Self], mut take: impl FnMut(Document)) -> io::Result<()> {
        for (part, contents) in parts.iter().enumerate() {
            for entry in contents.documents.clone().under(Vec::new()) {
                let (number, _, document) = entry?;
                if !parts.iter().any(|later| hides(&later.collections, document.collection, part, number)) {
                    take(document);
                }
            }
        }
        Ok(())
    }

    /// Whether any document of an earlier part has been changed or deleted.
    pub fn hides_any(&self) -> bool {
        self.collections.values().flat_map(|collection| &collection.outdated).any(|numbers| !numbers.is_empty())
    }

    fn locate(parts: &mut [Self], collection: u16, name: &str) -> io::Result<Option<(usize, u64, Document)>> {
        let newest = Self::newest(parts, collection, name)?;
        Ok(newest.and_then(|(part, (number, _, document), counts)| counts.then_some((part, number, document))))
    }

    /// The last part that has this name, its entry there, and whether that still counts.
    fn newest(parts: &mut [Self], collection: u16, name: &str) -> io::Result<Option<(usize, Entry, bool)>> {
        for part in (0..parts.len()).rev() {
            let key = [&collection.to_be_bytes(), name.as_bytes(), &[0]].concat();
            let found = parts[part].documents.under(key).next().transpose()?;
            if let Some(entry) = found {
                let counts = !parts.iter().any(|later| hides(&later.collections, collection, part, entry.0));
                return Ok(Some((part, entry, counts)));
            }
        }
        Ok(None)
    }
}

fn hides(later: &BTreeMap<u16, Collection>, collection: u16, part: usize, number: u64) -> bool {
    later.get(&collection).and_then(|it| it.outdated.get(part)).is_some_and(|numbers| numbers.contains(&number))
}
