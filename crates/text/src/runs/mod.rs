//! Phrases. A shelf has one sorted set of [entries](Entry), each of a document and of four words that it has in a row.
//!
//! A key is a hash of the first two words, then a short one of the third, and then a shorter one of the fourth. So the
//! documents that have a run of two, three or four words are those of one range of keys. A key depends on nothing else, and
//! no entry is ever dropped for lack of room, so two shelves' sets can be merged without their texts.

mod chunks;
mod pages;

use std::ops::RangeInclusive;

pub use self::pages::{Fences, fullest_page, in_chunks, paginate, read, sweep};
use crate::hashes::{Term, mix};
use crate::words;

/// How many bits of a key follow those for two words, for three and for four.
const BITS_AFTER: [u32; 3] = [22, 6, 0];
/// Of the hash of two words. Above it is the key's class.
const PAIR_BITS: u32 = 25;
/// For each class, how many bits the third word and the fourth have. The class is how many of the first two are common, since
/// a text goes on from those in more ways. `journal/decisions/lists-of-runs.md` compares the choices.
const WIDTHS: [[u32; 2]; 4] = [[8, 4], [12, 6], [16, 6], [16, 0]];
const CLASS_OF_PARTIES: u64 = 3;

/// They are ordered by key, and then by document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub key: u64,
    /// Its number on its shelf.
    pub document: u64,
}

/// Up to four words in a row, while they are hashed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Run {
    hash: u64,
    /// Of a single word, 1 if it is common.
    key: u64,
    words: usize,
}

impl Run {
    pub const MOST_WORDS: usize = 4;

    pub fn of(word: &str) -> Self {
        Self { hash: Term::stem(word).0, key: words::is_common(word).into(), words: 1 }
    }

    /// A number, as that of a section.
    pub fn section(number: &str) -> Self {
        Self::of("§").and(Self::of(number))
    }

    /// A [sum](crate::sums) or a [pair of numbers](crate::sums::pair), by its key.
    pub fn sum(key: &str) -> Self {
        Self::of("¤").and(Self::of(key))
    }

    /// Stands for two words, in each document that never gives this [`Term::citation`] without parties. Each word of theirs
    /// follows it.
    pub fn parties(citation: Term) -> Self {
        Self { hash: citation.0, key: CLASS_OF_PARTIES, words: 1 }.and(Self::of(""))
    }

    pub fn and(self, word: Self) -> Self {
        let hash = self.hash.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29) ^ word.hash;
        let bits = |width: u32| u64::from(mix(hash as u32 ^ mix((hash >> 32) as u32))) >> (u32::BITS - width);
        let key = match self.words {
            1 => ((self.key + word.key) << PAIR_BITS | bits(PAIR_BITS)) << BITS_AFTER[0],
            words => self.key | bits(width(self.key, words - 1)) << BITS_AFTER[words - 1],
        };
        Self { hash, key, words: self.words + 1 }
    }

    pub fn words(self) -> usize {
        self.words
    }

    /// That of its entry, if the text ends with it or it is as long as can be.
    pub fn key(self) -> u64 {
        self.key
    }

    /// Those of all the runs that begin with it. It must have two words or more.
    pub fn keys(self) -> RangeInclusive<u64> {
        self.key..=self.key | ((1 << BITS_AFTER[self.words - 2]) - 1)
    }
}

/// How many bits the third word has at `level` 1, and the fourth at 2, in keys that begin like this one.
fn width(key: u64, level: usize) -> u32 {
    WIDTHS[(key >> (PAIR_BITS + BITS_AFTER[0])) as usize % WIDTHS.len()][level - 1]
}
