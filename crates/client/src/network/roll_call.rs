//! Checking word of an outage. A relay that says "too few servers" may be lying or cut off, and so may one that says "all
//! is well" and sends its fold slowly. Only the servers can settle that, so every route is asked for their signatures on
//! one nonce, and those add up. That costs no scan.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, pending};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lanternfold_net::gather::{is_present, until_signed};
use lanternfold_protocol::messages::{CallRoll, GetStatus, PinRound, Roll, State, Status};
use lanternfold_protocol::runtime::sleep;
use lanternfold_protocol::timing::{OUTAGE_CHECK_LIMIT, WATCH_PAUSE};
use lanternfold_protocol::{Peer, fresh};
use parking_lot::Mutex;

use super::NetworkHalf;
use super::route::Route;
use super::seats::IN_TURN;

impl NetworkHalf {
    /// Resolves once a write quorum of the servers have signed, with a route that has shown enough of them to decode from.
    /// Until then `note_few` is told how many have, and whether every route has had its say and no more are coming. While most are silent it is
    /// told nothing, since that may be our own line.
    pub(super) async fn call_the_roll(&self, note_few: impl Fn(usize, bool)) -> Option<Route> {
        let (members, nonce, clock) = (&self.members(), fresh::random(), self.network.clock());
        let scheme = members.roster.scheme;
        let ask = |relay: Arc<Peer>, pause| {
            Either::Left(async move {
                sleep(pause).await;
                let roll = relay.call(CallRoll(nonce)).await;
                (Route::Relay(relay), roll.ok())
            })
        };
        let starting = &Mutex::new(BTreeSet::new());
        let ask_server = |share| {
            let note_starting = move || _ = starting.lock().insert(share);
            Either::Right(until_signed(members, share, PinRound::challenge(&[nonce]), note_starting).map(
                move |signature| {
                    (Route::Direct, Some(Roll { nonces: vec![nonce], signatures: vec![(share, signature)] }))
                },
            ))
        };
        let relays = self.relays.in_order(members, 0).into_iter().filter(|_| !self.options.direct).map(Route::Relay);
        let mut later = Vec::from_iter(relays);
        let mut asking = Vec::from_iter(later.drain(..IN_TURN.min(later.len())));
        later.extend(self.last_resorts());

        let (mut calls, mut signed, mut unheard) = (FuturesUnordered::new(), BTreeSet::new(), Vec::new());
        let (mut best, mut signed_before, mut is_final) = (None, 0, false);
        // Others see the reader only if its own relays do not settle it at once, and of the servers only those that are missed.
        let mut step_ends = clock.now() + if asking.is_empty() { Duration::ZERO } else { OUTAGE_CHECK_LIMIT };
        let mut servers_due = Duration::ZERO;
        loop {
            for route in asking.drain(..) {
                match &route {
                    Route::Relay(relay) => calls.push(ask(relay.clone(), Duration::ZERO)),
                    Route::Direct => {
                        // A pin's patience is two round trips, and a first call takes three.
                        servers_due = clock.now() + clock.time_for_a_first_call().max(self.relays.patience() * 3 / 2);
                        calls.extend((0..scheme.servers).filter(|at| !signed.contains(at)).map(ask_server))
                    }
                }
                unheard.push(route);
            }
            let next = async { if calls.is_empty() { pending().await } else { calls.select_next_some().await } };
            match clock.within(step_ends.saturating_sub(clock.now()), next).await {
                None => {
                    // A server that is out says nothing, so the servers have had their say once they could have.
                    unheard.retain(|route| route.relay().is_some() || clock.now() < servers_due);
                    is_final = unheard.is_empty() && later.is_empty() && signed_before == signed.len();
                    signed_before = signed.len();
                    (asking, step_ends) = (std::mem::take(&mut later), clock.now() + OUTAGE_CHECK_LIMIT);
                }
                Some((route, roll)) => {
                    if let Some(Roll { nonces, signatures }) = roll.filter(|roll| roll.nonces.contains(&nonce)) {
                        let challenge = PinRound::challenge(&nonces);
                        for (share, signature) in signatures.iter().take(scheme.servers) {
                            if !signed.contains(share) && is_present(members, *share, challenge, signature) {
                                signed.insert(*share);
                            }
                        }
                        best = Some(route.clone()).filter(|_| signatures.len() >= scheme.fewest_answers()).or(best);
                    }
                    if let Some(relay) = route.relay() {
                        unheard.retain(|other| *other != route);
                        calls.push(ask(relay.clone(), OUTAGE_CHECK_LIMIT));
                    }
                }
            }
            if signed.len() >= scheme.write_quorum() {
                return best;
            }
            if signed.len() >= scheme.servers / 2 || starting.lock().difference(&signed).count() > scheme.silent {
                note_few(signed.len(), is_final && signed_before == signed.len());
            }
        }
    }

    /// Asks the relays in turn, in case ours keeps an outage to itself.
    /// One that is cut off counts too, since that is how it looks when most servers are down.
    pub(super) async fn until_a_relay_is_blocked(&self) {
        let watch = async |relay: Arc<Peer>| {
            while !matches!(relay.call(GetStatus).await, Ok(Status { state: State::Blocked, .. })) {
                // A thread that is held up must not make itself more work.
                relay.clock().stopwatch().before(WATCH_PAUSE, pending::<()>()).await;
            }
        };
        let relays = self.relays.in_order(&self.members(), 0);
        if self.options.direct || relays.is_empty() {
            return pending().await;
        }
        FuturesUnordered::from_iter(relays.into_iter().take(IN_TURN).map(watch)).select_next_some().await
    }
}
