//! Rows kept in the order in which the product reads them, so that a pass goes straight through memory and does little
//! but multiply (journal/decisions/packed-kernel.md).
//!
//! A *block* holds [`ROWS`] rows in as many bytes as they would take anyway. It is tile after tile, each of [`COLUMNS`]
//! columns, so a prefix of whole tiles is a narrower block. A block of zeros has empty rows. The caller owns a block's
//! memory, which must start on a cache line. The order inside a tile may change with any release: never store or send
//! a block.
//!
//! The work depends on lengths and places alone, never on the values of rows or coefficients.

pub(crate) mod layout;

use crate::Kernel;
#[cfg(target_arch = "x86_64")]
use crate::avx2::{self, Narrow, Wide};

/// Rows in a block.
pub const ROWS: usize = 96;
/// Columns in a tile.
pub const COLUMNS: usize = 128;

/// One coefficient for each output and row, left in the lists where the caller has them.
#[derive(Clone, Copy, Debug)]
pub struct Coefficients<'a> {
    /// One for each output.
    pub lists: &'a [&'a [u8]],
    /// One for each block: row `r` of block `b` takes `lists[o][starts[b] + r]` in output `o`.
    pub starts: &'a [usize],
}

impl<'a> Coefficients<'a> {
    pub(crate) fn of(&self, block: usize, output: usize) -> &'a [u8; ROWS] {
        self.lists[output][self.starts[block]..].first_chunk().expect("every list reaches every block")
    }
}

/// The size of a block whose rows have up to `width` bytes.
pub const fn block_bytes(width: usize) -> usize {
    ROWS * width.next_multiple_of(COLUMNS)
}

/// Replaces all rows of a block. Missing and short rows are padded with zeros.
pub fn write_block(block: &mut [u8], rows: &[&[u8]]) {
    Kernel::chosen().write_block(block, rows);
}

/// Replaces the `nth` row of a block. A short row is padded with zeros. This touches eight times the row's bytes.
pub fn write_row(block: &mut [u8], nth: usize, row: &[u8]) {
    Kernel::chosen().write_row(block, nth, row);
}

/// Fills `row` with the start of the block's `nth` row, and with zeros beyond the block's width. This reads eight times
/// the row's bytes.
pub fn read_row(block: &[u8], nth: usize, row: &mut [u8]) {
    Kernel::chosen().read_row(block, nth, row);
}

/// As [`read_row`] for each of the block's first rows, but reads the block only once.
pub fn read_block(block: &[u8], rows: &mut [&mut [u8]]) {
    Kernel::chosen().read_block(block, rows);
}

/// As [`multiply_add`](crate::multiply_add) with all the rows of `blocks` as its inputs, but replaces what the outputs
/// held. A block may be narrower or wider than they are.
pub fn multiply_into(coefficients: &Coefficients, blocks: &[&[u8]], outputs: &mut [&mut [u8]]) {
    Kernel::chosen().multiply_packed_into(coefficients, blocks, outputs);
}

/// The functions of [`packed`](self) with this kernel, which must be one of [`Self::available`].
impl Kernel {
    /// See [`write_block`].
    pub fn write_block(self, block: &mut [u8], rows: &[&[u8]]) {
        assert!(rows.len() <= ROWS && rows.iter().all(|row| row.len() <= width(block)), "the rows fit the block");
        self.vectorized(
            #[inline(always)]
            || layout::write_block(block, rows, 0),
        );
    }

    /// See [`write_row`].
    pub fn write_row(self, block: &mut [u8], nth: usize, row: &[u8]) {
        assert!(nth < ROWS && row.len() <= width(block), "the row fits the block");
        self.vectorized(
            #[inline(always)]
            || layout::write_row(block, nth, row),
        );
    }

    /// See [`read_row`].
    pub fn read_row(self, block: &[u8], nth: usize, row: &mut [u8]) {
        assert!(nth < ROWS, "the block has this row");
        row.iter_mut().skip(width(block)).for_each(|byte| *byte = 0);
        self.vectorized(
            #[inline(always)]
            || layout::read_row(block, nth, row),
        );
    }

    /// See [`read_block`].
    pub fn read_block(self, block: &[u8], rows: &mut [&mut [u8]]) {
        assert!(rows.len() <= ROWS, "the block has these rows");
        rows.iter_mut().flat_map(|row| row.iter_mut().skip(width(block))).for_each(|byte| *byte = 0);
        self.vectorized(
            #[inline(always)]
            || layout::read_block(block, rows),
        );
    }

    /// See [`multiply_into`].
    pub fn multiply_packed_into(self, coefficients: &Coefficients, blocks: &[&[u8]], outputs: &mut [&mut [u8]]) {
        let Coefficients { lists, starts } = *coefficients;
        assert_eq!(starts.len(), blocks.len(), "one start for each block");
        assert!(blocks.iter().all(|block| width(block) == 0 || block.as_ptr().addr() % 64 == 0), "blocks are aligned");
        let Some(width) = outputs.first().map(|output| output.len()).filter(|&width| width > 0) else { return };
        assert!(outputs.iter().all(|output| output.len() == width), "all outputs have one length");
        let Some(reach) = starts.iter().max().map(|start| start + ROWS) else {
            return outputs.iter_mut().for_each(|output| output.fill(0));
        };
        let whole = lists.len() == outputs.len() && lists.iter().all(|list| list.len() >= reach);
        assert!(whole, "each output has a list that reaches every block");
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Gfni => crate::gfni::multiply_packed(coefficients, blocks, outputs),
            #[cfg(target_arch = "x86_64")]
            Self::Avx512 => avx2::multiply_packed::<Wide>(coefficients, blocks, outputs),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => avx2::multiply_packed::<Narrow>(coefficients, blocks, outputs),
            _ => self.multiply_unpacked(coefficients, blocks, outputs),
        }
    }

    /// Reads each block back, for a kernel that has only the plain product.
    fn multiply_unpacked(self, coefficients: &Coefficients, blocks: &[&[u8]], outputs: &mut [&mut [u8]]) {
        outputs.iter_mut().for_each(|output| output.fill(0));
        let mut bytes = vec![0; ROWS * outputs[0].len()];
        let mut rows: Vec<&mut [u8]> = bytes.chunks_mut(outputs[0].len()).collect();
        for (nth, block) in blocks.iter().enumerate() {
            self.read_block(block, &mut rows);
            let inputs: Vec<&[u8]> = rows.iter().map(|row| &row[..]).collect();
            let matrix: Vec<u8> = (0..outputs.len()).flat_map(|output| *coefficients.of(nth, output)).collect();
            self.multiply_add(&matrix, &inputs, outputs);
        }
    }
}

/// The columns of a block.
fn width(block: &[u8]) -> usize {
    assert!(block.len().is_multiple_of(block_bytes(COLUMNS)), "a block is whole tiles");
    block.len() / ROWS
}
