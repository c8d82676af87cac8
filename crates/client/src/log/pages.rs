//! The log as it was fetched.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lanternfold_protocol::catalog::{Archive, Item, Shelf, Spool};
use lanternfold_protocol::keyring::{CollectionId, Generation, Keyring};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Digest, Roster};

use crate::Error;
use crate::scratch::Scratch;

/// The items of the log's volumes, sealed and unchecked. They take little memory, however many they are.
#[derive(Default)]
pub struct LogPages {
    scratch: Scratch,
    /// By their roots.
    volumes: BTreeMap<Digest, Range<usize>>,
}

impl LogPages {
    /// Adds the volume with this root.
    pub fn insert(&mut self, root: Digest, items: &[Item]) -> Result<(), Error> {
        self.scratch.append(&encode(&items)).map(|range| _ = self.volumes.insert(root, range))
    }

    /// Whether it has that volume.
    pub fn has(&self, root: &Digest) -> bool {
        self.volumes.contains_key(root)
    }

    /// Fails if `keyring` lacks the key of any of them, which is no sign that it was altered.
    pub fn require_keys(&self, archive: &Archive, keyring: &Keyring, roster: &Roster) -> Result<(), Error> {
        let generations = BTreeSet::from_iter(self.items(archive).filter_map(|item| Generation::of(&item.bytes)));
        let mut real = generations.range(..=roster.keys.generation());
        Ok(real.try_for_each(|&generation| keyring.sealer_at(CollectionId::STAFF, generation).map(drop))?)
    }

    /// Those of this archive's log, in order. If any is missing, [verifying](super::Log::verify) fails.
    pub fn items(&self, archive: &Archive) -> impl Iterator<Item = Item> + Clone {
        let read = |root| decode::<Vec<Item>>(&self.scratch.read(self.volumes.get(&root)?.clone()).ok()?).ok();
        archive.shelf(Shelf::Log).iter().filter_map(move |volume| read(volume.coded.root)).flatten()
    }
}
