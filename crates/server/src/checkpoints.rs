//! Building and keeping checkpoints.
//!
//! A server makes the public sections itself. The runs are the only record of the names once the log has gone, and it can
//! neither read nor make them. So it keeps a whole copy, and has that before it takes the manifest that names them.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lanternfold_net::gather::call_in_time;
use lanternfold_net::gather::history::{self, Source};
use lanternfold_net::gather::quorum::any_of;
use lanternfold_protocol::catalog::{Blob, CheckpointId, Manifest, PublicCatalog, Section};
use lanternfold_protocol::messages::{Call, Compact, GetBlob, GetRun, Remake};
use lanternfold_protocol::timing::{LARGE_CALL, LINK_PATIENCE, QUICK_CALL};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Peer, Refusal, offload};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::Server;
use crate::catch_up::OwnFirst;
use crate::scan::Traffic;
use crate::store::File;

const BLOBS_AT_ONCE: usize = 8;
/// A server passes a new blob on to so many others. That spares the librarian's line.
const FAN_OUT: usize = 3;

impl Server {
    pub(crate) async fn compact(&self, compact: Compact) -> Result<(), Refusal> {
        let (Compact { snapshot, checkpoint, runs, signatures, pause_ms }, members) = (compact, self.members());
        let (roster, approval) = (&members.roster, runs.approval(members.library, snapshot));
        if roster.checks_commits() && !roster.two_librarians_signed(&approval, &signatures) {
            return Err(Refusal::Invalid("two librarians must sign a checkpoint's runs".into()));
        }
        // Fetching history that we have not applied would take a staged manifest for a committed one.
        self.soon(|inventory| inventory.applied().filter(|applied| (1..=applied.number).contains(&snapshot.number)))
            .await?;
        // Applying a snapshot has dropped its rivals.
        self.inventory.lock().manifest(snapshot).ok_or(Refusal::Missing)?;
        if self.inventory.lock().built == Some(checkpoint) {
            return Ok(());
        }

        let spent = Mutex::default();
        let take = |digest| self.take_blob_of_a_run(GetBlob { checkpoint: snapshot.number, digest }, &spent);
        stream::iter(Vec::from_iter(runs.blobs()))
            .map(take)
            .buffer_unordered(BLOBS_AT_ONCE)
            .try_collect::<()>()
            .await?;

        sleep(Duration::from_millis(pause_ms.into())).await;
        self.work.checkpoints.pay(Traffic::default()).await;
        let public: PublicCatalog = history::fetch_whole(&self.history(), snapshot).await?;
        let build = move || public.to_checkpoint(runs).to_blobs();
        let (built, blobs) = self.work.checkpoints.owe_for(LARGE_CALL, build).await;
        if built != checkpoint {
            return Err(Refusal::Invalid("the checkpoint came out differently here".into()));
        }
        self.save_tiles().await?;
        let mut files =
            Vec::from_iter(blobs.into_iter().map(|it| (File::Blob(built.number, it.digest), it.compressed)));
        let contents = files.split_off(files.len() - 1);
        self.store.write(files).await?;
        self.store.write(contents).await?;
        self.inventory.lock().built = Some(built);
        Ok(())
    }

    /// `spent` has the shares that have kept us waiting in vain.
    async fn take_blob_of_a_run(&self, wanted: GetBlob, spent: &Mutex<BTreeSet<usize>>) -> Result<(), Refusal> {
        let (GetBlob { checkpoint, digest }, members) = (wanted.clone(), self.members());
        if self.store.reuse_blob(checkpoint, digest).await {
            return Ok(());
        }
        let save = |compressed| self.store.write(vec![(File::Blob(checkpoint, digest), compressed)]);
        for share in passers_on(self.share, members.servers.len(), digest) {
            if !spent.lock().contains(&share) {
                match timeout(LINK_PATIENCE, fetch_once_there(&members.servers[share], &wanted)).await {
                    Ok(Ok(compressed)) => return save(compressed).await,
                    _ => spent.lock().insert(share),
                };
            }
        }
        let compressed =
            match any_of(&members.librarians, LINK_PATIENCE, |peer| fetch(peer, GetRun(digest), digest)).await {
                Ok(compressed) => compressed,
                Err(_) => any_of(&members.servers, LINK_PATIENCE, |peer| fetch(peer, wanted.clone(), digest)).await?,
            };
        save(compressed).await
    }

    /// Returns once the checkpoint is here, if this manifest is the first to name it. A server that is too far behind to
    /// tell must not hold the commit up.
    pub(crate) async fn hold_what_is_named(&self, manifest: &Manifest) -> Result<(), Refusal> {
        let (parent, built) = {
            let inventory = self.inventory.lock();
            (inventory.manifest(manifest.parent_id()), inventory.built)
        };
        if built == Some(manifest.checkpoint) || parent.is_none_or(|parent| parent.checkpoint == manifest.checkpoint) {
            return Ok(());
        }
        self.hold_checkpoint(manifest.checkpoint).await
    }

    /// A blob of the newest checkpoint that no server has, from a librarian.
    pub(crate) async fn remade_blob(&self, GetBlob { checkpoint, digest }: GetBlob) -> Option<(Blob, Vec<u8>)> {
        let newest = Some(self.inventory.lock()).and_then(|inventory| inventory.manifest(inventory.head?.id));
        let (named_by, members) = (newest.filter(|it| it.checkpoint.number == checkpoint)?.id(), self.members());
        let remade =
            any_of(&members.librarians, LINK_PATIENCE, |peer| fetch(peer, Remake { named_by, digest }, digest));
        let blob = Blob { digest, compressed: remade.await.ok()? };
        offload(move || blob.open().ok().map(|plain| (blob, plain))).await
    }

    /// Reads all of a checkpoint, which fetches from peers whatever of it is missing or damaged.
    pub(crate) async fn hold_checkpoint(&self, id: CheckpointId) -> Result<(), Refusal> {
        read_through(self.history(), id, f64::INFINITY).await
    }

    /// The same for the scrub, which comes again and again. It stops at the first blob that the disk does not take.
    pub(crate) async fn scrub_checkpoint(&self, id: CheckpointId, bytes_per_second: f64) {
        let mut source = self.history();
        source.must_keep = true;
        _ = read_through(source, id, bytes_per_second).await;
    }
}

async fn read_through(source: OwnFirst<'_>, id: CheckpointId, bytes_per_second: f64) -> Result<(), Refusal> {
    let contents = history::fetch_contents(&source, id).await?;
    for digest in Section::ALL.map(|section| contents.blobs(section)).concat() {
        let bytes = source.blob(GetBlob { checkpoint: id.number, digest }).await?.len();
        sleep(Duration::from_secs_f64(bytes as f64 / bytes_per_second)).await;
    }
    Ok(())
}

/// The shares that a blob comes through on its way from the librarian to `share`, the nearest first. Each blob has a tree of
/// its own, so that every server's line takes its part.
fn passers_on(share: usize, servers: usize, blob: Digest) -> Vec<usize> {
    let root = usize::from(blob.0[0]) % servers;
    let parent = |place: &usize| Some(place.checked_sub(1)? / FAN_OUT);
    std::iter::successors(parent(&((share + servers - root) % servers)), parent)
        .map(|place| (root + place) % servers)
        .collect()
}

async fn fetch_once_there(peer: &Peer, wanted: &GetBlob) -> Result<Bytes, Refusal> {
    loop {
        match fetch(peer, wanted.clone(), wanted.digest).await {
            Err(Refusal::Missing) => sleep(QUICK_CALL).await,
            outcome => return outcome,
        }
    }
}

async fn fetch(peer: &Peer, call: impl Call<Reply = Bytes>, digest: Digest) -> Result<Bytes, Refusal> {
    let compressed = call_in_time(peer, call).await?;
    let blob = Blob { digest, compressed };
    Ok(offload(move || blob.open().map(|_| blob.compressed)).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_server_asks_the_librarian_for_a_blob_and_none_passes_it_on_more_than_three_times() {
        for first in 0..=255 {
            let sources =
                Vec::from_iter((0..40).map(|share| passers_on(share, 40, Digest([first; 32])).first().copied()));
            let asking = |source| sources.iter().filter(|&&other| other == source).count();
            assert!(asking(None) == 1 && (0..40).all(|share| asking(Some(share)) <= 3));
        }
    }
}
