//! Which keys a server holds, and which of them it offers. There is no I/O here, and no clock.
//!
//! ```text
//! age of a key   0 ─────── period ────────────────────────── 2 periods − margin
//!                │ offered │ still opens what was sealed to it │ erased
//! ```

use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::timing::CHORE_PAUSE;
use lanternfold_protocol::trust::{Issue, OpeningKey, SealingKey};

/// A key is erased so many turns early, since a turn may be late.
const PAUSES_IN_THE_MARGIN: u32 = 8;

pub struct Ring {
    period: Duration,
    series: [u8; 8],
    /// The oldest first. There is always one.
    keys: Vec<Key>,
}

struct Key {
    /// Never copied, so that dropping it erases it.
    secret: Arc<OpeningKey>,
    age: Duration,
}

impl Ring {
    pub fn new(period: Duration) -> Self {
        let mut ring = Self { period, series: rand::random(), keys: Vec::new() };
        ring.age_by(Duration::ZERO);
        ring
    }

    /// The longest that may pass between two turns of ageing.
    pub fn pause(&self) -> Duration {
        CHORE_PAUSE.min(self.period / (4 * PAUSES_IN_THE_MARGIN))
    }

    pub fn offered(&self) -> Issue {
        Issue { key: self.keys.last().expect("there is always one").secret.public(), series: self.series }
    }

    pub fn held(&self) -> Vec<SealingKey> {
        self.keys.iter().map(|key| key.secret.public()).collect()
    }

    pub fn oldest(&self) -> Duration {
        self.keys[0].age
    }

    pub fn secret_of(&self, public: &SealingKey) -> Option<Arc<OpeningKey>> {
        self.keys.iter().find(|key| key.secret.public() == *public).map(|key| key.secret.clone())
    }

    /// Erases the keys whose time is then up, and makes one if that is due.
    pub fn age_by(&mut self, time: Duration) {
        let lifetime = 2 * self.period - self.pause() * PAUSES_IN_THE_MARGIN;
        self.keys.iter_mut().for_each(|key| key.age = key.age.saturating_add(time));
        self.keys.retain(|key| key.age < lifetime);
        if self.keys.last().is_none_or(|newest| newest.age >= self.period) {
            self.keys.push(Key { secret: Arc::new(OpeningKey::generate()), age: Duration::ZERO });
        }
    }
}
