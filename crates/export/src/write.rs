//! Writing an export's files and lists.

use std::borrow::Borrow;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use lanternfold_node::settings::{create_folder, require_empty, write};
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_protocol::trust::Digest;
use serde::Serialize;
use sha2::{Digest as _, Sha256};

use crate::lists::hash_line;
use crate::marks::{MARK, Part};
use crate::{COVER, Cover, Document, Export, INDEX, LOG, LogItem, Saved, VERSIONS, Version};

/// An export in the making. Many threads may save files at once.
pub struct Writer {
    /// Its folder.
    pub dir: PathBuf,
}

impl Writer {
    /// The folder must be new or empty. Nothing that was there before, such as a link, can then lead a name elsewhere.
    pub fn create(dir: &Path) -> Result<Self> {
        require_empty(dir)?;
        create_folder(dir).map(|()| Self { dir: dir.into() })
    }

    /// Saves a document, as a link to `same` if there is such a file and the file system allows. A name goes under its
    /// hash if it would lead out of the folder, or if the file system will not have it: too long, the same as another but
    /// for case, or both a file and a folder.
    pub fn save_document(&self, name: &str, is_text: bool, bytes: &[u8], same: Option<&Path>) -> Result<Saved> {
        // Putting documents/ and other/ into a library brings the texts along, tied to their PDFs again.
        let (folder, other) = if is_text { ("texts", "other-texts") } else { ("documents", "other") };
        let is_path = name.split('/').all(|part| !matches!(part, "" | "." | ".." | MARK));
        let by_name = is_path.then(|| self.create_file(Path::new(folder).join(name), same).ok()).flatten();
        let by_hash = || self.create_file(Path::new(other).join(Digest::of(name.as_bytes()).to_string()), same);
        self.fill(by_name.map_or_else(by_hash, Ok), bytes)
    }

    /// Saves the version that this entry of the log displaced, or that version's text.
    pub fn save_version(&self, entry: u64, is_its_text: bool, bytes: &[u8], same: Option<&Path>) -> Result<Saved> {
        ["history", "history/versions"].iter().try_for_each(|folder| Part::History.begin(&self.dir.join(folder)))?;
        let file = format!("history/versions/{entry}{}", if is_its_text { ".txt" } else { "" });
        self.fill(self.create_file(file.into(), same), bytes)
    }

    /// Takes a file out again.
    pub fn remove(&self, saved: &Saved) -> io::Result<()> {
        fs::remove_file(self.dir.join(&saved.file))
    }

    /// Returns no handle if it is a link. Only the owner may read it, since the export's folder may be open to all.
    fn create_file(&self, file: PathBuf, same: Option<&Path>) -> io::Result<(PathBuf, Option<File>)> {
        let path = self.dir.join(&file);
        lanternfold_disk::create_private_folder(&path.with_file_name(""))?;
        let is_linked = same.is_some_and(|same| !same.is_symlink() && fs::hard_link(same, &path).is_ok());
        let create = || lanternfold_disk::options_with_mode(0o600).write(true).create_new(true).open(path);
        Ok((file, (!is_linked).then(create).transpose()?))
    }

    fn fill(&self, created: io::Result<(PathBuf, Option<File>)>, bytes: &[u8]) -> Result<Saved> {
        let file =
            created.and_then(|(file, handle)| handle.map_or(Ok(()), |mut it| it.write_all(bytes)).map(|()| file));
        let file = file.with_context(|| format!("cannot write into {}", self.dir.display()))?;
        Ok(Saved { file, bytes: bytes.len(), sha256: Digest::of(bytes) })
    }
}

/// What an export could not read.
#[derive(Clone, Copy, Default)]
pub struct Lacks {
    /// Some of the documents.
    pub documents: bool,
    /// Some of the log or of the earlier versions.
    pub history: bool,
}

impl Lacks {
    /// What the index is then called.
    pub fn index(self) -> &'static str {
        if self.documents { "index.partial.jsonl" } else { INDEX }
    }

    fn cover(self) -> &'static str {
        if self.history { "history/cover.partial.jsonl" } else { COVER }
    }
}

impl Export {
    /// See [`Writer::write_lists`].
    pub fn write_lists(&mut self, lacks: Lacks) -> Result<()> {
        self.documents.sort_by(|one, other| one.name.cmp(&other.name));
        self.versions.sort_by_key(|version| version.entry);
        let (log, documents) = (self.log.iter().map(Ok), self.documents.iter().map(Ok));
        Writer { dir: self.dir.clone() }.write_lists(lacks, &self.cover, log, &self.versions, documents)
    }
}

impl Writer {
    /// Writes the lists, once all else is durable. The index comes last, so a folder with `index.jsonl` has every document.
    /// Its hash file has the hashes of all the other lists too.
    pub fn write_lists(
        &self,
        lacks: Lacks,
        cover: &Cover,
        log: impl Iterator<Item = Result<impl Borrow<LogItem>>>,
        versions: &[Version],
        documents: impl Iterator<Item = Result<impl Borrow<Document>>>,
    ) -> Result<()> {
        Part::History.begin(&self.dir.join("history"))?;
        lanternfold_disk::sync_everything(&self.dir)?;
        let mut others = self.write_list::<Cover>(lacks.cover().as_ref(), [Ok(cover)])?;
        others += &self.write_list::<LogItem>(LOG.as_ref(), log)?;
        others += &self.write_list::<Version>(VERSIONS.as_ref(), versions.iter().map(Ok))?;
        let mut documents = documents.map(|line| line.map(|it| it.borrow().clone())).peekable();
        let is_in = |id| move |line: &Result<Document>| !line.as_ref().is_ok_and(|it| it.collection() != id);
        let everybodys = documents.peeking_take_while(is_in(CollectionId::EVERYBODY));
        let hash = self.draft_list::<Document>(lacks.index().as_ref(), everybodys)?;
        for (id, title) in (1..).map(CollectionId).zip(&cover.collections) {
            let folder = self.begin_collection(id, title)?;
            let own = documents.peeking_take_while(is_in(id)).map(|line| line?.seen_from(&folder));
            others += &self.write_list::<Document>(&folder.join(lacks.index()), own)?;
        }
        ensure!(documents.next().is_none(), "a document lies in no collection of this library");
        self.publish(lacks.index().as_ref(), hash, &others)
    }

    /// Returns its line for the index's hash file.
    fn write_list<T: Serialize>(
        &self,
        list: &Path,
        lines: impl IntoIterator<Item = Result<impl Borrow<T>>>,
    ) -> Result<String> {
        let hash = self.draft_list(list, lines)?;
        self.publish(list, hash, "").map(|()| hash_line(hash, list))
    }

    /// Returns its hash.
    fn draft_list<T: Serialize>(
        &self,
        list: &Path,
        lines: impl IntoIterator<Item = Result<impl Borrow<T>>>,
    ) -> Result<Digest> {
        let path = self.dir.join(list);
        let (draft, failed) = (path.with_added_extension("draft"), || format!("cannot write {}", path.display()));
        let file = lanternfold_disk::options_with_mode(0o600)
            .write(true)
            .create(true)
            .truncate(true)
            .open(&draft)
            .with_context(failed)?;
        let (mut file, mut hash) = (BufWriter::new(file), Sha256::new());
        for line in lines {
            // By way of a value, which has its keys in order.
            let line = format!("{}\n", serde_json::to_value(line?.borrow())?);
            hash.update(&line);
            file.write_all(line.as_bytes()).with_context(failed)?;
        }
        file.flush().and_then(|()| file.get_ref().sync_all()).with_context(failed)?;
        Ok(Digest(hash.finalize().into()))
    }

    /// Gives a draft its name, and a hash file with these `further` lines.
    fn publish(&self, list: &Path, hash: Digest, further: &str) -> Result<()> {
        let path = self.dir.join(list);
        let hashes = hash_line(hash, list.file_name().unwrap_or_default().as_ref()) + further;
        write(&path.with_added_extension("sha256"), hashes.as_bytes())?;
        fs::rename(path.with_added_extension("draft"), &path)
            .and_then(|()| lanternfold_disk::sync_folder(&path.with_file_name(".")))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
