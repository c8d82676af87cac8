//! The tenant's word that a library's history breaks. Nothing else makes a device let go of what it has seen.

use serde::{Deserialize, Serialize};

use crate::Members;
use crate::catalog::{Head, SnapshotId};
use crate::trust::encoding::encode;
use crate::trust::{Charters, Digest, PublicKey};

/// One break in a library's history. Every roster lists all that there have been.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// The version of the roster that declared it.
    pub since: u64,
    /// The last snapshot that is kept of the history before.
    pub kept: SnapshotId,
    /// Why the rest is not.
    pub cause: EpochCause,
}

/// Why an [`Epoch`] began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochCause {
    /// The library was moved to a new format, whole as of the snapshot that is kept.
    Migration,
    /// The disks that held later snapshots are gone.
    Loss,
    /// The root key was replaced. This gives up only what a device saw under a roster that the new key disowns, since a
    /// thief's own servers may have certified that.
    StolenRoot,
}

/// Names the stretch of a library's history between two epochs. Only within one does a number mean one snapshot.
/// The default is no library's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryId(pub [u8; 8]);

/// The snapshot that a write was decided on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// Its number.
    pub snapshot: u64,
    /// Where it had that number.
    pub history: HistoryId,
}

impl Seen {
    /// In place of a snapshot, for a writer who knows nothing of a name's past. Her put is refused as changed if the name has
    /// another document, if an earlier version of one is kept, or if the end of the log shows that one was moved away.
    pub const NOTHING: u64 = u64::MAX - 1;
}

impl HistoryId {
    /// That of the snapshots which these members uphold.
    pub fn of(members: &Members) -> Self {
        Self::after(&members.library, &members.roster.epochs)
    }

    /// That which follows these epochs.
    pub fn after(library: &PublicKey, epochs: &[Epoch]) -> Self {
        let decided = Vec::from_iter(epochs.iter().filter(|epoch| epoch.kept != Epoch::UNDECIDED));
        Self(*Digest::of(&encode(&(library, decided))).0.first_chunk().expect("a digest is longer"))
    }
}

impl Epoch {
    /// What a loss keeps in the first of its two rosters, which only stops writes: everything.
    pub const UNDECIDED: SnapshotId = SnapshotId { number: u64::MAX, manifest: Digest([0; 32]) };

    /// Whether it gives up `head`: one from before it that goes beyond the snapshot that is kept, or takes its place.
    pub fn drops(&self, head: &Head) -> bool {
        self.drops_snapshot(head.id, head.roster)
    }

    /// Whether the root key that it brought in left this version out, as one that a lost key may have used.
    pub fn has_skipped(&self, version: u64) -> bool {
        let first = Charters::era_of(self.since) * Charters::VERSIONS;
        (first..first + Charters::skipped_before(self.since)).contains(&version)
    }

    /// Whether `later` are the epochs of a library that was migrated again, after going back from a try with the `earlier`.
    pub fn follow_another_try(later: &[Self], earlier: &[Self]) -> bool {
        let kept = |epochs: &[Self]| Some(epochs.iter().find(|it| it.cause == EpochCause::Migration)?.kept.number);
        kept(earlier).is_some() && kept(later) > kept(earlier)
    }

    /// The same for a snapshot that was committed under this version of the roster.
    pub fn drops_snapshot(&self, id: SnapshotId, committed_under: u64) -> bool {
        committed_under < self.since && id.number >= self.kept.number && id != self.kept
    }
}
