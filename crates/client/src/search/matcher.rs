//! Judges a document by its word numbers: whether it is listed, whether as a near miss, and at what cost.

use std::num::NonZeroU32;

use super::Near;
use super::phrases::{self, Grade, Parts, Phrase};
use super::references::Reference;
use super::typed::{MAX_REFERENCES, MAX_TERMS, Typed};
use super::words::{Vocabulary, WordId, is_number, marker};

/// A document's cost is 1 for each word of its title, so that the shorter of two comes first, and these.
const GRADE_COSTS: [u32; 5] = [0, 10, 40, 80, 120];
const OUT_OF_ORDER_COST: u32 = 25;
const LACKING_OPTIONAL_COST: u32 = 30;
const LACKING_TERM_COST: u32 = 300;
const LACKING_NUMBER_COST: u32 = 700;
const LACKING_YEAR_COST: u32 = 60;
const CONFLICT_COST: u32 = 100;

/// No phrase for a term is longer.
const LOOKAHEAD: usize = 16;

/// If one term alone was typed, the parts of other terms are free. They then tell a word's grades, and whether it is in a
/// phrase of several words. A first letter is in most documents, which are so judged without a closer look.
const FIRST_GRADE: u32 = 1;
const IN_LONGER_PHRASE: Parts = 1 << (FIRST_GRADE + GRADE_COSTS.len() as u32);

pub struct Matcher {
    /// In the order of their first words.
    phrases: Vec<Phrase>,
    /// For each word, the parts of all phrases that have it as their rarest. It is all that most documents need.
    touches: Vec<Parts>,
    /// For each word that starts any phrase, where the first of them is.
    starts: Vec<Option<NonZeroU32>>,
    is_one_term: bool,
    /// What says that a document has a citation which is not understood, if that could be what was typed.
    unread: Option<WordId>,
    required: Parts,
    optional: Parts,
    /// The terms before a "v.", if one was typed between two required terms.
    first_party: Option<Parts>,
    /// Citations and docket numbers, and among them those that name one case.
    numbers: Parts,
    identifying: Parts,
    year: Parts,
}

/// How a document compares with what was typed.
pub struct Verdict {
    pub near: Option<Near>,
    /// See [`super::Hit::unconfirmed`].
    pub is_unconfirmed: bool,
    /// Lower is better.
    pub cost: u32,
}

impl Matcher {
    pub fn new(typed: &Typed, vocabulary: &Vocabulary) -> Self {
        let mut phrases = phrases::of(typed, vocabulary);
        phrases.sort_by_key(|phrase| phrase.first);
        let (mut touches, mut starts) = (vec![0; vocabulary.letters().len()], vec![None; vocabulary.letters().len()]);
        let is_one_term = typed.terms.len() == 1 && typed.references.is_empty();
        for (at, Phrase { first, rest, parts, grade, .. }) in phrases.iter().enumerate().rev() {
            let hint = if rest.is_empty() { 1 << (FIRST_GRADE + *grade as u32) } else { IN_LONGER_PHRASE };
            // Words are numbered as they first come, so the rare ones tend to be last.
            touches[*rest.iter().fold(first, Ord::max) as usize] |= parts | if is_one_term { hint } else { 0 };
            starts[*first as usize] = NonZeroU32::new(at as u32 + 1);
        }
        let numbers = typed.terms.iter().filter(|term| is_number(&term.text)).count();
        let required = set(typed.terms.iter().map(|term| !term.is_optional));
        let before_v = typed.terms.iter().position(|term| term.text == "v").map(|at| (1 << at) - 1);
        let references = |is_in: fn(&Reference) -> bool| set(typed.references.iter().map(is_in)) << MAX_TERMS;
        Self {
            phrases,
            touches,
            starts,
            is_one_term,
            unread: vocabulary.id(marker::UNREAD).filter(|_| numbers >= 2),
            required,
            optional: set(typed.terms.iter().map(|term| term.is_optional)),
            first_party: before_v.filter(|before| required & before != 0 && required & !before != 0),
            numbers: references(|one| one.kinds != [marker::YEAR]),
            identifying: references(|one| one.identifies),
            year: references(|one| one.kinds == [marker::YEAR]),
        }
    }

    /// `None` if the document is not to be listed. With `is_lenient` it may lack some terms.
    pub fn judge(&self, words: &[WordId], title_words: u32, is_lenient: bool) -> Option<Verdict> {
        if self.required | self.numbers == 0 {
            return Some(Verdict { near: None, is_unconfirmed: false, cost: 0 });
        }
        let touched = words.iter().fold(0, |parts, &word| parts | self.touches[word as usize]);
        if self.is_one_term && touched & IN_LONGER_PHRASE == 0 {
            let grade = (touched >> FIRST_GRADE).trailing_zeros() as usize;
            return Some(Verdict {
                cost: title_words + GRADE_COSTS.get(grade)?,
                near: near_by(grade),
                is_unconfirmed: false,
            });
        }
        self.is_enough(touched, is_lenient).then(|| self.look_closely(words, title_words, is_lenient))?
    }

    fn is_enough(&self, had: Parts, is_lenient: bool) -> bool {
        let terms = had & self.required;
        if self.required == 0 {
            return had & self.numbers != 0;
        } else if terms == self.required || had & self.identifying != 0 {
            return true;
        }
        // Half of the terms will do if each party has one: "Blaine Lafler v. Anthony Cooper".
        let lead = || (2 * terms.count_ones()).cmp(&self.required.count_ones());
        is_lenient
            && match self.first_party {
                Some(first) => terms & first != 0 && terms & !first != 0 && lead().is_ge(),
                None => lead().is_gt(),
            }
    }

    fn look_closely(&self, words: &[WordId], title_words: u32, is_lenient: bool) -> Option<Verdict> {
        let (by_grade, in_order) = self.satisfied_by(words);
        let (mut had, mut cost, mut worst) = (0, title_words, 0);
        for (grade, parts) in by_grade.into_iter().enumerate().filter(|(_, parts)| *parts != 0) {
            cost += (parts & !had).count_ones() * GRADE_COSTS[grade];
            worst = if parts & !had & self.required != 0 { grade } else { worst };
            had |= parts;
        }
        if !self.is_enough(had, is_lenient) {
            return None;
        }

        // A document without a citation in the typed reporter, a docket number or a date is not held to the typed one.
        let is_contradicted = (had >> MAX_REFERENCES) & !had & (self.numbers | self.year) != 0;
        // One word is too little to go on, though, when the number beside it could not be checked.
        let terms = had & (self.required | self.optional);
        let is_unsupported = self.numbers & !had != 0 && terms.is_power_of_two();
        let conflicts = had & self.identifying == 0 && (is_contradicted || is_unsupported);
        let charge = |parts: Parts, each| if parts == 0 { 0 } else { parts.count_ones() * each };
        cost += charge(terms & !in_order, OUT_OF_ORDER_COST)
            + charge(self.optional & !had, LACKING_OPTIONAL_COST)
            + charge(self.required & !had, LACKING_TERM_COST)
            + charge(self.numbers & !had, LACKING_NUMBER_COST)
            + charge(self.year & !had, LACKING_YEAR_COST)
            + charge(conflicts.into(), CONFLICT_COST);
        let near = match worst {
            _ if self.required & !had != 0 => Some(Near::Words),
            _ if conflicts => Some(Near::Details),
            worst => near_by(worst),
        };
        let is_unread = self.unread.is_some_and(|unread| words.contains(&unread));
        let is_unconfirmed = had & self.identifying == 0 && ((self.numbers | self.year) & !had != 0 || is_unread);
        Some(Verdict { near, is_unconfirmed, cost })
    }

    /// The parts that the words satisfy at each grade, and the terms that somewhere follow the term typed before them.
    fn satisfied_by(&self, words: &[WordId]) -> ([Parts; GRADE_COSTS.len()], Parts) {
        let (mut by_grade, mut in_order) = ([0; GRADE_COSTS.len()], 1);
        // For each of the next few places, the terms that are due there because the term before them ends there.
        let mut due = [(0, 0); LOOKAHEAD];
        let due_at =
            |due: &[(usize, Parts)], at: usize| if due[at % LOOKAHEAD].0 == at { due[at % LOOKAHEAD].1 } else { 0 };
        for (at, &word) in words.iter().enumerate() {
            let Some(start) = self.starts[word as usize] else { continue };
            let (phrases, due_here) = (self.phrases[start.get() as usize - 1..].iter(), due_at(&due, at));
            for Phrase { rest, parts, grade, other_half, .. } in phrases.take_while(|phrase| phrase.first == word) {
                let end = at + 1 + rest.len();
                if words.get(at + 1..end).is_some_and(|next| next.iter().eq(rest))
                    && !other_half.as_ref().is_some_and(|other| other.is_contradicted_by(words))
                {
                    by_grade[*grade as usize] |= parts;
                    in_order |= parts & (due_here | parts << 1);
                    due[end % LOOKAHEAD] = (end, due_at(&due, end) | parts << 1);
                }
            }
        }
        (by_grade, in_order)
    }
}

fn near_by(grade: usize) -> Option<Near> {
    if grade >= Grade::OneSlip as usize {
        return Some(Near::Spelling);
    }
    (grade == Grade::Beginning as usize).then_some(Near::Beginning)
}

fn set(members: impl Iterator<Item = bool>) -> Parts {
    members.enumerate().map(|(at, is_in)| Parts::from(is_in) << at).sum()
}
