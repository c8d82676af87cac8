//! The pace of a long retrieval. Each slot costs what a plain retrieval does, and counts against the credential's rate.
//!
//! All of it follows from the class, from refusals and from the clock. This half never learns which slots are empty.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use lanternfold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::failover::Attempt;

/// Slots asked for at a time. On a slow link more would only queue, and all be late together.
const AT_ONCE: usize = 8;
/// A slot that is turned away is asked for again with fresh queries, so that the others' scans are not wasted. From then
/// on slots are asked for at the credential's rate, and no closer together than this.
const SHORTEST_GAP: Duration = Duration::from_millis(100);
/// A slot that is turned away when none has come for this long ends the attempt. The lowest rate is one a second.
const STANDSTILL: Duration = Duration::from_millis(1300);
/// For so long each slot that comes keeps the attempt from being late. A relay that dawdles gains no more.
const BENEFIT_OF_THE_DOUBT: Duration = Duration::from_secs(4);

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
    let started = Instant::now();
    // A little slower than the rate, so that every server has room at once although each counts for itself.
    let gap = Duration::from_secs_f64(1.1 / f64::from(rate.max(1))).max(SHORTEST_GAP);
    let (last_came, next_turn, fetch) = (&Mutex::new(started), &Mutex::new(None::<Instant>), &fetch);
    let persist = |part| async move {
        loop {
            let turn = next_turn.lock().as_mut().map(|next| std::mem::replace(next, (*next).max(Instant::now()) + gap));
            if let Some(turn) = turn {
                sleep_until(turn).await;
            }
            match fetch(part).await {
                Err(Refusal::Throttled | Refusal::Busy) if last_came.lock().elapsed() < STANDSTILL => {
                    next_turn.lock().get_or_insert(Instant::now() + gap);
                }
                Err(refusal) => return Err(refusal),
                Ok(slot) => {
                    *last_came.lock() = Instant::now();
                    attempt.note_progress(started.elapsed(), started.elapsed() < BENEFIT_OF_THE_DOUBT);
                    return Ok((part, slot));
                }
            }
        }
    };
    let mut slots: Vec<_> = futures::stream::iter(0..sets).map(persist).buffer_unordered(AT_ONCE).try_collect().await?;
    slots.sort_by_key(|&(part, _)| part);
    Ok(slots.into_iter().map(|(_, slot)| slot).collect())
}
