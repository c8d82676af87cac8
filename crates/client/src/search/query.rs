//! What a search asks for, and what it answers. Both are the forms of the HTTP API too.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Fields, Hint, Listed, Listing, Name};

/// A search, and the page of its results that is wanted. It has no `Debug`, since it tells what a reader is after.
#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SearchRequest {
    /// What was typed. If it holds no word, every document is found, in name order.
    #[serde(rename = "q")]
    pub text: String,
    /// Only documents whose court has these words, such as `9th Cir.`.
    pub court: Option<String>,
    /// Only documents dated in these years.
    #[serde(rename = "year")]
    pub years: Option<Years>,
    /// Where the page before this one ended.
    pub after: Option<Cursor>,
    /// How many results to skip, from there or from the start.
    pub offset: usize,
    /// The most results on the page.
    pub limit: usize,
}

impl Default for SearchRequest {
    fn default() -> Self {
        Self { text: String::new(), court: None, years: None, after: None, offset: 0, limit: 50 }
    }
}

/// One page of results.
#[derive(Default, Serialize, PartialEq)]
pub struct Page {
    /// The snapshot that was searched.
    pub snapshot: u64,
    /// How many documents are listed on all pages together.
    pub total: usize,
    /// How many of those match what was typed. They come first, and the rest are near misses.
    pub found: usize,
    /// Where the next page starts, if there is one.
    pub next: Option<Cursor>,
    /// Best first. Equally good ones are in name order.
    pub documents: Vec<Hit>,
    /// Citations that were looked for, but whose reporter or form is not known. Their other spellings are not found.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub not_understood: Vec<String>,
    /// More documents may match than are counted, or than the pages reach.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub cut_short: bool,
}

/// A document on a page of results.
#[derive(Serialize, PartialEq)]
pub struct Hit {
    /// Whether it lies in the collection that was chosen. Otherwise it is everybody's.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub in_collection: bool,
    /// What to retrieve it by.
    pub name: String,
    /// Why it is only a near miss. `None` if it matches.
    pub near: Option<Near>,
    /// Whether a typed citation, docket number or year is not among its details, and no other typed number singles it
    /// out. It may then be another case of the same name.
    pub unconfirmed: bool,
    /// In a search of the text: whether it is the case of a typed citation, which only other documents' text says.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub inferred: bool,
    /// In a search of the text: how well it matches. Only the order of scores means anything.
    #[serde(skip)]
    pub score: f64,
    /// Those of its details that are known.
    #[serde(flatten)]
    pub details: Fields,
    /// Which of those were only guessed from the document, and may be wrong.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub guessed: Vec<&'static str>,
    /// In a large library: its details or its bytes have changed since it was indexed, so no details are given. In a
    /// search of the text it is then only a near miss.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub outdated: bool,
    /// Its length.
    pub bytes: u32,
    /// With more than one it is a long document.
    pub slots: usize,
    /// For a long PDF, the name of the document that holds its text.
    pub text: Option<Name>,
    /// In a large library, how the SHA-256 of the bytes that all this describes begins, in hexadecimal. The name may have
    /// been given to others since they were indexed. It is `None` until the indexer has read them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<String>,
    /// Likewise for the document that holds its text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text_fingerprint: Option<String>,
    /// In a large library, what [opens it in one round trip](crate::Client::get_by).
    #[serde(skip)]
    pub hint: Option<Hint>,
}

impl Hit {
    /// `listed` is one of `listing`'s.
    pub fn new(listing: &Listing, listed: Listed) -> Self {
        Self::of(listed, Self::text_of(listed, listing))
    }

    /// The name of the document that holds a long PDF's text, if the listing has one.
    pub fn text_of(listed: Listed, listing: &Listing) -> Option<Name> {
        let name = (listed.parts > 1).then(|| Name::new(listed.name).ok()?.of_text())??;
        let has_it = listing.named(name.as_str()).any(|text| text.is_text && text.collection == listed.collection);
        has_it.then_some(name)
    }

    pub(super) fn of(listed: Listed, text: Option<Name>) -> Self {
        let (name, near, unconfirmed) = (listed.name, None, false);
        let (details, bytes, slots) = (listed.details.fields(), listed.bytes, listed.parts);
        let guessed = listed.details.owned().guessed();
        Self {
            in_collection: listed.collection.is_titled(),
            name: name.into(),
            near,
            unconfirmed,
            inferred: false,
            score: 0.0,
            details,
            guessed,
            outdated: false,
            bytes,
            slots,
            text,
            fingerprint: None,
            text_fingerprint: None,
            hint: None,
        }
    }
}

/// Why a document is only a near miss. If several hold, the last one here is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Near {
    /// A typed word is only the beginning of one of its words.
    Beginning,
    /// A typed word is spelled a little differently in it.
    Spelling,
    /// It does not bear out the typed citation, docket number or year. Or what it cites may be another case.
    Details,
    /// It lacks some of the typed words. Or it has those of a quoted phrase, but not plainly in a row.
    Words,
}

/// A part of a query that cannot be read.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    /// See [`Years`].
    #[error("years are written as 2012, 2010-2014, 2010- or -2014")]
    Years,
    /// See [`Cursor`].
    #[error("this is not the `next` of a page of results")]
    Cursor,
}

/// A year or a span of years, ends included: `2012`, `2010-2014`, `2010-` or `-2014`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Years(u16, u16);

impl Years {
    /// What an empty field of a form gives. It is no filter, so it passes undated documents too.
    pub(super) const ANY: Self = Self(u16::MIN, u16::MAX);

    pub(super) fn contains(self, year: u16) -> bool {
        (self.0..=self.1).contains(&year)
    }
}

impl FromStr for Years {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        let (first, last) = text.split_once('-').or(text.split_once("..")).unwrap_or((text, text));
        let year = |text: &str, if_open| match text.trim() {
            "" => Some(if_open),
            text => text.parse().ok().filter(|year| (1000..=9999).contains(year)),
        };
        let ends = year(first, u16::MIN).zip(year(last, u16::MAX)).filter(|(first, last)| first <= last);
        ends.map(|(first, last)| Self(first, last)).ok_or(QueryError::Years)
    }
}

impl TryFrom<String> for Years {
    type Error = QueryError;

    fn try_from(text: String) -> Result<Self, QueryError> {
        text.parse()
    }
}

/// A place in the order of one search's results. A document's rank does not depend on the others, so paging by cursor
/// neither repeats nor skips a document while others are added and deleted. In a search of the text it does depend on them,
/// so there the cursor stands for all the results so far, and grows with them.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Cursor {
    pub(super) rank: u32,
    pub(super) name: String,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}", self.rank, self.name)
    }
}

impl FromStr for Cursor {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        let (rank, name) = text.split_once('.').ok_or(QueryError::Cursor)?;
        Ok(Self { rank: rank.parse().map_err(|_| QueryError::Cursor)?, name: name.into() })
    }
}

impl TryFrom<String> for Cursor {
    type Error = QueryError;

    fn try_from(text: String) -> Result<Self, QueryError> {
        text.parse()
    }
}

impl From<Cursor> for String {
    fn from(cursor: Cursor) -> Self {
        cursor.to_string()
    }
}
