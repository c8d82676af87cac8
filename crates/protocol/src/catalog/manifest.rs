//! One commit's changes.

use bytes::Bytes;
use lanternfold_scheme::Slot;
use serde::{Deserialize, Serialize};

use crate::catalog::history::manifest_hash;
use crate::catalog::{
    ArchiveChanges, Arrival, CheckpointId, Details, Fork, Name, SnapshotId, Stripe, TextIndex, WideChanges,
};
use crate::trust::encoding::{FORMAT, Malformed, at_most, decode, encode, encode_after};
use crate::trust::{Digest, PublicKey, Roster, Signature, Statement};

/// 25 million documents at 24 to a stripe.
pub const MAX_STRIPES: u32 = 1 << 20;

/// Many times the names of the largest commit. Anyone can make up a manifest for a relay to fetch, and an empty item
/// takes far more memory than bytes.
const MOST_ITEMS: usize = 4096;

/// A [`Commit`] with the bytes that its hash is of.
#[derive(Debug)]
pub struct Manifest {
    commit: Commit,
    bytes: Bytes,
    /// The hash of the bytes alone.
    content: Digest,
    digest: Digest,
}

/// What a [`Manifest`] says.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commit {
    /// The root of the [history](crate::catalog::History) of all earlier snapshots. It comes first, so that a manifest can
    /// be hashed before it is decoded.
    pub history: Digest,
    /// The number of the snapshot that it makes.
    pub number: u64,
    /// The hash of the manifest before it.
    pub parent: Digest,
    /// Which librarian's try at this number it is.
    pub attempt: CommitAttempt,
    /// The version of the roster whose servers the librarian waited for. It never goes down.
    pub roster: u64,
    /// Where a newcomer starts.
    pub checkpoint: CheckpointId,
    /// The numbers of the checkpoints before that one, newest first. Manifests are kept back to the last of them.
    pub earlier_checkpoints: [u64; 3],
    /// The number of stripes afterwards.
    pub stripe_count: u32,
    /// How many of those hold blocks of the index of the text. A relay needs it for its probes.
    pub block_stripe_count: u32,
    /// `None` deletes.
    #[serde(deserialize_with = "stored_names")]
    pub names: Vec<(Name, Option<Entry>)>,
    /// The details of each of those names, in the same order. Names beyond the end of this list have none.
    #[serde(deserialize_with = "at_most::<MOST_ITEMS, _, _>")]
    pub details: Vec<Details>,
    /// Where those names lay before, which a reader cannot quickly tell from its index.
    #[serde(deserialize_with = "at_most::<MOST_ITEMS, _, _>")]
    pub vacated: Vec<Slot>,
    /// `None` is a stripe with no documents left.
    #[serde(deserialize_with = "at_most::<MOST_ITEMS, _, _>")]
    pub stripes: Vec<(u32, Option<Stripe>)>,
    /// The writes that this commit applies, [as they are listed](WriteId::listed), and whether each one's name existed before it.
    #[serde(deserialize_with = "at_most::<MOST_ITEMS, _, _>")]
    pub writes: Vec<(WriteId, bool)>,
    /// The index of the documents' text that this commit switches readers to, if it does.
    pub text_index: Option<TextIndex>,
    /// The wide rows that it drops and adds.
    pub wide: WideChanges,
    /// What it adds to the log and to the earlier versions. Readers pass over this.
    pub archive: ArchiveChanges,
    /// On its [`Approval`], where two librarians must sign. They are here so that whoever has the manifest can finish its
    /// commit, and they come last.
    #[serde(deserialize_with = "at_most::<2, _, _>")]
    pub signatures: Vec<(PublicKey, Signature)>,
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
        self.approval_in(library, &encode_after(vec![FORMAT], self)).expect("the signatures come last")
    }

    fn approval_in(&self, library: &PublicKey, encoded: &[u8]) -> Option<Approval> {
        Some(Approval(*library, Digest::of(encoded.strip_suffix(&encode(&self.signatures)[..])?)))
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
        Self(rand::random())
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
        let bytes = Bytes::from(encode_after(vec![FORMAT], &commit));
        let content = Digest::of(&bytes);
        Self { digest: manifest_hash(&commit.history, &content), commit, bytes, content }
    }

    /// For bytes from someone who is not trusted: they are decoded only once they are known to be the manifest `id`.
    pub fn parse_as(id: SnapshotId, bytes: Bytes) -> Result<Self, Malformed> {
        let history = bytes.get(1..).and_then(|body| body.first_chunk()).ok_or(Malformed)?;
        if manifest_hash(&Digest(*history), &Digest::of(&bytes)) != id.manifest {
            return Err(Malformed);
        }
        Self::parse(bytes).ok().filter(|manifest| manifest.number == id.number).ok_or(Malformed)
    }

    /// Reads a manifest. The caller must compare its [id](Self::id) with one that it trusts.
    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        let body = bytes.strip_prefix(&[FORMAT]).filter(|_| bytes.len() <= Self::MAX_BYTES);
        let commit: Commit = decode(body.ok_or(Malformed)?)?;
        if commit.checkpoint.number >= commit.number || commit.stripe_count.max(commit.block_stripe_count) > MAX_STRIPES
        {
            return Err(Malformed);
        }
        if commit.earlier_checkpoints.iter().any(|&earlier| earlier > commit.checkpoint.number) {
            return Err(Malformed);
        }
        let content = Digest::of(&bytes);
        Ok(Self { digest: manifest_hash(&commit.history, &content), commit, bytes, content })
    }

    /// Whether two of the librarians that are in office under `roster` have signed it.
    pub fn is_countersigned(&self, library: &PublicKey, roster: &Roster) -> bool {
        let Some(approval) = self.approval_in(library, &self.bytes) else { return false };
        let is_valid = |(key, signature): &(PublicKey, Signature)| {
            roster.librarians_in_office().any(|it| it.key == *key) && key.verify(&approval, signature).is_ok()
        };
        matches!(&self.signatures[..], [one, other] if one.0 != other.0 && is_valid(one) && is_valid(other))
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
}

impl std::ops::Deref for Manifest {
    type Target = Commit;

    fn deref(&self) -> &Commit {
        &self.commit
    }
}

/// Unlike any message from a person, a manifest may name the parts of long documents.
fn stored_names<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<(Name, Option<Entry>)>, D::Error> {
    let stored = |(name, entry): (&str, _)| Ok((Name::stored(name).map_err(serde::de::Error::custom)?, entry));
    at_most::<MOST_ITEMS, _, _>(from)?.into_iter().map(stored).collect()
}

/// A slot or a length tells the document as well as its name does.
impl std::fmt::Debug for Entry {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Entry(..)")
    }
}
