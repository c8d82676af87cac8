//! Having peers rebuild a backlog of pieces (journal/decisions/rebuilding-once.md). [`crate::helping`] is the other end.
//!
//! Rebuilding a piece takes as many others as a stripe has seats. A peer fetches those and sends only the result, so the
//! traffic and the work are spread over all servers. Each result is checked against its root like any other piece.
//!
//! This only adds speed. `repair` and `volumes` go through the same backlog, and rest only while pieces do come from here.

mod helpers;

use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lanternfold_protocol::catalog::Piece;
use lanternfold_protocol::messages::{GetPiece, Rebuild, Rebuilt};
use lanternfold_protocol::timing::{LARGE_CALL, RETRY_PAUSE, STRAGGLER_LIMIT};
use lanternfold_protocol::{Refusal, offload};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::helpers::{Errand, Helpers};
use crate::Server;
use crate::inventory::{Backlog, Tier};

/// A server rebuilds fewer by itself within a few seconds.
const SMALLEST_BACKLOG: usize = 48;
/// With workers the shard need not fit in memory, so the disk sets the pace once so many files wait for it.
const MOST_UNSAVED: usize = 1024;
/// They share one sync of the folder, and one of the disk's threads.
const VOLUMES_IN_A_WRITE: usize = 64;
const BYTES_BETWEEN_REPORTS: usize = 256 << 20;

/// Until when the server's own repair rests, by tier. Each piece that a peer brings is worth a short rest, for its tier and
/// the later ones. So peers that drip or stall leave no tier slower than ten pieces a second.
#[derive(Default)]
pub(crate) struct Relief([Option<Instant>; Tier::ALL.len()]);

/// What has come since the last line in the log.
struct Report {
    since: Instant,
    pieces: usize,
    bytes: usize,
}

impl Relief {
    pub fn covers(&self, tier: Tier) -> bool {
        self.0[tier as usize] > Some(Instant::now())
    }

    fn note_piece(&mut self, tier: Tier) {
        let now = Instant::now();
        for until in &mut self.0[tier as usize..] {
            *until = Some((until.unwrap_or(now).max(now) + RETRY_PAUSE).min(now + LARGE_CALL));
        }
    }
}

impl Report {
    fn new() -> Self {
        Self { since: Instant::now(), pieces: 0, bytes: 0 }
    }

    fn log(&mut self, to_go: usize) {
        let Self { since, pieces, bytes } = std::mem::replace(self, Self::new());
        if pieces > 0 {
            let mb_per_second = bytes as u128 / since.elapsed().as_micros().max(1);
            tracing::info!(pieces, bytes, mb_per_second, to_go, "peers have rebuilt pieces");
        }
    }
}

impl Server {
    /// For ever.
    pub(crate) async fn delegate(&self) {
        loop {
            self.until(|inventory| (inventory.backlog() >= SMALLEST_BACKLOG).then_some(())).await;
            if self.is_rebuilding.load(Relaxed) {
                // The folder may have lost everything, and a start refuses one that has pieces and no head.
                self.scrub_head().await;
                self.delegate_backlog().await;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Returns once nothing is under way, and too little is left to be worth the peers' while.
    async fn delegate_backlog(&self) {
        let (mut helpers, mut report) = (Helpers::new(self.scheme.servers), Report::new());
        let (mut calls, mut writes, mut volumes) = (FuturesUnordered::new(), FuturesUnordered::new(), Vec::new());
        let mut next_round = Instant::now();
        loop {
            // Those to find more work for.
            let mut shares = 0..0;
            tokio::select! {
                biased;
                () = sleep_until(next_round) => {
                    let backlog = self.inventory.lock().backlog();
                    if backlog < SMALLEST_BACKLOG && helpers.are_idle() {
                        return report.log(backlog);
                    }
                    helpers.deal();
                    (shares, next_round) = (0..self.scheme.servers, Instant::now() + RETRY_PAUSE);
                }
                Some(written) = writes.next() => Vec::into_iter(written).for_each(|it| helpers.finish(it)),
                Some((errand, outcome)) = calls.next() => {
                    let (errand, outcome): (Errand, Result<Rebuilt, Refusal>) = (errand, outcome);
                    shares = errand.helper..errand.helper + 1;
                    match outcome {
                        Ok(Rebuilt { piece, in_stock }) => {
                            helpers.note_reply(errand, in_stock);
                            self.relief.lock().note_piece(errand.tier);
                            (report.pieces, report.bytes) = (report.pieces + 1, report.bytes + piece.data.len());
                            if errand.tier == Tier::Volumes {
                                volumes.push((errand, piece));
                            } else {
                                if self.inventory.lock().gaps.has(&errand.root) {
                                    self.fill_gap(errand.root, piece);
                                }
                                helpers.finish(errand);
                            }
                        }
                        Err(refusal) => {
                            tracing::debug!(%refusal, helper = errand.helper, "a peer has not rebuilt a piece");
                            helpers.note_failure(errand);
                        }
                    }
                }
            }
            if writes.is_empty() && !volumes.is_empty() {
                writes.push(self.save_rebuilt(Vec::from_iter(volumes.drain(..volumes.len().min(VOLUMES_IN_A_WRITE)))));
            }
            let inventory = self.inventory.lock();
            if self.is_rebuilding.load(Relaxed) && inventory.unsaved.len() + volumes.len() <= MOST_UNSAVED {
                for share in shares {
                    while let Some(errand) = helpers.next(share, &*inventory) {
                        calls.push(self.send(errand, !inventory.is_needed));
                    }
                }
            }
            if report.bytes >= BYTES_BETWEEN_REPORTS {
                report.log(inventory.backlog());
            }
        }
    }

    /// The piece in the reply has been checked.
    async fn send(&self, errand: Errand, can_wait: bool) -> (Errand, Result<Rebuilt, Refusal>) {
        let (Errand { root, helper, .. }, share, members) = (errand, self.share, self.members());
        let call = async {
            let call = members.servers[helper].call(Rebuild(GetPiece { root, share, can_wait }));
            let reply = timeout(STRAGGLER_LIMIT, call).await.map_err(|_| Refusal::TimedOut)??;
            offload(move || reply.piece.is(&root, share).then_some(reply)).await.ok_or(Refusal::Malformed)
        };
        (errand, call.await)
    }

    /// Writes those that are still missing, and hands all the errands back.
    async fn save_rebuilt(&self, volumes: Vec<(Errand, Piece)>) -> Vec<Errand> {
        self.scrub_head().await;
        let errands = volumes.iter().map(|&(errand, _)| errand).collect();
        let is_missing = |(errand, _): &(Errand, Piece)| self.inventory.lock().lacks(errand.tier, errand.root);
        let pieces = Vec::from_iter(volumes.into_iter().filter(is_missing).map(|(_, piece)| piece));
        if !pieces.is_empty() && self.save_volumes(pieces, Vec::new()).await.is_err() {
            self.is_rebuilding.store(false, Relaxed);
        }
        errands
    }
}
