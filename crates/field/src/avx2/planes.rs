//! The [plane product](crate::planes) with `vpshufb`. A nibble holds one plane of 4 inputs, and a matrix is the table of
//! what each of the 16 nibbles adds to 8 outputs. So 24 lookups do the work of 64 of the plain product's.

use std::{arch::x86_64::*, marker::PhantomData};

use super::look_up::look_up;
use super::row::{load, put};
use super::tables::{Tables, by_nibble, set_tables, stored_planes, tables_of, transpose};
use super::vector::Vector;
use crate::identity::{PLANES, TOUR};
use crate::packed::{COLUMNS, ROWS};
use crate::planes::{Ahead, EIGHTS, GROUP, Line, Mode, SHARE, Steps, Tile, tour, weigh};
use crate::unroll::each;

/// Tables go by plane and then by group.
pub struct Lookups<V>(PhantomData<V>);

impl<V: Vector> Steps for Lookups<V> {
    fn matrix_lines(outputs: usize) -> usize {
        PLANES * outputs.div_ceil(GROUP) * size_of::<Tables>() / size_of::<Line>()
    }

    /// Tables are linear in the coefficients, so only those of the stored planes are looked up.
    #[target_feature(enable = "avx2")]
    unsafe fn prepare(coefficients: &[&[u8; ROWS]], matrices: &mut [Line]) {
        let (groups, zero) = (coefficients.len().div_ceil(GROUP), _mm256_setzero_si256());
        // SAFETY: any bytes are tables.
        let tables = unsafe { matrices.align_to_mut::<Tables>().1 };
        for (group, lists) in coefficients.chunks(GROUP).enumerate() {
            for third in 0..ROWS / 32 {
                let mut bytes = [zero; 8];
                for (list, bytes) in lists.iter().zip(&mut bytes) {
                    *bytes = by_nibble(load::<1>(&list[..], 32 * third)[0]);
                }
                let columns = stored_planes(transpose(bytes));
                for four in 0..4 {
                    let mut stored = columns;
                    each!(P < 8 { stored[P] = tables_of(columns[P], four) });
                    let store = |plane: usize, two| set_tables(&mut tables[plane * groups + group], third, four, two);
                    tour(stored, zero, |a, b| _mm256_xor_si256(a, b), store);
                }
            }
        }
    }

    unsafe fn add_tile(tile: &Tile, ahead: impl Ahead, matrices: &[Line], sums: &mut [Line]) {
        // SAFETY: the caller vouches for the instructions, and any bytes are registers or tables.
        unsafe {
            let (tables, sums) = (matrices.align_to().1, sums.align_to_mut().1);
            V::enabled(
                #[inline(always)]
                || multiply::<V>(&*tile.as_ptr().cast(), ahead, tables, sums),
            );
        }
    }

    #[target_feature(enable = "avx2")]
    unsafe fn drain(sums: &[Line], outputs: &mut [&mut [u8]], at: usize, mode: Mode) {
        let groups = outputs.len().div_ceil(GROUP);
        // SAFETY: any bytes are registers.
        let sums = unsafe { sums.align_to::<[__m256i; COLUMNS / 32]>().1 };
        for (group, outputs) in outputs.chunks_mut(GROUP).enumerate() {
            for column in (0..COLUMNS).step_by(32) {
                let plane = |plane: usize| sums[plane * groups + group][column / 32];
                let bits = weigh(plane, _mm256_setzero_si256(), |a, b| _mm256_xor_si256(a, b));
                for (output, bytes) in outputs.iter_mut().zip(transpose(bits)) {
                    put(output, at + column, bytes, mode);
                }
            }
        }
    }
}

/// One plane of a tile.
type Plane<V> = [<V as Vector>::Row; EIGHTS];

/// For each plane, a few groups at a time keep their sums in registers while the plane's nibbles stream past them.
///
/// # Safety
///
/// The processor must have registers like `V`.
#[inline(always)]
unsafe fn multiply<V: Vector>(stored: &[Plane<V>; 8], ahead: impl Ahead, tables: &[Tables], sums: &mut [V::Row]) {
    let (groups, few) = (sums.len() / PLANES, V::ROWS_OF_SUMS);
    let mut made = stored[0];
    let (mut low, mut high) = (made, made);
    for (p, plane) in TOUR.iter().enumerate() {
        let (tables, sums) = (&tables[p * groups..][..groups], &mut sums[p * groups..][..groups]);
        let [first, second] = plane.parts(stored);
        // The first groups make the nibbles as they go, which hides those loads and stores behind their lookups.
        macro_rules! make {
            ($keeps:literal, $two:literal) => {
                // SAFETY: the caller vouches for the instructions.
                unsafe {
                    look_up::<V>(
                        tables,
                        sums,
                        #[inline(always)]
                        |eight, across| {
                            if across == 0 {
                                ahead.prefetch(p * SHARE + eight * SHARE.div_ceil(EIGHTS));
                            }
                            let (made, mut bytes) = (&mut made[eight].as_mut()[across], first[eight].as_ref()[across]);
                            if $two {
                                bytes = bytes.xor(second[eight].as_ref()[across]);
                            }
                            *made = if $keeps { bytes.xor(*made) } else { bytes };
                            let nibbles = made.split();
                            [low[eight].as_mut()[across], high[eight].as_mut()[across]] = nibbles;
                            nibbles
                        },
                    )
                }
            };
        }
        match (plane.keeps, plane.adds.is_power_of_two()) {
            (false, true) => make!(false, false),
            (false, false) => make!(false, true),
            (true, true) => make!(true, false),
            (true, false) => make!(true, true),
        }
        for (tables, sums) in tables.chunks(few).zip(sums.chunks_mut(few)).skip(1) {
            // SAFETY: as above.
            unsafe {
                look_up::<V>(tables, sums, |eight, across| [low[eight].as_ref()[across], high[eight].as_ref()[across]])
            };
        }
    }
}
