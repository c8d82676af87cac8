//! History that the newest snapshot has let go. A piece is of no use without a catalog that says what is in it, so manifests
//! and checkpoints stay for as long as [leftovers](crate::leftovers) of their time wait for evidence.
//!
//! That is a few seconds, unless the disk is an old copy and too few others have what came after it.

use std::sync::Arc;

use lanternfold_protocol::catalog::{Manifest, SnapshotId};
use lanternfold_protocol::trust::Digest;

use super::Inventory;
use crate::store::File;

impl Inventory {
    /// For a caller who knows its hash. Unlike [`Self::manifest`], this says nothing of whose history it is in.
    pub fn any_manifest(&self, id: SnapshotId) -> Option<Arc<Manifest>> {
        self.manifests.get(&id).or(self.bygone.get(&id)).cloned()
    }

    pub fn all_manifests(&self) -> Vec<Arc<Manifest>> {
        self.bygone.values().chain(self.manifests.values()).cloned().collect()
    }

    /// Takes some of the manifests up to this number out of the log.
    pub(super) fn retire_manifests(&mut self, number: u64, is_over: impl Fn(&SnapshotId) -> bool) {
        self.bygone.extend(self.manifests.extract_if(..=last_of(number), |id, _| is_over(id)));
    }

    pub(super) fn sweep_bygone(&mut self, applied: u64) {
        let oldest = self.leftovers.released_up_to(|file| self.needs(file));
        let committed = self.manifests.range(..=last_of(applied)).chain(&self.bygone);
        let checkpoints = committed.map(|(_, manifest)| manifest.checkpoint.number);
        self.history_needed_from = checkpoints.filter(|&number| number <= oldest).max().unwrap_or(0);
        let needless = self.bygone.extract_if(..=last_of(self.history_needed_from), |_, _| true);
        self.unwanted.extend(needless.map(|(id, _)| File::Manifest(id)));
    }

    /// No history is on disk that this snapshot has let go.
    pub(super) fn history_erased_up_to(&self) -> u64 {
        let Some(newest) = self.applied().and_then(|id| self.manifest(id)) else { return 0 };
        let mut history = std::iter::successors(Some(newest), |one| self.any_manifest(one.parent_id()));
        history.find(|one| one.log_start() <= self.history_removed_up_to).map_or(0, |one| one.number)
    }
}

fn last_of(number: u64) -> SnapshotId {
    SnapshotId { number, manifest: Digest([u8::MAX; 32]) }
}
