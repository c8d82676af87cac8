//! History for readers. They all want the same, so the servers are asked for it about once, and not told by whom.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lanternfold_net::gather::history::{Peers, Source, page};
use lanternfold_protocol::catalog::{Ancestry, Manifest, SnapshotId};
use lanternfold_protocol::messages::{GetAncestry, GetBlob, GetManifests, Outline};
use lanternfold_protocol::timing::{ATTEMPT_LATE, CHORE_PAUSE, LARGE_CALL, QUERY_LIFETIME};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Account, Recent, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Relay;

const MANIFEST_BYTES: usize = 64 << 20;
const FRONT_BYTES: usize = 16 << 20;
const BLOB_BYTES: usize = 256 << 20;

/// Everything in it was checked against the hash that it is kept under, so it is never stale.
pub struct Cache {
    manifests: Mutex<Recent<SnapshotId, Arc<Manifest>>>,
    /// Of a large library. The manifests of an import would soon push them out.
    fronts: Mutex<Recent<SnapshotId, Arc<Manifest>>>,
    /// Each with the number of a checkpoint that has it.
    blobs: Mutex<Recent<Digest, (u64, Bytes)>>,
    /// It holds no history that the snapshot of this number has let go.
    forgotten_up_to: AtomicU64,
}

impl Default for Cache {
    fn default() -> Self {
        Self {
            manifests: Mutex::new(Recent::new(MANIFEST_BYTES)),
            fronts: Mutex::new(Recent::new(FRONT_BYTES)),
            blobs: Mutex::new(Recent::new(BLOB_BYTES)),
            forgotten_up_to: 0.into(),
        }
    }
}

impl Cache {
    pub fn forgotten_up_to(&self) -> u64 {
        self.forgotten_up_to.load(Relaxed)
    }

    pub fn blob(&self, digest: &Digest) -> Option<Bytes> {
        self.blobs.lock().get(digest).map(|(_, compressed)| compressed)
    }

    fn keep(&self, manifest: &Arc<Manifest>) {
        let keep = |cache: &Mutex<Recent<_, _>>, one: Arc<Manifest>| {
            cache.lock().insert(one.id(), one.clone(), 3 * one.bytes().len());
        };
        if manifest.is_whole() {
            keep(&self.manifests, manifest.clone());
        }
        if manifest.is_large() {
            keep(&self.fronts, manifest.for_the_index());
        }
    }

    fn forget_with(&self, newest: &Manifest) {
        let start = newest.log_start();
        self.manifests.lock().retain(|id, _| id.number > start);
        self.fronts.lock().retain(|id, _| id.number > start);
        self.blobs.lock().retain(|_, &(checkpoint, _)| checkpoint >= start);
        self.forgotten_up_to.store(newest.number, Relaxed);
    }
}

impl Relay {
    /// Lets go of the history that the servers do, whether or not anybody reads. After a purge that has the titles.
    pub(crate) async fn forget_with_the_servers(&self) {
        loop {
            sleep(CHORE_PAUSE).await;
            let Some(head) = self.status.lock().head else { continue };
            if let Ok(newest) = self.manifest(&Account::own(), head.id).await {
                self.cache.forget_with(&newest);
            }
        }
    }

    /// As full a page as can be had in time. What is cached may end early, which would cost the reader a round trip.
    pub(crate) async fn manifests(
        &self,
        account: &Arc<Account>,
        wanted: GetManifests,
    ) -> Result<Vec<Arc<Manifest>>, Refusal> {
        self.page(account, wanted, false).await
    }

    /// The same with only [what the index needs](Manifest::for_the_index) of each.
    pub(crate) async fn fronts(
        &self,
        account: &Arc<Account>,
        wanted: GetManifests,
    ) -> Result<Vec<Arc<Manifest>>, Refusal> {
        let is_large = self.cache.fronts.lock().get(&wanted.newest).is_some();
        let is_large = is_large || self.manifest(account, wanted.newest).await?.is_large();
        self.page(account, wanted, is_large).await
    }

    async fn page(
        &self,
        account: &Arc<Account>,
        wanted: GetManifests,
        of_fronts: bool,
    ) -> Result<Vec<Arc<Manifest>>, Refusal> {
        // Giving up leaves the reader time for another relay.
        let (peers, deadline) = (OnceLock::new(), Instant::now() + (QUERY_LIFETIME - ATTEMPT_LATE));
        loop {
            let cached = {
                let (manifests, fronts) = (self.cache.manifests.lock(), self.cache.fronts.lock());
                let front = |id| fronts.get(&id).or_else(|| Some(manifests.get(&id)?.for_the_index()));
                page(&wanted, |id| if of_fronts { front(id) } else { manifests.get(&id) }).unwrap_or_default()
            };
            let newest = cached.last().map_or(wanted.newest, |oldest| oldest.parent_id());
            let bytes: usize = cached.iter().map(|manifest| manifest.bytes().len()).sum();
            // The servers keep nothing from before the start of the log.
            let is_whole = |first: &Arc<Manifest>| newest.number <= wanted.above.max(first.log_start());
            if cached.first().is_some_and(is_whole) || bytes >= GetManifests::PAGE_BYTES {
                return Ok(cached);
            }
            let (peers, rest) =
                (peers.get_or_init(|| self.peers(account, newest.manifest)), GetManifests { newest, ..wanted });
            let rest = if of_fronts { peers.fronts(rest) } else { peers.manifests(rest) };
            match timeout_at(deadline, rest).await.unwrap_or(Err(Refusal::TimedOut)) {
                Ok(rest) => rest.iter().rev().for_each(|manifest| self.cache.keep(manifest)),
                Err(refusal) => return if cached.is_empty() { Err(refusal) } else { Ok(cached) },
            }
        }
    }

    pub(crate) async fn manifest(&self, account: &Arc<Account>, id: SnapshotId) -> Result<Arc<Manifest>, Refusal> {
        Ok(self.manifests(account, GetManifests { newest: id, above: id.number.saturating_sub(1) }).await?.remove(0))
    }

    pub(crate) async fn outline(&self, account: &Arc<Account>, newest: SnapshotId) -> Result<Outline, Refusal> {
        let manifest = self.manifest(account, newest).await?;
        let contents = self
            .blob(account, GetBlob { checkpoint: manifest.checkpoint.number, digest: manifest.checkpoint.contents });
        let contents = timeout(LARGE_CALL, contents).await.ok().and_then(Result::ok);
        Ok(Outline { manifest: manifest.bytes().clone(), contents })
    }

    pub(crate) async fn blob(&self, account: &Arc<Account>, wanted: GetBlob) -> Result<Bytes, Refusal> {
        if let Some(compressed) = self.cache.blob(&wanted.digest) {
            return Ok(compressed);
        }
        let (blob, _) = self.peers(account, wanted.digest).fetch_blob(wanted.clone()).await?;
        self.cache.blobs.lock().insert(
            blob.digest,
            (wanted.checkpoint, blob.compressed.clone()),
            blob.compressed.len() + 128,
        );
        Ok(blob.compressed)
    }

    /// Few readers want the same, so it is not kept.
    pub(crate) async fn ancestry(&self, account: &Arc<Account>, wanted: GetAncestry) -> Result<Ancestry, Refusal> {
        let peers =
            self.peers(account, Digest::of_parts([&wanted.earlier.to_le_bytes()[..], &wanted.later.manifest.0]));
        timeout(ATTEMPT_LATE, peers.ancestry(wanted)).await.unwrap_or(Err(Refusal::TimedOut))
    }

    fn peers(&self, account: &Arc<Account>, wanted: Digest) -> Peers {
        let members = self.membership.members();
        Peers::new(&members.servers, wanted.0[0].into()).on_behalf_of(account, members.roster.scheme)
    }
}
