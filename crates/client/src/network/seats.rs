//! Which relays hold the seats that a client takes in turn. Relays are known here by their rank in the client's own order.
//!
//! A relay that is slow for reasons of its own asks some of its readers to move on. It can give up only its own seat, and has no
//! say in who gets that. Each seat has relays of its own, so one relay never carries two turns running.

use std::time::Duration;

use lanternfold_protocol::runtime::Instant;

/// So many relays are taken in turn. With more, a reader would seldom find a connection open.
pub const IN_TURN: usize = 3;
/// Each move costs a connection and parking anew. So between two retrievals the pauses after them grow.
const PAUSE_SECONDS: [u64; 5] = [2, 8, 30, 120, 600];

#[derive(Default)]
pub struct Seats {
    /// How often each has changed hands.
    moves: [usize; IN_TURN],
    /// When one last did, and how many have since the last retrieval.
    last: Option<(Instant, usize)>,
}

impl Seats {
    /// All of so many relays, those with a seat first.
    pub fn ranks(&self, count: usize) -> Vec<usize> {
        let mut ranks = Vec::from_iter(0..count);
        (0..IN_TURN.min(count)).for_each(|seat| ranks.swap(seat, self.holder(seat, count)));
        ranks
    }

    /// Gives this relay's seat to the next of that seat's, if it has one and the last move was long enough ago.
    pub fn move_on(&mut self, rank: usize, count: usize, now: Instant) {
        let pause = |moves: usize| Duration::from_secs(PAUSE_SECONDS[moves.clamp(1, PAUSE_SECONDS.len()) - 1]);
        let (seat, may_move) = (rank % IN_TURN, self.last.is_none_or(|(at, moves)| now - at >= pause(moves)));
        if may_move && self.holder(seat, count) == rank {
            self.moves[seat] += 1;
            self.last = Some((now, self.last.map_or(0, |(_, moves)| moves) + 1));
        }
    }

    pub fn note_retrieval(&mut self) {
        self.last.iter_mut().for_each(|(_, moves)| *moves = 0);
    }

    fn holder(&self, seat: usize, count: usize) -> usize {
        seat + IN_TURN * (self.moves[seat] % (count - seat).div_ceil(IN_TURN))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_relay_can_give_up_only_its_own_seat_and_never_gets_another() {
        for seed in 0..200 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (count, mut seats, mut now) = (rng.random_range(1..20), Seats::default(), Instant::now());
            for _ in 0..100 {
                let (before, asking) = (seats.ranks(count), rng.random_range(0..count));
                now += Duration::from_secs(2);
                seats.note_retrieval();
                seats.move_on(asking, count, now);
                let mut after = seats.ranks(count);
                for seat in 0..IN_TURN.min(count) {
                    let has_a_successor = seat + IN_TURN < count;
                    assert_eq!(after[seat] != before[seat], before[seat] == asking && has_a_successor, "seed {seed}");
                    assert_eq!(after[seat] % IN_TURN, seat, "seed {seed}");
                }
                after.sort_unstable();
                assert_eq!(after, Vec::from_iter(0..count), "seed {seed}");
            }
        }
    }

    #[test]
    fn relays_that_all_send_a_reader_on_cannot_keep_it_moving() {
        let (mut seats, began) = (Seats::default(), Instant::now());
        (0..3600).for_each(|second| seats.move_on(seats.ranks(32)[0], 32, began + Duration::from_secs(second)));
        assert_eq!(seats.moves, [10, 0, 0]);
    }
}
