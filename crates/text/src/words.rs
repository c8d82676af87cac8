//! Cuts text into words, and stems them.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::LazyLock;

use foldhash::HashSet;
use rust_stemmers::{Algorithm, Stemmer};
use unicode_normalization::char::{decompose_compatible, is_combining_mark};

use crate::folding::plain_letters;

/// With the letters that look like one, as in `Hawaiʻi`.
pub const APOSTROPHES: [char; 7] = ['\'', '’', '‘', 'ʻ', 'ʼ', 'ʾ', 'ʿ'];
pub const SOFT_HYPHEN: char = '\u{ad}';
/// Raised signs, which would otherwise become a part of the word that they follow.
const RAISED: [char; 12] = ['⁰', '¹', '²', '³', '⁴', '⁵', '⁶', '⁷', '⁸', '⁹', '™', '℠'];
/// A longer run is cut short. Nobody types one, and the stemmer's time is quadratic.
pub const MOST_CHARACTERS: usize = 40;

/// A run of letters and digits.
#[derive(Clone)]
pub struct Word<'a> {
    /// In lower case and in plain letters.
    pub text: String,
    /// Its bytes in the text.
    pub range: Range<usize>,
    /// What lies between it and the word before.
    pub before: &'a str,
    /// What lies between it and the next.
    pub gap: &'a str,
    /// Where in `text` its first capital was.
    pub capital_at: Option<usize>,
    pub is_raised: bool,
    /// See [`is_european`].
    pub is_european: bool,
}

impl Word<'_> {
    pub fn number(&self) -> Option<u32> {
        self.text.parse().ok()
    }

    pub fn is_capitalised(&self) -> bool {
        self.capital_at == Some(0)
    }

    pub fn is_letters(&self) -> bool {
        self.text.chars().all(char::is_alphabetic)
    }

    pub fn starts_line(&self) -> bool {
        self.range.start == self.before.len() || has_line_end(self.before)
    }

    pub fn ends_line(&self) -> bool {
        has_line_end(self.gap)
    }

    pub fn ends_page(&self) -> bool {
        self.gap.contains('\x0c')
    }
}

fn has_line_end(gap: &str) -> bool {
    gap.bytes().any(|byte| matches!(byte, b'\n' | b'\r' | b'\x0c'))
}

/// Spaces and joiners of no width, and the marks of a text's direction.
pub fn is_unseen(sign: char) -> bool {
    matches!(sign, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{61c}' | '\u{feff}')
}

/// Whether it is a digit, or a Latin, Greek or Cyrillic letter. In Thai and in Persian, an unseen sign parts two words.
pub fn is_european(letter: char) -> bool {
    letter.is_alphanumeric() && matches!(letter, ..'\u{530}' | '\u{1e00}'..'\u{2000}')
}

/// Without the unseen signs within its words. One stays between a small letter and a capital, which may begin another.
pub fn without_unseen(text: &str) -> Cow<'_, str> {
    if text.is_ascii() || !text.contains(is_unseen) {
        return text.into();
    }
    let (mut kept, takes_no_room) = (String::new(), |sign| is_unseen(sign) || sign == SOFT_HYPHEN);
    for (at, sign) in text.char_indices() {
        let is_within = |last: char| {
            let next = text[at..].chars().take(MOST_CHARACTERS).find(|&next| !takes_no_room(next));
            is_european(last)
                && next.is_some_and(|next| is_european(next) && !(last.is_lowercase() && next.is_uppercase()))
        };
        if !(takes_no_room(sign) && kept.ends_with(is_within)) {
            kept.push(sign);
        }
    }
    kept.into()
}

/// Chinese and Japanese have no spaces. So each of their letters counts as a word, and their words are found as phrases.
fn is_unspaced(letter: char) -> bool {
    matches!(letter, '\u{3040}'..='\u{30ff}' | '\u{3400}'..='\u{9fff}' | '\u{20000}'..='\u{3ffff}')
}

/// The words as they stand. A soft hyphen within a word is ignored.
pub fn split(text: &str) -> Vec<Word<'_>> {
    let (mut words, mut is_open, mut length) = (Vec::<Word>::new(), false, 0);
    let mut was_unspaced = false;
    for (at, written) in text.char_indices().filter(|&(_, written)| written != SOFT_HYPHEN) {
        let (end, is_raised) = (at + written.len_utf8(), !written.is_ascii() && RAISED.contains(&written));
        decompose_compatible(written, |character| {
            if !character.is_ascii() && is_combining_mark(character) {
                return words.last_mut().filter(|_| is_open).into_iter().for_each(|word| word.range.end = end);
            } else if !character.is_alphanumeric() || !character.is_ascii() && APOSTROPHES.contains(&character) {
                return is_open = false;
            }
            let is_alone = std::mem::replace(&mut was_unspaced, is_unspaced(character)) || was_unspaced;
            if is_alone || !(is_open && words.last().is_some_and(|word| word.is_raised == is_raised)) {
                let before = &text[words.last().map_or(0, |word| word.range.end.min(at))..at];
                words.last_mut().into_iter().for_each(|word| word.gap = before);
                words.push(Word {
                    text: String::new(),
                    range: at..end,
                    before,
                    gap: "",
                    capital_at: None,
                    is_raised,
                    is_european: is_european(character),
                });
                (is_open, length) = (true, 0);
            }
            let word = words.last_mut().expect("one is open");
            word.range.end = end;
            if length < MOST_CHARACTERS {
                word.capital_at = word.capital_at.or(character.is_uppercase().then_some(word.text.len()));
                for letter in plain_letters(character).take(MOST_CHARACTERS - length) {
                    word.text.extend(letter.to_lowercase());
                    length += 1;
                }
            }
        });
    }
    words.last_mut().into_iter().for_each(|word| word.gap = &text[word.range.end..]);
    words
}

/// Snowball's English stem. Words with digits or other alphabets stay as they are.
pub fn stem(word: &str) -> String {
    if word.bytes().all(|byte| byte.is_ascii_lowercase()) {
        Stemmer::create(Algorithm::English).stem(word).into()
    } else {
        word.into()
    }
}

/// Common words are indexed like any other, but they are the last to get one of a search's blocks. The keys of runs depend
/// on them, so a change is one of [`crate::FORMAT`].
pub fn is_common(word: &str) -> bool {
    static COMMON: LazyLock<HashSet<&str>> = LazyLock::new(|| include_str!("common.txt").split_whitespace().collect());
    COMMON.contains(word)
}
