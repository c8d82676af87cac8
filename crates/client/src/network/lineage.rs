//! Telling whether a snapshot comes after what the device has seen, when the manifests between the two are not at hand.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternfold_protocol::catalog::{Fork, Manifest, Sighting, SnapshotId};
use parking_lot::Mutex;

use crate::state::StateFolder;

const TAKEN_KEPT: usize = 1024;

pub struct Lineage {
    /// Of the newest manifest that this process has taken. Another may have stored a later one.
    seen: Mutex<Option<Sighting>>,
    /// The last snapshots that it has written or caught up to. Without a folder, nothing else keeps them.
    taken: Mutex<BTreeSet<SnapshotId>>,
    state: Option<Arc<StateFolder>>,
}

impl Lineage {
    pub fn new(state: Option<Arc<StateFolder>>) -> Self {
        Self { seen: Mutex::default(), taken: Mutex::default(), state }
    }

    /// Fails if the history of `manifest` leaves out the newest snapshot that the device has seen, which then stays the
    /// newest. It may block.
    pub fn follow(&self, manifest: &Manifest) -> Result<(), Fork> {
        let seen = *self.seen.lock();
        seen.map_or(Ok(()), |seen| seen.check(manifest))?;
        self.state.as_ref().map_or(Ok(()), |state| state.follow_terms(manifest))?;
        let mut seen = self.seen.lock();
        *seen = Sighting::of(manifest).max(*seen);
        let mut taken = self.taken.lock();
        taken.insert(manifest.id());
        if taken.len() > TAKEN_KEPT {
            taken.pop_first();
        }
        Ok(())
    }

    /// Fails if `manifests`, oldest first, or the snapshot that they follow, stand in the place of one that was taken.
    pub fn check(&self, manifests: &[Arc<Manifest>]) -> Result<(), Fork> {
        let parent = manifests.first().map(|oldest| oldest.parent_id());
        let mut history = parent.into_iter().chain(manifests.iter().map(|manifest| manifest.id()));
        let taken = self.taken.lock();
        let is_rival = |id: &SnapshotId| {
            let from = SnapshotId { number: id.number, ..SnapshotId::default() };
            taken.range(from..).take_while(|one| one.number == id.number).any(|one| one != id)
        };
        history.find(is_rival).map_or(Ok(()), |rival| Err(Fork(rival.number)))
    }

    /// For when what was seen may be a thief's.
    pub fn forget(&self) {
        *self.seen.lock() = None;
        self.taken.lock().clear();
    }
}
