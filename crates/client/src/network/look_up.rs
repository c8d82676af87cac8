//! The look-up that comes before a retrieval in a large library, at the same snapshot and by the same route.
//!
//! Its replies go to the secret half unread, with the order for the retrieval's aim. So this half never learns whether
//! the name was found, or whether the replies were right, and the retrieval follows all the same.

use std::sync::Arc;

use lanternfold_protocol::messages::Queries;
use lanternfold_protocol::queries::{Aimed, Axes, LookUp, Prepared, Span};

use super::NetworkHalf;
use super::failover::{Attempt, AttemptError};
use super::following::Ready;
use super::retrieval::Snapshot;
use crate::handover::{Aim, Aimer, Finding, Order, Purpose};

impl NetworkHalf {
    /// Makes a look-up if the snapshot, and that of any hint, call for one. It takes its queries from the set that
    /// is `at_hand` for the retrieval, if there is one.
    pub(super) async fn finding(
        &self,
        attempt: &Attempt<'_>,
        aimer: &Aimer,
        purpose: Purpose,
        snapshot: &Snapshot,
        at_hand: Option<&mut Ready>,
    ) -> Result<Finding, AttemptError> {
        let Snapshot { head, index, .. } = snapshot;
        match purpose {
            _ if !index.is_large() || purpose.span() != Span::Documents => Ok(Finding::InTheIndex),
            Purpose::Hinted(at) if let Some(updates) = index.updates(at, head.id) => Ok(Finding::Hinted(updates)),
            _ => Box::pin(self.look_up(attempt, aimer, snapshot, at_hand)).await,
        }
    }

    async fn look_up(
        &self,
        attempt: &Attempt<'_>,
        aimer: &Aimer,
        snapshot: &Snapshot,
        at_hand: Option<&mut Ready>,
    ) -> Result<Finding, AttemptError> {
        let (Snapshot { head, index, keys, keyring, .. }, members) = (snapshot.clone(), self.members());
        let (scheme, span) = (members.roster.scheme, Span::Directory(LookUp::Document));
        let stripes = index.guide_at(head.id).ok().flatten().ok_or(AttemptError::Afresh)?.stripes(&scheme);
        let ready = match at_hand.and_then(|ready| ready.take_look_up(&members, stripes)) {
            Some(ready) => ready,
            None => attempt.preparing(Ready::new(members.clone(), keys, span, stripes)).await,
        };
        let (parked, Prepared { sealed, secrets }) = (ready.parked_at(attempt.route.relay()), ready.prepared);
        let (narrow, finding, time_left) = (span.narrowed(&scheme)?, Finding::InTheIndex, attempt.time_left());
        let Aim { number, bytes } =
            attempt.aim(aimer, Order { part: 0, head, index, finding, scheme, narrow, keyring, secrets }).await?;

        let ways = (parked.map(Queries::Parked), Queries::Enclosed(sealed.clone()));
        let queries = Aimed { head, sealed, aim: bytes, span, axes: Axes::Usual };
        let replies = self.send(attempt, &members, queries, ways, time_left).await?.with_spares().await;
        Ok(Finding::LookedUp(number, Arc::new(replies)))
    }
}
