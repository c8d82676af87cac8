//! From answers to a document, and from spare answers to the servers that lied.
//!
//! The sums of one width are the values of a polynomial (the interference) plus one pole for each of their lanes, whose
//! residue is the wanted part. They come as `(share, bytes)`, of distinct shares, in [steps](crate::Step).

use lanternfold_field::{inv, mul, multiply_add, pow};

use crate::linear::{eliminate, parity_checks, product, vanishing};
use crate::{Scheme, Slot};

impl Scheme {
    /// Cancels the interference in each step's sums, which leaves one sum's length for each lane.
    /// It is linear and needs no secret, so a relay can do it, and to masked sums.
    pub fn fold(&self, steps: &[Vec<(usize, &[u8])>]) -> Vec<u8> {
        let mut fold = vec![0; self.lanes * self.answer_bytes()];
        let mut rows = fold.chunks_exact_mut(self.answer_bytes());
        for step in steps {
            let ((points, sums), equations) = (self.points_and_answers(step), self.equations(step.len()));
            let mut rows: Vec<_> = rows.by_ref().take(equations).collect();
            multiply_add(&parity_checks(&points, equations), &sums, &mut rows);
        }
        assert!(rows.next().is_none(), "the steps settle every lane");
        fold
    }

    /// Adds to `fold` the fold of what `fill` writes over zeros for each step and position in `steps`, such as its mask.
    /// A few are made at a time, so that they are folded while they are still in the cache.
    pub fn add_fold(&self, fold: &mut [u8], steps: &[Vec<usize>], fill: impl Fn(usize, usize, &mut [u8])) {
        const AT_ONCE: usize = 4;
        let length = self.answer_bytes();
        let (mut rows, mut filled) = (fold.chunks_exact_mut(length), Vec::new());
        for (step, shares) in steps.iter().enumerate() {
            let checks = parity_checks(&self.points(shares), self.equations(shares.len()));
            let mut rows: Vec<&mut [u8]> = rows.by_ref().take(self.equations(shares.len())).collect();
            for first in (0..shares.len()).step_by(AT_ONCE) {
                let group = first..shares.len().min(first + AT_ONCE);
                filled.clear();
                filled.resize(group.len() * length, 0);
                filled.chunks_exact_mut(length).zip(group.clone()).for_each(|(bytes, at)| fill(step, at, bytes));
                let weights: Vec<u8> =
                    checks.chunks_exact(shares.len()).flat_map(|check| &check[group.clone()]).copied().collect();
                multiply_add(&weights, &filled.chunks_exact(length).collect::<Vec<_>>(), &mut rows);
            }
        }
    }

    /// The lanes of the document in `slot`, from the fold of these shares' sums.
    ///
    /// The equations are block triangular with Cauchy blocks, so they are independent for every seat and all shares.
    /// Hence any damage that reaches the fold reaches the lanes, whatever the seat.
    pub fn unfold(&self, steps: &[Vec<usize>], fold: &[u8], slot: Slot) -> Vec<u8> {
        let poles = self.poles(slot);
        let mut system: Vec<Vec<u8>> = Vec::new();
        for shares in steps {
            let (points, width) = (self.points(shares), self.lanes - system.len());
            for check in parity_checks(&points, self.equations(shares.len())).chunks_exact(points.len()) {
                let folded_pole =
                    |&pole: &u8| check.iter().zip(&points).fold(0, |sum, (&c, &p)| sum ^ mul(c, inv(p ^ pole)));
                let mut row: Vec<u8> = poles[..width].iter().map(folded_pole).collect();
                row.resize(2 * self.lanes, 0);
                row[self.lanes + system.len()] = 1;
                system.push(row);
            }
        }
        assert_eq!(eliminate(&mut system, self.lanes), self.lanes, "distinct poles fold to independent columns");
        let inverse: Vec<u8> = system.iter().flat_map(|row| &row[self.lanes..]).copied().collect();
        product(&inverse, &fold.chunks_exact(self.answer_bytes()).collect::<Vec<_>>(), self.answer_bytes())
    }

    /// The shares whose sums of this width are wrong, or `None` if they are more than half of the spare answers.
    ///
    /// Without a slot, the answers are to a query for an empty one. They then have no poles, which leaves one more
    /// spare answer for each lane.
    ///
    /// Cleverer decoders reach past half, but whether they succeed depends on the seat, which liars could test for.
    pub fn locate_liars(&self, answers: &[(usize, &[u8])], width: usize, slot: Option<Slot>) -> Option<Vec<usize>> {
        let mut poles = slot.map(|slot| self.poles(slot)).unwrap_or_default();
        poles.truncate(width);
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

    fn points(&self, shares: &[usize]) -> Vec<u8> {
        shares.iter().map(|&share| self.alpha(share)).collect()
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
