//! The messages of a library in which [two librarians sign each commit](crate::trust::Roster::checks_commits).

use serde::{Deserialize, Serialize};

use crate::catalog::{CheckpointId, CommitAttempt, Head, Person, SnapshotId};
use crate::keyring::Generation;
use crate::messages::Lacking;
use crate::trust::encoding::{at_most, encode};
use crate::trust::{Digest, PublicKey, Signature, Statement};
use crate::warrant::{AnyWrite, Intent, Stamp};

/// To a librarian, which replies once it has found afresh that it could commit. The writer has signed nothing yet, so a
/// refusal of this binds even a thief.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetClearance;

/// The reply to [`GetClearance`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Clearance {
    /// The newest snapshot.
    pub snapshot: u64,
    /// The other librarians', and then its own, which covers those.
    #[serde(deserialize_with = "at_most::<{ Stamp::MOST }, _, _>")]
    pub stamps: Vec<Stamp>,
}

/// To another librarian, which replies with the time if it could check a commit.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetStamp;

/// To another librarian: check this write's warrant, and keep the write for a [`Countersign`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Witness {
    /// As its writer sent it.
    pub write: AnyWrite,
    /// The librarian that it was sent to.
    pub from: PublicKey,
    /// Whom that one will log.
    pub by: Option<Person>,
    /// When it came, for guessing the century of a date.
    pub unix_seconds: u64,
    /// What both seal it under.
    pub generation: Generation,
}

impl Witness {
    /// The hash of all that goes into a commit with the write, whose `intent` this is.
    pub fn digest(&self, intent: &Intent) -> Digest {
        Digest::of(&encode(&(intent, &self.by, self.unix_seconds, self.generation)))
    }
}

/// To another librarian: make the commit that follows from these choices, and sign it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Countersign(pub Box<Choices>);

/// All that the librarian which proposes a commit decides. The rest follows from the parent and the writes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Choices {
    /// The snapshot that it changes.
    pub parent: SnapshotId,
    /// The version of the roster.
    pub roster: u64,
    /// Whose try it is.
    pub attempt: CommitAttempt,
    /// The writes that it applies, in order, each by its [digest](Witness::digest).
    #[serde(deserialize_with = "at_most::<{ Choices::MOST_WRITES }, _, _>")]
    pub applied: Vec<Digest>,
    /// Those that it turns down.
    #[serde(deserialize_with = "at_most::<{ Choices::MOST_WRITES }, _, _>")]
    pub turned_down: Vec<Digest>,
    /// The time that the log gives.
    pub unix_seconds: u64,
    /// The library's age, by which earlier versions expire.
    pub age_ms: u64,
    /// About how many bytes of pieces it may have.
    pub room_bytes: usize,
    /// Whether it also empties sparse stripes, and erases unused blocks and purged versions.
    pub housekeeping: bool,
    /// Whether it leaves old volumes unread, since two librarians may differ over which can be read.
    pub is_cautious: bool,
    /// The roots of what the servers have lost, and the librarians still have in memory.
    #[serde(deserialize_with = "at_most::<{ Lacking::MOST }, _, _>")]
    pub remembered: Vec<Digest>,
    /// Stripes that could not be read back, and so take nothing new.
    #[serde(deserialize_with = "at_most::<{ Lacking::MOST }, _, _>")]
    pub avoided: Vec<u32>,
    /// The roots of what its writes would reuse, and too few servers hold. Those are coded anew.
    #[serde(deserialize_with = "at_most::<{ Lacking::MOST }, _, _>")]
    pub scarce: Vec<Digest>,
    /// The new checkpoint that it names, if any.
    pub naming: Option<Naming>,
}

impl Choices {
    /// Bounds a commit's memory, and the wait of the writes behind it.
    pub const MOST_WRITES: usize = 512;
}

/// A checkpoint that the servers have built.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Naming {
    /// The checkpoint.
    pub checkpoint: CheckpointId,
    /// Whether all manifests before it may go, as after a purge.
    pub ends_history: bool,
}

/// The reply to [`Countersign`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Verdict {
    /// On the commit as it came out there.
    Signed(Signature),
    /// It cannot answer for these writes.
    Doubts(#[serde(deserialize_with = "at_most::<{ 2 * Choices::MOST_WRITES }, _, _>")] Vec<Digest>),
    /// By its own clock the library is younger.
    TooOld,
}

/// To a server, which signs that it has applied `head`, and has on disk its pieces of all that was written from snapshot
/// `since` on. A countersigned commit can still be published without its pieces.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct GetPledge {
    /// A recent head.
    pub head: Head,
    /// The snapshot that a receipt names.
    pub since: u64,
    /// Whether it is also to settle that one.
    pub is_settled: bool,
}

#[derive(Serialize)]
struct Pledged(PublicKey, SnapshotId, u64, bool);

impl Statement for Pledged {
    const PURPOSE: &'static str = "lanternfold pledge 1";
}

impl GetPledge {
    /// What a server of this library signs in reply.
    pub fn statement(&self, library: PublicKey) -> impl Statement + use<> {
        Pledged(library, self.head.id, self.since, self.is_settled)
    }
}
