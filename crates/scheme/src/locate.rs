//! Finding the wrong values in a Reed-Solomon codeword, with work that depends on the counts alone.
//!
//! Each column of bytes across the answers is a codeword, and a liar may damage any one column. Searching every column
//! would be slow, so each answer is first reduced to a [`Fingerprint`]: a few random combinations of all its bytes.
//! The fingerprints form codewords of the same code, and any damage shows in them.

use std::ops::BitXor;

use lanternfold_field::{inv, mul};
use rand::CryptoRng;
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq, ConstantTimeGreater};

use crate::linear::{parity_checks, product};

/// Damage slips past one byte of a fingerprint about once in 128 times, and so past all of them once in 2^56.
const BYTES: usize = 8;
/// An answer is read as rows of this length. The rows are combined first, and then the bytes of the one row left.
const ROW: usize = 64;

/// A linear hash of an answer: the fingerprint of a combination of answers is that combination of their fingerprints.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Fingerprint(pub(crate) [u8; BYTES]);

/// The random weights behind a set of fingerprints. Whoever wrote the answers must not know them.
pub struct Fingerprinter {
    of_rows: Vec<u8>,
    of_columns: Vec<u8>,
}

/// The outcome of a search for wrong values.
pub(crate) struct Located {
    /// For each point. Meaningless unless the search `succeeded`.
    pub wrong: Vec<Choice>,
    pub succeeded: Choice,
}

impl Fingerprinter {
    /// Draws the weights for answers of `length` bytes.
    pub fn new(length: usize, rng: &mut impl CryptoRng) -> Self {
        let (mut of_rows, mut of_columns) = (vec![0; BYTES * length.div_ceil(ROW)], vec![0; BYTES * ROW]);
        rng.fill_bytes(&mut of_rows);
        rng.fill_bytes(&mut of_columns);
        Self { of_rows, of_columns }
    }

    /// The fingerprint of an answer, which counts as padded with zeros to the length that the weights were drawn for.
    pub fn of(&self, answer: &[u8]) -> Fingerprint {
        let rows: Vec<&[u8]> = answer.chunks(ROW).collect();
        if rows.is_empty() {
            return Fingerprint::default();
        }
        let weights: Vec<_> = self.of_rows.chunks(self.of_rows.len() / BYTES).map(|all| &all[..rows.len()]).collect();
        let rows = product(&weights.concat(), &rows, ROW);
        let terms = |byte: usize| rows[byte * ROW..][..ROW].iter().zip(&self.of_columns[byte * ROW..]);
        Fingerprint(std::array::from_fn(|byte| terms(byte).fold(0, |sum, (&value, &weight)| sum ^ mul(value, weight))))
    }
}

impl Fingerprint {
    pub(crate) fn times(self, factor: u8) -> Self {
        Self(self.0.map(|byte| mul(byte, factor)))
    }

    /// Σ weight · fingerprint.
    pub(crate) fn combine(weights: &[u8], fingerprints: &[Self]) -> Self {
        weights.iter().zip(fingerprints).fold(Self::default(), |sum, (&weight, one)| sum ^ one.times(weight))
    }
}

impl BitXor for Fingerprint {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        Self(std::array::from_fn(|byte| self.0[byte] ^ other.0[byte]))
    }
}

/// Finds the points, at most `most` of them, off which `values` are those of a polynomial of this `dimension`.
/// `most` may not exceed half of the spare values, so that there is only one such set.
pub(crate) fn locate(points: &[u8], values: &[Fingerprint], dimension: usize, most: usize) -> Located {
    let spare = points.len() - dimension;
    assert!(2 * most <= spare, "each wrong value takes two spare ones to find");
    let checks = parity_checks(points, spare.max(1));
    let syndromes = checks.chunks_exact(points.len()).take(spare).map(|check| Fingerprint::combine(check, values));
    let syndromes: Vec<Fingerprint> = syndromes.collect();

    let (mut wrong, mut succeeded) = (vec![Choice::from(0); points.len()], Choice::from(1));
    for byte in 0..BYTES {
        let (locator, length) = berlekamp_massey(&syndromes.iter().map(|one| one.0[byte]).collect::<Vec<_>>());
        let value_at = |x: u8| locator.iter().rfold(0, |value, &coefficient| mul(value, x) ^ coefficient);
        let roots: Vec<Choice> = points.iter().map(|&point| value_at(inv(point)).ct_eq(&0)).collect();
        succeeded &= count(&roots).ct_eq(&length);
        wrong.iter_mut().zip(roots).for_each(|(wrong, is_root)| *wrong |= is_root);
    }
    succeeded &= !count(&wrong).ct_gt(&(most as u16));
    Located { wrong, succeeded }
}

pub(crate) fn count(choices: &[Choice]) -> u16 {
    choices.iter().map(|choice| u16::from(choice.unwrap_u8())).sum()
}

/// The shortest recurrence that generates `syndromes`, and its length. Its polynomial is a multiple of Π (1 − α·x) over
/// the wrong points. This is the form without divisions or branches that code-based cryptography uses.
fn berlekamp_massey(syndromes: &[u8]) -> (Vec<u8>, u16) {
    let (mut locator, mut earlier) = (vec![0; syndromes.len() + 2], vec![0; syndromes.len() + 2]);
    (locator[0], earlier[1]) = (1, 1);
    let (mut length, mut earlier_miss) = (0u16, 1);
    for step in 0..syndromes.len() {
        let miss = (0..=step).fold(0, |sum, at| sum ^ mul(locator[at], syndromes[step - at]));
        let grows = !miss.ct_eq(&0) & !(2 * length).ct_gt(&(step as u16));
        for (now, earlier) in locator.iter_mut().zip(&mut earlier) {
            let before = std::mem::replace(now, mul(*now, earlier_miss) ^ mul(*earlier, miss));
            earlier.conditional_assign(&before, grows);
        }
        length.conditional_assign(&(step as u16 + 1 - length), grows);
        earlier_miss.conditional_assign(&miss, grows);
        earlier.pop();
        earlier.insert(0, 0);
    }
    (locator, length)
}
