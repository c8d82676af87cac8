//! The pieces, of stripes and of volumes, that are on disk and that no snapshot here needs. No I/O.
//!
//! A head proves only that its pieces were on a write quorum once, however long ago. So a leftover may be the last sound
//! version of its stripe, and it stays until [`crate::holdings`] has evidence that it is not.

use std::collections::BTreeMap;

use crate::store::File;

#[derive(Default)]
pub struct Leftovers {
    files: BTreeMap<File, Leftover>,
    /// For each piece in use, a snapshot that has it. It was written no later, and can only be replaced later.
    seen_at: BTreeMap<File, u64>,
    /// Whatever only snapshots before this one need is a leftover by now, or gone.
    swept_up_to: u64,
}

struct Leftover {
    /// 0 if it was found on disk, and nothing is known of it.
    seen_at: u64,
    /// What `swept_up_to` was before it came.
    swept_after: u64,
    may_go: bool,
}

impl Leftovers {
    pub fn note_seen(&mut self, file: File, snapshot: u64) {
        self.seen_at.insert(file, snapshot);
    }

    /// What a mere attempt says does not count against what a snapshot has said.
    pub fn note_staged(&mut self, file: File, snapshot: u64) {
        self.seen_at.entry(file).or_insert(snapshot);
    }

    pub fn seen_at(&self, file: File) -> u64 {
        self.seen_at.get(&file).copied().unwrap_or(0)
    }

    pub fn add(&mut self, file: File) {
        let seen_at = self.seen_at.remove(&file).unwrap_or(0);
        self.files.insert(file, Leftover { seen_at, swept_after: self.swept_up_to, may_go: false });
    }

    pub fn contains(&self, file: File) -> bool {
        self.files.contains_key(&file)
    }

    /// It is in use again, or has been removed.
    pub fn forget(&mut self, file: File) {
        self.files.remove(&file);
    }

    /// Those that wait for evidence, each with the snapshot from which on everything must be whole.
    pub fn waiting(&self) -> impl Iterator<Item = (File, u64)> {
        self.files.iter().filter(|(_, one)| !one.may_go).map(|(&file, one)| (file, one.seen_at))
    }

    pub fn release(&mut self, file: File) {
        self.files.entry(file).and_modify(|one| one.may_go = true);
    }

    pub fn released(&self) -> impl Iterator<Item = File> {
        self.files.iter().filter(|(_, one)| one.may_go).map(|(&file, _)| file)
    }

    pub fn note_swept(&mut self, up_to: u64) {
        self.swept_up_to = up_to;
    }

    /// No piece is left that only snapshots before this one need.
    pub fn erased_up_to(&self, is_needed: impl Fn(File) -> bool) -> u64 {
        let left = self.files.iter().filter(|&(&file, _)| !is_needed(file));
        left.map(|(_, one)| one.swept_after).fold(self.swept_up_to, u64::min)
    }
}
