//! What the index keeps of one document.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::cases::{self, Mention};
use crate::citations::Volume;
use crate::hashes::{self, Term};
use crate::words::{self, Word};

/// A PDF with fewer is taken for a scan, which may still have a stamp on each page.
const LEAST_WORDS_A_PAGE: usize = 30;
/// A small PDF can draw a great many words. So that it adds no more to the index than a plain text could, a file has room
/// for one word to each of its bytes, and a different one to every four. The smallest have room for this many.
const LEAST_ROOM_FOR_WORDS: usize = 500_000;
const LEAST_ROOM_FOR_STEMS: usize = 50_000;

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
    /// It has no words, too few for its pages, a scanned page, or more than there is room for. Searches say so.
    pub lacks_text: bool,
    /// As in `Cite as: 566 U. S. ____`.
    pub(crate) volume: Option<Volume>,
}

impl Text {
    /// Of a plain text.
    pub fn new(text: &str) -> Self {
        Self::of_file(text, None, 0, text.len())
    }

    /// Of a plain text whose encoding is in doubt. The words of both are found, and those of the likelier are counted.
    pub fn of_either(likelier: &str, other: &str) -> Self {
        Self::of_file(likelier, Some(other), 0, likelier.len().max(other.len()))
    }

    /// Of the pages of a PDF that has so many bytes. One page that is a picture with few words makes it a scan in part.
    pub fn of_pdf(pages: &[String], are_pictures: &[bool], bytes: usize) -> Self {
        let mut text = Self::of_file(&pages.join("\x0c"), None, pages.len(), bytes);
        // Numbers do not count, since the stamps that courts put on a page are full of them.
        let words_on = |page| words::split(page).iter().filter(|word| word.number().is_none()).count();
        let is_scan = |(page, &is_picture)| is_picture && words_on(page) < LEAST_WORDS_A_PAGE;
        text.extent.lacks_text |= pages.iter().map(String::as_str).zip(are_pictures).any(is_scan);
        text
    }

    fn of_file(text: &str, other: Option<&str>, pages: usize, bytes: usize) -> Self {
        let (most_words, most_stems) = (LEAST_ROOM_FOR_WORDS.max(bytes), LEAST_ROOM_FOR_STEMS.max(bytes / 4));
        let mut words = words::of_document(text);
        let has_too_many = words.len() > most_words;
        words.truncate(most_words);
        let (volume, mut mentions) = cases::read(&words);
        let unmarked = words::without_raised_marks(text).filter(|words| words.len() <= most_words);
        cases::add_guesses(&mut mentions, &words, unmarked.as_deref());
        let with_blanks = words.clone();
        words.retain(|word| !word.is_blank());

        // Only the likeliest reading is counted. The others add what it lacks, so that no phrase is missed.
        let mut terms = Terms { most_stems, ..Terms::default() };
        terms.add(&words, 1);
        for mut seam in words::seams(&with_blanks, words::SEAM_WORDS) {
            seam.retain(|word| !word.is_blank());
            terms.add(&seam, 0);
        }
        let all_readings = |text| std::iter::once(words::of_document(text)).chain(words::other_readings(text));
        for mut reading in words::other_readings(text).chain(other.into_iter().flat_map(all_readings)) {
            terms.is_cut |= reading.len() > most_words;
            reading.truncate(most_words);
            reading.retain(|word| !word.is_blank());
            terms.add(&reading, 0);
        }
        let counts = terms.counts.into_iter().sorted_unstable();
        let stems = counts.flat_map(|(term, count)| (term.0 << 16 | count.clamp(1, 0xffff)).to_le_bytes()).collect();
        let pairs: Bytes = terms.pairs.into_iter().sorted_unstable().flat_map(u32::to_le_bytes).collect();

        let is_cut = has_too_many || terms.is_cut;
        let lacks_text = is_cut || words.is_empty() || words.len() < pages * LEAST_WORDS_A_PAGE;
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

/// The stems and pairs of a document's readings so far.
#[derive(Default)]
struct Terms {
    most_stems: usize,
    is_cut: bool,
    stem_of: HashMap<String, String>,
    counts: HashMap<Term, u64>,
    pairs: HashSet<u32>,
}

impl Terms {
    fn add(&mut self, words: &[Word], weight: u64) {
        for word in words {
            if self.stem_of.len() < self.most_stems && !self.stem_of.contains_key(&word.text) {
                self.stem_of.insert(word.text.clone(), words::stem(&word.text));
            }
        }
        let stemmed =
            words.iter().filter_map(|word| Some((&*word.text, &**self.stem_of.get(&word.text)?))).collect_vec();
        self.is_cut |= stemmed.len() < words.len();
        for (_, stem) in &stemmed {
            *self.counts.entry(Term::stem(stem)).or_default() += weight;
        }
        let uncommon = stemmed.iter().positions(|(word, _)| !words::is_common(word));
        let pairs = uncommon.tuple_windows().map(|(from, to)| hashes::pair(stemmed[from..=to].iter().map(|it| it.1)));
        self.pairs.extend(pairs);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn different_words(count: usize) -> String {
        (0..count).map(|number| format!("w{number} ")).collect()
    }

    #[test]
    fn a_word_at_the_end_of_a_very_long_text_is_indexed() {
        for start in ["court ".repeat(LEAST_ROOM_FOR_WORDS), different_words(LEAST_ROOM_FOR_STEMS)] {
            let whole = start + "estoppel";
            for text in [Text::new(&whole), Text::of_pdf(std::slice::from_ref(&whole), &[], whole.len() * 2 / 3)] {
                assert!(text.stems().any(|(term, _)| term == Term::stem("estoppel")), "the last word is not indexed");
                assert!(!text.extent().lacks_text);
            }
        }
    }

    #[test]
    fn a_small_pdf_with_more_words_than_it_has_room_for_is_cut_and_marked() {
        for page in ["court ".repeat(LEAST_ROOM_FOR_WORDS), different_words(LEAST_ROOM_FOR_STEMS)] {
            assert!(!Text::of_pdf(std::slice::from_ref(&page), &[], 1000).extent().lacks_text);
            let cut = Text::of_pdf(&[page, "estoppel".into()], &[], 1000);
            assert!(cut.stems().all(|(term, _)| term != Term::stem("estoppel")) && cut.extent().lacks_text);
        }
    }
}
