//! Lets a burst of retrievals begin a few at a time, for a secret half that takes one step after another. Otherwise their
//! wait for it would count against the relays. Only the network half's outcomes move it.

use lanternfold_protocol::Refusal;
use lanternfold_protocol::runtime::Instant;
use lanternfold_protocol::timing::WATCH_PAUSE;
use tokio::sync::{Semaphore, watch};

use crate::{Cause, Error, Outage};

/// A slow device aims and opens so many before any attempt is late.
const AT_ONCE: usize = 8;

pub(crate) struct Turnstile {
    places: Semaphore,
    /// Why the last retrieval that met an outage was refused.
    outage: watch::Sender<Option<Refusal>>,
}

impl Default for Turnstile {
    fn default() -> Self {
        Self { places: Semaphore::new(AT_ONCE), outage: Default::default() }
    }
}

impl Turnstile {
    /// Those that have waited while another met an outage are refused with it. Finding it out in turn would take minutes.
    pub async fn pass<T>(&self, retrieval: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let (came, mut outages) = (Instant::now(), self.outage.subscribe());
        let outage = async {
            while outages.changed().await.is_ok() && came.elapsed() < WATCH_PAUSE {}
            outages.borrow().clone()
        };
        let _place = tokio::select! {
            biased;
            Some(refusal) = outage => return Err(refusal.into()),
            place = self.places.acquire() => place,
        };
        let outcome = retrieval.await;
        if let Err(Error::Refused(Cause::Unavailable(Outage::Reported(refusal)))) = &outcome {
            self.outage.send_replace(Some(refusal.clone()));
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use lanternfold_protocol::timing::OUTAGE_REFUSAL_DUE;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_served_a_few_at_a_time_but_refused_all_at_once() {
        for (outcome, rounds) in [(Ok(()), 10), (Err(Refusal::Unavailable("7 are down".into())), 1)] {
            let (turnstile, began) = (Turnstile::default(), Instant::now());
            let retrieve = async || {
                tokio::time::sleep(OUTAGE_REFUSAL_DUE).await;
                outcome.clone().map_err(Error::from)
            };
            let all = join_all((0..10 * AT_ONCE).map(|_| turnstile.pass(retrieve()))).await;
            assert!(all.iter().all(|one| one.is_ok() == outcome.is_ok()));
            assert_eq!(began.elapsed(), rounds * OUTAGE_REFUSAL_DUE);
        }
    }
}
