//! Keeping what a look-up has found true for later snapshots, so that a retrieval can go without one.
//!
//! If a stale location caused a look-up, a writer could move one document and watch who looks. So every device is told of
//! every move, as long as there are few, and otherwise no earlier finding counts, whichever name it is for.

use serde::{Deserialize, Serialize};

use super::Whereabouts;
use super::bucket::Fact;
use crate::catalog::NameKey;
use crate::catalog::select::Mask;
use crate::trust::encoding::at_most;

/// 13 bytes each.
const MOST_LISTED: usize = 24;

/// What some commits have changed in the directory, blocks apart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Updates {
    #[serde(deserialize_with = "at_most::<{ 1 << 15 }, _, _>")]
    listed: Vec<Update>,
    omitted: Omitted,
}

/// A running total of a large library's puts and corrections. By it a search tells how far its index is behind.
///
/// It is stored as an update of an even key. No name has one, so a release that keeps no tally passes over it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The last snapshot that had none.
    pub since: u64,
    /// How many there have been after that. It wraps round.
    pub writes: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Update {
    #[serde(with = "postcard::fixint::le")]
    pub key: u64,
    /// `None` deletes the name.
    pub fact: Option<Fact>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Omitted {
    Nothing,
    /// Only stored manifests have this.
    NewNames,
    #[default]
    Everything,
}

impl Tally {
    /// What stands for that of a snapshot which has none.
    pub fn beginning_at(snapshot: u64) -> Self {
        Self { since: snapshot, writes: 0 }
    }

    /// How many writes came after an `earlier` one, unless some commit between the two kept no tally.
    pub fn writes_after(self, earlier: Self) -> Option<u32> {
        (self.since == earlier.since).then(|| self.writes.wrapping_sub(earlier.writes))
    }
}

impl Updates {
    pub(crate) fn tally(&self) -> Option<Tally> {
        let Update { key, fact } = *self.listed.last().filter(|last| last.key.is_multiple_of(2))?;
        Some(Tally { since: key / 2, writes: fact?.0 })
    }

    pub(crate) fn end_with(&mut self, Tally { since, writes }: Tally) {
        self.listed.push(Update { key: since << 1, fact: Some(Fact(writes)) });
    }

    /// Of one commit, which makes these changes.
    pub(super) fn new(listed: Vec<Update>) -> Self {
        if listed.len() <= MOST_LISTED { Self { listed, omitted: Omitted::Nothing } } else { Self::default() }
    }

    /// Those of several commits in a row, unless they lack any. New names count, since a finding may be that one is absent.
    pub(crate) fn joined<'a>(commits: impl Iterator<Item = &'a Self>) -> Option<Self> {
        let lists = commits.map(|commit| (commit.omitted == Omitted::Nothing).then_some(&commit.listed[..]));
        Some(Self { listed: lists.collect::<Option<Vec<_>>>()?.concat(), omitted: Omitted::Nothing })
    }

    /// Where a name lies afterwards that lay `before`. It reads every update, and branches on none.
    pub fn apply(&self, name: &NameKey, before: Whereabouts) -> Whereabouts {
        let (is_key, mut facts) = (Mask::of_equal(name.short()), before.to_facts());
        for &Update { key, fact } in &self.listed {
            for (kind, own) in Fact::KINDS.into_iter().zip(&mut facts) {
                if fact.is_none_or(|fact| fact.kind() == kind) {
                    own.0 = is_key(key).word(fact.map_or(0, |fact| fact.0), own.0);
                }
            }
        }
        Whereabouts { is_forged: before.is_forged, ..Whereabouts::of(facts) }
    }
}
