//! Counting the servers over a line that loses many packets.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lanternfold_net::gather::shortfall;
use lanternfold_protocol::messages::GetRoster;
use lanternfold_protocol::runtime::sleep;
use lanternfold_protocol::timing::BEAT;
use lanternfold_protocol::trust::PublicKey;
use lanternfold_protocol::{Health, Members, Peer, Refusal};

/// For each server, the link by which it answered last.
#[derive(Default)]
pub struct HeadCount(BTreeMap<PublicKey, Arc<Peer>>);

/// When the first answer came and when the last, from the start of a count.
#[derive(Clone, Copy)]
pub struct Heard {
    pub first: Duration,
    pub last: Duration,
}

impl HeadCount {
    /// Calls every server, at first by its `link`, until enough have answered or the count has lasted beyond its `limit`.
    pub async fn take(
        &mut self,
        members: &Members,
        link: fn(&Arc<Peer>) -> Arc<Peer>,
        limit: impl Fn(Option<Heard>) -> Duration,
    ) -> (Result<(), Refusal>, Option<Heard>) {
        let (mut calls, mut present, mut heard) = (FuturesUnordered::new(), BTreeSet::new(), None::<Heard>);
        for server in &members.servers {
            calls.push(call(self.0.get(&server.node.key).cloned().unwrap_or_else(|| link(server))));
        }
        // Time goes in beats, so that a pause of the device uses up only one.
        let (mut beat, mut now, mut stirred) = (pin!(sleep(BEAT)), Duration::ZERO, Duration::ZERO);
        while let Some(too_few) = shortfall(members, |server| present.contains(&server.node.key)) {
            if now > limit(heard) {
                return (Err(too_few), heard);
            }
            // After each lost packet TCP waits twice as long, and a new connection does not.
            let round_trip = heard.map(|heard| heard.first).or(calls.is_empty().then_some(Duration::ZERO));
            let is_stuck = round_trip.is_some_and(|round_trip| now >= stirred + round_trip + Health::DOUBTFUL_AFTER);
            if is_stuck && calls.len() < 2 * members.servers.len() {
                stirred = now;
                let absent = members.servers.iter().filter(|server| !present.contains(&server.node.key));
                calls.extend(absent.map(|server| call(server.apart().into())));
            }
            tokio::select! {
                biased;
                Some(answered) = calls.next() => {
                    if let Some(server) = answered.filter(|server| present.insert(server.node.key)) {
                        self.0.insert(server.node.key, server);
                        (heard, stirred) = (Some(Heard { first: heard.map_or(now, |it| it.first), last: now }), now);
                    }
                }
                () = &mut beat => {
                    beat.set(sleep(BEAT));
                    now += BEAT;
                }
            }
        }
        (Ok(()), heard)
    }
}

/// Gives the link back if the server has answered. No request has a shorter reply.
async fn call(server: Arc<Peer>) -> Option<Arc<Peer>> {
    let reply = server.call(GetRoster::newer_than(u64::MAX)).await;
    (!matches!(reply, Err(Refusal::Broken | Refusal::Unreachable))).then_some(server)
}
