//! Keys that end with a credential. Only the root key can begin a generation, and it is not there when one expires.
//!
//! So a titled collection has a second tree, whose leaves are minutes. Its documents take the key of the minute in which they
//! were sealed as well as that of the generation, and nobody is given a minute beyond their expiry.

use super::generations::Generations;
use super::key::Key;
use super::{CollectionId, Generation, Holding, Keyring, NoKey, Sealer};

/// That lasts until 2097.
const HEIGHT: u32 = 26;
/// Marks a collection's number in a ring, where its minutes lie like the generations of one more collection.
const MINUTES: u16 = 1 << 15;
pub(super) const LONGEST_HOLDING: usize = 16 + 32 * (1 + HEIGHT as usize);

/// Since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Minute(pub(super) u32);

impl Minute {
    pub(super) const LAST: Self = Self((1 << HEIGHT) - 1);

    /// The one in which this second lies.
    pub fn of(unix_seconds: u64) -> Self {
        Self((unix_seconds / 60).min(Self::LAST.0.into()) as u32)
    }

    fn and_earlier(self) -> Generations {
        Generations { later_eras: Vec::new(), newest: Generation(self.0) }
    }
}

impl CollectionId {
    fn minutes(self) -> Self {
        Self(self.0 | MINUTES)
    }

    /// The collection whose minutes this stands for in a ring, if any.
    pub(super) fn dated(self) -> Option<Self> {
        (self.0 & MINUTES != 0).then_some(Self(self.0 & !MINUTES))
    }
}

/// A collection's minutes up to `last`. Everybody's collection has no such keys, and its holding only tells how far a ring's go.
pub(super) fn minutes(first_secret: &Key, collection: CollectionId, last: Minute) -> (CollectionId, Holding) {
    let (root, generations) = ([first_secret.derive("minutes", &collection.0.to_le_bytes())], last.and_earlier());
    let subtrees = generations.subtrees().filter(|_| collection.is_titled()).map(|it| it.key(&root)).collect();
    (collection.minutes(), Holding { title: String::new(), naming: Key::default(), generations, subtrees })
}

impl Keyring {
    /// The same keys, to seal documents with at this time.
    pub fn at(&self, unix_seconds: u64) -> Self {
        Self { now: Some(Minute::of(unix_seconds)), ..self.clone() }
    }

    /// When the credential expires that it was handed out for. A ring of an earlier release does not say, and has no minutes.
    pub fn last_minute(&self) -> Option<Minute> {
        self.last_minute_of(CollectionId::EVERYBODY)
    }

    /// Seals under the newest generation, and for a titled collection also under the minute `now`.
    pub fn dated_sealer(&self, collection: CollectionId, now: Minute) -> Result<Sealer, NoKey> {
        let sealer = self.sealer(collection)?;
        if !collection.is_titled() {
            return Ok(sealer);
        }
        self.date(sealer, collection, now.min(self.last_minute_of(collection).ok_or(NoKey::Behind)?))
    }

    /// The same for the time that it is [at](Self::at). What a library is founded with has none.
    pub(crate) fn sealer_of_documents(&self, collection: CollectionId) -> Result<Sealer, NoKey> {
        self.now.map_or_else(|| self.sealer(collection), |now| self.dated_sealer(collection, now))
    }

    pub(super) fn date(&self, sealer: Sealer, collection: CollectionId, minute: Minute) -> Result<Sealer, NoKey> {
        let leaf = self.holdings.get(&collection.minutes()).and_then(|minutes| minutes.leaf(Generation(minute.0)));
        Ok(sealer.dated(minute, leaf.ok_or(NoKey::Behind)?))
    }

    fn last_minute_of(&self, collection: CollectionId) -> Option<Minute> {
        self.holdings.get(&collection.minutes()).map(|minutes| Minute(minutes.generations.newest.0))
    }
}
