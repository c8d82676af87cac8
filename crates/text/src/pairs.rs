//! Phrases. A block of pairs is a Bloom filter of "this document has these two stems in a row". It never misses one, and
//! is asked only about documents that have both words.

use crate::hashes::mix;

const BITS_SET: u32 = 3;

/// Which of so many blocks has this pair.
pub fn block(pair: u32, blocks: u32) -> u32 {
    ((u64::from(pair) * u64::from(blocks)) >> 32) as u32
}

pub fn insert(block: &mut [u8], pair: u32, document: u64) {
    for bit in bits(block.len(), pair, document) {
        block[bit / 8] |= 1 << (bit % 8);
    }
}

pub fn may_hold(block: &[u8], pair: u32, document: u64) -> bool {
    bits(block.len(), pair, document).all(|bit| block.get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1))
}

fn bits(block_bytes: usize, pair: u32, document: u64) -> impl Iterator<Item = usize> {
    let seed = pair ^ mix(document as u32);
    (0..BITS_SET).map(move |at| ((u64::from(mix(seed.wrapping_add(at))) * 8 * block_bytes as u64) >> 32) as usize)
}
