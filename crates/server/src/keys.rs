//! The keys that open this share's queries. They are in memory alone, and are erased on schedule, so that nothing which
//! is stolen later opens a query that was recorded earlier.

mod ring;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use lanternfold_protocol::timing::KEY_PERIOD;
use lanternfold_protocol::trust::{KeyOffer, SealingKey};
use parking_lot::{MappedMutexGuard, MutexGuard};
use tokio::time::{Instant, sleep};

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
    pub fn new(schedule: KeySchedule) -> Self {
        let (ring, aged_until) = (Ring::new(schedule.period), (Instant::now(), (schedule.wall_clock)()));
        Self { ring, aged_until, schedule, signed: None }
    }
}

impl Server {
    /// The public halves of the keys that a thief would find in its memory.
    pub fn held_keys(&self) -> Vec<SealingKey> {
        self.ring().held()
    }

    /// The keys, aged up to now. So a process that was paused does not use one whose time is up.
    pub(crate) fn ring(&self) -> MappedMutexGuard<'_, Ring> {
        MutexGuard::map(self.keys.lock(), |keys| {
            let now = (Instant::now(), (keys.schedule.wall_clock)());
            let then = std::mem::replace(&mut keys.aged_until, now);
            keys.ring.age_by((now.0 - then.0).max(now.1.duration_since(then.1).unwrap_or_default()));
            &mut keys.ring
        })
    }

    /// Erases and makes keys on time, for ever, even while nobody asks for one.
    pub(crate) async fn change_keys(&self) {
        loop {
            let pause = self.ring().pause();
            sleep(pause).await;
        }
    }

    /// Signs only when the key has changed.
    pub(crate) fn key_offer(&self) -> KeyOffer {
        let issue = self.ring().offered();
        let sign = || KeyOffer::new(self.members().library, self.share, issue, KeyOffer::IN_STATUS, &self.key);
        let signed = &mut self.keys.lock().signed;
        signed.take_if(|offer| offer.issue != issue);
        *signed.get_or_insert_with(sign)
    }

    /// For the reader whose pin has this mark.
    pub(crate) fn key_offer_for(&self, mark: [u8; 16]) -> KeyOffer {
        let issue = self.ring().offered();
        KeyOffer::for_mark(self.members().library, self.share, issue, mark, &self.key)
    }
}
