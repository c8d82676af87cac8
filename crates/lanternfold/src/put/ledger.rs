//! Which files this device knows the library to hold, so that it need neither send nor read them again.
//!
//! The catalog has no hash of a document, but gives it a new serial whenever its bytes change. So the ledger says which
//! bytes each serial stands for. It only saves time: a file that it lacks is sent, and the librarian leaves alone what
//! is already there.

use std::collections::HashMap;
use std::fs::Metadata;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use lanternfold_client::{Client, Details, EarlierDetails, Listing, Name};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::{decode, encode};
use serde::{Deserialize, Serialize};

use super::Upload;
use crate::session::Session;

pub struct Ledger {
    path: PathBuf,
    by_serial: HashMap<u64, Known>,
    has_news: bool,
    /// The librarian compares no longer document with what it has, and so always stores it.
    compared_bytes: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Known {
    content: Digest,
    /// Of the file that had it.
    stamp: Option<Digest>,
}

/// The hash that the ledger keeps of a document.
pub fn content(name: &Name, document: &[u8]) -> Digest {
    Digest::of_parts([name.as_str().as_bytes(), b"\0", document])
}

/// Changes whenever a file does. Take it before reading. A file that has only just changed has none, since it could
/// change again within a tick of its file system's clock.
pub fn stamp(path: &Path, file: &Metadata) -> Option<Digest> {
    let modified = file.modified().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
    // Unlike the other, no program can set this time back.
    #[cfg(unix)]
    let changed = Duration::from_secs(std::os::unix::fs::MetadataExt::ctime(file).try_into().ok()?);
    #[cfg(not(unix))]
    let changed = Duration::ZERO;
    let age = SystemTime::UNIX_EPOCH.elapsed().ok()?.checked_sub(modified.max(changed))?;
    let path = std::path::absolute(path).ok()?;
    (age.as_secs() >= 3).then(|| Digest::of(&encode(&(path.to_string_lossy(), file.len(), modified, changed))))
}

impl Ledger {
    /// Call it after a refresh. Serials are used again once a library has gone back, and that begins an epoch.
    pub fn open(session: &Session, client: &Client) -> Result<Self> {
        let serials =
            Digest::of(&encode(&(session.profile()?.library, &client.members().roster.epochs, &session.collection)));
        let path = session.state()?.join(format!("uploads-{serials}"));
        let by_serial = std::fs::read(&path).ok().and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        Ok(Self { path, by_serial, has_news: false, compared_bytes: client.limits().enclosed_bytes() as u64 })
    }

    /// Whether sending this file would surely change nothing.
    pub(super) fn is_unchanged(&mut self, upload: &Upload, listing: &Listing) -> bool {
        let Some(listed) = listing.get(upload.name.as_str()) else { return false };
        let Some(known) = self.by_serial.get_mut(&listed.serial) else { return false };
        let held = listed.details.owned();
        let adds_details = upload.row.is_some_and(|row| {
            row.sha256.is_some() || !Details::new(&row.fields).is_ok_and(|given| given.over(&held) == held)
        });
        if adds_details || upload.earlier == EarlierDetails::Clear || u64::from(listed.bytes) != upload.bytes {
            return false;
        }
        if upload.stamp.is_some() && upload.stamp == known.stamp {
            return true;
        }
        let is_same = upload.path.is_file()
            && std::fs::read(&upload.path).is_ok_and(|bytes| content(&upload.name, &bytes) == known.content);
        if is_same {
            (known.stamp, self.has_news) = (upload.stamp, true);
        }
        is_same
    }

    /// Notes what was `stored` between two listings, and forgets what has left the library.
    pub(super) fn save(mut self, stored: &[(&Upload, Digest)], before: &Listing, after: &Listing) -> Result<()> {
        if stored.is_empty() && !self.has_news {
            return Ok(());
        }
        // If a serial has come and gone meanwhile, somebody may have written over one of our documents.
        let new = after.iter().filter(|listed| listed.serial > before.last_serial());
        let are_all_there = before.last_serial() + new.count() as u64 == after.last_serial();
        for &(upload, content) in stored {
            let serial = after.get(upload.name.as_str()).map(|listed| listed.serial);
            // If ours was left alone it took no serial, so a new one could be anybody's.
            let took_one = before.get(upload.name.as_str()).is_none_or(|old| {
                u64::from(old.bytes) != upload.bytes
                    || upload.bytes > self.compared_bytes
                    || self.by_serial.get(&old.serial).is_some_and(|it| it.content != content)
            });
            let serial = serial.filter(|&serial| are_all_there && took_one || serial <= before.last_serial());
            self.by_serial.extend(serial.map(|serial| (serial, Known { content, stamp: upload.stamp })));
        }
        let kept: HashMap<_, _> =
            after.iter().filter_map(|listed| self.by_serial.get_key_value(&listed.serial)).collect();
        lanternfold_disk::replace(&self.path, &encode(&kept))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}
