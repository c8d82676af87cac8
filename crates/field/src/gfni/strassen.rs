//! Experiment: Strassen's and Winograd's tricks, with every choice read from the environment.

use std::{arch::x86_64::*, cell::Cell, sync::LazyLock};

const ROWS: usize = 24;
type Operand = [__m512i; ROWS];
#[derive(Clone, Copy)]
#[repr(C, align(32))]
struct Words([i32; ROWS]);

fn knob(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}
pub static KNOBS: LazyLock<[usize; 5]> =
    LazyLock::new(|| [knob("LEVELS", 1), knob("PAIRS", 6), knob("SUMS_KB", 512), knob("AHEAD", 256), knob("HINT", 1)]);

/// Bit `row * side + column` of each mask names a part: coefficients, inputs, outputs.
const fn recipes(levels: usize) -> [[u16; 3]; 49] {
    const ONE: [[u16; 3]; 7] = [[9, 9, 9], [12, 1, 12], [1, 10, 10], [8, 5, 5], [3, 8, 3], [5, 3, 8], [10, 12, 1]];
    let mut all = [[1; 3]; 49];
    let mut i = 0;
    while i < 49 * 3 {
        let (p, side) = (i / 3, i % 3);
        if levels == 1 {
            all[p][side] = ONE[p % 7][side];
        } else if levels == 2 {
            let (mut mask, mut bit) = (0, 0);
            while bit < 16 {
                let (r, c) = (bit / 4, bit % 4);
                mask |= (ONE[p / 7][side] >> (r / 2 * 2 + c / 2) & ONE[p % 7][side] >> (r % 2 * 2 + c % 2) & 1) << bit;
                bit += 1;
            }
            all[p][side] = mask;
        }
        i += 1;
    }
    all
}

#[inline]
fn pop(mask: &mut u16) -> usize {
    let part = mask.trailing_zeros() as usize;
    *mask &= *mask - 1;
    part
}

#[target_feature(enable = "avx512f,avx512bw,avx512vl,gfni")]
pub fn product(c: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    macro_rules! pick { ($($l:literal $w:literal),*) => { match (KNOBS[0], KNOBS[1]) { $(($l, $w) => run::<$l, $w>(c, inputs, outputs),)* _ => panic!() } } }
    pick!(0 0, 0 6, 1 0, 1 4, 1 6, 1 8, 2 0, 2 6);
}

#[inline]
#[target_feature(enable = "avx512f")]
fn xor3(a: __m512i, b: __m512i, c: __m512i) -> __m512i {
    _mm512_ternarylogic_epi32::<0x96>(a, b, c)
}

#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw,avx512vl,gfni")]
fn run<const L: usize, const W: usize>(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    thread_local!(static SUMS: Cell<Vec<__m512i>> = const { Cell::new(Vec::new()) });
    let (side, products) = (1usize << L, 7usize.pow(L as u32));
    let recipes = &const { &recipes(L) }[..products];
    let zero = _mm512_setzero_si512();
    let (width, count, step) = (outputs[0].len(), outputs.len().div_ceil(side), side * 64);
    let per_step = products * (count + 1);
    let most = (KNOBS[2] * 1024 / 64 / per_step).max(1);
    let steps = width.div_ceil(step).div_ceil(width.div_ceil(step).div_ceil(most));
    let band = steps * step;
    let mut sums = SUMS.take();
    if sums.len() < steps * per_step {
        sums.resize(steps * per_step, zero);
    }
    let mut words = vec![Words([0; ROWS]); products * count];
    let mut own = vec![0u64; products * count];
    let mut parts = [[zero; ROWS]; 16];
    let block = side * ROWS;
    let distance = KNOBS[3];
    let mut list = [std::ptr::null::<u8>(); 16 * ROWS];
    for start in (0..width).step_by(band) {
        let end = width.min(start + band);
        own.fill(0);
        for first in (0..inputs.len()).step_by(block) {
            let rows = &inputs[first..inputs.len().min(first + block)];
            for o in 0..count {
                let mut c = [_mm256_setzero_si256(); 16];
                for part in 0..side * side {
                    let (output, at) = (o * side + part / side, first + part % side * ROWS);
                    if output < outputs.len() {
                        let mask = super::inside(inputs.len(), at) as u32;
                        let from = coefficients.as_ptr().wrapping_add(output * inputs.len() + at);
                        c[part] = unsafe { _mm256_maskz_loadu_epi8(mask, from.cast()) };
                    }
                }
                for (p, recipe) in recipes.iter().enumerate() {
                    let (mut mask, mut sum) = (recipe[0], _mm256_setzero_si256());
                    while mask != 0 {
                        sum = _mm256_xor_si256(sum, c[pop(&mut mask) % 16]);
                    }
                    let (low, high) = (_mm256_castsi256_si128(sum), _mm256_extracti128_si256::<1>(sum));
                    let xy = _mm_gf2p8mul_epi8(low, _mm_srli_epi16::<8>(low));
                    own[p * count + o] ^= _mm_cvtsi128_si64(_mm_maskz_mov_epi8((1u32 << W).wrapping_sub(1) as u16, _mm_cvtepi16_epi8(xy))) as u64;
                    let spread = _mm512_mullo_epi32(_mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15), _mm512_set1_epi8(1));
                    let to = words[p * count + o].0.as_mut_ptr();
                    unsafe {
                        _mm512_storeu_si512(to.cast(), _mm512_shuffle_epi8(_mm512_broadcast_i32x4(low), spread));
                        _mm256_storeu_si256(to.add(16).cast(), _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(high), _mm512_castsi512_si256(spread)));
                    }
                }
            }
            let (next_rows, next_start) = if first + block < inputs.len() { (&inputs[first + block..], start) } else { (inputs, end) };
            let next_rows = &next_rows[..next_rows.len().min(block)];
            let lines = (end - start).div_ceil(step) * side;
            let (mut cursor_row, mut cursor_line) = (0, 0);
            for (at, sums) in (start..end).step_by(step).zip(sums.chunks_exact_mut(per_step)) {
                let mut listed = 0;
                if distance > 0 {
                    let (from, offset) = if at + distance < end { (rows, at + distance) } else { (next_rows, next_start + at + distance - start - lines * 64) };
                    for row in from {
                        for v in 0..side {
                            list[listed] = row.as_ptr().wrapping_add(offset + v * 64);
                            listed += 1;
                        }
                    }
                } else {
                    while listed < block * side && cursor_row < next_rows.len() {
                        let n = (lines - cursor_line).min(block * side - listed);
                        let from = next_rows[cursor_row].as_ptr().wrapping_add(next_start + cursor_line * 64);
                        for (i, entry) in list[listed..listed + n].iter_mut().enumerate() {
                            *entry = from.wrapping_add(i * 64);
                        }
                        listed += n;
                        cursor_line += n;
                        if cursor_line == lines {
                            (cursor_row, cursor_line) = (cursor_row + 1, 0);
                        }
                    }
                }
                for k in 0..side {
                    for i in 0..ROWS {
                        let row = rows.get(k * ROWS + i).copied().unwrap_or_default();
                        if at + step <= row.len() {
                            for v in 0..side {
                                parts[k * side + v][i] = unsafe { _mm512_loadu_si512(row.as_ptr().add(at + v * 64).cast()) };
                            }
                        } else {
                            for v in 0..side {
                                parts[k * side + v][i] = unsafe { _mm512_maskz_loadu_epi8(super::inside(row.len(), at + v * 64), row.as_ptr().wrapping_add(at + v * 64).cast()) };
                            }
                        }
                    }
                }
                let share = (block * side).div_ceil(products);
                for (p, recipe) in recipes.iter().enumerate() {
                    let ahead = &list[listed.min(p * share)..listed.min((p + 1) * share)];
                    visit::<W>(&parts, recipe[1], &words[p * count..][..count], &mut sums[p * (count + 1)..][..count + 1], ahead);
                }
            }
        }
        for own in &mut own {
            *own ^= *own >> 32;
            *own ^= *own >> 16;
            *own = ((*own ^ *own >> 8) & 0xff) * 0x0101_0101_0101_0101;
        }
        for (at, sums) in (start..end).step_by(step).zip(sums.chunks_exact_mut(per_step)) {
            for o in 0..count {
                let mut c = [zero; 16];
                for (p, recipe) in recipes.iter().enumerate() {
                    let sum = xor3(sums[p * (count + 1) + o], sums[p * (count + 1) + count], _mm512_set1_epi64(own[p * count + o] as i64));
                    let mut mask = recipe[2];
                    while mask != 0 {
                        let part = pop(&mut mask) % 16;
                        c[part] = _mm512_xor_si512(c[part], sum);
                    }
                }
                for part in 0..side * side {
                    if let Some(output) = outputs.get_mut(o * side + part / side) {
                        let at = at + part % side * 64;
                        let (mask, to) = (super::inside(output.len(), at), output.as_mut_ptr().wrapping_add(at).cast());
                        unsafe { _mm512_mask_storeu_epi8(to, mask, _mm512_xor_si512(c[part], _mm512_maskz_loadu_epi8(mask, to))) };
                    }
                }
            }
            sums.fill(zero);
        }
    }
    SUMS.set(sums);
}

#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw,avx512vl,gfni")]
fn visit<const W: usize>(parts: &[Operand; 16], mut mask: u16, words: &[Words], sums: &mut [__m512i], ahead: &[*const u8]) {
    let mut rows = parts[pop(&mut mask) % 16];
    while mask != 0 {
        let part = &parts[pop(&mut mask) % 16];
        for i in 0..ROWS {
            rows[i] = _mm512_xor_si512(rows[i], part[i]);
        }
    }
    let (common, sums) = sums.split_last_mut().unwrap();
    for i in (0..2 * W).step_by(4) {
        *common = xor3(*common, _mm512_gf2p8mul_epi8(rows[i], rows[i + 1]), _mm512_gf2p8mul_epi8(rows[i + 2], rows[i + 3]));
    }
    let mut ahead = ahead.iter();
    let each = ahead.len().div_ceil(words.len());
    for (sum, Words(words)) in sums.iter_mut().zip(words) {
        if let Some(line) = ahead.next() {
            _mm_prefetch::<_MM_HINT_T1>(line.cast());
            for _ in 1..each {
                if let Some(line) = ahead.next() {
                    _mm_prefetch::<_MM_HINT_T1>(line.cast());
                }
            }
        }
        let word = |i: usize| _mm512_set1_epi32(words[i]);
        let pair = |i: usize| _mm512_gf2p8mul_epi8(_mm512_xor_si512(rows[i], word(i + 1)), _mm512_xor_si512(rows[i + 1], word(i)));
        let plain = |i: usize| _mm512_gf2p8mul_epi8(rows[i], word(i));
        let mut total = *sum;
        for j in 0..W / 2 {
            total = xor3(total, pair(4 * j), pair(4 * j + 2));
        }
        for j in W..ROWS / 2 {
            total = xor3(total, plain(2 * j), plain(2 * j + 1));
        }
        *sum = total;
    }
}
