//! The step of a scan: one band of one lane's columns, over all stripes, for a batch of queries.
//!
//! No other unit has those columns, so each part of an answer is written once, when it is finished.

use std::ops::Range;
use std::sync::Arc;

use lanternfold_field::{multiply_add, multiply_add_picked};
use parking_lot::Mutex;

use crate::view::{BLOCK, Block};
use crate::{Scannable, View};

/// A query leaves when the last of its units ends, so a unit must be a small part of each thread's turn.
const UNITS_A_THREAD: usize = 14;
/// Narrower bands waste memory's bandwidth, and wider ones gain nothing.
const BANDS: Range<usize> = 1024..5632;
/// The kernels work on this many columns at once.
const BAND_STEP: usize = 256;

/// One query on its way through the scan.
pub(crate) struct Job<P> {
    view: Arc<View<P>>,
    /// For each lane, one for each stripe.
    coefficients: Vec<Vec<u8>>,
    /// Holds anything at first: every unit writes all of its columns.
    pub answer: Mutex<Vec<u8>>,
}

impl<P> Job<P> {
    pub fn new(shape: Shape, view: Arc<View<P>>, mut coefficients: Vec<Vec<u8>>, mut answer: Vec<u8>) -> Self {
        coefficients.resize(shape.lanes, Vec::new());
        coefficients.iter_mut().for_each(|lane| lane.resize(view.stripes(), 0));
        answer.resize(shape.lanes * shape.answer_bytes, 0);
        Self { view, coefficients, answer: Mutex::new(answer) }
    }
}

/// The shape of every piece and answer, and how a turn is cut into units.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    lanes: usize,
    answer_bytes: usize,
    band: usize,
}

impl Shape {
    pub fn new(lanes: usize, answer_bytes: usize, threads: usize) -> Self {
        let widest = (lanes * answer_bytes / (UNITS_A_THREAD * threads.max(1))).clamp(BANDS.start, BANDS.end);
        let band = answer_bytes.div_ceil(answer_bytes.div_ceil(widest)).next_multiple_of(BAND_STEP);
        Self { lanes, answer_bytes, band }
    }

    pub fn units(self) -> usize {
        self.lanes * self.bands()
    }

    fn bands(self) -> usize {
        self.answer_bytes.div_ceil(self.band)
    }

    /// Writes one unit's part of the answer of every job. Returns the bytes of the shard that it read.
    pub fn scan<P: Scannable>(self, unit: usize, batch: &[Arc<Job<P>>], scratch: &mut Vec<u8>) -> usize {
        let (lane, start) = (unit / self.bands(), unit % self.bands() * self.band);
        let columns = start..self.answer_bytes.min(start + self.band);
        let rows = Rows::of(batch, |piece| self.row(piece, lane, columns.clone()));
        let all = || rows.common.iter().chain(&rows.disputed).map(|row| row.len());
        let width = all().max().unwrap_or(1);

        scratch.clear();
        scratch.resize(batch.len() * width + 63, 0);
        let line = scratch.as_ptr().align_offset(64);
        let mut sums: Vec<&mut [u8]> = scratch[line..].chunks_exact_mut(width).take(batch.len()).collect();
        let lists: Vec<&[u8]> = batch.iter().map(|job| &job.coefficients[lane][..]).collect();
        multiply_add_picked(&lists, &rows.common_stripes, &rows.common, &mut sums);
        multiply_add(&rows.disputed_coefficients(batch, lane), &rows.disputed, &mut sums);

        for (job, sum) in batch.iter().zip(sums) {
            let answer = &mut job.answer.lock()[lane * self.answer_bytes..][columns.clone()];
            answer[..width].copy_from_slice(sum);
            answer[width..].fill(0);
        }
        all().sum()
    }

    /// What a piece has in these columns of a lane, if anything.
    fn row<P: Scannable>(self, piece: &P, lane: usize, columns: Range<usize>) -> Option<&[u8]> {
        let lanes = piece.lanes();
        let width = lanes.len() / self.lanes;
        (width > columns.start).then(|| &lanes[lane * width..][columns.start..columns.end.min(width)])
    }
}

/// A unit's rows, from every piece that any query of the batch sees.
struct Rows<'a, P> {
    /// Those that all see, which is nearly all. The kernel takes their coefficients straight from the queries.
    common: Vec<&'a [u8]>,
    common_stripes: Vec<u32>,
    /// Those of the stripes in which the batch's snapshots differ.
    disputed: Vec<&'a [u8]>,
    disputed_pieces: Vec<(usize, &'a Arc<P>)>,
}

impl<'a, P> Rows<'a, P> {
    fn of(batch: &'a [Arc<Job<P>>], row: impl Fn(&'a P) -> Option<&'a [u8]>) -> Self {
        let mut views: Vec<&View<P>> = batch.iter().map(|job| &*job.view).collect();
        keep_distinct(&mut views, |&view| std::ptr::from_ref(view).addr());
        let stripes = views.iter().map(|view| view.stripes()).max().unwrap_or(0);
        let (common, common_stripes) = (Vec::with_capacity(stripes), Vec::with_capacity(stripes));
        let mut rows = Self { common, common_stripes, disputed: Vec::new(), disputed_pieces: Vec::new() };

        for block in 0..stripes.div_ceil(BLOCK) {
            let mut versions: Vec<Option<&Arc<Block<P>>>> = views.iter().map(|view| view.blocks.get(block)).collect();
            keep_distinct(&mut versions, |&version| address(version));
            for stripe in block * BLOCK..stripes.min((block + 1) * BLOCK) {
                let mut pieces = versions.iter().map(|&version| version?[stripe % BLOCK].as_ref());
                let first = pieces.next().flatten();
                if pieces.clone().all(|piece| address(piece) == address(first)) {
                    if let Some(row) = first.and_then(|piece| row(piece)) {
                        rows.common.push(row);
                        rows.common_stripes.push(stripe as u32);
                    }
                    continue;
                }
                let mut pieces: Vec<&Arc<P>> = pieces.flatten().chain(first).collect();
                keep_distinct(&mut pieces, |&piece| address(Some(piece)));
                for (piece, row) in pieces.into_iter().filter_map(|piece| Some((piece, row(piece)?))) {
                    rows.disputed.push(row);
                    rows.disputed_pieces.push((stripe, piece));
                }
            }
        }
        rows
    }

    /// For each job and disputed row: its coefficient, or zero if its snapshot does not have that piece.
    fn disputed_coefficients(&self, batch: &[Arc<Job<P>>], lane: usize) -> Vec<u8> {
        let of = |job: &Job<P>, &(stripe, piece): &(usize, &Arc<P>)| {
            if address(job.view.get(stripe)) == address(Some(piece)) { job.coefficients[lane][stripe] } else { 0 }
        };
        batch.iter().flat_map(|job| self.disputed_pieces.iter().map(move |row| of(job, row))).collect()
    }
}

fn address<T>(shared: Option<&Arc<T>>) -> usize {
    shared.map_or(0, |shared| Arc::as_ptr(shared).addr())
}

fn keep_distinct<T>(items: &mut Vec<T>, address: impl Fn(&T) -> usize) {
    items.sort_unstable_by_key(&address);
    items.dedup_by_key(|item| address(item));
}
