//! Looks up the cases that a shelf's documents cite, and infers citations from what those call them.

use std::collections::BTreeMap;
use std::io;

use foldhash::HashSet;
use itertools::Itertools;

use super::scratch::{Scratch, Sorter, Table};
use super::{Collection, Contents, Document, hides};
use crate::cases::{Cases, Key, Known, MOST_UNDER_A_KEY};
use crate::citations::Citation;
use crate::citers::{Stranger, Strangers};
use crate::hashes::Term;
use crate::header::{EVERYBODY, encode};

/// Every device downloads a shelf's strangers. Beyond so many, only those are told whose names meant other cases before.
const MOST_STRANGERS: usize = 4096;

/// The cases that one collection's documents may cite: its own, and everybody's.
pub struct Authorities<'a> {
    scratch: &'a Scratch,
    tables: Tables<'a>,
    /// A case, a citation that documents give it, and how many of one batch do.
    votes: Sorter<(Known, Citation, usize)>,
    batches: u64,
}

struct Tables<'a> {
    collection: u16,
    /// Of each part, the one that is being built last.
    cases: Vec<&'a mut Table<Known>>,
    hidden: Vec<&'a BTreeMap<u16, Collection>>,
}

impl<'a> Authorities<'a> {
    pub fn new(scratch: &'a Scratch, collection: u16, parts: impl Iterator<Item = &'a mut Contents>) -> Self {
        let (cases, hidden) = parts.map(|part| (&mut part.cases, &part.collections)).unzip();
        Self { scratch, tables: Tables { collection, cases, hidden }, votes: scratch.sorter(), batches: 0 }
    }

    pub fn under(&mut self, keys: HashSet<Key>) -> io::Result<Cases> {
        keys.into_iter().map(|key| self.tables.under(&key).map(|all| (key, all))).try_collect().map(Cases)
    }

    /// Those of one batch of documents. Nothing of one collection's counts on another's shelf.
    pub fn vote<'b>(&mut self, votes: impl Iterator<Item = (&'b Known, &'b Citation)>) -> io::Result<()> {
        self.batches += 1;
        let votes =
            votes.filter(|(case, _)| case.is_on_this_shelf).sorted_by_key(|&(case, cited)| (case.number, cited));
        for (count, (case, cited)) in
            votes.dedup_by_with_count(|one, next| (one.0.number, one.1) == (next.0.number, next.1))
        {
            let key = encode(&(case.number, &cited.volume.reporter, cited, self.batches));
            self.votes.insert(&[&key], &(case.clone(), cited.clone(), count))?;
        }
        Ok(())
    }

    /// In each reporter, a case gets the citation that most documents give it, unless another is given as often.
    /// `infer` is called with each such citation's key, and each of its cases' numbers in ascending order.
    pub fn infer(mut self, mut infer: impl FnMut(&str, u64) -> io::Result<()>) -> io::Result<()> {
        let mut winners = self.scratch.sorter();
        self.votes.finish()?.under(Vec::new()).process_results(|votes| {
            let alike = votes.chunk_by(|(case, cited, _)| (case.number, cited.clone()));
            let votes = alike.into_iter().filter_map(|(_, all)| all.reduce(|sum, next| (sum.0, sum.1, sum.2 + next.2)));
            for (_, votes) in &votes.chunk_by(|(case, cited, _)| (case.number, cited.volume.reporter.clone())) {
                if let Ok((case, winner, _)) = votes.max_set_by_key(|vote| vote.2).into_iter().exactly_one()
                    && let Some(key) = winner.key()
                {
                    winners.insert(&[&encode(&key), &case.number.to_be_bytes()], &(key, case))?;
                }
            }
            io::Result::Ok(())
        })??;
        winners.finish()?.under(Vec::new()).process_results(|winners| {
            for (key, cases) in &winners.chunk_by(|(key, _)| key.clone()) {
                let cases = cases.map(|(_, case)| case).take(MOST_UNDER_A_KEY).collect_vec();
                // What a writer gave comes first, and a citation that two cases claim is left to neither.
                let given = self.tables.under(&Key::Cited(key.clone()))?;
                if given.is_empty() && Known::are_copies(&cases.iter().collect_vec()) {
                    cases.iter().try_for_each(|case| infer(&key, case.number))?;
                }
            }
            Ok(())
        })?
    }
}

/// Of the `documents` of a collection's shelf in the part after `earlier`.
pub fn strangers(
    earlier: &mut [Contents],
    collection: u16,
    documents: impl Iterator<Item = io::Result<(u64, Document)>>,
) -> io::Result<Strangers> {
    let mut strangers = Strangers { cases: Vec::new(), is_whole: true, titles: Vec::new() };
    if earlier.is_empty() && collection == EVERYBODY {
        return Ok(strangers);
    }
    for document in documents {
        let case = document?.1.case;
        let before = Contents::newest(earlier, collection, &case.name)?;
        let is_other = before.map(|(_, (_, print, _), counts)| !counts || print != case.print());
        let (is_named, is_new) = (case.is_named(), is_other.is_none() && case.can_be_cited());
        if is_other == Some(true) || is_new && strangers.cases.len() < MOST_STRANGERS {
            let term = Term::citing(collection, &case.name).0;
            strangers.cases.push(Stranger { term, is_named, citations: case.citations });
            strangers.titles.push((case.title.unwrap_or_default(), case.year));
        } else {
            strangers.is_whole &= !is_new;
        }
    }
    Ok(strangers)
}

impl Tables<'_> {
    fn under(&mut self, key: &Key) -> io::Result<Vec<Known>> {
        let (mut all, last) = (Vec::new(), self.cases.len() - 1);
        for collection in [self.collection, EVERYBODY].into_iter().dedup() {
            for (part, cases) in self.cases.iter_mut().enumerate() {
                let counts = |it: &Known| !self.hidden.iter().any(|later| hides(later, collection, part, it.number));
                let cases = cases.under([&collection.to_be_bytes()[..], &encode(key)].concat()).filter_ok(counts);
                for case in cases.take(MOST_UNDER_A_KEY - all.len()) {
                    let mut case = case?;
                    case.is_on_this_shelf = part == last && collection == self.collection;
                    all.push(case);
                }
            }
        }
        Ok(all)
    }
}
