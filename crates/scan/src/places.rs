//! How many queries may board the scan.
//!
//! A retrieval needs nearly all servers, so when they are full they must turn away the same queries. They agree on the
//! ranking. To agree on the cut-off too, each gives out its places evenly over a turn: places that came free in bunches
//! would go to whoever happened to wait at that moment, which differs from server to server.

use std::time::Duration;

/// Larger batches are no more efficient.
const LARGEST_BATCH: f64 = 256.0;
const SMALLEST_BATCH: f64 = 16.0;
/// The batch is kept small enough for a turn to take no longer than this.
const LONGEST_TURN: Duration = Duration::from_millis(1200);

pub(crate) struct Places {
    per_turn: f64,
    free: f64,
}

impl Places {
    pub fn new() -> Self {
        Self { per_turn: LARGEST_BATCH, free: 0.0 }
    }

    /// The scan has moved on by this part of a turn. Half a turn's places can be saved up for a burst.
    pub fn release(&mut self, turns: f64) {
        self.free = (self.free + self.per_turn * turns).min(self.per_turn / 2.0);
    }

    /// Takes as many of the places wanted as are free.
    pub fn take(&mut self, wanted: usize) -> usize {
        let taken = wanted.min(self.free as usize);
        self.free -= taken as f64;
        taken
    }

    /// Learns from a query's ride, during which the scan did the work of this many whole answers.
    pub fn learn(&mut self, ride: Duration, answers: f64) {
        let fitting = answers * LONGEST_TURN.div_duration_f64(ride.max(Duration::from_micros(1)));
        // A quick ride in a small batch does not show that a large one would be slow.
        let per_turn = if ride > LONGEST_TURN { fitting } else { fitting.max(self.per_turn + 0.25) };
        self.per_turn = per_turn.clamp(SMALLEST_BATCH, LARGEST_BATCH);
    }

    /// Turns too slow for anyone to finish must still shrink the batch. A short ride says nothing, as units differ.
    pub fn learn_from_cancelled(&mut self, ride: Duration, answers: f64) {
        if ride > LONGEST_TURN {
            self.learn(ride, answers);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a crowd gets at each of a turn's 32 units, once the saved places are gone.
    fn crowded_turn(places: &mut Places) -> Vec<usize> {
        places.take(usize::MAX);
        let board = |_| {
            places.release(1.0 / 32.0);
            places.take(usize::MAX)
        };
        (0..32).map(board).collect()
    }

    #[test]
    fn a_crowd_boards_evenly_over_the_turn() {
        assert_eq!(crowded_turn(&mut Places::new()), [8; 32]);
    }

    #[test]
    fn many_slow_rides_of_one_turn_shrink_the_batch_only_to_what_fits() {
        let mut places = Places::new();
        (0..256).for_each(|_| places.learn(LONGEST_TURN * 2, 256.0));
        assert_eq!(crowded_turn(&mut places), [4; 32]);
    }

    #[test]
    fn a_ride_cancelled_after_a_few_small_units_does_not_grow_the_batch() {
        let mut places = Places::new();
        places.learn_from_cancelled(LONGEST_TURN * 2, 256.0);
        places.learn_from_cancelled(Duration::from_millis(20), 8.0);
        assert_eq!(crowded_turn(&mut places), [4; 32]);
    }

    #[test]
    fn one_quick_turn_undoes_a_stall() {
        let mut places = Places::new();
        places.learn(Duration::from_secs(10), 1.0);
        assert_eq!(crowded_turn(&mut places).iter().sum::<usize>(), 16);
        places.learn(Duration::from_millis(30), 8.0);
        assert_eq!(crowded_turn(&mut places), [8; 32]);
    }
}
