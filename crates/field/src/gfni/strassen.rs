//! The product for a large batch, with about two thirds of the multiplications. The multiplier is the scan's limit, and
//! additions can run beside it, so two identities trade the one for the other. Both are exact in this field.
//!
//! - **Strassen.** Coefficients `A`, inputs `B` and outputs `C` are each cut in four, and seven products of sums of
//!   quarters stand in for eight. Each product is summed over all inputs before it is added to its quarters of `C`.
//! - **Winograd.** `a·x + b·y = (a + y)(b + x) + a·b + x·y`, where `a·b` is the same for every output and `x·y` for
//!   every column. Only half the rows are paired this way: with more, additions would become the limit.
//!
//! An operand, 24 rows by 64 columns, stays in registers while the outputs stream past it.

use std::{arch::x86_64::*, cell::Cell, mem, ops::Range};

use super::row::{add, load, prefetch, upcoming, xor3};

const ROWS: usize = 24;
/// Rows `2i` and `2i + 1` of an operand share a multiplication when `i` is below this.
const PAIRS: usize = 6;
/// Inputs in a tile: the first half are `B11` and `B12`, the second `B21` and `B22`.
const BLOCK: usize = 2 * ROWS;
/// Columns in a tile: the first half are `B11` and `B21`, the second `B12` and `B22`.
const TILE: usize = 2 * 64;
const PRODUCTS: usize = 7;
/// Half the L2 cache of a Zen 5 core, or of one of two threads on a Xeon core.
const SUMS_BYTES: usize = 512 << 10;
const PREFETCH_BYTES: usize = 2 * TILE;

type Operand = [__m512i; ROWS];

/// What one pair of outputs multiplies an operand by. Each coefficient fills a 32-bit word, because a word is
/// broadcast as it is loaded and a byte would need a shuffle too.
#[derive(Clone, Copy)]
#[repr(C, align(32))]
struct Factors([i32; ROWS]);

/// The quarters of `A` in each product.
#[inline]
#[target_feature(enable = "avx512f")]
fn combine_coefficients([a11, a12, a21, a22]: [__m512i; 4]) -> [__m512i; PRODUCTS] {
    let xor = _mm512_xor_si512;
    [xor(a11, a22), xor(a21, a22), a11, a22, xor(a11, a12), xor(a21, a11), xor(a12, a22)]
}

/// The quarters of `B` in each product, counting `B11`, `B12`, `B21`, `B22` from 0.
const OPERANDS: [(usize, Option<usize>); PRODUCTS] =
    [(0, Some(3)), (0, None), (1, Some(3)), (2, Some(0)), (3, None), (0, Some(1)), (2, Some(3))];

/// The products in each quarter of `C`.
#[inline]
#[target_feature(enable = "avx512f")]
fn combine_products([m1, m2, m3, m4, m5, m6, m7]: [__m512i; PRODUCTS]) -> [[__m512i; 2]; 2] {
    let xor = _mm512_xor_si512;
    [[xor3(xor(m1, m4), m5, m7), xor(m3, m5)], [xor(m2, m4), xor3(xor(m1, m2), m3, m6)]]
}

/// Whether a product is large enough to repay the additions before and after the multiplications.
pub fn pays(inputs: usize, outputs: usize, width: usize) -> bool {
    inputs >= 2 * BLOCK && outputs >= 16 && width >= 4 * TILE
}

#[target_feature(enable = "avx512f,avx512bw,gfni")]
pub fn product(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    // Kept so that a call costs no page faults. All zero between calls.
    thread_local!(static SUMS: Cell<Vec<__m512i>> = const { Cell::new(Vec::new()) });

    let (width, twos) = (outputs[0].len(), outputs.len().div_ceil(2));
    // By tile, then by product: one sum for every two outputs, and last the sum of `a·b`.
    let sums_a_tile = PRODUCTS * (twos + 1);
    let bands = width.div_ceil(TILE).div_ceil((SUMS_BYTES / 64 / sums_a_tile).max(1));
    let band = width.div_ceil(bands).next_multiple_of(TILE);
    let mut sums = SUMS.take();
    sums.resize(sums.len().max(band / TILE * sums_a_tile), _mm512_setzero_si512());
    let mut factors = vec![Factors([0; ROWS]); PRODUCTS * twos];
    let mut quarters = [[_mm512_setzero_si512(); ROWS]; 4];

    for start in (0..width).step_by(band) {
        let columns = start..width.next_multiple_of(TILE).min(start + band);
        let sums = &mut sums[..columns.len() / TILE * sums_a_tile];
        let mut sums_of_xy = vec![[_mm_setzero_si128(); PRODUCTS]; twos];
        for first in (0..inputs.len()).step_by(BLOCK) {
            prepare_factors(coefficients, inputs.len(), first, &mut factors, &mut sums_of_xy);
            for (at, sums) in columns.clone().step_by(TILE).zip(sums.chunks_exact_mut(sums_a_tile)) {
                cut_tile(&inputs[first..], at, &mut quarters);
                let ahead = upcoming(inputs, first..first + BLOCK, columns.clone(), at + PREFETCH_BYTES);
                multiply_tile(&quarters, &factors, sums, ahead);
            }
        }
        drain(sums, &sums_of_xy, outputs, columns);
    }
    SUMS.set(sums);
}

/// The factors for the block of inputs from `first`, by product and then by pair of outputs.
#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn prepare_factors(
    coefficients: &[u8],
    stride: usize,
    first: usize,
    factors: &mut [Factors],
    sums_of_xy: &mut [[__m128i; PRODUCTS]],
) {
    let twos = sums_of_xy.len();
    let words = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    let fourfold = _mm512_mullo_epi32(words, _mm512_set1_epi8(1));
    for (two, (both, sums_of_xy)) in coefficients.chunks(2 * stride).zip(sums_of_xy).enumerate() {
        let (upper, lower) = both.split_at(stride);
        let ([a11], [a12]) = (load(upper, first), load(upper, first + ROWS));
        let ([a21], [a22]) = (load(lower, first), load(lower, first + ROWS));
        for (product, bytes) in combine_coefficients([a11, a12, a21, a22]).into_iter().enumerate() {
            let low = _mm512_castsi512_si128(bytes);
            // Byte `2i` gets the product of pair `i`.
            let xy = _mm_gf2p8mul_epi8(low, _mm_srli_epi16::<8>(low));
            sums_of_xy[product] = _mm_xor_si128(sums_of_xy[product], xy);
            let spread = [
                _mm512_shuffle_epi8(_mm512_broadcast_i32x4(low), fourfold),
                _mm512_shuffle_epi8(_mm512_shuffle_i32x4::<0b01_01_01_01>(bytes, bytes), fourfold),
            ];
            // SAFETY: takes the first 24 of 32 plain words.
            factors[product * twos + two] = unsafe { mem::transmute_copy(&spread) };
        }
    }
}

/// Copies a tile in one burst, so that its cache misses overlap. Rows missing from the last block keep what they
/// held, which is harmless: their coefficients are zero.
#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw")]
fn cut_tile(inputs: &[&[u8]], at: usize, quarters: &mut [Operand; 4]) {
    for ([left, right], rows) in quarters.as_chunks_mut().0.iter_mut().zip(inputs.chunks(ROWS)) {
        for ((left, right), row) in left.iter_mut().zip(right).zip(rows) {
            [*left, *right] = load(row, at);
        }
    }
}

/// Adds a tile's seven products to its sums, and meanwhile prefetches a later tile.
#[inline(never)]
#[target_feature(enable = "avx512f,gfni")]
fn multiply_tile(quarters: &[Operand; 4], factors: &[Factors], sums: &mut [__m512i], (ahead, at): (&[&[u8]], usize)) {
    let (xor, mul) = (_mm512_xor_si512, _mm512_gf2p8mul_epi8);
    let twos = factors.len() / PRODUCTS;
    let fetch = |line: usize| prefetch::<1>(ahead[line / 2], at + line % 2 * 64);
    for (product, &(first, second)) in OPERANDS.iter().enumerate() {
        let mut rows = quarters[first];
        if let Some(second) = second {
            for (row, other) in rows.iter_mut().zip(&quarters[second]) {
                *row = xor(*row, *other);
            }
        }
        let sums = &mut sums[product * (twos + 1)..][..=twos];
        for i in (0..2 * PAIRS).step_by(4) {
            sums[twos] = xor3(sums[twos], mul(rows[i], rows[i + 1]), mul(rows[i + 2], rows[i + 3]));
        }
        // A core has room for few misses, so they are asked for one at a time.
        let share = (2 * BLOCK).div_ceil(PRODUCTS);
        let mut lines = product * share..(2 * ahead.len()).min((product + 1) * share);
        for (sum, Factors(factors)) in sums.iter_mut().zip(&factors[product * twos..][..twos]) {
            if let Some(line) = lines.next() {
                fetch(line);
            }
            let factor = |i: usize| _mm512_set1_epi32(factors[i]);
            let paired = |i: usize| mul(xor(rows[i], factor(i + 1)), xor(rows[i + 1], factor(i)));
            let plain = |i: usize| mul(rows[i], factor(i));
            let four_rows = |i: usize| xor3(paired(2 * i), plain(2 * (PAIRS + i)), plain(2 * (PAIRS + i) + 1));
            // A tree with the old sum last, so that little waits for it to arrive from L2.
            let total = xor3(four_rows(0), four_rows(1), four_rows(2));
            *sum = xor3(xor3(total, four_rows(3), four_rows(4)), four_rows(5), *sum);
        }
        for line in lines {
            fetch(line);
        }
    }
}

/// Adds the finished products to the outputs, and leaves `sums` zero.
#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw")]
fn drain(sums: &mut [__m512i], sums_of_xy: &[[__m128i; PRODUCTS]], outputs: &mut [&mut [u8]], columns: Range<usize>) {
    let twos = sums_of_xy.len();
    let xy: Vec<[i32; PRODUCTS]> = sums_of_xy.iter().map(|sums| sums.map(total_of_pairs)).collect();
    for (at, sums) in columns.step_by(TILE).zip(sums.chunks_exact_mut(PRODUCTS * (twos + 1))) {
        let mut products = [_mm512_setzero_si512(); PRODUCTS];
        for (two, (outputs, xy)) in outputs.chunks_mut(2).zip(&xy).enumerate() {
            for (p, product) in products.iter_mut().enumerate() {
                let sums = &sums[p * (twos + 1)..][..=twos];
                *product = xor3(sums[two], sums[twos], _mm512_set1_epi32(xy[p]));
            }
            for (output, halves) in outputs.iter_mut().zip(combine_products(products)) {
                prefetch::<2>(output, at + 2 * TILE);
                add(output, at, halves);
            }
        }
        sums.fill(_mm512_setzero_si512());
    }
}

/// The sum of the bytes that belong to pairs, four times over.
fn total_of_pairs(sums: __m128i) -> i32 {
    // SAFETY: both types are 16 bytes of plain data.
    let sums: [[u8; 2]; 8] = unsafe { mem::transmute(sums) };
    i32::from_ne_bytes([sums[..PAIRS].iter().fold(0, |total, pair| total ^ pair[0]); 4])
}
