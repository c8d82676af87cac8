//! Reading the register for servers that have started all at once, and cannot tell whether their disks are old copies.

use futures::future::join_all;
use lanternfold_protocol::catalog::SnapshotId;
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::timing::LARGE_CALL;
use lanternfold_protocol::{Members, Refusal};
use tokio::time::timeout;

use crate::Librarian;

impl Librarian {
    /// A register that is behind what we have signed is an old copy, and shows no more than an empty one.
    pub(crate) async fn reading(&self) -> Result<Option<SnapshotId>, Refusal> {
        // Before the reading: whatever we have signed was in the register by then.
        let signed = self.status.lock().head;
        let signed = signed.filter(|head| self.membership.members().verify(head).is_ok()).map(|head| head.id);
        let is_sound = |held: &SnapshotId| signed.is_none_or(|signed| may_follow(held, &signed));
        let register = self.register.clone();
        let read = async move {
            crate::register::read(&*register).await.map_err(|error| Refusal::Unavailable(error.to_string()))
        };
        Ok(self.readings.fresh(read).await?.filter(is_sound))
    }

    /// So is one that is behind what a relay or a colleague has seen. Only servers that have just started wait for those.
    pub(crate) async fn reading_for_a_server(&self) -> Result<Option<SnapshotId>, Refusal> {
        let members = self.membership.members();
        let seen = self.seen_elsewhere.fresh(async move { Ok(seen_by_others(&members).await) }).await?;
        Ok(self.reading().await?.filter(|held| seen.iter().all(|seen| may_follow(held, seen))))
    }
}

/// Relays and librarians keep nothing on disk, so one that has run on was not restored with the rest.
async fn seen_by_others(members: &Members) -> Vec<SnapshotId> {
    let in_office = members.librarians.iter().filter(|peer| !members.roster.revoked.contains(&peer.node.key));
    let calls =
        Vec::from_iter(members.relays.iter().chain(in_office).map(|peer| timeout(LARGE_CALL, peer.call(GetStatus))));
    let heads = join_all(calls).await.into_iter().filter_map(|status| status.ok()?.ok()?.head);
    heads.filter(|head| members.verify(head).is_ok()).map(|head| head.id).collect()
}

/// Only the servers can tell whether a later one does, and they are [reminded](lanternfold_net::gather::Reminders) to.
fn may_follow(held: &SnapshotId, seen: &SnapshotId) -> bool {
    held == seen || held.number > seen.number
}
