//! A shard of random pieces, and what its answers must be. It shares no check with the server.
//!
//! Each lane of each piece is summarised as a weighted sum of its blocks of 64 bytes. That is linear, so the summary of
//! a right answer is the query applied to the summaries.

use lanternfold_field::multiply_add;
use lanternfold_protocol::catalog::{CommitAttempt, Piece, Stripe};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_scheme::Scheme;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

type Summary = [u8; 64];

/// For each lane, each stripe's summary.
#[derive(Clone)]
pub struct Summaries(Vec<Vec<Summary>>);

pub struct Summariser {
    scheme: Scheme,
    weights: Vec<u8>,
}

impl Summariser {
    pub fn new(scheme: Scheme) -> Self {
        let weights = (0..scheme.answer_bytes() / size_of::<Summary>()).map(|_| rand::random_range(1..=255)).collect();
        Self { scheme, weights }
    }

    pub fn of_sum(&self, sum: &[u8]) -> Summary {
        let mut summary = [0; _];
        multiply_add(&self.weights, &sum.chunks(size_of::<Summary>()).collect::<Vec<_>>(), &mut [&mut summary]);
        summary
    }

    /// A new version of a stripe: share 0's piece, and its lanes' summaries. The other shares' pieces do not exist.
    pub fn random_stripe(&self, number: usize) -> (Stripe, Piece, Vec<Summary>) {
        let width = self.scheme.answer_bytes();
        let mut data = vec![0; self.scheme.lanes * width];
        SmallRng::seed_from_u64(rand::random()).fill_bytes(&mut data);
        let summaries = data.chunks(width).map(|lane| self.of_sum(lane)).collect();

        // Only coding a whole stripe makes a label, which for a full library would take minutes.
        let digests = vec![Digest::of_piece(&data); self.scheme.servers];
        let label = decode(&encode(&(CommitAttempt::default(), number as u32, digests))).expect("a label's fields");
        let piece = Piece { label, data: data.into() };
        let stripe = Stripe { width: width as u32, digest: Digest::default(), root: piece.label.root() };
        (stripe, piece, summaries)
    }
}

impl Summaries {
    pub fn new(by_stripe: &[Vec<Summary>]) -> Self {
        Self((0..by_stripe[0].len()).map(|lane| by_stripe.iter().map(|lanes| lanes[lane]).collect()).collect())
    }

    pub fn stripes(&self) -> usize {
        self.0[0].len()
    }

    pub fn set(&mut self, stripe: usize, lanes: &[Summary]) {
        self.0.iter_mut().zip(lanes).for_each(|(lane, summary)| lane[stripe] = *summary);
    }

    /// The summary of the sum of the first `width` lanes of the answer.
    pub fn expected(&self, coefficients: &[Vec<u8>], width: usize) -> Summary {
        let mut sum = [0; _];
        for (summaries, coefficients) in self.0.iter().zip(coefficients).take(width) {
            let rows: Vec<&[u8]> = summaries.iter().map(|summary| &summary[..]).collect();
            multiply_add(&coefficients[..rows.len()], &rows, &mut [&mut sum]);
        }
        sum
    }
}
