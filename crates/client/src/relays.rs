//! Which relays a client prefers, and how long it gives one to itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use lanternfold_protocol::Peer;
use parking_lot::Mutex;

/// A pin is late after twice as long as quick ones take, and this more.
const LATENESS: Duration = Duration::from_millis(25);
/// The first pin has a connection to open, over a link that we know nothing of.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);

pub struct Relays {
    home: usize,
    /// How many times the first choice has been given up.
    moves: AtomicUsize,
    /// Falls to a quicker pin at once and rises slowly, so it follows the reader's link rather than a relay's queue.
    quick_pin: Mutex<Option<Duration>>,
}

#[derive(Clone)]
pub struct Choice {
    pub peer: Arc<Peer>,
    /// After this many moves it is the first choice.
    turn: usize,
}

impl Relays {
    pub fn new(home: usize) -> Self {
        Self { home, moves: AtomicUsize::new(0), quick_pin: Mutex::default() }
    }

    /// Each of `relays` once, the preferred first.
    pub fn in_order(&self, relays: &[Arc<Peer>]) -> impl Iterator<Item = Choice> {
        let turns = (self.moves.load(Relaxed)..).take(relays.len());
        turns.map(|turn| Choice { peer: relays[self.position(turn, relays.len())].clone(), turn })
    }

    /// The rest of `home` decides which comes second, so the readers of a failing relay do not all go to its neighbour.
    fn position(&self, turn: usize, count: usize) -> usize {
        let step = match turn % count {
            0 => 0,
            turn => 1 + (self.home / count + turn) % (count - 1),
        };
        (self.home + step) % count
    }

    /// Moves on, if `relay` is still the first choice. Being slow or full is no reason to: that passes, and readers
    /// who moved would be spread unevenly for good.
    pub fn give_up(&self, relay: &Choice) {
        _ = self.moves.compare_exchange(relay.turn, relay.turn + 1, Relaxed, Relaxed);
    }

    /// How long a pin may take before another relay is asked too.
    pub fn patience(&self) -> Duration {
        self.quick_pin.lock().map_or(FIRST_PATIENCE, |quick| 2 * quick + LATENESS)
    }

    pub fn note_pin(&self, took: Duration) {
        let mut quick = self.quick_pin.lock();
        *quick = Some(quick.map_or(took, |quick| took.min((quick * 15 + took) / 16)));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_relay_comes_once_in_any_run_of_turns() {
        for count in 1..12 {
            for first in 0..2 * count {
                let relays = Relays::new(5 + 7 * first);
                let positions: BTreeSet<_> = (first..first + count).map(|turn| relays.position(turn, count)).collect();
                assert_eq!(positions, (0..count).collect());
            }
        }
    }

    #[test]
    fn the_readers_of_one_relay_scatter_over_all_the_others() {
        let seconds: BTreeSet<_> = (0..9).map(|tens| Relays::new(10 * tens + 3).position(1, 10)).collect();
        assert_eq!(seconds, (0..10).filter(|&position| position != 3).collect());
    }

    #[test]
    fn patience_follows_a_slower_link_but_not_one_slow_pin() {
        let (relays, ms) = (Relays::new(0), Duration::from_millis);
        [10, 400, 10].into_iter().for_each(|took| relays.note_pin(ms(took)));
        assert_eq!(relays.patience(), ms(45));
        (0..20).for_each(|_| relays.note_pin(ms(200)));
        assert!(relays.patience() > ms(250));
    }
}
