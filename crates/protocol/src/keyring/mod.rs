//! The keys under which everything in a library is sealed. Servers and relays never have one.
//!
//! A [`Keyring`] has the keys of some collections, for every [`Generation`] so far. The tenant keeps them all in a [`Vault`],
//! which travels in the roster as [`LockedKeys`]. docs/protocol.md has the derivations.

mod collections;
mod escrow;
mod generations;
mod key;
mod locked;
mod sealer;
mod spares;
#[cfg(test)]
mod tests;
mod traces;
mod vault;
mod wrapping;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::collections::{Claimant, CollectionError, Collections, Member, Right};
pub use self::generations::Generation;
use self::generations::Generations;
use self::key::Key;
pub use self::locked::{Locked, LockedKeys};
pub use self::sealer::{Sealer, add_stream};
pub use self::traces::Trace;
pub use self::vault::Vault;
pub use self::wrapping::Wrapped;
use crate::catalog::{Name, NameKey};
use crate::trust::{Digest, SigningKey};

/// A collection's number. Which one a reader asks in is its secret, so `Debug` leaves it out.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CollectionId(pub u16);

/// The keys that one party holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Keyring {
    edition: u64,
    holdings: BTreeMap<CollectionId, Holding>,
}

/// What a member has of one collection.
#[derive(Clone, Serialize, Deserialize)]
struct Holding {
    title: String,
    /// Makes the tags of names. It never changes, or every tag would.
    naming: Key,
    generations: Generations,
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
    /// A ring that is [in doubt](Keyring::in_doubt) holds it, without keys.
    const UNTOLD: Self = Self(9997);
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
        Self::derive(0, &[Key::from(seed)], &Generations::default(), titled)
    }

    /// The keys of the genesis of a library that this root key founds, if it begins with no collections.
    pub fn founding(root: &SigningKey) -> Self {
        Self::founding_with(root, &[])
    }

    /// The same for one that begins with these collections.
    pub fn founding_with(root: &SigningKey, titles: &[String]) -> Self {
        Self::from_seed(
            *vault::secret(root, Generation(0)).as_bytes(),
            &Vec::from_iter(titles.iter().map(String::as_str)),
        )
    }

    /// With everybody's and the staff's. `secrets` has one for each era of the `generations`.
    fn derive<'a>(
        edition: u64,
        secrets: &[Key],
        generations: &Generations,
        titled: impl Iterator<Item = (CollectionId, &'a str)>,
    ) -> Self {
        let holding = |(id, title): (CollectionId, &str)| {
            let roots = Vec::from_iter(secrets.iter().map(|secret| secret.derive("generations", &id.0.to_le_bytes())));
            let subtrees = generations.subtrees().map(|subtree| subtree.key(&roots)).collect();
            let naming = secrets[0].derive("naming", &id.0.to_le_bytes());
            (id, Holding { title: title.into(), naming, generations: generations.clone(), subtrees })
        };
        let all = titled.chain([(CollectionId::EVERYBODY, ""), (CollectionId::STAFF, "")]);
        Self { edition, holdings: all.map(holding).collect() }
    }

    /// The [edition](LockedKeys::edition) that it was handed out in, or 0.
    pub fn edition(&self) -> u64 {
        self.edition
    }

    /// The same keys, for a device that is to ask for them again.
    pub fn outdated(&self) -> Self {
        Self { edition: 0, ..self.clone() }
    }

    /// The same keys, for a device that knows of a later edition. That may give it more collections.
    pub fn in_doubt(&self) -> Self {
        let (mut ring, (title, naming, generations, subtrees)) = (self.clone(), Default::default());
        ring.holdings.insert(CollectionId::UNTOLD, Holding { title, naming, generations, subtrees });
        ring
    }

    /// The keys of these collections alone.
    #[cfg(test)]
    pub(crate) fn only(mut self, collections: &[CollectionId]) -> Self {
        self.holdings.retain(|collection, _| collections.contains(collection));
        self
    }

    /// What to say of a collection that it does not hold.
    pub fn lack(&self) -> NoKey {
        if self.holds(CollectionId::UNTOLD) { NoKey::Behind } else { NoKey::NotAMember }
    }

    /// The newest generation that it has of everybody's collection. A device may have only earlier ones of the others.
    pub fn generation(&self) -> Generation {
        self.holdings.get(&CollectionId::EVERYBODY).map(|holding| holding.generations.newest).unwrap_or_default()
    }

    /// The ring as a device stores it, so that its folder is of no use without the `owner`'s profile.
    pub fn to_stored(&self, owner: &SigningKey) -> bytes::Bytes {
        storing_key(owner).lock(self)
    }

    /// Undoes [`Self::to_stored`].
    pub fn from_stored(stored: &[u8], owner: &SigningKey) -> Option<Self> {
        storing_key(owner).unlock(stored)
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
        // It passes over them all, since a reader asks just before its aim leaves.
        self.collections().fold(None, |found, (id, held)| if held == title { Some(id) } else { found })
    }

    /// The title of a collection that is held. Everybody's has none.
    pub fn title(&self, collection: CollectionId) -> Option<&str> {
        self.holdings.get(&collection).filter(|_| collection.is_titled()).map(|holding| holding.title.as_str())
    }

    /// What stands for a name wherever servers see it. In a collection that is not held, it is a tag that no document has.
    pub fn tag(&self, name: &Name) -> NameKey {
        // Blocks are numbered, and their names are no secret.
        if crate::catalog::GenerationId::of_block(name.as_str()).is_some() {
            return NameKey::of(name.as_str());
        }
        let none = Key::default();
        let naming = self.holdings.get(&name.collection()).map_or(&none, |holding| &holding.naming);
        NameKey(Digest(*naming.derive("tag", name.as_str().as_bytes()).as_bytes()))
    }

    /// The same for a reader, whose aim leaves next. It hashes as many bytes for every name.
    pub fn tag_evenly(&self, name: &Name) -> NameKey {
        let rest = [0; Name::MAX_BYTES].get(name.as_str().len()..).unwrap_or_default();
        std::hint::black_box(blake3::hash(std::hint::black_box(rest)));
        self.tag(name)
    }

    /// Seals for a collection under the newest generation.
    pub fn sealer(&self, collection: CollectionId) -> Result<Sealer, NoKey> {
        self.sealer_at(collection, self.generation())
    }

    /// Seals as another party did, or would have, under that generation.
    pub fn sealer_at(&self, collection: CollectionId, generation: Generation) -> Result<Sealer, NoKey> {
        let lacking = if collection == CollectionId::EVERYBODY { NoKey::Behind } else { self.lack() };
        let holding = self.holdings.get(&collection).ok_or(lacking)?;
        let mut subtrees = holding.generations.subtrees().zip(&holding.subtrees);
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

fn storing_key(owner: &SigningKey) -> Key {
    blake3::derive_key("lanternfold stored keys 1", owner.seed()).into()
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
