//! Which of the typed words are meant as one: `post-conviction`, `$75,000`, `§2254(d)(1)` and `42 U.S.C. § 1983`. The index
//! has only their pieces, so it is asked for those in a row.

use std::borrow::Cow;
use std::ops::Range;

use crate::statutes;
use crate::sums::MULTIPLES;
use crate::words::{self, APOSTROPHES, Word};

/// With the number that follows, each names one thing.
const NUMBERED: [&str; 10] = ["rule", "title", "tit", "article", "art", "chapter", "ch", "part", "regulation", "amend"];
/// So do these, with a section.
const WITH_SECTIONS: [&str; 3] = ["code", "law", "act"];
/// They part two words, even without a space.
const PARTING: [&str; 6] = ["—", "--", "…", "..", ";", ","];

/// A typed word, as the index has it.
pub struct Piece<'a> {
    pub text: Cow<'a, str>,
    /// The first and the last of the words that it was read from.
    pub written: [&'a Word<'a>; 2],
    /// Whether it is the number of a section.
    pub is_section: bool,
    pub is_in_capitals: bool,
    /// The key of the [sum](crate::sums) that it is a part of.
    pub sum: Option<&'a str>,
}

impl Piece<'_> {
    fn before(&self) -> &str {
        self.written[0].before
    }

    fn gap(&self) -> &str {
        self.written[1].gap
    }

    fn is_number(&self) -> bool {
        self.text.starts_with(|first: char| first.is_ascii_digit())
    }

    fn is_roman(&self) -> bool {
        self.text.bytes().all(|letter| b"ivx".contains(&letter))
    }

    fn is_abbreviation(&self) -> bool {
        let is_short = self.written[0].is_capitalised() || self.written[1].text.len() <= 3;
        let has_period = self.gap().starts_with('.') && !self.is_number() && !["v", "vs"].contains(&&*self.text);
        has_period && is_short || statutes::is_code(&self.text)
    }

    /// Whether it is the rest of what ends with `last`.
    fn goes_on_from(&self, last: &Self) -> bool {
        let before = self.before();
        if before == "," {
            last.is_number() && self.is_number() && !self.is_section
        } else if before.contains(char::is_whitespace) {
            let is_subsection = [" (", ") ("].contains(&before) && self.gap().starts_with(')') && self.text.len() <= 3;
            is_subsection && (last.is_number() || before == ") (")
                || before == " " && last.is_number() && MULTIPLES.contains(&&*self.text)
        } else {
            // Some reports print `10b-5` and `I-130` with a long dash.
            joins(before)
                || ["—", "--"].contains(&before) && self.is_number() && (last.is_number() || last.is_in_capitals)
        }
    }
}

/// Whether this makes one word of the two that it stands between.
pub fn joins(gap: &str) -> bool {
    !gap.contains(char::is_whitespace)
        && !gap.contains(words::is_unseen)
        && !PARTING.iter().any(|sign| gap.contains(sign))
}

/// Cuts them into what is meant as one, without the `section` of `section 1983`, the `No.` of a docket, an `et seq.` and the
/// `s` of `tenant's`.
pub fn compounds<'a>(pieces: &'a [Piece<'a>]) -> Vec<&'a [Piece<'a>]> {
    let mut all = Vec::<Range<usize>>::new();
    let mut end = 0;
    for unspaced in pieces.chunk_by(|last, next| next.goes_on_from(last)) {
        end += unspaced.len();
        let start = start_of_citation(&pieces[..end], end - unspaced.len());
        let taken = all.split_off(all.partition_point(|earlier| earlier.end <= start));
        all.push(taken.first().map_or(start, |first| first.start)..end);
    }
    let trimmed = |mut compound: &'a [Piece<'a>]| {
        if let [word, number, ..] = compound
            && (number.is_section && statutes::SECTION.contains(&&*word.text)
                || compound.len() > 2 && number.is_number() && ["no", "nos"].contains(&&*word.text))
        {
            compound = &compound[1..];
        }
        match compound {
            [word @ .., s] if !word.is_empty() && s.text == "s" && s.before().ends_with(APOSTROPHES) => word,
            _ => compound,
        }
    };
    let is_et_seq = |at: usize| at > 0 && pieces[at..].iter().map(|piece| &*piece.text).take(2).eq(["et", "seq"]);
    all.retain(|range| range.len() > 1 || !is_et_seq(range.start) && !is_et_seq(range.start.saturating_sub(1)));
    all.into_iter().map(|range| trimmed(&pieces[range])).collect()
}

/// Where the words begin that say what the number at `at` is, as in `Rule 12`, `Cal. Penal Code § 187` and `110 Stat. 1214`.
fn start_of_citation(pieces: &[Piece], at: usize) -> usize {
    let number = &pieces[at];
    let is_beside = |at: usize| pieces[at].gap().chars().all(|sign| sign.is_whitespace() || ".§".contains(sign));
    let is_among = |at: usize, names: &[&str]| names.contains(&&*pieces[at].text);
    if at == 0 || !(number.is_number() || number.is_roman() && is_among(at - 1, &NUMBERED)) {
        return at;
    }
    let is_title = |at: usize| pieces[at].written[0].number().is_some() && pieces[at].gap().trim().is_empty();
    let mut is_in_a_name = false;
    let mut names = |at: usize| {
        let (piece, word) = (&pieces[at], pieces[at].written[0]);
        let is_of_sections = number.is_section && is_among(at, &WITH_SECTIONS);
        is_in_a_name |= is_of_sections;
        is_of_sections
            || is_in_a_name && word.is_capitalised() && !words::is_common(&piece.text) && piece.text != "see"
            || piece.is_abbreviation()
            || is_among(at, &NUMBERED)
            || number.is_section && is_among(at, &statutes::SECTION)
            // As in `9 NYCRR 2524.2`.
            || at > 0 && is_title(at - 1) && piece.is_in_capitals
    };
    let start = at - (0..at).rev().take_while(|&at| is_beside(at) && names(at)).count();
    let has_title = (1..at).contains(&start) && is_title(start - 1) && !is_among(start, &NUMBERED);
    let is_year = at + 1 == pieces.len() && number.text.parse().is_ok_and(|it: u32| (1750..2100).contains(&it));
    match has_title && !is_among(start, &statutes::SECTION) {
        true => start - 1,
        false if is_year && !number.is_section => at,
        false => start,
    }
}
