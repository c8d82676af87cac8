//! The index of the documents' text, as the library holds it: a small header, and numbered blocks that readers
//! fetch privately. What is in either is the indexer's business.
//!
//! A block is seated, coded, repaired and verified as a document is, under a name that no document can have. Its stripe
//! has [a width](lanternfold_scheme::Scheme::for_blocks) that no document's has, and lies in [a region](super::Region) that plain
//! queries do not cover.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalog::{Name, WriteId};
use crate::trust::encoding::at_most;

/// Begins the name of every block.
pub(crate) const BLOCK_MARK: char = '\x02';

/// Which blocks readers search. The default stands for a library that has no index yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextIndex {
    /// The number of the snapshot that switched readers to it, or 0.
    pub switched: u64,
    /// Every reader is sent it with that snapshot's manifest.
    pub header: Bytes,
    /// For example a large one that is seldom rebuilt, and a small one of recent documents.
    #[serde(deserialize_with = "at_most::<{ TextIndex::MOST_GENERATIONS }, _, _>")]
    pub generations: Vec<Generation>,
}

/// Blocks that were stored together, and never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// No other generation of the library has it.
    pub id: GenerationId,
    /// Its blocks are numbered from 0.
    pub blocks: u32,
}

/// Chosen by the indexer. Later ones sort later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GenerationId {
    /// The snapshot that it was made from, or a later one. After any switch beyond that, no more of it is stored.
    pub begun: u64,
    /// Random.
    pub nonce: u32,
}

/// One block of a [`TextIndex`]. Those that a reader asks for tell its words, so there is no `Debug`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockNumber {
    /// A position in [`TextIndex::generations`].
    pub generation: usize,
    /// A number within that generation.
    pub block: u32,
}

impl TextIndex {
    /// A search fetches this many blocks, however few it needs.
    pub const BLOCKS_IN_A_SEARCH: usize = 16;
    /// The most generations that are in use at once.
    pub const MOST_GENERATIONS: usize = 8;
    /// The longest header.
    pub const MOST_HEADER_BYTES: usize = 64 << 10;

    /// Whether there is an index at all. A purge switches a library without one to none, which overtakes whoever is making the first.
    pub fn exists(&self) -> bool {
        !self.header.is_empty() || !self.generations.is_empty()
    }

    /// Whether readers search this generation.
    pub fn uses(&self, id: GenerationId) -> bool {
        self.generations.iter().any(|generation| generation.id == id)
    }

    /// Whether all of it was made from this snapshot or later ones.
    pub fn is_made_since(&self, snapshot: u64) -> bool {
        self.exists() && self.generations.iter().all(|generation| generation.id.begun >= snapshot)
    }

    /// The last [order](Generation::order_to_rebuild) that no indexer has carried out yet.
    pub fn order_to_rebuild(&self) -> Option<GenerationId> {
        self.generations.last().filter(|last| **last == Generation::order_to_rebuild(last.id.begun)).map(|it| it.id)
    }

    /// Whether readers never will search this generation, so that its blocks are only waiting to be erased.
    pub fn has_overtaken(&self, id: GenerationId) -> bool {
        id.begun < self.switched && !self.uses(id)
    }

    /// What the catalog calls a block. A number that is out of range, or none, gets a name that is not in it.
    pub fn name_of(&self, number: Option<BlockNumber>) -> Name {
        let number = number.unwrap_or(BlockNumber { generation: usize::MAX, block: 0 });
        let generation = self.generations.get(number.generation).filter(|generation| number.block < generation.blocks);
        generation.map_or(GenerationId { begun: u64::MAX, nonce: 0 }, |generation| generation.id).block(number.block)
    }
}

impl Generation {
    /// One without blocks that tells every indexer to read all documents again, whatever its cache has.
    pub fn order_to_rebuild(begun: u64) -> Self {
        Self { id: GenerationId { begun, nonce: 0 }, blocks: 0 }
    }
}

impl GenerationId {
    /// A new one, for blocks that are made from this snapshot.
    pub fn random(begun: u64) -> Self {
        Self::of_write(begun, WriteId::random())
    }

    /// The same, from the id of a write that no other generation has.
    pub fn of_write(begun: u64, fresh: WriteId) -> Self {
        Self { begun, nonce: u32::from_le_bytes(fresh.0.as_chunks().0[0]) }
    }

    /// What the catalog calls one of its blocks. All such names are of one length, and sort before any document's.
    pub fn block(self, number: u32) -> Name {
        Name::reserved(format!("{BLOCK_MARK}{:016x}{:08x}{number:08x}", self.begun, self.nonce))
    }

    /// The inverse of [`Self::block`].
    pub fn of_block(name: &str) -> Option<(Self, u32)> {
        let digits = name.strip_prefix(BLOCK_MARK).filter(|digits| digits.len() == 32)?;
        let whole = u128::from_str_radix(digits, 16).ok()?;
        Some((Self { begun: (whole >> 64) as u64, nonce: (whole >> 32) as u32 }, whole as u32))
    }
}
