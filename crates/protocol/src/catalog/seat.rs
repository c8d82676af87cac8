//! What lies in a seat: a document, and the proof that it belongs there.
//!
//! ```text
//! path (32 bytes a level) | SHA-256 of the name | length (u32, little-endian) | document | zeros
//! ```
//!
//! A seat's *leaf* is the SHA-256 of all that a retrieval decodes after the path, padding and filler too. The leaves of
//! a stripe form a binary hash tree, whose root the catalog holds, and the path lists the siblings from the leaf up.
//! So one hash in the catalog binds all of a stripe's documents. A free seat is all zeros, and so is its leaf.

use bytes::Bytes;
use lanternfold_scheme::{Scheme, Slot};

use crate::catalog::select::Mask;
use crate::catalog::{NameKey, Stripe};
use crate::trust::{Digest, Forged};

/// A document, ready for any seat.
#[derive(Clone, PartialEq, Eq)]
pub struct Seated {
    /// The hash of the document's name.
    pub name: NameKey,
    /// The document, as it was packed.
    pub bytes: Bytes,
    leaf: Digest,
}

/// What to fetch for a name at one snapshot, and how to recognise it. It tells the name, so it has no `Debug`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Location {
    /// The slot to retrieve.
    pub slot: Slot,
    pub(crate) name: NameKey,
    /// Of the slot's stripe.
    pub(crate) width: u32,
    pub(crate) digest: Digest,
}

impl Seated {
    /// # Panics
    /// If the document is longer than a seat holds.
    pub fn new(scheme: &Scheme, name: NameKey, bytes: Bytes) -> Self {
        static ZEROS: [u8; 4096] = [0; 4096];
        let padding = scheme.padded_bytes().checked_sub(scheme.binding_bytes() + bytes.len());
        let padding = padding.expect("the document fits a seat");
        let zeros = (0..padding).step_by(ZEROS.len()).map(|at| &ZEROS[..ZEROS.len().min(padding - at)]);
        let length = (bytes.len() as u32).to_le_bytes();
        let leaf = Digest::of_parts([&name.0.0[..], &length, &bytes].into_iter().chain(zeros));
        Self { name, bytes, leaf }
    }

    /// A stripe's digest, and the bytes of each of its seats.
    pub fn lay_out(scheme: &Scheme, width: u32, seats: &[Option<Self>]) -> (Digest, Vec<Vec<u8>>) {
        let (digest, levels) = tree(scheme, seats);
        let lay_out = |seat: usize, Self { name, bytes, .. }: &Self| {
            let mut contents = Vec::with_capacity(scheme.capacity(width));
            contents.extend(levels.iter().enumerate().flat_map(|(height, level)| level[(seat >> height) ^ 1].0));
            contents.extend(name.0.0);
            contents.extend((bytes.len() as u32).to_le_bytes());
            contents.extend_from_slice(bytes);
            assert!(contents.len() <= scheme.capacity(width), "the document fits its stripe");
            contents.resize(scheme.capacity(width), 0);
            contents
        };
        let seats = seats.iter().enumerate();
        (digest, seats.map(|(seat, taken)| taken.as_ref().map_or(Vec::new(), |one| lay_out(seat, one))).collect())
    }

    /// The documents in a stripe, checked against its digest, from the bytes of each of its seats.
    pub fn read_back(scheme: &Scheme, stripe: &Stripe, seats: Vec<Vec<u8>>) -> Result<Vec<Option<Self>>, Forged> {
        let read = |contents: Vec<u8>| {
            if contents.iter().all(|&byte| byte == 0) {
                return Ok(None);
            }
            let (name, length) = header(scheme, &contents).ok_or(Forged)?;
            Ok(Some(Self::new(scheme, name, Bytes::from(contents).slice(scheme.binding_bytes()..).split_to(length))))
        };
        let seats: Vec<_> = seats.into_iter().map(read).collect::<Result<_, _>>()?;
        if tree(scheme, &seats).0 == stripe.digest { Ok(seats) } else { Err(Forged) }
    }
}

impl Location {
    /// `one` if the condition holds, and otherwise `other`, with no branch.
    pub fn select(condition: bool, one: Self, other: Self) -> Self {
        let mask = Mask::of(condition);
        let (slot, width) = (Slot(mask.word(one.slot.0, other.slot.0)), mask.word(one.width, other.width));
        let [name, digest] = [(one.name.0, other.name.0), (one.digest, other.digest)].map(|(a, b)| mask.digest(a, b));
        Self { slot, name: NameKey(name), width, digest }
    }

    /// Verifies the lanes that were unfolded. Returns the document, or `None` if the snapshot has none of that name.
    ///
    /// Every decoded byte is hashed, in the same time for any document or none: damage aimed at bytes that went
    /// unchecked would reveal the document's length or seat by passing.
    pub fn open(&self, scheme: &Scheme, lanes: &[u8]) -> Result<Option<Vec<u8>>, Forged> {
        self.open_narrow(scheme, scheme, lanes)
    }

    /// As [`Self::open`], where only as many columns were fetched as the `narrow` scheme has. The rest count as zeros.
    pub fn open_narrow(&self, scheme: &Scheme, narrow: &Scheme, lanes: &[u8]) -> Result<Option<Vec<u8>>, Forged> {
        let mut padded = narrow.assemble(lanes, scheme.capacity(self.width));
        padded.resize(scheme.padded_bytes(), 0);
        if climb(scheme, scheme.stripe_and_seat(self.slot).1, &padded) != self.digest {
            return Err(Forged);
        }
        let (name, length) = header(scheme, &padded).ok_or(Forged)?;
        padded.drain(..scheme.binding_bytes());
        padded.truncate(length);
        Ok((name == self.name).then_some(padded))
    }
}

/// The digest under which the first seat of a stripe that does not exist verifies.
pub(crate) fn empty_digest(scheme: &Scheme) -> Digest {
    climb(scheme, 0, &vec![0; scheme.padded_bytes()])
}

/// The root that a seat's bytes lead to.
fn climb(scheme: &Scheme, seat: usize, padded: &[u8]) -> Digest {
    let (path, rest) = padded.split_at(32 * scheme.path_levels());
    path.as_chunks().0.iter().enumerate().fold(Digest::of(rest), |node, (height, &sibling)| {
        let (is_left, sibling) = (Mask::of(seat >> height & 1 == 0), Digest(sibling));
        let pair = [is_left.digest(node, sibling).0, is_left.digest(sibling, node).0];
        Digest::of(pair.as_flattened())
    })
}

/// The root, and each level below it from the leaves up.
fn tree(scheme: &Scheme, seats: &[Option<Seated>]) -> (Digest, Vec<Vec<Digest>>) {
    let leaf = |seat| seats.get(seat).and_then(Option::as_ref).map_or(Digest::default(), |one: &Seated| one.leaf);
    let (mut level, mut below) = ((0..1 << scheme.path_levels()).map(leaf).collect::<Vec<_>>(), Vec::new());
    while level.len() > 1 {
        let above = level.chunks(2).map(|pair| Digest::of([pair[0].0, pair[1].0].as_flattened())).collect();
        below.push(std::mem::replace(&mut level, above));
    }
    (level[0], below)
}

/// The name, and the length of the document if that lies within `contents`.
fn header(scheme: &Scheme, contents: &[u8]) -> Option<(NameKey, usize)> {
    let (name, rest) = contents.get(32 * scheme.path_levels()..)?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let length = u32::from_le_bytes(*length) as usize;
    (length <= rest.len()).then_some((NameKey(Digest(*name)), length))
}
