//! Which queries go through which unit, and on which thread.
//!
//! The scan goes round and round the shard. A query boards at whichever unit is next and leaves one turn later, so it
//! never waits for a pass to begin. Threads take the next unit as they come free, so a slow one holds up little.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::places::Places;
use crate::unit::{Job, Scratch, Shape};
use crate::{Scannable, View};

/// A query that has waited this long and still finds no place is refused. Other servers work on it meanwhile, in vain.
const LONGEST_WAIT: Duration = Duration::from_millis(250);

pub struct Scanner<P> {
    shared: Arc<Shared<P>>,
    threads: usize,
}

/// The scan is full of queries that rank higher.
#[derive(Debug)]
pub struct Busy;

/// Running totals, from which rates and the mean batch follow.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub bytes_read: u64,
    pub multiply_adds: u64,
    pub busy: Duration,
}

struct Shared<P> {
    shape: Shape,
    schedule: Mutex<Schedule<P>>,
    work: Condvar,
}

struct Schedule<P> {
    /// By ticket, then arrival.
    waiting: BTreeMap<(u32, u64), Passenger<P>>,
    arrivals: u64,
    riding: Vec<Passenger<P>>,
    places: Places,
    next_unit: usize,
    totals: Totals,
    stopped: bool,
}

struct Passenger<P> {
    job: Arc<Job<P>>,
    /// When it arrived, and then when it boarded.
    since: Instant,
    to_start: usize,
    to_finish: usize,
    /// The sizes of the batches that it has been in, summed.
    company: usize,
    reply: oneshot::Sender<Result<Vec<u8>, Busy>>,
}

impl<P: Scannable> Scanner<P> {
    /// With no threads, each query is answered on its caller's, as a deterministic simulation needs.
    pub fn new(threads: usize, lanes: usize, answer_bytes: usize) -> Self {
        let schedule = Schedule {
            waiting: BTreeMap::new(),
            arrivals: 0,
            riding: Vec::new(),
            places: Places::new(),
            next_unit: 0,
            totals: Totals::default(),
            stopped: false,
        };
        let shape = Shape { lanes, answer_bytes };
        let shared = Arc::new(Shared { shape, schedule: Mutex::new(schedule), work: Condvar::new() });
        for _ in 0..threads {
            let shared = shared.clone();
            std::thread::Builder::new().name("scan".into()).spawn(move || shared.work()).expect("a thread starts");
        }
        Self { shared, threads }
    }

    /// The sum of `view`'s pieces, each lane times `coefficients[lane][stripe]`. Dropping the future ends the work.
    pub async fn answer(&self, view: Arc<View<P>>, coefficients: Vec<Vec<u8>>, ticket: u32) -> Result<Vec<u8>, Busy> {
        let shape = self.shared.shape;
        let job = Arc::new(Job::new(shape, view, &{ coefficients }));
        let units = job.units(shape);
        if self.threads == 0 || units == 0 {
            (0..units).for_each(|unit| _ = shape.scan(unit, std::slice::from_ref(&job), &mut Scratch::default()));
            return Ok(std::mem::take(&mut *job.answer.lock()));
        }
        let (reply, answer) = oneshot::channel();
        {
            let schedule = &mut *self.shared.schedule.lock();
            schedule.arrivals += 1;
            let passenger =
                Passenger { job, since: Instant::now(), to_start: units, to_finish: units, company: 0, reply };
            schedule.waiting.insert((ticket, schedule.arrivals), passenger);
        }
        self.shared.work.notify_all();
        answer.await.unwrap_or(Err(Busy))
    }

    pub fn totals(&self) -> Totals {
        self.shared.schedule.lock().totals
    }
}

impl<P> Drop for Scanner<P> {
    fn drop(&mut self) {
        self.shared.schedule.lock().stopped = true;
        self.shared.work.notify_all();
    }
}

impl<P: Scannable> Shared<P> {
    fn work(&self) {
        // Messages are short work and others wait on them, so they go first.
        _ = rustix::process::nice(10);
        let mut scratch = Scratch::default();
        let mut schedule = self.schedule.lock();
        while !schedule.stopped {
            let Some((unit, batch)) = schedule.next(self.shape) else {
                self.work.wait(&mut schedule);
                continue;
            };
            drop(schedule);
            let started = Instant::now();
            let bytes = self.shape.scan(unit, &batch, &mut scratch) as u64;
            schedule = self.schedule.lock();
            schedule.totals.bytes_read += bytes;
            schedule.totals.multiply_adds += bytes * batch.len() as u64;
            schedule.totals.busy += started.elapsed();
            schedule.finish(self.shape, &batch);
        }
    }
}

impl<P: Scannable> Schedule<P> {
    fn next(&mut self, shape: Shape) -> Option<(usize, Vec<Arc<Job<P>>>)> {
        for passenger in self.riding.extract_if(.., |passenger| passenger.reply.is_closed()) {
            self.places.learn_from_cancelled(passenger.since.elapsed(), passenger.answers_seen(shape));
        }
        if self.riding.iter().all(|passenger| passenger.to_start == 0) {
            self.places.release(1.0);
        }
        self.waiting.retain(|_, passenger| !passenger.reply.is_closed());
        let places = self.places.take(self.waiting.len());
        let boarding = std::iter::from_fn(|| self.waiting.pop_first()).take(places);
        self.riding.extend(boarding.map(|(_, passenger)| Passenger { since: Instant::now(), ..passenger }));
        self.waiting.retain(|_, passenger| passenger.since.elapsed() < LONGEST_WAIT);

        // Snapshots differ in length. A turn is as long as the longest, so each passenger meets each of its units once.
        let turn = self.riding.iter().filter(|p| p.to_start > 0).map(|passenger| passenger.job.units(shape)).max()?;
        let unit = if self.next_unit < turn { self.next_unit } else { 0 };
        let mut batch = Vec::new();
        for passenger in self.riding.iter_mut().filter(|p| p.to_start > 0 && unit < p.job.units(shape)) {
            passenger.to_start -= 1;
            batch.push(passenger.job.clone());
        }
        self.next_unit = unit + 1;
        self.places.release(1.0 / turn as f64);
        Some((unit, batch))
    }

    fn finish(&mut self, shape: Shape, batch: &[Arc<Job<P>>]) {
        // Both lists are in the order of boarding, but jobs that were dropped since have left ours.
        let mut rest = batch;
        let done = self.riding.extract_if(.., |passenger| {
            if let Some(at) = rest.iter().position(|job| Arc::ptr_eq(job, &passenger.job)) {
                rest = &rest[at + 1..];
                passenger.to_finish -= 1;
                passenger.company += batch.len();
            }
            passenger.to_finish == 0
        });
        for passenger in done {
            self.places.learn(passenger.since.elapsed(), passenger.answers_seen(shape));
            _ = passenger.reply.send(Ok(std::mem::take(&mut *passenger.job.answer.lock())));
        }
    }
}

impl<P: Scannable> Passenger<P> {
    /// The work that the scan has done during its ride, in whole answers.
    fn answers_seen(&self, shape: Shape) -> f64 {
        self.company as f64 / self.job.units(shape) as f64
    }
}
