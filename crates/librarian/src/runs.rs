//! Making the runs of a checkpoint, and getting a second librarian's signature on them.
//!
//! They follow from the snapshot and the newest keys alone. So the second makes them again, and signs what it has made.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use lanternfold_net::gather::history::{self, Peers};
use lanternfold_net::gather::quorum::any_of;
use lanternfold_protocol::catalog::{NewRun, Runs, SealedListing, SnapshotId};
use lanternfold_protocol::keyring::Generation;
use lanternfold_protocol::messages::{CountersignRuns, GetRun};
use lanternfold_protocol::timing::LINK_PATIENCE;
use lanternfold_protocol::trust::{Digest, PublicKey, Signature};
use lanternfold_protocol::{Members, Refusal, offload};

use crate::Librarian;

/// The blobs of the run that was made last, for servers to fetch, with the number of its checkpoint.
pub type Made = (u64, BTreeMap<Digest, Bytes>);

impl Librarian {
    /// The runs for a checkpoint of `snapshot`, with the signatures that servers ask for.
    pub(crate) async fn signed_runs(
        &self,
        members: &Members,
        snapshot: SnapshotId,
    ) -> Result<(Runs, Vec<(PublicKey, Signature)>), Refusal> {
        let run = self.make_run(members, snapshot, None).await?;
        let (blobs, runs) = offload(move || (run.to_blobs(), run.runs)).await;
        *self.made.lock() = (snapshot.number, blobs.into_iter().map(|blob| (blob.digest, blob.compressed)).collect());
        if !members.roster.checks_commits() {
            return Ok((runs, Vec::new()));
        }
        let (approval, colleagues) =
            (&runs.approval(members.library, snapshot), Vec::from_iter(self.colleagues(members).cloned()));
        let theirs = any_of(&colleagues, LINK_PATIENCE, move |peer| async move {
            let signature = peer.call(CountersignRuns(snapshot)).await?;
            let differs = |_| Refusal::Unavailable("a checkpoint came out differently at another librarian".into());
            peer.node.key.verify(approval, &signature).map(|()| (peer.node.key, signature)).map_err(differs)
        });
        Ok((runs, vec![(self.key.public(), self.key.sign(approval)), theirs.await?]))
    }

    /// Answers a colleague. Servers see to it that the snapshot is in the library's history.
    pub(crate) async fn countersign_runs(&self, snapshot: SnapshotId) -> Result<Signature, Refusal> {
        let members = self.membership.members();
        let run = self.make_run(&members, snapshot, None).await?;
        Ok(self.key.sign(&run.runs.approval(members.library, snapshot)))
    }

    pub(crate) fn blob_of_run(&self, GetRun(digest): GetRun) -> Result<Bytes, Refusal> {
        self.made.lock().1.get(&digest).cloned().ok_or(Refusal::Missing)
    }

    /// A manifest has named the checkpoint of this number, so the servers have its runs.
    pub(crate) fn forget_runs_up_to(&self, checkpoint: u64) {
        self.forget_remade();
        let mut made = self.made.lock();
        if made.0 <= checkpoint {
            made.1.clear();
        }
    }

    /// Under the newest generation, unless another is given.
    pub(crate) async fn make_run(
        &self,
        members: &Members,
        snapshot: SnapshotId,
        generation: Option<Generation>,
    ) -> Result<NewRun, Refusal> {
        let (turn, keyring) = (self.merging.clone().lock_owned().await, self.keyring());
        let peers = Peers::new(&members.servers, snapshot.number as usize);
        let (checkpoint, log) = history::fetch_log(&peers, snapshot).await?;
        let mut kept = history::fetch_contents(&peers, checkpoint).await?.runs;
        let due = kept.take_due(log.iter().map(Arc::as_ref));
        let [listing, slots] = due.map(|digests| history::fetch_blobs(&peers, checkpoint.number, digests).try_concat());
        let (listing, slots) = (Bytes::from(listing.await?), Bytes::from(slots.await?));
        offload(move || {
            let (_turn, due) = (turn, SealedListing::new(Arc::new(listing), Some(Arc::new(slots)))?);
            Ok(NewRun::merge_under(
                kept,
                &due.then(log.iter().map(Arc::as_ref)),
                &keyring,
                generation.unwrap_or(keyring.generation()),
            )?)
        })
        .await
    }
}
