//! Compressing a document, before it is [sealed](super::record).
//!
//! The writer compresses. The librarian compresses afresh, because whoever chooses a zstd frame also chooses how long it
//! takes to expand, and could mark a document that way. The reader expands only what it has verified, and never past the
//! declared length, which is bounded by the number of slots that it fetched.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::record::LongKey;
use crate::catalog::{Class, Details, EarlierDetails, Heading, Name, Shelved, Stub};
use crate::keyring::Generation;
use crate::messages::Lacking;
use crate::trust::{Digest, Role};

/// One slot expands to at most this many slots' worth. It bounds the time that a reader must allow for expanding.
pub const MAX_EXPANSION: usize = 4;

/// journal/decisions/long-documents.md compares the levels.
const LEVEL: i32 = 9;

/// A document as it is stored.
#[derive(Clone, Serialize, Deserialize)]
pub struct Packed {
    /// The length of the document itself.
    pub(super) length: u32,
    pub(super) compressed: bool,
    /// Empty if it has gone ahead in chunks.
    pub(super) stored: Bytes,
    /// If it is long.
    pub(super) stub: Option<Box<Stub>>,
    /// Once a long one has been [encrypted](Self::encrypted).
    pub(super) key: Option<Box<LongKey>>,
    pub(super) shelved: Option<Box<Shelved>>,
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
    /// Seals whatever the name holds afresh, under this generation or a later one. A long document needs a new key, and
    /// so must be uploaded again. That is refused unless it is the same document.
    Reseal(Generation, Option<Box<Upload>>),
    /// Repeats a purge that the library has lost, and leaves the [marks](super::Archive::purge_marks) that that one left. If
    /// the name holds the marked bytes, it does so whatever snapshot the write has seen.
    PurgeAgain(#[serde(deserialize_with = "crate::trust::encoding::at_most::<MOST_MARKS, _, _>")] Vec<super::NameTag>),
    /// Gives the document another name, with its details and its text. It does nothing if there is no such document, and its
    /// receipt then says that there was one only if this very move is the last that happened to both names.
    Move(Destination),
    /// As `Restore`, for a version that was displaced under another of the document's names.
    RestoreMoved(u64),
    /// As `PurgeAgain`, for a name that other documents have had too, whose versions must stay.
    PurgePart(Portion),
}

/// Where a document is [moved](Change::Move) to.
#[derive(Clone, Serialize, Deserialize)]
pub struct Destination {
    /// The new name, within its collection.
    pub name: Name,
    /// Whether a document that has that name is replaced. If not, the move is refused as [`Taken`](crate::Refusal::Taken).
    pub overwrites: bool,
    /// Whether a folder has chosen the name, and no person. A purge of that name then bars the move.
    pub is_one_of_many: bool,
    /// Whether the writer has seen [nothing](crate::trust::Seen::NOTHING) of that name's past, and is to be refused as such a put is.
    pub is_unseen: bool,
}

/// What a purge erases of one name.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Portion {
    /// Whether the document that it has now goes.
    pub has_standing: bool,
    /// The entries of the log whose versions go.
    #[serde(deserialize_with = "crate::trust::encoding::at_most::<{ Portion::MOST_VERSIONS }, _, _>")]
    pub versions: Vec<u64>,
    /// The [marks](super::Archive::purge_marks) to leave.
    #[serde(deserialize_with = "crate::trust::encoding::at_most::<MOST_MARKS, _, _>")]
    pub marks: Vec<super::NameTag>,
}

impl Portion {
    /// So many fit one write.
    pub const MOST_VERSIONS: usize = 256;
}

const MOST_MARKS: usize = Change::MOST_MARKS;

impl Change {
    /// While more of the roots of a [`Self::GiveUp`] than so many are the log's or stripes', its commit takes none after those.
    pub const GIVEN_UP_AT_ONCE: usize = 28;

    /// So many can come with a purge that is repeated.
    pub const MOST_MARKS: usize = 64;

    /// Who may make it. Nothing that a writer may do erases the way back.
    pub fn role(&self) -> Role {
        match self {
            Self::Delete | Self::Put(_) | Self::Describe(_) | Self::Move(_) => Role::Writer,
            Self::Restore(_) | Self::Purge | Self::PurgeAgain(_) | Self::GiveUp(_) | Self::Reseal(..) => Role::Admin,
            Self::RestoreMoved(_) | Self::PurgePart(_) => Role::Admin,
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
    /// Whether more long documents are on their way, with which this one should wait to share a row.
    pub has_company: bool,
}

/// Why a library does not take a document.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    /// It needs more slots than the library gives one document.
    #[error("the document has {bytes} bytes, and the limit is {limit}; split it, or scan it at a lower resolution")]
    TooLarge {
        /// Its size.
        bytes: u64,
        /// The most that would fit.
        limit: u64,
    },
    /// It does not agree with what it says of itself.
    #[error("the document does not agree with its declared length")]
    Inconsistent,
}

/// Verified bytes are not a packed document.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the document does not expand to its declared length; whoever uploaded it is at fault")]
pub struct Damaged;

/// The sizes of the documents that a library takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// What one slot holds.
    pub slot_bytes: usize,
}

impl Limits {
    /// The most slots that one document may have.
    pub const MOST_SLOTS: usize = Class::TenTwentyFour.slots();
    /// A document of up to so many travels in its write. A longer one goes ahead in chunks, and is not compressed: no
    /// librarian holds it whole, to compress it afresh.
    pub const ENCLOSED_SLOTS: usize = Class::Sixteen.slots();
    /// A device holds a document whole, to verify it.
    const MOST_BYTES: usize = 256 << 20;

    /// The limits of the library that has this roster.
    pub fn of(roster: &crate::trust::Roster) -> Self {
        Self { slot_bytes: roster.scheme.slot_bytes }
    }

    /// The longest document. It is judged before compression, so that a person can tell beforehand what will fit.
    pub fn document_bytes(self) -> usize {
        Self::MOST_BYTES.min(self.slot_bytes * Self::MOST_SLOTS)
    }

    /// The longest document that travels in its write.
    pub fn enclosed_bytes(self) -> usize {
        self.slot_bytes * Self::ENCLOSED_SLOTS
    }

    /// The longest document that a retrieval of this many slots can bring.
    pub fn expanded_bytes(self, slots: usize) -> usize {
        (slots * MAX_EXPANSION).min(Self::ENCLOSED_SLOTS).max(slots) * self.slot_bytes
    }

    /// Whether a document of this length may be stored.
    pub fn admit(self, bytes: u64) -> Result<(), Unfit> {
        let limit = self.document_bytes() as u64;
        if bytes <= limit { Ok(()) } else { Err(Unfit::TooLarge { bytes, limit }) }
    }

    fn slots(self, length: usize, stored: usize) -> usize {
        stored.max(length.div_ceil(MAX_EXPANSION)).div_ceil(self.slot_bytes).max(1)
    }
}

impl Packed {
    /// For a writer. The librarian compresses [afresh](Upload::afresh), so the quickest level will do wherever the document
    /// fits a slot anyway.
    pub fn for_the_way(limits: Limits, document: Bytes) -> Result<Self, Unfit> {
        if document.len() > limits.slot_bytes {
            return Self::new(limits, document);
        }
        Ok(Self::of_stored(limits, document.len(), compress_at(1, &document).unwrap_or(document)))
    }

    /// Compresses the document if that makes it shorter. Takes up to 7 ms for each slot.
    pub fn new(limits: Limits, document: Bytes) -> Result<Self, Unfit> {
        limits.admit(document.len() as u64)?;
        let shorter = (document.len() <= limits.enclosed_bytes()).then(|| compress(&document)).flatten();
        Ok(Self::of_stored(limits, document.len(), shorter.unwrap_or(document)))
    }

    /// For one slot, with no try at compressing it.
    pub fn verbatim(document: Bytes) -> Self {
        Self {
            length: document.len() as u32,
            compressed: false,
            stored: document,
            stub: None,
            key: None,
            shelved: None,
        }
    }

    /// For one of any length that is known not to compress.
    pub fn incompressible(limits: Limits, document: Bytes) -> Self {
        Self::of_stored(limits, document.len(), document)
    }

    fn of_stored(limits: Limits, length: usize, stored: Bytes) -> Self {
        let slots = limits.slots(length, stored.len());
        let stub = (slots > 1).then(|| Stub::of(limits.slot_bytes, slots, &stored).into());
        Self { length: length as u32, compressed: stored.len() < length, stored, stub, key: None, shelved: None }
    }

    /// The same without its bytes, which the servers have.
    pub fn sent_ahead(self, shelved: Shelved) -> Self {
        Self { stored: Bytes::new(), shelved: Some(shelved.into()), ..self }
    }

    /// The length of the document itself.
    pub fn length(&self) -> u32 {
        self.length
    }

    /// Whether it has several slots.
    pub fn is_long(&self) -> bool {
        self.stub.is_some()
    }

    /// What stands for it in its seat, if it is long.
    pub fn stub(&self) -> Option<Stub> {
        self.stub.as_deref().copied()
    }

    /// Its bytes as they are stored, unless those were [sent ahead](Self::sent_ahead).
    pub fn stored(&self) -> &Bytes {
        &self.stored
    }

    /// Its chunks, if they were.
    pub fn shelved(&self) -> Option<&Shelved> {
        self.shelved.as_deref()
    }

    /// The same document with a stub of our own making, and in a frame of our own if it is compressed.
    fn afresh(self, limits: Limits) -> Result<Self, Unfit> {
        let length = self.length as usize;
        limits.admit(length as u64)?;
        if length > limits.enclosed_bytes() {
            let fits = |stub: Stub| (stub.stored, stub.slots()) == (self.length, limits.slots(length, length));
            let was_sent_ahead = self.shelved.is_some() && self.key.is_some();
            let is_sound = was_sent_ahead && !self.compressed && self.stub().is_some_and(fits);
            return if is_sound { Ok(self) } else { Err(Unfit::Inconsistent) };
        }
        match self.compressed {
            true if self.stored.len() < length => {
                Self::new(limits, expand(&self.stored, length).ok_or(Unfit::Inconsistent)?.into())
            }
            false if self.stored.len() == length => Ok(Self::of_stored(limits, length, self.stored)),
            _ => Err(Unfit::Inconsistent),
        }
    }
}

impl Upload {
    /// Adds the document's text, if the document is long and the text is not.
    pub fn with_text(self, limits: Limits, text: Bytes) -> Self {
        let may_fit = self.document.is_long() && text.len() <= limits.expanded_bytes(1);
        let text = may_fit.then(|| Packed::new(limits, text).ok()).flatten();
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
        Self {
            document,
            text: None,
            details: Details::default(),
            earlier: EarlierDetails::default(),
            heading: None,
            has_company: false,
        }
    }
}

/// `None` unless it comes to exactly `length`. It never takes more memory than that.
pub(super) fn expand(frame: &[u8], length: usize) -> Option<Vec<u8>> {
    zstd::bulk::decompress(frame, length).ok().filter(|document| document.len() == length)
}

/// `None` if it would be no shorter. The quickest level finds that out first, at a small part of the cost.
fn compress(document: &[u8]) -> Option<Bytes> {
    compress_at(1, document).and_then(|_| compress_at(LEVEL, document))
}

fn compress_at(level: i32, document: &[u8]) -> Option<Bytes> {
    zstd::bulk::compress(document, level).ok().filter(|shorter| shorter.len() < document.len()).map(Bytes::from)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::catalog::{Opened, RecordSealer};
    use crate::keyring::Keyring;

    const SLOT: usize = 1000;
    const LIMITS: Limits = Limits { slot_bytes: SLOT };

    fn noise(length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
        bytes
    }

    fn round_trip(packed: Packed) -> Option<Vec<u8>> {
        let (keyring, name) = (Keyring::from_seed([1; 32], &[]), Name::new("a").unwrap());
        let sealed = RecordSealer::new(&keyring, &name).unwrap().seal(LIMITS, b"", packed);
        assert!(sealed.seat.len() <= lanternfold_scheme::Scheme::HEADER_BYTES + SLOT);
        let ranges = sealed.long.map(|(_, stored)| stored.into()).unwrap_or_default();
        Opened::new(&keyring, LIMITS, &name, &sealed.seat).ok()?.unpack(ranges).ok()
    }

    fn slots_after_round_trip(document: Vec<u8>) -> usize {
        let packed = Packed::new(LIMITS, document.clone().into()).unwrap();
        assert_eq!(round_trip(packed.clone()), Some(document));
        packed.stub().map_or(1, |stub| stub.slots())
    }

    #[test]
    fn bytes_that_do_not_compress_fill_every_slot_and_come_back() {
        for length in (0..20).flat_map(|slots| [slots * SLOT, slots * SLOT + 1]).chain([1024 * SLOT]) {
            assert_eq!(slots_after_round_trip(noise(length)), length.div_ceil(SLOT).max(1));
        }
    }

    #[test]
    fn however_well_a_document_compresses_no_slot_expands_more_than_fourfold() {
        let lengths = [1, 4 * SLOT, 4 * SLOT + 1, 16 * SLOT, 16 * SLOT + 1];
        assert_eq!(lengths.map(|length| slots_after_round_trip(vec![7; length])), [1, 1, 2, 4, 17]);
    }

    #[test]
    fn a_document_over_the_limit_is_refused_with_its_size_even_if_it_would_compress() {
        let refusal = Packed::new(LIMITS, vec![0; 1_024_001].into()).err().unwrap().to_string();
        assert!(refusal.starts_with("the document has 1024001 bytes, and the limit is 1024000; split it"));
        assert_eq!(Limits { slot_bytes: 1 << 20 }.document_bytes(), 256 << 20);
    }

    #[test]
    fn data_that_expands_to_another_length_than_declared_is_an_error() {
        let bomb = zstd::bulk::compress(&vec![0; 16 << 20], 1).unwrap();
        let honest = zstd::bulk::compress(&[0; 900], 1).unwrap();
        for (length, stored) in [(4000, &bomb), (16 << 20, &bomb), (899, &honest), (901, &honest), (900, &noise(99))] {
            let packed = Packed { length, compressed: true, ..Packed::verbatim(stored.clone().into()) };
            assert_eq!(round_trip(packed), None);
        }
    }

    #[test]
    fn what_is_stored_depends_on_the_document_alone_and_not_on_how_its_writer_compressed_it() {
        let document = Bytes::from(b"Certiorari denied. ".repeat(50));
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        for block in document.chunks(40) {
            std::io::Write::write_all(&mut encoder, block).and_then(|()| std::io::Write::flush(&mut encoder)).unwrap();
        }
        let marked = Packed::of_stored(LIMITS, 950, encoder.finish().unwrap().into());
        let plain = Packed::new(LIMITS, document).unwrap();
        assert_ne!(marked.stored, plain.stored);
        assert_eq!(Upload::from(marked).afresh(LIMITS).unwrap().document.stored, plain.stored);
    }

    #[test]
    fn a_librarian_believes_nothing_that_a_writer_says_of_the_slots() {
        let slots = |packed: Packed| packed.afresh(LIMITS).map(|packed| packed.stub().map_or(1, |stub| stub.slots()));
        let (long, longest) = (Packed::new(LIMITS, noise(2000).into()).unwrap(), noise(16_001));
        assert_eq!(slots(Packed::verbatim(noise(1001).into())), Ok(2));
        assert_eq!(slots(Packed { stub: long.stub.clone(), ..Packed::verbatim(noise(10).into()) }), Ok(1));
        assert_eq!(slots(Packed { length: 11, ..Packed::verbatim(noise(10).into()) }), Err(Unfit::Inconsistent));

        let longest = Packed::new(LIMITS, longest.into()).unwrap();
        assert_eq!(slots(longest.clone()), Err(Unfit::Inconsistent));
        let longest =
            longest.encrypted(LIMITS).sent_ahead(Shelved { salt: [0; 16], labels: Vec::new(), hashes: Vec::new() });
        assert_eq!(slots(longest.clone()), Ok(17));
        assert_eq!(slots(Packed { key: None, ..longest.clone() }), Err(Unfit::Inconsistent));
        assert_eq!(slots(Packed { compressed: true, ..longest.clone() }), Err(Unfit::Inconsistent));
        assert_eq!(slots(Packed { stub: long.stub, ..longest }), Err(Unfit::Inconsistent));
    }
}
