//! A search for what cites a case, on shelves that may have been built without knowing it.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::hashes::Term;
use crate::header::{EVERYBODY, Shelf};
use crate::plan::SearchPlan;
use crate::question::Question;

/// Those of a shelf's cases that other shelves do not know. Earlier parts know nothing of a later one's, and everybody's
/// shelves nothing of a collection's.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Strangers {
    pub cases: Vec<Stranger>,
    /// There was room for them all.
    pub is_whole: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Stranger {
    /// Its [`Term::citing`].
    pub term: u64,
    /// It can be cited by its parties and year.
    pub is_named: bool,
    pub citations: Vec<String>,
}

impl SearchPlan {
    /// For the documents that cite the one of this name. `citations` are its own, if the reader knows them.
    pub fn citing(shelves: Vec<Shelf>, collection: u16, name: &str, citations: &[String], room: usize) -> Self {
        let terms = [Term::citing(collection, name), Term::perhaps_citing(collection, name)];
        let (mut told, mut since, mut misses_citers) = (&[][..], 0, false);
        for shelf in shelves.iter().filter(|shelf| shelf.collection == collection) {
            let is_unaware =
                |other: &Shelf| other.part < shelf.part || other.collection == EVERYBODY && collection != EVERYBODY;
            let matters = shelves.iter().any(|other| other.with_words > 0 && is_unaware(other));
            // All are read, wherever it is among them.
            let case = shelf.strangers.cases.iter().filter(|case| case.term == terms[0].0).collect_vec().pop();
            misses_citers |= matters && case.map_or(!shelf.strangers.is_whole, |case| case.is_named);
            if let Some(case) = case {
                (told, since) = (&case.citations, shelf.part);
            }
        }
        let citations = if citations.is_empty() { told } else { citations };
        let question = Question::citing(collection, name, citations.iter().map(String::as_str));
        Self { outdated_lists: Some((terms, since)), misses_citers, ..Self::new(shelves, &question, room) }
    }

    /// The same for a cited document that is newer than the index, so that what is under its name there is about another.
    pub fn without_cited(&self) -> Self {
        let outdated_lists = self.outdated_lists.map(|(terms, _)| (terms, usize::MAX));
        Self { outdated_lists, misses_citers: true, ..self.clone() }
    }
}
