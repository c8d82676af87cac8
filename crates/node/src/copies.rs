//! Where the guides and our programs leave copies of a server's files.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use lanternfold_server::Mark;
use lanternfold_server::copies::{Copies, Copy, Purpose};
use lanternfold_server::store::File;

use crate::settings::NodeSettings;

/// The folder in which a migration leaves the old files: within a node's data, or within the folder of `up`.
pub const BEFORE_MIGRATION: &str = "before-migration";

pub(crate) struct Nearby {
    data: PathBuf,
    founding_note: PathBuf,
    /// It has the number of the last snapshot that gave something up.
    give_up_note: PathBuf,
    mark: Mark,
}

/// Notes the folder that a server has its first pieces from. The note is the path of one of them, since that folder may later
/// be another library's.
pub fn note_founding(settings: &NodeSettings, shard: &Path) -> io::Result<()> {
    let Some(piece) = files(&names(shard)?).pop() else { return Ok(()) };
    let path = shard.canonicalize()?.join(piece.to_string());
    lanternfold_disk::replace_for_owner(&founding_note(settings), path.to_string_lossy().as_bytes())
}

fn founding_note(settings: &NodeSettings) -> PathBuf {
    settings.roster.with_file_name("founded-from")
}

impl Nearby {
    pub fn new(settings: &NodeSettings, mark: Mark) -> Self {
        let give_up_note = settings.roster.with_file_name("given-up-at");
        Self { data: settings.data.clone(), founding_note: founding_note(settings), give_up_note, mark }
    }

    /// The folders that are named as `data.old` is. If the data is a link, they may be at either end of it.
    fn beside(&self) -> Vec<PathBuf> {
        let own = self.data.canonicalize().ok();
        let mut folders = Vec::new();
        for data in std::path::absolute(&self.data).iter().chain(&own) {
            let start = format!("{}.", data.file_name().unwrap_or_default().display());
            let names = data.parent().and_then(|parent| names(parent).ok()).unwrap_or_default();
            let paths = names.iter().filter(|name| name.starts_with(&start)).map(|name| data.with_file_name(name));
            folders.extend(paths.flat_map(fs::canonicalize).filter(|it| it.is_dir() && Some(it) != own.as_ref()));
        }
        folders.sort();
        folders.dedup();
        folders
    }

    /// `None` if it is another server's.
    fn copy_in(&self, path: PathBuf) -> Option<Copy> {
        let names = match names(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            Err(_) => return Some(Copy { path, purpose: Purpose::Unreadable, files: Vec::new() }),
            Ok(names) => names,
        };
        let marks = Vec::from_iter(names.iter().filter_map(|name| Mark::parse(name)));
        let is_for_an_upgrade = marks == [self.mark] && path.extension().is_some_and(|end| end == "before");
        let purpose = if is_for_an_upgrade { Purpose::Upgrade } else { Purpose::Other };
        (marks.is_empty() || marks.contains(&self.mark)).then(|| Copy { path, purpose, files: files(&names) })
    }

    /// The piece that the note names, unless it is known to be gone.
    fn founding_piece(&self) -> Option<PathBuf> {
        fs::read_to_string(&self.founding_note).ok().map(PathBuf::from).filter(|piece| is_there(piece))
    }

    fn founding(&self) -> Option<Copy> {
        let path = self.founding_piece()?.parent()?.to_owned();
        // Like a migration's copy, it cannot be cleared, and has only what the library began with.
        let Ok(names) = names(&path) else {
            return Some(Copy { path, purpose: Purpose::Migration, files: Vec::new() });
        };
        // With a mark it has become a server's own folder.
        let is_spare = names.iter().all(|name| Mark::parse(name).is_none());
        is_spare.then(|| Copy { path, purpose: Purpose::Founding, files: files(&names) })
    }
}

impl Copies for Nearby {
    fn find(&self) -> Vec<Copy> {
        let beside = self.beside();
        let of_up = Some(self.data.join("../..")).filter(|dir| dir.join(BEFORE_MIGRATION).join("nodes").exists());
        let old =
            beside.iter().chain([&self.data]).chain(&of_up).flat_map(|it| it.join(BEFORE_MIGRATION).canonicalize());
        let old = old.filter(|path| !names(path).is_ok_and(|names| names.is_empty()));
        let mut copies = Vec::from_iter(old.map(|path| Copy { path, purpose: Purpose::Migration, files: Vec::new() }));
        copies.extend(beside.into_iter().filter_map(|path| self.copy_in(path)).chain(self.founding()));
        copies
    }

    fn remove(&self, copy: &Copy, files: &[File]) -> io::Result<()> {
        // No server can be founded from a part of it. The piece that it is known by goes last.
        let files = if copy.purpose == Purpose::Founding { &copy.files } else { files };
        for file in files {
            match fs::remove_file(copy.path.join(file.to_string())) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                outcome => outcome?,
            }
        }
        lanternfold_disk::sync_folder(&copy.path)
    }

    fn last_give_up(&self) -> io::Result<u64> {
        match fs::read_to_string(&self.give_up_note) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
            note => note?.trim().parse().map_err(io::Error::other),
        }
    }

    fn note_give_up(&self, snapshot: u64) -> io::Result<()> {
        lanternfold_disk::replace_for_owner(&self.give_up_note, format!("{snapshot}\n").as_bytes())
    }
}

fn is_there(path: &Path) -> bool {
    !path.metadata().is_err_and(|error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory))
}

fn names(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// In order.
fn files(names: &[String]) -> Vec<File> {
    let mut files = Vec::from_iter(names.iter().filter_map(|name| File::parse(name)));
    files.sort();
    files
}
