//! Getting something to enough servers of every cell, and going on trying with the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use lanternfold_net::gather::quorum::of_cell;
use lanternfold_protocol::catalog::{Head, Manifest, Piece};
use lanternfold_protocol::messages::{Call, Publish, Stage, StageCopy};
use lanternfold_protocol::timing::{STAGING_CALL_LIMIT, STRAGGLER_LIMIT};
use lanternfold_protocol::trust::PublicKey;
use lanternfold_protocol::{Members, Peer, Refusal};
use tokio::time::timeout;

use crate::Librarian;

/// How many siblings one server passes its pieces on to. Two such steps reach 21 replicas.
const FAN_OUT: usize = 4;

/// A piece of this snapshot that did not reach this server.
#[derive(Clone)]
pub struct Undelivered {
    pub piece: Piece,
    pub server: PublicKey,
    pub snapshot: u64,
}

/// Returns once a write quorum of every cell has the manifest and its pieces on disk. `coded` has those of each stripe
/// and volume, by slice and then share.
pub async fn stage(
    librarian: &Arc<Librarian>,
    members: &Members,
    manifest: &Manifest,
    coded: &[Vec<Vec<Piece>>],
) -> Result<(), Refusal> {
    let sources = sources(members, manifest.number);
    let send = |peer: Arc<Peer>, slice: usize, share: usize| {
        let pieces: Vec<_> = coded.iter().filter_map(|pieces| Some(pieces.get(slice)?[share].clone())).collect();
        let stage = Stage { manifest: manifest.bytes().clone(), pieces: pieces.clone() };
        let (server, snapshot) = (peer.node.key, manifest.number);
        let (librarian, sibling) = (librarian.clone(), sources.get(&server).copied());
        let keep = move || {
            for piece in &pieces {
                let kept = Undelivered { piece: piece.clone(), server, snapshot };
                librarian.undelivered.lock().insert((piece.label.root(), share), kept, piece.data.len() + 256);
            }
        };
        async move {
            // A server that is gone may return long before the call fails.
            if peer.health().is_doubtful() {
                keep();
                return stage_one(peer, stage, sibling).await;
            }
            stage_one(peer, stage, sibling).await.inspect_err(|_| keep())
        }
    };
    to_every_cell(members, STAGING_CALL_LIMIT, STRAGGLER_LIMIT, send).await
}

/// The sibling that each server is to copy its pieces from. Each share's replicas form a tree, and its root is sent them.
fn sources(members: &Members, commit: u64) -> BTreeMap<PublicKey, PublicKey> {
    let (scheme, mut sources) = (members.roster.scheme, BTreeMap::new());
    for replicas in (0..scheme.slices).map(|slice| members.replicas(slice)) {
        for share in 0..scheme.servers {
            let mut tree: Vec<_> = replicas.iter().map(|&cell| &members.cells[cell][share]).collect();
            // Every server takes its turn at forwarding, and no cell is at the far end of all the trees.
            tree.rotate_left((commit as usize + share) % replicas.len());
            tree.sort_by_cached_key(|peer| peer.health().is_doubtful());
            let families = tree.iter().take_while(|peer| !peer.health().is_doubtful()).zip(tree[1..].chunks(FAN_OUT));
            for (source, children) in families {
                sources.extend(children.iter().map(|child| (child.node.key, source.node.key)));
            }
        }
    }
    sources
}

/// A sibling only ever saves us the sending: a server that gets nothing good from it is sent the pieces after all.
async fn stage_one(peer: Arc<Peer>, stage: Stage, sibling: Option<PublicKey>) -> Result<(), Refusal> {
    if let Some(sibling) = sibling {
        let copied =
            call(peer.clone(), StageCopy { manifest: stage.manifest.clone(), sibling }, STAGING_CALL_LIMIT).await;
        // Sending them would not help a server whose disk has failed, or that knows the number to be taken.
        if matches!(copied, Ok(()) | Err(Refusal::Unavailable(_))) {
            return copied;
        }
    }
    call(peer, stage, STAGING_CALL_LIMIT).await
}

/// Returns once a write quorum of every cell has `head` on disk and applied.
pub async fn publish(members: &Members, head: Head, is_settled: bool) -> Result<(), Refusal> {
    let send = |peer, _, _| call(peer, Publish { head, is_settled }, STRAGGLER_LIMIT);
    to_every_cell(members, STRAGGLER_LIMIT, STRAGGLER_LIMIT, send).await
}

/// `send` takes a server, its slice and its share. Calls run in tasks of their own, which outlast the quorum.
pub async fn to_every_cell<F>(
    members: &Members,
    limit: Duration,
    straggler_limit: Duration,
    send: impl Fn(Arc<Peer>, usize, usize) -> F,
) -> Result<(), Refusal>
where
    F: Future<Output = Result<(), Refusal>> + Send + 'static,
{
    let to_cell = async |at: usize| {
        let (servers, slice) = (&members.cells[at], members.roster.cells[at].slice);
        let ask = async |share: usize| {
            tokio::spawn(send(servers[share].clone(), slice, share)).await.unwrap_or(Err(Refusal::Broken))
        };
        of_cell(servers, members.roster.scheme.write_quorum(), Some(straggler_limit), ask).await
    };
    let late = |_| Refusal::Unavailable("too few servers stored the commit in time".into());
    timeout(limit, try_join_all((0..members.cells.len()).map(to_cell))).await.map_err(late)?.map(drop)
}

pub async fn call<C: Call<Reply = ()>>(peer: Arc<Peer>, call: C, limit: Duration) -> Result<(), Refusal> {
    timeout(limit, peer.call(call)).await.unwrap_or(Err(Refusal::Broken))
}
