//! Learning the newest head, and with it whether our roster is the newest.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanternfold_net::gather::{VerifiedPin, attestations, verify_pin};
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{Pin, PinRound, Pinned};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Fleet, Refusal};
use tokio::time::{Instant, timeout};

use super::race::{Attempt, Setback};
use super::relays::Relays;
use super::route::Route;
use super::{NetworkHalf, NewestHead};

/// The wait for a newer roster that only so few servers speak of that they may all be lying.
const RUMOUR_PATIENCE: Duration = Duration::from_millis(100);

impl NetworkHalf {
    /// The newest head that a quorum of servers attest to now, or the reader's own if that is newer.
    pub(super) async fn pin(&self, attempt: &Attempt<'_>, newest: &NewestHead) -> Result<Head, Setback> {
        let (route, fleet, started) = (&attempt.route, self.fleet(), Instant::now());
        let (pinned, challenge) = self.attestations(route, &fleet).await?;
        if self.is_overtaken_by_a_roster(route, &fleet, &pinned).await {
            return Err(Setback::Afresh);
        }
        // A relay that is itself about to learn of our roster may have asked servers that it has replaced.
        let is_dated = pinned.attestations.iter().any(|(_, attestation)| attestation.roster < fleet.roster.version);
        let VerifiedPin { head, servers_are_busy } = match verify_pin(&fleet, &pinned, challenge) {
            Err(Refusal::Malformed) if is_dated => return Err(Setback::Afresh),
            verified => verified?,
        };
        self.relays.note_pin(started.elapsed());
        attempt.note_pinned(servers_are_busy)?;
        newest.raise(head).await.map_err(Setback::Final)
    }

    /// Attestations, unchecked, and a challenge that cannot have been known before now.
    async fn attestations(&self, route: &Route, fleet: &Fleet) -> Result<(Pinned, Digest), Refusal> {
        let nonce = rand::random();
        let PinRound { nonces, pinned } = match route {
            Route::Relay(relay) => relay.call(Pin(nonce)).await?,
            Route::Direct => {
                let cells = self.home_first((0..fleet.cells.len()).collect());
                let pinned = attestations(fleet, &cells, &self.standings, PinRound::challenge(&[nonce])).await?;
                PinRound { nonces: vec![nonce], pinned }
            }
        };
        if nonces.contains(&nonce) { Ok((pinned, PinRound::challenge(&nonces))) } else { Err(Refusal::Malformed) }
    }

    /// Asks for a newer roster if any server attests to one. Returns whether the pin is then no longer to be used.
    async fn is_overtaken_by_a_roster(&self, route: &Route, fleet: &Fleet, pinned: &Pinned) -> bool {
        let ahead = pinned.shares_ahead_of(fleet.roster.version);
        // More than can lie say that there is a newer roster. It may replace stolen keys, so a relay that withholds
        // it must get no query sealed to the old ones.
        let is_certain = ahead.len() > fleet.roster.scheme.colluders;
        if !ahead.is_empty() {
            let share = ahead[self.informant.fetch_add(1, Relaxed) % ahead.len()];
            let cell = fleet.roster.cells.iter().position(|cell| cell.id == pinned.cell);
            if let Some(peer) = route.relay().or_else(|| fleet.cells[cell?].get(share)) {
                let patience = if is_certain { Relays::SILENCE } else { RUMOUR_PATIENCE };
                _ = timeout(patience, self.membership.learn_from(peer)).await;
            }
        }
        is_certain || self.fleet().roster.version > fleet.roster.version
    }
}
