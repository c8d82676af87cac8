//! The run's only source of chance. A run has its thread to itself.
//!
//! Queries, masks and challenges still come from the system's generator, as they always must. Nothing that a node
//! decides may depend on them, and the test of determinism would notice if it did.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};

thread_local! {
    static DICE: RefCell<StdRng> = RefCell::new(StdRng::seed_from_u64(0));
}

pub fn seed(seed: u64) {
    DICE.set(StdRng::seed_from_u64(seed));
}

pub fn within(range: RangeInclusive<usize>) -> usize {
    DICE.with_borrow_mut(|dice| dice.random_range(range))
}

pub fn below(bound: usize) -> usize {
    within(0..=bound - 1)
}

pub fn one_in(chances: usize) -> bool {
    below(chances) == 0
}

pub fn millis(range: RangeInclusive<usize>) -> Duration {
    Duration::from_millis(within(range) as u64)
}

/// Up to `longest` milliseconds, and as often a moment as a long while.
pub fn spell(longest: usize) -> Duration {
    millis(0..=longest >> (2 * below(3)))
}

pub fn pick<T: Clone>(choices: &[T]) -> T {
    choices[below(choices.len())].clone()
}

/// As many as `count` of `choices`, in any order.
pub fn some<T>(count: usize, choices: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut choices: Vec<T> = choices.into_iter().collect();
    DICE.with_borrow_mut(|dice| choices.shuffle(dice));
    choices.truncate(count);
    choices
}

pub fn bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    DICE.with_borrow_mut(|dice| dice.fill_bytes(&mut bytes));
    bytes
}

pub fn array<const N: usize>() -> [u8; N] {
    DICE.with_borrow_mut(|dice| dice.random())
}
