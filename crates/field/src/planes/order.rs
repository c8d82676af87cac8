//! The order in which a plane product goes through its inputs (journal/decisions/scan-slabs.md).
//!
//! A *band* of columns is walked down in *slabs* of inputs, a slab across in *strips*, a strip down in *blocks*, and a
//! block across in *tiles*. So coefficients are prepared once for a band, whose sums may outgrow the L2 cache: they
//! are fetched only once for each slab.

use std::ops::Range;

use super::TILE;

/// The most that a band's sums may take: about a thread's share of the L3 cache.
const BAND_BYTES: usize = 2200 << 10;
/// Deeper slabs read from too many pages at once.
const SLAB_INPUTS: usize = 288;
/// Up to here one slab is still quicker, because no sums wait for another.
const ONLY_SLAB_INPUTS: usize = 1152;
const STRIP_TILES: usize = 4;

#[derive(Clone, Copy)]
pub struct Order {
    inputs: usize,
    /// This and the next two are in columns, and whole tiles.
    width: usize,
    pub band: usize,
    pub strip: usize,
    /// In inputs, and whole blocks.
    pub slab: usize,
    block: usize,
}

impl Order {
    pub fn new(inputs: usize, width: usize, block: usize, sums_a_tile: usize) -> Self {
        let tiles = width.div_ceil(TILE);
        let (blocks, band) = match inputs {
            ..=ONLY_SLAB_INPUTS => (inputs.div_ceil(block), tiles),
            _ => (SLAB_INPUTS / block, even_part(tiles, (BAND_BYTES / sums_a_tile).max(STRIP_TILES))),
        };
        let strip = even_part(band, STRIP_TILES);
        Self { inputs, width: tiles * TILE, band: band * TILE, strip: strip * TILE, slab: blocks * block, block }
    }

    /// The inputs and columns of each block of each strip.
    pub fn runs(self) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
        parts(0..self.width, self.band)
            .flat_map(move |band| parts(0..self.inputs, self.slab).map(move |slab| (slab, band.clone())))
            .flat_map(move |(slab, band)| parts(band, self.strip).map(move |strip| (slab.clone(), strip)))
            .flat_map(move |(slab, strip)| parts(slab, self.block).map(move |block| (block, strip.clone())))
    }
}

/// The size of the fewest equal parts of `whole` that are no larger than `most`.
fn even_part(whole: usize, most: usize) -> usize {
    whole.div_ceil(whole.div_ceil(most))
}

fn parts(whole: Range<usize>, size: usize) -> impl Iterator<Item = Range<usize>> {
    whole.clone().step_by(size).map(move |start| start..whole.end.min(start + size))
}
