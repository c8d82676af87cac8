//! Storage: documents to coded pieces and back.
//!
//! In each lane a stripe's parts are the values of one polynomial at the seats' points, and a share holds its value
//! at the share's point. A *piece* is one share's lanes of one stripe, `width` bytes each, end to end.

use lanternfold_field::{inv, mul, multiply_add};

use crate::Scheme;
use crate::linear::{lagrange, product, vanishing};

impl Scheme {
    /// Every share's piece of a stripe. A free seat is an empty document.
    pub fn encode(&self, documents: &[&[u8]], width: usize) -> Vec<Vec<u8>> {
        assert_eq!(documents.len(), self.seats, "one document for each seat");
        let seats: Vec<u8> = (0..self.seats as u8).collect();
        let matrix = lagrange(&seats, (0..self.servers).map(|share| self.alpha(share)));
        let mut pieces = vec![vec![0; self.lanes * width]; self.servers];
        for lane in 0..self.lanes {
            let mut parts: Vec<&[u8]> = documents.iter().map(|document| self.part(document, lane)).collect();
            parts.rotate_right(lane);
            let mut outputs: Vec<_> = pieces.iter_mut().map(|piece| &mut piece[lane * width..][..width]).collect();
            multiply_add(&matrix, &parts, &mut outputs);
        }
        pieces
    }

    /// Changes the piece of `share` as adding these bytes to a seat would. They fill its lanes one after another. Adding
    /// them again takes them out.
    pub fn add_seat(&self, share: usize, seat: usize, bytes: &[u8], piece: &mut [u8]) {
        let (width, seats, alpha) = (piece.len() / self.lanes, Vec::from_iter(0..self.seats as u8), self.alpha(share));
        for (lane, (part, coded)) in bytes.chunks(width).zip(piece.chunks_mut(width)).enumerate() {
            let beta = self.beta(seat, lane);
            let weight = mul(vanishing(alpha, &seats), inv(mul(alpha ^ beta, vanishing(beta, &seats))));
            multiply_add(&[weight], &[part], &mut [coded]);
        }
    }

    /// The piece of `share`, from those of `seats` other shares. Pieces of unequal lengths, or of none, give an empty one.
    pub fn rebuild(&self, known: &[(usize, &[u8])], share: usize) -> Vec<u8> {
        self.rebuild_each(known, &[share]).remove(0)
    }

    /// The same for several shares, in one pass over the known pieces. Those may include some of `shares`.
    pub fn rebuild_each(&self, known: &[(usize, &[u8])], shares: &[usize]) -> Vec<Vec<u8>> {
        let (points, pieces) = self.points_and_pieces(known);
        if pieces.iter().any(|piece| piece.is_empty() || piece.len() != pieces[0].len()) {
            return vec![Vec::new(); shares.len()];
        }
        let row = |point: u8| match points.contains(&point) {
            true => points.iter().map(|&other| u8::from(other == point)).collect(),
            false => lagrange(&points, [point].into_iter()),
        };
        let matrix = Vec::from_iter(shares.iter().flat_map(|&share| row(self.alpha(share))));
        let mut rebuilt = vec![vec![0; pieces[0].len()]; shares.len()];
        multiply_add(&matrix, &pieces, &mut Vec::from_iter(rebuilt.iter_mut().map(Vec::as_mut_slice)));
        rebuilt
    }

    /// A stripe's documents, given each one's length and the pieces of `seats` shares.
    pub fn extract(&self, known: &[(usize, &[u8])], lengths: &[usize]) -> Vec<Vec<u8>> {
        let mut documents: Vec<Vec<u8>> = lengths.iter().map(|&length| Vec::with_capacity(length)).collect();
        let (points, pieces) = self.points_and_pieces(known);
        let width = pieces[0].len() / self.lanes;
        for lane in 0..self.lanes {
            let coded: Vec<_> = pieces.iter().map(|piece| &piece[lane * width..][..width]).collect();
            let parts = product(&lagrange(&points, (0..self.seats).map(|seat| self.beta(seat, lane))), &coded, width);
            for ((document, &length), part) in documents.iter_mut().zip(lengths).zip(parts.chunks_exact(width)) {
                document.extend_from_slice(&part[..self.part_bytes(length).min(length - document.len())]);
            }
        }
        documents
    }

    /// Deals a seat's bytes out to the lanes in turn, and returns those end to end. So bytes that are near each other lie
    /// in nearby columns, and stay there when the stripe's width changes.
    pub fn deal(&self, seat: &[u8]) -> Vec<u8> {
        transposed(seat, self.lanes)
    }

    /// The inverse of [`Self::deal`], for lanes that were [unfolded](Self::unfold) or [extracted](Self::extract).
    pub fn collect(&self, lanes: &[u8]) -> Vec<u8> {
        transposed(lanes, lanes.len() / self.lanes / Self::DEALT_BYTES)
    }

    fn part<'a>(&self, document: &'a [u8], lane: usize) -> &'a [u8] {
        let mut parts = document.chunks(self.part_bytes(document.len()).max(1));
        parts.nth(lane).unwrap_or_default()
    }

    fn points_and_pieces<'a>(&self, known: &[(usize, &'a [u8])]) -> (Vec<u8>, Vec<&'a [u8]>) {
        assert_eq!(known.len(), self.seats, "a stripe is determined by as many pieces as it has seats");
        known.iter().map(|&(share, piece)| (self.alpha(share), piece)).unzip()
    }
}

/// Takes `bytes` for a table with so many hands in each line, and returns it column by column.
fn transposed(bytes: &[u8], in_a_line: usize) -> Vec<u8> {
    let hands = bytes.as_chunks::<{ Scheme::DEALT_BYTES }>().0;
    let mut columns = Vec::with_capacity(hands.len());
    (0..in_a_line).for_each(|first| columns.extend(hands.iter().skip(first).step_by(in_a_line).copied()));
    columns.into_flattened()
}
