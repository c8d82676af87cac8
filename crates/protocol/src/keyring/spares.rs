//! A new generation's keys for those who have a profile, in the roster itself, so that reading takes no librarian.
//!
//! Everybody's are under one key, which is wrapped for each credential. Beside it lies a key of that credential's own, which
//! leads to a *locker* for each of its collections. Lockers are all alike and in no order, so nobody else can tell whose
//! they are.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::key::Key;
use super::{CollectionId, Collections, Holding, Keyring, Wrapped};
use crate::trust::encoding::encode;
use crate::trust::{PublicKey, SigningKey};

/// At 84 bytes each, in a roster that every device downloads.
const MOST_OWNERS: usize = 2000;
/// Lockers are made up to a multiple of this, so that a revocation seldom shows how many were that person's.
const LOCKERS_AT_ONCE: usize = 64;
const LABEL_BYTES: usize = 8;
/// At least what one membership adds.
const MEMBERSHIP_BYTES: usize = 32 + LABEL_BYTES + 1 + 32 + Keyring::OVERHEAD;

/// A collection's number, its keys, and what makes its title up to the longest.
type Packed = ([u8; 2], Holding, Vec<u8>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Spares {
    everybodys: Bytes,
    /// By the first bytes of a credential's key.
    owners: Vec<([u8; 2], Wrapped<Vec<Key>>)>,
    /// A member's has the key to that of the collection.
    lockers: BTreeMap<[u8; LABEL_BYTES], Bytes>,
}

impl Spares {
    /// `ring` holds every collection, and `secret` is new. The first `owners` get their collections too, in about `room` bytes.
    pub fn new(
        ring: &Keyring,
        secret: &Key,
        owners: impl Iterator<Item = (PublicKey, Vec<CollectionId>)>,
        room: usize,
    ) -> Self {
        let key_of = |id: CollectionId| secret.derive("collection", &id.0.to_le_bytes());
        let packed = |id: CollectionId| -> Packed {
            let holding = ring.holdings[&id].clone();
            let filler = vec![0; Collections::MOST_TITLE_BYTES.saturating_sub(holding.title.len())];
            (id.0.to_le_bytes(), holding, filler)
        };
        let (everybodys, common) = (packed(CollectionId::EVERYBODY), key_of(CollectionId::EVERYBODY));
        let mut spares = Self { everybodys: common.lock(&everybodys), ..Self::default() };
        let collection_bytes = encode(&everybodys).len() + MEMBERSHIP_BYTES;
        let (mut wanted, mut served, mut memberships) = (BTreeSet::new(), BTreeSet::new(), 0);
        let count = ring.collections().count();
        for (place, (owner, held)) in owners.take(MOST_OWNERS).enumerate() {
            wanted.extend(held.iter().copied());
            memberships += held.len();
            let fits =
                count > 0 && 32 * place + memberships * MEMBERSHIP_BYTES + wanted.len() * collection_bytes <= room;
            let own = secret.derive("owner", &owner.0);
            for (number, id) in held.into_iter().enumerate().filter(|_| fits) {
                spares.put(&nth(&own, number), &key_of(id));
                served.insert(id);
            }
            let keys = [common.clone()].into_iter().chain(fits.then_some(own)).collect();
            spares.owners.push(([owner.0[0], owner.0[1]], Wrapped::new(&keys, &owner)));
        }

        let (taken, nobodys) = (spares.lockers.len(), secret.derive("nobody", b""));
        for number in taken..taken.max(count.min(1)).next_multiple_of(LOCKERS_AT_ONCE) {
            spares.put(&nth(&nobodys, 2 * number), &Key::default());
        }
        for number in served.len()..served.len().max(1).next_multiple_of(LOCKERS_AT_ONCE).min(count) {
            spares.put(&nth(&nobodys, 2 * number + 1), &everybodys);
        }
        served.into_iter().for_each(|id| spares.put(&key_of(id), &packed(id)));
        spares
    }

    /// What it has for this credential, and whether it had room for all of its collections. A request may leave next, so it
    /// opens as many lockers for a member of none as of 100.
    pub fn open(&self, owner: &SigningKey) -> Option<(BTreeMap<CollectionId, Holding>, bool)> {
        let mut own = self.owners.iter().filter(|(start, _)| owner.public().0.starts_with(start));
        let keys = own.find_map(|(_, wrapped)| wrapped.open(owner))?;
        let (common, own) = (keys.first()?, keys.get(1));
        let nth_holding = |number| {
            let key = own.map_or(Some(common.clone()), |own| {
                let key = nth(own, number);
                key.unlock(self.lockers.get(&label(&key)).unwrap_or(&key.lock(common)))
            })?;
            let (id, holding, _): Packed = key.unlock(self.lockers.get(&label(&key)).unwrap_or(&self.everybodys))?;
            Some((CollectionId(u16::from_le_bytes(id)), holding))
        };
        // Nobody has the last of these, which therefore gives everybody's.
        let holdings = (0..=own.map_or(0, |_| Collections::MOST_HELD)).map(nth_holding).collect::<Option<_>>()?;
        Some((holdings, own.is_some()))
    }

    fn put(&mut self, key: &Key, value: &impl Serialize) {
        self.lockers.insert(label(key), key.lock(value));
    }
}

fn nth(key: &Key, number: usize) -> Key {
    key.derive("locker", &(number as u32).to_le_bytes())
}

fn label(key: &Key) -> [u8; LABEL_BYTES] {
    *key.derive("label", b"").as_bytes().first_chunk().expect("a label is shorter than a key")
}

#[cfg(test)]
mod tests;
