//! Makes one part of an index from its documents.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use itertools::Itertools;
use rayon::prelude::*;

use crate::cases::{Cases, Meant};
use crate::citations::Citation;
use crate::hashes::Term;
use crate::header::Part;
use crate::lists::{self, Posting};
use crate::pairs;
use crate::text::{Extent, Text};

/// BM25's usual parameters, as Lucene and Tantivy have them.
const K1: f64 = 1.2;
const B: f64 = 0.75;

/// The work is cut into this many ranges of terms, and of pairs, for the processors to share.
const SHARDS: usize = 64;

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

/// How a part spends its bytes. `journal/decisions/text-index.md` compares the choices.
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
    pub(crate) fn new(block_bytes: usize, library: Totals) -> Self {
        let bits_per_pair = if library.words > 100_000_000 { 5 } else { 12 };
        Self { block_bytes, score_bits: 8, bits_per_pair, small_blocks: 256 }
    }
}

/// Takes a part's documents in the order of their serials.
pub struct Builder<'a> {
    layout: Layout,
    cases: &'a Cases<'a>,
    mean_words: f64,
    serials: HashMap<&'a str, u64>,
    /// The lists, by ranges of terms.
    shards: Vec<HashMap<Term, Growing>>,
    pair_blocks: Vec<Vec<u8>>,
    /// How many documents cite each case in each way.
    votes: BTreeMap<Vote<'a>, u32>,
}

/// A document's name, and a citation that another gives it.
type Vote<'a> = (&'a str, Citation);

/// A list while it is gathered: for each document its gap as a varint, and its score. That is a third of what
/// [`Posting`]s would take, of which a large library has half a billion.
#[derive(Default)]
struct Growing {
    bytes: Vec<u8>,
    next: u64,
}

impl<'a> Builder<'a> {
    /// `library` counts all documents, and `part` those that will be added.
    pub fn new(layout: Layout, cases: &'a Cases<'a>, library: Totals, part: Totals) -> Self {
        let pair_blocks = (part.pairs * layout.bits_per_pair).div_ceil(8 * layout.block_bytes as u64).max(1);
        Self {
            layout,
            cases,
            mean_words: library.words.max(1) as f64 / f64::from(library.with_words.max(1)),
            serials: HashMap::default(),
            shards: (0..SHARDS).map(|_| HashMap::default()).collect(),
            pair_blocks: vec![vec![0; layout.block_bytes]; pair_blocks as usize],
            votes: BTreeMap::new(),
        }
    }

    /// Each comes with its serial. One without a text can be found only by the citations among its details.
    pub fn add(&mut self, batch: &[(&'a str, u64, Option<Text>)]) {
        self.serials.extend(batch.iter().map(|&(name, serial, _)| (name, serial)));
        let (entries, votes): (Vec<_>, Vec<_>) =
            batch.par_iter().map(|(name, _, text)| self.entries(name, text.as_ref())).unzip();
        for vote in votes.into_iter().flatten() {
            *self.votes.entry(vote).or_default() += 1;
        }

        // A document's terms and pairs ascend, so each thread finds its own share of them quickly.
        self.shards.par_iter_mut().enumerate().for_each(|(shard, lists)| {
            for (&(_, document, _), entries) in batch.iter().zip(&entries) {
                let from = entries.partition_point(|(term, _)| shard_of(*term) < shard);
                for &(term, score) in entries[from..].iter().take_while(|(term, _)| shard_of(*term) == shard) {
                    lists.entry(term).or_default().push(Posting { document, score });
                }
            }
        });
        let count = self.pair_blocks.len();
        let each = count.div_ceil(SHARDS);
        self.pair_blocks.par_chunks_mut(each).enumerate().for_each(|(shard, blocks)| {
            let block_of = |pair| pairs::block(pair, count as u32) as usize;
            for &(_, document, ref text) in batch {
                for pair in text.iter().flat_map(|text| text.pairs_from(|pair| block_of(pair) < shard * each)) {
                    let Some(block) = blocks.get_mut(block_of(pair) - shard * each) else { break };
                    pairs::insert(block, pair, document);
                }
            }
        });
    }

    /// The terms whose lists a document goes into, ascending and with its scores, and the citations that it gives cases.
    fn entries(&self, name: &str, text: Option<&Text>) -> (Vec<(Term, u8)>, Vec<Vote<'a>>) {
        let mut entries = self.cases.given(name).map(|key| (Term::case(&key), GIVEN)).collect_vec();
        let (mut cited, mut votes) = (Vec::new(), BTreeSet::new());
        if let Some(text) = text {
            for mention in &text.mentions {
                let Meant { surely, perhaps } = self.cases.meant_by(mention, name);
                if let Some(key) = mention.citation.as_ref().and_then(Citation::key) {
                    cited.push(Term::citation(&key));
                    cited.extend(mention.is_in_table.then(|| Term::table(&key)));
                }
                cited.extend(
                    surely.iter().copied().map(Term::citing).chain(perhaps.into_iter().map(Term::perhaps_citing)),
                );
                let vote = mention
                    .citation
                    .as_ref()
                    .filter(|it| it.page.is_some() && !mention.is_guess && !mention.is_in_table);
                votes.extend(surely.into_iter().filter_map(|copy| Some((copy, vote?.clone()))));
            }
            let cited = cited.into_iter().sorted().dedup_with_count().map(|(count, term)| (term, count as u32));
            let lacking = text.extent().lacks_text.then(|| (Term::without_text(), 1));
            let half_score_at = K1 * (1.0 - B + B * f64::from(text.extent().words) / self.mean_words);
            let score = |count: u32| (256.0 * f64::from(count) / (f64::from(count) + half_score_at)) as u8;
            entries.extend(text.stems().chain(cited).chain(lacking).map(|(term, count)| (term, score(count))));
        }
        entries.sort();
        (entries, votes.into_iter().collect())
    }

    /// What the header must say of the part, and its blocks.
    pub fn finish(mut self) -> (Part, Vec<Vec<u8>>) {
        self.infer_citations();
        let Self { layout, shards, pair_blocks, serials, .. } = self;
        let (documents, last_serial) = (serials.len() as u32, serials.into_values().max().unwrap_or(0));
        let encode_shard = |lists: HashMap<Term, Growing>| {
            let in_order = lists.into_iter().sorted_unstable_by_key(|(term, _)| *term);
            let cells = in_order.chunk_by(|(term, _)| term.cell());
            cells.into_iter().map(|(cell, lists)| (cell, encode_cell(lists, documents, layout))).collect_vec()
        };
        let cells: Vec<_> = shards.into_par_iter().map(encode_shard).collect();

        let (mut blocks, mut steps, mut start) = (vec![Vec::new()], Vec::new(), 0);
        for (cell, bytes) in cells.into_iter().flatten() {
            if blocks[steps.len()].len() + bytes.len() > layout.block_bytes {
                steps.push(cell - std::mem::replace(&mut start, cell));
                blocks.push(Vec::with_capacity(layout.block_bytes));
            }
            blocks[steps.len()].extend(bytes);
        }
        let part = Part { last_serial, steps, pair_blocks: pair_blocks.len() as u32 };
        blocks.extend(pair_blocks);
        (part, blocks)
    }

    /// In each reporter, a case gets the citation that most documents give it, unless another is given as often.
    fn infer_citations(&mut self) {
        let mut inferred = BTreeMap::<String, Vec<&str>>::new();
        for ((case, _), votes) in &self.votes.iter().chunk_by(|((case, cited), _)| (*case, &cited.volume.reporter)) {
            if let [((_, winner), _)] = votes.max_set_by_key(|(_, count)| **count)[..]
                && let Some(key) = winner.key()
            {
                inferred.entry(key).or_default().push(case);
            }
        }
        // What a writer gave comes first, and a citation that two cases claim is left to neither.
        for (key, names) in inferred.into_iter().filter(|(_, names)| self.cases.are_copies(names)) {
            let (term, mut list) = (Term::case(&key), Growing::default());
            let documents = names.iter().filter_map(|name| self.serials.get(name)).sorted();
            documents.for_each(|&document| list.push(Posting { document, score: INFERRED }));
            if !list.bytes.is_empty() {
                self.shards[shard_of(term)].entry(term).or_insert(list);
            }
        }
    }
}

fn shard_of(term: Term) -> usize {
    ((term.0 * SHARDS as u64) >> (8 * Term::BYTES)) as usize
}

/// Nearly every cell has one list. Where several overfill a block, the longest are cut until they fit.
fn encode_cell(lists: impl Iterator<Item = (Term, Growing)>, documents: u32, layout: Layout) -> Vec<u8> {
    let lists = lists.map(|(term, list)| (term, list.postings())).collect_vec();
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
    fn push(&mut self, Posting { document, score }: Posting) {
        // A citation may be given twice, and very rarely two terms have one hash.
        let Some(gap) = document.checked_sub(self.next) else { return };
        self.bytes = postcard::to_extend(&(gap, score), std::mem::take(&mut self.bytes)).expect("a vector grows");
        self.next = document + 1;
    }

    fn postings(&self) -> Vec<Posting> {
        let (mut postings, mut bytes, mut next) = (Vec::new(), &self.bytes[..], 0);
        while let Ok(((gap, score), rest)) = postcard::take_from_bytes::<(u64, u8)>(bytes) {
            postings.push(Posting { document: next + gap, score });
            next += gap + 1;
            bytes = rest;
        }
        postings
    }
}
