//! Filters and orders what a search of the text has found.

use std::cmp::Ordering;
use std::collections::HashSet;

use foldhash::HashMap;
use lanternfold_protocol::trust::Digest;
use lanternfold_text::{Doubt, Found, Identity};
use serde::Serialize;

use super::courts::{Courts, Filter};
use super::{Cursor, Hit, Near, Page, SearchRequest, Years};
use crate::{Listed, Listing};

/// Bounds the work that depends on the words. Nobody reads further.
const MOST_RESULTS: usize = 1000;
/// So much of the hash of its name stands for a result in a cursor.
const MARK_DIGITS: usize = 12;

/// One page of the results of a search of the text.
#[derive(Serialize)]
pub struct TextPage {
    /// As for any search. Its pages end after 1,000 results, whatever the total.
    #[serde(flatten)]
    pub page: Page,
    /// The snapshot whose documents were searched, or `None` if the library has no index yet.
    pub indexed: Option<u64>,
    /// How many documents are not searched in full, as they are scans, have no text, or have far too much for their size.
    /// `is:scan` lists them.
    pub without_text: u32,
    /// So many documents were not searched, since they were written after the index was last updated.
    pub unsearched: usize,
    /// Typed words that were ignored, since a search has room for only so many.
    pub left_out: Vec<String>,
}

impl TextPage {
    /// For a library that has no index yet.
    pub fn without_index(listing: &Listing) -> Self {
        let page = Page { snapshot: listing.snapshot(), ..Page::default() };
        Self { page, indexed: None, without_text: 0, unsearched: 0, left_out: Vec::new() }
    }
}

/// `documents` are all those of the listing.
pub(crate) fn page_of(mut found: Vec<Found>, documents: &[Listed], listing: &Listing, query: &SearchRequest) -> Page {
    let details = |found: &Found| documents[found.position as usize].details;
    if let Some(years) = query.years.filter(|years| *years != Years::ANY) {
        found.retain(|found| details(found).date().is_some_and(|date| years.contains(date.year())));
    }
    if let Some(filter) = Filter::new(query.court.as_deref()) {
        let (mut courts, mut numbers) = (Courts::default(), HashMap::default());
        for court in found.iter().filter_map(|found| details(found).court()) {
            numbers.entry(court).or_insert_with(|| courts.push(court) as usize);
        }
        let passing = courts.passing(&filter);
        found.retain(|found| details(found).court().is_some_and(|court| passing[numbers[court]]));
    }

    let (total, matches) = (found.len(), found.iter().filter(|found| found.doubt.is_none()).count());
    if total > MOST_RESULTS {
        found.select_nth_unstable_by(MOST_RESULTS, best_first);
        found.truncate(MOST_RESULTS);
    }
    found.sort_unstable_by(best_first);

    // Every write changes the scores, so no place in their order lasts. A cursor lists the results so far instead.
    let mark = |found: &Found| Digest::of(documents[found.position as usize].name.as_bytes()).to_string();
    let mut marks = query.after.as_ref().map_or(String::new(), |after| after.name.clone());
    let shown: HashSet<&[u8]> = marks.as_bytes().chunks(MARK_DIGITS).collect();
    found.retain(|found| shown.is_empty() || !shown.contains(&mark(found).as_bytes()[..MARK_DIGITS]));

    let hit = |found: &Found| {
        let near = found.doubt.map(|doubt| if doubt == Doubt::Apart { Near::Words } else { Near::Details });
        let hit = Hit::new(listing, documents[found.position as usize].name, near, false);
        Hit { inferred: found.identity == Some(Identity::Inferred), ..hit }
    };
    let hits: Vec<Hit> = found.iter().skip(query.offset).take(query.limit).map(hit).collect();
    let end = query.offset.saturating_add(hits.len());
    found.iter().take(end).for_each(|found| marks += &mark(found)[..MARK_DIGITS]);
    let next = (!hits.is_empty() && end < found.len()).then_some(Cursor { rank: 0, name: marks });
    Page { snapshot: listing.snapshot(), total, found: matches, next, documents: hits, not_understood: Vec::new() }
}

/// The cited case itself, then matches, then by score, then by name.
fn best_first(one: &Found, other: &Found) -> Ordering {
    other
        .identity
        .cmp(&one.identity)
        .then(one.doubt.cmp(&other.doubt))
        .then(other.score.total_cmp(&one.score))
        .then(one.position.cmp(&other.position))
}
