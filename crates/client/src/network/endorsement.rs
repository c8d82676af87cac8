//! Starting afresh when the tenant has revoked a librarian, since the catalog that we have may be a thief's.

use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::offload;

use super::NetworkHalf;
use crate::Error;

impl NetworkHalf {
    /// Forgets the catalog once for each endorsement. Call it before the catalog is brought up to a head.
    pub(super) async fn heed_endorsement(&self) -> Result<(), Error> {
        let Some(endorsement) = self.members().roster.endorsement else { return Ok(()) };
        let mut since = self.catalog_since.lock().await;
        if *since < endorsement.since {
            self.forget_catalog(endorsement.since).await?;
            *since = endorsement.since;
        }
        Ok(())
    }

    /// Call it afterwards, in case the head's signer was revoked while we followed it.
    pub(super) async fn forget_catalog_if_void(&self, head: &Head) -> Result<(), Error> {
        let roster = &self.members().roster;
        match roster.endorsement.filter(|_| head.is_void(roster)) {
            Some(endorsement) => self.forget_catalog(endorsement.since).await,
            None => Ok(()),
        }
    }

    async fn forget_catalog(&self, since: u64) -> Result<(), Error> {
        self.index.forget().await;
        if let Some(listing) = self.listing.get() {
            listing.forget().await;
        }
        let Some(state) = self.state.clone() else { return Ok(()) };
        offload(move || state.forget_catalog(since)).await
    }
}
