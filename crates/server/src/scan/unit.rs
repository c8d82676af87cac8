//! The step of a scan: one band of one lane's columns, over all stripes, for a batch of queries.
//!
//! No other unit has those columns, so the kernel writes straight into the answers.

use std::ops::Range;
use std::sync::Arc;

use lanternfold_field::{Coefficients, multiply_into};

use crate::scan::block::{BLOCK, Block};
use crate::scan::shape::{Answer, Shape};
use crate::scan::{Scannable, View};

/// One query on its way through the scan.
pub(crate) struct Job<P> {
    view: Arc<View<P>>,
    /// For each lane, one for each stripe.
    coefficients: Vec<Vec<u8>>,
    pub answer: Answer,
}

impl<P> Job<P> {
    pub fn new(shape: Shape, view: Arc<View<P>>, mut coefficients: Vec<Vec<u8>>, buffer: Vec<u8>) -> Self {
        coefficients.resize(shape.lanes, Vec::new());
        coefficients.iter_mut().for_each(|lane| lane.resize(view.stripes(), 0));
        Self { view, coefficients, answer: Answer::new(shape, buffer) }
    }
}

/// Writes one unit's part of the answer of every job. Returns the bytes of the shard that it read.
pub(crate) fn scan<P: Scannable>(shape: Shape, unit: usize, batch: &[Arc<Job<P>>]) -> usize {
    let (lane, columns) = shape.lane_and_columns(unit);
    let rows = Rows::of(batch, |piece| row(piece, shape.lanes, lane, &columns));
    let lists: Vec<&[u8]> = batch.iter().map(|job| &job.coefficients[lane][..]).collect();
    let matrix = rows.disputed_coefficients(batch, lane);
    let coefficients =
        Coefficients { lists: &lists, picks: &rows.common, matrix: &matrix, remaining: rows.disputed.len() };

    let width = rows.bytes.iter().map(|row| row.len()).max().unwrap_or(0);
    let mut sums = Vec::with_capacity(batch.len());
    for job in batch {
        let (sum, beyond) = job.answer.part(unit).split_at_mut(width);
        beyond.fill(0);
        sums.push(sum);
    }
    multiply_into(&coefficients, &rows.bytes, &mut sums);
    rows.bytes.iter().map(|row| row.len()).sum()
}

/// What a piece has in these columns of a lane, if anything.
fn row<'a>(piece: &'a [u8], lanes: usize, lane: usize, columns: &Range<usize>) -> Option<&'a [u8]> {
    let width = piece.len() / lanes;
    (width > columns.start).then(|| &piece[lane * width..][columns.start..columns.end.min(width)])
}

/// A unit's rows, from every piece that any query of the batch sees.
struct Rows<'a, P> {
    /// The common rows, and then the disputed ones.
    bytes: Vec<&'a [u8]>,
    /// The stripes of the rows that every query sees, which is nearly all.
    common: Vec<u32>,
    /// The stripe and piece of each row about which the batch's snapshots differ.
    disputed: Vec<(usize, &'a Arc<P>)>,
}

impl<'a, P: Scannable> Rows<'a, P> {
    fn of(batch: &'a [Arc<Job<P>>], row: impl Fn(&'a [u8]) -> Option<&'a [u8]>) -> Self {
        let mut views: Vec<&View<P>> = batch.iter().map(|job| &*job.view).collect();
        keep_distinct(&mut views, |&view| std::ptr::from_ref(view).addr());
        let stripes = views.iter().map(|view| view.stripes()).max().unwrap_or(0);
        let (mut bytes, mut common) = (Vec::with_capacity(stripes + BLOCK), Vec::with_capacity(stripes));
        let (mut disputed_bytes, mut disputed) = (Vec::new(), Vec::new());

        for block in 0..stripes.div_ceil(BLOCK) {
            let mut versions: Vec<Option<&Arc<Block<P>>>> = views.iter().map(|view| view.blocks.get(block)).collect();
            keep_distinct(&mut versions, |&version| address(version));
            // The longest view has one, and the lack of one sorts first.
            let Some((&Some(last), others)) = versions.split_last() else { continue };
            for ((stripe, lanes), own) in (block * BLOCK..stripes).zip(last.lanes()).zip(last.pieces()) {
                let pieces = others.iter().map(|&version| version?.pieces()[stripe % BLOCK].as_ref());
                if pieces.clone().all(|piece| address(piece) == address(own.as_ref())) {
                    if let Some(row) = row(lanes) {
                        bytes.push(row);
                        common.push(stripe as u32);
                    }
                    continue;
                }
                let mut pieces: Vec<&Arc<P>> = pieces.flatten().chain(own).collect();
                keep_distinct(&mut pieces, |&piece| address(Some(piece)));
                for (piece, row) in pieces.into_iter().filter_map(|piece| Some((piece, row(piece.lanes())?))) {
                    disputed_bytes.push(row);
                    disputed.push((stripe, piece));
                }
            }
        }
        bytes.append(&mut disputed_bytes);
        Self { bytes, common, disputed }
    }

    /// For each job and disputed row: its coefficient, or zero if its snapshot does not have that piece.
    fn disputed_coefficients(&self, batch: &[Arc<Job<P>>], lane: usize) -> Vec<u8> {
        let mut matrix = vec![0; batch.len() * self.disputed.len()];
        for (job, own) in batch.iter().zip(matrix.chunks_mut(self.disputed.len().max(1))) {
            for (&(stripe, piece), coefficient) in self.disputed.iter().zip(own) {
                if address(job.view.get(stripe)) == address(Some(piece)) {
                    *coefficient = job.coefficients[lane][stripe];
                }
            }
        }
        matrix
    }
}

fn address<T>(shared: Option<&Arc<T>>) -> usize {
    shared.map_or(0, |shared| Arc::as_ptr(shared).addr())
}

fn keep_distinct<T>(items: &mut Vec<T>, address: impl Fn(&T) -> usize) {
    items.sort_unstable_by_key(&address);
    items.dedup_by_key(|item| address(item));
}
