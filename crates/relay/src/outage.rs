//! What a relay does when it misses servers. Seven that it cannot reach look like seven that are dead, so it says what it
//! sees at once, and leaves the verdict to the reader, who can ask by other routes too.

use futures::FutureExt;
use lanternfold_net::gather::{heard_lately, until_enough_are_up};
use lanternfold_protocol::timing::{BEAT, CATCH_UP_WAIT};
use lanternfold_protocol::{Members, Refusal};
use tokio::time::{Instant, sleep};

use crate::Relay;

impl Relay {
    /// Fails if it has missed so many servers for a while that fewer than those `needed` are left.
    pub(crate) fn check_hearing(&self, members: &Members, needed: usize) -> Result<(), Refusal> {
        if heard_lately(members) < needed && self.records.note_awake() { Err(Refusal::FewHeard) } else { Ok(()) }
    }

    /// For a reader who has not seen a quorum for itself. The `work` counts only if we hear from one before and after it.
    pub(crate) async fn with_a_quorum<T>(
        &self,
        members: &Members,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let checked = async {
            // First, so that an outage costs the servers no scans.
            let arrived = Instant::now();
            until_enough_are_up(members, arrived).await?;
            let outcome = work.await?;
            until_enough_are_up(members, arrived).await.map(|()| outcome)
        };
        let until_few_are_heard = async {
            loop {
                sleep(BEAT).await;
                self.check_hearing(members, members.roster.scheme.write_quorum())?;
            }
        };
        // Servers that are out or loading fill the queue as overload does. But overload passes, and they need an operator.
        let outage = || self.records.outage(members);
        tokio::select! {
            biased;
            outcome = checked => match outcome {
                Err(refusal @ (Refusal::Busy | Refusal::TimedOut)) => Err(outage().unwrap_or(refusal)),
                outcome => outcome,
            },
            few = until_few_are_heard => few,
            Some(refusal) = sleep(CATCH_UP_WAIT).map(|()| outage()) => Err(refusal),
        }
    }
}
