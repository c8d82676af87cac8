//! Phrases. A page of pairs has Bloom filters of "this document has these two stems in a row". One never misses a pair, and
//! is asked only about documents that have both words.

use crate::hashes::mix;

const BITS_SET: u32 = 3;

/// Which of so many pages has this pair.
pub fn page(pair: u32, pages: u32) -> u32 {
    ((u64::from(pair) * u64::from(pages)) >> 32) as u32
}

pub fn insert(filter: &mut [u8], pair: u32, document: u64) {
    for bit in bits(filter.len(), pair, document) {
        filter[bit / 8] |= 1 << (bit % 8);
    }
}

pub fn may_hold(filter: &[u8], pair: u32, document: u64) -> bool {
    bits(filter.len(), pair, document).all(|bit| filter.get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1))
}

fn bits(bytes: usize, pair: u32, document: u64) -> impl Iterator<Item = usize> {
    let seed = pair ^ mix(document as u32);
    (0..BITS_SET).map(move |at| ((u64::from(mix(seed.wrapping_add(at))) * 8 * bytes as u64) >> 32) as usize)
}
