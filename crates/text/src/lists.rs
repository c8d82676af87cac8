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
/// A sweep cannot tell whether a struck document is among those that a page only counts. So that the count does not tell either,
/// it is rounded down to steps, of which the list has at most so many.
const STEPS_OF_A_COUNT: u32 = 64;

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
            let list = write(&listed, &rest, bits, rice_for(&listed));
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

fn rice_for(listed: &[Posting]) -> u32 {
    let mean_gap = listed.last().map_or(0, |last| last.document / listed.len() as u64).saturating_sub(1);
    mean_gap.max(1).ilog2().min(31)
}

fn write(listed: &[Posting], rest: &Waiting, score_bits: u8, rice: u32) -> Vec<u8> {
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
        documents: (rest.count + listed.len() as u32).max(1),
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
pub fn find(block: &[u8], wanted: Term) -> Option<List<'_>> {
    each(block).find_map(|(term, list)| (term == wanted).then_some(list))
}

/// Those of a page, in the order of their terms.
pub fn each(mut page: &[u8]) -> impl Iterator<Item = (Term, List<'_>)> {
    std::iter::from_fn(move || {
        let (&[a, b, c, d, e, f], rest) = page.split_first_chunk::<{ Term::BYTES }>()?;
        let (heading, rest) = postcard::take_from_bytes::<Heading>(rest).ok()?;
        let (bits, rest) = rest.split_at_checked(heading.bytes as usize).filter(|_| heading.documents > 0)?;
        page = rest;
        Some((Term(u64::from_le_bytes([a, b, c, d, e, f, 0, 0])), List { heading, bits }))
    })
}

/// A page without the lists that are not `wanted`, and with the documents' new numbers, which must be no further apart than the old.
/// It is no longer than before, or else fits `room`. The lists of the cell `continued` began in an earlier page.
pub fn sweep(
    page: &[u8],
    room: usize,
    continued: Option<u32>,
    wanted: impl Fn(Term) -> bool,
    renumber: impl Fn(u64) -> Option<u64>,
) -> Vec<u8> {
    let written = |rice: fn(&Heading, &[Posting]) -> u32| {
        let mut new = Vec::new();
        for (term, list) in each(page).filter(|(term, _)| wanted(*term)) {
            let listed = list.stored().filter_map(|it| Some(Posting { document: renumber(it.document)?, ..it }));
            let (listed, heading) = (listed.collect_vec(), &list.heading);
            let step = (heading.documents / STEPS_OF_A_COUNT).next_power_of_two();
            let count = (heading.unlisted / step * step).max(heading.unlisted.min(1));
            // Without its last piece a list would seem cut short.
            if !listed.is_empty() || count > 0 || continued == Some(term.cell()) {
                let rest =
                    Waiting { term, postings: Vec::new(), count, scores: heading.score_of_rest.into(), others: 1 };
                new.extend(write(&listed, &rest, 8 - (heading.widths >> 5), rice(heading, &listed)));
            }
        }
        new
    };
    // With its old parameter no list grows, but one that does not suit it shows that it has lost a document.
    let as_if_new = Some(written(|_, listed| rice_for(listed))).filter(|new| new.len() <= room);
    as_if_new.unwrap_or_else(|| written(|heading, _| u32::from(heading.widths & 31)))
}

impl<'a> List<'a> {
    /// Each listed document and its score from 0 to 1. They ascend, and the work is bounded by the list's bytes, whatever
    /// its heading claims.
    pub fn postings(&self) -> impl Iterator<Item = (u64, f64)> + use<'a> {
        let half_a_step = f64::from(1 << (self.heading.widths >> 5)) / 2.0;
        self.stored().map(move |Posting { document, score }| (document, (f64::from(score) + half_a_step) / 256.0))
    }

    /// The same, with zeros for the bits of a score that were dropped.
    fn stored(&self) -> impl Iterator<Item = Posting> + use<'a> {
        let Heading { least_score, score_bits, widths, .. } = self.heading;
        let (rice, score_bits, dropped) = (u32::from(widths & 31), u32::from(score_bits.min(8)), widths >> 5);
        let (mut bits, mut next) = (BitReader::new(self.bits), 0);
        std::iter::from_fn(move || {
            let mut high = 0;
            while bits.take(1)? == 0 {
                high += 1;
            }
            let document = next + (high << rice | bits.take(rice)?);
            next = document + 1;
            Some(Posting { document, score: least_score.saturating_add((bits.take(score_bits)? as u8) << dropped) })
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

        #[test]
        fn a_swept_list_never_outgrows_its_page_and_its_scores_stay_as_they_were(
            scores in prop::collection::btree_map(0..5000_u64, any::<u8>(), 1..800),
            struck in prop::collection::btree_set(0..5000_u64, 0..2000),
            room in 30..2000_usize,
        ) {
            let postings = scores.iter().map(|(&document, &score)| Posting { document, score });
            let (page, _) = Waiting::new(Term(7), postings, 800, 5000).encode(8, room);
            let renumber = |number| (!struck.contains(&number)).then(|| number - struck.range(..number).count() as u64);
            let swept = sweep(&page, page.len(), Some(0), |_| true, renumber);
            prop_assert!(swept.len() <= page.len());
            let [old, new] = [&page, &swept].map(|page| find(page, Term(7)).unwrap());
            let due = old.stored().filter_map(|it| Some(Posting { document: renumber(it.document)?, ..it }));
            prop_assert!(new.stored().eq(due));
            prop_assert_eq!(new.heading.unlisted > 0, old.heading.unlisted > 0);
        }
    }

    #[test]
    fn after_a_sweep_a_long_lists_count_hardly_ever_shows_whether_it_had_one_document_more() {
        let swept = |count: u64| {
            let postings = (0..count).map(|document| Posting { document, score: 9 });
            let (page, _) = Waiting::new(Term(7), postings, 100, u32::MAX).encode(8, 100);
            sweep(&page, 100, None, |_| true, Some)
        };
        assert_eq!((20_000..20_512).map(swept).dedup().count(), 2);
    }
}
