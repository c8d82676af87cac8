//! How a turn is cut into units, and an answer into the parts that those units write side by side.
#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering::Relaxed};

/// A query leaves when the last of its units ends, so a unit must be a small part of each thread's turn.
const UNITS_A_THREAD: usize = 14;
/// Narrower bands waste memory's bandwidth, and wider ones gain nothing.
const BANDS: Range<usize> = 1024..5632;
/// The kernels work on this many columns at once.
const BAND_STEP: usize = 256;

/// The shape of every piece and answer. A unit is one band of one lane's columns.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub lanes: usize,
    answer_bytes: usize,
    band: usize,
}

impl Shape {
    pub fn new(lanes: usize, answer_bytes: usize, threads: usize) -> Self {
        let widest = (lanes * answer_bytes / (UNITS_A_THREAD * threads.max(1))).clamp(BANDS.start, BANDS.end);
        let band = answer_bytes.div_ceil(answer_bytes.div_ceil(widest)).next_multiple_of(BAND_STEP);
        Self { lanes, answer_bytes, band }
    }

    /// With a single band.
    pub fn of_whole_lanes(lanes: usize, answer_bytes: usize) -> Self {
        Self { lanes, answer_bytes, band: answer_bytes }
    }

    pub fn units(self) -> usize {
        self.lanes * self.bands()
    }

    fn bands(self) -> usize {
        self.answer_bytes.div_ceil(self.band)
    }

    /// A unit's lane, and its columns there. No two units have a column of a lane in common.
    pub fn lane_and_columns(self, unit: usize) -> (usize, Range<usize>) {
        let start = unit % self.bands() * self.band;
        (unit / self.bands(), start..self.answer_bytes.min(start + self.band))
    }

    /// The units that begin within one of the `wider` shape's.
    pub fn units_in(self, wider: Self, unit: usize) -> Range<usize> {
        let (lane, columns) = wider.lane_and_columns(unit);
        let [first, end] = [columns.start, columns.end].map(|at| lane * self.bands() + at.div_ceil(self.band));
        first..end
    }

    /// The length of all lanes.
    pub fn bytes(self) -> usize {
        self.lanes * self.answer_bytes
    }

    /// Which bytes of a piece of this length lie in a unit. There may be none.
    pub fn row(self, length: usize, unit: usize) -> Range<usize> {
        let ((lane, columns), width) = (self.lane_and_columns(unit), length / self.lanes);
        lane * width + columns.start.min(width)..lane * width + columns.end.min(width)
    }

    /// The width of each lane in a piece of this length, if it has bytes and the units cover all of them.
    pub fn width_of(self, length: usize) -> Option<usize> {
        let width = length / self.lanes;
        (length.is_multiple_of(self.lanes) && (1..=self.answer_bytes).contains(&width)).then_some(width)
    }
}

/// The lanes' sums, end to end. Each unit's part is lent out once, so threads write them in place with no lock.
pub(crate) struct Answer {
    shape: Shape,
    /// Reached only through `start` while the answer is shared.
    bytes: Vec<u8>,
    start: AtomicPtr<u8>,
    lent: Vec<AtomicBool>,
}

impl Answer {
    /// Holds whatever `bytes` did, until each unit has written all of its part.
    pub fn new(shape: Shape, mut bytes: Vec<u8>) -> Self {
        bytes.resize(shape.bytes(), 0);
        let lent = (0..shape.units()).map(|_| AtomicBool::new(false)).collect();
        Self { shape, start: AtomicPtr::new(bytes.as_mut_ptr()), bytes, lent }
    }

    /// Panics if this unit's part was asked for before.
    #[allow(clippy::mut_from_ref)]
    pub fn part(&self, unit: usize) -> &mut [u8] {
        assert!(!self.lent[unit].swap(true, Relaxed), "a query goes through each unit once");
        let (lane, columns) = self.shape.lane_and_columns(unit);
        let offset = lane * self.shape.answer_bytes + columns.start;
        // SAFETY: a unit's columns lie inside the bytes and meet no other's, and this is the only loan of it.
        unsafe { std::slice::from_raw_parts_mut(self.start.load(Relaxed).add(offset), columns.len()) }
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_an_answer_cover_each_byte_once() {
        for (lanes, width, threads) in [(1, 64, 0), (3, 87_488, 1), (6, 43_776, 8), (9, 29_184, 32), (7, 1025, 500)] {
            let shape = Shape::new(lanes, width, threads);
            let answer = Answer::new(shape, Vec::new());
            (0..shape.units()).for_each(|unit| answer.part(unit).iter_mut().for_each(|byte| *byte += 1));
            assert!(answer.into_bytes() == vec![1; lanes * width]);
        }
    }

    #[test]
    #[should_panic(expected = "each unit once")]
    fn no_part_is_lent_twice() {
        let answer = Answer::new(Shape::new(3, 64, 1), Vec::new());
        answer.part(1);
        answer.part(1);
    }
}
