//! Phrases. A page of pairs has Bloom filters of "this document has this run of words". One never misses a run, and is asked
//! only about documents that have its words.

use crate::hashes::mix;

const BITS_SET: u32 = 11;
const FORMER_BITS_SET: u32 = 3;

/// Which of so many pages has this pair.
pub fn page(pair: u32, pages: u32) -> u32 {
    ((u64::from(pair) * u64::from(pages)) >> 32) as u32
}

pub fn insert(filter: &mut [u8], pair: u32, document: u64) {
    for bit in bits(filter.len(), pair, document, BITS_SET) {
        filter[bit / 8] |= 1 << (bit % 8);
    }
}

pub fn may_hold(filter: &[u8], pair: u32, document: u64, is_former: bool) -> bool {
    let mut bits = bits(filter.len(), pair, document, if is_former { FORMER_BITS_SET } else { BITS_SET });
    bits.all(|bit| filter.get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1))
}

/// Whether it errs about one document in a hundred or more, since tens of thousands have one of its runs.
pub fn is_crowded(page: &[u8]) -> bool {
    3 * page.iter().map(|byte| byte.count_ones() as usize).sum::<usize>() > 2 * 8 * page.len()
}

fn bits(bytes: usize, pair: u32, document: u64, count: u32) -> impl Iterator<Item = usize> {
    let seed = pair ^ mix(document as u32);
    (0..count).map(move |at| ((u64::from(mix(seed.wrapping_add(at))) * 8 * bytes as u64) >> 32) as usize)
}
