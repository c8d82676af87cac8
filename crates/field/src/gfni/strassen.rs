//! Experiment.

use std::{arch::x86_64::*, cell::Cell};

use super::{knob, row::{add, load, prefetch, xor3}};

const ROWS: usize = 24;
const PAIRS: usize = 6;
const BLOCK: usize = 2 * ROWS;
const TILE: usize = 128;
const PRODUCTS: usize = 7;

type Tile = [[__m512i; 2]; BLOCK];
#[derive(Clone, Copy)]
#[repr(C, align(32))]
struct Words([i32; ROWS]);

const fn on(name: Option<&str>, default: usize) -> usize {
    match name { Some(s) => match usize::from_str_radix(s, 10) { Ok(n) => n, _ => panic!() }, None => default }
}
const WP: usize = on(option_env!("WP"), 0);
const SP: usize = on(option_env!("SP"), 0);
const HINT: usize = on(option_env!("HINT"), 2);
const ASK: usize = on(option_env!("ASK"), 0);
const MODE: usize = on(option_env!("MODE"), 0);

#[target_feature(enable = "avx512f,avx512bw,gfni")]
pub fn product(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    thread_local!(static SUMS: Cell<Vec<__m512i>> = const { Cell::new(Vec::new()) });
    let zero = _mm512_setzero_si512();
    let (width, count) = (outputs[0].len(), outputs.len().div_ceil(2));
    let per_tile = PRODUCTS * (count + 1);
    let most = (knob("SUMS_KB", 512) * 1024 / 64 / per_tile).max(1);
    let tiles = width.div_ceil(TILE).div_ceil(width.div_ceil(TILE).div_ceil(most));
    let mut sums = SUMS.take();
    if sums.len() < tiles * per_tile {
        sums.resize(tiles * per_tile, zero);
    }
    let mut words = vec![Words([0; ROWS]); PRODUCTS * count];
    let mut own = vec![_mm_setzero_si128(); PRODUCTS * count];
    let mut tile = [[zero; ROWS]; 4];
    let distance = knob("AHEAD", 2);
    let band = tiles * TILE;
    let places = (0..width).step_by(band).flat_map(|start| {
        inputs.chunks(BLOCK).flat_map(move |rows| (start..width.min(start + band)).step_by(TILE).map(move |at| (rows, at)))
    });
    let (mut near, mut far) = (places.clone(), places.skip(distance));
    for start in (0..width).step_by(band) {
        let columns = (start..width.min(start + band)).step_by(TILE);
        own.fill(_mm_setzero_si128());
        for first in (0..inputs.len()).step_by(BLOCK) {
            spread(coefficients, inputs.len(), first, &mut words, &mut own);
            for sums in sums.chunks_exact_mut(per_tile).take(columns.len()) {
                let (near, far) = (near.next().unwrap_or_default(), far.next().unwrap_or_default());
                pack(&mut tile, near.0, near.1);
                multiply_tile(&tile, &words, sums, far);
            }
        }
        finish(&mut sums[..columns.len() * per_tile], &own, outputs, start);
    }
    SUMS.set(sums);
}

#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn spread(coefficients: &[u8], stride: usize, first: usize, words: &mut [Words], own: &mut [__m128i]) {
    let count = words.len() / PRODUCTS;
    let mut rows = coefficients.chunks_exact(stride);
    let x = _mm512_xor_si512;
    let fourfold = _mm512_mullo_epi32(_mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15), _mm512_set1_epi8(1));
    for o in 0..count {
        let (upper, lower) = (rows.next().unwrap_or_default(), rows.next().unwrap_or_default());
        let ([a11], [a12], [a21], [a22]) = (load(upper, first), load(upper, first + ROWS), load(lower, first), load(lower, first + ROWS));
        prefetch::<1>(upper, first + 2 * BLOCK);
        prefetch::<1>(lower, first + 2 * BLOCK);
        for (p, bytes) in [x(a11, a22), x(a21, a22), a11, a22, x(a11, a12), x(a21, a11), x(a12, a22)].into_iter().enumerate() {
            let low = _mm512_castsi512_si128(bytes);
            own[p * count + o] = _mm_xor_si128(own[p * count + o], _mm_gf2p8mul_epi8(low, _mm_srli_epi16::<8>(low)));
            let all = [_mm512_shuffle_epi8(_mm512_broadcast_i32x4(low), fourfold), _mm512_shuffle_epi8(_mm512_shuffle_i32x4::<0x55>(bytes, bytes), fourfold)];
            // SAFETY: plain data.
            words[p * count + o] = unsafe { std::mem::transmute_copy(&all) };
        }
    }
}

#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn finish(sums: &mut [__m512i], own: &[__m128i], outputs: &mut [&mut [u8]], start: usize) {
    let count = own.len() / PRODUCTS;
    let x = _mm512_xor_si512;
    for (o, outputs) in outputs.chunks_mut(2).enumerate() {
        let mut constants = [_mm512_setzero_si512(); PRODUCTS];
        for p in 0..PRODUCTS {
            // SAFETY: plain data.
            let bytes: [u8; 16] = unsafe { std::mem::transmute(own[p * count + o]) };
            constants[p] = _mm512_set1_epi8((0..PAIRS).fold(0, |sum, i| sum ^ bytes[2 * i]) as i8);
        }
        for (t, sums) in sums.chunks_exact_mut(PRODUCTS * (count + 1)).enumerate() {
            let mut m = constants;
            for p in 0..PRODUCTS {
                m[p] = xor3(m[p], sums[p * (count + 1) + o], sums[p * (count + 1) + count]);
            }
            let [m1, m2, m3, m4, m5, m6, m7] = m;
            let c = [[xor3(x(m1, m4), m5, m7), x(m3, m5)], [x(m2, m4), xor3(x(m1, m2), m3, m6)]];
            for (output, c) in outputs.iter_mut().zip(c) {
                add(output, start + t * TILE, c);
            }
        }
    }
    sums.fill(_mm512_setzero_si512());
}

#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn pack(tile: &mut [[__m512i; ROWS]; 4], rows: &[&[u8]], at: usize) {
    let (upper, lower) = tile.split_at_mut(2);
    for (half, rows) in [upper, lower].into_iter().zip(rows.chunks(ROWS)) {
        for (i, row) in rows.iter().enumerate().take(ROWS) {
            [half[0][i], half[1][i]] = load(row, at);
        }
    }
}

#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn multiply_tile(tile: &[[__m512i; ROWS]; 4], words: &[Words], sums: &mut [__m512i], far: (&[&[u8]], usize)) {
    const OPERANDS: [(usize, Option<usize>); PRODUCTS] = [(0, Some(3)), (0, None), (1, Some(3)), (2, Some(0)), (3, None), (0, Some(1)), (2, Some(3))];
    let count = words.len() / PRODUCTS;
    let mut asked = 0;
    macro_rules! ask { () => {{
        _mm_prefetch::<_MM_HINT_T1>(far.0[asked / 2].as_ptr().wrapping_add(far.1 + asked % 2 * 64).cast());
        asked += 1;
    }}}
    for (p, &(first, second)) in OPERANDS.iter().enumerate() {
        let mut rows = tile[first % 4];
        if let Some(second) = second {
            for i in 0..ROWS {
                rows[i] = _mm512_xor_si512(rows[i], tile[second % 4][i]);
            }
        }
        let (common, sums) = sums[p * (count + 1)..][..count + 1].split_last_mut().unwrap();
        for i in (0..2 * PAIRS).step_by(4) {
            *common = xor3(*common, _mm512_gf2p8mul_epi8(rows[i], rows[i + 1]), _mm512_gf2p8mul_epi8(rows[i + 2], rows[i + 3]));
        }
        let limit = (2 * far.0.len()).min(14 * (p + 1));
        for (sum, Words(words)) in sums.iter_mut().zip(&words[p * count..]) {
            if asked < limit { ask!() }
            if WP > 0 {
                _mm_prefetch::<_MM_HINT_T0>(words.as_ptr().wrapping_byte_add(WP).cast());
                _mm_prefetch::<_MM_HINT_T0>(words.as_ptr().wrapping_byte_add(WP + 64).cast());
            }
            if SP > 0 {
                _mm_prefetch::<_MM_HINT_T0>((&raw const *sum).wrapping_byte_add(SP).cast());
            }
            let word = |i: usize| _mm512_set1_epi32(words[i]);
            let pair = |i: usize| _mm512_gf2p8mul_epi8(_mm512_xor_si512(rows[i], word(i + 1)), _mm512_xor_si512(rows[i + 1], word(i)));
            let plain = |i: usize| _mm512_gf2p8mul_epi8(rows[i], word(i));
            let mut total;
            if MODE == 0 {
                total = *sum;
                for j in 0..PAIRS / 2 {
                    total = xor3(total, pair(4 * j), pair(4 * j + 2));
                }
                for j in PAIRS..ROWS / 2 {
                    total = xor3(total, plain(2 * j), plain(2 * j + 1));
                }
            } else if MODE == 1 {
                total = *sum;
                for j in 0..6 {
                    if j % 2 == 0 { total = xor3(total, pair(2 * j), pair(2 * j + 2)); }
                    total = xor3(total, plain(12 + 2 * j), plain(13 + 2 * j));
                }
            } else if MODE == 2 {
                let three = |j: usize| xor3(pair(2 * j), plain(12 + 2 * j), plain(13 + 2 * j));
                total = xor3(three(0), three(1), three(2));
                total = xor3(total, three(3), three(4));
                total = xor3(total, three(5), *sum);
            } else {
                total = pair(0);
                for j in 0..2 { total = xor3(total, pair(4 * j + 2), pair(4 * j + 4)); }
                total = xor3(total, pair(10), plain(12));
                for j in 0..5 { total = xor3(total, plain(13 + 2 * j), plain(14 + 2 * j)); }
                total = xor3(total, plain(23), *sum);
            }
            *sum = total;
        }
        while asked < limit { ask!() }
    }
}
