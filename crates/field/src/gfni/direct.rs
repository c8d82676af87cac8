//! The product over packed rows for very few outputs.
//!
//! A byte is the sum of what each stored plane [`alone`] stands for. So each output multiplies the stored planes as they
//! are, by matrices of whole products, and its sums are bytes from the start. This reads a tile once and in order, which
//! lets the processor's own prefetcher help.

use std::arch::x86_64::*;

use super::row::{put, register, xor3};
use crate::identity::alone;
use crate::packed::ROWS;
use crate::planes::{Ahead, EIGHTS, Line, Mode, Steps, Tile};
use crate::unroll::each;

pub const MOST_OUTPUTS: usize = 8;

/// Matrices go by output, then by stored plane, then by eight rows.
pub struct Direct;

impl Steps for Direct {
    fn matrix_lines(outputs: usize) -> usize {
        outputs * EIGHTS
    }

    fn sum_lines(outputs: usize) -> usize {
        2 * outputs
    }

    /// The columns of a matrix are the products for eight rows, and multiplying a unit matrix by them transposes them.
    #[target_feature(enable = "avx512bw,gfni")]
    unsafe fn prepare(coefficients: &[&[u8; ROWS]], matrices: &mut [Line]) {
        // SAFETY: any bytes are registers.
        let matrices = unsafe { matrices.align_to_mut::<[[__m128i; ROWS / 16]; 8]>().1 };
        let backwards = _mm_set_epi8(8, 9, 10, 11, 12, 13, 14, 15, 0, 1, 2, 3, 4, 5, 6, 7);
        for (list, matrices) in coefficients.iter().zip(matrices) {
            for (nth, bytes) in list.as_chunks::<16>().0.iter().enumerate() {
                // SAFETY: the bytes are as long as the register.
                let bytes = _mm_shuffle_epi8(unsafe { _mm_loadu_si128(bytes.as_ptr().cast()) }, backwards);
                each!(P < 8 {
                    let products = _mm_gf2p8mul_epi8(bytes, _mm_set1_epi8(const { alone(P) as i8 }));
                    matrices[P][nth] = _mm_gf2p8affine_epi64_epi8::<0>(_mm_set1_epi64x(0x0102_0408_1020_4080), products);
                });
            }
        }
    }

    #[target_feature(enable = "avx512bw,gfni")]
    unsafe fn add_tile(tile: &Tile, ahead: impl Ahead, matrices: &[Line], sums: &mut [Line]) {
        // SAFETY: any bytes are registers.
        let (matrices, sums) = unsafe { (matrices.align_to().1, sums.align_to_mut().1) };
        each!(N < 8 {
            if sums.len() == N + 1 {
                multiply::<{ N + 1 }>(tile, ahead, matrices, sums);
            }
        });
    }

    #[target_feature(enable = "avx512bw")]
    unsafe fn drain(sums: &[Line], outputs: &mut [&mut [u8]], at: usize, mode: Mode) {
        for (nth, &line) in sums.iter().enumerate() {
            put(outputs[nth / 2], at + nth % 2 * 64, register(line), mode);
        }
    }
}

#[inline(never)]
#[target_feature(enable = "avx512bw,gfni")]
fn multiply<const N: usize>(tile: &Tile, ahead: impl Ahead, matrices: &[[i64; ROWS]], sums: &mut [[__m512i; 2]]) {
    let (matrices, place) = (&matrices[..N], sums.first_chunk_mut::<N>().expect("sums for each output"));
    let mut sums = *place;
    for (k, lines) in tile.as_flattened().as_chunks::<4>().0.iter().enumerate() {
        each!(L < 4 { ahead.prefetch(64 * (4 * k + L)) });
        for (sums, matrices) in sums.iter_mut().zip(matrices) {
            let times = |v: usize| {
                _mm512_gf2p8affine_epi64_epi8::<0>(register(lines[v]), _mm512_set1_epi64(matrices[2 * k + v / 2]))
            };
            each!(V in [0 1] { sums[V] = xor3(sums[V], times(V), times(V + 2)) });
        }
    }
    *place = sums;
}
