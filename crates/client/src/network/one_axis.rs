//! Queries of one axis, for when a route says that [few servers are whole](Refusal::FewWhole).
//!
//! A set takes 240 bytes for each stripe, which on a slow line is longer than a snapshot lasts. So it goes to the relay
//! before its snapshot is chosen, and in parts, whose replies show that it is getting on. Every set is made afresh, and
//! all of this follows from the refusal, the library's size and the clock.

use futures::{StreamExt, TryStreamExt};
use lanternfold_protocol::fresh;
use lanternfold_protocol::messages::{Park, ParkingId};
use lanternfold_protocol::queries::{Axes, Prepared, Span};
use lanternfold_protocol::{Members, Refusal, offload};
use tokio::sync::OwnedSemaphorePermit;

use super::NetworkHalf;
use super::failover::Attempt;
use super::following::Keys;

/// A part has as many queries as fit this, or else one.
const PART_BYTES: usize = 128 << 10;
/// These fill a line of 80 Mbit/s to a relay that is 40 ms away.
const PARTS_AT_ONCE: usize = 4;

/// A set of one axis that is ready to be aimed.
pub struct LargeSet {
    prepared: Prepared,
    parked: Option<ParkingId>,
    room: OwnedSemaphorePermit,
    made_for: (u64, usize),
    /// The [run](super::continuity::Continuity::run) in which its making began.
    pub run: u64,
}

impl NetworkHalf {
    /// Makes a set for a span of so many stripes, and sends it to the attempt's relay.
    pub(super) async fn large_set(
        &self,
        attempt: &Attempt<'_>,
        keys: &Keys,
        span: Span,
        stripes: usize,
    ) -> Result<LargeSet, Refusal> {
        let (members, offers) = (self.members(), keys.offers.clone());
        let (scheme, made_for) = (members.roster.scheme.with_one_axis(), LargeSet::need(&members, stripes));
        let [query, aim] = span.lengths(&scheme, made_for.1);
        if query + aim > Axes::MOST_BYTES {
            return Err(Refusal::FewWhole);
        }
        // The most that is on the line between one sign of progress and the next.
        let (relay, in_a_part) = (attempt.route.relay(), (PART_BYTES / query).clamp(1, scheme.servers));
        let (in_all, stride) = match relay {
            Some(_) => (scheme.servers * query + aim, aim.max(PARTS_AT_ONCE * in_a_part * query)),
            None => (scheme.servers * (query + aim), usize::MAX),
        };
        let stride = stride.min(in_all);
        attempt.take_the_line(stride).await;
        let room = self.room.take(in_all).await;

        let run = self.following.continuity.run();
        let prepare = offload(move || Prepared::with_axes(&members, &offers, span, Axes::One, stripes));
        let (prepared, id) = (attempt.preparing(prepare).await, fresh::random());
        if let Some(relay) = relay {
            let sealed = &prepared.sealed;
            let park = |first: usize| async move {
                let sealed = Vec::from_iter(sealed[first..].iter().take(in_a_part).cloned());
                attempt.note_upload(sealed.len() * query, stride);
                relay.call(Park { id, first: first as u8, sealed }).await.inspect(|()| attempt.note_upload(0, stride))
            };
            let parts = futures::stream::iter((0..scheme.servers).step_by(in_a_part));
            parts.map(park).buffer_unordered(PARTS_AT_ONCE).try_collect::<()>().await?;
        }
        attempt.note_upload(if relay.is_some() { aim } else { in_all }, stride);
        Ok(LargeSet { prepared, parked: relay.map(|_| id), room, made_for, run })
    }
}

impl LargeSet {
    /// Whether it serves for a span of so many stripes.
    pub fn fits(&self, members: &Members, stripes: usize) -> bool {
        self.made_for == Self::need(members, stripes)
    }

    /// The queries, what the attempt's relay has them under, and their room, which is to be held until they are answered.
    pub fn into_parts(self) -> (Prepared, Option<ParkingId>, Option<OwnedSemaphorePermit>) {
        (self.prepared, self.parked, Some(self.room))
    }

    fn need(members: &Members, stripes: usize) -> (u64, usize) {
        (members.roster.version, Axes::One.stripes(stripes))
    }
}
