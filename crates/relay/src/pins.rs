//! Pins and roll calls, each in [rounds](crate::rounds) that readers share.

use futures::FutureExt;
use futures::future::{OptionFuture, Shared};
use lanternfold_net::gather::{attestations, signatures};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{PinRound, Roll};
use lanternfold_protocol::timing::LINK_PATIENCE;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::Relay;
use crate::rounds::{Outcome, Rounds};

#[derive(Default)]
pub struct Pins {
    rounds: Rounds<PinRound>,
    pub rolls: Rounds<Roll>,
    /// Ends when the pin that came last has its outcome.
    latest: Mutex<Option<Shared<oneshot::Receiver<()>>>>,
}

impl Pins {
    pub async fn join(&self, nonce: [u8; 16]) -> Result<PinRound, Refusal> {
        self.rounds.join(nonce).await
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
}

impl Relay {
    pub(crate) async fn serve_pins(&self) {
        tokio::join!(
            biased;
            self.pins.rounds.serve(|turn, nonces, senders| self.pin_round(turn, nonces, senders)),
            self.pins.rolls.serve(|_, nonces, senders| self.roll_round(nonces, senders)),
        );
    }

    async fn roll_round(&self, nonces: Vec<[u8; 16]>, senders: Vec<Outcome<Roll>>) {
        let signatures = signatures(&self.membership.members(), PinRound::challenge(&nonces)).await;
        let roll = Roll { nonces, signatures };
        senders.into_iter().for_each(|sender| _ = sender.send(Ok(roll.clone())));
    }

    async fn pin_round(&self, turn: usize, nonces: Vec<[u8; 16]>, senders: Vec<Outcome<PinRound>>) {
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
