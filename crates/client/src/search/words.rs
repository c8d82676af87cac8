//! The plain words of documents and of typed text, and numbers for the distinct ones.

use std::ops::Range;

use foldhash::HashMap;
pub use lanternfold_text::split_name as split;
use serde::{Deserialize, Serialize};

pub type WordId = u32;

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
