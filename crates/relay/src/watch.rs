//! Keeping an eye on the servers: which are ready, which keys they offer, and how many queries they get.

use futures::future::join_all;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{GetStatus, State, Status};
use lanternfold_protocol::timing::RELAY_WATCH_PAUSE;
use lanternfold_protocol::trust::KeyOffer;
use lanternfold_protocol::{Members, Peer};
use tokio::time::{sleep, timeout};

use crate::Relay;

impl Relay {
    /// Also keeps the connections open, so that no retrieval waits for one.
    pub(crate) async fn watch_servers(&self) {
        loop {
            self.records.note_awake();
            let members = self.membership.members();
            let scheme = members.roster.scheme;
            let (mut heads, ()) = tokio::join!(biased; self.look_at_servers(&members), sleep(RELAY_WATCH_PAUSE));

            let ready = heads.len();
            heads.sort_by_key(|head| head.id);
            if let Some(most) = heads.chunk_by(|one, other| one.id == other.id).find(|it| 2 * it.len() > scheme.servers)
            {
                most.iter().find(|head| members.verify(head).is_ok()).inspect(|&&head| self.reminders.note(head));
            }
            // Not the newest, which might be a liar's, or so new that few have applied it.
            let head = heads.get(heads.len() / 2).copied().filter(|head| members.verify(head).is_ok());
            let mut status = self.status.lock();
            status.trouble = (!scheme.can_answer(ready, self.records.catching_up(&members)))
                .then(|| format!("only {ready} shares are ready, as seen from here"));
            status.state = if status.trouble.is_none() { State::Ready } else { State::Blocked };
            status.reaches_servers = 2 * ready >= scheme.servers;
            status.head = head.or(status.head);
            status.applied = status.head.map_or(0, |head| head.number());
        }
    }

    /// The head of each server that is ready.
    async fn look_at_servers(&self, members: &Members) -> Vec<Head> {
        let statuses =
            join_all((0..members.servers.len()).map(|share| self.look_at(share, &members.servers[share]))).await;
        let servers = members.servers.iter().zip(&statuses);
        let counters: Vec<_> =
            servers.filter_map(|(peer, status)| Some((peer.node.key, status.as_ref()?.retrievals))).collect();
        self.probes.pace.lock().note_counters(&counters, members.relays.len());
        statuses.into_iter().filter_map(|status| status?.head).collect()
    }

    /// A server's status, if it is ready.
    async fn look_at(&self, share: usize, peer: &Peer) -> Option<Status> {
        let status = timeout(RELAY_WATCH_PAUSE, peer.call(GetStatus)).await.ok().and_then(Result::ok);
        self.records.note_state(peer, status.as_ref().map(|status| status.state));
        let members = self.membership.members();
        if let Some(offer) = status.as_ref().and_then(|status| status.sealing_key) {
            _ = self.keys.lock().take(&members, share, offer, KeyOffer::IN_STATUS);
        }
        if let Some(status) = status.as_ref().filter(|_| !self.is_personal) {
            self.reminders.see_to(peer, status).await;
        }
        status.filter(|status| status.state == State::Ready)
    }
}
