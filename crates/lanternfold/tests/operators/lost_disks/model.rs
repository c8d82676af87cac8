//! What a library must hold, worked out from its writes alone.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::scene::SLOT_BYTES;

/// The bytes of one upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Text {
    pub number: u64,
    pub length: usize,
}

#[derive(Clone, Debug, Default)]
pub struct Model {
    pub documents: BTreeMap<String, Text>,
    /// Of names whose newest state is lost, what is left of the one before.
    pub older: BTreeMap<String, Text>,
    /// What was replaced or deleted, and not purged.
    pub versions: BTreeSet<(String, Text)>,
    /// Names that had been deleted when the disks were copied. Their last pieces may or may not have gone by then.
    pub fading: BTreeSet<String>,
}

/// A library whose disks have been copied, and the last text that each name has had of those that the copies hold.
pub struct Copied {
    then: Model,
    last_held: BTreeMap<String, Text>,
    written: BTreeSet<String>,
}

impl Text {
    /// They do not compress, and begin with the number.
    pub fn bytes(self) -> Vec<u8> {
        let mut bytes = vec![0; self.length];
        StdRng::seed_from_u64(self.number).fill_bytes(&mut bytes);
        bytes[..8].copy_from_slice(&self.number.to_le_bytes());
        bytes
    }

    pub fn of(bytes: &[u8]) -> Self {
        let text = Self { number: u64::from_le_bytes(*bytes.first_chunk().unwrap()), length: bytes.len() };
        assert!(text.bytes() == bytes, "nobody uploaded these bytes");
        text
    }
}

impl Model {
    /// Returns what the name had.
    pub fn write(&mut self, name: &str, new: Option<Text>) -> Option<Text> {
        let old = self.documents.remove(name);
        self.versions.extend(old.map(|old| (name.into(), old)));
        self.documents.extend(new.map(|new| (name.into(), new)));
        old
    }

    pub fn purge(&mut self, name: &str) {
        self.documents.remove(name);
        self.versions.retain(|(other, _)| other != name);
    }

    pub fn assert_is(&self, found: &Self, what: &str) {
        assert_eq!(found.documents, self.documents, "the documents of {what}");
        let mut older = found.older.clone();
        older.retain(|name, text| !(self.fading.contains(name) && self.versions.contains(&(name.clone(), *text))));
        assert_eq!(older, self.older, "the older documents of {what}");
        assert_eq!(found.versions, self.versions, "the versions of {what}");
    }
}

impl Copied {
    pub fn of(then: &Model) -> Self {
        Self { then: then.clone(), last_held: then.documents.clone(), written: BTreeSet::new() }
    }

    /// A long text that is restored stays in the pieces that it had. All else is coded anew.
    pub fn note_write(&mut self, name: &str, new: Option<Text>) {
        let is_held = |text: &Text| {
            self.then.versions.contains(&(name.into(), *text)) || self.then.documents.get(name) == Some(text)
        };
        self.last_held.extend(new.filter(|new| new.length > SLOT_BYTES && is_held(new)).map(|new| (name.into(), new)));
        self.written.insert(name.into());
    }

    pub fn note_purge(&mut self, name: &str) {
        self.last_held.remove(name);
        self.then.purge(name);
    }

    /// If the commits since the copies are no longer known, nor is a text that a name had only meanwhile. The one that it
    /// had in the copies is then as right, and is expected from here on wherever it was `found`.
    pub fn allow_for_a_gap(&mut self, now: &Model, found: &Model) {
        for (name, held) in self.last_held.iter_mut().filter(|(name, held)| now.documents.get(*name) != Some(held)) {
            *held = *self.then.documents.get(name).filter(|&then| found.older.get(name) == Some(then)).unwrap_or(held);
        }
        let is_known = |name: &String, held: &Text| {
            self.then.documents.contains_key(name) || now.documents.get(name) == Some(held)
        };
        self.last_held.retain(|name, held| is_known(name, held));
    }

    /// What is left of the library as it is `now`, once all that was written since the copies is on too few disks.
    pub fn left_of(self, now: &Model) -> Model {
        let is_current = |(name, text): &(String, Text)| {
            now.documents.get(name) == Some(text) && (text.length > SLOT_BYTES || !self.written.contains(name))
        };
        let fading = self.written.iter().filter(|name| !self.last_held.contains_key(*name));
        let fading =
            fading.filter(|name| self.then.versions.iter().any(|(other, _)| other == *name)).cloned().collect();
        let (documents, older) = self.last_held.into_iter().partition(is_current);
        Model { documents, older, versions: self.then.versions, fading }
    }
}
