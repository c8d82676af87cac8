//! Key regression by a binary tree (Goldreich, Goldwasser and Micali): a collection's generations are its leaves, and a
//! few subtrees give every generation so far, and no later one.
//!
//! Whoever has a secret can derive its whole tree. So when such a party leaves, an *era* begins, with a new secret.

use serde::{Deserialize, Serialize};

use super::key::Key;

/// Every tree has room for every generation.
const HEIGHT: u32 = u32::BITS;

/// Says which keys sealed something. It is the version of the roster that began it, and is the same for all collections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u32);

/// The generations that a library has had. It is public.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Generations {
    /// Where each era but the first begins, oldest first.
    pub later_eras: Vec<Generation>,
    pub newest: Generation,
}

/// The `2^height` generations from `first` on.
#[derive(Clone, Copy)]
pub(super) struct Subtree {
    era: usize,
    /// Counted from the era's start.
    offset: u32,
    first: u32,
    height: u32,
}

impl Generation {
    /// The one under which these bytes were sealed.
    pub fn of(sealed: &[u8]) -> Option<Self> {
        sealed.first_chunk().map(|&bytes| Self(u32::from_le_bytes(bytes)))
    }
}

impl Generations {
    /// The fewest that cover them all, oldest first: one for each bit that is set in an era's length.
    pub fn subtrees(&self) -> impl Iterator<Item = Subtree> {
        let later = || self.later_eras.iter().map(|start| start.0);
        let eras = [0].into_iter().chain(later()).zip(later().chain([self.newest.0.saturating_add(1)]));
        eras.enumerate().flat_map(|(era, (start, end))| {
            let length = end.saturating_sub(start);
            (0..HEIGHT).rev().filter(move |height| length >> height & 1 == 1).map(move |height| {
                let offset = (length >> height ^ 1) << height;
                Subtree { era, offset, first: start + offset, height }
            })
        })
    }
}

impl Subtree {
    /// Its key, given the root of each era's tree.
    pub fn key(&self, roots: &[Key]) -> Key {
        descend(&roots[self.era], self.offset, self.height..HEIGHT)
    }

    /// The key of a generation, given this subtree's `key`, if it lies here.
    pub fn leaf(&self, key: &Key, generation: Generation) -> Option<Key> {
        let within = generation.0.checked_sub(self.first).filter(|within| within >> self.height == 0)?;
        Some(descend(key, within, 0..self.height))
    }
}

fn descend(from: &Key, path: u32, bits: std::ops::Range<u32>) -> Key {
    bits.rev().fold(from.clone(), |key, bit| key.derive("child", &[(path >> bit & 1) as u8]))
}
