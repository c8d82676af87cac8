//! Many readers' pins as one round of attestations, so that the servers' signing does not grow with the load.

use std::time::Duration;

use futures::future::{OptionFuture, Shared};
use futures::{FutureExt, StreamExt};
use lanternfold_net::gather::attestations;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::PinRound;
use lanternfold_protocol::timing::LINK_PATIENCE;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use crate::Relay;

/// The time from the start of one round to the next, and so the most that sharing adds to a pin. See [`spacing`].
const SHORTEST_SPACING: Duration = Duration::from_millis(5);
const LONGEST_SPACING: Duration = Duration::from_millis(20);
/// Every reader is sent its whole round's nonces.
const LARGEST_ROUND: usize = 128;
const MOST_WAITING: usize = 4096;

type Waiter = ([u8; 16], oneshot::Sender<Result<PinRound, Refusal>>);

#[derive(Default)]
pub struct Pins {
    waiting: Mutex<Vec<Waiter>>,
    arrived: Notify,
    /// Ends when the pin that came last has its outcome.
    latest: Mutex<Option<Shared<oneshot::Receiver<()>>>>,
}

impl Pins {
    /// The outcome of the next round to begin. One that has begun could miss a write acknowledged since.
    pub async fn join(&self, nonce: [u8; 16]) -> Result<PinRound, Refusal> {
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

    /// A pin is under way until the result is dropped.
    pub fn begin(&self) -> impl Sized + use<> {
        let (under_way, ended) = oneshot::channel();
        *self.latest.lock() = Some(ended.shared());
        under_way
    }

    /// Waits for the pin that came last, if that is still under way. It starts no round, so servers see nothing of it.
    pub async fn until_answered(&self) {
        let latest = self.latest.lock().clone();
        OptionFuture::from(latest).await;
    }

    async fn next_round(&self) -> Vec<Waiter> {
        while self.waiting.lock().is_empty() {
            self.arrived.notified().await;
        }
        let mut waiting = self.waiting.lock();
        let count = waiting.len().min(LARGEST_ROUND);
        waiting.drain(..count).collect()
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

impl Relay {
    pub(crate) async fn serve_pins(&self) {
        let rounds = futures::stream::unfold((0, 0), async |(turn, served): (usize, usize)| {
            sleep(spacing(served)).await;
            let waiters = self.pins.next_round().await;
            let next = (turn.wrapping_add(1), waiters.len());
            Some(((turn, waiters), next))
        });
        rounds.for_each_concurrent(None, |(turn, waiters)| self.pin_round(turn, waiters)).await;
    }

    async fn pin_round(&self, turn: usize, waiters: Vec<Waiter>) {
        let (nonces, senders): (Vec<_>, Vec<_>) = waiters.into_iter().unzip();
        let members = self.membership.members();
        let pinned =
            timeout(2 * LINK_PATIENCE, attestations(&members, &self.records, PinRound::challenge(&nonces))).await;
        let round =
            pinned.unwrap_or(Err(Refusal::TimedOut)).map(|pinned| PinRound { nonces, pinned, keys: Vec::new() });
        senders.into_iter().for_each(|sender| _ = sender.send(round.clone()));

        // These readers are about to ask for the newer roster, and will not go on without it.
        let Ok(PinRound { pinned, .. }) = round else { return };
        let ahead = pinned.shares_ahead_of(members.roster.version);
        if ahead.len() > members.roster.scheme.colluders {
            _ = self.membership.learn_from(&members.servers[ahead[turn % ahead.len()]]).await;
        }
    }
}
