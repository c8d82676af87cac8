//! Results for a device that holds no listing: which records to fetch, and the page that they make.

use std::collections::HashSet;
use std::ops::Range;

use itertools::Itertools;
use lanternfold_protocol::catalog::Details;
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_text::{Fingerprints, Found, Question, Ranking, SearchPlan, Shelf};
use serde::{Deserialize, Serialize};

use super::courts::{Courts, Filter};
use super::segment::Segment;
use super::text::{MARK_DIGITS, MOST_RESULTS, mark, marked};
use super::typed::Typed;
use super::words::marker;
use super::{Cursor, Hit, Page, SearchRequest, Years, labels};
use crate::{Listed, Listing, Name};

/// A search fetches so many blocks of records, and so a page has no more results.
pub const RECORDS: usize = 12;

/// What the index of a large library has of a document, in place of its row of the listing.
#[derive(Serialize, Deserialize)]
pub struct Record {
    /// That of the shelf that it is from.
    #[serde(skip)]
    collection: CollectionId,
    /// The document has other details by now.
    #[serde(skip)]
    pub(super) is_outdated: bool,
    name: String,
    bytes: u32,
    parts: usize,
    is_text: bool,
    /// It is a long PDF whose text is a document too.
    has_text: bool,
    details: Details,
    /// Which version of the document all this is true of.
    fingerprints: Fingerprints,
}

/// The documents whose records a search fetches.
#[derive(Default)]
pub struct Shortlist {
    /// Best first.
    pub best: Vec<Found>,
    /// How many there is room for.
    most: usize,
    /// How many come before them, how many there are in all, and how many of those are no near misses.
    start: usize,
    total: usize,
    matches: usize,
    is_cut_short: bool,
}

impl Record {
    /// `listed` is one of `listing`'s.
    pub fn bytes_of(listed: Listed, listing: &Listing, fingerprints: Fingerprints) -> Vec<u8> {
        let Listed { collection, name, bytes, parts, is_text, details, .. } = listed;
        let has_text = Hit::text_of(listed, listing).is_some();
        let (name, details) = (name.into(), details.owned());
        encode(&Self { collection, is_outdated: false, name, bytes, parts, is_text, has_text, details, fingerprints })
    }

    /// Reads what [`Self::bytes_of`] wrote.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        decode(bytes).ok().filter(|record: &Self| Name::new(&record.name).is_ok())
    }

    /// See [`lanternfold_text::Source::labels`].
    pub fn labels(&self) -> (Vec<String>, u8) {
        labels::of_document(self.listed())
    }

    pub(crate) fn within(self, collection: CollectionId) -> Self {
        Self { collection, ..self }
    }

    pub(crate) fn name(&self) -> Name {
        Name::new(&self.name).expect("it was checked").within(self.collection)
    }

    fn listed(&self) -> Listed<'_> {
        let &Self { ref name, bytes, parts, is_text, ref details, .. } = self;
        Listed { name, bytes, parts, is_text, details: details.view(), serial: 0, collection: self.collection }
    }

    fn hit(&self) -> Hit {
        let text = self.name().within(CollectionId::EVERYBODY).of_text().filter(|_| self.has_text);
        if self.is_outdated {
            return Hit { outdated: true, ..Hit::of(Listed { details: Details::default(), ..self.listed() }, text) };
        }
        let [fingerprint, text_fingerprint] = self.fingerprints.map(|known| known.map(hex::encode));
        Hit { fingerprint, text_fingerprint, ..Hit::of(self.listed(), text) }
    }
}

/// What a search by name asks the index.
pub fn question_by_name(text: &str) -> Question {
    let text = Name::composed(text);
    labels::question(&text, &Typed::new(&text))
}

impl Shortlist {
    pub fn new(plan: &SearchPlan, ranking: Ranking, query: &SearchRequest, is_by_name: bool, most: usize) -> Self {
        let Ranking { mut found, mut is_cut_short } = ranking;
        let (court, years) = (Filter::new(query.court.as_deref()), query.years.filter(|years| *years != Years::ANY));
        let passing = plan.shelves.iter().map(|shelf| numbers_of(shelf, court.as_ref(), years)).collect_vec();
        found.retain(|found| is_among(found, &passing));

        if let Some(typed) = is_by_name.then(|| Typed::new(&Name::composed(&query.text))) {
            if typed.terms.is_empty() && typed.references.is_empty() {
                let all = passing.iter().enumerate().flat_map(|(at, numbers)| plan.among(at, numbers));
                found = all.take(MOST_RESULTS).collect();
            }
            // Of a thousand cases called State v. Smith, those of the typed year are the ones to fetch.
            let year = typed.references.iter().find(|reference| reference.kinds == [marker::YEAR]);
            if let Some(year) = year.and_then(|year| year.spellings[0].words[0].parse().ok()) {
                let of_year = plan.shelves.iter().map(|shelf| numbers_of(shelf, None, Some(year))).collect_vec();
                found.iter_mut().filter(|found| is_among(found, &of_year)).for_each(|found| found.score *= 1.3);
            }
            is_cut_short &= found.iter().all(|found| found.identity.is_none());
        }

        let (total, matches) = (found.len(), found.iter().filter(|found| found.doubt.is_none()).count());
        let after = query.after.as_ref().map_or(0, |after| after.rank as usize);
        let start = after.saturating_add(query.offset - query.offset % most).min(MOST_RESULTS);
        let order = |one: &Found, other: &Found| {
            one.best_first(other).then((one.shelf, one.number).cmp(&(other.shelf, other.number)))
        };
        let best = found.into_iter().k_smallest_relaxed_by(start + most, order).skip(start).collect();
        Self { best, most, start, total, matches, is_cut_short }
    }

    /// `records` are those of the best that the library still has. Returns each result's name too.
    pub fn page(
        &self,
        records: &[(Found, Name, Record)],
        query: &SearchRequest,
        is_by_name: bool,
    ) -> (Page, Vec<Name>) {
        let typed = Typed::new(&Name::composed(if is_by_name { &query.text } else { "" }));
        let (court, years) = (Filter::new(query.court.as_deref()), query.years.filter(|years| *years != Years::ANY));
        let judge = |is_lenient| {
            let judged = records.iter().filter_map(|(found, name, record)| {
                let segment = Segment::new([record.listed()].into_iter());
                let verdict = segment.scan(&typed, court.as_ref(), years).matches(&[], is_lenient).pop()?;
                let was_sought = is_by_name || found.identity.is_some();
                let unconfirmed = verdict.is_unconfirmed || record.is_outdated && was_sought;
                let hit = Hit { near: verdict.near, unconfirmed, ..record.hit() };
                Some((verdict.rank, name, if is_by_name { hit } else { marked(hit, found) }))
            });
            judged.sorted_by_key(|&(rank, name, _)| (rank, is_by_name.then_some(name))).collect_vec()
        };
        let mut hits = judge(false);
        if hits.is_empty() && typed.terms.len() >= 3 && self.start == 0 {
            hits = judge(true);
        }

        let mut goes_on = self.start + self.most < self.total.min(MOST_RESULTS);
        let gone = self.best.len() - hits.len();
        let sure = hits.iter().filter(|(.., hit)| hit.near.is_none()).count();
        let (total, found) = if is_by_name {
            // Once the best that are left do not match, nor will the others.
            goes_on &= hits.len() == records.len();
            (self.start + hits.len(), self.start + sure)
        } else {
            (self.total - gone, self.matches - self.best.iter().filter(|it| it.doubt.is_none()).count() + sure)
        };

        // The cursor says which records come next, and lists the results so far, so that none is repeated.
        let mut marks = query.after.as_ref().map_or(String::new(), |after| after.name.clone());
        let shown: HashSet<&[u8]> = marks.as_bytes().chunks(MARK_DIGITS).collect();
        hits.retain(|(_, name, _)| !shown.contains(mark(name.collection(), name.as_str()).as_bytes()));
        let end = (query.offset % self.most).saturating_add(query.limit);
        let next = if end < hits.len() { Some(self.start) } else { goes_on.then_some(self.start + self.most) };
        hits.truncate(end);
        hits.iter().for_each(|(_, name, _)| marks += &mark(name.collection(), name.as_str()));
        let (names, documents) =
            hits.into_iter().skip(query.offset % self.most).map(|(_, name, hit)| (name.clone(), hit)).unzip();
        let page = Page {
            total,
            found,
            next: next.map(|start| Cursor { rank: start as u32, name: marks }),
            documents,
            not_understood: typed.not_understood,
            cut_short: self.is_cut_short || is_by_name && goes_on,
            ..Page::default()
        };
        (page, names)
    }
}

/// Those of a shelf's documents that may pass the filters, ascending.
fn numbers_of(shelf: &Shelf, court: Option<&Filter>, years: Option<Years>) -> Vec<Range<u64>> {
    let passing = court.map(|filter| {
        let mut courts = Courts::default();
        shelf.courts.iter().for_each(|court| _ = courts.push(court.name.as_deref().unwrap_or_default()));
        courts.passing(filter)
    });
    let (mut ranges, mut next) = (Vec::<Range<u64>>::new(), 0);
    for (at, court) in shelf.courts.iter().enumerate() {
        for &(year, count) in &court.years {
            let is_of_years = years.is_none_or(|years| year.is_some_and(|year| years.contains(year)));
            let passes = court.name.is_none() || is_of_years && passing.as_ref().is_none_or(|passing| passing[at]);
            let start = next;
            next += u64::from(count);
            match ranges.last_mut() {
                _ if !passes => {}
                Some(last) if last.end == start => last.end = next,
                _ => ranges.push(start..next),
            }
        }
    }
    ranges
}

fn is_among(found: &Found, shelves: &[Vec<Range<u64>>]) -> bool {
    let ranges = &shelves[usize::from(found.shelf)];
    ranges
        .get(ranges.partition_point(|range| range.end <= found.number))
        .is_some_and(|range| range.start <= found.number)
}
