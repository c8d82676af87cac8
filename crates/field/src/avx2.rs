//! The matrix product for processors with no field multiplier: `c·x = c·(x & 0x0f) + c·(x & 0xf0)`, and each half is
//! a 16-entry table that one shuffle looks up. The tables are computed, never fetched by a coefficient's value.

use std::{arch::x86_64::*, array};

use crate::{Kernel, KernelError, mul};

/// Columns handled at once: two registers.
const TILE: usize = 64;
/// Inputs that share one trip through the outputs.
const BLOCK: usize = 16;
/// Outputs whose sums stay in registers.
const GROUP: usize = 4;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
}

pub fn multiply_add(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    assert!(is_supported(), "{}", KernelError::Unsupported(Kernel::Avx2));
    // SAFETY: the processor has AVX2.
    unsafe { product(coefficients, inputs, outputs) }
}

#[target_feature(enable = "avx2")]
fn product(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    let stride = inputs.len();
    for (block, inputs) in inputs.chunks(BLOCK).enumerate() {
        for (group, outputs) in outputs.chunks_mut(GROUP).enumerate() {
            let coefficients = &coefficients[group * GROUP * stride + block * BLOCK..];
            match outputs.len() {
                1 => add_block::<1>(coefficients, stride, inputs, outputs),
                2 => add_block::<2>(coefficients, stride, inputs, outputs),
                3 => add_block::<3>(coefficients, stride, inputs, outputs),
                _ => add_block::<GROUP>(coefficients, stride, inputs, outputs),
            }
        }
    }
}

#[target_feature(enable = "avx2")]
fn add_block<const N: usize>(coefficients: &[u8], stride: usize, inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    let mut tables = [[[_mm_setzero_si128(); 2]; N]; BLOCK];
    for (i, tables) in tables[..inputs.len()].iter_mut().enumerate() {
        *tables = array::from_fn(|o| nibble_tables(coefficients[o * stride + i]));
    }
    let nibble = _mm256_set1_epi8(0x0f);
    for at in (0..outputs[0].len()).step_by(TILE) {
        let mut sums = [[_mm256_setzero_si256(); 2]; N];
        for (input, tables) in inputs.iter().zip(&tables) {
            _mm_prefetch::<_MM_HINT_T0>(input.as_ptr().wrapping_add(at + 4 * TILE).cast());
            for (v, bytes) in load(input, at).into_iter().enumerate() {
                let low = _mm256_and_si256(bytes, nibble);
                let high = _mm256_and_si256(_mm256_srli_epi16::<4>(bytes), nibble);
                for (sums, tables) in sums.iter_mut().zip(tables) {
                    let low = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(tables[0]), low);
                    let high = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(tables[1]), high);
                    sums[v] = _mm256_xor_si256(sums[v], _mm256_xor_si256(low, high));
                }
            }
        }
        for (output, sums) in outputs.iter_mut().zip(sums) {
            add(&mut output[at..], sums);
        }
    }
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

/// The tile of `row` that starts at `at`, padded with zeros.
#[inline]
fn load(row: &[u8], at: usize) -> [__m256i; 2] {
    let rest = row.get(at..).unwrap_or_default();
    let bytes: [u8; TILE] = rest.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; TILE];
        padded[..rest.len()].copy_from_slice(rest);
        padded
    });
    // SAFETY: both types are 64 bytes of plain data.
    unsafe { std::mem::transmute(bytes) }
}

/// Adds as much of a tile as fits to the start of `row`.
#[inline]
fn add(row: &mut [u8], tile: [__m256i; 2]) {
    // SAFETY: both types are 64 bytes of plain data.
    let bytes: [u8; TILE] = unsafe { std::mem::transmute(tile) };
    match row.first_chunk_mut::<TILE>() {
        Some(whole) => *whole = array::from_fn(|i| whole[i] ^ bytes[i]),
        None => row.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte),
    }
}
