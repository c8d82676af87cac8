//! The newest head that one reader has seen, which never goes down unless the tenant revokes its signer.

use std::sync::Arc;

use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::{Members, Refusal, offload};
use parking_lot::Mutex;

use crate::Error;
use crate::state::StateFolder;

pub struct NewestHead {
    in_memory: Mutex<Option<Head>>,
    state: Option<Arc<StateFolder>>,
}

impl NewestHead {
    pub fn new(state: Option<Arc<StateFolder>>) -> Self {
        Self { in_memory: Mutex::default(), state }
    }

    /// Lets go of a head that a revoked librarian signed.
    pub async fn drop_if_void(&self, members: Arc<Members>) -> Result<(), Error> {
        self.in_memory.lock().take_if(|newest| newest.is_void(&members.roster));
        let Some(state) = self.state.clone() else { return Ok(()) };
        offload(move || state.drop_void_head(&members.roster)).await
    }

    /// The newest that this process has seen. Another may have stored a later one.
    pub fn seen(&self) -> Option<Head> {
        *self.in_memory.lock()
    }

    /// The later of `pinned` and the newest head seen before, which it stores before anything is done with it.
    pub async fn raise(&self, pinned: Head) -> Result<Head, Error> {
        let stored = match self.state.clone() {
            Some(state) => offload(move || state.raise_head(pinned)).await?,
            None => pinned,
        };
        let mut newest = self.in_memory.lock();
        let head = newest.filter(|newest| newest.number() >= stored.number()).unwrap_or(stored);
        if head.number() == pinned.number() && head.id != pinned.id {
            return Err(Refusal::Fork(head.number()).into());
        }
        Ok(*newest.insert(head))
    }
}
