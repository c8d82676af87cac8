//! Finding all of a snapshot's history that any disk still has. Old copies have stretches that nothing joins to the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use lanternfold_protocol::catalog::{CheckpointId, History, Manifest, Part, SealedCatalog, SnapshotId};
use lanternfold_protocol::messages::{Catalogs, GetCatalogs, GetManifests};
use lanternfold_protocol::{Members, Refusal, offload};

use crate::gather::history::{self, Peers, Progress, Source};
use crate::gather::loss::patiently;

/// A checkpoint, and the manifests after it, oldest first.
pub struct Stretch {
    pub start: SealedCatalog,
    pub manifests: Vec<Arc<Manifest>>,
    /// If those do not lead to the next stretch, the manifests between, as far as they are known.
    pub gap: Option<Vec<Arc<Manifest>>>,
}

/// The stretches before a checkpoint, newest first.
pub struct Stretches<'a> {
    members: &'a Members,
    /// The start of the last one.
    reached: SnapshotId,
    offers: BTreeMap<CheckpointId, Offer>,
    /// The shares that may have more than was found, and why that is not known.
    unknown: BTreeMap<usize, Refusal>,
}

#[derive(Default)]
struct Offer {
    /// Snapshots of our history that name the checkpoint. The way back from the newest may have a gap.
    ends: BTreeSet<SnapshotId>,
    shares: BTreeSet<usize>,
}

impl<'a> Stretches<'a> {
    /// Asks every server what it has of this `history` from before snapshot `reached`.
    pub async fn before(members: &'a Members, history: &History, reached: SnapshotId) -> Self {
        let mut found = Self { members, reached, offers: BTreeMap::new(), unknown: BTreeMap::new() };
        if reached.number == 0 {
            return found;
        }
        let mut claims = BTreeMap::<SnapshotId, BTreeSet<usize>>::new();
        let calls = Vec::from_iter(members.servers.iter().map(|server| patiently(|| server.call(GetCatalogs))));
        for (share, reply) in join_all(calls).await.into_iter().enumerate() {
            match reply {
                Ok(Catalogs(ids)) => ids.into_iter().for_each(|id| _ = claims.entry(id).or_default().insert(share)),
                Err(refusal) => _ = found.unknown.insert(share, refusal),
            }
        }
        for (id, mut shares) in claims {
            // So a liar keeps us waiting only once.
            shares.retain(|share| !found.unknown.contains_key(share));
            match found.committed(history, id, &shares).await {
                Ok(Some(last)) if last.checkpoint.number < reached.number => {
                    let offer = found.offers.entry(last.checkpoint).or_default();
                    offer.shares.extend(shares);
                    offer.ends.insert(last.id());
                }
                Ok(_) => {}
                Err(refusal) => found.note_failure(shares, refusal),
            }
        }
        found
    }

    pub async fn next(&mut self) -> Option<Stretch> {
        while let Some((checkpoint, offer)) = self.offers.pop_last() {
            match self.fetch(checkpoint, &offer).await {
                Ok(stretch) => {
                    self.reached = stretch.start.id();
                    return Some(stretch);
                }
                Err(refusal) => self.note_failure(offer.shares, refusal),
            }
        }
        None
    }

    /// Each disk has a catalog for its own pieces. So this fails only if those that did not say could hold a stripe among them.
    pub fn require_all(self) -> Result<(), Refusal> {
        let count = self.unknown.len();
        match self.unknown.into_values().next().filter(|_| count >= self.members.roster.scheme.seats) {
            Some(why) => Err(Refusal::Unavailable(format!("{count} servers may hold earlier catalogs, but {why}"))),
            None => Ok(()),
        }
    }

    fn note_failure(&mut self, shares: BTreeSet<usize>, why: Refusal) {
        if why != Refusal::Missing {
            self.unknown.extend(shares.into_iter().map(|share| (share, why.clone())));
        }
    }

    /// That manifest if it is in the history, or else its parent if that is: a disk may be copied while a commit is staged.
    async fn committed(
        &self,
        history: &History,
        mut id: SnapshotId,
        shares: &BTreeSet<usize>,
    ) -> Result<Option<Arc<Manifest>>, Refusal> {
        for _ in 0..2 {
            if shares.is_empty() || id.number == 0 {
                break;
            }
            let wanted = GetManifests { newest: id, above: id.number - 1 };
            let (manifest, mut tiles) = (self.peers(shares).manifests(wanted).await?.swap_remove(0), Vec::new());
            for root in history.tiles_between(id.number, 0) {
                let unproved = |why| Refusal::Unavailable(format!("a tile of the history cannot be read: {why}"));
                tiles.push(Peers::new(&self.members.servers, 0).tile(root).await.map_err(unproved)?);
            }
            if history.holds(id, &tiles) == Some(true) {
                return Ok(Some(manifest));
            }
            id = manifest.parent_id();
        }
        Ok(None)
    }

    async fn fetch(&self, checkpoint: CheckpointId, Offer { ends, shares }: &Offer) -> Result<Stretch, Refusal> {
        let (holders, mut manifests, mut gap) = (self.peers(shares), Vec::new(), None);
        let mut ends = ends.iter().rev().filter(|end| end.number < self.reached.number);
        let mut outcome = log(&Peers::new(&self.members.servers, 0), &mut manifests, self.reached, checkpoint).await;
        while outcome == Err(Refusal::Missing)
            && let Some(&end) = ends.next()
        {
            gap.get_or_insert(Vec::new()).append(&mut manifests);
            outcome = log(&holders, &mut manifests, end, checkpoint).await;
        }
        outcome?;
        manifests.reverse();
        let sections =
            history::fetch_sections(&holders, checkpoint, None, SealedCatalog::SECTIONS, &Progress::default()).await?;
        let start = offload(move || SealedCatalog::parse(&sections)).await?;
        Ok(Stretch { start, manifests, gap })
    }

    fn peers(&self, shares: &BTreeSet<usize>) -> Peers {
        Peers::new(shares.iter().map(|&share| &self.members.servers[share]), 0)
    }
}

/// Fills `chain` with the manifests from `newest` back to a checkpoint, or as far as it gets.
async fn log(
    peers: &Peers,
    chain: &mut Vec<Arc<Manifest>>,
    newest: SnapshotId,
    checkpoint: CheckpointId,
) -> Result<(), Refusal> {
    *chain = peers.manifests(GetManifests { newest, above: checkpoint.number }).await?;
    history::extend(peers, chain, checkpoint.number).await
}
