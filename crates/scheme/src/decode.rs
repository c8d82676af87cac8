//! From answers to a document by way of a fold, which leaves no answer to spare.
//!
//! The sums of one width are the values of a polynomial (the interference) plus one pole for each of their lanes, whose
//! residue is the wanted part. They come as `(share, bytes)`, of distinct shares, in [steps](crate::Step).

use lanternfold_field::{mul, multiply_add};

use crate::linear::{inv_secret, invert, parity_checks, product};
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
    /// Hence any damage that reaches the fold reaches the lanes, whatever the seat. The work is the same for every seat too.
    pub fn unfold(&self, steps: &[Vec<usize>], fold: &[u8], slot: Slot) -> Vec<u8> {
        let poles = self.poles(slot);
        let mut system: Vec<Vec<u8>> = Vec::new();
        for shares in steps {
            let (points, width) = (self.points(shares), self.lanes - system.len());
            for check in parity_checks(&points, self.equations(shares.len())).chunks_exact(points.len()) {
                let folded_pole =
                    |&pole: &u8| check.iter().zip(&points).fold(0, |sum, (&c, &p)| sum ^ mul(c, inv_secret(p ^ pole)));
                let mut row: Vec<u8> = poles[..width].iter().map(folded_pole).collect();
                row.resize(self.lanes, 0);
                system.push(row);
            }
        }
        product(&invert(system), &fold.chunks_exact(self.answer_bytes()).collect::<Vec<_>>(), self.answer_bytes())
    }

    pub(crate) fn poles(&self, slot: Slot) -> Vec<u8> {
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
