//! Finds a phrase in one text, as a search of the index would.

use std::ops::Range;

use foldhash::{HashMap, HashSet};

use crate::readings::Readings;
use crate::words::{self, Word};

/// What is typed beyond so many words is ignored.
const MOST_WORDS: usize = 100;

/// Each place where `text` has the words of `phrase` in a row, by their stems, in order and without overlaps. Pages are
/// parted by form feeds. A match is one range of bytes, or several if marks, footnotes or running heads come between.
pub fn find_phrase(text: &str, phrase: &str) -> Vec<Vec<Range<usize>>> {
    let typed = words::split(phrase);
    let typed_readings = Readings::new(&typed);
    let wanted = typed_readings.likeliest().filter(|(at, _)| !typed[*at].is_raised).take(MOST_WORDS);
    let stems: Vec<String> = wanted.map(|(_, reading)| words::stem(&reading.text)).collect();
    let words = words::split(text);
    let (stem_of, dead_ends) = Default::default();
    let mut walk = Walk { words: &words, readings: Readings::new(&words), stems: &stems, stem_of, dead_ends };

    let (mut found, mut at) = (Vec::new(), 0);
    while at < words.len() && !stems.is_empty() {
        let mut path = Vec::new();
        if walk.readings.may_begin(at) && walk.matches(0, at, &mut path) {
            at = path[0];
            let runs = path.chunk_by(|later, earlier| *later == earlier + 1).rev();
            found.push(runs.map(|run| words[run[run.len() - 1]].range.start..words[run[0]].range.end).collect());
        }
        at += 1;
    }
    found
}

struct Walk<'a> {
    words: &'a [Word<'a>],
    readings: Readings<'a>,
    stems: &'a [String],
    stem_of: HashMap<String, String>,
    /// Which of the phrase's words, at which place, has been tried in vain.
    dead_ends: HashSet<(usize, usize)>,
}

impl Walk<'_> {
    /// Whether the phrase from its word `from` on stands at this place. If so, adds the places of its pieces, last first.
    fn matches(&mut self, from: usize, at: usize, path: &mut Vec<usize>) -> bool {
        // Stemming keeps the first letter, and only a mark can come before that.
        let first = self.words[at].text.as_bytes()[0];
        if first != self.stems[from].as_bytes()[0] && !first.is_ascii_digit() || self.dead_ends.contains(&(from, at)) {
            return false;
        }
        for reading in self.readings.at(at) {
            let stem = self.stem_of.entry(reading.text.into_owned()).or_insert_with_key(|word| words::stem(word));
            let is_last = from + 1 == self.stems.len();
            if *stem == self.stems[from]
                && (is_last
                    || self.readings.after(reading.last).into_iter().any(|next| self.matches(from + 1, next, path)))
            {
                // What lies between the two halves of a broken word is no part of it.
                let is_broken = self.words[at].ends_line() && self.readings.after(at).contains(&reading.last);
                path.extend((at..=reading.last).rev().filter(|piece| !is_broken || [at, reading.last].contains(piece)));
                return true;
            }
        }
        self.dead_ends.extend((from > 0).then_some((from, at)));
        false
    }
}
