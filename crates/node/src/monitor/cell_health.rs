//! How the servers around a node are doing. An operator sees only its own machines, yet must know whether the library
//! can spare one before restarting it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lanternfold_protocol::messages::{GetStatus, State};
use lanternfold_protocol::timing::LINK_PATIENCE;
use lanternfold_protocol::trust::{PublicKey, Role, unix_seconds};
use lanternfold_protocol::vitals::common_time;
use lanternfold_protocol::{Members, Membership, Peer};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

pub const PAUSE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub struct CellHealth {
    pub spare_failures: i64,
    /// The newest snapshot that any of the servers has.
    pub newest: u64,
    /// How far our clock is ahead of the middle one of theirs.
    pub clock_offset_seconds: i64,
    /// Whether at least half of those that replied run our build.
    pub has_usual_build: bool,
}

/// A server watches its own cell. A relay or librarian watches all of them, one at a time, so that its work does not grow with
/// the library. They have those connections anyway.
pub async fn watch(membership: &Membership, me: &PublicKey, cell_health: &Mutex<Option<CellHealth>>) {
    let mut looks = VecDeque::new();
    for turn in 0.. {
        let members = membership.members();
        let watches_all = members.role_of(me) != Some(Role::Server);
        let is_watched = |cell: &&Vec<Arc<Peer>>| watches_all || cell.iter().any(|peer| peer.node.key == *me);
        let cells: Vec<_> = members.cells.iter().filter(is_watched).collect();
        if !cells.is_empty() {
            looks.push_front(look(&members, cells[turn % cells.len()]).await);
        }
        looks.truncate(cells.len());
        *cell_health.lock() = looks.iter().copied().reduce(|one, other| CellHealth {
            spare_failures: one.spare_failures.min(other.spare_failures),
            newest: one.newest.max(other.newest),
            ..one
        });
        sleep(PAUSE).await;
    }
}

async fn look(members: &Members, cell: &[Arc<Peer>]) -> CellHealth {
    let calls: Vec<_> = cell.iter().map(|peer| timeout(LINK_PATIENCE, peer.call(GetStatus))).collect();
    let statuses: Vec<_> = join_all(calls).await.into_iter().flatten().flatten().collect();
    let ready = statuses.iter().filter(|status| status.state == State::Ready).count();
    let mut heads: Vec<_> = statuses.iter().filter_map(|status| status.head).collect();
    heads.sort_by_key(|head| head.number());
    let now = unix_seconds();
    let clocks = statuses.iter().filter_map(|status| Some(status.vitals?.clock_unix_seconds));
    let common = common_time(clocks.chain([now])).unwrap_or(now);
    CellHealth {
        clock_offset_seconds: (now as i64).saturating_sub_unsigned(common),
        has_usual_build: 2 * statuses.iter().filter(|status| status.build == crate::BUILD).count() >= statuses.len(),
        spare_failures: ready as i64 - members.roster.scheme.write_quorum() as i64,
        newest: heads.iter().rfind(|head| members.verify(head).is_ok()).map_or(0, |head| head.number()),
    }
}
