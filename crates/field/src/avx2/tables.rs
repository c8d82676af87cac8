//! Coefficients into the tables that nibbles are looked up in.

use std::arch::x86_64::*;

use super::row::load;
use crate::identity::STORED;
use crate::packed::ROWS;
use crate::unroll::each;

/// For each four rows of a block, what each of the 16 nibbles adds to a byte of sums.
pub type Tables = [__m128i; ROWS / 4];

/// Stores what [`tables_of`] gave for one third of a block's rows, which were [`by_nibble`].
#[inline]
#[target_feature(enable = "avx2")]
pub fn set_tables(tables: &mut Tables, third: usize, four: usize, two: __m256i) {
    // SAFETY: a register is two tables.
    *tables[8 * third + 2 * four..].first_chunk_mut().expect("a third has 8 tables") =
        unsafe { std::mem::transmute::<__m256i, [__m128i; 2]>(two) };
}

/// Moves the low four of each eight of 32 rows into the low half of the register, and the high four into the high half.
#[inline]
#[target_feature(enable = "avx2")]
pub fn by_nibble(rows: __m256i) -> __m256i {
    _mm256_permutevar8x32_epi32(rows, _mm256_setr_epi32(0, 2, 4, 6, 1, 3, 5, 7))
}

/// In each half of a register, the 16 sums of bytes `4 * four..4 * four + 4` of that half of `columns`.
#[inline]
#[target_feature(enable = "avx2")]
pub fn tables_of(columns: __m256i, four: usize) -> __m256i {
    let mut tables = _mm256_setzero_si256();
    each!(R < 4 {
        // An index with its top bit set looks up zero.
        let entries = const {
            let (mut entries, mut entry) = ([0x80; 32], 0);
            while entry < 32 {
                entries[entry | 1 << R] = R as u8;
                entry += 1;
            }
            entries
        };
        let [entries] = load(&entries, 0);
        let indices = _mm256_add_epi8(entries, _mm256_set1_epi8(4 * four as i8));
        tables = _mm256_xor_si256(tables, _mm256_shuffle_epi8(columns, indices));
    });
    tables
}

/// Swaps bit `S` of a bit's number in its byte with bit `S` of a register's number.
#[inline]
#[target_feature(enable = "avx2")]
fn swap_bits<const S: i32, const N: usize>(mut v: [__m256i; N]) -> [__m256i; N] {
    let (step, low) = (1usize << S, _mm256_set1_epi8([0x55, 0x33, 0x0F][S as usize]));
    let shift = _mm_cvtsi32_si128(1 << S);
    each!(R < 8 {
        if R < N && (R / step).is_multiple_of(2) {
            let (a, b) = (R % N, (R + step) % N);
            let differing = _mm256_and_si256(_mm256_xor_si256(_mm256_srl_epi64(v[a], shift), v[b]), low);
            (v[a], v[b]) = (_mm256_xor_si256(v[a], _mm256_sll_epi64(differing, shift)), _mm256_xor_si256(v[b], differing));
        }
    });
    v
}

/// Swaps the number of a bit in its byte with the number of a register among eight.
#[inline]
#[target_feature(enable = "avx2")]
pub fn transpose(v: [__m256i; 8]) -> [__m256i; 8] {
    swap_bits::<2, 8>(swap_bits::<1, 8>(swap_bits::<0, 8>(v)))
}

/// The stored planes, from the planes of single bits. Shared sums make 13 additions of 25.
#[inline]
#[target_feature(enable = "avx2")]
pub fn stored_planes(bits: [__m256i; 8]) -> [__m256i; 8] {
    const { assert!(matches!(STORED, [85, 141, 95, 164, 24, 240, 13, 191]), "the sums below are for these masks") };
    let xor = _mm256_xor_si256;
    let (of_02, of_46, of_57) = (xor(bits[0], bits[2]), xor(bits[4], bits[6]), xor(bits[5], bits[7]));
    let of_023 = xor(of_02, bits[3]);
    let of_0123 = xor(of_023, bits[1]);
    [
        xor(of_02, of_46),
        xor(of_023, bits[7]),
        xor(of_0123, of_46),
        xor(bits[2], of_57),
        xor(bits[3], bits[4]),
        xor(of_46, of_57),
        of_023,
        xor(xor(of_0123, bits[4]), of_57),
    ]
}
