//! Carrying a purge into the copies of a server's folder, and saying what is left in those that it may not touch.
//!
//! A file's name says what it holds, so a copy loses just the files that the server has erased from its own folder. The rest are
//! all that a server would use if it went back to that copy.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use lanternfold_protocol::messages::{Erased, Remnant};
use lanternfold_protocol::offload;
use lanternfold_protocol::timing::CHORE_PAUSE;
use lanternfold_protocol::trust::{Epoch, EpochCause};
use tokio::time::sleep;

use crate::Server;
use crate::store::File;

/// The copies on a server's machine. Every call may block.
pub trait Copies: Send + Sync {
    /// Those that are there now.
    fn find(&self) -> Vec<Copy>;

    /// Removes at least these files from one.
    fn remove(&self, copy: &Copy, files: &[File]) -> io::Result<()>;

    /// The snapshot that was [noted](Self::note_give_up) last, or 0.
    fn last_give_up(&self) -> io::Result<u64>;

    /// Remembers that this snapshot gave something up. The library's history soon forgets it.
    fn note_give_up(&self, snapshot: u64) -> io::Result<()>;
}

/// A folder with files that a server once had.
pub struct Copy {
    /// Where it is.
    pub path: std::path::PathBuf,
    /// What it was made for.
    pub purpose: Purpose,
    /// Those of our format.
    pub files: Vec<File>,
}

/// What a copy was made for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Going back from an upgrade.
    Upgrade,
    /// Founding the library.
    Founding,
    /// Going back from a migration. It is of another format, from which no one document can be taken.
    Migration,
    /// Something that only its operator knows, so it stays as it is.
    Other,
    /// It cannot be looked into.
    Unreadable,
}

#[derive(Default)]
pub(crate) struct Clearing {
    copies: OnceLock<Arc<dyn Copies>>,
    /// What the server had erased up to when it last cleared them.
    up_to: AtomicU64,
}

impl Copy {
    fn snapshots(&self) -> impl Iterator<Item = u64> {
        self.files.iter().filter_map(|file| if let File::Manifest(id) = file { Some(id.number) } else { None })
    }

    /// One that has been cleared has no manifest, and goes on losing what later commits erase of the same purge.
    fn may_predate(&self, purge: u64) -> bool {
        purge > 0 && self.snapshots().min().is_none_or(|oldest| oldest <= purge)
    }

    /// Whether it may be the last to have what snapshot `given_up_at` or an earlier one gave up. One that has been cleared has no
    /// catalog to read that by.
    fn may_have_the_given_up(&self, given_up_at: u64) -> bool {
        let newest = if self.purpose == Purpose::Founding { Some(1) } else { self.snapshots().max() };
        // A write that was refused may have been staged under the same number.
        newest.is_some_and(|newest| newest <= given_up_at)
            && self.files.iter().any(|file| matches!(file, File::Piece(_) | File::Volume(_)))
    }

    /// Not if it may have snapshots that the library has lost, of which it would be all that is left.
    fn may_be_cleared(&self, applied: u64, epochs: &[Epoch]) -> bool {
        let follows = |epoch: &Epoch| {
            epoch.cause == EpochCause::Migration
                || self.snapshots().all(|number| number <= epoch.kept.number)
                || self.files.iter().any(|file| matches!(file, File::Keys(version) if *version >= epoch.since))
        };
        matches!(self.purpose, Purpose::Upgrade | Purpose::Founding)
            && self.snapshots().all(|number| number <= applied)
            && epochs.iter().all(follows)
    }
}

impl Server {
    /// From now on it answers for these `copies` too. The result clears them after each purge, for ever.
    pub fn look_after(self: Arc<Self>, copies: Arc<dyn Copies>) -> impl Future<Output = ()> {
        let mut noted = copies.last_give_up().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot tell what was given up, so no copy is cleared");
            u64::MAX
        });
        self.change(|inventory| inventory.given_up_at = inventory.given_up_at.max(noted));
        _ = self.copies.copies.set(copies.clone());
        async move {
            loop {
                sleep(CHORE_PAUSE).await;
                let (given_up_at, near) = (self.inventory.lock().given_up_at, copies.clone());
                if given_up_at > noted && offload(move || near.note_give_up(given_up_at)).await.is_ok() {
                    noted = given_up_at;
                }
                let erased = self.inventory.lock().erased_up_to();
                if erased > 0 && erased != self.copies.up_to.load(Relaxed) && self.clear(&copies).await {
                    self.copies.up_to.store(erased, Relaxed);
                }
            }
        }
    }

    /// What it replies to `GetErased`.
    pub(crate) async fn erased(&self) -> Erased {
        let mut erased = {
            let mut inventory = self.inventory.lock();
            inventory.end_holds();
            Erased { up_to: inventory.erased_up_to(), remnants: Vec::new() }
        };
        if erased.up_to > 0 {
            erased.up_to = self.store.sync_removals(erased.up_to).await;
        }
        if self.scanner.has_copies_out_of_reach() {
            erased = Erased { up_to: 0, remnants: vec![Remnant::Worker] };
        }
        for (copy, _) in self.outdated_copies().await {
            let path = copy.path.display().to_string();
            erased.remnants.push(match copy.purpose {
                _ if self.may_clear(&copy) => {
                    erased.up_to = erased.up_to.min(self.copies.up_to.load(Relaxed));
                    Remnant::BeingCleared(path)
                }
                Purpose::Migration | Purpose::Founding => Remnant::BeforeMigration(path),
                _ => Remnant::Copy(path),
            });
        }
        erased.remnants.truncate(Erased::MOST_REMNANTS);
        erased
    }

    fn may_clear(&self, copy: &Copy) -> bool {
        let applied = self.inventory.lock().applied().unwrap_or_default();
        let given_up_at = self.inventory.lock().given_up_at;
        copy.may_be_cleared(applied.number, &self.members().roster.epochs) && !copy.may_have_the_given_up(given_up_at)
    }

    /// Those that may hold something purged, each with its files that this server keeps no more.
    async fn outdated_copies(&self) -> Vec<(Copy, Vec<File>)> {
        let purge = self.inventory.lock().purged_up_to;
        let Some(copies) = self.copies.copies.get().filter(|_| purge > 0).cloned() else { return Vec::new() };
        let found = offload(move || copies.find()).await;
        let inventory = self.inventory.lock();
        let with_past = |copy: Copy| {
            let past = Vec::from_iter(copy.files.iter().copied().filter(|&file| inventory.is_past(file)));
            let is_opaque = matches!(copy.purpose, Purpose::Migration | Purpose::Unreadable);
            (is_opaque || !past.is_empty()).then_some((copy, past))
        };
        found.into_iter().filter(|copy| copy.may_predate(purge)).filter_map(with_past).collect()
    }

    /// Returns whether it has done all that it may.
    async fn clear(&self, copies: &Arc<dyn Copies>) -> bool {
        let mut outdated = self.outdated_copies().await;
        outdated.retain(|(copy, _)| self.may_clear(copy));
        if outdated.is_empty() {
            return true;
        }
        let Some(snapshot) = self.inventory.lock().applied() else { return false };
        // Gives the others time to apply it. While they lack anything, an old piece may be the last of its stripe.
        sleep(CHORE_PAUSE).await;
        if self.whole_since(&self.members().servers, self.scheme.write_quorum(), snapshot, 0).await != Some(0) {
            return false;
        }
        // Something may have been given up meanwhile, or they may have told of that.
        outdated.retain(|(copy, _)| self.may_clear(copy));
        let copies = copies.clone();
        let remove = move |(copy, past): (Copy, Vec<File>)| {
            let outcome = copies.remove(&copy, &past);
            outcome
                .inspect_err(|error| tracing::warn!(%error, copy = %copy.path.display(), "cannot clear a copy"))
                .is_ok()
        };
        offload(move || outdated.into_iter().map(remove).filter(|is_cleared| !is_cleared).count() == 0).await
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::catalog::SnapshotId;

    use super::*;

    fn id(number: u64) -> SnapshotId {
        SnapshotId { number, ..SnapshotId::default() }
    }

    fn copy(purpose: Purpose) -> Copy {
        Copy { path: "copy".into(), purpose, files: vec![File::Manifest(id(5)), File::Manifest(id(9)), File::Keys(3)] }
    }

    #[test]
    fn a_copy_is_left_whole_until_a_purge_comes_after_it() {
        assert_eq!([0, 4, 5, 10].map(|purge| copy(Purpose::Upgrade).may_predate(purge)), [false, false, true, true]);
    }

    /// Bugs 2070 and 2221.
    #[test]
    fn a_copy_with_pieces_is_spared_once_a_give_up_comes_after_it() {
        let piece = File::Piece(Default::default());
        let spared = |purpose, files: &[File]| {
            [0, 8, 9].map(|at| Copy { files: files.into(), ..copy(purpose) }.may_have_the_given_up(at))
        };
        assert_eq!(spared(Purpose::Upgrade, &[File::Manifest(id(9)), piece]), [false, false, true]);
        assert_eq!(spared(Purpose::Founding, &[piece]), [false, true, true]);
        assert_eq!(spared(Purpose::Upgrade, &[piece]), [false; 3]);
        assert_eq!(spared(Purpose::Founding, &[File::Manifest(id(1))]), [false; 3]);
    }

    #[test]
    fn no_copy_is_cleared_that_is_its_operators_own_or_may_have_what_the_library_has_lost() {
        let loss = |since, kept| [Epoch { since, kept: id(kept), cause: EpochCause::Loss }];
        let upgrade = copy(Purpose::Upgrade);
        assert!(upgrade.may_be_cleared(9, &[]) && !upgrade.may_be_cleared(8, &[]));
        assert_eq!([loss(3, 2), loss(4, 9), loss(4, 8)].map(|it| upgrade.may_be_cleared(20, &it)), [true, true, false]);
        assert!(!copy(Purpose::Other).may_be_cleared(9, &[]));
    }
}
