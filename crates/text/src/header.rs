//! The public part of an index, which every reader is sent.

use serde::{Deserialize, Serialize};

use crate::FORMAT;
use crate::hashes::Term;

/// Says which block holds what.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Header {
    /// The snapshot whose documents it indexes.
    pub snapshot: u64,
    /// A hash of all their names, bytes and details, by which any indexer can tell whether it is up to date.
    pub contents: [u8; 8],
    /// How many of them have words, which BM25 needs.
    pub with_words: u32,
    /// How many of them lack text.
    pub without_text: u32,
    /// The main part, and then perhaps the recent one.
    pub parts: Vec<Part>,
    /// The serials of the main part's documents that have since been changed or deleted, ascending.
    pub outdated: Vec<u64>,
}

/// A run of blocks: first those with lists, and then those with pairs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Part {
    /// None of its documents has a higher one.
    pub(crate) last_serial: u64,
    /// For each block of lists but the first, how many cells after the start of the block before it begins.
    pub(crate) steps: Vec<u32>,
    pub(crate) pair_blocks: u32,
}

/// The header is damaged, or from another version of the indexer.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the index of the text is in a format that this program cannot read; the indexer and this program must be of one version"
)]
pub struct UnknownFormat;

impl Header {
    /// A format's number, and then the fields in postcard.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![FORMAT]).expect("a vector grows")
    }

    /// Whether the document with this serial was written after the index was made, and so is not searched.
    pub fn is_before(&self, serial: u64) -> bool {
        self.parts.iter().all(|part| part.last_serial < serial)
    }

    /// Reads what [`Self::to_bytes`] wrote.
    pub fn parse(bytes: &[u8]) -> Result<Self, UnknownFormat> {
        let header: Self =
            postcard::from_bytes(bytes.strip_prefix(&[FORMAT]).ok_or(UnknownFormat)?).map_err(|_| UnknownFormat)?;
        let is_sound = (1..=2).contains(&header.parts.len()) && header.parts.iter().all(|part| part.pair_blocks > 0);
        is_sound.then_some(header).ok_or(UnknownFormat)
    }
}

impl Part {
    /// How many blocks it has.
    pub fn blocks(&self) -> u32 {
        self.list_blocks().saturating_add(self.pair_blocks)
    }

    fn list_blocks(&self) -> u32 {
        self.steps.len() as u32 + 1
    }

    /// It reads every step and branches on none, so it takes as long for any term.
    pub(crate) fn block_of_term(&self, term: Term) -> u32 {
        let (cell, mut start, mut block) = (u64::from(term.cell()), 0, 0);
        for &step in &self.steps {
            start += u64::from(step);
            block += u32::from(start <= cell);
        }
        block
    }

    pub(crate) fn block_of_pair(&self, pair: u32) -> u32 {
        self.list_blocks().saturating_add(crate::pairs::block(pair, self.pair_blocks))
    }
}
