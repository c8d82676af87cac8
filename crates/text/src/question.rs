//! What was typed, as the lists and pairs that answer it.

use std::cmp::Reverse;

use itertools::Itertools;

use crate::citations;
use crate::hashes::{self, Term};
use crate::words;

/// What is typed beyond this is ignored.
const MOST_CHARACTERS: usize = 1000;
/// More than a search has blocks for, but in a small library several share one.
pub(crate) const MOST_NEEDS: usize = 48;
/// Typed alone, it lists the documents that have no text.
const WITHOUT_TEXT: &str = "is:scan";

/// A search of the text. It has no `Debug`, since it tells what a reader is after.
#[derive(Clone)]
pub struct Question {
    /// Those that matter most come first, since a search may not have blocks for all.
    pub(crate) needs: Vec<Need>,
}

#[derive(Clone)]
pub(crate) struct Need {
    pub kind: Kind,
    /// How the person knows it, should it be left out.
    pub label: String,
    /// How often it was typed.
    pub weight: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    /// The documents of this list are the case that was cited, and come first.
    Case(Term),
    /// Adds to the score.
    Word(Term),
    /// Adds to the score, and documents without it are left out.
    Quoted(Term),
    /// Documents without it are left out.
    Pair(u32),
}

impl Question {
    /// Words, `"quoted phrases"` and citations.
    pub fn typed(text: &str) -> Self {
        if text.trim() == WITHOUT_TEXT {
            return Self::of(vec![(0, Kind::Word(Term::without_text()), WITHOUT_TEXT.into())]);
        }
        let text: String = text.chars().take(MOST_CHARACTERS).collect();
        let mut needs = Vec::new();
        for (at, run) in text.split(['"', '“', '”']).enumerate() {
            add_run(&mut needs, run, at % 2 == 1);
        }
        Self::of(needs)
    }

    /// The documents that cite the one of this name, by its parties or by any of these citations.
    pub fn citing<'a>(name: &str, citations: impl Iterator<Item = &'a str>) -> Self {
        let keys = citations.flat_map(crate::citations);
        let by_citation = keys.map(|key| (1, Kind::Word(Term::citation(&key)), key));
        Self::of([(0, Kind::Word(Term::citing(name)), name.into())].into_iter().chain(by_citation).collect())
    }

    /// Within an order of importance the longer words come first, as they tend to be the rarer.
    fn of(mut all: Vec<(u8, Kind, String)>) -> Self {
        all.sort_by_key(|(order, _, label)| (*order, Reverse(label.len())));
        let mut needs = Vec::<Need>::new();
        for (_, kind, label) in all {
            match needs.iter_mut().find(|need| need.kind == kind) {
                Some(need) => need.weight += 1,
                None => needs.push(Need { kind, label, weight: 1 }),
            }
        }
        Self { needs }
    }
}

/// Adds the needs of the text within one pair of quotation marks, or between two, each with its order of importance.
fn add_run(needs: &mut Vec<(u8, Kind, String)>, run: &str, is_quoted: bool) {
    let words = words::split(run);
    let cited = citations::find(&words);
    let scored = if is_quoted { Kind::Quoted } else { Kind::Word };
    for key in cited.iter().filter_map(|found| found.citation.key()) {
        needs.push((0, Kind::Case(Term::case(&key)), key.clone()));
        needs.push((0, scored(Term::citation(&key)), key));
    }

    let is_cited = |at: usize| cited.iter().any(|found| found.citation.page.is_some() && found.words.contains(&at));
    let stems = words.iter().map(|word| words::stem(&word.text)).collect_vec();
    for (at, word) in words.iter().enumerate().filter(|(at, word)| !word.is_blank() && !is_cited(*at)) {
        let order = match (words::is_common(&word.text), is_quoted) {
            (false, true) => 1,
            (false, false) => 3,
            (true, _) => 4,
        };
        needs.push((order, scored(Term::stem(&stems[at])), word.text.clone()));
    }

    let uncommon = words.iter().positions(|word| is_quoted && !words::is_common(&word.text));
    for (from, to) in uncommon.tuple_windows() {
        if (from..=to).all(|at| !words[at].is_blank() && !is_cited(at)) {
            let label = format!("\"{}\"", words[from..=to].iter().map(|word| &word.text).join(" "));
            needs.push((2, Kind::Pair(hashes::pair(stems[from..=to].iter().map(String::as_str))), label));
        }
    }
}
