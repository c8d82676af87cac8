//! One share's pieces of the directory, from which a server answers look-ups.
//!
//! A seat is a bucket and then its proof: its stripe's leaves, and the path from the stripe to the root. The proof is the
//! same in all the seats of a stripe, and what is the same in every seat is also the same in every piece. So proofs, which
//! all change at each commit, are never coded or laid out.

use std::sync::Arc;

use lanternfold_field::multiply_add;
use lanternfold_scheme::Scheme;

use super::{Buckets, Directory};
use crate::trust::Digest;

/// At one snapshot. It shares with those before it the pieces that have not changed.
#[derive(Default)]
pub struct CodedDirectory {
    pieces: Vec<Arc<Piece>>,
    tree: Vec<Vec<Digest>>,
}

struct Piece {
    lanes: Vec<u8>,
    leaves: Vec<Digest>,
}

impl CodedDirectory {
    /// Codes only the buckets in which `directory` differs from the one `before`, and one stripe in turn, so that a bit
    /// which has flipped in memory does not last.
    pub fn new(directory: &Directory, share: usize, before: Option<(&Directory, &Self)>) -> Self {
        let scheme = &directory.sizing.scheme;
        let code = |(number, stripe): (usize, &Arc<Buckets>)| {
            let before = before.and_then(|(plain, coded)| plain.stripes.get(number).zip(coded.pieces.get(number)));
            let is_due = directory.id.number % directory.stripes.len() as u64 == number as u64;
            let (old, mut lanes) = match before.filter(|_| !is_due) {
                Some((old, piece)) if Arc::ptr_eq(old, stripe) => return piece.clone(),
                Some((old, piece)) => (&old.seats[..], piece.lanes.clone()),
                None => (&[][..], vec![0; scheme.bucket_bytes()]),
            };
            for seat in 0..scheme.seats {
                let both = [old.get(seat), stripe.seats.get(seat)];
                if both[0].map(Arc::as_ptr) != both[1].map(Arc::as_ptr) {
                    both.into_iter().flatten().for_each(|it| scheme.add_seat(share, seat, it.bytes(), &mut lanes));
                }
            }
            Arc::new(Piece { lanes, leaves: stripe.leaves(scheme) })
        };
        Self { pieces: directory.stripes.iter().enumerate().map(code).collect(), tree: directory.tree() }
    }

    /// How many stripes a look-up's queries cover.
    pub fn stripes(&self) -> usize {
        self.pieces.len()
    }

    /// Each lane's sum, end to end, for a query that was [expanded](Scheme::expand) over at least so many stripes.
    pub fn answer(&self, scheme: &Scheme, coefficients: &[Vec<u8>]) -> Vec<u8> {
        let (width, whole) = (scheme.bucket_bytes() / scheme.lanes, scheme.for_buckets(1).answer_bytes());
        let mut totals = vec![0; scheme.lanes * whole];
        for (lane, (total, coefficients)) in totals.chunks_mut(whole).zip(coefficients).enumerate() {
            let ((bucket, proof), coefficients) = (total.split_at_mut(width), &coefficients[..self.stripes()]);
            let parts = Vec::from_iter(self.pieces.iter().map(|piece| &piece.lanes[lane * width..][..width]));
            multiply_add(coefficients, &parts, &mut [bucket]);
            let hashes = proof.as_chunks_mut::<32>().0;
            for (nth, sum) in (lane * hashes.len()..).zip(hashes) {
                let parts = Vec::from_iter((0..self.stripes()).map(|stripe| self.hash_in_proof(scheme, stripe, nth)));
                multiply_add(coefficients, &parts, &mut [sum]);
            }
        }
        totals
    }

    /// No bytes stand for zeros.
    fn hash_in_proof(&self, scheme: &Scheme, stripe: usize, nth: usize) -> &[u8] {
        let hash = match nth.checked_sub(scheme.seats) {
            None => self.pieces[stripe].leaves.get(nth),
            Some(height) => self.tree.get(height).and_then(|level| level.get((stripe >> height) ^ 1)),
        };
        hash.map_or(&[], |hash| &hash.0)
    }
}
