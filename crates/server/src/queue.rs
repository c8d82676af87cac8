//! Which queries go on the scan, which wait, and which are turned away.
//!
//! Queries are served in the order they came, so a burst costs time and no refusal. A retrieval needs nearly all of the
//! servers, so when their queues are full they must all turn away the same queries: each drops its highest ticket.
//!
//! Each relay has a line of its own, and readers without one share another. The lines take equal parts of a full scan,
//! and the longest gives way, so a relay that floods the servers or picks low tickets delays only its own readers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::Load;
use lanternfold_protocol::timing::SERVER_QUEUE_WAIT;
use lanternfold_protocol::trust::PublicKey;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// On a slow machine the batch is kept small enough for a turn to take no longer than this.
const LONGEST_TURN: Duration = Duration::from_millis(1200);
const SMALLEST_BATCH: usize = 16;

pub struct Queue {
    largest_batch: usize,
    /// How long a turn of the scan takes with those that are on it now.
    turn: Box<dyn Fn() -> Duration + Send + Sync>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    arrivals: u64,
    /// By relay. Only the roster's relays get here, so there are few.
    lines: BTreeMap<Option<PublicKey>, Line>,
}

#[derive(Default)]
struct Line {
    /// By arrival: each one's ticket, and how to tell it to go ahead.
    waiting: BTreeMap<u64, (u32, oneshot::Sender<()>)>,
    scanning: BTreeSet<u64>,
}

/// A query's place in the queue, and then on the scan.
pub struct Permit<'a> {
    queue: &'a Queue,
    relay: Option<PublicKey>,
    arrival: u64,
}

impl Queue {
    pub fn new(largest_batch: usize, turn: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self { largest_batch, turn: Box::new(turn), state: Mutex::default() }
    }

    /// Waits until the query may go on the scan.
    pub async fn enter(&self, relay: Option<PublicKey>, ticket: u32) -> Result<Permit<'_>, Refusal> {
        let (sender, go_ahead) = oneshot::channel();
        let permit = {
            let (turn, state) = ((self.turn)(), &mut *self.state.lock());
            state.arrivals += 1;
            state.lines.entry(relay).or_default().waiting.insert(state.arrivals, (ticket, sender));
            self.start_scans(state, turn);
            if state.wait(turn) > SERVER_QUEUE_WAIT {
                state.shed();
            }
            Permit { queue: self, relay, arrival: state.arrivals }
        };
        go_ahead.await.map(|()| permit).map_err(|_| Refusal::Busy)
    }

    pub fn load(&self) -> Load {
        let (turn, state) = ((self.turn)(), self.state.lock());
        Load {
            wait_ms: state.wait(turn).as_millis().try_into().unwrap_or(u16::MAX),
            // The batch is nearly full, so the next few queries would have to wait for a place.
            crowded: state.waiting() > 0 || state.scanning() > self.largest_batch * 85 / 100,
        }
    }

    fn start_scans(&self, state: &mut State, turn: Duration) {
        let fitting = state.scanning() as f64 * LONGEST_TURN.div_duration_f64(turn.max(Duration::from_micros(1)));
        for _ in state.scanning()..(fitting as usize).max(SMALLEST_BATCH).min(self.largest_batch) {
            let lines = state.lines.values_mut().filter(|line| !line.waiting.is_empty());
            let Some(line) = lines.min_by_key(|line| (line.scanning.len(), line.waiting.keys().next().copied())) else {
                return;
            };
            let (arrival, (_, go_ahead)) = line.waiting.pop_first().expect("the line is not empty");
            line.scanning.insert(arrival);
            _ = go_ahead.send(());
        }
    }
}

impl State {
    fn scanning(&self) -> usize {
        self.lines.values().map(|line| line.scanning.len()).sum()
    }

    fn waiting(&self) -> usize {
        self.lines.values().map(|line| line.waiting.len()).sum()
    }

    /// How long a query that came now would take.
    fn wait(&self, turn: Duration) -> Duration {
        turn.mul_f64(1.0 + self.waiting() as f64 / self.scanning().max(1) as f64)
    }

    fn shed(&mut self) {
        if let Some(Line { waiting, .. }) = self.lines.values_mut().max_by_key(|line| line.waiting.len())
            && let Some((&highest, _)) = waiting.iter().max_by_key(|(_, (ticket, _))| *ticket)
        {
            waiting.remove(&highest);
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let (turn, state) = ((self.queue.turn)(), &mut *self.queue.state.lock());
        let line = state.lines.entry(self.relay).or_default();
        line.waiting.remove(&self.arrival);
        line.scanning.remove(&self.arrival);
        self.queue.start_scans(state, turn);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tokio::time::{Instant, sleep};

    use super::*;

    /// A server that scans 100 queries at a time, and takes this long over each.
    fn server(turn_ms: u64) -> Arc<Queue> {
        Arc::new(Queue::new(100, move || Duration::from_millis(turn_ms)))
    }

    /// How long the query took, unless it was turned away.
    async fn ask(queue: Arc<Queue>, relay: Option<PublicKey>, ticket: u32) -> Option<Duration> {
        let started = Instant::now();
        let _permit = queue.enter(relay, ticket).await.ok()?;
        sleep((queue.turn)()).await;
        Some(started.elapsed())
    }

    /// Sends each query to all of the servers. Returns how many of them all answered.
    async fn offer(servers: &[Arc<Queue>], per_second: u32, seconds: u32) -> usize {
        let (mut rng, mut retrievals) = (StdRng::seed_from_u64(1), Vec::new());
        for _ in 0..seconds * 100 {
            for ticket in (0..per_second / 100).map(|_| rng.random()) {
                retrievals
                    .push(servers.iter().map(|one| tokio::spawn(ask(one.clone(), None, ticket))).collect::<Vec<_>>());
            }
            sleep(Duration::from_millis(10)).await;
        }
        let mut answered = 0;
        for answers in retrievals {
            answered += usize::from(futures::future::try_join_all(answers).await.unwrap().iter().all(Option::is_some));
        }
        answered
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_of_twice_the_capacity_for_two_seconds_is_refused_nothing() {
        assert_eq!(offer(&[server(250)], 800, 2).await, 1600);
    }

    #[tokio::test(start_paused = true)]
    async fn overloaded_servers_of_different_speeds_shed_the_same_queries() {
        let servers: Vec<_> = (0..10).map(|at| server(250 - 7 * at)).collect();
        let (together, slowest_alone) = (offer(&servers, 1200, 20).await, offer(&servers[..1], 1200, 20).await);
        assert!(slowest_alone >= 400 * 20 && together >= slowest_alone * 95 / 100, "{together} of {slowest_alone}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_relay_that_floods_with_low_tickets_delays_only_its_own_readers() {
        let (queue, mut honest) = (server(250), Vec::new());
        for _ in 0..1000 {
            (0..20).for_each(|_| drop(tokio::spawn(ask(queue.clone(), Some(PublicKey([1; 32])), 0))));
            honest.push(tokio::spawn(ask(queue.clone(), Some(PublicKey([2; 32])), u32::MAX)));
            sleep(Duration::from_millis(10)).await;
        }
        for wait in futures::future::try_join_all(honest).await.unwrap() {
            assert!(wait.is_some_and(|wait| wait <= Duration::from_millis(510)), "{wait:?}");
        }
    }
}
