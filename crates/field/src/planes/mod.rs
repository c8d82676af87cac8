//! The product for a large batch, as 24 matrix products over GF(2).
//!
//! The field's multiplier spends 64 products of single bits on a pair of bytes, where [24 are enough](identity). In one
//! plane a byte holds one bit of each of 8 inputs, a byte of the sums holds one bit of each of 8 outputs, and the
//! coefficients between them are a small bit matrix. So the work has three steps, and the middle one is nearly all:
//!
//! 1. Inputs are cut into planes, once for the whole batch.
//! 2. Each plane is multiplied by its matrices, and added to that plane's sums.
//! 3. The sums are weighed and turned back into bytes, once for all inputs.
//!
//! This file decides the order of the work. A *band* is as many columns as have room for their sums in the L2 cache.
//! It is walked down in *blocks* of inputs, and each block across in *tiles*. The [`Steps`] differ by instruction set.

pub mod identity;

use std::{cell::RefCell, ops::Range};

use memmap2::MmapMut;

use crate::coefficients::Coefficients;
use identity::PLANES;

pub struct Knobs(pub [std::sync::atomic::AtomicUsize; 10]);
impl Knobs {
    #[inline]
    pub fn get(&self, i: usize) -> usize {
        self.0[i].load(std::sync::atomic::Ordering::Relaxed)
    }
}
pub static KNOBS: Knobs = {
    use std::sync::atomic::AtomicUsize as A;
    Knobs([
        A::new(750),
        A::new(256),
        A::new(1),
        A::new(1),
        A::new(9),
        A::new(96),
        A::new(0),
        A::new(0),
        A::new(0),
        A::new(0),
    ])
};

/// Outputs whose sums share their bytes.
pub const GROUP: usize = 8;

/// The parts of the product that need particular instructions. The processor must have them.
///
/// Matrices and sums both start on a cache line, and go by plane and then by group.
pub trait Steps {
    /// Inputs in a block.
    const BLOCK: usize;
    /// Columns in a tile.
    const TILE: usize;
    /// The size of one group's matrices for a block, in all planes.
    const MATRIX_BYTES: usize;

    /// Fills `matrices` for the inputs of `block`. Where it is short, they are zero.
    unsafe fn prepare(coefficients: Coefficients, outputs: usize, block: Range<usize>, matrices: &mut [u8]);

    /// Adds a tile to its sums, and meanwhile prefetches one `ahead`.
    unsafe fn add_tile(tile: Tile, ahead: Tile, matrices: &[u8], sums: &mut [u8]);

    /// Adds a tile's finished sums to the outputs at column `at`.
    unsafe fn drain(sums: &[u8], outputs: &mut [&mut [u8]], at: usize);
}

/// The inputs of a block, and the column where a tile of them starts.
#[derive(Clone, Copy)]
pub struct Tile<'a> {
    pub rows: &'a [&'a [u8]],
    pub at: usize,
    /// Whether the block is full, and all its rows reach the tile's end.
    pub whole: bool,
}

/// Whether a product is large enough to repay the first and last steps.
pub fn pay(inputs: usize, outputs: usize, width: usize) -> bool {
    inputs >= 80 && outputs >= KNOBS.get(4) && width >= 128
}

/// # Safety
///
/// The processor must have the instructions of `S`.
pub unsafe fn product<S: Steps>(coefficients: Coefficients, inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    thread_local!(static ROOM: RefCell<[Option<MmapMut>; 2]> = const { RefCell::new([None, None]) });
    let (width, groups) = (outputs[0].len(), outputs.len().div_ceil(GROUP));
    let (matrix_bytes, sums_a_tile) = (groups * S::MATRIX_BYTES, PLANES * groups * S::TILE);
    let tiles = ((KNOBS.get(0) << 10).saturating_sub(matrix_bytes) / (sums_a_tile + S::TILE * S::BLOCK)).max(1);
    let band = width.div_ceil(width.div_ceil(tiles * S::TILE)).next_multiple_of(S::TILE);
    let distance = KNOBS.get(1) / 128 * S::TILE;
    ROOM.with_borrow_mut(|room| {
        let room = room[KNOBS.get(3)].get_or_insert_with(|| {
            let room = MmapMut::map_anon(4 << 20).unwrap();
            if KNOBS.get(3) == 1 {
                _ = room.advise(memmap2::Advice::HugePage);
            }
            room
        });
        let (matrices, sums) = room.split_at_mut(matrix_bytes);
        let block = |first: usize| &inputs[first..inputs.len().min(first + S::BLOCK)];
        for start in (0..width).step_by(band) {
            let columns = start..width.next_multiple_of(S::TILE).min(start + band);
            let sums = &mut sums[..columns.len() / S::TILE * sums_a_tile];
            sums.fill(0);
            for first in (0..inputs.len()).step_by(S::BLOCK) {
                let rows = block(first);
                let shortest = rows.iter().map(|row| row.len()).min().filter(|_| rows.len() == S::BLOCK).unwrap_or(0);
                // SAFETY: the caller vouches for the instructions.
                unsafe { S::prepare(coefficients, outputs.len(), first..first + rows.len(), matrices) };
                for (at, sums) in columns.clone().step_by(S::TILE).zip(sums.chunks_exact_mut(sums_a_tile)) {
                    let (next, later) = match at + distance.min(columns.len()) {
                        later if later < columns.end => (first, later),
                        later if first + S::BLOCK < inputs.len() => (first + S::BLOCK, later - columns.len()),
                        later => (0, later),
                    };
                    let ahead = Tile { rows: block(next), at: later, whole: false };
                    // SAFETY: as above.
                    unsafe { S::add_tile(Tile { rows, at, whole: at + S::TILE <= shortest }, ahead, matrices, sums) };
                }
            }
            for (at, sums) in columns.step_by(S::TILE).zip(sums.chunks_exact(sums_a_tile)) {
                // SAFETY: as above.
                unsafe { S::drain(sums, outputs, at) };
            }
        }
    });
}

/// Repeats `body` with `i` as a constant. A loop would index an array of registers, and move it to the stack.
macro_rules! each {
    ($i:ident in [$($n:literal)*] $body:block) => { $({ const $i: usize = $n; $body })* };
}
pub(crate) use each;
