//! How much of an upload of many documents is under way at once. More than a librarian has room for would only ask again and
//! again, and some of it in vain.

use anyhow::Result;
use lanternfold_client::{Error, Mistake};
use lanternfold_protocol::catalog::Limits;
use lanternfold_protocol::{WRITERS_MIB, WRITES_UNDER_WAY};
use tokio::sync::{Semaphore, SemaphorePermit};

/// A librarian sets aside memory for a writer by the byte.
const BYTES_AT_ONCE: usize = (WRITERS_MIB << 20) / 8 * 7;

pub struct Window {
    pub writes: usize,
    bytes: Semaphore,
}

impl Window {
    /// For a credential with this rate.
    pub fn new(rate: u32) -> Self {
        Self { writes: (rate as usize).clamp(48, WRITES_UNDER_WAY), bytes: Semaphore::new(BYTES_AT_ONCE) }
    }

    /// Waits until a document of so many bytes may be sent, with its text and its reply. Refuses one that is too long.
    pub async fn room_for(&self, bytes: u64, limits: Limits) -> Result<SemaphorePermit<'_>> {
        limits.admit(bytes).map_err(|unfit| Error::from(Mistake::Unfit(unfit)))?;
        Ok(self.bytes.acquire_many(BYTES_AT_ONCE.min(bytes as usize + limits.slot_bytes * 3 / 2) as u32).await?)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_more_files_are_sent_at_once_than_a_librarian_has_places_for() {
        assert!(super::Window::new(10_000).writes <= lanternfold_protocol::WRITES_UNDER_WAY);
    }
}
