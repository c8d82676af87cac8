//! Keeping an upload of many files from waiting out an outage once for each batch of them, and again for settling.

use std::cell::Cell;

use lanternfold_client::{Cause, Error};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::timing::WATCH_PAUSE;
use tokio::sync::watch;
use tokio::time::Instant;

/// Whether the library still takes files.
#[derive(Default)]
pub struct Prospects {
    last_stored: Cell<Option<Instant>>,
    are_hopeless: Cell<bool>,
}

impl Prospects {
    /// Refuses a file without sending it, once another has met an outage.
    pub fn check(&self) -> Result<(), Error> {
        let refusal = || Refusal::Unavailable("not sent, as the library has stopped taking files".into()).into();
        if self.are_hopeless.get() { Err(refusal()) } else { Ok(()) }
    }

    /// While others are being stored, a failure is that file's alone.
    pub fn note<T>(&self, outcome: &Result<T, Error>) {
        let is_alone = self.last_stored.get().is_some_and(|at| at.elapsed() < WATCH_PAUSE);
        match outcome {
            Ok(_) => self.last_stored.set(Some(Instant::now())),
            Err(Error::Refused(Cause::Unavailable(_)) | Error::UnknownOutcome(_)) if !is_alone => {
                self.are_hopeless.set(true)
            }
            Err(_) => {}
        }
    }
}

/// Settles the last snapshot that is `stored`, beginning as soon as it comes. Returns once no more will.
pub async fn settle_last<E>(
    mut stored: watch::Receiver<u64>,
    settle: impl AsyncFn(u64) -> Result<(), E>,
) -> Result<(), E> {
    let mut outcome = Ok(());
    while stored.changed().await.is_ok() {
        outcome = loop {
            let snapshot = *stored.borrow_and_update();
            tokio::select! {
                biased;
                Ok(()) = stored.changed() => {}
                outcome = settle(snapshot) => break outcome,
            }
        };
    }
    outcome
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn files_are_held_back_only_if_one_meets_an_outage_while_none_is_stored() {
        let (prospects, refused) = (Prospects::default(), |refusal: Refusal| Err::<(), Error>(refusal.into()));
        prospects.note(&refused(Refusal::Throttled));
        prospects.note(&Ok(()));
        prospects.note(&refused(Refusal::Unavailable("there is no room for this one".into())));
        assert!(prospects.check().is_ok());
        sleep(WATCH_PAUSE).await;
        prospects.note(&refused(Refusal::Unavailable("too few servers are available".into())));
        assert!(matches!(prospects.check(), Err(Error::Refused(_))));
    }

    /// Snapshots come at these seconds, and the last file is refused at the fifth. Each settling fails after three.
    #[tokio::test(start_paused = true)]
    async fn the_last_snapshot_is_settled_while_other_files_wait_for_their_refusals() {
        for (seconds, outcome, ends) in [(&[][..], Ok(()), 5), (&[0, 1], Err(1), 5), (&[0, 4], Err(4), 7)] {
            let (began, (note, stored)) = (Instant::now(), watch::channel(0));
            let send = async move {
                for &second in seconds {
                    tokio::time::sleep_until(began + second * SECOND).await;
                    note.send_replace(second.into());
                }
                tokio::time::sleep_until(began + 5 * SECOND).await;
            };
            let settle = async |snapshot| {
                sleep(3 * SECOND).await;
                Err(snapshot)
            };
            assert_eq!(tokio::join!(send, settle_last(stored, settle)).1, outcome);
            assert_eq!(began.elapsed(), ends * SECOND);
        }
    }
}
