//! A file of notes that grows as a long job goes on, so that a stop loses none of them.

use std::fs::File;
use std::io::Write;
use std::marker::PhantomData;
use std::path::PathBuf;

use anyhow::{Context, Result};
use lanternfold_protocol::trust::encoding::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Each note follows a byte with its length. Additions are not synced, so a power cut may take the last ones.
pub struct Journal<Note> {
    path: PathBuf,
    /// Once something has been added.
    file: Option<File>,
    /// The length of its whole notes, if a torn one follows them.
    torn_at: Option<u64>,
    notes: PhantomData<Note>,
}

impl<Note: Serialize + DeserializeOwned> Journal<Note> {
    /// With its notes, unless there is no such file. It writes nothing.
    pub fn open(path: PathBuf) -> Result<(Self, Option<Vec<Note>>)> {
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
            read => Some(read.with_context(|| format!("cannot read {}", path.display()))?),
        };
        let (all, mut notes) = (bytes.as_deref().unwrap_or_default(), Vec::new());
        let mut rest = all;
        while let Some((&length, after)) = rest.split_first()
            && let Some((note, after)) = after.split_at_checked(length.into())
            && let Ok(note) = decode(note)
        {
            notes.push(note);
            rest = after;
        }
        let torn_at = (!rest.is_empty()).then_some((all.len() - rest.len()) as u64);
        Ok((Self { path, file: None, torn_at, notes: PhantomData }, bytes.is_some().then_some(notes)))
    }

    pub fn add(&mut self, note: &Note) -> Result<()> {
        let mut add = || {
            let file = match &mut self.file {
                Some(file) => file,
                none => {
                    none.insert(lanternfold_disk::options_with_mode(0o600).append(true).create(true).open(&self.path)?)
                }
            };
            self.torn_at.take().map_or(Ok(()), |length| file.set_len(length))?;
            file.write_all(&framed(note))
        };
        add().with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Leaves it with these notes alone, at once and on the disk.
    pub fn replace(&mut self, notes: impl Iterator<Item = Note>) -> Result<()> {
        (self.file, self.torn_at) = (None, None);
        lanternfold_disk::replace(&self.path, &Vec::from_iter(notes.flat_map(|note| framed(&note))))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

fn framed(note: &impl Serialize) -> Vec<u8> {
    let mut bytes = encode(note).to_vec();
    bytes.insert(0, bytes.len().try_into().expect("a note is a few hashes and numbers"));
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_journal_that_is_cut_anywhere_keeps_its_whole_notes_and_goes_on() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("notes");
        let (open, notes) = (|| Journal::<[u8; 3]>::open(path.clone()).unwrap(), [[1; 3], [2; 3], [3; 3]]);
        assert!(open().1.is_none());
        for length in 0..=12 {
            open().0.replace(notes.into_iter()).unwrap();
            File::options().write(true).open(&path).unwrap().set_len(length).unwrap();
            open().0.add(&[9; 3]).unwrap();
            assert_eq!(open().1.unwrap(), [&notes[..length as usize / 4], &[[9; 3]]].concat());
        }
    }
}
