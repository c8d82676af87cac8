//! How a sync left each name under its prefix, so that the next can tell what people have changed in the library since.
//!
//! A note that is missing makes a conflict, and never an overwrite. A device's first sync of a prefix begins from the notes of its
//! other syncs, and of its `put` of the same folder.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::Result;
use lanternfold_client::{Client, Details, Listed, Listing};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::encode;
use serde::{Deserialize, Serialize};

use crate::put::journal::Journal;
use crate::put::ledger::{earlier_notes, key_of, path_of};
use crate::put::{Put, sending};
use crate::session::Session;

const KIND: &str = "synced";

pub struct LastSync {
    /// A dry run has none.
    journal: Option<Journal<Note>>,
    names: HashMap<Digest, Left>,
    /// As the first sync found them. They may be deleted, but not replaced.
    found: HashMap<Digest, Left>,
    /// Those that have left the folder and the library alike.
    removed: HashSet<Digest>,
    /// Until a sync has got through, a name without a note may be one that somebody has deleted.
    pub is_first: bool,
    /// The inner folders that were drives of their own.
    pub drives: HashSet<Digest>,
    has_news: bool,
}

#[derive(Serialize, Deserialize)]
enum Note {
    Name(Digest, Left),
    Drive(Digest),
    Found(Digest, Left),
    Removed(Digest),
    First,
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
        take_in(&mut serials, Journal::open(path)?.1);
    }
    Ok(serials)
}

fn take_in(last_serials: &mut HashMap<Digest, u64>, notes: Option<Vec<Note>>) {
    for note in notes.into_iter().flatten() {
        if let Note::Name(name, left) = note {
            let last = last_serials.entry(name).or_default();
            *last = left.last_serial.max(*last);
        }
    }
}

/// The notes of a `put` of one folder, from which that folder's first sync begins.
pub struct FolderPut(Journal<Note>);

impl FolderPut {
    fn path(session: &Session, client: &Client, folder: &Path) -> Result<PathBuf> {
        path_of(&format!("put-{}", Digest::of(folder.canonicalize()?.as_os_str().as_encoded_bytes())), session, client)
    }

    pub fn open(session: &Session, client: &Client, folder: &Path) -> Result<Self> {
        let (mut journal, notes) = Journal::open(Self::path(session, client, folder)?)?;
        let (count, mut serials) = (notes.as_ref().map_or(0, Vec::len), HashMap::new());
        take_in(&mut serials, notes);
        if count > 2 * serials.len() {
            journal.replace(serials.into_iter().map(|(name, last_serial)| Note::Name(name, Left::at(last_serial))))?;
        }
        Ok(Self(journal))
    }

    /// A note that is lost only makes a conflict.
    pub fn note(&mut self, name: &str, last_serial: u64) {
        _ = self.0.add(&Note::Name(key_of(name), Left::at(last_serial)));
    }
}

impl Left {
    fn at(last_serial: u64) -> Self {
        Self { last_serial, details: None }
    }
}

impl LastSync {
    pub fn open(
        session: &Session,
        client: &Client,
        put: &Put,
        listing: &Listing,
        is_a_part: bool,
        is_dry: bool,
    ) -> Result<Self> {
        let path = path_of(&format!("{KIND}-{}", key_of(&put.prefix)), session, client)?;
        let (journal, notes) = Journal::open(path.clone())?;
        let (names, found, removed, drives, is_first, has_news) = Default::default();
        let mut last =
            Self { journal: (!is_dry).then_some(journal), names, found, removed, drives, is_first, has_news };
        let Some(notes) = notes else {
            // An earlier ledger has no names. What has replaced one of its documents is newer than that, and not in it.
            let earlier = earlier_notes(session, client)?;
            let mut displaced = HashSet::<u64>::from_iter(earlier.keys().copied());
            let whole = (is_a_part && !earlier.is_empty()).then(|| sending::listing(client)).transpose()?;
            whole.as_deref().unwrap_or(listing).iter().for_each(|listed| _ = displaced.remove(&listed.serial));
            let oldest = displaced.into_iter().min().unwrap_or(u64::MAX);
            let mut noted = last_serials_beside(&path)?;
            take_in(&mut noted, Journal::open(FolderPut::path(session, client, &put.paths[0])?)?.1);
            for listed in listing.starting_with(&put.prefix) {
                let key = key_of(listed.name);
                let own = noted.get(&key).copied().or(earlier.contains_key(&listed.serial).then_some(listed.serial));
                match own.or((listed.serial > oldest).then_some(0)) {
                    Some(last_serial) => last.names.insert(key, Left::at(last_serial)),
                    None => last.found.insert(key, Left::at(listed.serial)),
                };
            }
            (last.is_first, last.has_news) = (true, true);
            last.save()?;
            return Ok(last);
        };
        notes.into_iter().for_each(|note| last.take_in(&note));
        Ok(last)
    }

    fn take_in(&mut self, note: &Note) {
        match *note {
            Note::Name(name, left) => {
                self.names.insert(name, left);
                self.found.remove(&name);
                self.removed.remove(&name);
            }
            Note::Drive(folder) => _ = self.drives.insert(folder),
            Note::Found(name, left) => _ = self.found.insert(name, left),
            Note::Removed(name) => _ = self.removed.insert(name),
            Note::First => self.is_first = true,
        }
    }

    /// Whether it is as a sync left it, and so may be replaced.
    pub fn is_ours(&self, listed: &Listed) -> bool {
        self.names.contains_key(&key_of(listed.name)) && !self.is_corrected(listed)
    }

    /// Whether the first sync found it there, and nothing more is known.
    pub fn was_found(&self, name: &str) -> bool {
        self.found.contains_key(&key_of(name))
    }

    /// For a name that the library lacks: whether somebody else has taken its document away.
    pub fn was_deleted(&self, name: &str) -> bool {
        let key = key_of(name);
        (self.names.contains_key(&key) || self.found.contains_key(&key)) && !self.removed.contains(&key)
    }

    /// Whether somebody has changed its bytes or its details since a sync had to do with it.
    pub fn is_corrected(&self, listed: &Listed) -> bool {
        let key = key_of(listed.name);
        self.names.get(&key).or(self.found.get(&key)).is_some_and(|left| {
            listed.serial > left.last_serial || typed_details(listed).is_some_and(|it| Some(it) != left.details)
        })
    }

    /// For a name that has the bytes of its file, up to this serial.
    pub fn note_bytes(&mut self, name: &str, last_serial: u64) -> Result<()> {
        let key = key_of(name);
        let left = self.names.get(&key).copied();
        if left.is_some_and(|left| left.last_serial >= last_serial) && !self.removed.contains(&key) {
            return Ok(());
        }
        self.note(Note::Name(key, Left { last_serial, ..left.unwrap_or_default() }))
    }

    /// For a document that may go as it is: another name has its bytes and details now, or it is about to be taken away.
    pub fn note_gone(&mut self, listed: &Listed) -> Result<()> {
        self.note(Note::Name(key_of(listed.name), Left { last_serial: listed.serial, details: typed_details(listed) }))
    }

    /// For one that this sync has deleted or moved. A file of that name is a new one.
    pub fn note_removed(&mut self, listed: &Listed) -> Result<()> {
        self.note_gone(listed)?;
        self.note(Note::Removed(key_of(listed.name)))
    }

    /// The same for every name but these, which are all that the folder or the library has.
    pub fn keep_only<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        let (present, before) = (HashSet::<Digest>::from_iter(names.map(key_of)), self.removed.len());
        self.removed.extend(self.names.keys().chain(self.found.keys()).filter(|name| !present.contains(name)));
        self.has_news |= self.removed.len() > before;
    }

    /// For when every file has been stored, or has a note.
    pub fn end_the_first(&mut self) {
        self.has_news |= std::mem::take(&mut self.is_first);
    }

    fn note(&mut self, note: Note) -> Result<()> {
        self.take_in(&note);
        self.has_news = true;
        self.journal.as_mut().map_or(Ok(()), |journal| journal.add(&note))
    }

    pub fn set_drives(&mut self, drives: HashSet<Digest>) {
        self.has_news |= drives != self.drives;
        self.drives = drives;
    }

    /// A name that has left the library stays in it: whoever brings its document back has made a correction.
    pub fn save(&mut self) -> Result<()> {
        let Some(journal) = self.journal.as_mut().filter(|_| std::mem::take(&mut self.has_news)) else { return Ok(()) };
        let names = self.names.iter().map(|(&name, &left)| Note::Name(name, left));
        let found = self.found.iter().map(|(&name, &left)| Note::Found(name, left));
        let (drives, removed) = (self.drives.iter().copied(), self.removed.iter().copied().map(Note::Removed));
        journal.replace(
            drives
                .map(Note::Drive)
                .chain(found)
                .chain(names)
                .chain(removed)
                .chain(self.is_first.then_some(Note::First)),
        )
    }
}
