//! Keeping an export's history and collections from being uploaded for those who may not see them.
//!
//! Each such folder gets a mark before anything else is put in it. So it is known wherever it is copied, and whether or not
//! the export was finished. Exports from before the marks are known by what lies in them.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lanternfold_node::settings::{create_folder, write};
use lanternfold_protocol::catalog::Name;
use parking_lot::Mutex;

use crate::collections::{COLLECTIONS, in_a_name};

pub(crate) const MARK: &str = ".lanternfold-export";
const KINDS: [&str; 4] = ["documents", "texts", "other", "other-texts"];

/// A folder of an export that is not for everybody.
#[derive(Clone)]
pub(crate) enum Part {
    History,
    /// With its title, as a folder's name has that.
    Collection(String),
}

/// Judges the files and folders that one walk finds for an upload.
pub struct Guard {
    /// Where the walk begins, with no link in it.
    root: PathBuf,
    collection: Option<String>,
    /// The folder of the last file, and the objection to that.
    last: Mutex<Option<(PathBuf, Option<&'static str>)>>,
}

impl Guard {
    /// For what lies at or below `root`, and is to go into this collection, or to everybody.
    pub fn new(root: &Path, collection: Option<&str>) -> Self {
        let collection = collection.map(|title| in_a_name(&Name::composed(title)));
        Self { root: root.canonicalize().unwrap_or_default(), collection, last: Mutex::default() }
    }

    /// Why this must be left out with all below it, if it must. It goes by where links lead.
    pub fn objection(&self, path: &Path) -> Option<&'static str> {
        if path.ends_with(MARK) {
            return Some("it only marks a part of an export");
        }
        if !path.symlink_metadata().is_ok_and(|it| it.is_file()) {
            return self.judge(path);
        }
        let (folder, mut last) = (path.with_file_name("."), self.last.lock());
        if last.as_ref().is_none_or(|(last, _)| *last != folder) {
            *last = Some((folder.clone(), self.judge(&folder)));
        }
        last.as_ref()?.1
    }

    fn judge(&self, path: &Path) -> Option<&'static str> {
        path.canonicalize().ok()?.ancestors().find_map(|folder| match (Part::of(folder)?, &self.collection) {
            (Part::History, _) => Some("it is an export's log or its earlier versions, which only admins may see"),
            (Part::Collection(title), Some(wanted)) if title == *wanted || self.root.starts_with(folder) => None,
            (Part::Collection(_), _) => {
                Some("it is an exported collection's, not everybody's. Put that one's documents/ with --collection")
            }
        })
    }
}

impl Part {
    /// Makes the folder, with its mark on disk.
    pub(crate) fn begin(&self, folder: &Path) -> Result<()> {
        if folder.join(MARK).exists() {
            return Ok(());
        }
        let line = match self {
            Self::History => "history\n".into(),
            Self::Collection(title) => format!("collection {title}\n"),
        };
        create_folder(folder)?;
        write(&folder.join(MARK), line.as_bytes())
    }

    fn of(folder: &Path) -> Option<Self> {
        if !folder.join(MARK).exists() {
            return is_unmarked_history(folder).then_some(Self::History).or_else(|| unmarked_collection(folder));
        }
        // One that cannot be read counts as the stricter kind.
        let line = std::fs::read_to_string(folder.join(MARK)).unwrap_or_default();
        Some(line.strip_prefix("collection ").map_or(Self::History, |title| Self::Collection(title.trim().into())))
    }
}

fn is_unmarked_history(folder: &Path) -> bool {
    let is_version = |name: &str| name.trim_end_matches(".txt").parse::<u64>().is_ok();
    ["cover.jsonl.sha256", "cover.partial.jsonl.sha256", "versions.jsonl.sha256"]
        .iter()
        .any(|it| folder.join(it).exists())
        || folder.ends_with("history")
            && has_only(&folder.join("versions"), is_version)
            && KINDS.iter().chain([&COLLECTIONS]).any(|kind| folder.with_file_name(kind).is_dir())
}

fn unmarked_collection(folder: &Path) -> Option<Part> {
    let (number, title) = folder.file_name()?.to_str()?.split_once('-')?;
    let number: u16 = number.parse().ok().filter(|_| !number.starts_with('0'))?;
    let has_index = ["index.jsonl.sha256", "index.partial.jsonl.sha256"].iter().any(|it| folder.join(it).exists());
    let is_one = match folder.parent()?.file_name() == Some(OsStr::new(COLLECTIONS)) {
        true => has_index || has_only(folder, |name| KINDS.contains(&name) || name.ends_with(".jsonl.draft")),
        // A whole export may be named for its day.
        false => has_index && number < 1900 && title.contains(char::is_alphabetic) && !folder.join("history").exists(),
    };
    is_one.then(|| Part::Collection(Name::composed(title).into()))
}

/// Whether it has entries, and all are such.
fn has_only(folder: &Path, is_such: impl Fn(&str) -> bool) -> bool {
    let mut entries = folder.read_dir().into_iter().flatten().flatten().peekable();
    entries.peek().is_some() && entries.all(|entry| entry.file_name().to_str().is_some_and(&is_such))
}
