//! Which wide rows each snapshot has, for as long as a long retrieval may need to know. No I/O.
//!
//! Such a retrieval outlasts its snapshot. Nothing but the dropping of a row takes anything from it, so a dropped row is
//! *leased* to the snapshots that had it, for as long as a slow line and a slow disk take to get past its last range. Nobody
//! asks for a lease or renews one, so every server has it, and no reader can make it longer. Deleting one of its documents cuts it
//! short.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lanternfold_protocol::catalog::{Commit, Limits, NameTag, RowId, SnapshotId, WideRow, WideRows};
use lanternfold_protocol::ranges::{Range, time_for_a_pass};
use lanternfold_protocol::timing::{CATCH_UP_WAIT, CHORE_PAUSE, HOLD_LIFETIME, RETENTION, lease};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{AccountId, Refusal};
use lanternfold_scheme::Scheme;
use tokio::time::Instant;

use crate::inventory::Inventory;
use crate::scan::Needed;
use crate::volumes::Volumes;

/// Pieces of uploads that no commit has named: a gibibyte of disk, for 95 of the longest documents.
const MOST_SHELVED: usize = 4096;
/// Those from one writer through one librarian: 11 of the longest documents.
const MOST_SHELVED_BY_ONE: usize = MOST_SHELVED / 8;

/// A librarian's account here, and the number of a writer's account there.
type Writer = (AccountId, u64);

/// The pieces of an upload that is under way, and when the last came.
type Shelf = (BTreeMap<Digest, Writer>, Instant);

#[derive(Default)]
pub struct Leases {
    rows: BTreeMap<RowId, (Arc<WideRow>, usize)>,
    /// For the root of each piece that a query at the newest snapshot may cover, how many rows have it.
    covered: BTreeMap<Digest, usize>,
    /// The rows that the newest snapshot lacks.
    dropped: BTreeMap<RowId, Dropped>,
    /// The rows of earlier snapshots are not known.
    oldest: u64,
    /// How often rows have come or gone, and the last snapshot in which any did.
    changes: (u64, u64),
    /// How often a purge has ended leases, or may have in commits that were passed over.
    pub purges: u64,
    shelved: BTreeMap<(NameTag, [u8; 16]), Shelf>,
    /// When each name was last purged. `None` stands for any, where commits were passed over.
    purged: BTreeMap<Option<NameTag>, Instant>,
}

struct Dropped {
    by: u64,
    at: Instant,
    /// Afterwards it only keeps its place among the rows.
    is_leased: bool,
    /// When the first of its documents was deleted, if any has been.
    deleted_at: Option<Instant>,
}

impl Dropped {
    fn is_answered_from(&self) -> bool {
        self.is_leased && self.deleted_at.is_none_or(|at| at.elapsed() <= RETENTION)
    }
}

impl Leases {
    /// Starts again from a checkpoint.
    pub fn reset(&mut self, wide: &WideRows, volumes: &mut Volumes) {
        self.rows.values().flat_map(|(row, _)| &row.roots).for_each(|&root| volumes.release(root));
        wide.iter().flat_map(|(_, row)| &row.roots).for_each(|&root| volumes.need(root));
        self.rows = wide.iter().map(|(id, row)| (id, (row.clone(), row.slots()))).collect();
        (self.dropped, self.oldest, self.covered) = (BTreeMap::new(), wide.last_drop(), BTreeMap::new());
        wide.iter().flat_map(|(_, row)| covered_in(row)).for_each(|root| *self.covered.entry(root).or_default() += 1);
        self.purges += 1;
        let last_added = self.rows.keys().next_back().map_or(0, |id| id.added);
        self.changes = (self.changes.0 + 1, last_added.max(self.oldest));
    }

    /// Returns whether it drops a piece that was missing. If it `is_from_before_the_start`, nothing tells how long ago it deleted
    /// what it did.
    pub fn apply(&mut self, commit: &Commit, is_from_before_the_start: bool, volumes: &mut Volumes) -> bool {
        let missing = volumes.missing();
        if commit.wide.dropped.len() + commit.wide.added.len() > 0 {
            self.changes = (self.changes.0 + 1, commit.number);
        }
        for id in &commit.wide.dropped {
            if let Some((row, _)) = self.rows.get(id).filter(|_| !self.dropped.contains_key(id)) {
                row.roots.iter().for_each(|&root| volumes.release(root));
                for root in covered_in(row) {
                    let rows = self.covered.remove(&root).unwrap_or(0);
                    self.covered.extend((rows > 1).then(|| (root, rows - 1)));
                }
                let is_leased = row.kept_by.is_none();
                self.dropped
                    .insert(*id, Dropped { by: commit.number, at: Instant::now(), is_leased, deleted_at: None });
            }
        }
        let has_dropped_a_missing_one = volumes.missing() < missing;
        for (id, row) in commit.new_rows() {
            row.roots.iter().for_each(|&root| volumes.need(root));
            self.shelved.values_mut().for_each(|(roots, _)| roots.retain(|root, _| !row.roots.contains(root)));
            covered_in(row).for_each(|root| *self.covered.entry(root).or_default() += 1);
            self.rows.insert(id, (row.clone(), row.slots()));
        }
        let deleted = BTreeSet::from_iter(commit.moves.iter().filter(|it| it.to.is_none()).map(|it| it.key));
        for (id, dropped) in self.dropped.iter_mut().take_while(|_| !deleted.is_empty()) {
            if self.rows[id].0.lodgers.iter().any(|lodger| deleted.contains(&lodger.key)) {
                dropped.deleted_at.get_or_insert_with(Instant::now);
                dropped.is_leased &= !is_from_before_the_start;
            }
        }
        // Any of them may hold what is purged.
        if !commit.archive.purged.is_empty() {
            self.purges += u64::from(self.dropped.values().any(|dropped| dropped.is_leased));
            self.dropped.values_mut().for_each(|dropped| dropped.is_leased = false);
            self.shelved.retain(|(tag, _), _| !commit.archive.purged.contains(tag));
            commit.archive.purged.iter().for_each(|&tag| self.doubt_uploads(Some(tag)));
        }
        has_dropped_a_missing_one
    }

    /// An upload of this name, or of any, may have been committed and purged, while its last pieces are still on their way here.
    /// So it stays only if it is seen to go on.
    pub fn doubt_uploads(&mut self, of: Option<NameTag>) {
        self.purged.insert(of, Instant::now());
    }

    pub fn has_uploads_in_doubt(&self) -> bool {
        self.shelved.iter().any(|(&(tag, _), &(_, last))| is_in_doubt(&self.purged, tag, last))
    }

    pub fn note_shelved(&mut self, upload: (NameTag, [u8; 16]), by: Writer, root: Digest) -> Result<(), Refusal> {
        self.make_room(upload, root, MOST_SHELVED_BY_ONE, |whose| whose == by)?;
        self.make_room(upload, root, MOST_SHELVED, |_| true)?;
        let (roots, last) = self.shelved.entry(upload).or_insert((BTreeMap::new(), Instant::now()));
        roots.insert(root, by);
        *last = Instant::now();
        Ok(())
    }

    /// Drops the stalest of some writers' other uploads, until they have fewer than `most` pieces. Nobody says that an upload was
    /// turned down or given up. If it was only slow, its writer sends it again.
    fn make_room(
        &mut self,
        upload: (NameTag, [u8; 16]),
        root: Digest,
        most: usize,
        counts: impl Fn(Writer) -> bool,
    ) -> Result<(), Refusal> {
        let pieces =
            |(roots, _): &Shelf| roots.iter().filter(|&(&other, &whose)| other != root && counts(whose)).count();
        while self.shelved.values().map(pieces).sum::<usize>() >= most {
            // A purge waits for those that are in doubt.
            let is_idle = |tag, last: Instant| last.elapsed() > CHORE_PAUSE && !is_in_doubt(&self.purged, tag, last);
            let idle = self.shelved.iter().filter(|&(&id, it)| id != upload && is_idle(id.0, it.1) && pieces(it) > 0);
            let stalest = idle.min_by_key(|(_, (_, last))| *last).map(|(&id, _)| id);
            self.shelved.remove(&stalest.ok_or(Refusal::Unavailable("too many long uploads are under way".into()))?);
        }
        Ok(())
    }

    /// Ends what has run out. Returns the roots that must stay although no snapshot here has them.
    pub fn sweep(&mut self) -> impl Iterator<Item = Digest> {
        // One retrieval of the longest class reads each piece once.
        let reading = time_for_a_pass(self.rows.values().map(|(row, _)| row.roots.len()).sum());
        let lease = |slots| lease(slots) + reading;
        for (id, dropped) in self.dropped.extract_if(.., |_, it| it.at.elapsed() > lease(Limits::MOST_SLOTS)) {
            self.rows.remove(&id);
            self.oldest = self.oldest.max(dropped.by);
        }
        let leased = self.dropped.iter_mut().filter(|(_, it)| it.is_leased);
        leased.for_each(|(id, it)| it.is_leased = it.at.elapsed() < lease(self.rows[id].1));
        let lifetime = |tag, last| if is_in_doubt(&self.purged, tag, last) { RETENTION } else { HOLD_LIFETIME };
        self.shelved.retain(|&(tag, _), &mut (_, last)| last.elapsed() < lifetime(tag, last));
        self.purged.retain(|_, at| at.elapsed() < HOLD_LIFETIME);
        let leased = self.dropped.iter().filter(|(_, it)| it.is_leased).flat_map(|(id, _)| &self.rows[id].0.roots);
        leased.chain(self.shelved.values().flat_map(|(roots, _)| roots.keys())).copied()
    }

    /// Tells the newest snapshot's rows from any that were before. `None` unless this snapshot has the same.
    pub fn version(&self, snapshot: u64) -> Option<u64> {
        (snapshot >= self.changes.1).then_some(self.changes.0)
    }

    /// The newest snapshot's rows in the classes that come within seconds.
    pub fn short_rows(&self) -> Vec<Arc<WideRow>> {
        let short =
            self.rows.iter().filter(|(_, (row, slots))| *slots <= Limits::ENCLOSED_SLOTS && row.kept_by.is_none());
        short.filter(|(id, _)| !self.dropped.contains_key(id)).map(|(_, (row, _))| row.clone()).collect()
    }

    /// `None` if the lease on any of them has run out.
    fn stripes(&self, scheme: &Scheme, snapshot: u64, range: Range) -> Option<Vec<Needed>> {
        let (mut needed, mut counts, number) = (Vec::new(), [0; 2], usize::from(range.number));
        for (id, (row, slots)) in self.rows.iter().take_while(|(id, _)| id.added <= snapshot) {
            let dropped = self.dropped.get(id);
            if row.kept_by.is_some() || *slots > range.class.slots() || dropped.is_some_and(|it| it.by <= snapshot) {
                continue;
            }
            let (kind, stripe) = if row.is_shared() { (0, number) } else { (1, number / scheme.seats) };
            // Every server passes over the same rows, and a row that has ended has nothing more for any reader.
            if let Some(&root) = row.roots.get(stripe).filter(|_| number < *slots && counts[kind] < range.rows[kind]) {
                dropped.is_none_or(Dropped::is_answered_from).then_some(())?;
                needed.push(Needed { kind, row: counts[kind] as usize, root });
            }
            counts[kind] += 1;
        }
        (snapshot >= self.oldest).then_some(needed)
    }
}

fn covered_in(row: &WideRow) -> impl Iterator<Item = Digest> {
    row.roots.iter().copied().filter(|_| row.kept_by.is_none())
}

/// Of an upload whose `last` piece came then. Pieces that a librarian has mended come under a tag of zeros, and may be any name's.
fn is_in_doubt(purged: &BTreeMap<Option<NameTag>, Instant>, tag: NameTag, last: Instant) -> bool {
    let is_late = |&at: &Instant| last < at + CATCH_UP_WAIT;
    match tag == NameTag::default() {
        true => purged.values().any(is_late),
        false => [None, Some(tag)].iter().filter_map(|of| purged.get(of)).any(is_late),
    }
}

impl Inventory {
    /// Whether a row that queries cover lacks a piece that is not merely on its way. Every relay and peer asks that every second.
    pub fn lacks_long_documents(&self) -> bool {
        let Self { leases, volumes, has_been_whole, .. } = self;
        let is_lacking = |root| leases.covered.contains_key(&root) && (!has_been_whole || volumes.is_late(&root));
        !leases.covered.is_empty() && volumes.all_missing().any(is_lacking)
    }

    /// The stripes of a range at this snapshot, or why they are not here. `None` until the snapshot is.
    pub fn stripes_of_range(
        &self,
        scheme: &Scheme,
        snapshot: SnapshotId,
        range: Range,
    ) -> Option<Result<Vec<Needed>, Refusal>> {
        let newest = self.manifest(self.applied().filter(|applied| applied.number >= snapshot.number)?)?;
        // Sums over other rows than the reader's would agree, and fail only the targets in those rows.
        let is_ours = snapshot.number <= newest.log_start() || self.manifest(snapshot).is_some();
        let needed = self.leases.stripes(scheme, snapshot.number, range).filter(|_| is_ours);
        match needed.filter(|needed| needed.iter().all(|stripe| self.volumes.needs(&stripe.root))) {
            None => Some(Err(Refusal::Expired(Box::new(self.head?)))),
            Some(needed) if needed.iter().all(|stripe| self.volumes.has(&stripe.root)) => Some(Ok(needed)),
            Some(_) => Some(Err(Refusal::Rebuilding)),
        }
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::Account;
    use lanternfold_protocol::keyring::Keyring;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_upload_that_may_have_been_purged_unseen_stays_only_if_it_goes_on() {
        let (mut leases, by) = (Leases::default(), (Account::own().id(), 0));
        let shelve = |leases: &mut Leases, upload, root| {
            leases.note_shelved((NameTag::default(), [upload; 16]), by, Digest([root; 32])).unwrap();
        };
        shelve(&mut leases, 1, 1);
        shelve(&mut leases, 2, 2);
        leases.doubt_uploads(None);
        shelve(&mut leases, 3, 3);
        advance(CATCH_UP_WAIT).await;
        shelve(&mut leases, 2, 4);
        assert!(leases.sweep().count() == 4 && leases.has_uploads_in_doubt());
        advance(2 * RETENTION).await;
        assert_eq!(Vec::from_iter(leases.sweep()), [2, 4].map(|root| Digest([root; 32])));
        assert!(!leases.has_uploads_in_doubt());
    }

    /// Bug 1702.
    #[tokio::test(start_paused = true)]
    async fn a_writer_at_its_limit_loses_its_own_stalest_upload_but_none_that_goes_on() {
        let mut leases = Leases::default();
        let shelve = |leases: &mut Leases, writer, upload: u8, piece: usize| {
            let root = Digest::of(&[&[upload][..], &piece.to_le_bytes()].concat());
            leases.note_shelved((NameTag::default(), [upload; 16]), (Account::own().id(), writer), root).is_ok()
        };
        for (writer, upload) in [(1, 0), (0, 1), (0, 2)] {
            assert!((0..MOST_SHELVED_BY_ONE / 2).all(|piece| shelve(&mut leases, writer, upload, piece)));
            advance(CHORE_PAUSE / 4).await;
        }
        assert!(!shelve(&mut leases, 0, 3, 0));
        advance(CHORE_PAUSE).await;
        assert!(shelve(&mut leases, 0, 3, 0));
        assert_eq!(Vec::from_iter(leases.shelved.keys().map(|(_, upload)| upload[0])), [0, 2, 3]);
    }

    /// Bug 1841.
    #[tokio::test(start_paused = true)]
    async fn a_mended_piece_that_came_after_its_commit_does_not_outlast_a_purge() {
        let (mut leases, by) = (Leases::default(), (Account::own().id(), 0));
        leases.note_shelved((NameTag::default(), [1; 16]), by, Digest([1; 32])).unwrap();
        advance(2 * RETENTION).await;
        assert_eq!(leases.sweep().count(), 1);
        leases.doubt_uploads(Some(NameTag::of(&Keyring::from_seed([1; 32], &[]), &"purged".parse().unwrap(), false)));
        assert_eq!(leases.sweep().count(), 0);
    }
}
