//! The scan of one region of pieces, on the processor.
//!
//! A unit is one band of one lane's columns, over all stripes. No other unit has those columns, so the kernel writes straight
//! into the answers.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use lanternfold_field::multiply_add;
use parking_lot::Mutex;

use crate::scan::packing::{Packer, Packing};
use crate::scan::shape::{Answer, Shape};
use crate::scan::terms::{Factors, Terms};
use crate::scan::{Circle, Pass, Scan, Scannable, Scanner, Totals, View};

/// Regions of pieces are equals on a scanner.
pub(super) const WEIGHT: f64 = 1.0;

/// Answers queries over the views of one region, and packs the one that was last [prepared](Scan::prepare).
pub struct RegionScan<P> {
    scanner: Scanner,
    circle: Circle<Pieces<P>>,
}

/// Pieces that are packed together.
pub(super) struct Pieces<P> {
    pub shape: Shape,
    pub packer: Arc<Packer<P>>,
    /// Those of the queries that are on the scan.
    terms: Mutex<Vec<Weak<Terms<P>>>>,
}

/// What one query takes of them.
pub(super) struct Share<P> {
    terms: Arc<Terms<P>>,
    factors: Factors,
}

/// One query on its way through the scan.
pub(super) struct Job<P> {
    share: Share<P>,
    answer: Answer,
}

impl<P: Scannable> RegionScan<P> {
    /// Adds a region to `scanner`, for pieces of so many lanes, each of up to `answer_bytes`.
    pub fn new(scanner: &Scanner, lanes: usize, answer_bytes: usize) -> Self {
        let shape = Shape::new(lanes, answer_bytes, scanner.threads());
        Self { scanner: scanner.clone(), circle: scanner.circle(Pieces::new(shape), WEIGHT) }
    }

    /// For each lane, the sum of that lane of `view`'s pieces, each times `coefficients[lane][stripe]`: `lanes` sums of
    /// `answer_bytes`, end to end. Every query is taken at once, so the caller must limit how many there are. Dropping
    /// the future ends the work.
    pub async fn answer(&self, view: Arc<View<P>>, coefficients: Vec<Vec<u8>>) -> Vec<u8> {
        self.answer_into(view, coefficients, Vec::new()).await
    }

    pub(super) fn pieces(&self) -> &Arc<Pieces<P>> {
        self.circle.pass()
    }

    /// How far it is packed.
    pub fn packing(&self) -> Packing {
        self.circle.pass().packer.packing()
    }
}

#[async_trait::async_trait]
impl<P: Scannable> Scan<P> for RegionScan<P> {
    /// An earlier answer's `buffer` saves zeroing a new one.
    async fn answer_into(&self, view: Arc<View<P>>, coefficients: Vec<Vec<u8>>, buffer: Vec<u8>) -> Vec<u8> {
        let (shape, share) = (self.circle.pass().shape, self.circle.pass().share(view, &coefficients, |at| at));
        self.circle.run(Job { share, answer: Answer::new(shape, buffer) }).await.answer.into_bytes()
    }

    fn prepare(&self, view: Arc<View<P>>) {
        self.circle.pass().packer.follow(view, self.scanner.threads() > 0);
    }

    fn forget_dropped(&self) {
        self.circle.pass().packer.forget_dropped(self.scanner.threads() > 0);
    }

    fn expected_turn(&self) -> Duration {
        self.circle.expected_turn()
    }

    fn capacity(&self) -> Option<f64> {
        self.circle.capacity()
    }

    fn threads(&self) -> Scanner {
        self.scanner.clone()
    }

    fn totals(&self) -> Totals {
        self.circle.totals()
    }
}

impl<P: Scannable> Pass for Pieces<P> {
    type Job = Job<P>;

    fn units(&self) -> usize {
        self.shape.units()
    }

    fn scan(&self, unit: usize, batch: &[Arc<Job<P>>]) -> usize {
        let mut sums = Vec::from_iter(batch.iter().map(|job| job.answer.part(unit)));
        self.sum(unit, &Vec::from_iter(batch.iter().map(|job| &job.share)), &mut sums)
    }
}

impl<P: Scannable> Pieces<P> {
    pub fn new(shape: Shape) -> Self {
        Self { shape, packer: Arc::new(Packer::new(shape)), terms: Mutex::default() }
    }

    /// Each stripe's coefficient is at its `position` in each lane's.
    pub fn share(&self, view: Arc<View<P>>, coefficients: &[Vec<u8>], position: impl Fn(usize) -> usize) -> Share<P> {
        let terms = self.terms_of(view);
        Share { factors: terms.factors(self.shape.lanes, coefficients, position), terms }
    }

    fn terms_of(&self, view: Arc<View<P>>) -> Arc<Terms<P>> {
        let table = self.packer.table();
        let mut known = self.terms.lock();
        known.retain(|terms| terms.strong_count() > 0);
        let is_same = |terms: &Arc<Terms<P>>| Arc::ptr_eq(&terms.view, &view) && Arc::ptr_eq(&terms.table, &table);
        known.iter().rev().filter_map(Weak::upgrade).find(is_same).unwrap_or_else(|| {
            let terms = Arc::new(Terms::new(view, table));
            known.push(Arc::downgrade(&terms));
            terms
        })
    }

    /// Writes each query's sum for one unit over its place in `sums`. Returns the bytes that it read.
    pub fn sum(&self, unit: usize, batch: &[&Share<P>], sums: &mut [&mut [u8]]) -> usize {
        let (lane, _) = self.shape.lane_and_columns(unit);
        let lists = Vec::from_iter(batch.iter().map(|job| job.factors.by_slot(lane)));
        self.packer.packs.multiply(unit, &lists, sums) + self.add_loose(unit, batch, sums)
    }

    /// Adds every loose piece that any job of the batch has, with zeros for the jobs that lack it. Returns their bytes.
    fn add_loose(&self, unit: usize, batch: &[&Share<P>], sums: &mut [&mut [u8]]) -> usize {
        let distinct = BTreeMap::from_iter(batch.iter().map(|job| (Arc::as_ptr(&job.terms), &job.terms.loose)));
        let all = distinct.values().flat_map(|loose| loose.iter());
        let rows = all.map(|loose| (loose.key, &loose.bytes[self.shape.row(loose.bytes.len(), unit)]));
        let mut rows = Vec::from_iter(rows.filter(|(_, row)| !row.is_empty()));
        rows.sort_by_key(|&(key, _)| key);
        rows.dedup_by_key(|&mut (key, _)| key);
        if rows.is_empty() {
            return 0;
        }

        // For each of those pieces that reaches this unit: which it is of the terms' own, and which of the rows.
        let places = BTreeMap::from_iter(distinct.into_iter().map(|(terms, loose)| {
            let place = |nth: usize| Some((nth, rows.binary_search_by_key(&loose[nth].key, |&(key, _)| key).ok()?));
            (terms, Vec::from_iter((0..loose.len()).filter_map(place)))
        }));
        let ((lane, _), mut matrix) = (self.shape.lane_and_columns(unit), vec![0; batch.len() * rows.len()]);
        for (job, own) in batch.iter().zip(matrix.chunks_mut(rows.len())) {
            let factors = job.factors.of_loose(lane);
            places[&Arc::as_ptr(&job.terms)].iter().for_each(|&(nth, row)| own[row] = factors[nth]);
        }

        let rows = Vec::from_iter(rows.into_iter().map(|(_, row)| row));
        let width = rows.iter().map(|row| row.len()).max().unwrap_or(0);
        multiply_add(&matrix, &rows, &mut Vec::from_iter(sums.iter_mut().map(|sum| &mut sum[..width])));
        rows.iter().map(|row| row.len()).sum()
    }
}
