//! Knowing whether enough servers are there to commit. An idle link says nothing of its server, and a standby must be
//! able to tell writers whether it could take over.
//!
//! Calling every server every second would make an idle librarian's work grow with the library. So it looks at one cell
//! at a time, and at all of them when it is asked for its status, which a writer does before it writes.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use lanternfold_net::gather::shortfall;
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::timing::{BEAT, CONNECT_LIMIT, LINK_PATIENCE, WATCH_PAUSE};
use lanternfold_protocol::trust::PublicKey;
use lanternfold_protocol::{Health, Members, Peer, Refusal};
use tokio::time::{Instant, sleep, timeout};

use crate::Librarian;

impl Librarian {
    pub(crate) async fn watch_servers(&self) {
        tokio::join!(biased; self.watch_cells_in_turn(), self.watch_all_when_asked());
    }

    /// A cell that is short of servers is looked at every time, since no write can be taken until it is back.
    async fn watch_cells_in_turn(&self) {
        for turn in 0.. {
            let members = self.membership.members();
            let is_due = |&cell: &usize| cell == turn % members.cells.len() || is_short(&members, cell);
            let servers = (0..members.cells.len()).filter(is_due).flat_map(|cell| &members.cells[cell]);
            let whole = self.look_at(servers.collect()).await;
            self.undelivered.lock().retain(|_, kept| whole.get(&kept.server).is_none_or(|&at| at < kept.snapshot));
        }
    }

    /// Servers that were heard from just now are left alone, which while commits are being made is all of them.
    async fn watch_all_when_asked(&self) {
        loop {
            self.status_asked.notified().await;
            let members = self.membership.members();
            let is_due = |peer: &&Arc<Peer>| {
                peer.health().unheard > WATCH_PAUSE || self.denied_by.lock().contains(&peer.node.key)
            };
            self.look_at(members.servers().filter(is_due).collect()).await;
        }
    }

    /// Takes a whole pause, and returns the snapshots of those that lack no piece. Who is up is kept by the links.
    async fn look_at(&self, servers: Vec<&Arc<Peer>>) -> BTreeMap<PublicKey, u64> {
        let look = async |peer: &Arc<Peer>| {
            let reply = timeout(WATCH_PAUSE, peer.call(GetStatus)).await.ok()?;
            if matches!(reply, Err(Refusal::Denied(_))) {
                self.denied_by.lock().insert(peer.node.key);
            }
            let status = reply.ok()?;
            self.denied_by.lock().remove(&peer.node.key);
            self.memories.lock().extend(status.vitals.and_then(|vitals| Some((peer.node.key, vitals.memory_kib?))));
            (status.missing_pieces == 0).then_some((peer.node.key, status.applied))
        };
        let calls: Vec<_> = servers.into_iter().map(look).collect();
        tokio::join!(biased; join_all(calls), sleep(WATCH_PAUSE)).0.into_iter().flatten().collect()
    }

    /// Whether enough servers of every cell were heard from lately, and not just to deny it. A connection that was
    /// reset since does not undo that.
    pub(crate) fn reaches_servers(&self, members: &Members) -> bool {
        let denied_by = self.denied_by.lock();
        let was_heard =
            |peer: &Peer| peer.health().unheard < LINK_PATIENCE * 3 / 4 && !denied_by.contains(&peer.node.key);
        (0..members.cells.len()).all(|cell| shortfall(members, &[cell], was_heard).is_none())
    }
}

/// Whether the latest calls leave too few of a cell's servers for a commit.
fn is_short(members: &Members, cell: usize) -> bool {
    shortfall(members, &[cell], |peer| !peer.health().is_doubtful()).is_some()
}

/// Why no commit can be made, if too many of a cell's servers have long been silent. Such a cell is looked at every turn.
pub(crate) fn lost_cell(members: &Members) -> Option<Refusal> {
    (0..members.cells.len()).find_map(|cell| shortfall(members, &[cell], |peer| !peer.health().is_lost()))
}

/// Returns once some cell has lost too many servers to take a commit that was `started` then.
pub async fn until_servers_are_lost(members: &Members, started: Instant) -> Refusal {
    loop {
        sleep(BEAT / 2).await;
        let lost = |cell| shortfall(members, &[cell], |peer| !is_lost(peer.health()));
        if started.elapsed() > CONNECT_LIMIT
            && let Some(refusal) = (0..members.cells.len()).find_map(lost)
        {
            return refusal;
        }
    }
}

/// A server that we had not been watching may have been gone for long. It gets what one that we knew to be gone would,
/// so that a writer is refused no later for our not having looked.
fn is_lost(health: Health) -> bool {
    let was_unwatched = health.unheard.saturating_sub(health.silence) > LINK_PATIENCE;
    health.is_lost() || (was_unwatched && health.silence > CONNECT_LIMIT)
}
