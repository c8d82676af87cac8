//! Makes one part of an index from its documents.

use std::collections::BTreeMap;

use foldhash::HashMap;
use itertools::Itertools;

use crate::cases::Cases;
use crate::citations::Citation;
use crate::hashes::Term;
use crate::header::Part;
use crate::lists::{self, Posting};
use crate::pairs;
use crate::text::{Extent, Text};

/// BM25's usual parameters, as Lucene and Tantivy have them.
const K1: f64 = 1.2;
const B: f64 = 0.75;

/// Scores in a list of [`Term::case`].
const GIVEN: u8 = u8::MAX;
const INFERRED: u8 = 0;

/// Sums over some documents.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    /// How many have words.
    pub with_words: u32,
    /// How many lack text.
    pub without_text: u32,
    words: u64,
    pairs: u64,
}

impl<'a> FromIterator<&'a Extent> for Totals {
    fn from_iter<I: IntoIterator<Item = &'a Extent>>(extents: I) -> Self {
        let mut totals = Self::default();
        for extent in extents {
            totals.with_words += u32::from(extent.words > 0);
            totals.without_text += u32::from(extent.lacks_text);
            totals.words += u64::from(extent.words);
            totals.pairs += u64::from(extent.pairs);
        }
        totals
    }
}

/// How a part spends its bytes. `journal/text-index.md` compares the choices.
#[derive(Clone, Copy)]
pub struct Layout {
    /// The size of every block.
    pub block_bytes: usize,
    /// From 3 to 8.
    pub score_bits: u8,
    /// With 5, a tenth of the documents that have a phrase's two words apart are taken to have the phrase. With 12, 1%.
    pub bits_per_pair: u64,
    /// A main part of no more blocks is made anew at every change. That is cheap, and leaves searches twice the words.
    pub small_blocks: u32,
}

impl Layout {
    /// A smaller block could not hold a list.
    pub const LEAST_BLOCK_BYTES: usize = 64;

    /// Every search scans the whole index, so a large one is kept tight.
    pub(crate) fn new(block_bytes: usize, part: Totals) -> Self {
        let is_large = part.words > 100_000_000;
        let (score_bits, bits_per_pair) = if is_large { (6, 5) } else { (8, 12) };
        Self { block_bytes, score_bits, bits_per_pair, small_blocks: 256 }
    }
}

/// Takes a part's documents in the order of their numbers.
pub struct Builder<'a> {
    layout: Layout,
    cases: &'a Cases<'a>,
    mean_words: f64,
    numbers: HashMap<&'a str, u32>,
    lists: HashMap<Term, Growing>,
    pair_blocks: Vec<Vec<u8>>,
    /// How many documents cite each case in each way.
    votes: BTreeMap<(&'a str, Citation), u32>,
}

/// A list while it is gathered: for each document its gap as a varint, and its score. That is a third of what
/// [`Posting`]s would take, of which a large library has half a billion.
#[derive(Default)]
struct Growing {
    bytes: Vec<u8>,
    next: u32,
}

impl<'a> Builder<'a> {
    /// `library` counts all documents, and `part` those that will be added.
    pub fn new(layout: Layout, cases: &'a Cases<'a>, library: Totals, part: Totals) -> Self {
        let pair_blocks = (part.pairs * layout.bits_per_pair).div_ceil(8 * layout.block_bytes as u64).max(1);
        Self {
            layout,
            cases,
            mean_words: library.words.max(1) as f64 / f64::from(library.with_words.max(1)),
            numbers: HashMap::default(),
            lists: HashMap::default(),
            pair_blocks: vec![vec![0; layout.block_bytes]; pair_blocks as usize],
            votes: BTreeMap::new(),
        }
    }

    /// Gives a document the next number. Without a text it can be found only by the citations among its details.
    pub fn add(&mut self, name: &'a str, text: Option<&Text>) {
        let document = self.numbers.len() as u32;
        self.numbers.insert(name, document);
        for key in self.cases.given(name).unique() {
            self.lists.entry(Term::case(&key)).or_default().push(Posting { document, score: GIVEN });
        }
        let Some(text) = text else { return };

        let mut cited = Vec::new();
        let mut votes = Vec::new();
        for mention in &text.mentions {
            // A running head can come between a case's name and its citation, and names the document itself.
            let case = self.cases.meant_by(mention).filter(|&case| case != name);
            cited.extend(mention.citation.key().map(|key| Term::citation(&key)));
            cited.extend(case.map(Term::citing));
            votes.extend(case.filter(|_| mention.citation.page.is_some()).map(|case| (case, &mention.citation)));
        }
        for (case, citation) in votes.into_iter().sorted().dedup() {
            *self.votes.entry((case, citation.clone())).or_default() += 1;
        }

        let cited = cited.into_iter().sorted().dedup_with_count().map(|(count, term)| (term, count as u32));
        let lacking = text.extent().lacks_text.then(|| (Term::without_text(), 1));
        let half_score_at = K1 * (1.0 - B + B * f64::from(text.extent().words) / self.mean_words);
        for (term, count) in text.stems().chain(cited).chain(lacking) {
            let score = (256.0 * f64::from(count) / (f64::from(count) + half_score_at)) as u8;
            self.lists.entry(term).or_default().push(Posting { document, score });
        }

        let blocks = self.pair_blocks.len() as u32;
        for pair in text.pairs() {
            pairs::insert(&mut self.pair_blocks[(pair % blocks) as usize], pair, document);
        }
    }

    /// What the header must say of the part, and its blocks.
    pub fn finish(mut self) -> (Part, Vec<Vec<u8>>) {
        self.infer_citations();
        let Self { layout, lists, pair_blocks, numbers, .. } = self;
        let documents = numbers.len() as u32;
        let (mut blocks, mut steps, mut start) = (vec![Vec::new()], Vec::new(), 0);
        let in_order = lists.into_iter().sorted_unstable_by_key(|(term, _)| *term);
        for (cell, lists) in &in_order.chunk_by(|(term, _)| term.cell()) {
            let lists: Vec<_> = lists.map(|(term, list)| (term, list.postings())).collect();
            let bytes = encode_cell(&lists, documents, layout);
            if blocks[steps.len()].len() + bytes.len() > layout.block_bytes {
                steps.push(cell - std::mem::replace(&mut start, cell));
                blocks.push(Vec::new());
            }
            blocks[steps.len()].extend(bytes);
        }
        let part = Part { documents, steps, pair_blocks: pair_blocks.len() as u32 };
        blocks.extend(pair_blocks);
        (part, blocks)
    }

    /// In each reporter, a case gets the citation that most documents give it, unless another is given as often.
    fn infer_citations(&mut self) {
        let mut inferred = BTreeMap::<String, Vec<u32>>::new();
        for ((case, _), votes) in &self.votes.iter().chunk_by(|((case, cited), _)| (*case, &cited.volume.reporter)) {
            if let [((_, winner), _)] = votes.max_set_by_key(|(_, count)| **count)[..]
                && let Some((key, &document)) = winner.key().zip(self.numbers.get(case))
            {
                inferred.entry(key).or_default().push(document);
            }
        }
        for (key, documents) in inferred {
            // What a writer gave comes first, and a citation that two cases claim is left to neither.
            if let [document] = documents[..] {
                self.lists
                    .entry(Term::case(&key))
                    .or_insert_with(|| Growing::of(Posting { document, score: INFERRED }));
            }
        }
    }
}

/// Nearly every cell has one list. Where several overfill a block, the longest are cut until they fit.
fn encode_cell(lists: &[(Term, Vec<Posting>)], documents: u32, layout: Layout) -> Vec<u8> {
    let mut room = layout.block_bytes;
    loop {
        let encode =
            |(term, postings): &(Term, Vec<_>)| lists::encode(*term, postings, documents, layout.score_bits, room);
        let bytes = lists.iter().map(encode).concat();
        if bytes.len() <= layout.block_bytes {
            return bytes;
        }
        room = room * layout.block_bytes / bytes.len();
    }
}

impl Growing {
    fn of(posting: Posting) -> Self {
        let mut list = Self::default();
        list.push(posting);
        list
    }

    fn push(&mut self, Posting { document, score }: Posting) {
        // Two terms of one document may, very rarely, have one hash.
        let Some(gap) = document.checked_sub(self.next) else { return };
        self.bytes = postcard::to_extend(&(gap, score), std::mem::take(&mut self.bytes)).expect("a vector grows");
        self.next = document + 1;
    }

    fn postings(&self) -> Vec<Posting> {
        let (mut postings, mut bytes, mut next) = (Vec::new(), &self.bytes[..], 0);
        while let Ok(((gap, score), rest)) = postcard::take_from_bytes::<(u32, u8)>(bytes) {
            postings.push(Posting { document: next + gap, score });
            next += gap + 1;
            bytes = rest;
        }
        postings
    }
}
