//! Rebuilding pieces for peers, which [ask for that](crate::delegation).
//!
//! A stripe's pieces are fetched once, and rebuilt into those of every share that has asked for anything lately. A caller may be
//! hostile, so the pace is set here, before the work.

mod stock;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use lanternfold_net::gather::{Laggards, stripe_pieces_noting};
use lanternfold_protocol::catalog::Piece;
use lanternfold_protocol::messages::{GetPiece, Rebuilt};
use lanternfold_protocol::timing::{CHORE_PAUSE, LARGE_CALL, USUAL_CALL};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Account, Refusal, offload};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use self::stock::Stock;
use crate::Server;
use crate::repair::rebuilt;
use crate::scan::Traffic;
use crate::work::in_background;

/// What a server fetches for all of its peers together. So 40 of them give each server that is empty 75 MB a second.
const BYTES_PER_SECOND: f64 = 45e6;
/// The same while readers wait for those servers.
const URGENT_BYTES_PER_SECOND: f64 = 80e6;

#[derive(Default)]
pub(crate) struct Helping {
    pub stock: Mutex<Stock>,
    /// Signals that the work on a stripe has ended.
    ended: Notify,
    /// Stripes are begun in the order in which they were asked for.
    line: tokio::sync::Mutex<()>,
    /// When the next may begin.
    rested_at: Mutex<Option<Instant>>,
    laggards: Laggards,
    /// Of the last piece that was rebuilt. The next is most likely as long.
    piece_bytes: AtomicUsize,
}

/// The work on one stripe, which other callers wait for. If its own caller leaves, one of those begins anew.
struct UnderWay<'a>(&'a Helping, Digest);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.stock.lock().end(self.1);
        self.0.ended.notify_waiters();
    }
}

impl Helping {
    /// Waits until the rests so far are over, and adds one. A moment of idleness is saved up, so that none is lost by waking late.
    async fn pace(&self, rest: Duration) {
        let _first = self.line.lock().await;
        let resting_until = || self.rested_at.lock().filter(|&at| at > Instant::now());
        while let Some(at) = resting_until() {
            sleep_until(at).await;
        }
        let (rested_at, now) = (&mut *self.rested_at.lock(), Instant::now());
        *rested_at = Some(now.checked_sub(USUAL_CALL).max(*rested_at).unwrap_or(now) + rest);
    }
}

impl Server {
    pub(crate) async fn rebuild_for(&self, account: &Arc<Account>, wanted: GetPiece) -> Result<Rebuilt, Refusal> {
        let GetPiece { root, share, can_wait } = wanted;
        if share >= self.scheme.servers {
            return Err(Refusal::Invalid(format!("there is no share {share}")));
        }
        self.helping.stock.lock().note_caller(share);
        // So nothing is brought back, or held here for a moment longer, once a commit has displaced it.
        let is_gone = self.until(|inventory| (!inventory.is_in_use(&root)).then_some(()));
        let piece = tokio::select! {
            biased;
            () = is_gone => return Err(Refusal::Missing),
            piece = self.take_or_rebuild(account, root, share, can_wait) => piece?,
        };
        Ok(Rebuilt { piece, in_stock: self.helping.stock.lock().roots_for(share) })
    }

    async fn take_or_rebuild(
        &self,
        account: &Arc<Account>,
        root: Digest,
        share: usize,
        can_wait: bool,
    ) -> Result<Piece, Refusal> {
        let (Helping { stock, ended, .. }, mut turn) = (&self.helping, None);
        loop {
            let has_ended = ended.notified();
            let is_under_way = {
                let mut stock = stock.lock();
                if let Some(piece) = stock.take(root, share) {
                    return Ok(piece);
                }
                // Not without a turn, or a caller with a long line of requests could keep others waiting for one of those.
                if turn.is_some() && stock.begin(root) {
                    break;
                }
                stock.is_under_way(root)
            };
            if is_under_way {
                turn = None;
                has_ended.await;
            } else {
                turn = Some(account.take_turn().await);
            }
        }
        let _under_way = UnderWay(&self.helping, root);
        let pieces = self.fetch_in_turn(root, can_wait).await?;
        let (scheme, mut shares) = (self.scheme, stock.lock().callers());
        shares.retain(|&other| other != share);
        shares.push(share);
        let mut pieces = in_background(offload(move || rebuilt(&scheme, root, &pieces, &shares))).await;
        let own = pieces.pop_if(|(other, _)| *other == share);
        stock.lock().add(root, pieces);
        Ok(own.ok_or(Refusal::Malformed)?.1)
    }

    async fn fetch_in_turn(&self, root: Digest, can_wait: bool) -> Result<Vec<(usize, Piece)>, Refusal> {
        let Helping { stock, rested_at, laggards, piece_bytes, .. } = &self.helping;
        let rate = if can_wait { BYTES_PER_SECOND } else { URGENT_BYTES_PER_SECOND };
        let rest_for = |bytes_each: usize| Duration::from_secs_f64((self.scheme.seats * bytes_each) as f64 / rate);
        self.helping.pace(rest_for(self.scheme.slot_bytes)).await;
        // If its own pieces are slow to go out, so are the others', and to ask for more would only lengthen their lines.
        if can_wait {
            self.work.serving.pay(Traffic::default()).await;
        }
        let callers = stock.lock().callers().len();
        self.pay_for_a_rebuild(can_wait, callers, piece_bytes.load(Relaxed)).await;

        let began = Instant::now();
        let pieces = stripe_pieces_noting(&self.members(), root, can_wait, laggards, |_| {}).await?;
        let (length, took) = (pieces[0].1.data.len(), began.elapsed());
        piece_bytes.store(length, Relaxed);
        let rested_at = &mut *rested_at.lock();
        // It was paced as if it were of the full width.
        let overpaid = rest_for(self.scheme.slot_bytes.saturating_sub(length));
        *rested_at = rested_at.and_then(|at| at.checked_sub(overpaid));
        // So a line or a processor that is too slow for the pace is left to readers for half of the time.
        if took > LARGE_CALL {
            *rested_at = Some(Instant::now() + took.min(CHORE_PAUSE)).max(*rested_at);
        }
        Ok(pieces)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_quiet_time_saves_up_only_a_moment_of_the_pace() {
        let helping = Helping::default();
        for _ in 0..2 {
            tokio::time::sleep(60 * CHORE_PAUSE).await;
            let began = Instant::now();
            futures::future::join_all((0..21).map(|_| helping.pace(USUAL_CALL))).await;
            assert_eq!(began.elapsed(), 19 * USUAL_CALL);
        }
    }
}
