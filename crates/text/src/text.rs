//! What the index keeps of one document.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::citations::Volume;
use crate::decoding::decode;
use crate::garbled::is_garbled;
use crate::hashes::{self, Term};
use crate::mentions::{self, Mention};
use crate::readings::{Reading, Readings};
use crate::runs::{self, Entry, Run};
use crate::{statutes, sums, words};

/// A PDF with fewer is taken for a scan, which may still have a stamp on each page.
const LEAST_WORDS_A_PAGE: usize = 30;
/// A small PDF can draw a great many words. So that it adds no more to the index than a plain text could, a file has room
/// for one word to each of its bytes, and a different one to every four. The smallest have room for this many.
const LEAST_ROOM_FOR_WORDS: usize = 500_000;
const LEAST_ROOM_FOR_STEMS: usize = 50_000;
/// No file has room for more different words, runs and citations. That bounds the memory which it takes.
const MOST_STEMS: usize = 2_000_000;
const MOST_RUNS: usize = 17_000_000;
const MOST_MENTIONS: usize = 500_000;
/// Reading takes over a hundred bytes for each of a text's, so it goes piece by piece. Each is read with a margin on both
/// sides, which is several pages long, for the phrases and citations that cross its ends.
const PIECE_BYTES: usize = 1 << 20;
const MARGIN_BYTES: usize = 32 << 10;
/// So many ways on from one word are tried. Only a text that was made for it has more.
const MOST_STEPS: usize = 400;

/// A document's stems, runs of words and citations.
#[derive(Serialize, Deserialize)]
pub struct Text {
    extent: Extent,
    /// For each stem 8 bytes: its term, above 16 bits for how often it occurs.
    stems: Bytes,
    /// As the chunks of a shelf that has no other document.
    runs: Vec<Bytes>,
    pub(crate) mentions: Vec<Mention>,
}

/// What must be known of every document before an index can be begun.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Extent {
    /// Its length in words.
    pub words: u32,
    /// How many different runs of four words it has.
    pub runs: u32,
    /// It has no words, too few for its pages, a scanned or garbled page, or more than there is room for. Searches say so.
    pub lacks_text: bool,
    /// As in `Cite as: 566 U. S. ____`.
    pub(crate) volume: Option<Volume>,
    /// The same for two copies of one text.
    pub(crate) print: u32,
}

impl Text {
    /// Of a plain text.
    pub fn new(text: &str) -> Self {
        Self::of_file(text, 0, text.len())
    }

    /// Of a file that is no PDF. It lacks text if it has none, or if some of its letters came out garbled.
    pub fn of_bytes(file: &[u8]) -> Self {
        let Some(decoded) = decode(file) else { return Self::new("") };
        let mut text = Self::new(&decoded.text);
        text.extent.lacks_text |= decoded.garbled_word().is_some();
        text
    }

    /// Of the pages of a PDF that has so many bytes. One page that is a scan, or nonsense, means that it lacks text.
    pub fn of_pdf(pages: &[String], are_scans: &[bool], bytes: usize) -> Self {
        let mut text = Self::of_file(&pages.join("\x0c"), pages.len(), bytes);
        text.extent.lacks_text |= are_scans.contains(&true) || pages.iter().any(|page| is_garbled(page));
        text
    }

    /// Of what was extracted from a file that has so many bytes and no pages, such as Word's.
    pub fn of_extract(text: &str, is_partial: bool, bytes: usize) -> Self {
        let mut text = Self::of_file(text, 0, bytes);
        text.extent.lacks_text |= is_partial;
        text
    }

    /// The same, marked as read from pictures by a machine, which may have misread it.
    pub fn machine_read(self) -> Self {
        let stems = self.stems().map(|(term, count)| term.0 << 16 | u64::from(count));
        let stems = stems.merge([Term::machine_read().0 << 16 | 1]).dedup_by(|one, other| one >> 16 == other >> 16);
        Self { stems: stems.flat_map(u64::to_le_bytes).collect(), ..self }
    }

    /// See [`Self::machine_read`].
    pub fn is_machine_read(&self) -> bool {
        self.stems().map(|(term, _)| term).contains(&Term::machine_read())
    }

    fn of_file(text: &str, pages: usize, bytes: usize) -> Self {
        let (most_words, most_stems) = (LEAST_ROOM_FOR_WORDS.max(bytes), LEAST_ROOM_FOR_STEMS.max(bytes / 4));
        let (most_stems, most_runs) = (most_stems.min(MOST_STEMS), MOST_RUNS.min(most_words));
        let mut terms = Terms { words_left: most_words, most_stems, most_runs, ..Terms::default() };
        for start in (0..text.len()).step_by(PIECE_BYTES) {
            let ends = [start.saturating_sub(MARGIN_BYTES), start + PIECE_BYTES + MARGIN_BYTES];
            let [from, to] = ends.map(|end| text.floor_char_boundary(end));
            terms.add(&text[from..to], start - from..start - from + PIECE_BYTES);
        }
        let Terms { words, volume, mentions, .. } = terms;
        let counts = terms.counts.into_iter().sorted_unstable();
        let stems: Bytes =
            counts.flat_map(|(term, count)| (term.0 << 16 | count.clamp(1, 0xffff)).to_le_bytes()).collect();
        let count = terms.runs.len() as u32;
        let entries = terms.runs.into_iter().sorted_unstable().map(|key| Entry { key, document: 0 });
        let runs = runs::in_chunks(entries).map(Bytes::from).collect();

        let lacks_text = terms.is_cut || words == 0 || words < pages * LEAST_WORDS_A_PAGE;
        let print = hashes::print(&stems);
        let extent = Extent { words: words as u32, runs: count, lacks_text, volume, print };
        Self { extent, stems, runs, mentions }
    }

    /// See [`Extent`].
    pub fn extent(&self) -> &Extent {
        &self.extent
    }

    pub(crate) fn stems(&self) -> impl Iterator<Item = (Term, u32)> {
        let packed = self.stems.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes));
        packed.map(|packed| (Term(packed >> 16), packed as u16 as u32))
    }

    pub(crate) fn runs(&self) -> impl Iterator<Item = u64> {
        self.runs.iter().flat_map(|chunk| runs::read(chunk, 0..=u64::MAX)).map(|entry| entry.key)
    }
}

/// The stems and runs of a document's readings.
#[derive(Default)]
struct Terms {
    words_left: usize,
    most_stems: usize,
    most_runs: usize,
    is_cut: bool,
    /// Those of the likeliest reading.
    words: usize,
    volume: Option<Volume>,
    mentions: Vec<Mention>,
    stems: HashMap<String, Rc<str>>,
    counts: HashMap<Term, u64>,
    runs: HashSet<u64>,
}

/// A reading, as the index needs it.
struct Stemmed {
    stem: Rc<str>,
    word: Run,
    /// The places that may follow it.
    after: Vec<usize>,
}

impl Terms {
    /// Adds what begins `within` these bytes of a text.
    fn add(&mut self, text: &str, within: Range<usize>) {
        let mut words = words::split(text);
        let [first, end] = [within.start, within.end].map(|at| words.partition_point(|word| word.range.start < at));
        let own = first..end.min(first + self.words_left);
        self.words_left -= own.len();
        let text = if own.end < end { &text[..words.split_off(own.end)[0].range.start] } else { text };
        self.is_cut |= own.end < end;
        let readings = Readings::new(&words);

        let mut stem = |word: &str| {
            if !self.stems.contains_key(word) && self.stems.len() < self.most_stems {
                self.stems.insert(word.into(), words::stem(word).into());
            }
            self.is_cut |= !self.stems.contains_key(word);
            self.stems.get(word).cloned()
        };
        // Only the likeliest reading is counted. The others add what it lacks, so that no phrase is missed.
        for (_, reading) in readings.likeliest().filter(|(at, _)| own.contains(at)) {
            stem(&reading.text).into_iter().for_each(|stem| *self.counts.entry(Term::stem(&stem)).or_default() += 1);
            self.words += 1;
        }
        let mut stemmed = |Reading { text, last }| {
            Some(Stemmed { stem: stem(&text)?, word: Run::of(&text), after: readings.after(last) })
        };
        let at = |at| if at >= first && readings.may_begin(at) { readings.at(at) } else { Vec::new() };
        let graph =
            (0..words.len()).map(|place| at(place).into_iter().filter_map(&mut stemmed).collect_vec()).collect_vec();
        for first in graph[own.clone()].iter().flatten() {
            self.counts.entry(Term::stem(&first.stem)).or_default();
            self.add_runs(&graph, first);
        }
        let sections = statutes::sections(&words, |at| readings.after(at));
        for at in sections.into_iter().filter(|at| own.contains(at) && !graph[*at].is_empty()) {
            *self.counts.entry(Term::section(&words[at].text)).or_default() += 1;
            self.runs.insert(Run::section(&words[at].text).key());
        }
        let sums = sums::all(&words).filter(|sum| own.contains(&sum.first) && !graph[sum.first].is_empty());
        for key in sums.flat_map(|sum| sum.other_key.into_iter().chain([sum.key])) {
            self.is_cut |= self.counts.len() >= 2 * self.most_stems;
            if self.counts.len() < 2 * self.most_stems {
                *self.counts.entry(Term::sum(&key)).or_default() += 1;
                self.runs.insert(Run::sum(&key).key());
            }
        }
        let pairs = own.clone().filter_map(|at| sums::pair(&words[at], words.get(at + 1)?));
        self.runs.extend(pairs.take(self.most_runs.saturating_sub(self.runs.len())).map(|key| Run::sum(&key).key()));
        let (volume, mentions) = mentions::read(text, &within, &words, readings.seams());
        self.volume = self.volume.take().or(volume);
        self.mentions.extend(mentions);
        self.is_cut |= self.mentions.len() > MOST_MENTIONS;
        self.mentions.truncate(MOST_MENTIONS);
    }

    /// Those that begin with `first`. One that a longer one begins with needs no key of its own.
    fn add_runs(&mut self, graph: &[Vec<Stemmed>], first: &Stemmed) {
        let (mut paths, mut steps) = (VecDeque::from([(first.word, first)]), 0);
        while let Some((run, last)) = paths.pop_front() {
            let (before, room) = (steps, if run.words() < Run::MOST_WORDS { MOST_STEPS - steps } else { 0 });
            for next in last.after.iter().flat_map(|&at| &graph[at]).take(room) {
                steps += 1;
                paths.push_back((run.and(next.word), next));
            }
            if steps == before && run.words() > 1 {
                if self.runs.len() >= self.most_runs {
                    return self.is_cut = true;
                }
                self.runs.insert(run.key());
            }
        }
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
    fn a_text_comes_to_the_same_wherever_a_piece_ends() {
        let passage = "Peña ob-\ntained § 1983. See Orr v. Lunt, 12\n\x0c2\nF.3d 4, 5 U.S. 6 (1990).";
        let whole = Text::new(&format!("{}{passage}", " ".repeat(9)));
        assert!(whole.mentions.len() > 1);
        let all = |text: &Text| {
            let mentions = text.mentions.iter().map(crate::header::encode).sorted().collect_vec();
            (text.extent.words, text.stems.clone(), text.runs.clone(), mentions)
        };
        for before in 0..=passage.len() {
            assert_eq!(all(&Text::new(&(" ".repeat(PIECE_BYTES - before) + passage))), all(&whole), "at {before}");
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
