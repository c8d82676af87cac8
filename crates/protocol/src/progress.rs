//! How far a call has come, by which its caller can tell a slow line from a node that stalls.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::runtime::Instant;

/// Counts the bytes of the calls that it is given to. Its clones share the counts.
#[derive(Clone, Debug, Default)]
pub struct Progress(Arc<Mutex<Moved>>);

/// What a [`Progress`] has counted. Signs of life count for nothing here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Moved {
    /// Bytes of the request that were handed to the system.
    pub sent: u64,
    /// Bytes of the reply that have come.
    pub received: u64,
    /// Bytes of other awaited calls that have moved on the same link meanwhile.
    pub ahead: u64,
    /// When any of those last grew.
    pub last: Option<Instant>,
}

impl Progress {
    /// The counts so far.
    pub fn moved(&self) -> Moved {
        *self.0.lock()
    }

    /// More of the request has left.
    pub fn note_sent(&self, bytes: usize) {
        self.add(bytes, |moved| &mut moved.sent);
    }

    /// More of the reply has come.
    pub fn note_received(&self, bytes: usize) {
        self.add(bytes, |moved| &mut moved.received);
    }

    /// The link has carried bytes of another call.
    pub fn note_ahead(&self, bytes: usize) {
        self.add(bytes, |moved| &mut moved.ahead);
    }

    fn add(&self, bytes: usize, count: fn(&mut Moved) -> &mut u64) {
        if bytes > 0 {
            let mut moved = self.0.lock();
            *count(&mut moved) += bytes as u64;
            moved.last = Some(Instant::now());
        }
    }
}
