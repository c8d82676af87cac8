//! A reader's side of the directory: which bucket to fetch, and what the answer says. Both take the same time for every
//! name, and for every answer.

use std::sync::Arc;

use lanternfold_scheme::{Scheme, Slot};
use serde::{Deserialize, Serialize};

use super::{bucket, joined};
use crate::catalog::select::Mask;
use crate::catalog::{Commit, Location, NameKey};
use crate::trust::Digest;
use crate::trust::encoding::at_most;

/// What a reader holds of the directory at one snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Guide {
    root: Digest,
    /// By bucket.
    fences: Arc<Vec<Fence>>,
    is_large: bool,
    /// The seats and the width of the stripes whose keys a reader keeps even then.
    pub(crate) stripes_of_blocks: (u32, u32),
}

/// What a commit says of the directory after it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryChanges {
    pub(super) root: Digest,
    /// How many stripes of buckets it has. A relay needs that for its probes.
    pub stripes: u32,
    /// Of the new buckets.
    #[serde(deserialize_with = "at_most::<{ 1 << 16 }, _, _>")]
    pub(super) fences: Vec<Fence>,
}

/// A bucket's lowest key, with its bits reversed. It is a round number, so that makes it short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fence(u64);

/// Where a name lies. It tells the name, so it has no `Debug`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub(crate) slot: u32,
    /// The [short id](crate::catalog::RowId::short) of the last wide row that had it, or 0.
    pub(crate) row: u64,
    /// In that row.
    pub(crate) seat: u32,
    /// The low bits of the last snapshot that changed its details while the library was large, or 0.
    #[serde(with = "postcard::fixint::le")]
    pub(crate) redescribed: u32,
    /// Whether the look-up failed its verification. The name is then nowhere, and the retrieval that follows fails its own.
    pub is_forged: bool,
}

impl Whereabouts {
    /// Those of a name that is absent.
    pub const NOWHERE: Self = Self { slot: u32::MAX, row: 0, seat: 0, redescribed: 0, is_forged: false };

    /// Whether the name was found.
    pub fn exists(&self) -> bool {
        self.slot != Self::NOWHERE.slot
    }
}

impl DirectoryChanges {
    /// What the next commit says, if it changes no name.
    pub fn unchanged(&self) -> Self {
        Self { fences: Vec::new(), ..*self }
    }
}

impl Guide {
    pub(super) fn new(scheme: &Scheme, all: &DirectoryChanges, is_large: bool) -> Self {
        let width = scheme.for_blocks().map_or(u32::MAX, |narrow| narrow.answer_bytes() as u32);
        let stripes_of_blocks = (scheme.seats as u32, width);
        Self { root: all.root, fences: all.fences.clone().into(), is_large, stripes_of_blocks }
    }

    pub(crate) fn is_large(&self) -> bool {
        self.is_large
    }

    /// Returns what [`Self::back_at`] takes to undo it.
    pub(crate) fn apply(&mut self, commit: &Commit) -> (Digest, usize) {
        let changes = &commit.directory;
        let before = (std::mem::replace(&mut self.root, changes.root), self.fences.len());
        if !changes.fences.is_empty() {
            Arc::make_mut(&mut self.fences).extend(&changes.fences);
        }
        self.is_large |= commit.is_large();
        before
    }

    pub(crate) fn back_at(&self, (root, buckets): (Digest, usize)) -> Self {
        let fences =
            if buckets < self.fences.len() { self.fences[..buckets].to_vec().into() } else { self.fences.clone() };
        Self { root, fences, ..*self }
    }

    /// How many stripes a look-up's queries cover.
    pub fn stripes(&self, scheme: &Scheme) -> usize {
        self.fences.len().div_ceil(scheme.seats)
    }

    /// Among those stripes, the bucket that has `name` if any has.
    pub fn bucket_of(&self, name: &NameKey) -> Location {
        let (key, mut nearest, mut found) = (name.short(), 0, 0);
        for (number, fence) in (0..).zip(self.fences.iter().map(|fence| fence.0.reverse_bits())) {
            let is_nearer = Mask::of((nearest <= fence) & (fence <= key));
            (nearest, found) = (is_nearer.long_word(fence, nearest), is_nearer.word(number, found));
        }
        Location { slot: Slot(found), name: *name, digest: self.root, berth: (0, 0) }
    }

    /// What the lanes that were unfolded for `bucket` say of its name.
    ///
    /// Every byte is checked, the filler too: damage that passed unnoticed for some seats would tell those from the others.
    pub fn open(scheme: &Scheme, bucket: &Location, lanes: &[u8]) -> Whereabouts {
        let lanes = lanes.chunks(lanes.len() / scheme.lanes);
        let (bytes, proof): (Vec<_>, Vec<_>) =
            lanes.map(|it| it.split_at(it.len() - scheme.bucket_proof_bytes() / scheme.lanes)).unzip();
        let (bytes, proof) = (bytes.concat(), Vec::from_iter(proof.concat().as_chunks().0.iter().copied().map(Digest)));
        let ((leaves, rest), (stripe, seat)) = (proof.split_at(scheme.seats), scheme.stripe_and_seat(bucket.slot));
        let (path, filler) = rest.split_at(Scheme::DIRECTORY_HEIGHT);

        let pick = |own, (at, &leaf): (usize, &Digest)| Mask::of(at == seat).digest(leaf, own);
        let leaf = leaves.iter().enumerate().fold(Digest::default(), pick);
        let root = path.iter().enumerate().fold(joined(leaves), |node, (height, &sibling)| {
            let is_left = Mask::of(stripe >> height & 1 == 0);
            joined(&[is_left.digest(node, sibling), is_left.digest(sibling, node)])
        });
        let pairs = [(leaf, Digest::of(&bytes)), (root, bucket.digest)].into_iter();
        let pairs = pairs.chain(filler.iter().map(|&filler| (filler, Digest::default())));
        let wrong = pairs.flat_map(|(one, other)| one.0.into_iter().zip(other.0)).fold(0, |all, (a, b)| all | (a ^ b));

        let (Whereabouts { slot, row, seat, redescribed, .. }, is_its_bucket) =
            bucket::search(&bytes, bucket.name.short());
        let is_right = (wrong == 0) & is_its_bucket;
        let mask = Mask::of(is_right);
        let slot = mask.word(slot, Whereabouts::NOWHERE.slot);
        let [seat, redescribed] = [seat, redescribed].map(|word| mask.word(word, 0));
        Whereabouts { slot, row: mask.long_word(row, 0), seat, redescribed, is_forged: !is_right }
    }
}

impl From<u64> for Fence {
    fn from(key: u64) -> Self {
        Self(key.reverse_bits())
    }
}
