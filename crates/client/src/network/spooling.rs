//! Downloading the sealed listing into a scratch file, for those who pass over it once.
//!
//! All of it comes before any is opened. Otherwise the pace of the requests would show which collection is read, and a slow
//! reader's checkpoint would be gone before the end.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use lanternfold_net::gather::history;
use lanternfold_protocol::catalog::{Part, SealedListing, Section, Spool};
use lanternfold_protocol::trust::encoding::Malformed;
use parking_lot::Mutex;

use super::failover::{Attempt, AttemptError, Failover};
use super::retries::Phase;
use super::{Marks, NetworkHalf};
use crate::Error;

/// A file that has no name, and its length.
struct Scratch(Mutex<File>, usize);

impl NetworkHalf {
    /// The listing of the newest snapshot. Only the log since its checkpoint is in memory.
    pub async fn spool_listing(&self, marks: &Marks) -> Result<SealedListing, Error> {
        let spooled = Failover::new(self, self.relays.turn()).run(|attempt| self.spool_by(attempt, marks)).await?;
        spooled.map_err(|error| Error::State(std::env::temp_dir(), error))
    }

    async fn spool_by(&self, attempt: Attempt<'_>, marks: &Marks) -> Result<io::Result<SealedListing>, AttemptError> {
        let head = self.refresh_by(attempt.clone(), &self.index, marks).await?;
        let source = self.history(&attempt.route, true);
        attempt.reach(Phase::Downloading);
        let download = async {
            let (checkpoint, log) = history::fetch_log(&source, head.id).await?;
            let digests = history::fetch_contents(&source, checkpoint).await?.blobs(Section::Listing).to_vec();
            let (mut blobs, mut scratch) = (history::fetch_blobs(&source, checkpoint.number, digests), Scratch::new());
            while scratch.is_ok()
                && let Some(blob) = blobs.try_next().await?
            {
                scratch = scratch.and_then(|scratch| scratch.with(&blob));
            }
            let mut listing = match scratch {
                Ok(scratch) => SealedListing::new(Arc::new(scratch), None)?,
                Err(error) => return Ok(Err(error)),
            };
            log.iter().try_for_each(|manifest| listing.apply(manifest))?;
            Ok(Ok(listing))
        };
        download.await.map_err(|refusal| attempt.without_history(head, refusal))
    }
}

impl Scratch {
    fn new() -> io::Result<Self> {
        Ok(Self(tempfile::tempfile()?.into(), 0))
    }

    fn with(mut self, more: &[u8]) -> io::Result<Self> {
        self.0.get_mut().write_all(more).map(|()| Self(self.0, self.1 + more.len()))
    }
}

impl Spool for Scratch {
    fn length(&self) -> usize {
        self.1
    }

    fn read(&self, range: Range<usize>) -> Result<Bytes, Malformed> {
        let (mut file, mut bytes) = (self.0.lock(), vec![0; range.len()]);
        file.seek(SeekFrom::Start(range.start as u64)).and_then(|_| file.read_exact(&mut bytes)).or(Err(Malformed))?;
        Ok(bytes.into())
    }
}
