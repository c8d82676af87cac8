//! Showing a writer that the servers hold its commit. A librarian's own word would be a thief's too.

use std::sync::Arc;

use lanternfold_net::gather::history::{self, Peers, Source};
use lanternfold_net::gather::{ServerRecords, attestations};
use lanternfold_protocol::catalog::{Ancestry, Manifest, SnapshotId};
use lanternfold_protocol::messages::{GetAncestry, GetManifests, Page, Pinned, Proof};
use lanternfold_protocol::timing::{REGISTER_LIMIT, WRITER_PATIENCE_IN_DOUBT};
use lanternfold_protocol::{Account, Members, Recent, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::Librarian;

const MANIFEST_BYTES_KEPT: usize = 16 << 20;

pub struct Proving {
    /// The last round of attestations, and when it began. It is held during a round, so that those who wait share the next.
    round: Arc<tokio::sync::Mutex<Option<(Instant, Pinned)>>>,
    records: Arc<ServerRecords>,
    /// The manifests that writers may still ask for, and when each came.
    manifests: Mutex<Recent<SnapshotId, (Instant, Arc<Manifest>)>>,
}

impl Proving {
    pub fn new() -> Self {
        let manifests = Mutex::new(Recent::new(MANIFEST_BYTES_KEPT));
        Self { round: Default::default(), records: Arc::default(), manifests }
    }

    pub fn note(&self, new: &[Arc<Manifest>]) {
        let mut manifests = self.manifests.lock();
        manifests.retain(|_, (at, _)| at.elapsed() < WRITER_PATIENCE_IN_DOUBT);
        for manifest in new {
            manifests.insert(manifest.id(), (Instant::now(), manifest.clone()), manifest.bytes().len());
        }
    }

    pub fn page(&self, wanted: &GetManifests) -> Result<Page, Refusal> {
        Ok(history::page(wanted, |id| self.find(id))?.iter().map(|manifest| manifest.bytes().clone()).collect())
    }

    fn find(&self, id: SnapshotId) -> Option<Arc<Manifest>> {
        self.manifests.lock().get(&id).map(|(_, manifest)| manifest)
    }

    /// What the servers attest to in a round that begins after this call.
    async fn pin(&self, members: Arc<Members>) -> Result<Pinned, Refusal> {
        let asked = Instant::now();
        let mut round = self.round.clone().lock_owned().await;
        if let Some((_, pinned)) = round.as_ref().filter(|(began, _)| *began > asked) {
            return Ok(pinned.clone());
        }
        let (began, records) = (Instant::now(), self.records.clone());
        // In a task of its own, or a writer could keep every round from ending by taking its calls back.
        let task = tokio::spawn(async move {
            let cells = Vec::from_iter(0..members.cells.len());
            let pinned = timeout(REGISTER_LIMIT, attestations(&members, &cells, &records, Proof::CHALLENGE)).await;
            pinned.unwrap_or(Err(Refusal::TimedOut)).inspect(|pinned| *round = Some((began, pinned.clone())))
        });
        task.await.unwrap_or(Err(Refusal::Broken))
    }
}

impl Librarian {
    /// Passes on the servers' proof, since a writer may reach nobody else.
    pub(crate) async fn ancestry(&self, account: &Arc<Account>, wanted: GetAncestry) -> Result<Ancestry, Refusal> {
        let members = self.membership.members();
        let peers = Peers::new(members.servers(), wanted.earlier as usize).on_behalf_of(account, members.roster.scheme);
        timeout(REGISTER_LIMIT, peers.ancestry(wanted)).await.unwrap_or(Err(Refusal::TimedOut))
    }

    pub(crate) async fn prove(&self, account: &Arc<Account>, snapshot: Option<u64>) -> Result<Proof, Refusal> {
        let (members, proving) = (self.membership.members(), &self.proving);
        let prove = async {
            let pinned = proving.pin(members.clone()).await?;
            let Some(snapshot) = snapshot else { return Ok(Proof { pinned, manifests: Page(Vec::new()) }) };
            let (newest, above) = (pinned.newest().ok_or(Refusal::Behind)?.id, snapshot.saturating_sub(1));
            let peers = Peers::new(members.servers(), snapshot as usize).on_behalf_of(account, members.roster.scheme);
            let mut next = newest;
            while next.number > above {
                match proving.find(next) {
                    Some(manifest) => next = manifest.parent_id(),
                    None => {
                        let page = peers.manifests(GetManifests { newest: next, above }).await?;
                        next = page.last().ok_or(Refusal::Missing)?.parent_id();
                        proving.note(&page);
                    }
                }
            }
            Ok(Proof { pinned, manifests: proving.page(&GetManifests { newest, above })? })
        };
        timeout(REGISTER_LIMIT, prove).await.unwrap_or(Err(Refusal::TimedOut))
    }
}
