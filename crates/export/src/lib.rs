//! A whole library at one snapshot, as a folder of plain files. It depends on none of the library's own formats, so it is
//! the tenant's way out, what a backup is restored to, and the way from one format to the next.
//!
//! ```text
//! documents/, texts/, other/, other-texts/    the documents
//! index.jsonl                                 a Document a line. It is written last
//! collections/NUMBER-TITLE/                   the same for each collection but everybody's
//! history/cover.jsonl                         the Cover
//! history/log.jsonl                           a LogItem a line
//! history/versions.jsonl, history/versions/   a Version a line, and their bytes
//! ```
//!
//! Each list has its hash beside it, as `sha256sum` writes it, and gives the hashes of the files that it names. The
//! index's hash file has those of all the lists. A [`Writer`] makes an export, a new library can be
//! [founded](Export::found) with one, and a [`Guard`] keeps its history and collections out of other uploads.

#![warn(missing_docs)]

#[macro_use(eprintln)]
extern crate lanternfold_node;

mod collections;
mod found;
mod heritage;
mod lists;
mod marks;
mod names;
mod records;
mod restored;
mod write;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use lanternfold_node::bad_input;
use lanternfold_protocol::trust::Digest;

pub use crate::collections::OLDER;
use crate::lists::Lists;
pub use crate::marks::Guard;
pub use crate::records::{Cover, Deed, Described, Document, Heritage, LogItem, Saved, Version, Write};
pub use crate::restored::Restored;
pub use crate::write::{Lacks, Writer};

const INDEX: &str = "index.jsonl";
const COVER: &str = "history/cover.jsonl";
const LOG: &str = "history/log.jsonl";
const VERSIONS: &str = "history/versions.jsonl";

/// An export's lists.
pub struct Export {
    /// Its folder.
    pub dir: PathBuf,
    /// Which snapshot it is.
    pub cover: Cover,
    /// The documents, and the texts of long PDFs.
    pub documents: Vec<Document>,
    /// Oldest first.
    pub log: Vec<LogItem>,
    /// Those that can be restored.
    pub versions: Vec<Version>,
}

impl Export {
    /// Reads the lists of a whole export, and checks their hashes.
    pub fn open(dir: &Path) -> Result<Self> {
        let open = || {
            let lists = Lists::of(dir);
            let documents: Vec<Document> = Lists::of(dir).documents()?.collect::<Result<_>>()?;
            ensure!(dir.join(COVER).exists(), "it lacks its history. `lanternfold put` can import its documents");
            let cover = lists.cover()?;
            ensure!(documents.iter().all(|it| it.snapshot == cover.snapshot), "its history is another export's");
            Ok(Self { dir: dir.into(), cover, documents, log: lists.read(LOG)?, versions: lists.read(VERSIONS)? })
        };
        open().map_err(|why| bad_input!("{} is not a whole export: {why:#}", dir.display()).into())
    }

    /// The documents of an export, which may be one without a history.
    pub fn documents_in(dir: &Path) -> Result<impl Iterator<Item = Result<Document>> + use<>> {
        Lists::of(dir).documents().map_err(|why| bad_input!("{} is not a whole export: {why:#}", dir.display()).into())
    }

    /// The titles of its collections, if it has a sound cover.
    pub fn collections_in(dir: &Path) -> Vec<String> {
        Lists::of(dir).cover().map(|cover| cover.collections).unwrap_or_default()
    }

    /// Its earlier versions, if it has a sound list of them.
    pub fn versions_in(dir: &Path) -> Vec<Version> {
        Lists::of(dir).read(VERSIONS).unwrap_or_default()
    }
}

impl Saved {
    /// Its bytes in the export in `dir`, if they have their hash.
    pub fn read(&self, dir: &Path) -> Result<Vec<u8>> {
        let path = dir.join(&self.file);
        let bytes = std::fs::read(&path).map_err(|error| bad_input!("cannot read {}: {error}", path.display()))?;
        ensure!(Digest::of(&bytes) == self.sha256, bad_input!("{} is not as it was exported", path.display()));
        Ok(bytes)
    }
}
