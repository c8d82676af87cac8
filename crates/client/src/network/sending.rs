//! Sending one set of queries by a route, and what comes back.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use lanternfold_net::gather::{Breadth, Gathering};
use lanternfold_protocol::fresh;
use lanternfold_protocol::messages::{Fold, Queries, Retrieve};
use lanternfold_protocol::queries::{Aimed, Axes};
use lanternfold_protocol::runtime::Instant;
use lanternfold_protocol::timing::ATTEMPT_LATE;
use lanternfold_protocol::{Members, Refusal};
use lanternfold_scheme::Scheme;

use super::NetworkHalf;
use super::failover::Attempt;
use super::full_line::until_worth_asking;
use super::route::Route;
use crate::handover::Replies;

/// One set of queries that has replies enough.
pub enum Answered {
    ByRelay(Fold),
    /// The first answers with the queries that are still out, and each server's address.
    Directly(Box<Gathering>, Vec<String>),
}

impl NetworkHalf {
    /// Step 5 of a retrieval. Sends a set of queries. A relay is sent them in the `short` way, if there is
    /// one, and in `full` if it does not have them.
    pub(super) async fn send(
        &self,
        attempt: &Attempt<'_>,
        members: &Arc<Members>,
        queries: Aimed,
        (short, full): (Option<Queries>, Queries),
        time_left: Duration,
    ) -> Result<Answered, Refusal> {
        let scheme = queries.scheme(&members.roster.scheme);
        if let Route::Relay(relay) = &attempt.route {
            let Aimed { head, aim, span, axes, .. } = queries;
            let (aim, time_left_ms) = (&aim, time_left.as_millis().try_into().unwrap_or(u16::MAX));
            // The same queries with the same aim show the relay nothing new.
            let retrieve = |queries: Queries| async move {
                let aim = if matches!(queries, Queries::Kept(_)) { Default::default() } else { aim.clone() };
                let has_seen_quorum = attempt.has_seen_quorum();
                let request = Retrieve { head, queries, aim, span, axes, time_left_ms, has_seen_quorum };
                match attempt.call_for_a_fold(relay, request.clone()).await {
                    Err(Refusal::FewHeard) if !has_seen_quorum => attempt.until_a_quorum_has_signed().await,
                    outcome => return outcome,
                }
                attempt.call_for_a_fold(relay, Retrieve { has_seen_quorum: true, ..request }).await
            };
            let fold = match OptionFuture::from(short.map(retrieve)).await {
                // They are too large to enclose.
                Some(outcome) if axes == Axes::One => outcome?,
                None | Some(Err(Refusal::Missing)) => retrieve(full).await?,
                Some(outcome) => outcome?,
            };
            return if is_well_formed(&scheme, &fold) { Ok(Answered::ByRelay(fold)) } else { Err(Refusal::Malformed) };
        }
        let needs_quorum = !attempt.has_seen_quorum();
        if needs_quorum {
            until_worth_asking(members).await?;
        }
        let mut gathering = Gathering::new(members, &self.records, Breadth::Everyone, &queries, fresh::random());
        gathering.needs_quorum = needs_quorum;
        gathering.enough().await?;
        Ok(Answered::Directly(
            gathering.into(),
            members.roster.servers.iter().map(|node| node.address.clone()).collect(),
        ))
    }
}

/// Anyone could check this, so a relay that fails it can be left without showing anything of the decoding.
fn is_well_formed(scheme: &Scheme, fold: &Fold) -> bool {
    scheme.are_steps(&fold.shares()) && fold.masked.len() == scheme.lanes * scheme.answer_bytes()
}

impl Answered {
    /// Spare answers are waited for whether or not they turn out to be needed, which this half never learns. Each one
    /// that is missing can leave a liar uncorrected.
    pub async fn with_spares(self) -> Replies {
        match self {
            Self::ByRelay(fold) => Replies::Fold(fold),
            Self::Directly(gathering, addresses) => {
                Replies::Answers((gathering.with_spares(Instant::now() + ATTEMPT_LATE).await, addresses))
            }
        }
    }
}
