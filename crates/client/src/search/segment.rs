//! Some documents in name order, each as a list of word numbers. A segment never changes once it is built.

use foldhash::{HashMap, HashSet};

use super::matcher::Matcher;
use super::typed::Typed;
use super::words::{self, Vocabulary, WordId, is_number, marker, span};
use super::{Near, Years};
use crate::Listed;

/// Added to the cost of a near miss, so that every match comes before it.
const NEAR_RANK: u32 = 1_000_000;

#[derive(Default)]
pub struct Segment {
    /// Every name, end to end.
    names: String,
    name_ends: Vec<usize>,
    documents: Texts,
    facts: Vec<Facts>,
    /// Each distinct court.
    courts: Texts,
}

#[derive(Clone, Copy)]
struct Facts {
    court: Option<u32>,
    year: Option<u16>,
    /// Or those of its name, if it has no title.
    title_words: u16,
}

/// Texts as word numbers, end to end, so that a search reads memory in order.
#[derive(Default)]
struct Texts {
    vocabulary: Vocabulary,
    words: Vec<WordId>,
    ends: Vec<usize>,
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
            let court = document.details.court().map(|court| {
                *courts.entry(court).or_insert_with(|| {
                    segment.courts.push_text(court);
                    segment.courts.finish()
                })
            });
            let year = document.details.date().map(|date| date.year());
            let title_words = segment.documents.push_document(document, year) as u16;
            segment.facts.push(Facts { court, year, title_words });
            segment.names.push_str(document.name);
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

    pub fn position(&self, name: &str) -> Option<u32> {
        self.count_up_to(name).checked_sub(1).filter(|&at| self.name(at) == name)
    }

    pub fn len(&self) -> u32 {
        self.facts.len() as u32
    }

    pub fn scan(&self, typed: &Typed, court: Option<&Typed>, years: Option<Years>) -> Scan<'_> {
        let courts = court.map(|court| self.courts.pass_as_court(court));
        Scan { segment: self, matcher: Matcher::new(typed, &self.documents.vocabulary), courts, years }
    }
}

/// Those of the courts that pass the filter.
pub fn courts_matching<'a>(typed: &Typed, courts: impl Iterator<Item = &'a str>) -> HashSet<&'a str> {
    let (distinct, mut texts) = (courts.collect::<HashSet<_>>(), Texts::default());
    for court in &distinct {
        texts.push_text(court);
        texts.finish();
    }
    distinct.iter().zip(texts.pass_as_court(typed)).filter_map(|(&court, passes)| passes.then_some(court)).collect()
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

impl Texts {
    fn pass_as_court(&self, typed: &Typed) -> Vec<bool> {
        let matcher = Matcher::new(typed, &self.vocabulary);
        let passes = |words| matcher.judge(words, 0, false).is_some_and(|it| it.near <= Some(Near::Beginning));
        self.iter().map(passes).collect()
    }

    /// Returns how many words its title has, or without one its name.
    fn push_document(&mut self, Listed { name, details, .. }: Listed, year: Option<u16>) -> usize {
        let title_words = details.title().map(|title| self.push_text(title));
        let name_words = self.push_text(name);
        if let Some(docket) = details.docket() {
            self.push(marker::DOCKET);
            self.push_text(docket);
        } else if self.has_two_numbers_in_a_row(name_words) {
            // A name such as `Bell-v-Kelly_No-07-1223.txt` tells its docket number too.
            self.push(marker::DOCKET);
            self.push(marker::END);
        }
        details.citations().for_each(|citation| self.push_citation(citation));
        if let Some(year) = year {
            self.push(marker::YEAR);
            self.push(&year.to_string());
        }
        self.finish();
        title_words.unwrap_or(name_words)
    }

    /// As its volume, its reporter's marker and its page. What does not have that shape is kept as plain words.
    fn push_citation(&mut self, citation: &str) {
        if let Some((new, old)) = words::without_old_reporter(citation) {
            self.push_citation(&new);
            return self.push_citation(&old);
        }
        let (start, mut reporter, mut numbers) = (self.words.len(), String::new(), 0);
        let mut after = Vec::new();
        words::split(citation, |word, _| match (numbers, is_number(word)) {
            (0 | 1, true) => {
                if numbers == 1 {
                    self.push(&marker::reporter(&reporter));
                }
                self.push(word);
                numbers += 1;
            }
            (1, false) => reporter += word,
            (2, _) => after.push(word.to_owned()),
            _ => {}
        });
        if numbers == 2 && !reporter.is_empty() {
            // A letter at the end is a part of the page, as in "1201(A)" and "110001-U".
            if let [letter] = &after[..]
                && letter.len() == 1
                && !is_number(letter)
            {
                self.push(letter);
            }
            self.push(marker::END);
        } else {
            self.words.truncate(start);
            self.push_text(citation);
        }
    }

    /// Adds the words of one field and its end, and returns how many words there were.
    fn push_text(&mut self, text: &str) -> usize {
        let start = self.words.len();
        words::split(text, |word, _| self.push(word));
        self.push(marker::END);
        self.words.len() - 1 - start
    }

    fn has_two_numbers_in_a_row(&self, last_words: usize) -> bool {
        let field = &self.words[self.words.len() - 1 - last_words..];
        field.array_windows().any(|pair: &[_; 2]| pair.iter().all(|&word| is_number(self.vocabulary.word(word))))
    }

    fn push(&mut self, word: &str) {
        self.words.push(self.vocabulary.intern(word));
    }

    /// Ends a text, and returns its number.
    fn finish(&mut self) -> u32 {
        self.ends.push(self.words.len());
        self.ends.len() as u32 - 1
    }

    fn iter(&self) -> impl Iterator<Item = &[WordId]> {
        self.ends.iter().scan(0, |start, &end| Some(&self.words[std::mem::replace(start, end)..end]))
    }
}
