//! The plain product. A block of inputs is walked tile by tile, and a tile stays in the L1 cache while every output
//! visits it.

use std::arch::x86_64::*;

use super::row::{add, load, prefetch, upcoming, xor3};
const DIRECT: bool = option_env!("DIRECT").is_some();

/// Registers side by side in a tile.
const VECTORS: usize = 4;
const TILE: usize = VECTORS * 64;
/// Inputs that share one trip through the outputs.
const BLOCK: usize = 32;
/// Outputs whose sums stay in registers.
const GROUP: usize = 4;

type Tile = [__m512i; VECTORS];

#[target_feature(enable = "avx512f,avx512bw,gfni")]
pub fn product(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    let stride = inputs.len();
    let mut tiles = [[_mm512_setzero_si512(); VECTORS]; BLOCK];
    // A 32-bit word is broadcast as it is loaded; a byte would need a shuffle too.
    let mut words = vec![[0; BLOCK]; outputs.len()];
    let columns = 0..outputs[0].len().next_multiple_of(TILE);
let distance = *super::TA * TILE;
for (first, block) in (0..).step_by(BLOCK).zip(inputs.chunks(BLOCK)) {
        for (words, coefficients) in words.iter_mut().zip(coefficients.chunks(stride)) {
            words.fill(0);
            for (word, &coefficient) in words.iter_mut().zip(&coefficients[first..]) {
                *word = i32::from_ne_bytes([coefficient; 4]);
            }
        }
        let share = BLOCK.div_ceil(outputs.len().div_ceil(GROUP));
        for at in columns.clone().step_by(TILE) {
            for (tile, input) in tiles.iter_mut().zip(block).filter(|_| !DIRECT) {
                *tile = load(input, at);
            }
            let pairs = tiles[..block.len().next_multiple_of(2)].as_chunks().0;
            let (ahead, ahead_at) = upcoming(inputs, first..first + BLOCK, columns.clone(), at + distance);
let mut shares = ahead.chunks(share);
            for (outputs, words) in outputs.chunks_mut(GROUP).zip(words.chunks(GROUP)) {
                let ahead = (shares.next().unwrap_or_default(), ahead_at);
                match outputs.len() {
                    1 => add_tiles::<1>(words, pairs, outputs, at, block, ahead),
                    2 => add_tiles::<2>(words, pairs, outputs, at, block, ahead),
                    3 => add_tiles::<3>(words, pairs, outputs, at, block, ahead),
                    _ => add_tiles::<GROUP>(words, pairs, outputs, at, block, ahead),
                }
            }
        }
    }
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn add_tiles<const N: usize>(words: &[[i32; BLOCK]], pairs: &[[Tile; 2]], outputs: &mut [&mut [u8]], at: usize, block: &[&[u8]], (ahead, ahead_at): (&[&[u8]], usize)) {
    let words = &words[..N];
    let mut sums = [[_mm512_setzero_si512(); VECTORS]; N];
    for (i, [a, b]) in pairs.iter().take(BLOCK / 2).enumerate() {
        if let Some(row) = ahead.get(2 * i) { prefetch::<VECTORS>(row, ahead_at); }
        if let Some(row) = ahead.get(2 * i + 1) { prefetch::<VECTORS>(row, ahead_at); }
        let (a, b): (Tile, Tile) = if DIRECT { (load(block[2 * i], at), load(block.get(2 * i + 1).unwrap_or(&block[2 * i]), at)) } else { (*a, *b) };
        for (sums, words) in sums.iter_mut().zip(words) {
            let (x, y) = (_mm512_set1_epi32(words[2 * i]), _mm512_set1_epi32(words[2 * i + 1]));
            for v in 0..VECTORS {
                let (ax, by) = (_mm512_gf2p8mul_epi8(a[v], x), _mm512_gf2p8mul_epi8(b[v], y));
                sums[v] = xor3(sums[v], ax, by);
            }
        }
    }
    for o in 0..N {
        add(outputs[o], at, sums[o]);
    }
}

