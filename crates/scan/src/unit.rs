//! The step of a scan: one block of stripes, one lane and one band of columns, for a batch of queries.

use std::ops::Range;
use std::sync::Arc;

use lanternfold_field::multiply_add;
use parking_lot::Mutex;

use crate::view::{BLOCK, Block};
use crate::{Scannable, View};

/// Columns in a band. Units must be many, for threads to share them out evenly, and each must be long enough to
/// repay the gathering of its coefficients.
const BAND: usize = 5632;

/// One query on its way through the scan.
pub(crate) struct Job<P> {
    view: Arc<View<P>>,
    /// For each lane, one for each stripe.
    coefficients: Vec<Vec<u8>>,
    pub answer: Mutex<Vec<u8>>,
}

/// The shape of every piece and answer.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub lanes: usize,
    pub answer_bytes: usize,
}

/// Consecutive rows that take consecutive coefficients of a query, or with `None` zeros.
#[derive(Clone)]
struct Run {
    first: Option<usize>,
    rows: usize,
}

/// A thread's buffers, kept from one unit to the next.
#[derive(Default)]
pub(crate) struct Scratch {
    coefficients: Vec<u8>,
    sums: Vec<u8>,
}

impl<P: Scannable> Job<P> {
    pub fn new(shape: Shape, view: Arc<View<P>>, mut coefficients: Vec<Vec<u8>>) -> Self {
        coefficients.resize(shape.lanes, Vec::new());
        coefficients.iter_mut().for_each(|lane| lane.resize(view.blocks.len() * BLOCK, 0));
        Self { view, coefficients, answer: Mutex::new(vec![0; shape.lanes * shape.answer_bytes]) }
    }

    /// The job takes part in the units below this number.
    pub fn units(&self, shape: Shape) -> usize {
        self.view.blocks.len() * shape.lanes * shape.bands()
    }
}

impl Shape {
    fn bands(self) -> usize {
        self.answer_bytes.div_ceil(BAND)
    }

    /// Adds one unit's part to the answer of every job. Returns the bytes of the shard that it read.
    pub fn scan<P: Scannable>(self, unit: usize, batch: &[Arc<Job<P>>], scratch: &mut Scratch) -> usize {
        let (block, lane) = (unit / self.bands() / self.lanes, unit / self.bands() % self.lanes);
        let start = unit % self.bands() * BAND;
        let mut versions: Vec<&Block<P>> = Vec::new();
        let version_of: Vec<usize> =
            batch.iter().map(|job| position_or_push(&mut versions, &job.view.blocks[block])).collect();
        let (rows, picks) = self.rows(&versions, lane, start..start + BAND);
        let Some(width) = rows.iter().map(|row| row.len()).max() else { return 0 };

        scratch.coefficients.clear();
        for (job, &version) in batch.iter().zip(&version_of) {
            let own = &job.coefficients[lane][block * BLOCK..][..BLOCK];
            for run in &picks[version] {
                match run.first {
                    Some(first) => scratch.coefficients.extend_from_slice(&own[first..][..run.rows]),
                    None => scratch.coefficients.resize(scratch.coefficients.len() + run.rows, 0),
                }
            }
        }
        scratch.sums.clear();
        scratch.sums.resize(batch.len() * width + 63, 0);
        let aligned = scratch.sums.as_ptr().align_offset(64);
        let mut sums: Vec<&mut [u8]> = scratch.sums[aligned..].chunks_exact_mut(width).take(batch.len()).collect();
        multiply_add(&scratch.coefficients, &rows, &mut sums);

        for (job, sum) in batch.iter().zip(sums) {
            job.answer.lock()[lane * self.answer_bytes + start..]
                .iter_mut()
                .zip(&*sum)
                .for_each(|(total, part)| *total ^= part);
        }
        rows.iter().map(|row| row.len()).sum()
    }

    /// The rows in these columns of every distinct piece, and for each version of the block which of a query's
    /// coefficients go with them. A piece that the version does not have gets zeros.
    fn rows<'a, P: Scannable>(
        self,
        versions: &[&'a Block<P>],
        lane: usize,
        columns: Range<usize>,
    ) -> (Vec<&'a [u8]>, Vec<Vec<Run>>) {
        let mut rows = Vec::with_capacity(BLOCK);
        let mut picks: Vec<Vec<Run>> = vec![Vec::new(); versions.len()];
        let mut distinct: Vec<&P> = Vec::new();
        for stripe in 0..BLOCK {
            distinct.clear();
            for piece in versions.iter().filter_map(|version| version[stripe].as_deref()) {
                position_or_push(&mut distinct, piece);
            }
            for &piece in &distinct {
                let (lanes, width) = (piece.lanes(), piece.lanes().len() / self.lanes);
                if width <= columns.start {
                    continue;
                }
                rows.push(&lanes[lane * width..][columns.start..columns.end.min(width)]);
                for (version, picks) in versions.iter().zip(&mut picks) {
                    let sees = version[stripe].as_deref().is_some_and(|own| std::ptr::eq(own, piece));
                    let first = sees.then_some(stripe);
                    match picks.last_mut() {
                        Some(run) if run.first.map(|first| first + run.rows) == first => run.rows += 1,
                        _ => picks.push(Run { first, rows: 1 }),
                    }
                }
            }
        }
        (rows, picks)
    }
}

fn position_or_push<'a, T>(known: &mut Vec<&'a T>, item: &'a T) -> usize {
    known.iter().position(|&other| std::ptr::eq(other, item)).unwrap_or_else(|| {
        known.push(item);
        known.len() - 1
    })
}
