//! A term's list of documents, as it lies in a block.
//!
//! A list is its term, a [`Heading`] in postcard, and then bits, lowest first. For each document those are the gap since
//! the serial before in Rice's code, and the top bits of its score. A block is lists end to end, and then zeros.

use serde::{Deserialize, Serialize};

use crate::hashes::Term;

/// A list that is too long for its room has its scores cut to this, before it loses any document.
const LEAST_SCORE_BITS: u8 = 6;
/// The most that a term and a heading take.
const HEADING_BYTES: usize = Term::BYTES + 16;

/// A document, and BM25's factor for how often it has the term, in 256ths.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Posting {
    /// Its serial.
    pub document: u64,
    pub score: u8,
}

#[derive(Serialize, Deserialize)]
pub struct Heading {
    /// How many documents have the term.
    pub documents: u32,
    /// How many of those are not listed. They are the ones that score lowest.
    pub unlisted: u32,
    /// The mean score of all the part's documents that are not listed, with the term or without.
    pub score_of_rest: u8,
    /// The bits of a score less one, above 5 bits for Rice's parameter.
    widths: u8,
    bytes: u32,
}

pub struct List<'a> {
    pub heading: Heading,
    bits: &'a [u8],
}

/// Encodes postings, which ascend, in at most `room` bytes. It is empty if not even a heading fits.
pub fn encode(term: Term, postings: &[Posting], all_documents: u32, score_bits: u8, room: usize) -> Vec<u8> {
    let mut listed = postings.to_vec();
    let least_bits = LEAST_SCORE_BITS.min(score_bits);
    for bits in (least_bits..=score_bits).rev() {
        let list = write(term, postings, &listed, all_documents, bits);
        if list.len() <= room {
            return list;
        }
    }
    let mut best_first = postings.to_vec();
    best_first.sort_by_key(|posting| std::cmp::Reverse(posting.score));
    loop {
        let list = write(term, postings, &listed, all_documents, least_bits);
        if list.len() <= room {
            return list;
        } else if room <= HEADING_BYTES {
            return Vec::new();
        }
        listed = best_first[..listed.len() * (room - HEADING_BYTES) / list.len()].to_vec();
        listed.sort_unstable_by_key(|posting| posting.document);
    }
}

fn write(term: Term, all: &[Posting], listed: &[Posting], all_documents: u32, score_bits: u8) -> Vec<u8> {
    let mean_gap = listed.last().map_or(0, |last| last.document / listed.len() as u64).saturating_sub(1);
    let rice = mean_gap.max(1).ilog2().min(31);
    let (mut bits, mut next) = (BitWriter::default(), 0);
    for posting in listed {
        let gap = posting.document - next;
        (0..gap >> rice).for_each(|_| bits.push(0, 1));
        bits.push(1, 1);
        bits.push(gap as u32 & ((1 << rice) - 1), rice);
        bits.push(u32::from(posting.score >> (8 - score_bits)), score_bits.into());
        next = posting.document + 1;
    }
    let bits = bits.finish();

    let sum = |postings: &[Posting]| postings.iter().map(|posting| usize::from(posting.score)).sum::<usize>();
    let heading = Heading {
        documents: all.len() as u32,
        unlisted: (all.len() - listed.len()) as u32,
        score_of_rest: ((sum(all) - sum(listed)) / (all_documents as usize - listed.len()).max(1)) as u8,
        widths: (score_bits - 1) << 5 | rice as u8,
        bytes: bits.len() as u32,
    };
    let mut list = postcard::to_extend(&heading, term.0.to_le_bytes()[..Term::BYTES].to_vec()).expect("a vector grows");
    list.extend(bits);
    list
}

/// The term's list, if this block has one.
pub fn find(mut block: &[u8], wanted: Term) -> Option<List<'_>> {
    loop {
        let (term, rest) = block.split_at_checked(Term::BYTES)?;
        let (heading, rest) = postcard::take_from_bytes::<Heading>(rest).ok()?;
        let (bits, rest) = rest.split_at_checked(heading.bytes as usize).filter(|_| heading.documents > 0)?;
        if term == &wanted.0.to_le_bytes()[..Term::BYTES] {
            return Some(List { heading, bits });
        }
        block = rest;
    }
}

impl List<'_> {
    /// Each listed document and its score from 0 to 1. They ascend, and the work is bounded by the list's bytes, whatever
    /// its heading claims.
    pub fn postings(&self) -> impl Iterator<Item = (u64, f64)> {
        let (rice, score_bits) = (u32::from(self.heading.widths & 31), u32::from(self.heading.widths >> 5) + 1);
        let (mut bits, mut next) = (BitReader { bytes: self.bits, held: 0, count: 0 }, 0);
        std::iter::from_fn(move || {
            let mut high = 0;
            while bits.take(1)? == 0 {
                high += 1;
            }
            let document = next + (high << rice | bits.take(rice)?);
            next = document + 1;
            let score = (bits.take(score_bits)? as f64 + 0.5) / f64::from(1 << score_bits);
            Some((document, score))
        })
    }
}

#[derive(Default)]
struct BitWriter {
    bytes: Vec<u8>,
    held: u64,
    count: u32,
}

impl BitWriter {
    fn push(&mut self, value: u32, width: u32) {
        self.held |= u64::from(value) << self.count;
        self.count += width;
        while self.count >= 8 {
            self.bytes.push(self.held as u8);
            self.held >>= 8;
            self.count -= 8;
        }
    }

    fn finish(mut self) -> Vec<u8> {
        self.push(0, 7);
        self.bytes
    }
}

struct BitReader<'a> {
    bytes: &'a [u8],
    held: u64,
    count: u32,
}

impl BitReader<'_> {
    fn take(&mut self, width: u32) -> Option<u64> {
        while self.count < width {
            self.held |= u64::from(*self.bytes.split_off_first()?) << self.count;
            self.count += 8;
        }
        let value = self.held & ((1 << width) - 1);
        self.held >>= width;
        self.count -= width;
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_list_fits_its_room_and_keeps_the_documents_that_score_best(
            scores in prop::collection::btree_map(0..5000_u64, any::<u8>(), 1..800),
            score_bits in 3..=8_u8,
            room in 30..2000_usize,
        ) {
            let postings: Vec<_> = scores.iter().map(|(&document, &score)| Posting { document, score }).collect();
            let mut block = encode(Term(7), &postings, 5000, score_bits, room);
            prop_assert!(block.len() <= room);
            block.resize(room, 0);
            let list = find(&block, Term(7)).unwrap();
            let mut rest = scores.clone();
            let mut lowest = u8::MAX;
            for (document, score) in list.postings() {
                let exact = rest.remove(&document).unwrap();
                prop_assert!((score * 256.0 - f64::from(exact)).abs() <= 16.0);
                lowest = lowest.min(exact);
            }
            prop_assert_eq!(rest.len(), list.heading.unlisted as usize);
            prop_assert!(rest.values().all(|&score| score <= lowest));
            prop_assert!(find(&block, Term(8)).is_none());
        }
    }
}
