//! Showing a writer that the servers hold its commit. A librarian's own word would be a thief's too.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use lanternfold_net::gather::history::{self, Peers, Source};
use lanternfold_net::gather::{ServerRecords, attestations, certify, pledges};
use lanternfold_protocol::catalog::{Ancestry, Certificate, Manifest, SnapshotId};
use lanternfold_protocol::messages::{GetAncestry, GetManifests, GetPledge, GetProof, Page, Pinned, Proof};
use lanternfold_protocol::timing::{REGISTER_LIMIT, WRITER_PATIENCE_IN_DOUBT};
use lanternfold_protocol::trust::Signature;
use lanternfold_protocol::{Account, Members, Recent, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::Librarian;
use crate::rounds::Rounds;

const MANIFEST_BYTES_KEPT: usize = 16 << 20;
const PLEDGE_ROUNDS_KEPT: usize = 64;

type Pledges = Shared<BoxFuture<'static, Result<Vec<(usize, Signature)>, Refusal>>>;

pub struct Proving {
    pins: Rounds<(Pinned, Certificate)>,
    /// By the version of the roster, the head, the receipt's snapshot and whether that is settled.
    pledges: Mutex<Recent<(u64, SnapshotId, u64, bool), Pledges>>,
    records: Arc<ServerRecords>,
    /// The manifests that writers may still ask for, and when each came.
    manifests: Mutex<Recent<SnapshotId, (Instant, Arc<Manifest>)>>,
}

impl Proving {
    pub fn new() -> Self {
        let manifests = Mutex::new(Recent::new(MANIFEST_BYTES_KEPT));
        Self {
            pins: Rounds::default(),
            pledges: Mutex::new(Recent::new(PLEDGE_ROUNDS_KEPT)),
            records: Arc::default(),
            manifests,
        }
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

    /// What the servers attest to in a round that begins after this call, and their votes for its newest head.
    async fn pin(&self, members: Arc<Members>) -> Result<(Pinned, Certificate), Refusal> {
        let records = self.records.clone();
        let round = async move {
            let pinned = attestations(&members, &records, Proof::CHALLENGE).await?;
            let certificate = certify(&members, pinned.newest().ok_or(Refusal::Behind)?).await?;
            Ok((pinned, certificate))
        };
        self.pins.fresh(round).await
    }

    /// The writers of one commit share one round.
    fn pledges(&self, members: Arc<Members>, wanted: GetPledge) -> Pledges {
        let (key, mut rounds) =
            ((members.roster.version, wanted.head.id, wanted.since, wanted.is_settled), self.pledges.lock());
        rounds.get(&key).filter(|round| !matches!(round.peek(), Some(Err(_)))).unwrap_or_else(|| {
            let round = async move { pledges(&members, wanted).await }.boxed().shared();
            tokio::spawn(round.clone());
            rounds.insert(key, round.clone(), 1);
            round
        })
    }
}

impl Librarian {
    /// Passes on the servers' proof, since a writer may reach nobody else.
    pub(crate) async fn ancestry(&self, account: &Arc<Account>, wanted: GetAncestry) -> Result<Ancestry, Refusal> {
        let members = self.membership.members();
        let peers = Peers::new(&members.servers, wanted.earlier as usize).on_behalf_of(account, members.roster.scheme);
        timeout(REGISTER_LIMIT, peers.ancestry(wanted)).await.unwrap_or(Err(Refusal::TimedOut))
    }

    pub(crate) async fn prove(self: &Arc<Self>, account: &Arc<Account>, wanted: GetProof) -> Result<Proof, Refusal> {
        let GetProof { snapshot, is_settled, with_manifests } = wanted;
        let (members, proving) = (self.membership.members(), &self.proving);
        let prove = async {
            let (pinned, certificate) = proving.pin(members.clone()).await?;
            let head = pinned.newest().filter(|head| head.number() >= snapshot).ok_or(Refusal::Behind)?;
            let mut proof = Proof { pinned, certificate, manifests: Page(Vec::new()), pledges: Vec::new() };
            if members.roster.checks_commits() {
                // A pledge settles the snapshot on its server, which no writer may bring about early.
                if is_settled {
                    self.settle(snapshot).await?;
                }
                proof.pledges =
                    proving.pledges(members.clone(), GetPledge { head, since: snapshot, is_settled }).await?;
            }
            if !with_manifests {
                return Ok(proof);
            }
            let (newest, above) = (head.id, snapshot.saturating_sub(1));
            let peers = Peers::new(&members.servers, snapshot as usize).on_behalf_of(account, members.roster.scheme);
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
            Ok(Proof { manifests: proving.page(&GetManifests { newest, above })?, ..proof })
        };
        timeout(REGISTER_LIMIT, prove).await.unwrap_or(Err(Refusal::TimedOut))
    }
}
