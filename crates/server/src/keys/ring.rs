//! Which keys a server holds, and which of them it offers. There is no I/O here, and no clock.
//!
//! ```text
//! age of a key   0 ── lead ──────────────── period + lead ─────────────── 2 periods − lead
//!                │ on its way │   offered   │ still opens what was sealed to it │ erased
//!                 to siblings
//! ```

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::messages::{GetOpeningKeys, OpeningKeys, WrappedKey};
use lanternfold_protocol::timing::CHORE_PAUSE;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Digest, Issue, OpeningKey, Roster, SealingKey};

/// A key takes a pause for each level of the tree of siblings, and this many levels have room for 255 cells.
const PAUSES_IN_A_LEAD: u32 = 8;

pub struct Ring {
    period: Duration,
    series: [u8; 8],
    keys: Vec<Key>,
    offered: Option<Issue>,
    stands_back: bool,
    /// The hash of this share's servers, in the last roster that was noted.
    siblings: Digest,
    /// A sibling has keys of its own making, and cannot be given the one that we offer.
    is_split: bool,
}

struct Key {
    issue: Issue,
    /// The siblings when it was made. It is handed over only while they are the same.
    made_for: Digest,
    /// Never copied, so that dropping it erases it.
    secret: Arc<OpeningKey>,
    age: Duration,
}

impl Ring {
    pub fn new(period: Duration, roster: &Roster, share: usize) -> Self {
        let (series, siblings) = (rand::random(), siblings(roster, share));
        Self { period, series, keys: Vec::new(), offered: None, stands_back: false, siblings, is_split: false }
    }

    /// A thief of the root key can list servers of its own, and could open past queries with the keys that we hold. So
    /// other siblings call for a new key. Versions would not do: the thief chooses them, and a restart forgets the last.
    pub fn note_roster(&mut self, roster: &Roster, share: usize) {
        self.siblings = siblings(roster, share);
    }

    /// The longest that may pass between two turns of ageing and following.
    pub fn pause(&self) -> Duration {
        CHORE_PAUSE.min(self.period / (4 * PAUSES_IN_A_LEAD))
    }

    pub fn offered(&self) -> Option<Issue> {
        self.offered
    }

    pub fn held(&self) -> Vec<SealingKey> {
        self.keys.iter().map(|key| key.issue.key).collect()
    }

    pub fn oldest(&self) -> Duration {
        self.keys.iter().map(|key| key.age).max().unwrap_or_default()
    }

    pub fn secret_of(&self, public: &SealingKey) -> Option<Arc<OpeningKey>> {
        Some(self.find(public)?.secret.clone())
    }

    /// Erases the keys whose time is then up.
    pub fn age_by(&mut self, time: Duration) {
        self.keys.iter_mut().for_each(|key| key.age = key.age.saturating_add(time));
        self.erase();
    }

    /// Whether [`Self::lead`] would do anything.
    pub fn is_change_due(&self, roster: &Roster, share: usize) -> bool {
        let newest = self.newest_valid(roster, share).filter(|key| key.age < self.period);
        self.stands_back
            || newest.is_none_or(|key| Some(key.issue) != self.offered && self.may_offer(key, roster, share))
    }

    /// For the share's first server: makes a key if one is due, and offers it once the siblings have had time to fetch it.
    pub fn lead(&mut self, roster: &Roster, share: usize) {
        self.stands_back = false;
        if self.newest_valid(roster, share).is_none_or(|key| key.age >= self.period) {
            let secret = Arc::new(OpeningKey::generate());
            let issue = Issue { key: secret.public(), series: self.series, roster: roster.version };
            self.keys.push(Key { issue, made_for: self.siblings, secret, age: Duration::ZERO });
            self.erase();
        }
        let newest = self.newest_valid(roster, share).filter(|key| self.may_offer(key, roster, share));
        self.offered = newest.map(|key| key.issue).or(self.offered);
        self.is_split = false;
    }

    /// Leaves the next change to the siblings.
    pub fn stand_back(&mut self) {
        self.stands_back = true;
    }

    pub fn can_be_followed(&self) -> bool {
        self.offered.is_some() && !self.stands_back
    }

    /// For any other server: takes what a sibling has handed over. `roster` is the version of our own, and `took`
    /// is the longest that the keys can have been on their way.
    pub fn follow(
        &mut self,
        OpeningKeys { offered, keys }: OpeningKeys,
        wrapper: &OpeningKey,
        roster: u64,
        took: Duration,
    ) {
        self.stands_back = false;
        // A thief of that sibling could otherwise give us a key that stays valid after the sibling has been replaced.
        for WrappedKey { issue, made_for, age_ms, wrapped } in keys.into_iter().filter(|key| key.issue.roster <= roster)
        {
            let secret = wrapper.unwrap(&wrapped).ok().filter(|secret| secret.public() == issue.key);
            if let Some(secret) = secret.filter(|_| self.find(&issue.key).is_none()) {
                self.keys.push(Key {
                    issue,
                    made_for,
                    secret: Arc::new(secret),
                    age: Duration::from_millis(age_ms) + took,
                });
            }
        }
        self.offered = self.find(&offered).map(|key| key.issue).or(self.offered);
        self.erase();
    }

    /// Takes note of the keys that a sibling holds. If only the next key can be common to us, it is offered without delay.
    pub fn note_held(&mut self, held: &[SealingKey]) {
        let offered = self.offered.and_then(|issue| self.find(&issue.key));
        let is_beyond_it = offered.is_some_and(|key| key.made_for != self.siblings && !held.contains(&key.issue.key));
        self.is_split |= is_beyond_it && held.iter().any(|key| self.find(key).is_none());
    }

    /// A sibling with an earlier roster would still let in a server that has been replaced, so it gets no later key.
    pub fn hand_over(&self, GetOpeningKeys { held, wrap_to, roster }: &GetOpeningKeys) -> Option<OpeningKeys> {
        let offered = self.offered.filter(|_| self.can_be_followed())?.key;
        let is_allowed = |key: &&Key| key.made_for == self.siblings && key.issue.roster <= *roster;
        let wanted = self.keys.iter().filter(is_allowed).filter(|key| !held.contains(&key.issue.key));
        let wrap = |Key { issue, made_for, secret, age }: &Key| WrappedKey {
            issue: *issue,
            made_for: *made_for,
            age_ms: age.as_millis() as u64 + 1,
            wrapped: wrap_to.wrap(secret),
        };
        Some(OpeningKeys { offered, keys: wanted.map(wrap).collect() })
    }

    fn newest_valid(&self, roster: &Roster, share: usize) -> Option<&Key> {
        let is_valid = |key: &&Key| key.issue.is_valid(roster, share) && key.made_for == self.siblings;
        self.keys.iter().filter(is_valid).min_by_key(|key| key.age)
    }

    fn may_offer(&self, key: &Key, roster: &Roster, share: usize) -> bool {
        self.is_split || key.age >= self.lead_time() || self.offered.is_none_or(|issue| !issue.is_valid(roster, share))
    }

    fn lead_time(&self) -> Duration {
        self.pause() * PAUSES_IN_A_LEAD
    }

    fn find(&self, public: &SealingKey) -> Option<&Key> {
        self.keys.iter().find(|key| key.issue.key == *public)
    }

    /// A little early, since the next turn may be late.
    fn erase(&mut self) {
        let lifetime = 2 * self.period - self.lead_time();
        self.keys.retain(|key| key.age < lifetime);
        self.keys.drain(..self.keys.len().saturating_sub(OpeningKeys::MOST));
        self.offered = self.offered.filter(|issue| self.find(&issue.key).is_some());
    }
}

fn siblings(roster: &Roster, share: usize) -> Digest {
    Digest::of(&encode(&roster.cells.iter().map(|cell| cell.servers[share].key).collect::<BTreeSet<_>>()))
}
