//! Starting afresh when the tenant has revoked a librarian, since the catalog that we have may be a thief's.

use lanternfold_protocol::offload;

use super::NetworkHalf;
use crate::Error;

impl NetworkHalf {
    /// Forgets the catalog once for each endorsement. Call it before the catalog is brought up to a head, and then
    /// make sure that the head is not void.
    pub(super) async fn heed_endorsement(&self) -> Result<(), Error> {
        let Some(endorsement) = self.members().roster.endorsement else { return Ok(()) };
        let mut since = self.catalog_since.lock().await;
        if *since < endorsement.since {
            self.forget_catalog(endorsement.since).await?;
            *since = endorsement.since;
        }
        Ok(())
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
