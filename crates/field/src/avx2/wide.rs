//! The [lookups of the plane product](super::planes) on 512-bit registers, for processors that have those but no field
//! multiplier. The other steps are a small part of the work, and stay as they are.

use std::{arch::x86_64::*, ops::Range};

use super::planes::{Avx2, FOURS, Tables, with_stored};
use crate::coefficients::Coefficients;
use crate::identity::{PLANES, TOUR};
use crate::kernel::Mode;
use crate::planes::{Steps, Tile, each};

/// A tile's width of bytes.
type Row = [__m512i; 2];
/// One plane of a tile, as nibbles.
type Operand = [Row; FOURS];

pub struct Avx512;

impl Steps for Avx512 {
    const BLOCK: usize = Avx2::BLOCK;
    const MATRIX_BYTES: usize = Avx2::MATRIX_BYTES;
    const FEWEST_OUTPUTS: usize = 24;

    unsafe fn prepare(coefficients: &Coefficients, outputs: usize, block: Range<usize>, matrices: &mut [u8]) {
        // SAFETY: these instructions include those of AVX2.
        unsafe { Avx2::prepare(coefficients, outputs, block, matrices) }
    }

    #[target_feature(enable = "avx512bw")]
    unsafe fn add_tile(tile: Tile, ahead: Tile, matrices: &[u8], sums: &mut [u8]) {
        // SAFETY: the stored planes start on a cache line, and any bytes are registers, tables or sums.
        with_stored(tile, |stored| unsafe {
            multiply(&*stored.as_ptr().cast(), matrices.align_to().1, sums.align_to_mut().1, ahead)
        });
    }

    unsafe fn drain(sums: &[u8], outputs: &mut [&mut [u8]], at: usize, mode: Mode) {
        // SAFETY: as for `prepare`.
        unsafe { Avx2::drain(sums, outputs, at, mode) }
    }
}

#[inline(never)]
#[target_feature(enable = "avx512bw")]
fn multiply(stored: &[Operand; 8], tables: &[Tables], sums: &mut [Row], ahead: Tile) {
    let (groups, xor) = (sums.len() / PLANES, _mm512_xor_si512);
    let mut operand = [[_mm512_setzero_si512(); 2]; FOURS];
    for (p, plane) in TOUR.iter().enumerate() {
        let [first, second] = plane.parts(stored).map(|part| part.as_flattened());
        for ((made, &first), &second) in operand.as_flattened_mut().iter_mut().zip(first).zip(second) {
            let added = if plane.adds.is_power_of_two() { first } else { xor(first, second) };
            *made = if plane.keeps { xor(*made, added) } else { added };
        }
        ahead.prefetch_share::<Avx512>(p);
        for (tables, sums) in tables[p * groups..][..groups].chunks(4).zip(sums[p * groups..][..groups].chunks_mut(4)) {
            match sums.len() {
                1 => look_up::<1>(tables, sums, &operand),
                2 => look_up::<2>(tables, sums, &operand),
                3 => look_up::<3>(tables, sums, &operand),
                _ => look_up::<4>(tables, sums, &operand),
            }
        }
    }
}

/// Adds one plane of a tile to the sums of `N` groups, which meanwhile stay in registers.
#[inline]
#[target_feature(enable = "avx512bw")]
fn look_up<const N: usize>(tables: &[Tables], sums: &mut [Row], operand: &Operand) {
    let (tables, place) = (&tables[..N], sums.first_chunk_mut::<N>().expect("sums for each group"));
    let mut sums = *place;
    for k in (0..FOURS).step_by(2) {
        for (sums, tables) in sums.iter_mut().zip(tables) {
            let (upper, lower) = (_mm512_broadcast_i32x4(tables[k]), _mm512_broadcast_i32x4(tables[k + 1]));
            each!(V in [0 1] {
                let (x, y) = (_mm512_shuffle_epi8(upper, operand[k][V]), _mm512_shuffle_epi8(lower, operand[k + 1][V]));
                sums[V] = _mm512_ternarylogic_epi64::<0x96>(sums[V], x, y);
            });
        }
    }
    *place = sums;
}
