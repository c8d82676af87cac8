//! Transpositions of 8 x 8 bits or bytes, between the number of a register and a place inside it.

use std::arch::x86_64::*;

use crate::{identity::STORED, unroll::each};

const BITS: [u8; 8] = [1, 2, 4, 8, 16, 32, 64, 128];

/// From eight rows of bytes to the eight stored planes.
pub const TO_PLANES: BitTransposition = BitTransposition::new(STORED);
/// From the eight bits of eight rows back to their bytes.
pub const TO_BYTES: BitTransposition = BitTransposition::new(BITS);

/// Swaps the number of a bit in its byte with the number of a register among eight.
pub struct BitTransposition {
    /// Bit matrices for each register, before and after the selections.
    skew: [i64; 8],
    straighten: [i64; 8],
}

impl BitTransposition {
    /// Output `k` will have, in bit `r`, the parity of input `r` under `masks[k]`.
    const fn new(masks: [u8; 8]) -> Self {
        let (mut skew, mut straighten, mut i) = ([0; 8], [0; 8], 0);
        while i < 64 {
            let (register, bit) = (i / 8, i % 8);
            skew[register] |= (masks[bit ^ register] as i64) << (56 - 8 * bit);
            straighten[register] |= (BITS[bit ^ register] as i64) << (56 - 8 * bit);
            i += 1;
        }
        Self { skew, straighten }
    }

    /// The bits are skewed, picked along diagonals, and straightened.
    #[inline]
    #[target_feature(enable = "avx512bw,gfni")]
    pub fn apply(&self, mut v: [__m512i; 8]) -> [__m512i; 8] {
        let times = |bytes, matrix| _mm512_gf2p8affine_epi64_epi8::<0>(bytes, _mm512_set1_epi64(matrix));
        each!(R < 8 { v[R] = times(v[R], self.skew[R]) });
        each!(S in [0 1 2] {
            let (old, swapped) = (v, _mm512_set1_epi8([0xAAu8, 0xCC, 0xF0][S] as i8));
            each!(R < 8 { v[R] = _mm512_ternarylogic_epi64::<0xCA>(swapped, old[R ^ 1 << S], old[R]) });
        });
        each!(R < 8 { v[R] = times(v[R], self.straighten[R]) });
        v
    }
}

/// Swaps the number of a byte in its 64-bit word with the number of a register among eight.
#[inline]
#[target_feature(enable = "avx512bw")]
pub fn transpose_bytes(mut v: [__m512i; 8]) -> [__m512i; 8] {
    let in_place = _mm512_set4_epi32(0x0F0E_0D0C, 0x0B0A_0908, 0x0706_0504, 0x0302_0100);
    each!(S in [0 1 2] {
        let (old, high) = (v, u64::from_ne_bytes([[0xAA, 0xCC, 0xF0][S]; 8]));
        let across = _mm512_xor_si512(in_place, _mm512_set1_epi8(1 << S));
        each!(R < 8 {
            let swapped = if R & 1 << S == 0 { high } else { !high };
            v[R] = _mm512_mask_shuffle_epi8(old[R], swapped, old[R ^ 1 << S], across);
        });
    });
    v
}
