//! Which queries share a pass, and who answers when the card cannot.
//!
//! One thread owns the card. Each pass takes the queries that wait, by arrival alone, and the thread checks and sends
//! one pass's answers while the card works on the next.
//!
//! Every fault is met in one way: the card is closed, its queries and all later ones go to the processor, and after a
//! pause it is opened and filled afresh.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use lanternfold_scheme::Fingerprint;
use lanternfold_server::scan::{RegionScan, Scan, Scannable, Scanner, Totals, View};
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::memory::LARGEST_PASS;
use crate::shard::{Query, Shard};
use crate::{CardError, Driver};

/// Filling the card holds queries up for a second or two, so one that keeps failing is tried only this often.
const PAUSE_AFTER_A_FAULT: Duration = Duration::from_secs(60);

/// What a scan on a card is made for.
#[derive(Clone, Copy, Debug)]
pub struct CardSettings {
    /// Which device to use.
    pub driver: Driver,
    /// The scheme's lanes.
    pub lanes: usize,
    /// The bytes in each lane of an answer.
    pub answer_bytes: usize,
    /// About how large the shard is now. That much of the card is taken at once, and more as the shard grows.
    pub shard_bytes: usize,
}

/// A scan on a graphics card, and its thread, which ends when it is dropped.
pub struct CardScan<P> {
    shared: Arc<Shared<P>>,
    thread: Option<JoinHandle<()>>,
    processor: RegionScan<P>,
    lanes: usize,
}

struct Shared<P> {
    state: Mutex<State<P>>,
    changed: Condvar,
}

struct State<P> {
    /// Whether the card takes queries.
    is_open: bool,
    waiting: VecDeque<Job<P>>,
    /// The view to bring to the card before any query names it.
    upcoming: Option<Arc<View<P>>>,
    /// How long the last two passes took.
    passes: [Duration; 2],
    totals: Totals,
    stopped: bool,
}

/// Dropping one sends its query to the processor.
struct Job<P> {
    query: Arc<Query<P>>,
    buffer: Vec<u8>,
    reply: oneshot::Sender<Vec<u8>>,
}

struct Pass<P> {
    jobs: Vec<Job<P>>,
    /// For each job, by lane.
    expected: Vec<Vec<Fingerprint>>,
    started: Instant,
}

impl<P: Scannable> CardScan<P> {
    /// Fails at once if there is no such device, or no room on it for the shard. `threads` answer while the card cannot.
    pub fn open(settings: CardSettings, threads: &Scanner) -> Result<Self, CardError> {
        let shard = Shard::open(&settings)?;
        tracing::info!(card = shard.memory.name(), "scanning on a graphics card");
        Ok(Self::start(shard, settings, threads, PAUSE_AFTER_A_FAULT))
    }

    pub(crate) fn start(shard: Shard<P>, settings: CardSettings, threads: &Scanner, pause: Duration) -> Self {
        let state = State {
            is_open: true,
            waiting: VecDeque::new(),
            upcoming: None,
            passes: [Duration::ZERO; 2],
            totals: Totals::default(),
            stopped: false,
        };
        let shared = Arc::new(Shared { state: Mutex::new(state), changed: Condvar::new() });
        let (for_thread, thread) = (shared.clone(), std::thread::Builder::new().name("card".into()));
        let thread = Some(thread.spawn(move || for_thread.run(shard, settings, pause)).expect("a thread starts"));
        let processor = RegionScan::new(threads, settings.lanes, settings.answer_bytes);
        Self { shared, thread, processor, lanes: settings.lanes }
    }

    /// The work that the processor has done in the card's place.
    pub fn processor_totals(&self) -> Totals {
        self.processor.totals()
    }
}

#[async_trait::async_trait]
impl<P: Scannable> Scan<P> for CardScan<P> {
    async fn answer_into(&self, view: Arc<View<P>>, mut coefficients: Vec<Vec<u8>>, buffer: Vec<u8>) -> Vec<u8> {
        coefficients.resize(self.lanes, Vec::new());
        let (query, (reply, answer)) = (Arc::new(Query { view, coefficients }), oneshot::channel());
        self.shared.offer(Job { query: query.clone(), buffer, reply });
        match answer.await {
            Ok(answer) => answer,
            Err(_) => self.processor.answer(query.view.clone(), query.coefficients.clone()).await,
        }
    }

    fn prepare(&self, view: Arc<View<P>>) {
        let mut state = self.shared.state.lock();
        state.upcoming = state.is_open.then_some(view);
        self.shared.changed.notify_one();
    }

    fn expected_turn(&self) -> Duration {
        let state = self.shared.state.lock();
        if !state.is_open {
            return self.processor.expected_turn();
        }
        // The quicker of two, so that a pause of the process is not taken for the card's speed.
        let pass = state.passes[0].min(state.passes[1]);
        // The pass that is running, those of the queries ahead, and its own.
        pass * (2 + state.waiting.len() / LARGEST_PASS) as u32
    }

    fn threads(&self) -> Scanner {
        self.processor.threads()
    }

    fn totals(&self) -> Totals {
        let (card, processor) = (self.shared.state.lock().totals, self.processor.totals());
        Totals {
            bytes_read: card.bytes_read + processor.bytes_read,
            multiply_adds: card.multiply_adds + processor.multiply_adds,
            busy: card.busy + processor.busy,
            ..card
        }
    }
}

impl<P> Drop for CardScan<P> {
    fn drop(&mut self) {
        self.shared.state.lock().stopped = true;
        self.shared.changed.notify_one();
        // A driver can crash if the process exits while that thread is still closing it.
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl<P: Scannable> Shared<P> {
    fn offer(&self, job: Job<P>) {
        let mut state = self.state.lock();
        if state.is_open {
            // Whoever cancels queries faster than passes end must not make them pile up.
            state.waiting.retain(|job| !job.reply.is_closed());
            state.waiting.push_back(job);
            self.changed.notify_one();
        }
    }

    fn run(&self, shard: Shard<P>, settings: CardSettings, pause: Duration) {
        let mut opened: Result<_, CardError> = Ok(shard);
        loop {
            let fault = match opened.as_mut().map(|shard| self.serve(shard)) {
                Ok(Ok(())) => return,
                Ok(Err(fault)) => fault.to_string(),
                Err(fault) => fault.to_string(),
            };
            // Opened at its present size, the shard need not grow, which takes spare room and may be what failed.
            let shard_bytes = opened.as_ref().map_or(0, Shard::bytes).max(settings.shard_bytes);
            tracing::error!(fault, "the processor scans until the graphics card is tried again");
            self.state.lock().close();
            // Only now, since a card that is in trouble may take long to let go.
            drop(opened);

            let mut state = self.state.lock();
            self.changed.wait_while_for(&mut state, |state| !state.stopped, pause);
            if state.stopped {
                return;
            }
            drop(state);
            opened = Shard::open(&CardSettings { shard_bytes, ..settings });
            if opened.is_ok() {
                tracing::info!("scanning on the graphics card again");
                self.state.lock().is_open = true;
            }
        }
    }

    /// Runs passes until the scan is dropped or the card fails.
    fn serve(&self, shard: &mut Shard<P>) -> Result<(), CardError> {
        let mut finished: Option<Pass<P>> = None;
        loop {
            let mut state = self.state.lock();
            self.changed.wait_while(&mut state, |state| finished.is_none() && state.is_idle());
            if state.stopped {
                return Ok(());
            }
            let (upcoming, jobs) = (state.upcoming.take(), state.next_batch());
            drop(state);

            upcoming.map(|view| shard.hold(&view)).transpose()?;
            if !jobs.is_empty() {
                shard.start(&jobs.iter().map(|job| &*job.query).collect::<Vec<_>>())?;
            }
            let started = Instant::now();
            finished.take().map(|pass| pass.deliver(shard)).transpose()?;
            if !jobs.is_empty() {
                let expected = jobs.iter().map(|job| shard.expected(&job.query)).collect();
                let pass = Pass { jobs, expected, started };
                shard.finish()?;
                self.state.lock().count(&pass, shard);
                finished = Some(pass);
            }
        }
    }
}

impl<P: Scannable> State<P> {
    fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.upcoming.is_none() && !self.stopped
    }

    fn next_batch(&mut self) -> Vec<Job<P>> {
        self.waiting.retain(|job| !job.reply.is_closed());
        self.waiting.drain(..self.waiting.len().min(LARGEST_PASS)).collect()
    }

    fn count(&mut self, pass: &Pass<P>, shard: &Shard<P>) {
        let took = pass.started.elapsed();
        self.passes = [self.passes[1], took];
        self.totals.bytes_read += shard.bytes() as u64;
        self.totals.multiply_adds += (shard.bytes() * pass.jobs.len()) as u64;
        self.totals.busy += took;
        self.totals.card_bytes = shard.memory.bytes() as u64;
    }

    fn close(&mut self) {
        self.is_open = false;
        self.waiting.clear();
        self.upcoming = None;
        self.totals.card_faults += 1;
        self.totals.card_bytes = 0;
    }
}

impl<P: Scannable> Pass<P> {
    fn deliver(self, shard: &Shard<P>) -> Result<(), CardError> {
        for (number, (mut job, expected)) in self.jobs.into_iter().zip(&self.expected).enumerate() {
            if !job.reply.is_closed() {
                shard.read(number, expected, &mut job.buffer)?;
                _ = job.reply.send(job.buffer);
            }
        }
        Ok(())
    }
}
