//! Rosters with their locked keys, kept beside the pieces, so that the data folders and the recovery keys alone give back
//! the library. A server cannot open them.
//!
//! A thief of the root key could publish one of junk, or give back a right that the tenant took away. So beside the newest,
//! the first with each [legacy](Roster::legacy) stays for good, and a server that lacks one fetches it from its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanternfold_net::gather::quorum::{any_of, of_cell};
use lanternfold_protocol::messages::{GetKeptRoster, GetKeptVersions};
use lanternfold_protocol::timing::{CHORE_PAUSE, LARGE_CALL, NODE_PATIENCE};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Roster, Signed};
use lanternfold_protocol::{Members, Peer, Refusal};
use tokio::time::{sleep, timeout};

use crate::Server;
use crate::store::File;

/// Whether a roster may lie between these two versions.
pub(crate) fn has_gap(earlier: u64, later: u64) -> bool {
    earlier + 1 < later
}

impl Server {
    pub(crate) async fn keep_escrow(&self) {
        loop {
            let members = self.members();
            if self.store_keys().await.is_ok() {
                let versions = self.kept_versions().await;
                self.drop_needless_rosters(&versions[versions.len().saturating_sub(3)..], f64::INFINITY).await;
            }
            self.membership.until_replaced(&members).await;
        }
    }

    /// After a start, since the disk may be old or empty, and whenever a roster has passed this server by.
    pub(crate) async fn fill_gaps_in_escrow(&self) {
        let mut complete_up_to = 1;
        loop {
            let members = self.members();
            if has_gap(complete_up_to, members.roster.version) {
                self.until(|inventory| inventory.doubt.is_none().then_some(())).await;
                if self.fetch_kept_rosters(&members).await.is_err() {
                    sleep(CHORE_PAUSE).await;
                    continue;
                }
            }
            complete_up_to = members.roster.version;
            self.may_lack_rosters.store(false, Relaxed);
            self.membership.until_replaced(&members).await;
        }
    }

    /// Each reached a write quorum, and so more of a pin quorum than can lie.
    async fn fetch_kept_rosters(&self, members: &Members) -> Result<(), Refusal> {
        let (Members { servers, roster: newest, .. }, own) = (members, self.kept_versions().await);
        let lists = of_cell(servers, self.scheme.pin_quorum(), None, |share| servers[share].call(GetKeptVersions));
        let mut keepers = BTreeMap::<_, BTreeSet<_>>::new();
        for (share, versions) in timeout(NODE_PATIENCE, lists).await.map_err(|_| Refusal::TimedOut)?? {
            for version in versions.into_iter().filter(|it| *it < newest.version && own.binary_search(it).is_err()) {
                keepers.entry(version).or_default().insert(share);
            }
        }
        keepers.retain(|_, shares| shares.len() > self.scheme.colluders);
        for (version, shares) in keepers {
            let fetch = async |peer: &Peer| {
                let signed =
                    peer.call(GetKeptRoster { after: version.saturating_sub(1) }).await?.ok_or(Refusal::Missing)?;
                let roster = signed.open(&members.library)?;
                (roster.version == version && !roster.is_draft).then_some((roster.id(), signed)).ok_or(Refusal::Missing)
            };
            let peers = Vec::from_iter(shares.into_iter().map(|share| &servers[share]));
            let (id, signed) =
                timeout(NODE_PATIENCE, any_of(peers, LARGE_CALL, fetch)).await.map_err(|_| Refusal::TimedOut)??;
            // How few keep it shows that nothing was written under it.
            if newest.annex.ancestors.reject(id) {
                continue;
            }
            self.store.write(vec![(File::Keys(version), encode(&signed).into())]).await?;
            self.damaged_rosters.lock().remove(&version);
            let kept = self.kept_versions().await;
            let at = kept.partition_point(|&other| other < version);
            self.drop_needless_rosters(&kept[at.saturating_sub(1)..kept.len().min(at + 3)], f64::INFINITY).await;
        }
        Ok(())
    }

    /// Reads the files back and mends them, and finishes any dropping that a crash has interrupted.
    pub(crate) async fn scrub_keys(&self, bytes_per_second: f64) {
        *self.stored_roster.lock().await = 0;
        if self.store_keys().await.is_ok() && self.members().roster.version > 1 {
            self.drop_needless_rosters(&self.versions_on_disk().await, bytes_per_second).await;
            if !self.damaged_rosters.lock().is_empty() {
                _ = self.fetch_kept_rosters(&self.members()).await;
            }
        }
    }

    /// Returns once the newest roster is on disk.
    pub(crate) async fn store_keys(&self) -> Result<(), Refusal> {
        let mut stored = self.stored_roster.lock().await;
        let Members { roster, signed, .. } = &*self.members();
        if *stored != roster.version && !roster.is_draft {
            let (file, bytes) = (File::Keys(roster.version), encode(signed));
            if self.store.read_uncached(file).await.is_none_or(|held| held != bytes) {
                self.store.write(vec![(file, bytes.into())]).await?;
            }
            *stored = roster.version;
        }
        Ok(())
    }

    /// The first intact one that is kept after this version.
    pub(crate) async fn kept_roster_after(&self, version: u64) -> Option<Signed<Roster>> {
        for later in self.kept_versions().await.into_iter().filter(|&kept| kept > version) {
            if let Some(roster) = self.kept_roster(later).await {
                return Some(roster);
            }
        }
        None
    }

    /// Of all but the last, those that leave the same legacy as the one before. A damaged one stays until there is a sound copy.
    async fn drop_needless_rosters(&self, versions: &[u64], bytes_per_second: f64) {
        let mut earlier = None;
        for &version in &versions[..versions.len().saturating_sub(1)] {
            // A disk that fails to read may yet recover.
            let Some(bytes) = self.store.read(File::Keys(version)).await else { continue };
            match self.signed_roster(&bytes).map(|(_, it)| it.legacy()) {
                None => _ = self.damaged_rosters.lock().insert(version),
                Some(given) => {
                    self.damaged_rosters.lock().remove(&version);
                    if earlier.replace(given) == Some(given) {
                        self.store.remove(&[File::Keys(version)]).await;
                    }
                }
            }
            sleep(Duration::from_secs_f64(bytes.len() as f64 / bytes_per_second)).await;
        }
    }

    async fn kept_roster(&self, version: u64) -> Option<Signed<Roster>> {
        Some(self.signed_roster(&self.store.read(File::Keys(version)).await?)?.0)
    }

    fn signed_roster(&self, bytes: &[u8]) -> Option<(Signed<Roster>, Roster)> {
        let signed: Signed<Roster> = decode(bytes).ok()?;
        signed.open(&self.members().library).ok().map(|roster| (signed, roster))
    }

    /// Oldest first, without those that were found damaged.
    pub(crate) async fn kept_versions(&self) -> Vec<u64> {
        let mut versions = self.versions_on_disk().await;
        versions.retain(|version| !self.damaged_rosters.lock().contains(version));
        versions
    }

    async fn versions_on_disk(&self) -> Vec<u64> {
        let files = self.store.list().await.unwrap_or_default().into_iter();
        files.filter_map(|file| if let File::Keys(version) = file { Some(version) } else { None }).collect()
    }
}
