//! Checking a scan that a graphics card or a worker has done, for a small part of its cost.
//!
//! A [`Fingerprint`] is linear. So whoever keeps one for each lane of each piece, and scans those, knows the fingerprint
//! that each lane's total must have.

use lanternfold_field::multiply_add;

use crate::query::check_length;
use crate::{Fingerprint, Query, QueryLengthError, Scheme};

const BYTES: usize = size_of::<Fingerprint>();

/// For each lane, the fingerprint of each stripe's piece.
#[derive(Clone)]
pub struct FingerprintTable(Vec<Vec<[u8; BYTES]>>);

/// A sum of very many fingerprints, each times a weight that is no secret. Those of equal weight are added first, so there
/// are only 256 products.
#[derive(Clone)]
pub struct WeightedSum([u64; 256]);

impl FingerprintTable {
    /// Of so many empty stripes.
    pub fn new(lanes: usize, stripes: usize) -> Self {
        Self(vec![vec![[0; BYTES]; stripes]; lanes])
    }

    /// Adds empty stripes at the end, or drops the last ones.
    pub fn resize(&mut self, stripes: usize) {
        self.0.iter_mut().for_each(|lane| lane.resize(stripes, [0; BYTES]));
    }

    /// Enters those of one piece's lanes.
    pub fn set(&mut self, stripe: usize, lanes: &[Fingerprint]) {
        self.0.iter_mut().zip(lanes).for_each(|(lane, fingerprint)| lane[stripe] = fingerprint.0);
    }

    /// The fingerprint of each lane's total over some runs. Each is a first stripe, and its lanes' coefficients end to end.
    pub fn weigh<'a>(&self, runs: impl Iterator<Item = (usize, &'a [u8])>) -> Box<[Fingerprint]> {
        let mut totals = vec![WeightedSum::default(); self.0.len()];
        for (first, weights) in runs {
            let lanes = weights.chunks((weights.len() / self.0.len()).max(1)).zip(&self.0);
            for (total, (weights, lane)) in totals.iter_mut().zip(lanes) {
                weights
                    .iter()
                    .zip(lane.iter().skip(first))
                    .for_each(|(&weight, &it)| total.add(weight, Fingerprint(it)));
            }
        }
        totals.into_iter().map(WeightedSum::total).collect()
    }
}

impl Scheme {
    /// The fingerprint of each lane's total, for a finished query over at least the table's stripes. It takes one axis
    /// after the other, so the query is never [expanded](Self::expand).
    pub fn scan_fingerprints(
        &self,
        query: &Query,
        stripes: usize,
        table: &FingerprintTable,
    ) -> Result<Box<[Fingerprint]>, QueryLengthError> {
        check_length("query", query.as_bytes(), self.query_bytes(stripes))?;
        let side = self.side(stripes);
        let lanes = query.as_bytes().chunks_exact(self.axes * side).zip(&table.0).map(|(factors, lane)| {
            let (first, last) = factors.split_at(factors.len() - side);
            let rows: Vec<&[u8]> = lane.chunks(side).map(<[_]>::as_flattened).collect();
            let (mut row, mut total) = (vec![[0; BYTES]; side], WeightedSum::default());
            let weights = if first.is_empty() { &[1] } else { first };
            multiply_add(&weights[..rows.len()], &rows, &mut [row.as_flattened_mut()]);
            last.iter().zip(row).for_each(|(&weight, bytes)| total.add(weight, Fingerprint(bytes)));
            total.total()
        });
        Ok(lanes.collect())
    }
}

impl Default for WeightedSum {
    fn default() -> Self {
        Self([0; 256])
    }
}

impl WeightedSum {
    /// Adds one term.
    #[inline]
    pub fn add(&mut self, weight: u8, fingerprint: Fingerprint) {
        self.0[usize::from(weight)] ^= u64::from_ne_bytes(fingerprint.0);
    }

    /// The fingerprint of the same sum of what the terms were taken from.
    pub fn total(mut self) -> Fingerprint {
        // The weights that have the top bit give it up, and join those that are otherwise the same.
        (0..8).rev().fold(Fingerprint::default(), |total, bit| {
            let (without, with) = self.0[..2 << bit].split_at_mut(1 << bit);
            without.iter_mut().zip(&*with).for_each(|(one, other)| *one ^= other);
            total ^ Fingerprint(with.iter().fold(0, |sum, one| sum ^ one).to_ne_bytes()).times(1 << bit)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::linear::product;
    use crate::{Fingerprinter, Settings};

    #[test]
    fn a_right_total_has_the_expected_fingerprint_and_a_change_to_any_one_or_two_bytes_shows() {
        let mut rng = StdRng::seed_from_u64(1);
        let fingerprinter = Fingerprinter::new(1100, &mut rng);
        let mut random = |length| Vec::from_iter((0..length).map(|_| rng.next_u32() as u8));
        for (axes, stripes) in [(1, 1), (1, 50), (2, 1), (2, 48), (2, 49), (2, 300)] {
            let scheme = Scheme::try_from(Settings { lanes: 1, axes, ..Settings::default() }).unwrap();
            let (query, mut table) =
                (random(scheme.query_bytes(stripes + 1)).into(), FingerprintTable::new(1, stripes));
            let pieces = Vec::from_iter((0..stripes).map(|stripe| random(1100 - stripe * 97 % 1101)));
            pieces.iter().enumerate().for_each(|(stripe, piece)| table.set(stripe, &[fingerprinter.of(piece)]));
            let expected = scheme.scan_fingerprints(&query, stripes + 1, &table).unwrap()[0];

            let coefficients = &scheme.expand(&query, stripes + 1).unwrap()[0][..stripes];
            let total = product(coefficients, &Vec::from_iter(pieces.iter().map(Vec::as_slice)), 1100);
            assert!(fingerprinter.of(&total) == expected);
            for at in 0..total.len() {
                let mut wrong = total.clone();
                for at in [at, (at + 64) % total.len()] {
                    wrong[at] ^= 1 << (at % 8);
                    assert!(fingerprinter.of(&wrong) != expected, "byte {at}");
                }
            }
        }
    }
}
