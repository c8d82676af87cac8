//! Removing what a device has stored of the catalog from before a purge. The listing has the title, and so has the manifest
//! that brought it, which is stored with either part.

use std::io;

use lanternfold_protocol::catalog::{Index, ReadersPart, SealedListing};
use lanternfold_protocol::offload;

use super::{BLOBS, CHANGES, CHECKPOINT, DOWNLOADING, State, key, note, parse_note};

/// The newest snapshot that the device has heard to be a purge, or that may have been one.
pub(super) const LAST_PURGE: &str = "last-purge";
/// After a part's name: what is stored of it has no title that was gone at this snapshot.
const CLEAN_AT: &str = "/clean-at";

impl State {
    /// 0 if it has heard of none.
    pub async fn last_purge(&self) -> u64 {
        self.number(LAST_PURGE).await
    }

    pub async fn note_purge(&self, snapshot: u64) {
        if snapshot > 0 && snapshot > self.last_purge().await {
            _ = self.store.put(LAST_PURGE, note(&snapshot)).await;
        }
    }

    pub async fn clean_at<P: ReadersPart>(&self) -> u64 {
        self.number(&key::<P>(CLEAN_AT)).await
    }

    pub async fn note_clean_at<P: ReadersPart>(&self, snapshot: u64) -> io::Result<()> {
        if self.clean_at::<P>().await == snapshot {
            return Ok(());
        }
        self.store.put(&key::<P>(CLEAN_AT), note(&snapshot)).await
    }

    /// Removes each part that is from before this `purge`.
    pub async fn remove_parts_from_before(&self, purge: u64) -> io::Result<()> {
        self.remove_from_before::<SealedListing>(purge).await.and(self.remove_from_before::<Index>(purge).await)
    }

    /// Removes each part that no manifest leads on from, since the library's begin after `log_start`. A purge may lie between.
    pub async fn remove_parts_behind(&self, log_start: u64) -> io::Result<()> {
        self.remove_if_behind::<SealedListing>(log_start).await.and(self.remove_if_behind::<Index>(log_start).await)
    }

    async fn remove_if_behind<P: ReadersPart>(&self, log_start: u64) -> io::Result<()> {
        if self.clean_at::<P>().await >= log_start {
            return Ok(());
        }
        if let Some(stored) = self.part::<P>().await
            && offload(move || stored.open::<P>().is_some_and(|(part, ..)| part.id().number >= log_start)).await
        {
            return Ok(());
        }
        self.remove_from_before::<P>(log_start).await
    }

    async fn remove_from_before<P: ReadersPart>(&self, purge: u64) -> io::Result<()> {
        if self.clean_at::<P>().await < purge {
            self.store.remove_all(&key::<P>(CHECKPOINT)).await?;
            self.store.remove_all(&key::<P>(CHANGES)).await?;
        }
        if self.number(&key::<P>(DOWNLOADING)).await < purge {
            self.store.remove_all(&key::<P>(BLOBS)).await?;
        }
        Ok(())
    }

    async fn number(&self, key: &str) -> u64 {
        self.store.get(key).await.ok().flatten().and_then(|value| parse_note(&value)).unwrap_or(0)
    }
}
