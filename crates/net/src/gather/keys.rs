//! Asking the servers which keys to seal to.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::timing::SPARES_LIMIT;
use lanternfold_protocol::trust::SealingKeys;
use lanternfold_protocol::{Health, Members, Peer, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::gather::outage::lost;
use crate::gather::quorum::{RETRY_PAUSE, TICK, any_of};

/// How long one server of a share has to itself before the next is asked too.
const SERVER_PATIENCE: Duration = Duration::from_millis(200);

/// Brings `keys` up to date from one server of each share in `cells`. A share that does not answer keeps the key it had.
///
/// Those beyond the fewest that decode give the spare answers, so they are waited for a little, if they show signs of life.
pub async fn learn_keys(members: &Members, cells: &[usize], keys: &Mutex<SealingKeys>) -> Result<(), Refusal> {
    let (scheme, started) = (members.roster.scheme, Instant::now());
    let servers = |share: usize| cells.iter().map(move |&cell| &members.cells[cell][share]);
    let learn = |share: usize, pause| async move {
        sleep(pause).await;
        let ask = async |server: &Peer| {
            let offer = server.call(GetStatus).await?.sealing_key.ok_or(Refusal::Behind)?;
            Ok(keys.lock().take(members, share, offer)?)
        };
        (share, any_of(servers(share).collect::<Vec<_>>(), SERVER_PATIENCE, &ask).await)
    };
    let mut awaited: BTreeSet<usize> = (0..scheme.servers).collect();
    let mut calls: FuturesUnordered<_> = (0..scheme.servers).map(|share| learn(share, Duration::ZERO)).collect();
    let (mut learnt, mut until) = (0, None);
    while !calls.is_empty() {
        if let Ok(Some((share, outcome))) = timeout(TICK, calls.next()).await {
            // Only a call shows that a server is back. One that is not called again would soon count as lost.
            // One that is behind has no key just now, and is about to make or fetch one.
            if let Err(Refusal::Broken | Refusal::Unreachable | Refusal::Behind) = outcome {
                calls.push(learn(share, RETRY_PAUSE));
            }
            if outcome != Err(Refusal::Broken) {
                awaited.remove(&share);
            }
            learnt += usize::from(outcome.is_ok());
        }
        if learnt < scheme.fewest_answers() {
            lost(members, cells, started).map_or(Ok(()), Err)?;
            continue;
        }
        // Not by whether its last connection failed: that is just how a server looks that has restarted with a new key.
        let is_alive = |&share: &usize| servers(share).any(|server| server.health().silence <= Health::DOUBTFUL_AFTER);
        if Instant::now() >= *until.get_or_insert(Instant::now() + SPARES_LIMIT / 2) || !awaited.iter().any(is_alive) {
            break;
        }
    }
    Ok(())
}
