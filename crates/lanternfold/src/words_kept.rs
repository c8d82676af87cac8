//! The indexer's cache on an admin's device. It has every document's words, and nothing there follows the library to keep it true.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lanternfold_client::Profile;
use lanternfold_protocol::trust::Role;
use tempfile::TempDir;

use crate::session::{Session, online};

const SCRATCH_PREFIX: &str = "lanternfold-words-";

/// A temporary folder for a cache. It is claimed while it is in use, so that one which a killed command left can be told.
pub struct Scratch {
    folder: TempDir,
    _claim: File,
}

impl Scratch {
    /// It first removes those that were left.
    pub fn new() -> Result<Self> {
        for entry in fs::read_dir(std::env::temp_dir()).into_iter().flatten().flatten() {
            let is_folder = entry.file_type().is_ok_and(|kind| kind.is_dir());
            if is_folder && entry.file_name().to_string_lossy().starts_with(SCRATCH_PREFIX) {
                // It may be another user's.
                _ = remove(&entry.path());
            }
        }
        loop {
            let folder = TempDir::with_prefix(SCRATCH_PREFIX)?;
            match lanternfold_disk::claim(folder.path()) {
                Ok(_claim) if folder.path().exists() => return Ok(Self { folder, _claim }),
                Err(error) if !matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::NotFound) => {
                    return Err(error.into());
                }
                // Another command took it for one that was left.
                _ => {}
            }
        }
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }
}

pub fn folder(profile: &Profile, state: &Path) -> PathBuf {
    state.join(format!("texts-{}", profile.library))
}

/// Notes that the cache has nothing that was gone at this snapshot.
pub fn note_exact(folder: &Path, snapshot: u64) -> Result<()> {
    Ok(fs::write(note_of(folder), snapshot.to_string())?)
}

fn note_of(folder: &Path) -> PathBuf {
    folder.with_extension("exact-at")
}

/// Unless an indexer is using it.
pub fn remove(folder: &Path) -> Result<()> {
    let Ok(_claim) = lanternfold_disk::claim(folder) else { return Ok(()) };
    fs::remove_dir_all(folder)?;
    Ok(folder.parent().map_or(Ok(()), lanternfold_disk::sync_folder)?)
}

/// Removes it if the device has heard of a purge since it was exact.
pub fn remove_if_purged(session: &Session) -> Result<()> {
    let state = session.state()?;
    // A profile may come from a pipe, so it is not read again for nothing.
    if !fs::read_dir(&state)?.flatten().any(|entry| entry.file_name().to_string_lossy().starts_with("texts-")) {
        return Ok(());
    }
    let profile = session.profile()?;
    let folder = folder(&profile, &state);
    if folder.exists() && profile.credential.open(&profile.library)?.role == Role::Admin {
        let exact_at = fs::read_to_string(note_of(&folder)).ok().and_then(|text| text.parse().ok()).unwrap_or(0);
        let client = session.reader(false)?;
        let (purge, lost) = online(async { (client.steps().last_purge().await, client.steps().last_lost().await) })?;
        // A number of a lost history says nothing of which came first.
        let exact_at = if lost.is_ok_and(|lost| lost < exact_at) { exact_at } else { 0 };
        if purge > exact_at {
            remove(&folder)?;
        }
    }
    Ok(())
}
