//! A library's folder on a device, and its format.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use lanternfold_disk::{create_private_folder, replace, sync_folder};
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::trust::PublicKey;
use lanternfold_protocol::trust::encoding::{FORMAT, OtherFormat};

use super::{DAMAGED_MARK, Mark, State, key_of_mark, note, parse_note};
use crate::Error;
use crate::store::{FileStore, MARKS};

/// The one before ours, whose heads have the same encoding. They are all that is taken over.
const MIGRATED: u8 = 3;
const MIGRATED_HEADS: [&str; 2] = ["head", "shown"];

/// Opens the folder of `library` in `parent`, or makes it.
pub fn open_folder(parent: &Path, library: &PublicKey) -> Result<State, Error> {
    let folder = parent.join(format!("{library:.16}"));
    let store = FileStore::open(folder.clone()).and_then(|store| claim_format(&folder).map(|()| store));
    Ok(State::new(Arc::new(store.map_err(|error| Error::State(folder, error))?)))
}

/// Marks a new folder with our format, and refuses one that is in another. The mark is a file's name, so no flipped bit
/// in a file can change it.
fn claim_format(folder: &Path) -> io::Result<()> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let names: Vec<_> = names.collect::<io::Result<_>>()?;
    let marked = names.iter().filter_map(|name| name.strip_prefix("format-")?.parse().ok()).max();
    let mark = || replace(&folder.join(format!("format-{FORMAT}")), b"This file's name is the folder's format.\n");
    // The first format had no mark.
    match marked.or(names.iter().any(|name| MIGRATED_HEADS.contains(&&**name)).then_some(1)) {
        None => mark(),
        Some(FORMAT) => Ok(()),
        Some(MIGRATED) => take_over(folder, &names).and_then(|()| mark()),
        Some(other) => {
            Err(io::Error::other(format!("{}. This folder alone can also be moved away", OtherFormat(other))))
        }
    }
}

/// Any step may be taken twice, by two processes or after a crash.
fn take_over(folder: &Path, names: &[String]) -> io::Result<()> {
    create_private_folder(&folder.join(MARKS))?;
    for name in MIGRATED_HEADS {
        let mark = match fs::read(folder.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            file => parse_note::<Head>(&file?).map(|head| Mark { head, roster: head.roster }),
        };
        match mark {
            Some(mark) => replace(&folder.join(key_of_mark(&mark)), &note(&mark))?,
            // That one was never synced.
            None if name == "shown" => {}
            None => return Err(io::Error::other(DAMAGED_MARK)),
        }
    }
    sync_folder(folder)?;
    for name in names.iter().filter(|name| !name.starts_with("format-") && !name.starts_with('.')) {
        let path = folder.join(name);
        // Today's keys all lie in folders, which this leaves.
        _ = if name.ends_with(".download") { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    }
    Ok(())
}
