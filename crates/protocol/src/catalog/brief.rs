//! What the front of a large library's manifest tells the [index](super::Index), so that devices need no backs.
//!
//! None of it grows with the number of documents that a commit adds.

use lanternfold_scheme::Slot;
use serde::{Deserialize, Serialize};

use crate::catalog::directory::{Tally, Updates};
use crate::catalog::wide::RowChanges;
use crate::catalog::{CheckpointId, Commit, MAX_STRIPES};
use crate::trust::encoding::at_most;

/// One commit, as a device that holds no names knows it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Brief {
    /// The last *outset*: a checkpoint of the index alone, which servers make as they go and keep in memory. True
    /// checkpoints are so far apart in a large library that the fronts since would be ten times the index.
    pub outset: CheckpointId,
    /// The blocks that leave their slots, and those that take some.
    pub(crate) blocks: [KeyRuns; 2],
    pub(crate) rows: RowChanges,
    pub(crate) updates: Updates,
}

/// Keys in slots. A generation's blocks have consecutive keys, and are mostly given consecutive slots.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeyRuns(#[serde(deserialize_with = "at_most::<{ MAX_STRIPES as usize }, _, _>")] Vec<Run>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    slot: u32,
    #[serde(with = "postcard::fixint::le")]
    key: u64,
    count: u8,
}

impl KeyRuns {
    /// Each key, after its slot.
    pub fn iter(&self) -> impl Iterator<Item = (u32, u64)> {
        self.0.iter().flat_map(|run| (0..run.count).map(|nth| run.at(nth)))
    }
}

impl FromIterator<(Slot, u64)> for KeyRuns {
    fn from_iter<I: IntoIterator<Item = (Slot, u64)>>(slots_and_keys: I) -> Self {
        let mut all = Vec::from_iter(slots_and_keys.into_iter().map(|(slot, key)| (slot.0, key)));
        all.sort_unstable();
        let mut runs = Vec::<Run>::new();
        for (slot, key) in all {
            match runs.last_mut() {
                Some(run) if run.count < u8::MAX && run.at(run.count) == (slot, key) => run.count += 1,
                _ => runs.push(Run { slot, key, count: 1 }),
            }
        }
        Self(runs)
    }
}

impl Run {
    /// Every key is odd.
    fn at(&self, nth: u8) -> (u32, u64) {
        (self.slot.wrapping_add(nth.into()), self.key.wrapping_add(2 * u64::from(nth)))
    }
}

impl Commit {
    /// The most commits from one outset to the next.
    pub const OUTSET_PERIOD: u64 = 256;

    /// Whether the library is [large](crate::catalog::Sizing::large_from) afterwards.
    pub fn is_large(&self) -> bool {
        self.brief.is_some()
    }

    pub(crate) fn tally(&self) -> Option<Tally> {
        self.brief.as_ref()?.updates.tally()
    }

    /// The same with its own writes added to its `parent`'s tally, if it has a brief.
    pub(crate) fn tallied(mut self, parent: &Self) -> Self {
        let Tally { since, writes } = parent.tally().unwrap_or(Tally::beginning_at(parent.number));
        let own = self.moves.iter().filter(|moved| moved.is_redescribed).count() as u32;
        if let Some(brief) = &mut self.brief {
            brief.updates.end_with(Tally { since, writes: writes.wrapping_add(own) });
        }
        self
    }

    /// Whether the index after it becomes an [outset](Brief::outset), which the next commit names. The smaller the index,
    /// the more often that is.
    pub fn makes_an_outset(&self) -> bool {
        let period = (self.documents / 4096).clamp(8, Self::OUTSET_PERIOD).next_power_of_two();
        self.is_large() && self.number.is_multiple_of(period)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::{Index, Manifest, Move, Part, ReadersPart};

    #[test]
    fn a_tally_outlasts_a_devices_merging_and_not_a_commit_that_kept_none() {
        let (mut index, mut parent) = (Index::default(), Commit::default());
        let [first, second, _, fourth] = [true, true, false, true].map(|keeps_a_tally| {
            let moves =
                [true, false].map(|is_redescribed| Move { key: 1, from: None, to: None, is_redescribed }).into();
            let (number, brief) = (parent.number + 1, Some(Brief::default()));
            let commit = Commit { number, parent: index.id().manifest, moves, brief, ..Commit::default() };
            parent = if keeps_a_tally { commit.tallied(&parent) } else { commit };
            index.apply(&Manifest::parse_for_the_index(None, Manifest::new(parent.clone()).front()).unwrap()).unwrap();
            Index::parse(&[index.to_stored().into()]).unwrap().tally().unwrap()
        });
        assert_eq!((second.writes_after(first), fourth.writes_after(second)), (Some(1), None));
    }
}
