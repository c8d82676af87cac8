//! A whole snapshot in one run of bytes that is searched where it lies, never parsed whole.
//!
//! After a format byte and the length of the [`Summary`] comes that, and then the entries in name order, as columns
//! (which compress better than rows): slots, lengths, the ends of the names, names.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_scheme::Slot;
use lanternfold_trust::Digest;
use lanternfold_trust::encoding::{Malformed, decode, encode};
use serde::{Deserialize, Serialize};

use crate::{Entry, Receipt, SnapshotId, Stripe, WriteId};

const FORMAT: u8 = 2;
/// The bit of the column of lengths that holds [`Entry::is_text`].
const IS_TEXT: u32 = 1 << 31;

/// A checkpoint's snapshot number, and the hash of the blob that lists its other blobs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointId {
    pub number: u64,
    pub index: Digest,
}

/// The bytes are a function of the snapshot alone, so every server can make them for itself.
#[derive(Clone)]
pub struct Checkpoint {
    bytes: Bytes,
    pub(crate) summary: Arc<Summary>,
    count: usize,
    columns: usize,
}

/// All of a snapshot but its names.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub id: SnapshotId,
    pub stripes: Vec<Option<Stripe>>,
    /// The latest writes, oldest first.
    pub receipts: VecDeque<(WriteId, Receipt)>,
    /// No write committed after this snapshot is missing from `receipts`.
    pub forgotten: u64,
}

/// A compressed part of a checkpoint, named by the hash of its plain bytes: any node can serve it to anyone.
#[derive(Clone, Debug)]
pub struct Blob {
    pub digest: Digest,
    pub compressed: Bytes,
}

impl Checkpoint {
    pub(crate) fn build<'a>(summary: &Summary, entries: impl Iterator<Item = (&'a str, Entry)>) -> Self {
        let [mut slots, mut lengths, mut ends, mut names] = [const { Vec::new() }; 4];
        for (name, entry) in entries {
            names.extend_from_slice(name.as_bytes());
            slots.extend(entry.slot.0.to_le_bytes());
            lengths.extend((entry.length | if entry.is_text { IS_TEXT } else { 0 }).to_le_bytes());
            ends.extend((names.len() as u32).to_le_bytes());
        }
        let header = encode(&(summary, slots.len() as u32 / 4));
        let parts: [&[u8]; 7] =
            [&[FORMAT], &(header.len() as u32).to_le_bytes(), &header, &slots, &lengths, &ends, &names];
        Self::parse(parts.concat().into()).expect("a checkpoint just built parses")
    }

    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        let (length, rest) = bytes.strip_prefix(&[FORMAT]).and_then(<[u8]>::split_first_chunk).ok_or(Malformed)?;
        let (header, columns) = rest.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or(Malformed)?;
        let (summary, count): (Summary, u32) = decode(header)?;
        if columns.len() / 12 < count as usize {
            return Err(Malformed);
        }
        Ok(Self { summary: Arc::new(summary), count: count as usize, columns: bytes.len() - columns.len(), bytes })
    }

    pub fn id(&self) -> SnapshotId {
        self.summary.id
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn stripes(&self) -> &[Option<Stripe>] {
        &self.summary.stripes
    }

    /// The checkpoint as it is stored and sent: its parts, and last the index that lists them.
    pub fn to_blobs(&self) -> (CheckpointId, Vec<Blob>) {
        let mut blobs: Vec<Blob> = self.bytes.chunks(Blob::MAX_BYTES).map(Blob::new).collect();
        let index = Blob::new(&blobs.iter().flat_map(|blob| blob.digest.0).collect::<Vec<u8>>());
        let id = CheckpointId { number: self.id().number, index: index.digest };
        blobs.push(index);
        (id, blobs)
    }

    /// The blobs that the plain bytes of an index list.
    pub fn parts(index: &[u8]) -> Vec<Digest> {
        index.as_chunks().0.iter().copied().map(Digest).collect()
    }

    pub(crate) fn len(&self) -> usize {
        self.count
    }

    /// The position of the first name that is not before `name`.
    pub(crate) fn position(&self, name: &str) -> usize {
        let (mut low, mut high) = (0, self.count);
        while low < high {
            let middle = low.midpoint(high);
            if self.name(middle) < name { low = middle + 1 } else { high = middle }
        }
        low
    }

    pub(crate) fn name(&self, at: usize) -> &str {
        let start = at.checked_sub(1).map_or(0, |before| self.number(2, before));
        let name = self.bytes[self.columns + 12 * self.count..].get(start as usize..self.number(2, at) as usize);
        name.and_then(|name| str::from_utf8(name).ok()).unwrap_or_default()
    }

    pub(crate) fn entry(&self, at: usize) -> Entry {
        let length = self.number(1, at);
        Entry { slot: Slot(self.number(0, at)), length: length & !IS_TEXT, is_text: length & IS_TEXT != 0 }
    }

    fn number(&self, column: usize, at: usize) -> u32 {
        u32::from_le_bytes(self.bytes[self.columns..].as_chunks().0[column * self.count + at])
    }
}

impl Blob {
    pub const MAX_BYTES: usize = 1 << 20;

    fn new(plain: &[u8]) -> Self {
        let compressed = zstd::bulk::compress(plain, 3).expect("compressing in memory succeeds");
        Self { digest: Digest::of(plain), compressed: Bytes::copy_from_slice(&compressed) }
    }

    /// The plain bytes, if they are what the digest names.
    pub fn open(&self) -> Result<Vec<u8>, Malformed> {
        // The format allows padding, which a server could add for relays and peers to store and pass on.
        if self.compressed.len() > zstd::zstd_safe::compress_bound(Self::MAX_BYTES) {
            return Err(Malformed);
        }
        let plain = zstd::bulk::decompress(&self.compressed, Self::MAX_BYTES).map_err(|_| Malformed)?;
        if Digest::of(&plain) == self.digest { Ok(plain) } else { Err(Malformed) }
    }
}
