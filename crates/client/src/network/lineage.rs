//! Telling whether a snapshot comes after what the device has seen, when the manifests between the two are not at hand.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternfold_protocol::catalog::{Fork, Manifest, Sighting, SnapshotId};
use parking_lot::Mutex;

use crate::state::StateFolder;

const TAKEN_KEPT: usize = 1024;

pub struct Lineage {
    /// Of the newest manifest that this process has taken. Another may have stored a later one.
    seen: Mutex<Option<Sighting>>,
    /// What that was when a manifest's terms last left it out.
    contradicted: Mutex<Option<Sighting>>,
    /// The last snapshots that it has written or caught up to. Without a folder, nothing else keeps them.
    taken: Mutex<BTreeSet<SnapshotId>>,
    state: Option<Arc<StateFolder>>,
}

impl Lineage {
    pub fn new(state: Option<Arc<StateFolder>>) -> Self {
        Self { seen: Mutex::default(), contradicted: Mutex::default(), taken: Mutex::default(), state }
    }

    /// Fails if the history of `manifest` leaves out the newest snapshot that the device has seen, which then stays the
    /// newest. It may block.
    pub fn follow(&self, manifest: &Manifest) -> Result<(), Fork> {
        self.check_own_terms(manifest).inspect_err(|_| self.note_fork(manifest))?;
        self.state.as_ref().map_or(Ok(()), |state| state.follow_terms(manifest))?;
        let mut seen = self.seen.lock();
        *seen = Sighting::of(manifest).max(*seen);
        let mut taken = self.taken.lock();
        taken.insert(manifest.id());
        if taken.len() > TAKEN_KEPT {
            taken.pop_first();
        }
        Ok(())
    }

    /// For a manifest that was refused as a fork. What its terms contradict stays so once they have left the list.
    pub fn note_fork(&self, manifest: &Manifest) {
        _ = self.check_own_terms(manifest);
        _ = self.state.as_ref().map(|state| state.check_terms(manifest));
    }

    fn check_own_terms(&self, manifest: &Manifest) -> Result<(), Fork> {
        let Some(seen) = *self.seen.lock() else { return Ok(()) };
        let mut contradicted = self.contradicted.lock();
        seen.check_again(manifest, *contradicted).inspect_err(|_| *contradicted = Some(seen))
    }

    /// Fails if `manifests`, oldest first, or the snapshot that they follow, stand in the place of one that was taken.
    pub fn check(&self, manifests: &[Arc<Manifest>]) -> Result<(), Fork> {
        let parent = manifests.first().map(|oldest| oldest.parent_id());
        let mut history = parent.into_iter().chain(manifests.iter().map(|manifest| manifest.id()));
        let taken = self.taken.lock();
        let is_rival = |id: &SnapshotId| {
            let from = SnapshotId { number: id.number, ..SnapshotId::default() };
            taken.range(from..).take_while(|one| one.number == id.number).any(|one| one != id)
        };
        history.find(is_rival).map_or(Ok(()), |rival| Err(Fork(rival.number)))
    }

    /// For when what was seen may be a thief's.
    pub fn forget(&self) {
        *self.seen.lock() = None;
        *self.contradicted.lock() = None;
        self.taken.lock().clear();
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::catalog::{Commit, TERMS_KEPT};
    use lanternfold_protocol::trust::SigningKey;
    use tempfile::{TempDir, tempdir};

    use super::*;

    fn next(parent: &Commit, author: u64) -> Manifest {
        Manifest::new(Commit { number: parent.number + 1, terms: parent.terms_of_next(author), ..Commit::default() })
    }

    fn after_many_starts(parent: Manifest) -> Manifest {
        (0..TERMS_KEPT as u64).fold(parent, |parent, start| next(&parent, 10 + start))
    }

    /// A snapshot 2 that was lost, and snapshot 3 of the history that took its place.
    fn fork() -> (Manifest, Manifest) {
        let backup = next(&Commit::default(), 1);
        (next(&backup, 1), next(&next(&backup, 2), 2))
    }

    fn process(folder: &TempDir) -> Lineage {
        let library = SigningKey::from_seed([0; 32]).public();
        Lineage::new(Some(Arc::new(StateFolder::open(folder.path(), &library).unwrap())))
    }

    #[test]
    fn a_fork_that_was_found_is_still_reported_once_its_terms_have_left_the_list() {
        for is_found_by_hashes in [false, true] {
            let ((lost, rival), folders) = (fork(), [(); 2].map(|()| tempdir().unwrap()));
            let [running, ended, without_folder] = [process(&folders[0]), process(&folders[1]), Lineage::new(None)];
            [&running, &ended, &without_folder].iter().for_each(|device| device.follow(&lost).unwrap());
            for device in [&running, &process(&folders[1]), &without_folder] {
                if is_found_by_hashes {
                    device.note_fork(&rival);
                } else {
                    assert_eq!(device.follow(&rival), Err(Fork(2)));
                }
            }
            let (late, found_again) = (after_many_starts(rival), next(&lost, 3));
            let devices = [process(&folders[0]), process(&folders[1]), without_folder];
            assert_eq!(devices.each_ref().map(|device| device.follow(&late)), [const { Err(Fork(2)) }; 3]);

            // The disks with what was lost come back.
            devices.iter().for_each(|device| device.follow(&found_again).unwrap());
            let late = after_many_starts(next(&found_again, 4));
            devices.iter().for_each(|device| device.follow(&late).unwrap());
        }
    }

    /// The revoked librarian need have signed nothing. These are the steps of `heed_endorsement`.
    #[test]
    #[should_panic(expected = "the fork is forgotten")]
    fn known_bug_493_a_fork_is_still_found_after_a_revocation() {
        let ((lost, rival), folder) = (fork(), tempdir().unwrap());
        let device = process(&folder);
        device.follow(&lost).unwrap();
        assert_eq!(device.follow(&rival), Err(Fork(2)));
        device.forget();
        device.state.as_ref().unwrap().forget_catalog(2).unwrap();
        assert!(device.follow(&rival).is_err(), "the fork is forgotten");
    }
}
