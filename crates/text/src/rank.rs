//! Chooses the blocks for a question, and ranks the documents from them by BM25.

use std::hint::black_box;

use itertools::Itertools;

use crate::hashes::Term;
use crate::header::Header;
use crate::lists::{self, List};
use crate::pairs;
use crate::question::{Kind, MOST_NEEDS, Need, Question};
use crate::roll::Numbering;
use crate::{BLOCKS_PER_SEARCH, ROLL_BLOCKS};

/// Where a block lies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Address {
    /// 0 for the main part, 1 for the recent one.
    pub part: usize,
    /// Its number there.
    pub block: u32,
}

/// The blocks of one search. Which they are is as secret as the words.
pub struct SearchPlan {
    /// No more than [`BLOCKS_PER_SEARCH`]. The first two are the roll.
    pub blocks: Vec<Address>,
    /// The typed words for which no block was left, apart from common ones such as `the`.
    pub left_out: Vec<String>,
    /// Each need that is met, and for each part which of the blocks meets it.
    needs: Vec<(Need, Vec<usize>)>,
}

/// A document that a search found.
#[derive(Clone, Copy)]
pub struct Found {
    /// Its position in the listing.
    pub position: u32,
    /// By BM25.
    pub score: f64,
    /// If it is itself the case that a typed citation stands for, how that is known.
    pub identity: Option<Identity>,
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
    is_listed: bool,
    identity: Option<Identity>,
}

impl SearchPlan {
    /// All but a few microseconds of its work are the same for any question.
    pub fn new(header: &Header, question: &Question) -> Self {
        let addresses_of = |kind: Kind| {
            let parts = header.parts.iter().enumerate();
            let address = |(at, part): (usize, &crate::Part)| match kind {
                Kind::Case(term) | Kind::Word(term) | Kind::Quoted(term) => {
                    Address { part: at, block: part.block_of_term(term) }
                }
                Kind::Pair(pair) => {
                    black_box(part.block_of_term(Term(pair.into())));
                    Address { part: at, block: part.block_of_pair(pair) }
                }
            };
            parts.map(address).collect_vec()
        };
        let kinds = question.needs.iter().map(|need| need.kind).pad_using(MOST_NEEDS, |at| Kind::Pair(at as u32));
        let mut addresses = black_box(kinds.take(MOST_NEEDS).map(addresses_of).collect_vec()).into_iter();

        let roll =
            (0..ROLL_BLOCKS as u32).map(|at| Address { part: 0, block: header.parts[0].blocks().saturating_add(at) });
        let mut plan = Self { blocks: roll.collect(), left_out: Vec::new(), needs: Vec::new() };
        for need in &question.needs {
            match addresses.next().and_then(|addresses| plan.make_room(&addresses)) {
                Some(blocks) => plan.needs.push((need.clone(), blocks)),
                None if crate::words::is_common(&need.label) || plan.left_out.contains(&need.label) => {}
                None => plan.left_out.push(need.label.clone()),
            }
        }
        plan
    }

    /// Adds all of these blocks or none, and returns where they are among ours.
    fn make_room(&mut self, wanted: &[Address]) -> Option<Vec<usize>> {
        let new = wanted.iter().filter(|address| !self.blocks.contains(address)).collect_vec();
        if self.blocks.len() + new.len() > BLOCKS_PER_SEARCH {
            return None;
        }
        self.blocks.extend(new);
        wanted.iter().map(|address| self.blocks.iter().position(|own| own == address)).collect()
    }

    /// The documents that are still listed and answer the question, in no order. `blocks` are those of
    /// [`Self::blocks`]. The work depends on the words, but is bounded by the blocks' bytes and the listing's length.
    pub fn rank(&self, header: &Header, blocks: &[impl AsRef<[u8]>], numbering: &Numbering) -> Vec<Found> {
        let block = |at: usize| blocks.get(at).map_or(&[][..], AsRef::as_ref);
        let mut tallies = numbering.0.each_ref().map(|numbers| vec![Tally::default(); numbers.len()]);
        let (mut required, mut pairs) = ([0; 2], Vec::new());
        for (need, places) in &self.needs {
            let term = match need.kind {
                Kind::Case(term) | Kind::Word(term) | Kind::Quoted(term) => term,
                Kind::Pair(pair) => {
                    pairs.push((pair, places));
                    continue;
                }
            };
            let lists = places.iter().map(|&at| lists::find(block(at), term)).collect_vec();
            let weight = f64::from(need.weight) * rarity(header, &lists);
            for (part, list) in lists.iter().enumerate() {
                // A list that was cut short cannot show that a document lacks its word.
                let is_required =
                    matches!(need.kind, Kind::Quoted(_)) && list.as_ref().is_none_or(|it| it.heading.unlisted == 0);
                required[part] += u8::from(is_required);
                if let Some(list) = list {
                    add(&mut tallies[part], list, need.kind, weight, is_required);
                }
            }
        }

        let mut found = Vec::new();
        for (part, (tallies, numbers)) in tallies.iter().zip(&numbering.0).enumerate() {
            for ((document, tally), &position) in (0..).zip(tallies).zip(numbers) {
                let has_pair =
                    |(pair, places): &(u32, &Vec<usize>)| pairs::may_hold(block(places[part]), *pair, document);
                let answers = tally.is_listed && tally.required == required[part] && pairs.iter().all(has_pair);
                if let Some(position) = position.filter(|_| answers || tally.identity.is_some()) {
                    found.push(Found { position, score: tally.score, identity: tally.identity });
                }
            }
        }
        found
    }
}

/// BM25's inverse document frequency.
fn rarity(header: &Header, lists: &[Option<List>]) -> f64 {
    let all = f64::from(header.with_words);
    let with_term = lists.iter().flatten().map(|list| f64::from(list.heading.documents)).sum::<f64>().min(all);
    (1.0 + (all - with_term + 0.5) / (with_term + 0.5)).ln()
}

fn add(tallies: &mut [Tally], list: &List, kind: Kind, weight: f64, is_required: bool) {
    let rest = f64::from(list.heading.score_of_rest) / 256.0;
    if rest > 0.0 {
        tallies.iter_mut().for_each(|tally| tally.score += weight * rest);
    }
    for (document, score) in list.postings() {
        let Some(tally) = tallies.get_mut(document) else { return };
        if let Kind::Case(_) = kind {
            tally.identity = tally.identity.max(Some(if score > 0.5 { Identity::Given } else { Identity::Inferred }));
        } else {
            tally.score += weight * (score - rest);
            tally.required += u8::from(is_required);
            tally.is_listed = true;
        }
    }
}
