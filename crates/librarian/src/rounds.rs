//! Finding something out afresh for many callers at once.

use std::sync::Arc;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::timing::REGISTER_LIMIT;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

/// When a round began, and what it found.
type Round<T> = (Instant, Result<T, Refusal>);

/// The last round. It is held during one, so that all who wait share the next.
pub struct Rounds<T>(Arc<Mutex<Option<Round<T>>>>);

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone + Send + 'static> Rounds<T> {
    /// What a round finds that begins after this call: `round`, or somebody else's.
    pub async fn fresh(&self, round: impl Future<Output = Result<T, Refusal>> + Send + 'static) -> Result<T, Refusal> {
        let asked = Instant::now();
        let mut last = self.0.clone().lock_owned().await;
        if let Some((_, found)) = last.as_ref().filter(|(began, _)| *began > asked) {
            return found.clone();
        }
        let began = Instant::now();
        // In a task of its own, or a caller could keep every round from ending by taking its calls back.
        let task = tokio::spawn(async move {
            let found = timeout(REGISTER_LIMIT, round).await.unwrap_or(Err(Refusal::TimedOut));
            last.insert((began, found)).1.clone()
        });
        task.await.unwrap_or(Err(Refusal::Broken))
    }
}
