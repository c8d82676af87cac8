//! What a copy of a server's folder must lose when earlier versions expire. No I/O.
//!
//! A version that was kept already when the copy was made lies only in files of its own, and just those go. Any later one was a
//! document then, in a stripe that only the librarians can name, so the copy is cleared as after a purge. A copy therefore keeps
//! all its documents for `restore_days`.

use lanternfold_protocol::catalog::{Archive, Commit, Keeping, Shelf};
use lanternfold_protocol::timing::RETENTION;

use crate::store::File;
use crate::wide::Leases;

/// Versions that one commit has let go.
pub struct Expiry {
    pub snapshot: u64,
    /// The library's age when the last of them was replaced or deleted.
    displaced_ms: u64,
    /// For how long that one was kept.
    kept_ms: u64,
    /// Their volumes and rows.
    pub files: Vec<File>,
}

impl Expiry {
    /// Those that `commit` may make, before it is applied to these. Which are real depends on the [roster](Self::is_under).
    pub fn of(commit: &Commit, archive: &Archive, leases: &Leases) -> Vec<Self> {
        let (snapshot, age_ms) = (commit.number, commit.archive.age_ms);
        let rows = |are_kept| leases.dropped_by(commit, are_kept).map(File::Volume);
        let oldest = commit.archive.splices.first().filter(|it| it.shelf == Shelf::Versions && it.at == 0);
        let count = oldest.filter(|it| it.drops_items()).map_or(0, |it| it.replaces as usize);
        let volumes = archive.shelf(Shelf::Versions).iter().take(count);
        let kept = volumes.clone().map(|volume| volume.last_ms).max().map(|displaced_ms| Self {
            snapshot,
            displaced_ms,
            kept_ms: age_ms.saturating_sub(displaced_ms),
            files: volumes.map(|volume| File::Volume(volume.coded.root)).chain(rows(true)).collect(),
        });
        // Where no versions are kept, a document's time is up as it is displaced.
        let displaces = commit.archive.page.is_some() && commit.moves.iter().any(|it| it.from.is_some());
        let unkept =
            displaces.then(|| Self { snapshot, displaced_ms: age_ms, kept_ms: 0, files: rows(false).collect() });
        kept.into_iter().chain(unkept).collect()
    }

    /// Whether their time was up. If not they are kept after all, or were lost, and a copy may be all that is left of them.
    pub fn is_under(&self, keeping: Keeping) -> bool {
        self.kept_ms >= keeping.seconds.saturating_mul(1000)
    }

    /// Whether they may lie in the stripes of a copy with this `newest` commit. A stripe stays for a moment once it is replaced.
    pub fn reaches_the_stripes_of(&self, newest: &Commit) -> bool {
        let stayed_until_ms = self.displaced_ms.saturating_add(2 * RETENTION.as_millis() as u64);
        newest.number < self.snapshot && newest.archive.age_ms <= stayed_until_ms
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::catalog::{ArchiveChanges, Coded, Splice};
    use lanternfold_protocol::trust::Digest;

    use super::*;

    const DAY_MS: u64 = 86_400_000;

    fn commit(number: u64, day: u64, splices: Vec<Splice>) -> Commit {
        Commit {
            number,
            archive: ArchiveChanges { age_ms: day * DAY_MS, splices, ..Default::default() },
            ..Default::default()
        }
    }

    /// Of a volume that was written on the tenth day, and is dropped on this one.
    fn dropped_on(day: u64) -> Expiry {
        let splice = |replaces, with| vec![Splice { shelf: Shelf::Versions, at: 0, replaces, with, added: Vec::new() }];
        let mut archive = Archive::default();
        archive.apply(&commit(5, 10, splice(0, Some(Coded { bytes: 1, root: Digest::default() }))).archive);
        Expiry::of(&commit(9, day, splice(1, None)), &archive, &Leases::default()).remove(0)
    }

    #[test]
    fn a_volume_that_is_dropped_before_its_time_has_not_expired() {
        assert_eq!([39, 40].map(|day| dropped_on(day).is_under(Keeping::default())), [false, true]);
    }

    #[test]
    fn a_copy_loses_only_the_files_of_a_version_that_was_kept_before_it_was_made() {
        let expiry = dropped_on(40);
        assert_eq!(expiry.files, [File::Volume(Digest::default())]);
        let copies = [(4, 9), (5, 10), (6, 11), (9, 40)].map(|(number, day)| commit(number, day, Vec::new()));
        assert_eq!(copies.map(|newest| expiry.reaches_the_stripes_of(&newest)), [true, true, false, false]);
    }
}
