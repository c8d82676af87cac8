//! The log and the earlier versions, which lie in volumes. The fields are in the order of their encoding.

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Deserialize;

use crate::documents::unpack;
use crate::{Details, Digest, Document, Key, Library, decode, sha256};

/// In place of an entry's number, marks an item of the log that follows lost pages.
const AFTER_A_LOSS: u64 = u64::MAX;

/// One item of the log.
#[allow(missing_docs)]
pub enum LogItem {
    /// One commit's entries, of which the first has the number `first`.
    Page { first: u64, snapshot: u64, unix_seconds: u64, entries: Vec<LogEntry> },
    /// Some earlier pages were given up. The log had so many `entries` and this `hash` then.
    Loss { entries: u64, hash: Digest, snapshot: u64 },
}

/// One write.
#[derive(Deserialize)]
#[allow(missing_docs)]
pub struct LogEntry {
    pub key: Key,
    pub holder: String,
    pub name: String,
    pub action: Action,
    pub existed: bool,
}

/// What a write did.
#[derive(Deserialize)]
#[allow(missing_docs)]
pub enum Action {
    Put(u32),
    Delete,
    Describe,
    Restore(Option<u64>),
    Purge,
}

/// A document as it was when it was replaced or deleted.
pub struct Version {
    /// The entry of the log that did that.
    pub entry: u64,
    /// The library's age from which its time is counted.
    pub since_ms: u64,
    /// What it was.
    pub document: Document,
    /// The text of a long PDF.
    pub text: Option<Vec<u8>>,
    /// Whether it is purged as a PDF's text. The text of a PDF that was given up is, though it is restored as a document.
    pub was_text: bool,
}

#[derive(Deserialize)]
pub(crate) struct Archive {
    pub age_ms: u64,
    /// How many entries, and the hash of them all.
    log: (u64, Digest),
    /// The log's volumes, and those of the versions.
    shelves: [Vec<Volume>; 2],
}

#[derive(Deserialize)]
struct Volume {
    coded: Coded,
    _first_ms: u64,
    last_ms: u64,
    versions: Vec<Kept>,
    _holds_purged: bool,
}

/// A volume's length, and its root in each slice.
type Coded = (u32, Vec<Digest>);
/// A version's entry, and the first half of the hash of the name that it is purged with.
type Kept = (u64, [u8; 16]);

#[derive(Deserialize)]
pub(crate) struct ArchiveChanges {
    age_ms: u64,
    page: Option<(u32, Digest)>,
    purged: Vec<[u8; 16]>,
    splices: Vec<Splice>,
}

#[derive(Deserialize)]
struct Splice {
    is_of_versions: bool,
    at: usize,
    replaces: usize,
    with: Option<Coded>,
    added: Vec<Kept>,
}

#[derive(Deserialize)]
struct Stored<'a> {
    name: String,
    details: &'a str,
    _length: u32,
    is_text: bool,
    #[serde(borrow)]
    parts: Vec<&'a [u8]>,
    text: Option<(u32, &'a [u8])>,
}

impl Archive {
    pub fn apply(&mut self, ArchiveChanges { age_ms, page, purged, splices }: ArchiveChanges) {
        self.age_ms = age_ms;
        self.log = page.map_or(self.log, |(entries, page)| after(self.log, entries.into(), &page));
        for tag in purged {
            self.shelves[1].iter_mut().for_each(|volume| volume.versions.retain(|kept| kept.1 != tag));
        }
        for Splice { is_of_versions, at, replaces, with, added } in splices {
            let shelf = &mut self.shelves[usize::from(is_of_versions)];
            let start = shelf.len().min(at);
            let old: Vec<_> = shelf.drain(start..shelf.len().min(start + replaces)).collect();
            let Some(coded) = with else { continue };
            let last_ms = old.last().filter(|_| added.is_empty()).map_or(age_ms, |last| last.last_ms);
            let versions = old.into_iter().flat_map(|volume| volume.versions).chain(added).collect();
            shelf.insert(start, Volume { coded, _first_ms: 0, last_ms, versions, _holds_purged: false });
        }
    }
}

impl Library {
    /// The whole log, checked against the hash that the manifests lead to.
    pub fn log(&self) -> Result<Vec<LogItem>> {
        let (mut log, mut end) = (Vec::new(), <(u64, Digest)>::default());
        for volume in &self.catalog.archive.shelves[0] {
            for (first, bytes) in decode::<Vec<(u64, &[u8])>>(&self.volume(volume, "the log")?)? {
                if first == AFTER_A_LOSS {
                    let (entries, hash, snapshot) = decode(bytes)?;
                    end = (entries, hash);
                    log.push(LogItem::Loss { entries, hash, snapshot });
                } else {
                    let (snapshot, unix_seconds, entries): (_, _, Vec<_>) = decode(bytes)?;
                    end = after(end, entries.len() as u64, &sha256(&[bytes]));
                    log.push(LogItem::Page { first, snapshot, unix_seconds, entries });
                }
            }
        }
        ensure!(end == self.catalog.archive.log, "the log does not have the hash that the manifests lead to");
        Ok(log)
    }

    /// Hands `take` every version that can be restored, on many threads and in no order. Purged ones are left out.
    pub fn versions(&self, take: impl Fn(Version) -> Result<()> + Sync) -> Result<()> {
        let volumes = self.catalog.archive.shelves[1].par_iter().filter(|volume| !volume.versions.is_empty());
        volumes.try_for_each(|volume| {
            let bytes = self.volume(volume, "the earlier versions")?;
            let items: Vec<(u64, &[u8])> = decode(&bytes)?;
            for &(entry, tag) in &volume.versions {
                let item = items.iter().find(|item| item.0 == entry);
                let item = item.with_context(|| format!("the version of entry {entry} is not in its volume"))?;
                let Stored { name, details, is_text, parts, text, .. } = decode(item.1)?;
                let text = text.map(|(_, slot)| unpack(&self.disks.scheme, &name, &[slot])).transpose()?;
                let (bytes, was_text) =
                    (unpack(&self.disks.scheme, &name, &parts)?, !sha256(&[name.as_bytes()]).starts_with(&tag));
                let document = Document { name, bytes, details: Details::of(details), is_text };
                take(Version { entry, since_ms: volume.last_ms, document, text, was_text })?;
            }
            Ok(())
        })
    }

    fn volume(&self, Volume { coded: (length, roots), .. }: &Volume, of: &str) -> Result<Vec<u8>> {
        let advice = "Add more servers' folders. If none has it, run `give-up` with the earlier version";
        let seats = self.disks.seats("volume", roots).with_context(|| format!("cannot read part of {of}. {advice}"));
        let mut bytes = seats?.concat();
        bytes.truncate(*length as usize);
        Ok(bytes)
    }
}

/// Where a log ends with one more page.
fn after((count, hash): (u64, Digest), entries: u64, page: &Digest) -> (u64, Digest) {
    (count.saturating_add(entries), sha256(&[&hash, page]))
}
