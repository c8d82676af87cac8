//! From answers to a document, and from spare answers to the servers that lied.
//!
//! The answers are the values of a polynomial (the interference) plus one pole for each lane, whose residue is the
//! wanted part. Answers come as `(share, bytes)`, of distinct shares.

use lanternfold_field::{inv, mul, multiply_add, pow};

use crate::linear::{eliminate, parity_checks, product, vanishing};
use crate::{Scheme, Slot};

impl Scheme {
    /// Cancels the interference in `answers_needed` answers, which leaves one answer's length for each lane.
    /// It is linear and needs no secret, so a relay can do it, and to masked answers.
    pub fn fold(&self, answers: &[(usize, &[u8])]) -> Vec<u8> {
        assert_eq!(answers.len(), self.answers_needed(), "a fold takes exactly the answers needed");
        let (points, answers) = self.points_and_answers(answers);
        product(&parity_checks(&points, self.lanes), &answers, self.answer_bytes())
    }

    /// Adds to `fold` the fold of what `fill` writes over zeros for each position in `shares`, such as its mask.
    /// A few are made at a time, so that they are folded while they are still in the cache.
    pub fn add_fold(&self, fold: &mut [u8], shares: &[usize], fill: impl Fn(usize, &mut [u8])) {
        const AT_ONCE: usize = 4;
        let points: Vec<u8> = shares.iter().map(|&share| self.alpha(share)).collect();
        let (checks, length) = (parity_checks(&points, self.lanes), self.answer_bytes());
        let mut lanes: Vec<&mut [u8]> = fold.chunks_exact_mut(length).collect();
        let mut filled = Vec::new();
        for first in (0..shares.len()).step_by(AT_ONCE) {
            let group = first..shares.len().min(first + AT_ONCE);
            filled.clear();
            filled.resize(group.len() * length, 0);
            filled.chunks_exact_mut(length).zip(group.clone()).for_each(|(bytes, at)| fill(at, bytes));
            let weights: Vec<u8> =
                checks.chunks_exact(shares.len()).flat_map(|check| &check[group.clone()]).copied().collect();
            multiply_add(&weights, &filled.chunks_exact(length).collect::<Vec<_>>(), &mut lanes);
        }
    }

    /// The lanes of the document in `slot`, from the fold of these shares' answers.
    pub fn unfold(&self, shares: &[usize], fold: &[u8], slot: Slot) -> Vec<u8> {
        let points: Vec<u8> = shares.iter().map(|&share| self.alpha(share)).collect();
        let poles = self.poles(slot);
        let mut system: Vec<Vec<u8>> = Vec::new();
        for (row, check) in parity_checks(&points, self.lanes).chunks_exact(points.len()).enumerate() {
            let folded_pole =
                |&pole: &u8| check.iter().zip(&points).fold(0, |sum, (&c, &p)| sum ^ mul(c, inv(p ^ pole)));
            let identity = (0..self.lanes).map(|column| u8::from(column == row));
            system.push(poles.iter().map(folded_pole).chain(identity).collect());
        }
        assert_eq!(eliminate(&mut system, self.lanes), self.lanes, "distinct poles fold to independent columns");
        let inverse: Vec<u8> = system.iter().flat_map(|row| &row[self.lanes..]).copied().collect();
        product(&inverse, &fold.chunks_exact(self.answer_bytes()).collect::<Vec<_>>(), self.answer_bytes())
    }

    /// The shares whose answers are wrong, or `None` if they are more than half of the spare answers.
    ///
    /// Without a slot, the answers are to a query for an empty one. They then have no poles, which leaves one more
    /// spare answer for each lane.
    ///
    /// Cleverer decoders reach past half, but whether they succeed depends on the seat, which liars could test for.
    pub fn locate_liars(&self, answers: &[(usize, &[u8])], slot: Option<Slot>) -> Option<Vec<usize>> {
        let poles = slot.map(|slot| self.poles(slot)).unwrap_or_default();
        let spare = answers.len().checked_sub(self.interference() + poles.len()).filter(|&spare| spare > 0)?;
        let (points, bytes) = self.points_and_answers(answers);

        // Clearing the poles' denominators makes the answers a Reed-Solomon codeword.
        let mut checks = parity_checks(&points, spare);
        checks.iter_mut().zip(points.iter().cycle()).for_each(|(check, &p)| *check = mul(*check, vanishing(p, &poles)));
        let syndromes = column_basis(&product(&checks, &bytes, self.answer_bytes()), spare);

        (0..=spare / 2).find_map(|count| {
            // Peterson's equations for the locator x^count + Σ λ_i·x^i, of every column at once.
            let mut system: Vec<Vec<u8>> =
                syndromes.iter().flat_map(|syndrome| syndrome.windows(count + 1)).map(<[u8]>::to_vec).collect();
            if eliminate(&mut system, count) < count || system[count..].iter().any(|row| row[count] != 0) {
                return None;
            }
            let locator = |x| (0..count).fold(pow(x, count), |sum, i| sum ^ mul(system[i][count], pow(x, i)));
            let shares = answers.iter().map(|&(share, _)| share);
            let liars: Vec<usize> = shares.filter(|&share| locator(self.alpha(share)) == 0).collect();
            (liars.len() == count).then_some(liars)
        })
    }

    fn poles(&self, slot: Slot) -> Vec<u8> {
        let (_, seat) = self.stripe_and_seat(slot);
        (0..self.lanes).map(|lane| self.beta(seat, lane)).collect()
    }

    fn points_and_answers<'a>(&self, answers: &[(usize, &'a [u8])]) -> (Vec<u8>, Vec<&'a [u8]>) {
        answers.iter().map(|&(share, answer)| (self.alpha(share), answer)).unzip()
    }
}

/// A basis of the columns of a wide matrix of `height` rows.
fn column_basis(matrix: &[u8], height: usize) -> Vec<Vec<u8>> {
    let width = matrix.len() / height;
    let mut basis = Vec::new();
    for column in (0..width).map(|at| matrix[at..].iter().step_by(width)) {
        if column.clone().any(|&value| value != 0) {
            basis.push(column.copied().collect());
        }
        if basis.len() == 256 + height {
            let rank = eliminate(&mut basis, height);
            basis.truncate(rank);
        }
    }
    let rank = eliminate(&mut basis, height);
    basis.truncate(rank);
    basis
}
