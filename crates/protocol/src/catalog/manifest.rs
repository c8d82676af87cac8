//! One commit's changes.
//!
//! A manifest has a *front*, which is what its hash is of, and a *back*, whose hash the front has. All that grows with the
//! number of writes is in the back, so a device can follow an import by the fronts alone.

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_scheme::Slot;
use serde::{Deserialize, Serialize};

use crate::catalog::history::manifest_hash;
use crate::catalog::{
    ArchiveChanges, Arrival, Brief, CheckpointId, DirectoryChanges, Fork, Placing, Region, SnapshotId, Stripe,
    TextIndex, WideChanges,
};
use crate::fresh;
use crate::trust::encoding::{FORMAT, Malformed, at_most, decode, decode_sharing, encode, shared, trailing};
use crate::trust::{Digest, PublicKey, Roster, Signature, Statement};

/// 25 million documents at 24 to a stripe.
pub const MAX_STRIPES: u32 = 1 << 20;

/// Many times the names of the largest commit. Anyone can make up a manifest for a relay to fetch, and an empty item
/// takes far more memory than bytes.
const MOST_ITEMS: usize = 4096;

/// Before the fields of the front: the format, the hash of the back, and the length of those fields.
const PREAMBLE_BYTES: usize = 1 + size_of::<Digest>() + size_of::<u32>();

/// A [`Commit`] with the bytes that its hash is of.
#[derive(Debug)]
pub struct Manifest {
    commit: Commit,
    bytes: Bytes,
    front_bytes: usize,
    /// The hash of the front alone.
    content: Digest,
    digest: Digest,
}

/// What a [`Manifest`] says. Serde covers the front, and the fields that it skips are the back.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commit {
    /// The root of the [history](crate::catalog::History) of all earlier snapshots. It comes first, so that a manifest can
    /// be hashed before it is decoded.
    pub history: Digest,
    /// The number of the snapshot that it makes.
    pub number: u64,
    /// The hash of the manifest before it.
    pub parent: Digest,
    /// The version of the roster whose servers the librarian waited for. It never goes down.
    pub roster: u64,
    /// Where a newcomer starts.
    pub checkpoint: CheckpointId,
    /// The numbers of the checkpoints before that one, newest first. Manifests are kept back to the last of them.
    pub earlier_checkpoints: [u64; 3],
    /// The number of stripes afterwards.
    pub stripe_count: u32,
    /// Without a `placing`, how many of those hold blocks of the index of the text. See [`Self::size_of`].
    pub block_stripe_count: u32,
    /// The number of names afterwards, those of blocks too.
    pub documents: u64,
    /// See [`WideIndex::longest_plain`](crate::catalog::WideIndex::longest_plain).
    pub longest_plain: u32,
    /// `None` is a stripe with no documents left.
    #[serde(deserialize_with = "at_most::<MOST_ITEMS, _, _>")]
    pub stripes: Vec<(u32, Option<Stripe>)>,
    /// The index of the documents' text that this commit switches readers to, if it does.
    pub text_index: Option<TextIndex>,
    /// The directory afterwards.
    pub directory: DirectoryChanges,
    /// Only a large library's commits have one.
    pub brief: Option<Brief>,
    /// The regions afterwards. Commits have one from the first block on, since until then every stripe's place is its number.
    #[serde(with = "trailing", skip_serializing_if = "trailing::is_absent")]
    pub placing: Option<Placing>,

    /// Which librarian's try at this number it is.
    #[serde(skip)]
    pub attempt: CommitAttempt,
    /// The wide rows that it drops and adds.
    #[serde(skip)]
    pub wide: WideChanges,
    /// One for each name that it changes.
    #[serde(skip)]
    pub moves: Vec<Move>,
    /// Those names, with their entries and details, as a sealed run. [`Manifest::tables`] opens it.
    #[serde(skip)]
    pub named: Bytes,
    /// The writes that this commit applies, [as they are listed](WriteId::listed), and whether each one's name existed before it.
    #[serde(skip)]
    pub writes: Vec<(WriteId, bool)>,
    /// What it adds to the log and to the earlier versions. Readers pass over this.
    #[serde(skip)]
    pub archive: ArchiveChanges,
    /// On its [`Approval`], where two librarians must sign. They are here so that whoever has the manifest can finish its
    /// commit, and they come last.
    #[serde(skip)]
    pub signatures: Vec<(PublicKey, Signature)>,
}

/// The back of a manifest, as [`Commit::back`] writes it.
#[derive(Deserialize)]
struct Back {
    attempt: CommitAttempt,
    wide: WideChanges,
    #[serde(deserialize_with = "at_most::<MOST_ITEMS, _, _>")]
    moves: Vec<Move>,
    #[serde(deserialize_with = "shared")]
    named: Bytes,
    #[serde(deserialize_with = "at_most::<MOST_ITEMS, _, _>")]
    writes: Vec<(WriteId, bool)>,
    archive: ArchiveChanges,
    #[serde(deserialize_with = "at_most::<2, _, _>")]
    signatures: Vec<(PublicKey, Signature)>,
}

/// What a commit does to one name, as far as anyone can tell who cannot read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The [short hash](crate::catalog::NameKey::short) of the name.
    #[serde(with = "postcard::fixint::le")]
    pub key: u64,
    /// Where it lay before, unless it is new.
    pub from: Option<Slot>,
    /// Where it lies afterwards, unless it is deleted.
    pub to: Option<Slot>,
    /// Whether a large library gives the name other bytes or details. That tells a search not to trust the index about it.
    pub is_redescribed: bool,
}

/// A librarian's word that a commit does what its writers signed, and no more. It does not say that the commit was made.
#[derive(Clone, Copy, Serialize)]
pub struct Approval(PublicKey, Digest);

impl Statement for Approval {
    const PURPOSE: &'static str = "lanternfold approval 1";
}

impl Commit {
    /// What the librarians of this library sign.
    pub fn approval(&self, library: &PublicKey) -> Approval {
        self.approval_in(library, &encode(self), &self.back()).expect("the signatures come last")
    }

    /// How many places a region has afterwards. A relay needs that for its probes.
    pub fn size_of(&self, region: Region) -> usize {
        match (&self.placing, region) {
            (Some(placing), _) => placing.size(region),
            (None, Region::Documents) => self.stripe_count as usize,
            (None, Region::Blocks) => self.block_stripe_count as usize,
            (None, Region::Dealt) => 0,
        }
    }

    fn approval_in(&self, library: &PublicKey, fields: &[u8], back: &[u8]) -> Option<Approval> {
        let unsigned = back.strip_suffix(&encode(&self.signatures)[..])?;
        Some(Approval(*library, Digest::of_parts([&[FORMAT], fields, unsigned])))
    }

    fn back(&self) -> Vec<u8> {
        let Self { attempt, wide, moves, named, writes, archive, signatures, .. } = self;
        encode(&(attempt, wide, moves, named, writes, archive, signatures))
    }
}

/// One try at a commit. By making the next, a librarian gives up this one for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitAttempt {
    /// One start of one librarian.
    pub author: u64,
    /// Rises with each try of this author at one number.
    pub count: u64,
}

impl CommitAttempt {
    /// The same, marked as this librarian's and as following snapshot `parent`. A thief could otherwise have servers drop
    /// what another has staged, or give a new stripe the root of one that they are about to remove.
    pub fn by(self, librarian: &PublicKey, parent: u64) -> Self {
        let mark = u64::from(u16::from_le_bytes([librarian.0[0], librarian.0[1]]));
        Self {
            author: mark << 48 | self.author & (u64::MAX >> 16),
            count: parent << 32 | self.count & (u64::MAX >> 32),
        }
    }
}

/// Where a document lies, or the stub of a long one.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Where the document lies.
    pub slot: Slot,
    /// How many bytes lie there. Librarians plan by it.
    pub stored: u32,
    /// Of the whole document, before compression.
    pub length: u32,
    /// With more than one it is long, and a wide row has its bytes.
    pub slots: u16,
    /// Whether it is the text of a long PDF, and goes when that is replaced or deleted.
    pub is_text: bool,
}

impl Entry {
    /// Whether a plain retrieval brings only its stub.
    pub fn is_long(&self) -> bool {
        self.slots > 1
    }
}

/// Drawn at random by a writer, and the same in every retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriteId(pub [u8; 16]);

impl WriteId {
    /// One that no other write has.
    pub fn random() -> Self {
        Self(fresh::random())
    }

    /// The id of one write of several. Knowing some of them tells nobody the others.
    pub fn derive(&self, number: u64) -> Self {
        let digest = Digest::of_parts([&self.0[..], &number.to_le_bytes()]);
        Self(*digest.0.first_chunk().expect("an id is shorter than a digest"))
    }

    /// What a manifest lists in its place. It covers the write's `content`, or whoever knew the id could earn its receipt
    /// with another write.
    pub fn listed(&self, round: u32, content: Digest) -> Self {
        let digest = Digest::of_parts([&self.0[..], &round.to_le_bytes(), &content.0]);
        Self(*digest.0.first_chunk().expect("an id is shorter than a digest"))
    }

    /// What a manifest lists in place of this listed id, to bar the write for good.
    pub fn turned_down(&self) -> Self {
        self.derive(0)
    }

    /// What a manifest lists right after this listed id, if the write is a `give-up`.
    pub fn given_up(&self) -> Self {
        self.derive(1)
    }
}

/// What became of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The snapshot that applied the write.
    pub snapshot: u64,
    /// Whether the name had a document just before. For a write to the index, whether it took effect.
    pub existed: bool,
}

impl Manifest {
    /// Nearly twice the largest commit. A longer one would not fit a page.
    pub const MAX_BYTES: usize = 2 << 20;

    /// Encodes and hashes a commit.
    pub fn new(commit: Commit) -> Self {
        let (fields, back) = (encode(&commit), commit.back());
        let length = (fields.len() as u32).to_le_bytes();
        let bytes = Bytes::from([&[FORMAT][..], &Digest::of(&back).0, &length, &fields, &back].concat());
        let front_bytes = bytes.len() - back.len();
        let content = Digest::of(&bytes[..front_bytes]);
        Self { digest: manifest_hash(&commit.history, &content), commit, bytes, front_bytes, content }
    }

    /// For bytes from someone who is not trusted: they are decoded only once they are known to be the manifest `id`.
    pub fn parse_as(id: SnapshotId, bytes: Bytes) -> Result<Self, Malformed> {
        Self::front_of(Some(id), &bytes)?.with_back(bytes)
    }

    /// Reads a manifest. The caller must compare its [id](Self::id) with one that it trusts.
    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        Self::front_of(None, &bytes)?.with_back(bytes)
    }

    fn front_of(id: Option<SnapshotId>, bytes: &Bytes) -> Result<Self, Malformed> {
        let (preamble, rest) = bytes.split_first_chunk::<PREAMBLE_BYTES>().ok_or(Malformed)?;
        let length = u32::from_le_bytes(*preamble.last_chunk().expect("it ends with the length")) as usize;
        let history = rest.get(..length).and_then(|fields| fields.first_chunk()).ok_or(Malformed)?;
        let front = bytes.slice(..PREAMBLE_BYTES + length);
        let content = Digest::of(&front);
        let digest = manifest_hash(&Digest(*history), &content);
        if preamble[0] != FORMAT || bytes.len() > Self::MAX_BYTES || id.is_some_and(|id| id.manifest != digest) {
            return Err(Malformed);
        }
        let commit: Commit = decode(&rest[..length])?;
        let is_sound = id.is_none_or(|id| id.number == commit.number)
            && commit.checkpoint.number < commit.number
            && commit.stripe_count.max(commit.directory.stripes) <= MAX_STRIPES
            && Region::ALL.iter().all(|&region| commit.size_of(region) <= MAX_STRIPES as usize)
            && commit.earlier_checkpoints.iter().all(|&earlier| earlier <= commit.checkpoint.number);
        is_sound.then_some(Self { commit, front_bytes: front.len(), bytes: front, content, digest }).ok_or(Malformed)
    }

    /// `bytes` begin with this front.
    fn with_back(self, bytes: Bytes) -> Result<Self, Malformed> {
        let back = &bytes[self.front_bytes..];
        if !bytes[1..].starts_with(&Digest::of(back).0) {
            return Err(Malformed);
        }
        let Back { attempt, wide, moves, named, writes, archive, signatures } = decode_sharing(&bytes.slice_ref(back))?;
        Ok(Self {
            commit: Commit { attempt, wide, moves, named, writes, archive, signatures, ..self.commit },
            bytes,
            ..self
        })
    }

    /// The start of its bytes, which is enough to check its hash.
    pub fn front(&self) -> Bytes {
        self.bytes.slice(..self.front_bytes)
    }

    /// As much of it as the index needs: in a large library its front, and otherwise all.
    pub fn for_the_index(self: &Arc<Self>) -> Arc<Self> {
        if !(self.is_large() && self.is_whole()) {
            return self.clone();
        }
        Self::front_of(None, &Bytes::copy_from_slice(&self.front())).expect("it was parsed before").into()
    }

    /// Reads [so much](Self::for_the_index), or more. Without an `id` it is as [`Self::parse`].
    pub fn parse_for_the_index(id: Option<SnapshotId>, bytes: Bytes) -> Result<Self, Malformed> {
        let front = Self::front_of(id, &bytes)?;
        if front.is_large() && front.front_bytes == bytes.len() { Ok(front) } else { front.with_back(bytes) }
    }

    /// Whether it has its back.
    pub fn is_whole(&self) -> bool {
        self.bytes.len() > self.front_bytes
    }

    /// Whether two of the librarians that are in office under `roster` have signed it.
    pub fn is_countersigned(&self, library: &PublicKey, roster: &Roster) -> bool {
        let (front, back) = self.bytes.split_at(self.front_bytes);
        let Some(approval) = self.approval_in(library, &front[PREAMBLE_BYTES..], back) else { return false };
        roster.two_librarians_signed(&approval, &self.signatures)
    }

    pub(crate) fn content(&self) -> Digest {
        self.content
    }

    /// The snapshot that it makes.
    pub fn id(&self) -> SnapshotId {
        SnapshotId { number: self.number, manifest: self.digest }
    }

    /// The snapshot that it changes.
    pub fn parent_id(&self) -> SnapshotId {
        SnapshotId { number: self.number - 1, manifest: self.parent }
    }

    pub(crate) fn follows(&self, snapshot: SnapshotId) -> Result<(), Fork> {
        if self.parent_id() == snapshot { Ok(()) } else { Err(Fork(snapshot.number)) }
    }

    /// Its encoding, which is what is hashed, stored and sent.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The roots of the stripes and then of the volumes that it writes. Pieces are staged in this order.
    pub fn coded(&self) -> impl Iterator<Item = Digest> {
        let stripes = self.stripes.iter().filter_map(|(_, stripe)| stripe.as_ref());
        stripes.map(|stripe| stripe.root).chain(self.on_disk_alone())
    }

    /// The last of those, which stay on the servers' disks: the volumes, and then the wide stripes.
    pub fn on_disk_alone(&self) -> impl Iterator<Item = Digest> {
        self.archive.written().map(|coded| coded.root).chain(self.wide.roots(Arrival::Staged))
    }

    /// The roots of the wide stripes that it adds, and whose pieces went ahead of it.
    pub fn shelved(&self) -> impl Iterator<Item = Digest> {
        self.wide.roots(Arrival::Shelved)
    }

    /// Whoever knows this snapshot or a later one can catch up from manifests alone.
    pub fn log_start(&self) -> u64 {
        self.earlier_checkpoints[2]
    }

    /// Whether it gives up what was lost. Such a commit has no other write.
    pub fn gives_up(&self) -> bool {
        matches!(self.writes[..], [(write, _), (mark, _), ..] if mark == write.given_up())
    }

    /// The last snapshot that it shows to be a purge, or the checkpoint after one, or else 0. Manifests up to that number, and
    /// checkpoints before it, may have a purged title. It shows that until the third checkpoint afterwards.
    pub fn purged_up_to(&self) -> u64 {
        match self.earlier_checkpoints {
            _ if !self.archive.purged.is_empty() => self.number,
            [_, second, third] if second == third => third,
            _ => 0,
        }
    }
}

impl Roster {
    /// Whether these are the signatures of two of the librarians that are in office.
    pub fn two_librarians_signed(&self, statement: &impl Statement, signatures: &[(PublicKey, Signature)]) -> bool {
        let is_valid = |(key, signature): &(PublicKey, Signature)| {
            self.librarians_in_office().any(|it| it.key == *key) && key.verify(statement, signature).is_ok()
        };
        matches!(signatures, [one, other] if one.0 != other.0 && is_valid(one) && is_valid(other))
    }
}

impl std::ops::Deref for Manifest {
    type Target = Commit;

    fn deref(&self) -> &Commit {
        &self.commit
    }
}

/// A slot or a length tells the document as well as its name does.
impl std::fmt::Debug for Entry {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Entry(..)")
    }
}
