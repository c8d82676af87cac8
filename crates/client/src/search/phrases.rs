//! Compares what was typed with a vocabulary, once for each search, and lists the words that would satisfy it.

use std::sync::LazyLock;

use foldhash::HashMap;

use super::references::Spelling;
use super::typed::{MAX_REFERENCES, MAX_TERMS, Term, Typed};
use super::typos::{self, Extent};
use super::words::{self, Vocabulary, WordId, is_number};

/// A term shorter than this, mistyped, would resemble the beginning of too many words.
const SHORTEST_MISTYPED_BEGINNING: usize = 5;
/// The most terms that may spell one word or one abbreviation.
pub const LONGEST_RUN: usize = 8;

/// The forms that an abbreviation or its full words stand for, by their letters run together.
pub static ABBREVIATIONS: LazyLock<HashMap<String, Vec<&str>>> = LazyLock::new(|| {
    let mut table: HashMap<_, Vec<_>> = HashMap::default();
    for line in include_str!("abbreviations.txt").lines().filter(|line| !line.starts_with('#')) {
        line.split(", ").for_each(|form| table.entry(form.replace(' ', "")).or_default().extend(line.split(", ")));
    }
    table
});

/// Parts of what was typed: one bit for each term, then one for each reference, then one for each reference's kind.
pub type Parts = u32;

/// Words that satisfy some parts, if a document has them in a row.
pub struct Phrase {
    pub first: WordId,
    pub rest: Vec<WordId>,
    pub parts: Parts,
    pub grade: Grade,
    pub other_half: Option<OtherHalf>,
}

/// How well a phrase fits, best first.
#[derive(Clone, Copy)]
pub enum Grade {
    Exact,
    /// An abbreviation, or the same letters with other spaces.
    Equivalent,
    Beginning,
    OneSlip,
    Rough,
}

/// The other half of a citation such as `5 U.S. (1 Cranch) 137`, which a document must not contradict.
pub struct OtherHalf {
    reporter: WordId,
    /// `None` if no document has them.
    words: Option<Vec<WordId>>,
}

impl OtherHalf {
    /// Whether the document has a citation in that reporter, and not this one.
    pub fn is_contradicted_by(&self, document: &[WordId]) -> bool {
        let has = |words: &Vec<_>| document.windows(words.len()).any(|run| run == words);
        document.contains(&self.reporter) && !self.words.as_ref().is_some_and(has)
    }
}

/// Every phrase of the vocabulary's words that satisfies a part of what was typed.
pub fn of(Typed { terms, references, .. }: &Typed, vocabulary: &Vocabulary) -> Vec<Phrase> {
    let ids = |words: &mut dyn Iterator<Item = &str>| words.map(|word| vocabulary.id(word)).collect::<Option<Vec<_>>>();
    let phrase = |words: &mut dyn Iterator<Item = &str>, parts, grade| {
        let words = ids(words)?;
        let (&first, rest) = words.split_first()?;
        Some(Phrase { first, rest: rest.into(), parts, grade, other_half: None })
    };
    let mut phrases = Vec::new();
    for (at, reference) in references.iter().enumerate() {
        let part = 1 << (MAX_TERMS + at);
        for Spelling { words, other_half } in &reference.spellings {
            let other_half = other_half.as_ref().and_then(|other| {
                Some(OtherHalf {
                    reporter: vocabulary.id(&other[1])?,
                    words: ids(&mut other.iter().map(String::as_str)),
                })
            });
            let exact = phrase(&mut words.iter().map(String::as_str), part, Grade::Exact);
            phrases.extend(exact.map(|exact| Phrase { other_half, ..exact }));
        }
        let of_kind = |kind: &String| phrase(&mut [&**kind].into_iter(), part << MAX_REFERENCES, Grade::Exact);
        phrases.extend(reference.kinds.iter().filter_map(of_kind));
    }
    let mut add = |words: &mut dyn Iterator<Item = &str>, parts, grade| phrases.extend(phrase(words, parts, grade));
    for (first, Term { text, .. }) in terms.iter().enumerate() {
        add(&mut [&**text].into_iter(), 1 << first, Grade::Exact);
        // One term may be two words: "walmart" for Wal-Mart. That "10209" means 10-209 is only a guess.
        for (left, right) in (1..text.len()).map(|middle| text.split_at(middle)) {
            if is_number(text) {
                add(&mut [left, right].into_iter(), 1 << first, Grade::OneSlip);
            } else if left != "v" && right != "v" {
                add(&mut [left, right].into_iter(), 1 << first, Grade::Equivalent);
            }
        }
        // Several terms may be one word, as "de shaney" is, and one or several may have an abbreviation.
        let (mut joined, mut parts) = (String::new(), 0);
        let run = terms.iter().enumerate().skip(first).take(LONGEST_RUN);
        for (at, term) in run.take_while(|(_, term)| !is_number(&term.text)) {
            (joined, parts) = (joined + &term.text, parts | 1 << at);
            for form in ABBREVIATIONS.get(&joined).into_iter().flatten().copied().chain([&*joined]) {
                let is_as_typed = form == text && at == first;
                if !is_as_typed {
                    add(&mut form.split(' '), parts, Grade::Equivalent);
                }
                // A document's initials are separate words.
                if form.len() > 1 {
                    let grade = if is_as_typed { Grade::Exact } else { Grade::Equivalent };
                    add(&mut form.split("").filter(|letter| !letter.is_empty()), parts, grade);
                }
            }
        }
    }
    for (at, term) in terms.iter().enumerate().filter(|(_, term)| !term.is_optional) {
        let (slips, letters) = (typos::allowed(&term.text), words::letters(&term.text));
        // A lone letter begins too many words, unless the rest of it is still being typed.
        if letters == 0 || term.text.len() == 1 && at + 1 < terms.len() {
            continue;
        }
        for (word, &has) in (0..).zip(vocabulary.letters()) {
            // Each letter that the word lacks takes a slip, which rules out most words at once.
            if at_most(letters & !has, slips)
                && has != 0
                && let Some(grade) = loose_grade(term, vocabulary.word(word), slips)
            {
                phrases.push(Phrase { first: word, rest: Vec::new(), parts: 1 << at, grade, other_half: None });
            }
        }
    }
    phrases
}

fn loose_grade(Term { text, is_shortened, .. }: &Term, word: &str, slips: u32) -> Option<Grade> {
    let within = |slips, extent| typos::within(text.as_bytes(), word.as_bytes(), slips, extent);
    if word.starts_with(text) {
        (word != text).then_some(if *is_shortened { Grade::Equivalent } else { Grade::Beginning })
    } else if slips == 0 {
        None
    } else if within(1, Extent::Whole) {
        Some(Grade::OneSlip)
    } else {
        let unfinished = text.len() >= SHORTEST_MISTYPED_BEGINNING && within(1, Extent::Beginning);
        (unfinished || slips > 1 && within(slips, Extent::Whole)).then_some(Grade::Rough)
    }
}

/// Whether at most `count` bits are set, up to 2. It is quicker than counting where no instruction does that.
fn at_most(bits: u32, count: u32) -> bool {
    let without_one = |bits: u32| bits & bits.wrapping_sub(1);
    [bits, without_one(bits), without_one(without_one(bits))][count as usize] == 0
}
