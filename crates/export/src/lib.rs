//! A whole library at one snapshot, as a folder of plain files. It depends on none of the library's own formats, so it is
//! both the tenant's backup and the way from one format to the next.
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
//! Each list has its hash beside it, as `sha256sum` writes it, and gives the hashes of the files that it names. A
//! [`Writer`] makes an export, and a new library can be [founded](Export::found) with one.

#![warn(missing_docs)]

mod collections;
mod found;
mod names;
mod records;
mod write;

use std::fs::File;
use std::io::{BufRead, BufReader, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use lanternfold_node::bad_input;
use lanternfold_protocol::trust::Digest;
use serde::de::DeserializeOwned;
use sha2::{Digest as _, Sha256};

pub use crate::collections::{OLDER, holds_collections};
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
            let documents: Vec<Document> = all_documents(dir)?.collect::<Result<_>>()?;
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
    pub fn documents_in(dir: &Path) -> Result<impl Iterator<Item = Result<Document>> + use<>> {
        all_documents(dir).map_err(|why| bad_input!("{} is not a whole export: {why:#}", dir.display()).into())
    }

    /// The titles of its collections, if it has a sound cover.
    pub fn collections_in(dir: &Path) -> Vec<String> {
        read_list(dir, COVER).into_iter().flatten().flat_map(|cover: Cover| cover.collections).collect()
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

fn all_documents(dir: &Path) -> Result<impl Iterator<Item = Result<Document>> + use<>> {
    let (everybodys, dir) = (lines_of(dir, INDEX)?, dir.to_owned());
    let cover: Vec<Cover> = if dir.join(COVER).exists() { read_list(&dir, COVER)? } else { Vec::new() };
    let others = Vec::from_iter(cover.iter().flat_map(Cover::folders)).into_iter().map(move |(id, folder)| {
        let lines =
            lines_of::<Document>(&dir.join(&folder), INDEX).with_context(|| format!("in {}", folder.display()))?;
        anyhow::Ok(lines.map(move |line| line?.listed_in(id, &folder)))
    });
    Ok(everybodys.chain(others.flatten_ok().map(|line| line?)))
}

fn read_list<T: DeserializeOwned>(dir: &Path, list: &'static str) -> Result<Vec<T>> {
    lines_of(dir, list)?.collect()
}

/// The list's hash is checked first.
fn lines_of<T: DeserializeOwned>(dir: &Path, list: &'static str) -> Result<impl Iterator<Item = Result<T>> + use<T>> {
    let (unreadable, mut hash) = (|| format!("cannot read {list}"), Sha256::new());
    let mut file = BufReader::new(File::open(dir.join(list)).with_context(unreadable)?);
    let due = std::fs::read_to_string(dir.join(format!("{list}.sha256")))
        .with_context(|| format!("cannot read {list}.sha256"))?;
    while let bytes @ [_, ..] = file.fill_buf().with_context(unreadable)? {
        hash.update(bytes);
        file.consume(file.buffer().len());
    }
    ensure!(
        due.starts_with(&Digest(hash.finalize().into()).to_string()),
        "{list} does not match {list}.sha256, so the index is damaged"
    );
    file.rewind().with_context(unreadable)?;
    Ok(file.lines().map(move |line| serde_json::from_str(&line?).with_context(|| format!("cannot use {list}"))))
}
