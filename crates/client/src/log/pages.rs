//! The log as it was fetched.

use std::collections::BTreeMap;
use std::ops::Range;

use lanternfold_protocol::catalog::{Archive, Item, Shelf, Spool};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::{decode, encode};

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

    /// Those of this archive's log, in order. If any is missing, [verifying](super::Log::verify) fails.
    pub fn items(&self, archive: &Archive) -> impl Iterator<Item = Item> + Clone {
        let read = |root| decode::<Vec<Item>>(&self.scratch.read(self.volumes.get(&root)?.clone()).ok()?).ok();
        archive.shelf(Shelf::Log).iter().filter_map(move |volume| read(volume.coded.root)).flatten()
    }
}
