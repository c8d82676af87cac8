//! Keeping an eye on the servers: which are ready, which keys they offer, and how many queries they get.
//!
//! A relay needs only one ready replica of each share. So it looks at one of a slice's cells at a time, and its work is
//! the same however many it uses.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_net::gather::keeps_up;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{GetStatus, State, Status};
use lanternfold_protocol::timing::{BEAT, RELAY_WATCH_PAUSE};
use lanternfold_protocol::trust::{KeyOffer, PublicKey};
use lanternfold_protocol::{Members, Peer};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Relay;

/// The servers that were ready when they were last asked.
type Ready = Mutex<BTreeSet<PublicKey>>;

impl Relay {
    /// Also keeps the connections open, so that no retrieval waits for one.
    pub(crate) async fn watch_servers(&self) {
        let known_ready = Ready::default();
        loop {
            let turn = self.rounds.fetch_add(1, Relaxed);
            self.records.note_awake();
            let members = self.membership.members();
            let scheme = members.roster.scheme;
            let look_at_slice = |slice| self.look_at_slice(&members, slice, turn, &known_ready);
            let (slices, ()) =
                tokio::join!(biased; join_all((0..scheme.slices).map(look_at_slice)), sleep(RELAY_WATCH_PAUSE));

            let ready = slices.iter().map(Vec::len).min().unwrap_or(0);
            let mut heads = slices.concat();
            heads.sort_by_key(Head::number);
            // Not the newest, which might be a liar's, or so new that few have applied it.
            let head = heads.get(heads.len() / 2).copied().filter(|head| members.verify(head).is_ok());
            let mut status = self.status.lock();
            status.trouble =
                (ready < scheme.write_quorum()).then(|| format!("only {ready} shares are ready, as seen from here"));
            status.state = if status.trouble.is_none() { State::Ready } else { State::Blocked };
            status.reaches_servers = 2 * ready >= scheme.servers;
            status.head = head.or(status.head);
            status.applied = status.head.map_or(0, |head| head.number());
        }
    }

    /// The head of one ready server for each share that has one.
    async fn look_at_slice(&self, members: &Members, slice: usize, turn: usize, known_ready: &Ready) -> Vec<Head> {
        let cells = self.cells(members, slice);
        let due = turn % cells.len();
        let look_at_share = |share: usize| {
            let replicas = cells.iter().map(|&cell| &*members.cells[cell][share]).collect();
            self.look_at_share(share, replicas, due, known_ready)
        };
        let shares = join_all((0..members.roster.scheme.servers).map(look_at_share)).await;
        // Every retrieval goes to every slice, so one of them tells how many there are.
        if slice == 0 {
            let servers = members.cells[cells[due]].iter().zip(&shares);
            let counters: Vec<_> =
                servers.filter_map(|(peer, share)| Some((peer.node.key, share[due].as_ref()?.retrievals))).collect();
            let relays = (members.relays.len() * cells.len()) as f64 / members.replicas(slice).len() as f64;
            self.probes.pace.lock().note_counters(&counters, cells.len(), relays);
        }
        shares.iter().filter_map(|statuses| statuses.iter().find_map(|status| status.as_ref()?.head)).collect()
    }

    /// The status of each replica that was asked and is ready. It asks the one that is `due`, and those not known to be
    /// ready. The others are asked too unless the first soon says that it is ready.
    async fn look_at_share(
        &self,
        share: usize,
        replicas: Vec<&Peer>,
        due: usize,
        known_ready: &Ready,
    ) -> Vec<Option<Status>> {
        let deadline = Instant::now() + RELAY_WATCH_PAUSE;
        let first = self.look_at(share, replicas[due], deadline, known_ready).shared();
        let look = async |(at, peer): (usize, &Peer)| {
            if at == due {
                return first.clone().await;
            }
            let was_ready = known_ready.lock().contains(&peer.node.key);
            if was_ready && matches!(timeout(BEAT, first.clone()).await, Ok(Some(_))) {
                return None;
            }
            self.look_at(share, peer, deadline, known_ready).await
        };
        join_all(replicas.iter().copied().enumerate().map(look).collect::<Vec<_>>()).await
    }

    /// A server's status, if it is ready.
    async fn look_at(&self, share: usize, peer: &Peer, deadline: Instant, known_ready: &Ready) -> Option<Status> {
        let status = timeout_at(deadline, peer.call(GetStatus)).await.ok().and_then(Result::ok);
        self.records.note_state(peer, status.as_ref().map(|status| status.state));
        let members = self.membership.members();
        let is_ready_sibling =
            |other: &Peer| other.node.key != peer.node.key && known_ready.lock().contains(&other.node.key);
        let is_best =
            |status: &&Status| keeps_up(status) || !members.cells.iter().any(|cell| is_ready_sibling(&cell[share]));
        if let Some(offer) = status.as_ref().filter(is_best).and_then(|status| status.sealing_key) {
            _ = self.keys.lock().take(&members, share, offer, KeyOffer::IN_STATUS);
        }
        let status = status.filter(|status| status.state == State::Ready);
        match status {
            Some(_) => known_ready.lock().insert(peer.node.key),
            None => known_ready.lock().remove(&peer.node.key),
        };
        status
    }
}
