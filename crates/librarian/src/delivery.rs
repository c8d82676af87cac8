//! Getting something to enough servers of every cell, and going on trying with the rest.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use lanternfold_catalog::{Head, Manifest};
use lanternfold_gather::quorum::of_cell;
use lanternfold_planted::stops;
use lanternfold_protocol::messages::{Call, Publish, Stage};
use lanternfold_protocol::{Fleet, Peer, Refusal};
use tokio::time::timeout;

use crate::Librarian;
use crate::stripes::Encoded;

/// For a server that shows signs of life but does not finish.
const CALL_LIMIT: Duration = Duration::from_secs(20);

/// Returns once a write quorum of every cell has the manifest and its pieces on disk.
pub async fn stage(
    librarian: &Arc<Librarian>,
    fleet: &Fleet,
    manifest: &Manifest,
    stripes: &[Encoded],
    stop_halfway: bool,
) -> Result<(), Refusal> {
    let send = |peer: Arc<Peer>, slice: usize, share: usize| {
        let pieces: Vec<_> =
            stripes.iter().filter_map(|stripe| Some(stripe.pieces.get(slice)?[share].clone())).collect();
        let (librarian, stage) =
            (librarian.clone(), Stage { manifest: manifest.bytes().clone(), pieces: pieces.clone() });
        let keep = move || {
            for piece in pieces {
                let bytes = piece.data.len() + 256;
                librarian.undelivered.lock().insert((piece.label.root(), share), piece, bytes);
            }
        };
        async move {
            // A server that is gone may return long before the call fails.
            let doubtful = peer.health().is_doubtful();
            let keep = if doubtful {
                keep();
                None
            } else {
                Some(keep)
            };
            let outcome = call(peer, stage, CALL_LIMIT).await;
            outcome.inspect_err(|_| keep.into_iter().for_each(|keep| keep()))
        }
    };
    if stop_halfway {
        freeze_after_half(fleet, send).await;
    }
    to_every_cell(fleet, CALL_LIMIT, send).await
}

/// Returns once a write quorum of every cell has `head` on disk and applied.
pub async fn publish(fleet: &Fleet, head: Head, stop_halfway: bool) -> Result<(), Refusal> {
    let limit = Duration::from_millis(3500);
    let send = |peer, _, _| call(peer, Publish(head), limit);
    if stop_halfway {
        freeze_after_half(fleet, send).await;
    }
    to_every_cell(fleet, limit, send).await
}

/// For a planted [stop](stops): reaches half a quorum of the first cell, and no further.
async fn freeze_after_half<F: Future>(fleet: &Fleet, send: impl Fn(Arc<Peer>, usize, usize) -> F) {
    let (half, slice) = (fleet.roster.scheme.write_quorum() / 2, fleet.roster.cells[0].slice);
    join_all((0..half).map(|share| send(fleet.cells[0][share].clone(), slice, share))).await;
    stops::freeze();
}

/// `send` takes a server, its slice and its share. Calls run in tasks of their own, which outlast the quorum.
pub async fn to_every_cell<F>(
    fleet: &Fleet,
    limit: Duration,
    send: impl Fn(Arc<Peer>, usize, usize) -> F,
) -> Result<(), Refusal>
where
    F: Future<Output = Result<(), Refusal>> + Send + 'static,
{
    let to_cell = async |at: usize| {
        let (servers, slice) = (&fleet.cells[at], fleet.roster.cells[at].slice);
        let ask = async |share: usize| {
            tokio::spawn(send(servers[share].clone(), slice, share)).await.unwrap_or(Err(Refusal::Broken))
        };
        of_cell(servers, fleet.roster.scheme.write_quorum(), ask).await
    };
    let late = |_| Refusal::Unavailable("too few servers stored the commit in time".into());
    timeout(limit, try_join_all((0..fleet.cells.len()).map(to_cell))).await.map_err(late)?.map(drop)
}

pub async fn call<C: Call<Reply = ()>>(peer: Arc<Peer>, call: C, limit: Duration) -> Result<(), Refusal> {
    timeout(limit, peer.call(call)).await.unwrap_or(Err(Refusal::Broken))
}
