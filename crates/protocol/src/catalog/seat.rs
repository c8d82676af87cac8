//! What lies in a seat: documents side by side, and the proof that they belong there.
//!
//! ```text
//! seat:   path (32 bytes a level) | records, with any number of zeros before, between and after them
//! record: length + 2³¹ (u32, big-endian) | the name's tag | sealed document
//! ```
//!
//! A seat's *leaf* is the SHA-256 of all that a retrieval decodes after the path: every record, and every zero. The leaves
//! of a stripe form a binary hash tree, whose root the catalog holds, and the path lists the siblings from the leaf up. So
//! one hash in the catalog binds all of a stripe's documents, and a reader checks its seat without knowing what is in it.
//! A free seat has a path like any other.

use std::ops::Range;

use bytes::Bytes;
use lanternfold_scheme::{Scheme, Slot};

use crate::catalog::NameKey;
use crate::catalog::select::Mask;
use crate::trust::{Digest, Forged};

/// Is added to a record's length, so that its first byte is never zero.
const MARK: u32 = 1 << 31;

/// A document, ready for any seat.
#[derive(Clone, PartialEq, Eq)]
pub struct Seated {
    /// The hash of the document's name.
    pub name: NameKey,
    /// The document, as it was packed.
    pub bytes: Bytes,
}

/// What to fetch for a name at one snapshot, and how to recognise it. It tells the name, so it has no `Debug`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Location {
    /// The slot to retrieve.
    pub slot: Slot,
    pub(crate) name: NameKey,
    /// Of the slot's stripe.
    pub(crate) digest: Digest,
    /// Its wide row and its seat there, as [`Whereabouts`](crate::catalog::Whereabouts) has them.
    pub(crate) berth: (u64, u32),
}

impl Seated {
    pub(super) fn record_bytes(&self) -> usize {
        Scheme::RECORD_BYTES + self.bytes.len()
    }

    /// Writes its record over the start of `room`.
    pub(super) fn write(&self, room: &mut [u8]) {
        room[..4].copy_from_slice(&(MARK + self.bytes.len() as u32).to_be_bytes());
        room[4..Scheme::RECORD_BYTES].copy_from_slice(&self.name.0.0);
        room[Scheme::RECORD_BYTES..self.record_bytes()].copy_from_slice(&self.bytes);
    }
}

impl Location {
    /// `one` if the condition holds, and otherwise `other`, with no branch.
    pub fn select(condition: bool, one: Self, other: Self) -> Self {
        let mask = Mask::of(condition);
        let [name, digest] = [(one.name.0, other.name.0), (one.digest, other.digest)].map(|(a, b)| mask.digest(a, b));
        let berth = (mask.long_word(one.berth.0, other.berth.0), mask.word(one.berth.1, other.berth.1));
        Self { slot: Slot(mask.word(one.slot.0, other.slot.0)), name: NameKey(name), digest, berth }
    }

    /// The name that was looked up.
    pub fn name(&self) -> NameKey {
        self.name
    }

    /// Whether the two are for one name, with no branch. Two names may lie in one slot.
    pub fn is_for_the_name_of(&self, other: &Self) -> bool {
        self.name.short() == other.name.short()
    }

    /// Verifies the lanes that were unfolded. Returns the document, or `None` if the snapshot has none of that name.
    ///
    /// Every decoded byte is hashed before any is looked at, in the same time for any document or none: damage aimed at
    /// bytes that went unchecked would reveal, by passing, where in its seat the document lies.
    pub fn open(&self, scheme: &Scheme, lanes: &[u8]) -> Result<Option<Vec<u8>>, Forged> {
        // A search fetches only the first columns. The rest count as zeros.
        let mut seat = scheme.collect(lanes);
        seat.resize(scheme.padded_bytes(), 0);
        if climb(scheme, scheme.stripe_and_seat(self.slot).1, &seat) != self.digest {
            return Err(Forged);
        }
        let own = records(scheme, &seat)?.into_iter().find(|(name, _)| *name == self.name);
        Ok(own.map(|(_, document)| seat[document].to_vec()))
    }
}

/// The name of each document in a verified seat, and where its bytes are.
pub(super) fn records(scheme: &Scheme, seat: &[u8]) -> Result<Vec<(NameKey, Range<usize>)>, Forged> {
    let (mut records, mut rest) = (Vec::new(), seat.get(scheme.path_bytes()..).ok_or(Forged)?);
    loop {
        while let Some(after) = rest.strip_prefix(&[0; 32]).or_else(|| rest.strip_prefix(&[0])) {
            rest = after;
        }
        if rest.is_empty() {
            return Ok(records);
        }
        let (length, after) = rest.split_first_chunk().ok_or(Forged)?;
        let (name, after) = after.split_first_chunk().ok_or(Forged)?;
        let length = u32::from_be_bytes(*length).checked_sub(MARK).ok_or(Forged)? as usize;
        rest = after.get(length..).ok_or(Forged)?;
        records.push((NameKey(Digest(*name)), seat.len() - after.len()..seat.len() - rest.len()));
    }
}

/// The digest under which the first seat of a stripe that does not exist verifies.
pub(crate) fn empty_digest(scheme: &Scheme) -> Digest {
    climb(scheme, 0, &vec![0; scheme.padded_bytes()])
}

/// The root that a seat's bytes lead to.
fn climb(scheme: &Scheme, seat: usize, padded: &[u8]) -> Digest {
    let (path, rest) = padded.split_at(scheme.path_bytes());
    path.as_chunks().0.iter().enumerate().fold(Digest::of(rest), |node, (height, &sibling)| {
        let (is_left, sibling) = (Mask::of(seat >> height & 1 == 0), Digest(sibling));
        let pair = [is_left.digest(node, sibling).0, is_left.digest(sibling, node).0];
        Digest::of(pair.as_flattened())
    })
}
