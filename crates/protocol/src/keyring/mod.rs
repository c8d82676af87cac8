//! The keys under which everything in a library is sealed. Servers and relays never have one.
//!
//! A [`Keyring`] has the keys of some collections, for every [`Generation`] so far. docs/protocol.md has the derivations.

mod generations;
mod key;
mod sealer;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::generations::Generation;
use self::generations::Generations;
use self::key::Key;
pub use self::sealer::{Sealer, add_stream};
use crate::catalog::{Name, NameKey};
use crate::trust::Digest;

/// A collection's number. Which one a reader asks in is its secret, so `Debug` leaves it out.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CollectionId(pub u16);

/// The keys that one party holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Keyring {
    generations: Generations,
    holdings: BTreeMap<CollectionId, Holding>,
}

/// What a member has of one collection.
#[derive(Clone, Serialize, Deserialize)]
struct Holding {
    title: String,
    /// Makes the tags of names. It never changes, or every tag would.
    naming: Key,
    /// One for each of the [subtrees](Generations::subtrees).
    subtrees: Vec<Key>,
}

/// Why a keyring has no key for something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoKey {
    /// It has none of that collection.
    #[error("there is no such collection, or you are not a member of it")]
    NotAMember,
    /// It has only earlier generations.
    #[error("the library's keys have changed, and no librarian has yet handed over the new ones")]
    Behind,
}

/// Why sealed bytes did not open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unopened {
    /// The key is missing.
    #[error(transparent)]
    NoKey(#[from] NoKey),
    /// They were altered, or were sealed for another collection, purpose or context.
    #[error("the sealed bytes are damaged")]
    Damaged,
}

impl CollectionId {
    /// The collection of everyone who may read the library.
    pub const EVERYBODY: Self = Self(0);
    /// For what mixes collections, such as the log. Only librarians and admins hold it.
    pub const STAFF: Self = Self(9999);
    /// Nobody holds it. It stands for a title that a device does not know, so that it goes on as for any other.
    pub const NONE: Self = Self(9998);
    /// How many collections a tenant can make. They count from 1.
    pub const MOST: usize = 4096;

    /// Whether it is one that the tenant makes, and so has a title.
    pub fn is_titled(self) -> bool {
        (1..=Self::MOST).contains(&self.0.into())
    }
}

impl Keyring {
    /// What sealing adds to any bytes.
    pub const OVERHEAD: usize = sealer::OVERHEAD;

    /// Every key of a library whose one secret is `seed`, and whose collections have these titles.
    pub fn from_seed(seed: [u8; 32], titles: &[&str]) -> Self {
        let titled = (1..).map(CollectionId).zip(titles.iter().copied());
        let all = titled.chain([(CollectionId::EVERYBODY, ""), (CollectionId::STAFF, "")]);
        Self::derive(&[Key::from(seed)], Generations::default(), all)
    }

    /// Stands in until each library has keys of its own.
    pub fn provisional() -> std::sync::Arc<Self> {
        Self::from_seed([0; 32], &[]).into()
    }

    /// `secrets` has one for each era of the `generations`.
    fn derive<'a>(
        secrets: &[Key],
        generations: Generations,
        collections: impl Iterator<Item = (CollectionId, &'a str)>,
    ) -> Self {
        let holding = |(id, title): (CollectionId, &str)| {
            let roots = Vec::from_iter(secrets.iter().map(|secret| secret.derive("generations", &id.0.to_le_bytes())));
            let subtrees = generations.subtrees().map(|subtree| subtree.key(&roots)).collect();
            (id, Holding { title: title.into(), naming: secrets[0].derive("naming", &id.0.to_le_bytes()), subtrees })
        };
        Self { holdings: collections.map(holding).collect(), generations }
    }

    /// The newest generation that it has.
    pub fn generation(&self) -> Generation {
        self.generations.newest
    }

    /// Whether it has this collection's keys.
    pub fn holds(&self, collection: CollectionId) -> bool {
        self.holdings.contains_key(&collection)
    }

    /// The collections that it holds and the tenant has made, with their titles.
    pub fn collections(&self) -> impl Iterator<Item = (CollectionId, &str)> {
        self.holdings.iter().filter(|(id, _)| id.is_titled()).map(|(&id, holding)| (id, holding.title.as_str()))
    }

    /// The collection with this title, if it is held.
    pub fn find(&self, title: &str) -> Option<CollectionId> {
        let title = Name::composed(title);
        self.collections().find(|(_, held)| *held == title).map(|(id, _)| id)
    }

    /// The title of a collection that is held. Everybody's has none.
    pub fn title(&self, collection: CollectionId) -> Option<&str> {
        self.holdings.get(&collection).filter(|_| collection.is_titled()).map(|holding| holding.title.as_str())
    }

    /// What stands for a name wherever servers see it. In a collection that is not held, it is a tag that no document has.
    pub fn tag(&self, name: &Name) -> NameKey {
        let none = Key::default();
        let naming = self.holdings.get(&name.collection()).map_or(&none, |holding| &holding.naming);
        NameKey(Digest(*naming.derive("tag", name.as_str().as_bytes()).as_bytes()))
    }

    /// Seals for a collection under the newest generation.
    pub fn sealer(&self, collection: CollectionId) -> Result<Sealer, NoKey> {
        self.sealer_at(collection, self.generation())
    }

    /// Seals as another party did, or would have, under that generation.
    pub fn sealer_at(&self, collection: CollectionId, generation: Generation) -> Result<Sealer, NoKey> {
        let lacking = if collection == CollectionId::EVERYBODY { NoKey::Behind } else { NoKey::NotAMember };
        let holding = self.holdings.get(&collection).ok_or(lacking)?;
        let mut subtrees = self.generations.subtrees().zip(&holding.subtrees);
        let leaf = subtrees.find_map(|(subtree, key)| subtree.leaf(key, generation));
        Ok(Sealer::new(generation, leaf.ok_or(NoKey::Behind)?))
    }

    /// Undoes [`Sealer::seal`]. It passes over the bytes just the same if it lacks the key.
    pub fn open(
        &self,
        collection: CollectionId,
        purpose: &str,
        context: &[u8],
        sealed: &[u8],
    ) -> Result<Vec<u8>, Unopened> {
        let generation = Generation::of(sealed).ok_or(Unopened::Damaged)?;
        let (sealer, none) = (self.sealer_at(collection, generation), Sealer::new(generation, Key::default()));
        let plain = sealer.as_ref().unwrap_or(&none).open(purpose, context, sealed);
        sealer?;
        plain.ok_or(Unopened::Damaged)
    }
}

impl fmt::Debug for CollectionId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("CollectionId(..)")
    }
}

impl fmt::Debug for Keyring {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Keyring(..)")
    }
}

impl From<NoKey> for crate::Refusal {
    fn from(lack: NoKey) -> Self {
        match lack {
            NoKey::NotAMember => Self::Denied(lack.to_string()),
            NoKey::Behind => Self::Unavailable(lack.to_string()),
        }
    }
}
