//! The matrix product on the processor's own field multiplier, 64 bytes an instruction.
//!
//! A block of inputs is walked tile by tile, and a tile stays in the L1 cache while every output visits it.

#[allow(clippy::all, clippy::undocumented_unsafe_blocks)]
mod strassen;

use std::arch::x86_64::*;

use crate::{Kernel, KernelError};

/// Registers side by side in a tile.
const VECTORS: usize = 4;
const TILE: usize = VECTORS * 64;
/// Inputs that share one trip through the outputs.
const BLOCK: usize = 32;
/// Outputs whose sums stay in registers.
const GROUP: usize = 4;

type Tile = [__m512i; VECTORS];

pub fn is_supported() -> bool {
    is_x86_feature_detected!("gfni") && is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")
}

pub fn multiply_add(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    assert!(is_supported(), "{}", KernelError::Unsupported(Kernel::Gfni));
    if std::env::var_os("LEVELS").is_some() && !outputs[0].is_empty() {
        // SAFETY: every processor with GFNI and AVX-512 has the 256-bit forms too.
        return unsafe { strassen::product(coefficients, inputs, outputs) };
    }
    // SAFETY: the processor has every feature that `product` enables.
    unsafe { product(coefficients, inputs, outputs) }
}

#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn product(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    let stride = inputs.len();
    let mut tiles = [[_mm512_setzero_si512(); VECTORS]; BLOCK];
    // A 32-bit word is broadcast as it is loaded; a byte would need a shuffle too.
    let mut words = vec![[0; BLOCK]; outputs.len()];
    for (block, inputs) in inputs.chunks(BLOCK).enumerate() {
        for (words, coefficients) in words.iter_mut().zip(coefficients.chunks(stride)) {
            words.fill(0);
            for (word, &coefficient) in words.iter_mut().zip(&coefficients[block * BLOCK..]) {
                *word = i32::from_ne_bytes([coefficient; 4]);
            }
        }
        let share = BLOCK.div_ceil(outputs.len().div_ceil(GROUP));
        for at in (0..outputs[0].len()).step_by(TILE) {
            for (tile, input) in tiles.iter_mut().zip(inputs) {
                *tile = load(input, at);
            }
            let pairs = tiles[..inputs.len().next_multiple_of(2)].as_chunks().0;
            let mut ahead = inputs.iter();
            for (outputs, words) in outputs.chunks_mut(GROUP).zip(words.chunks(GROUP)) {
                for input in ahead.by_ref().take(share) {
                    for v in 0..VECTORS {
                        _mm_prefetch::<_MM_HINT_T1>(input.as_ptr().wrapping_add(at + 2 * TILE + v * 64).cast());
                    }
                }
                match outputs.len() {
                    1 => add_tiles::<1>(words, pairs, outputs, at),
                    2 => add_tiles::<2>(words, pairs, outputs, at),
                    3 => add_tiles::<3>(words, pairs, outputs, at),
                    _ => add_tiles::<GROUP>(words, pairs, outputs, at),
                }
            }
        }
    }
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn add_tiles<const N: usize>(words: &[[i32; BLOCK]], pairs: &[[Tile; 2]], outputs: &mut [&mut [u8]], at: usize) {
    let words = &words[..N];
    let mut sums = [[_mm512_setzero_si512(); VECTORS]; N];
    for o in 0..N {
        sums[o] = load(outputs[o], at);
    }
    for (i, [a, b]) in pairs.iter().take(BLOCK / 2).enumerate() {
        for (sums, words) in sums.iter_mut().zip(words) {
            let (x, y) = (_mm512_set1_epi32(words[2 * i]), _mm512_set1_epi32(words[2 * i + 1]));
            for v in 0..VECTORS {
                let (ax, by) = (_mm512_gf2p8mul_epi8(a[v], x), _mm512_gf2p8mul_epi8(b[v], y));
                sums[v] = _mm512_ternarylogic_epi64::<0x96>(sums[v], ax, by);
            }
        }
    }
    for o in 0..N {
        store(outputs[o], at, sums[o]);
    }
}

/// Which of the 64 bytes from `at` lie inside a row of `len` bytes.
#[inline]
fn inside(len: usize, at: usize) -> __mmask64 {
    ((1u128 << len.saturating_sub(at).min(64)) - 1) as u64
}

/// The tile of `row` that starts at `at`, padded with zeros.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn load(row: &[u8], at: usize) -> Tile {
    if let Some(whole) = row.get(at..at + TILE) {
        // SAFETY: the slice is as long as a tile.
        return unsafe { whole.as_ptr().cast::<Tile>().read_unaligned() };
    }
    let mut tile = [_mm512_setzero_si512(); VECTORS];
    for (v, vector) in tile.iter_mut().enumerate() {
        let start = row.as_ptr().wrapping_add(at + v * 64);
        // SAFETY: the mask leaves out every byte beyond the row.
        *vector = unsafe { _mm512_maskz_loadu_epi8(inside(row.len(), at + v * 64), start.cast()) };
    }
    tile
}

/// Writes as much of a tile as fits into `row`, from `at`.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn store(row: &mut [u8], at: usize, tile: Tile) {
    for (v, vector) in tile.into_iter().enumerate() {
        let start = row.as_mut_ptr().wrapping_add(at + v * 64);
        if at + TILE <= row.len() {
            // SAFETY: the whole tile lies inside the row.
            unsafe { _mm512_storeu_si512(start.cast(), vector) }
        } else {
            // SAFETY: the mask leaves out every byte beyond the row.
            unsafe { _mm512_mask_storeu_epi8(start.cast(), inside(row.len(), at + v * 64), vector) }
        }
    }
}
