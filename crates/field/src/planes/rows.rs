//! Where a plane product gets its tiles.

use super::{Line, Mode, Tile, prefetch, prefetch_to_l2};
use crate::Kernel;
use crate::packed::{COLUMNS, ROWS, layout};

pub trait Rows {
    const MODE: Mode;
    /// The most blocks in a slab, when there are several slabs.
    const DEEPEST: usize;

    /// One or more.
    fn blocks(&self) -> usize;
    /// Whether the block reaches this tile.
    fn has(&self, block: usize, tile: usize) -> bool;
    /// Lends out a tile that the block has.
    fn with_tile(&self, block: usize, tile: usize, take: impl FnOnce(&Tile));
    /// For the `next` tile that it has, and the one after that. Each is a block and a tile of it.
    fn ahead(&self, next: (usize, usize), after: (usize, usize)) -> impl Ahead;
}

/// A tile that is to come from memory while another is multiplied.
pub trait Ahead: Copy {
    /// Starts the line with this byte of the tile on its way. It may lie beyond the tile.
    fn prefetch(self, byte: usize);
}

/// Blocks that start on a cache line. Their product replaces the outputs.
pub struct Packed<'a>(pub &'a [&'a [u8]]);

impl Packed<'_> {
    fn tiles(&self, block: usize) -> &[Tile] {
        // SAFETY: any bytes are a tile.
        unsafe { self.0[block].align_to().1 }
    }
}

impl Rows for Packed<'_> {
    const MODE: Mode = Mode::Replace;
    const DEEPEST: usize = 8;

    fn blocks(&self) -> usize {
        self.0.len()
    }

    fn has(&self, block: usize, tile: usize) -> bool {
        tile < self.tiles(block).len()
    }

    fn with_tile(&self, block: usize, tile: usize, take: impl FnOnce(&Tile)) {
        take(&self.tiles(block)[tile]);
    }

    fn ahead(&self, next: (usize, usize), after: (usize, usize)) -> impl Ahead {
        [next, after].map(|(block, tile)| &self.tiles(block)[tile])
    }
}

/// A tile comes in two steps, by way of the L2 cache. In one step, a small batch waits for memory for half of its time.
impl Ahead for [&Tile; 2] {
    #[inline(always)]
    fn prefetch(self, byte: usize) {
        let [next, after] = self.map(|tile| tile.as_ptr().wrapping_byte_add(byte));
        prefetch_to_l2(after);
        prefetch(next);
    }
}

/// Rows as they came, which this kernel packs a tile at a time. Their product is added to the outputs.
pub struct Plain<'a>(pub Kernel, pub &'a [&'a [u8]]);

impl Plain<'_> {
    fn rows(&self, block: usize) -> &[&[u8]] {
        &self.1[block * ROWS..self.1.len().min((block + 1) * ROWS)]
    }
}

impl Rows for Plain<'_> {
    const MODE: Mode = Mode::Add;
    /// More would read from too many pages at once.
    const DEEPEST: usize = 1;

    fn blocks(&self) -> usize {
        self.1.len().div_ceil(ROWS)
    }

    fn has(&self, block: usize, tile: usize) -> bool {
        self.rows(block).iter().any(|row| row.len() > tile * COLUMNS)
    }

    fn with_tile(&self, block: usize, tile: usize, take: impl FnOnce(&Tile)) {
        let (rows, mut stored): (_, Tile) = (self.rows(block), [[Line([0; 64]); _]; _]);
        // SAFETY: a tile is plain bytes.
        let bytes = unsafe { stored.align_to_mut().1 };
        self.0.vectorized(
            #[inline(always)]
            || layout::write_block(bytes, rows, tile * COLUMNS),
        );
        take(&stored);
    }

    fn ahead(&self, (block, tile): (usize, usize), _: (usize, usize)) -> impl Ahead {
        (self.rows(block), tile * COLUMNS)
    }
}

/// A block's rows, and the tile's first column.
impl Ahead for (&[&[u8]], usize) {
    #[inline(always)]
    fn prefetch(self, byte: usize) {
        if let Some(row) = self.0.get(byte / COLUMNS) {
            prefetch(row.as_ptr().wrapping_add(self.1 + byte % COLUMNS));
        }
    }
}
