//! Coding an export into a new library's first snapshot.
//!
//! It is done with no server running, so a library never answers from half an import, and no request exists by which
//! somebody could write a past into the log. Only the tenant's signature on the genesis can.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use indicatif::ProgressBar;
use lanternfold_node::bad_input;
use lanternfold_node::genesis::{Founders, code_stripe};
use lanternfold_protocol::catalog::{
    self, Archive, Bulk, Catalog, Coded, CommitAttempt, Details, Entry, Filling, Item, KeptVersion, Limits, LogEnd,
    LogEntry, LogPage, Loss, MAX_STRIPES, Name, NameTag, Packed, Person, Seated, Shelf, Splice,
};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Digest, Roster};
use lanternfold_scheme::{Scheme, Slot};
use rayon::prelude::*;

use crate::names::Names;
use crate::{Document, Export, LogItem, Saved, Version, Write};

/// So much is read and packed at a time, which bounds the memory that a library of any size takes.
const BATCH_BYTES: usize = 128 << 20;

/// One part of a document, under its name in the catalog.
#[derive(Clone)]
struct Occupant {
    name: Name,
    entry: Entry,
    details: Details,
    seated: Seated,
}

struct Founding<'a> {
    export: &'a Export,
    names: Names<'a>,
    scheme: Scheme,
    limits: Limits,
    founders: &'a Founders,
    progress: &'a ProgressBar,
}

impl Export {
    /// Codes all of it for the library that has this roster, and gives the `founders` their pieces. Returns the catalog for
    /// the genesis, and says on standard error which names had to give way to others.
    pub fn found(&self, roster: &Roster, founders: &Founders, progress: &ProgressBar) -> Result<Catalog> {
        let (scheme, limits) = (roster.scheme, Limits::of(roster));
        let founding = Founding { export: self, names: Names::of(self)?, scheme, limits, founders, progress };
        progress.set_length((self.documents.len() + self.versions.len()) as u64);
        progress.set_position(0);
        let catalog = founding.documents()?.with_archive(founding.archive()?);
        for (old, new) in &founding.names.renamed {
            progress.suspend(|| eprintln!("Another name is now spelled as {old} is, so that is now {}", new.as_str()));
        }
        Ok(catalog)
    }
}

impl Founding<'_> {
    fn documents(&self) -> Result<Catalog> {
        let (mut documents, mut stripes) = (BTreeMap::new(), Vec::new());
        let mut waiting = Vec::new();
        // Each is a file to open, so even an empty one is some work.
        let batches = runs(&self.export.documents, BATCH_BYTES, |it| it.saved.bytes.max(BATCH_BYTES >> 16));
        for (at, batch) in batches.iter().enumerate() {
            let packed: Vec<_> = batch.par_iter().map(|document| self.occupants(document)).collect::<Result<_>>()?;
            waiting.extend(packed.into_iter().flatten());
            let bulks = Vec::from_iter(waiting.iter().map(|one| Bulk::of(&one.name, one.seated.bytes.len())));
            let mut rows = Vec::from_iter((stripes.len()..).zip(Filling::pack(&self.scheme, &bulks)));
            // The last stripe is not full, so its documents wait for the next batch.
            let left = rows.pop_if(|_| at + 1 < batches.len()).map_or(Vec::new(), |(_, (_, seats))| seats.concat());
            ensure!(stripes.len() + rows.len() <= MAX_STRIPES as usize, bad_input!("the export is too large"));
            let code = |(number, (width, seats)): &(usize, (u32, Vec<Vec<usize>>))| {
                let seats = seats.iter().map(|seat| seat.iter().map(|&nth| waiting[nth].seated.clone()).collect());
                code_stripe(&self.scheme, *number, *width, &Vec::from_iter(seats), &|pieces| self.founders.keep(pieces))
            };
            stripes.extend(rows.par_iter().map(code).collect::<Result<Vec<_>>>()?);
            for (number, (_, seats)) in rows {
                for (seat, occupants) in seats.iter().enumerate() {
                    for Occupant { name, entry, details, .. } in occupants.iter().map(|&nth| &waiting[nth]) {
                        let entry = Entry { slot: self.scheme.slot(number, seat), ..*entry };
                        documents.insert(name.clone(), (entry, details.clone()));
                    }
                }
            }
            waiting = left.into_iter().map(|nth| waiting[nth].clone()).collect();
            self.progress.inc(batch.len() as u64);
        }
        Ok(Catalog::founding(documents, stripes))
    }

    fn occupants(&self, document: &Document) -> Result<Vec<Occupant>> {
        let (name, is_text) = (self.names.get(&document.name), document.is_text());
        let (packed, details) = (self.pack(&document.name, &document.saved, is_text)?, document.described.details()?);
        let occupant = |(number, bytes): (usize, Bytes)| {
            let (length, details) = if number == 0 { (packed.length(), details.clone()) } else { Default::default() };
            let (name, entry) =
                (name.part(number), Entry { slot: Slot(0), stored: bytes.len() as u32, length, is_text });
            Occupant { seated: Seated { name: name.key(), bytes }, name, entry, details }
        };
        Ok(packed.slots().enumerate().map(occupant).collect())
    }

    fn pack(&self, name: &str, saved: &Saved, is_text: bool) -> Result<Packed> {
        let advice = "the new library must take long documents, and have slots as large as the old one's";
        let packed = Packed::new(self.limits, saved.read(&self.export.dir)?.into());
        let packed = packed.map_err(|unfit| bad_input!("{name}: {unfit}; {advice}"))?;
        ensure!(!is_text || !packed.is_long(), bad_input!("{name}: a PDF's text must fit one slot; {advice}"));
        Ok(packed)
    }

    fn archive(&self) -> Result<Archive> {
        let (mut archive, full) = (Archive::default(), Archive::full_volume_bytes(&self.scheme));
        let mut items: Vec<_> = self.export.log.iter().map(|item| self.log_item(item, &mut archive.log)).collect();
        if !items.is_empty() {
            items.push(Item { entry: Item::AFTER_A_MOVE, bytes: Bytes::new() });
        }
        let pages = runs(&items, full, |item| item.bytes.len());
        for (nth, run) in pages.iter().enumerate() {
            append(&mut archive, Shelf::Log, self.volume(nth, run)?, Vec::new());
        }

        // The versions in a volume expire together.
        let of_one_age = self.export.versions.chunk_by(|one, next| one.since_ms == next.since_ms);
        let versions: Vec<_> = of_one_age.flat_map(|run| runs(run, full, |it| it.saved.bytes + 1024)).collect();
        ensure!(self.export.versions.is_sorted_by(|one, next| one.entry < next.entry), "the versions are out of order");
        let code = |(nth, run): (usize, &&[Version])| {
            let items: Vec<_> = run.iter().map(|version| self.version(version)).collect::<Result<_>>()?;
            self.progress.inc(run.len() as u64);
            self.volume(pages.len() + nth, &items)
        };
        let volumes: Vec<_> = versions.par_iter().enumerate().map(code).collect::<Result<_>>()?;
        for (coded, run) in volumes.into_iter().zip(versions) {
            let kept = |Version { entry, name, was_text, .. }: &Version| {
                let tag = if *was_text { NameTag::of_text } else { NameTag::of };
                KeptVersion { entry: *entry, tag: tag(self.names.get(name)) }
            };
            archive.age_ms = run[0].since_ms;
            append(&mut archive, Shelf::Versions, coded, run.iter().map(kept).collect());
        }
        archive.age_ms = self.export.cover.age_ms;
        Ok(archive)
    }

    /// A page comes out as the very bytes that it was, so the log ends at the hash that its admins have noted.
    fn log_item(&self, item: &LogItem, end: &mut LogEnd) -> Item {
        match *item {
            LogItem::Page { first, snapshot, unix_seconds, ref writes } => {
                let entry = |Write { writer, key, name, deed, existed }: &Write| LogEntry {
                    by: Person { key: *key, holder: writer.clone() },
                    name: self.names.get(name).clone(),
                    action: (*deed).into(),
                    existed: *existed,
                };
                let bytes = encode(&LogPage { snapshot, unix_seconds, entries: writes.iter().map(entry).collect() });
                *end = end.after(writes.len() as u32, Digest::of(&bytes));
                Item { entry: first, bytes: bytes.into() }
            }
            LogItem::Loss { entries, hash, snapshot } => {
                *end = LogEnd { entries, hash };
                Item { entry: Item::AFTER_A_LOSS, bytes: encode(&Loss { end: *end, snapshot }).into() }
            }
        }
    }

    fn version(&self, Version { entry, name, saved, described, text, is_text, .. }: &Version) -> Result<Item> {
        let (packed, text) = (self.pack(name, saved, *is_text)?, text.as_ref().map(|text| self.pack(name, text, true)));
        let version = catalog::Version {
            name: self.names.get(name).clone(),
            details: described.details()?,
            length: packed.length(),
            is_text: *is_text,
            parts: packed.slots().collect(),
            text: text.transpose()?.and_then(|text| Some((text.length(), text.slots().next()?))),
        };
        Ok(Item { entry: *entry, bytes: encode(&version).into() })
    }

    fn volume(&self, nth: usize, items: &[Item]) -> Result<Coded> {
        let (coded, pieces) = Coded::encode(&self.scheme, CommitAttempt::default(), nth as u32, items);
        self.founders.keep_volume(&pieces)?;
        Ok(coded)
    }
}

fn append(archive: &mut Archive, shelf: Shelf, coded: Coded, added: Vec<KeptVersion>) {
    let at = archive.shelf(shelf).len() as u32;
    archive.splice(&Splice { shelf, at, replaces: 0, with: Some(coded), added });
}

/// Cuts `items` into runs, each of which ends once it has `full` bytes.
fn runs<T>(items: &[T], full: usize, bytes_of: impl Fn(&T) -> usize) -> Vec<&[T]> {
    let mut bytes = 0;
    let is_last = |item: &T| {
        bytes += bytes_of(item);
        let is_full = bytes >= full;
        bytes *= usize::from(!is_full);
        is_full
    };
    items.split_inclusive(is_last).collect()
}
