//! How much of an upload of many documents is under way at once. More than a librarian has room for would only ask again and
//! again, and some of it in vain.

use anyhow::Result;
use lanternfold_client::{Error, Mistake};
use lanternfold_protocol::catalog::Limits;
use lanternfold_protocol::{Account, USUAL_REPLY_BYTES, WRITERS_MIB, WRITES_UNDER_WAY};
use tokio::sync::{Semaphore, SemaphorePermit};

pub struct Window {
    pub writes: usize,
    /// The bytes that a librarian sets aside for the writer.
    memory: Semaphore,
    memory_bytes: usize,
    /// What may be waiting for the writer's line, in sixteenths of a slot. No write must wait there until it times out.
    line: Semaphore,
}

impl Window {
    /// For a credential with this rate.
    pub fn new(rate: u32) -> Self {
        let rate = rate as usize;
        let memory_bytes = (Account::mebibytes_at(rate).clamp(WRITERS_MIB, 4 * WRITERS_MIB) << 20) / 8 * 7;
        let (writes, line) = ((32 * rate).clamp(48, WRITES_UNDER_WAY), Semaphore::new(16 * rate.clamp(48, 256)));
        Self { writes, memory: Semaphore::new(memory_bytes), memory_bytes, line }
    }

    /// Waits until a document of so many bytes may be sent, with its text and its reply. Refuses one that is too long.
    pub async fn room_for(&self, bytes: u64, limits: Limits) -> Result<[SemaphorePermit<'_>; 2]> {
        limits.admit(bytes).map_err(|unfit| Error::from(Mistake::Unfit(unfit)))?;
        // A higher rate buys more replies, and no more bytes of documents in this process.
        let own = bytes as usize * self.memory_bytes.div_ceil((WRITERS_MIB << 20) / 8 * 7);
        let memory = self.memory_bytes.min(own + limits.slot_bytes / 2 + USUAL_REPLY_BYTES);
        let line = (1 + 16 * bytes as usize / limits.slot_bytes).min(16);
        Ok([self.line.acquire_many(line as u32).await?, self.memory.acquire_many(memory as u32).await?])
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_more_files_are_sent_at_once_than_a_librarian_has_places_for() {
        assert!(super::Window::new(10_000).writes <= lanternfold_protocol::WRITES_UNDER_WAY);
    }
}
