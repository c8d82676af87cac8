//! How the servers around a node are doing. An operator sees only its own machines, yet must know whether the library
//! can spare one before restarting it.

use std::time::Duration;

use futures::future::join_all;
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::timing::LINK_PATIENCE;
use lanternfold_protocol::trust::unix_seconds;
use lanternfold_protocol::vitals::common_time;
use lanternfold_protocol::{Members, Membership};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

pub const PAUSE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub struct LibraryHealth {
    pub spare_failures: i64,
    pub servers_out: i64,
    /// The newest snapshot that any of the servers has.
    pub newest: u64,
    /// How far our clock is ahead of the middle one of theirs.
    pub clock_offset_seconds: i64,
    /// Whether at least half of those that replied run our build.
    pub has_usual_build: bool,
}

/// Looks at the servers again and again. Every node has those connections anyway.
pub async fn watch(membership: &Membership, library_health: &Mutex<Option<LibraryHealth>>) {
    loop {
        *library_health.lock() = Some(look(&membership.members()).await);
        sleep(PAUSE).await;
    }
}

async fn look(members: &Members) -> LibraryHealth {
    let calls: Vec<_> = members.servers.iter().map(|peer| timeout(LINK_PATIENCE, peer.call(GetStatus))).collect();
    let statuses: Vec<_> = join_all(calls).await.into_iter().flatten().flatten().collect();
    let ready = statuses.iter().filter(|status| status.serves_every_class()).count();
    let mut heads: Vec<_> = statuses.iter().filter_map(|status| status.head).collect();
    heads.sort_by_key(|head| head.number());
    let now = unix_seconds();
    let clocks = statuses.iter().filter_map(|status| Some(status.vitals?.clock_unix_seconds));
    let common = common_time(clocks.chain([now])).unwrap_or(now);
    LibraryHealth {
        clock_offset_seconds: (now as i64).saturating_sub_unsigned(common),
        has_usual_build: 2 * statuses.iter().filter(|status| status.build == crate::BUILD).count() >= statuses.len(),
        servers_out: members.roster.scheme.servers as i64 - ready as i64,
        spare_failures: ready as i64 - members.roster.scheme.write_quorum() as i64,
        newest: heads.iter().rfind(|head| members.verify(head).is_ok()).map_or(0, |head| head.number()),
    }
}
