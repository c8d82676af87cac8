//! What came back for a retrieval, still unread. It holds no link to anyone, so nothing can be sent because of what it
//! turns out to contain.

use std::fmt;

use lanternfold_scheme::Scheme;
use tokio::time::Instant;

use super::query::Opener;
use crate::Error;
use crate::handover::{Received, Replies};

/// The replies to one retrieval, yet to be decoded and verified.
pub struct Delivery {
    /// One for each slot that was fetched.
    parts: Vec<(Opener, Replies)>,
    arrived: Instant,
}

/// The verified outcome of a retrieval.
pub struct Retrieved {
    pub snapshot: u64,
    /// `None` if the snapshot has no such document.
    pub bytes: Option<Vec<u8>>,
    /// The addresses of servers whose wrong answers were corrected.
    pub liars: Vec<String>,
}

impl Delivery {
    /// Pairs the replies with the openers of the attempt that they answer.
    pub(crate) fn new(mut attempts: Vec<Vec<Opener>>, Received { attempt, replies, at }: Received) -> Self {
        Self { parts: attempts.swap_remove(attempt).into_iter().zip(replies).collect(), arrived: at }
    }

    /// Decodes and verifies on this thread, correcting wrong answers if there are spares. Nothing hides how long that
    /// takes, so call it once the client is disconnected.
    pub fn open(&self) -> Result<Retrieved, Error> {
        let (opener, replies) = self.parts.first().ok_or_else(|| Error::Input("no query was sent".into()))?;
        match replies {
            Replies::Folds(folds) => opener.open_folds(folds),
            Replies::Answers(slices) => opener.open_answers(slices),
        }
    }

    pub(super) fn arrived(&self) -> Instant {
        self.arrived
    }

    /// For each part, the scheme and whether it came without a relay. That is all that its cover may depend on.
    pub(super) fn sizes(&self) -> impl Iterator<Item = (Scheme, bool)> {
        self.parts.iter().map(|(opener, replies)| (opener.scheme, matches!(replies, Replies::Answers(_))))
    }
}

/// Even a length would tell the document.
impl fmt::Debug for Retrieved {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Retrieved").field("snapshot", &self.snapshot).finish_non_exhaustive()
    }
}
