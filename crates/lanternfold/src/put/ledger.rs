//! Which files this device knows the library to hold, so that it need neither send nor read them again.
//!
//! The catalog has no hash of a document, but gives it a new serial whenever its bytes change. So the ledger says which
//! bytes each serial stands for. It only saves time: a file that it lacks is sent, and the librarian leaves alone what
//! is already there. No librarian can tell that of a file that goes in chunks, so the device compares those itself.

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use lanternfold_client::{Client, Details, EarlierDetails, Listing, Name, Wanted};
use lanternfold_protocol::catalog::Class;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::{decode, encode};
use serde::{Deserialize, Serialize};

use super::file::Look;
use super::{Sent, Upload};
use crate::session::{Session, online};

pub struct Ledger {
    path: PathBuf,
    by_serial: HashMap<u64, Known>,
    has_news: bool,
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

impl Ledger {
    /// Call it after a refresh. Serials are used again once a library has gone back, and that begins an epoch.
    pub fn open(session: &Session, client: &Client) -> Result<Self> {
        let serials =
            Digest::of(&encode(&(session.profile()?.library, &client.members().roster.epochs, &session.collection)));
        let path = session.state()?.join(format!("uploads-{serials}"));
        let by_serial = std::fs::read(&path).ok().and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        Ok(Self { path, by_serial, has_news: false })
    }

    /// Takes out the uploads whose bytes enough servers hold already, and returns how many those are.
    pub(super) fn sift(&mut self, client: &Client, uploads: &mut Vec<Upload>, listing: &Listing) -> Result<usize> {
        online(async {
            for upload in uploads.iter().filter(|it| it.bytes > client.limits().enclosed_bytes() as u64) {
                self.learn(client, upload, listing).await;
            }
        })?;
        let mut unchanged = Vec::from_iter(uploads.extract_if(.., |upload| self.is_unchanged(upload, listing)));
        // Only a writer may ask, and a reader's run is a dry one.
        let names = unchanged.iter().filter(|_| client.can_write()).map(|upload| upload.name.clone()).collect();
        let unheld = online(client.not_held(names, listing.snapshot()))??;
        uploads.extend(unchanged.extract_if(.., |upload| unheld.contains(&upload.name)));
        Ok(unchanged.len())
    }

    /// Notes a file that goes in chunks, if its document's stub shows that to be the same. The name that it retrieves is no
    /// secret, since it would otherwise be written.
    async fn learn(&mut self, client: &Client, upload: &Upload<'_>, listing: &Listing) -> Option<()> {
        let listed = listing.get(upload.name.as_str()).filter(|it| u64::from(it.bytes) == upload.bytes)?;
        (upload.path.is_file() && !self.by_serial.contains_key(&listed.serial)).then_some(())?;
        let delivery = client.steps().fetch(Wanted::new(&upload.name, Class::Plain)).await.ok()?;
        let bytes = std::fs::read(&upload.path).ok().filter(|bytes| delivery.is_stub_of(bytes))?;
        self.by_serial.insert(listed.serial, Known { content: content(&upload.name, &bytes), stamp: None });
        self.has_news = true;
        Some(())
    }

    /// Whether sending this file would surely change nothing.
    fn is_unchanged(&mut self, upload: &Upload, listing: &Listing) -> bool {
        let Some(listed) = listing.get(upload.name.as_str()) else { return false };
        let Some(known) = self.by_serial.get_mut(&listed.serial) else { return false };
        let held = listed.details.owned();
        let adds_details = upload.row.is_some_and(|row| {
            row.sha256.is_some() || !Details::new(&row.fields).is_ok_and(|given| given.over(&held) == held)
        });
        if adds_details || upload.earlier.for_one() == EarlierDetails::Clear || u64::from(listed.bytes) != upload.bytes
        {
            return false;
        }
        if upload.stamp.is_some() && upload.stamp == known.stamp {
            return true;
        }
        let is_same = upload.path.is_file()
            && std::fs::read(&upload.path).is_ok_and(|bytes| content(&upload.name, &bytes) == known.content);
        // Or the stamp might be noted for another file's bytes.
        if is_same && upload.path.metadata().is_ok_and(|file| Look::of(&file).stamp() == upload.stamp) {
            (known.stamp, self.has_news) = (upload.stamp, true);
        }
        is_same
    }

    /// Notes what was `stored` between two listings, and forgets what has left the library.
    pub(super) fn save(mut self, stored: &[(&Upload, Sent)], before: &Listing, after: &Listing) -> Result<()> {
        if stored.is_empty() && !self.has_news {
            return Ok(());
        }
        for (upload, Sent { content, look, last_serial, .. }) in stored {
            let serial = after.get(upload.name.as_str()).map(|listed| listed.serial);
            // With a later one, somebody has written over our document.
            let serial = serial.filter(|&serial| serial <= before.last_serial().max(*last_serial));
            self.by_serial.extend(serial.map(|serial| (serial, Known { content: *content, stamp: look.stamp() })));
        }
        let kept: HashMap<_, _> =
            after.iter().filter_map(|listed| self.by_serial.get_key_value(&listed.serial)).collect();
        lanternfold_disk::replace(&self.path, &encode(&kept))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}
