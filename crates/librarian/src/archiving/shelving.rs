//! Which volumes a commit writes anew or drops. No I/O.
//!
//! Each commit ends a shelf with a new volume, which takes in the volumes before it that are not much larger. So a shelf
//! is full volumes and a few of halving sizes, and an item is written a few times over before it rests.

use std::sync::Arc;

use lanternfold_protocol::catalog::{Archive, Item, Keeping, Volume};
use lanternfold_protocol::timing::CHORE_PAUSE;
use lanternfold_scheme::Scheme;

/// How finely expiry is timed: an hour in 30 days.
const GRAINS: u64 = 720;
/// The time that a librarian takes to notice another's commit is lost to the library's age. Were a grain shorter than
/// that, two of them could take turns at marking the time, and it would all but stand still.
const SHORTEST_GRAIN_MS: u64 = 2 * CHORE_PAUSE.as_millis() as u64;

#[derive(Clone, Copy)]
pub struct Shelving {
    full_bytes: usize,
    keep_ms: u64,
    /// The library's age at this commit.
    now_ms: u64,
}

impl Shelving {
    pub fn new(scheme: &Scheme, keeping: Keeping, now_ms: u64) -> Self {
        Self { full_bytes: Archive::full_volume_bytes(scheme), keep_ms: keeping.seconds.saturating_mul(1000), now_ms }
    }

    /// How many of the first volumes of versions have expired.
    pub fn expired(self, shelf: &[Arc<Volume>]) -> usize {
        shelf.iter().take_while(|volume| volume.last_ms.saturating_add(self.keep_ms) <= self.now_ms).count()
    }

    /// Whether something that happened at this age is more than a grain ago.
    pub fn is_long_ago(self, age_ms: u64) -> bool {
        self.now_ms.saturating_sub(age_ms) > SHORTEST_GRAIN_MS.max(self.keep_ms / GRAINS)
    }

    /// How many of the last volumes a new one of `bytes` takes in. Versions go when the newest in their volume expires,
    /// so a new one never joins those from long ago.
    pub fn absorbed(self, shelf: &[Arc<Volume>], mut bytes: usize) -> usize {
        let joins = |volume: &&Arc<Volume>| {
            let size = volume.coded.bytes as usize;
            let is_small = size < 2 * bytes && size.max(bytes) < self.full_bytes;
            bytes += size;
            is_small && (volume.versions.iter().all(|kept| kept.entry == 0) || !self.is_long_ago(volume.first_ms))
        };
        shelf.iter().rev().take_while(joins).count()
    }

    /// Cuts new items into the runs that make a volume each.
    pub fn cut(self, items: Vec<Item>) -> Vec<Vec<Item>> {
        let (mut runs, mut bytes) = (Vec::<Vec<Item>>::new(), self.full_bytes);
        for item in items {
            if bytes >= self.full_bytes {
                runs.push(Vec::new());
                bytes = 0;
            }
            bytes += item.bytes.len();
            runs.last_mut().expect("one was begun").push(item);
        }
        runs
    }
}
