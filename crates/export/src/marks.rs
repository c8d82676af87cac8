//! Keeping an export's history, older versions and collections from being uploaded for those who may not see them.
//!
//! Each such folder gets a mark before anything else is put in it. So it is known wherever it is copied, and whether or not
//! the export was finished. Exports from before the marks are known by what lies in them.

use std::path::{Path, PathBuf};

use anyhow::Result;
use lanternfold_node::settings::{create_folder, write};
use lanternfold_protocol::catalog::Name;
use parking_lot::Mutex;

use crate::collections::{COLLECTIONS, OLDER, in_a_name};

pub(crate) const MARK: &str = ".lanternfold-export";
const KINDS: [&str; 4] = ["documents", "texts", "other", "other-texts"];

/// A folder of an export that is not for everybody.
#[derive(Clone)]
pub(crate) enum Part {
    History,
    /// What [`OLDER`] holds, which may have been replaced or deleted.
    Older,
    /// With its title.
    Collection(String),
    /// A collection's that has no mark, with its title as the folder's name has that.
    Unmarked(String),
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
        let collection = collection.map(|title| Name::composed(title).into());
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
            // The folder itself is among what a shell makes of `backup/*`.
            (Part::Older, _) if self.root.starts_with(folder) && self.root != folder => None,
            (Part::Older, _) => {
                Some("it has an export's replaced or deleted documents. To upload some, name a path within it")
            }
            (Part::Collection(title), Some(wanted)) if title == wanted.trim() => None,
            (Part::Unmarked(title), Some(wanted)) if title == in_a_name(wanted) => None,
            (Part::Collection(_) | Part::Unmarked(_), Some(_)) if self.root.starts_with(folder) => None,
            (Part::Collection(_) | Part::Unmarked(_), _) => {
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
            Self::Older => format!("{OLDER}\n"),
            Self::Collection(title) | Self::Unmarked(title) => format!("collection {title}\n"),
        };
        create_folder(folder)?;
        write(&folder.join(MARK), line.as_bytes())
    }

    fn of(folder: &Path) -> Option<Self> {
        if !folder.join(MARK).exists() {
            let older = || is_unmarked_older(folder).then_some(Self::Older);
            return is_unmarked_history(folder)
                .then_some(Self::History)
                .or_else(older)
                .or_else(|| unmarked_collection(folder));
        }
        // One that cannot be read counts as the stricter kind.
        let line = std::fs::read_to_string(folder.join(MARK)).unwrap_or_default();
        let other = if line.trim() == OLDER { Self::Older } else { Self::History };
        Some(line.strip_prefix("collection ").map_or(other, |title| Self::Collection(title.trim().into())))
    }
}

fn is_unmarked_history(folder: &Path) -> bool {
    let lists = ["cover", "cover.partial", "log", "versions"].iter().filter(|list| has_list(folder, list)).count();
    let is_version = |name: &str| name.trim_end_matches(".txt").parse::<u64>().is_ok();
    let is_begun = || has_only(&folder.join("versions"), is_version) && folder.parent().is_some_and(is_like_an_export);
    lists >= 3 || folder.ends_with("history") && (has_list(folder, "cover") || lists >= 2 || is_begun())
}

fn is_unmarked_older(folder: &Path) -> bool {
    let is_an_export = |top: &Path| {
        has_list(top, "index") || has_list(top, "index.partial") || Part::of(&top.join("history")).is_some()
    };
    folder.ends_with(OLDER)
        && KINDS.iter().chain(&[COLLECTIONS]).any(|kind| folder.join(kind).is_dir())
        && folder.parent().is_some_and(is_an_export)
}

fn unmarked_collection(folder: &Path) -> Option<Part> {
    let ((number, title), parent) = (folder.file_name()?.to_str()?.split_once('-')?, folder.parent()?);
    let may_be_a_year = number.parse::<u16>().ok().filter(|_| !number.starts_with('0'))? >= 1900;
    let has_index = has_list(folder, "index") || has_list(folder, "index.partial");
    let is_begun = || has_only(folder, is_beside_an_index) && parent.parent().is_some_and(is_like_an_export);
    let is_one = match parent.ends_with(COLLECTIONS) {
        true => has_index || !may_be_a_year && is_begun(),
        // A whole export may be named for its day.
        false => has_index && !may_be_a_year && title.contains(char::is_alphabetic) && !folder.join("history").exists(),
    };
    is_one.then(|| Part::Unmarked(Name::composed(title).into()))
}

fn has_list(folder: &Path, list: &str) -> bool {
    folder.join(format!("{list}.jsonl.sha256")).exists()
}

fn is_beside_an_index(name: &str) -> bool {
    KINDS.contains(&name) || name.starts_with("index.") && name.contains(".jsonl")
}

/// One that was cut short has no lists, so its layout is all there is to go by.
fn is_like_an_export(folder: &Path) -> bool {
    has_only(folder, |name| is_beside_an_index(name) || [COLLECTIONS, OLDER, "history"].contains(&name))
}

/// Whether it has entries that are not hidden, and all those are such.
fn has_only(folder: &Path, is_such: impl Fn(&str) -> bool) -> bool {
    let names = folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.file_name());
    let mut names = names.filter(|name| !name.as_encoded_bytes().starts_with(b".")).peekable();
    names.peek().is_some() && names.all(|name| name.to_str().is_some_and(&is_such))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_not_taken_for_an_exports_by_its_name_alone() {
        for (files, is_left_out) in [
            ("collections/2024-Okafor/documents/a", false),
            ("collections/17-Okafor/documents/a housing/b", false),
            ("collections/17-Okafor/documents/a collections/17-Okafor/note.txt", false),
            ("history/versions/1.txt documents/a notes.txt", false),
            ("data/a data/versions.jsonl.sha256", false),
            ("collections/1-Housing/documents/a documents/b .DS_Store", true),
            ("collections/2000-Housing/documents/a collections/2000-Housing/index.jsonl.sha256 notes.txt", true),
            ("history/versions/1 documents/a", true),
            ("older/documents/a documents/b", false),
            ("older/a index.jsonl.sha256", false),
            ("older/documents/a older/Thumbs.db index.jsonl.sha256", true),
            ("older/documents/a index.partial.jsonl.sha256 notes.txt", true),
            ("older/other/a history/versions/1", true),
            ("history/versions/1 history/cover.jsonl.sha256 notes.txt", true),
        ] {
            let root = tempfile::tempdir().unwrap();
            let paths = Vec::from_iter(files.split(' ').map(|file| root.path().join(file)));
            for path in &paths {
                std::fs::create_dir_all(path.parent().unwrap()).unwrap();
                std::fs::write(path, "").unwrap();
            }
            assert_eq!(Guard::new(root.path(), None).objection(&paths[0]).is_some(), is_left_out, "{files}");
        }
    }

    #[test]
    fn older_versions_are_left_out_wherever_they_are_moved_unless_they_are_asked_for() {
        let root = tempfile::tempdir().unwrap();
        let (older, moved) =
            (crate::Writer { dir: root.path().join("backup") }.older().unwrap(), root.path().join("moved"));
        std::fs::rename(older.dir, &moved).unwrap();
        let file = moved.join("a");
        std::fs::write(&file, "").unwrap();
        let is_left_out = |root: &Path| Guard::new(root, None).objection(&file).is_some();
        assert_eq!([root.path(), &moved, &file].map(is_left_out), [true, true, false]);
    }
}
