//! The sums that have come for one retrieval. They are plain data, with no link to anyone.

use std::collections::BTreeMap;

use lanternfold_protocol::messages::{Fold, Folded, Sum};
use lanternfold_scheme::{Scheme, Step};

/// Masked sums of the right length, by width and share.
#[derive(Clone, Default)]
pub struct Gathered(BTreeMap<usize, BTreeMap<usize, Sum>>);

impl Gathered {
    /// Keeps the first sum of each share and width.
    pub fn insert(&mut self, width: usize, share: usize, sum: Sum) {
        self.0.entry(width).or_default().entry(share).or_insert(sum);
    }

    /// Whether this share's sum of this width has come.
    pub fn has(&self, width: usize, share: usize) -> bool {
        self.0.get(&width).is_some_and(|sums| sums.contains_key(&share))
    }

    /// How many sums there are, of all widths.
    pub fn count(&self) -> usize {
        self.0.values().map(BTreeMap::len).sum()
    }

    /// The widths of which any sum has come, the narrowest first.
    pub fn widths(&self) -> impl Iterator<Item = usize> {
        self.0.keys().copied()
    }

    /// The sums of one width with their shares, in the order of those.
    pub fn of_width(&self, width: usize) -> Vec<(usize, Sum)> {
        self.0.get(&width).into_iter().flatten().map(|(&share, sum)| (share, sum.clone())).collect()
    }

    /// The cheapest steps that these sums make up, if they decode.
    pub fn steps(&self, scheme: &Scheme) -> Option<Vec<Step>> {
        let count = |width| self.0.get(&width).map_or(0, BTreeMap::len);
        scheme.cheapest_steps(count, count)
    }

    /// One document's worth of bytes, if these sums decode.
    pub fn fold(&self, scheme: &Scheme) -> Option<Fold> {
        let steps = self.steps(scheme)?;
        let sums = |step: &Step| self.0[&step.width].iter().take(step.servers);
        let masked: Vec<Vec<_>> =
            steps.iter().map(|step| sums(step).map(|(&share, sum)| (share, &sum.masked[..])).collect()).collect();
        let steps = steps.iter().map(|step| Folded(sums(step).map(|(&share, sum)| (share, sum.nonce)).collect()));
        Some(Fold { steps: steps.collect(), masked: scheme.fold(&masked).into() })
    }
}
