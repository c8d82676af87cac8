//! The keys that open this share's queries. They are in memory alone, and are erased on schedule, so that nothing which
//! is stolen later opens a query that was recorded earlier.
//!
//! A reader seals one query for all the servers of a share, which are *siblings*, so they need the same keys. The first
//! of them in the roster that answers makes the keys, and the others fetch them. Nothing rests on there being only one
//! maker: while there are two, some queries are refused, and their readers try again.

mod ring;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use lanternfold_net::gather::newest_head;
use lanternfold_net::gather::quorum::first_of;
use lanternfold_protocol::messages::GetOpeningKeys;
use lanternfold_protocol::timing::{BEAT, KEY_PERIOD, LINK_PATIENCE, QUICK_CALL};
use lanternfold_protocol::trust::{KeyOffer, OpeningKey, PublicKey, Roster, SealingKey};
use lanternfold_protocol::{Health, Members, Peer, Refusal};
use parking_lot::{MappedMutexGuard, MutexGuard};
use tokio::time::{Instant, sleep, timeout};

use self::ring::Ring;
use crate::Server;

/// When a server changes its keys.
#[derive(Clone)]
pub struct KeySchedule {
    /// A key is offered for this long, and erased within twice this.
    pub period: Duration,
    /// Keys age by this or by the monotonic clock, whichever moves more: one can be set back, and the other stands still
    /// while a machine is suspended. Only its steps count, so it need not be right.
    pub wall_clock: Arc<dyn Fn() -> SystemTime + Send + Sync>,
}

impl Default for KeySchedule {
    fn default() -> Self {
        Self { period: KEY_PERIOD, wall_clock: Arc::new(SystemTime::now) }
    }
}

/// A server's keys, and the clocks that age them.
pub(crate) struct Keys {
    ring: Ring,
    schedule: KeySchedule,
    aged_until: (Instant, SystemTime),
    signed: Option<KeyOffer>,
}

impl Keys {
    /// A server without siblings has a key from the start.
    pub fn new(schedule: KeySchedule, roster: &Roster, share: usize, me: PublicKey) -> Self {
        let mut ring = Ring::new(schedule.period, roster, share);
        if matches!(&roster.cells[..], [cell] if cell.servers[share].key == me) {
            ring.lead(roster, share);
        }
        Self { ring, aged_until: (Instant::now(), (schedule.wall_clock)()), schedule, signed: None }
    }
}

impl Server {
    /// The public halves of the keys that a thief would find in its memory.
    pub fn held_keys(&self) -> Vec<SealingKey> {
        self.ring().held()
    }

    /// The keys, aged up to now. So a process that was paused neither uses nor hands over one whose time is up.
    pub(crate) fn ring(&self) -> MappedMutexGuard<'_, Ring> {
        MutexGuard::map(self.keys.lock(), |keys| {
            let now = (Instant::now(), (keys.schedule.wall_clock)());
            let then = std::mem::replace(&mut keys.aged_until, now);
            let offered = keys.ring.offered();
            keys.ring.note_roster(&self.members().roster, self.share);
            keys.ring.age_by((now.0 - then.0).max(now.1.duration_since(then.1).unwrap_or_default()));
            if keys.ring.offered() != offered {
                self.offer_erased.notify_one();
            }
            &mut keys.ring
        })
    }

    /// Erases, fetches and makes keys, for ever.
    pub(crate) async fn change_keys(&self) {
        // Siblings that start together may each make a key. So after any change they compare soon, and then ever later.
        let mut pause = QUICK_CALL;
        loop {
            let (members, before) = (self.members(), self.ring().offered());
            if self.follow_a_sibling(&members).await.is_err() && self.ring().is_change_due(&members.roster, self.share)
            {
                self.lead(&members).await;
            }
            pause = if self.ring().offered() == before { 2 * pause } else { QUICK_CALL };
            pause = pause.min(self.ring().pause());
            _ = timeout(pause, self.offer_erased.notified()).await;
        }
    }

    /// A server that is cut off cannot tell whether its siblings are gone. Its key would compete with theirs, and they
    /// could not open what was sealed to it. So it changes keys only if it hears from most of its cell.
    async fn lead(&self, members: &Members) {
        let me = self.key.public();
        let Some(home) = members.cells.iter().position(|cell| cell[self.share].node.key == me) else { return };
        if members.cells.len() > 1 {
            if !matches!(timeout(LINK_PATIENCE, newest_head(members, &[home], &me)).await, Ok(Ok(_))) {
                return self.ring().stand_back();
            }
            // That may have taken a while.
            if self.follow_a_sibling(members).await.is_ok() {
                return;
            }
        }
        self.ring().lead(&members.roster, self.share);
    }

    /// Takes the keys of a sibling that comes earlier. A server that has none takes anyone's, so its restart loses none.
    async fn follow_a_sibling(&self, members: &Members) -> Result<(), Refusal> {
        let siblings: Vec<&Peer> = members.cells.iter().map(|cell| &*cell[self.share]).collect();
        let own = siblings.iter().position(|peer| peer.node.key == self.key.public()).ok_or(Refusal::Retired)?;
        let order = sources(own, if self.ring().can_be_followed() { own } else { siblings.len() });
        if order.is_empty() {
            return Err(Refusal::Missing);
        }
        let (wrapper, roster, asked) = (OpeningKey::generate(), members.roster.version, Instant::now());
        let request = GetOpeningKeys { held: self.held_keys(), wrap_to: wrapper.public(), roster };
        let ask = |at: usize| siblings[order[at]].call(request.clone());
        let is_late = |at: usize, waited| waited > LINK_PATIENCE / 4 || siblings[order[at]].health().is_doubtful();
        // Our own key may be due, so siblings that are silent are not waited for until they are lost.
        let all_are_silent = async {
            sleep(Health::DOUBTFUL_AFTER).await;
            while !order.iter().all(|&at| siblings[at].health().is_doubtful()) && asked.elapsed() < LINK_PATIENCE {
                sleep(BEAT).await;
            }
        };
        let keys = tokio::select! {
            biased;
            replies = first_of(order.len(), 1, None, is_late, ask) => replies?.remove(0),
            () = all_are_silent => return Err(Refusal::TimedOut),
        };
        self.ring().follow(keys, &wrapper, roster, asked.elapsed());
        Ok(())
    }

    /// Signs only when the key has changed.
    pub(crate) fn key_offer(&self) -> Option<KeyOffer> {
        let issue = self.ring().offered()?;
        let signed = &mut self.keys.lock().signed;
        if signed.is_none_or(|offer| offer.issue != issue) {
            *signed = Some(KeyOffer::new(
                self.members().library,
                self.cell,
                self.share,
                issue,
                KeyOffer::IN_STATUS,
                &self.key,
            ));
        }
        *signed
    }

    /// For the reader whose pin has this mark.
    pub(crate) fn key_offer_for(&self, mark: [u8; 16]) -> Option<KeyOffer> {
        let issue = self.ring().offered()?;
        Some(KeyOffer::for_mark(self.members().library, self.cell, self.share, issue, mark, &self.key))
    }
}

/// The positions below `end` that the sibling at `own` asks, in order. The first is its parent in a binary tree, so that
/// no server has more than two others asking, however many cells there are.
fn sources(own: usize, end: usize) -> Vec<usize> {
    let parent = own.checked_sub(1).map(|before| before / 2);
    parent.into_iter().chain((0..end).filter(|&at| at != own && Some(at) != parent)).collect()
}
