//! A night's manifests and checkpoint, as the servers send them. Nights share whatever is the same.

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_net::gather::history::{self, Peers, Progress, Source};
use lanternfold_protocol::catalog::{Blob, Manifest, Part, Section, SnapshotId, Stripe, Summary};
use lanternfold_protocol::messages::{GetBlob, GetManifests};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Refusal, offload};
use lanternfold_scheme::Scheme;
use parking_lot::Mutex;

use crate::Flaw;
use crate::folder::Folder;

pub const CATALOG: &str = "catalog";

/// The backup as a source of history.
pub struct Catalogs {
    folder: Arc<Folder>,
    /// Whom to ask for what it lacks, which it then keeps. With the last snapshot whose manifests it should have.
    servers: Option<(Peers, u64)>,
    /// A source can only say that something is missing. This is the last reason why.
    pub failure: Mutex<Option<anyhow::Error>>,
}

/// What a snapshot is made of.
pub struct Outline {
    pub summary: Summary,
    /// The catalog's files that were read for that.
    pub files: Vec<Digest>,
    /// The further ones, which have the names.
    pub names: Vec<GetBlob>,
}

impl Catalogs {
    pub fn new(folder: &Arc<Folder>, servers: Option<(Peers, u64)>) -> Self {
        Self { folder: folder.clone(), servers, failure: Mutex::default() }
    }

    pub async fn outline_of(&self, id: SnapshotId) -> Result<Outline, Refusal> {
        let (checkpoint, manifests) = history::fetch_log(self, id).await?;
        let contents = history::fetch_contents(self, checkpoint).await?;
        let progress = Progress::default();
        let sections = history::fetch_sections(self, checkpoint, Some(contents.clone()), Summary::SECTIONS, &progress);
        let mut summary = Summary::parse(&sections.await?)?;
        manifests.iter().try_for_each(|manifest| summary.apply(manifest))?;
        let files = manifests.iter().map(|manifest| manifest.id().manifest).chain([checkpoint.contents]);
        let names = [Section::Listing, Section::Slots].into_iter().flat_map(|section| contents.blobs(section));
        Ok(Outline {
            summary,
            files: files.chain(contents.blobs(Section::Summary).iter().copied()).collect(),
            names: names.map(|&digest| GetBlob { checkpoint: checkpoint.number, digest }).collect(),
        })
    }

    fn fail(&self, why: impl Into<anyhow::Error>) -> Refusal {
        *self.failure.lock() = Some(why.into());
        Refusal::Missing
    }

    async fn keep(&self, digest: Digest, bytes: Bytes) -> Result<(), Refusal> {
        let folder = self.folder.clone();
        offload(move || folder.write(&file_of(digest), &bytes)).await.map_err(|error| self.fail(error))
    }
}

#[async_trait::async_trait]
impl Source for Catalogs {
    async fn manifests(&self, wanted: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
        let id = wanted.newest;
        let own = self.folder.read_as(&file_of(id.manifest), |bytes| Manifest::parse_as(id, bytes).ok());
        let (servers, known) = match (own, &self.servers) {
            (Ok(manifest), _) => return Ok(vec![manifest.into()]),
            (Err(flaw), None) => return Err(self.fail(flaw)),
            (Err(_), Some(servers)) => servers,
        };
        let above = if *known < id.number { wanted.above.max(*known) } else { wanted.above };
        let page = servers.manifests(GetManifests { above, ..wanted }).await?;
        for manifest in &page {
            self.keep(manifest.id().manifest, manifest.bytes().clone()).await?;
        }
        Ok(page)
    }

    async fn blob(&self, wanted: GetBlob) -> Result<Vec<u8>, Refusal> {
        let (folder, digest) = (self.folder.clone(), wanted.digest);
        match (offload(move || read_blob(&folder, digest)).await, &self.servers) {
            (Ok(plain), _) => Ok(plain),
            (Err(flaw), None) => Err(self.fail(flaw)),
            (Err(_), Some((servers, _))) => {
                let (blob, plain) = servers.fetch_blob(wanted).await?;
                self.keep(digest, blob.compressed).await.map(|()| plain)
            }
        }
    }
}

impl Outline {
    /// The stripes of documents, by their numbers. The indexer makes those of the text's index anew.
    pub fn stripes(&self, scheme: &Scheme) -> impl Iterator<Item = (u32, &Stripe)> {
        let of_blocks = scheme.for_blocks().map(|blocks| blocks.answer_bytes() as u32);
        let stripes = (0..).zip(self.summary.stripes()).filter_map(|(number, stripe)| Some((number, stripe.as_ref()?)));
        stripes.filter(move |(_, stripe)| Some(stripe.width) != of_blocks)
    }
}

pub fn read_blob(folder: &Folder, digest: Digest) -> Result<Vec<u8>, Flaw> {
    folder.read_as(&file_of(digest), |compressed| Blob { digest, compressed }.open().ok())
}

pub fn file_of(digest: Digest) -> String {
    format!("{CATALOG}/{digest}")
}
