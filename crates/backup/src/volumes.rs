//! The archive's volumes and the long documents. Neither ever changes, so each has a file.

use anyhow::Result;
use bytes::Bytes;
use lanternfold_protocol::catalog::{Coded, CommitAttempt, Item, Piece, Stub};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::{Malformed, encode};
use lanternfold_scheme::Scheme;
use serde::{Deserialize, Serialize};

use crate::Flaw;
use crate::folder::Folder;

pub const VOLUMES: &str = "volumes";
pub const LONG: &str = "long";

/// All that it takes to code a volume again, which is the only way to its root.
#[derive(Serialize, Deserialize)]
pub struct Volume {
    attempt: CommitAttempt,
    nth: u32,
    items: Vec<Item>,
}

impl Volume {
    /// From checked pieces of as many shares as there are seats.
    pub fn decode(scheme: &Scheme, coded: &Coded, pieces: &[(usize, Piece)]) -> Result<Self, Malformed> {
        let (items, (attempt, number)) = (coded.decode(scheme, pieces)?, pieces[0].1.label.origin());
        Some(Self { attempt, nth: u32::MAX - number, items }).filter(|it| it.is(scheme, coded)).ok_or(Malformed)
    }

    fn is(&self, scheme: &Scheme, coded: &Coded) -> bool {
        Coded::encode(scheme, self.attempt, self.nth, &self.items).0 == *coded
    }
}

pub fn read_volume(folder: &Folder, scheme: &Scheme, coded: &Coded) -> Result<Vec<Item>, Flaw> {
    folder.read_as(&file_of_volume(coded), |volume: Volume| volume.is(scheme, coded).then_some(volume.items))
}

/// The stored bytes of a long document, or `None` if the library's own did not match the stub.
pub fn read_long(folder: &Folder, scheme: &Scheme, stub: Stub) -> Result<Option<Vec<u8>>, Flaw> {
    let check = |stored: Option<Bytes>| stored.as_ref().is_none_or(|it| stub.is_of(scheme, it)).then_some(stored);
    Ok(folder.read_as(&file_of_long(stub), check)?.map(Vec::from))
}

/// Nothing vouches for a file that has no bytes of its document, so that is damaged too.
pub fn check_long(folder: &Folder, scheme: &Scheme, stub: Stub) -> Result<(), Flaw> {
    read_long(folder, scheme, stub)?.map(drop).ok_or_else(|| Flaw::Damaged(file_of_long(stub)))
}

pub fn write_long(folder: &Folder, stub: Stub, stored: Option<Vec<u8>>) -> Result<()> {
    folder.write(&file_of_long(stub), &stored.map(Bytes::from))
}

pub fn file_of_volume(Coded { root, .. }: &Coded) -> String {
    format!("{VOLUMES}/{root:.2}/{root}")
}

pub fn file_of_long(stub: Stub) -> String {
    let digest = Digest::of(&encode(&stub));
    format!("{LONG}/{digest:.2}/{digest}")
}
