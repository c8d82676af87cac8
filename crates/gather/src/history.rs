//! Getting from one snapshot to a later one. Every byte is checked against the later one's hash, so any source will do.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt};
use lanternfold_catalog::{Blob, Catalog, Checkpoint, CheckpointId, Fork, Manifest, SnapshotId};
use lanternfold_protocol::messages::{GetBlob, GetManifests};
use lanternfold_protocol::{Refusal, offload};

pub use crate::peers::Peers;

const BLOBS_AT_ONCE: usize = 6;

/// Where history comes from. What it returns is already checked.
#[async_trait::async_trait]
pub trait Source: Sync {
    /// At least one manifest: that of `newest`, and then its ancestors.
    async fn manifests(&self, wanted: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal>;

    /// A blob's plain bytes.
    async fn blob(&self, wanted: GetBlob) -> Result<Vec<u8>, Refusal>;
}

/// The way to a snapshot: from a checkpoint, or without one from the snapshot that the caller has.
pub struct Update {
    pub checkpoint: Option<Checkpoint>,
    /// Oldest first.
    pub manifests: Vec<Arc<Manifest>>,
}

/// How far the download of a checkpoint has come, in blobs.
#[derive(Debug, Default)]
pub struct Progress {
    done: AtomicU64,
    total: AtomicU64,
}

/// Fetches what leads from `have` to the later snapshot `target`.
pub async fn fetch(
    source: &dyn Source,
    have: Option<SnapshotId>,
    target: SnapshotId,
    progress: &Progress,
) -> Result<Update, Refusal> {
    let known = have.map(|have| have.number);
    let mut manifests =
        source.manifests(GetManifests { newest: target, above: known.unwrap_or(target.number - 1) }).await?;
    let (checkpoint_id, log_start) = (manifests[0].checkpoint, manifests[0].log_start());
    let mut checkpoint = None;
    if let Some(known) = known.filter(|&known| known >= checkpoint_id.number) {
        extend(source, &mut manifests, known).await?;
    } else {
        let known = known.filter(|&known| known >= log_start);
        // Servers that themselves began from the checkpoint lack what came before it.
        if !matches!(known, Some(known) if extend(source, &mut manifests, known).await.is_ok()) {
            manifests.retain(|manifest| manifest.number > checkpoint_id.number);
            let log = extend(source, &mut manifests, checkpoint_id.number);
            checkpoint = Some(futures::try_join!(log, fetch_checkpoint(source, checkpoint_id, progress))?.1);
        }
    }
    manifests.reverse();
    let start = manifests[0].parent_id();
    if Some(start) != checkpoint.as_ref().map(Checkpoint::id).or(have) {
        return Err(Fork(start.number).into());
    }
    Ok(Update { checkpoint, manifests })
}

/// The whole catalog at `target`.
pub async fn fetch_catalog(source: &dyn Source, target: SnapshotId) -> Result<Catalog, Refusal> {
    let Update { checkpoint, manifests } = fetch(source, None, target, &Progress::default()).await?;
    offload(move || {
        let mut catalog = Catalog::new(checkpoint.expect("who has nothing gets a checkpoint"));
        manifests.iter().try_for_each(|manifest| catalog.apply(manifest))?;
        Ok(catalog)
    })
    .await
}

pub async fn fetch_checkpoint(
    source: &dyn Source,
    id: CheckpointId,
    progress: &Progress,
) -> Result<Checkpoint, Refusal> {
    let blob = |digest| source.blob(GetBlob { checkpoint: id.number, digest });
    let parts = Checkpoint::parts(&blob(id.index).await?);
    let _under_way = progress.begin(parts.len());
    let mut bytes = Vec::with_capacity(parts.len().min(256) * Blob::MAX_BYTES);
    let mut blobs = futures::stream::iter(parts).map(blob).buffered(BLOBS_AT_ONCE);
    while let Some(plain) = blobs.try_next().await? {
        bytes.extend_from_slice(&plain);
        progress.done.fetch_add(1, Relaxed);
    }
    Ok(Checkpoint::parse(bytes.into())?)
}

/// Lengthens a chain, newest first, until it ends just above `above`.
async fn extend(source: &dyn Source, chain: &mut Vec<Arc<Manifest>>, above: u64) -> Result<(), Refusal> {
    while let Some(newest) = chain.last().map(|oldest| oldest.parent_id()).filter(|parent| parent.number > above) {
        chain.extend(source.manifests(GetManifests { newest, above }).await?);
    }
    Ok(())
}

/// The page that answers `wanted`, out of the manifests that `find` knows.
pub fn page(
    wanted: &GetManifests,
    find: impl Fn(SnapshotId) -> Option<Arc<Manifest>>,
) -> Result<Vec<Arc<Manifest>>, Refusal> {
    let (mut page, mut bytes, mut next) = (Vec::new(), 0, wanted.newest);
    while next.number > wanted.above
        && bytes < GetManifests::PAGE_BYTES
        && let Some(manifest) = find(next)
    {
        (bytes, next) = (bytes + manifest.bytes().len(), manifest.parent_id());
        page.push(manifest);
    }
    if page.is_empty() { Err(Refusal::Missing) } else { Ok(page) }
}

/// A download, which is over when this is dropped, however it ends.
struct UnderWay<'a>(&'a Progress);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.total.store(0, Relaxed);
    }
}

impl Progress {
    fn begin(&self, blobs: usize) -> UnderWay<'_> {
        self.done.store(0, Relaxed);
        self.total.store(blobs as u64, Relaxed);
        UnderWay(self)
    }

    /// Blobs fetched and blobs in all, while a download is under way.
    pub fn get(&self) -> Option<(u64, u64)> {
        Some((self.done.load(Relaxed), self.total.load(Relaxed))).filter(|(done, total)| done < total)
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_trust::Digest;

    use super::*;

    /// Has an index that lists one blob, but not that blob.
    struct IndexOnly;

    #[async_trait::async_trait]
    impl Source for IndexOnly {
        async fn manifests(&self, _: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
            Err(Refusal::Missing)
        }

        async fn blob(&self, wanted: GetBlob) -> Result<Vec<u8>, Refusal> {
            if wanted.digest == Digest::default() { Ok(vec![1; 32]) } else { Err(Refusal::Missing) }
        }
    }

    #[tokio::test]
    async fn a_download_that_failed_is_no_longer_shown_as_under_way() {
        let progress = Progress::default();
        assert!(fetch_checkpoint(&IndexOnly, CheckpointId::default(), &progress).await.is_err());
        assert_eq!(progress.get(), None);
    }
}
