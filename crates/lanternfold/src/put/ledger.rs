//! Which files this device knows the library to hold, so that it need neither send nor read them again.
//!
//! The catalog has no hash of a document, but gives it a new serial whenever its bytes change. So the ledger says which
//! bytes each serial stands for. It only saves time: a file that it lacks is sent, and the librarian leaves alone what
//! is already there. No librarian can tell that of a file that goes in chunks, so the device compares those itself.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use anyhow::Result;
use lanternfold_client::vetting::Caution;
use lanternfold_client::{Client, Details, EarlierDetails, Listed, Listing, Name, Wanted};
use lanternfold_protocol::catalog::Class;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::{decode, encode};
use serde::{Deserialize, Serialize};

use super::file::Look;
use super::journal::Journal;
use super::{Sent, Upload};
use crate::session::{Session, online};

pub struct Ledger {
    journal: Journal<Note>,
    by_serial: HashMap<u64, Known>,
    /// By the hashes of their names, until a listing shows their serials.
    receipts: HashMap<Digest, Receipt>,
    /// The version of the roster that last gave snapshots up, and their serials with them.
    endorsed: u64,
    has_news: bool,
}

#[derive(Serialize, Deserialize)]
enum Note {
    Known(u64, Known),
    Sent(Digest, Receipt),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Known {
    content: Content,
    /// Of the file that had it.
    stamp: Option<Digest>,
    /// Whether it is long, and another document has had the name of its text. It is sent again once that name is free.
    awaits_text: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Content {
    Bytes(Digest),
    /// As in an [earlier ledger](earlier_notes).
    NameAndBytes(Digest),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Receipt {
    known: Known,
    snapshot: u64,
    endorsed: u64,
    /// See [`Sent::last_serial`].
    last_serial: u64,
}

/// Call it after a refresh. Serials are used again once a library has gone back, and that begins an epoch.
pub fn path_of(kind: &str, session: &Session, client: &Client) -> Result<PathBuf> {
    let serials = encode(&(session.profile()?.library, &client.members().roster.epochs, &session.collection));
    Ok(session.state()?.join(format!("{kind}-{}", Digest::of(&serials))))
}

/// The content and the stamp of each serial, as releases wrote them whose `sync` knew of no corrections. It is never changed.
pub fn earlier_notes(session: &Session, client: &Client) -> Result<HashMap<u64, (Digest, Option<Digest>)>> {
    let bytes = std::fs::read(path_of("uploads", session, client)?);
    Ok(bytes.ok().and_then(|bytes| decode(&bytes).ok()).unwrap_or_default())
}

/// What stands for a name in the device's notes, which must not keep one that is purged.
pub fn key_of(name: &str) -> Digest {
    Digest::of(name.as_bytes())
}

impl Content {
    fn is_of(self, name: &Name, bytes: &[u8]) -> bool {
        match self {
            Self::Bytes(hash) => hash == Digest::of(bytes),
            Self::NameAndBytes(hash) => hash == Digest::of_parts([name.as_str().as_bytes(), b"\0", bytes]),
        }
    }
}

impl Ledger {
    /// A ledger forgets what its listings lack. So if they have `only` one prefix, that has its own, which begins as the common one.
    pub fn open(session: &Session, client: &Client, listing: &Listing, only: Option<&str>) -> Result<Self> {
        let common = path_of("stored", session, client)?;
        let name = common.file_name().unwrap_or_default().to_string_lossy();
        let of_prefix = |prefix: &str| common.with_file_name(name.replacen('-', &format!("-{}-", key_of(prefix)), 1));
        let (journal, notes) = Journal::open(only.map_or_else(|| common.clone(), of_prefix))?;
        let is_new = notes.is_none();
        let notes = if is_new && only.is_some() { Journal::open(common.clone())?.1 } else { notes };
        let endorsed = client.members().roster.endorsement.map_or(0, |it| it.since);
        let mut ledger =
            Self { journal, by_serial: HashMap::new(), receipts: HashMap::new(), endorsed, has_news: false };
        let earlier = |(serial, (hash, stamp))| {
            Note::Known(serial, Known { content: Content::NameAndBytes(hash), stamp, awaits_text: false })
        };
        for note in if let Some(notes) = notes {
            notes
        } else {
            earlier_notes(session, client)?.into_iter().map(earlier).collect()
        } {
            match note {
                Note::Known(serial, known) => _ = ledger.by_serial.insert(serial, known),
                Note::Sent(name, receipt) => _ = ledger.receipts.insert(name, receipt),
            }
        }
        if is_new && !ledger.by_serial.is_empty() {
            ledger.write(listing)?;
        }
        ledger.place_receipts(listing);
        if let Some(prefix) = only {
            ledger.borrow(listing, |folder| (folder != prefix).then(|| of_prefix(folder)))?;
        }
        Ok(ledger)
    }

    /// A sync of an inner or an outer folder may have stored the documents that it does not know.
    fn borrow(&mut self, listing: &Listing, of_folder: impl Fn(&str) -> Option<PathBuf>) -> Result<()> {
        let (mut unknown, mut folders) = (HashSet::new(), HashSet::new());
        for listed in listing.iter().filter(|it| !it.is_text && !self.knows(it)) {
            unknown.insert(listed.serial);
            folders.extend(listed.name.match_indices('/').map(|(at, _)| &listed.name[..=at]));
        }
        for path in folders.into_iter().filter_map(of_folder) {
            for note in Journal::open(path)?.1.into_iter().flatten() {
                if let Note::Known(serial, known) = note
                    && unknown.remove(&serial)
                {
                    self.by_serial.insert(serial, known);
                    self.has_news = true;
                }
            }
        }
        Ok(())
    }

    pub fn knows(&self, listed: &Listed) -> bool {
        self.by_serial.contains_key(&listed.serial)
    }

    /// Of the document's bytes.
    pub fn hash_of(&self, listed: &Listed) -> Option<Digest> {
        let Content::Bytes(hash) = self.by_serial.get(&listed.serial)?.content else { return None };
        Some(hash)
    }

    /// Takes out the uploads whose bytes enough servers hold already, and returns their names. Any that too few hold stay, and
    /// are marked.
    pub(super) fn sift(&mut self, client: &Client, uploads: &mut Vec<Upload>, listing: &Listing) -> Result<Vec<Name>> {
        online(async {
            for upload in uploads.iter().filter(|it| it.bytes > client.limits().enclosed_bytes() as u64) {
                self.learn(client, upload, listing).await;
            }
        })?;
        uploads.iter_mut().for_each(|upload| upload.is_same = self.is_unchanged(upload, listing));
        // Only a writer may ask, and a reader's run is a dry one.
        let names = uploads.iter().filter(|it| it.is_same && client.can_write()).map(|it| it.name.clone()).collect();
        let unheld = online(client.not_held(names, listing.snapshot()))??;
        let is_done =
            |it: &mut Upload| it.is_same && !unheld.contains(&it.name) && !self.may_get_its_text(&it.name, listing);
        Ok(uploads.extract_if(.., is_done).map(|it| it.name).collect())
    }

    fn may_get_its_text(&self, name: &Name, listing: &Listing) -> bool {
        let known = listing.get(name.as_str()).and_then(|listed| self.by_serial.get(&listed.serial));
        known.is_some_and(|it| it.awaits_text)
            && name.of_text().is_some_and(|text| listing.get(text.as_str()).is_none())
    }

    /// Notes a file that goes in chunks, if its document's stub shows that to be the same. The name that it retrieves is no
    /// secret, since it would otherwise be written.
    async fn learn(&mut self, client: &Client, upload: &Upload<'_>, listing: &Listing) -> Option<()> {
        let listed = listing.get(upload.name.as_str()).filter(|it| u64::from(it.bytes) == upload.bytes)?;
        (upload.path.is_file() && !self.knows(&listed)).then_some(())?;
        let delivery = client.steps().fetch(Wanted::new(&upload.name, Class::Plain)).await.ok()?;
        let bytes = std::fs::read(&upload.path).ok().filter(|bytes| delivery.is_stub_of(bytes))?;
        self.by_serial.insert(
            listed.serial,
            Known { content: Content::Bytes(Digest::of(&bytes)), stamp: None, awaits_text: false },
        );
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
            && std::fs::read(&upload.path).is_ok_and(|bytes| known.content.is_of(&upload.name, &bytes));
        // Or the stamp might be noted for another file's bytes.
        if is_same && upload.path.metadata().is_ok_and(|file| Look::of(&file).stamp() == upload.stamp) {
            (known.stamp, self.has_news) = (upload.stamp, true);
        }
        is_same
    }

    /// As soon as its receipt has come.
    pub(super) fn note(&mut self, upload: &Upload, sent: &Sent, before: &Listing) {
        let last_serial = sent.last_serial.max(before.last_serial());
        self.note_receipt(&upload.name, (sent.content, sent.look.stamp()), sent.snapshot, last_serial);
    }

    /// The same for any write that gives a name the bytes with this hash, which the file with this stamp has.
    pub(super) fn note_receipt(
        &mut self,
        name: &Name,
        file: (Digest, Option<Digest>),
        snapshot: u64,
        last_serial: u64,
    ) {
        let known = Known { content: Content::Bytes(file.0), stamp: file.1, awaits_text: false };
        let receipt = Receipt { known, snapshot, endorsed: self.endorsed, last_serial };
        self.receipts.insert(key_of(name.as_str()), receipt);
        // It only saves time.
        _ = self.journal.add(&Note::Sent(key_of(name.as_str()), receipt));
    }

    fn place_receipts(&mut self, listing: &Listing) {
        let receipts = std::mem::take(&mut self.receipts);
        self.has_news |= !receipts.is_empty();
        for listed in listing.iter().take_while(|_| !receipts.is_empty()) {
            let receipt = receipts.get(&key_of(listed.name));
            let receipt = receipt.filter(|it| it.snapshot <= listing.snapshot() && it.endorsed == self.endorsed);
            // With a later one, somebody has written over our document.
            let receipt = receipt.filter(|it| listed.serial <= it.last_serial);
            self.by_serial.extend(receipt.map(|it| (listed.serial, it.known)));
        }
        let is_displaced = |it: &Listed| it.parts > 1 && Caution::of_displaced_text(&it.to_name(), listing).is_some();
        for listed in listing.iter().filter(is_displaced) {
            if let Some(known) = self.by_serial.get_mut(&listed.serial).filter(|it| !it.awaits_text) {
                (known.awaits_text, self.has_news) = (true, true);
            }
        }
    }

    /// Writes it anew, without what has left the library.
    pub(super) fn save(&mut self, after: &Listing) -> Result<()> {
        self.place_receipts(after);
        if self.has_news { self.write(after) } else { Ok(()) }
    }

    fn write(&mut self, listing: &Listing) -> Result<()> {
        let kept = listing.iter().filter_map(|it| Some(Note::Known(it.serial, *self.by_serial.get(&it.serial)?)));
        self.journal.replace(kept)
    }
}
