//! What lies in the [archive](crate::catalog::Archive)'s volumes, and how they are coded.

use bytes::Bytes;
use lanternfold_scheme::Scheme;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::catalog::{Coded, CommitAttempt, Details, Name, Piece};
use crate::keyring::{CollectionId, Keyring, Sealer, Unopened};
use crate::trust::PublicKey;
use crate::trust::encoding::{Malformed, decode, encode};

const PURPOSE: &str = "archive";

/// A volume is a list of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// The first entry of the page, or the entry that replaced or deleted the version.
    pub entry: u64,
    /// A [`LogPage`] or a [`Version`], encoded and [sealed](Self::seal).
    pub bytes: Bytes,
}

impl Item {
    /// In place of an entry's number, marks an item of the log that is no page. Some pages before it were lost, and its
    /// bytes are a [`Loss`].
    pub const AFTER_A_LOSS: u64 = u64::MAX;
    /// Likewise marks an empty item that is no page. The pages before it came from an export, and their snapshots are
    /// another library's.
    pub const AFTER_A_MOVE: u64 = u64::MAX - 1;

    /// A page tells of many collections, so the sealer must be the [staff's](CollectionId::STAFF), which no reader has.
    pub fn seal(staff: &Sealer, entry: u64, contents: &impl Serialize) -> Self {
        Self { entry, bytes: staff.seal(PURPOSE, &entry.to_le_bytes(), &encode(contents)).into() }
    }

    /// Its contents.
    pub fn open<T: DeserializeOwned>(&self, keyring: &Keyring) -> Result<T, Unopened> {
        let plain = keyring.open(CollectionId::STAFF, PURPOSE, &self.entry.to_le_bytes(), &self.bytes)?;
        decode(&plain).map_err(|_| Unopened::Damaged)
    }
}

/// Where the log stood when some of its pages were given up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Loss {
    /// The hashes go on from here.
    pub end: super::LogEnd,
    /// None of the lost pages is of a later snapshot.
    pub snapshot: u64,
}

/// One commit's part of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogPage {
    /// The snapshot that it made.
    pub snapshot: u64,
    /// By the librarian's clock. Nothing but people and their questions rests on it.
    pub unix_seconds: u64,
    /// In the order in which they took effect.
    pub entries: Vec<LogEntry>,
}

/// One write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// Who made it.
    pub by: Person,
    /// The document's name.
    pub name: Name,
    /// What was done.
    pub action: Action,
    /// Whether the name had a document just before.
    pub existed: bool,
}

impl LogEntry {
    /// Ends the holder in a page's entry for a document that was given up. What is kept under such a deletion may be older
    /// than what went.
    pub const GIVEN_UP: &str = "\0(give-up)";
}

/// Somebody whom a librarian let in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Person {
    /// The key by which the tenant would revoke them.
    pub key: PublicKey,
    /// The holder that their credential names, or their subject at the sign-in provider.
    pub holder: String,
}

/// What a write did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Stored a document of so many bytes.
    Put(u32),
    /// Deleted the document.
    Delete,
    /// Replaced its details.
    Describe,
    /// Brought back what this entry had replaced or deleted, or without one took the document away.
    Restore(Option<u64>),
    /// Erased the document and all its versions.
    Purge,
    /// Stored a long document again under a new key. That it is the same one may be only the admin's word.
    Reseal,
    /// Gave the name the document that the next entry took from another. The two are one write.
    MovedHere,
    /// Took the document to the name of the entry before. It displaces no version.
    MovedAway,
    /// Erased some of the name's earlier versions, and left its document.
    PurgeVersions,
}

impl Action {
    /// Whether the name has no document afterwards.
    pub fn empties(self) -> bool {
        matches!(self, Self::Delete | Self::Restore(None) | Self::Purge | Self::MovedAway)
    }
}

/// A document as it was when it was replaced or deleted.
#[derive(Clone, Serialize, Deserialize)]
pub struct Version {
    /// Its name.
    pub name: Name,
    /// Its title, citations and so on.
    pub details: Details,
    /// Its length before compression.
    pub length: u32,
    /// Whether it was itself the text of a long PDF.
    pub is_text: bool,
    /// What its seat held. For a long document that is a stub, and a wide row is kept with it.
    pub seat: Bytes,
    /// For a long PDF, the length of its text and what that one's slot held.
    pub text: Option<(u32, Bytes)>,
}

impl Coded {
    /// Codes the volume that is the `nth` of its commit. Returns its pieces too, by share.
    pub fn encode(scheme: &Scheme, attempt: CommitAttempt, nth: u32, items: &[Item]) -> (Self, Vec<Piece>) {
        let mut plain = encode(&items);
        let bytes = plain.len() as u32;
        let width = (plain.len().div_ceil(scheme.seats * scheme.capacity(1))).next_multiple_of(64) as u32;
        plain.resize(scheme.seats * scheme.capacity(width), 0);
        let seats: Vec<_> = plain.chunks(scheme.capacity(width)).map(<[u8]>::to_vec).collect();
        // No stripe has such a number, so no two labels of a commit are alike.
        let pieces = Piece::encode(scheme, attempt, u32::MAX - nth, width, &seats);
        (Self { bytes, root: pieces[0].label.root() }, pieces)
    }

    /// A volume's items, from checked pieces of as many shares as there are seats.
    pub fn decode(&self, scheme: &Scheme, pieces: &[(usize, Piece)]) -> Result<Vec<Item>, Malformed> {
        let width = (self.bytes as usize).div_ceil(scheme.seats * scheme.capacity(1)).next_multiple_of(64);
        let is_as_coded = |(_, piece): &(usize, Piece)| width > 0 && piece.data.len() == scheme.lanes * width;
        if !pieces.iter().all(is_as_coded) {
            return Err(Malformed);
        }
        let known = Vec::from_iter(pieces.iter().map(|(share, piece)| (*share, &piece.data[..])));
        let seats = scheme.extract(&known, &vec![scheme.capacity(width as u32); scheme.seats]);
        decode(&seats.concat()[..self.bytes as usize])
    }
}
