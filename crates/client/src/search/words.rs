//! Cuts documents and typed text into the same plain words, and numbers the distinct ones.

use std::borrow::Cow;
use std::ops::Range;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

pub type WordId = u32;

/// How an ordinal may end, and how it is kept: lawyers write both 2nd and 2d.
const ORDINALS: [(&str, &str); 5] = [("st", "st"), ("nd", "d"), ("rd", "d"), ("d", "d"), ("th", "th")];

/// Calls `found` with each word and the text that follows it. A word is a run of letters in lower-case ASCII, a number
/// without its leading zeros, or an ordinal such as `9th`.
pub fn split(text: &str, mut found: impl FnMut(&str, &str)) {
    // They would become letters.
    let text = if text.is_ascii() { Cow::Borrowed(text) } else { text.replace(['§', '¶'], " ").into() };
    let text = deunicode::deunicode_with_tofu_cow(&text, " ");
    let bytes = text.as_bytes();
    let end_of = |start: usize, is_in: fn(&u8) -> bool| start + bytes[start..].iter().take_while(|b| is_in(b)).count();
    let (mut at, mut word) = (0, String::with_capacity(32));
    while let Some(&first) = bytes.get(at) {
        let start = at;
        word.clear();
        if first.is_ascii_alphabetic() {
            // O'Brien and Ass'n are one word each.
            at = end_of(start, |byte| byte.is_ascii_alphabetic() || *byte == b'\'');
            word.extend(bytes[start..at].iter().filter(|&&b| b != b'\'').map(|b| char::from(b.to_ascii_lowercase())));
            found(if matches!(&*word, "vs" | "versus") { "v" } else { &word }, &text[at..]);
        } else if first.is_ascii_digit() {
            at = end_of(start, u8::is_ascii_digit);
            word.push_str(&text[end_of(start, |byte| *byte == b'0').min(at - 1)..at]);
            let letters = &text[at..end_of(at, u8::is_ascii_alphabetic)];
            if let Some((_, ending)) = ORDINALS.iter().find(|(written, _)| letters.eq_ignore_ascii_case(written)) {
                word.push_str(ending);
                at += letters.len();
            }
            found(&word, &text[at..]);
        } else {
            at += 1;
            if first == b'&' {
                found("and", &text[at..]);
            }
        }
    }
}

pub fn is_number(word: &str) -> bool {
    word.ends_with(|last: char| last.is_ascii_digit())
}

/// Words that no text has, which the index puts between a document's own.
pub mod marker {
    use lanternfold_text::Citation;

    /// Ends a field, so that no phrase runs on into the next.
    pub const END: &str = "#";
    pub const DOCKET: &str = "#-";
    pub const YEAR: &str = "#@";
    /// Stands for the office of a docket number that has none.
    pub const NO_OFFICE: &str = "#:";
    /// The document has a citation whose form is not understood.
    pub const UNREAD: &str = "#?";

    /// One word for all spellings of a reporter.
    pub fn reporter(citation: &Citation) -> String {
        [END, &citation.volume.reporter].concat()
    }

    /// Stands for the reporter in `575 U.S. ___`, which contradicts no page.
    pub fn unprinted(citation: &Citation) -> String {
        reporter(citation) + "_"
    }
}

/// One bit for each letter of a word. A word that begins with anything else has none.
pub fn letters(word: &str) -> u32 {
    word.bytes().take_while(u8::is_ascii_lowercase).fold(0, |set, letter| set | 1 << (letter - b'a'))
}

/// Every distinct word of some documents.
#[derive(Default, Serialize, Deserialize)]
pub struct Vocabulary {
    ids: HashMap<Box<str>, WordId>,
    text: String,
    ends: Vec<usize>,
    letters: Vec<u32>,
}

impl Vocabulary {
    pub fn intern(&mut self, word: &str) -> WordId {
        self.id(word).unwrap_or_else(|| {
            let id = WordId::try_from(self.ends.len()).expect("a catalog holds fewer than 2^32 distinct words");
            self.text.push_str(word);
            self.ends.push(self.text.len());
            self.letters.push(letters(word));
            self.ids.insert(word.into(), id);
            id
        })
    }

    pub fn id(&self, word: &str) -> Option<WordId> {
        self.ids.get(word).copied()
    }

    pub fn word(&self, id: WordId) -> &str {
        &self.text[span(&self.ends, id as usize)]
    }

    /// The [`letters`] of each word, in the order of their numbers.
    pub fn letters(&self) -> &[u32] {
        &self.letters
    }
}

/// Where item `at` lies among items that were put end to end.
pub fn span(ends: &[usize], at: usize) -> Range<usize> {
    at.checked_sub(1).map_or(0, |before| ends[before])..ends[at]
}
