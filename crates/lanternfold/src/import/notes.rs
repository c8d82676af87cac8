//! What an import that was cut short need not send again.
//!
//! The notes only ever save time. A document that they lack is sent, and the librarian leaves it alone if it is there. One that
//! they have is skipped only if the library lists it with a serial that shows it to be the same, and enough servers hold it.
//! So they need not be synced, and may be deleted.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufReader, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use lanternfold_client::Client;
use lanternfold_protocol::catalog::Part;
use lanternfold_protocol::trust::Digest;

/// A note and a serial.
const ENTRY_BYTES: u64 = 24;

/// A file with a note of each document for which a receipt came, and the [last serial](lanternfold_client::Stored::last_serial) then.
pub struct Notes {
    path: PathBuf,
    file: File,
    /// None is from before this one.
    epoch: u64,
}

/// Two hashes of one document.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Note {
    /// Of what a listing shows: its name and its length.
    listed: [u8; 8],
    /// Of all else that would make it another.
    content: [u8; 8],
}

/// The documents that earlier runs stored and that are still there, in order.
pub struct Done(Vec<Note>);

impl Notes {
    pub fn open(state: &Path, job: Digest, epoch: u64) -> Result<Self> {
        let path = state.join(format!("imported-{job}-{epoch}"));
        let open = || {
            fs::create_dir_all(state)?;
            let file = lanternfold_disk::options_with_mode(0o600).read(true).append(true).create(true).open(&path)?;
            // The last may be torn.
            file.set_len(file.metadata()?.len() / ENTRY_BYTES * ENTRY_BYTES).map(|()| file)
        };
        Ok(Self { file: open().with_context(|| format!("cannot write {}", path.display()))?, path, epoch })
    }

    /// Those of earlier runs, in order.
    fn read(&self) -> Vec<(Note, u64)> {
        let (mut file, mut entry, mut notes) = (BufReader::new(&self.file), [[0; 8]; 3], Vec::new());
        while file.read_exact(entry.as_flattened_mut()).is_ok() {
            notes.push((Note { listed: entry[0], content: entry[1] }, u64::from_le_bytes(entry[2])));
        }
        // Of two for one name, the later counts.
        notes.reverse();
        notes.sort_by_key(|(note, _)| note.listed);
        notes.dedup_by_key(|(note, _)| note.listed);
        notes
    }

    pub async fn done(&self, client: &Client) -> Result<Done> {
        let notes = self.read();
        if notes.is_empty() {
            return Ok(Done(Vec::new()));
        }
        let mut are_there = vec![false; notes.len()];
        let (listing, keyring) = (client.spool_listing().await?, client.keyring());
        // The library has gone back since, and may list an earlier document of the same length.
        if epoch(client) != self.epoch {
            return Ok(Done(Vec::new()));
        }
        // The run that was cut short may have stored everything, and settled nothing.
        client.settle(listing.id().number).await?;
        for page in listing.pages(&keyring, client.scope()) {
            let mut noted = BTreeMap::new();
            for listed in page.map_err(lanternfold_client::Error::from)?.iter() {
                let key = Note::new(listed.name, listed.bytes as u64, Digest::default()).listed;
                let at = notes.binary_search_by_key(&key, |(note, _)| note.listed).ok();
                noted.extend(at.filter(|&at| listed.serial <= notes[at].1).map(|at| (listed.to_name(), at)));
            }
            let unheld = client.not_held(noted.keys().cloned().collect(), listing.id().number).await?;
            noted.into_iter().for_each(|(name, at)| are_there[at] = !unheld.contains(&name));
        }
        Ok(Done(
            notes.into_iter().zip(are_there).filter_map(|((note, _), is_there)| is_there.then_some(note)).collect(),
        ))
    }

    pub fn add(&self, note: Note, last_serial: u64) -> Result<()> {
        let written = (&self.file).write_all([note.listed, note.content, last_serial.to_le_bytes()].as_flattened());
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// For an import that is complete.
    pub fn remove(self) {
        _ = fs::remove_file(self.path);
    }
}

/// The version of the roster that began the library's epoch, as far as the client knows.
pub fn epoch(client: &Client) -> u64 {
    client.members().roster.epochs.last().map_or(0, |epoch| epoch.since)
}

impl Note {
    pub fn new(name: &str, length: u64, content: Digest) -> Self {
        let listed = Digest::of_parts([&length.to_le_bytes(), name.as_bytes()]);
        let [listed, content] = [listed, content].map(|digest| digest.0.as_chunks().0[0]);
        Self { listed, content }
    }
}

impl Done {
    pub fn has(&self, note: Note) -> bool {
        self.0.binary_search(&note).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_that_was_torn_or_followed_by_another_skips_nothing() {
        let state = tempfile::tempdir().unwrap();
        let open = || Notes::open(state.path(), Digest::default(), 0).unwrap();
        let [kept, old, new] =
            [("a", b"x"), ("b", b"x"), ("b", b"y")].map(|(name, text)| Note::new(name, 1, Digest::of(text)));
        let done = || Done(open().read().into_iter().map(|(note, _)| note).collect());
        open().add(kept, 1).unwrap();
        open().file.write_all(b"torn").unwrap();
        open().add(old, 2).unwrap();
        assert_eq!([kept, old, new].map(|note| done().has(note)), [true, true, false]);
        open().add(new, 3).unwrap();
        assert_eq!([kept, old, new].map(|note| done().has(note)), [true, false, true]);
    }
}
