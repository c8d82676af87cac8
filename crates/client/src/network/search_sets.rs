//! The several sets of queries of a search. Each counts against the credential's rate, as a plain retrieval does.
//!
//! All of it follows from refusals and from the clock. This half never learns which blocks are empty.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::runtime::{Instant, sleep_until};
use lanternfold_protocol::timing::{ATTEMPT_LATE, RETRY_PAUSE};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::failover::Attempt;
use super::waves::{is_turned_away, until_all_have_come};

/// Has `fetch` bring the replies to so many sets of queries, and returns them in order. `rate` is the credential's.
pub async fn fetch_all<T, F>(
    attempt: &Attempt<'_>,
    sets: usize,
    rate: u32,
    fetch: impl Fn(usize) -> F,
) -> Result<Vec<T>, Refusal>
where
    F: Future<Output = Result<T, Refusal>>,
{
    let (started, slots) = (Instant::now(), &Mutex::new(BTreeMap::new()));
    // A slot that is over the rate is asked for again, so that the others' scans are not wasted. From then on slots go
    // a little slower than the rate, so that every server has room at once although each counts for itself.
    let gap = Duration::from_secs_f64(1.1 / f64::from(rate.max(1))).max(RETRY_PAUSE);
    let (last_came, next_turn, fetch) = (&Mutex::new(started), &Mutex::new(None::<Instant>), &fetch);
    // The servers' answers are 11 times a relay's fold, and what is on its way cannot be taken back. So without a relay
    // one slot is asked for at first, and one more at a time for each that has come quickly.
    let places = &Semaphore::new(if attempt.route.relay().is_some() { sets } else { 1 });
    let persist = |part| async move {
        let _place = places.acquire().await;
        loop {
            let turn = next_turn.lock().as_mut().map(|next| std::mem::replace(next, (*next).max(Instant::now()) + gap));
            if let Some(turn) = turn {
                sleep_until(turn).await;
            }
            let asked = Instant::now();
            match fetch(part).await {
                Err(Refusal::Throttled) if last_came.lock().elapsed() < ATTEMPT_LATE => {
                    next_turn.lock().get_or_insert(Instant::now() + gap);
                }
                Err(refusal) if is_turned_away(&refusal) => return Ok(Some(part)),
                Err(refusal) => return Err(refusal),
                Ok(slot) => {
                    *last_came.lock() = Instant::now();
                    attempt.note_slot();
                    places.add_permits(usize::from(asked.elapsed() < ATTEMPT_LATE));
                    slots.lock().insert(part, slot);
                    return Ok(None);
                }
            }
        }
    };
    let wave = |parts: BTreeSet<usize>| async move {
        let outcomes: Vec<_> = futures::stream::iter(parts).map(persist).buffer_unordered(sets).try_collect().await?;
        Ok(outcomes.into_iter().flatten().collect())
    };
    until_all_have_come((0..sets).collect(), started, wave).await?;
    Ok(std::mem::take(&mut *slots.lock()).into_values().collect())
}
