//! The pieces, of stripes and of volumes, that are on disk and that no snapshot here needs. No I/O.
//!
//! A head proves only that its pieces were on a write quorum once, however long ago. So a leftover may be the last sound
//! version of its stripe, and it stays until [`crate::holdings`] has evidence that it is not.

use std::collections::BTreeMap;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::Hold;
use lanternfold_protocol::timing::HOLD_LIFETIME;
use tokio::time::Instant;

use crate::store::File;

/// Each may come to a second copy of the shard and the archive, on disk alone.
const MOST_HOLDS: usize = 4;

#[derive(Default)]
pub struct Leftovers {
    files: BTreeMap<File, Leftover>,
    /// For each piece in use, a snapshot that has it. It was written no later, and can only be replaced later.
    seen_at: BTreeMap<File, u64>,
    /// Whatever only snapshots before this one need is a leftover by now, or gone.
    swept_up_to: u64,
    /// The snapshots that exports are reading, with when each was last asked for.
    holds: BTreeMap<u64, (u64, Instant)>,
    /// No snapshot before this one is held, since it may have what was purged.
    holds_from: u64,
}

struct Leftover {
    /// 0 if it was found on disk, and nothing is known of it.
    seen_at: u64,
    /// What `swept_up_to` was before it came.
    swept_after: u64,
    /// Neither this snapshot nor any later one needs it.
    unneeded_at: u64,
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

    pub fn add(&mut self, file: File, unneeded_at: u64) {
        let seen_at = self.seen_at.remove(&file).unwrap_or(0);
        self.files.insert(file, Leftover { seen_at, swept_after: self.swept_up_to, unneeded_at, may_go: false });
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
        self.files.iter().filter(|(_, one)| one.may_go && !self.is_held(one)).map(|(&file, _)| file)
    }

    pub fn hold(&mut self, Hold { id, snapshot }: Hold) -> Result<(), Refusal> {
        self.holds.retain(|&other, (_, asked)| other != id && asked.elapsed() < HOLD_LIFETIME);
        let Some(snapshot) = snapshot else { return Ok(()) };
        if snapshot < self.holds_from {
            return Err(Refusal::Missing);
        }
        // The one that has gone longest without a renewal is most likely of an export that was killed.
        let stalest = self.holds.iter().min_by_key(|(_, (_, asked))| *asked).map(|(&id, _)| id);
        stalest.filter(|_| self.holds.len() == MOST_HOLDS).map(|id| self.holds.remove(&id));
        self.holds.insert(id, (snapshot, Instant::now()));
        Ok(())
    }

    pub fn end_holds_before(&mut self, snapshot: u64) {
        self.holds_from = snapshot;
        self.holds.retain(|_, (held, _)| *held >= snapshot);
    }

    fn is_held(&self, one: &Leftover) -> bool {
        let may_need = |snapshot| (one.seen_at..one.unneeded_at).contains(&snapshot);
        self.holds.values().any(|&(snapshot, asked)| may_need(snapshot) && asked.elapsed() < HOLD_LIFETIME)
    }

    pub fn note_swept(&mut self, up_to: u64) {
        self.swept_up_to = up_to;
    }

    /// No piece waits for evidence that only snapshots before this one need.
    pub fn released_up_to(&self, is_needed: impl Fn(File) -> bool) -> u64 {
        self.erased_up_to(|file| self.files[&file].may_go || is_needed(file))
    }

    /// No piece is left that only snapshots before this one need.
    pub fn erased_up_to(&self, is_needed: impl Fn(File) -> bool) -> u64 {
        let left = self.files.iter().filter(|&(&file, _)| !is_needed(file));
        left.map(|(_, one)| one.swept_after).fold(self.swept_up_to, u64::min)
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::trust::Digest;

    use super::*;

    /// Whether a piece that snapshots 5 to 9 needed may go.
    fn goes(prepare: impl FnOnce(&mut Leftovers)) -> bool {
        let (mut leftovers, file) = (Leftovers::default(), File::Piece(Digest::default()));
        leftovers.note_seen(file, 5);
        leftovers.add(file, 10);
        leftovers.release(file);
        prepare(&mut leftovers);
        leftovers.released().count() == 1
    }

    fn hold(leftovers: &mut Leftovers, snapshot: Option<u64>) {
        _ = leftovers.hold(Hold { id: 1, snapshot });
    }

    #[test]
    fn a_hold_keeps_only_what_its_snapshot_needs_until_it_is_let_go() {
        assert_eq!([4, 5, 9, 10].map(|snapshot| goes(|it| hold(it, Some(snapshot)))), [true, false, false, true]);
        assert!(goes(|it| [Some(5), None].into_iter().for_each(|snapshot| hold(it, snapshot))));
    }

    #[test]
    fn no_renewal_brings_back_a_hold_that_a_purge_has_ended() {
        assert!(goes(|it| {
            hold(it, Some(5));
            it.end_holds_before(10);
            hold(it, Some(5));
        }));
    }
}
