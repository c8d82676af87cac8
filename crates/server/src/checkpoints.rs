//! Building and keeping checkpoints.
//!
//! A server makes the public sections itself. The runs are the only record of the names once the log has gone, and it can
//! neither read nor make them. So it keeps a whole copy, and has that before it takes the manifest that names them.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lanternfold_net::gather::history::{self, Peers, Source};
use lanternfold_protocol::catalog::{CheckpointId, Manifest, PublicCatalog, Section};
use lanternfold_protocol::messages::{Compact, GetBlob};
use lanternfold_protocol::{Refusal, offload};
use tokio::time::sleep;

use crate::Server;
use crate::store::File;

const BLOBS_AT_ONCE: usize = 4;
/// Shares begin in turn, and each passes new runs on to so many later ones. That spares the librarian's line.
const FAN_OUT: usize = 3;

impl Server {
    pub(crate) async fn compact(&self, compact: Compact) -> Result<(), Refusal> {
        let (Compact { snapshot, checkpoint, runs, signatures }, members) = (compact, self.members());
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

        let sealed = Vec::from_iter(runs.blobs());
        let public: PublicCatalog = history::fetch_whole(&self.history(), snapshot).await?;
        let plain = offload(move || public.to_checkpoint(runs)).await;
        let (built, blobs) = offload(move || plain.to_blobs()).await;
        if built != checkpoint {
            return Err(Refusal::Invalid("the checkpoint came out differently here".into()));
        }
        let take = |digest| self.take_blob_of_a_run(GetBlob { checkpoint: built.number, digest });
        stream::iter(sealed).map(take).buffered(BLOBS_AT_ONCE).try_collect::<()>().await?;
        self.save_tiles().await?;
        let mut files =
            Vec::from_iter(blobs.into_iter().map(|it| (File::Blob(built.number, it.digest), it.compressed)));
        let contents = files.split_off(files.len() - 1);
        self.store.write(files).await?;
        self.store.write(contents).await?;
        self.inventory.lock().built = Some(built);
        Ok(())
    }

    async fn take_blob_of_a_run(&self, wanted: GetBlob) -> Result<(), Refusal> {
        if self.store.reuse_blob(wanted.checkpoint, wanted.digest).await {
            return Ok(());
        }
        let (file, members) = (File::Blob(wanted.checkpoint, wanted.digest), self.members());
        let earlier = self.share.checked_sub(1).map(|before| &members.servers[before / FAN_OUT]);
        let sources = Peers::new(earlier.into_iter().chain(&members.librarians).chain(&members.servers), 0);
        self.store.write(vec![(file, sources.fetch_blob(wanted).await?.0.compressed)]).await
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
        self.hold_checkpoint(manifest.checkpoint, f64::INFINITY).await
    }

    /// Reads all of a checkpoint, which fetches from peers whatever of it is missing or damaged.
    pub(crate) async fn hold_checkpoint(&self, id: CheckpointId, bytes_per_second: f64) -> Result<(), Refusal> {
        let source = self.history();
        let contents = history::fetch_contents(&source, id).await?;
        for digest in Section::ALL.map(|section| contents.blobs(section)).concat() {
            let bytes = source.blob(GetBlob { checkpoint: id.number, digest }).await?.len();
            sleep(Duration::from_secs_f64(bytes as f64 / bytes_per_second)).await;
        }
        Ok(())
    }
}
