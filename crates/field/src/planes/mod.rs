//! The product over [packed](crate::packed) rows, as 24 matrix products over GF(2).
//!
//! The field's multiplier spends 64 products of single bits on a pair of bytes, where [24 are enough](crate::identity).
//! In one plane a byte holds one bit of each of 8 rows, a byte of the sums holds one bit of each of 8 outputs, and the
//! coefficients between them are a small bit matrix. So the work has three steps, and the middle one is most of it:
//!
//! 1. A block's coefficients are turned into matrices, once for all its tiles.
//! 2. Each plane of a tile is made from the stored ones, multiplied by its matrices, and added to that plane's sums.
//! 3. The sums are weighed and turned back into bytes.
//!
//! The [`Steps`] differ by instruction set, and [`product`] takes them in one order.

mod order;
mod rows;

use std::arch::asm;

pub use order::product;
use rows::Plain;
pub use rows::{Ahead, Packed};

use crate::Kernel;
use crate::identity::TOUR;
pub use crate::packed::layout::EIGHTS;
use crate::packed::{COLUMNS, Coefficients, ROWS};
use crate::unroll::{add_some, each};

/// Outputs whose sums share their bytes.
pub const GROUP: usize = 8;

/// A cache line.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Line(pub [u8; 64]);

/// By stored plane, then by eight rows, then by column.
pub type Tile = [[Line; EIGHTS * COLUMNS / 64]; 8];

/// How many bytes of the tile ahead are prefetched during each plane. A core has room for few misses, so they must be
/// spread out.
pub const SHARE: usize = size_of::<Tile>() / TOUR.len();

/// What becomes of the bytes that a product's outputs held before.
#[derive(Clone, Copy)]
pub enum Mode {
    Add,
    Replace,
}

/// The parts of the product that need particular instructions. To call them, the processor must have those, and the
/// matrices and sums must have the sizes given here.
pub trait Steps {
    /// The size of a block's matrices.
    fn matrix_lines(outputs: usize) -> usize;

    /// The size of a tile's sums. By default they go by plane, then by group of outputs, then by column.
    fn sum_lines(outputs: usize) -> usize {
        TOUR.len() * outputs.div_ceil(GROUP) * COLUMNS / 64
    }

    /// Fills a block's matrices from each output's coefficients.
    unsafe fn prepare(coefficients: &[&[u8; ROWS]], matrices: &mut [Line]);

    /// Adds a tile to its sums, and meanwhile prefetches the one `ahead`.
    unsafe fn add_tile(tile: &Tile, ahead: impl Ahead, matrices: &[Line], sums: &mut [Line]);

    /// Puts a tile's sums into the outputs at column `at`.
    unsafe fn drain(sums: &[Line], outputs: &mut [&mut [u8]], at: usize, mode: Mode);
}

/// Whether plain rows are many and wide enough to repay the first and last steps.
pub fn pay(inputs: usize, width: usize) -> bool {
    inputs >= 80 && width >= 2 * COLUMNS
}

/// [`multiply_add`](crate::multiply_add) in planes.
///
/// # Safety
///
/// The processor must have the instructions of `S`.
pub unsafe fn plain_product<S: Steps>(kernel: Kernel, matrix: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    // The last block's missing rows are zeros, so any coefficients will do for them: the next output's, or padding.
    let (count, reach) = (inputs.len(), inputs.len().next_multiple_of(ROWS));
    let padded = [matrix, &[0; ROWS]].concat();
    let lists = Vec::from_iter((0..outputs.len()).map(|output| &padded[output * count..][..reach]));
    let starts = Vec::from_iter((0..reach).step_by(ROWS));
    // SAFETY: the caller vouches for the instructions.
    unsafe { product::<S, _>(&Coefficients { lists: &lists, starts: &starts }, Plain(kernel, inputs), outputs) }
}

/// Starts a cache line on its way to the L1 cache. Any address will do.
#[inline(always)]
pub fn prefetch<T>(line: *const T) {
    // SAFETY: every x86-64 processor has this instruction, and it cannot fault. As assembly it stays where it is put.
    unsafe { asm!("prefetcht0 [{}]", in(reg) line, options(readonly, nostack, preserves_flags)) }
}

/// The same, but only as far as the L2 cache.
#[inline(always)]
fn prefetch_to_l2<T>(line: *const T) {
    // SAFETY: as above.
    unsafe { asm!("prefetcht1 [{}]", in(reg) line, options(readonly, nostack, preserves_flags)) }
}

/// Makes all 24 planes from the stored ones, and hands each to `take` with its number.
#[inline(always)]
pub fn tour<V: Copy>(stored: [V; 8], zero: V, xor: impl Fn(V, V) -> V, mut take: impl FnMut(usize, V)) {
    let mut plane = zero;
    each!(P < 24 {
        plane = add_some(if TOUR[P].keeps { plane } else { zero }, stored, TOUR[P].adds, &xor);
        take(P, plane);
    });
}

/// The eight bits of the field's sums, from their 24 planes.
#[inline(always)]
pub fn weigh<V: Copy>(plane: impl Fn(usize) -> V, zero: V, xor: impl Fn(V, V) -> V) -> [V; 8] {
    let mut bits = [zero; 8];
    each!(P < 24 {
        let plane = plane(P);
        each!(B < 8 {
            if TOUR[P].weight >> B & 1 == 1 {
                bits[B] = xor(bits[B], plane);
            }
        });
    });
    bits
}
