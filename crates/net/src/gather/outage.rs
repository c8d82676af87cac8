//! Telling an outage: with more shares out than the library allows for, retrievals are refused.
//!
//! Narrower sums would decode from a few shares less, but those spares are for slow servers. A library that went on
//! using them up would stop without warning, and would answer while it can no longer take a write.

use std::sync::Arc;

use futures::future::join_all;
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::timing::SECOND_CHANCE;
use lanternfold_protocol::{Health, Members, Peer, Refusal};
use tokio::time::{Instant, sleep};

use crate::gather::quorum::{RETRY_PAUSE, TICK, too_few};

/// The refusal to give if too few shares have a server in `cells` that was heard from just now.
pub fn outage(members: &Members, cells: &[usize]) -> Option<Refusal> {
    shortfall(members, cells, |health| health.is_up())
}

/// Returns at once if there is no [outage]. Otherwise it calls the servers that have not been heard from, until enough
/// have shown a sign of life or too many are lost.
pub async fn until_enough_are_up(members: &Members, cells: &[usize]) -> Result<(), Refusal> {
    if outage(members, cells).is_none() {
        return Ok(());
    }
    let started = Instant::now();
    let call = async |peer: &Arc<Peer>| loop {
        if !peer.health().is_up() {
            _ = peer.call(GetStatus).await;
        }
        sleep(RETRY_PAUSE).await;
    };
    let calls = join_all(cells.iter().flat_map(|&cell| &members.cells[cell]).map(call).collect::<Vec<_>>());
    let verdict = async {
        while outage(members, cells).is_some() {
            lost(members, cells, started).map_or(Ok(()), Err)?;
            sleep(TICK / 5).await;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        _ = calls => unreachable!("the calls go on for ever"),
        verdict = verdict => verdict,
    }
}

/// The refusal to give if so many shares are lost that work which `started` then is waiting in vain.
pub fn lost(members: &Members, cells: &[usize], started: Instant) -> Option<Refusal> {
    (started.elapsed() > SECOND_CHANCE).then(|| shortfall(members, cells, |health| !health.is_lost()))?
}

/// The refusal to give if too few shares have a server whose health `counts`.
pub fn shortfall(members: &Members, cells: &[usize], counts: impl Fn(Health) -> bool) -> Option<Refusal> {
    let scheme = members.roster.scheme;
    let is_there = |share: &usize| cells.iter().any(|&cell| counts(members.cells[cell][*share].health()));
    let shares = (0..scheme.servers).filter(is_there).count();
    (shares < scheme.write_quorum()).then(|| too_few(shares, scheme.servers, scheme.write_quorum()))
}
