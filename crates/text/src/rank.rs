//! Chooses the blocks for a question, and ranks the documents from them by BM25.

use std::hint::black_box;

use itertools::Itertools;

use crate::hashes::Term;
use crate::header::Header;
use crate::lists::{self, List};
use crate::pairs;
use crate::question::{Kind, MOST_NEEDS, Need, Question};
use crate::{BLOCKS_PER_SEARCH, Numbering};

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
    /// No more than [`BLOCKS_PER_SEARCH`].
    pub blocks: Vec<Address>,
    /// The typed words for which no block was left, apart from common ones such as `the`.
    pub left_out: Vec<String>,
    /// The citations whose reporter or form is not known.
    pub not_understood: Vec<String>,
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
    /// Why it is only a near miss.
    pub doubt: Option<Doubt>,
}

/// Why a document may not be what was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// What it cites fits this case, but may be another of that name and year, or on that page of a table.
    Namesake,
    /// It has the words of a phrase, but no reading of it has them in a row. A mark or a footnote may still be all that
    /// parts them.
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
    is_perhaps: bool,
    identity: Option<Identity>,
}

impl SearchPlan {
    /// All but a few microseconds of its work are the same for any question.
    pub fn new(header: &Header, question: &Question) -> Self {
        let addresses_of = |kind: Kind| {
            let parts = header.parts.iter().enumerate();
            let address = |(at, part): (usize, &crate::Part)| match kind {
                Kind::Case(term) | Kind::Word(term) | Kind::Quoted(term) | Kind::Perhaps(term) | Kind::Table(term) => {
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

        let not_understood = question.not_understood.clone();
        let mut plan = Self { blocks: Vec::new(), left_out: Vec::new(), not_understood, needs: Vec::new() };
        for need in &question.needs {
            match addresses.next().and_then(|addresses| plan.make_room(&addresses)) {
                Some(blocks) => plan.needs.push((need.clone(), blocks)),
                None if matches!(need.kind, Kind::Table(_)) => {}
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
        let mut tallies = vec![Tally::default(); numbering.places.len()];
        let (mut required, mut rests, mut pairs) = ([0; 2], [0.0; 2], Vec::new());
        for (need, places) in &self.needs {
            let term = match need.kind {
                Kind::Case(term) | Kind::Word(term) | Kind::Quoted(term) | Kind::Perhaps(term) | Kind::Table(term) => {
                    term
                }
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
                    let rest = f64::from(list.heading.score_of_rest) / 256.0;
                    rests[part] += weight * rest;
                    for (number, score) in numbering.numbers(part, list.postings()) {
                        tallies[number].add(need.kind, score, weight * (score - rest), is_required);
                    }
                }
            }
        }

        let mut found = Vec::new();
        for (number, (tally, &(position, part))) in tallies.iter().zip(&numbering.places).enumerate() {
            let part = usize::from(part);
            let has_pair = |(pair, places): &(u32, &Vec<usize>)| {
                pairs::may_hold(block(places[part]), *pair, numbering.serial(number))
            };
            let doubt = if tally.identity.is_some() {
                None
            } else if tally.listed > 0 && tally.required == required[part] {
                (!pairs.iter().all(has_pair)).then_some(Doubt::Apart)
            } else if tally.is_perhaps {
                Some(Doubt::Namesake)
            } else {
                continue;
            };
            found.push(Found { position, score: tally.score + rests[part], identity: tally.identity, doubt });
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

impl Tally {
    /// For being in a list with this `score`, which is worth `gain`.
    fn add(&mut self, kind: Kind, score: f64, gain: f64, is_required: bool) {
        match kind {
            Kind::Case(_) => {
                self.identity = self.identity.max(Some(if score > 0.5 { Identity::Given } else { Identity::Inferred }));
            }
            Kind::Perhaps(_) => self.is_perhaps = true,
            Kind::Table(_) => (self.is_perhaps, self.listed) = (true, self.listed.saturating_sub(1)),
            _ => {
                self.score += gain;
                self.required += u8::from(is_required);
                self.listed = self.listed.saturating_add(1);
            }
        }
    }
}
