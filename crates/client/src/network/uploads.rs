//! What a long document needs beyond a write: sending its chunks ahead.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lanternfold_protocol::catalog::{ChunkId, Name, Shelved};
use lanternfold_protocol::fresh;
use lanternfold_protocol::messages::StoreChunk;
use lanternfold_protocol::runtime::sleep;
use lanternfold_protocol::timing::{
    LARGE_CALL, RETRY_PAUSE, WATCH_PAUSE, WRITER_CALL_LIMIT, WRITER_PATIENCE_IN_DOUBT, WRITER_SHORT_PATIENCE,
};
use lanternfold_protocol::{Refusal, offload};
use lanternfold_scheme::Scheme;

use super::NetworkHalf;
use super::librarians::{in_office, is_silence};
use crate::{Error, Outage};

/// One is on the line while the one before is coded and stored.
const CHUNKS_AT_ONCE: usize = 2;

/// What goes ahead of a write. The same chunk makes the same pieces, however often it is sent.
#[derive(Clone)]
pub struct Chunks {
    name: Name,
    salt: [u8; 16],
    document: Bytes,
}

impl Chunks {
    pub fn new(name: Name, document: Bytes) -> Self {
        Self { name, salt: fresh::random(), document }
    }

    fn cut(&self, scheme: &Scheme) -> Vec<StoreChunk> {
        let Self { name, salt, document } = self;
        let chunk = |(number, bytes)| StoreChunk {
            id: ChunkId { name: name.clone(), salt: *salt, number },
            bytes: document.slice_ref(bytes),
        };
        (0..).zip(document.chunks(ChunkId::chunk_bytes(scheme))).map(chunk).collect()
    }
}

impl NetworkHalf {
    /// Returns once the servers have every chunk of the document. Nothing is written until a write names them.
    pub async fn send_chunks(&self, chunks: Chunks) -> Result<Shelved, Error> {
        let scheme = self.members().roster.scheme;
        let transfer = &self.uploads.begin(chunks.document.len());
        let send = |chunk: StoreChunk| {
            let own = chunk.clone();
            async move {
                let described = offload(move || own.id.describe(&scheme, &own.bytes));
                let ((), described) = tokio::try_join!(biased; self.send_chunk(&chunk), described.map(Ok))?;
                transfer.advance(chunk.bytes.len());
                Ok::<_, Error>(described)
            }
        };
        let (hashes, labels): (Vec<_>, _) =
            stream::iter(chunks.cut(&scheme)).map(send).buffered(CHUNKS_AT_ONCE).try_collect().await?;
        Ok(Shelved { salt: chunks.salt, labels, hashes: hashes.concat() })
    }

    /// Servers keep a chunk only for a while, and not through a restart.
    pub(super) async fn send_again(&self, chunks: &Chunks, numbers: &[u16]) -> Result<(), Error> {
        let mut lost = chunks.cut(&self.members().roster.scheme);
        lost.retain(|chunk| numbers.contains(&chunk.id.number));
        let transfer = &self.uploads.begin(lost.iter().map(|chunk| chunk.bytes.len()).sum());
        let send = |chunk: StoreChunk| async move {
            self.send_chunk(&chunk).await.map(|()| transfer.advance(chunk.bytes.len()))
        };
        stream::iter(lost).map(send).buffered(CHUNKS_AT_ONCE).try_collect().await
    }

    /// Any librarian will do, any number of times. Once some of an upload is stored, it is worth waiting for one to
    /// return. An outage of the servers ends it as soon as it does any write.
    async fn send_chunk(&self, chunk: &StoreChunk) -> Result<(), Error> {
        let (mut failing_since, mut failures, mut told) = (None, 0, None);
        let (started, mut in_vain) = (self.network.clock().stopwatch(), Vec::new());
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
                    self.turn_from(&members, &mut in_vain, WATCH_PAUSE).await
                }
                _ => {
                    _ = self.librarian.compare_exchange(turn, turn + 1, Relaxed, Relaxed);
                    failures += 1;
                    let has_begun = usize::from(chunk.id.number) >= CHUNKS_AT_ONCE;
                    failures < in_office.len() || has_begun && !matches!(refusal, Refusal::Denied(_))
                }
            };
            let was_silent = is_silence(&refusal);
            told = Some(refusal).filter(|_| !was_silent).or(told);
            if !may_pass
                || failing_since.get_or_insert_with(|| self.network.clock().stopwatch()).elapsed()
                    > WRITER_PATIENCE_IN_DOUBT
            {
                // A try may be so long that those who failed before it are back, as when they restart in turn.
                if was_silent && self.turn_from(&members, &mut in_vain, LARGE_CALL).await {
                    continue;
                }
                self.check_librarians(RETRY_PAUSE).await;
                if self.members().roster.librarians == members.roster.librarians {
                    return Err(told.map_or(Outage::NoLibrarian.into(), Error::from));
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
