//! Making a checkpoint again that every server has lost. It follows from the one before and the manifests since, but its runs
//! are sealed, so no server can do that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_net::gather::history::{self, Peers};
use lanternfold_protocol::catalog::{PublicCatalog, SnapshotId};
use lanternfold_protocol::messages::{GetBlob, Remake};
use lanternfold_protocol::timing::HOLD_LIFETIME;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal, offload};
use tokio::time::sleep;

use crate::Librarian;

pub struct Remade {
    named_by: SnapshotId,
    /// The checkpoint before, which has the runs that were not merged.
    earlier: u64,
    /// All other blobs.
    blobs: BTreeMap<Digest, Bytes>,
}

impl Librarian {
    pub(crate) async fn remade_blob(self: Arc<Self>, Remake { named_by, digest }: Remake) -> Result<Bytes, Refusal> {
        let (members, librarian) = (self.membership.members(), self.clone());
        let mut remade = self.remade.clone().lock_owned().await;
        if remade.as_ref().is_none_or(|remade| remade.named_by != named_by) {
            // In a task of its own, since it may take longer than any caller waits.
            let remaking = tokio::spawn(async move {
                *remade = Some(librarian.remake(&librarian.membership.members(), named_by).await?);
                tokio::spawn(async move {
                    sleep(HOLD_LIFETIME).await;
                    librarian.remade.lock().await.take_if(|remade| remade.named_by == named_by);
                });
                Ok(remade)
            });
            remade = remaking.await.unwrap_or(Err(Refusal::Broken))?;
        }
        let Remade { earlier, blobs, .. } = remade.as_ref().expect("it has just been made");
        let (blob, kept) = (blobs.get(&digest).cloned(), GetBlob { checkpoint: *earlier, digest });
        drop(remade);
        match blob {
            Some(blob) => Ok(blob),
            None => Ok(Peers::new(&members.servers, digest.0[0].into()).fetch_blob(kept).await?.0.compressed),
        }
    }

    /// It may have titles that are about to be purged.
    pub(crate) fn forget_remade(&self) {
        _ = self.remade.try_lock().map(|mut remade| remade.take());
    }

    async fn remake(&self, members: &Members, named_by: SnapshotId) -> Result<Remade, Refusal> {
        let peers = Peers::new(&members.servers, 0);
        let (wanted, since) = history::fetch_log(&peers, named_by).await?;
        let snapshot = Some(since[0].parent_id()).filter(|id| id.number > 0).ok_or(Refusal::Missing)?;
        let (earlier, before) = history::fetch_log(&peers, snapshot).await?;
        let public = Arc::new(history::fetch_whole::<PublicCatalog>(&peers, snapshot).await?);
        // Only the lost runs said which generation sealed them.
        let generations = before.last().into_iter().chain(&since).filter_map(|manifest| manifest.generation());
        for generation in BTreeSet::from_iter(generations.chain([self.keyring().generation()])) {
            let (run, public) = (self.make_run(members, snapshot, Some(generation)).await?, public.clone());
            let ((id, own), of_run) =
                offload(move || (public.to_checkpoint(run.runs.clone()).to_blobs(), run.to_blobs())).await;
            if id == wanted {
                let blobs = own.into_iter().chain(of_run).map(|blob| (blob.digest, blob.compressed)).collect();
                return Ok(Remade { named_by, earlier: earlier.number, blobs });
            }
        }
        Err(Refusal::Missing)
    }
}
