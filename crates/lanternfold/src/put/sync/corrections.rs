//! How a sync left each name under its prefix, so that the next can tell what people have changed in the library since.
//!
//! A device's first sync of a prefix takes the bytes as it finds them, of each name that its other syncs have no note of. From
//! then on, a note that is missing makes a conflict, and never an overwrite.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::Result;
use lanternfold_client::{Client, Details, Listed, Listing};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::encode;
use serde::{Deserialize, Serialize};

use crate::put::journal::Journal;
use crate::put::ledger::{earlier_notes, key_of, path_of};
use crate::session::Session;

const KIND: &str = "synced";

pub struct LastSync {
    /// A dry run has none.
    journal: Option<Journal<Note>>,
    names: HashMap<Digest, Left>,
    /// The inner folders that were drives of their own.
    pub drives: HashSet<Digest>,
    has_news: bool,
}

#[derive(Serialize, Deserialize)]
enum Note {
    Name(Digest, Left),
    Drive(Digest),
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Left {
    /// The name has the sync's bytes for as long as it is listed with no higher serial.
    last_serial: u64,
    /// The typed details that may go, since another name has them now.
    details: Option<Digest>,
}

/// A sync types none, and the librarian only guesses.
pub fn typed_details(listed: &Listed) -> Option<Digest> {
    let typed = listed.details.owned().given();
    (typed != Details::default()).then(|| Digest::of(&encode(&typed)))
}

/// By the notes of this collection's other prefixes. A sync of an inner or an outer folder has the same names.
fn last_serials_beside(own: &Path) -> Result<HashMap<Digest, u64>> {
    let collection = |path: &Path| Some(path.file_name()?.to_str()?.strip_prefix(KIND)?.rsplit_once('-')?.1.to_owned());
    let mut serials = HashMap::<Digest, u64>::new();
    for file in own.with_file_name("").read_dir().into_iter().flatten() {
        let path = file?.path();
        if collection(&path) != collection(own) {
            continue;
        }
        for note in Journal::open(path)?.1.into_iter().flatten() {
            if let Note::Name(name, left) = note {
                let last = serials.entry(name).or_default();
                *last = left.last_serial.max(*last);
            }
        }
    }
    Ok(serials)
}

impl LastSync {
    pub fn open(session: &Session, client: &Client, prefix: &str, listing: &Listing, is_dry: bool) -> Result<Self> {
        let path = path_of(&format!("{KIND}-{}", key_of(prefix)), session, client)?;
        let (journal, notes) = Journal::open(path.clone())?;
        let (names, drives) = Default::default();
        let mut last = Self { journal: (!is_dry).then_some(journal), names, drives, has_news: false };
        let Some(notes) = notes else {
            // An earlier ledger has no names. What has replaced one of its documents is newer than that, and not in it.
            let earlier = earlier_notes(session, client)?;
            let mut displaced = HashSet::<u64>::from_iter(earlier.keys().copied());
            listing.iter().for_each(|listed| _ = displaced.remove(&listed.serial));
            let oldest = displaced.into_iter().min().unwrap_or(u64::MAX);
            let noted = last_serials_beside(&path)?;
            for listed in listing.starting_with(prefix) {
                let is_in_doubt = listed.serial > oldest && !earlier.contains_key(&listed.serial);
                let key = key_of(listed.name);
                let last_serial = noted.get(&key).copied().unwrap_or(if is_in_doubt { 0 } else { listed.serial });
                last.names.insert(key, Left { last_serial, details: None });
            }
            last.has_news = true;
            last.save()?;
            return Ok(last);
        };
        for note in notes {
            match note {
                Note::Name(name, left) => _ = last.names.insert(name, left),
                Note::Drive(folder) => _ = last.drives.insert(folder),
            }
        }
        Ok(last)
    }

    /// Whether somebody has changed its bytes or its details since. `None` if no sync has had to do with it.
    pub fn is_corrected(&self, listed: &Listed) -> Option<bool> {
        let left = self.names.get(&key_of(listed.name))?;
        Some(listed.serial > left.last_serial || typed_details(listed).is_some_and(|it| Some(it) != left.details))
    }

    /// For a name that has the bytes of its file, up to this serial.
    pub fn note_bytes(&mut self, name: &str, last_serial: u64) -> Result<()> {
        let key = key_of(name);
        match self.names.get(&key).copied() {
            Some(left) if left.last_serial >= last_serial => Ok(()),
            left => self.note(key, Left { last_serial, ..left.unwrap_or_default() }),
        }
    }

    /// For a document that may go as it is: another name has its bytes and details now, or it has just been deleted.
    pub fn note_gone(&mut self, listed: &Listed) -> Result<()> {
        self.note(key_of(listed.name), Left { last_serial: listed.serial, details: typed_details(listed) })
    }

    fn note(&mut self, name: Digest, left: Left) -> Result<()> {
        self.names.insert(name, left);
        self.has_news = true;
        self.journal.as_mut().map_or(Ok(()), |journal| journal.add(&Note::Name(name, left)))
    }

    pub fn set_drives(&mut self, drives: HashSet<Digest>) {
        self.has_news |= drives != self.drives;
        self.drives = drives;
    }

    /// A name that has left the library stays in it: whoever brings its document back has made a correction.
    pub fn save(&mut self) -> Result<()> {
        let Some(journal) = self.journal.as_mut().filter(|_| std::mem::take(&mut self.has_news)) else { return Ok(()) };
        let names = self.names.iter().map(|(&name, &left)| Note::Name(name, left));
        journal.replace(self.drives.iter().copied().map(Note::Drive).chain(names))
    }
}
