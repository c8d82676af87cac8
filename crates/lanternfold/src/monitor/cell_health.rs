//! How the servers around a node are doing. An operator sees only its own machines, yet must know whether the library
//! can spare one before restarting it.

use std::time::Duration;

use futures::future::join_all;
use lanternfold_protocol::messages::{GetStatus, State};
use lanternfold_protocol::timing::LINK_PATIENCE;
use lanternfold_protocol::trust::{PublicKey, Role};
use lanternfold_protocol::{Members, Membership, Peer};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

const PAUSE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub struct CellHealth {
    pub spare_failures: i64,
    /// The newest snapshot that any of the servers has.
    pub newest: u64,
}

/// A server watches its own cell and a librarian all of them, since they have those connections anyway.
pub async fn watch(membership: &Membership, me: &PublicKey, cell_health: &Mutex<Option<CellHealth>>) {
    loop {
        let members = membership.members();
        let is_librarian = members.role_of(me) == Some(Role::Librarian);
        let cells = members.cells.iter().filter(|cell| is_librarian || cell.iter().any(|peer| peer.node.key == *me));
        let looks = join_all(cells.map(|cell| look(&members, cell)).collect::<Vec<_>>()).await;
        *cell_health.lock() = looks.into_iter().reduce(|one, other| CellHealth {
            spare_failures: one.spare_failures.min(other.spare_failures),
            newest: one.newest.max(other.newest),
        });
        sleep(PAUSE).await;
    }
}

async fn look(members: &Members, cell: &[std::sync::Arc<Peer>]) -> CellHealth {
    let calls: Vec<_> = cell.iter().map(|peer| timeout(LINK_PATIENCE, peer.call(GetStatus))).collect();
    let statuses: Vec<_> = join_all(calls).await.into_iter().flatten().flatten().collect();
    let ready = statuses.iter().filter(|status| status.state == State::Ready).count();
    let mut heads: Vec<_> = statuses.iter().filter_map(|status| status.head).collect();
    heads.sort_by_key(|head| head.number());
    CellHealth {
        spare_failures: ready as i64 - members.roster.scheme.write_quorum() as i64,
        newest: heads.iter().rfind(|head| members.verify(head).is_ok()).map_or(0, |head| head.number()),
    }
}
