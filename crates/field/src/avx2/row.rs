//! Registers to and from rows of any length and alignment.

use std::arch::x86_64::*;

use crate::planes::Mode;

/// The `N` registers of `row` that start at `at`, padded with zeros.
#[inline]
#[target_feature(enable = "avx2")]
pub fn load<const N: usize>(row: &[u8], at: usize) -> [__m256i; N] {
    let rest = row.get(at..).unwrap_or_default();
    let bytes = rest.as_chunks::<32>().0.first_chunk::<N>().copied().unwrap_or_else(|| {
        let mut padded = [[0; 32]; N];
        padded.as_flattened_mut()[..rest.len()].copy_from_slice(rest);
        padded
    });
    // SAFETY: both types are `N` registers of plain bytes.
    unsafe { std::mem::transmute_copy(&bytes) }
}

/// Adds or stores as much of `vector` as fits into `row`, from `at`.
#[inline]
#[target_feature(enable = "avx2")]
pub fn put(row: &mut [u8], at: usize, vector: __m256i, mode: Mode) {
    // SAFETY: a register is 32 plain bytes.
    let bytes: [u8; 32] = unsafe { std::mem::transmute(vector) };
    let rest = row.get_mut(at..).unwrap_or_default();
    match (mode, rest.first_chunk_mut()) {
        (Mode::Add, _) => add(row, at, [vector]),
        (Mode::Replace, Some(whole)) => *whole = bytes,
        (Mode::Replace, None) => rest.copy_from_slice(&bytes[..rest.len()]),
    }
}

/// Adds as much of `vectors` as fits into `row`, from `at`.
#[inline]
#[target_feature(enable = "avx2")]
pub fn add<const N: usize>(row: &mut [u8], at: usize, vectors: [__m256i; N]) {
    // SAFETY: both types are `N` registers of plain bytes.
    let bytes: [[u8; 32]; N] = unsafe { std::mem::transmute_copy(&vectors) };
    let xor = |row: &mut [u8]| row.iter_mut().zip(bytes.as_flattened()).for_each(|(sum, byte)| *sum ^= byte);
    // The same work twice, so that whole registers are unrolled.
    match row.get_mut(at..at + 32 * N) {
        Some(whole) => xor(whole),
        None => xor(row.get_mut(at..).unwrap_or_default()),
    }
}
