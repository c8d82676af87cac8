//! Which queries go through which unit, and on which thread.
//!
//! The scan goes round and round the shard. A query boards at whichever unit is next and leaves one turn later, so it
//! never waits for a pass to begin. Threads take the next unit as they come free, so a slow one holds up little.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::unit::{Job, Scratch, Shape};
use crate::{Scannable, View};

const LARGEST_BATCH: usize = 256;
/// A pass for fewer queries takes as long as for this many, because it waits for memory.
const SMALLEST_BATCH: usize = 12;

pub struct Scanner<P> {
    shared: Arc<Shared<P>>,
    threads: usize,
}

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
    riding: Vec<Passenger<P>>,
    /// Of late, the seconds that a turn took for each query in its batch.
    seconds_a_query: f64,
    next_unit: usize,
    totals: Totals,
    stopped: bool,
}

struct Passenger<P> {
    job: Arc<Job<P>>,
    since: Instant,
    to_start: usize,
    to_finish: usize,
    /// The sizes of the batches that it has been in, summed.
    company: usize,
    reply: oneshot::Sender<Vec<u8>>,
}

impl<P: Scannable> Scanner<P> {
    /// With no threads, each query is answered on its caller's, as a deterministic simulation needs.
    pub fn new(threads: usize, lanes: usize, answer_bytes: usize) -> Self {
        let schedule = Schedule {
            riding: Vec::new(),
            seconds_a_query: 0.0,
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

    /// For each lane, the sum of that lane of `view`'s pieces, each times `coefficients[lane][stripe]`: `lanes` sums of
    /// `answer_bytes`, end to end. Every query is taken at once, so the caller must limit how many there are. Dropping
    /// the future ends the work.
    pub async fn answer(&self, view: Arc<View<P>>, coefficients: Vec<Vec<u8>>) -> Vec<u8> {
        let shape = self.shared.shape;
        let job = Arc::new(Job::new(shape, view, coefficients));
        let units = job.units(shape);
        if self.threads == 0 || units == 0 {
            (0..units).for_each(|unit| _ = shape.scan(unit, std::slice::from_ref(&job), &mut Scratch::default()));
            return std::mem::take(&mut *job.answer.lock());
        }
        let (reply, answer) = oneshot::channel();
        let passenger = Passenger { job, since: Instant::now(), to_start: units, to_finish: units, company: 0, reply };
        self.shared.schedule.lock().riding.push(passenger);
        self.shared.work.notify_all();
        answer.await.expect("the scan's threads outlive the scanner")
    }

    /// How long a query that boarded now would take, given the present riders and the speed of late.
    pub fn expected_turn(&self) -> Duration {
        let schedule = self.shared.schedule.lock();
        Duration::from_secs_f64(schedule.seconds_a_query * (schedule.riding.len() + 1).max(SMALLEST_BATCH) as f64)
    }

    /// With more riders than this, the scan answers no more queries a second.
    pub fn largest_batch(&self) -> usize {
        LARGEST_BATCH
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
        self.riding.retain(|passenger| !passenger.reply.is_closed());

        // Snapshots differ in length. A turn is as long as the longest, so each passenger meets each of its units once.
        let turn = self.riding.iter().filter(|p| p.to_start > 0).map(|passenger| passenger.job.units(shape)).max()?;
        let unit = if self.next_unit < turn { self.next_unit } else { 0 };
        let mut batch = Vec::new();
        for passenger in self.riding.iter_mut().filter(|p| p.to_start > 0 && unit < p.job.units(shape)) {
            passenger.to_start -= 1;
            batch.push(passenger.job.clone());
        }
        self.next_unit = unit + 1;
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
            let batch = passenger.answers_seen(shape).max(SMALLEST_BATCH as f64);
            self.seconds_a_query += (passenger.since.elapsed().as_secs_f64() / batch - self.seconds_a_query) / 8.0;
            _ = passenger.reply.send(std::mem::take(&mut *passenger.job.answer.lock()));
        }
    }
}

impl<P: Scannable> Passenger<P> {
    /// The work that the scan has done during its ride, in whole answers.
    fn answers_seen(&self, shape: Shape) -> f64 {
        self.company as f64 / self.job.units(shape) as f64
    }
}
