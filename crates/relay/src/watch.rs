//! Keeping an eye on the servers: which are ready, which keys they offer, and how hard queries press on them.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use futures::future::join_all;
use lanternfold_protocol::burden::Burden;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{GetStatus, State, Status};
use lanternfold_protocol::timing::{QUERY_LIFETIME, RELAY_WATCH_PAUSE};
use lanternfold_protocol::trust::{KeyOffer, PublicKey};
use lanternfold_protocol::{Members, Peer};
use tokio::time::{Instant, sleep, timeout};

use crate::Relay;

/// The servers that are ready, each with its head and when it said so.
type Ready = BTreeMap<PublicKey, (Head, Instant)>;

struct Look {
    /// The server's status, if it is ready.
    ready: Option<Status>,
    /// Whether it gave none in time, though it shows signs of life.
    is_late: bool,
}

impl Relay {
    /// Also keeps the connections open, so that no retrieval waits for one.
    pub(crate) async fn watch_servers(&self) {
        let mut ready = Ready::new();
        loop {
            self.records.note_awake();
            let members = self.membership.members();
            let scheme = members.roster.scheme;
            (ready, ()) = tokio::join!(biased; self.look_at_servers(&members, &ready), sleep(RELAY_WATCH_PAUSE));

            let missed = (0..=u8::MAX).zip(&members.servers).filter(|(_, peer)| !ready.contains_key(&peer.node.key));
            let unreached = missed.map(|(share, _)| share).collect();
            let mut heads = Vec::from_iter(ready.values().map(|&(head, _)| head));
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
            status.unreached = unreached;
            status.head = head.or(status.head);
            status.applied = status.head.map_or(0, |head| head.number());
        }
    }

    /// One that is late but shows signs of life stays as it was `before`, for a while. With 6 down, readers would otherwise
    /// take one status that is stuck behind an overload's sums for an outage.
    async fn look_at_servers(&self, members: &Members, before: &Ready) -> Ready {
        let statuses =
            join_all((0..members.servers.len()).map(|share| self.look_at(share, &members.servers[share]))).await;
        let burdens = Vec::from_iter(statuses.iter().filter_map(|look| Some(look.ready.as_ref()?.burden)));
        let scheme = members.roster.scheme;
        self.records.note_burden(Burden::common(&burdens, scheme.fewest_answers(), scheme.colluders));
        let servers = members.servers.iter().zip(&statuses);
        let counter = |(peer, look): (&Arc<Peer>, &Look)| Some((peer.node.key, look.ready.as_ref()?.retrievals));
        let counters = Vec::from_iter(servers.clone().filter_map(counter));
        self.probes.pace.lock().note_counters(&counters, members.relays.len());
        let word = |(peer, look): (&Arc<Peer>, &Look)| {
            let key = peer.node.key;
            let word = match look.is_late {
                true => *before.get(&key).filter(|(_, at)| at.elapsed() < QUERY_LIFETIME)?,
                false => (look.ready.as_ref()?.head?, Instant::now()),
            };
            Some((key, word))
        };
        servers.filter_map(word).collect()
    }

    async fn look_at(&self, share: usize, peer: &Peer) -> Look {
        let mut call = pin!(peer.call(GetStatus));
        let reply = timeout(RELAY_WATCH_PAUSE, &mut call).await;
        // Before the call is dropped, since a link that owes nothing is not silent.
        let is_late = reply.is_err() && !peer.health().is_doubtful();
        let status = reply.ok().and_then(Result::ok);
        self.records.note_state(peer, status.as_ref().map(|status| status.state));
        let members = self.membership.members();
        if let Some(offer) = status.as_ref().and_then(|status| status.sealing_key) {
            _ = self.keys.lock().take(&members, share, offer, KeyOffer::IN_STATUS);
        }
        if let Some(status) = status.as_ref().filter(|_| !self.is_personal) {
            self.reminders.see_to(peer, status).await;
        }
        Look { ready: status.filter(|status| status.state == State::Ready), is_late }
    }
}
