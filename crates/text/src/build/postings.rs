//! Gathers a shelf's lists, run by run, and makes pages of them.

use std::io;

use foldhash::HashMap;
use itertools::Itertools;
use rayon::prelude::*;

use super::Layout;
use super::scratch::{Runs, Scratch};
use crate::hashes::Term;
use crate::header::encode;
use crate::lists::{Posting, Waiting};

/// The work is cut into this many ranges of terms, for the processors to share.
const SHARDS: usize = 64;
/// About what a list, and a posting in it, take in memory.
const LIST_BYTES: usize = 96;
const POSTING_BYTES: usize = 4;

/// Takes documents in the order of their numbers.
pub struct Lists {
    memory: usize,
    /// The present run, by ranges of terms.
    shards: Vec<HashMap<Term, Growing>>,
    postings: usize,
    runs: Runs,
}

/// A list while it is gathered: for each document its gap as a varint, and its score.
#[derive(Default)]
struct Growing {
    bytes: Vec<u8>,
    next: u64,
}

impl Lists {
    pub fn new(scratch: &Scratch) -> Self {
        let shards = (0..SHARDS).map(|_| HashMap::default()).collect();
        Self { memory: 2 * scratch.memory, shards, postings: 0, runs: scratch.runs() }
    }

    /// Each document's number, and its terms in ascending order with their scores.
    pub fn add(&mut self, batch: &[(u64, &[(Term, u8)])]) -> io::Result<()> {
        self.shards.par_iter_mut().enumerate().for_each(|(shard, lists)| {
            for &(document, entries) in batch {
                let from = entries.partition_point(|(term, _)| shard_of(*term) < shard);
                for &(term, score) in entries[from..].iter().take_while(|(term, _)| shard_of(*term) == shard) {
                    lists.entry(term).or_default().push(Posting { document, score });
                }
            }
        });
        self.count(batch.iter().map(|(_, entries)| entries.len()).sum())
    }

    pub fn add_one(&mut self, term: Term, posting: Posting) -> io::Result<()> {
        self.shards[shard_of(term)].entry(term).or_default().push(posting);
        self.count(1)
    }

    fn count(&mut self, postings: usize) -> io::Result<()> {
        self.postings += postings;
        let bytes = self.shards.iter().map(HashMap::len).sum::<usize>() * LIST_BYTES + self.postings * POSTING_BYTES;
        if bytes > self.memory { self.end_run() } else { Ok(()) }
    }

    fn end_run(&mut self) -> io::Result<()> {
        self.postings = 0;
        let lists = self.shards.iter_mut().flat_map(|lists| lists.drain().sorted_unstable_by_key(|(term, _)| *term));
        self.runs.push(lists.map(|(term, list)| (term.0, encode(&bytes::Bytes::from(list.bytes)))))
    }

    /// Passes on each page, and returns the steps between them.
    pub fn finish(
        mut self,
        page_bytes: usize,
        layout: Layout,
        documents: u32,
        mut take: impl FnMut(Vec<u8>) -> io::Result<()>,
    ) -> io::Result<Vec<u32>> {
        self.end_run()?;
        drop(self.shards);
        let (mut page, mut steps, mut start) = (Vec::new(), Vec::new(), 0);
        self.runs.merged()?.process_results(|lists| {
            let cells = lists.chunk_by(|(term, _)| Term(*term).cell());
            let cells = cells.into_iter().map(|(cell, lists)| (cell, lists.collect_vec()));
            let bytes = |(_, lists): &(_, Vec<(_, Vec<u8>)>)| lists.iter().map(|it| it.1.len() + LIST_BYTES).sum();
            for batch in batches(cells, self.memory / 16, bytes) {
                let encode = |(cell, lists): (_, Vec<_>)| (cell, encode_cell(&lists, documents, layout, page_bytes));
                for (cell, pieces) in batch.into_par_iter().map(encode).collect::<Vec<_>>() {
                    for (at, piece) in pieces.iter().enumerate() {
                        // Readers know a cell of several pages by all of them beginning at it.
                        if at > 0 || page.len() + piece.len() > page_bytes || pieces.len() > 1 && start < cell {
                            steps.push(cell - std::mem::replace(&mut start, cell));
                            take(std::mem::take(&mut page))?;
                        }
                        page.extend(piece);
                    }
                }
            }
            io::Result::Ok(())
        })??;
        take(page)?;
        Ok(steps)
    }
}

/// Each ends with the item that brings its weight to `most`.
pub fn batches<T>(
    items: impl Iterator<Item = T>,
    most: usize,
    weight: impl Fn(&T) -> usize,
) -> impl Iterator<Item = Vec<T>> {
    items.batching(move |items| {
        let mut sum = 0;
        let goes_on = |item: &T| {
            sum += weight(item);
            sum < most
        };
        Some(items.take_while_inclusive(goes_on).collect_vec()).filter(|batch| !batch.is_empty())
    })
}

fn shard_of(term: Term) -> usize {
    ((term.0 * SHARDS as u64) >> (8 * Term::BYTES)) as usize
}

/// What a cell's lists put into each of its pages. Where several overfill one, the longest are cut until they fit.
fn encode_cell(lists: &[(u64, Vec<u8>)], documents: u32, layout: Layout, page_bytes: usize) -> Vec<Vec<u8>> {
    let most = page_bytes * layout.list_pages;
    let waiting = lists.iter().map(|(term, runs)| Waiting::new(Term(*term), postings(runs), most, documents));
    let (mut waiting, mut pieces, mut room) = (waiting.collect_vec(), Vec::new(), page_bytes);
    while !waiting.is_empty() && pieces.len() < layout.list_pages {
        let (lists, rest): (Vec<_>, Vec<_>) = waiting.iter().map(|list| list.encode(layout.score_bits, room)).unzip();
        let bytes = lists.concat();
        if bytes.len() <= page_bytes {
            pieces.push(bytes);
            (waiting, room) = (rest.into_iter().filter(|list| !list.is_empty()).collect(), page_bytes);
        } else {
            room = room * page_bytes / bytes.len();
        }
    }
    pieces
}

/// Of a list's runs, each of which has its length before it.
fn postings(mut runs: &[u8]) -> impl Iterator<Item = Posting> + Clone {
    let (mut run, mut next, mut least) = (&[][..], 0, 0);
    std::iter::from_fn(move || {
        loop {
            if run.is_empty() {
                ((run, runs), next) = (postcard::take_from_bytes(runs).ok()?, 0);
            }
            let ((gap, score), rest) = postcard::take_from_bytes::<(u64, u8)>(run).ok()?;
            (run, next) = (rest, next + gap + 1);
            if next > least {
                least = next;
                return Some(Posting { document: next - 1, score });
            }
        }
    })
}

impl Growing {
    fn push(&mut self, Posting { document, score }: Posting) {
        // A citation may be given twice, and very rarely two terms have one hash.
        let Some(gap) = document.checked_sub(self.next) else { return };
        self.bytes = postcard::to_extend(&(gap, score), std::mem::take(&mut self.bytes)).expect("a vector grows");
        self.next = document + 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_is_encoded_however_many_lists_share_it_and_however_small_its_pages_are() {
        let layout =
            Layout { block_bytes: 0, score_bits: 8, list_pages: 3, directory_bytes: 0, dealt_from: usize::MAX };
        let mut list = Growing::default();
        (0..40).for_each(|at| list.push(Posting { document: at << 20, score: (7 * at) as u8 }));
        let runs = encode(&bytes::Bytes::from(list.bytes));
        for (count, page_bytes) in [1, 2, 30].into_iter().cartesian_product(0..120) {
            let lists = Vec::from_iter((0..count).map(|term| (term, runs.clone())));
            let pages = encode_cell(&lists, u32::MAX, layout, page_bytes);
            assert!(pages.len() <= layout.list_pages && pages.iter().all(|page| page.len() <= page_bytes));
        }
    }
}
