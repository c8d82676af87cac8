//! The server's side: a scan that is done by workers while there are any, and by the server's own otherwise.
//!
//! `placement` decides who holds what, `feeding` sends it, and `asking` puts queries to them. `editions` and `machine` are
//! what the three know of the shard and of the workers. Beside its part of the documents, each worker holds the same part of the
//! `shelf`, which `shelving` keeps filled with wide rows.

mod asking;
mod editions;
mod feeding;
mod machine;
mod placement;
mod scan;
mod shelf;
mod shelving;

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lanternfold_protocol::scanning::Scanning;
use lanternfold_protocol::timing::{CHORE_PAUSE, NODE_PATIENCE, RETRY_PAUSE};
use lanternfold_protocol::trust::{Node, PublicKey};
use lanternfold_protocol::{Network, Refusal};
use lanternfold_scheme::{Fingerprinter, Scheme};
use lanternfold_server::scan::{Scan, Scannable, Shard, Stored};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use self::asking::Pace;
use self::editions::{Editions, Fingerprints};
use self::feeding::Recent;
use self::machine::{Holding, Machine};
use self::placement::{Candidate, Goal, Move, Placed, Placement};
use self::shelving::Shelves;
use crate::messages::{LEASE, Report};

/// The workers that an operator has given a server.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Crew {
    /// No two have the same key, and there are at most [`Scanning::MOST_WORKERS`].
    pub workers: Vec<Node>,
    /// How many of them it takes to hold the shard. By default a fifth are spare, and at least one of several.
    pub slices: Option<NonZero<u8>>,
    /// Has the further workers hold copies of slices, and not parities.
    pub copies: bool,
}

/// A server's scan, and the workers that it may have.
pub struct Pool<P> {
    own: Arc<dyn Scan<P>>,
    network: Arc<dyn Network>,
    lanes: usize,
    width: usize,
    /// Its weights never leave the server, so not even a worker that tries can make a wrong sum pass.
    fingerprinter: Fingerprinter,
    state: Mutex<State>,
    editions: Mutex<Editions<P>>,
    shelves: Mutex<Shelves>,
    recent: Mutex<Recent>,
    /// For documents, and for ranges.
    paces: [Mutex<Pace>; 2],
    queries: AtomicU64,
    ranges: AtomicU64,
    /// Those of which workers may yet be asked for sums.
    open_queries: AtomicU64,
    wrong_sums: AtomicU64,
    /// Signals that the list has changed, or that a worker has come or gone.
    changed: Notify,
    /// Signals that there may be something to send.
    stirred: Notify,
    /// Signals that a query may have others to ask than before.
    fed: Notify,
}

struct State {
    crew: Crew,
    /// Whether queries go to workers.
    is_in_use: bool,
    /// Those of the crew, and those that have left it and still hold something.
    machines: Vec<Arc<Machine>>,
    /// Oldest first.
    holdings: Vec<Arc<Holding>>,
    shard_bytes: usize,
    queries_a_second: f64,
    /// Until then, a worker that left the list without being emptied may still hold pieces.
    leases_end: Instant,
}

/// What a pool needs of a server's pieces.
pub trait Piece: Scannable + Stored {}

impl<P: Scannable + Stored> Piece for P {}

impl Crew {
    /// How many workers it takes to hold the shard.
    pub fn slices(&self) -> u8 {
        let workers = self.workers.len().min(Scanning::MOST_WORKERS) as u8;
        self.slices.map_or(workers - workers.div_ceil(5), NonZero::get).max(1)
    }
}

impl<P: Piece> Pool<P> {
    /// `network` must dial with the server's key. Nothing is sent until [`Self::run`].
    pub fn new(own: Arc<dyn Scan<P>>, scheme: &Scheme, network: Arc<dyn Network>, crew: Crew) -> Arc<Self> {
        let (is_in_use, machines, holdings) = (!crew.workers.is_empty(), Vec::new(), Vec::new());
        Arc::new(Self {
            own,
            network,
            lanes: scheme.lanes,
            width: scheme.answer_bytes(),
            fingerprinter: Fingerprinter::new(scheme.answer_bytes(), &mut rand::rng()),
            state: Mutex::new(State {
                crew,
                is_in_use,
                machines,
                holdings,
                shard_bytes: 0,
                queries_a_second: 0.0,
                leases_end: Instant::now(),
            }),
            editions: Mutex::new(Editions::new()),
            shelves: Mutex::new(Shelves::new()),
            recent: Mutex::default(),
            paces: Default::default(),
            queries: 0.into(),
            ranges: 0.into(),
            open_queries: 0.into(),
            wrong_sums: 0.into(),
            changed: Notify::new(),
            stirred: Notify::new(),
            fed: Notify::new(),
        })
    }

    /// Changes to these workers. The present ones answer until those can.
    pub fn set(&self, crew: Crew) {
        if std::mem::replace(&mut self.state.lock().crew, crew.clone()) != crew {
            tracing::info!(workers = crew.workers.len(), slices = crew.slices(), "the list of workers has changed");
            self.changed.notify_waiters();
        }
    }

    /// Before this start the server had a worker that it lists no more. That one empties itself when its lease ends.
    pub fn note_abandoned_worker(&self) {
        self.state.lock().leases_end = Instant::now() + LEASE + NODE_PATIENCE;
    }

    /// The workers that may hold a part, unless some that it has forgotten may too.
    pub fn engaged(&self) -> Option<Vec<PublicKey>> {
        let state = self.state.lock();
        let nodes = state.machines.iter().map(|machine| &machine.node).chain(&state.crew.workers);
        (state.leases_end <= Instant::now()).then(|| nodes.map(|node| node.key).collect())
    }

    /// The size of the shard if the workers hold it, and otherwise zero.
    pub fn bytes_on_workers(&self) -> usize {
        let state = self.state.lock();
        if state.is_in_use { state.shard_bytes } else { 0 }
    }

    /// Keeps the workers supplied from `shard`, for ever.
    pub async fn run(self: Arc<Self>, shard: Arc<dyn Shard>) {
        let shard = &*shard;
        tokio::join!(biased; self.keep_placed(shard), self.keep_shard(shard), self.keep_shelf(shard), self.count_queries());
    }

    async fn keep_placed(self: &Arc<Self>, shard: &dyn Shard) {
        let mut feeders = FuturesUnordered::new();
        loop {
            let changed = self.changed.notified();
            feeders.extend(self.engage().into_iter().map(|machine| self.feed(machine, shard)));
            self.place();
            tokio::select! {
                biased;
                _ = timeout(self.pause(), changed) => {}
                Some(()) = feeders.next() => {}
            }
        }
    }

    /// Switches between the server's own scan and the workers', each time once the other is ready.
    async fn keep_shard(&self, shard: &dyn Shard) {
        loop {
            let changed = self.changed.notified();
            let (is_in_use, has_crew, is_settled) = {
                let state = self.state.lock();
                (state.is_in_use, !state.crew.workers.is_empty(), state.placement().is_settled())
            };
            if is_in_use && !has_crew {
                shard.bring_to_memory().await;
                self.state.lock().is_in_use = false;
                tracing::info!("the server scans by itself again");
            } else if !is_in_use && is_settled {
                self.state.lock().is_in_use = true;
                shard.leave_on_disk();
                tracing::info!("the workers have taken over the scan");
            }
            _ = timeout(self.pause(), changed).await;
        }
    }

    async fn count_queries(&self) {
        loop {
            let (since, before) = (Instant::now(), self.queries.load(Relaxed));
            sleep(CHORE_PAUSE).await;
            let rate = (self.queries.load(Relaxed) - before) as f64 / since.elapsed().as_secs_f64();
            self.recent.lock().expire();
            self.paces.iter().for_each(|pace| pace.lock().forgive());
            let mut state = self.state.lock();
            state.queries_a_second += (rate - state.queries_a_second) / 4.0;
        }
    }

    fn pause(&self) -> Duration {
        if self.state.lock().is_moving() { RETRY_PAUSE } else { CHORE_PAUSE }
    }

    /// Returns the workers that are new on the list.
    fn engage(&self) -> Vec<Arc<Machine>> {
        let state = &mut *self.state.lock();
        let is_new = |node: &&Node| state.machines.iter().all(|machine| machine.node.key != node.key);
        let machine =
            |node: &Node| Machine { node: node.clone(), link: self.network.link(node), state: Mutex::default() };
        let new: Vec<_> = state.crew.workers.iter().filter(is_new).map(machine).map(Arc::new).collect();
        state.machines.extend(new.iter().cloned());
        new
    }

    fn place(&self) {
        let mut state = self.state.lock();
        if !state.is_in_use && state.crew.workers.is_empty() {
            return state.holdings.retain(|_| self.open_queries.load(Relaxed) > 0);
        }
        // Until the server has a whole shard, nobody knows what would fit.
        let Some(bytes) = self.editions.lock().wanted().first().map(|newest| newest.bytes) else { return };
        state.shard_bytes = bytes;
        while let Some(next) = state.placement().next_move() {
            match next {
                Move::Load(worker, part) => {
                    let holding = state.machines[worker].hold(part);
                    state.holdings.push(holding);
                }
                Move::Drop(at) => _ = state.holdings.remove(at),
            }
            self.stirred.notify_waiters();
        }
    }

    /// Forgets a worker that has left the list, unless it is still in use or has yet to be emptied. Returns whether it has.
    fn dismiss(&self, machine: &Machine, is_to_be_emptied: bool) -> bool {
        let mut state = self.state.lock();
        let is_used = || machine.state.lock().holdings.iter().any(|holding| holding.strong_count() > 0);
        let may_go = match state.crew.workers.iter().find(|node| node.key == machine.node.key) {
            // A worker has one session, so it cannot be loaded at a new address while it serves at the old.
            Some(listed) => listed.address != machine.node.address,
            None => !is_to_be_emptied && !is_used(),
        };
        if may_go {
            state.leases_end = machine.state.lock().unattended_until().into_iter().fold(state.leases_end, Instant::max);
            state.holdings.retain(|holding| holding.machine.node != machine.node);
            state.machines.retain(|other| other.node != machine.node);
        }
        may_go
    }

    fn note(&self, machine: &Machine, outcome: Result<Report, Refusal>) {
        if machine.note(outcome) {
            self.changed.notify_waiters();
            self.fed.notify_waiters();
        }
    }

    fn note_wrong(&self, holding: &Holding) {
        self.wrong_sums.fetch_add(1, Relaxed);
        // The other queries that it was scanning find the same.
        if self.state.lock().holdings.extract_if(.., |other| other.id | 1 == holding.id | 1).count() > 0 {
            tracing::error!(worker = holding.machine.node.address, "a worker answered wrongly; check its memory");
            holding.machine.state.lock().note_wrong();
            self.end_holdings_of(&holding.machine);
        }
    }

    fn end_holdings_of(&self, machine: &Machine) {
        let mut state = self.state.lock();
        state.holdings.retain(|holding| holding.machine.node != machine.node);
        machine.state.lock().holdings.clear();
        self.changed.notify_waiters();
    }

    /// Of each of so many lanes, which lie end to end.
    fn fingerprints(&self, lanes: &[u8], count: usize) -> Fingerprints {
        let width = lanes.len() / count.max(1);
        (0..count).map(|lane| self.fingerprinter.of(&lanes[lane * width..][..width])).collect()
    }
}

impl State {
    fn placement(&self) -> Placement {
        let candidate = |machine: &Arc<Machine>| {
            let state = machine.state.lock();
            Candidate {
                is_listed: self.crew.workers.contains(&machine.node),
                is_up: state.report().is_some(),
                is_new: state.is_new(),
                memory_bytes: state.report().and_then(|report| report.memory_bytes).unwrap_or(u64::MAX),
            }
        };
        let placed = |holding: &Arc<Holding>| {
            let worker = self.machines.iter().position(|machine| Arc::ptr_eq(machine, &holding.machine));
            let worker = worker.expect("a worker's holdings go when it does");
            Placed { worker, part: holding.part, is_loaded: holding.is_loaded() }
        };
        Placement {
            goal: Goal { slices: self.crew.slices(), copies: self.crew.copies, shard_bytes: self.shard_bytes as u64 },
            workers: self.machines.iter().map(candidate).collect(),
            placed: self.holdings.iter().map(placed).collect(),
        }
    }

    fn is_moving(&self) -> bool {
        let is_final = |holding: &Arc<Holding>| {
            holding.is_loaded() && holding.part.slices == self.crew.slices()
                || holding.machine.state.lock().report().is_none()
        };
        self.is_in_use == self.crew.workers.is_empty()
            || !self.holdings.iter().all(is_final)
            || self.machines.iter().any(|machine| !self.crew.workers.contains(&machine.node))
    }
}
