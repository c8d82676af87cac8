//! The indexer's cache on an admin's device. It has every document's words, and nothing there follows the library to keep it true.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lanternfold_client::Profile;
use lanternfold_protocol::trust::Role;

use crate::session::{Session, online};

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
    Ok(lanternfold_disk::claim(folder).map_or(Ok(()), |_claim| fs::remove_dir_all(folder))?)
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
        if online(session.reader(false)?.steps().last_purge())? > exact_at {
            remove(&folder)?;
        }
    }
    Ok(())
}
