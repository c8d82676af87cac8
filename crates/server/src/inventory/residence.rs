//! Which pieces are in memory: all of them, unless workers do the scanning.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use lanternfold_protocol::catalog::Label;
use lanternfold_protocol::timing::CHORE_PAUSE;
use lanternfold_protocol::trust::Digest;
use tokio::time::Instant;

use super::Inventory;
use crate::scan::{Resident, Scannable, Stored, View};
use crate::store::File;

/// This server's piece of one version of a stripe, which may not have come yet.
pub struct LocalPiece {
    pub(crate) root: Digest,
    /// Zero unless it has come.
    length: AtomicUsize,
    resident: OnceLock<(Label, Resident)>,
}

/// Of a shard that is left on disk.
pub struct OnDisk {
    /// Pieces of this length hold blocks, which the server scans itself.
    block_length: usize,
    /// Those that the disk does not have yet, or that are so new that workers are about to be sent them.
    fresh: BTreeMap<Digest, (Label, Resident, Instant)>,
}

impl Inventory {
    /// Gives a piece its bytes.
    pub(super) fn fill(&mut self, local_piece: &LocalPiece, label: Label, bytes: Resident) {
        local_piece.length.store(bytes.length(), Relaxed);
        match &mut self.on_disk {
            Some(on_disk) if bytes.length() != on_disk.block_length => {
                on_disk.fresh.insert(local_piece.root, (label, bytes, Instant::now()));
            }
            _ => _ = local_piece.resident.set((label, bytes)),
        }
    }

    /// As [`Self::hold`], for a piece that was just read from the disk.
    pub fn hold_saved(&mut self, label: Label, bytes: Resident) {
        let root = self.hold(label, bytes).root;
        self.on_disk.iter_mut().for_each(|on_disk| _ = on_disk.fresh.remove(&root));
    }

    /// The piece, if it is in memory. Reading it may take a while, so that is left until the lock is let go.
    pub fn in_memory(&self, root: &Digest) -> Option<(Label, Resident)> {
        let resident = self.local_pieces.get(root)?.resident.get().map(|(label, bytes)| (label, bytes));
        let fresh = || self.on_disk.as_ref()?.fresh.get(root).map(|(label, bytes, _)| (label, bytes));
        resident.or_else(fresh).map(|(label, bytes)| (label.clone(), bytes.clone()))
    }

    /// Whether the piece has come, and its file is the only copy here.
    pub fn is_on_disk_alone(&self, root: &Digest) -> bool {
        self.local_pieces.get(root).is_some_and(|piece| piece.has_come() && piece.resident.get().is_none())
            && self.on_disk.as_ref().is_none_or(|on_disk| !on_disk.fresh.contains_key(root))
    }

    /// That only copy cannot be read, so the piece is sought like one that never came.
    pub fn lose(&mut self, root: &Digest) {
        if self.is_on_disk_alone(root) {
            self.local_pieces[root].length.store(0, Relaxed);
            let find = |view: &View<LocalPiece>| {
                (0..view.stripes()).find(|&stripe| view.get(stripe).is_some_and(|piece| piece.root == *root))
            };
            let mut newest_first = self.snapshots.iter().rev().enumerate();
            if let Some((age, stripe)) = newest_first.find_map(|(age, snapshot)| Some((age, find(&snapshot.view)?))) {
                self.gaps.add(*root, stripe, self.leftovers.seen_at(File::Piece(*root)));
                if age > 0 {
                    self.gaps.note_displaced(*root);
                }
            }
        }
    }

    /// Puts a piece without bytes in the place of each. The old ones last for as long as queries are scanning them.
    pub fn leave_on_disk(&mut self, block_length: usize) {
        self.on_disk.get_or_insert(OnDisk { block_length, fresh: BTreeMap::new() });
        let saved = |piece: &&Arc<LocalPiece>| piece.length() != block_length && self.is_saved(piece.root);
        let bare =
            |piece: &Arc<LocalPiece>| LocalPiece { length: piece.length().into(), ..LocalPiece::new(piece.root) };
        let bare: Vec<_> = self.local_pieces.values().filter(saved).map(bare).collect();
        self.local_pieces.extend(bare.into_iter().map(|piece| (piece.root, Arc::new(piece))));
        self.renew_views();
    }

    /// From now on pieces stay in memory. Returns those that have to be read for that.
    pub fn keep_in_memory(&mut self) -> Vec<Digest> {
        for (root, (label, bytes, _)) in self.on_disk.take().into_iter().flat_map(|on_disk| on_disk.fresh) {
            if let Some(local_piece) = self.local_piece(&root) {
                self.fill(&local_piece, label, bytes);
            }
        }
        self.local_pieces.keys().filter(|root| self.is_on_disk_alone(root)).copied().collect()
    }

    pub(super) fn forget_saved_bytes(&mut self) {
        if let Some(mut on_disk) = self.on_disk.take() {
            on_disk.fresh.retain(|&root, (.., came)| came.elapsed() < CHORE_PAUSE || !self.is_saved(root));
            self.on_disk = Some(on_disk);
        }
    }

    /// The files of the pieces that are taken to be on disk.
    pub fn saved_pieces(&self) -> Vec<File> {
        let saved = self.local_pieces.values().filter(|piece| piece.has_come() && self.is_saved(piece.root));
        saved.map(|piece| File::Piece(piece.root)).collect()
    }

    fn is_saved(&self, root: Digest) -> bool {
        let has_it = |manifest: &Arc<_>| self.pieces_of(manifest).any(|file| file == File::Piece(root));
        !self.unsaved.contains(&File::Piece(root))
            && !self.being_staged.iter().any(|id| self.manifests.get(id).is_none_or(has_it))
    }
}

impl LocalPiece {
    pub(super) fn new(root: Digest) -> Self {
        Self { root, length: 0.into(), resident: OnceLock::new() }
    }

    pub(crate) fn has_come(&self) -> bool {
        self.length() > 0
    }
}

impl Stored for LocalPiece {
    fn root(&self) -> Digest {
        self.root
    }

    fn length(&self) -> usize {
        self.length.load(Relaxed)
    }
}

impl Scannable for LocalPiece {
    fn lanes(&self) -> &Resident {
        &self.resident.get().expect("a view is scanned here only once all of it is in memory").1
    }

    fn is_in_memory(&self) -> bool {
        self.resident.get().is_some()
    }
}
