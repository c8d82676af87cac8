//! The plain product, for small batches and few inputs. A block of inputs is walked tile by tile, and a tile stays in
//! the L1 cache while the outputs visit it, a few at a time with their sums in registers.

use std::arch::x86_64::*;

use super::row::{add, load, prefetch, xor3};
use crate::upcoming::upcoming;

/// Registers side by side in a tile.
const VECTORS: usize = 4;
const TILE: usize = VECTORS * 64;
/// Inputs in a tile.
const BLOCK: usize = 32;
/// Outputs whose sums stay in registers.
const GROUP: usize = 4;
const PREFETCH_BYTES: usize = 2 * TILE;

/// One output's coefficients for a block. Each fills a 32-bit word, because a word is broadcast as it is loaded and a
/// byte would need a shuffle too.
type Factors = [i32; BLOCK];
/// Some inputs, and the column where a tile of them starts.
type Tile<'a> = (&'a [&'a [u8]], usize);

#[target_feature(enable = "avx512f,avx512bw,gfni")]
pub fn product(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    let columns = 0..outputs[0].len().next_multiple_of(TILE);
    let share = BLOCK.div_ceil(outputs.len().div_ceil(GROUP));
    let mut factors = vec![[0; BLOCK]; outputs.len()];
    for (first, block) in (0..).step_by(BLOCK).zip(inputs.chunks(BLOCK)) {
        for (factors, list) in factors.iter_mut().zip(coefficients.chunks(inputs.len())) {
            for (factor, &coefficient) in factors.iter_mut().zip(&list[first..]) {
                *factor = i32::from_ne_bytes([coefficient; 4]);
            }
        }
        for at in columns.clone().step_by(TILE) {
            let (rows, later) = upcoming(inputs, first..first + BLOCK, columns.clone(), at + PREFETCH_BYTES);
            let mut shares = rows.chunks(share);
            for (outputs, factors) in outputs.chunks_mut(GROUP).zip(factors.chunks(GROUP)) {
                let ahead = (shares.next().unwrap_or_default(), later);
                match outputs.len() {
                    1 => add_tile::<1>(factors, (block, at), outputs, ahead),
                    2 => add_tile::<2>(factors, (block, at), outputs, ahead),
                    3 => add_tile::<3>(factors, (block, at), outputs, ahead),
                    _ => add_tile::<GROUP>(factors, (block, at), outputs, ahead),
                }
            }
        }
    }
}

/// Adds a tile to `N` outputs, and meanwhile prefetches part of a later one.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn add_tile<const N: usize>(factors: &[Factors], (block, at): Tile, outputs: &mut [&mut [u8]], (ahead, later): Tile) {
    let factors = &factors[..N];
    let mut sums = [[_mm512_setzero_si512(); VECTORS]; N];
    for i in (0..block.len().min(BLOCK)).step_by(2) {
        for row in [ahead.get(i), ahead.get(i + 1)].into_iter().flatten() {
            prefetch::<VECTORS>(row, later);
        }
        let a = load::<VECTORS>(block[i], at);
        let b = match block.get(i + 1) {
            Some(row) => load(row, at),
            None => [_mm512_setzero_si512(); VECTORS],
        };
        for (sums, factors) in sums.iter_mut().zip(factors) {
            let (x, y) = (_mm512_set1_epi32(factors[i]), _mm512_set1_epi32(factors[i + 1]));
            for v in 0..VECTORS {
                sums[v] = xor3(sums[v], _mm512_gf2p8mul_epi8(a[v], x), _mm512_gf2p8mul_epi8(b[v], y));
            }
        }
    }
    // Spelled out: a loop would index `sums`, and the compiler would then store all of them at every step above.
    macro_rules! add_each {
        ($($o:literal)*) => { $(if $o < N { add(outputs[$o], at, sums[$o]); })* };
    }
    add_each!(0 1 2 3);
}
