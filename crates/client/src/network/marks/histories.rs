//! A library that went back to snapshot 3, for tests. Snapshots `4` to `6` were lost, and `4b` to `6b` took their place.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use lanternfold_net::gather::history::{self, Source};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Ancestry, Blob, Catalog, Commit, Head, History, Manifest};
use lanternfold_protocol::messages::{GetAncestry, GetBlob, GetManifests};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{PublicKey, Roster, Signed, SigningKey};

/// The default has nothing, as a source that withholds everything.
#[derive(Default)]
pub struct Histories {
    /// By name, each with the history before it.
    pub manifests: HashMap<String, (Arc<Manifest>, History)>,
    blobs: Vec<Blob>,
    pub proofs_asked: AtomicUsize,
}

impl Histories {
    pub fn new(checkpoint_at: u64) -> Self {
        let mut histories = Self::default();
        for names in [["1", "2", "3", "4", "5", "6"], ["1", "2", "3", "4b", "5b", "6b"]] {
            let (mut catalog, mut history, mut checkpoint) =
                (Catalog::empty(Default::default()), History::default(), Default::default());
            for name in names {
                if [0, checkpoint_at].contains(&catalog.snapshot()) {
                    let (id, blobs) = catalog.to_checkpoint().to_blobs();
                    checkpoint = id;
                    histories.blobs.extend(blobs);
                }
                let mut commit = Commit { checkpoint, roster: 1, ..catalog.next_commit() };
                commit.attempt.author = name.ends_with('b').into();
                let manifest = Arc::new(Manifest::new(commit));
                histories.manifests.insert(name.into(), (manifest.clone(), history.clone()));
                catalog.apply(&manifest).unwrap();
                history.apply(&manifest).unwrap();
            }
        }
        histories
    }

    pub fn head(&self, name: &str) -> Head {
        Head::sign(&library(), &self.manifests[name].0, &SigningKey::from_seed([0; 32]))
    }
}

pub fn library() -> PublicKey {
    SigningKey::from_seed([0; 32]).public()
}

/// The first of some library. Marks look only at its version and its epochs.
pub fn roster() -> Roster {
    let known: serde_json::Value =
        serde_json::from_str(include_str!("../../../../../docs/vectors/roots.json")).unwrap();
    let signed: Signed<Roster> = decode(&hex::decode(known["cases"][0]["held"].as_str().unwrap()).unwrap()).unwrap();
    Roster { version: 1, ..signed.open(&known["library"].as_str().unwrap().parse().unwrap()).unwrap() }
}

#[async_trait::async_trait]
impl Source for Histories {
    async fn manifests(&self, wanted: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
        history::page(&wanted, |id| self.manifests.values().map(|it| it.0.clone()).find(|manifest| manifest.id() == id))
    }

    async fn blob(&self, wanted: GetBlob) -> Result<Vec<u8>, Refusal> {
        Ok(self.blobs.iter().find(|blob| blob.digest == wanted.digest).ok_or(Refusal::Missing)?.open()?)
    }

    /// It yields, so that others can act between a look at the marks and what follows from it.
    async fn ancestry(&self, GetAncestry { earlier, later }: GetAncestry) -> Result<Ancestry, Refusal> {
        self.proofs_asked.fetch_add(1, Relaxed);
        tokio::task::yield_now().await;
        let (manifest, history) = self.manifests.values().find(|it| it.0.id() == later).ok_or(Refusal::Missing)?;
        history.prove(earlier, manifest, &[]).ok_or(Refusal::Missing)
    }
}
