//! Puts Hebrew, Arabic and the like in the order in which they are read. A PDF has only their places.

use unicode_bidi::{BidiClass, BidiInfo, Level, bidi_class};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::glyphs::{Glyph, WORD_GAP};

const ARABIC_MARK: char = '\u{61c}';
/// Words that a number follows, such as section, page, article and annex.
const NUMBERED: &str = "סעיף סעיפים תקנה עמוד פרק פסקה נספח מספר תיק טופס مادة فقرة صفحة فصل بند رقم ملحق";
/// Words for a street, which its name and then a house's number follow.
const STREETS: &str = "רחוב שדרות شارع";
const MOST_WORDS_OF_A_STREET: usize = 4;
const BRACKETS: [[&str; 2]; 4] = [["(", ")"], ["[", "]"], ["{", "}"], ["«", "»"]];

pub fn runs_leftwards(text: &str) -> bool {
    !text.is_ascii() && text.chars().any(|letter| matches!(bidi_class(letter), BidiClass::R | BidiClass::AL))
}

/// Whether most letters of these run from right to left.
pub fn mostly_leftwards<'text>(texts: impl Iterator<Item = &'text str>) -> bool {
    part_leftwards(texts) > 0.5
}

fn part_leftwards<'text>(texts: impl Iterator<Item = &'text str>) -> f64 {
    let lettered = Vec::from_iter(texts.filter(|text| text.contains(char::is_alphabetic)));
    lettered.iter().filter(|text| runs_leftwards(text)).count() as f64 / lettered.len().max(1) as f64
}

/// Lays a line's glyphs out anew in the order of reading, each as wide and as far from its neighbour as it was. A
/// browser that is given those words turns them round again.
pub fn for_reading(line: Vec<Glyph>, is_page_leftwards: bool) -> Vec<Glyph> {
    if !line.iter().any(|glyph| runs_leftwards(&glyph.text)) {
        return line;
    }
    let mut seen = from_the_left(line);
    let Some(&Glyph { start: mut next, direction, .. }) = seen.first() else { return seen };
    let part = part_leftwards(seen.iter().map(|glyph| &*glyph.text));
    let base = if part > if is_page_leftwards { 1.0 / 3.0 } else { 2.0 / 3.0 } { Level::rtl() } else { Level::ltr() };
    // The algorithm that orders letters for showing also undoes its own work.
    let sign = |glyph: &Glyph| glyph.text.chars().find(|&one| bidi_class(one) != BidiClass::B).unwrap_or(' ');
    // After Arabic, the parts of `2010-2012` are shown from the right, also at a line's end.
    let is_arabic = base.is_rtl() && seen.iter().any(|glyph| bidi_class(sign(glyph)) == BidiClass::AL);
    let signs = String::from_iter([if is_arabic { ARABIC_MARK } else { ' ' }].into_iter().chain(seen.iter().map(sign)));
    let by_byte = BidiInfo::new(&signs, Some(base)).levels;
    let mut levels = Vec::from_iter(signs.char_indices().skip(1).map(|(at, _)| by_byte[at]));
    join_numbers_to_their_words(&seen, &mut levels);
    let leftwards = seen.iter_mut().zip(&levels).filter(|(_, level)| level.is_rtl());
    mirror_brackets(leftwards.map(|(glyph, _)| &mut glyph.text).collect());
    let placed = BidiInfo::reorder_visual(&levels).into_iter().map(|at| {
        let (glyph, start) = (&seen[at], next);
        next += direction * direction.dot(glyph.end - glyph.start);
        // A font may name an Arabic letter by the form that it has within a word.
        let text = if runs_leftwards(&glyph.text) { glyph.text.nfkc().collect() } else { glyph.text.clone() };
        Glyph { text, start, end: next, ..*glyph }
    });
    placed.collect()
}

/// A number between a Latin word and such a one is printed alike whichever it goes with, so the word's meaning decides.
fn join_numbers_to_their_words(seen: &[Glyph], levels: &mut [Level]) {
    let is_of_a_number = |glyph: &Glyph| glyph.text.chars().all(|sign| sign.is_ascii_digit() || ".,".contains(sign));
    for space in (1..seen.len()).filter(|&at| seen[at].text == " ") {
        let start = space - seen[..space].iter().rev().take_while(|glyph| is_of_a_number(glyph)).count();
        let is_figure = |at: usize| seen[at].text.starts_with(|first: char| first.is_ascii_digit());
        if start == space || !is_figure(start) || !is_figure(space - 1) || levels[start] != Level::ltr() {
            continue;
        }
        let mut words = seen[space + 1..].split(|glyph| glyph.text == " ").map_while(|word| {
            let letters = Vec::from_iter(word.iter().take_while(|glyph| runs_leftwards(&glyph.text)));
            (!letters.is_empty()).then(|| String::from_iter(letters.iter().rev().flat_map(|glyph| glyph.text.nfkc())))
        });
        // With an article or a preposition before it.
        let is_among = |word: String, all: &str| {
            all.split(' ').any(|it| word.strip_suffix(it).is_some_and(|before| before.chars().count() <= 2))
        };
        let is_numbered = words.next().is_some_and(|word| is_among(word, NUMBERED))
            || words.take(MOST_WORDS_OF_A_STREET - 1).any(|word| is_among(word, STREETS));
        if is_numbered && (start == 0 || seen[start - 1].text == " ") {
            levels[start..space].fill(Level::rtl().new_explicit_next_ltr().expect("it is the third level"));
            levels[space] = Level::rtl();
        }
    }
}

/// With each vowel sign in its letter, and a space for each gap.
fn from_the_left(line: Vec<Glyph>) -> Vec<Glyph> {
    let direction = line[0].direction;
    let left = |glyph: &Glyph| direction.dot(glyph.start.to_vec2());
    let (signs, mut letters): (Vec<_>, Vec<_>) =
        line.into_iter().partition(|it| it.text.chars().all(is_combining_mark));
    letters.sort_by(|one, other| left(one).total_cmp(&left(other)));
    for sign in signs {
        let after = letters.partition_point(|letter| left(letter) <= left(&sign) + sign.size / 8.0);
        letters.get_mut(after.saturating_sub(1)).into_iter().for_each(|letter| letter.text += &sign.text);
    }
    let mut spaced: Vec<Glyph> = Vec::new();
    for letter in letters {
        if let Some(last) = spaced.last()
            && direction.dot(letter.start - last.end) > letter.size * WORD_GAP
        {
            spaced.push(Glyph { text: " ".into(), start: last.end, end: letter.start, ..letter });
        }
        spaced.push(letter);
    }
    spaced
}

/// Some fonts name a bracket by its shape, and others by its meaning. Leftmost, one that closes looks like `(`.
fn mirror_brackets(mut from_left: Vec<&mut String>) {
    for pair @ [opening, closing] in BRACKETS {
        let brackets = Vec::from_iter(from_left.iter_mut().filter(|text| pair.contains(&text.as_str())));
        if matches!(&brackets[..], [first, .., last] if first.as_str() == opening && last.as_str() == closing) {
            brackets.into_iter().for_each(|text| **text = pair[usize::from(*text == opening)].into());
        }
    }
}
