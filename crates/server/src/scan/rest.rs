//! Short rests, for a scan that competes with other servers for its machine's cores.
//!
//! With more scans than cores, and none that ever sleeps, the system leaves some alone on a core and others paired for
//! seconds. The lucky ones spend their core on small batches, while every retrieval waits for the unlucky ones. A rest
//! frees a core, and the system then moves a waiting scan to it. Rests follow from times and counts alone.

use std::time::Duration;

/// A thread that runs for less than this part of the time in which it could is competing.
const UNCONTENDED: f64 = 0.9;
/// A rest, as a part of the processor time before it.
const REST: f64 = 0.25;
/// A scan with this many queries is behind, and needs all that it can get.
const BEHIND: usize = 192;
/// Shorter rests are saved up, because each costs two switches of context.
const SHORTEST: f64 = 0.001;
/// What is left of a unit's weight in the averages after each further unit.
const MEMORY: f64 = 0.99;

/// One thread's account, in seconds.
#[derive(Default)]
pub(crate) struct Rests {
    ran: f64,
    elapsed: f64,
    due: f64,
}

impl Rests {
    /// The rest to take after a unit that `took` this long, and in that time `ran` for this long.
    pub fn after_unit(&mut self, batch: usize, ran: Duration, took: Duration) -> Option<Duration> {
        self.ran = self.ran * MEMORY + ran.as_secs_f64();
        // A pause of the whole process says nothing of competition.
        self.elapsed = self.elapsed * MEMORY + took.min(ran * 2 + Duration::from_millis(20)).as_secs_f64();
        if batch < BEHIND && self.ran < UNCONTENDED * self.elapsed {
            self.due += REST * ran.as_secs_f64();
        }
        (self.due >= SHORTEST).then(|| Duration::from_secs_f64(std::mem::take(&mut self.due)))
    }
}

/// The processor time that this thread has used.
pub(crate) fn thread_time() -> Duration {
    cfg_select! {
        unix => rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
        _ => Duration::ZERO,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds of rest in 1,000 units that each ran for 2.
    fn rested(rests: &mut Rests, batch: usize, took_ms: u64) -> u128 {
        let unit = |_| rests.after_unit(batch, Duration::from_millis(2), Duration::from_millis(took_ms));
        (0..1000).filter_map(unit).sum::<Duration>().as_millis()
    }

    #[test]
    fn only_a_scan_that_competes_and_is_not_behind_rests() {
        let rests = [(8, 2), (8, 4), (250, 4)].map(|(batch, took)| rested(&mut Rests::default(), batch, took));
        assert_eq!(rests, [0, 500, 0]);
    }

    #[test]
    fn rests_end_soon_after_the_competition_does() {
        let mut rests = Rests::default();
        rested(&mut rests, 8, 4);
        assert!(rested(&mut rests, 8, 2) < 150);
        assert_eq!(rested(&mut rests, 8, 2), 0);
    }
}
