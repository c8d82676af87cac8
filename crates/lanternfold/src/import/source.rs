//! An import's documents, read on a thread of their own a batch ahead of those that are being sent.

use std::collections::BTreeSet;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{Read, stdin};
#[cfg(unix)]
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use indicatif::ProgressBar;
use lanternfold_client::vetting::is_litter;
use lanternfold_client::{Details, Name};
use lanternfold_intake::records::{Layout, Record, Records};
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::catalog::Limits;
use lanternfold_protocol::trust::encoding::encode;
use tokio::sync::mpsc;
use walkdir::WalkDir;

use super::Import;
use super::notes::{Done, Note};
use crate::put::{leaves_out_as_privileged, read_checked};

/// A batch is sent in the order of its sizes, so that each commit adds level layers to its stripes.
const BATCH_DOCUMENTS: usize = 16 << 10;
/// Of the texts that a batch holds in memory.
const BATCH_BYTES: u64 = 96 << 20;

pub enum Found {
    Document(Document),
    /// An earlier run stored another of its name and length.
    Changed(Document),
    /// An earlier run stored it.
    Done,
    /// Where it is, and what is wrong with it.
    Bad(String, anyhow::Error),
}

pub struct Document {
    /// Its path or its lines.
    pub place: String,
    pub name: Name,
    pub details: Details,
    pub bytes: u64,
    pub note: Note,
    body: Body,
}

enum Body {
    File(PathBuf),
    Text(Bytes),
}

type All = Box<dyn Iterator<Item = Result<Found>> + Send>;

/// An error in the stream means that the rest cannot be read.
pub fn read(import: Import, done: Done, progress: ProgressBar) -> Result<impl Stream<Item = Result<Found>>> {
    let all = if import.source.is_dir() { files(import)? } else { records(import, progress)? };
    let (mut names, hasher) = (BTreeSet::new(), RandomState::new());
    let mut all = all.map(move |found| match found? {
        Found::Document(Document { place, name, .. }) if !names.insert(hasher.hash_one(name.as_str())) => {
            Ok(Found::Bad(place, bad_input!("an earlier document has the same name").into()))
        }
        Found::Document(document) if done.has(document.note) => Ok(Found::Done),
        Found::Document(document) if done.has_alike(document.note) => Ok(Found::Changed(document)),
        other => Ok(other),
    });
    let (sender, mut batches) = mpsc::channel(1);
    let reading = tokio::task::spawn_blocking(move || {
        while let Ok(place) = tokio::runtime::Handle::current().block_on(sender.reserve())
            && let Some(batch) = batch(&mut all)
        {
            place.send(batch);
        }
    });
    let panic = stream::once(reading).filter_map(async |ended| Some(Err(anyhow!(ended.err()?))));
    Ok(stream::poll_fn(move |context| batches.poll_recv(context)).flat_map(stream::iter).chain(panic))
}

fn batch(all: &mut impl Iterator<Item = Result<Found>>) -> Option<Vec<Result<Found>>> {
    let (mut batch, mut held) = (Vec::new(), 0);
    for found in all.take(BATCH_DOCUMENTS) {
        held += match &found {
            Ok(Found::Document(it) | Found::Changed(it)) if matches!(it.body, Body::Text(_)) => it.bytes,
            Ok(_) => 0,
            Err(_) => BATCH_BYTES,
        };
        batch.push(found);
        if held >= BATCH_BYTES {
            break;
        }
    }
    batch.sort_by_key(|found| match found {
        Ok(Found::Document(document) | Found::Changed(document)) => 1 + document.bytes,
        Ok(_) => 0,
        Err(_) => u64::MAX,
    });
    Some(batch).filter(|batch| !batch.is_empty())
}

/// In the order of the disk, since sorting a folder would hold all its entries.
fn files(Import { source: root, prefix, target, .. }: Import) -> Result<All> {
    let is_export = root.join("index.jsonl.sha256").exists();
    require!(!is_export, "{} is an export; bring it back with `put --details`, or `up --from`", root.display());
    let walk = WalkDir::new(&root).follow_links(true).into_iter();
    let guard = lanternfold_export::Guard::new(&root, target.as_deref());
    let walk = walk.filter_entry(move |entry| !leaves_out_as_privileged(&guard, entry.path()));
    let document = move |path: &Path, own: &Path| {
        let own = own.to_str().ok_or_else(|| bad_input!("its name is not Unicode"))?;
        let (name, file) = (Name::new(&format!("{prefix}{own}"))?, path.metadata()?);
        let version = cfg_select! {
            unix => encode(&(file.ino(), file.ctime(), file.ctime_nsec(), file.mtime(), file.mtime_nsec())),
            _ => format!("{:?}", file.modified()).into_bytes(),
        };
        let (place, note) = (path.display().to_string(), Note::new(name.as_str(), file.len(), &[&version]));
        Ok(Document {
            place,
            name,
            details: Details::default(),
            bytes: file.len(),
            note,
            body: Body::File(path.into()),
        })
    };
    Ok(Box::new(walk.filter_map(move |entry| {
        let path = entry.as_ref().map_or_else(|error| error.path().unwrap_or(&root), |entry| entry.path());
        let own = path.strip_prefix(&root).unwrap_or(path);
        let document = match &entry {
            _ if is_litter(&own.to_string_lossy()) => return None,
            Ok(entry) if !entry.file_type().is_file() => return None,
            Ok(_) => document(path, own),
            Err(error) => Err(bad_input!("{}", error.io_error().map_or(error.to_string(), ToString::to_string)).into()),
        };
        Some(Ok(document.map_or_else(|why| Found::Bad(path.display().to_string(), why), Found::Document)))
    })))
}

fn records(
    Import { source, prefix, name_field, text_field, quoting, .. }: Import,
    progress: ProgressBar,
) -> Result<All> {
    let is_piped = source == Path::new("-");
    let is_file = !is_piped && source.is_file();
    let shown = if is_piped { "standard input".into() } else { source.display().to_string() };
    let unreadable = move |why: &dyn std::fmt::Display| bad_input!("{shown}: {why}");
    let input: Box<dyn Read + Send> = match is_piped {
        true => Box::new(stdin()),
        false => Box::new(progress.wrap_read(File::open(source).map_err(|why| unreadable(&why))?)),
    };
    let records = Records::new(input, Layout::new(name_field, text_field), quoting).map_err(|why| unreadable(&why))?;
    let document = move |place, Record { name, text, details }| {
        let (name, bytes) = (Name::new(&format!("{prefix}{name}"))?, text.len() as u64);
        let note = Note::new(name.as_str(), bytes, &[&encode(&details), text.as_bytes()]);
        Ok(Document { place, name, details, bytes, note, body: Body::Text(text.into()) })
    };
    Ok(Box::new(records.piped(!is_file).map(move |found| {
        let (lines, record) = found.map_err(|why| unreadable(&why))?;
        let document = record.map_err(|why| bad_input!("{why}").into()).and_then(|it| document(lines.to_string(), it));
        Ok(document.map_or_else(|why| Found::Bad(lines.to_string(), why), Found::Document))
    })))
}

impl Document {
    pub fn read(&self, limits: Limits) -> Result<Bytes> {
        match &self.body {
            Body::File(path) => read_checked(path, None, limits).map(Bytes::from),
            Body::Text(text) => Ok(text.clone()),
        }
    }
}
