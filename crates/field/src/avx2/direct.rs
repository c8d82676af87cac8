//! The product over packed rows for so few outputs that a group of eight would be mostly waste.
//!
//! A byte is the sum of what each stored plane [`alone`] stands for. So each output looks up the stored planes as
//! they are, in tables of whole products, and its sums are bytes from the start.

use std::{arch::x86_64::*, marker::PhantomData};

use super::look_up::look_up;
use super::row::{load, put};
use super::tables::{Tables, by_nibble, set_tables, tables_of};
use super::vector::Vector;
use crate::identity::alone;
use crate::mul;
use crate::packed::{COLUMNS, ROWS};
use crate::planes::{Ahead, EIGHTS, Line, Mode, Steps, Tile};

/// Tables go by stored plane and then by output.
pub struct Direct<V>(PhantomData<V>);

/// For each stored plane, what it stands for times every low nibble, and times every high nibble.
const PRODUCTS: [[[u8; 32]; 2]; 8] = {
    let (mut products, mut i) = ([[[0; 32]; 2]; 8], 0);
    while i < 8 * 2 * 32 {
        let (plane, half, entry) = (i / 64, i / 32 % 2, i % 32);
        products[plane][half][entry] = mul(alone(plane), (entry as u8 % 16) << (4 * half));
        i += 1;
    }
    products
};

impl<V: Vector> Steps for Direct<V> {
    fn matrix_lines(outputs: usize) -> usize {
        8 * outputs * size_of::<Tables>() / size_of::<Line>()
    }

    fn sum_lines(outputs: usize) -> usize {
        outputs * COLUMNS / size_of::<Line>()
    }

    #[target_feature(enable = "avx2")]
    unsafe fn prepare(coefficients: &[&[u8; ROWS]], matrices: &mut [Line]) {
        // SAFETY: any bytes are tables.
        let tables = unsafe { matrices.align_to_mut::<Tables>().1 };
        for (products, tables) in PRODUCTS.iter().zip(tables.chunks_exact_mut(coefficients.len())) {
            let products = load(products.as_flattened(), 0);
            for (list, tables) in coefficients.iter().zip(tables) {
                for (third, bytes) in load::<{ ROWS / 32 }>(&list[..], 0).into_iter().enumerate() {
                    // SAFETY: this function has the instructions.
                    let columns = unsafe { _mm256_setzero_si256().add_lookups(products, by_nibble(bytes).split()) };
                    for four in 0..4 {
                        set_tables(tables, third, four, tables_of(columns, four));
                    }
                }
            }
        }
    }

    unsafe fn add_tile(tile: &Tile, ahead: impl Ahead, matrices: &[Line], sums: &mut [Line]) {
        // SAFETY: the caller vouches for the instructions, and any bytes are registers or tables.
        unsafe {
            let (tables, sums) = (matrices.align_to::<Tables>().1, sums.align_to_mut::<V::Row>().1);
            let stored: &[[V::Row; EIGHTS]; 8] = &*tile.as_ptr().cast();
            V::enabled(
                #[inline(always)]
                || {
                    for (p, tables) in tables.chunks_exact(sums.len()).take(8).enumerate() {
                        for (tables, sums) in tables.chunks(V::ROWS_OF_SUMS).zip(sums.chunks_mut(V::ROWS_OF_SUMS)) {
                            look_up::<V>(
                                tables,
                                sums,
                                #[inline(always)]
                                |eight, across| {
                                    if across.is_multiple_of(V::ACROSS / 2) {
                                        ahead.prefetch((p * EIGHTS + eight) * COLUMNS + across * size_of::<V>());
                                    }
                                    stored[p][eight].as_ref()[across].split()
                                },
                            );
                        }
                    }
                },
            );
        }
    }

    #[target_feature(enable = "avx2")]
    unsafe fn drain(sums: &[Line], outputs: &mut [&mut [u8]], at: usize, mode: Mode) {
        // SAFETY: any bytes are registers.
        let sums = unsafe { sums.align_to::<[__m256i; COLUMNS / 32]>().1 };
        for (output, sums) in outputs.iter_mut().zip(sums) {
            for (at, &bytes) in (at..).step_by(32).zip(sums) {
                put(output, at, bytes, mode);
            }
        }
    }
}
