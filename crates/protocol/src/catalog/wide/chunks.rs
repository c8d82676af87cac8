//! A document that is too long for one request goes ahead of its write in *chunks*, each of which becomes one stripe.

use lanternfold_scheme::Scheme;
use serde::{Deserialize, Serialize};

use super::coding::{FIRST_NUMBER, digest_of, hash};
use super::{Stub, WideRow};
use crate::catalog::{CommitAttempt, Label, Limits, Name, Piece};
use crate::trust::Digest;
use crate::trust::encoding::{at_most, encode};

/// Which chunk of which upload. Its pieces' label is bound to that and to its bytes. So a write can name no pieces but its
/// own, and no stub but theirs: a document that failed every reader's verification would show who tried to read it again.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChunkId {
    /// The document's name.
    pub name: Name,
    /// Drawn at random for each upload. Servers must not learn it, or a label would confirm a guess at the name.
    pub salt: [u8; 16],
    /// Counted from 0.
    pub number: u16,
}

/// What a write says of the chunks that went ahead of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Shelved {
    /// As in their ids.
    pub salt: [u8; 16],
    /// The writer works these out for itself, so a librarian that codes a chunk wrongly cannot commit it.
    #[serde(deserialize_with = "at_most::<{ Limits::MOST_SLOTS }, _, _>")]
    pub labels: Vec<Label>,
    /// Of each range.
    #[serde(deserialize_with = "at_most::<{ Limits::MOST_SLOTS }, _, _>")]
    pub hashes: Vec<Digest>,
}

impl ChunkId {
    /// The length of every chunk but the last.
    pub fn chunk_bytes(scheme: &Scheme) -> usize {
        scheme.seats * scheme.slot_bytes
    }

    /// What servers know the upload by.
    pub fn upload(&self) -> [u8; 16] {
        *Digest::of(&self.salt).0.first_chunk().expect("a digest has 32 bytes")
    }

    /// Every share's piece of it.
    pub fn encode(&self, scheme: &Scheme, chunk: &[u8]) -> Vec<Piece> {
        self.hash_and_encode(scheme, chunk).1
    }

    /// The hashes of its ranges, and the label of its pieces.
    pub fn describe(&self, scheme: &Scheme, chunk: &[u8]) -> (Vec<Digest>, Label) {
        let (hashes, mut pieces) = self.hash_and_encode(scheme, chunk);
        (hashes, pieces.swap_remove(0).label)
    }

    fn hash_and_encode(&self, scheme: &Scheme, chunk: &[u8]) -> (Vec<Digest>, Vec<Piece>) {
        let ranges = Vec::from_iter(chunk.chunks(scheme.slot_bytes));
        let hashes = Vec::from_iter(ranges.iter().map(|range| hash(scheme.slot_bytes, range)));
        let pieces = WideRow::encode(scheme, self.attempt(chunk.len(), &hashes), self.number.into(), &ranges);
        (hashes, pieces)
    }

    fn attempt(&self, bytes: usize, hashes: &[Digest]) -> CommitAttempt {
        CommitAttempt::standing_for(&encode(&("chunk", self, bytes, hashes)))
    }
}

impl Shelved {
    /// The roots of its stripes, if they are those of an upload of this document under this name.
    pub fn roots(&self, scheme: &Scheme, name: &Name, stub: Stub) -> Option<Vec<Digest>> {
        let is_own = |(number, (label, hashes)): (u16, (&Label, &[Digest]))| {
            let (id, most) = (ChunkId { name: name.clone(), salt: self.salt, number }, ChunkId::chunk_bytes(scheme));
            let bytes = most.min((stub.stored as usize).saturating_sub(usize::from(number) * most));
            label.origin() == (id.attempt(bytes, hashes), FIRST_NUMBER | u32::from(number))
        };
        let is_whole = (self.hashes.len(), digest_of(&self.hashes)) == (stub.slots(), stub.digest)
            && self.labels.len() == stub.slots().div_ceil(scheme.seats)
            && (0..).zip(self.labels.iter().zip(self.hashes.chunks(scheme.seats))).all(is_own);
        is_whole.then(|| self.labels.iter().map(Label::root).collect())
    }
}

impl CommitAttempt {
    /// What stands for an attempt in the labels of stripes that are coded outside any commit.
    pub fn standing_for(occasion: &[u8]) -> Self {
        let digest = Digest::of(occasion);
        let [author, count] = [0, 1].map(|at| u64::from_le_bytes(digest.0.as_chunks().0[at]));
        Self { author, count }
    }
}
