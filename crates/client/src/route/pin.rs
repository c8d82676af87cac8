//! Learning the newest head, through the quicker of two relays.

use std::future::pending;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanternfold_catalog::Head;
use lanternfold_gather::{attestations, verify_pin};
use lanternfold_protocol::messages::{Pin, PinRound, Pinned};
use lanternfold_protocol::{Fleet, Refusal};
use lanternfold_trust::Digest;
use tokio::time::{Instant, sleep, timeout};

use super::patience::Step;
use super::{Route, SILENCE};
use crate::device::Setback;

/// How long a retrieval waits for a relay to learn of the reader's roster.
const ROSTER_PATIENCE: Duration = Duration::from_secs(1);

impl Route<'_> {
    /// The newest head that a quorum of servers attest to now.
    ///
    /// A pin is cheap, and waits in the same queues as answers do. So if it is late a second relay is asked too, and the
    /// first to reply carries the retrieval.
    pub async fn pin(&mut self, deadline: Instant) -> Result<Head, Setback> {
        let hedge = async {
            sleep(self.shared.relays.patience()).await;
            let Some(rival) = self.rival() else { return pending().await };
            let route = Self { relay: Some(rival), ..self.clone() };
            let Ok(head) = route.pin_here(deadline).await else { return pending().await };
            (route, head)
        };
        let (route, head) = tokio::select! {
            biased;
            outcome = self.while_heard(self.pin_here(deadline)) => return outcome,
            won = hedge => won,
        };
        *self = route;
        Ok(head)
    }

    async fn pin_here(&self, deadline: Instant) -> Result<Head, Setback> {
        let (fleet, started) = (self.shared.membership.fleet(), Instant::now());
        let (pinned, challenge) = self.in_time(deadline, Step::Pin, self.attestations(&fleet)).await?;
        if self.is_overtaken_by_a_roster(&fleet, &pinned).await {
            return Err(Setback::Afresh);
        }
        // A relay that is itself about to learn of our roster may have asked servers that it has replaced.
        let is_dated = pinned.attestations.iter().any(|(_, attestation)| attestation.roster < fleet.roster.version);
        let head = match verify_pin(&fleet, &pinned, challenge) {
            Err(Refusal::Malformed) if is_dated && self.began.elapsed() < ROSTER_PATIENCE => {
                return Err(Setback::Afresh);
            }
            Err(Refusal::Malformed) if is_dated => return Err(Refusal::Broken.into()),
            verified => verified?,
        };
        self.shared.relays.note_pin(started.elapsed());
        Ok(head)
    }

    /// Asks for a newer roster if any server attests to one. Returns whether the pin is then no longer to be used.
    async fn is_overtaken_by_a_roster(&self, fleet: &Fleet, pinned: &Pinned) -> bool {
        let ahead = pinned.shares_ahead_of(fleet.roster.version);
        if ahead.is_empty() {
            return false;
        }
        let share = ahead[self.shared.informant.fetch_add(1, Relaxed) % ahead.len()];
        let cell = fleet.roster.cells.iter().position(|cell| cell.id == pinned.cell);
        if let Some(peer) = self.peer().or_else(|| fleet.cells[cell?].get(share)) {
            _ = timeout(SILENCE, self.shared.membership.learn_from(peer)).await;
        }
        // More than can lie say that there is a newer roster. It may replace stolen keys, so a relay that withholds
        // it must get no query sealed to the old ones.
        let is_certain = ahead.len() > fleet.roster.scheme.colluders;
        is_certain || self.shared.membership.fleet().roster.version > fleet.roster.version
    }

    /// Attestations, unchecked, and a challenge that cannot have been known before now.
    async fn attestations(&self, fleet: &Fleet) -> Result<(Pinned, Digest), Refusal> {
        let nonce = rand::random();
        let PinRound { nonces, pinned } = match self.peer() {
            Some(relay) => relay.call(Pin(nonce)).await?,
            None => {
                let cells = self.home_first((0..fleet.cells.len()).collect());
                PinRound {
                    nonces: vec![nonce],
                    pinned: attestations(fleet, &cells, &self.shared.standings, PinRound::challenge(&[nonce])).await?,
                }
            }
        };
        if nonces.contains(&nonce) { Ok((pinned, PinRound::challenge(&nonces))) } else { Err(Refusal::Malformed) }
    }
}
