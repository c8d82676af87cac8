//! The [plane product](crate::planes) with `vpshufb`. A nibble holds one plane of 4 inputs, and a matrix is the table of
//! what each of the 16 nibbles adds to 8 outputs. So 24 lookups do the work of 64 of the plain product's.

use std::{arch::x86_64::*, mem::MaybeUninit, ops::Range};

use super::row::{load, put};
use crate::coefficients::Coefficients;
use crate::identity::{PLANES, STORED, TOUR};
use crate::kernel::Mode;
use crate::planes::{GROUP, Steps, TILE, Tile, each, prefetch, tour, weigh};

/// Sets of four inputs in a block.
pub const FOURS: usize = 16;

/// A tile's width of bytes.
type Row = [__m256i; 4];
/// One plane of a tile, as nibbles.
type Operand = [Row; FOURS];
/// One group's tables for a block, in one plane.
pub type Tables = [__m128i; FOURS];

pub struct Avx2;

impl Steps for Avx2 {
    const BLOCK: usize = 4 * FOURS;
    const MATRIX_BYTES: usize = size_of::<Tables>();
    const FEWEST_OUTPUTS: usize = 16;

    /// Tables are linear in the coefficients, so only those of the stored planes are looked up.
    #[target_feature(enable = "avx2")]
    unsafe fn prepare(coefficients: &Coefficients, outputs: usize, block: Range<usize>, matrices: &mut [u8]) {
        let (groups, zero) = (outputs.div_ceil(GROUP), _mm256_setzero_si256());
        // SAFETY: any bytes are registers.
        let tables = unsafe { matrices.align_to_mut::<[__m256i; FOURS / 2]>().1 };
        for half in 0..2 {
            let inputs = block.start + 32 * half..block.end.min(block.start + 32 * half + 32);
            let consecutive =
                inputs.len() == 32 && inputs.clone().skip(1).all(|input| coefficients.step(input) == Some(1));
            for group in 0..groups {
                let mut bytes = [zero; 8];
                for (output, bytes) in (group * GROUP..outputs).zip(&mut bytes) {
                    *bytes = pick(coefficients, output, inputs.clone(), consecutive);
                }
                let columns = stored_planes(transpose(bytes));
                for four in 0..4 {
                    let mut stored = columns;
                    each!(P < 8 { stored[P] = tables_of(columns[P], four) });
                    let store = |plane: usize, two| tables[plane * groups + group][4 * half + four] = two;
                    tour(stored, zero, |a, b| _mm256_xor_si256(a, b), store);
                }
            }
        }
    }

    #[target_feature(enable = "avx2")]
    unsafe fn add_tile(tile: Tile, ahead: Tile, matrices: &[u8], sums: &mut [u8]) {
        // SAFETY: any bytes are tables or sums.
        with_stored(tile, |stored| unsafe { multiply(stored, matrices.align_to().1, sums.align_to_mut().1, ahead) });
    }

    #[target_feature(enable = "avx2")]
    unsafe fn drain(sums: &[u8], outputs: &mut [&mut [u8]], at: usize, mode: Mode) {
        let groups = outputs.len().div_ceil(GROUP);
        // SAFETY: any bytes are registers.
        let sums = unsafe { sums.align_to::<Row>().1 };
        for (group, outputs) in outputs.chunks_mut(GROUP).enumerate() {
            for column in (0..TILE).step_by(32) {
                let plane = |plane: usize| sums[plane * groups + group][column / 32];
                let bits = weigh(plane, _mm256_setzero_si256(), |a, b| _mm256_xor_si256(a, b));
                for (output, bytes) in outputs.iter_mut().zip(transpose(bits)) {
                    put(output, at + column, bytes, mode);
                }
            }
        }
    }
}

/// The coefficients of up to 32 `inputs`, and then zeros. Also prefetches those of a later block.
#[inline]
#[target_feature(enable = "avx2")]
fn pick(coefficients: &Coefficients, output: usize, inputs: Range<usize>, consecutive: bool) -> __m256i {
    if consecutive {
        let (list, index) = (coefficients.list(output, inputs.start), coefficients.index(inputs.start));
        prefetch(list, index + 2 * Avx2::BLOCK);
        return load::<1>(list, index)[0];
    }
    let mut picked = [0; 32];
    picked.iter_mut().zip(inputs).for_each(|(picked, input)| *picked = coefficients.get(output, input));
    load::<1>(&picked, 0)[0]
}

/// In each half of a register, the 16 sums of bytes `4 * four..4 * four + 4` of that half of `columns`.
#[inline]
#[target_feature(enable = "avx2")]
fn tables_of(columns: __m256i, four: usize) -> __m256i {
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
fn transpose(v: [__m256i; 8]) -> [__m256i; 8] {
    swap_bits::<2, 8>(swap_bits::<1, 8>(swap_bits::<0, 8>(v)))
}

/// The stored planes, from the planes of single bits. Shared sums make 13 additions of 25.
#[inline]
#[target_feature(enable = "avx2")]
fn stored_planes(bits: [__m256i; 8]) -> [__m256i; 8] {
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

/// One register of a tile. `WHOLE` may be set only if the tile is.
#[inline]
#[target_feature(enable = "avx2")]
fn bytes<const WHOLE: bool>(tile: Tile, row: usize, column: usize) -> __m256i {
    if WHOLE {
        // SAFETY: a whole tile has all its rows and columns.
        return unsafe { _mm256_loadu_si256(tile.rows.get_unchecked(row).as_ptr().add(tile.at + column).cast()) };
    }
    load::<1>(tile.rows.get(row).copied().unwrap_or_default(), tile.at + column)[0]
}

/// Lends out a tile's stored planes, which start on a cache line.
#[inline]
#[target_feature(enable = "avx2")]
pub fn with_stored(tile: Tile, take: impl FnOnce(&[Operand; 8])) {
    #[repr(align(64))]
    struct Aligned<T>(T);
    let Aligned(stored) = &mut Aligned([[[MaybeUninit::uninit(); 4]; FOURS]; 8]);
    if tile.whole {
        cut::<true>(tile, stored)
    } else {
        cut::<false>(tile, stored)
    }
    // SAFETY: `cut` wrote every register.
    take(unsafe { &*stored.as_ptr().cast() });
}

/// Cuts a tile into the stored planes.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn cut<const WHOLE: bool>(tile: Tile, stored: &mut [[[MaybeUninit<__m256i>; 4]; FOURS]; 8]) {
    assert!(tile.whole || !WHOLE);
    let nibble = _mm256_set1_epi8(0x0F);
    for i in 0..4 * FOURS {
        let (four, v) = (i / 4, i % 4);
        // `prepare` stores the tables of inputs 16 apart side by side.
        let first = four / 8 * 32 + four % 2 * 16 + four % 8 / 2 * 4;
        let (mut rows, mut bits) = ([nibble; 4], [nibble; 8]);
        each!(R < 4 { rows[R] = bytes::<WHOLE>(tile, first + R, 32 * v) });
        let pairs = swap_bits::<1, 4>(swap_bits::<0, 4>(rows));
        each!(B < 4 {
            bits[B] = _mm256_and_si256(pairs[B], nibble);
            bits[B + 4] = _mm256_and_si256(_mm256_srli_epi64::<4>(pairs[B]), nibble);
        });
        let planes = stored_planes(bits);
        each!(P < 8 { stored[P][four][v].write(planes[P]); });
    }
}

#[inline(never)]
#[target_feature(enable = "avx2")]
fn multiply(stored: &[Operand; 8], tables: &[Tables], sums: &mut [Row], ahead: Tile) {
    let (groups, xor) = (sums.len() / PLANES, _mm256_xor_si256);
    let mut operand = [[_mm256_setzero_si256(); 4]; FOURS];
    for (p, plane) in TOUR.iter().enumerate() {
        let [first, second] = plane.parts(stored);
        ahead.prefetch_share::<Avx2>(p);
        // The first two groups make the operand as they go, which hides its loads and stores behind their lookups.
        let (tables, sums) = (&tables[p * groups..][..groups], &mut sums[p * groups..][..groups]);
        macro_rules! make {
            ($k:ident, $v:ident, $value:expr) => {
                look_up::<2>(tables, sums, |$k, $v| {
                    operand[$k][$v] = $value;
                    operand[$k][$v]
                })
            };
        }
        match (plane.keeps, plane.adds.is_power_of_two()) {
            (false, true) => make!(k, v, first[k][v]),
            (false, false) => make!(k, v, xor(first[k][v], second[k][v])),
            (true, true) => make!(k, v, xor(operand[k][v], first[k][v])),
            (true, false) => make!(k, v, xor(operand[k][v], xor(first[k][v], second[k][v]))),
        }
        for (tables, sums) in tables.chunks(2).zip(sums.chunks_mut(2)).skip(1) {
            match sums.len() {
                1 => look_up::<1>(tables, sums, |k, v| operand[k][v]),
                _ => look_up::<2>(tables, sums, |k, v| operand[k][v]),
            }
        }
    }
}

/// Adds one plane of a tile to the sums of the first `N` groups (one or two), which meanwhile stay in registers.
#[inline]
#[target_feature(enable = "avx2")]
fn look_up<const N: usize>(tables: &[Tables], sums: &mut [Row], mut nibbles: impl FnMut(usize, usize) -> __m256i) {
    let (tables, place) = (&tables[..N], sums.first_chunk_mut::<N>().expect("a batch has two groups or more"));
    let mut sums = *place;
    for k in 0..FOURS {
        let tables = [_mm256_broadcastsi128_si256(tables[0][k]), _mm256_broadcastsi128_si256(tables[N - 1][k])];
        each!(V < 4 {
            let nibbles = nibbles(k, V);
            for (sums, table) in sums.iter_mut().zip(tables) {
                sums[V] = _mm256_xor_si256(sums[V], _mm256_shuffle_epi8(table, nibbles));
            }
        });
    }
    *place = sums;
}
