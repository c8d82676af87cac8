//! Ranks the documents of a search's blocks by BM25.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;

use crate::header::{Keys, Shelf, Unreadable};
use crate::holders::{Demands, Holders};
use crate::lists::{self, List};
use crate::plan::SearchPlan;
use crate::question::{Kind, Need, Question};
use crate::runs::{self, Run};

/// So many neighbouring numbers are tallied at a time, which keeps the tallies in the processor's cache.
const WINDOW: u64 = 4096;
/// A word's pieces that stand apart count only enough to put the near misses in order.
const WORTH_APART: f64 = 0.001;

/// What a search's blocks came to.
#[derive(Default)]
pub struct Ranking {
    /// Shelf by shelf, and on each by number.
    pub found: Vec<Found>,
    /// Some list was not read to its end. The documents that it leaves out are those in which its word matters least.
    /// Or so many have a part of a phrase that only some were seen, and others are near misses. Or citers may be missing.
    pub is_cut_short: bool,
}

/// A document that a search found.
#[derive(Clone, Copy)]
pub struct Found {
    /// A position in [`SearchPlan::shelves`].
    pub shelf: u8,
    /// Its number there, which is its serial unless the index has records.
    pub number: u64,
    /// By BM25.
    pub score: f64,
    /// If it is itself the case that a typed citation stands for, how that is known.
    pub identity: Option<Identity>,
    /// Why it is only a near miss.
    pub doubt: Option<Doubt>,
    /// Those of all the [labels](crate::Label) that it has.
    pub marks: u32,
}

/// Why a document may not be what was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// What it cites fits this case, but may be another of that name and year, or on that page of a table.
    Namesake,
    /// It has the words of a phrase or the pieces of a word, but no reading of it has them in a row. A mark or a footnote may still be all that
    /// parts them. Or it has a section's number, but not as that of a section.
    Apart,
}

/// How it is known that a citation is a document's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Identity {
    /// Other documents cite it so.
    Inferred,
    /// It is among its details.
    Given,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    score: f64,
    /// How many of the required lists it is in.
    required: u8,
    /// How many lists speak for it.
    listed: i8,
    /// Whether it has all the runs of the phrases, if any was typed.
    has_phrases: bool,
    /// What it is if no list speaks for it.
    doubt: Option<Doubt>,
    marks: u32,
    identity: Option<Identity>,
}

/// A document that has all the pieces of [a typed word](crate::compounds).
struct Candidate {
    number: u64,
    score: f64,
    is_in_a_row: bool,
}

/// The opened pages of one shelf, by their numbers.
pub(crate) type Pages = BTreeMap<u32, Vec<u8>>;

impl Found {
    /// The cited case itself, then matches, then by score.
    pub fn best_first(&self, other: &Self) -> Ordering {
        other.identity.cmp(&self.identity).then(self.doubt.cmp(&other.doubt)).then(other.score.total_cmp(&self.score))
    }
}

impl SearchPlan {
    /// The documents that answer the question, and that the index does not know to be gone. `blocks` are those of
    /// [`Self::blocks`]. The work depends on the words, but is bounded by the blocks' bytes.
    pub fn rank(&self, blocks: &[impl AsRef<[u8]>], keys: &dyn Keys) -> Result<Ranking, Unreadable> {
        let mut pages = vec![Pages::new(); self.shelves.len()];
        for (at, shelf) in self.shelves.iter().enumerate() {
            for &page in self.needs.iter().flat_map(|(_, pages)| &pages[at]).unique() {
                let block = self.blocks.iter().zip(blocks).find(|(address, _)| **address == shelf.address(page));
                pages[at].insert(page, shelf.open(page, block.ok_or(Unreadable::Format)?.1.as_ref(), keys)?);
            }
        }
        // For each need and each shelf, the pieces of its list.
        let lists = self.needs.iter().map(|(need, wanted)| {
            let pieces = |at: usize| {
                let outdated = self.outdated_lists.filter(|(_, since)| self.shelves[at].part < *since);
                let term = need.kind.term().filter(|term| outdated.is_none_or(|(terms, _)| !terms.contains(term)));
                let find = |page| lists::find(&pages[at][page], term?);
                wanted[at].iter().filter_map(find).collect_vec()
            };
            (0..pages.len()).map(pieces).collect_vec()
        });
        let lists = lists.collect_vec();

        let holders = pages.iter().enumerate().map(|(at, pages)| Holders::new(self, at, pages)).collect_vec();
        let of_words = self.needs.iter().zip(&lists).filter(|((need, _), _)| need.compound.is_none());
        let mut is_cut_short = self.misses_citers
            || of_words.flat_map(|(_, lists)| lists).any(|pieces| is_cut(pieces))
            || holders.iter().any(Holders::are_cut_short);

        let mut candidates = Vec::from_iter(pages.iter().map(|_| Vec::new()));
        let compounds = self.needs.iter().map(|(need, _)| need).filter(|need| need.compound.is_some());
        for first in compounds.unique_by(|need| need.compound) {
            let on_shelf = |(at, holders)| self.candidates(first.compound, at, holders, &lists, &mut is_cut_short);
            let mut own = holders.iter().enumerate().map(on_shelf).collect_vec();
            let rarity = self.rarity_of(own.iter().flatten().filter(|it| it.is_in_a_row).count() as f64);
            for it in own.iter_mut().flatten() {
                it.score *= if it.is_in_a_row { f64::from(first.weight) * rarity } else { WORTH_APART };
            }
            candidates.iter_mut().zip(own).for_each(|(all, own)| all.push(own));
        }
        let mut found = Vec::new();
        for (at, pages) in pages.iter().enumerate() {
            self.rank_shelf(at, pages, &holders[at].demands(None), &lists, &candidates[at], &mut found);
        }
        Ok(Ranking { found, is_cut_short })
    }

    /// Those of one shelf, by number. Each scores as its least frequent piece does, since it has the whole no more often.
    fn candidates(
        &self,
        compound: Option<u32>,
        at: usize,
        holders: &Holders,
        lists: &[Vec<Vec<List>>],
        is_cut_short: &mut bool,
    ) -> Vec<Candidate> {
        let own = self
            .needs
            .iter()
            .zip(lists)
            .filter(|((need, _), _)| need.compound == compound && need.kind.term().is_some());
        let (mut own, demands) = (own.map(|(_, lists)| &lists[at]).collect_vec(), holders.demands(compound));
        // A list that was cut short cannot show that a document lacks its piece.
        if own.iter().all(|pieces| is_cut(pieces)) {
            *is_cut_short |= !own.is_empty();
            own.truncate(1);
        } else {
            own.retain(|pieces| !is_cut(pieces));
        }
        let mut own =
            own.iter().map(|pieces| pieces.iter().map(List::postings).kmerge_by(|one, other| one.0 < other.0));
        let (first, mut others) = (own.next(), own.map(Iterator::peekable).collect_vec());
        let is_sure = !self.doubted.iter().any(|&doubted| Some(doubted) == compound);
        let candidate = |(number, mut score): (u64, f64)| {
            for postings in &mut others {
                while postings.next_if(|other| other.0 < number).is_some() {}
                score = score.min(postings.next_if(|other| other.0 == number)?.1);
            }
            Some(Candidate { number, score, is_in_a_row: is_sure && demands.are_met_by(number) })
        };
        first.into_iter().flatten().filter_map(candidate).collect()
    }

    fn rank_shelf(
        &self,
        at: usize,
        pages: &Pages,
        demands: &Demands,
        lists: &[Vec<Vec<List>>],
        candidates: &[Vec<Candidate>],
        found: &mut Vec<Found>,
    ) {
        let (mut required, mut rests, mut readers) = (0, 0.0, Vec::new());
        let words = self.needs.iter().zip(lists).filter(|((need, _), _)| need.compound.is_none());
        let words =
            words.map(|((need, _), lists)| (need, lists, self.has_other_parties(need.kind, at, pages))).collect_vec();
        for (need, lists, has_other_parties) in &words {
            let (weight, pieces) = (f64::from(need.weight) * self.rarity(lists), &lists[at]);
            // A list that was cut short cannot show that a document lacks its word.
            let is_required = matches!(need.kind, Kind::Quoted(_)) && !is_cut(pieces);
            let rest = pieces.last().map_or(0.0, |last| f64::from(last.heading.score_of_rest) / 256.0);
            required += u8::from(is_required);
            rests += weight * rest;
            let add = move |tally: &mut Tally, number, score| match has_other_parties(number) {
                true => tally.doubt = Some(Doubt::Namesake),
                false => tally.add(need, score, weight * (score - rest), is_required),
            };
            readers.extend(pieces.iter().map(|piece| (piece.postings().peekable(), add)));
        }

        // A document that has the phrases is found even if the lists of their words were cut before it.
        let (counts, with_phrases) = (self.counts(at), demands.met_by());
        let has_phrases = with_phrases.is_some();
        let mut with_phrases = with_phrases.into_iter().flatten().peekable();
        let judge = |number, tally: Tally| {
            let doubt = if tally.identity.is_some() {
                None
            } else if (tally.listed > 0 || tally.has_phrases) && tally.required == required {
                (self.doubts_phrase || has_phrases && !tally.has_phrases).then_some(Doubt::Apart)
            } else {
                Some(tally.doubt.filter(|_| tally.required == required)?)
            };
            let Tally { score, identity, marks, .. } = tally;
            Some(Found { shelf: at as u8, number, score: score + rests, identity, doubt, marks })
                .filter(|_| counts(&number))
        };

        let mut tallies = vec![Tally::default(); WINDOW as usize];
        let mut candidates = candidates.iter().map(|of_one| of_one.iter().peekable()).collect_vec();
        loop {
            let next = readers.iter_mut().filter_map(|(postings, _)| Some(postings.peek()?.0));
            let next = next.chain(candidates.iter_mut().filter_map(|of_one| Some(of_one.peek()?.number)));
            let Some(first) = next.chain(with_phrases.peek().copied()).min() else { break };
            let mut touched = [0_u64; WINDOW as usize / 64];
            let mut touch = |number: u64| {
                let place = (number - first) as usize;
                touched[place / 64] |= 1 << (place % 64);
                place
            };
            for (postings, add) in &mut readers {
                while let Some((number, score)) = postings.next_if(|&(number, _)| number - first < WINDOW) {
                    add(&mut tallies[touch(number)], number, score);
                }
            }
            for of_one in &mut candidates {
                while let Some(candidate) = of_one.next_if(|it| it.number - first < WINDOW) {
                    tallies[touch(candidate.number)].add_candidate(candidate);
                }
            }
            while let Some(number) = with_phrases.next_if(|number| number - first < WINDOW) {
                tallies[touch(number)].has_phrases = true;
            }
            for (word, mut bits) in touched.into_iter().enumerate() {
                while bits != 0 {
                    let place = 64 * word + bits.trailing_zeros() as usize;
                    found.extend(judge(first + place as u64, std::mem::take(&mut tallies[place])));
                    bits &= bits - 1;
                }
            }
        }
    }

    /// Work like that of ranking the fullest block there can be, which depends on nothing. That is one of runs, whose documents
    /// must be sorted too.
    pub fn rehearsal() -> impl Fn() {
        let page = runs::fullest_page(Run::of("of").and(Run::of("the")));
        let plan = Self::new(vec![Shelf::default()], &Question::typed("\"of the\""), 2);
        let (pages, lists) = (Pages::from([(1, page)]), Vec::from_iter(plan.needs.iter().map(|_| vec![Vec::new()])));
        move || {
            let mut found = Vec::new();
            plan.rank_shelf(0, &pages, &Holders::new(&plan, 0, &pages).demands(None), &lists, &[], &mut found);
            std::hint::black_box(found.into_iter().min_by(Found::best_first));
        }
    }

    /// A shelf's documents of these numbers, for a search without words.
    pub fn among(&self, at: usize, numbers: &[Range<u64>]) -> impl Iterator<Item = Found> {
        let found = move |number| Found { shelf: at as u8, number, score: 0.0, identity: None, doubt: None, marks: 0 };
        numbers.iter().cloned().flatten().filter(self.counts(at)).map(found)
    }

    /// Whether no later part says that a shelf's document has been changed or deleted.
    fn counts(&self, at: usize) -> impl Fn(&u64) -> bool {
        let later = self.shelves.iter().filter(|later| later.collection == self.shelves[at].collection);
        let outdated = later.filter_map(|later| later.outdated.get(self.shelves[at].part)).collect_vec();
        move |number| outdated.iter().all(|numbers| numbers.binary_search(number).is_err())
    }

    fn rarity(&self, lists: &[Vec<List>]) -> f64 {
        let counts = lists.iter().filter_map(|pieces| pieces.first()).map(|list| f64::from(list.heading.documents));
        self.rarity_of(counts.sum())
    }

    /// BM25's inverse document frequency, of what so many documents have.
    fn rarity_of(&self, documents: f64) -> f64 {
        let all = self.sum(|shelf| shelf.with_words) as f64;
        let with_term = documents.min(all);
        (1.0 + (all - with_term + 0.5) / (with_term + 0.5)).ln()
    }
}

fn is_cut(pieces: &[List]) -> bool {
    pieces.last().is_some_and(|last| last.heading.unlisted > 0)
}

impl Tally {
    fn add_candidate(&mut self, candidate: &Candidate) {
        self.score += candidate.score;
        if candidate.is_in_a_row {
            self.listed = self.listed.saturating_add(1);
        } else {
            self.doubt = Some(Doubt::Apart);
        }
    }

    /// For being in a list with this `score`, which is worth `gain`.
    fn add(&mut self, need: &Need, score: f64, gain: f64, is_required: bool) {
        self.marks |= need.marks;
        match need.kind {
            Kind::Case(_) => {
                self.identity = self.identity.max(Some(if score > 0.5 { Identity::Given } else { Identity::Inferred }));
            }
            Kind::Perhaps(_) => self.doubt = Some(Doubt::Namesake),
            Kind::Bare(_) => self.doubt = Some(Doubt::Apart),
            Kind::Table(_) => (self.doubt, self.listed) = (Some(Doubt::Namesake), self.listed.saturating_sub(1)),
            _ => {
                self.score += gain;
                self.required += u8::from(is_required);
                self.listed = self.listed.saturating_add(1);
            }
        }
    }
}
