//! A run: rows in the order of their collections and names, cut into segments that are each sealed for one collection.
//!
//! A manifest has a tiny one, with the names that it changes. A checkpoint has a few large ones, end to end.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;

use crate::Refusal;
use crate::catalog::checkpoint::{LEVEL, read_header, take, write_header};
use crate::catalog::table::Table;
use crate::catalog::{Manifest, SnapshotId};
use crate::keyring::{CollectionId, Generation, Keyring, NoKey, Sealer, Unopened};
use crate::offload::map_on_all_cores;
use crate::trust::encoding::Malformed;

const PURPOSE: &str = "listing";
/// A segment ends once its rows take this much memory. Smaller ones compress worse.
pub(super) const SEGMENT_BYTES: usize = 4 << 20;
pub(super) const RUN_HEADER_BYTES: usize = 45;
pub(super) const SEGMENT_HEADER_BYTES: usize = 6;
/// Every length is padded to a multiple of this, or of a 64th of itself.
const LEAST_PADDING: usize = 128;
/// Fewer would hardly get below their padding.
const FEWEST_COMPRESSED_ROWS: usize = 16;

/// Where sealed bytes lie until they are opened: in memory, or in a scratch file.
pub trait Spool: Send + Sync {
    /// How many there are.
    fn length(&self) -> usize;

    /// Some of them.
    fn read(&self, range: Range<usize>) -> Result<Bytes, Malformed>;
}

#[derive(Clone)]
pub(super) struct Run {
    /// The snapshot that it leads to.
    pub id: SnapshotId,
    segments: Vec<Segment>,
    /// Whether it is a manifest's. No server can check that, and no later commit can take it out of the history. So one that
    /// is damaged changes nothing, for everybody alike.
    pub is_logged: bool,
}

#[derive(Clone)]
struct Segment {
    collection: CollectionId,
    listing: Sealed,
    /// If they were fetched, and do not follow the listing.
    slots: Option<Sealed>,
}

#[derive(Clone)]
struct Sealed(Arc<dyn Spool>, Range<usize>);

impl Run {
    /// The runs of a checkpoint's sections, oldest first.
    pub fn parse_all(listing: Arc<dyn Spool>, slots: Option<Arc<dyn Spool>>) -> Result<Vec<Self>, Malformed> {
        let (mut rest, mut runs) = (Sealed::all_of(listing), Vec::new());
        while !rest.1.is_empty() {
            let (id, [length]) = read_header(&mut &rest.take(RUN_HEADER_BYTES)?.read()?[..])?;
            runs.push(Self { id, segments: rest.take(length >> 1)?.segments()?, is_logged: length & 1 == 1 });
        }
        if let Some(slots) = slots {
            let mut slots = Self::parse_all(slots, None)?.into_iter().flat_map(|run| run.segments);
            for segment in runs.iter_mut().flat_map(|run| &mut run.segments) {
                segment.slots = Some(slots.next().ok_or(Malformed)?.listing);
            }
        }
        Ok(runs)
    }

    /// That of a manifest.
    pub fn logged(id: SnapshotId, named: Bytes) -> Self {
        Self { id, segments: Sealed::all_of(Arc::new(named)).segments().unwrap_or_default(), is_logged: true }
    }

    /// As the listing's section has it.
    pub fn to_bytes(&self) -> Result<Vec<u8>, Malformed> {
        let segments = self.segments.iter().map(|segment| Ok(framed(segment.collection, &segment.listing.read()?)));
        Ok(with_header(self.id, self.is_logged, segments.try_collect()?))
    }

    pub fn bytes(&self) -> usize {
        RUN_HEADER_BYTES + self.segments.iter().map(|segment| segment.listing.1.len()).sum::<usize>()
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub fn sealed_bytes(&self) -> impl Iterator<Item = (CollectionId, usize)> {
        self.segments.iter().map(|segment| (segment.collection, segment.listing.1.len()))
    }

    /// Each as often as it has a segment.
    pub fn collections(&self) -> impl Iterator<Item = CollectionId> {
        self.segments.iter().map(|segment| segment.collection)
    }

    /// Opens one collection's segments, a few at a time.
    pub fn tables(&self, keyring: &Keyring, collection: CollectionId) -> impl Iterator<Item = Result<Table, Unopened>> {
        let own = &self.segments[self.segments.partition_point(|segment| segment.collection < collection)..];
        let own = own.iter().take_while(move |segment| segment.collection == collection);
        map_on_all_cores(own, |segment| segment.open(keyring))
            .filter(|table| !(self.is_logged && matches!(table, Err(Unopened::Damaged))))
    }
}

impl Manifest {
    /// The generation that sealed its names, if it has any.
    pub fn generation(&self) -> Option<Generation> {
        Generation::of(&Run::logged(self.id(), self.named.clone()).segments.first()?.listing.read().ok()?)
    }
}

/// One collection's part of a manifest's run. Every server is sent all of it, so an import's is compressed. Two librarians
/// come to the same bytes by that, as they do for the documents.
pub(super) fn seal_logged(keyring: &Keyring, number: u64, table: &Table) -> Result<Vec<u8>, NoKey> {
    Ok(seal(
        &keyring.sealer(table.collection)?,
        number,
        table.collection,
        &table.to_sections().concat(),
        table.len() >= FEWEST_COMPRESSED_ROWS,
    ))
}

/// A run for a checkpoint's listing and slots, and how many rows it has.
pub(super) fn seal_run(
    keyring: &Keyring,
    generation: Generation,
    id: SnapshotId,
    tables: impl Iterator<Item = Result<Table, Unopened>>,
) -> Result<([Bytes; 2], u64), Unopened> {
    let seal_both = |table: Result<Table, Unopened>| {
        let table = table?;
        let sealer = keyring.sealer_at(table.collection, generation)?;
        let seal = |plain: Vec<u8>| seal(&sealer, id.number, table.collection, &plain, true);
        let [listing, slots] = table.to_sections().map(seal);
        Ok::<_, Unopened>((listing, slots, table.len() as u64))
    };
    let (listing, slots, rows): (Vec<_>, Vec<_>, Vec<_>) = map_on_all_cores(tables, seal_both).try_collect()?;
    Ok(([listing, slots].map(|segments| with_header(id, false, segments).into()), rows.iter().sum()))
}

fn seal(sealer: &Sealer, number: u64, collection: CollectionId, plain: &[u8], compresses: bool) -> Vec<u8> {
    let compressed = compresses.then(|| zstd::bulk::compress(plain, LEVEL).expect("compressing in memory succeeds"));
    let body = compressed.as_deref().unwrap_or(plain);
    let mut padded = [&((body.len() as u32) << 1 | u32::from(compresses)).to_le_bytes(), body].concat();
    padded.resize(padded.len().next_multiple_of(LEAST_PADDING.max((1 << padded.len().ilog2()) / 64)), 0);
    framed(collection, &sealer.seal_salted(PURPOSE, &[], &number.to_le_bytes(), &padded))
}

fn framed(collection: CollectionId, sealed: &[u8]) -> Vec<u8> {
    [&collection.0.to_le_bytes()[..], &(sealed.len() as u32).to_le_bytes(), sealed].concat()
}

fn with_header(id: SnapshotId, is_logged: bool, segments: Vec<Vec<u8>>) -> Vec<u8> {
    let length: usize = segments.iter().map(Vec::len).sum();
    let mut run = write_header(id, &[length << 1 | usize::from(is_logged)]);
    run.reserve_exact(length);
    segments.into_iter().for_each(|segment| run.extend_from_slice(&segment));
    run
}

impl Segment {
    fn open(&self, keyring: &Keyring) -> Result<Table, Unopened> {
        let slots = self.slots.as_ref().map(Sealed::read).transpose()?;
        open_segment(keyring, self.collection, &self.listing.read()?, slots.as_deref())
    }
}

/// Its collection, and the length of the sealed bytes that follow.
pub(super) fn read_segment_header(mut bytes: &[u8]) -> Result<(CollectionId, usize), Malformed> {
    let collection = CollectionId(u16::from_le_bytes(take(&mut bytes, 1)?[0]));
    Ok((collection, u32::from_le_bytes(take(&mut bytes, 1)?[0]) as usize))
}

pub(super) fn open_segment(
    keyring: &Keyring,
    collection: CollectionId,
    listing: &[u8],
    slots: Option<&[u8]>,
) -> Result<Table, Unopened> {
    let open = |sealed| -> Result<_, Unopened> { Ok(unpadded(&keyring.open(collection, PURPOSE, &[], sealed)?)?) };
    Ok(Table::parse(collection, &open(listing)?, slots.map(open).transpose()?.as_deref())?)
}

fn unpadded(mut padded: &[u8]) -> Result<Vec<u8>, Malformed> {
    let length = u32::from_le_bytes(take(&mut padded, 1)?[0]) as usize;
    let body = padded.get(..length >> 1).ok_or(Malformed)?;
    if length & 1 == 1 { zstd::bulk::decompress(body, 2 * SEGMENT_BYTES).or(Err(Malformed)) } else { Ok(body.into()) }
}

impl Sealed {
    fn all_of(spool: Arc<dyn Spool>) -> Self {
        let length = spool.length();
        Self(spool, 0..length)
    }

    /// Takes so many bytes off its front.
    fn take(&mut self, length: usize) -> Result<Self, Malformed> {
        let start = self.1.start;
        self.1.start += Some(length).filter(|&length| length <= self.1.len()).ok_or(Malformed)?;
        Ok(Self(self.0.clone(), start..self.1.start))
    }

    fn read(&self) -> Result<Bytes, Malformed> {
        self.0.read(self.1.clone())
    }

    fn segments(mut self) -> Result<Vec<Segment>, Malformed> {
        let mut segments = Vec::new();
        while !self.1.is_empty() {
            let (collection, length) = read_segment_header(&self.take(SEGMENT_HEADER_BYTES)?.read()?)?;
            segments.push(Segment { collection, listing: self.take(length)?, slots: None });
        }
        segments.is_sorted_by_key(|segment| segment.collection).then_some(segments).ok_or(Malformed)
    }
}

impl Spool for Bytes {
    fn length(&self) -> usize {
        self.len()
    }

    fn read(&self, range: Range<usize>) -> Result<Bytes, Malformed> {
        Ok(self.slice(range))
    }
}

impl From<Malformed> for Unopened {
    fn from(_: Malformed) -> Self {
        Self::Damaged
    }
}

impl From<Unopened> for Refusal {
    fn from(why: Unopened) -> Self {
        Self::Unavailable(format!("the list of names cannot be opened: {why}"))
    }
}
