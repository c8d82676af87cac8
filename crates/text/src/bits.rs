//! Numbers of up to 56 bits, end to end, lowest bit first.

use std::hint::select_unpredictable;

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    held: u64,
    count: u32,
}

pub struct BitReader<'a> {
    bytes: &'a [u8],
    taken: usize,
}

impl BitWriter {
    pub fn push(&mut self, value: u64, width: u32) {
        self.held |= value << self.count;
        self.count += width;
        // A loop over the whole bytes would be mispredicted at every other number.
        let (length, whole) = (self.bytes.len(), self.count / 8);
        self.bytes.extend_from_slice(&self.held.to_le_bytes());
        self.bytes.truncate(length + whole as usize);
        self.held >>= 8 * whole;
        self.count %= 8;
    }

    /// One of the numbers below `end`, in truncated binary. The only one takes no bit.
    pub fn push_below(&mut self, value: u64, end: u64) {
        let (width, short) = widths(end);
        let (is_long, long) = (value >= short, value + short);
        self.push(select_unpredictable(is_long, long >> 1 | (long & 1) << width, value), width + u32::from(is_long));
    }

    /// Different numbers from `start` to before `end`, ascending, in binary interpolative code. It needs no parameter, and
    /// takes fewer bits where they cluster.
    pub fn push_set(&mut self, values: &[u64], start: u64, end: u64) {
        let half = values.len() / 2;
        let Some(&middle) = values.get(half) else { return };
        self.push_below(middle - start - half as u64, end - start - values.len() as u64 + 1);
        if half > 0 {
            self.push_set(&values[..half], start, middle);
            self.push_set(&values[half + 1..], middle + 1, end);
        }
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.push(0, 7);
        self.bytes
    }
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, taken: 0 }
    }

    /// At least 57 of the next bits, with zeros after the last.
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.taken / 8..).unwrap_or_default();
        let near_the_end = || rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
        rest.first_chunk().map_or_else(near_the_end, |&word| u64::from_le_bytes(word)) >> (self.taken % 8)
    }

    fn skip(&mut self, width: u32) -> Option<()> {
        self.taken += width as usize;
        (self.taken <= 8 * self.bytes.len()).then_some(())
    }

    pub fn take(&mut self, width: u32) -> Option<u64> {
        let value = self.peek() & ((1 << width) - 1);
        self.skip(width).map(|()| value)
    }

    pub fn take_below(&mut self, end: u64) -> Option<u64> {
        let ((width, short), bits) = (widths(Some(end).filter(|end| (1..=1 << 56).contains(end))?), self.peek());
        let value = bits & ((1 << width) - 1);
        let (is_long, long) = (value >= short, (value << 1 | bits >> width & 1).wrapping_sub(short));
        self.skip(width + u32::from(is_long)).map(|()| select_unpredictable(is_long, long, value))
    }

    /// Fills `values` with what [`BitWriter::push_set`] wrote.
    pub fn take_set(&mut self, values: &mut [u64], start: u64, end: u64) -> Option<()> {
        let (count, (lower, rest)) = (values.len(), values.split_at_mut(values.len() / 2));
        let Some((middle, higher)) = rest.split_first_mut() else { return Some(()) };
        *middle = self.take_below(end.checked_sub(start)?.checked_sub(count as u64)? + 1)? + start + lower.len() as u64;
        if !lower.is_empty() {
            self.take_set(lower, start, *middle)?;
            self.take_set(higher, *middle + 1, end)?;
        }
        Some(())
    }
}

/// Of the numbers below `end`, the first so many take this width, and the others a bit more.
fn widths(end: u64) -> (u32, u64) {
    (end.ilog2(), (2 << end.ilog2()) - end)
}
