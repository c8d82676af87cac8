//! Keeping an upload of many files from waiting out an outage once for each batch of them, and again for settling.

use std::cell::Cell;
use std::pin::pin;

use lanternfold_client::{Cause, Error};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::timing::{LINK_PATIENCE, WATCH_PAUSE};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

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

    /// Runs a write, and notes its outcome. If this process was suspended meanwhile, a failure says nothing of the library.
    pub async fn watch<T>(&self, write: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let (mut write, mut was_suspended) = (pin!(write), false);
        loop {
            let began = Instant::now();
            let outcome = timeout(WATCH_PAUSE, &mut write).await;
            was_suspended |= began.elapsed() > LINK_PATIENCE;
            if let Ok(outcome) = outcome {
                if outcome.is_ok() || !was_suspended {
                    self.note(&outcome);
                }
                return outcome;
            }
        }
    }

    /// While others are being stored, a failure is that file's alone.
    fn note<T>(&self, outcome: &Result<T, Error>) {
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

    use lanternfold_client::Doubt;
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

    #[tokio::test(start_paused = true)]
    async fn a_failure_holds_no_files_back_if_the_process_was_suspended_meanwhile() {
        for is_suspended in [true, false] {
            let prospects = Prospects::default();
            let write = async {
                // The clock jumps, and nothing runs meanwhile.
                if is_suspended {
                    tokio::time::advance(14 * SECOND).await;
                }
                sleep(4 * SECOND).await;
                Err::<(), _>(Error::UnknownOutcome(Doubt::LastTry(Refusal::Broken)))
            };
            assert!(prospects.watch(write).await.is_err());
            assert_eq!(prospects.check().is_ok(), is_suspended);
        }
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
