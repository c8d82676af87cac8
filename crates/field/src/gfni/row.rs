//! Registers to and from rows of any length and alignment.

use std::arch::x86_64::*;

use crate::planes::{Line, Mode};

#[inline(always)]
pub fn register(line: Line) -> __m512i {
    // SAFETY: both are 64 plain bytes.
    unsafe { std::mem::transmute(line) }
}

/// The `N` registers of `row` that start at `at`, padded with zeros.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
pub fn load<const N: usize>(row: &[u8], at: usize) -> [__m512i; N] {
    if let Some(whole) = row.get(at..at + N * 64) {
        // SAFETY: the slice is as long as the registers.
        return unsafe { whole.as_ptr().cast::<[__m512i; N]>().read_unaligned() };
    }
    let mut vectors = [_mm512_setzero_si512(); N];
    for (v, vector) in vectors.iter_mut().enumerate() {
        let Some(rest @ [_, ..]) = row.get(at + v * 64..) else { break };
        // SAFETY: the mask leaves out every byte beyond the row.
        *vector = unsafe { _mm512_maskz_loadu_epi8(inside(rest), rest.as_ptr().cast()) };
    }
    vectors
}

/// Adds or stores as much of `vector` as fits into `row`, from `at`.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
pub fn put(row: &mut [u8], at: usize, vector: __m512i, mode: Mode) {
    // SAFETY: a register is 64 plain bytes.
    let bytes: [u8; 64] = unsafe { std::mem::transmute(vector) };
    let rest = row.get_mut(at..).unwrap_or_default();
    match (mode, rest.first_chunk_mut()) {
        (Mode::Add, _) => add(row, at, [vector]),
        (Mode::Replace, Some(whole)) => *whole = bytes,
        (Mode::Replace, None) => rest.copy_from_slice(&bytes[..rest.len()]),
    }
}

/// Adds as much of `vectors` as fits into `row`, from `at`.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
pub fn add<const N: usize>(row: &mut [u8], at: usize, vectors: [__m512i; N]) {
    if let Some(whole) = row.get_mut(at..at + N * 64) {
        let mut sums = load::<N>(whole, 0);
        for v in 0..N {
            sums[v] = _mm512_xor_si512(sums[v], vectors[v]);
        }
        // SAFETY: the slice is as long as the registers.
        return unsafe { whole.as_mut_ptr().cast::<[__m512i; N]>().write_unaligned(sums) };
    }
    for (v, vector) in vectors.into_iter().enumerate() {
        let Some(rest @ [_, ..]) = row.get_mut(at + v * 64..) else { break };
        let (mask, start) = (inside(rest), rest.as_mut_ptr().cast());
        // SAFETY: the mask leaves out every byte beyond the row.
        unsafe { _mm512_mask_storeu_epi8(start, mask, _mm512_xor_si512(vector, _mm512_maskz_loadu_epi8(mask, start))) }
    }
}

/// Starts `N` cache lines of `row` on their way from memory to the L1 cache.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn prefetch<const N: usize>(row: &[u8], at: usize) {
    if at < row.len() {
        for v in 0..N {
            _mm_prefetch::<_MM_HINT_T0>(row.as_ptr().wrapping_add(at + v * 64).cast());
        }
    }
}

/// `a + b + c` in one instruction.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn xor3(a: __m512i, b: __m512i, c: __m512i) -> __m512i {
    _mm512_ternarylogic_epi32::<0x96>(a, b, c)
}

/// Which bytes of a register lie inside `rest`, which is not empty.
#[inline]
fn inside(rest: &[u8]) -> __mmask64 {
    u64::MAX >> (64 - rest.len().min(64))
}
