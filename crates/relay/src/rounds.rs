//! Many readers' nonces as one challenge, so that the servers' signing does not grow with the load.

use std::time::Duration;

use futures::StreamExt;
use lanternfold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

/// The time from the start of one round to the next, and so the most that sharing adds to a pin. See [`spacing`].
const SHORTEST_SPACING: Duration = Duration::from_millis(5);
const LONGEST_SPACING: Duration = Duration::from_millis(20);
/// Every reader is sent its whole round's nonces.
const LARGEST_ROUND: usize = 128;
const MOST_WAITING: usize = 4096;

/// Where a reader waits for the outcome of its round.
pub type Outcome<T> = oneshot::Sender<Result<T, Refusal>>;

pub struct Rounds<T> {
    waiting: Mutex<Vec<([u8; 16], Outcome<T>)>>,
    arrived: Notify,
}

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Self { waiting: Mutex::default(), arrived: Notify::new() }
    }
}

impl<T> Rounds<T> {
    /// The outcome of the next round to begin. One that has begun could miss a write acknowledged since.
    pub async fn join(&self, nonce: [u8; 16]) -> Result<T, Refusal> {
        let (sender, outcome) = oneshot::channel();
        {
            let mut waiting = self.waiting.lock();
            if waiting.len() == MOST_WAITING {
                // Otherwise one reader could fill the queue with pins that it cancels at once.
                waiting.retain(|(_, sender)| !sender.is_closed());
            }
            Some(waiting).filter(|waiting| waiting.len() < MOST_WAITING).ok_or(Refusal::Busy)?.push((nonce, sender));
        }
        self.arrived.notify_one();
        outcome.await.unwrap_or(Err(Refusal::Broken))
    }

    /// Runs `round` for those who have joined, for ever. It gets its number, their nonces, and where they wait.
    pub async fn serve<F: Future<Output = ()>>(&self, round: impl Fn(usize, Vec<[u8; 16]>, Vec<Outcome<T>>) -> F) {
        let rounds = futures::stream::unfold((0, 0), |(turn, served): (usize, usize)| async move {
            sleep(spacing(served)).await;
            let (nonces, outcomes) = self.next_round().await;
            let next = (turn.wrapping_add(1), nonces.len());
            Some(((turn, nonces, outcomes), next))
        });
        rounds.for_each_concurrent(None, |(turn, nonces, outcomes)| round(turn, nonces, outcomes)).await;
    }

    async fn next_round(&self) -> (Vec<[u8; 16]>, Vec<Outcome<T>>) {
        while self.waiting.lock().is_empty() {
            self.arrived.notified().await;
        }
        let mut waiting = self.waiting.lock();
        let count = waiting.len().min(LARGEST_ROUND);
        waiting.drain(..count).unzip()
    }
}

/// The pause after a round that served this many. A round costs some 50 messages and as many signatures made or checked,
/// so above 400 pins a second, where processor time is scarce, rounds grow longer rather than more frequent.
fn spacing(served: usize) -> Duration {
    match served {
        // More may be waiting.
        LARGEST_ROUND => SHORTEST_SPACING,
        _ => (SHORTEST_SPACING * served as u32 / 2).clamp(SHORTEST_SPACING, LONGEST_SPACING),
    }
}
