//! Sealing a packed document into the body of its record, and opening that again.
//!
//! ```text
//! the document's length (u32) | slots (u16) | 1 if zstd, else 0 | 0 | with one slot, the stored bytes
//!                                                                   | with more: their length (u32) | digest | key | fingerprint
//! ```
//!
//! Numbers are little-endian. All of that is sealed under the key of the name's collection, and opens for that name alone.
//!
//! A long document's stored bytes lie in a [wide row](crate::catalog::WideRow), under a stream cipher with a key of their own.
//! That adds no bytes, so its ranges stay whole slots. The digest is of the cipher text, and is what authenticates it.

use bytes::Bytes;
use lanternfold_scheme::Scheme;
use serde::{Deserialize, Serialize};

use super::packing::expand;
use crate::catalog::{Damaged, Limits, Lodger, Name, NameKey, Packed, Stub};
use crate::fresh;
use crate::keyring::{CollectionId, Keyring, NoKey, Sealer, Unopened, add_stream};
use crate::trust::Digest;

const PURPOSE: &str = "record";
const HEADER_BYTES: usize = 8;
const FINGERPRINT_BYTES: usize = 20;
const _: () = assert!(HEADER_BYTES + Keyring::OVERHEAD == Scheme::HEADER_BYTES);

/// Seals the documents of one name.
#[derive(Clone)]
pub struct RecordSealer {
    sealer: Sealer,
    name: NameKey,
}

/// A document as the servers get it.
#[derive(Clone)]
pub struct Sealed {
    /// The body of its record.
    pub seat: Bytes,
    /// The length of the document itself.
    pub length: u32,
    /// If it is long, what a wide row says of it, and the bytes that lie there unless they were sent ahead.
    pub long: Option<(Lodger, Bytes)>,
}

/// What a record says, once it has been opened.
pub struct Opened {
    plain: Vec<u8>,
    length: usize,
    compressed: bool,
    long: Option<(Lodger, LongKey)>,
}

/// What is secret of a long document's stored bytes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct LongKey {
    key: [u8; 32],
    /// The start of the digest that they had before they were encrypted. Of chunks it is only their writer's word.
    fingerprint: [u8; FINGERPRINT_BYTES],
}

impl RecordSealer {
    /// Under the newest generation.
    pub fn new(keyring: &Keyring, name: &Name) -> Result<Self, NoKey> {
        Ok(Self { sealer: keyring.sealer(name.collection())?, name: keyring.tag(name) })
    }

    /// The result follows from the arguments alone. With another `salt`, the same short document looks like any other.
    /// The same long one has the same bytes, so that it needs no second row.
    pub fn seal(&self, limits: Limits, salt: &[u8], packed: Packed) -> Sealed {
        let (length, stub) = (packed.length(), packed.stub());
        let ([a, b, c, d], [e, f]) = (length.to_le_bytes(), stub.map_or(1, |it| it.slots).to_le_bytes());
        let header: [u8; HEADER_BYTES] = [a, b, c, d, e, f, packed.compressed.into(), 0];
        let Some(stub) = stub else {
            return Sealed {
                seat: self.seal_plain(salt, &[&header[..], packed.stored()].concat()),
                length,
                long: None,
            };
        };
        let key = self.sealer.derive("long document", [self.name.0.0, stub.digest.0].as_flattened());
        let packed = if packed.key.is_some() { packed } else { packed.encrypted_with(limits, key) };
        let (stub, secret) = packed.stub().zip(packed.key.as_deref()).expect("it is long, and encrypted");
        let plain =
            [&header[..], &stub.stored.to_le_bytes(), &stub.digest.0, &secret.key, &secret.fingerprint].concat();
        let lodger = self.lodger(stub, &plain);
        Sealed { seat: lodger.seat(), length, long: Some((lodger, packed.stored)) }
    }

    fn lodger(&self, stub: Stub, plain: &[u8]) -> Lodger {
        Lodger::new(self.name, stub, &self.seal_plain(b"", plain)).expect("every stub's record has one length")
    }

    /// Seals a record that was `opened` under another name. A long document whose `stored` bytes are given gets a key that
    /// follows from the `salt`. Without them it keeps its key, and so can stay in its row.
    pub fn moved(&self, limits: Limits, salt: &[u8], opened: &Opened, stored: Option<Vec<u8>>) -> Sealed {
        let (length, compressed) = (opened.length as u32, opened.compressed);
        match (opened.long, stored) {
            (None, _) => Sealed { seat: self.seal_plain(salt, &opened.plain), length, long: None },
            (Some((old, _)), None) => {
                let lodger = self.lodger(old.stub, &opened.plain);
                Sealed { seat: lodger.seat(), length, long: Some((lodger, Bytes::new())) }
            }
            (Some((old, secret)), Some(mut stored)) => {
                stored.truncate(old.stub.stored as usize);
                add_stream(&secret.key, &mut stored);
                let plain = Stub::of(limits.slot_bytes, old.stub.slots(), &stored);
                let key = self.sealer.derive("moved document", &[&self.name.0.0[..], &plain.digest.0, salt].concat());
                let packed = Packed { length, compressed, stub: Some(plain.into()), ..Packed::verbatim(stored.into()) };
                self.seal(limits, salt, packed.encrypted_with(limits, key))
            }
        }
    }

    /// A short document's record under this generation. A long one's stays as it is, since its row has a copy.
    pub fn afresh(&self, salt: &[u8], opened: &Opened) -> Bytes {
        opened.lodger().map_or_else(|| self.seal_plain(salt, &opened.plain), |lodger| lodger.seat())
    }

    /// Any bytes as the body of a record.
    pub fn seal_plain(&self, salt: &[u8], plain: &[u8]) -> Bytes {
        self.sealer.seal_salted(PURPOSE, &self.name.0.0, salt, plain).into()
    }
}

impl Sealed {
    /// How many slots the document has.
    pub fn slots(&self) -> u16 {
        self.long.as_ref().map_or(1, |(lodger, _)| lodger.stub.slots)
    }
}

impl Packed {
    /// A long document that is to go ahead in chunks, which no librarian holds for long enough to encrypt them.
    /// Its write has the key, so a writer needs none of the library's.
    pub fn encrypted(self, limits: Limits) -> Self {
        self.encrypted_with(limits, fresh::random())
    }

    fn encrypted_with(self, limits: Limits, key: [u8; 32]) -> Self {
        let Some(plain) = self.stub() else { return self };
        let fingerprint = *plain.digest.0.first_chunk().expect("a fingerprint is shorter than a digest");
        let mut stored = Vec::from(self.stored);
        add_stream(&key, &mut stored);
        let stub = Some(Stub::of(limits.slot_bytes, plain.slots(), &stored).into());
        Self { stored: stored.into(), stub, key: Some(LongKey { key, fingerprint }.into()), ..self }
    }
}

impl Opened {
    /// Opens the body of a verified record.
    pub fn new(keyring: &Keyring, limits: Limits, name: &Name, seat: &[u8]) -> Result<Self, Unopened> {
        Self::by_key(keyring, limits, (name.collection(), keyring.tag(name)), seat)
    }

    /// The same for a name that has been hashed.
    pub fn by_key(
        keyring: &Keyring,
        limits: Limits,
        (collection, name): (CollectionId, NameKey),
        seat: &[u8],
    ) -> Result<Self, Unopened> {
        let plain = keyring.open(collection, PURPOSE, &name.0.0, seat)?;
        Self::parse(limits, name, seat, plain).ok_or(Unopened::Damaged)
    }

    fn parse(limits: Limits, name: NameKey, seat: &[u8], plain: Vec<u8>) -> Option<Self> {
        let (&[a, b, c, d, e, f, compressed @ (0 | 1), 0], rest) = plain.split_first_chunk()? else { return None };
        let (length, slots) = (u32::from_le_bytes([a, b, c, d]) as usize, u16::from_le_bytes([e, f]));
        if usize::from(slots) > Limits::MOST_SLOTS || length > limits.expanded_bytes(slots.into()) {
            return None;
        }
        let long = || {
            let (&stored, rest) = rest.split_first_chunk()?;
            let (&[digest, key], fingerprint) = rest.as_chunks() else { return None };
            let stub = Stub { stored: u32::from_le_bytes(stored), slots, digest: Digest(digest) };
            Some((Lodger::new(name, stub, seat)?, LongKey { key, fingerprint: fingerprint.try_into().ok()? }))
        };
        let long = if slots > 1 { Some(long()?) } else { None };
        Some(Self { plain, length, compressed: compressed == 1, long })
    }

    /// If the document is long, what its wide row says of it.
    pub fn lodger(&self) -> Option<Lodger> {
        self.long.map(|(lodger, _)| lodger)
    }

    /// Whether the two are one document, however each was sealed. One writer may have compressed a short one and the other not.
    pub fn is_same_as(&self, other: &Self) -> bool {
        match (self.long, other.long) {
            _ if self.length != other.length => false,
            (Some((_, one)), Some((_, other))) => one.fingerprint == other.fingerprint,
            _ => {
                self.plain == other.plain
                    || self.unpack(Vec::new()).is_ok_and(|one| other.unpack(Vec::new()) == Ok(one))
            }
        }
    }

    /// Whether it is a long document that is stored as these very bytes. Unlike the fingerprint, that takes no writer's word.
    pub fn is_stub_of(&self, limits: Limits, document: &[u8]) -> bool {
        self.long.filter(|_| !self.compressed && self.length == document.len()).is_some_and(|(lodger, secret)| {
            let mut stored = document.to_vec();
            add_stream(&secret.key, &mut stored);
            lodger.stub == Stub::of(limits.slot_bytes, lodger.stub.slots(), &stored)
        })
    }

    /// A hash that is the same for two documents if [they are](Self::is_same_as), whatever their names. An empty one has none.
    pub fn content(&self) -> Option<Digest> {
        let own = match self.long {
            Some((_, secret)) => secret.fingerprint.into(),
            None => self.unpack(Vec::new()).ok()?,
        };
        content(self.length, &own)
    }

    /// The [same](Self::content) of a short document that has been read.
    pub fn content_of(document: &[u8]) -> Option<Digest> {
        content(document.len(), document)
    }

    /// The same of any document that has been read, if this release's writer stored it.
    pub fn content_once_stored(limits: Limits, document: &[u8]) -> Option<Digest> {
        let packed =
            (document.len() > limits.slot_bytes).then(|| Packed::new(limits, Bytes::copy_from_slice(document)));
        match packed.and_then(|packed| packed.ok()?.stub()) {
            Some(stub) => content(document.len(), &stub.digest.0[..FINGERPRINT_BYTES]),
            None => Self::content_of(document),
        }
    }

    /// The document. For a long one, `ranges` are its verified bytes as they are stored, and perhaps their padding. The time
    /// this takes tells of the document.
    pub fn unpack(&self, mut ranges: Vec<u8>) -> Result<Vec<u8>, Damaged> {
        ranges.truncate(self.lodger().map_or(0, |lodger| lodger.stub.stored as usize));
        ranges.shrink_to_fit();
        self.long.iter().for_each(|(_, secret)| add_stream(&secret.key, &mut ranges));
        let document = match (self.compressed, self.long) {
            (true, Some(_)) => expand(&ranges, self.length),
            (true, None) => expand(&self.plain[HEADER_BYTES..], self.length),
            (false, Some(_)) => Some(ranges),
            (false, None) => Some(self.plain[HEADER_BYTES..].to_vec()),
        };
        document.filter(|document| document.len() == self.length).ok_or(Damaged)
    }
}

fn content(length: usize, own: &[u8]) -> Option<Digest> {
    (length > 0).then(|| Digest::of_parts([&(length as u64).to_le_bytes()[..], own]))
}

#[cfg(test)]
mod tests;
