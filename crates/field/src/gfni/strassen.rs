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
    let mut buffers = [[[zero; 2]; BLOCK]; 2];
    let [mut tile, mut next] = buffers.each_mut();
    let distance = knob("AHEAD", 3);
    let band = tiles * TILE;
    let places = (0..width).step_by(band).flat_map(|start| {
        inputs.chunks(BLOCK).flat_map(move |rows| (start..width.min(start + band)).step_by(TILE).map(move |at| (rows, at)))
    });
    let (mut near, mut far) = (places.clone().skip(1), places.skip(distance));
    for (to, row) in tile.iter_mut().zip(inputs) {
        *to = load(row, 0);
    }
    for start in (0..width).step_by(band) {
        let columns = (start..width.min(start + band)).step_by(TILE);
        own.fill(_mm_setzero_si128());
        for first in (0..inputs.len()).step_by(BLOCK) {
            spread(coefficients, inputs.len(), first, &mut words, &mut own);
            for sums in sums.chunks_exact_mut(per_tile).take(columns.len()) {
                let (near, far) = (near.next().unwrap_or_default(), far.next().unwrap_or_default());
                multiply_tile(tile, &words, sums, next, near, far);
                std::mem::swap(&mut tile, &mut next);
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
fn multiply_tile(tile: &Tile, words: &[Words], sums: &mut [__m512i], next: &mut Tile, near: (&[&[u8]], usize), far: (&[&[u8]], usize)) {
    const B11: usize = 0;
    const B12: usize = 1;
    const B21: usize = 2 * ROWS;
    const B22: usize = 2 * ROWS + 1;
    const OPERANDS: [(usize, Option<usize>); PRODUCTS] = [(B11, Some(B22)), (B11, None), (B12, Some(B22)), (B21, Some(B11)), (B22, None), (B11, Some(B12)), (B21, Some(B22))];
    let count = words.len() / PRODUCTS;
    let tile = tile.as_flattened();
    let mut moved = 0;
    let mut credit = 0;
    macro_rules! fetch { () => {{
        next[moved] = load(near.0.get(moved).copied().unwrap_or_default(), near.1);
        moved += 1;
    }}}
    let mut asked = 0;
    let mut owed = 0;
    macro_rules! ask { ($n:expr) => {{
        if let Some(row) = far.0.get(asked / 2) {
            for v in 0..$n { _mm_prefetch::<{HINT as i32}>(row.as_ptr().wrapping_add(far.1 + (asked % 2 + v) * 64).cast()); }
        }
        asked += $n;
    }}}
    if MODE == 3 { while moved < BLOCK { fetch!() } }
    for (p, (first, second)) in OPERANDS.into_iter().enumerate() {
        if MODE == 1 {
            while moved < BLOCK.min(7 * (p + 1)) { fetch!() }
        }
        let mut rows = [_mm512_setzero_si512(); ROWS];
        let first = &tile[first..][..2 * ROWS - 1];
        for i in 0..ROWS {
            rows[i] = first[2 * i];
        }
        if let Some(second) = second {
            let second = &tile[second..][..2 * ROWS - 1];
            for i in 0..ROWS {
                rows[i] = _mm512_xor_si512(rows[i], second[2 * i]);
            }
        }
        let (common, sums) = sums[p * (count + 1)..][..count + 1].split_last_mut().unwrap();
        for i in (0..2 * PAIRS).step_by(4) {
            *common = xor3(*common, _mm512_gf2p8mul_epi8(rows[i], rows[i + 1]), _mm512_gf2p8mul_epi8(rows[i + 2], rows[i + 3]));
        }
        let limit = BLOCK.min(7 * (p + 1));
        for (sum, Words(words)) in sums.iter_mut().zip(&words[p * count..]) {
            if MODE == 0 {
                credit += 7;
                if credit >= count && moved < BLOCK {
                    credit -= count;
                    fetch!();
                }
            }
            if MODE == 2 && moved < limit { fetch!() }
            if ASK == 1 && asked < 2 * limit { ask!(1) }
            if ASK == 2 { owed += 7; if owed >= count { owed -= count; ask!(2) } }
            if ASK == 3 && asked < 96 { ask!(1) }
            if ASK == 4 { owed += 14; while owed >= count { owed -= count; ask!(1) } }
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
            let mut total = *sum;
            for j in 0..PAIRS / 2 {
                total = xor3(total, pair(4 * j), pair(4 * j + 2));
            }
            for j in PAIRS..ROWS / 2 {
                total = xor3(total, plain(2 * j), plain(2 * j + 1));
            }
            *sum = total;
        }
        while moved < limit { fetch!() }
        if ASK > 0 { while asked < 2 * limit { ask!(1) } }
    }
}
