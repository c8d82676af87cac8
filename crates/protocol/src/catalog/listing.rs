//! Every document's name, length and details: what listing and searching need, and a retrieval does not.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use itertools::{Either, EitherOrBoth, Itertools};

use crate::catalog::table::{Row, Table};
use crate::catalog::{Details, Entry, Fork, Manifest, Name, Part, ReadersPart, Section, SnapshotId};
use crate::trust::encoding::{Malformed, decode, encode};

/// Names that are not documents' begin with a control character, so they all come before this.
const FIRST_NAME: &str = " ";

/// The documents at one snapshot. Clones share all but the latest changes, so they are cheap.
#[derive(Clone, Default)]
pub struct Listing {
    id: SnapshotId,
    base: Arc<Table>,
    /// Each with its serial.
    changes: BTreeMap<Name, Option<(Entry, Details, u64)>>,
    last_serial: u64,
}

/// One document of a listing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Listed<'a> {
    /// The name that it is retrieved by.
    pub name: &'a str,
    /// Its length before compression.
    pub bytes: u32,
    /// The slots that it lies in. With more than one it is a long document.
    pub parts: usize,
    /// Whether it is the text of a long PDF. That has no details of its own.
    pub is_text: bool,
    /// Its title, citations and so on.
    pub details: Details<&'a str>,
    /// What the index of the text knows it by. Serials count from 1, and none is given twice. A name keeps its own for as
    /// long as it is listed with the same length, which is all that a listing shows of its bytes. So a librarian deletes
    /// the name first when it puts other bytes of that length.
    pub serial: u64,
}

impl Listing {
    pub(crate) fn new((id, last_serial, table): (SnapshotId, u64, Table)) -> Self {
        Self { id, base: Arc::new(table), changes: BTreeMap::new(), last_serial }
    }

    /// From rows in name order, which get their serials in that order.
    pub(crate) fn founding<'a>(id: SnapshotId, rows: impl Iterator<Item = (&'a str, Entry, Details<&'a str>)>) -> Self {
        let mut last_serial = 0;
        let table = Table::new(rows.map(|(name, entry, details)| Row {
            name,
            entry,
            details,
            serial: next_serial(&mut last_serial, name),
        }));
        Self::new((id, last_serial, table))
    }

    /// Its own section, and that of the slots.
    pub(crate) fn to_sections(&self) -> [Vec<u8>; 2] {
        Table::to_sections(self.id, self.last_serial, self.rows(""))
    }

    /// The number of the snapshot that it lists.
    pub fn snapshot(&self) -> u64 {
        self.id.number
    }

    /// At least as many as it lists, and seldom many more.
    pub fn most_documents(&self) -> usize {
        self.base.len() + self.changes.len()
    }

    /// It takes longer for some names than for others, so a retrieval must not wait for it.
    pub fn get(&self, name: &str) -> Option<Listed<'_>> {
        self.starting_at(name).next().filter(|listed| listed.name == name)
    }

    /// Every document, in name order.
    pub fn iter(&self) -> impl Iterator<Item = Listed<'_>> {
        self.starting_at("")
    }

    /// The documents whose names are `first` or come after it, in name order.
    pub fn starting_at<'a>(&'a self, first: &str) -> impl Iterator<Item = Listed<'a>> + use<'a> {
        self.rows(first.max(FIRST_NAME)).map(|Row { name, entry, details, serial }| Listed {
            name,
            bytes: entry.length,
            parts: entry.slots.into(),
            is_text: entry.is_text,
            details,
            serial,
        })
    }

    /// The documents whose names start with `prefix`, in name order.
    pub fn starting_with<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = Listed<'a>> {
        self.starting_at(prefix).take_while(move |listed| listed.name.starts_with(prefix))
    }

    /// Each name that is listed differently here than in `older`, in order, with `None` if it is gone. Between clones of
    /// one listing this usually reads only the latest changes, and otherwise all of both.
    pub fn changes_since<'a>(&'a self, older: &'a Self) -> impl Iterator<Item = (&'a str, Option<Listed<'a>>)> {
        let pairs = if Arc::ptr_eq(&self.base, &older.base) {
            let names = self.changes.keys().merge(older.changes.keys()).dedup();
            Either::Left(names.map(|name| (self.get(name.as_str()), older.get(name.as_str()))))
        } else {
            let both = self.iter().merge_join_by(older.iter(), |new, old| new.name.cmp(old.name));
            Either::Right(both.map(EitherOrBoth::left_and_right))
        };
        let shown = |listed: &Option<Listed<'a>>| listed.map(|listed| Listed { serial: 0, ..listed });
        pairs.filter(move |(new, old)| shown(new) != shown(old)).filter_map(|(new, old)| Some((new.or(old)?.name, new)))
    }

    /// What leads here from `older`, or from any listing, for a copy in another of this program's workers. It is no stored
    /// format: the table goes as it lies in memory, which is many times quicker than as a checkpoint's section.
    pub fn update_from(&self, older: Option<&Self>) -> Vec<u8> {
        let older = older.filter(|older| Arc::ptr_eq(&self.base, &older.base));
        let is_new = |(name, change): &(&Name, &_)| older.is_none_or(|older| older.changes.get(*name) != Some(change));
        let changes = Vec::from_iter(self.changes.iter().filter(is_new));
        encode(&(
            self.id,
            self.last_serial,
            older.map(|older| older.id),
            older.is_none().then_some(&self.base),
            changes,
        ))
    }

    /// This listing after what [`Self::update_from`] gave. It fails if that leads from another.
    pub fn updated(&self, update: &[u8]) -> Result<Self, Malformed> {
        let (id, last_serial, from, base, changes): (_, _, Option<SnapshotId>, _, Vec<(String, _)>) = decode(update)?;
        let mut listing = match base {
            Some(base) => Self { id, base, changes: BTreeMap::new(), last_serial },
            None if from == Some(self.id) => Self { id, last_serial, ..self.clone() },
            None => return Err(Malformed),
        };
        for (name, change) in changes {
            listing.changes.insert(Name::stored(&name).map_err(|_| Malformed)?, change);
        }
        Ok(listing)
    }

    pub(crate) fn row(&self, name: &str) -> Option<Row<'_>> {
        self.rows(name).next().filter(|row| row.name == name)
    }

    pub(crate) fn rows<'a>(&'a self, first: &str) -> impl Iterator<Item = Row<'a>> + use<'a> {
        let base = (self.base.position(first)..self.base.len()).map(|at| self.base.row(at));
        let changes = self.changes.range(Name::reserved(first.into())..);
        base.merge_join_by(changes, |old, (new, _)| old.name.cmp(new.as_str())).filter_map(|merged| match merged {
            EitherOrBoth::Left(unchanged) => Some(unchanged),
            EitherOrBoth::Right((name, change)) | EitherOrBoth::Both(_, (name, change)) => {
                change.as_ref().map(|&(entry, ref details, serial)| Row {
                    name: name.as_str(),
                    entry,
                    details: details.view(),
                    serial,
                })
            }
        })
    }
}

/// Only documents take one, since gaps between serials cost the index of the text room.
fn next_serial(last: &mut u64, name: &str) -> u64 {
    if name < FIRST_NAME {
        return 0;
    }
    *last = last.wrapping_add(1);
    *last
}

impl Part for Listing {
    const SECTIONS: &[Section] = &[Section::Listing];

    fn parse(sections: &[Bytes]) -> Result<Self, Malformed> {
        Table::parse(&sections[0], None).map(Self::new)
    }

    fn id(&self) -> SnapshotId {
        self.id
    }

    fn apply(&mut self, manifest: &Manifest) -> Result<(), Fork> {
        manifest.follows(self.id)?;
        for (at, (name, entry)) in manifest.names.iter().enumerate() {
            let details = manifest.details.get(at).cloned().unwrap_or_default();
            let change = entry.map(|entry| {
                let kept = self.row(name.as_str()).filter(|old| old.entry.length == entry.length).map(|old| old.serial);
                (entry, details, kept.unwrap_or_else(|| next_serial(&mut self.last_serial, name.as_str())))
            });
            self.changes.insert(name.clone(), change);
        }
        self.id = manifest.id();
        Ok(())
    }
}

impl ReadersPart for Listing {
    const NAME: &str = "listing";

    fn to_bytes(&self) -> Vec<u8> {
        let [listing, _] = self.to_sections();
        listing
    }

    fn compacted(&self) -> Self {
        Self::new((self.id, self.last_serial, Table::new(self.rows(""))))
    }
}
