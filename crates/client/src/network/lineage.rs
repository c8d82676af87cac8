//! Telling whether one snapshot descends from another. Where the manifests between them have passed by, their hashes
//! tell, and nothing is sent. So a reader asks for a proof only after a gap.

use std::sync::Arc;

use lanternfold_net::gather::history::Source;
use lanternfold_protocol::catalog::{Manifest, SnapshotId};
use lanternfold_protocol::messages::GetAncestry;
use lanternfold_protocol::{Recent, Refusal};
use parking_lot::Mutex;

const PARENTS_KEPT: usize = 4096;
const VERDICTS_KEPT: usize = 1024;

/// Facts about hashes, which no fork can make untrue.
pub struct Lineage {
    parents: Mutex<Recent<SnapshotId, SnapshotId>>,
    /// Whether the second descends from the first.
    verdicts: Mutex<Recent<(SnapshotId, SnapshotId), bool>>,
}

impl Default for Lineage {
    fn default() -> Self {
        Self { parents: Recent::new(PARENTS_KEPT).into(), verdicts: Recent::new(VERDICTS_KEPT).into() }
    }
}

impl Lineage {
    /// Give the oldest first, since those are forgotten first.
    pub fn learn<'a>(&self, manifests: impl IntoIterator<Item = &'a Arc<Manifest>>) {
        let mut parents = self.parents.lock();
        manifests.into_iter().for_each(|manifest| parents.insert(manifest.id(), manifest.parent_id(), 1));
    }

    /// Whether the two lie in one history. It fails if `source` proves neither that they do nor that they do not.
    pub async fn are_related(&self, one: SnapshotId, other: SnapshotId, source: &dyn Source) -> Result<bool, Refusal> {
        let (earlier, later) = (one.min(other), one.max(other));
        let verdict = match self.known(earlier, later) {
            Some(verdict) => verdict,
            None => source.ancestry(GetAncestry { earlier: earlier.number, later }).await?.is_of(earlier),
        };
        if earlier.number + 1 < later.number {
            self.verdicts.lock().insert((earlier, later), verdict, 1);
        }
        Ok(verdict)
    }

    /// Whether `later` is `earlier` or descends from it, if that can be told without asking.
    pub fn known(&self, earlier: SnapshotId, mut later: SnapshotId) -> Option<bool> {
        let (parents, verdicts) = (self.parents.lock(), self.verdicts.lock());
        while later.number > earlier.number {
            if let Some(verdict) = verdicts.get(&(earlier, later)) {
                return Some(verdict);
            }
            later = parents.get(&later)?;
        }
        Some(later == earlier)
    }
}
