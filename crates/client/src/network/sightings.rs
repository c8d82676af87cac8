//! In which history this process met each snapshot's number.
//!
//! Programs name what they have seen by its number, and after a declared loss the library uses numbers again. A number
//! that was met in two histories counts as the earlier one's, so a write that rests on it is refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternfold_protocol::catalog::SnapshotId;
use lanternfold_protocol::trust::{Digest, Epoch};
use parking_lot::Mutex;

/// As many writes as a librarian looks back over.
const MOST_KEPT: usize = 1 << 15;

/// Those of the roster that a snapshot was met under.
type Epochs = Arc<[Epoch]>;

#[derive(Default)]
pub struct Sightings(Mutex<Met>);

#[derive(Default)]
struct Met {
    /// With the manifest's hash, unless only a receipt named it.
    by_number: BTreeMap<u64, (Option<Digest>, Epochs)>,
    last: Option<Epochs>,
}

impl Sightings {
    pub fn note(&self, id: SnapshotId, epochs: &[Epoch]) {
        let met = &mut *self.0.lock();
        met.last = met.last.take().filter(|last| **last == *epochs).or_else(|| Some(epochs.into()));
        met.insert(id.number, Some(id.manifest));
    }

    /// For an ancestor of the snapshot that was noted last.
    pub fn note_number(&self, number: u64) {
        self.0.lock().insert(number, None);
    }

    pub fn of(&self, number: u64) -> Option<Epochs> {
        self.0.lock().by_number.get(&number).map(|(_, epochs)| epochs.clone())
    }

    pub fn last(&self) -> Option<Epochs> {
        self.0.lock().last.clone()
    }
}

impl Met {
    fn insert(&mut self, number: u64, manifest: Option<Digest>) {
        let Some(epochs) = self.last.clone() else { return };
        // The very same snapshot may lie in both histories.
        if self.by_number.get(&number).is_none_or(|(earlier, _)| manifest.is_some() && *earlier == manifest) {
            if self.by_number.len() == MOST_KEPT {
                self.by_number.pop_first();
            }
            self.by_number.insert(number, (manifest, epochs));
        }
    }
}
