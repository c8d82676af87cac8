//! Documents and courts as word numbers, end to end, so that a search reads memory in order.

use foldhash::HashMap;
use lanternfold_text::{Cited, find_dockets, find_typed_citations};
use serde::{Deserialize, Serialize};

use super::references::{words_of_citation, words_of_docket};
use super::words::{self, Vocabulary, WordId, is_number, marker};
use crate::Listed;

#[derive(Default, Serialize, Deserialize)]
pub struct Texts {
    pub vocabulary: Vocabulary,
    words: Vec<WordId>,
    ends: Vec<usize>,
    /// By what stands between a volume and a page, the reporter's marker, if that is all that such a citation comes to.
    reporters: HashMap<String, Option<WordId>>,
}

impl Texts {
    /// Returns how many words its title has, or without one its name.
    pub fn push_document(&mut self, Listed { name, details, .. }: Listed, year: Option<u16>) -> usize {
        let title_words = details.title().map(|title| self.push_text(title));
        let name_words = self.push_text(name);
        if let Some(docket) = details.docket() {
            self.push(marker::DOCKET);
            self.push_text(docket);
        } else if self.has_two_numbers_in_a_row(name_words) {
            // A name such as `Bell-v-Kelly_No-07-1223.txt` tells its docket number too.
            self.push_field([marker::DOCKET]);
        }
        for field in [details.title(), Some(name), details.docket()].into_iter().flatten().chain(details.custom()) {
            self.push_citations(&find_typed_citations(field));
            for words in find_dockets(field).iter().map(words_of_docket) {
                self.push_field(&words);
                // People leave the kind of case out: `22-8841`.
                self.push_field(words.iter().filter(|word| !word.starts_with(marker::DOCKET)));
            }
        }
        for citation in details.citations() {
            if self.push_plain_citation(citation).is_some() {
                continue;
            }
            let found = find_typed_citations(citation);
            self.push_citations(&found);
            if found.is_empty() {
                self.push(marker::UNREAD);
            }
            if found.is_empty() || !found.iter().flat_map(Cited::citations).all(|half| half.is_known()) {
                self.push_text(citation);
            }
        }
        details.custom().for_each(|field| _ = self.push_text(field));
        if let Some(year) = year {
            self.push(marker::YEAR);
            self.push(&year.to_string());
        }
        self.finish();
        title_words.unwrap_or(name_words)
    }

    /// Most citations differ from another only in their numbers, so the parser is asked once for each spelling of a reporter.
    fn push_plain_citation(&mut self, citation: &str) -> Option<()> {
        let ((volume, rest), (_, page)) = (citation.split_once(' ')?, citation.rsplit_once(' ')?);
        let between = rest.strip_suffix(page)?;
        let is_plain = |number: &str| number.len() <= 4 && number.bytes().all(|byte| byte.is_ascii_digit());
        [volume, page].iter().all(|number| is_plain(number) && *number >= "1").then_some(())?;
        if !self.reporters.contains_key(between) {
            let sample = format!("1 {between}1");
            let found = find_typed_citations(&sample);
            let whole = found.first().filter(|it| it.range == (0..sample.len()) && it.other_half.is_none());
            let known =
                whole.and_then(|whole| whole.citation.as_ref()).filter(|it| it.is_known() && it.page == Some(1));
            self.reporters.insert(between.into(), known.map(|known| self.vocabulary.intern(&marker::reporter(known))));
        }
        let reporter = self.reporters[between]?;
        self.push(volume);
        self.words.push(reporter);
        self.push_field([page]);
        Some(())
    }

    fn push_citations(&mut self, found: &[Cited]) {
        found.iter().flat_map(words_of_citation).for_each(|words| self.push_field(words));
    }

    /// Adds the words of one field and its end, and returns how many words there were.
    pub fn push_text(&mut self, text: &str) -> usize {
        let start = self.words.len();
        words::split(text, |word, _| self.push(word));
        self.push(marker::END);
        self.words.len() - 1 - start
    }

    fn push_field(&mut self, words: impl IntoIterator<Item = impl AsRef<str>>) {
        words.into_iter().for_each(|word| self.push(word.as_ref()));
        self.push(marker::END);
    }

    fn has_two_numbers_in_a_row(&self, last_words: usize) -> bool {
        let field = &self.words[self.words.len() - 1 - last_words..];
        field.array_windows().any(|pair: &[_; 2]| pair.iter().all(|&word| is_number(self.vocabulary.word(word))))
    }

    fn push(&mut self, word: &str) {
        self.words.push(self.vocabulary.intern(word));
    }

    /// Ends a text, and returns its number.
    pub fn finish(&mut self) -> u32 {
        self.ends.push(self.words.len());
        self.ends.len() as u32 - 1
    }

    pub fn iter(&self) -> impl Iterator<Item = &[WordId]> {
        self.ends.iter().scan(0, |start, &end| Some(&self.words[std::mem::replace(start, end)..end]))
    }
}
