//! Bounds the sets of one axis that a device sends at once.

use std::sync::Arc;

use lanternfold_protocol::Account;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The kibibytes of such sets that a device has under way. A relay would refuse more, so further sets wait here.
pub struct Room {
    free: Arc<Semaphore>,
    kibibytes: usize,
}

impl Room {
    /// Half of what a relay allows a credential of this rate. The rest is for other calls, and for sets that were given up.
    pub fn new(rate: u32) -> Self {
        let kibibytes = Account::mebibytes_at(rate as usize) * 1024 / 2;
        Self { free: Arc::new(Semaphore::new(kibibytes)), kibibytes }
    }

    pub async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let kibibytes = bytes.div_ceil(1024).min(self.kibibytes);
        self.free.clone().acquire_many_owned(kibibytes as u32).await.expect("it is never closed")
    }
}
