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
    NewNames,
    #[default]
    Everything,
}

impl Updates {
    /// Of one commit, which makes these changes to names that were there, and these to new ones.
    pub(super) fn new(to_old: Vec<Update>, to_new: Vec<Update>) -> Self {
        if to_old.len() + to_new.len() <= MOST_LISTED {
            Self { listed: [to_old, to_new].concat(), omitted: Omitted::Nothing }
        } else if to_old.len() <= MOST_LISTED {
            Self { listed: to_old, omitted: Omitted::NewNames }
        } else {
            Self::default()
        }
    }

    /// Those of several commits in a row, unless they may lack a change to a name that was there before the first.
    pub(crate) fn joined<'a>(commits: impl Iterator<Item = &'a Self>) -> Option<Self> {
        let (mut listed, mut has_deleted) = (Vec::new(), false);
        for commit in commits {
            // A name that was deleted may come back as a new one.
            if commit.omitted == Omitted::Everything || commit.omitted == Omitted::NewNames && has_deleted {
                return None;
            }
            has_deleted |= commit.listed.iter().any(|update| update.fact.is_none());
            listed.extend(&commit.listed);
        }
        Some(Self { listed, omitted: Omitted::NewNames })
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
