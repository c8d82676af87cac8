//! A whole snapshot, for those who have no earlier one. It comes in sections, so that each fetches only what it needs.
//!
//! A section is cut into [`Blob`]s, and one more blob, the [`Contents`], lists them. docs/catalog-formats.md has the bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalog::{Fork, Index, Manifest, NewRun, Runs, SnapshotId};
use crate::trust::Digest;
use crate::trust::encoding::{FORMAT, Malformed, decode, encode};

/// journal/decisions/catalog.md compares the levels.
pub(super) const LEVEL: i32 = 6;

/// A checkpoint's snapshot number, and the hash of its [`Contents`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointId {
    /// The number of the snapshot that it holds.
    pub number: u64,
    /// The hash of its [`Contents`].
    pub contents: Digest,
}

/// The parts of a checkpoint that can be fetched apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Section {
    /// The [`Index`](crate::catalog::Index), for retrieving.
    Index,
    /// The [`SealedListing`](crate::catalog::SealedListing), for searching.
    Listing,
    /// The [`Summary`](crate::catalog::Summary), for nodes.
    Summary,
    /// The slot of each name in the listing, sealed likewise, for librarians and exports.
    Slots,
    /// The [`Directory`](crate::catalog::Directory), for nodes.
    Directory,
}

/// What someone keeps of a library. It begins from sections of a checkpoint, and then follows the manifests.
pub trait Part: Clone + Send + Sync + 'static {
    /// The sections that it is read from.
    const SECTIONS: &[Section];

    /// From the bytes of its [`Self::SECTIONS`], in that order.
    fn parse(sections: &[Bytes]) -> Result<Self, Malformed>;

    /// Where a newcomer to `newest` starts, and the oldest snapshot from which manifests are the better way.
    fn start(newest: &Manifest) -> (CheckpointId, u64) {
        (newest.checkpoint, newest.log_start())
    }

    /// The snapshot that it describes.
    fn id(&self) -> SnapshotId;

    /// Moves on to the next snapshot.
    fn apply(&mut self, manifest: &Manifest) -> Result<(), Fork>;
}

/// A part that readers keep on their devices, as its one section.
pub trait ReadersPart: Part {
    /// What its files are called.
    const NAME: &str;

    /// Whether the fronts of a large library's manifests are all that it needs.
    const TAKES_FRONTS: bool = false;

    /// Whether it goes on holding the names and details that later manifests take away.
    const KEEPS_TITLES: bool = false;

    /// Whether it can tell that its library is large.
    fn is_of_a_large_library(&self) -> bool {
        false
    }

    /// What [`Part::parse`] reads.
    fn to_bytes(&self) -> Vec<u8>;

    /// The same with whatever else it has learned from manifests. A device stores that in their place.
    fn to_stored(&self) -> Vec<u8> {
        self.to_bytes()
    }

    /// Whether so much has piled up in it that a checkpoint should take its place.
    fn is_overgrown(&self) -> bool {
        false
    }
}

/// A checkpoint that is being made. The sealed sections are empty unless their bytes are at hand.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub(crate) number: u64,
    sections: [Bytes; Section::ALL.len()],
    runs: Runs,
}

/// The hashes of each section's blobs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    public: [Vec<Digest>; Section::PUBLIC.len()],
    /// Those of the sealed sections.
    pub runs: Runs,
}

/// A compressed part of a checkpoint, named by the hash of its plain bytes: any node can serve it to anyone.
#[derive(Clone, Debug)]
pub struct Blob {
    /// The hash that it is asked for by.
    pub digest: Digest,
    /// Its bytes as they are stored and sent.
    pub compressed: Bytes,
}

impl Section {
    /// Those that are not sealed, in the order of a checkpoint's contents.
    const PUBLIC: [Self; 3] = [Self::Index, Self::Summary, Self::Directory];
    /// Every section.
    pub const ALL: [Self; 5] = [Self::Index, Self::Listing, Self::Summary, Self::Slots, Self::Directory];
}

impl Checkpoint {
    pub(super) fn new(number: u64, runs: Runs, public: [(Section, Vec<u8>); Section::PUBLIC.len()]) -> Self {
        let mut checkpoint = Self { number, sections: Default::default(), runs };
        public.into_iter().for_each(|(section, bytes)| checkpoint.sections[section as usize] = bytes.into());
        checkpoint
    }

    /// An [outset](crate::catalog::Brief::outset).
    pub fn of_index(index: &Index) -> Self {
        let section = |section| (section, if section == Section::Index { index.to_bytes() } else { Vec::new() });
        Self::new(index.id().number, Runs::default(), Section::PUBLIC.map(section))
    }

    pub(super) fn with(mut self, only_run: NewRun) -> Self {
        [self.sections[Section::Listing as usize], self.sections[Section::Slots as usize]] = only_run.sections;
        self
    }

    /// The bytes of one section.
    pub fn section(&self, section: Section) -> &Bytes {
        &self.sections[section as usize]
    }

    /// Reads the part of the catalog that `P` is.
    pub fn open<P: Part>(&self) -> Result<P, Malformed> {
        P::parse(&P::SECTIONS.iter().map(|&section| self.section(section).clone()).collect::<Vec<_>>())
    }

    /// The name that the checkpoint's blobs will have, which is much less work than compressing them.
    pub fn id(&self) -> CheckpointId {
        CheckpointId { number: self.number, contents: Digest::of(&self.contents()) }
    }

    /// The checkpoint as it is stored and sent, with its contents last.
    pub fn to_blobs(&self) -> (CheckpointId, Vec<Blob>) {
        let contents = Blob::new(&self.contents());
        let id = CheckpointId { number: self.number, contents: contents.digest };
        let parts = self.sections.iter().flat_map(|section| section.chunks(Blob::MAX_BYTES));
        (id, parts.map(Blob::new).chain([contents]).collect())
    }

    fn contents(&self) -> Vec<u8> {
        let public = Section::PUBLIC.map(|section| digests(self.section(section)));
        encode(&Contents { public, runs: self.runs.clone() })
    }
}

impl Contents {
    /// From the plain bytes of the blob that a [`CheckpointId`] names.
    pub fn parse(plain: &[u8]) -> Result<Self, Malformed> {
        decode(plain)
    }

    /// The hashes of one section's blobs, in order.
    pub fn blobs(&self, section: Section) -> &[Digest] {
        match Section::PUBLIC.iter().position(|&public| public == section) {
            Some(at) => &self.public[at],
            None if section == Section::Listing => &self.runs.listing,
            None => &self.runs.slots,
        }
    }
}

impl Blob {
    /// The most that one blob holds before it is compressed.
    pub const MAX_BYTES: usize = 1 << 20;

    pub(super) fn new(plain: &[u8]) -> Self {
        let compressed = zstd::bulk::compress(plain, LEVEL).expect("compressing in memory succeeds");
        Self { digest: Digest::of(plain), compressed: Bytes::copy_from_slice(&compressed) }
    }

    /// The plain bytes, if they are what the digest names.
    pub fn open(&self) -> Result<Vec<u8>, Malformed> {
        // The format allows padding, which a server could add for relays and peers to store and pass on.
        if self.compressed.len() > zstd::zstd_safe::compress_bound(Self::MAX_BYTES) {
            return Err(Malformed);
        }
        // This library also reads the frames of its own drafts, and a page's does not. A relay must keep none of those.
        let is_one_frame = self.compressed.starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes())
            && zstd::zstd_safe::find_frame_compressed_size(&self.compressed) == Ok(self.compressed.len());
        if !is_one_frame {
            return Err(Malformed);
        }
        let plain = zstd::bulk::decompress(&self.compressed, Self::MAX_BYTES).map_err(|_| Malformed)?;
        if Digest::of(&plain) == self.digest { Ok(plain) } else { Err(Malformed) }
    }
}

/// Of the blobs that these bytes are cut into.
pub(super) fn digests(section: &[u8]) -> Vec<Digest> {
    section.chunks(Blob::MAX_BYTES).map(Digest::of).collect()
}

/// How the index and each run begin: the format, the snapshot, and some counts.
pub(crate) fn write_header(id: SnapshotId, counts: &[usize]) -> Vec<u8> {
    let counts = counts.iter().flat_map(|&count| (count as u32).to_le_bytes());
    [FORMAT].into_iter().chain(id.number.to_le_bytes()).chain(id.manifest.0).chain(counts).collect()
}

/// Takes a header off the front of `bytes`.
pub(crate) fn read_header<const N: usize>(bytes: &mut &[u8]) -> Result<(SnapshotId, [usize; N]), Malformed> {
    if take(bytes, 1)? != [[FORMAT]] {
        return Err(Malformed);
    }
    let id = SnapshotId { number: u64::from_le_bytes(take(bytes, 1)?[0]), manifest: Digest(take(bytes, 1)?[0]) };
    let counts = take(bytes, N)?;
    Ok((id, std::array::from_fn(|at| u32::from_le_bytes(counts[at]) as usize)))
}

/// Takes `count` items of `N` bytes each off the front of `bytes`.
pub(crate) fn take<'a, const N: usize>(bytes: &mut &'a [u8], count: usize) -> Result<&'a [[u8; N]], Malformed> {
    Ok(bytes.split_off(..count.checked_mul(N).ok_or(Malformed)?).ok_or(Malformed)?.as_chunks().0)
}

/// Numbers as all their lowest bytes, then all their second bytes, and so on, which compresses best.
pub(crate) fn write_planes(numbers: &[u32]) -> impl Iterator<Item = u8> {
    (0..4).flat_map(move |plane| numbers.iter().map(move |number| number.to_le_bytes()[plane]))
}

pub(crate) fn read_planes(bytes: &mut &[u8], count: usize) -> Result<Vec<u32>, Malformed> {
    let planes = take::<4>(bytes, count)?.as_flattened();
    Ok((0..count).map(|at| u32::from_le_bytes(std::array::from_fn(|plane| planes[plane * count + at]))).collect())
}
