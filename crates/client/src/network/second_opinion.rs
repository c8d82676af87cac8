//! Checking a relay's word with someone else, in less time and at less cost than a second attempt would take.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lanternfold_net::gather::quorum::{NO_LIMIT, any_of, first_of};
use lanternfold_protocol::messages::{GetStatus, State};
use lanternfold_protocol::timing::{AGE_OF_A_STATUS, BEAT, OUTAGE_CHECK_LIMIT};
use lanternfold_protocol::{Members, Peer, Refusal};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::NetworkHalf;
use super::route::Route;

const ROSTER_LIMIT: Duration = Duration::from_millis(500);
/// Under overload many readers find no relay that will pin, so each asks the servers for the roster only so often.
pub(super) const ROSTER_CHECK_SPACING: Duration = Duration::from_secs(10);

impl NetworkHalf {
    /// Whether someone besides `accuser` also finds too few servers: another relay, or if none replies we ourselves.
    /// The accuser `took` so long to say so.
    pub(super) async fn confirms_outage(&self, accuser: &Peer, took: Duration) -> bool {
        let (members, until) = (self.members(), Instant::now() + OUTAGE_CHECK_LIMIT);
        let others = self.relays.others(&members, accuser);
        let mut opinions: FuturesUnordered<_> = others.iter().map(|relay| relay.call(GetStatus)).collect();
        let mut any_disagrees = false;
        while let Ok(Some(opinion)) = timeout_at(until, opinions.next()).await {
            // A relay that is cut off finds too few servers whatever the truth is.
            match opinion.ok().filter(|status| status.reaches_servers).map(|status| status.state) {
                Some(State::Blocked) if took >= AGE_OF_A_STATUS => return true,
                opinion => any_disagrees |= opinion.is_some(),
            }
        }
        !any_disagrees && sees_outage(&members).await
    }

    /// Takes the newest roster that more servers than can lie will give. A relay that has been removed cannot pin, but
    /// it can stall or say that it is full, and its readers may know no other.
    pub(super) async fn check_roster(&self) {
        {
            let mut checked = self.roster_checked.lock();
            if checked.is_some_and(|at| at.elapsed() < ROSTER_CHECK_SPACING) {
                return;
            }
            *checked = Some(Instant::now());
        }
        self.ask_servers_for_roster().await;
    }

    /// Resolves only if servers are late with a pin, and the others know of a newer roster. The late ones may have been
    /// replaced, and then no pin would ever tell us so.
    pub(super) async fn until_late_servers_are_replaced(&self, old: &Members) {
        sleep(ROSTER_LIMIT).await;
        self.ask_servers_for_roster().await;
        if self.members().roster.version == old.roster.version {
            std::future::pending().await
        }
    }

    async fn ask_servers_for_roster(&self) {
        let members = self.members();
        let servers: Vec<_> = members.servers().collect();
        let learn = |at: usize| self.membership.learn_from(servers[(self.options.home + at) % servers.len()]);
        let needed = members.roster.scheme.colluders + 1;
        _ = timeout(ROSTER_LIMIT, first_of(servers.len(), needed, NO_LIMIT, |_, waited| waited > 2 * BEAT, learn))
            .await;
    }

    /// Asks for the roster that replaced some servers which have retired. Returns whether one came.
    pub(super) async fn learn_successors(&self, route: &Route) -> bool {
        let old = self.members();
        let learn = async |peer| {
            self.membership.learn_from(peer).await?;
            if self.members().roster.version > old.roster.version { Ok(()) } else { Err(Refusal::Missing) }
        };
        let sources = route.relay().map_or_else(|| old.servers().collect(), |relay| vec![relay]);
        timeout(ROSTER_LIMIT, any_of(sources, BEAT, learn)).await.is_ok_and(|learned| learned.is_ok())
    }
}

/// Whether a slice has too few shares that are up. If most do not reply, that may be our own link, and settles nothing.
async fn sees_outage(members: &Members) -> bool {
    let (scheme, until) = (members.roster.scheme, Instant::now() + OUTAGE_CHECK_LIMIT);
    let needed = scheme.servers - scheme.silent;
    let is_out = async |slice| {
        let cells = members.replicas(slice);
        let ask = |share: usize| {
            let replicas: Vec<_> = cells.iter().map(|&cell| &members.cells[cell][share]).collect();
            any_of(replicas, BEAT, async |server| {
                let state = loop {
                    match server.call(GetStatus).await {
                        // One connection that is reset does not show that its server is out.
                        Err(Refusal::Broken | Refusal::Unreachable) => sleep(BEAT / 2).await,
                        status => break status?.state,
                    }
                };
                if matches!(state, State::Ready | State::CatchingUp) { Ok(()) } else { Err(Refusal::Behind) }
            })
        };
        let mut replies: FuturesUnordered<_> = (0..scheme.servers).map(ask).collect();
        let (mut up, mut heard) = (0, 0);
        while up < needed
            && let Ok(Some(reply)) = timeout_at(until, replies.next()).await
        {
            up += usize::from(reply.is_ok());
            heard += usize::from(matches!(reply, Ok(()) | Err(Refusal::Behind)));
        }
        up < needed && heard >= scheme.servers / 2
    };
    futures::future::join_all((0..scheme.slices).map(is_out)).await.contains(&true)
}
