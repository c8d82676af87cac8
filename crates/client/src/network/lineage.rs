//! Telling whether a snapshot comes after what the device has seen, when the manifests between the two are not at hand.

use std::sync::Arc;

use lanternfold_protocol::catalog::{Fork, Manifest, Sighting};
use parking_lot::Mutex;

use crate::state::StateFolder;

pub struct Lineage {
    /// Of the newest manifest that this process has taken. Another may have stored a later one.
    seen: Mutex<Option<Sighting>>,
    state: Option<Arc<StateFolder>>,
}

impl Lineage {
    pub fn new(state: Option<Arc<StateFolder>>) -> Self {
        Self { seen: Mutex::default(), state }
    }

    /// Fails if the history of `manifest` leaves out the newest snapshot that the device has seen, which then stays the
    /// newest. It may block.
    pub fn follow(&self, manifest: &Manifest) -> Result<(), Fork> {
        let seen = *self.seen.lock();
        seen.map_or(Ok(()), |seen| seen.check(manifest))?;
        self.state.as_ref().map_or(Ok(()), |state| state.follow_terms(manifest))?;
        let mut seen = self.seen.lock();
        *seen = Sighting::of(manifest).max(*seen);
        Ok(())
    }

    /// For when what was seen may be a thief's.
    pub fn forget(&self) {
        *self.seen.lock() = None;
    }
}
