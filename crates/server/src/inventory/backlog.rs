//! All the pieces that the newest snapshot lacks, in the order in which they matter.

use std::ops::RangeInclusive;

use lanternfold_protocol::catalog::Region;
use lanternfold_protocol::trust::Digest;

use super::Inventory;

/// A backlog is rebuilt in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// With these a server answers plain reads, since it codes the directory for itself.
    Documents,
    /// The blocks of the index of the text.
    Index,
    /// The archive and the wide rows.
    Volumes,
}

impl Tier {
    pub const ALL: [Self; 3] = [Self::Documents, Self::Index, Self::Volumes];
}

/// Roots, by tier.
pub trait Backlog {
    fn count(&self, tier: Tier) -> usize;

    /// Those among `roots` that have had their time to come by themselves, in order.
    fn due(&self, tier: Tier, roots: RangeInclusive<Digest>) -> impl DoubleEndedIterator<Item = Digest>;

    fn lacks(&self, tier: Tier, root: Digest) -> bool {
        self.due(tier, root..=root).next().is_some()
    }
}

impl Backlog for Inventory {
    fn count(&self, tier: Tier) -> usize {
        if tier == Tier::Volumes { self.volumes.missing() } else { self.gaps.count(tier) }
    }

    fn due(&self, tier: Tier, roots: RangeInclusive<Digest>) -> impl DoubleEndedIterator<Item = Digest> {
        let (of_volumes, of_shard) = match tier {
            Tier::Volumes => (Some(self.volumes.late(roots)), None),
            _ => (None, Some(self.gaps.due(tier, roots))),
        };
        of_volumes.into_iter().flatten().chain(of_shard.into_iter().flatten())
    }
}

impl Inventory {
    /// How many pieces it has yet to fetch.
    pub fn backlog(&self) -> usize {
        self.gaps.current().len() + self.volumes.missing()
    }

    /// Whether the newest snapshot has this stripe or volume, whether or not our piece has come.
    pub fn is_in_use(&self, root: &Digest) -> bool {
        self.usage.has(root) || self.volumes.is_held(root) || self.volumes.is_missing(root)
    }

    /// Puts the gaps in the newest snapshot's index behind the documents'. It goes through all the blocks.
    pub(super) fn put_off_the_index(&mut self) {
        let Some(newest) = self.snapshots.back() else { return };
        let regions = Region::ALL.into_iter().filter(|&region| region != Region::Documents);
        for piece in regions.flat_map(|region| newest.regions[region as usize].view.pieces()) {
            if !piece.has_come() {
                self.gaps.note_of_index(piece.root);
            }
        }
    }
}
