//! The matrix product on the processor's own field multiplier, 64 bytes an instruction.
//!
//! A block of inputs is walked tile by tile, and a tile stays in the L1 cache while every output visits it.

use std::{arch::x86_64::*, array};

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
    // SAFETY: the processor has every feature that `product` enables.
    unsafe { product(coefficients, inputs, outputs) }
}

#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn product(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    let stride = inputs.len();
    let mut tiles = [[_mm512_setzero_si512(); VECTORS]; BLOCK];
    for (block, inputs) in inputs.chunks(BLOCK).enumerate() {
        for at in (0..outputs[0].len()).step_by(TILE) {
            for (tile, input) in tiles.iter_mut().zip(inputs) {
                for v in 0..VECTORS {
                    _mm_prefetch::<_MM_HINT_T1>(input.as_ptr().wrapping_add(at + 2 * TILE + v * 64).cast());
                }
                *tile = load(input, at);
            }
            let tiles = &tiles[..inputs.len()];
            for (group, outputs) in outputs.chunks_mut(GROUP).enumerate() {
                let coefficients = &coefficients[group * GROUP * stride + block * BLOCK..];
                match outputs.len() {
                    1 => add_tiles::<1>(coefficients, stride, tiles, outputs, at),
                    2 => add_tiles::<2>(coefficients, stride, tiles, outputs, at),
                    3 => add_tiles::<3>(coefficients, stride, tiles, outputs, at),
                    _ => add_tiles::<GROUP>(coefficients, stride, tiles, outputs, at),
                }
            }
        }
    }
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn add_tiles<const N: usize>(coefficients: &[u8], stride: usize, tiles: &[Tile], outputs: &mut [&mut [u8]], at: usize) {
    let coefficients: [&[u8]; N] = array::from_fn(|o| &coefficients[o * stride..][..tiles.len()]);
    let mut sums: [Tile; N] = array::from_fn(|o| load(outputs[o], at));
    for (i, tile) in tiles.iter().enumerate() {
        for (sums, coefficients) in sums.iter_mut().zip(coefficients) {
            let coefficient = _mm512_set1_epi8(coefficients[i] as i8);
            *sums = array::from_fn(|v| _mm512_xor_si512(sums[v], _mm512_gf2p8mul_epi8(tile[v], coefficient)));
        }
    }
    for (o, sums) in sums.into_iter().enumerate() {
        store(outputs[o], at, sums);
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
    let start = |v: usize| row.as_ptr().wrapping_add(at + v * 64);
    if at + TILE <= row.len() {
        // SAFETY: the whole tile lies inside the row.
        array::from_fn(|v| unsafe { _mm512_loadu_si512(start(v).cast()) })
    } else {
        // SAFETY: the mask leaves out every byte beyond the row.
        array::from_fn(|v| unsafe { _mm512_maskz_loadu_epi8(inside(row.len(), at + v * 64), start(v).cast()) })
    }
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
