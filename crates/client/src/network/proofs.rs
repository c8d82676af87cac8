//! The proofs of receipts that a writer has lately asked for.

use std::sync::Arc;

use lanternfold_protocol::catalog::{Head, Manifest, SealedListing, SnapshotId};
use lanternfold_protocol::keyring::{CollectionId, Keyring};
use lanternfold_protocol::trust::PublicKey;
use lanternfold_protocol::{Recent, Refusal};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

const PROOFS_KEPT: usize = 16;

/// A librarian, a snapshot that it says the servers hold, and whether they must have settled it.
pub type Claim = (PublicKey, u64, bool);
/// That snapshot's manifest, and the head that leads to it.
pub type Proven = Arc<OnceCell<Result<(Arc<Manifest>, Head), Refusal>>>;

/// The latest proofs and those under way, so that the writes of one commit share one.
pub struct Proofs {
    by_claim: Mutex<Recent<Claim, Proven>>,
    /// The manifests that have borne out receipts, by their numbers.
    confirmed: Mutex<Recent<u64, Arc<Manifest>>>,
    /// So that each is opened once, and not for each of its writes.
    last_serials: Mutex<Recent<(SnapshotId, CollectionId), u64>>,
}

impl Default for Proofs {
    fn default() -> Self {
        Self {
            by_claim: Mutex::new(Recent::new(PROOFS_KEPT)),
            confirmed: Mutex::new(Recent::new(PROOFS_KEPT)),
            last_serials: Mutex::new(Recent::new(PROOFS_KEPT)),
        }
    }
}

impl Proofs {
    pub fn of(&self, claim: Claim) -> Proven {
        let mut proofs = self.by_claim.lock();
        let proven = proofs.get(&claim).unwrap_or_default();
        proofs.insert(claim, proven.clone(), 1);
        proven
    }

    /// So that the next try asks anew.
    pub fn forget(&self, proven: &Proven) {
        self.by_claim.lock().retain(|_, other| !Arc::ptr_eq(other, proven));
    }

    pub fn note_confirmed(&self, manifest: Arc<Manifest>) {
        self.confirmed.lock().insert(manifest.number, manifest, 1);
    }

    /// Whether a write's commit stores anything under the name of this short hash. Its receipt must just have been confirmed.
    pub fn stores(&self, snapshot: u64, key: u64) -> Option<bool> {
        Some(self.confirmed.lock().get(&snapshot)?.moves.iter().any(|it| it.key == key && it.to.is_some()))
    }

    /// See [`Stored::last_serial`](crate::Stored::last_serial). The write's receipt must just have been confirmed.
    pub fn last_serial(&self, snapshot: u64, keyring: &Keyring, collection: CollectionId) -> u64 {
        let Some(manifest) = self.confirmed.lock().get(&snapshot) else { return 0 };
        let (key, mut known) = ((manifest.id(), collection), self.last_serials.lock());
        let serial = known.get(&key).unwrap_or_else(|| SealedListing::of(&manifest).last_serial(keyring, collection));
        known.insert(key, serial, 1);
        serial
    }
}
