//! From long documents to the pieces of wide rows, and back.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternfold_scheme::Scheme;
use serde::{Deserialize, Serialize};

use super::{Lodger, WideRow};
use crate::catalog::{CommitAttempt, Limits, Piece};
use crate::trust::{Digest, Forged};

/// No stripe or volume has such a number, so no two labels are alike.
pub(super) const FIRST_NUMBER: u32 = 1 << 31;

/// What stands for a long document in its seat, and in the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stub {
    /// Its length as it is stored. Zeros fill the rest of its ranges.
    pub(crate) stored: u32,
    pub(crate) slots: u16,
    /// The SHA-256 of the BLAKE3 hashes of its ranges.
    pub(crate) digest: Digest,
}

/// Checks all that a long retrieval decodes.
pub struct Ranges {
    scheme: Scheme,
    hashes: Vec<Digest>,
    /// Of the bytes that round the lanes up, ORed together.
    filler: u8,
}

impl Stub {
    pub(crate) fn of(slot_bytes: usize, slots: usize, stored: &[u8]) -> Self {
        let mut ranges = stored.chunks(slot_bytes);
        let hashes = Vec::from_iter((0..slots).map(|_| hash(slot_bytes, ranges.next().unwrap_or_default())));
        Self { stored: stored.len() as u32, slots: slots as u16, digest: digest_of(&hashes) }
    }

    /// Its length as it is stored.
    pub fn stored(&self) -> usize {
        self.stored as usize
    }

    /// How many ranges the document has.
    pub fn slots(&self) -> usize {
        self.slots.into()
    }

    /// Whether these are the bytes that it stands for.
    pub fn is_of(&self, scheme: &Scheme, stored: &[u8]) -> bool {
        self.slots() <= Limits::MOST_SLOTS && *self == Self::of(scheme.slot_bytes, self.slots(), stored)
    }

    /// Documents share a row only with those for which this is the same. The longest share none.
    pub fn size_group(&self) -> Option<usize> {
        Some(self.slots().next_power_of_two()).filter(|&slots| slots <= Limits::ENCLOSED_SLOTS)
    }
}

impl Ranges {
    /// Before the first range.
    pub fn new(scheme: Scheme) -> Self {
        Self { scheme, hashes: Vec::new(), filler: 0 }
    }

    /// Takes the lanes of the next range, and writes its slot's worth `into` the document. That is not verified yet.
    pub fn take(&mut self, lanes: &[u8], into: &mut [u8]) {
        let decoded = self.scheme.collect(lanes);
        let (range, filler) = decoded.split_at(self.scheme.slot_bytes);
        self.filler = filler.iter().fold(self.filler, |any, byte| any | byte);
        self.hashes.push(hash(range.len(), range));
        into.copy_from_slice(range);
    }

    /// Whether the ranges were this document and then zeros, or with none all zeros. Damage aimed at bytes that went
    /// unchecked would show, by passing, where the document ends.
    pub fn verify(&self, stub: Option<Stub>) -> Result<(), Forged> {
        let (own, rest) = self.hashes.split_at_checked(stub.map_or(0, |stub| stub.slots())).ok_or(Forged)?;
        let (digest, zeros) = (digest_of(own), hash(self.scheme.slot_bytes, &[]));
        let is_sound = stub.is_none_or(|stub| stub.digest == digest) & rest.iter().all(|hash| *hash == zeros);
        if is_sound && self.filler == 0 { Ok(()) } else { Err(Forged) }
    }
}

impl WideRow {
    /// Sorts documents into the rows that they are to have. Those of one size share, if they are enough to save room by it.
    pub fn arrange<T>(scheme: &Scheme, documents: Vec<(Lodger, T)>) -> Vec<Vec<(Lodger, T)>> {
        let (mut groups, mut rows) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        documents.into_iter().for_each(|one| groups.entry(one.0.stub.size_group()).or_default().push(one));
        for (group, mut rest) in groups {
            // The longest are left over, since they waste least in rows of their own.
            rest.sort_by_key(|(lodger, _)| std::cmp::Reverse((lodger.stub.slots, lodger.stub, lodger.key)));
            while !rest.is_empty() {
                let row = rest.split_off(rest.len().saturating_sub(scheme.seats));
                match group.is_some() && row.len() > row[0].0.stub.slots().min(scheme.seats / 2) {
                    true => rows.push(row),
                    false => rows.extend(row.into_iter().map(|one| vec![one])),
                }
            }
        }
        rows
    }

    /// What the seats of each stripe hold, in a row of these documents.
    pub fn lay_out(scheme: &Scheme, documents: &[(Lodger, Bytes)]) -> Vec<Vec<Bytes>> {
        let slots = documents.iter().map(|(lodger, _)| lodger.stub.slots()).max().unwrap_or(0);
        let range = |stored: &Bytes, number: usize| {
            let [start, end] = [number, number + 1].map(|at| stored.len().min(at * scheme.slot_bytes));
            stored.slice(start..end)
        };
        let by_range = (0..slots).map(|number| Vec::from_iter(documents.iter().map(|(_, it)| range(it, number))));
        match documents {
            [_] => Vec::from_iter(by_range.flatten()).chunks(scheme.seats).map(<[_]>::to_vec).collect(),
            _ => by_range.collect(),
        }
    }

    /// Every share's piece of a stripe with these ranges, which is the `nth` wide one of its attempt.
    pub fn encode(scheme: &Scheme, attempt: CommitAttempt, nth: u32, ranges: &[impl AsRef<[u8]>]) -> Vec<Piece> {
        let longest = ranges.iter().map(|range| range.as_ref().len()).max().unwrap_or(0);
        let width = width_for(scheme, longest);
        let seat = |seat: usize| dealt(scheme, width, ranges.get(seat).map_or(&[], AsRef::as_ref));
        Piece::encode(scheme, attempt, FIRST_NUMBER | nth, width, &Vec::from_iter((0..scheme.seats).map(seat)))
    }

    /// The same where every seat has this range, for a small part of the work.
    pub fn encode_alike(scheme: &Scheme, attempt: CommitAttempt, nth: u32, range: &[u8]) -> Vec<Piece> {
        Piece::encode_alike(scheme, attempt, FIRST_NUMBER | nth, dealt(scheme, width_for(scheme, range.len()), range))
    }

    /// Adds the ranges in its next stripe to the `documents`, one for each lodger, from as many pieces as there are seats.
    pub fn decode(&self, scheme: &Scheme, pieces: &[(usize, Piece)], documents: &mut [Vec<u8>]) -> Result<(), Forged> {
        let known = Vec::from_iter(pieces.iter().map(|(share, piece)| (*share, &piece.data[..])));
        let length = known[0].1.len();
        if length == 0 || length % scheme.capacity(64) != 0 || known.iter().any(|(_, data)| data.len() != length) {
            return Err(Forged);
        }
        for (seat, lanes) in scheme.extract(&known, &vec![length; scheme.seats]).into_iter().enumerate() {
            let at = if self.is_shared() { seat } else { 0 };
            if let Some((document, lodger)) = documents.get_mut(at).zip(self.lodgers.get(at)) {
                let mut range = scheme.collect(&lanes);
                range.resize(scheme.slot_bytes.min(lodger.stub.stored as usize - document.len()), 0);
                document.extend_from_slice(&range);
            }
        }
        Ok(())
    }
}

fn width_for(scheme: &Scheme, longest_range: usize) -> u32 {
    longest_range.max(1).div_ceil(scheme.lanes).next_multiple_of(64) as u32
}

fn dealt(scheme: &Scheme, width: u32, range: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(scheme.capacity(width));
    bytes.extend_from_slice(range);
    bytes.resize(scheme.capacity(width), 0);
    scheme.deal(&bytes)
}

/// Of a range with its padding.
pub(super) fn hash(slot_bytes: usize, range: &[u8]) -> Digest {
    Digest(blake3::Hasher::new().update(range).update(&vec![0; slot_bytes - range.len()]).finalize().into())
}

pub(super) fn digest_of(hashes: &[Digest]) -> Digest {
    Digest::of_parts(hashes.iter().map(|hash| &hash.0[..]))
}
