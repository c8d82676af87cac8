//! Rosters with their locked keys, kept beside the pieces, so that the data folders and the recovery keys alone give back
//! the library. A server cannot open them.
//!
//! A thief of the root key could publish one of junk. So beside the newest, the first with each secret and with each
//! collection stays for good.

use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Roster, Signed};
use lanternfold_protocol::{Members, Refusal};

use crate::Server;
use crate::store::File;

impl Server {
    pub(crate) async fn keep_escrow(&self) {
        loop {
            let members = self.members();
            if self.store_keys().await.is_ok() {
                self.drop_needless_roster().await;
            }
            self.membership.until_replaced(&members).await;
        }
    }

    /// Reads the newest file back, and mends it.
    pub(crate) async fn scrub_keys(&self) {
        *self.stored_roster.lock().await = 0;
        _ = self.store_keys().await;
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

    /// The last but one, if the one before it gives the same keys.
    async fn drop_needless_roster(&self) {
        let [.., first, second, _] = self.kept_versions().await[..] else { return };
        let extent = |kept: Option<Signed<Roster>>| Some(kept?.unchecked().ok()?.keys.extent());
        let (earlier, later) = (extent(self.kept_roster(first).await), extent(self.kept_roster(second).await));
        if earlier.is_some() && earlier == later {
            self.store.remove(&[File::Keys(second)]).await;
        }
    }

    async fn kept_roster(&self, version: u64) -> Option<Signed<Roster>> {
        let signed: Signed<Roster> = decode(&self.store.read(File::Keys(version)).await?).ok()?;
        signed.open(&self.members().library).is_ok().then_some(signed)
    }

    /// Oldest first.
    async fn kept_versions(&self) -> Vec<u64> {
        let files = self.store.list().await.unwrap_or_default().into_iter();
        files.filter_map(|file| if let File::Keys(version) = file { Some(version) } else { None }).collect()
    }
}
