//! The [plane product](crate::planes) with `gf2p8affine`, which multiplies 64 bytes by an 8 x 8 bit matrix. One
//! instruction so serves 8 inputs and 8 outputs in one plane, and 24 of them do the work of 64 of the multiplier's.

use std::{arch::x86_64::*, array, mem::transmute, ops::Range};

use super::row::{add, load, xor3};
use crate::coefficients::Coefficients;
use crate::planes::identity::{PLANES, STORED, TOUR};
use crate::planes::{GROUP, Steps, Tile, each};

/// One plane of a tile. It stays in 24 registers while the groups of outputs stream past it.
type Operand<const EIGHTS: usize, const VECTORS: usize> = [[__m512i; VECTORS]; EIGHTS];
/// One group's matrices for a block, in one plane.
type Matrices<const EIGHTS: usize> = [i64; EIGHTS];

pub struct Gfni<const EIGHTS: usize, const VECTORS: usize>;

impl<const EIGHTS: usize, const VECTORS: usize> Steps for Gfni<EIGHTS, VECTORS> {
    const BLOCK: usize = 8 * EIGHTS;
    const TILE: usize = 64 * VECTORS;
    const MATRIX_BYTES: usize = PLANES * size_of::<Matrices<EIGHTS>>();

    /// A matrix is one plane of the coefficients, so they are cut just as the inputs are.
    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,gfni")]
    unsafe fn prepare(coefficients: Coefficients, outputs: usize, block: Range<usize>, matrices: &mut [u8]) {
        let groups = outputs.div_ceil(GROUP);
        for first in (0..Self::BLOCK).step_by(64) {
            let windows = windows(coefficients, block.start + first..block.end.min(block.start + first + 64));
            for group in 0..groups {
                // A matrix has its first output in its last byte.
                let mut bytes = [_mm512_setzero_si512(); 8];
                each!(O in [0 1 2 3 4 5 6 7] {
                    if group * GROUP + O < outputs {
                        bytes[7 - O] = pick(coefficients.list(group * GROUP + O), &windows);
                    }
                });
                let stored = TO_PLANES.apply(transpose_bytes(bytes));
                let mut plane = _mm512_setzero_si512();
                each!(P in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23] {
                    if !TOUR[P].keeps {
                        plane = _mm512_setzero_si512();
                    }
                    each!(S in [0 1 2 3 4 5 6 7] {
                        if TOUR[P].adds >> S & 1 == 1 {
                            plane = _mm512_xor_si512(plane, stored[S]);
                        }
                    });
                    // SAFETY: a register is 64 plain bytes.
                    let bytes = unsafe { transmute::<__m512i, [u8; 64]>(plane) };
                    let place = &mut matrices[(P * groups + group) * Self::BLOCK + first..];
                    if Self::BLOCK - first >= 64 { place[..64].copy_from_slice(&bytes) } else { place[..Self::BLOCK % 64].copy_from_slice(&bytes[..Self::BLOCK % 64]) }
                });
            }
        }
    }

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    unsafe fn add_tile(tile: Tile, ahead: Tile, matrices: &[u8], sums: &mut [u8]) {
        let mut stored = std::mem::MaybeUninit::<[Operand<EIGHTS, VECTORS>; 8]>::uninit();
        let stored = unsafe { &mut *stored.as_mut_ptr() };
        if tile.whole {
            cut::<EIGHTS, VECTORS, true>(tile, stored)
        } else {
            cut::<EIGHTS, VECTORS, false>(tile, stored)
        }
        // SAFETY: both are plain bytes, and both start on a cache line.
        let (matrices, sums) = unsafe { (matrices.align_to().1, sums.align_to_mut().1) };
        match crate::KNOBS.get(2) {
            0 => multiply::<EIGHTS, VECTORS, _MM_HINT_T0, false>(stored, matrices, sums, ahead),
            1 => multiply::<EIGHTS, VECTORS, _MM_HINT_T1, false>(stored, matrices, sums, ahead),
            2 => multiply::<EIGHTS, VECTORS, _MM_HINT_NTA, false>(stored, matrices, sums, ahead),
            _ => multiply::<EIGHTS, VECTORS, _MM_HINT_T1, true>(stored, matrices, sums, ahead),
        }
    }

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    unsafe fn drain(sums: &[u8], outputs: &mut [&mut [u8]], at: usize) {
        let groups = sums.len() / (PLANES * Self::TILE);
        for (group, outputs) in outputs.chunks_mut(GROUP).enumerate() {
            for column in (0..Self::TILE).step_by(64) {
                let mut bits = [_mm512_setzero_si512(); 8];
                each!(P in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23] {
                    let [sum] = load(sums, (P * groups + group) * Self::TILE + column);
                    each!(B in [0 1 2 3 4 5 6 7] {
                        if TOUR[P].weight >> B & 1 == 1 {
                            bits[B] = _mm512_xor_si512(bits[B], sum);
                        }
                    });
                });
                for (output, bytes) in outputs.iter_mut().zip(TO_BYTES.apply(bits)) {
                    add(output, at + column, [bytes]);
                }
            }
        }
    }
}

/// Swaps the number of a byte in its word with the number of a register among eight.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn transpose_bytes(mut v: [__m512i; 8]) -> [__m512i; 8] {
    each!(S in [0 1 2] {
        let (old, high) = (v, [0xAAAA_AAAA_AAAA_AAAA_u64, 0xCCCC_CCCC_CCCC_CCCC, 0xF0F0_F0F0_F0F0_F0F0][S]);
        let [across] = load(&array::from_fn::<u8, 64, _>(|byte| byte as u8 ^ 1 << S), 0);
        each!(R in [0 1 2 3 4 5 6 7] {
            v[R] = _mm512_mask_shuffle_epi8(old[R], if R >> S & 1 == 0 { high } else { !high }, old[R ^ 1 << S], across);
        });
    });
    v
}

/// The coefficients of up to 64 inputs. Also prefetches those of a later block.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2")]
fn pick(list: &[u8], windows: &[Window]) -> __m512i {
    let mut picked = _mm512_setzero_si512();
    for window in windows {
        let [bytes] = load(list, window.from);
        _mm_prefetch::<_MM_HINT_T1>(list.as_ptr().wrapping_add(window.from + 192).cast());
        if window.wanted == u64::MAX {
            return bytes;
        }
        picked =
            _mm512_mask_expand_epi8(picked, u64::MAX << window.to, _mm512_maskz_compress_epi8(window.wanted, bytes));
    }
    picked
}

/// Up to 64 bytes of a list of coefficients, of which the `wanted` ones go to consecutive inputs of a block.
struct Window {
    from: usize,
    wanted: u64,
    to: usize,
}

fn windows(coefficients: Coefficients, block: Range<usize>) -> Vec<Window> {
    let mut windows = Vec::new();
    let mut indices = block.map(|input| coefficients.index(input)).enumerate().peekable();
    while let Some((to, from)) = indices.next() {
        let (mut wanted, mut last) = (1, from);
        while let Some((_, index)) = indices.next_if(|&(_, index)| last < index && index < from + 64) {
            (wanted, last) = (wanted | 1 << (index - from), index);
        }
        windows.push(Window { from, wanted, to });
    }
    windows
}

/// Cuts a tile into the stored planes.
#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn cut<const EIGHTS: usize, const VECTORS: usize, const WHOLE: bool>(
    tile: Tile,
    stored: &mut [Operand<EIGHTS, VECTORS>; 8],
) {
    for eight in 0..EIGHTS {
        for v in 0..VECTORS {
            let mut bytes = [_mm512_setzero_si512(); 8];
            each!(R in [0 1 2 3 4 5 6 7] {
                [bytes[R]] = if WHOLE {
                    // SAFETY: a whole tile has all its rows and columns.
                    [unsafe { _mm512_loadu_si512(tile.rows.get_unchecked(8 * eight + R).as_ptr().add(tile.at + 64 * v).cast()) }]
                } else {
                    load(tile.rows.get(8 * eight + R).copied().unwrap_or_default(), tile.at + 64 * v)
                };
            });
            let planes = TO_PLANES.apply(bytes);
            each!(P in [0 1 2 3 4 5 6 7] { stored[P][eight][v] = planes[P]; });
        }
    }
}

#[inline(never)]
#[target_feature(enable = "avx512f,gfni")]
fn multiply<const EIGHTS: usize, const VECTORS: usize, const HINT: i32, const X: bool>(
    stored: &[Operand<EIGHTS, VECTORS>; 8],
    matrices: &[Matrices<EIGHTS>],
    sums: &mut [[__m512i; VECTORS]],
    ahead: Tile,
) {
    let groups = sums.len() / PLANES;
    let mut operand = [[_mm512_setzero_si512(); VECTORS]; EIGHTS];
    for (p, plane) in TOUR.iter().enumerate() {
        let [first, second] = [plane.adds.trailing_zeros(), plane.adds.ilog2()].map(|i| &stored[i as usize % 8]);
        macro_rules! set {
            ($k:ident, $v:ident, $value:expr) => {
                for $k in 0..EIGHTS {
                    for $v in 0..VECTORS {
                        operand[$k][$v] = $value;
                    }
                }
            };
        }
        match (plane.keeps, plane.adds.count_ones()) {
            (false, 1) => set!(k, v, first[k][v]),
            (false, _) => set!(k, v, _mm512_xor_si512(first[k][v], second[k][v])),
            (true, 1) => set!(k, v, _mm512_xor_si512(operand[k][v], first[k][v])),
            (true, _) => set!(k, v, xor3(operand[k][v], first[k][v], second[k][v])),
        }
        let share = (8 * EIGHTS).div_ceil(PLANES);
        for row in ahead.rows.get(p * share..).unwrap_or_default().iter().take(share) {
            (0..VECTORS).for_each(|v| _mm_prefetch::<HINT>(row.as_ptr().wrapping_add(ahead.at + 64 * v).cast()));
        }
        for (sums, matrices) in sums[p * groups..][..groups].iter_mut().zip(&matrices[p * groups..][..groups]) {
            if X {
                (0..VECTORS)
                    .for_each(|v| _mm_prefetch::<_MM_HINT_T0>(sums.as_ptr().wrapping_add(4 * VECTORS + v).cast()));
            }
            let mut sum = *sums;
            each!(K in [0 2 4 6 8 10] { if K < EIGHTS {
                // SAFETY: reads two of the matrices, and needs only the features enabled above.
                unsafe {
                    std::arch::asm!(
                        "vpbroadcastq {a}, qword ptr [{matrices} + {k}]",
                        "vpbroadcastq {b}, qword ptr [{matrices} + {k} + 8]",
                        "vgf2p8affineqb {x}, {upper_left}, {a}, 0",
                        "vgf2p8affineqb {y}, {lower_left}, {b}, 0",
                        "vpternlogq {left}, {x}, {y}, 0x96",
                        "vgf2p8affineqb {x}, {upper_right}, {a}, 0",
                        "vgf2p8affineqb {y}, {lower_right}, {b}, 0",
                        "vpternlogq {right}, {x}, {y}, 0x96",
                        matrices = in(reg) matrices, k = const 8 * K,
                        upper_left = in(zmm_reg) operand[K][0], upper_right = in(zmm_reg) operand[K][1],
                        lower_left = in(zmm_reg) operand[K + 1][0], lower_right = in(zmm_reg) operand[K + 1][1],
                        left = inout(zmm_reg) sum[0], right = inout(zmm_reg) sum[1],
                        a = out(zmm_reg) _, b = out(zmm_reg) _, x = out(zmm_reg) _, y = out(zmm_reg) _,
                        options(readonly, nostack, preserves_flags),
                    );
                }
            }});
            *sums = sum;
        }
    }
}

const TO_PLANES: Transposition = Transposition::new(STORED);
const TO_BYTES: Transposition = Transposition::new(SAME);
const SAME: [u8; 8] = [1, 2, 4, 8, 16, 32, 64, 128];

/// Swaps the number of a bit in its byte with the number of a register among eight.
struct Transposition {
    /// Bit matrices for each register, before and after the selections.
    skew: [i64; 8],
    straighten: [i64; 8],
}

impl Transposition {
    /// Output `k` will have, in bit `r`, the parity of input `r` under `masks[k]`.
    const fn new(masks: [u8; 8]) -> Self {
        let (mut skew, mut straighten, mut i) = ([0; 8], [0; 8], 0);
        while i < 64 {
            let (register, bit) = (i / 8, i % 8);
            skew[register] |= (masks[bit ^ register] as i64) << (56 - 8 * bit);
            straighten[register] |= (SAME[bit ^ register] as i64) << (56 - 8 * bit);
            i += 1;
        }
        Self { skew, straighten }
    }

    /// The bits are skewed, picked along diagonals, and straightened.
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn apply(&self, mut v: [__m512i; 8]) -> [__m512i; 8] {
        let times = |bytes, matrix| _mm512_gf2p8affine_epi64_epi8::<0>(bytes, _mm512_set1_epi64(matrix));
        each!(R in [0 1 2 3 4 5 6 7] { v[R] = times(v[R], self.skew[R]); });
        each!(S in [0 1 2] {
            let (old, swapped) = (v, _mm512_set1_epi8([0xAAu8, 0xCC, 0xF0][S] as i8));
            each!(R in [0 1 2 3 4 5 6 7] { v[R] = _mm512_ternarylogic_epi64::<0xCA>(swapped, old[R ^ 1 << S], old[R]); });
        });
        each!(R in [0 1 2 3 4 5 6 7] { v[R] = times(v[R], self.straighten[R]); });
        v
    }
}
