//! Finding what has changed in a few seats from what has changed in as few pieces.
//!
//! Coding is linear and goes column by column. All bytes here are in a seat's own order, into which [`Scheme::collect`] also
//! puts a piece, and begin with the first lane.

use lanternfold_field::multiply_add;

use crate::Scheme;
use crate::linear::{invert, lagrange};

/// The weight of each seat in each share's piece.
pub struct Changes {
    scheme: Scheme,
    /// By share, and then by point.
    weights: Vec<u8>,
}

/// That these seats are the only ones that have changed.
pub struct Guess {
    seats: Vec<usize>,
    /// For each lane, the matrix from the shares' changes to the seats'.
    lanes: Vec<Vec<u8>>,
}

impl Changes {
    /// For any stripe of this scheme.
    pub fn new(scheme: Scheme) -> Self {
        let points = Vec::from_iter(0..scheme.seats as u8);
        Self { scheme, weights: lagrange(&points, (0..scheme.servers).map(|share| scheme.alpha(share))) }
    }

    /// Adds to some columns of a share's piece what these seats have there.
    pub fn add_coded(&self, share: usize, seats: &[(usize, impl AsRef<[u8]>)], coded: &mut [u8]) {
        let (mut weights, mut inputs) = (Vec::new(), Vec::new());
        for (nth, hand) in coded.chunks_mut(Scheme::DEALT_BYTES).enumerate() {
            weights.clear();
            weights.extend(seats.iter().map(|(seat, _)| self.weight(share, *seat, nth % self.scheme.lanes)));
            inputs.clear();
            inputs.extend(seats.iter().map(|(_, bytes)| &bytes.as_ref()[nth * Scheme::DEALT_BYTES..][..hand.len()]));
            multiply_add(&weights, &inputs, &mut [hand]);
        }
    }

    /// For as many different `shares` as `seats`. Any will do, since the weights are a Cauchy matrix but for factors.
    pub fn guess(&self, seats: Vec<usize>, shares: &[usize]) -> Guess {
        let row = |share, lane| seats.iter().map(|&seat| self.weight(share, seat, lane)).collect();
        let lanes = (0..self.scheme.lanes).map(|lane| invert(shares.iter().map(|&share| row(share, lane)).collect()));
        Guess { lanes: lanes.collect(), seats }
    }

    fn weight(&self, share: usize, seat: usize, lane: usize) -> u8 {
        self.weights[share * self.scheme.seats + usize::from(self.scheme.beta(seat, lane))]
    }
}

impl Guess {
    /// What was added to each of its seats, given what was added to each of its shares' pieces.
    pub fn solve(&self, shares: &[Vec<u8>]) -> Vec<(usize, Vec<u8>)> {
        let mut seats = Vec::from_iter(self.seats.iter().map(|&seat| (seat, vec![0; shares[0].len()])));
        for (at, matrix) in (0..shares[0].len()).step_by(Scheme::DEALT_BYTES).zip(self.lanes.iter().cycle()) {
            let hand = at..at + Scheme::DEALT_BYTES;
            let inputs = Vec::from_iter(shares.iter().map(|share| &share[hand.clone()]));
            multiply_add(matrix, &inputs, &mut Vec::from_iter(seats.iter_mut().map(|(_, it)| &mut it[hand.clone()])));
        }
        seats
    }
}
