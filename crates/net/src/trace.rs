//! When each step of a retrieval happened on this node, for whoever wants to know where the time goes.
//!
//! A trace holds times, sizes, kinds, the numbers of shares and a ticket, and its types have room for nothing else. Which
//! retrievals are traced follows from the ticket alone, a random number that the relay and the servers all see, so they
//! trace the same ones. Nothing is recorded before [`switch_on`], which only a node calls, and nothing ever waits for a trace.

use std::sync::OnceLock;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use lanternfold_protocol::queries::Span;
use lanternfold_protocol::runtime::Instant;

/// One ticket in so many is traced.
const ONE_IN: u32 = 4;
/// Enough for three calls to each of 40 servers. Later steps are left out.
const MOST_STEPS: usize = 256;
/// While so many timelines wait to be written, further ones are left out.
const MOST_WAITING: usize = 1024;

static FINISHED: OnceLock<SyncSender<Timeline>> = OnceLock::new();

/// Something that happened to a retrieval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Step {
    /// Before its timeline began, it had waited so long in a relay's queue.
    Queued { micros: u32 },
    /// Its queries cover this, as every peer can see.
    Covers(Covered),
    /// A relay asked a server for so many sums. A second call to one share is a second round trip.
    Asked { share: u8, sums: u8 },
    /// That server's reply came.
    Answered { share: u8 },
    /// Its refusal came, or the call failed.
    Refused { share: u8 },
    /// The relay had sums that decode, each of this size.
    Enough { sum_bytes: u32 },
    /// A server had the snapshot.
    Found,
    /// It had a place in the scan.
    Placed,
    /// One of a server's workers answered, after it had had the query for so long. Such a timeline has no ticket, but the
    /// query's number at that server, and its shares are the workers' parts.
    Worked { share: u8, micros: u32 },
    /// It had the sums, masked and ready to send.
    Summed,
}

/// The kind of a [`Span`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Covered {
    Documents,
    Directory,
    Range,
    Blocks,
    Hands,
}

// No key, seed, address, text or pointer to one fits in a step.
const _: () = assert!(size_of::<Step>() <= 8 && align_of::<Step>() <= 4);

impl Step {
    /// For queries over this span.
    pub fn covering(span: Span) -> Self {
        Self::Covers(match span {
            Span::Documents => Covered::Documents,
            Span::Directory(_) => Covered::Directory,
            Span::Range(_) => Covered::Range,
            Span::Blocks => Covered::Blocks,
            Span::Hands(_) => Covered::Hands,
        })
    }

    /// For a wait that ends now.
    pub fn queued_since(arrived: Instant) -> Self {
        Self::Queued { micros: arrived.elapsed().as_micros().try_into().unwrap_or(u32::MAX) }
    }
}

/// What happened to one retrieval on this node.
pub struct Timeline {
    /// The retrieval's.
    pub ticket: u32,
    /// When a server got its query, or a relay began to ask.
    pub began: Instant,
    /// Each with its time since then.
    pub steps: Vec<(Step, Duration)>,
    /// Until it was answered, refused or cancelled.
    pub lasted: Duration,
}

/// Collects a [`Timeline`], and hands that over when it is dropped. For most retrievals it does nothing.
pub struct Trace(Option<(Timeline, &'static SyncSender<Timeline>)>);

/// Begins to trace in this process, and returns the finished timelines. `None` if it has begun before.
pub fn switch_on() -> Option<Receiver<Timeline>> {
    let (finished, timelines) = sync_channel(MOST_WAITING);
    FINISHED.set(finished).ok().map(|()| timelines)
}

impl Trace {
    /// Its times count from now.
    pub fn begin(ticket: u32) -> Self {
        Self::begin_for(FINISHED.get(), ticket)
    }

    fn begin_for(finished: Option<&'static SyncSender<Timeline>>, ticket: u32) -> Self {
        let timeline = || Timeline { ticket, began: Instant::now(), steps: Vec::new(), lasted: Duration::ZERO };
        // Not 0, which all urgent queries have.
        Self(finished.filter(|_| ticket % ONE_IN == 1).map(|finished| (timeline(), finished)))
    }

    /// Records that this has just happened.
    pub fn note(&mut self, step: Step) {
        if let Some((timeline, _)) = self.0.as_mut().filter(|(timeline, _)| timeline.steps.len() < MOST_STEPS) {
            timeline.steps.push((step, timeline.began.elapsed()));
        }
    }
}

impl Drop for Trace {
    fn drop(&mut self) {
        if let Some((timeline, finished)) = self.0.take() {
            _ = finished.try_send(Timeline { lasted: timeline.began.elapsed(), ..timeline });
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn channel() -> (Option<&'static SyncSender<Timeline>>, Receiver<Timeline>) {
        let (finished, timelines) = sync_channel(MOST_WAITING);
        (Some(Box::leak(Box::new(finished))), timelines)
    }

    #[tokio::test(start_paused = true)]
    async fn the_ticket_alone_decides_what_is_traced_and_every_step_has_its_time() {
        let (mut rng, (finished, timelines)) = (StdRng::seed_from_u64(1), channel());
        for ticket in (0..8).chain((0..400).map(|ticket| ticket * 10_000_019)) {
            let (mut trace, mut steps, mut now) = (Trace::begin_for(finished, ticket), Vec::new(), Duration::ZERO);
            for _ in 0..rng.random_range(0..2 * MOST_STEPS) {
                let (share, pause) = (rng.random(), Duration::from_millis(rng.random_range(0..500)));
                let step = [Step::Answered { share }, Step::Refused { share }, Step::Summed][rng.random_range(0..3)];
                tokio::time::advance(pause).await;
                now += pause;
                trace.note(step);
                steps.push((step, now));
            }
            drop(trace);
            steps.truncate(MOST_STEPS);
            let traced = timelines.try_recv().ok().map(|timeline| (timeline.ticket, timeline.steps, timeline.lasted));
            assert_eq!(traced, (ticket % 4 == 1).then_some((ticket, steps, now)));
        }
    }

    #[test]
    fn nothing_is_recorded_until_it_is_switched_on() {
        assert!((0..8).all(|ticket| Trace::begin(ticket).0.is_none()));
    }

    #[test]
    fn a_writer_that_is_stuck_or_gone_holds_up_no_retrieval() {
        let (finished, timelines) = channel();
        (0..3 * MOST_WAITING).for_each(|_| drop(Trace::begin_for(finished, 1)));
        assert_eq!(timelines.try_iter().count(), MOST_WAITING);
        drop(timelines);
        drop(Trace::begin_for(finished, 1));
    }
}
