//! Telling an export that an admin made from one that has been changed since. Whoever can write to it can mend its hashes too.
//!
//! Its seal is the hash of the file that has all the other hashes, under the staff's first key. So two exports of one
//! snapshot are the same, whoever made them.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use lanternfold_protocol::keyring::{CollectionId, Generation, Keyring};
use lanternfold_protocol::trust::Digest;

const SEAL: &str = "history/seal";
const PURPOSE: &str = "export";

fn hash_of(export: &Path) -> std::io::Result<Digest> {
    Ok(Digest::of(&fs::read(export.join("index.jsonl.sha256"))?))
}

pub fn put_on(export: &Path, keyring: &Keyring) -> Result<()> {
    let seal = keyring.sealer_at(CollectionId::STAFF, Generation::default())?.seal(PURPOSE, b"", &hash_of(export)?.0);
    lanternfold_disk::replace(&export.join(SEAL), &seal).with_context(|| format!("cannot write {SEAL}"))
}

pub fn is_intact(export: &Path, keyring: &Keyring) -> bool {
    let sealed = keyring.open(CollectionId::STAFF, PURPOSE, b"", &fs::read(export.join(SEAL)).unwrap_or_default());
    sealed.is_ok_and(|sealed| hash_of(export).is_ok_and(|hash| sealed == hash.0))
}
