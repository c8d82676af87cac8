//! A search for what cites a case, on shelves that may have been built without knowing it.

use foldhash::HashSet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::cases::Case;
use crate::hashes::Term;
use crate::header::{EVERYBODY, Keys, Shelf, Unreadable};
use crate::mentions::Caption;
use crate::plan::SearchPlan;
use crate::question::{Kind, Need, Question};
use crate::rank::{Pages, Ranking};
use crate::runs::{self, Run};

/// Of the ways to shorten a title, so many are looked for.
const MOST_CAPTIONS: usize = 16;

/// Those of a shelf's cases that other shelves do not know. Earlier parts know nothing of a later one's, and everybody's
/// shelves nothing of a collection's.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Strangers {
    pub cases: Vec<Stranger>,
    /// There was room for them all.
    pub is_whole: bool,
    /// Each one's, with its year.
    pub titles: Vec<(String, Option<u16>)>,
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
        let (mut told, mut title, mut since, mut misses_citers) = (&[][..], None, 0, false);
        let is_unaware = |shelf: &Shelf, part| {
            shelf.with_words > 0 && (shelf.part < part || shelf.collection == EVERYBODY && collection != EVERYBODY)
        };
        for shelf in shelves.iter().filter(|shelf| shelf.collection == collection) {
            let matters = shelves.iter().any(|other| is_unaware(other, shelf.part));
            // All are read, wherever it is among them.
            let Strangers { cases, is_whole, titles } = &shelf.strangers;
            let at = cases.iter().positions(|case| case.term == terms[0].0).collect_vec().pop();
            misses_citers |= matters && at.map_or(!is_whole, |at| cases[at].is_named);
            if let Some(at) = at {
                (told, title, since) = (&cases[at].citations, titles.get(at).cloned(), shelf.part);
            }
        }
        let question = |citations: &[String]| Question::citing(collection, name, citations.iter().map(String::as_str));
        let asked = question(if citations.is_empty() { told } else { citations });
        let plan = Self::new(shelves, &asked, room);
        let given = question(citations).needs;
        let mut plan = Self { outdated_lists: Some((terms, since)), misses_citers, given, ..plan };
        if let Some((title, year)) = title {
            plan.ask_for_parties(&title, year, |shelf| is_unaware(shelf, since), room);
        }
        plan
    }

    /// With the blocks that are left, has the shelves that do not know a case tell what their documents call it.
    fn ask_for_parties(&mut self, title: &str, year: Option<u16>, is_unaware: impl Fn(&Shelf) -> bool, room: usize) {
        let Some(parties) = Caption::parties_of(title) else { return };
        self.parties = parties;
        let of_citations = self.needs.iter().filter_map(|(need, _)| match need.kind {
            Kind::Word(term) if term == Term::citation(&need.label) => Some(Kind::Parties(term)),
            _ => None,
        });
        // The last word of a party is the likeliest to stand for it.
        let captions = Caption::all_of(title).into_iter().rev().unique().take(MOST_CAPTIONS);
        let named = captions.filter_map(|caption| Some(Kind::Perhaps(Term::naming(caption.words(), year?))));
        for kind in of_citations.chain(named).collect_vec() {
            let pages_of = |shelf: &Shelf| match kind {
                _ if !is_unaware(shelf) => Vec::new(),
                Kind::Parties(_) => kind.pages(shelf).take(room + 1).collect(),
                _ => kind.pages(shelf).take(1).collect(),
            };
            let pages = self.shelves.iter().map(pages_of).collect_vec();
            if self.make_room(&pages, room) {
                self.needs.push((Need { kind, label: String::new(), weight: 1, marks: 0, compound: None }, pages));
            } else if let Kind::Parties(citation) = kind {
                self.uncompared
                    .extend(pages.iter().positions(|it| !it.is_empty()).map(|at| (Kind::Word(citation), at)));
                self.misses_citers = true;
            }
        }
    }

    /// Whether a document in this list of a shelf gives the case's citation only with parties that are not the case's,
    /// or may do so for all that the blocks show.
    pub(crate) fn has_other_parties(&self, list: Kind, at: usize, pages: &Pages) -> impl Fn(u64) -> bool + use<> {
        let (mut with_parties, mut with_ours) = (HashSet::default(), HashSet::default());
        for (need, wanted) in &self.needs {
            let Kind::Parties(citation) = need.kind else { continue };
            let (run, wanted) = (Run::parties(citation), wanted[at].iter().filter(|_| list == Kind::Word(citation)));
            let ours = HashSet::from_iter(self.parties.iter().map(|word| run.and(Run::of(word)).key()));
            for entry in wanted.flat_map(|page| runs::read(&pages[page], run.keys())) {
                with_parties.insert(entry.document);
                with_ours.extend(ours.contains(&entry.key).then_some(entry.document));
            }
        }
        let is_uncompared = self.uncompared.contains(&(list, at));
        move |number| is_uncompared || with_parties.contains(&number) && !with_ours.contains(&number)
    }

    /// As [`Self::rank`], for a reader who knows the cited document's `serial` and present details. If the index was made
    /// with others, what it has under the name may be about another case, and only the present citations count, and the reader's own.
    pub fn rank_citers(
        &self,
        (collection, serial, case): (u16, u64, &Case),
        blocks: &[impl AsRef<[u8]>],
        keys: &dyn Keys,
    ) -> Result<Ranking, Unreadable> {
        if serial <= self.last_serial(collection) && self.has_details(collection, case, blocks, keys)? {
            return self.rank(blocks, keys);
        }
        let present = Question::citing(collection, &case.name, case.citations.iter().map(String::as_str));
        let outdated_lists = self.outdated_lists.map(|(terms, _)| (terms, usize::MAX));
        let misses_citers = case.can_be_cited() || serial > self.last_serial(collection);
        let mut plan = Self { outdated_lists, misses_citers, ..self.clone() };
        plan.needs.retain(|(need, _)| {
            let is_in = |needs: &[Need]| needs.iter().any(|other| other.kind == need.kind);
            is_in(&present.needs) || is_in(&self.given)
        });
        plan.rank(blocks, keys)
    }

    fn has_details(
        &self,
        collection: u16,
        case: &Case,
        blocks: &[impl AsRef<[u8]>],
        keys: &dyn Keys,
    ) -> Result<bool, Unreadable> {
        let (mut plan, citing) = (self.clone(), Term::citing(collection, &case.name));
        plan.needs.retain(|(need, _)| need.kind == Kind::Word(citing));
        plan.needs.iter_mut().for_each(|(need, _)| need.kind = Kind::Word(citing.described(case.print())));
        Ok(!plan.rank(blocks, keys)?.found.is_empty())
    }
}
