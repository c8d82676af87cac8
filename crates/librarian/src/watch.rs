//! Knowing whether enough servers are there to commit. An idle link says nothing of its server, and a standby must be
//! able to tell writers whether it could take over.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use lanternfold_net::gather::shortfall;
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::timing::{BEAT, CONNECT_LIMIT, LINK_PATIENCE, WATCH_PAUSE};
use lanternfold_protocol::trust::PublicKey;
use lanternfold_protocol::{Members, Peer, Refusal};
use tokio::time::{Instant, sleep, timeout};

use crate::Librarian;

impl Librarian {
    pub(crate) async fn watch_servers(&self) {
        loop {
            let members = self.membership.members();
            let whole = self.look_at(&members.servers).await;
            self.undelivered.lock().retain(|_, kept| whole.get(&kept.server).is_none_or(|&at| at < kept.snapshot));
        }
    }

    /// Takes a whole pause, and returns the snapshots of those that lack no piece. Who is up is kept by the links.
    async fn look_at(&self, servers: &[Arc<Peer>]) -> BTreeMap<PublicKey, u64> {
        let look = async |peer: &Arc<Peer>| {
            let reply = timeout(WATCH_PAUSE, peer.call(GetStatus)).await.ok()?;
            if matches!(reply, Err(Refusal::Denied(_))) {
                self.denied_by.lock().insert(peer.node.key);
            }
            let status = reply.ok()?;
            self.denied_by.lock().remove(&peer.node.key);
            self.reminders.see_to(peer, &status).await;
            let memory = status.scan.as_ref().and_then(|scan| scan.memory_kib).or_else(|| status.vitals?.memory_kib);
            self.memories.lock().extend(memory.map(|kib| (peer.node.key, kib)));
            (status.missing_pieces == 0).then_some((peer.node.key, status.applied))
        };
        let calls: Vec<_> = servers.iter().map(look).collect();
        tokio::join!(biased; join_all(calls), sleep(WATCH_PAUSE)).0.into_iter().flatten().collect()
    }

    /// Whether enough servers were heard from lately, and not just to deny it. A connection that was
    /// reset since does not undo that.
    pub(crate) fn reaches_servers(&self, members: &Members) -> bool {
        let denied_by = self.denied_by.lock();
        let was_heard =
            |peer: &Peer| peer.health().unheard < LINK_PATIENCE * 3 / 4 && !denied_by.contains(&peer.node.key);
        shortfall(members, was_heard).is_none()
    }
}

/// Why no commit can be made, if too many servers have long been silent.
pub(crate) fn outage(members: &Members) -> Option<Refusal> {
    shortfall(members, |peer| !peer.health().is_lost())
}

/// Returns once too many servers are lost to take a commit that was `started` then.
pub async fn until_servers_are_lost(members: &Members, started: Instant) -> Refusal {
    loop {
        sleep(BEAT / 2).await;
        if started.elapsed() > CONNECT_LIMIT
            && let Some(refusal) = outage(members)
        {
            return refusal;
        }
    }
}
