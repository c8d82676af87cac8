//! Telling an outage when replies fill the reader's line.

use std::time::Duration;

use lanternfold_net::gather::{shortfall, until_enough_are_up};
use lanternfold_protocol::runtime::{Instant, sleep};
use lanternfold_protocol::timing::{BEAT, LARGE_CALL, READ_PATIENCE, REFUSAL_DUE, WATCH_PAUSE};
use lanternfold_protocol::{LineClock, Members, Refusal};

/// The others' sums would fill a slow line, on which no server counts as silent. So if too many are doubtful, that is settled first.
pub(super) async fn until_worth_asking(members: &Members) -> Result<(), Refusal> {
    match shortfall(members, |server| !server.health().is_doubtful()) {
        Some(_) => until_enough_are_up(members, Instant::now()).await,
        None => Ok(()),
    }
}

/// A full line excuses the servers' silence, and those that are up can keep it full for ever. Resolves if too few are heard
/// in all of a reader's patience.
pub(super) async fn until_a_full_line_hides_an_outage(members: &Members) -> Refusal {
    loop {
        sleep(REFUSAL_DUE).await;
        while !members.servers[0].clock().is_full() {
            sleep(BEAT).await;
        }
        let since = Instant::now();
        // In steps, so that a pause of the device uses up only one.
        let patience = async {
            for _ in 0..READ_PATIENCE.div_duration_f64(WATCH_PAUSE) as u32 {
                sleep(WATCH_PAUSE).await;
            }
        };
        let outage = tokio::select! {
            biased;
            outcome = until_enough_are_up(members, since) => outcome.err(),
            () = patience => shortfall(members, |server| server.health().unheard < since.elapsed()),
        };
        if let Some(outage) = outage {
            return outage;
        }
    }
}

/// A device that is merely held up in the middle of a reply takes its line for full too, but only for a moment.
pub(super) async fn until_the_line_stays_full(clock: &LineClock) {
    let mut full_for = Duration::ZERO;
    while full_for < LARGE_CALL {
        sleep(BEAT).await;
        full_for = if clock.is_full() { full_for + BEAT } else { full_for.saturating_sub(BEAT) };
    }
}
