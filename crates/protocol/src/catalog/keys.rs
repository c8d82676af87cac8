//! The short hashes of the names in each slot, as the [index](super::Index) holds them.
//!
//! They are stored slot by slot, and within a slot from the highest down. Every key is odd, so its lowest bit is free to
//! say that it is the last of its slot. A free slot is a zero.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use crate::catalog::select::Mask;

/// Slots in a bucket: the part that a change copies and shifts.
const BUCKET: u32 = 256;

#[derive(Clone, Default)]
pub(super) struct Keys {
    buckets: Vec<Arc<Bucket>>,
}

/// In the order in which they are stored.
#[derive(Clone, Default)]
struct Bucket {
    keys: Vec<u64>,
    /// Of each key, counted from the bucket's first.
    slots: Vec<u8>,
}

impl Keys {
    /// One more than the slot that has `key`, or 0. It reads every key, and branches on none.
    pub fn find(&self, key: u64) -> u32 {
        let (is_key, mut found) = (Mask::of_equal(key), 0);
        for (nth, bucket) in (0..).zip(&self.buckets) {
            let first = nth * BUCKET + 1;
            let here = |(&other, &slot): (&u64, &u8)| is_key(other).word(first + u32::from(slot), 0);
            found |= bucket.keys.iter().zip(&bucket.slots).map(here).fold(0, |found, here| found | here);
        }
        found
    }

    /// The same for several. Blocks have consecutive keys in consecutive slots, so it tests each such run as a whole. Where the
    /// runs begin and end is public, and it branches on nothing else.
    pub fn find_all<const N: usize>(&self, keys: [u64; N]) -> [u32; N] {
        let mut found = [0; N];
        let mut test = |(slot, first, count): (u32, u64, u32)| {
            for (found, key) in found.iter_mut().zip(keys) {
                let nth = key.wrapping_sub(first).rotate_right(1);
                *found |= Mask::of(nth < count.into()).word((slot + 1).wrapping_add(nth as u32), 0);
            }
        };
        let last = self.iter().fold((0, 0, 0), |run @ (first_slot, first, count): (u32, u64, u32), (slot, key)| {
            if (slot, key) == (first_slot + count, first.wrapping_add(2 * u64::from(count))) {
                return (first_slot, first, count + 1);
            }
            test(run);
            (slot, key, 1)
        });
        test(last);
        found
    }

    pub fn in_slot(&self, slot: u32) -> &[u64] {
        self.buckets.get((slot / BUCKET) as usize).map_or(&[], |bucket| &bucket.keys[bucket.range_of(slot)])
    }

    pub fn insert(&mut self, slot: u32, key: u64) {
        let bucket = self.bucket_of(slot);
        let range = bucket.range_of(slot);
        let at = range.start + bucket.keys[range].partition_point(|&other| other > key);
        bucket.keys.insert(at, key);
        bucket.slots.insert(at, slot as u8);
    }

    pub fn remove(&mut self, slot: u32, key: u64) {
        if let Some(nth) = self.in_slot(slot).iter().position(|&other| other == key) {
            let bucket = self.bucket_of(slot);
            let at = bucket.range_of(slot).start + nth;
            bucket.keys.remove(at);
            bucket.slots.remove(at);
        }
    }

    /// Each key, after its slot.
    pub fn iter(&self) -> impl Iterator<Item = (u32, u64)> {
        (0..).zip(&self.buckets).flat_map(|(nth, bucket)| {
            bucket.slots.iter().map(move |&own| nth * BUCKET + u32::from(own)).zip(bucket.keys.iter().copied())
        })
    }

    pub fn len(&self) -> usize {
        self.buckets.iter().map(|bucket| bucket.keys.len()).sum()
    }

    /// As they are stored, up to the last slot that is taken.
    pub fn to_words(&self) -> Vec<[u8; 8]> {
        let (mut words, mut next) = (Vec::with_capacity(self.len()), 0);
        for (nth, bucket) in (0..).zip(&self.buckets) {
            for (at, (&key, own)) in bucket.keys.iter().zip(&bucket.slots).enumerate() {
                let (slot, has_more) = (nth * BUCKET + u32::from(*own), bucket.slots.get(at + 1) == Some(own));
                words.extend((next..slot).map(|_| [0; 8]));
                words.push((key - u64::from(has_more)).to_le_bytes());
                next = slot + 1;
            }
        }
        words
    }

    pub fn from_words(words: &[[u8; 8]]) -> Self {
        let mut next = 0;
        Self::in_order(words.iter().copied().map(u64::from_le_bytes).filter_map(|word| {
            let slot = next;
            next += u32::from(word == 0 || word & 1 == 1);
            (word != 0).then_some((slot, word | 1))
        }))
    }

    fn in_order(slots_and_keys: impl Iterator<Item = (u32, u64)>) -> Self {
        let (mut rest, mut buckets, mut bucket) = (slots_and_keys.peekable(), Vec::new(), Bucket::default());
        while rest.peek().is_some() {
            while let Some((slot, key)) = rest.next_if(|(slot, _)| (slot / BUCKET) as usize == buckets.len()) {
                bucket.keys.push(key);
                bucket.slots.push(slot as u8);
            }
            // A copy has no room to spare.
            buckets.push(Arc::new(bucket.clone()));
            bucket.keys.clear();
            bucket.slots.clear();
        }
        Self { buckets }
    }

    fn bucket_of(&mut self, slot: u32) -> &mut Bucket {
        let nth = (slot / BUCKET) as usize;
        self.buckets.resize_with(self.buckets.len().max(nth + 1), Arc::default);
        Arc::make_mut(&mut self.buckets[nth])
    }
}

impl FromIterator<(u32, u64)> for Keys {
    fn from_iter<I: IntoIterator<Item = (u32, u64)>>(slots_and_keys: I) -> Self {
        let mut all = Vec::from_iter(slots_and_keys);
        all.sort_unstable_by_key(|&(slot, key)| (slot, Reverse(key)));
        Self::in_order(all.into_iter())
    }
}

impl Bucket {
    fn range_of(&self, slot: u32) -> Range<usize> {
        let own = slot as u8;
        self.slots.partition_point(|&other| other < own)..self.slots.partition_point(|&other| other <= own)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn several_keys_are_found_where_each_is_by_itself() {
        for seed in 0..200 {
            let (mut rng, mut all) = (StdRng::seed_from_u64(seed), Vec::new());
            // Runs overlap, have gaps, and go round the end of the keys.
            for run in 0..rng.random_range(0..6) {
                let first = if run == 0 { u64::MAX - 40 } else { rng.random::<u64>() | 1 };
                let (slot, count) = (rng.random_range(0..1500), rng.random_range(1..600));
                all.extend((0..count).map(|nth| (slot + nth, first.wrapping_add(2 * u64::from(nth)))));
            }
            let keys = Keys::from_iter(all.iter().copied().filter(|_| rng.random_range(0..50) > 0));
            for &(_, key) in all.iter().step_by(23).chain(all.last()) {
                let wanted = [key.wrapping_sub(2), key, key.wrapping_add(2)];
                assert_eq!(keys.find_all(wanted), wanted.map(|key| keys.find(key)), "seed {seed}");
            }
        }
    }
}
