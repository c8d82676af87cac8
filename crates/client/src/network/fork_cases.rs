//! Holds this reader to `docs/vectors/forks.json`, as the TypeScript reader is held.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_net::gather::history::{self, Source};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Blob, Catalog, Commit, Head, Index, Listing, Manifest, Part, ReadersPart};
use lanternfold_protocol::messages::{GetBlob, GetManifests};
use lanternfold_protocol::trust::SigningKey;
use serde::Deserialize;

use super::lineage::Lineage;
use super::mirror::Mirror;
use super::newest::NewestHead;
use crate::Error;
use crate::state::StateFolder;

#[derive(Deserialize)]
struct Case {
    name: String,
    checkpoint: u64,
    #[serde(default)]
    terms: bool,
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    process: u32,
    part: String,
    pin: String,
    #[serde(default)]
    withheld: bool,
    #[serde(default)]
    head_lost: bool,
    outcome: String,
}

/// Both histories, with each manifest under its snapshot's name in the cases.
#[derive(Default)]
struct Histories {
    manifests: HashMap<String, Arc<Manifest>>,
    blobs: Vec<Blob>,
}

impl Histories {
    fn new(checkpoint_at: u64, has_terms: bool) -> Self {
        let mut histories = Self::default();
        for names in [["1", "2", "3", "4", "5", "6"], ["1", "2", "3", "4b", "5b", "6b"]] {
            let (mut catalog, mut checkpoint) = (Catalog::default(), Default::default());
            let mut last = Commit::default();
            for name in names {
                if [0, checkpoint_at].contains(&catalog.snapshot()) {
                    let (id, blobs) = catalog.to_checkpoint().to_blobs();
                    checkpoint = id;
                    histories.blobs.extend(blobs);
                }
                let (number, parent) = (catalog.snapshot() + 1, catalog.id().manifest);
                let mut commit = Commit { number, parent, checkpoint, ..Commit::default() };
                commit.attempt.author = name.ends_with('b').into();
                if has_terms {
                    commit.terms = last.terms_of_next(if name == "6" { 2 } else { commit.attempt.author });
                }
                last = commit.clone();
                let manifest = Manifest::new(commit);
                catalog.apply(&manifest).unwrap();
                histories.manifests.insert(name.into(), Arc::new(manifest));
            }
        }
        histories
    }
}

#[async_trait::async_trait]
impl Source for Histories {
    async fn manifests(&self, wanted: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
        history::page(&wanted, |id| self.manifests.values().find(|manifest| manifest.id() == id).cloned())
    }

    async fn blob(&self, wanted: GetBlob) -> Result<Vec<u8>, Refusal> {
        Ok(self.blobs.iter().find(|blob| blob.digest == wanted.digest).ok_or(Refusal::Missing)?.open()?)
    }
}

struct Process {
    newest: NewestHead,
    index: Mirror<Index>,
    listing: Mirror<Listing>,
}

impl Process {
    fn new(state: StateFolder) -> Self {
        let state = Some(Arc::new(state));
        let lineage = Arc::new(Lineage::new(state.clone()));
        let (index, listing) = (Mirror::new(state.clone(), lineage.clone()), Mirror::new(state.clone(), lineage));
        Self { newest: NewestHead::new(state), index, listing }
    }

    async fn follow(&self, mirror: &Mirror<impl ReadersPart>, pinned: Head, source: &Histories) -> String {
        let head = match self.newest.raise(pinned).await {
            Err(Error::Verification(_)) => return "fork".into(),
            raised => raised.unwrap(),
        };
        match mirror.advance(source, head.id, tokio::time::sleep(Duration::from_secs(60))).await {
            Ok(()) => source.manifests.iter().find(|(_, one)| Some(one.id()) == mirror.id()).unwrap().0.clone(),
            Err(Refusal::Fork(_)) => "fork".into(),
            Err(_) => "refused".into(),
        }
    }
}

#[tokio::test]
async fn the_reader_refuses_the_forks_that_every_reader_must() {
    let cases: Vec<Case> = serde_json::from_str(include_str!("../../../../docs/vectors/forks.json")).unwrap();
    let (key, nothing) = (SigningKey::generate(), Histories::default());
    let mut failures = Vec::new();
    for case in cases {
        let (folder, histories) = (tempfile::tempdir().unwrap(), Histories::new(case.checkpoint, case.terms));
        let mut processes = HashMap::new();
        for (at, step) in case.steps.iter().enumerate() {
            if step.head_lost {
                std::fs::remove_file(folder.path().join(format!("{:.16}/head", key.public()))).unwrap();
            }
            let start = || Process::new(StateFolder::open(folder.path(), &key.public()).unwrap());
            let process = processes.entry(step.process).or_insert_with(start);
            let pinned = Head::sign(&key.public(), &histories.manifests[&step.pin], &key);
            let source = if step.withheld { &nothing } else { &histories };
            let outcome = match step.part.as_str() {
                "index" => process.follow(&process.index, pinned, source).await,
                _ => process.follow(&process.listing, pinned, source).await,
            };
            if outcome != step.outcome {
                failures.push(format!("{}: step {at} gave {outcome}", case.name));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}
