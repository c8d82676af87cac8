//! The product for a large batch, as 24 matrix products over GF(2).
//!
//! The field's multiplier spends 64 products of single bits on a pair of bytes, where [24 are enough](crate::identity). In one
//! plane a byte holds one bit of each of several inputs, a byte of the sums holds one bit of each of 8 outputs, and the
//! coefficients between them are a small bit matrix. So the work has three steps, and the middle one is most of it:
//!
//! 1. Inputs are cut into planes, once for the whole batch.
//! 2. Each plane is multiplied by its matrices, and added to that plane's sums.
//! 3. The sums are weighed and turned back into bytes, once for all inputs.
//!
//! The [`Steps`] differ by instruction set, and are taken in one [`Order`].

mod order;

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::{cell::RefCell, ops::Range};

use order::Order;

use crate::coefficients::Coefficients;
use crate::identity::{PLANES, TOUR};
use crate::kernel::Mode;
use crate::unroll::add_some;
pub(crate) use crate::unroll::each;

/// Columns in a tile.
pub const TILE: usize = 128;
/// Outputs whose sums share their bytes.
pub const GROUP: usize = 8;

/// The parts of the product that need particular instructions. To call them, the processor must have those.
///
/// Matrices and sums both start on a cache line, and go by plane and then by group of outputs.
pub trait Steps {
    /// Inputs in a block.
    const BLOCK: usize;
    /// The size of one group's matrices for a block, in one plane. A multiple of 8.
    const MATRIX_BYTES: usize;
    /// With fewer outputs, the plain product is quicker.
    const FEWEST_OUTPUTS: usize;

    /// Fills `matrices` for the inputs of `block`. Where it is short, they are zero.
    unsafe fn prepare(coefficients: &Coefficients, outputs: usize, block: Range<usize>, matrices: &mut [u8]);

    /// Adds a tile to its sums, and meanwhile prefetches the one `ahead`.
    unsafe fn add_tile(tile: Tile, ahead: Tile, matrices: &[u8], sums: &mut [u8]);

    /// Puts a tile's finished sums into the outputs at column `at`.
    unsafe fn drain(sums: &[u8], outputs: &mut [&mut [u8]], at: usize, mode: Mode);
}

/// The inputs of a block, and the column where a tile of them starts.
#[derive(Clone, Copy)]
pub struct Tile<'a> {
    pub rows: &'a [&'a [u8]],
    pub at: usize,
    /// If set, the block is full and all its rows reach the tile's end.
    pub whole: bool,
}

/// Whether a product is large enough to repay the first and last steps.
pub fn pay<S: Steps>(inputs: usize, outputs: usize, width: usize) -> bool {
    inputs >= 80 && outputs >= S::FEWEST_OUTPUTS && width >= 2 * TILE
}

/// # Safety
///
/// The processor must have the instructions of `S`.
pub unsafe fn product<S: Steps>(coefficients: &Coefficients, inputs: &[&[u8]], outputs: &mut [&mut [u8]], mode: Mode) {
    // Kept so that a call costs no page faults.
    thread_local!(static ROOM: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });

    let (width, groups) = (outputs[0].len(), outputs.len().div_ceil(GROUP));
    let (matrix_bytes, sums_a_tile) = (PLANES * groups * S::MATRIX_BYTES, PLANES * groups * TILE);
    let order = Order::new(inputs.len(), width, S::BLOCK, sums_a_tile);
    let Order { band, slab, strip, .. } = order;
    // A single slab finishes each strip before the next, which can then have the same room.
    let unfinished = if slab >= inputs.len() { strip } else { band };
    ROOM.with_borrow_mut(|room| {
        room.resize(room.len().max(63 + slab / S::BLOCK * matrix_bytes + unfinished / TILE * sums_a_tile), 0);
        let line = room.as_ptr().addr().wrapping_neg() % 64;
        let (matrices, sums) = room[line..].split_at_mut(slab / S::BLOCK * matrix_bytes);
        let mut runs = order.runs().peekable();
        while let Some((block, columns)) = runs.next() {
            let matrices = &mut matrices[block.start % slab / S::BLOCK * matrix_bytes..][..matrix_bytes];
            if columns.start % band == 0 {
                prefetch_coefficients(coefficients, outputs.len(), block.clone());
                // SAFETY: the caller vouches for the instructions.
                unsafe { S::prepare(coefficients, outputs.len(), block.clone(), matrices) };
            }
            let (rows, last) = (&inputs[block.clone()], block.end == inputs.len());
            let shortest = rows.iter().map(|row| row.len()).min().filter(|_| rows.len() == S::BLOCK).unwrap_or(0);
            let tile = |at| Tile { rows, at, whole: at + TILE <= shortest };
            let sums = sums[columns.start % band % unfinished / TILE * sums_a_tile..].chunks_exact_mut(sums_a_tile);
            for (at, sums) in columns.clone().step_by(TILE).zip(sums) {
                if block.start == 0 {
                    sums.fill(0);
                }
                let ahead = match runs.peek().filter(|_| at + TILE == columns.end) {
                    Some((block, columns)) => Tile { rows: &inputs[block.clone()], at: columns.start, whole: false },
                    None => tile(at + TILE),
                };
                if last {
                    for output in outputs.iter() {
                        [0, 64, TILE - 1].into_iter().for_each(|line| prefetch(output, at + line));
                    }
                }
                // SAFETY: as above.
                unsafe { S::add_tile(tile(at), ahead, matrices, sums) };
                if last {
                    // SAFETY: as above.
                    unsafe { S::drain(sums, outputs, at, mode) };
                }
            }
        }
    });
}

/// Every output's list is somewhere else, and in one tight loop their misses overlap.
fn prefetch_coefficients(coefficients: &Coefficients, outputs: usize, block: Range<usize>) {
    for input in [block.start, block.start.midpoint(block.end), block.end - 1] {
        let index = coefficients.index(input);
        (0..outputs).for_each(|output| prefetch(coefficients.list(output, input), index));
    }
}

/// The tile that will be reached at column `at` of `block`. Past the end of `columns` that is in the next block, and
/// past the last block in the next band, where the processor's own prefetcher cannot follow.
#[inline]
pub fn upcoming<'a>(inputs: &'a [&'a [u8]], block: Range<usize>, columns: Range<usize>, at: usize) -> Tile<'a> {
    let (first, at) = match at.checked_sub(columns.end) {
        None => (block.start, at),
        Some(beyond) if block.end < inputs.len() => (block.end, columns.start + beyond),
        Some(_) => (0, at),
    };
    Tile { rows: &inputs[first..inputs.len().min(first + block.len())], at, whole: false }
}

impl Tile<'_> {
    /// Starts a 24th of the tile on its way from memory. A core has room for few misses, so they must be spread out.
    #[inline(always)]
    pub fn prefetch_share<S: Steps>(&self, plane: usize) {
        let share = S::BLOCK.div_ceil(PLANES);
        for row in self.rows.get(plane * share..).unwrap_or_default().iter().take(share) {
            (0..TILE).step_by(64).for_each(|line| prefetch(row, self.at + line));
        }
    }
}

/// Starts a cache line on its way to the L1 cache. It need not lie inside `row`.
#[inline(always)]
pub fn prefetch(row: &[u8], at: usize) {
    // SAFETY: every x86-64 processor has this instruction, and it cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(row.as_ptr().wrapping_add(at).cast()) }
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
