//! Telling a relay that trickles from a slow line of our own. Both bring a reply slowly, but only on a line with room has
//! another relay lately brought one quickly. All of it follows from counts of bytes and the clock.

use std::time::Duration;

use lanternfold_protocol::runtime::Instant;
use lanternfold_protocol::timing::RELAY_SILENCE;
use lanternfold_protocol::{Moved, Progress};

/// A reply trickles if it comes so many times slower than another relay's did.
const TIMES_SLOWER: f64 = 3.0;

/// An attempt's wait for its next reply.
pub struct Wait {
    /// Of the attempt's calls for folds.
    pub progress: Progress,
    since: Instant,
    /// What the calls had moved then, and what the whole device had received.
    before: (Moved, u64),
    /// By when the reply had begun.
    begun: Option<Instant>,
}

/// A retrieval that some relay has served.
#[derive(Clone, Copy)]
pub struct Served {
    pub at: Instant,
    pub took: Duration,
}

impl Wait {
    /// The device has `received` so many bytes, over all its links.
    pub fn begin(received: u64) -> Self {
        Self { progress: Progress::default(), since: Instant::now(), before: (Moved::default(), received), begun: None }
    }

    /// A reply has come.
    pub fn renew(&mut self, received: u64) {
        (self.since, self.before, self.begun) = (Instant::now(), (self.progress.moved(), received), None);
    }

    /// How much longer it may go on like this, by the measure of what an `other` relay has served. `None` while nothing has
    /// come: that is a queue at the relay or the servers, which another attempt would only lengthen.
    pub fn time_left(&mut self, other: Served, received: u64, fold_bytes: usize) -> Option<Duration> {
        let (moved, (before, received_before)) = (self.progress.moved(), self.before);
        let own = moved.received - before.received;
        if own == 0 && moved.ahead - before.ahead < fold_bytes as u64 {
            return None;
        }
        // The device's other reads may be what fills the line, unless one of them has just overtaken this one.
        let has_overtaken = other.at >= self.since + other.took;
        let bytes = if has_overtaken { own } else { received - received_before };
        let folds = (bytes as f64 / fold_bytes as f64).max(1.0);
        let left = other.took.mul_f64(TIMES_SLOWER * folds).max(RELAY_SILENCE).saturating_sub(self.since.elapsed());
        // After a wait in a queue it may still come at the line's full rate.
        let begun = *self.begun.get_or_insert(moved.last?);
        Some(left.max(other.took.mul_f64(folds).saturating_sub(begun.elapsed())))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const FOLD: usize = 256 << 10;

    fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_has_three_times_as_long_as_the_line_needed_for_all_that_it_brings() {
        let (mut wait, earlier) = (Wait::begin(0), |took| Served { at: Instant::now() - ms(500), took: ms(took) });
        advance(ms(500)).await;
        wait.progress.note_ahead(5000);
        assert_eq!(wait.time_left(earlier(10), 5000, FOLD), None);

        wait.progress.note_received(1000);
        let mut left =
            |other, received: usize| wait.time_left(other, received as u64, FOLD).map(|left| left.as_millis());
        assert_eq!([left(earlier(10), 1000), left(earlier(500), 1000)], [Some(300), Some(1000)]);
        assert_eq!(left(earlier(250), 4 * FOLD), Some(2500));
        assert_eq!(left(Served { at: Instant::now(), took: ms(250) }, 4 * FOLD), Some(300));
    }
}
