//! Prefetching. A scan reads dozens of short rows at once, which the processor's own prefetcher cannot follow.

use std::{arch::x86_64::*, ops::Range};

/// The cache lines of a later tile that are still to be asked for. A tile is `LINES` lines of each of its rows.
pub struct Ahead<'a, const LINES: usize> {
    rows: &'a [&'a [u8]],
    at: usize,
    lines: Range<usize>,
}

impl<'a, const LINES: usize> Ahead<'a, LINES> {
    /// The tile at column `at` of `block`. Past the end of `columns` it follows the product: to the next block, and
    /// after the last block to the first one's next columns.
    #[inline]
    pub fn of(inputs: &'a [&'a [u8]], block: Range<usize>, columns: &Range<usize>, at: usize) -> Self {
        let width = columns.len().next_multiple_of(LINES * 64);
        let (first, at) = match at < columns.end {
            true => (block.start, at),
            false if block.end < inputs.len() => (block.end, at.saturating_sub(width)),
            false => (0, at),
        };
        let rows = &inputs[first..inputs.len().min(first + block.len())];
        Self { rows, at, lines: 0..rows.len() * LINES }
    }

    /// Splits off the next `count` lines. A core has room for few misses, so they are best asked for a few at a time.
    #[inline]
    pub fn take(&mut self, count: usize) -> Self {
        let lines = self.lines.start..self.lines.end.min(self.lines.start + count);
        self.lines.start = lines.end;
        Self { lines, ..*self }
    }

    #[inline]
    #[target_feature(enable = "sse")]
    pub fn fetch_one(&mut self) {
        if let Some(line) = self.lines.next() {
            let (row, at) = (self.rows[line / LINES], self.at + line % LINES * 64);
            if at < row.len() {
                _mm_prefetch::<_MM_HINT_T1>(row.as_ptr().wrapping_add(at).cast());
            }
        }
    }

    #[inline]
    #[target_feature(enable = "sse")]
    pub fn fetch_all(mut self) {
        while !self.lines.is_empty() {
            self.fetch_one();
        }
    }
}
