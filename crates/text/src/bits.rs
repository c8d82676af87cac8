//! Numbers of up to 56 bits, end to end, lowest bit first.

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    held: u64,
    count: u32,
}

pub struct BitReader<'a> {
    bytes: &'a [u8],
    held: u64,
    count: u32,
}

impl BitWriter {
    pub fn push(&mut self, value: u64, width: u32) {
        self.held |= value << self.count;
        self.count += width;
        while self.count >= 8 {
            self.bytes.push(self.held as u8);
            self.held >>= 8;
            self.count -= 8;
        }
    }

    /// One of the numbers below `end`, in truncated binary. The only one takes no bit.
    pub fn push_below(&mut self, value: u64, end: u64) {
        let (width, short) = widths(end);
        if value < short {
            self.push(value, width);
        } else {
            self.push((value + short) >> 1, width);
            self.push((value + short) & 1, 1);
        }
    }

    /// Different numbers from `start` to before `end`, ascending, in binary interpolative code. It needs no parameter, and
    /// takes fewer bits where they cluster.
    pub fn push_set(&mut self, values: &[u64], start: u64, end: u64) {
        let half = values.len() / 2;
        let Some(&middle) = values.get(half) else { return };
        self.push_below(middle - start - half as u64, end - start - values.len() as u64 + 1);
        self.push_set(&values[..half], start, middle);
        self.push_set(&values[half + 1..], middle + 1, end);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.push(0, 7);
        self.bytes
    }
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, held: 0, count: 0 }
    }

    pub fn take(&mut self, width: u32) -> Option<u64> {
        while self.count < width {
            self.held |= u64::from(*self.bytes.split_off_first()?) << self.count;
            self.count += 8;
        }
        let value = self.held & ((1 << width) - 1);
        self.held >>= width;
        self.count -= width;
        Some(value)
    }

    pub fn take_below(&mut self, end: u64) -> Option<u64> {
        let (width, short) = widths(Some(end).filter(|end| (1..=1 << 56).contains(end))?);
        let value = self.take(width)?;
        if value < short { Some(value) } else { Some((value << 1 | self.take(1)?) - short) }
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
