//! What a gatherer's own machine and line add to its waits.
//!
//! Whatever holds up most of one retrieval's answers on their way is near the gatherer, since the servers have nothing else in
//! common. So a few servers cannot make it look slow.

use std::time::Duration;

use lanternfold_protocol::runtime::Instant;

/// The mean is over about so many seconds, so that one stall does not make a slow machine.
const MEMORY: f32 = 5.0;
/// It counts as having seen so many more retrievals, all on time. So it falls when nobody reads.
const BENEFIT_OF_THE_DOUBT: f32 = 10.0;
/// A longer delay counts as so many seconds. It is likelier to be a pause or a partition, which readers notice themselves.
const LONGEST: f32 = 0.25;

#[derive(Default)]
pub(crate) struct Lag {
    /// The number of retrievals and the sum of the squares of their delays, as they stood then.
    tally: Option<(Instant, f32, f32)>,
}

impl Lag {
    /// Half of one retrieval's answers spent so many seconds longer on their way than their round trips.
    pub fn note(&mut self, delay: f32, now: Instant) {
        let (count, squares) = self.faded(now);
        self.tally = Some((now, count + 1.0, squares + delay.clamp(0.0, LONGEST).powi(2)));
    }

    /// The root of the mean square.
    pub fn at(&self, now: Instant) -> Duration {
        let (count, squares) = self.faded(now);
        Duration::from_secs_f32((squares / (count + BENEFIT_OF_THE_DOUBT)).sqrt())
    }

    fn faded(&self, now: Instant) -> (f32, f32) {
        self.tally.map_or((0.0, 0.0), |(then, count, squares)| {
            let left = (-now.saturating_duration_since(then).as_secs_f32() / MEMORY).exp();
            (count * left, squares * left)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In milliseconds, so long after 20 s of 20 retrievals a second, with these delays in milliseconds.
    fn lag(delay: fn(u32) -> f32, later: u64) -> u128 {
        let (mut lag, began) = (Lag::default(), Instant::now());
        (0..400).for_each(|nth| lag.note(delay(nth) / 1e3, began + Duration::from_millis(50) * nth));
        lag.at(began + Duration::from_secs(20 + later)).as_millis()
    }

    #[test]
    fn frequent_stalls_count_and_one_pause_soon_does_not() {
        assert!(lag(|_| 8.0, 0) <= 8);
        assert!(lag(|nth| if nth % 10 == 0 { 150.0 } else { 8.0 }, 0) >= 40);
        assert!(lag(|nth| if nth == 250 { 9000.0 } else { 8.0 }, 0) <= 15);
    }

    #[test]
    fn a_relay_that_its_readers_have_left_is_cleared() {
        assert!(lag(|_| 200.0, 0) > 150 && lag(|_| 200.0, 45) < 15);
    }
}
