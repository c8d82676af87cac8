//! Which [runs](super::run) a checkpoint has, and how the next one's follow from them.
//!
//! Each checkpoint adds one run, which takes in the smaller ones before it. So a name is written again only a few times,
//! however large the library grows.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalog::checkpoint::digests;
use crate::catalog::run::seal_run;
use crate::catalog::{Blob, Manifest, Part, SealedListing, SnapshotId, Table};
use crate::keyring::{Generation, Keyring, Unopened};
use crate::trust::encoding::{Malformed, at_most, encode};
use crate::trust::{Digest, PublicKey, Statement};

/// A run stays as it is while it has over this many times the rows of all that is newer.
const RATIO: u64 = 8;
const MOST_BLOBS: usize = 4096;

/// The runs of one checkpoint, oldest first. Each begins a new blob.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Runs {
    #[serde(deserialize_with = "at_most::<MOST_BLOBS, _, _>")]
    pub(super) listing: Vec<Digest>,
    #[serde(deserialize_with = "at_most::<MOST_BLOBS, _, _>")]
    pub(super) slots: Vec<Digest>,
    /// Each one's number of rows, and where it begins in those two lists.
    #[serde(deserialize_with = "at_most::<64, _, _>")]
    starts: Vec<(u64, usize, usize)>,
}

/// A run that has just been made.
pub struct NewRun {
    /// The ones that were kept, and then this one.
    pub runs: Runs,
    pub(super) sections: [Bytes; 2],
}

/// A librarian's word that these runs list the names of this snapshot, which no server can check.
#[derive(Serialize)]
pub struct ApprovalOfRuns(PublicKey, SnapshotId, Digest);

impl Statement for ApprovalOfRuns {
    const PURPOSE: &'static str = "lanternfold runs 1";
}

impl Runs {
    /// The hashes of all their blobs.
    pub fn blobs(&self) -> impl Iterator<Item = Digest> {
        self.listing.iter().chain(&self.slots).copied()
    }

    /// Those of each one's listing.
    pub(super) fn listing_by_run(&self) -> Result<Vec<&[Digest]>, Malformed> {
        let starts = Vec::from_iter(self.starts.iter().map(|&(_, start, _)| start).chain([self.listing.len()]));
        let runs = starts.array_windows().map(|&[start, end]| self.listing.get(start..end));
        runs.collect::<Option<_>>().filter(|_| starts[0] == 0).ok_or(Malformed)
    }

    /// What the librarians of this library sign.
    pub fn approval(&self, library: PublicKey, snapshot: SnapshotId) -> ApprovalOfRuns {
        ApprovalOfRuns(library, snapshot, Digest::of(&encode(self)))
    }

    /// Takes off those that are to be merged with the `log` since their checkpoint, and returns their blobs of the listing
    /// and of the slots. After a purge it is all of them, so that no row is left of what has been replaced or deleted.
    pub fn take_due<'a>(&mut self, log: impl Iterator<Item = &'a Manifest> + Clone) -> [Vec<Digest>; 2] {
        let has_purged = log.clone().any(|manifest| !manifest.archive.purged.is_empty());
        let mut rows: u64 = log.map(|manifest| manifest.moves.len() as u64).sum();
        let mut ends = (self.listing.len(), self.slots.len());
        while let Some((more, listing, slots)) = self.starts.pop_if(|run| has_purged || run.0 / RATIO <= rows) {
            (rows, ends) = (rows.saturating_add(more), (listing.min(ends.0), slots.min(ends.1)));
        }
        [self.listing.split_off(ends.0), self.slots.split_off(ends.1)]
    }
}

impl NewRun {
    /// Merges all that is newer than the runs that are `kept`.
    pub fn merge(kept: Runs, newer: &SealedListing, keyring: &Keyring) -> Result<Self, Unopened> {
        Self::merge_under(kept, newer, keyring, keyring.generation())
    }

    /// The same as it was done when this generation was the newest.
    pub fn merge_under(
        kept: Runs,
        newer: &SealedListing,
        keyring: &Keyring,
        generation: Generation,
    ) -> Result<Self, Unopened> {
        let keeps_deletions = !kept.starts.is_empty();
        let merged = |collection| newer.merged(keyring, collection, keeps_deletions);
        Self::seal(kept, newer.id(), keyring, generation, newer.collections().into_iter().flat_map(merged))
    }

    pub(super) fn seal(
        mut runs: Runs,
        id: SnapshotId,
        keyring: &Keyring,
        generation: Generation,
        tables: impl Iterator<Item = Result<Table, Unopened>>,
    ) -> Result<Self, Unopened> {
        let tables = tables.filter(|table| !table.as_ref().is_ok_and(|it| it.len() == 0 && it.last_serial == 0));
        let (sections, rows) = seal_run(keyring, generation, id, tables)?;
        runs.starts.push((rows, runs.listing.len(), runs.slots.len()));
        runs.listing.extend(digests(&sections[0]));
        runs.slots.extend(digests(&sections[1]));
        Ok(Self { runs, sections })
    }

    /// As it is stored and sent.
    pub fn to_blobs(&self) -> Vec<Blob> {
        self.sections.iter().flat_map(|section| section.chunks(Blob::MAX_BYTES)).map(Blob::new).collect()
    }
}
