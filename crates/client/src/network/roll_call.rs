//! Checking word of an outage. A relay that says "too few servers" may be lying or cut off, and so may one that says "all
//! is well" and sends its fold slowly. Only the servers can settle that, so every route is asked to show that enough are there.
//!
//! A relay shows it by a pin that knows no key, since each server then signs its offer for our nonce. That costs no scan.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::pending;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lanternfold_protocol::fresh;
use lanternfold_protocol::messages::{GetStatus, Pin, State, Status};
use lanternfold_protocol::runtime::{Instant, sleep, timeout};
use lanternfold_protocol::timing::{BEAT, CONNECT_LIMIT, OUTAGE_CHECK_LIMIT, ROLL_CALL_LIMIT, WATCH_PAUSE};
use lanternfold_protocol::trust::{KeyOffer, Role, SealingKeys};
use lanternfold_protocol::{Members, Peer, Refusal};

use super::NetworkHalf;
use super::relays::IN_TURN;
use super::retries::Ground;
use super::route::Route;

pub enum Verdict {
    /// This route has shown enough servers.
    Refuted(Route),
    /// Every route has answered, and none has. There is no need to wait longer.
    Confirmed,
}

impl NetworkHalf {
    /// `accusers` have refused an operation that `began` then, for want of servers. Without any, a relay's status is all that
    /// speaks of an outage, and servers that are only slow look the same there. So that is never confirmed early.
    /// An outage `is_seen` if we ourselves have heard from most servers, and found too few.
    pub(super) async fn call_the_roll(&self, accusers: Vec<Route>, is_seen: bool, began: Instant) -> Verdict {
        let members = self.members();
        // A status that is older than the operation may speak of an outage that has ended.
        let status_counts_from = (!accusers.is_empty()).then(|| began + CONNECT_LIMIT);
        let ask_all = async |routes: Vec<Route>| {
            let ask = async |route: Route| match &route {
                Route::Relay(_) if accusers.contains(&route) => (Seen::Nothing, route),
                Route::Relay(relay) => (ask_relay(&members, relay, status_counts_from).await, route),
                Route::Direct if is_seen => (Seen::TooFew, route),
                Route::Direct => (ask_servers(&members, accusers.is_empty()).await, route),
            };
            let (mut replies, mut any_agrees) = (FuturesUnordered::from_iter(routes.into_iter().map(ask)), false);
            while let Some((seen, route)) = replies.next().await {
                match seen {
                    Seen::Enough => return Err(route),
                    seen => any_agrees |= seen == Seen::TooFew,
                }
            }
            Ok(any_agrees)
        };
        let relays = self.relays.in_order(&members, 0).into_iter().filter(|_| !self.options.direct);
        let by_relays = ask_all(relays.map(Route::Relay).collect()).shared();

        // The servers or librarians see the reader only if the relays do not settle it at once.
        match timeout(OUTAGE_CHECK_LIMIT, by_relays.clone()).await {
            Ok(Err(route)) => return Verdict::Refuted(route),
            Ok(Ok(true)) => return Verdict::Confirmed,
            _ => {}
        }
        match tokio::try_join!(biased; by_relays, ask_all(self.last_resorts())) {
            Err(route) => Verdict::Refuted(route),
            Ok(_) if accusers.is_empty() => pending().await,
            Ok(_) => Verdict::Confirmed,
        }
    }

    /// Does not resolve if none does.
    pub(super) async fn until_a_relay_shows_enough(&self) {
        let members = self.members();
        let ask = async |relay: Arc<Peer>| ask_relay(&members, &relay, None).await;
        let mut replies = FuturesUnordered::from_iter(self.relays.in_order(&members, 0).into_iter().map(ask));
        while let Some(seen) = replies.next().await {
            if seen == Seen::Enough {
                return;
            }
        }
        pending().await
    }

    /// Asks the relays in turn, in case ours keeps an outage to itself.
    /// One that is cut off counts too, since that is how it looks when most servers are down.
    pub(super) async fn until_a_relay_is_blocked(&self) -> Ground {
        let watch = async |relay: Arc<Peer>| loop {
            match relay.past_the_queue().call(GetStatus).await {
                Ok(Status { state: State::Blocked, reaches_servers: false, .. }) => break Ground::CutOffRelay,
                // Servers whose disks take no writes block a relay, and answer all the same. On a full line the proof of
                // that may take longer than the roll call has, so there it comes first.
                Ok(Status { state: State::Blocked, .. }) => {
                    if !(relay.clock().is_full() && shows_enough(&self.members(), &relay).await) {
                        break Ground::Word;
                    }
                    sleep(ROLL_CALL_LIMIT).await;
                }
                // A thread that is held up must not make itself more work.
                _ => _ = relay.clock().stopwatch().before(WATCH_PAUSE, pending::<()>()).await,
            }
        };
        let relays = self.relays.in_order(&self.members(), 0);
        if self.options.direct || relays.is_empty() {
            return pending().await;
        }
        FuturesUnordered::from_iter(relays.into_iter().take(IN_TURN).map(watch)).select_next_some().await
    }
}

/// How many servers a route shows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Seen {
    Enough,
    /// If most are silent, that may be the route's own link, and settles nothing.
    Nothing,
    TooFew,
}

/// What a node says of the servers. A relay that is cut off finds too few whatever the truth is.
fn claim(status: &Status, is_librarian: bool) -> Seen {
    match (is_librarian, status.state == State::Blocked, status.reaches_servers) {
        (true, _, true) | (false, false, _) => Seen::Enough,
        (true, _, false) | (false, true, true) => Seen::TooFew,
        (false, true, false) => Seen::Nothing,
    }
}

/// Asks until the relay shows enough servers, admits that it cannot, or fails. An offer does not say whether its server is
/// ready, so an honest relay's status has the last word.
async fn ask_relay(members: &Members, relay: &Peer, status_counts_from: Option<Instant>) -> Seen {
    loop {
        let admission = async {
            if status_counts_from.is_none() {
                return Ok(());
            }
            let is_librarian = members.role_of(&relay.node.key) == Some(Role::Librarian);
            match relay.past_the_queue().call(GetStatus).await.map(|status| claim(&status, is_librarian)) {
                Ok(Seen::Enough) => Ok(()),
                _ if status_counts_from.is_none() => Err(None),
                Ok(_) if Some(Instant::now()) < status_counts_from => Err(None),
                claimed => Err(Some(claimed.unwrap_or(Seen::Nothing))),
            }
        };
        // A near relay's status comes first, which in a real outage spares the servers the signing.
        let admission = admission.shared();
        let roll = async {
            timeout(OUTAGE_CHECK_LIMIT / 2, &mut admission.clone()).await.unwrap_or(Ok(()))?;
            if shows_enough(members, relay).await { Ok(()) } else { Err(None) }
        };
        match tokio::try_join!(biased; admission.clone(), roll) {
            Ok(_) => return Seen::Enough,
            Err(Some(seen)) => return seen,
            Err(None) => sleep(OUTAGE_CHECK_LIMIT).await,
        }
    }
}

async fn shows_enough(members: &Members, relay: &Peer) -> bool {
    let (scheme, nonce) = (members.roster.scheme, fresh::random());
    let Ok(round) = relay.past_the_queue().call(Pin { nonce, keys: Vec::new() }).await else { return false };
    let is_signed =
        |&(share, offer): &(usize, KeyOffer)| SealingKeys::default().take(members, share, offer, nonce).is_ok();
    let shares = round.keys.into_iter().take(scheme.servers).filter(is_signed).map(|(share, _)| share);
    BTreeSet::from_iter(shares).len() >= scheme.write_quorum()
}

/// Asks until most have answered.
async fn ask_servers(members: &Members, is_patient: bool) -> Seen {
    let mut seen = look(members, if is_patient { ROLL_CALL_LIMIT } else { OUTAGE_CHECK_LIMIT }).await;
    while seen == Seen::Nothing {
        seen = look(members, ROLL_CALL_LIMIT).await;
    }
    seen
}

/// What the servers show, when we ask them ourselves.
async fn look(members: &Members, limit: Duration) -> Seen {
    let (scheme, clock) = (members.roster.scheme, members.servers[0].clock());
    let until = clock.now() + limit;
    let is_up = async |server: &Peer| {
        let mut refused = 0;
        loop {
            match server.call(GetStatus).await {
                // One connection that is reset or refused does not show that its server is out.
                Err(Refusal::Broken) => {}
                Err(Refusal::Unreachable) if refused < 2 => refused += 1,
                status => break status.is_ok_and(|status| matches!(status.state, State::Ready | State::CatchingUp)),
            }
            sleep(BEAT / 2).await;
        }
    };
    let mut replies = FuturesUnordered::from_iter((0..scheme.servers).map(|share| is_up(&members.servers[share])));
    let (mut up, mut heard) = (0, 0);
    while up < scheme.write_quorum() {
        let Some(Some(is_up)) = clock.within(until.saturating_sub(clock.now()), replies.next()).await else {
            return if heard >= scheme.servers / 2 { Seen::TooFew } else { Seen::Nothing };
        };
        (up, heard) = (up + usize::from(is_up), heard + 1);
    }
    Seen::Enough
}
