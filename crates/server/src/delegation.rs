//! Having peers rebuild a backlog of pieces, and doing the same for them.
//!
//! Rebuilding a piece takes as many others as a stripe has seats. A peer fetches those and sends only the result, so the
//! traffic and the work are spread over all servers. Each result is checked against its root like any other piece.
//!
//! This only adds speed. `repair` and `volumes` go on through the same backlog from its other end, and wait for no peer here.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use lanternfold_protocol::catalog::Piece;
use lanternfold_protocol::messages::{GetPiece, Rebuild};
use lanternfold_protocol::timing::{CHORE_PAUSE, LINK_PATIENCE, RETRY_PAUSE, USUAL_CALL};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Account, Peer, Refusal, offload};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Server;
use crate::repair::rebuild;
use crate::scan::Traffic;
use crate::work::in_background;

/// What a server fetches for all of its peers together. So 33 of them rebuild 110 MB a second.
const BYTES_PER_SECOND: f64 = 80e6;
/// A server rebuilds fewer by itself within a few seconds.
const SMALLEST_BACKLOG: usize = 48;
/// A round lasts about ten seconds, so a peer that stalls over its last piece costs little.
const IN_A_ROUND: usize = 4096;
/// With workers the shard need not fit in memory, so the disk sets the pace once so many files wait for it.
const MOST_UNSAVED: usize = 512;
/// A peer that has no time is left alone for twice as long each time, up to so many pauses.
const MOST_PAUSES: u32 = 16;

/// When a server may begin to rebuild another piece for a peer. They are served in the order in which they came.
#[derive(Default)]
pub(crate) struct Pace {
    line: tokio::sync::Mutex<()>,
    rested_at: Mutex<Option<Instant>>,
}

impl Server {
    /// For ever.
    pub(crate) async fn delegate(&self) {
        loop {
            let backlog = self.backlog();
            if backlog.len() < SMALLEST_BACKLOG {
                sleep(CHORE_PAUSE).await;
                continue;
            }
            // The folder may have lost everything, and a start refuses one that has volumes and no head.
            self.scrub_head().await;
            let (members, backlog) = (self.members(), Mutex::new(backlog.into_iter()));
            let peers = members.servers.iter().filter(|peer| peer.node.key != self.key.public());
            let peers = peers.filter(|peer| !peer.health().is_lost());
            join_all(peers.map(|peer| self.delegate_to(peer, &backlog))).await;
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The shard comes first, since queries need it.
    fn backlog(&self) -> Vec<Digest> {
        if !self.is_rebuilding.load(Relaxed) {
            return Vec::new();
        }
        let inventory = self.inventory.lock();
        inventory.gaps.last_in_line().chain(inventory.volumes.overdue()).take(IN_A_ROUND).collect()
    }

    /// One piece at a time. What the peer fails at is left for the next round.
    async fn delegate_to(&self, peer: &Peer, backlog: &Mutex<impl ExactSizeIterator<Item = Digest>>) {
        let (next, mut pauses) = (|| backlog.lock().next().filter(|_| self.is_rebuilding.load(Relaxed)), 0);
        while let Some(root) = next() {
            pauses = match self.take_from(peer, root).await {
                Ok(()) => 0,
                Err(Refusal::Busy | Refusal::TimedOut) => (2 * pauses).clamp(1, MOST_PAUSES),
                Err(_) => 1,
            };
            for _ in (0..pauses).take_while(|&paused| paused == 0 || backlog.lock().len() > 0) {
                sleep(CHORE_PAUSE).await;
            }
        }
    }

    async fn take_from(&self, peer: &Peer, root: Digest) -> Result<(), Refusal> {
        let is_a_gap = || self.inventory.lock().gaps.current().contains(&root);
        let is_a_volume = || self.inventory.lock().volumes.is_missing(&root);
        while self.inventory.lock().unsaved.len() > MOST_UNSAVED {
            sleep(RETRY_PAUSE).await;
        }
        if !is_a_gap() && !is_a_volume() {
            return Ok(());
        }
        let (share, can_wait) = (self.share, self.inventory.lock().can_wait_for(&root));
        let call = peer.call(Rebuild(GetPiece { root, share, can_wait }));
        let piece = timeout(LINK_PATIENCE, call).await.map_err(|_| Refusal::TimedOut)??;
        let piece = offload(move || piece.is(&root, share).then_some(piece)).await.ok_or(Refusal::Malformed)?;
        if is_a_gap() {
            self.fill_gap(root, piece);
        } else if is_a_volume() {
            self.save_volumes(vec![piece], Vec::new()).await?;
        }
        Ok(())
    }

    /// The other end. A caller may be hostile, so the pace is set here, before the work.
    pub(crate) async fn rebuild_for(&self, account: &Arc<Account>, wanted: GetPiece) -> Result<Piece, Refusal> {
        if wanted.share >= self.scheme.servers {
            return Err(Refusal::Invalid(format!("there is no share {}", wanted.share)));
        }
        let (_turn, Pace { line, rested_at }) = (account.take_turn().await, &self.pace_for_peers);
        let rest = |time: Duration| {
            let at = &mut *rested_at.lock();
            *at = Some(Instant::now() + time).max(*at);
        };
        let resting_until = || rested_at.lock().filter(|&at| at > Instant::now());
        let first = line.lock().await;
        while let Some(at) = resting_until() {
            sleep_until(at).await;
        }
        rest(Duration::from_secs_f64((self.scheme.seats * self.scheme.slot_bytes) as f64 / BYTES_PER_SECOND));
        drop(first);
        // If its own pieces are slow to go out, so are the others', and to ask for more would only lengthen their lines.
        let turn = async {
            if wanted.can_wait {
                self.work.serving.pay(Traffic::default()).await;
            }
            self.pay_for_a_rebuild(wanted.can_wait).await;
        };
        timeout(USUAL_CALL, turn).await.map_err(|_| Refusal::Busy)?;
        let began = Instant::now();
        let piece = in_background(rebuild(&self.members(), wanted, |_| {})).await?;
        // So a line or a processor that is too slow for the pace is left to readers for half of the time.
        rest(began.elapsed().min(CHORE_PAUSE));
        Ok(piece)
    }
}
