//! Getting from one snapshot to a later one. Every byte is checked against the later one's hash, so any source will do.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use lanternfold_protocol::catalog::{
    Ancestry, Blob, CheckpointId, Contents, Fork, Manifest, Part, Section, SnapshotId,
};
use lanternfold_protocol::messages::{Catalogs, GetAncestry, GetBlob, GetManifests, Page};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::Malformed;
use lanternfold_protocol::{Refusal, offload};

pub use crate::gather::peers::Peers;

const BLOBS_AT_ONCE: usize = 6;
/// From further behind than this, a checkpoint may be the shorter way, so that is found out before any log is fetched.
const NEAR: u64 = 256;

/// Where history comes from. What it returns is already checked.
#[async_trait::async_trait]
pub trait Source: Sync {
    /// At least one manifest: that of `newest`, and then its ancestors.
    async fn manifests(&self, wanted: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal>;

    /// The same, except that each may be only [what the index needs](Manifest::for_the_index).
    async fn fronts(&self, wanted: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
        self.manifests(wanted).await
    }

    /// A blob's plain bytes.
    async fn blob(&self, wanted: GetBlob) -> Result<Vec<u8>, Refusal>;

    /// A snapshot's manifest, and the contents of its checkpoint if those came in the same round trip.
    async fn outline(&self, newest: SnapshotId) -> Result<(Arc<Manifest>, Option<Contents>), Refusal> {
        Ok((self.manifests(GetManifests { newest, above: newest.number - 1 }).await?.swap_remove(0), None))
    }

    /// A proof that leads to the later snapshot.
    async fn ancestry(&self, _: GetAncestry) -> Result<Ancestry, Refusal> {
        Err(Refusal::Missing)
    }
}

/// The way to a snapshot: from a checkpoint, or without one from the snapshot that the caller has.
pub struct Update<P> {
    /// The state to start from, if the manifests do not continue the snapshot that the caller has.
    pub checkpoint: Option<P>,
    /// The bytes that `checkpoint` was read from.
    pub sections: Vec<Bytes>,
    /// Oldest first.
    pub manifests: Vec<Arc<Manifest>>,
}

/// How far the download of a checkpoint has come, in blobs.
#[derive(Debug, Default)]
pub struct Progress {
    done: AtomicU64,
    total: AtomicU64,
}

/// Fetches what leads from `have` to the later snapshot `target`. For a newcomer that takes two round trips: one for
/// the outline, and one for the checkpoint's blobs and the manifests since, side by side.
pub async fn fetch<P: Part>(
    source: &dyn Source,
    have: Option<SnapshotId>,
    target: SnapshotId,
    progress: &Progress,
) -> Result<Update<P>, Refusal> {
    let known = have.map(|have| have.number);
    let (mut manifests, contents) = match known.filter(|&known| target.number <= known + NEAR) {
        Some(above) => (source.manifests(GetManifests { newest: target, above }).await?, None),
        None => source.outline(target).await.map(|(manifest, contents)| (vec![manifest], contents))?,
    };
    let (checkpoint_id, log_start) = P::start(&manifests[0]);
    let contents = contents.filter(|_| checkpoint_id == manifests[0].checkpoint);
    let (mut checkpoint, mut sections) = (None, Vec::new());
    if let Some(known) = known.filter(|&known| known >= checkpoint_id.number) {
        extend(source, &mut manifests, known).await?;
    } else {
        let known = known.filter(|&known| known >= log_start);
        // Servers that themselves began from the checkpoint lack what came before it.
        if !matches!(known, Some(known) if extend(source, &mut manifests, known).await.is_ok()) {
            manifests.retain(|manifest| manifest.number > checkpoint_id.number);
            let log = extend(source, &mut manifests, checkpoint_id.number);
            let blobs = fetch_sections(source, checkpoint_id, contents, P::SECTIONS, progress);
            let fetched = futures::try_join!(log, blobs)?.1;
            (checkpoint, sections) = offload(move || P::parse(&fetched).map(|part| (Some(part), fetched))).await?;
        }
    }
    manifests.reverse();
    let start = manifests[0].parent_id();
    if Some(start) != checkpoint.as_ref().map(P::id).or(have) {
        return Err(Fork(start.number).into());
    }
    Ok(Update { checkpoint, sections, manifests })
}

/// A part of the catalog at `target`.
pub async fn fetch_whole<P: Part>(source: &dyn Source, target: SnapshotId) -> Result<P, Refusal> {
    let Update { checkpoint, manifests, .. } = fetch::<P>(source, None, target, &Progress::default()).await?;
    offload(move || {
        let mut part = checkpoint.expect("who has nothing gets a checkpoint");
        manifests.iter().try_for_each(|manifest| part.apply(manifest))?;
        Ok(part)
    })
    .await
}

/// The blobs with these hashes, in order.
pub fn fetch_blobs(
    source: &dyn Source,
    checkpoint: u64,
    digests: Vec<Digest>,
) -> impl Stream<Item = Result<Vec<u8>, Refusal>> + Send + Unpin {
    futures::stream::iter(digests)
        .map(move |digest| source.blob(GetBlob { checkpoint, digest }))
        .buffered(BLOBS_AT_ONCE)
}

/// The contents of a checkpoint.
pub async fn fetch_contents(source: &dyn Source, id: CheckpointId) -> Result<Contents, Refusal> {
    Ok(Contents::parse(&source.blob(GetBlob { checkpoint: id.number, digest: id.contents }).await?)?)
}

/// The checkpoint that `target` names, and the manifests since, oldest first.
pub async fn fetch_log(source: &dyn Source, target: SnapshotId) -> Result<(CheckpointId, Vec<Arc<Manifest>>), Refusal> {
    let mut log = source.manifests(GetManifests { newest: target, above: target.number.saturating_sub(1) }).await?;
    let checkpoint = log[0].checkpoint;
    extend(source, &mut log, checkpoint.number).await?;
    log.reverse();
    Ok((checkpoint, log))
}

/// The manifests that lead from `have` to `target`, oldest first, unless a checkpoint lies between, or they lead from another.
pub async fn fetch_log_since(
    source: &dyn Source,
    have: SnapshotId,
    target: SnapshotId,
) -> Result<Option<Vec<Arc<Manifest>>>, Refusal> {
    if have.number >= target.number {
        return Ok((have == target).then(Vec::new));
    }
    let mut log = source.manifests(GetManifests { newest: target, above: have.number }).await?;
    if have.number < log[0].checkpoint.number {
        return Ok(None);
    }
    extend(source, &mut log, have.number).await?;
    log.reverse();
    Ok((log[0].parent_id() == have).then_some(log))
}

/// The plain bytes of some sections of a checkpoint, whose contents the caller may have already.
pub async fn fetch_sections(
    source: &dyn Source,
    id: CheckpointId,
    contents: Option<Contents>,
    sections: &[Section],
    progress: &Progress,
) -> Result<Vec<Bytes>, Refusal> {
    let contents = match contents {
        Some(contents) => contents,
        None => fetch_contents(source, id).await?,
    };
    let digests: Vec<_> = sections.iter().flat_map(|&section| contents.blobs(section)).copied().collect();
    let _under_way = progress.begin(digests.len());
    let (mut blobs, mut fetched) = (fetch_blobs(source, id.number, digests), Vec::new());
    for count in sections.iter().map(|&section| contents.blobs(section).len()) {
        let mut bytes = Vec::with_capacity(count.min(256) * Blob::MAX_BYTES);
        for _ in 0..count {
            bytes.extend_from_slice(&blobs.next().await.expect("each blob was asked for")?);
            progress.done.fetch_add(1, Relaxed);
        }
        fetched.push(bytes.into());
    }
    Ok(fetched)
}

/// The snapshot with this `number` in the history of `newest`, or `newest` itself if that is no later.
pub async fn ancestor(source: &dyn Source, mut newest: SnapshotId, number: u64) -> Result<SnapshotId, Refusal> {
    while newest.number > number {
        let page = source.manifests(GetManifests { newest, above: number }).await?;
        newest = page.last().ok_or(Refusal::Missing)?.parent_id();
    }
    Ok(newest)
}

/// Lengthens a chain, newest first, until it ends just above `above`.
pub(super) async fn extend(source: &dyn Source, chain: &mut Vec<Arc<Manifest>>, above: u64) -> Result<(), Refusal> {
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

/// What a disk with these manifests replies to `GetCatalogs`.
pub fn catalogs(manifests: &[Arc<Manifest>], has_checkpoint: impl Fn(CheckpointId) -> bool) -> Catalogs {
    let continued = BTreeSet::from_iter(manifests.iter().map(|one| (one.parent_id(), one.checkpoint.number)));
    let last = manifests.iter().filter(|one| !continued.contains(&(one.id(), one.checkpoint.number)));
    let ids = BTreeSet::from_iter(last.filter(|one| has_checkpoint(one.checkpoint)).map(|one| one.id()));
    Catalogs(ids.into_iter().take(Catalogs::MOST).collect())
}

/// The manifests of a page that a stranger sent, if it answers `wanted`.
pub fn check_page(wanted: &GetManifests, page: Page) -> Result<Vec<Arc<Manifest>>, Refusal> {
    check_chain(wanted, page, Manifest::parse_as)
}

/// The same for a page of [fronts](Source::fronts).
pub fn check_fronts(wanted: &GetManifests, page: Page) -> Result<Vec<Arc<Manifest>>, Refusal> {
    check_chain(wanted, page, |id, bytes| Manifest::parse_for_the_index(Some(id), bytes))
}

fn check_chain(
    wanted: &GetManifests,
    Page(page): Page,
    parse: fn(SnapshotId, Bytes) -> Result<Manifest, Malformed>,
) -> Result<Vec<Arc<Manifest>>, Refusal> {
    let mut next = wanted.newest;
    let link = |bytes| {
        let manifest = parse(next, bytes).ok().filter(|manifest| manifest.number > wanted.above);
        let manifest = manifest.ok_or(Refusal::Malformed)?;
        next = manifest.parent_id();
        Ok(Arc::new(manifest))
    };
    page.into_iter().map(link).collect()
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
    use super::*;

    /// Has contents that list one blob, but not that blob.
    struct ContentsOnly;

    #[async_trait::async_trait]
    impl Source for ContentsOnly {
        async fn manifests(&self, _: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
            Err(Refusal::Missing)
        }

        async fn blob(&self, wanted: GetBlob) -> Result<Vec<u8>, Refusal> {
            if wanted.digest == Digest::default() {
                Ok([&[1][..], &[1; 32], &[0; Section::ALL.len()]].concat())
            } else {
                Err(Refusal::Missing)
            }
        }
    }

    #[tokio::test]
    async fn a_download_that_failed_is_no_longer_shown_as_under_way() {
        let progress = Progress::default();
        let download = fetch_sections(&ContentsOnly, CheckpointId::default(), None, &Section::ALL, &progress);
        assert_eq!(download.await, Err(Refusal::Missing));
        assert_eq!(progress.get(), None);
    }
}
