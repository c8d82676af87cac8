//! A search by name without a listing. The indexer gives each document *labels*, and what was typed asks for some.
//! They only choose which records are fetched: `matcher` judges those, as it does every document of a listing.

use itertools::Itertools;
use lanternfold_text::Question;

use super::phrases::{ABBREVIATIONS, LONGEST_RUN};
use super::texts::Texts;
use super::typed::{Typed, is_initial, is_optional};
use super::words::{is_number, marker};
use crate::Listed;

/// Words that begin alike for so long share a label, which forgives a slip or an abbreviation further on.
const BEGINNING: usize = 4;
/// Each two of a field's first words are a pair, whose list is short even if both are common.
const PAIRED_WORDS: usize = 5;
/// Bounds what one document adds to the index.
const MOST_WORDS: usize = 40;

/// A document's labels, and its score for them, which is the higher the shorter its title is.
pub fn of_document(listed: Listed) -> (Vec<String>, u8) {
    let (mut texts, mut labels) = (Texts::default(), vec![of_name(listed.name)]);
    let title_words = texts.push_document(listed, None);
    let words = texts.iter().flatten().map(|&word| texts.vocabulary.word(word)).collect_vec();
    // The text of a long PDF is offered with that PDF.
    for field in words.split(|&word| word == marker::END).filter(|_| !listed.is_text) {
        labels.extend(references(field));
        if !field.iter().any(|word| word.starts_with(marker::END) && *word != marker::DOCKET) {
            let field = &field[..field.len().min(MOST_WORDS)];
            let units = units(field);
            let singles = field.iter().flat_map(|&word| self::units(&[word])).chain(units.iter().cloned());
            labels.extend(singles.flat_map(|unit| of_beginning(&unit).into_iter().chain([unit])));
            let paired = units.iter().filter(|unit| !is_number(unit)).take(PAIRED_WORDS);
            labels.extend(paired.tuple_combinations().map(of_pair));
        }
    }
    (labels, u8::MAX - 4 * title_words.min(16) as u8)
}

/// What to ask the index for `text`, which `typed` was made of.
pub fn question(text: &str, typed: &Typed) -> Question {
    let (mut identifying, mut others) = (Vec::new(), Vec::new());
    for reference in typed.references.iter().filter(|reference| reference.kinds != [marker::YEAR]) {
        // Many courts have a case of one docket number.
        let is_unique = reference.identifies && reference.kinds != [marker::DOCKET];
        for spelling in &reference.spellings {
            let words = spelling.words.iter().map(String::as_str).filter(|&word| word != marker::END).collect_vec();
            let label = references(&words).last().or_else(|| Some(words.last()?.to_string()));
            if is_unique { &mut identifying } else { &mut others }.extend(label);
        }
    }
    identifying.push(of_name(text.trim()));

    let units = units(&typed.terms.iter().map(|term| &*term.text).collect_vec());
    others.extend(units.iter().filter(|unit| !is_number(unit)).tuple_windows().take(2).map(of_pair));
    let longest_first = units.iter().sorted_by_key(|unit| std::cmp::Reverse(unit.len())).collect_vec();
    others.extend(longest_first.iter().copied().cloned());
    others.extend(longest_first.iter().filter_map(|unit| of_beginning(unit)));
    Question::labelled(&identifying, &others.into_iter().unique().collect_vec())
}

/// The telling words, with initials in a row as one, and one form for all that an abbreviation stands for.
fn units(mut words: &[&str]) -> Vec<String> {
    let mut units = Vec::new();
    while !words.is_empty() {
        let least = words.iter().take_while(|word| is_initial(word)).count().max(1);
        let short = |length| Some((length, ABBREVIATIONS.get(&words[..length].concat())?[0].replace(' ', "")));
        let found = (least..=words.len().min(LONGEST_RUN)).rev().find_map(short);
        let (length, unit) = found.unwrap_or_else(|| (least, words[..least].concat()));
        units.extend((!is_optional(&unit)).then_some(unit));
        words = &words[length..];
    }
    units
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

fn of_pair((one, other): (&String, &String)) -> String {
    format!("{}+{}", one.min(other), one.max(other))
}
