//! What was extracted from each document, in a file named for the hash of its bytes. It spares parsing every PDF again
//! after a restart, and holding gigabytes in memory. Any of it can be made anew from the library, so none is synced.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use lanternfold_protocol::trust::Digest;
use lanternfold_text::{READING, Text};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub struct Cache {
    folder: PathBuf,
    turn: Mutex<File>,
}

impl Cache {
    /// Fails if another indexer uses the folder.
    pub fn open(folder: &Path) -> io::Result<Self> {
        lanternfold_disk::create_private_folder(folder)?;
        Ok(Self { folder: folder.into(), turn: lanternfold_disk::claim(folder)?.into() })
    }

    /// Makes its folder again if that has been removed.
    pub fn mend(&self) -> io::Result<()> {
        let mut turn = self.turn.lock();
        if !self.folder.try_exists()? {
            *turn = Self::open(&self.folder)?.turn.into_inner();
        }
        Ok(())
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// `None` if it is missing, damaged, or from another version.
    pub fn get(&self, content: Digest) -> Option<Text> {
        checked(&fs::read(self.folder.join(content.to_string())).ok()?)
    }

    pub fn put(&self, content: Digest, text: &Text) -> io::Result<()> {
        // Another part that is being made may be reading a copy of the same document.
        let mut new = tempfile::NamedTempFile::new_in(&self.folder)?;
        new.write_all(&with_check(text))?;
        Ok(new.persist(self.folder.join(content.to_string())).map(drop)?)
    }

    /// Enough of a file's name for [`Self::keep_only`].
    pub fn key(content: Digest) -> u64 {
        u64::from_be_bytes(content.0.as_chunks().0[0])
    }

    /// Removes all others that were there `before`, so that a removed document's words do not stay here either.
    pub fn keep_only(&self, mut keys: Vec<u64>, before: SystemTime) -> io::Result<()> {
        keys.sort_unstable();
        for file in fs::read_dir(&self.folder)? {
            let file = file?;
            let key = file.file_name().to_str().and_then(|name| u64::from_str_radix(name.get(..16)?, 16).ok());
            let is_old = || file.metadata().and_then(|it| it.modified()).is_ok_and(|modified| modified <= before);
            if key.is_none_or(|key| keys.binary_search(&key).is_err()) && is_old() && !file.file_type()?.is_dir() {
                fs::remove_file(file.path())?;
            }
        }
        lanternfold_disk::sync_folder(&self.folder)
    }
}

/// A file's bytes: the number of the rules by which it was made, the value, and a checksum.
pub fn with_check(value: &impl Serialize) -> Vec<u8> {
    let mut file = postcard::to_extend(value, vec![READING]).expect("a vector grows");
    file.extend(crc32fast::hash(&file).to_le_bytes());
    file
}

/// The inverse of [`with_check`]. `None` if it is damaged, or was made by other rules.
pub fn checked<T: DeserializeOwned>(file: &[u8]) -> Option<T> {
    let (body, checksum) = file.split_last_chunk()?;
    let body = body.strip_prefix(&[READING]).filter(|_| crc32fast::hash(body).to_le_bytes() == *checksum)?;
    postcard::from_bytes(body).ok()
}
