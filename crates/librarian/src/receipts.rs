//! Telling whether a write is a repeat, however many others were committed while it was on its way. The catalog has the
//! receipts of a few seconds of an import, and an upload may take a minute to arrive. No I/O.

use std::collections::{BTreeMap, VecDeque};

use lanternfold_protocol::catalog::{Commit, Receipt, WriteId};
use lanternfold_protocol::timing::WRITER_CALL_LIMIT;
use tokio::time::Instant;

/// They take about 50 MB.
const MOST_KEPT: usize = 1 << 19;

/// The receipts of an unbroken run of commits, up to the newest.
pub struct Receipts {
    /// No write committed after this snapshot is missing.
    forgotten: u64,
    by_id: BTreeMap<WriteId, Receipt>,
    /// Each write, its snapshot and when we learned of it, oldest first.
    arrivals: VecDeque<(WriteId, u64, Instant)>,
}

impl Receipts {
    /// Every commit after `snapshot` must then be noted, in order.
    pub fn after(snapshot: u64) -> Self {
        Self { forgotten: snapshot, by_id: BTreeMap::new(), arrivals: VecDeque::new() }
    }

    pub fn note(&mut self, commit: &Commit) {
        let now = Instant::now();
        for &(id, existed) in &commit.writes {
            self.by_id.insert(id, Receipt { snapshot: commit.number, existed });
            self.arrivals.push_back((id, commit.number, now));
        }
        while let Some(&(id, snapshot, at)) = self.arrivals.front()
            && (self.arrivals.len() > MOST_KEPT || now - at > WRITER_CALL_LIMIT)
        {
            self.arrivals.pop_front();
            self.forgotten = snapshot;
            // An id may have been used again.
            if self.by_id.get(&id).is_some_and(|receipt| receipt.snapshot == snapshot) {
                self.by_id.remove(&id);
            }
        }
    }

    /// The receipt of this write, if it was committed after `snapshot`.
    pub fn find(&self, write: WriteId, snapshot: u64) -> Option<Receipt> {
        self.by_id.get(&write).copied().filter(|receipt| receipt.snapshot > snapshot)
    }

    /// Whether a write made after `snapshot` would be found, had it been applied.
    pub fn remembers_writes_after(&self, snapshot: u64) -> bool {
        snapshot >= self.forgotten
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: u64) -> WriteId {
        WriteId(u128::from(number).to_be_bytes())
    }

    fn commit(number: u64, ids: impl IntoIterator<Item = u64>) -> Commit {
        Commit { number, writes: ids.into_iter().map(|it| (id(it), false)).collect(), ..Commit::default() }
    }

    #[test]
    fn a_commit_of_which_one_write_is_forgotten_is_not_claimed_to_be_remembered() {
        let mut receipts = Receipts::after(4);
        assert!(!receipts.remembers_writes_after(3) && receipts.remembers_writes_after(4));
        receipts.note(&commit(5, 0..MOST_KEPT as u64));
        assert!(receipts.remembers_writes_after(4) && receipts.find(id(0), 4).is_some());
        receipts.note(&commit(6, [0, u64::MAX]));
        assert!(!receipts.remembers_writes_after(4) && receipts.remembers_writes_after(5));
        assert_eq!(receipts.find(id(0), 5).map(|receipt| receipt.snapshot), Some(6));
        assert_eq!(receipts.by_id.len(), MOST_KEPT);
    }
}
