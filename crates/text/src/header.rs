//! What says which block holds what. Every device is sent all of it, whichever collections it can open.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::FORMAT;
use crate::citers::Strangers;
use crate::hashes::{Term, shuffle};
use crate::runs::{Fences, Run};

/// The collection that every reader may search.
pub const EVERYBODY: u16 = 0;

/// Earlier programs wrote these. No search reads them, and an indexer makes such an index anew.
const EARLIER_FORMATS: Range<u8> = 7..FORMAT;

/// The keys of some collections.
pub trait Keys: Sync {
    /// It makes everything longer by one number of bytes. `None` without the collection's key.
    fn seal(&self, collection: u16, context: &[u8], plain: &[u8]) -> Option<Vec<u8>>;
    /// The inverse of [`Self::seal`].
    fn open(&self, collection: u16, context: &[u8], sealed: &[u8]) -> Option<Vec<u8>>;
}

/// What is sealed, so that nothing opens in another's place.
#[derive(Clone, Copy, Serialize)]
pub(crate) enum Sealed {
    Header,
    Directory { salt: u64 },
    Shelf { salt: u64 },
    Block { salt: u64, block: u32 },
}

/// It comes with the snapshot that switches readers to its index.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Header {
    /// The snapshot whose documents it indexes.
    pub snapshot: u64,
    /// A hash of all their names, bytes and details, and [`crate::READING`], by which any indexer can tell whether it is up to date.
    pub contents: [u8; 8],
    /// Whether it is for devices that hold no listing. Otherwise documents are numbered by their serials.
    pub has_records: bool,
    /// Whether it holds the words of documents that have been changed or deleted.
    pub has_outdated: bool,
    /// The main part, and then those that bring it up to date.
    pub parts: Vec<Part>,
    /// In a large library, that snapshot's tally of writes: since when, and how many.
    pub tally: Option<(u64, u32)>,
    /// The indexer has read all of those documents that were written by this snapshot.
    pub read: u64,
}

/// Blocks that were built together.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    pub(crate) salt: u64,
    /// Where the sealed descriptions of all its shelves are.
    pub directory: Directory,
    /// How many of its bytes are the fences between pages of runs, which a reader goes through far more quickly than the rest.
    pub fence_bytes: u32,
    /// Whether any of its shelves is [dealt](crate::Layout::dealt_from).
    pub(crate) is_dealt: bool,
}

/// Where a part's directory is.
#[derive(Clone, Serialize, Deserialize)]
pub enum Directory {
    /// It is short enough for the header.
    Here(Bytes),
    /// It is the first so many bytes of these blocks.
    InBlocks(u32, Range<u32>),
}

/// One collection's share of a part: pages of records, then of lists, then of runs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Shelf {
    /// Whose it is.
    #[serde(skip)]
    pub collection: u16,
    #[serde(skip)]
    pub(crate) part: usize,
    #[serde(skip)]
    pub(crate) salt: u64,
    /// Those of its documents, if it has records and its part is small.
    pub(crate) serials: Vec<u64>,
    pub(crate) strangers: Strangers,
    /// How many of its pages are [dealt](crate::Layout::dealt_from): all after the records, or none.
    pub(crate) dealt: u32,
    /// How many of the collection's documents have words, in this part and those before it.
    pub(crate) with_words: u32,
    /// Likewise, how many lack text.
    pub(crate) without_text: u32,
    /// And how many have yet to be read.
    pub(crate) unread: u32,
    /// None of them has a higher one.
    pub(crate) last_serial: u64,
    /// For each earlier part, the numbers of its documents that have since been changed or deleted, ascending.
    pub(crate) outdated: Vec<Vec<u64>>,
    pub(crate) first_block: u32,
    /// Where in that block all its pages are, sealed as one. Otherwise each has a block.
    pub(crate) packed: Option<Range<usize>>,
    /// How many records each page of them has.
    pub(crate) records: Vec<u32>,
    /// For each page of lists but the first, how many cells after the start of the page before it begins. With 0, it
    /// goes on with the long lists of that cell.
    pub(crate) steps: Vec<u32>,
    /// Between its pages of runs.
    pub(crate) fences: Fences,
    /// Where there are records, documents are numbered in this order.
    pub courts: Vec<Court>,
}

/// The documents of one court.
#[derive(Clone, Serialize, Deserialize)]
pub struct Court {
    /// Empty for those that name none. `None` for all that are left, of any court and year, if there are too many.
    pub name: Option<String>,
    /// How many it has of each year.
    pub years: Vec<(Option<u16>, u32)>,
}

/// The index is damaged, from another version of the indexer, or sealed with a key that is not at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// Of another version, or damaged.
    #[error(
        "the index of the text is in a format that this program cannot read; the indexer and this program must be of one version"
    )]
    Format,
    /// No key that is at hand opens it.
    #[error("the index of the text is sealed with a key that this device does not have")]
    Key,
}

impl Sealed {
    pub fn seal(self, keys: &dyn Keys, collection: u16, plain: &[u8]) -> Result<Vec<u8>, Unreadable> {
        keys.seal(collection, &encode(&self), plain).ok_or(Unreadable::Key)
    }

    fn open(self, keys: &dyn Keys, collection: u16, sealed: &[u8]) -> Result<Vec<u8>, Unreadable> {
        keys.open(collection, &encode(&self), sealed).ok_or(Unreadable::Key)
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector grows")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    postcard::from_bytes(bytes).map_err(|_| Unreadable::Format)
}

impl Header {
    /// An index has no more.
    pub const MOST_PARTS: usize = 3;

    /// A format's number, and then the fields in postcard, sealed for everybody.
    pub fn seal(&self, keys: &dyn Keys) -> Result<Vec<u8>, Unreadable> {
        Ok([vec![FORMAT], Sealed::Header.seal(keys, EVERYBODY, &encode(self))?].concat())
    }

    /// Reads what [`Self::seal`] wrote.
    pub fn open(bytes: &[u8], keys: &dyn Keys) -> Result<Self, Unreadable> {
        let sealed = bytes.strip_prefix(&[FORMAT]).ok_or(Unreadable::Format)?;
        let header: Self = decode(&Sealed::Header.open(keys, EVERYBODY, sealed)?)?;
        (1..=Self::MOST_PARTS).contains(&header.parts.len()).then_some(header).ok_or(Unreadable::Format)
    }

    /// Whether an earlier program sealed it. To a search, the library then has no index yet.
    pub fn is_of_an_earlier_format(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|format| EARLIER_FORMATS.contains(format))
    }

    /// Whether a search must ask for its lists by hands. Every reader can see that.
    pub fn is_dealt(&self) -> bool {
        self.parts.iter().any(|part| part.is_dealt)
    }

    /// Everybody's shelves and the `chosen` collection's, from each part's directory.
    pub fn shelves(&self, directories: &[Bytes], chosen: u16, keys: &dyn Keys) -> Result<Vec<Shelf>, Unreadable> {
        let mut shelves = Vec::new();
        for (at, (part, directory)) in self.parts.iter().zip(directories).enumerate() {
            let own = part.shelves(directory, |collection| [EVERYBODY, chosen].contains(&collection), 2, keys)?;
            shelves.extend(own.into_iter().map(|shelf| Shelf { part: at, ..shelf }));
        }
        Ok(shelves)
    }
}

impl Part {
    /// Those of the `wanted` collections, and no more than `most`.
    pub(crate) fn shelves(
        &self,
        directory: &[u8],
        wanted: impl Fn(u16) -> bool,
        most: usize,
        keys: &dyn Keys,
    ) -> Result<Vec<Shelf>, Unreadable> {
        let salt = self.salt;
        let directory = Sealed::Directory { salt }.open(keys, EVERYBODY, directory)?;
        let all: Vec<(u16, &[u8])> = postcard::from_bytes(&directory).map_err(|_| Unreadable::Format)?;
        let open = |(collection, sealed)| {
            Ok(Shelf { collection, salt, ..decode(&Sealed::Shelf { salt }.open(keys, collection, sealed)?)? })
        };
        all.into_iter().filter(|it| wanted(it.0)).take(most).map(open).collect()
    }
}

impl Shelf {
    /// Where there are records, what stands for the document of a number, and for no other of its collection in any index.
    /// It stays the same while the document does, unless a large part is made anew.
    pub fn lasting(&self, number: u64) -> (Option<u64>, u64) {
        self.serials.get(number as usize).map_or((Some(self.salt), number), |&serial| (None, serial))
    }

    /// The pages of a term's list, the best documents first. It reads every step and branches on none, so it takes as
    /// long for any term.
    pub(crate) fn pages_of_term(&self, term: Term) -> RangeInclusive<u32> {
        let cell = u64::from(term.cell());
        let (mut start, mut before, mut last) = (0, u32::from(cell > 0), 0);
        for &step in &self.steps {
            start += u64::from(step);
            before += u32::from(start < cell);
            last += u32::from(start <= cell);
        }
        self.records.len() as u32 + before.min(last)..=self.records.len() as u32 + last
    }

    /// Likewise those of a run, which follow no order of merit.
    pub(crate) fn pages_of_run(&self, run: Run) -> RangeInclusive<u32> {
        let (before, (first, last)) =
            (self.records.len() + self.steps.len() + 1, self.fences.pages(run.keys()).into_inner());
        before as u32 + first..=before as u32 + last
    }

    /// The page of a document's record, and which of that page's it is.
    pub(crate) fn place_of_record(&self, mut number: u64) -> Option<(u32, usize)> {
        let is_here = |&count: &u32| number.checked_sub(count.into()).map(|rest| number = rest).is_none();
        Some((self.records.iter().position(is_here)? as u32, number as usize))
    }

    pub(crate) fn is_dealt(&self, page: u32) -> bool {
        page.checked_sub(self.records.len() as u32).is_some_and(|nth| nth < self.dealt)
    }

    /// The number under which the library has a page's block. Neighbouring numbers share a stripe, and so its two hands.
    /// So dealt pages are shuffled, or a search could read no more than two of one list.
    pub(crate) fn stored_as(&self, page: u32) -> u32 {
        let records = self.records.len() as u32;
        self.block_of(if self.is_dealt(page) {
            records.saturating_add(shuffle(page - records, self.dealt))
        } else {
            page
        })
    }

    /// The number that a page's block is sealed under.
    pub(crate) fn block_of(&self, page: u32) -> u32 {
        self.first_block.saturating_add(if self.packed.is_some() { 0 } else { page })
    }

    /// Takes a page out of [its block](Self::stored_as).
    pub(crate) fn open(&self, page: u32, block: &[u8], keys: &dyn Keys) -> Result<Vec<u8>, Unreadable> {
        let place = Sealed::Block { salt: self.salt, block: self.block_of(page) };
        let Some(range) = self.packed.clone() else { return place.open(keys, self.collection, block) };
        let all = place.open(keys, self.collection, block.get(range).ok_or(Unreadable::Format)?)?;
        decode::<Vec<Bytes>>(&all)?.get(page as usize).map(|page| page.to_vec()).ok_or(Unreadable::Format)
    }
}
