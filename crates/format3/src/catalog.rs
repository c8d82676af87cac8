//! A snapshot's catalog, from its checkpoint and the manifests since. The fields are in the order of their encoding.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::archive::{Archive, ArchiveChanges};
use crate::disks::Disks;
use crate::{Digest, SnapshotId, decode};

/// The listing's format, its snapshot, and then the count of rows and the length of each of its columns.
const LISTING_HEADER_BYTES: usize = 1 + 8 + 32;
/// Names, titles, dates, docket numbers, courts, citations.
const COLUMNS: usize = 6;
const END_OF_CELL: u8 = 0xff;
/// In details, each of these stands for the word of the name that comes after skipping so many.
const POINTERS: std::ops::Range<u8> = 0x10..0x20;

#[derive(Deserialize)]
pub struct Catalog {
    pub id: SnapshotId,
    pub stripes: Vec<Option<Stripe>>,
    _receipts: (Vec<([u8; 16], u64, bool)>, u64),
    _text_index: TextIndex,
    pub archive: Archive,
    /// With each one's line of details. It has the further parts of long documents, and the blocks of the text's index.
    #[serde(skip)]
    pub names: BTreeMap<String, (Entry, String)>,
}

#[derive(Deserialize)]
pub struct Stripe {
    _width: u32,
    pub digest: Digest,
    pub roots: Vec<Digest>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Entry {
    pub slot: u32,
    _length: u32,
    pub is_text: bool,
}

type TextIndex = (u64, Vec<u8>, Vec<(u64, u32, u32)>);

/// The terms follow, and are passed over.
#[derive(Deserialize)]
struct Manifest {
    _format: u8,
    _number: u64,
    parent: Digest,
    _attempt_and_roster: (u64, u64, u64),
    /// Its number, and the hash of its contents.
    checkpoint: (u64, Digest),
    _earlier_checkpoints: [u64; 3],
    stripe_count: u32,
    _block_stripe_count: u32,
    names: Vec<(String, Option<Entry>)>,
    details: Vec<String>,
    _vacated: Vec<u32>,
    stripes: Vec<(u32, Option<Stripe>)>,
    _writes: Vec<([u8; 16], bool)>,
    _text_index: Option<TextIndex>,
    archive: ArchiveChanges,
}

impl Catalog {
    pub fn at(disks: &Disks, last: SnapshotId) -> Result<Self> {
        let (checkpoint, contents) = manifest(disks, last)?.checkpoint;
        let (mut manifests, mut id) = (Vec::new(), last);
        while id.number > checkpoint {
            let manifest = manifest(disks, id)?;
            id = SnapshotId { number: id.number - 1, manifest: manifest.parent };
            manifests.push(manifest);
        }

        let [_index, listing, summary, slots]: [Vec<Digest>; 4] = decode(&disks.blob(checkpoint, &contents)?)?;
        let section = |blobs: Vec<Digest>| -> Result<Vec<u8>> {
            Ok(blobs.iter().map(|blob| disks.blob(checkpoint, blob)).collect::<Result<Vec<_>>>()?.concat())
        };
        let mut catalog: Self = decode(&section(summary)?)?;
        ensure!(catalog.id == id, "checkpoint {checkpoint} is of another history");
        catalog.names = rows(&section(listing)?, &section(slots)?).context("the listing is not in format 3")?;
        manifests.into_iter().rev().for_each(|manifest| catalog.apply(manifest));
        Ok(Self { id: last, ..catalog })
    }

    fn apply(&mut self, manifest: Manifest) {
        self.archive.apply(manifest.archive);
        self.stripes.resize_with(manifest.stripe_count as usize, || None);
        for (number, version) in manifest.stripes {
            if let Some(stripe) = self.stripes.get_mut(number as usize) {
                *stripe = version;
            }
        }
        let mut details = manifest.details.into_iter();
        for (name, entry) in manifest.names {
            let details = details.next().unwrap_or_default();
            match entry {
                Some(entry) => self.names.insert(name, (entry, details)),
                None => self.names.remove(&name),
            };
        }
    }
}

/// The snapshot before this one, if its manifest is still kept.
pub fn parent(disks: &Disks, id: SnapshotId) -> Option<SnapshotId> {
    Some(SnapshotId { number: id.number - 1, manifest: manifest(disks, id).ok()?.parent })
}

fn manifest(disks: &Disks, id: SnapshotId) -> Result<Manifest> {
    decode(&disks.manifest(id.number, &id.manifest)?)
}

fn rows(listing: &[u8], slots: &[u8]) -> Option<BTreeMap<String, (Entry, String)>> {
    let mut rest = listing.get(LISTING_HEADER_BYTES..)?;
    let sizes = rest.split_off(..4 * (1 + COLUMNS))?.as_chunks().0.iter();
    let mut sizes = sizes.map(|&size| u32::from_le_bytes(size) as usize);
    let count = sizes.next()?;
    let (lengths, slots) = (rest.split_off(..4 * count)?, slots.get(..4 * count)?);
    let mut columns = sizes.map(|size| rest.split_off(..size)).collect::<Option<Vec<_>>>()?;

    let (mut rows, mut name) = (BTreeMap::new(), Vec::new());
    for at in 0..count {
        // A name leaves out the start that it shares with the one before.
        name.truncate(usize::from(*columns[0].split_off_first()?));
        name.extend_from_slice(cell(&mut columns[0])?);
        let words = name.split(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric());
        let (mut words, mut details) = (words.filter(|word| !word.is_empty()).cycle(), Vec::new());
        for column in &mut columns[1..] {
            for byte in cell(column)? {
                match POINTERS.contains(byte) {
                    true => details.extend_from_slice(words.nth(usize::from(byte - POINTERS.start))?),
                    false => details.push(*byte),
                }
            }
            details.push(b'\t');
        }
        // Numbers lie as all their lowest bytes, then all their second bytes, and so on.
        let number = |planes: &[u8]| u32::from_le_bytes(std::array::from_fn(|plane| planes[plane * count + at]));
        let entry = Entry { slot: number(slots), _length: 0, is_text: number(lengths) >> 31 == 1 };
        rows.insert(String::from_utf8(name.clone()).ok()?, (entry, String::from_utf8(details).ok()?));
    }
    Some(rows)
}

fn cell<'a>(column: &mut &'a [u8]) -> Option<&'a [u8]> {
    let end = column.iter().position(|&byte| byte == END_OF_CELL)?;
    column.split_off(..=end).map(|cell| &cell[..end])
}
