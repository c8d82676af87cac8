//! The chunks of an upload. Each goes straight on to the servers, so a librarian holds none, and any can take the next.

use std::sync::Arc;

use lanternfold_protocol::catalog::{ChunkId, Limits, NameTag, Piece};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::messages::{Call, GetUnshelved, Lacking, Shelve, StoreChunk};
use lanternfold_protocol::timing::{STAGING_CALL_LIMIT, STRAGGLER_LIMIT};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Account, AccountId, Members, Peer, Refusal};
use tokio::time::timeout;

use crate::commit::every_piece;
use crate::delivery::to_a_quorum;
use crate::scarcity::lacking_by_server;
use crate::watch;

/// Servers may miss or lose pieces while others are being mended.
const MOST_MENDINGS: usize = 3;

/// Returns once a write quorum has the chunk's pieces on disk.
pub async fn store_chunk(
    members: &Members,
    keyring: &Keyring,
    account: &Arc<Account>,
    chunk: StoreChunk,
) -> Result<(), Refusal> {
    let (scheme, StoreChunk { id, bytes }) = (members.roster.scheme, chunk);
    if bytes.len() > ChunkId::chunk_bytes(&scheme) || usize::from(id.number) * scheme.seats >= Limits::MOST_SLOTS {
        return Err(Refusal::Invalid("no document has such a chunk".into()));
    }
    let _place = account.take_write()?;
    let upload = (NameTag::of(keyring, &id.name, false), id.upload());
    shelve(members, upload, account.id(), account.offload(move || id.encode(&scheme, &bytes)).await).await
}

/// Returns once a write quorum has its pieces of all these stripes. Each chunk may have reached another quorum. It asks whether
/// that `is_needless` before it mends any, or has their writer send them again.
pub async fn see_that_they_are_shelved<F: Future<Output = bool>>(
    members: &Members,
    roots: &[Digest],
    is_needless: impl Fn() -> F,
) -> Result<(), Refusal> {
    if roots.is_empty() {
        return Ok(());
    }
    // A commit is about to name them. Servers take this tag for any name's.
    let upload = |root: &Digest| (NameTag::default(), *root.0.first_chunk().expect("a digest has 32 bytes"));
    let mut outcome = Ok(());
    for _ in 0..MOST_MENDINGS {
        let replies = lacking_by_server(members, roots).await?;
        if replies.iter().filter(|lacking| lacking.is_empty()).count() >= members.roster.scheme.write_quorum()
            || is_needless().await
        {
            return Ok(());
        }
        let mut lost = Vec::new();
        for (number, root) in (0..).zip(roots) {
            if replies.iter().any(|lacking| lacking.contains(root)) {
                match every_piece(members, *root).await {
                    Err(Refusal::Missing) => lost.push(number),
                    pieces => shelve(members, upload(root), AccountId::default(), pieces?).await?,
                }
            }
        }
        if !lost.is_empty() {
            return Err(Refusal::Unshelved(lost));
        }
        // Those that lacked a piece may be the last to store it.
        let has_all = |server: Arc<Peer>, _| {
            let asked = GetUnshelved(Lacking(roots.to_vec()));
            async move { call(&server, asked).await?.0.is_empty().then_some(()).ok_or(Refusal::Behind) }
        };
        outcome = to_a_quorum(members, STRAGGLER_LIMIT, STRAGGLER_LIMIT, has_all).await;
        if outcome.is_ok() || watch::outage(members).is_some() {
            break;
        }
    }
    outcome
}

async fn shelve(
    members: &Members,
    upload: (NameTag, [u8; 16]),
    AccountId(writer): AccountId,
    pieces: Vec<Piece>,
) -> Result<(), Refusal> {
    let shelve = |server: Arc<Peer>, share: usize| {
        let shelve = Shelve { upload, writer, piece: pieces[share].clone() };
        async move { call(&server, shelve).await }
    };
    to_a_quorum(members, STAGING_CALL_LIMIT, STRAGGLER_LIMIT, shelve).await
}

async fn call<C: Call>(server: &Peer, call: C) -> Result<C::Reply, Refusal> {
    timeout(STAGING_CALL_LIMIT, server.call(call)).await.unwrap_or(Err(Refusal::Broken))
}
