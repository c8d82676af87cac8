//! Long writes take turns on the line.

use std::pin::pin;

use lanternfold_net::Traffic;
use lanternfold_protocol::runtime::sleep;
use lanternfold_protocol::timing::POLL_PAUSE;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// A write's patience runs while it waits for the line, so no more than this is put ahead of any.
const MOST_UNSENT_BYTES: usize = 12 << 20;

/// The writes that have been handed to a connection, and have yet to leave.
pub struct Unsent {
    room: Semaphore,
    /// The count of bytes sent at which the last of them will have left.
    end: Mutex<u64>,
}

impl Default for Unsent {
    fn default() -> Self {
        Self { room: Semaphore::new(MOST_UNSENT_BYTES), end: Mutex::default() }
    }
}

impl Unsent {
    /// Runs a `write` of about so many bytes, once those before it have mostly left.
    pub async fn when_the_line_is_free<T>(&self, traffic: &Traffic, bytes: usize, write: impl Future<Output = T>) -> T {
        let room = self.room.acquire_many(bytes.min(MOST_UNSENT_BYTES) as u32).await;
        let end = {
            let (mut end, sent) = (self.end.lock(), traffic.sent_bytes());
            // Those that were refused may never have left.
            let held = (MOST_UNSENT_BYTES - self.room.available_permits()) as u64;
            *end = (sent.max(*end) + bytes as u64).min(sent + held);
            *end
        };
        let has_left = async {
            while traffic.sent_bytes() < end {
                sleep(POLL_PAUSE).await;
            }
        };
        let mut write = pin!(write);
        tokio::select! {
            biased;
            outcome = &mut write => return outcome,
            () = has_left => drop(room),
        }
        write.await
    }
}
