//! Filling the gaps in the shard: at once for a query that waits, and otherwise at a pace that leaves room for queries.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lanternfold_net::gather::quorum::any_of;
use lanternfold_net::gather::{fetch_piece, stripe_pieces};
use lanternfold_protocol::catalog::Piece;
use lanternfold_protocol::timing::{LARGE_CALL, QUERY_LIFETIME, RETRY_PAUSE, USUAL_CALL};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal, offload};
use tokio::time::{Instant, sleep, timeout};

use crate::Server;
use crate::scan::Resident;
use crate::store::File;

pub(crate) const AT_ONCE: usize = 3;
const AT_ONCE_WHILE_A_QUERY_WAITS: usize = 12;
pub(crate) const BYTES_PER_SECOND: f64 = 120e6;
const TICK: Duration = Duration::from_millis(10);

impl Server {
    pub(crate) async fn repair(&self) {
        let mut running = FuturesUnordered::new();
        let mut started = BTreeSet::new();
        let mut rested_at = Instant::now();
        loop {
            // Readers who are being refused wait for all of it, as much as a query that is kept waiting does.
            let is_awaited = self.inventory.lock().turned_a_query_away.is_some_and(|at| at.elapsed() < QUERY_LIFETIME);
            let leisure = is_awaited || running.len() < AT_ONCE && rested_at <= Instant::now();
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

    /// `piece` must have been checked against `root`.
    pub(crate) fn fill_gap(&self, root: Digest, piece: Piece) {
        let bytes = Resident::new(&piece.data);
        self.change(|inventory| {
            inventory.hold(piece.label, bytes);
            inventory.unsaved.insert(File::Piece(root));
        });
    }

    fn next_gap(&self, started: &BTreeSet<Digest>, leisure: bool) -> Option<Digest> {
        self.inventory.lock().gaps.next(started, leisure)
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

        let piece = rebuild(&members, root, share).await;
        self.is_rebuilding.store(piece.is_ok(), Relaxed);
        let piece = piece?;
        let fetched_bytes = piece.data.len() * scheme.seats;
        Ok((piece, fetched_bytes))
    }
}

/// The piece of `share` under `root`, from the other shares' pieces, and checked.
pub(crate) async fn rebuild(members: &Members, root: Digest, share: usize) -> Result<Piece, Refusal> {
    let (scheme, pieces) = (members.roster.scheme, stripe_pieces(members, root).await?);
    offload(move || {
        let known: Vec<_> = pieces.iter().map(|(share, piece)| (*share, &piece.data[..])).collect();
        let piece = match pieces.iter().find(|(other, _)| *other == share) {
            Some((_, copy)) => copy.clone(),
            None => Piece { label: pieces[0].1.label.clone(), data: scheme.rebuild(&known, share).into() },
        };
        if piece.is(&root, share) { Ok(piece) } else { Err(Refusal::Malformed) }
    })
    .await
}
