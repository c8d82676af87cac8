//! All that a reader needs to reach the newest head, in parts that it can ask for before it knows any hash.

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::catalog::{Blob, CheckpointId, Contents, Index, Part, Section, SnapshotId};
use lanternfold_protocol::messages::{CatchUp, GetBlob, GetCatchUp, GetManifests, Page};
use lanternfold_protocol::{Account, Refusal};

use crate::Relay;

impl Relay {
    /// The reader has just sent a pin on the same connection. Behind megabytes its reply would seem late, and the reader
    /// would turn to another relay and download them again. So the pin's reply goes first.
    pub(crate) async fn catch_up(&self, account: &Arc<Account>, wanted: GetCatchUp) -> Result<CatchUp, Refusal> {
        tokio::join!(biased; self.pins.until_answered(), self.part_of_catch_up(account, wanted)).1
    }

    async fn part_of_catch_up(
        &self,
        account: &Arc<Account>,
        GetCatchUp { after, part }: GetCatchUp,
    ) -> Result<CatchUp, Refusal> {
        let head = self.newest_head().await?;
        let newest = self.manifest(account, head.id).await?;
        // The manifests that nodes keep are fewer bytes than the index, so they are the shorter way wherever they reach.
        let (checkpoint, log_start) = Index::start(&newest);
        let checkpoint = (after == 0 || after < log_start).then_some(checkpoint);
        let manifests = match part {
            0 => self.log(account, head.id, checkpoint.map_or(after, |checkpoint| checkpoint.number)).await,
            _ => Page(Vec::new()),
        };
        let blob = match checkpoint {
            Some(checkpoint) => self.blob_of_part(account, checkpoint, part).await?,
            None => None,
        };
        Ok(CatchUp { head, manifests, blob })
    }

    /// The manifests from `newest` back to `above`, as far as they fit a reply and can be had.
    async fn log(&self, account: &Arc<Account>, mut newest: SnapshotId, above: u64) -> Page {
        let (mut log, mut bytes) = (Vec::new(), 0);
        while newest.number > above
            && let Ok(page) = self.fronts(account, GetManifests { newest, above }).await
        {
            for manifest in page {
                bytes += manifest.bytes().len();
                if bytes > GetCatchUp::LOG_BYTES || log.len() == Page::MOST_MANIFESTS {
                    return Page(log);
                }
                log.push(manifest.bytes().clone());
                newest = manifest.parent_id();
            }
        }
        Page(log)
    }

    async fn blob_of_part(
        &self,
        account: &Arc<Account>,
        checkpoint: CheckpointId,
        part: u32,
    ) -> Result<Option<Bytes>, Refusal> {
        let blob = |digest| self.blob(account, GetBlob { checkpoint: checkpoint.number, digest });
        let compressed = blob(checkpoint.contents).await?;
        let Some(position) = part.checked_sub(1) else { return Ok(Some(compressed)) };
        let contents = Contents::parse(&Blob { digest: checkpoint.contents, compressed }.open()?)?;
        match contents.blobs(Section::Index).get(position as usize) {
            Some(&digest) => blob(digest).await.map(Some),
            None => Ok(None),
        }
    }
}
