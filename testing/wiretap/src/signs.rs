//! The sign test, exact.
//!
//! In each round a fair coin decides which of two targets is fetched first. If what the coalition sees does not depend
//! on the target, it does not depend on the coin. Then, however the machine's load drifts or bursts, the visit with the
//! larger number is as likely to be one target's as the other's, and the count of wins is binomial.

use std::cmp::Ordering;

/// How one feature came out over many rounds.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// The first target's number less the second's.
    differences: Vec<f64>,
}

impl Tally {
    pub fn add(&mut self, first: f64, second: f64) {
        self.differences.push(first - second);
    }

    pub fn merge(&mut self, other: &Self) {
        self.differences.extend(&other.differences);
    }

    /// Rounds in which the first target's number was the larger, and the smaller.
    pub fn wins_and_losses(&self) -> (usize, usize) {
        let count = |side| self.differences.iter().filter(|gap| gap.partial_cmp(&&0.0) == Some(side)).count();
        (count(Ordering::Greater), count(Ordering::Less))
    }

    /// The chance of so uneven a result, either way, if the targets cannot be told apart.
    pub fn p_value(&self) -> f64 {
        let (wins, losses) = self.wins_and_losses();
        (2.0 * at_least(wins.max(losses), wins + losses, 0.5)).min(1.0)
    }

    /// The least that, added to one target's number in every round, would have raised an alarm for either target.
    pub fn noticeable_shift(&self, threshold: f64) -> Option<f64> {
        let mut sorted = self.differences.clone();
        sorted.sort_by(f64::total_cmp);
        let wins = wins_needed(sorted.len(), threshold)?;
        Some(sorted[wins - 1].max(-sorted[sorted.len() - wins]))
    }
}

/// How often a guess between two visits must be right for `rounds` to raise an alarm 99 times in 100.
pub fn noticeable_accuracy(rounds: usize, threshold: f64) -> Option<f64> {
    let wins = wins_needed(rounds, threshold)?;
    (500..1000)
        .map(|thousandths| f64::from(thousandths) / 1000.0)
        .find(|&p| at_least(wins, rounds, p) >= 0.99)
        .or(Some(1.0))
}

fn wins_needed(rounds: usize, threshold: f64) -> Option<usize> {
    (rounds / 2..=rounds).find(|&wins| 2.0 * at_least(wins, rounds, 0.5) <= threshold)
}

/// The upper tail of a binomial, summed in logarithms so that no term underflows early.
fn at_least(wins: usize, rounds: usize, p: f64) -> f64 {
    let (mut log_term, mut sum) = (rounds as f64 * p.ln(), 0.0);
    for count in (wins..=rounds).rev() {
        sum += log_term.exp();
        log_term += (count as f64 / (rounds - count + 1) as f64 * (1.0 - p) / p).ln();
    }
    sum
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn tails_are_those_of_the_binomial() {
        assert!((at_least(8, 10, 0.5) - 56.0 / 1024.0).abs() < 1e-12);
        assert!((at_least(2, 3, 0.9) - 0.972).abs() < 1e-12);
        assert!((at_least(0, 5000, 0.5) - 1.0).abs() < 1e-6);
        assert_eq!(wins_needed(48, 5e-10), Some(45));
        assert_eq!(wins_needed(20, 5e-10), None);
    }

    #[test]
    fn a_machine_that_slows_down_steadily_raises_no_more_alarms_than_stated() {
        let mut rng = StdRng::seed_from_u64(0);
        let mut is_alarm = || {
            let mut tally = Tally::default();
            for round in 0..48 {
                let (earlier, later) = (f64::from(round), f64::from(round) + 0.5);
                if rng.random() { tally.add(earlier, later) } else { tally.add(later, earlier) }
            }
            tally.p_value() <= 0.01
        };
        assert!((0..10_000).filter(|_| is_alarm()).count() <= 100);
    }

    #[test]
    fn the_noticeable_shift_is_noticed() {
        let mut rng = StdRng::seed_from_u64(0);
        let tally = Tally { differences: (0..200).map(|_| rng.random_range(-1.0..1.0)).collect() };
        let shift = tally.noticeable_shift(1e-9).unwrap() + 1e-9;
        for shift in [shift, -shift] {
            assert!(Tally { differences: tally.differences.iter().map(|gap| gap + shift).collect() }.p_value() <= 1e-9);
        }
    }
}
