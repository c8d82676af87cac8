//! Checking every sum that the card returns, for a small part of the cost of making it.
//!
//! A fingerprint is linear: that of a weighted sum of rows is the same weighted sum of their fingerprints. So the
//! processor keeps 16 bytes for each row, and scans those while the card scans the rows.
//!
//! No weight is zero, so one wrong byte always shows. Several cancel only if they do so in each column of 16 that they
//! touch, at 1 chance in 255 for each. This is a guard against faults, not against whoever controls the card.

use lanternfold_field::multiply_add;

use crate::geometry::TILE;

const BYTES: usize = size_of::<Fingerprint>();

pub type Fingerprint = u128;

/// Random weights: first a row's tiles are added up, and then the parts of the one tile that is left.
pub struct Fingerprinter {
    of_tiles: Vec<u8>,
    of_parts: Vec<u8>,
}

impl Fingerprinter {
    /// For rows of up to this many tiles.
    pub fn new(tiles: usize) -> Self {
        let weights = |count| (0..count).map(|_| rand::random_range(1..=u8::MAX)).collect();
        Self { of_tiles: weights(tiles), of_parts: weights(TILE / BYTES) }
    }

    /// A short row counts as padded with zeros.
    pub fn of(&self, row: &[u8]) -> Fingerprint {
        let tile: [u8; TILE] = combine(&self.of_tiles, row);
        Fingerprint::from_ne_bytes(combine(&self.of_parts, &tile))
    }
}

/// The sum of each fingerprint times its coefficient. Those with equal coefficients are added first, so there are only
/// 256 products.
pub fn weighted_sum(terms: impl Iterator<Item = (u8, Fingerprint)>) -> Fingerprint {
    let mut by_coefficient: [Fingerprint; 256] = [0; 256];
    for (coefficient, fingerprint) in terms {
        by_coefficient[usize::from(coefficient)] ^= fingerprint;
    }
    let coefficients: [u8; 256] = std::array::from_fn(|coefficient| coefficient as u8);
    Fingerprint::from_ne_bytes(combine(&coefficients, by_coefficient.map(Fingerprint::to_ne_bytes).as_flattened()))
}

/// The weighted sum of the parts of `bytes`, each `N` long.
fn combine<const N: usize>(weights: &[u8], bytes: &[u8]) -> [u8; N] {
    let (parts, mut sum) = (bytes.chunks(N).collect::<Vec<_>>(), [0; N]);
    multiply_add(&weights[..parts.len()], &parts, &mut [&mut sum]);
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_to_any_one_byte_shows() {
        let (fingerprinter, mut row) = (Fingerprinter::new(3), vec![7; 2 * TILE + 100]);
        let right = fingerprinter.of(&row);
        for at in 0..row.len() {
            row[at] ^= 1 << (at % 8);
            assert_ne!(fingerprinter.of(&row), right, "byte {at}");
            row[at] = 7;
        }
    }
}
