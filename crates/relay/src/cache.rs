//! History for readers. They all want the same, so the servers are asked for it about once, and not told by whom.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanternfold_catalog::{Manifest, SnapshotId};
use lanternfold_gather::history::{Peers, Source, page};
use lanternfold_protocol::messages::{GetBlob, GetManifests};
use lanternfold_protocol::{Recent, Refusal};
use lanternfold_trust::Digest;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::Relay;

const MANIFEST_BYTES: usize = 64 << 20;
const BLOB_BYTES: usize = 256 << 20;
/// Short, so that the reader still has time for another relay.
const MANIFEST_LIMIT: Duration = Duration::from_millis(2500);

/// Everything in it was checked against the hash that it is kept under, so it is never stale.
pub struct Cache {
    manifests: Mutex<Recent<SnapshotId, Arc<Manifest>>>,
    blobs: Mutex<Recent<Digest, Bytes>>,
}

impl Default for Cache {
    fn default() -> Self {
        Self { manifests: Mutex::new(Recent::new(MANIFEST_BYTES)), blobs: Mutex::new(Recent::new(BLOB_BYTES)) }
    }
}

impl Relay {
    pub(crate) async fn manifests(&self, wanted: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
        let cached = {
            let manifests = self.cache.manifests.lock();
            page(&wanted, |id| manifests.get(&id))
        };
        if cached.is_ok() {
            return cached;
        }
        let peers = self.peers(wanted.newest.manifest);
        let page = timeout(MANIFEST_LIMIT, peers.manifests(wanted)).await.unwrap_or(Err(Refusal::Behind))?;
        let mut manifests = self.cache.manifests.lock();
        for manifest in page.iter().rev() {
            manifests.insert(manifest.id(), manifest.clone(), 3 * manifest.bytes().len());
        }
        Ok(page)
    }

    pub(crate) async fn blob(&self, wanted: GetBlob) -> Result<Bytes, Refusal> {
        if let Some(compressed) = self.cache.blobs.lock().get(&wanted.digest) {
            return Ok(compressed);
        }
        let (blob, _) = self.peers(wanted.digest).fetch_blob(wanted).await?;
        self.cache.blobs.lock().insert(blob.digest, blob.compressed.clone(), blob.compressed.len() + 128);
        Ok(blob.compressed)
    }

    fn peers(&self, wanted: Digest) -> Peers {
        let fleet = self.membership.fleet();
        Peers::new(self.all_cells(&fleet).into_iter().flat_map(|cell| &fleet.cells[cell]), wanted.0[0].into())
    }
}
