//! A library's keys and collections in the open, as the tenant and the librarians have them.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;

use super::escrow::Escrow;
use super::generations::Generations;
use super::key::Key;
use super::locked::checks_of;
use super::spares::Spares;
use super::{
    Claimant, CollectionError, CollectionId, Collections, Generation, Keyring, Locked, LockedKeys, Member, Wrapped,
};
use crate::trust::encoding::{decode, encode};
use crate::trust::{Digest, PublicKey, Recovery, Roster, SigningKey};

/// Half of a roster, so that the rest always has room.
const MOST_COLLECTIONS_BYTES: usize = Roster::MOST_BYTES / 2;
/// Of what the collections leave of that.
const MOST_LOCKERS_BYTES: usize = 256 << 10;
const MOST_EXPANDED_BYTES: usize = 32 << 20;
/// Each era lengthens every ring. Beyond this, one begins only when it must.
const AMPLE_RING_BYTES: usize = 1 << 20;

/// What the keys of one roster hold.
pub struct Vault {
    /// The tenant changes these, and then [locks](Self::lock) the vault into the next roster.
    pub collections: Collections,
    /// The same as they were opened.
    earlier: Collections,
    locked: LockedKeys,
    /// One for each era, oldest first.
    secrets: Vec<Key>,
    keyring: Arc<Keyring>,
    /// Whether an era must begin, whoever the next keepers are.
    is_exposed: bool,
    /// Goes into the secret of the next era.
    salt: [u8; 32],
}

impl Vault {
    /// That of a library which this root key is about to found.
    pub fn founding(root: &SigningKey) -> Self {
        let (collections, earlier, locked) = Default::default();
        let (secrets, keyring) = (vec![secret(root, Generation(0))], Keyring::founding(root).into());
        Self { collections, earlier, locked, secrets, keyring, is_exposed: false, salt: [0; 32] }
    }

    /// A thief of the root key may have spoiled the list of collections. They then have numbers for titles, and no members.
    pub(super) fn new(locked: &LockedKeys, secrets: Vec<Key>) -> Result<Self, Locked> {
        let newest =
            secrets.last().filter(|_| secrets.len() == locked.generations.later_eras.len() + 1).ok_or(Locked)?;
        let listed = || {
            let compressed: Bytes = newest.unlock(&locked.collections)?;
            decode::<Collections>(&zstd::bulk::decompress(&compressed, MOST_EXPANDED_BYTES).ok()?).ok()
        };
        let count = locked.collection_count();
        let collections = listed().filter(|it| it.has_exactly(count)).unwrap_or_else(|| Collections::numbered(count));
        let keyring = Keyring::derive(locked.edition, &secrets, &locked.generations, collections.iter()).into();
        Ok(Self {
            earlier: collections.clone(),
            collections,
            locked: locked.clone(),
            secrets,
            keyring,
            is_exposed: false,
            salt: [0; 32],
        })
    }

    /// Every key of the roster that it was opened from.
    pub fn keyring(&self) -> &Arc<Keyring> {
        &self.keyring
    }

    /// Every key, also of whatever it has [absorbed](Self::absorb), for any roster up to this version.
    pub fn keyring_up_to(&self, version: u64) -> Keyring {
        let generations = Generations { newest: Generation(version as u32), ..self.locked.generations.clone() };
        Keyring::derive(version, &self.secrets, &generations, self.collections.iter())
    }

    /// Those of them that are this person's.
    pub fn keyring_of(&self, person: &Claimant) -> Keyring {
        let held = self.collections.held_by(person).into_iter();
        let holdings = held.filter_map(|id| Some((id, self.keyring.holdings.get(&id)?.clone()))).collect();
        Keyring { edition: self.keyring.edition, holdings }
    }

    /// Whether the recovery keys that `roster` names could open it.
    pub fn is_recoverable(&self, roster: &Roster, library: &PublicKey) -> bool {
        encode(&Escrow::new(&self.secrets, &recovery(roster, library))) == encode(&self.locked.escrow)
    }

    /// Whether it derives the same keys as `earlier` for every generation that that has.
    pub fn continues(&self, earlier: &Self) -> bool {
        let (ours, theirs) = (&self.locked.generations, &earlier.locked.generations);
        let further_eras = ours.later_eras.strip_prefix(&theirs.later_eras[..]);
        further_eras.is_some_and(|starts| starts.iter().all(|&start| start > theirs.newest))
            && ours.newest >= theirs.newest
            && self.collections.titles.len() >= earlier.collections.titles.len()
            && self.secrets.iter().zip(&earlier.secrets).all(|(our, their)| our.as_bytes() == their.as_bytes())
    }

    /// Takes on the further secrets and collections of a later roster that is being undone, and keeps only the rights
    /// that both give. What was written under it stays in the library, and must still open.
    pub fn absorb(&mut self, later: Self) {
        self.collections.restrict_to(&later.collections);
        if later.continues(self) {
            (self.secrets, self.locked.generations) = (later.secrets, later.locked.generations);
        }
        for (CollectionId(number), title) in later.collections.iter().skip(self.collections.titles.len()) {
            _ = self.collections.create(title).or_else(|_| self.collections.create(&format!("collection {number}")));
        }
    }

    /// The same for rosters of a root key that this vault's roster has already replaced, oldest first. Their eras go before
    /// those that began `from` the next key on. `used` is the last generation before that which this vault's rosters began.
    pub fn absorb_before(&mut self, from: Generation, used: Generation, undone: impl IntoIterator<Item = Self>) {
        let Generations { later_eras, newest } = &mut self.locked.generations;
        let before = later_eras.partition_point(|&start| start < from);
        let (eras, secrets) = (later_eras.split_off(before), self.secrets.split_off(before + 1));
        let last = std::mem::replace(newest, used.max(later_eras.last().copied().unwrap_or_default()));
        undone.into_iter().for_each(|vault| self.absorb(vault));
        self.secrets.extend(secrets);
        self.locked.generations.later_eras.extend(eras);
        self.locked.generations.newest = self.locked.generations.newest.max(last);
    }

    /// Puts the keys into `roster`, which is otherwise ready for `root` to sign.
    ///
    /// A generation begins if anybody has been shut out, and an era if they knew the secrets. `credentials` are the keys
    /// of those who have a profile and are to get a new generation, oldest first.
    pub fn lock(
        self,
        roster: &mut Roster,
        root: &SigningKey,
        credentials: &[PublicKey],
    ) -> Result<(), CollectionError> {
        let Self { mut collections, earlier, locked: mut keys, mut secrets, is_exposed, salt, .. } = self;
        collections.forget_former_holders();
        let (now, is_first) = (Generation(roster.version as u32), keys.edition == 0);
        let keepers = BTreeSet::from_iter(roster.librarians_in_office().map(|node| node.key).chain([root.public()]));
        let has_lost_a_keeper = is_exposed || keys.keepers.keys().any(|keeper| !keepers.contains(keeper));
        if has_lost_a_keeper {
            secrets.push(secret(root, now).derive("salt", &salt));
            // So that no ring has a generation of the old era that a rival roster may yet use. A new root key leaves room for
            // those of the rosters that it undoes.
            let has_same_root = keys.keepers.contains_key(&root.public());
            let start = if has_same_root { now.min(Generation(keys.generation().0 + 1)) } else { now };
            keys.generations.later_eras.push(start);
            keys.keepers.clear();
        }
        // The recovery keys change only together with the root key.
        if is_first || has_lost_a_keeper {
            keys.escrow = Escrow::new(&secrets, &recovery(roster, &root.public()));
        }
        for keeper in keepers {
            keys.keepers.entry(keeper).or_insert_with(|| Wrapped::new(&secrets, &keeper));
        }

        let exclusions = Digest::of(&encode(&(&roster.revoked, &roster.web.sign_in)));
        let shuts_out = std::mem::replace(&mut keys.exclusions, exclusions) != exclusions;
        let turns = !is_first && (shuts_out || has_lost_a_keeper || collections.have_lost_a_member(&earlier));
        if turns {
            keys.generations.newest = now;
        }
        if is_first || turns || collections != earlier {
            let newest = secrets.last().expect("a library has a secret");
            let ring = Keyring::derive(roster.version, &secrets, &keys.generations, collections.iter());
            (keys.edition, keys.checks) = (roster.version, checks_of(&ring));
            keys.collections = newest.lock(&compressed(&collections)?);
            if turns {
                keys.spares = spares(&keys, &ring, newest, &collections, roster, credentials);
            }
        }
        roster.keys = keys;
        Ok(())
    }

    /// Has the next roster begin a generation, although it shuts nobody out.
    pub fn turn(&mut self) {
        self.locked.exclusions = Digest::default();
    }

    /// Gives `roster`, which it was opened from, the spares that its draft lacks.
    pub fn add_spares(&self, roster: &mut Roster, credentials: &[PublicKey]) {
        let newest = self.secrets.last().expect("a library has a secret");
        roster.keys.spares = spares(&self.locked, &self.keyring, newest, &self.collections, roster, credentials);
    }

    /// Makes the next era's secret one that no other copy of the tenant's folder derives.
    pub fn salt(&mut self, chance: [u8; 32]) {
        self.salt = chance;
    }

    /// Has the next roster begin an era, since further generations of this one may have been handed out.
    pub fn renew(&mut self) {
        self.is_exposed = true;
    }

    /// Whether the rings are short enough to [renew](Self::renew) on a mere suspicion.
    pub fn has_ample_room(&self) -> bool {
        self.locked.pad(&self.keyring).len() < AMPLE_RING_BYTES
    }

    /// For a roster that takes the place of one with these keys, which never came into force. If that began a generation or
    /// an era, so does this, and its librarians count as knowing the secrets.
    pub fn supersede(&mut self, other: &LockedKeys, its_parents: &LockedKeys) {
        self.is_exposed |= other.generations.later_eras != its_parents.generations.later_eras;
        if other.generation() != its_parents.generation() {
            self.turn();
        }
        for &keeper in other.keepers.keys().filter(|it| !its_parents.keepers.contains_key(it)) {
            self.locked.keepers.entry(keeper).or_insert_with(|| Wrapped::new(&self.secrets, &keeper));
        }
    }
}

/// Of the newest generation of `keys`. `ring` has all of its keys, and `secret` is its era's.
fn spares(
    keys: &LockedKeys,
    ring: &Keyring,
    secret: &Key,
    collections: &Collections,
    roster: &Roster,
    credentials: &[PublicKey],
) -> Spares {
    let owners = collections.unrecorded.iter().chain(credentials.iter().rev());
    let owners = owners.filter(|it| !roster.revoked.contains(it));
    let owners = owners.map(|&key| (key, collections.of(&Member::Key(key))));
    let room = MOST_LOCKERS_BYTES.min(MOST_COLLECTIONS_BYTES.saturating_sub(keys.collections.len()));
    Spares::new(ring, &secret.derive("spare", &keys.generation().0.to_le_bytes()), owners, room)
}

/// The root key can open the secrets anyway. Deriving them gives a command that is repeated the same one.
pub(super) fn secret(root: &SigningKey, since: Generation) -> Key {
    Key::from(blake3::derive_key("lanternfold secrets 1", root.seed())).derive("era", &since.0.to_le_bytes())
}

/// A test library has no charter at first, and then its `own` key is its root key and its only recovery key.
fn recovery(roster: &Roster, own: &PublicKey) -> Recovery {
    roster.charters.last().map_or(Recovery { keys: vec![*own], threshold: 1 }, |charter| charter.recovery.clone())
}

fn compressed(collections: &Collections) -> Result<Bytes, CollectionError> {
    let plain = encode(collections);
    let compressed = zstd::bulk::compress(&plain, 9).expect("compressing in memory succeeds");
    let fits = compressed.len() <= MOST_COLLECTIONS_BYTES && plain.len() <= MOST_EXPANDED_BYTES;
    fits.then(|| compressed.into()).ok_or(CollectionError::TooLong)
}
