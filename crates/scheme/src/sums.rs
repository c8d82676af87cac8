//! Which sums to ask of how many servers.
//!
//! A server scans once and keeps each lane's sum apart. The *sum of width w* is the XOR of its first w lanes. That sum
//! from `interference + e` servers gives e equations, which settle lanes w − e to w − 1 once the lanes below are known.
//! So a fold is a series of *steps* that begins at the full width and narrows until no lane is left. More servers mean
//! longer steps and fewer bytes; the fewest that can do it take one step for each lane.
//!
//! A sum's width counts lanes, and has nothing to do with a stripe's width, which is in bytes.

use serde::{Deserialize, Serialize};

use crate::Scheme;
use crate::linear::product;

/// The sum of one width from this many servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// The width of the sums that this step uses.
    pub width: usize,
    /// How many servers' sums it uses.
    pub servers: usize,
}

/// A set of widths. Bit w − 1 stands for width w.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Widths(u32);

impl Scheme {
    /// The sums of these widths, the widest first, from each lane's sum end to end. All are end to end too.
    pub fn sums(&self, lanes: &[u8], widths: Widths) -> Vec<u8> {
        let Some(widest) = widths.iter().next() else { return Vec::new() };
        assert!(widest <= self.lanes, "no sum is wider than the lanes");
        let length = lanes.len() / self.lanes;
        let lanes: Vec<&[u8]> = lanes.chunks_exact(length).take(widest).collect();
        let ones = widths.iter().flat_map(|width| (0..widest).map(move |lane| u8::from(lane < width)));
        product(&ones.collect::<Vec<_>>(), &lanes, length)
    }

    /// The steps that decode from this many servers in the fewest bytes, or `None` if they are too few.
    pub fn steps_for(&self, servers: usize) -> Option<Vec<Step>> {
        self.cheapest_steps(|_| 0, |_| servers)
    }

    /// The steps that need the fewest sums beyond those `held`, given how many of each width are `obtainable` in all.
    /// Of equal ones it takes those that rest on the fewest servers.
    pub fn cheapest_steps(
        &self,
        held: impl Fn(usize) -> usize,
        obtainable: impl Fn(usize) -> usize,
    ) -> Option<Vec<Step>> {
        // For each width, the best way down from it: sums to fetch, sums to fold, servers, and its first step.
        let mut best = vec![Some((0, 0, 0, 0))];
        for width in 1..=self.lanes {
            let (held, longest) = (held(width), obtainable(width).saturating_sub(self.interference()).min(width));
            let ways = (1..=longest).filter_map(|lanes| {
                let (servers, (fetched, folded, most, _)) = (self.interference() + lanes, best[width - lanes]?);
                Some((fetched + servers.saturating_sub(held), folded + servers, servers.max(most), lanes))
            });
            best.push(ways.min());
        }
        let (mut steps, mut width) = (Vec::new(), self.lanes);
        while width > 0 {
            let (.., lanes) = best[width]?;
            steps.push(Step { width, servers: self.interference() + lanes });
            width -= lanes;
        }
        Some(steps)
    }

    /// Whether a fold of these shares' sums, step by step, settles every lane exactly once.
    pub fn are_steps(&self, shares: &[Vec<usize>]) -> bool {
        let is_step = |shares: &Vec<usize>| {
            shares.len() > self.interference()
                && shares.is_sorted_by(|one, next| one < next)
                && shares.iter().all(|&share| share < self.servers)
        };
        shares.iter().all(is_step) && shares.iter().map(|step| self.equations(step.len())).sum::<usize>() == self.lanes
    }

    /// The width of the sums in each of these steps, which must [be steps](Self::are_steps).
    pub fn widths_of_steps(&self, shares: &[Vec<usize>]) -> Vec<usize> {
        let unsettled = |step: usize| shares[step..].iter().map(|later| self.equations(later.len())).sum();
        (0..shares.len()).map(unsettled).collect()
    }

    /// The lanes that a step over this many servers settles.
    pub fn equations(&self, servers: usize) -> usize {
        servers - self.interference()
    }
}

impl Widths {
    /// The most lanes that a library can have.
    pub const MOST: usize = 32;

    /// Whether the sum of this width is among them.
    pub fn contains(self, width: usize) -> bool {
        (1..=Self::MOST).contains(&width) && self.0 >> (width - 1) & 1 == 1
    }

    /// Adds a width, which must be from 1 to [`Self::MOST`].
    pub fn insert(&mut self, width: usize) {
        self.0 |= 1 << (width - 1);
    }

    /// The widest first.
    pub fn iter(self) -> impl Iterator<Item = usize> {
        (1..=Self::MOST).rev().filter(move |&width| self.contains(width))
    }

    /// How many widths there are.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl FromIterator<usize> for Widths {
    fn from_iter<I: IntoIterator<Item = usize>>(widths: I) -> Self {
        let mut set = Self::default();
        widths.into_iter().for_each(|width| set.insert(width));
        set
    }
}
