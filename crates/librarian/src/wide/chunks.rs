//! The chunks of an upload. Each goes straight on to the servers, so a librarian holds none, and any can take the next.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternfold_protocol::catalog::{ChunkId, Limits, NameTag, Piece};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::messages::{Call, GetUnshelved, Lacking, Shelve, StoreChunk};
use lanternfold_protocol::timing::{STAGING_CALL_LIMIT, STRAGGLER_LIMIT};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Account, AccountId, Members, Peer, Refusal};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::commit::every_piece;
use crate::delivery::to_a_quorum;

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

/// Returns once a write quorum has its pieces of all these stripes. Each chunk may have reached another quorum.
pub async fn see_that_they_are_shelved(members: &Members, roots: &[Digest]) -> Result<(), Refusal> {
    if roots.is_empty() {
        return Ok(());
    }
    let scarce = Arc::new(Mutex::new(BTreeSet::new()));
    let ask = |server: Arc<Peer>, _| {
        let (roots, scarce) = (roots.to_vec(), scarce.clone());
        async move {
            let Lacking(lacking) = call(&server, GetUnshelved(Lacking(roots))).await?;
            scarce.lock().extend(lacking.iter().copied());
            if lacking.is_empty() { Ok(()) } else { Err(Refusal::Missing) }
        }
    };
    let Err(refusal) = to_a_quorum(members, STRAGGLER_LIMIT, STRAGGLER_LIMIT, &ask).await else { return Ok(()) };
    let wanted = Vec::from_iter(roots.iter().copied().filter(|root| scarce.lock().contains(root)));
    if wanted.is_empty() {
        return Err(refusal);
    }
    // A commit is about to name them.
    let upload = (NameTag::default(), [0; 16]);
    for root in wanted {
        shelve(members, upload, AccountId::default(), every_piece(members, root).await?).await?;
    }
    // Those that lacked a piece may be the last to store it.
    let again = |server, share| {
        let asked = ask(server, share);
        async move { asked.await.map_err(|refusal| if refusal == Refusal::Missing { Refusal::Behind } else { refusal }) }
    };
    to_a_quorum(members, STRAGGLER_LIMIT, STRAGGLER_LIMIT, again).await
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
