//! What was typed, as the lists and runs that answer it.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use itertools::Itertools;

use crate::citations::{Citation, Cited, find_citations, find_typed_citations};
use crate::compounds::{Piece, compounds, joins};
use crate::hashes::{self, Term};
use crate::header::Shelf;
use crate::readings::Readings;
use crate::runs::Run;
use crate::sums::{self, Sum};
use crate::{statutes, words};

/// What is typed beyond this is left out.
const MOST_CHARACTERS: usize = 1000;
const QUOTATION_MARKS: [char; 3] = ['"', '“', '”'];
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
    /// How the rest of too long a text begins, and whether that is within a phrase.
    pub(crate) rest: Option<(String, bool)>,
}

#[derive(Clone)]
pub(crate) struct Need {
    pub kind: Kind,
    /// How the person knows it, should it be left out.
    pub label: String,
    /// How often it was typed.
    pub weight: u32,
    /// See [`Label::marks`].
    pub marks: u32,
    /// The needs that share this are of [one typed word](crate::compounds), and count only together. It can do without
    /// those that have no label.
    pub compound: Option<u32>,
}

/// A need, after its order of importance.
type Wish = (u8, Need);

fn wish(order: u8, kind: Kind, label: impl Into<String>) -> Wish {
    (order, Need { kind, label: label.into(), weight: 1, marks: 0, compound: None })
}

/// One of the keys by which [a device without a listing](crate::Source::labels) finds documents.
pub struct Label {
    /// As the documents were given it.
    pub key: String,
    /// Its documents come before all others.
    pub identifies: bool,
    /// Its documents get these bits in [`Found::marks`](crate::Found::marks).
    pub marks: u32,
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
    /// Likewise. It is the number of a section, wherever that stands.
    Bare(Term),
    /// Its documents cite a page as a table's, so that being in that citation's list makes them only near misses.
    Table(Term),
    /// The runs that tell with which parties documents give this citation.
    Parties(Term),
    /// Documents that are not seen to have it are near misses.
    Run(Run),
    /// It only makes surer, so it counts only where it takes few pages and all of those were read.
    Check(Run),
}

impl Kind {
    /// That of its list.
    pub fn term(self) -> Option<Term> {
        match self {
            Self::Case(it)
            | Self::Word(it)
            | Self::Quoted(it)
            | Self::Perhaps(it)
            | Self::Bare(it)
            | Self::Table(it) => Some(it),
            Self::Parties(_) | Self::Run(_) | Self::Check(_) => None,
        }
    }

    /// Where it is on a shelf. It takes as long for any.
    pub fn pages(self, shelf: &Shelf) -> RangeInclusive<u32> {
        let of_list = std::hint::black_box(shelf.pages_of_term(self.term().unwrap_or(Term(0))));
        match self {
            Self::Run(run) | Self::Check(run) => shelf.pages_of_run(run),
            Self::Parties(citation) => shelf.pages_of_run(Run::parties(citation)),
            _ => of_list,
        }
    }
}

impl Question {
    /// Words, `"quoted phrases"` and citations.
    pub fn typed(text: &str) -> Self {
        if text.trim() == WITHOUT_TEXT {
            return Self::of(vec![wish(0, Kind::Word(Term::without_text()), WITHOUT_TEXT)]);
        }
        if text.trim() == MACHINE_READ {
            return Self::of(vec![wish(0, Kind::Word(Term::machine_read()), MACHINE_READ)]);
        }
        let end = text.char_indices().nth(MOST_CHARACTERS).map(|(end, _)| end);
        // Half a word is another word.
        let end = end.map_or(text.len(), |end| text[..end].rfind(char::is_whitespace).unwrap_or(end));
        let (text, rest) = text.split_at(end);
        let rest = (!rest.trim().is_empty()).then(|| {
            let start = String::from_iter(rest.trim_start().chars().take(40));
            (format!("all from “{start}” on"), text.matches(QUOTATION_MARKS).count() % 2 == 1)
        });
        let mut needs = Vec::new();
        for (at, run) in text.split(QUOTATION_MARKS).enumerate() {
            add_run(&mut needs, run, at % 2 == 1);
        }
        let is_unknown = |cited: &Cited| !cited.citations().all(Citation::is_known);
        let not_understood = find_typed_citations(text).into_iter().filter(is_unknown).map(|cited| cited.written);
        Self { not_understood: not_understood.collect(), rest, ..Self::of(needs) }
    }

    /// The documents that cite the one of this name, by its parties or by any of these citations.
    pub fn citing<'a>(collection: u16, name: &str, citations: impl Iterator<Item = &'a str>) -> Self {
        let mut needs = vec![
            wish(0, Kind::Word(Term::citing(collection, name)), name),
            wish(2, Kind::Perhaps(Term::perhaps_citing(collection, name)), name),
        ];
        let mut not_understood = Vec::new();
        for citation in citations {
            let found = find_typed_citations(citation);
            let halves = found.iter().flat_map(Cited::citations);
            for cited in &found {
                for key in cited.citations().filter_map(Citation::key) {
                    if cited.is_in_table {
                        needs.push(wish(1, Kind::Perhaps(Term::citation(&key)), key));
                    } else {
                        needs.push(wish(1, Kind::Word(Term::citation(&key)), key.clone()));
                        needs.push(wish(3, Kind::Table(Term::table(&key)), key));
                    }
                }
            }
            not_understood
                .extend((found.is_empty() || !halves.clone().all(Citation::is_known)).then(|| citation.into()));
        }
        Self { not_understood, ..Self::of(needs) }
    }

    /// The documents that have any of these labels, of which the first matter most.
    pub fn labelled(labels: &[Label]) -> Self {
        let need = |Label { key, identifies, .. }: &Label| Need {
            kind: if *identifies { Kind::Case } else { Kind::Word }(Term::label(key)),
            label: String::new(),
            weight: 1,
            marks: labels.iter().filter(|other| other.key == *key).fold(0, |marks, other| marks | other.marks),
            compound: None,
        };
        Self { needs: labels.iter().unique_by(|label| &label.key).map(need).collect(), ..Self::of(Vec::new()) }
    }

    /// Within an order of importance the longer words come first, as they tend to be the rarer.
    fn of(mut all: Vec<Wish>) -> Self {
        all.sort_by_key(|(order, need)| (*order, Reverse(need.label.len())));
        let mut needs = Vec::<Need>::new();
        for (_, new) in all {
            match needs.iter_mut().find(|need| (need.kind, need.compound) == (new.kind, new.compound)) {
                Some(need) => need.weight += 1,
                None => needs.push(new),
            }
        }
        Self { needs, not_understood: Vec::new(), rest: None }
    }
}

/// Adds the needs of the text within one pair of quotation marks, or between two, each with its order of importance.
fn add_run(needs: &mut Vec<Wish>, run: &str, is_quoted: bool) {
    let scored = if is_quoted { Kind::Quoted } else { Kind::Word };
    let mut known = Vec::new();
    for cited in find_typed_citations(run) {
        let Some((citation, key)) = cited.citation.as_ref().and_then(|it| Some((it, it.key()?))) else { continue };
        needs.push(wish(0, Kind::Case(Term::case(&key)), key.clone()));
        // What only looks like a citation keeps its words. So does `10 or 20`.
        if citation.is_known()
            && !words::is_common(&cited.written.replace(|one: char| one.is_ascii_digit() || one == ' ', ""))
        {
            needs.push(wish(0, scored(Term::citation(&key)), key));
            known.push(cited.range.start..cited.pinned_end);
        } else if !run[cited.range.end..].chars().take_while(|it| !it.is_whitespace()).any(char::is_alphanumeric) {
            // `9 NYCRR 2524.2` is not all of `9 NYCRR 2524`.
            needs.push(wish(3, Kind::Word(Term::citation(&key)), key));
        }
    }

    // The name of a cited case is one word too, and its court and year belong to the citation.
    let mut names = Vec::new();
    for cited in if is_quoted || known.is_empty() { Vec::new() } else { find_citations(run) } {
        let Some(range) = known.iter_mut().find(|range| range.start == cited.range.start) else { continue };
        let after = run[range.end..].split_once(')').filter(|(inside, _)| inside.trim_start().starts_with('('));
        range.end += after.filter(|_| cited.year.is_some()).map_or(0, |(inside, _)| inside.len());
        names.extend(cited.parties.map(|parties| parties.range));
    }

    let written = words::split(run);
    let readings = Readings::new(&written);
    let sections = statutes::sections(&written, |at| readings.after(at));
    let sums = sums::all(&written).collect_vec();
    for Sum { first, last, key, .. } in &sums {
        let range = written[*first].range.start..written[*last].range.end;
        // It may be a part of a phrase, of a word such as `$500/month`, or of a citation.
        let goes_on = |at: usize| (1..written.len()).contains(&at) && (is_quoted || joins(written[at].before));
        if !(goes_on(*first) || goes_on(last + 1) || known.iter().any(|cited| cited.contains(&range.start))) {
            needs.push(wish(if is_quoted { 1 } else { 3 }, scored(Term::sum(key)), &run[range.clone()]));
            known.push(range);
        }
    }
    // A raised mark in a pasted passage is no word of it.
    let pieces = readings.likeliest().filter(|(at, _)| !written[*at].is_raised).map(|(at, reading)| Piece {
        text: reading.text,
        written: [&written[at], &written[reading.last]],
        is_section: if is_quoted { written[at].before.contains('§') } else { sections.contains(&at) },
        is_in_capitals: run[written[at].range.clone()].bytes().all(|letter| letter.is_ascii_uppercase()),
        sum: sums.iter().find(|sum| (sum.first..=sum.last).contains(&at)).map(|sum| &*sum.key),
    });
    let place = |piece: &Piece| {
        [&known, &names].map(|ranges| ranges.iter().position(|range| range.contains(&piece.written[0].range.start)))
    };
    for pieces in pieces.collect_vec().chunk_by(|one, next| place(one) == place(next)) {
        match place(&pieces[0]) {
            [Some(_), _] => {}
            _ if is_quoted => add_quoted(needs, pieces),
            [_, Some(_)] => add_word(needs, run, pieces),
            _ => compounds(pieces).into_iter().for_each(|compound| add_word(needs, run, compound)),
        }
    }
}

fn stem(piece: &Piece) -> Term {
    Term::stem(&words::stem(&piece.text))
}

fn order_of(piece: &Piece) -> u8 {
    if words::is_common(&piece.text) { 5 } else { 3 }
}

/// A phrase's runs tell more than its words, but they need one list to be asked about.
fn leader(pieces: &[Piece]) -> Option<usize> {
    pieces.iter().position_max_by_key(|piece| (!words::is_common(&piece.text), piece.text.len()))
}

fn add_quoted(needs: &mut Vec<Wish>, pieces: &[Piece]) {
    let (run, leader) = (pieces.iter().map(|piece| &*piece.text).collect_vec(), leader(pieces));
    for (at, piece) in pieces.iter().enumerate() {
        needs.push(wish(if leader == Some(at) { 1 } else { order_of(piece) }, Kind::Quoted(stem(piece)), run[at]));
    }
    // Further on, the words before the number say what it is, with the sign or without.
    if pieces[0].is_section {
        needs.push(wish(2, Kind::Run(Run::section(run[0])), format!("§{}", run[0])));
    }
    if run.len() > 1 {
        add_phrase(needs, &run);
    }
    add_outer_sums(needs, pieces);
}

/// Within a row of words, those beside a sum tell it from other numbers. At either end, `$500` could be a part of `$1,500`.
fn add_outer_sums(needs: &mut Vec<Wish>, pieces: &[Piece]) {
    for (key, piece) in [&pieces[0], &pieces[pieces.len() - 1]].map(|piece| (piece.sum, piece)) {
        needs.extend(key.map(|key| wish(2, Kind::Run(Run::sum(key)), &*piece.text)));
    }
}

/// Adds what is meant as one word of the `typed` text, of however many pieces.
fn add_word(needs: &mut Vec<Wish>, typed: &str, pieces: &[Piece]) {
    let section = pieces.iter().position(|piece| piece.is_section);
    let list = |piece: &Piece| Kind::Word(if piece.is_section { Term::section(&piece.text) } else { stem(piece) });
    needs.extend(section.map(|at| wish(4, Kind::Bare(stem(&pieces[at])), &*pieces[at].text)));
    let of_sum =
        pieces[0].sum.and_then(|key| key.chars().next()).filter(|&it| pieces[0].written[0].before.contains(it));
    let sign = String::from_iter(of_sum.or(pieces[0].is_section.then_some('§')));
    if let [word @ Piece { sum: None, .. }] = pieces {
        return needs.push(wish(order_of(word), list(word), format!("{sign}{}", word.text)));
    }

    let (run, leader) = (pieces.iter().map(|piece| &*piece.text).collect_vec(), section.or(leader(pieces)));
    let (first, last) = (pieces[0].written[0], pieces[pieces.len() - 1].written[1]);
    let end = last.range.end + usize::from(last.before.ends_with('(') && last.gap.starts_with(')'));
    let label = format!("{sign}{}", &typed[first.range.start..end]);
    let mut own = Vec::new();
    for (at, piece) in pieces.iter().enumerate() {
        own.push(wish(if leader == Some(at) { 2 } else { 5 }, list(piece), ""));
    }
    if let Some(key) = sums::pair(first, last).filter(|_| run.len() == 2 && pieces[0].sum.is_none()) {
        own.push(wish(2, Kind::Run(Run::sum(&key)), ""));
    } else if run.len() > 1 {
        add_phrase(&mut own, &run);
    }
    add_outer_sums(&mut own, pieces);
    // What it cannot do without gets its blocks together, as one word does.
    let compound = Some(hashes::print(label.to_lowercase().as_bytes()));
    for (order, need) in own {
        let (order, label) = if order == 2 { (3, label.clone()) } else { (order.max(5), String::new()) };
        needs.push((order, Need { label, compound, ..need }));
    }
}

fn add_phrase(needs: &mut Vec<Wish>, phrase: &[&str]) {
    let run = |words: &[&str]| words[1..].iter().map(|it| Run::of(it)).fold(Run::of(words[0]), Run::and);
    let last = phrase.len().saturating_sub(Run::MOST_WORDS);
    for at in 0..phrase.len() - 1 {
        let words = &phrase[at..phrase.len().min(at + Run::MOST_WORDS)];
        let has_joins = at == last || at < last && at % (Run::MOST_WORDS - 1) == 0;
        // Those have every join of the phrase. But a key tells little of its fourth word, and no other of them has the last.
        needs.push(if has_joins || words.len() == Run::MOST_WORDS - 1 {
            wish(2, Kind::Run(run(words)), quoted(words))
        } else {
            wish(4, Kind::Check(run(words)), "")
        });
    }
}

fn quoted(words: &[&str]) -> String {
    format!("\"{}\"", words.join(" "))
}
