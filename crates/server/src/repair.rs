//! Filling the gaps in the shard: at once for a query that waits, or while too few servers are whole. Otherwise it goes at a
//! pace that the lines can carry, and within [its share](crate::work) of each server that it takes.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lanternfold_net::gather::quorum::{any_of, first_of};
use lanternfold_net::gather::{Laggards, fetch_piece, stripe_pieces_noting};
use lanternfold_protocol::catalog::Piece;
use lanternfold_protocol::messages::{GetStatus, State};
use lanternfold_protocol::timing::{
    CHORE_PAUSE, LARGE_CALL, QUERY_LIFETIME, RETRY_PAUSE, STRAGGLER_LIMIT, USUAL_CALL, WATCH_PAUSE,
};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Peer, Refusal, offload};
use lanternfold_scheme::Scheme;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::Server;
use crate::scan::{Resident, Traffic};
use crate::store::File;

pub(crate) const AT_ONCE: usize = 3;
const AT_ONCE_WHILE_A_QUERY_WAITS: usize = 12;
pub(crate) const BYTES_PER_SECOND: f64 = 120e6;
const TICK: Duration = Duration::from_millis(10);
/// The next try at a piece waits for one part in so many of the time for which tries have failed.
const BACK_OFF: u32 = 16;
pub(crate) const SHORTFALLS_BYTES: usize = 32 << 20;

/// Why a piece could not be rebuilt.
#[derive(Clone)]
pub(crate) struct Shortfall {
    since: Instant,
    /// The shares that gave none at the last try. The others are too few.
    refusers: Vec<usize>,
}

impl Server {
    pub(crate) async fn repair(&self) {
        let mut running = FuturesUnordered::new();
        let mut started = BTreeSet::new();
        let mut rested_at = Instant::now();
        loop {
            let leisure = self.inventory.lock().is_needed || running.len() < AT_ONCE && rested_at <= Instant::now();
            if running.len() < AT_ONCE_WHILE_A_QUERY_WAITS
                && let Some(root) = self.next_gap(&started, leisure)
            {
                started.insert(root);
                running.push(async move { (root, self.fetch_own(root).await) });
            } else if running.is_empty() {
                self.until(|inventory| (!inventory.gaps.is_empty()).then_some(())).await;
                sleep(TICK).await;
            } else if let Ok(Some((root, outcome))) = timeout(TICK, running.next()).await {
                started.remove(&root);
                match outcome {
                    Ok((piece, fetched_bytes)) => {
                        rested_at = rested_at.max(Instant::now()).min(Instant::now() + RETRY_PAUSE);
                        rested_at += Duration::from_secs_f64(fetched_bytes as f64 / BYTES_PER_SECOND);
                        self.fill_gap(root, piece);
                    }
                    Err(refusal) => {
                        tracing::debug!(%refusal, "cannot rebuild a piece yet");
                        self.inventory.lock().gaps.note_failure(root);
                    }
                }
            }
        }
    }

    /// While it turns queries away, it finds out whether the others can answer them. If not, readers wait for its whole backlog.
    pub(crate) async fn watch_for_few_whole(&self) {
        let is_whole = async |peer: &Peer| matches!(timeout(WATCH_PAUSE, peer.call(GetStatus)).await, Ok(Ok(status)) if status.state == State::Ready);
        let is_asked = || self.inventory.lock().turned_a_query_away.is_some_and(|at| at.elapsed() < QUERY_LIFETIME);
        loop {
            while !is_asked() {
                self.inventory.lock().is_needed = false;
                sleep(USUAL_CALL).await;
            }
            let members = self.members();
            let replies = join_all(Vec::from_iter(members.servers.iter().map(|peer| is_whole(peer)))).await;
            let is_needed = replies.into_iter().filter(|&is_whole| is_whole).count() < self.scheme.fewest_answers();
            self.inventory.lock().is_needed = is_needed;
            sleep(QUERY_LIFETIME).await;
        }
    }

    /// Waits until this server can spare what it takes to rebuild one stripe's pieces, of this length, and send so many on.
    pub(crate) async fn pay_for_a_rebuild(&self, can_wait: bool, sent: usize, piece_bytes: usize) {
        let chores = if can_wait { &self.work.repair } else { &self.work.urgent_repair };
        // Each piece is also hashed and multiplied.
        chores.pay(Traffic::of(self.scheme.seats + sent, piece_bytes * 3 / 2)).await;
    }

    /// `piece` must have been checked against `root`.
    pub(crate) fn fill_gap(&self, root: Digest, piece: Piece) {
        let bytes = Resident::new(&piece.data);
        self.change(|inventory| {
            inventory.hold(piece.label, bytes);
            inventory.unsaved.insert(File::Piece(root));
        });
    }

    fn next_gap(&self, started: &BTreeSet<Digest>, leisure: bool) -> Option<Digest> {
        self.inventory.lock().gaps.next(started, leisure, |tier| self.relief.lock().covers(tier))
    }

    /// Our piece under `root`, checked, and the bytes that it took to get it.
    pub(crate) async fn fetch_own(&self, root: Digest) -> Result<(Piece, usize), Refusal> {
        let (members, scheme, share) = (self.members(), self.scheme, self.share);

        // The fault may have passed, and may have struck so many that none could rebuild it. Callers write it anew all the
        // same, since the file may be that of a write which failed.
        if let Ok(piece) = self.store.probe_piece(root, share).await {
            self.is_rebuilding.store(false, Relaxed);
            let read_bytes = piece.data.len();
            return Ok((piece, read_bytes));
        }

        // A copy costs one piece, and rebuilding as many as a stripe has seats. A librarian keeps what it could not deliver.
        let holders: Vec<_> = members.librarians.iter().filter(|peer| !peer.health().is_doubtful()).collect();
        let copy = any_of(holders, USUAL_CALL, |peer| fetch_piece(peer, root, share));
        if let Ok(Ok(piece)) = timeout(LARGE_CALL, copy).await {
            self.is_rebuilding.store(false, Relaxed);
            let fetched_bytes = piece.data.len();
            return Ok((piece, fetched_bytes));
        }

        let piece = self.rebuild_unless_hopeless(&members, root).await;
        self.is_rebuilding.store(piece.is_ok(), Relaxed);
        let piece = piece?;
        let fetched_bytes = piece.data.len() * scheme.seats;
        Ok((piece, fetched_bytes))
    }

    /// A try that fails has fetched every piece that does exist. So the next begins with the shares that had none.
    async fn rebuild_unless_hopeless(&self, members: &Members, root: Digest) -> Result<Piece, Refusal> {
        let earlier = self.shortfalls.lock().get(&root);
        if let Some(Shortfall { since, refusers }) = &earlier {
            let ask = |at: usize| fetch_piece(&members.servers[refusers[at]], root, refusers[at]);
            if let Err(refusal) = first_of(refusers.len(), 1, Some(STRAGGLER_LIMIT), |_, _| true, ask).await {
                // Not before asking: once a cut has healed, every piece would wait in its turn.
                sleep((since.elapsed() / BACK_OFF).min(CHORE_PAUSE)).await;
                return Err(refusal);
            }
        }
        let refusers = Mutex::new(Vec::new());
        let can_wait = self.inventory.lock().can_wait_for(&root);
        self.pay_for_a_rebuild(can_wait, 0, self.scheme.slot_bytes).await;
        let (scheme, shares, has_refused) = (self.scheme, [self.share], |share| refusers.lock().push(share));
        let piece = async {
            let pieces = stripe_pieces_noting(members, root, can_wait, &Laggards::default(), has_refused).await?;
            Ok(offload(move || rebuilt(&scheme, root, &pieces, &shares)).await.pop().ok_or(Refusal::Malformed)?.1)
        };
        let piece = piece.await;
        let (refusers, mut shortfalls) = (refusers.into_inner(), self.shortfalls.lock());
        if self.scheme.servers - refusers.len() < self.scheme.seats {
            let bytes = size_of::<(Digest, Shortfall)>() + size_of_val(&refusers[..]);
            shortfalls.insert(
                root,
                Shortfall { since: earlier.map_or_else(Instant::now, |it| it.since), refusers },
                bytes,
            );
        } else if earlier.is_some() {
            shortfalls.remove(&root);
        }
        piece
    }
}

/// The pieces of `shares` under `root`, in that order, from the checked `pieces` of enough shares. One that fails its check is left out.
pub(crate) fn rebuilt(
    scheme: &Scheme,
    root: Digest,
    pieces: &[(usize, Piece)],
    shares: &[usize],
) -> Vec<(usize, Piece)> {
    let known = Vec::from_iter(pieces.iter().map(|(share, piece)| (*share, &piece.data[..])));
    let labelled = |data: Vec<u8>| Piece { label: pieces[0].1.label.clone(), data: data.into() };
    let rebuilt = shares.iter().copied().zip(scheme.rebuild_each(&known, shares).into_iter().map(labelled));
    rebuilt.filter(|(share, piece)| piece.is(&root, *share)).collect()
}
