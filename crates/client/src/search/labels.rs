//! A search by name without a listing. The indexer gives each document *labels*, and what was typed asks for some.
//! They only choose which records are fetched: `matcher` judges those, as it does every document of a listing.

use std::cmp::Reverse;
use std::ops::Range;

use itertools::Itertools;
use lanternfold_text::{Found, Label, Question};

use super::phrases::{ABBREVIATIONS, LONGEST_RUN};
use super::texts::Texts;
use super::typed::{MAX_TERMS, Typed, is_initial, is_optional};
use super::words::{is_number, marker};
use crate::Listed;

/// Words that begin alike for so long share a label, which forgives a slip or an abbreviation further on.
const BEGINNING: usize = 4;
/// Each two of a field's first words are a pair, whose list is short even if both are common.
const PAIRED_WORDS: usize = 5;

/// A document's labels, and its score for them, which is the higher the shorter its title is.
pub fn of_document(listed: Listed) -> (Vec<String>, u8) {
    let (mut texts, mut labels) = (Texts::default(), vec![of_name(listed.name)]);
    let title_words = texts.push_document(listed, None);
    let words = texts.iter().flatten().map(|&word| texts.vocabulary.word(word)).collect_vec();
    // The text of a long PDF is offered with that PDF.
    labels.extend(listed.details.date().filter(|_| !listed.is_text).map(|date| date.year().to_string()));
    for field in words.split(|&word| word == marker::END).filter(|_| !listed.is_text) {
        labels.extend(references(field));
        for run in field.split(|word| word.starts_with(marker::END)) {
            let units = units(run).into_iter().map(|(_, unit)| unit).collect_vec();
            for unit in run.iter().map(|word| unit(word)).chain(units.iter().cloned()) {
                labels.extend(of_beginning(&unit).filter(|_| !is_optional(&unit)).into_iter().chain([unit]));
            }
            // `walmart` for Wal-Mart.
            labels.extend(run.windows(2).filter_map(joined));
            let paired = units.iter().filter(|unit| is_paired(unit)).take(PAIRED_WORDS);
            labels.extend(paired.tuple_combinations().map(|(one, other)| of_pair(one, other)));
        }
    }
    (labels, u8::MAX - 4 * title_words.min(16) as u8)
}

/// What to ask the index for `text`, which `typed` was made of. A label's marks have a bit for each term that its documents
/// may satisfy, and above those a bit for each that they have as a whole word.
pub fn question(text: &str, typed: &Typed) -> Question {
    let mut labels = Vec::new();
    for reference in typed.references.iter().filter(|reference| reference.kinds != [marker::YEAR]) {
        // Many courts have a case of one docket number.
        let identifies = reference.identifies && reference.kinds != [marker::DOCKET];
        let marks = if reference.identifies { u32::MAX } else { 0 };
        for spelling in &reference.spellings {
            let words = spelling.words.iter().map(String::as_str).filter(|&word| word != marker::END).collect_vec();
            let key = references(&words).last().or_else(|| Some(words.last()?.to_string()));
            labels.extend(key.map(|key| Label { key, identifies, marks }));
        }
    }
    labels.push(Label { key: of_name(text.trim()), identifies: true, marks: u32::MAX });
    labels.sort_by_key(|label| !label.identifies);

    let mut add = |key, marks| labels.push(Label { key, identifies: false, marks });
    let begun = |terms: &Range<usize>| terms.clone().map(|at| 1 << at).sum::<u32>();
    let whole = |terms: &Range<usize>| begun(terms) | begun(terms) << MAX_TERMS;
    let words = typed.terms.iter().map(|term| &*term.text).collect_vec();
    let mut units = units(&words);
    units.retain(|(terms, unit)| !is_optional(unit) || begun(terms) & required(typed) != 0);
    for (one, other) in units.iter().filter(|(_, unit)| is_paired(unit)).tuple_windows().take(2) {
        add(of_pair(&one.1, &other.1), whole(&one.0) | whole(&other.0));
    }
    units.sort_by_key(|(_, unit)| Reverse(unit.len()));
    units.iter().for_each(|(terms, unit)| add(unit.clone(), whole(terms)));
    // `de shaney` for DeShaney, and `van der berg` for Vanderberg.
    let runs = |length| words.windows(length).zip(0..).map(move |(run, at)| (joined(run), whole(&(at..at + length))));
    let beginnings = units.iter().map(|(terms, unit)| (of_beginning(unit), begun(terms)));
    for (key, marks) in runs(2).chain(beginnings).chain(runs(3)) {
        key.into_iter().for_each(|key| add(key, marks));
    }
    Question::labelled(&labels)
}

/// By its labels, how many of the required terms a document cannot satisfy, and how many it lacks as whole words.
pub fn lacking(typed: &Typed) -> impl Fn(&Found) -> [u32; 2] + use<> {
    let required = required(typed);
    move |found| [found.marks, found.marks >> MAX_TERMS].map(|marks| (required & !marks).count_ones())
}

fn required(typed: &Typed) -> u32 {
    typed.terms.iter().positions(|term| !term.is_optional).map(|at| 1 << at).sum()
}

/// The words and where they are, with initials in a row as one, and one form for all that an abbreviation stands for.
fn units(all: &[&str]) -> Vec<(Range<usize>, String)> {
    let (mut units, mut at) = (Vec::new(), 0);
    while at < all.len() {
        let words = &all[at..];
        let least = words.iter().take_while(|word| is_initial(word)).count().max(1);
        let is_short = |&length: &usize| ABBREVIATIONS.contains_key(&words[..length].concat());
        let length = (least..=words.len().min(LONGEST_RUN)).rev().find(is_short).unwrap_or(least);
        units.push((at..at + length, unit(&words[..length].concat())));
        at += length;
    }
    units
}

fn unit(word: &str) -> String {
    ABBREVIATIONS.get(word).map_or(word, |forms| forms[0]).replace(' ', "")
}

/// The one word that some may be written as.
fn joined(words: &[&str]) -> Option<String> {
    words.iter().all(|&word| word != "v" && !is_number(word)).then(|| unit(&words.concat()))
}

fn is_paired(unit: &str) -> bool {
    !is_number(unit) && !is_optional(unit)
}

/// The runs of two words, and then those of three, that may be or end a citation or a docket number.
fn references(words: &[&str]) -> impl Iterator<Item = String> {
    let is_marker = |word: &str| word.starts_with(marker::END);
    words.windows(2).chain(words.windows(3)).filter_map(move |run| {
        let first = if ["no", "nos"].contains(&run[0]) { marker::DOCKET } else { run[0] };
        let is_numbered = (is_number(first) || is_marker(first) && run.len() == 2) && is_number(run[run.len() - 1]);
        (is_numbered || is_number(first) && is_marker(run[1])).then(|| format!("{first} {}", run[1..].join(" ")))
    })
}

fn of_name(name: &str) -> String {
    format!("={name}")
}

fn of_beginning(word: &str) -> Option<String> {
    word.get(..BEGINNING).filter(|_| !is_number(word)).map(|beginning| format!("{beginning}*"))
}

fn of_pair(one: &str, other: &str) -> String {
    format!("{}+{}", one.min(other), one.max(other))
}
