//! Where queries wait for their scans, each kind apart, and what the server tells relays of that.

use lanternfold_net::queue::{Claim, Place, Queue, Queues};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::burden::{Burden, Kind};
use lanternfold_protocol::messages::{Ask, Sums};
use lanternfold_protocol::timing::QUERY_LIFETIME;
use lanternfold_protocol::trust::PublicKey;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::scan::LARGEST_BATCH;

/// The rate of sending is a mean over about so many seconds. Relays act on it a second later, so a shorter one would swing.
const MEMORY: f32 = 2.0;

pub(crate) struct Places {
    /// Each relay has a line of its own, and readers without one share another.
    queues: Queues<Option<PublicKey>>,
    /// Those readers first wait here, as they would at a relay, so that they neither crowd the others out nor are shed less.
    doors: Queues<()>,
    /// The bytes of sums, of which the older count less, as they stood then.
    sent: Mutex<(f32, Instant)>,
}

/// One query's places. Dropping it gives them up.
pub(crate) struct Held<'a>(Place<'a, Option<PublicKey>>, Option<Place<'a, ()>>);

impl Places {
    pub fn new() -> Self {
        let (queues, doors) = (Queues::of_a_server(LARGEST_BATCH), Queues::of_a_door(1, usize::MAX));
        Self { queues, doors, sent: Mutex::new((0.0, Instant::now())) }
    }

    pub async fn enter(&self, &Ask { span, relay, ticket, .. }: &Ask) -> Result<Held<'_>, Refusal> {
        let (queue, door) = (self.queues.of(Kind::of(span)), self.doors.of(Kind::of(span)));
        // A query carries no deadline, which would tell one reader from another. Its sender cancels it when the time is up.
        let deadline = Instant::now() + QUERY_LIFETIME;
        let admission = match relay {
            Some(_) => None,
            None => Some(door.admit(Claim { line: (), ticket, is_hedge: false, deadline }, queue.strain()).await?),
        };
        Ok(Held(queue.enter(Claim { line: relay, ticket, is_hedge: false, deadline }).await?, admission))
    }

    /// That of plain retrievals.
    pub fn plain_queue(&self) -> &Queue<Option<PublicKey>> {
        self.queues.of(Kind::Documents)
    }

    /// Whether a reader without a relay had better send no query.
    pub fn wards_off(&self) -> bool {
        self.doors.of(Kind::Documents).wards_off(())
    }

    pub fn note_sent(&self, Sums(sums): &Sums) {
        self.count_sent(sums.iter().map(|sum| sum.masked.len()).sum());
    }

    pub fn burden(&self) -> Burden {
        let strains = Kind::ALL.map(|kind| self.queues.of(kind).strain());
        Burden { strains, sending_mb: (self.count_sent(0) / MEMORY / 1e6) as u16 }
    }

    fn count_sent(&self, more: usize) -> f32 {
        let ((bytes, at), now) = (&mut *self.sent.lock(), Instant::now());
        *bytes = *bytes * (-(now - std::mem::replace(at, now)).as_secs_f32() / MEMORY).exp() + more as f32;
        *bytes
    }
}

impl Held<'_> {
    /// As [`Place::finish`].
    pub fn finish(self) {
        self.0.finish();
        self.1.into_iter().for_each(Place::finish);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_rate_of_sending_follows_what_is_sent_and_fades() {
        let places = Places::new();
        for _ in 0..1500 {
            tokio::time::advance(Duration::from_millis(10)).await;
            places.count_sent(1_500_000);
        }
        assert_eq!(places.burden().sending_mb, 150);
        tokio::time::advance(Duration::from_secs(12)).await;
        assert_eq!(places.burden(), Burden::default());
    }
}
