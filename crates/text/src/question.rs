//! What was typed, as the lists and pairs that answer it.

use std::cmp::Reverse;

use itertools::Itertools;

use crate::citations::{Citation, Cited, find_typed_citations};
use crate::hashes::{Pair, Term};
use crate::readings::Readings;
use crate::words;

/// What is typed beyond this is ignored.
const MOST_CHARACTERS: usize = 1000;
/// More than a search has blocks for, but in a small library several share one.
pub(crate) const MOST_NEEDS: usize = 48;
/// Typed alone, it lists the documents that have no text.
const WITHOUT_TEXT: &str = "is:scan";
/// The same for those whose scans a machine has read.
const MACHINE_READ: &str = "is:machine-read";

/// A search of the text. It has no `Debug`, since it tells what a reader is after.
#[derive(Clone)]
pub struct Question {
    /// Those that matter most come first, since a search may not have blocks for all.
    pub(crate) needs: Vec<Need>,
    pub(crate) not_understood: Vec<String>,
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
    /// Documents that are in no other list are near misses.
    Perhaps(Term),
    /// Its documents cite a page as a table's, so that being in that citation's list makes them only near misses.
    Table(Term),
    /// Documents without it are near misses.
    Pair(u32),
}

impl Kind {
    /// That of its list.
    pub fn term(self) -> Option<Term> {
        match self {
            Self::Case(it) | Self::Word(it) | Self::Quoted(it) | Self::Perhaps(it) | Self::Table(it) => Some(it),
            Self::Pair(_) => None,
        }
    }
}

impl Question {
    /// Words, `"quoted phrases"` and citations.
    pub fn typed(text: &str) -> Self {
        if text.trim() == WITHOUT_TEXT {
            return Self::of(vec![(0, Kind::Word(Term::without_text()), WITHOUT_TEXT.into())]);
        }
        if text.trim() == MACHINE_READ {
            return Self::of(vec![(0, Kind::Word(Term::machine_read()), MACHINE_READ.into())]);
        }
        let text: String = text.chars().take(MOST_CHARACTERS).collect();
        let mut needs = Vec::new();
        for (at, run) in text.split(['"', '“', '”']).enumerate() {
            add_run(&mut needs, run, at % 2 == 1);
        }
        let is_unknown = |cited: &Cited| !cited.citations().all(Citation::is_known);
        let not_understood = find_typed_citations(&text).into_iter().filter(is_unknown).map(|cited| cited.written);
        Self { not_understood: not_understood.collect(), ..Self::of(needs) }
    }

    /// The documents that cite the one of this name, by its parties or by any of these citations.
    pub fn citing<'a>(collection: u16, name: &str, citations: impl Iterator<Item = &'a str>) -> Self {
        let mut needs = vec![
            (0, Kind::Word(Term::citing(collection, name)), name.into()),
            (2, Kind::Perhaps(Term::perhaps_citing(collection, name)), name.into()),
        ];
        let mut not_understood = Vec::new();
        for citation in citations {
            let found = find_typed_citations(citation);
            let halves = found.iter().flat_map(Cited::citations);
            for cited in &found {
                for key in cited.citations().filter_map(Citation::key) {
                    if cited.is_in_table {
                        needs.push((1, Kind::Perhaps(Term::citation(&key)), key));
                    } else {
                        needs.push((1, Kind::Word(Term::citation(&key)), key.clone()));
                        needs.push((3, Kind::Table(Term::table(&key)), key));
                    }
                }
            }
            not_understood
                .extend((found.is_empty() || !halves.clone().all(Citation::is_known)).then(|| citation.into()));
        }
        Self { not_understood, ..Self::of(needs) }
    }

    /// The documents that have any of these [labels](crate::Source::labels), of which the first matter most. Those with
    /// one that is `identifying` come before all others.
    pub fn labelled(identifying: &[String], others: &[String]) -> Self {
        let first = identifying.iter().map(|key| Kind::Case(Term::label(key)));
        let kinds = first.chain(others.iter().map(|key| Kind::Word(Term::label(key))));
        Self::of(kinds.map(|kind| (0, kind, String::new())).collect())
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
        Self { needs, not_understood: Vec::new() }
    }
}

/// Adds the needs of the text within one pair of quotation marks, or between two, each with its order of importance.
fn add_run(needs: &mut Vec<(u8, Kind, String)>, run: &str, is_quoted: bool) {
    let scored = if is_quoted { Kind::Quoted } else { Kind::Word };
    let mut known = Vec::new();
    for cited in find_typed_citations(run) {
        let Some((citation, key)) = cited.citation.as_ref().and_then(|it| Some((it, it.key()?))) else { continue };
        needs.push((0, Kind::Case(Term::case(&key)), key.clone()));
        // What only looks like a citation keeps its words. So does `10 or 20`.
        if citation.is_known()
            && !words::is_common(&cited.written.replace(|one: char| one.is_ascii_digit() || one == ' ', ""))
        {
            needs.push((0, scored(Term::citation(&key)), key));
            known.push(cited.range.start..cited.pinned_end);
        } else {
            needs.push((3, Kind::Word(Term::citation(&key)), key));
        }
    }

    let written = words::split(run);
    let readings = Readings::new(&written);
    let is_cited = |at: usize| known.iter().any(|range| range.contains(&written[at].range.start));
    // A raised mark in a pasted passage is no word of it.
    let words = readings.likeliest().filter(|(at, _)| !written[*at].is_raised);
    let words = words.map(|(at, reading)| (!is_cited(at)).then_some(reading.text)).collect_vec();
    for run in words.split(Option::is_none) {
        let run = run.iter().flatten().collect_vec();
        let stems = run.iter().map(|word| words::stem(word)).collect_vec();
        for (word, stem) in run.iter().zip(&stems) {
            let order = match (words::is_common(word), is_quoted) {
                (false, true) => 1,
                (false, false) => 3,
                (true, _) => 4,
            };
            needs.push((order, scored(Term::stem(stem)), word.to_string()));
        }
        let uncommon = run.iter().positions(|word| is_quoted && !words::is_common(word));
        for (from, to) in uncommon.tuple_windows().filter(|(from, to)| to - from <= Pair::MOST_BETWEEN + 1) {
            let pair = stems[from..=to].iter().fold(Pair::default(), |pair, stem| pair.and(stem));
            needs.push((2, Kind::Pair(pair.hash()), format!("\"{}\"", run[from..=to].iter().join(" "))));
        }
    }
}
