//! From a document to the contents of one slot or several, and back.
//!
//! ```text
//! the document's length (u32, little-endian) | parts (u8) | 1 if zstd, else 0 | two zeros | one part
//! ```
//!
//! The writer compresses and cuts. The librarian compresses afresh, because whoever chooses a zstd frame also chooses how
//! long it takes to expand, and could mark a document that way. The reader expands only what it has verified, and never
//! past the declared length, which is bounded by the number of slots that it fetched.

use bytes::Bytes;
use lanternfold_scheme::Scheme;
use serde::{Deserialize, Serialize};

use crate::catalog::{Details, EarlierDetails, Heading};
use crate::messages::Lacking;
use crate::trust::Digest;
use crate::trust::Role;
use crate::trust::encoding::at_most;

/// The most slots that one document may lie in.
pub const MAX_PARTS: usize = 16;

/// One slot expands to at most this many slots' worth. It bounds the time that a reader must allow for expanding.
pub const MAX_EXPANSION: usize = 4;

/// journal/decisions/long-documents.md compares the levels.
const LEVEL: i32 = 9;

/// A document as it is stored.
#[derive(Clone, Serialize, Deserialize)]
pub struct Packed {
    /// The length of the document itself.
    length: u32,
    compressed: bool,
    #[serde(deserialize_with = "at_most::<MAX_PARTS, _, _>")]
    parts: Vec<Bytes>,
}

/// What a write does to its name. All but a purge keep the version that they displace.
#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    /// Removes the document.
    Delete,
    /// Stores or replaces the document.
    Put(Upload),
    /// Replaces all of the document's details, and leaves its bytes alone. It does nothing if there is no such document.
    Describe(Details),
    /// Brings back the version that this entry of the log displaced. Without one it takes the document away.
    Restore(Option<u64>),
    /// Erases the document and all its earlier versions.
    Purge,
    /// Goes on without the stripes and volumes that have these first roots, or without the first few of them. The
    /// librarian finds out for itself that they are lost. It concerns no one name, and the write's is ignored.
    GiveUp(#[serde(deserialize_with = "crate::trust::encoding::at_most::<{ Lacking::MOST }, _, _>")] Vec<Digest>),
}

impl Change {
    /// Who may make it. Nothing that a writer may do erases the way back.
    pub fn role(&self) -> Role {
        match self {
            Self::Delete | Self::Put(_) | Self::Describe(_) => Role::Writer,
            Self::Restore(_) | Self::Purge | Self::GiveUp(_) => Role::Admin,
        }
    }
}

/// What one put stores.
#[derive(Clone, Serialize, Deserialize)]
pub struct Upload {
    /// The document itself.
    pub document: Packed,
    /// The text of a long PDF. It lies in one slot, so a plain retrieval brings it.
    pub text: Option<Packed>,
    /// Those that its writer gives.
    pub details: Details,
    /// What becomes of those that the name had.
    pub earlier: EarlierDetails,
    /// What the librarian guesses the other details from.
    pub heading: Option<Heading>,
}

/// Why a library does not take a document.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    /// It needs more slots than the library gives one document.
    #[error("the document has {bytes} bytes, and the limit is {limit}")]
    TooLarge {
        /// Its size.
        bytes: u64,
        /// The most that would fit.
        limit: u64,
    },
    /// Its parts do not agree with what it says of itself.
    #[error("the document's parts do not agree with its declared length")]
    Inconsistent,
}

/// Why verified parts do not give a document.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnpackError {
    /// The document has more parts than were given.
    #[error("the document lies in more slots than were fetched")]
    Long,
    /// The bytes are not a packed document.
    #[error("the document does not expand to its declared length; whoever uploaded it is at fault")]
    Damaged,
}

/// The sizes of the documents that a library takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// What one slot holds.
    pub slot_bytes: usize,
    /// 1, or with long documents [`MAX_PARTS`].
    pub parts: usize,
}

impl Limits {
    /// The limits of the library that has this roster.
    pub fn of(roster: &crate::trust::Roster) -> Self {
        Self { slot_bytes: roster.scheme.slot_bytes, parts: if roster.long_documents { MAX_PARTS } else { 1 } }
    }

    /// The longest document. It is judged before compression, so that a person can tell beforehand what will fit.
    pub fn document_bytes(self) -> usize {
        self.slot_bytes * self.parts
    }

    /// The longest document that a retrieval of this many slots can bring.
    pub fn expanded_bytes(self, slots: usize) -> usize {
        (slots * MAX_EXPANSION * self.slot_bytes).min(self.document_bytes())
    }

    /// Whether a document of this length may be stored.
    pub fn admit(self, bytes: u64) -> Result<(), Unfit> {
        let limit = self.document_bytes() as u64;
        if bytes <= limit { Ok(()) } else { Err(Unfit::TooLarge { bytes, limit }) }
    }
}

impl Packed {
    /// Compresses the document if that makes it shorter, and cuts it into parts. Takes up to 7 ms for each slot.
    pub fn new(limits: Limits, document: Bytes) -> Result<Self, Unfit> {
        limits.admit(document.len() as u64)?;
        let (length, shorter) = (document.len(), compress(&document));
        let (compressed, stored) = (shorter.is_some(), shorter.unwrap_or(document));
        let count = stored.len().max(length.div_ceil(MAX_EXPANSION)).div_ceil(limits.slot_bytes).max(1);
        // Parts of one length are seated in one stripe, so that writing them rewrites one and not several.
        let part = |at: usize| stored.slice(stored.len() * at / count..stored.len() * (at + 1) / count);
        Ok(Self { length: length as u32, compressed, parts: (0..count).map(part).collect() })
    }

    /// One part, with no try at compressing it.
    pub fn verbatim(document: Bytes) -> Self {
        Self { length: document.len() as u32, compressed: false, parts: vec![document] }
    }

    /// The length of the document itself.
    pub fn length(&self) -> u32 {
        self.length
    }

    /// Whether it lies in several slots.
    pub fn is_long(&self) -> bool {
        self.parts.len() > 1
    }

    /// What each of its slots holds.
    pub fn slots(&self) -> impl Iterator<Item = Bytes> {
        let [a, b, c, d] = self.length.to_le_bytes();
        let header: [u8; Scheme::HEADER_BYTES] = [a, b, c, d, self.parts.len() as u8, self.compressed.into(), 0, 0];
        self.parts.iter().map(move |part| [&header[..], part].concat().into())
    }

    /// The same document, in a frame of our own making if it is compressed.
    fn afresh(self, limits: Limits) -> Result<Self, Unfit> {
        self.check(limits)?;
        if !self.compressed {
            return Ok(self);
        }
        let document = expand(&self.parts.concat(), self.length as usize).ok_or(Unfit::Inconsistent)?;
        Self::new(limits, document.into())
    }

    fn check(&self, limits: Limits) -> Result<(), Unfit> {
        let (length, stored) = (self.length as usize, self.parts.iter().map(Bytes::len).sum::<usize>());
        limits.admit(length as u64)?;
        let is_sound = (1..=limits.parts).contains(&self.parts.len())
            && self.parts.iter().all(|part| part.len() <= limits.slot_bytes)
            && length <= limits.expanded_bytes(self.parts.len())
            && if self.compressed { stored < length } else { stored == length };
        if is_sound { Ok(()) } else { Err(Unfit::Inconsistent) }
    }
}

impl Upload {
    /// Adds the document's text, if the document is long and the text is not.
    pub fn with_text(self, limits: Limits, text: Bytes) -> Self {
        let text = self.document.is_long().then(|| Packed::new(limits, text).ok()).flatten();
        Self { text: text.filter(|text| !text.is_long()), ..self }
    }

    /// Checks a writer's work, and does again the part of it that could be done with ill intent.
    pub fn afresh(self, limits: Limits) -> Result<Self, Unfit> {
        if self.text.as_ref().is_some_and(|text| text.is_long() || !self.document.is_long()) {
            return Err(Unfit::Inconsistent);
        }
        let document = self.document.afresh(limits)?;
        let text = self.text.map(|text| text.afresh(limits)).transpose()?;
        // Our frames may take more slots or fewer than the writer's.
        let text = text.filter(|text| document.is_long() && !text.is_long());
        Ok(Self { document, text, ..self })
    }
}

impl From<Packed> for Upload {
    fn from(document: Packed) -> Self {
        Self { document, text: None, details: Details::default(), earlier: EarlierDetails::default(), heading: None }
    }
}

/// A document from what its first few slots hold, verified. The time this takes tells of the document.
pub fn unpack(slot_bytes: usize, slots: &[impl AsRef<[u8]>]) -> Result<Vec<u8>, UnpackError> {
    let header = slots.first().and_then(|slot| slot.as_ref().first_chunk::<{ Scheme::HEADER_BYTES }>());
    let Some(header @ &[a, b, c, d, parts, compressed @ (0 | 1), 0, 0]) = header else {
        return Err(UnpackError::Damaged);
    };
    let (length, parts) = (u32::from_le_bytes([a, b, c, d]) as usize, usize::from(parts));
    // The widest limits, since a reader's roster may be older than the document.
    if parts > MAX_PARTS || length > (Limits { slot_bytes, parts: MAX_PARTS }).expanded_bytes(parts) {
        return Err(UnpackError::Damaged);
    }
    let parts = slots.get(..parts).ok_or(UnpackError::Long)?.iter().map(|slot| slot.as_ref().strip_prefix(header));
    let stored = parts.collect::<Option<Vec<_>>>().ok_or(UnpackError::Damaged)?.concat();
    let document = if compressed == 1 { expand(&stored, length) } else { Some(stored) };
    document.filter(|document| document.len() == length).ok_or(UnpackError::Damaged)
}

/// How many slots the document lies in whose first slot this is.
pub fn parts_of(slot: &[u8]) -> usize {
    slot.get(4).map_or(0, |&parts| parts.into())
}

/// `None` unless it comes to exactly `length`. It never takes more memory than that.
fn expand(frame: &[u8], length: usize) -> Option<Vec<u8>> {
    zstd::bulk::decompress(frame, length).ok().filter(|document| document.len() == length)
}

/// `None` if it would be no shorter. The quickest level finds that out first, at a small part of the cost.
fn compress(document: &[u8]) -> Option<Bytes> {
    let at_level = |level| zstd::bulk::compress(document, level).ok().filter(|shorter| shorter.len() < document.len());
    at_level(1).and_then(|_| at_level(LEVEL)).map(Bytes::from)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    const SLOT: usize = 1000;
    const SHORT: Limits = Limits { slot_bytes: SLOT, parts: 1 };
    const LONG: Limits = Limits { slot_bytes: SLOT, parts: MAX_PARTS };

    fn noise(length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
        bytes
    }

    fn parts_after_round_trip(document: Vec<u8>) -> usize {
        let packed = Packed::new(LONG, document.clone().into()).unwrap();
        assert_eq!(packed.check(LONG), Ok(()));
        let slots: Vec<_> = packed.slots().collect();
        assert_eq!(unpack(SLOT, &slots), Ok(document));
        assert!((1..slots.len()).all(|fetched| unpack(SLOT, &slots[..fetched]) == Err(UnpackError::Long)));
        slots.len()
    }

    #[test]
    fn bytes_that_do_not_compress_fill_every_slot_and_come_back() {
        for length in (0..MAX_PARTS).flat_map(|slots| [slots * SLOT, slots * SLOT + 1, slots * SLOT + SLOT]) {
            assert_eq!(parts_after_round_trip(noise(length)), length.div_ceil(SLOT).max(1));
        }
    }

    #[test]
    fn however_well_a_document_compresses_no_slot_expands_more_than_fourfold() {
        let parts = [1, 4 * SLOT, 4 * SLOT + 1, 16 * SLOT].map(|length| parts_after_round_trip(vec![7; length]));
        assert_eq!(parts, [1, 1, 2, 4]);
    }

    #[test]
    fn a_document_over_the_limit_is_refused_with_its_size_even_if_it_would_compress() {
        let refusal = |limits, length| Packed::new(limits, vec![0; length].into()).err().unwrap().to_string();
        assert_eq!(refusal(SHORT, 1001), "the document has 1001 bytes, and the limit is 1000");
        assert_eq!(refusal(LONG, 16_001), "the document has 16001 bytes, and the limit is 16000");
    }

    #[test]
    fn data_that_expands_to_another_length_than_declared_is_an_error() {
        let bomb = zstd::bulk::compress(&vec![0; 16 << 20], 1).unwrap();
        let honest = zstd::bulk::compress(&[0; 900], 1).unwrap();
        for (length, stored) in [(4000, &bomb), (16 << 20, &bomb), (899, &honest), (901, &honest), (900, &noise(99))] {
            let packed = Packed { length, compressed: true, parts: vec![stored.clone().into()] };
            assert_eq!(unpack(SLOT, &Vec::from_iter(packed.slots())), Err(UnpackError::Damaged));
        }
    }

    #[test]
    fn what_is_stored_depends_on_the_document_alone_and_not_on_how_its_writer_compressed_it() {
        let document = Bytes::from(b"Certiorari denied. ".repeat(50));
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        for block in document.chunks(40) {
            std::io::Write::write_all(&mut encoder, block).and_then(|()| std::io::Write::flush(&mut encoder)).unwrap();
        }
        let marked = Packed { length: 950, compressed: true, parts: vec![encoder.finish().unwrap().into()] };
        let plain = Packed::new(SHORT, document).unwrap();
        assert_ne!(marked.parts, plain.parts);
        assert_eq!(Upload::from(marked).afresh(SHORT).unwrap().document.parts, plain.parts);
    }

    #[test]
    fn parts_that_break_a_limit_are_found_out_without_expanding_them() {
        let check = |limits, length, compressed, parts: &[usize]| {
            Packed { length, compressed, parts: parts.iter().map(|&part| noise(part).into()).collect() }.check(limits)
        };
        assert_eq!(check(LONG, 2000, false, &[1000, 1000]), Ok(()));
        assert!(check(SHORT, 1000, false, &[500, 500]).is_err());
        assert!(check(SHORT, 1001, true, &[10]).is_err());
        assert!(check(LONG, 2000, false, &[1001, 999]).is_err());
        assert!(check(LONG, 4001, true, &[10]).is_err());
        assert!(check(LONG, 11, false, &[10]).is_err());
        assert!(check(LONG, 0, false, &[]).is_err());
    }
}
