//! A term's list of documents, as it lies in a page.
//!
//! A list is its term, a [`Heading`] in postcard, and then bits, lowest first. For each document those are the gap since
//! the number before in Rice's code, and by how much its score exceeds the list's least. A page is lists end to end, and then zeros.
//! One that overfills its page may go on in the next ones, as further lists of the documents that are left.

use std::borrow::Cow;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::bits::{BitReader, BitWriter};
use crate::hashes::Term;

/// A list that is too long for its room has its scores cut to this, before it loses any document.
const LEAST_SCORE_BITS: u8 = 6;
/// Scores that lie so close together that they take no more bits are not cut.
const FEW_BITS: u32 = 4;
/// The most that a term and a heading take.
const HEADING_BYTES: usize = Term::BYTES + 18;

/// A document, and BM25's factor for how often it has the term, in 256ths.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Posting {
    /// Its number on its shelf.
    pub document: u64,
    pub score: u8,
}

#[derive(Serialize, Deserialize)]
pub struct Heading {
    /// How many documents have the term.
    pub documents: u32,
    /// How many of those are not listed. They are the ones that score lowest.
    pub unlisted: u32,
    /// The mean score of all the shelf's documents that are not listed, with the term or without.
    pub score_of_rest: u8,
    least_score: u8,
    /// How many bits each score takes.
    score_bits: u8,
    /// How many of a score's low bits are dropped, above 5 bits for Rice's parameter.
    widths: u8,
    bytes: u32,
}

pub struct List<'a> {
    pub heading: Heading,
    bits: &'a [u8],
}

/// The documents of a list that have not been written yet.
#[derive(Clone)]
pub struct Waiting {
    term: Term,
    /// Those that may yet be, ascending.
    postings: Vec<Posting>,
    /// How many there are, with those that never will be, and the sum of their scores.
    count: u32,
    scores: u64,
    /// How many of the shelf's documents have not been written, with the term or without.
    others: u32,
}

impl Waiting {
    /// Keeps the `most` best of these, which ascend. The shelf has `all_documents`.
    pub fn new(term: Term, postings: impl Iterator<Item = Posting> + Clone, most: usize, all_documents: u32) -> Self {
        let (count, scores) = postings.clone().fold((0, 0), |(count, sum), it| (count + 1, sum + u64::from(it.score)));
        let postings = if count as usize > most { best(postings, most) } else { postings.collect() };
        Self { term, postings, count, scores, others: all_documents }
    }

    pub fn is_empty(&self) -> bool {
        self.postings.is_empty()
    }

    /// Encodes the best in at most `room` bytes, and returns the others. It is empty if not even a heading fits.
    pub fn encode(&self, score_bits: u8, room: usize) -> (Vec<u8>, Self) {
        let (mut listed, mut bits) = (Cow::from(&self.postings), score_bits);
        // A reader sets its pause by this. Equal scores of neighbouring documents would take only a bit each.
        if listed.len() > room {
            listed = best(self.postings.iter().copied(), room).into();
        }
        loop {
            let rest = Self {
                term: self.term,
                postings: Vec::new(),
                count: self.count - listed.len() as u32,
                scores: self.scores - listed.iter().map(|posting| u64::from(posting.score)).sum::<u64>(),
                others: self.others.saturating_sub(listed.len() as u32),
            };
            let list = write(&listed, &rest, bits);
            if list.len() <= room {
                let mut listed = listed.iter().peekable();
                let postings = self.postings.iter().filter(|it| listed.next_if_eq(it).is_none()).copied().collect();
                return (list, Self { postings, ..rest });
            } else if room <= HEADING_BYTES {
                return (Vec::new(), self.clone());
            } else if bits > LEAST_SCORE_BITS {
                bits -= 1;
            } else {
                listed = best(self.postings.iter().copied(), listed.len() * (room - HEADING_BYTES) / list.len()).into();
            }
        }
    }
}

/// Those that score best, in their order. Of equals, the earlier are kept.
fn best(postings: impl Iterator<Item = Posting> + Clone, mut most: usize) -> Vec<Posting> {
    let mut places = [0; 256];
    postings.clone().for_each(|posting| places[usize::from(posting.score)] += 1);
    for places in places.iter_mut().rev() {
        *places = most.min(*places);
        most -= *places;
    }
    let has_place = |posting: &Posting| {
        let places = &mut places[usize::from(posting.score)];
        places.checked_sub(1).map(|left| *places = left).is_some()
    };
    postings.filter(has_place).collect()
}

fn write(listed: &[Posting], rest: &Waiting, score_bits: u8) -> Vec<u8> {
    let mean_gap = listed.last().map_or(0, |last| last.document / listed.len() as u64).saturating_sub(1);
    let rice = mean_gap.max(1).ilog2().min(31);
    let (least_score, most) = listed.iter().map(|posting| posting.score).minmax().into_option().unwrap_or_default();
    let span_bits = u8::BITS - (most - least_score).leading_zeros();
    let dropped = u32::from(8 - score_bits).min(span_bits.saturating_sub(FEW_BITS));
    let (mut bits, mut next) = (BitWriter::default(), 0);
    for posting in listed {
        let gap = posting.document - next;
        (0..gap >> rice).for_each(|_| bits.push(0, 1));
        bits.push(1, 1);
        bits.push(gap & ((1 << rice) - 1), rice);
        bits.push(u64::from(posting.score - least_score) >> dropped, span_bits - dropped);
        next = posting.document + 1;
    }
    let bits = bits.finish();

    let heading = Heading {
        documents: rest.count + listed.len() as u32,
        unlisted: rest.count,
        score_of_rest: (rest.scores / u64::from(rest.others.max(1))) as u8,
        least_score,
        score_bits: (span_bits - dropped) as u8,
        widths: (dropped << 5 | rice) as u8,
        bytes: bits.len() as u32,
    };
    let mut list =
        postcard::to_extend(&heading, rest.term.0.to_le_bytes()[..Term::BYTES].to_vec()).expect("a vector grows");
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

impl<'a> List<'a> {
    /// Each listed document and its score from 0 to 1. They ascend, and the work is bounded by the list's bytes, whatever
    /// its heading claims.
    pub fn postings(&self) -> impl Iterator<Item = (u64, f64)> + use<'a> {
        let Heading { least_score, score_bits, widths, .. } = self.heading;
        let (rice, score_bits, step) =
            (u32::from(widths & 31), u32::from(score_bits.min(8)), f64::from(1 << (widths >> 5)));
        let (mut bits, mut next) = (BitReader::new(self.bits), 0);
        std::iter::from_fn(move || {
            let mut high = 0;
            while bits.take(1)? == 0 {
                high += 1;
            }
            let document = next + (high << rice | bits.take(rice)?);
            next = document + 1;
            let score = (f64::from(least_score) + (bits.take(score_bits)? as f64 + 0.5) * step) / 256.0;
            Some((document, score))
        })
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
            let (mut block, waiting) = Waiting::new(Term(7), postings.into_iter(), 800, 5000).encode(score_bits, room);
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
            prop_assert!(list.postings().count() <= room);
            prop_assert_eq!(rest.len(), list.heading.unlisted as usize);
            prop_assert!(waiting.postings.iter().map(|posting| &posting.document).eq(rest.keys()));
            prop_assert!(rest.values().all(|&score| score <= lowest));
            prop_assert!(find(&block, Term(8)).is_none());
        }
    }
}
