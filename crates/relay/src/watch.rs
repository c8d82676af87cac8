//! Keeping an eye on the servers: which are ready, and how many queries they get.

use futures::future::join_all;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{GetStatus, State, Status};
use lanternfold_protocol::timing::RELAY_WATCH_PAUSE;
use lanternfold_protocol::{Members, Peer};
use tokio::time::{sleep, timeout};

use crate::Relay;

impl Relay {
    /// Also keeps the connections open, so that no retrieval waits for one.
    pub(crate) async fn watch_servers(&self) {
        loop {
            let members = self.membership.members();
            let scheme = members.roster.scheme;
            let look_at_slice = |slice| self.look_at_slice(&members, slice);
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
    async fn look_at_slice(&self, members: &Members, slice: usize) -> Vec<Head> {
        let cells = self.cells(members, slice);
        let look_at_cell = |&cell: &usize| join_all(members.cells[cell].iter().map(|peer| self.look_at(peer)));
        let statuses = join_all(cells.iter().map(look_at_cell)).await;
        // Every retrieval goes to every slice, so one of them tells how many there are.
        if slice == 0 {
            let counters = |(&cell, statuses): (&usize, &Vec<Option<Status>>)| {
                let servers = members.cells[cell].iter().zip(statuses);
                servers.filter_map(|(peer, status)| Some((peer.node.key, status.as_ref()?.retrievals))).collect()
            };
            let counters: Vec<_> = cells.iter().zip(&statuses).map(counters).collect();
            let relays = (members.relays.len() * cells.len()) as f64 / members.replicas(slice).len() as f64;
            self.probes.pace.lock().note_counters(&counters, relays);
        }
        let head_of = |share: usize| statuses.iter().find_map(|cell| cell[share].as_ref()?.head);
        (0..members.roster.scheme.servers).filter_map(head_of).collect()
    }

    /// A server's status, if it is ready.
    async fn look_at(&self, peer: &Peer) -> Option<Status> {
        let status = timeout(RELAY_WATCH_PAUSE, peer.call(GetStatus)).await.ok().and_then(Result::ok);
        let status = status.filter(|status| status.state == State::Ready);
        self.records.set_ready(peer, status.is_some());
        status
    }
}
