//! Some queries that go round their pieces together, in the order of the roots.
//!
//! One query at a time leads. Each step reads the next few pieces that any of them lacks, and adds each to the totals of all
//! that lack it. So every query ends one turn after it has joined, however many others come. Nothing here depends on the
//! coefficients' values.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::join_all;
use lanternfold_field::multiply_add;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Refusal, Reservation};
use lanternfold_scheme::Scheme;
use parking_lot::Mutex;
use tokio::sync::{MutexGuard, OwnedSemaphorePermit, SetOnce};

use super::{Rows, Terms};
use crate::scan::{Chores, Traffic};

pub const PIECES_IN_A_STEP: usize = 16;
/// With so many, a chore still takes only some milliseconds.
const QUERIES_IN_A_CHORE: usize = 64;

/// What is set aside of an account's memory, and of that for all queries of the long classes.
pub type Memory = (Reservation, Option<OwnedSemaphorePermit>);

/// Each of a step's roots, with its piece or why that cannot be had.
type Step = Vec<(Digest, Result<Bytes, Refusal>)>;

#[derive(Default)]
pub struct Circle {
    /// The last root that was read. Whoever holds this leads.
    cursor: tokio::sync::Mutex<Digest>,
    /// The oldest first.
    jobs: Mutex<Vec<Weak<Job>>>,
}

pub struct Leader<'a> {
    circle: &'a Circle,
    cursor: MutexGuard<'a, Digest>,
}

/// One query. It leaves its circle when it is dropped.
pub struct Job {
    pub circle: Arc<Circle>,
    /// A chore holds this while it multiplies.
    state: Mutex<State>,
    /// Whether a chore has been charged for its messages.
    is_paid_for: AtomicBool,
    outcome: SetOnce<Result<(), Refusal>>,
    _memory: Memory,
}

struct State {
    /// In order. From `start` on, and round again, so many are `done`.
    roots: Vec<Digest>,
    start: Option<usize>,
    done: usize,
    /// For each root, its coefficient in each lane.
    coefficients: Vec<u8>,
    /// For those two, until the job ends.
    memory: Option<Memory>,
    totals: Vec<u8>,
}

impl Circle {
    /// The job's totals are written over `totals`.
    pub fn join(
        self: Arc<Self>,
        scheme: &Scheme,
        terms: Terms,
        mut totals: Vec<u8>,
        set_aside: impl Fn(usize) -> Result<Memory, Refusal>,
    ) -> Result<Arc<Job>, Refusal> {
        let _memory = set_aside(scheme.padded_bytes())?;
        let memory = Some(set_aside(terms.len() * (size_of::<Digest>() + scheme.lanes))?);
        totals.clear();
        totals.resize(scheme.lanes * scheme.answer_bytes(), 0);
        let (roots, mut coefficients) =
            (terms.keys().copied().collect(), Vec::with_capacity(terms.len() * scheme.lanes));
        coefficients.extend(terms.into_values().flatten());
        let state = Mutex::new(State { roots, start: None, done: 0, coefficients, memory, totals });
        let (circle, is_paid_for, outcome) = (self.clone(), false.into(), SetOnce::new());
        let job = Arc::new(Job { circle, state, is_paid_for, outcome, _memory });
        let mut jobs = self.jobs.lock();
        jobs.retain(|other| other.strong_count() > 0);
        jobs.push(Arc::downgrade(&job));
        Ok(job)
    }

    pub async fn lead(&self) -> Leader<'_> {
        Leader { circle: self, cursor: self.cursor.lock().await }
    }
}

impl Leader<'_> {
    /// It may be dropped at any point. The next step then reads again what any job has missed.
    pub async fn step(&mut self, scheme: &Scheme, rows: &impl Rows, chores: &Chores) {
        let (mut jobs, cursor) = (self.circle.jobs.lock().clone(), *self.cursor);
        let mut next = BTreeSet::new();
        jobs.retain(|job| {
            let Some(job) = job.upgrade().filter(|job| !job.is_finished()) else { return false };
            next.extend(job.state.lock().next_roots(cursor).map(|root| (root <= cursor, root)));
            true
        });
        let roots = Vec::from_iter(next.into_iter().map(|(_, root)| root).take(PIECES_IN_A_STEP));
        let pieces = match rows.pieces(&roots, chores).await {
            Ok(pieces) => pieces.into_iter().map(Ok).collect(),
            // Only those fail that need the piece.
            Err(_) => {
                let each = join_all(Vec::from_iter(roots.chunks(1).map(|root| rows.pieces(root, chores)))).await;
                Vec::from_iter(each.into_iter().map(|piece| Ok(piece?.remove(0))))
            }
        };
        let step = Arc::new(Step::from_iter(roots.iter().copied().zip(pieces)));
        for batch in jobs.chunks(QUERIES_IN_A_CHORE) {
            let (scheme, step, batch) = (*scheme, step.clone(), Vec::from_iter(batch.iter().filter_map(Weak::upgrade)));
            let newcomers = batch.iter().filter(|job| !job.is_paid_for.load(Relaxed)).count();
            // A query is opened and expanded, and most often gets two sums.
            let traffic = Traffic::of(2 * newcomers, scheme.answer_bytes());
            chores.run(traffic, move || add(&scheme, &step, &batch)).await;
        }
        *self.cursor = roots.last().copied().unwrap_or(cursor);
    }
}

impl Job {
    pub fn is_finished(&self) -> bool {
        self.outcome.initialized()
    }

    pub fn has_failed(&self) -> bool {
        self.outcome.get().is_some_and(Result::is_err)
    }

    /// `None` if others' steps finish the job first.
    pub async fn unless_finished<T>(&self, waiting: impl Future<Output = T>) -> Option<T> {
        tokio::select! { biased; _ = self.outcome.wait() => None, outcome = waiting => Some(outcome) }
    }

    /// Once it is finished, what `take` makes of each lane's total, end to end.
    pub fn totals(&self, take: impl FnOnce(&mut Vec<u8>) -> Vec<u8>) -> Result<Vec<u8>, Refusal> {
        self.outcome.get().expect("it is finished").clone()?;
        Ok(take(&mut self.state.lock().totals))
    }
}

impl State {
    /// The positions of the roots that it lacks, in the order in which they come.
    fn lacking(&self) -> impl Iterator<Item = usize> + use<> {
        let (start, count) = (self.start.unwrap_or(0), self.roots.len());
        (self.done..count).map(move |nth| (start + nth) % count)
    }

    /// A step's worth. A newcomer starts after the `cursor`.
    fn next_roots(&mut self, cursor: Digest) -> impl Iterator<Item = Digest> {
        self.start.get_or_insert_with(|| self.roots.partition_point(|&root| root <= cursor));
        self.lacking().take(PIECES_IN_A_STEP).map(|at| self.roots[at])
    }

    /// Counts those of the step's pieces as done that come next. Returns their places in the step, and their positions here.
    fn take(&mut self, step: &Step) -> Result<(Vec<usize>, Vec<usize>), Refusal> {
        let (mut places, mut positions) = (Vec::new(), Vec::new());
        for (place, (root, piece)) in step.iter().enumerate() {
            if let Some(at) = self.lacking().next().filter(|&at| self.roots[at] == *root) {
                piece.as_ref().map_err(Refusal::clone)?;
                self.done += 1;
                places.push(place);
                positions.push(at);
            }
        }
        Ok((places, positions))
    }
}

/// Jobs that lack the same pieces are multiplied together. A narrow piece counts as padded with zeros.
fn add(scheme: &Scheme, step: &Step, batch: &[Arc<Job>]) {
    let (mut alike, lanes, width) = (BTreeMap::<_, Vec<_>>::new(), scheme.lanes, scheme.answer_bytes());
    // They are locked in the order of their joining.
    for job in batch {
        job.is_paid_for.store(true, Relaxed);
        let mut state = job.state.lock();
        match state.take(step) {
            Ok((places, positions)) => alike.entry(places).or_default().push((job, state, positions)),
            Err(refusal) => _ = job.outcome.set(Err(refusal)),
        }
    }
    for (places, mut jobs) in alike {
        for lane in (0..lanes).filter(|_| !places.is_empty()) {
            let rows = Vec::from_iter(places.iter().flat_map(|&place| &step[place].1).map(|piece| {
                let own_width = piece.len() / lanes;
                &piece[lane * own_width..][..own_width.min(width)]
            }));
            let matrix =
                jobs.iter().flat_map(|(_, state, all)| all.iter().map(|at| state.coefficients[at * lanes + lane]));
            let matrix = Vec::from_iter(matrix);
            let mut totals =
                Vec::from_iter(jobs.iter_mut().map(|(_, state, _)| &mut state.totals[lane * width..][..width]));
            multiply_add(&matrix, &rows, &mut totals);
        }
        for (job, mut state, _) in jobs.into_iter().filter(|(_, state, _)| state.done >= state.roots.len()) {
            (state.roots, state.coefficients, state.memory) = Default::default();
            drop(state);
            _ = job.outcome.set(Ok(()));
        }
    }
}
