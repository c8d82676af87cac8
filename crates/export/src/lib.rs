//! A whole library at one snapshot, as a folder of plain files. It depends on none of the library's own formats, so it is
//! both the tenant's backup and the way from one format to the next.
//!
//! ```text
//! documents/, texts/, other/, other-texts/    the documents
//! index.jsonl                                 a Document a line. It is written last
//! history/cover.jsonl                         the Cover
//! history/log.jsonl                           a LogItem a line
//! history/versions.jsonl, history/versions/   a Version a line, and their bytes
//! ```
//!
//! Each list has its hash beside it, as `sha256sum` writes it, and gives the hashes of the files that it names. A
//! [`Writer`] makes an export, and a new library can be [founded](Export::found) with one.

#![warn(missing_docs)]

mod found;
mod names;
mod records;
mod write;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lanternfold_node::bad_input;
use lanternfold_protocol::trust::Digest;
use serde::de::DeserializeOwned;

pub use crate::records::{Cover, Deed, Described, Document, LogItem, Saved, Version, Write};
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
            let documents: Vec<Document> = read_list(dir, INDEX)?;
            ensure!(dir.join(COVER).exists(), "it lacks its history. `lanternfold put` can import its documents");
            let cover: Cover = read_list(dir, COVER)?.pop().context("its cover is empty")?;
            ensure!(documents.iter().all(|it| it.snapshot == cover.snapshot), "its history is another export's");
            Ok(Self {
                dir: dir.into(),
                cover,
                documents,
                log: read_list(dir, LOG)?,
                versions: read_list(dir, VERSIONS)?,
            })
        };
        open().map_err(|why| bad_input!("{} is not a whole export: {why:#}", dir.display()).into())
    }

    /// The documents of an export, which may be one without a history.
    pub fn documents_in(dir: &Path) -> Result<Vec<Document>> {
        read_list(dir, INDEX).map_err(|why| bad_input!("{} is not a whole export: {why:#}", dir.display()).into())
    }

    /// Its earlier versions, if it has a sound list of them.
    pub fn versions_in(dir: &Path) -> Vec<Version> {
        read_list(dir, VERSIONS).unwrap_or_default()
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

fn read_list<T: DeserializeOwned>(dir: &Path, list: &str) -> Result<Vec<T>> {
    let read = |file: &str| std::fs::read_to_string(dir.join(file)).with_context(|| format!("cannot read {file}"));
    let (text, hash) = (read(list)?, read(&format!("{list}.sha256"))?);
    ensure!(
        hash.starts_with(&Digest::of(text.as_bytes()).to_string()),
        "{list} does not match {list}.sha256, so the index is damaged"
    );
    text.lines().map(serde_json::from_str).collect::<Result<_, _>>().with_context(|| format!("cannot use {list}"))
}
