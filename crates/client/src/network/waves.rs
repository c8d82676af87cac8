//! Asking again for the parts of a retrieval that were turned away: a search's sets, or ranges that share a pass.
//!
//! That is worth it only so that the scans for the others are not wasted. So parts go in *waves*, and a wave that brings nothing
//! is the last. All of it follows from refusals and from the clock.

use std::collections::BTreeSet;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::runtime::Instant;
use lanternfold_protocol::timing::READ_PATIENCE;

/// Whether a route had no room or no time for a part.
pub fn is_turned_away(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Busy | Refusal::TimedOut)
}

/// `wave` asks for each of some parts once, and returns those that were turned away. None is asked for again once half of a
/// reader's patience has passed `since` then, which leaves the other half to other routes.
pub async fn until_all_have_come<N, F>(
    mut parts: BTreeSet<N>,
    since: Instant,
    wave: impl Fn(BTreeSet<N>) -> F,
) -> Result<(), Refusal>
where
    F: Future<Output = Result<BTreeSet<N>, Refusal>>,
{
    while let asked @ 1.. = parts.len() {
        parts = wave(parts).await?;
        if parts.len() == asked || !parts.is_empty() && since.elapsed() > READ_PATIENCE / 2 {
            return Err(Refusal::Busy);
        }
    }
    Ok(())
}
