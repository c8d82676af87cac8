//! The roster with its locked keys, kept beside the pieces, so that the data folders and the recovery keys alone give back the
//! library. A server cannot open them.
//!
//! There is a file for each escrow, and none is ever removed: a thief of the root key could publish one of junk.

use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::{Members, Refusal};

use crate::Server;
use crate::store::File;

impl Server {
    pub(crate) async fn keep_escrow(&self) {
        loop {
            let members = self.members();
            _ = self.store_keys().await;
            self.membership.until_replaced(&members).await;
        }
    }

    /// Reads the file back, and mends it.
    pub(crate) async fn scrub_keys(&self) {
        *self.stored_roster.lock().await = 0;
        _ = self.store_keys().await;
    }

    /// Returns once the keys of the newest roster are on disk.
    pub(crate) async fn store_keys(&self) -> Result<(), Refusal> {
        let mut stored = self.stored_roster.lock().await;
        let Members { roster, signed, .. } = &*self.members();
        if *stored != roster.version && !roster.is_draft {
            let (file, bytes) = (File::Keys(roster.keys.escrow_id()), encode(signed));
            if self.store.read_uncached(file).await.is_none_or(|held| held != bytes) {
                self.store.write(vec![(file, bytes.into())]).await?;
            }
            *stored = roster.version;
        }
        Ok(())
    }
}
