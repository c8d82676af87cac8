//! What the index keeps of one document.

use bytes::Bytes;
use foldhash::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::cases::{self, Mention};
use crate::citations::Volume;
use crate::hashes::{self, Term};
use crate::words;

/// A PDF with fewer is taken for a scan, which may still have a stamp on each page.
const LEAST_WORDS_A_PAGE: usize = 30;
/// Several times what the longest opinion has. They bound what one hostile document adds to the index.
const MOST_WORDS: usize = 500_000;
const MOST_STEMS: usize = 50_000;

/// A document's stems, pairs of stems and citations.
#[derive(Serialize, Deserialize)]
pub struct Text {
    extent: Extent,
    /// For each stem 8 bytes: its term, above 16 bits for how often it occurs.
    stems: Bytes,
    /// 4 bytes each.
    pairs: Bytes,
    pub(crate) mentions: Vec<Mention>,
}

/// What must be known of every document before an index can be begun.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Extent {
    /// Its length in words.
    pub words: u32,
    /// How many different pairs of neighbouring stems it has.
    pub pairs: u32,
    /// It has no words, or too few for its pages.
    pub lacks_text: bool,
    /// As in `Cite as: 566 U. S. ____`.
    pub(crate) volume: Option<Volume>,
}

impl Text {
    /// `pages` is the number of a PDF's pages, and otherwise 0.
    pub fn new(text: &str, pages: usize) -> Self {
        let mut words = words::of_document(text);
        words.truncate(MOST_WORDS);
        let (volume, mentions) = cases::read(&words);
        words.retain(|word| !word.is_blank());

        let mut stem_of = HashMap::default();
        for word in &words {
            if stem_of.len() < MOST_STEMS {
                stem_of.entry(&*word.text).or_insert_with(|| words::stem(&word.text));
            }
        }
        let stemmed = words.iter().filter_map(|word| Some((&*word.text, &**stem_of.get(&*word.text)?))).collect_vec();
        let terms = stemmed.iter().map(|(_, stem)| Term::stem(stem)).sorted_unstable().dedup_with_count();
        let stems = terms.flat_map(|(count, term)| (term.0 << 16 | count.min(0xffff) as u64).to_le_bytes()).collect();

        let uncommon = stemmed.iter().positions(|(word, _)| !words::is_common(word));
        let pairs = uncommon.tuple_windows().map(|(from, to)| hashes::pair(stemmed[from..=to].iter().map(|it| it.1)));
        let pairs: Bytes = pairs.sorted_unstable().dedup().flat_map(u32::to_le_bytes).collect();

        let lacks_text = words.is_empty() || words.len() < pages * LEAST_WORDS_A_PAGE;
        let extent = Extent { words: words.len() as u32, pairs: pairs.len() as u32 / 4, lacks_text, volume };
        Self { extent, stems, pairs, mentions }
    }

    /// See [`Extent`].
    pub fn extent(&self) -> &Extent {
        &self.extent
    }

    pub(crate) fn stems(&self) -> impl Iterator<Item = (Term, u32)> {
        let packed = self.stems.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes));
        packed.map(|packed| (Term(packed >> 16), packed as u16 as u32))
    }

    /// Its pairs in ascending order, from the first that is not too low.
    pub(crate) fn pairs_from(&self, is_too_low: impl Fn(u32) -> bool) -> impl Iterator<Item = u32> {
        let pairs = self.pairs.as_chunks().0;
        let from = pairs.partition_point(|&bytes| is_too_low(u32::from_le_bytes(bytes)));
        pairs[from..].iter().map(|&bytes| u32::from_le_bytes(bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the last word is not indexed")]
    fn known_bug_21_a_word_at_the_end_of_a_very_long_text_is_indexed() {
        let text = Text::new(&("court ".repeat(MOST_WORDS) + "estoppel"), 0);
        assert_eq!(text.stems().count(), 2, "the last word is not indexed");
    }
}
