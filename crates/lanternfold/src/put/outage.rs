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

    /// Runs a write, and again if it was refused for the writer's rate while other files were stored, which used that up.
    pub async fn in_turn<T, F: Future<Output = Result<T, Error>>>(&self, write: impl Fn() -> F) -> Result<T, Error> {
        loop {
            let before = self.last_stored.get();
            match self.watch(write()).await {
                Err(Error::Refused(Cause::Throttled)) if self.last_stored.get() != before => self.check()?,
                outcome => return outcome,
            }
        }
    }

    /// Runs a write, and notes its outcome. If this process was suspended meanwhile, a failure says nothing of the library.
    async fn watch<T>(&self, write: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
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

/// The snapshots of the receipts so far.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Stored {
    highest: u64,
    last: u64,
}

impl Stored {
    pub fn note(stored: &watch::Sender<Self>, snapshot: u64) {
        stored.send_modify(|stored| *stored = Self { highest: snapshot.max(stored.highest), last: snapshot });
    }
}

/// Settles the highest snapshot that is `stored`, beginning as soon as it comes. Returns once no more will.
/// Any receipt after a settling brings another, since a library that has gone back to a backup uses its numbers again.
pub async fn settle_last<E>(
    mut stored: watch::Receiver<Stored>,
    settle: impl AsyncFn(u64) -> Result<(), E>,
) -> Result<(), E> {
    let mut outcome = Ok(());
    while stored.changed().await.is_ok() {
        outcome = loop {
            let seen = *stored.borrow_and_update();
            tokio::select! {
                biased;
                // The receipts of one commit share a settling.
                Ok(_) = stored.wait_for(|now| *now != seen) => {}
                outcome = settle(seen.highest) => break outcome,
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
            let (began, (note, stored)) = (Instant::now(), watch::channel(Stored::default()));
            let send = async move {
                for &second in seconds {
                    tokio::time::sleep_until(began + second * SECOND).await;
                    Stored::note(&note, second.into());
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

    /// Bugs 640 and 693. Snapshot 5 is settled, and then the library goes back to a backup.
    #[tokio::test(start_paused = true)]
    async fn a_receipt_after_a_settling_is_settled_whatever_its_number() {
        for again in [3, 5, 6] {
            let (has_gone_back, asked) = (&Cell::new(false), Cell::new(0));
            let (note, stored) = watch::channel(Stored::default());
            let send = async move {
                for _ in 0..10 {
                    Stored::note(&note, 5);
                    sleep(SECOND / 100).await;
                }
                sleep(10 * SECOND).await;
                has_gone_back.set(true);
                Stored::note(&note, again);
            };
            let settle = async |snapshot| {
                asked.set(asked.get() + 1);
                sleep(SECOND).await;
                if has_gone_back.get() { Err(snapshot) } else { Ok(()) }
            };
            assert_eq!(tokio::join!(send, settle_last(stored, settle)).1, Err(again.max(5)), "after {again}");
            assert_eq!(asked.get(), 2);
        }
    }

    /// Bug 691. Other files are stored for 10 s, and each try at this one is refused after 4 until it has had so many.
    #[tokio::test(start_paused = true)]
    async fn a_file_that_is_over_the_rate_is_sent_again_while_others_are_stored() {
        let (throttled, in_doubt) = (|| Refusal::Throttled.into(), || Doubt::LastTry(Refusal::Throttled));
        let cases: [(&dyn Fn() -> Error, _, _); 3] = [
            (&throttled, 3, (true, 3)),
            (&throttled, 99, (false, 4)),
            (&|| Error::UnknownOutcome(in_doubt()), 3, (false, 1)),
        ];
        for (error, needed, expected) in cases {
            let (prospects, tries) = (Prospects::default(), Cell::new(0));
            let others = async {
                for _ in 0..20 {
                    sleep(SECOND / 2).await;
                    prospects.note(&Ok(()));
                }
            };
            let write = async || {
                tries.set(tries.get() + 1);
                sleep(4 * SECOND).await;
                if tries.get() == needed { Ok(()) } else { Err(error()) }
            };
            let outcome = tokio::join!(others, prospects.in_turn(write)).1;
            assert_eq!((outcome.is_ok(), tries.get()), expected);
        }
    }
}
