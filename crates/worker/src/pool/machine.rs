//! What a server knows of one worker, and of each part that it holds.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use lanternfold_protocol::timing::{CHORE_PAUSE, LINK_PATIENCE, NODE_PATIENCE};
use lanternfold_protocol::trust::{Digest, Node};
use lanternfold_protocol::{Link, Refusal};
use lanternfold_scheme::Part;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::editions::{Fingerprints, Sketch};
use crate::messages::{LEASE, Report};

/// The weight of each wait in the averages.
pub const WEIGHT: f64 = 1.0 / 8.0;
/// Loading a worker costs a reading of the shard, so each wrong answer bars it for four times as long, up to this many.
const MOST_STRIKES: u32 = 5;

pub struct Machine {
    pub node: Node,
    pub link: Arc<dyn Link>,
    pub state: Mutex<MachineState>,
}

#[derive(Default)]
pub struct MachineState {
    /// Its last report, or why the last call failed. `None` until the first has ended.
    heard: Option<Result<Report, Refusal>>,
    reported_at: Option<Instant>,
    /// When the first call ended, in any way.
    tried_at: Option<Instant>,
    /// Those that were ended too, for as long as queries are using them.
    pub holdings: Vec<Weak<Holding>>,
    /// How often it has answered wrongly.
    strikes: u32,
    barred_until: Option<Instant>,
    /// Scans that it has been asked for, and has not finished.
    pub outstanding: usize,
    /// How many seconds a scan takes, and when that was noted.
    wait: Option<(f64, Instant)>,
}

/// One part of every piece, on one worker.
pub struct Holding {
    /// Its shelf's differs in the last bit.
    pub id: u64,
    pub machine: Arc<Machine>,
    pub part: Part,
    /// The same part of the [shelf](super::shelf::Shelf), unless this is that.
    pub shelf: Option<Arc<Self>>,
    /// The editions that the worker has confirmed. `None` until it has had a whole one.
    pub editions: Mutex<Option<BTreeSet<u64>>>,
    /// The pieces that it has been sent, with the fingerprints of this part of them.
    pub pieces: Mutex<HashMap<Digest, (Weak<Sketch>, Fingerprints)>>,
    /// The queries whose totals it need not keep, until it is told.
    pub finished: Mutex<Vec<u64>>,
}

impl Machine {
    pub fn hold(self: &Arc<Self>, part: Part) -> Arc<Holding> {
        let new = |id, shelf| {
            let (editions, pieces, finished) = Default::default();
            Arc::new(Holding { id, machine: self.clone(), part, shelf, editions, pieces, finished })
        };
        let id = rand::random();
        let holding = new(id, Some(new(id ^ 1, None)));
        self.state.lock().holdings.extend([&holding].into_iter().chain(&holding.shelf).map(Arc::downgrade));
        holding
    }

    /// Returns whether the worker has come or gone with this.
    pub fn note(&self, outcome: Result<Report, Refusal>) -> bool {
        let mut state = self.state.lock();
        // A connection that was merely reset is made again at once, and that shows whether the worker is there.
        if matches!(outcome, Err(Refusal::Broken)) && state.reported_at.is_some_and(|at| at.elapsed() < LINK_PATIENCE) {
            return false;
        }
        state.reported_at = outcome.is_ok().then(Instant::now).or(state.reported_at);
        state.tried_at.get_or_insert_with(Instant::now);
        let before = state.heard.replace(outcome.clone());
        let is_news = before.is_none_or(|before| before.is_ok() != outcome.is_ok());
        match outcome {
            Ok(_) if is_news => tracing::info!(worker = self.node.address, "a worker is up"),
            Err(why) if is_news => tracing::warn!(worker = self.node.address, %why, "a worker is down"),
            _ => {}
        }
        is_news
    }
}

impl MachineState {
    /// Its last report, if it can be used.
    pub fn report(&self) -> Option<Report> {
        self.heard.as_ref()?.as_ref().ok().copied().filter(|_| !self.is_barred())
    }

    /// If it has fallen silent, when it will have emptied itself. It may have heard from us a little after we last did.
    /// One that has never answered may still hold what the server sent before it was restarted.
    pub fn unattended_until(&self) -> Option<Instant> {
        let since = self.reported_at.or(self.tried_at).unwrap_or_else(Instant::now);
        (!matches!(self.heard, Some(Ok(_)))).then(|| since + LEASE + NODE_PATIENCE)
    }

    pub fn is_new(&self) -> bool {
        self.heard.is_none()
    }

    pub fn is_barred(&self) -> bool {
        self.barred_until.is_some_and(|end| Instant::now() < end)
    }

    /// Loading it afresh cures a flipped bit, so the first bar is short.
    pub fn note_wrong(&mut self) {
        self.barred_until = Some(Instant::now() + CHORE_PAUSE * 4u32.pow(self.strikes));
        self.strikes = MOST_STRIKES.min(self.strikes + 1);
    }

    pub fn note_turn(&mut self, turn: Duration) {
        self.heard.iter_mut().flatten().for_each(|report| report.turn = turn);
    }

    /// Peak EWMA: a longer wait is believed at once, and shorter ones by degrees. A scan that was given up would have
    /// taken longer, so it cannot lower the average.
    pub fn note_wait(&mut self, wait: Duration, has_ended: bool) {
        let (before, wait) = (self.faded_wait(), wait.as_secs_f64());
        let average = if has_ended { before + WEIGHT * (wait - before) } else { before };
        self.wait = Some((average.max(wait), Instant::now()));
    }

    /// Queries go to the workers for which this is least.
    pub fn cost(&self) -> Duration {
        Duration::from_secs_f64((self.faded_wait() + 0.001) * (self.outstanding + 1) as f64)
    }

    /// What is known of a worker's slowness fades, or it would never be tried again.
    fn faded_wait(&self) -> f64 {
        self.wait.map_or(0.0, |(seconds, noted)| seconds * (-noted.elapsed().div_duration_f64(LINK_PATIENCE)).exp())
    }
}

impl Holding {
    pub fn is_shelf(&self) -> bool {
        self.shelf.is_none()
    }

    pub fn is_loaded(&self) -> bool {
        self.editions.lock().is_some()
    }

    pub fn has(&self, edition: u64) -> bool {
        self.editions.lock().as_ref().is_some_and(|editions| editions.contains(&edition))
    }
}
