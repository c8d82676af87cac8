//! Results for a device that holds no listing: which records to fetch, and the page that they make.
//!
//! A page is cut short unless the lists show that no document is left which could match.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::ops::Range;

use itertools::Itertools;
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_text::{Found, Question, Ranking, SearchPlan, Shelf};

use super::courts::{Courts, Filter};
use super::segment::Segment;
use super::text::{MARK_DIGITS, MOST_RESULTS, mark, marked};
use super::typed::Typed;
use super::words::marker;
use super::{Cursor, Hit, LENIENT, Page, Record, SearchRequest, Years, labels};
use crate::Name;

/// A search fetches so many blocks of records, and so a page has no more results.
pub const RECORDS: usize = 12;

/// The documents whose records a search fetches.
#[derive(Default)]
pub struct Shortlist {
    /// Best first.
    pub best: Vec<Found>,
    /// What stands in a cursor for each of those, and for all that an offset has skipped.
    places: Vec<String>,
    skipped: String,
    /// How many results the offset has yet to skip.
    offset: usize,
    /// How many documents the lists give, and how many of those are no near misses.
    total: usize,
    matches: usize,
    /// Whether any follow the best, and whether the lists show that none of those has all that was typed.
    has_more: bool,
    rest_lacks_words: bool,
    /// Whether the lists give every document that could match.
    has_all: bool,
    /// Whether all of those are known to pass the filters.
    all_pass: bool,
}

/// What a cursor holds. Every write changes the scores and the numbers, so it lists documents and gives no position.
struct Progress<'a> {
    /// How many results came before, how many of those were no near misses, and whether they may lack words.
    results: usize,
    matches: usize,
    is_lenient: bool,
    /// The marks of their names, so that none is repeated.
    names: &'a str,
    /// Those by which the lists know the documents that have been dealt with, so that none is fetched again.
    places: &'a str,
}

impl<'a> Progress<'a> {
    fn of(query: &'a SearchRequest) -> Self {
        let (rank, marks) = query.after.as_ref().map_or((0, ""), |after| (after.rank, &*after.name));
        let (names, places, matches) = marks.splitn(3, '-').pad_using(3, |_| "").collect_tuple().unwrap_or_default();
        let results = (rank & !LENIENT) as usize;
        Self {
            results,
            matches: results.min(matches.parse().unwrap_or(0)),
            is_lenient: rank & LENIENT != 0,
            names,
            places,
        }
    }
}

impl SearchRequest {
    /// Whether its cursor is from a search by name of a large library's index, and so means nothing in a listing.
    pub fn follows_the_index(&self) -> bool {
        self.after.is_some() && can_go_on_by_name(self)
    }
}

/// A listing's cursor is a place in another order, so no search by name can go on from it.
pub fn can_go_on_by_name(query: &SearchRequest) -> bool {
    let are_marks =
        |text: &str| text.len().is_multiple_of(MARK_DIGITS) && text.bytes().all(|it| it.is_ascii_hexdigit());
    query.after.as_ref().is_none_or(|after| {
        let parts = after.name.split('-').collect_tuple();
        parts.is_some_and(|(names, places, count)| {
            are_marks(names) && are_marks(places) && count.parse::<usize>().is_ok()
        })
    })
}

/// What a search by name asks the index.
pub fn question_by_name(text: &str) -> Question {
    let text = Name::composed(text);
    labels::question(&text, &Typed::new(&text))
}

impl Shortlist {
    pub fn new(plan: &SearchPlan, ranking: Ranking, query: &SearchRequest, is_by_name: bool, most: usize) -> Self {
        let Ranking { mut found, is_cut_short } = ranking;
        let (typed, court, years) = understood(query, is_by_name);
        let passing = plan.shelves.iter().map(|shelf| numbers_of(shelf, court.as_ref(), years)).collect_vec();
        found.retain(|found| is_among(found, &passing));
        let all_pass = court.is_none() && years.is_none()
            || plan.shelves.iter().all(|shelf| shelf.courts.last().is_none_or(|court| court.name.is_some()));

        let mut has_all = !is_cut_short;
        if is_by_name && typed.terms.is_empty() && typed.references.is_empty() {
            let all = passing.iter().enumerate().flat_map(|(at, numbers)| plan.among(at, numbers));
            // A name may have no word in it, and must still find its document.
            found.retain(|found| found.identity.is_some());
            let named = found.iter().map(|found| (found.shelf, found.number)).collect_vec();
            found.extend(all.take(MOST_RESULTS + most + 1).filter(|it| !named.contains(&(it.shelf, it.number))));
        } else if is_by_name {
            // Of a thousand cases called State v. Smith, those of the typed year are the ones to fetch.
            let year = typed.references.iter().find(|reference| reference.kinds == [marker::YEAR]);
            if let Some(year) = year.and_then(|year| year.spellings[0].words[0].parse().ok()) {
                let of_year = plan.shelves.iter().map(|shelf| numbers_of(shelf, None, Some(year))).collect_vec();
                found.iter_mut().filter(|found| is_among(found, &of_year)).for_each(|found| found.score *= 1.3);
            }
            has_all &= !plan.is_partial;
            has_all |= found.iter().any(|found| found.identity.is_some());
        }

        let (total, matches) = (found.len(), found.iter().filter(|found| found.doubt.is_none()).count());
        let (done, lacking) = (set_of(Progress::of(query).places), labels::lacking(&typed));
        let (skip, offset) = ((query.offset - query.offset % most).min(MOST_RESULTS), query.offset % most);
        let order = |one: &Found, other: &Found| {
            let tier = |found: &Found| (Reverse(found.identity), lacking(found));
            let by_score = || one.best_first(other).then((one.shelf, one.number).cmp(&(other.shelf, other.number)));
            tier(one).cmp(&tier(other)).then_with(by_score)
        };
        let with_place = |found: Found| {
            let shelf = &plan.shelves[usize::from(found.shelf)];
            (found, mark(CollectionId(shelf.collection), &format!("{:?}", shelf.lasting(found.number))))
        };
        let first = found.into_iter().k_smallest_relaxed_by((done.len() + skip).min(MOST_RESULTS) + most + 1, order);
        let mut left = first.map(with_place).filter(|(_, place)| !done.contains(place.as_bytes()));
        let skipped = left.by_ref().take(skip).map(|(_, place)| place).collect();
        let (best, places) = left.by_ref().take(if query.offset - offset > skip { 0 } else { most }).unzip();
        let next = left.next();
        let (has_more, rest_lacks_words) = (next.is_some(), next.is_none_or(|(next, _)| lacking(&next)[0] > 0));
        Self { best, places, skipped, offset, total, matches, has_more, rest_lacks_words, has_all, all_pass }
    }

    /// `records` are those of the best that the library still has. Returns each result's name too.
    pub fn page(
        &self,
        records: &[(Found, Name, Record)],
        query: &SearchRequest,
        is_by_name: bool,
    ) -> (Page, Vec<Name>) {
        let ((typed, court, years), before) = (understood(query, is_by_name), Progress::of(query));
        let start = before.results + self.skipped.len() / MARK_DIGITS;
        let judge = |is_lenient| {
            // The words that found an outdated one may be those of a document that was deleted.
            let judged = records.iter().filter(|(.., record)| is_by_name || !record.is_outdated).filter_map(
                |(found, name, record)| {
                    let segment = Segment::new([record.listed()].into_iter());
                    let verdict = segment.scan(&typed, court.as_ref(), years).matches(&[], is_lenient).pop()?;
                    let was_sought = is_by_name || found.identity.is_some();
                    let unconfirmed = verdict.is_unconfirmed || record.is_outdated && was_sought;
                    let hit = Hit { near: verdict.near, unconfirmed, ..record.hit() };
                    let hit = if is_by_name { hit } else { marked(hit, found) };
                    Some((verdict.rank, found, name, hit))
                },
            );
            let sorted =
                judged.sorted_by_key(|(rank, _, name, hit)| (hit.near.is_some(), *rank, is_by_name.then_some(*name)));
            sorted.map(|(_, found, name, hit)| ((found.shelf, found.number), name, hit)).collect_vec()
        };
        let may_be_lenient = typed.terms.len() >= 3 && start == 0 && self.rest_lacks_words;
        let is_lenient = before.is_lenient || may_be_lenient && judge(false).is_empty();
        let mut hits = judge(is_lenient);

        // Those that lack a word's label may have it misspelt, so they are looked at for as long as they all do.
        let has_more = self.has_more && (!self.rest_lacks_words || hits.len() == records.len());
        let sure = |hits: &[(_, _, Hit)]| hits.iter().filter(|(.., hit)| hit.near.is_none()).count();
        let others_sure = self.matches - self.best.iter().filter(|it| it.doubt.is_none()).count();
        let in_lists = (self.total - (self.best.len() - hits.len()), others_sure + sure(&hits));
        let shown = set_of(before.names);
        hits.retain(|(_, name, _)| !shown.contains(mark(name.collection(), name.as_str()).as_bytes()));
        // What an offset has skipped was never fetched. It ranks above this page, and so matches if any of that does.
        let sure_before = before.matches + if sure(&hits) > 0 { start - before.results } else { 0 };
        let (total, found) = if is_by_name { (start + hits.len(), sure_before + sure(&hits)) } else { in_lists };

        let left_over = hits.split_off(self.offset.saturating_add(query.limit).min(hits.len()));
        let is_done = |(found, _): &(&Found, _)| left_over.iter().all(|it| it.0 != (found.shelf, found.number));
        let done = self.best.iter().zip(&self.places).filter(is_done).map(|(_, place)| &**place);
        let places: String = [before.places, &self.skipped].into_iter().chain(done).collect();
        let names: String = hits.iter().map(|(_, name, _)| mark(name.collection(), name.as_str())).collect();
        let is_at_end = !has_more && left_over.is_empty();
        let next = (!is_at_end && places.len() < MOST_RESULTS * MARK_DIGITS).then(|| Cursor {
            rank: (start + hits.len()) as u32 | if is_lenient { LENIENT } else { 0 },
            name: format!("{}{names}-{places}-{}", before.names, sure_before + sure(&hits)),
        });
        // Only in the text do the lists themselves count the matches.
        let is_counted = is_at_end || next.is_some() && (!has_more || !is_by_name && self.all_pass);
        let (names, documents) = hits.into_iter().skip(self.offset).map(|(_, name, hit)| (name.clone(), hit)).unzip();
        let (not_understood, cut_short) = (typed.not_understood, !(self.has_all && is_counted));
        (Page { total, found, next, documents, not_understood, cut_short, ..Page::default() }, names)
    }
}

/// What a record is judged by.
fn understood(query: &SearchRequest, is_by_name: bool) -> (Typed, Option<Filter>, Option<Years>) {
    let typed = Typed::new(&Name::composed(if is_by_name { &query.text } else { "" }));
    (typed, Filter::new(query.court.as_deref()), query.years.filter(|years| *years != Years::ANY))
}

fn set_of(marks: &str) -> HashSet<&[u8]> {
    marks.as_bytes().chunks(MARK_DIGITS).collect()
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
