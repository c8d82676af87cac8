//! The plain product, for small batches and few inputs: `c·x = c·(x & 0x0f) + c·(x & 0xf0)`, and each half is a table.

use std::arch::x86_64::*;

use super::row::{add, load};
use crate::{mul, upcoming::upcoming};

/// Registers side by side in a tile: one output's sums fill half of the sixteen.
const VECTORS: usize = 8;
const TILE: usize = VECTORS * 32;
/// Inputs in a tile.
const BLOCK: usize = 16;

type Row = [__m256i; VECTORS];

#[target_feature(enable = "avx2")]
pub fn product(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    let mut tables = vec![[_mm_setzero_si128(); 2]; outputs.len() * inputs.len().min(BLOCK)];
    let mut nibbles = [[[_mm256_setzero_si256(); VECTORS]; 2]; BLOCK];
    let (width, share) = (outputs[0].len(), BLOCK.div_ceil(outputs.len()));
    for (first, block) in (0..).step_by(BLOCK).zip(inputs.chunks(BLOCK)) {
        for (tables, list) in tables.chunks_exact_mut(block.len()).zip(coefficients.chunks(inputs.len())) {
            for (tables, &coefficient) in tables.iter_mut().zip(&list[first..]) {
                *tables = nibble_tables(coefficient);
            }
        }
        for at in (0..width).step_by(TILE) {
            for (nibbles, input) in nibbles.iter_mut().zip(block) {
                *nibbles = split(load(input, at));
            }
            let (rows, later) = upcoming(inputs, first..first + BLOCK, 0..width.next_multiple_of(TILE), at + 2 * TILE);
            let mut shares = rows.chunks(share);
            for (output, tables) in outputs.iter_mut().zip(tables.chunks_exact(block.len())) {
                let ahead = shares.next().unwrap_or_default();
                add(output, at, look_up(tables, &nibbles, ahead, later));
            }
        }
    }
}

/// The low nibbles and the high nibbles, which every output then shares.
#[inline]
#[target_feature(enable = "avx2")]
fn split(row: Row) -> [Row; 2] {
    let (mut low, mut high, nibble) = (row, row, _mm256_set1_epi8(0x0f));
    for v in 0..VECTORS {
        low[v] = _mm256_and_si256(row[v], nibble);
        high[v] = _mm256_and_si256(_mm256_srli_epi16::<4>(row[v]), nibble);
    }
    [low, high]
}

/// One output's sums over a tile. Meanwhile prefetches the rows `ahead` from column `later`.
#[inline]
#[target_feature(enable = "avx2")]
fn look_up(tables: &[[__m128i; 2]], nibbles: &[[Row; 2]], ahead: &[&[u8]], later: usize) -> Row {
    let mut sums = [_mm256_setzero_si256(); VECTORS];
    for (i, (&table, nibbles)) in tables.as_flattened().iter().zip(nibbles.as_flattened()).enumerate() {
        if let Some(row) = ahead.get(i / 2) {
            let half = row.as_ptr().wrapping_add(later + i % 2 * TILE / 2);
            _mm_prefetch::<_MM_HINT_T0>(half.cast());
            _mm_prefetch::<_MM_HINT_T0>(half.wrapping_add(64).cast());
        }
        let table = _mm256_broadcastsi128_si256(table);
        for (sum, &nibbles) in sums.iter_mut().zip(nibbles) {
            *sum = _mm256_xor_si256(*sum, _mm256_shuffle_epi8(table, nibbles));
        }
    }
    sums
}

/// `coefficient` times every low nibble, and times every high nibble.
#[inline]
#[target_feature(enable = "avx2")]
fn nibble_tables(coefficient: u8) -> [__m128i; 2] {
    /// For each bit of a coefficient, the tables of that bit alone.
    const BY_BIT: [[u8; 32]; 8] = {
        let (mut tables, mut i) = ([[0; 32]; 8], 0);
        while i < 8 * 16 {
            let (bit, nibble) = (i / 16, i % 16);
            tables[bit][nibble] = mul(1 << bit, nibble as u8);
            tables[bit][16 + nibble] = mul(1 << bit, (nibble as u8) << 4);
            i += 1;
        }
        tables
    };
    let (mut bits, mut tables) = (_mm256_set1_epi8(coefficient as i8), _mm256_setzero_si256());
    for table in BY_BIT.iter().rev() {
        // SAFETY: the table is 32 bytes long.
        let table = unsafe { _mm256_loadu_si256(table.as_ptr().cast()) };
        tables = _mm256_blendv_epi8(tables, _mm256_xor_si256(tables, table), bits);
        bits = _mm256_add_epi8(bits, bits);
    }
    [_mm256_castsi256_si128(tables), _mm256_extracti128_si256::<1>(tables)]
}
