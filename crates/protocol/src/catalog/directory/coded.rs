//! One share's pieces of the directory, from which a server [answers look-ups](super::pass).
//!
//! A seat is a bucket and then its proof: its stripe's leaves, and the path from the stripe to the root. The proof is the
//! same in all the seats of a stripe, and what is the same in every seat is also the same in every piece. So proofs, which
//! all change at each commit, are never coded or laid out.

use std::sync::Arc;

use super::{Buckets, Directory};
use crate::trust::Digest;

/// At one snapshot. It shares with those before it the pieces that have not changed.
#[derive(Default)]
pub struct CodedDirectory {
    /// Each stripe's coded lanes, and then its leaves.
    pub(super) pieces: Vec<Arc<[u8]>>,
    pub(super) tree: Vec<Vec<Digest>>,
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
                Some((old, piece)) => (&old.seats[..], piece[..scheme.bucket_bytes()].to_vec()),
                None => (&[][..], vec![0; scheme.bucket_bytes()]),
            };
            for seat in 0..scheme.seats {
                let both = [old.get(seat), stripe.seats.get(seat)];
                if both[0].map(Arc::as_ptr) != both[1].map(Arc::as_ptr) {
                    both.into_iter().flatten().for_each(|it| scheme.add_seat(share, seat, it.bytes(), &mut lanes));
                }
            }
            lanes.extend(stripe.leaves(scheme).iter().flat_map(|leaf| leaf.0));
            lanes.into()
        };
        Self { pieces: directory.stripes.iter().enumerate().map(code).collect(), tree: directory.tree() }
    }

    /// How many stripes a look-up's queries cover.
    pub fn stripes(&self) -> usize {
        self.pieces.len()
    }
}
