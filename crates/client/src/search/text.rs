//! Filters and orders what a search of the text has found.

use std::collections::HashSet;
use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_protocol::trust::Digest;
use lanternfold_text::{Doubt, Found, Identity, Ranking, SearchPlan};
use serde::Serialize;

use super::courts::{Courts, Filter};
use super::{Cursor, Hit, Near, Page, SearchRequest, Years};
use crate::{Listed, Listing};

/// Bounds the work that depends on the words. Nobody reads further.
pub(crate) const MOST_RESULTS: usize = 1000;
/// So much of the hash of its name stands for a result in a cursor.
pub(super) const MARK_DIGITS: usize = 12;

/// One page of the results of a search of the text.
#[derive(Serialize)]
pub struct TextPage {
    /// As for any search. Its pages end after 1,000 results, whatever the total.
    #[serde(flatten)]
    pub page: Page,
    /// All documents that were written by this snapshot, and not since, were searched. `None` if the library has no index yet.
    pub indexed: Option<u64>,
    /// How many documents are not searched in full, as they are scans, have no text, or have far too much for their size.
    /// `is:scan` lists them.
    pub without_text: u32,
    /// So many documents were not searched, since they were written after the index was last updated or the indexer has
    /// yet to read them. Of the former, a large library counts each put and correction, in any collection.
    pub unsearched: usize,
    /// Typed words that were ignored, since a search has room for only so many.
    pub left_out: Vec<String>,
    /// The library has no document of the name whose citations were looked for.
    #[serde(skip)]
    pub lacks_cited: bool,
}

/// One page of the results of a search by name. Only a large library's has more than the page, since it is of the index.
#[derive(Serialize)]
pub struct NamePage {
    /// As for any search.
    #[serde(flatten)]
    pub page: Page,
    /// See [`TextPage::indexed`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub indexed: Option<u64>,
    /// See [`TextPage::unsearched`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unsearched: Option<usize>,
}

impl From<Page> for NamePage {
    fn from(page: Page) -> Self {
        Self { page, indexed: None, unsearched: None }
    }
}

impl From<TextPage> for NamePage {
    fn from(TextPage { page, indexed, unsearched, .. }: TextPage) -> Self {
        Self { page, indexed, unsearched: Some(unsearched) }
    }
}

impl TextPage {
    /// For a library that has no index yet.
    pub fn without_index(snapshot: u64) -> Self {
        let page = Page { snapshot, ..Page::default() };
        Self { page, indexed: None, without_text: 0, unsearched: 0, left_out: Vec::new(), lacks_cited: false }
    }
}

/// A page of those documents that the listings have, and how many they have that are newer than the index.
pub(super) fn page_of(
    plan: &SearchPlan,
    Ranking { mut found, is_cut_short }: Ranking,
    listings: &[Arc<Listing>],
    is_wanted: impl Fn(CollectionId, &Listed) -> bool,
    query: &SearchRequest,
) -> (Page, usize) {
    let documents = listings.iter().flat_map(|of| of.iter().map(move |listed| (of, listed))).collect_vec();
    let is_newer = |(_, listed): &&(_, Listed)| listed.serial > plan.last_serial(listed.collection.0);
    let unsearched = documents.iter().filter(is_newer).filter(|(_, listed)| !listed.is_text).count();

    // Serials are never given twice, so whatever has come and gone, each means the document that it meant, or none.
    // From here on a document's number is its position.
    let serials = documents.iter().zip(0_u32..).map(|((_, listed), at)| (listed.serial, listed.collection.0, at));
    let serials = serials.sorted_unstable().collect_vec();
    found.retain_mut(|found| {
        let wanted = (found.number, plan.shelves[usize::from(found.shelf)].collection);
        let Ok(at) = serials.binary_search_by_key(&wanted, |it| (it.0, it.1)) else { return false };
        found.number = serials[at].2.into();
        is_wanted(CollectionId(wanted.1), &documents[found.number as usize].1)
    });

    let details = |found: &Found| documents[found.number as usize].1.details;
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
    let best_first = |one: &Found, other: &Found| one.best_first(other).then(one.number.cmp(&other.number));
    if total > MOST_RESULTS {
        found.select_nth_unstable_by(MOST_RESULTS, best_first);
        found.truncate(MOST_RESULTS);
    }
    found.sort_unstable_by(best_first);

    // Every write changes the scores, so no place in their order lasts. A cursor lists the results so far instead.
    let mark = |found: &Found| {
        let (_, listed) = documents[found.number as usize];
        mark(listed.collection, listed.name)
    };
    let mut marks = query.after.as_ref().map_or(String::new(), |after| after.name.clone());
    let shown: HashSet<&[u8]> = marks.as_bytes().chunks(MARK_DIGITS).collect();
    found.retain(|found| shown.is_empty() || !shown.contains(mark(found).as_bytes()));

    let hit = |found: &Found| {
        let (of, listed) = documents[found.number as usize];
        marked(Hit::of(listed, Hit::text_of(listed, of)), found)
    };
    let hits: Vec<Hit> = found.iter().skip(query.offset).take(query.limit).map(hit).collect();
    let end = query.offset.saturating_add(hits.len());
    found.iter().take(end).for_each(|found| marks += &mark(found));
    let next = (!hits.is_empty() && end < found.len()).then_some(Cursor { rank: 0, name: marks });
    let cut_short = is_cut_short || total > MOST_RESULTS && next.is_none();
    let (snapshot, not_understood) = (listings[0].snapshot(), Vec::new());
    (Page { snapshot, total, found: matches, next, documents: hits, not_understood, cut_short }, unsearched)
}

/// With what the search of the text has found out about it.
pub(super) fn marked(hit: Hit, found: &Found) -> Hit {
    let near = found.doubt.map(|doubt| if doubt == Doubt::Apart { Near::Words } else { Near::Details });
    Hit { near, inferred: found.identity == Some(Identity::Inferred), score: found.score, ..hit }
}

pub(super) fn mark(collection: CollectionId, name: &str) -> String {
    Digest::of(format!("{} {name}", collection.0).as_bytes()).to_string()[..MARK_DIGITS].into()
}
