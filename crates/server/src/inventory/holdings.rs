//! What a server can say of its own disk.

use lanternfold_protocol::catalog::{Manifest, SnapshotId};
use lanternfold_protocol::messages::Holdings;

use super::{Inventory, Snapshot};
use crate::store::File;

impl Inventory {
    /// What we tell others about snapshot `id`. Nothing, while the shard is still being loaded.
    pub fn holdings(&mut self, id: SnapshotId) -> Option<Holdings> {
        self.applied()?;
        let volume = self.volumes.newest_lacking(id.number, |root| self.leftovers.seen_at(File::Volume(root)));
        let snapshot = self.snapshots.iter().find(|snapshot| snapshot.id == id && !snapshot.lacks_a_volume);
        let whole_since =
            snapshot.map(|snapshot| self.newest_lacking(snapshot).max(volume).map_or(0, |number| number + 1));
        Some(Holdings { whole_since, staged: self.staged_after(id), given_up_at: self.given_up_at })
    }

    /// The commits that could follow `id`, and that are on disk here with all of their pieces.
    pub fn staged_after(&self, id: SnapshotId) -> Vec<SnapshotId> {
        let is_whole = |staged: &Manifest| {
            let mut files = self.pieces_of(staged).chain([File::Manifest(staged.id())]);
            !self.being_staged.contains(&staged.id()) && files.all(|file| self.is_on_disk(file))
        };
        let next = self.numbered(id.number.saturating_add(1)..id.number.saturating_add(2));
        let whole = next.filter(|staged| staged.parent_id() == id && is_whole(staged));
        whole.map(|staged| staged.id()).take(Holdings::MOST_STAGED).collect()
    }

    /// The staged commits whose parents lie beyond all that this server knows of, lowest first.
    pub fn far_ahead(&self) -> Vec<SnapshotId> {
        let Some(head) = self.head.filter(|head| self.applied() == Some(head.id)) else { return Vec::new() };
        let next = head.number().max(self.last_applied.number).saturating_add(1);
        let mut ids = Vec::from_iter(self.manifests.keys().rev().take_while(|id| id.number > next).copied());
        ids.reverse();
        ids
    }

    /// Their pieces go the way of all leftovers.
    pub fn forget_far_ahead(&mut self, ids: &[SnapshotId]) {
        for id in self.far_ahead().into_iter().filter(|id| ids.binary_search(id).is_ok()) {
            self.manifests.remove(&id);
            self.unwanted.push(File::Manifest(id));
        }
    }

    pub fn has_applied(&self, id: SnapshotId) -> bool {
        self.snapshots.iter().any(|snapshot| snapshot.id == id)
    }

    /// The newest snapshot, and the leftovers that wait for evidence of it, if there are any.
    pub fn waiting_leftovers(&self) -> Option<(SnapshotId, Vec<(File, u64)>)> {
        let files: Vec<_> = self.leftovers.waiting().filter(|&(file, _)| !self.needs(file)).collect();
        self.applied().filter(|_| !files.is_empty()).map(|applied| (applied, files))
    }

    /// Erasing and room on the disk both come before an export, which can move on to a later snapshot.
    pub fn end_holds(&mut self) {
        self.leftovers.end_holds_before(self.applied().unwrap_or_default().number);
    }

    /// No piece or history is left here that only snapshots before this one need.
    pub fn erased_up_to(&self) -> u64 {
        // Its older checkpoints stay until it has the newest.
        if self.lacks_checkpoint || self.leases.has_uploads_in_doubt() {
            return 0;
        }
        self.leftovers.erased_up_to(|file| self.needs(file)).min(self.history_erased_up_to())
    }

    /// Whether this server would no longer keep such a file.
    pub fn is_past(&self, file: File) -> bool {
        match file {
            File::Blob(checkpoint, _) => checkpoint < self.history_needed_from,
            _ => !self.needs(file) && !self.leftovers.contains(file),
        }
    }

    /// Our pieces of what a commit writes.
    pub fn pieces_of(&self, manifest: &Manifest) -> impl Iterator<Item = File> {
        let stripes = manifest.stripes.iter().filter_map(|(_, stripe)| super::root_of(stripe));
        let volumes = manifest.on_disk_alone().chain(manifest.shelved());
        stripes.map(File::Piece).chain(volumes.map(File::Volume))
    }

    /// The newest commit that may have written something of `snapshot` that is not on disk here, volumes apart.
    fn newest_lacking(&self, snapshot: &Snapshot) -> Option<u64> {
        let written = self.unsaved.iter().map(|&file| match file {
            File::Manifest(id) => id.number,
            _ => self.leftovers.seen_at(file),
        });
        let written = written.chain(self.being_staged.iter().map(|id| id.number));
        written
            .filter(|&number| number <= snapshot.id.number)
            .max()
            .max(self.gaps.newest_of(&snapshot.view, snapshot.id.number))
    }

    /// Whether it is on disk, as far as we know.
    pub fn is_on_disk(&self, file: File) -> bool {
        self.has(file) && !self.unsaved.contains(&file)
    }

    fn has(&self, file: File) -> bool {
        match file {
            File::Piece(root) => self.local_pieces.get(&root).is_some_and(|local_piece| local_piece.has_come()),
            File::Volume(root) => self.volumes.is_saved(&root),
            _ => self.needs(file),
        }
    }

    /// Whether it is held or awaited.
    pub(super) fn needs(&self, file: File) -> bool {
        match file {
            File::Manifest(id) => self.any_manifest(id).is_some(),
            File::Piece(root) => self.local_pieces.contains_key(&root),
            File::Volume(root) => self.volumes.needs(&root),
            File::Head(_) | File::Blob(..) | File::Tile(_) | File::Keys(_) => true,
        }
    }
}
