//! Knowing whether enough servers are there to commit. An idle link says nothing of its server, and a standby must be
//! able to tell writers whether it could take over.
//!
//! Calling every server every second would make an idle librarian's work grow with the library. So it looks at one cell
//! at a time, and at all of them when it is asked for its status, which a writer does before it writes.

use std::sync::Arc;

use futures::future::join_all;
use lanternfold_net::gather::shortfall;
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::timing::{BEAT, LIBRARIAN_WATCH_PAUSE, LINK_PATIENCE, SECOND_CHANCE};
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
            look_at((0..members.cells.len()).filter(is_due).flat_map(|cell| &members.cells[cell]).collect()).await;
        }
    }

    /// Servers that were heard from just now are left alone, which while commits are being made is all of them.
    async fn watch_all_when_asked(&self) {
        loop {
            self.status_asked.notified().await;
            let members = self.membership.members();
            look_at(members.servers().filter(|peer| peer.health().unheard > LIBRARIAN_WATCH_PAUSE).collect()).await;
        }
    }
}

/// Whether the latest calls leave too few of a cell's servers for a commit.
pub fn is_short(members: &Members, cell: usize) -> bool {
    shortfall(members, &[cell], |peer| !peer.health().is_doubtful()).is_some()
}

/// Returns once some cell has lost too many servers to take a commit that was `started` then.
pub async fn until_servers_are_lost(members: &Members, started: Instant) -> Refusal {
    loop {
        sleep(BEAT / 2).await;
        let lost = |cell| shortfall(members, &[cell], |peer| !is_lost(peer.health()));
        if started.elapsed() > SECOND_CHANCE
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
    health.is_lost() || (was_unwatched && health.silence > SECOND_CHANCE)
}

/// Takes a whole pause. What the calls show is kept by the links.
async fn look_at(servers: Vec<&Arc<Peer>>) {
    let calls: Vec<_> = servers.iter().map(|peer| timeout(LIBRARIAN_WATCH_PAUSE, peer.call(GetStatus))).collect();
    tokio::join!(biased; join_all(calls), sleep(LIBRARIAN_WATCH_PAUSE));
}
