//! What a long document needs beyond a write: sending its chunks ahead.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lanternfold_protocol::catalog::{ChunkId, Name, Shelved};
use lanternfold_protocol::fresh;
use lanternfold_protocol::messages::StoreChunk;
use lanternfold_protocol::runtime::{Instant, sleep};
use lanternfold_protocol::timing::{
    RETRY_PAUSE, WATCH_PAUSE, WRITER_CALL_LIMIT, WRITER_PATIENCE_IN_DOUBT, WRITER_SHORT_PATIENCE,
};
use lanternfold_protocol::{Refusal, offload};

use super::NetworkHalf;
use super::writer::{in_office, is_silence};
use crate::{Error, Outage};

/// One is on the line while the one before is coded and stored.
const CHUNKS_AT_ONCE: usize = 2;

impl NetworkHalf {
    /// Returns once the servers have every chunk of the document. Nothing is written until a write names them.
    pub async fn send_chunks(&self, name: Name, document: Bytes) -> Result<Shelved, Error> {
        let (scheme, salt) = (self.members().roster.scheme, fresh::random());
        let transfer = &self.uploads.begin(document.len());
        let send = |(number, bytes): (u16, Bytes)| {
            let chunk = StoreChunk { id: ChunkId { name: name.clone(), salt, number }, bytes };
            let own = chunk.clone();
            async move {
                let described = offload(move || own.id.describe(&scheme, &own.bytes));
                let ((), described) = tokio::try_join!(biased; self.send_chunk(&chunk), described.map(Ok))?;
                transfer.advance(chunk.bytes.len());
                Ok::<_, Error>(described)
            }
        };
        let chunks = document.chunks(ChunkId::chunk_bytes(&scheme)).map(|chunk| document.slice_ref(chunk));
        let chunks = Vec::from_iter((0..).zip(chunks));
        let (hashes, labels): (Vec<_>, _) =
            stream::iter(chunks).map(send).buffered(CHUNKS_AT_ONCE).try_collect().await?;
        Ok(Shelved { salt, labels, hashes: hashes.concat() })
    }

    /// Any librarian will do, any number of times. Once some of an upload is stored, it is worth waiting for one to
    /// return. An outage of the servers ends it as soon as it does any write.
    async fn send_chunk(&self, chunk: &StoreChunk) -> Result<(), Error> {
        let (mut failing_since, mut failures, mut told) = (None, 0, None);
        let (started, mut in_vain) = (Instant::now(), Vec::new());
        loop {
            let (members, turn) = (self.members(), self.librarian.load(Relaxed));
            let in_office = Vec::from_iter(in_office(&members));
            let tried = in_office.get(turn % in_office.len().max(1));
            let refusal = match tried {
                Some(&at) => match members.librarians[at].call_within(WRITER_CALL_LIMIT, chunk.clone()).await {
                    Some(Ok(())) => return Ok(()),
                    Some(Err(refusal)) => refusal,
                    None => Refusal::Broken,
                },
                None => Refusal::Unreachable,
            };
            let may_pass = match refusal {
                Refusal::Invalid(_) => return Err(refusal.into()),
                Refusal::Busy | Refusal::Throttled => true,
                Refusal::Unavailable(_) if started.elapsed() >= WRITER_SHORT_PATIENCE => {
                    in_vain.extend(tried);
                    self.turn_from(&members, &mut in_vain, Instant::now() + WATCH_PAUSE).await
                }
                _ => {
                    _ = self.librarian.compare_exchange(turn, turn + 1, Relaxed, Relaxed);
                    failures += 1;
                    let has_begun = usize::from(chunk.id.number) >= CHUNKS_AT_ONCE;
                    failures < in_office.len() || has_begun && !matches!(refusal, Refusal::Denied(_))
                }
            };
            told = Some(refusal).filter(|refusal| !is_silence(refusal)).or(told);
            if !may_pass || failing_since.get_or_insert_with(Instant::now).elapsed() > WRITER_PATIENCE_IN_DOUBT {
                self.check_librarians(RETRY_PAUSE).await;
                if self.members().roster.librarians == members.roster.librarians {
                    return Err(told.map_or(Outage::NoLibrarian.into(), Error::from));
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
