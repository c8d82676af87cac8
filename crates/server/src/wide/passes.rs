//! Answering for one range of the wide rows, in passes that all who wait for that range share.
//!
//! The queries for one range of one class form a *circle*, which goes round its pieces in the order of their roots. One query
//! at a time leads it, a step after another, until it has had all of its own pieces. Each step reads a few from the disk, and
//! adds them to the totals of every query that still lacks them. So a query that joins late gets the rest of this pass for
//! nothing, and leads only what it has missed. Nothing here depends on the coefficients' values.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use lanternfold_field::multiply_add;
use lanternfold_protocol::catalog::Limits;
use lanternfold_protocol::ranges::Range;
use lanternfold_protocol::timing::QUEUE_WAIT;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Account, Refusal};
use lanternfold_scheme::Scheme;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;

use crate::scan::{Chores, Traffic};
use crate::work::Work;

/// So many circles of each kind go round at once. With more, all would end late together.
const CIRCLES_AT_ONCE: usize = 2;
const PIECES_IN_A_STEP: usize = 16;
/// With so many, a step still takes only some milliseconds.
const QUERIES_IN_A_STEP: usize = 64;

/// For each piece, its coefficient in each lane.
pub(crate) type Terms = BTreeMap<Digest, Vec<u8>>;

/// Where the pieces come from.
pub(crate) trait Rows {
    /// Those under these roots, end to end, or why one of them cannot be had. The work of checking them is charged to `chores`.
    async fn pieces(&self, roots: &[Digest], chores: &Chores) -> Result<Vec<Bytes>, Refusal>;
}

/// A server's circles.
pub(crate) struct Passes {
    scheme: Scheme,
    /// By the slots of the class and the number of the range.
    circles: Mutex<BTreeMap<(usize, u16), Weak<Circle>>>,
    /// For the short classes and for the long ones.
    places: [Semaphore; 2],
}

#[derive(Default)]
struct Circle {
    /// The last root that was read. Whoever holds this leads.
    cursor: tokio::sync::Mutex<Digest>,
    /// The oldest first.
    jobs: Mutex<Vec<Weak<Job>>>,
}

struct Job {
    /// A step holds this while it multiplies.
    state: Mutex<State>,
    /// Whether a step has been charged for its messages.
    is_paid_for: AtomicBool,
    finished: Notify,
}

struct State {
    lacking: Terms,
    totals: Vec<u8>,
}

impl Passes {
    pub fn new(scheme: Scheme) -> Self {
        Self { scheme, circles: Mutex::default(), places: [CIRCLES_AT_ONCE; 2].map(Semaphore::new) }
    }

    /// Each lane's total over `terms`, end to end, written over `totals`.
    pub async fn totals(
        &self,
        (rows, work): (&impl Rows, &Work),
        account: &Arc<Account>,
        range: Range,
        terms: Terms,
        mut totals: Vec<u8>,
    ) -> Result<Vec<u8>, Refusal> {
        let _memory = account.reserve(self.scheme.padded_bytes())?;
        totals.clear();
        totals.resize(self.scheme.lanes * self.scheme.answer_bytes(), 0);
        let state = Mutex::new(State { lacking: terms, totals });
        let job = Arc::new(Job { state, is_paid_for: false.into(), finished: Notify::new() });
        let (circle, is_long) = (self.join(range, &job), range.class.slots() > Limits::ENCLOSED_SLOTS);
        let chores = if is_long { &work.long_ranges } else { &work.short_ranges };
        let lead = async {
            // In this order nobody has more than a few in any line.
            let places = &self.places[usize::from(is_long)];
            let turn = async { (account.take_turn().await, circle.cursor.lock().await, places.acquire().await) };
            let (_turn, mut cursor, _place) = timeout(QUEUE_WAIT, turn).await.map_err(|_| Refusal::Busy)?;
            while let Some(roots) = job.next_step(*cursor) {
                let pieces = rows.pieces(&roots, chores).await?;
                *cursor = roots.last().copied().unwrap_or(*cursor);
                let (scheme, batch) = (self.scheme, circle.batch_with(&job));
                let newcomers = batch.iter().filter(|job| !job.is_paid_for.load(Relaxed)).count();
                // A query is opened and expanded, and most often gets two sums.
                let traffic = Traffic::of(2 * newcomers, scheme.answer_bytes());
                chores.run(traffic, move || add(&scheme, &roots, &pieces, &batch)).await;
            }
            Ok::<_, Refusal>(())
        };
        tokio::select! { biased; () = job.finished.notified() => {} led = lead => led? }
        Ok(std::mem::take(&mut job.state.lock().totals))
    }

    fn join(&self, range: Range, job: &Arc<Job>) -> Arc<Circle> {
        let mut circles = self.circles.lock();
        circles.retain(|_, circle| circle.strong_count() > 0);
        let known = circles.entry((range.class.slots(), range.number)).or_default();
        let circle = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&circle);
        let mut jobs = circle.jobs.lock();
        jobs.retain(|other| other.strong_count() > 0);
        jobs.push(Arc::downgrade(job));
        drop(jobs);
        circle
    }
}

impl Circle {
    /// The leader and the oldest of the others, all in the order of their joining, in which a step locks them.
    fn batch_with(&self, leader: &Arc<Job>) -> Vec<Arc<Job>> {
        let jobs = self.jobs.lock();
        let jobs = jobs.iter().filter_map(Weak::upgrade).enumerate();
        jobs.filter(|(nth, job)| *nth < QUERIES_IN_A_STEP || Arc::ptr_eq(job, leader)).map(|(_, job)| job).collect()
    }
}

impl Job {
    /// The roots that it lacks, from after `cursor` on and round again. One that lacks none still takes a step to be paid for.
    fn next_step(&self, cursor: Digest) -> Option<Vec<Digest>> {
        let lacking = &self.state.lock().lacking;
        let in_order = lacking.range((Excluded(cursor), Unbounded)).chain(lacking.range(..=cursor));
        let roots = Vec::from_iter(in_order.map(|(&root, _)| root).take(PIECES_IN_A_STEP));
        (!roots.is_empty() || !self.is_paid_for.load(Relaxed)).then_some(roots)
    }
}

/// One step. A narrow piece counts as padded with zeros, and a job that does not lack a piece gives it zeros.
fn add(scheme: &Scheme, roots: &[Digest], pieces: &[Bytes], batch: &[Arc<Job>]) {
    let (mut states, mut terms, width) = (Vec::new(), Vec::new(), scheme.answer_bytes());
    for job in batch {
        let mut state = job.state.lock();
        let own = Vec::from_iter(roots.iter().map(|root| state.lacking.remove(root)));
        if own.iter().any(Option::is_some) {
            terms.extend(own);
            states.push(state);
        }
    }
    for lane in (0..scheme.lanes).filter(|_| !terms.is_empty()) {
        let rows = Vec::from_iter(pieces.iter().map(|piece| {
            let own_width = piece.len() / scheme.lanes;
            &piece[lane * own_width..][..own_width.min(width)]
        }));
        let matrix = Vec::from_iter(terms.iter().map(|term| term.as_ref().map_or(0, |by_lane| by_lane[lane])));
        let mut totals = Vec::from_iter(states.iter_mut().map(|state| &mut state.totals[lane * width..][..width]));
        multiply_add(&matrix, &rows, &mut totals);
    }
    drop(states);
    for job in batch {
        job.is_paid_for.store(true, Relaxed);
        if job.state.lock().lacking.is_empty() {
            job.finished.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::time::Duration;

    use futures::future::join_all;
    use lanternfold_field::mul;
    use lanternfold_protocol::catalog::Class;
    use lanternfold_scheme::Settings;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tokio::time::sleep;

    use super::*;
    use crate::scan::Scanner;

    /// A disk that takes a millisecond for each step, and may have lost a piece.
    struct Disk {
        pieces: BTreeMap<Digest, Bytes>,
        lost: Option<Digest>,
        reads: AtomicUsize,
    }

    impl Rows for Disk {
        async fn pieces(&self, roots: &[Digest], _: &Chores) -> Result<Vec<Bytes>, Refusal> {
            sleep(Duration::from_millis(1)).await;
            self.reads.fetch_add(roots.len(), Relaxed);
            let piece = |root| (self.lost != Some(root)).then(|| self.pieces[&root].clone()).ok_or(Refusal::Rebuilding);
            roots.iter().copied().map(piece).collect()
        }
    }

    fn scheme() -> Scheme {
        Scheme::try_from(Settings { slot_bytes: 400, ..Settings::default() }).unwrap()
    }

    fn disk(rng: &mut StdRng, pieces: usize) -> Disk {
        let mut piece = |_| {
            let length = scheme().lanes * rng.random_range(1..=scheme().answer_bytes());
            (Digest(rng.random()), (0..length).map(|_| rng.random::<u8>()).collect())
        };
        Disk { pieces: (0..pieces).map(&mut piece).collect(), lost: None, reads: 0.into() }
    }

    fn some_terms(rng: &mut StdRng, disk: &Disk, part: f64) -> Terms {
        let roots = Vec::from_iter(disk.pieces.keys().filter(|_| rng.random_bool(part)));
        roots.into_iter().map(|&root| (root, (0..scheme().lanes).map(|_| rng.random()).collect())).collect()
    }

    fn model(disk: &Disk, terms: &Terms) -> Vec<u8> {
        let (lanes, width) = (scheme().lanes, scheme().answer_bytes());
        let mut totals = vec![0; lanes * width];
        for (root, by_lane) in terms {
            let own_width = disk.pieces[root].len() / lanes;
            for (at, &byte) in disk.pieces[root].iter().enumerate() {
                totals[at / own_width * width + at % own_width] ^= mul(by_lane[at / own_width], byte);
            }
        }
        totals
    }

    fn range(number: u16) -> Range {
        Range { class: Class::Sixteen, rows: [0; 2], number }
    }

    #[tokio::test(start_paused = true)]
    async fn each_query_gets_its_own_totals_whoever_joins_leaves_or_lacks_a_piece() {
        let (work, mut outcomes) = (Work::new(&Scanner::new(0)), [0; 3]);
        for seed in 0..20 {
            let (mut rng, passes) = (StdRng::seed_from_u64(seed), Passes::new(scheme()));
            let mut disk = disk(&mut rng, 100);
            disk.lost = disk.pieces.keys().nth(50).copied().filter(|_| seed % 4 == 0);
            let (accounts, shared) = ([(); 3].map(|()| Account::own()), (&disk, &work));
            let asks = (0..150).map(|nth| {
                let part = [0.0, 0.3, 0.9, 1.0][rng.random_range(0..4)];
                let (terms, range) = (some_terms(&mut rng, &disk, part), range(rng.random_range(0..=seed as u16 % 3)));
                let [comes, stays] = [20, 40].map(|most| Duration::from_millis(rng.random_range(0..most)));
                let answer = passes.totals(shared, &accounts[nth % 3], range, terms.clone(), vec![7; nth]);
                async move { (terms, sleep(comes).await, timeout(stays, answer).await) }
            });
            for (terms, (), outcome) in join_all(Vec::from_iter(asks)).await {
                match &outcome {
                    Ok(Ok(totals)) => assert!(*totals == model(&disk, &terms), "seed {seed}"),
                    Ok(Err(_)) => assert!(terms.contains_key(&disk.lost.unwrap()), "seed {seed}"),
                    Err(_) => {}
                }
                outcomes[outcome.map_or(2, |outcome| usize::from(outcome.is_err()))] += 1;
            }
            assert!(passes.circles.lock().values().all(|circle| circle.strong_count() == 0));
        }
        assert!(outcomes.iter().all(|&count| count > 20), "{outcomes:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn forty_queries_that_come_during_one_pass_take_two() {
        let (mut rng, work, passes) = (StdRng::seed_from_u64(1), Work::new(&Scanner::new(0)), Passes::new(scheme()));
        let (disk, account) = (disk(&mut rng, 40 * PIECES_IN_A_STEP), Account::own());
        let terms = some_terms(&mut rng, &disk, 1.0);
        let ask = async |nth| {
            sleep(Duration::from_millis(nth)).await;
            passes.totals((&disk, &work), &account, range(0), terms.clone(), Vec::new()).await
        };
        assert!(join_all((0..40).map(ask)).await == vec![Ok(model(&disk, &terms)); 40]);
        assert!(disk.reads.load(Relaxed) <= 2 * disk.pieces.len());
    }
}
