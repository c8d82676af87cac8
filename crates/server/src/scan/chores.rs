//! Short work that is no scan, and takes its turn on the scan's threads all the same.
//!
//! Most of what such work costs is often its messages, which other threads carry ahead of the scan. So a chore is charged for
//! those too, and the next of its kind waits until the busy circles have had their share.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::offload;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::scan::rest::thread_time;
use crate::scan::{Circle, Pass, Scanner};

/// One kind of chores, which are begun in the order in which they came.
pub struct Chores {
    circle: Circle<OneByOne>,
    is_prompt: bool,
}

/// What other threads do for a chore.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    /// Calls that are made or served, and files that are read.
    pub calls: usize,
    /// What those carry.
    pub bytes: usize,
}

struct OneByOne;

struct Chore {
    work: Mutex<Option<Box<dyn FnOnce() + Send>>>,
    traffic: Traffic,
}

impl Traffic {
    /// A call's own work is like that of carrying this much.
    const BYTES_IN_A_CALL: usize = 128 << 10;

    /// So many calls that each carry so many bytes.
    pub fn of(calls: usize, bytes_each: usize) -> Self {
        Self { calls, bytes: calls * bytes_each }
    }

    fn like_bytes(self) -> usize {
        self.calls * Self::BYTES_IN_A_CALL + self.bytes
    }
}

impl Chores {
    /// Adds a kind to `scanner`.
    pub fn new(scanner: &Scanner, weight: f64) -> Self {
        Self { circle: scanner.circle(OneByOne, weight), is_prompt: false }
    }

    /// For work that somebody waits for. It has the same share, but within that it waits for no unit of a scan to end.
    pub fn prompt(scanner: &Scanner, weight: f64) -> Self {
        Self { is_prompt: true, ..Self::new(scanner, weight) }
    }

    /// Does `work` in its turn, unless the future is dropped first. Queries wait meanwhile, so it must take no more than some
    /// milliseconds, and never wait for the disk or take a lock that messages need.
    pub async fn run<T: Send + 'static>(&self, traffic: Traffic, work: impl FnOnce() -> T + Send + 'static) -> T {
        if self.is_prompt && self.circle.pay_ahead(traffic.like_bytes()) {
            return self.owe_for(Duration::MAX, work).await;
        }
        let (reply, mut outcome) = oneshot::channel();
        self.circle.run(Chore { work: Mutex::new(Some(Box::new(move || _ = reply.send(work())))), traffic }).await;
        outcome.try_recv().expect("it has been done")
    }

    /// Waits for a turn, and spends it on work that is done elsewhere.
    pub async fn pay(&self, traffic: Traffic) {
        if !self.circle.pay_ahead(traffic.like_bytes()) {
            self.run(traffic, || ()).await;
        }
    }

    /// For work that is too long for a scan's thread: [`offload`]s it at once, and has the next chore wait for the time that it
    /// took, up to `most`.
    pub async fn owe_for<T: Send + 'static>(&self, most: Duration, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (before, outcome, after) = offload(move || (thread_time(), work(), thread_time())).await;
        self.circle.charge(after.saturating_sub(before).min(most));
        outcome
    }
}

impl Pass for OneByOne {
    type Job = Chore;
    const IS_BATCHED: bool = false;

    fn units(&self) -> usize {
        1
    }

    fn scan(&self, _: usize, batch: &[Arc<Chore>]) -> usize {
        let run = |Chore { work, traffic }: &Chore| {
            work.lock().take().expect("a chore is done once")();
            traffic.like_bytes()
        };
        batch.iter().map(|chore| run(chore)).sum()
    }
}
