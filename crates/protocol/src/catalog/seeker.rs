//! The names under one prefix, out of a checkpoint's listing, for a writer who need not hide where they lie.
//!
//! A [run](super::run) has no table of its segments, but they are in order. So this is a binary search over its blobs, for a
//! segment to begin at, and then a walk from header to header. Every blob is checked against the head. The walk begins at the
//! run's start, or at a segment that has opened and begins no later than the prefix, so it passes every row that is wanted.
//! What only looks like a header can at worst make it begin earlier than it need.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;

use crate::catalog::checkpoint::read_header;
use crate::catalog::run::{RUN_HEADER_BYTES, SEGMENT_BYTES, SEGMENT_HEADER_BYTES, open_segment, read_segment_header};
use crate::catalog::{Blob, Listing, Runs, SnapshotId, Table};
use crate::keyring::{CollectionId, Generation, Keyring, Unopened};
use crate::trust::Digest;
use crate::trust::encoding::Malformed;
use crate::{Refusal, offload};

/// Of a segment whose rows do not compress, with its padding.
const LONGEST_SEGMENT: usize = SEGMENT_BYTES + SEGMENT_BYTES / 4;
const BLOBS_KEPT: usize = 16;

/// A checkpoint's listing, of which few blobs are fetched.
pub struct Seeker<F> {
    /// The blobs of each, oldest first.
    runs: Vec<Arc<[Digest]>>,
    keyring: Arc<Keyring>,
    fetch: F,
    blobs: BTreeMap<Digest, Vec<u8>>,
}

/// Why a [`Seeker`] has failed.
#[derive(Debug, thiserror::Error)]
pub enum Unsought {
    /// A blob did not come.
    #[error(transparent)]
    Unfetched(#[from] Refusal),
    /// What came does not open.
    #[error(transparent)]
    Unopened(#[from] Unopened),
}

impl From<Malformed> for Unsought {
    fn from(_: Malformed) -> Self {
        Unopened::Damaged.into()
    }
}

impl<F: Fn(Digest) -> B, B: Future<Output = Result<Vec<u8>, Refusal>>> Seeker<F> {
    /// `fetch` gives the plain bytes of a blob, once it has checked them.
    pub fn new(runs: &Runs, keyring: Arc<Keyring>, fetch: F) -> Result<Self, Unsought> {
        Ok(Self {
            runs: runs.listing_by_run()?.into_iter().map(Into::into).collect(),
            keyring,
            fetch,
            blobs: [].into(),
        })
    }

    /// The listing of one collection at the checkpoint, with only the names that start with `prefix`.
    pub async fn under(&mut self, collection: CollectionId, prefix: &str) -> Result<Listing, Unsought> {
        let mut listing = Listing::default();
        for run in self.runs.clone() {
            let mut at = self.start_for(&run, collection, prefix).await?;
            while let header @ [_, ..] = &self.read(&run, at..at + SEGMENT_HEADER_BYTES).await?[..] {
                let (own, length) = read_segment_header(header)?;
                let sealed =
                    at + SEGMENT_HEADER_BYTES..(at + SEGMENT_HEADER_BYTES).checked_add(length).ok_or(Malformed)?;
                at = sealed.end;
                if own > collection {
                    break;
                } else if own == collection {
                    let table = self.open(&run, own, sealed).await?;
                    listing.take_in_some(&table, &|_, name, _| name.starts_with(prefix));
                    let last = table.len().checked_sub(1).map_or("", |last| table.name(last));
                    if last > prefix && !last.starts_with(prefix) {
                        break;
                    }
                }
            }
        }
        listing.id = self.id().await?;
        Ok(listing)
    }

    async fn id(&mut self) -> Result<SnapshotId, Unsought> {
        let Some(last) = self.runs.last().cloned() else { return Ok(SnapshotId::default()) };
        Ok(read_header::<1>(&mut &self.read(&last, 0..RUN_HEADER_BYTES).await?[..])?.0)
    }

    /// Where a segment begins before which no row of the run is wanted.
    async fn start_for(&mut self, run: &[Digest], collection: CollectionId, prefix: &str) -> Result<usize, Unsought> {
        let (mut start, mut end) = (RUN_HEADER_BYTES, run.len());
        while start / Blob::MAX_BYTES + 1 < end {
            let middle = (start / Blob::MAX_BYTES).midpoint(end);
            match self.first_in(run, middle..end, collection).await? {
                Some((at, table)) if (table.collection, table.name(0)) <= (collection, prefix) => start = at,
                _ => end = middle,
            }
        }
        Ok(start)
    }

    /// The first segment that begins in these blobs, if it opens, has rows, and is of no later collection than `last`.
    async fn first_in(
        &mut self,
        run: &[Digest],
        blobs: Range<usize>,
        last: CollectionId,
    ) -> Result<Option<(usize, Table)>, Unsought> {
        for blob in blobs.take(LONGEST_SEGMENT.div_ceil(Blob::MAX_BYTES)).map(|number| number * Blob::MAX_BYTES) {
            let (bytes, newest) = (self.read(run, blob..blob + Blob::MAX_BYTES).await?, self.keyring.generation());
            let header = |at: usize| {
                let (collection, length) = read_segment_header(&bytes[at..]).ok()?;
                let is_likely =
                    length <= LONGEST_SEGMENT && Generation::of(&bytes[at + SEGMENT_HEADER_BYTES..])? <= newest;
                is_likely.then_some((blob + at, collection, length))
            };
            let Some((at, collection, length)) = (0..bytes.len()).find_map(header) else { continue };
            if collection > last || !self.keyring.holds(collection) {
                break;
            }
            return match self.open(run, collection, at + SEGMENT_HEADER_BYTES..at + SEGMENT_HEADER_BYTES + length).await
            {
                Err(Unsought::Unopened(_)) => Ok(None),
                table => Ok(Some((at, table?)).filter(|(_, table)| table.len() > 0)),
            };
        }
        Ok(None)
    }

    async fn open(
        &mut self,
        run: &[Digest],
        collection: CollectionId,
        sealed: Range<usize>,
    ) -> Result<Table, Unsought> {
        let (sealed, keyring) = (self.read(run, sealed).await?, self.keyring.clone());
        Ok(offload(move || open_segment(&keyring, collection, &sealed, None)).await?)
    }

    /// It gives fewer bytes only at the run's end.
    async fn read(&mut self, run: &[Digest], range: Range<usize>) -> Result<Vec<u8>, Unsought> {
        let numbers = range.start / Blob::MAX_BYTES..range.end.div_ceil(Blob::MAX_BYTES).min(run.len());
        let needed = run.get(numbers.clone()).ok_or(Malformed)?;
        if self.blobs.len() > BLOBS_KEPT {
            self.blobs.retain(|digest, _| needed.contains(digest));
        }
        let lacking = Vec::from_iter(needed.iter().copied().filter(|digest| !self.blobs.contains_key(digest)));
        let fetching = Vec::from_iter(lacking.iter().map(|&digest| (self.fetch)(digest)));
        let fetched = try_join_all(fetching).await?;
        self.blobs.extend(lacking.into_iter().zip(fetched));
        let mut bytes = Vec::new();
        for number in numbers {
            let blob = &self.blobs[&run[number]];
            if blob.len() != Blob::MAX_BYTES && number + 1 < run.len() {
                return Err(Malformed.into());
            }
            let [start, end] = [range.start, range.end].map(|at| at.saturating_sub(number * Blob::MAX_BYTES));
            bytes.extend_from_slice(blob.get(start..end.min(blob.len())).ok_or(Malformed)?);
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests;
