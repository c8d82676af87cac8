//! The roster's part for keys. Everybody sees it, and each can open only what is theirs.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::escrow::Escrow;
use super::generations::Generations;
use super::key::Key;
use super::spares::Spares;
use super::{CollectionId, Collections, Generation, Holding, Keyring, Vault, Wrapped};
use crate::trust::encoding::{decode_start, encode};
use crate::trust::{Digest, PublicKey, Role, SigningKey};

const CHECK_BYTES: usize = 16;

/// A library's keys and collections, as the tenant has [locked](Vault::lock) them into a roster.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LockedKeys {
    /// The version of the roster that last changed a key, a collection or a member. When it moves, every device asks for its
    /// keys again. It is 0 in a roster that has none.
    pub edition: u64,
    pub(super) generations: Generations,
    /// A hash of all in the roster that shuts people out. A generation begins when it changes.
    pub(super) exclusions: Digest,
    /// Of the keys and the title of each collection: everybody's, the staff's, and then the others.
    pub(super) checks: Bytes,
    /// The secrets, for the root key and each librarian in office.
    pub(super) keepers: BTreeMap<PublicKey, Wrapped<Vec<Key>>>,
    pub(super) escrow: Escrow,
    /// The [`Collections`], under the newest secret.
    pub(super) collections: Bytes,
    /// For credentials that were issued before this generation.
    pub(super) spares: Spares,
}

/// The keys are not wrapped for this party, or are damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the library's keys do not open with this key")]
pub struct Locked;

impl LockedKeys {
    /// The generation under which everything is sealed from now on.
    pub fn generation(&self) -> Generation {
        self.generations.newest
    }

    /// Whether all of it began with this version of the roster or earlier, and in order.
    pub fn are_no_later_than(&self, version: u64) -> bool {
        let Generations { later_eras, newest } = &self.generations;
        later_eras.iter().chain([newest]).map(|start| start.0.into()).chain([self.edition, version]).is_sorted()
    }

    /// Whether there are more secrets than the one that the library began with.
    pub fn has_later_secrets(&self) -> bool {
        !self.generations.later_eras.is_empty()
    }

    /// Two rosters that agree in this give the recovery keys the same keys, however else they differ.
    pub fn extent(&self) -> Digest {
        Digest::of(&encode(&(&self.escrow, &self.generations.later_eras, self.collection_count())))
    }

    /// The same without the spares, as a draft has them. It is handed around, and its generation may never be published.
    pub fn without_spares(&self) -> Self {
        Self { spares: Spares::default(), ..self.clone() }
    }

    /// How many collections the tenant has made. Anybody who has the roster can tell.
    pub fn collection_count(&self) -> usize {
        (self.checks.len() / CHECK_BYTES).saturating_sub(2).min(CollectionId::MOST)
    }

    /// For the root key, or a librarian.
    pub fn open(&self, keeper: &SigningKey) -> Result<Vault, Locked> {
        Vault::new(self, self.keepers.get(&keeper.public()).and_then(|wrapped| wrapped.open(keeper)).ok_or(Locked)?)
    }

    /// For enough of the recovery keys.
    pub fn recover(&self, keys: &[SigningKey]) -> Result<Vault, Locked> {
        Vault::new(self, self.escrow.open(keys).ok_or(Locked)?)
    }

    /// `ring` with the newest generation of its keys, as far as this credential has spares. That takes no librarian.
    pub fn with_spare(&self, ring: &Keyring, key: &SigningKey) -> Option<Keyring> {
        self.with_spare_of(ring, key, Role::Admin)
    }

    /// The same without any collection that the spares show a reader or a writer to have left.
    pub fn with_spare_of(&self, ring: &Keyring, key: &SigningKey, role: Role) -> Option<Keyring> {
        let (mut ring, (spares, are_all)) = (ring.clone(), self.spares.open(key)?);
        if are_all && matches!(role, Role::Reader | Role::Writer) {
            ring.holdings.clear();
        }
        ring.holdings.extend(spares);
        Some(ring)
    }

    /// A ring as a librarian hands it out: as long as one of a person who is in as many collections as may be.
    pub fn pad(&self, ring: &Keyring) -> Bytes {
        let keys = 32 * (1 + self.generations.subtrees().count());
        let longest_holding = 8 + Collections::MOST_TITLE_BYTES + encode(&self.generations).len() + keys;
        let mut bytes = encode(ring);
        bytes.resize(bytes.len().next_multiple_of((Collections::MOST_HELD + 1) * longest_holding), 0);
        bytes.into()
    }

    /// Undoes [`Self::pad`], if every key and title is the tenant's. A stolen librarian could otherwise have a device find
    /// nothing, or write into the wrong collection.
    pub fn check(&self, padded: &[u8]) -> Option<Keyring> {
        let ring: Keyring = decode_start(padded).ok()?;
        let is_true = |(&id, holding): (&CollectionId, &Holding)| {
            self.checks.as_chunks().0.get(place_of_check(id)) == Some(&check_of(id, holding))
        };
        (ring.edition == self.edition && ring.holds(CollectionId::EVERYBODY) && ring.holdings.iter().all(is_true))
            .then_some(ring)
    }
}

/// For a ring that holds every collection.
pub(super) fn checks_of(ring: &Keyring) -> Bytes {
    let checks = ring.holdings.iter().map(|(&id, holding)| (place_of_check(id), check_of(id, holding)));
    BTreeMap::from_iter(checks).into_values().flatten().collect()
}

fn place_of_check(collection: CollectionId) -> usize {
    match collection {
        CollectionId::EVERYBODY => 0,
        CollectionId::STAFF => 1,
        CollectionId(number) => usize::from(number) + 1,
    }
}

fn check_of(collection: CollectionId, holding: &Holding) -> [u8; CHECK_BYTES] {
    *Digest::of(&encode(&(collection, holding))).0.first_chunk().expect("a check is shorter than a digest")
}

impl fmt::Debug for LockedKeys {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "LockedKeys(edition {}, generation {})", self.edition, self.generation().0)
    }
}
