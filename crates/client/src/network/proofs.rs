//! The proofs of receipts that a writer has lately asked for.

use std::sync::Arc;

use lanternfold_protocol::catalog::{Head, Manifest};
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
pub struct Proofs(Mutex<Recent<Claim, Proven>>);

impl Default for Proofs {
    fn default() -> Self {
        Self(Mutex::new(Recent::new(PROOFS_KEPT)))
    }
}

impl Proofs {
    pub fn of(&self, claim: Claim) -> Proven {
        let mut proofs = self.0.lock();
        let proven = proofs.get(&claim).unwrap_or_default();
        proofs.insert(claim, proven.clone(), 1);
        proven
    }

    /// So that the next try asks anew.
    pub fn forget(&self, proven: &Proven) {
        self.0.lock().retain(|_, other| !Arc::ptr_eq(other, proven));
    }
}
