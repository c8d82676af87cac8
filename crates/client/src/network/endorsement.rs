//! Starting afresh when the tenant has revoked a librarian, since the catalog that we have may be a thief's.

use std::sync::Arc;

use lanternfold_protocol::{Members, offload};

use super::{NetworkHalf, NewestHead};
use crate::Error;

impl NetworkHalf {
    /// Drops a void head, and forgets the catalog once for each endorsement. Call it before a pinned head is stored.
    pub(super) async fn heed_endorsement(&self, members: Arc<Members>, newest: &NewestHead) -> Result<(), Error> {
        let Some(endorsement) = members.roster.endorsement else { return Ok(()) };
        newest.drop_if_void(members).await?;
        let mut since = self.catalog_since.lock().await;
        if *since < endorsement.since {
            self.forget_catalog(endorsement.since).await?;
            *since = endorsement.since;
        }
        Ok(())
    }

    pub(super) async fn forget_catalog(&self, since: u64) -> Result<(), Error> {
        self.index.forget().await;
        if let Some(listing) = self.listing.get() {
            listing.forget().await;
        }
        let Some(state) = self.state.clone() else { return Ok(()) };
        offload(move || state.forget_catalog(since)).await
    }
}
