//! Coding an export into a new library's first snapshot.
//!
//! It is done with no server running, so a library never answers from half an import, and no request exists by which
//! somebody could write a past into the log. Only the tenant's signature on the genesis can.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use bytes::Bytes;
use indicatif::ProgressBar;
use lanternfold_node::bad_input;
use lanternfold_node::genesis::{Founders, code_row, code_stripe};
use lanternfold_protocol::catalog::{
    self, Archive, Bulk, Catalog, Coded, CommitAttempt, Details, Entry, Filling, Item, KeptVersion, Limits, Lodger,
    LogEnd, LogEntry, LogPage, Loss, MAX_STRIPES, Name, NameTag, Packed, Person, RecordSealer, Sealed, Seated, Shelf,
    Splice, WideRow,
};
use lanternfold_protocol::keyring::{CollectionId, Keyring, Sealer};
use lanternfold_protocol::trust::{Digest, Roster};
use lanternfold_scheme::{Scheme, Slot};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::names::Names;
use crate::{Document, Export, LogItem, Saved, Version, Write};

/// So much is read and packed at a time, which bounds the memory that a library of any size takes.
const BATCH_BYTES: usize = 128 << 20;

/// A document, or the stub of a long one.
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
    keyring: &'a Keyring,
    staff: Sealer,
    founders: &'a Founders,
    progress: &'a ProgressBar,
}

impl Export {
    /// Codes all of it for the library that has this roster, and gives the `founders` their pieces. Returns the catalog for
    /// the genesis, and says on standard error which names had to give way to others.
    pub fn found(
        &self,
        roster: &Roster,
        keyring: &Keyring,
        founders: &Founders,
        progress: &ProgressBar,
    ) -> Result<Catalog> {
        let (scheme, limits, staff) = (roster.scheme, Limits::of(roster), keyring.sealer(CollectionId::STAFF)?);
        let founding =
            Founding { export: self, names: Names::of(self)?, scheme, limits, keyring, staff, founders, progress };
        progress.set_length((self.documents.len() + self.versions.len()) as u64);
        progress.set_position(0);
        let (catalog, mut rows) = founding.documents()?;
        let catalog = catalog.with_archive(founding.archive(&mut rows)?).with_wide_rows(rows);
        for (old, new) in &founding.names.renamed {
            progress.suspend(|| eprintln!("Another name is now spelled as {old} is, so that is now {}", new.as_str()));
        }
        Ok(catalog)
    }
}

impl Founding<'_> {
    fn documents(&self) -> Result<(Catalog, Vec<WideRow>)> {
        let (mut documents, mut stripes) = (BTreeMap::new(), Vec::new());
        let (mut waiting, mut long, mut wide) = (Vec::new(), Vec::new(), Vec::new());
        // Each is a file to open, so even an empty one is some work.
        let batches = runs(&self.export.documents, BATCH_BYTES, |it| it.saved.bytes.max(BATCH_BYTES >> 16));
        for (at, batch) in batches.iter().enumerate() {
            let packed: Vec<_> = batch.par_iter().map(|document| self.occupant(document)).collect::<Result<_>>()?;
            for (occupant, stored) in packed {
                waiting.push(occupant);
                long.extend(stored);
            }
            wide.extend(self.wide_rows(&mut long, at + 1 == batches.len())?);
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
        Ok((Catalog::founding(self.keyring.clone().into(), documents, stripes), wide))
    }

    /// Codes long documents. Those that may yet find others to share a row with are left `waiting`.
    fn wide_rows(&self, waiting: &mut Vec<(Lodger, Bytes)>, is_last: bool) -> Result<Vec<WideRow>> {
        let is_ready =
            |row: &Vec<(Lodger, _)>| is_last || row.len() == self.scheme.seats || row[0].0.stub.size_group().is_none();
        let rows = WideRow::arrange(&self.scheme, std::mem::take(waiting));
        let (ready, rest): (Vec<_>, Vec<_>) = rows.into_iter().partition(is_ready);
        *waiting = rest.concat();
        ready.par_iter().map(|row| code_row(&self.scheme, row, &|pieces| self.founders.keep(pieces))).collect()
    }

    /// With its stored bytes, if it is long.
    fn occupant(&self, document: &Document) -> Result<(Occupant, Option<(Lodger, Bytes)>)> {
        let (name, is_text) = (self.names.get(&document.name), document.is_text());
        let (sealed, details) = (self.seal(name, &document.saved, is_text, 0)?, document.described.details()?);
        let (slots, Sealed { seat: bytes, length, long }) = (sealed.slots(), sealed);
        let entry = Entry { slot: Slot(0), stored: bytes.len() as u32, length, slots, is_text };
        Ok((
            Occupant { seated: Seated { name: self.keyring.tag(name), bytes }, name: name.clone(), entry, details },
            long,
        ))
    }

    fn seal(&self, name: &Name, saved: &Saved, is_text: bool, entry: u64) -> Result<Sealed> {
        let (sealer, name) = (RecordSealer::new(self.keyring, name)?, name.as_str());
        let advice = "the new library must have slots as large as the old one's";
        let packed = Packed::new(self.limits, saved.read(&self.export.dir)?.into());
        let packed = packed.map_err(|unfit| bad_input!("{name}: {unfit}; {advice}"))?;
        ensure!(!is_text || !packed.is_long(), bad_input!("{name}: a PDF's text must fit one slot; {advice}"));
        Ok(sealer.seal(self.limits, &entry.to_le_bytes(), packed))
    }

    /// Adds to the `rows` those of the versions that are long.
    fn archive(&self, rows: &mut Vec<WideRow>) -> Result<Archive> {
        let (mut archive, full) = (Archive::default(), Archive::full_volume_bytes(&self.scheme));
        let mut items: Vec<_> = self.export.log.iter().map(|item| self.log_item(item, &mut archive.log)).collect();
        if !items.is_empty() {
            items.push(Item { entry: Item::AFTER_A_MOVE, bytes: Bytes::new() });
        }
        let pages = runs(&items, full, |item| item.bytes.len());
        let mark = |&trace| KeptVersion { entry: 0, tag: self.keyring.mark_of(trace) };
        let mut marks = Vec::from_iter(self.export.cover.purged.iter().map(mark));
        for (nth, run) in pages.iter().enumerate() {
            append(&mut archive, Shelf::Log, self.volume(nth, run)?, std::mem::take(&mut marks));
        }

        // The versions in a volume expire together.
        let of_one_age = self.export.versions.chunk_by(|one, next| one.since_ms == next.since_ms);
        let versions: Vec<_> = of_one_age.flat_map(|run| runs(run, full, |it| it.saved.bytes + 1024)).collect();
        ensure!(self.export.versions.is_sorted_by(|one, next| one.entry < next.entry), "the versions are out of order");
        // A name may have had the same bytes several times, and then has one row for them.
        let housed = Mutex::new(BTreeSet::from_iter(rows.iter().flat_map(|row| row.lodgers.iter().copied())));
        let (kept, last_entries) = (Mutex::new(BTreeMap::new()), Mutex::new(BTreeMap::<_, u64>::new()));
        let keep = |entry: u64, lodger: Lodger, stored: Bytes| {
            last_entries.lock().entry(lodger).and_modify(|last| *last = entry.max(*last)).or_insert(entry);
            if housed.lock().insert(lodger) {
                let row = code_row(&self.scheme, &[(lodger, stored)], &|pieces| self.founders.keep(pieces))?;
                kept.lock().insert(lodger, row);
            }
            Ok(())
        };
        let code = |(nth, run): (usize, &&[Version])| {
            let items: Vec<_> = run.iter().map(|version| self.version(version, keep)).collect::<Result<_>>()?;
            self.progress.inc(run.len() as u64);
            self.volume(pages.len() + nth, &items)
        };
        let volumes: Vec<_> = versions.par_iter().enumerate().map(code).collect::<Result<_>>()?;
        for (coded, run) in volumes.into_iter().zip(versions) {
            let kept = |Version { entry, name, was_text, .. }: &Version| KeptVersion {
                entry: *entry,
                tag: NameTag::of(self.keyring, self.names.get(name), *was_text),
            };
            archive.age_ms = run[0].since_ms;
            append(&mut archive, Shelf::Versions, coded, run.iter().map(kept).collect());
        }
        let last_entries = last_entries.into_inner();
        rows.extend(kept.into_inner().into_iter().map(|(it, row)| WideRow { kept_by: Some(last_entries[&it]), ..row }));
        archive.age_ms = self.export.cover.age_ms;
        Ok(archive)
    }

    /// A page opens to the very bytes that it was, so the log ends at the hash that its admins have noted.
    fn log_item(&self, item: &LogItem, end: &mut LogEnd) -> Item {
        match *item {
            LogItem::Page { first, snapshot, unix_seconds, ref writes } => {
                let entry = |Write { writer, key, name, deed, existed }: &Write| LogEntry {
                    by: Person { key: *key, holder: writer.clone() },
                    name: self.names.get(name).clone(),
                    action: (*deed).into(),
                    existed: *existed,
                };
                let page = LogPage { snapshot, unix_seconds, entries: writes.iter().map(entry).collect() };
                let item = Item::seal(&self.staff, first, &page);
                *end = end.after(writes.len() as u32, Digest::of(&item.bytes));
                item
            }
            LogItem::Loss { entries, hash, snapshot } => {
                *end = LogEnd { entries, hash };
                Item::seal(&self.staff, Item::AFTER_A_LOSS, &Loss { end: *end, snapshot })
            }
        }
    }

    fn version(
        &self,
        Version { entry, name, saved, described, text, is_text, .. }: &Version,
        keep_long: impl Fn(u64, Lodger, Bytes) -> Result<()>,
    ) -> Result<Item> {
        let name = self.names.get(name);
        let Sealed { seat, length, long } = self.seal(name, saved, *is_text, *entry)?;
        let text = name.of_text().zip(text.as_ref()).map(|(name, text)| self.seal(&name, text, true, *entry));
        if let Some((lodger, stored)) = long {
            keep_long(*entry, lodger, stored)?;
        }
        let version = catalog::Version {
            name: name.clone(),
            details: described.details()?,
            length,
            is_text: *is_text,
            seat,
            text: text.transpose()?.map(|text| (text.length, text.seat)),
        };
        Ok(Item::seal(&self.staff, *entry, &version))
    }

    fn volume(&self, nth: usize, items: &[Item]) -> Result<Coded> {
        let (coded, pieces) = Coded::encode(&self.scheme, CommitAttempt::default(), nth as u32, items);
        self.founders.keep(&pieces)?;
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
