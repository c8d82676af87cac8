//! Some documents in name order, each as a list of word numbers. A segment never changes once it is built.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::courts::{Courts, Filter};
use super::matcher::Matcher;
use super::texts::Texts;
use super::typed::Typed;
use super::words::span;
use super::{Near, Years};
use crate::Listed;

/// Added to the cost of a near miss, so that every match comes before it.
const NEAR_RANK: u32 = 1_000_000;
/// Follows the name of a collection's document, since everybody's may have the same. It sorts before all that a name can have.
pub const IN_COLLECTION: &str = "\x01";

#[derive(Default, Serialize, Deserialize)]
pub struct Segment {
    /// Every name, end to end, and [marked](IN_COLLECTION).
    names: String,
    name_ends: Vec<usize>,
    documents: Texts,
    facts: Vec<Facts>,
    courts: Courts,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Facts {
    court: Option<u32>,
    year: Option<u16>,
    /// Or those of its name, if it has no title.
    title_words: u16,
}

/// A document that a search lists. They sort best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Match {
    pub rank: u32,
    pub position: u32,
    pub near: Option<Near>,
    pub is_unconfirmed: bool,
}

/// A search, made ready for one segment.
pub struct Scan<'a> {
    segment: &'a Segment,
    matcher: Matcher,
    /// Whether each court passes the filter, if there is one.
    courts: Option<Vec<bool>>,
    years: Option<Years>,
}

impl Segment {
    /// From documents in name order.
    pub fn new<'a>(documents: impl Iterator<Item = Listed<'a>>) -> Self {
        let (mut segment, mut courts) = (Self::default(), HashMap::default());
        for document in documents {
            let court = document
                .details
                .court()
                .map(|court| *courts.entry(court).or_insert_with(|| segment.courts.push(court)));
            let year = document.details.date().map(|date| date.year());
            let title_words = segment.documents.push_document(document, year) as u16;
            segment.facts.push(Facts { court, year, title_words });
            segment.names.push_str(document.name);
            segment.names.extend(document.collection.is_titled().then_some(IN_COLLECTION));
            segment.name_ends.push(segment.names.len());
        }
        segment
    }

    pub fn name(&self, position: u32) -> &str {
        &self.names[span(&self.name_ends, position as usize)]
    }

    /// How many of the names are `name` or come before it.
    pub fn count_up_to(&self, name: &str) -> u32 {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.name(middle) <= name { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// Those of the documents that have this name, ascending.
    pub fn positions(&self, name: &str) -> impl Iterator<Item = u32> {
        let end = self.count_up_to(&[name, IN_COLLECTION].concat());
        (end.saturating_sub(2)..end).filter(move |&at| self.name(at).trim_end_matches(IN_COLLECTION) == name)
    }

    pub fn courts(&self) -> &[String] {
        &self.courts.names
    }

    pub fn len(&self) -> u32 {
        self.facts.len() as u32
    }

    pub fn scan(&self, typed: &Typed, court: Option<&Filter>, years: Option<Years>) -> Scan<'_> {
        let courts = court.map(|court| self.courts.passing(court));
        Scan { segment: self, matcher: Matcher::new(typed, &self.documents.vocabulary), courts, years }
    }
}

impl Scan<'_> {
    /// Every match, in name order, but for the `hidden` positions, which ascend.
    pub fn matches(&self, hidden: &[u32], is_lenient: bool) -> Vec<Match> {
        let (mut matches, mut hidden) = (Vec::new(), hidden.iter().peekable());
        for ((position, words), facts) in (0..).zip(self.segment.documents.iter()).zip(&self.segment.facts) {
            if hidden.next_if_eq(&&position).is_none()
                && self.years.is_none_or(|years| facts.year.is_some_and(|year| years.contains(year)))
                && self.courts.as_ref().is_none_or(|passes| facts.court.is_some_and(|court| passes[court as usize]))
                && let Some(verdict) = self.matcher.judge(words, facts.title_words.into(), is_lenient)
            {
                let rank = verdict.cost + verdict.near.map_or(0, |_| NEAR_RANK);
                matches.push(Match { rank, position, near: verdict.near, is_unconfirmed: verdict.is_unconfirmed });
            }
        }
        matches
    }
}
