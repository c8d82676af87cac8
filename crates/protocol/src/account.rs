//! What one key may take from a node, over all of its connections.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::Refusal;
use crate::trust::{Credential, Role};

/// Seconds of its rate that a key may use in one burst.
const BURST_SECONDS: f64 = 5.0;
/// The most that one key may have set aside. All people together, of whom there are thousands, may have twice that.
pub const LARGEST_ACCOUNT_MIB: usize = 2048;
/// Half of a librarian's queue, so that one writer cannot fill it.
const WRITES_UNDER_WAY: usize = 256;
/// A server that repairs its shard reads 120 MB a second, which is 5 MB from each of 24 peers.
const SERVER_BYTES_PER_SECOND: f64 = 16e6;
/// From a sibling, which belongs to the same operator, it reads all of that, and every commit besides.
const SIBLING_BYTES_PER_SECOND: f64 = 512e6;

pub struct Account {
    pub connections: Arc<Semaphore>,
    pub kibibytes: Arc<Semaphore>,
    pub writes: Semaphore,
    /// For a server.
    bytes_per_second: Option<f64>,
    /// A person's retrievals or a server's bytes.
    pub allowance: Allowance,
}

impl Account {
    pub fn new(role: Role, credential: Option<&Credential>, is_sibling: bool) -> Self {
        let (connections, mebibytes) = match credential.map(|credential| credential.retrievals_per_second as usize) {
            Some(rate) => (rate.saturating_mul(4).clamp(32, 1 << 16), rate.clamp(32, LARGEST_ACCOUNT_MIB)),
            // Some servers may be hostile, and an honest one asks its peers for little at a time.
            None if role == Role::Server => (64, 64),
            None => (256, LARGEST_ACCOUNT_MIB),
        };
        let bytes_per_second = if is_sibling { SIBLING_BYTES_PER_SECOND } else { SERVER_BYTES_PER_SECOND };
        Self {
            connections: Arc::new(Semaphore::new(connections)),
            kibibytes: Arc::new(Semaphore::new(mebibytes * 1024)),
            writes: Semaphore::new(WRITES_UNDER_WAY),
            bytes_per_second: (role == Role::Server).then_some(bytes_per_second),
            allowance: Allowance::default(),
        }
    }

    /// Makes a server that is over its rate wait. A refusal would fail an honest repair, and cost a flood nothing;
    /// a request that waits holds its share of the account's memory, which bounds how many can.
    pub async fn pace(&self, bytes: usize) {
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
