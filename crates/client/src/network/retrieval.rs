//! The steps of a retrieval: pin, catch up, have the queries made, and send them.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_protocol::catalog::{Head, Limits, ReadersPart};
use lanternfold_protocol::queries::{Aimed, Prepared};
use lanternfold_protocol::timing::LONG_CATCH_UP;
use lanternfold_protocol::{Refusal, offload};
use tokio::time::Instant;

use super::failover::{Attempt, AttemptError, Failover, LONGEST_DOWNLOAD};
use super::mirror::Mirror;
use super::plan::Stage;
use super::route::Answered;
use super::{NetworkHalf, NewestHead, long};
use crate::Error;
use crate::handover::{Aim, Aimer, Class, Order, Received};

/// Fetching up to this many commits is part of any retrieval. More is a download, which the deadline waits for.
const SHORT_CATCH_UP: u64 = 32;

impl NetworkHalf {
    /// Fetches the replies to whatever queries `aimer` supplies, a set for each slot of the class.
    pub async fn retrieve(&self, newest: &NewestHead, class: Class, aimer: Aimer) -> Result<Received, Error> {
        let answered = Failover::new(self).run(|attempt| self.attempt(attempt, newest, class, &aimer)).await?;
        let replies = answered.into_iter().map(|(set, answered)| answered.with_spares().map(move |all| (set, all)));
        Ok(Received { replies: join_all(replies).await, at: Instant::now() })
    }

    /// Only pins and catches up, for the index or the listing. Returns the newest snapshot's number.
    pub async fn refresh(&self, mirror: &Mirror<impl ReadersPart>, newest: &NewestHead) -> Result<u64, Error> {
        Failover::new(self).run(|attempt| self.refresh_by(attempt, mirror, newest)).await
    }

    /// One try at a retrieval, by one route. Returns the replies for each slot, with the number of their set of queries.
    async fn attempt(
        &self,
        attempt: Attempt<'_>,
        newest: &NewestHead,
        class: Class,
        aimer: &Aimer,
    ) -> Result<Vec<(usize, Answered)>, AttemptError> {
        // 1. Learn the newest head.
        let head = self.pin(&attempt, newest).await?;

        // 2. Bring the index up to it. If that took so long that servers may have dropped the snapshot, pin again.
        let pinned_at = Instant::now();
        let index = self.catch_up(&attempt, &self.index, head).await?;
        let stripes = index.stripes_at(head.id).map_err(Refusal::from)?;
        let stripes = stripes.filter(|_| pinned_at.elapsed() <= LONG_CATCH_UP).ok_or(AttemptError::Afresh)?;

        // 3. For each slot, prepare queries, have the secret half aim them, and send them.
        let members = self.members();
        let fetch = |part| {
            let (attempt, members, index) = (&attempt, &members, index.clone());
            async move {
                let (scheme, limits, keys) = (members.roster.scheme, Limits::of(&members.roster), members.clone());
                let Prepared { sealed, secrets } = offload(move || Prepared::new(&keys, stripes)).await;
                let Aim { number, bytes } = aimer.aim(Order { part, head, index, scheme, limits, secrets }).await?;
                Ok((number, self.query(attempt, members, Aimed { head, sealed, aim: bytes }).await?))
            }
        };
        if class != Class::Plain {
            return Ok(long::fetch_all(&attempt, class, self.rate, fetch).await?);
        }
        let answered = fetch(0).await?;
        attempt.note_served();
        Ok(vec![answered])
    }

    async fn refresh_by(
        &self,
        attempt: Attempt<'_>,
        mirror: &Mirror<impl ReadersPart>,
        newest: &NewestHead,
    ) -> Result<u64, AttemptError> {
        let head = self.pin(&attempt, newest).await?;
        self.catch_up(&attempt, mirror, head).await?;
        Ok(head.number())
    }

    /// Brings a part of the catalog up to `head`, or finds it there or beyond.
    async fn catch_up<P: ReadersPart>(
        &self,
        attempt: &Attempt<'_>,
        mirror: &Mirror<P>,
        head: Head,
    ) -> Result<Arc<P>, AttemptError> {
        if mirror.id().is_some_and(|have| head.number() <= have.number + SHORT_CATCH_UP) {
            mirror.advance(&self.history(&attempt.route, false), head.id, self.relays.patience()).await?;
        } else {
            attempt.reach(Stage::Downloading);
            mirror.advance(&self.history(&attempt.route, true), head.id, LONGEST_DOWNLOAD).await?;
            attempt.reach(Stage::Working);
        }
        let roster = &self.members().roster;
        if let Some(endorsement) = roster.endorsement.filter(|_| head.is_void(roster)) {
            // Its signer was revoked while we followed it.
            self.forget_catalog(endorsement.since).await.map_err(AttemptError::Final)?;
        }
        mirror.view().ok_or(AttemptError::Afresh)
    }
}
