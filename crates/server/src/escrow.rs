//! Rosters with their locked keys, kept beside the pieces, so that the data folders and the recovery keys alone give back
//! the library. A server cannot open them.
//!
//! A thief of the root key could publish one of junk, or give back a right that the tenant took away. So beside the newest,
//! the first with each secret, each collection and each change of members stays for good.

use std::time::Duration;

use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Roster, Signed};
use lanternfold_protocol::{Members, Refusal};
use tokio::time::sleep;

use crate::Server;
use crate::store::File;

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

    /// Reads the newest file back and mends it, and finishes any dropping that a crash has interrupted.
    pub(crate) async fn scrub_keys(&self, bytes_per_second: f64) {
        *self.stored_roster.lock().await = 0;
        if self.store_keys().await.is_ok() && self.members().roster.version > 1 {
            self.drop_needless_rosters(&self.kept_versions().await, bytes_per_second).await;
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

    /// Of all but the last, those that are damaged, or give the same keys to the same members as the one before.
    async fn drop_needless_rosters(&self, versions: &[u64], bytes_per_second: f64) {
        let mut earlier = None;
        for &version in &versions[..versions.len().saturating_sub(1)] {
            // A disk that fails to read may yet recover.
            let Some(bytes) = self.store.read(File::Keys(version)).await else { continue };
            let given = self.signed_roster(&bytes).map(|(_, it)| (it.keys.extent(), it.keys.edition));
            if given.is_none_or(|given| earlier.replace(given) == Some(given)) {
                self.store.remove(&[File::Keys(version)]).await;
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

    /// Oldest first.
    async fn kept_versions(&self) -> Vec<u64> {
        let files = self.store.list().await.unwrap_or_default().into_iter();
        files.filter_map(|file| if let File::Keys(version) = file { Some(version) } else { None }).collect()
    }
}
