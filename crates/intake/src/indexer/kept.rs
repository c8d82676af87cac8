//! What an indexer needs to go on after a restart: the contents of the parts that it has made, each in a folder, and what
//! it owed at its last switch. Nothing is synced. What is missing or damaged is left aside, and costs only time.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::path::{Path, PathBuf};

use lanternfold_client::Name;
use lanternfold_protocol::catalog::{Generation, GenerationId, Tally};
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_text::{Contents, Part};
use serde::{Deserialize, Serialize};

use super::cache::{checked, with_check};
use super::making::{Order, Stored};
use super::own::Dues;

const TABLES: [&str; 2] = ["documents", "cases"];
const DESCRIPTION: &str = "description";
const DUES: &str = "dues";

pub struct Kept {
    folder: PathBuf,
}

/// What must still hold for a part to be built upon.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Circumstances {
    /// How often the library's history had been cut, after which serials may be given again.
    pub epochs: usize,
    pub is_large: bool,
    pub reads_scans: bool,
}

/// A part as an earlier process left it.
pub struct Reopened {
    pub stored: Stored,
    pub is_recent: bool,
    /// Those that had changed since the part before it.
    pub names: Vec<Name>,
}

#[derive(Serialize, Deserialize)]
struct Description {
    circumstances: Circumstances,
    snapshot: u64,
    read: u64,
    hash: [u8; 8],
    tally: Option<Tally>,
    is_recent: bool,
    names: Vec<(u16, String)>,
    contents: Vec<u8>,
    checksums: [u32; 2],
}

impl Kept {
    /// It lies within the cache's folder, since it has the documents' names and titles.
    pub fn within(cache: &Path) -> Self {
        Self { folder: cache.join("parts") }
    }

    /// The part then reads from the files that are kept, so that its own can go.
    pub fn put(&self, stored: &mut Stored, order: &Order) -> io::Result<()> {
        let folder = self.folder.join(name_of(stored.generation.id));
        for folder in [&self.folder, &folder] {
            unless(ErrorKind::AlreadyExists, fs::create_dir(folder))?;
        }
        let contents = stored.contents.write(&mut tables(&folder, File::create)?)?;
        stored.contents = Contents::open(tables(&folder, File::open)?, &contents)?;
        let &Stored { snapshot, read, hash, tally, .. } = &*stored;
        let &Order { circumstances, is_recent, ref names, .. } = order;
        let names = names.iter().map(|name| (name.collection().0, name.as_str().into())).collect();
        let checksums = tables(&folder, checksum)?;
        let description =
            Description { circumstances, snapshot, read, hash, tally, is_recent, names, contents, checksums };
        fs::write(folder.join(DESCRIPTION), with_check(&description))
    }

    /// `part` and `generation` are what the library's index has for it.
    pub fn get(&self, part: Part, generation: Generation, now: Circumstances) -> Option<Reopened> {
        let folder = self.folder.join(name_of(generation.id));
        let Description { circumstances: then, snapshot, read, hash, tally, is_recent, names, contents, checksums } =
            checked(&fs::read(folder.join(DESCRIPTION)).ok()?)?;
        let is_of_use =
            (then.epochs, then.is_large) == (now.epochs, now.is_large) && then.reads_scans >= now.reads_scans;
        (is_of_use && tables(&folder, checksum).ok()? == checksums).then_some(())?;
        let contents = Contents::open(tables(&folder, File::open).ok()?, &contents).ok()?;
        let names = names.iter().filter_map(|(id, name)| Some(Name::new(name).ok()?.within(CollectionId(*id))));
        let stored = Stored { snapshot, read, hash, tally, part, generation, contents };
        Some(Reopened { stored, is_recent, names: names.collect() })
    }

    /// If this fails, a later process takes the switch for another's, and owes a main part.
    pub fn note(&self, switched: u64, dues: Dues) {
        _ = fs::write(self.folder.join(DUES), with_check(&(switched, dues)));
    }

    /// The last that were [noted](Self::note).
    pub fn dues(&self) -> Option<(u64, Dues)> {
        checked(&fs::read(self.folder.join(DUES)).ok()?)
    }

    /// Removes all other parts, so that a removed document's title does not stay here either.
    pub fn keep_only(&self, ids: impl Iterator<Item = GenerationId>) -> io::Result<()> {
        let names = Vec::from_iter(ids.map(name_of).chain([DUES.into()]));
        let remove = || {
            for entry in fs::read_dir(&self.folder)? {
                let entry = entry?;
                if !names.iter().any(|name| entry.file_name() == name.as_str()) {
                    fs::remove_dir_all(entry.path())?;
                    lanternfold_disk::sync_folder(&self.folder)?;
                }
            }
            Ok(())
        };
        unless(ErrorKind::NotFound, remove())
    }
}

fn name_of(GenerationId { begun, nonce }: GenerationId) -> String {
    format!("{begun}-{nonce}")
}

fn tables<T>(folder: &Path, each: impl Fn(PathBuf) -> io::Result<T>) -> io::Result<[T; 2]> {
    Ok([each(folder.join(TABLES[0]))?, each(folder.join(TABLES[1]))?])
}

fn unless(harmless: ErrorKind, outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == harmless { Ok(()) } else { Err(error) })
}

fn checksum(path: PathBuf) -> io::Result<u32> {
    let (mut file, mut sum) = (BufReader::with_capacity(1 << 18, File::open(path)?), crc32fast::Hasher::new());
    while let bytes @ [_, ..] = file.fill_buf()? {
        sum.update(bytes);
        let count = bytes.len();
        file.consume(count);
    }
    Ok(sum.finalize())
}
