//! What one key may take from a node, over all of its connections.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::Refusal;
use crate::trust::{Credential, Role};

/// Seconds of its rate that a key may use in one burst.
const BURST_SECONDS: f64 = 5.0;
/// The most that one key may have set aside. All people together, of whom there are thousands, may have twice that.
const LARGEST_ACCOUNT_MIB: usize = 2048;
/// Half of a librarian's queue, so that one writer cannot fill it.
const WRITES_UNDER_WAY: usize = 256;
/// A server that repairs its shard reads 120 MB a second, which is 5 MB from each of 24 peers.
const SERVER_BYTES_PER_SECOND: f64 = 16e6;
/// From a sibling, which belongs to the same operator, it reads all of that, and every commit besides.
const SIBLING_BYTES_PER_SECOND: f64 = 512e6;

/// What all callers together may have a node keep for them between calls: the prepared queries of 16,000 devices.
const ALL_KEPT_MIB: usize = 1024;

/// One caller's share of a node. A service is told whose account a request is on, and never who holds it.
pub struct Account {
    id: AccountId,
    rate: Option<u32>,
    pub(crate) connections: Arc<Semaphore>,
    pub(crate) kibibytes: Arc<Semaphore>,
    pub(crate) writes: Semaphore,
    kept_kibibytes: Arc<Semaphore>,
    common: Common,
    /// For a server.
    bytes_per_second: Option<f64>,
    /// A person's retrievals or a server's bytes.
    pub(crate) allowance: Allowance,
}

/// Tells one node's accounts apart. A caller has the same one for as long as the node holds anything of theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountId(pub u64);

/// Memory that is set aside until this is dropped.
pub struct Reservation {
    _own: OwnedSemaphorePermit,
    _common: Option<OwnedSemaphorePermit>,
    _account: Arc<Account>,
}

/// The memory that a node's accounts draw on together.
#[derive(Clone)]
pub(crate) struct Common {
    people_kibibytes: Arc<Semaphore>,
    kept_kibibytes: Arc<Semaphore>,
}

impl Default for Common {
    fn default() -> Self {
        Self {
            people_kibibytes: Arc::new(Semaphore::new(2 * LARGEST_ACCOUNT_MIB * 1024)),
            kept_kibibytes: Arc::new(Semaphore::new(ALL_KEPT_MIB * 1024)),
        }
    }
}

impl Account {
    pub(crate) fn new(
        id: AccountId,
        role: Role,
        credential: Option<&Credential>,
        is_sibling: bool,
        common: Common,
    ) -> Self {
        let rate = credential.map(|credential| credential.retrievals_per_second);
        let (connections, mebibytes) = match rate.map(|rate| rate as usize) {
            Some(rate) => (rate.saturating_mul(4).clamp(32, 1 << 16), rate.clamp(32, LARGEST_ACCOUNT_MIB)),
            // Some servers may be hostile, and an honest one asks its peers for little at a time.
            None if role == Role::Server => (64, 64),
            None => (256, LARGEST_ACCOUNT_MIB),
        };
        let bytes_per_second = if is_sibling { SIBLING_BYTES_PER_SECOND } else { SERVER_BYTES_PER_SECOND };
        let kept_kibibytes = (rate.unwrap_or(0) as usize).saturating_mul(128).clamp(1024, ALL_KEPT_MIB * 1024 / 2);
        Self {
            id,
            rate,
            kept_kibibytes: Arc::new(Semaphore::new(kept_kibibytes)),
            common,
            connections: Arc::new(Semaphore::new(connections)),
            kibibytes: Arc::new(Semaphore::new(mebibytes * 1024)),
            writes: Semaphore::new(WRITES_UNDER_WAY),
            bytes_per_second: (role == Role::Server).then_some(bytes_per_second),
            allowance: Allowance::default(),
        }
    }

    /// For what a node asks of itself.
    pub fn own() -> Arc<Self> {
        Arc::new(Self::new(AccountId::default(), Role::Admin, None, false, Common::default()))
    }

    /// What to file this caller's things under.
    pub fn id(&self) -> AccountId {
        self.id
    }

    /// For a person, the rate that the tenant allows them. It is the measure of their share of anything else.
    pub fn retrievals_per_second(&self) -> Option<u32> {
        self.rate
    }

    /// Sets memory aside for something that a service keeps for this caller after the call. Refuses with `Throttled`
    /// if the caller has its share already, and with `Busy` if the node has no more for anyone.
    pub fn keep(self: &Arc<Self>, bytes: usize) -> Result<Reservation, Refusal> {
        Ok(Reservation {
            _own: take(&self.kept_kibibytes, bytes).ok_or(Refusal::Throttled)?,
            _common: Some(take(&self.common.kept_kibibytes, bytes).ok_or(Refusal::Busy)?),
            _account: self.clone(),
        })
    }

    /// Sets memory aside for a call.
    pub(crate) fn reserve(self: &Arc<Self>, bytes: usize) -> Result<Reservation, Refusal> {
        let take = |from| take(from, bytes).ok_or(Refusal::Busy);
        Ok(Reservation {
            _own: take(&self.kibibytes)?,
            _common: self.rate.map(|_| take(&self.common.people_kibibytes)).transpose()?,
            _account: self.clone(),
        })
    }

    /// Makes a server that is over its rate wait. A refusal would fail an honest repair, and cost a flood nothing;
    /// a request that waits holds its share of the account's memory, which bounds how many can.
    pub(crate) async fn pace(&self, bytes: usize) {
        let Some(rate) = self.bytes_per_second else { return };
        let debt = self.allowance.spend(rate, |left| {
            *left -= bytes as f64;
            -*left
        });
        if debt > 0.0 {
            sleep(Duration::from_secs_f64(debt / rate)).await;
        }
    }
}

fn take(kibibytes: &Arc<Semaphore>, bytes: usize) -> Option<OwnedSemaphorePermit> {
    kibibytes.clone().try_acquire_many_owned(bytes.div_ceil(1024).try_into().ok()?).ok()
}

/// What may be had at once, which grows back at some rate; and when that was worked out.
pub struct Allowance(Mutex<(f64, Instant)>);

impl Default for Allowance {
    fn default() -> Self {
        Self(Mutex::new((f64::INFINITY, Instant::now())))
    }
}

impl Allowance {
    /// Refuses what would exceed the rate.
    pub fn charge(&self, cost: f64, rate: f64) -> Result<(), Refusal> {
        self.spend(rate, |left| {
            if *left < cost {
                return Err(Refusal::Throttled);
            }
            *left -= cost;
            Ok(())
        })
    }

    fn spend<T>(&self, rate: f64, spend: impl FnOnce(&mut f64) -> T) -> T {
        let (left, at) = &mut *self.0.lock();
        let now = Instant::now();
        *left = (*left + rate * (now - *at).as_secs_f64()).min(rate * BURST_SECONDS);
        *at = now;
        spend(left)
    }
}
