//! Where the plain product will read next.

use std::ops::Range;

/// The inputs and the column that will be reached at column `at` of `block`. Past the end of `columns` that is in the next block, and
/// past the last block in the next band, where the processor's own prefetcher cannot follow.
#[inline]
pub fn upcoming<'a>(
    inputs: &'a [&'a [u8]],
    block: Range<usize>,
    columns: Range<usize>,
    at: usize,
) -> (&'a [&'a [u8]], usize) {
    let (first, at) = match at.checked_sub(columns.end) {
        None => (block.start, at),
        Some(beyond) if block.end < inputs.len() => (block.end, columns.start + beyond),
        Some(_) => (0, at),
    };
    (&inputs[first..inputs.len().min(first + block.len())], at)
}
