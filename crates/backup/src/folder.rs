//! A backup's files. Each has its format and a checksum, so that damage is laid at the right one.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use lanternfold_node::bad_input;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::{decode, encode_after};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT: &[u8] = b"lanternfold backup 1\n";

/// No other process uses it meanwhile.
pub(crate) struct Folder {
    pub dir: PathBuf,
    pub written_bytes: AtomicU64,
    _claim: File,
}

/// A file that a backup should have, by its path there.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Flaw {
    /// It is not there.
    #[error("the backup's file {0} is missing")]
    Missing(String),
    /// It cannot be read, or is not what it should be.
    #[error("the backup's file {0} is damaged")]
    Damaged(String),
}

impl Folder {
    pub fn claim(dir: &Path) -> Result<Self> {
        let claim = lanternfold_disk::claim(dir).map_err(|why| bad_input!("cannot use {}: {why}", dir.display()))?;
        Ok(Self { dir: dir.into(), written_bytes: AtomicU64::default(), _claim: claim })
    }

    pub fn read<T: DeserializeOwned>(&self, file: &str) -> Result<T, Flaw> {
        self.read_as(file, Some)
    }

    /// The file is damaged too if `check` makes nothing of it.
    pub fn read_as<T: DeserializeOwned, U>(&self, file: &str, check: impl FnOnce(T) -> Option<U>) -> Result<U, Flaw> {
        let value = decode(&self.checked(file)?[FORMAT.len()..]).ok();
        value.and_then(check).ok_or_else(|| Flaw::Damaged(file.into()))
    }

    /// Its bytes before the checksum.
    pub fn checked(&self, file: &str) -> Result<Vec<u8>, Flaw> {
        let mut bytes = fs::read(self.dir.join(file)).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Flaw::Missing(file.into()),
            _ => Flaw::Damaged(file.into()),
        })?;
        let sum = bytes.split_off(bytes.len().saturating_sub(size_of::<Digest>()));
        let is_sound = bytes.starts_with(FORMAT) && sum == Digest::of_piece(&bytes).0;
        is_sound.then_some(bytes).ok_or_else(|| Flaw::Damaged(file.into()))
    }

    /// Durably, and all at once.
    pub fn write(&self, file: &str, value: &impl Serialize) -> Result<()> {
        let (path, mut bytes) = (self.dir.join(file), encode_after(FORMAT.into(), value));
        bytes.extend(Digest::of_piece(&bytes).0);
        let folder = path.with_file_name(".");
        let write = || {
            if !folder.is_dir() {
                lanternfold_disk::create_private_folder(&path.with_file_name(""))?;
                let mut above = Path::new(file).ancestors().skip(2);
                above.try_for_each(|above| lanternfold_disk::sync_folder(&self.dir.join(above)))?;
            }
            lanternfold_disk::replace(&path, &bytes)
        };
        self.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn remove(&self, file: &str) -> Result<()> {
        let path = self.dir.join(file);
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))
    }

    /// The paths of all in one of its folders, which has nothing if it cannot be read.
    pub fn list(&self, folder: &str) -> Vec<String> {
        let entries = self.dir.join(folder).read_dir().into_iter().flatten().flatten();
        entries.filter_map(|entry| Some(format!("{folder}/{}", entry.file_name().to_str()?))).collect()
    }

    /// The same for the files in the folders that are in one.
    pub fn list_below(&self, folder: &str) -> impl Iterator<Item = String> {
        self.list(folder).into_iter().flat_map(|folder| self.list(&folder))
    }
}

/// The last part of a path within a backup.
pub(crate) fn name_of(file: &str) -> &str {
    file.rsplit_once('/').map_or(file, |(_, name)| name)
}
