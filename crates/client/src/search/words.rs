//! Cuts names and typed text into the same plain words, and numbers the distinct ones.

use std::collections::HashMap;
use std::ops::Range;

pub type WordId = u32;

/// Calls `found` with each word: a run of lower-case ASCII letters, or a run of digits.
pub fn split(text: &str, mut found: impl FnMut(&str)) {
    let mut word = String::new();
    let mut finish = |word: &mut String| {
        match word.as_str() {
            "" => {}
            "vs" | "versus" => found("v"),
            other => found(other),
        }
        word.clear();
    };
    for character in deunicode::deunicode_with_tofu_cow(text, " ").chars() {
        match character {
            // O'Brien and Ass'n are one word each.
            '\'' => {}
            '&' => {
                finish(&mut word);
                word.push_str("and");
                finish(&mut word);
            }
            _ if character.is_ascii_alphanumeric() => {
                if word.ends_with(|last: char| last.is_ascii_digit() != character.is_ascii_digit()) {
                    finish(&mut word);
                }
                word.push(character.to_ascii_lowercase());
            }
            _ => finish(&mut word),
        }
    }
    finish(&mut word);
}

/// One bit for each character that occurs in a word.
pub fn characters(word: &str) -> u64 {
    word.bytes().fold(0, |set, byte| set | 1 << if byte.is_ascii_digit() { byte - b'0' } else { byte - b'a' + 10 })
}

/// Every distinct word seen so far. Words of deleted names stay: they match nothing and cost a few bytes.
#[derive(Default)]
pub struct Vocabulary {
    ids: HashMap<Box<str>, WordId>,
    text: String,
    places: Vec<Range<usize>>,
    characters: Vec<u64>,
}

impl Vocabulary {
    pub fn intern(&mut self, word: &str) -> WordId {
        self.id(word).unwrap_or_else(|| {
            let id = WordId::try_from(self.places.len()).expect("a catalog holds fewer than 2^32 distinct words");
            self.places.push(self.text.len()..self.text.len() + word.len());
            self.text.push_str(word);
            self.characters.push(characters(word));
            self.ids.insert(word.into(), id);
            id
        })
    }

    pub fn id(&self, word: &str) -> Option<WordId> {
        self.ids.get(word).copied()
    }

    pub fn word(&self, id: WordId) -> &str {
        &self.text[self.places[id as usize].clone()]
    }

    /// The [`characters`] of each word, in the order of their numbers.
    pub fn characters(&self) -> &[u64] {
        &self.characters
    }
}
