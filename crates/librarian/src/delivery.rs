//! Getting something to enough servers, and going on trying with the rest.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_net::gather::quorum::of_cell_while_they_progress;
use lanternfold_protocol::catalog::{Difference, Head, Manifest, Patch, Piece};
use lanternfold_protocol::messages::{Call, GetStatus, Publish, Restage, Stage};
use lanternfold_protocol::timing::{LARGE_CALL, STRAGGLER_LIMIT, staging_limit};
use lanternfold_protocol::trust::PublicKey;
use lanternfold_protocol::{Members, Peer, Refusal};
use lanternfold_scheme::Scheme;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::Librarian;

/// A piece of this snapshot that did not reach this server.
#[derive(Clone)]
pub struct Undelivered {
    pub piece: Piece,
    pub server: PublicKey,
    pub snapshot: u64,
}

/// The pieces of one stripe or volume, by share.
pub struct Parcel {
    pieces: Vec<Piece>,
    /// What is sent at first.
    patches: Vec<Patch>,
}

impl Parcel {
    pub fn new(scheme: &Scheme, pieces: Vec<Piece>, difference: Option<Difference>) -> Self {
        // A server that lacks the base is sent both, so a patch must save enough.
        match difference.filter(|difference| 8 * difference.changed() <= 7 * difference.width as usize) {
            Some(it) => Self { patches: pieces.iter().map(|piece| Patch::new(scheme, piece, &it)).collect(), pieces },
            None => pieces.into(),
        }
    }

    /// Of all that is sent at first.
    pub fn bytes(&self) -> usize {
        self.patches.iter().map(Patch::bytes).sum()
    }
}

impl From<Vec<Piece>> for Parcel {
    fn from(pieces: Vec<Piece>) -> Self {
        Self { patches: pieces.iter().cloned().map(Patch::from).collect(), pieces }
    }
}

/// Returns once a write quorum has the manifest and its pieces on disk. `coded` has those of each stripe
/// and volume. Unless it `is_committed` already, a server that may be an old copy refuses it. So does one with a newer
/// roster, which we fetch. It says by when that quorum had been sent all of it, which a slow disk does not put off.
pub async fn stage(
    librarian: &Arc<Librarian>,
    members: &Members,
    manifest: &Manifest,
    coded: &[Parcel],
    is_committed: bool,
) -> Result<Instant, Refusal> {
    let limit = staging_limit(coded.iter().map(Parcel::bytes).sum::<usize>() / members.servers.len());
    let send = |peer: Arc<Peer>, share: usize| {
        let pieces: Vec<_> = coded.iter().filter_map(|parcel| parcel.pieces.get(share).cloned()).collect();
        let patches = coded.iter().filter_map(|parcel| parcel.patches.get(share).cloned()).collect();
        let stage = Stage { manifest: manifest.bytes().clone(), pieces: patches };
        let staging = stage_one(librarian.clone(), peer.clone(), stage, pieces.clone(), is_committed, limit);
        let (server, snapshot) = (peer.node.key, manifest.number);
        let librarian = librarian.clone();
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
                return staging.await;
            }
            staging.await.inspect_err(|_| keep())
        }
    };
    deliver(members, limit, STRAGGLER_LIMIT, send).await
}

/// Patches only ever save us the sending: a server that cannot use them is sent the `whole` pieces after all.
async fn stage_one(
    librarian: Arc<Librarian>,
    peer: Arc<Peer>,
    stage: Stage,
    pieces: Vec<Piece>,
    is_committed: bool,
    limit: Duration,
) -> Result<(), Refusal> {
    let (manifest, has_patches) = (stage.manifest.clone(), stage.pieces.iter().any(|patch| patch.base().is_some()));
    let whole = || Stage { manifest, pieces: pieces.into_iter().map(Patch::from).collect() };
    match call(peer.clone(), stage, limit).await {
        Err(Refusal::Missing | Refusal::Malformed) if has_patches => call(peer, whole(), limit).await,
        Err(Refusal::Changed | Refusal::Unavailable(_)) if is_committed => call(peer, Restage(whole()), limit).await,
        Err(Refusal::Changed) => {
            _ = librarian.membership.learn_from(&peer).await;
            Err(Refusal::Unavailable("the servers hold a newer roster than this librarian".into()))
        }
        outcome => outcome,
    }
}

/// Returns once a write quorum has `head` on disk and applied, and says since when most servers have.
pub async fn publish(members: &Members, head: Head, is_settled: bool) -> Result<Instant, Refusal> {
    let stored = Arc::new(Mutex::new(Vec::new()));
    let send = |peer, _| {
        let (publishing, stored) = (call(peer, Publish { head, is_settled }, STRAGGLER_LIMIT), stored.clone());
        async move { publishing.await.map(|()| stored.lock().push(Instant::now())) }
    };
    to_a_quorum(members, STRAGGLER_LIMIT, STRAGGLER_LIMIT, send).await?;
    let by_most = stored.lock().get(members.servers.len() / 2).copied();
    Ok(by_most.unwrap_or_else(Instant::now))
}

/// `send` takes a server and its share. Calls run in tasks of their own, which outlast the quorum.
/// Within the `limit`, a straggler is waited for as long as its disk goes on syncing.
pub async fn to_a_quorum<F>(
    members: &Members,
    limit: Duration,
    straggler_limit: Duration,
    send: impl Fn(Arc<Peer>, usize) -> F,
) -> Result<(), Refusal>
where
    F: Future<Output = Result<(), Refusal>> + Send + 'static,
{
    deliver(members, limit, straggler_limit, send).await.map(drop)
}

/// The same. It says when the last of the quorum had nothing left to wait for but its disk.
async fn deliver<F>(
    members: &Members,
    limit: Duration,
    straggler_limit: Duration,
    send: impl Fn(Arc<Peer>, usize) -> F,
) -> Result<Instant, Refusal>
where
    F: Future<Output = Result<(), Refusal>> + Send + 'static,
{
    let (servers, needed, progressed) = (&members.servers, members.roster.scheme.write_quorum(), Mutex::new(None));
    let ask = async |share: usize| {
        let mut at_its_disk = None;
        tokio::select! {
            biased;
            outcome = tokio::spawn(send(servers[share].clone(), share)) => outcome.unwrap_or(Err(Refusal::Broken))?,
            never = watch_its_disk(&servers[share], &mut at_its_disk, &progressed) => match never {},
        }
        Ok(at_its_disk.unwrap_or_else(Instant::now))
    };
    let quorum = of_cell_while_they_progress(servers, needed, Some(straggler_limit), || *progressed.lock(), ask);
    let late = |_| Refusal::Unavailable("too few servers stored the commit in time".into());
    let replies = timeout(limit, quorum).await.map_err(late)??;
    Ok(replies.into_iter().map(|(_, at)| at).max().unwrap_or_else(Instant::now))
}

/// Notes `since` when a server that is late says that it waits for its disk, and when that last came a step further.
async fn watch_its_disk(server: &Peer, since: &mut Option<Instant>, progressed: &Mutex<Option<Instant>>) -> Infallible {
    let mut known = None;
    loop {
        sleep(LARGE_CALL).await;
        let syncs = server.call(GetStatus).await.ok().and_then(|status| status.syncs);
        *since = syncs.map(|_| since.unwrap_or_else(Instant::now));
        if known.is_some() && syncs > known {
            *progressed.lock() = Some(Instant::now());
        }
        known = known.max(syncs);
    }
}

pub async fn call<C: Call<Reply = ()>>(peer: Arc<Peer>, call: C, limit: Duration) -> Result<(), Refusal> {
    timeout(limit, peer.call(call)).await.unwrap_or(Err(Refusal::Broken))
}
