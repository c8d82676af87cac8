//! Downloading the sealed listing into a scratch file, for those who pass over it once.
//!
//! All of it comes before any is opened. Otherwise the pace of the requests would show which collection is read, and a slow
//! reader's checkpoint would be gone before the end.

use std::sync::Arc;

use lanternfold_net::gather::history;
use lanternfold_protocol::catalog::{Part, SealedListing, Section};

use super::failover::{Attempt, AttemptError, Failover};
use super::retries::Phase;
use super::{Marks, NetworkHalf};
use crate::Error;
use crate::scratch::Scratch;

impl NetworkHalf {
    /// The listing of the newest snapshot. Only the log since its checkpoint is in memory.
    pub async fn spool_listing(&self, marks: &Marks) -> Result<SealedListing, Error> {
        Failover::new(self, self.relays.turn()).run(|attempt| self.spool_by(attempt, marks)).await?
    }

    async fn spool_by(
        &self,
        attempt: Attempt<'_>,
        marks: &Marks,
    ) -> Result<Result<SealedListing, Error>, AttemptError> {
        let head = self.refresh_by(attempt.clone(), &self.index, marks).await?;
        let source = self.history(&attempt.route, true);
        attempt.reach(Phase::Downloading);
        let download = async {
            let (checkpoint, log) = history::fetch_log(&source, head.id).await?;
            let contents = history::fetch_contents(&source, checkpoint).await?;
            let mut listing =
                match Scratch::download(&source, checkpoint.number, contents.blobs(Section::Listing)).await? {
                    Ok(scratch) => SealedListing::new(Arc::new(scratch), None)?,
                    Err(error) => return Ok(Err(error)),
                };
            log.iter().try_for_each(|manifest| listing.apply(manifest))?;
            Ok(Ok(listing))
        };
        download.await.map_err(|refusal| attempt.without_history(head, refusal))
    }
}
