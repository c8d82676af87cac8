//! A product in GF(2^8) as 24 products of single bits:
//!
//! `a · d = Σ WEIGHTS[p] · parity(a & MASKS[p]) · parity(d & MASKS[p])`
//!
//! Plane p of 32 bytes is one word, with each byte's `parity(d & MASKS[p])`. A coefficient's *selector* for that plane
//! is a word of all ones or all zeros, so `total ^= plane & selector` is 32 of those products in one instruction.

// The card's compiler wants plain loops over indices.
#![allow(clippy::needless_range_loop)]

use cubecl_core as cubecl;
use cubecl_core::prelude::*;

pub type Four = Vector<u32, Const<4>>;

pub const PLANES: usize = 24;

/// The first eight planes are stored. Each of the others is the sum of two or three before it: one instruction.
const MASKS: [u8; PLANES] =
    [193, 169, 248, 180, 216, 83, 166, 224, 250, 24, 108, 139, 141, 191, 197, 78, 239, 13, 43, 80, 235, 49, 240, 230];
const WEIGHTS: [u8; PLANES] =
    [245, 204, 241, 154, 172, 136, 5, 132, 114, 117, 250, 36, 122, 218, 54, 232, 166, 52, 127, 124, 173, 66, 183, 153];

/// For each coefficient, its selector for each plane.
pub fn selectors() -> Vec<u32> {
    (0..=255u8).flat_map(|a| MASKS.map(|mask| ((a & mask).count_ones() & 1).wrapping_neg())).collect()
}

/// The earlier planes that add up to `plane`.
fn terms_of(plane: usize) -> Vec<usize> {
    let pairs = (0..plane).flat_map(|a| (0..a).map(move |b| vec![a, b]));
    let triples = pairs.clone().flat_map(|pair| (0..pair[1]).map(move |c| vec![pair[0], pair[1], c]));
    let adds_up = |terms: &Vec<usize>| terms.iter().fold(0, |sum, &term| sum ^ MASKS[term]) == MASKS[plane];
    triples.chain(pairs).find(adds_up).expect("the masks are in such an order")
}

/// Turns eight words of bytes into eight words of single bits, or back.
#[cube]
pub fn transpose(words: &mut Array<u32>) {
    #[unroll]
    for step in 0..3usize {
        let (apart, shift) = comptime![(1usize << step, 1u32 << step)];
        let mask = comptime![[0x5555_5555u32, 0x3333_3333, 0x0F0F_0F0F][step]];
        #[unroll]
        for low in 0..8usize {
            if comptime![low & apart == 0] {
                let swap = ((words[low] >> shift) ^ words[low + apart]) & mask;
                words[low + apart] ^= swap;
                words[low] ^= swap << shift;
            }
        }
    }
}

/// The first or second four of the stored planes, from transposed bytes.
#[cube]
pub fn stored_planes(bits: &Array<u32>, #[comptime] half: usize) -> Four {
    let mut planes = Four::new(0u32);
    #[unroll]
    for i in 0..4usize {
        #[unroll]
        for bit in 0..8usize {
            if comptime![MASKS[4 * half + i] >> bit & 1 == 1] {
                planes[i] ^= bits[bit];
            }
        }
    }
    planes
}

/// All 24 planes, from the eight that are stored.
///
/// NVIDIA's compiler would work out a sum of two planes again for each query, so such a sum gets `zero` as a third term.
#[cube]
pub fn all_planes(first: Four, second: Four, zero: u32) -> Array<u32> {
    let mut planes = Array::<u32>::new(PLANES);
    #[unroll]
    for i in 0..4usize {
        planes[i] = first[i];
        planes[i + 4] = second[i];
    }
    #[unroll]
    for plane in 8..PLANES {
        let terms = comptime![terms_of(plane)];
        if comptime![terms.len() == 2] {
            planes[plane] = planes[comptime![terms[0]]] ^ planes[comptime![terms[1]]] ^ zero;
        } else {
            planes[plane] = planes[comptime![terms[0]]] ^ planes[comptime![terms[1]]] ^ planes[comptime![terms[2]]];
        }
    }
    planes
}

/// The 32 plain bytes that the 24 totals from `first` on stand for.
#[cube]
pub fn weigh(totals: &Array<u32>, first: usize) -> Array<u32> {
    let mut words = Array::<u32>::new(8usize);
    #[unroll]
    for bit in 0..8usize {
        let mut sum = 0u32;
        #[unroll]
        for plane in 0..PLANES {
            if comptime![WEIGHTS[plane] >> bit & 1 == 1] {
                sum ^= totals[first + plane];
            }
        }
        words[bit] = sum;
    }
    transpose(&mut words);
    words
}
