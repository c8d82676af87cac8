//! Search over a library's names that forgives word order, punctuation, accents and small typos.
//!
//! It does no I/O, so what a reader types cannot leave their machine through it. A search compares each typed term
//! with every distinct word once, then makes one pass over the names as lists of word numbers.
//!
//! ```
//! let index = lanternfold_client::search::Index::new(["Ashcroft-v-Iqbal_No-07-1015.txt", "Bell-v-Kelly_No-07-1223.txt"]);
//! assert_eq!(index.search("iqbal vs. ashcorft", 10).hits[0].name, "Ashcroft-v-Iqbal_No-07-1015.txt");
//! ```

mod terms;
#[cfg(test)]
mod tests;
mod typos;
mod words;

use std::collections::BinaryHeap;
use std::ops::Range;

use terms::Terms;
use words::{Vocabulary, WordId};

/// The names of one snapshot, ready to be searched.
#[derive(Default)]
pub struct Index {
    vocabulary: Vocabulary,
    names: Names,
}

/// What a search found.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Found<'index> {
    /// The best names, best first. Equally good ones keep the order they were given in.
    pub hits: Vec<Hit<'index>>,
    /// How many names matched, shown or not.
    pub total: usize,
    /// No name held every term, so these lack one.
    pub partial: bool,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hit<'index> {
    /// Its place among the names as they were given, from 0.
    pub position: usize,
    pub name: &'index str,
}

impl Index {
    pub fn new(names: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        let mut index = Self::default();
        index.update(names);
        index
    }

    /// Replaces the names. If they come in ascending order, as a catalog's do, only new ones are cut into words.
    pub fn update(&mut self, names: impl IntoIterator<Item = impl AsRef<str>>) {
        let before = std::mem::take(&mut self.names);
        let mut known = (0..before.places.len()).map(|position| before.name(position)).zip(before.words()).peekable();
        for name in names {
            let (name, words_before) = (name.as_ref(), self.names.words.len());
            while known.next_if(|(old, _)| *old < name).is_some() {}
            match known.next_if(|(old, _)| *old == name) {
                Some((_, words)) => self.names.words.extend_from_slice(words),
                None => words::split(name, |word| self.names.words.push(self.vocabulary.intern(word))),
            }
            self.names.word_counts.push((self.names.words.len() - words_before) as u32);
            self.names.places.push(self.names.text.len()..self.names.text.len() + name.len());
            self.names.text.push_str(name);
        }
    }

    /// The best `limit` names for what was typed. If that holds no word, every name matches.
    pub fn search(&self, typed: &str, limit: usize) -> Found<'_> {
        let terms = Terms::new(typed, &self.vocabulary);
        let found = self.best(&terms, 0, limit);
        // One wrong word among several should not hide a case, but one right word of two says too little.
        if found.total == 0 && terms.count() >= 3 { self.best(&terms, 1, limit) } else { found }
    }

    fn best(&self, terms: &Terms, may_lack: u32, limit: usize) -> Found<'_> {
        let mut worst_first = BinaryHeap::new();
        let (mut total, mut to_beat) = (0, u32::MAX);
        for (position, words) in self.names.words().enumerate() {
            let Some(cost) = terms.cost(words, may_lack, to_beat) else { continue };
            total += 1;
            if cost < to_beat {
                worst_first.push((cost, position));
                if worst_first.len() > limit {
                    to_beat = worst_first.pop().map_or(0, |(cost, _)| cost);
                }
            }
        }
        let hit = |(_, position)| Hit { position, name: self.names.name(position) };
        let hits = worst_first.into_sorted_vec().into_iter().map(hit).collect();
        Found { hits, total, partial: may_lack > 0 && total > 0 }
    }
}

/// Every name and its words, end to end, so that a search reads memory in order.
#[derive(Default)]
struct Names {
    text: String,
    places: Vec<Range<usize>>,
    words: Vec<WordId>,
    word_counts: Vec<u32>,
}

impl Names {
    fn name(&self, position: usize) -> &str {
        &self.text[self.places[position].clone()]
    }

    fn words(&self) -> impl Iterator<Item = &[WordId]> {
        self.word_counts.iter().scan(&self.words[..], |rest, &count| rest.split_off(..count as usize))
    }
}
