//! The order in which a plane product goes through its rows (journal/decisions/packed-kernel.md).
//!
//! A *band* of columns is walked down in *slabs* of blocks, a slab across one column of tiles at a time, and that down
//! block by block. A slab's matrices stay in the L2 cache, and the band's sums are fetched only once for each slab.

use std::{cell::RefCell, ops::Range};

use super::rows::Rows;
use super::{Line, Steps, prefetch};
use crate::packed::{COLUMNS, Coefficients};

/// The most that a band's sums may take: about a thread's share of the L3 cache.
const BAND_BYTES: usize = 2200 << 10;
/// How much can be counted on to stay in the L2 cache, which two threads may share while their rows stream through it.
const L2_BYTES: usize = 300 << 10;
/// So few blocks are quicker as one slab, because then no sums wait for another.
const ONLY_SLAB_BLOCKS: usize = 12;

/// Adds the product to outputs that are not empty, or replaces them, as `R` has it.
///
/// # Safety
///
/// The processor must have the instructions of `S`.
pub unsafe fn product<S: Steps, R: Rows>(coefficients: &Coefficients, rows: R, outputs: &mut [&mut [u8]]) {
    // Kept so that a call costs no page faults.
    thread_local!(static ROOM: RefCell<Vec<Line>> = RefCell::default());

    let (batch, blocks, tiles) = (outputs.len(), rows.blocks(), outputs[0].len().div_ceil(COLUMNS));
    let (matrix_lines, sum_lines) = (S::matrix_lines(batch), S::sum_lines(batch));
    let fitting = |bytes: usize, lines: usize| (bytes / size_of::<Line>() / lines).max(1);
    let band = tiles.div_ceil(tiles.div_ceil(fitting(BAND_BYTES, sum_lines)));
    let depth = match blocks {
        // The sums need no slabs, so the rows can be read straight through, which memory likes best.
        _ if band <= fitting(L2_BYTES, sum_lines) => 1,
        ..=ONLY_SLAB_BLOCKS => blocks,
        _ => fitting(L2_BYTES, matrix_lines).min(R::DEEPEST),
    };
    let unfinished = if depth == blocks { 1 } else { band };
    let slabs = parts(0..tiles, band).flat_map(|band| parts(0..blocks, depth).map(move |slab| (band.clone(), slab)));
    let order = slabs.clone().flat_map(|(band, slab)| band.flat_map(move |tile| slab.clone().map(move |b| (b, tile))));
    let order = order.filter(|&(block, tile)| rows.has(block, tile));
    let (mut next, mut after) = (order.clone().skip(1), order.skip(2));

    ROOM.with_borrow_mut(|lines| {
        lines.resize(lines.len().max(depth * matrix_lines + unfinished * sum_lines), Line([0; 64]));
        let (matrices, sums) = lines.split_at_mut(depth * matrix_lines);
        let mut lists = Vec::with_capacity(batch);
        for (band, slab) in slabs {
            for (block, matrices) in slab.clone().zip(matrices.chunks_exact_mut(matrix_lines)) {
                lists.clear();
                lists.extend((0..batch).map(|output| coefficients.of(block, output)));
                // SAFETY: the caller vouches for the instructions.
                unsafe { S::prepare(&lists, matrices) };
            }
            for (across, tile) in band.clone().enumerate() {
                let sums = &mut sums[across % unfinished * sum_lines..][..sum_lines];
                if slab.start == 0 {
                    // SAFETY: any bytes are lines. As bytes they are filled with the widest registers.
                    unsafe { sums.align_to_mut::<u8>().1.fill(0) };
                }
                for (down, block) in slab.clone().enumerate() {
                    // The next slab's coefficients are prefetched in shares, and so are the outputs.
                    if block + depth < blocks {
                        for list in
                            share(batch, across, band.len()).map(|output| coefficients.of(block + depth, output))
                        {
                            [0, 64].into_iter().for_each(|at| prefetch(&list[at]));
                        }
                    }
                    if slab.end == blocks {
                        for output in &outputs[share(batch, down, slab.len())] {
                            let start = output.as_ptr().wrapping_add(tile * COLUMNS);
                            [0, 64, COLUMNS - 1].into_iter().for_each(|at| prefetch(start.wrapping_add(at)));
                        }
                    }
                    if rows.has(block, tile) {
                        let matrices = &matrices[down * matrix_lines..][..matrix_lines];
                        let [next, after] = [&mut next, &mut after].map(|later| later.next().unwrap_or((block, tile)));
                        let ahead = rows.ahead(next, after);
                        // SAFETY: as above.
                        rows.with_tile(block, tile, |tile| unsafe { S::add_tile(tile, ahead, matrices, sums) });
                    }
                }
                if slab.end == blocks {
                    // SAFETY: as above.
                    unsafe { S::drain(sums, outputs, tile * COLUMNS, R::MODE) };
                }
            }
        }
    });
}

fn parts(whole: Range<usize>, size: usize) -> impl Iterator<Item = Range<usize>> + Clone {
    whole.clone().step_by(size).map(move |start| start..whole.end.min(start + size))
}

/// The `nth` of so many even `shares` of `0..whole`.
fn share(whole: usize, nth: usize, shares: usize) -> Range<usize> {
    whole * nth / shares..whole * (nth + 1) / shares
}
