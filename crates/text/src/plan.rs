//! Chooses the blocks for a question.

use std::hint::black_box;
use std::ops::RangeInclusive;

use itertools::Itertools;

use crate::hashes::Term;
use crate::header::Shelf;
use crate::question::{Kind, MOST_NEEDS, Need, Question};

/// A run that lies in no more of a shelf's pages gets them all at once.
const FEW_PAGES: usize = 2;

/// Where a block lies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Address {
    /// 0 for the main part.
    pub part: usize,
    /// Its number there.
    pub block: u32,
}

/// The blocks of one search. Which they are is as secret as the words.
#[derive(Clone)]
pub struct SearchPlan {
    /// Those that are searched, part by part.
    pub shelves: Vec<Shelf>,
    /// No more than were allowed, and those that matter most first.
    pub blocks: Vec<Address>,
    /// The typed words for which no block was left, apart from common ones such as `the`.
    pub left_out: Vec<String>,
    /// Whether anything that was asked for got no block, named there or not.
    pub is_partial: bool,
    /// The citations whose reporter or form is not known.
    pub not_understood: Vec<String>,
    /// The index cannot tell whether a document has a phrase.
    pub(crate) doubts_phrase: bool,
    /// Likewise these [compounds](Need::compound), or there was no block to ask it.
    pub(crate) doubted: Vec<u32>,
    /// The lists that are kept under a cited document's name, and the first part in which they are about its present case.
    pub(crate) outdated_lists: Option<([Term; 2], usize)>,
    /// Some shelf cannot tell for sure what cites that case by its parties.
    pub(crate) misses_citers: bool,
    /// The words that may stand for those parties.
    pub(crate) parties: Vec<String>,
    /// The lists of its citations, each with a shelf, whose documents' parties there was no block to compare with those.
    pub(crate) uncompared: Vec<(Kind, usize)>,
    /// What follows from the citations that the reader gave for it.
    pub(crate) given: Vec<Need>,
    /// Each need that is met, and for each shelf the pages that meet it.
    pub(crate) needs: Vec<(Need, Vec<Vec<u32>>)>,
}

impl SearchPlan {
    /// With at most `room` blocks. All but a few microseconds of its work are the same for any question.
    pub fn new(shelves: Vec<Shelf>, question: &Question, room: usize) -> Self {
        let pages_of = |kind: Kind| shelves.iter().map(|shelf| kind.pages(shelf)).collect_vec();
        let kinds = question.needs.iter().map(|need| need.kind).pad_using(MOST_NEEDS, |_| Kind::Word(Term(0)));
        let mut all_pages = black_box(kinds.take(MOST_NEEDS).map(pages_of).collect_vec()).into_iter();

        let (not_understood, mut unread) = (question.not_understood.clone(), Vec::new());
        let (blocks, left_out, is_partial, outdated_lists, misses_citers, parties, given, needs) = Default::default();
        let mut plan = Self {
            shelves,
            blocks,
            left_out,
            is_partial,
            not_understood,
            doubts_phrase: false,
            doubted: Vec::new(),
            outdated_lists,
            misses_citers,
            parties,
            uncompared: Vec::new(),
            given,
            needs,
        };
        for need in &question.needs {
            let split =
                |all: Vec<_>| all.into_iter().map(|pages| need.kind.at_once(pages)).unzip::<_, _, Vec<_>, Vec<_>>();
            match all_pages.next().map(split).filter(|(first, _)| plan.make_room(first, room)) {
                Some((first, rest)) => {
                    plan.needs.push((need.clone(), first));
                    unread.push(rest);
                }
                None => plan.leave_out(need),
            }
        }
        plan.is_partial = plan.needs.len() < question.needs.len();
        if let Some((rest, is_in_a_phrase)) = &question.rest {
            plan.left_out.push(rest.clone());
            plan.doubts_phrase |= is_in_a_phrase;
        }

        // The blocks that are left go to the runs that they can complete, since only a whole one misses no match.
        let is_run = |(need, _): &(Need, _)| matches!(need.kind, Kind::Run(_));
        let runs = plan.needs.iter().positions(is_run).cartesian_product(0..plan.shelves.len());
        for (need, shelf) in runs.sorted_by_key(|&(need, shelf)| unread[need][shelf].size_hint().0) {
            if plan.make_room_on(unread[need][shelf].clone().take(room + 1).map(|page| (shelf, page)), room) {
                plan.needs[need].1[shelf].extend(unread[need][shelf].by_ref().take(room + 1));
            }
        }
        // Then to the long lists and runs in turn, and to those of words such as `the` last.
        // A compound reads on in one list, unless another does: the time for ranking allows for each block once.
        let leaders =
            plan.needs.iter().enumerate().filter(|(_, it)| it.0.compound.is_some() && it.0.kind.term().is_some());
        let leaders = leaders.unique_by(|(_, (need, _))| need.compound).unique_by(|(_, (need, _))| need.kind.term());
        let leaders = leaders.map(|(at, _)| at).collect_vec();
        let reads_on = |(at, it): (usize, &(Need, _))| {
            is_run(it) || it.0.kind.term().is_some() && (it.0.compound.is_none() || leaders.contains(&at))
        };
        let long = plan.needs.iter().enumerate().positions(reads_on).collect_vec();
        for is_common in [false, true] {
            let needs =
                long.iter().copied().filter(|&at| crate::words::is_common(&plan.needs[at].0.label) == is_common);
            let mut lists = needs.cartesian_product(0..plan.shelves.len()).collect_vec();
            for _ in 0..room {
                lists.retain(|&(need, shelf)| {
                    let page =
                        unread[need][shelf].next().filter(|&it| plan.make_room_on([(shelf, it)].into_iter(), room));
                    plan.needs[need].1[shelf].extend(page);
                    page.is_some()
                });
            }
        }
        plan
    }

    fn leave_out(&mut self, Need { kind, label, compound, .. }: &Need) {
        if !(matches!(kind, Kind::Table(_)) || label.is_empty() || crate::words::is_common(label)) {
            self.left_out.extend((!self.left_out.contains(label)).then(|| label.clone()));
            self.doubted.extend(compound);
        }
    }

    /// Call it before ranking. A dealt block comes back empty if both of its hands were needed for blocks that matter more.
    /// A list then ends there, and what lacks its first block is left out. Nothing may be fetched to make up for that.
    pub fn do_without_missed(&mut self, blocks: &[impl AsRef<[u8]>]) {
        let each = self.blocks.iter().zip(blocks);
        let empty = each.filter(|(_, block)| block.as_ref().is_empty()).map(|(address, _)| *address).collect_vec();
        for (need, mut pages) in std::mem::take(&mut self.needs) {
            let (asked, mut is_met) = (pages.iter().positions(|pages| !pages.is_empty()).collect_vec(), true);
            for (shelf, pages) in self.shelves.iter().zip(&mut pages) {
                let gap = pages.iter().position(|&page| shelf.is_dealt(page) && empty.contains(&shelf.address(page)));
                pages.truncate(gap.unwrap_or(usize::MAX));
                is_met &= gap.is_none_or(|gap| gap > 0 && !matches!(need.kind, Kind::Parties(_) | Kind::Check(_)));
            }
            if is_met {
                self.needs.push((need, pages));
                continue;
            }
            self.leave_out(&need);
            self.is_partial = true;
            // What would have told near misses from matches is lacking, so none is sure.
            let citation = match need.kind {
                Kind::Table(_) => Some(Term::citation(&need.label)),
                Kind::Parties(citation) => Some(citation),
                _ => None,
            };
            self.uncompared.extend(citation.map(Kind::Word).into_iter().cartesian_product(asked));
            self.misses_citers |= citation.is_some();
            self.doubts_phrase |= matches!(need.kind, Kind::Run(_)) && need.compound.is_none();
        }
    }

    /// Adds the blocks of all of each shelf's pages, or of none.
    pub(crate) fn make_room(&mut self, pages: &[Vec<u32>], room: usize) -> bool {
        self.make_room_on(
            pages.iter().enumerate().flat_map(|(at, pages)| pages.iter().map(move |&page| (at, page))),
            room,
        )
    }

    fn make_room_on(&mut self, pages: impl Iterator<Item = (usize, u32)>, room: usize) -> bool {
        let before = self.blocks.len();
        for address in pages.map(|(shelf, page)| self.shelves[shelf].address(page)) {
            if !self.blocks.contains(&address) {
                self.blocks.push(address);
            }
        }
        let fits = self.blocks.len() <= room;
        self.blocks.truncate(if fits { room } else { before });
        fits
    }

    /// How many of the searched documents lack text.
    pub fn without_text(&self) -> u64 {
        self.sum(|shelf| shelf.without_text)
    }

    /// How many the index has without their words, since the indexer has yet to read them.
    pub fn unread(&self) -> u64 {
        self.sum(|shelf| shelf.unread)
    }

    /// A document of this collection with a higher serial was written after the index was made, and is not searched.
    pub fn last_serial(&self, collection: u16) -> u64 {
        self.shelves.iter().rfind(|shelf| shelf.collection == collection).map_or(0, |shelf| shelf.last_serial)
    }

    /// Over the latest shelf of each collection.
    pub(crate) fn sum(&self, count: impl Fn(&Shelf) -> u32) -> u64 {
        self.shelves.iter().rev().unique_by(|shelf| shelf.collection).map(|shelf| u64::from(count(shelf))).sum()
    }
}

impl Kind {
    /// Those of its pages on a shelf that it cannot do without, and the rest.
    fn at_once(self, mut pages: RangeInclusive<u32>) -> (Vec<u32>, RangeInclusive<u32>) {
        let count = match self {
            Self::Run(_) | Self::Check(_) if pages.size_hint().0 <= FEW_PAGES => FEW_PAGES,
            Self::Check(_) => 0,
            _ => 1,
        };
        (pages.by_ref().take(count).collect(), pages)
    }
}

impl Shelf {
    pub(crate) fn address(&self, page: u32) -> Address {
        Address { part: self.part, block: self.stored_as(page) }
    }
}
