//! An import's documents, read on a thread of their own a batch ahead of those that are being sent.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use indicatif::ProgressBar;
use lanternfold_client::{Details, Name};
use lanternfold_intake::records::{Layout, Record, Records};
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::catalog::Limits;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::encode;
use tokio::sync::mpsc;

use super::Import;
use super::notes::{Done, Note};
use crate::put::file::{Look, Unchanging, read_checked};
use crate::put::folder::{Met, Walk, own_name};
use crate::put::remarks::on_left_out;
use crate::terminal::shown;

/// A batch is sent in the order of its sizes, so that each commit adds level layers to its stripes.
const BATCH_DOCUMENTS: usize = 16 << 10;
/// Of the texts that a batch holds in memory.
const BATCH_BYTES: u64 = 96 << 20;

pub enum Found {
    Document(Document),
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
    /// A file that has only just changed has none.
    pub note: Option<Note>,
    /// Whether it is a record that no line break ends.
    pub may_be_cut_short: bool,
    body: Body,
}

enum Body {
    File(PathBuf, Look),
    Text(Bytes),
}

type All = Box<dyn Iterator<Item = Result<Found>> + Send>;

/// An error in the stream means that the rest cannot be read.
pub async fn read(import: Import, done: Done, progress: ProgressBar) -> Result<impl Stream<Item = Result<Found>>> {
    let all = if import.source.is_dir() { files(import)? } else { records(import, progress).await? };
    let (mut names, hasher) = (BTreeSet::new(), RandomState::new());
    let mut all = all.map(move |found| match found? {
        Found::Document(Document { place, name, .. }) if !names.insert(hasher.hash_one(name.as_str())) => {
            Ok(Found::Bad(place, bad_input!("an earlier document has the same name").into()))
        }
        Found::Document(document) if document.note.is_some_and(|note| done.has(note)) => Ok(Found::Done),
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
            Ok(Found::Document(it)) if matches!(it.body, Body::Text(_)) => it.bytes,
            Ok(_) => 0,
            Err(_) => BATCH_BYTES,
        };
        batch.push(found);
        if held >= BATCH_BYTES {
            break;
        }
    }
    batch.sort_by_key(|found| match found {
        Ok(Found::Document(document)) => 1 + document.bytes,
        Ok(_) => 0,
        Err(_) => u64::MAX,
    });
    Some(batch).filter(|batch| !batch.is_empty())
}

fn files(Import { source: root, prefix, target, .. }: Import) -> Result<All> {
    let is_export = root.join("index.jsonl.sha256").exists();
    require!(!is_export, "{} is an export; bring it back with `put --details`, or `up --from`", root.display());
    let walk = Walk::unsorted(&root, target.as_deref());
    let document = move |path: &Path| {
        let own = own_name(&root, path).ok_or_else(|| bad_input!("it has no name"))?;
        let (name, look) = (Name::new(&format!("{prefix}{own}"))?, Look::of(&path.metadata()?));
        Ok(Document {
            place: shown(path),
            details: Details::default(),
            bytes: look.bytes,
            note: note_of_file(&name, look),
            name,
            may_be_cut_short: false,
            body: Body::File(path.into(), look),
        })
    };
    Ok(Box::new(walk.filter_map(move |(path, met)| {
        let document = match met {
            Met::File => document(&path),
            Met::Unreadable(error) => Err(error),
            Met::Litter(_) => return None,
            Met::LeftOut(why) => {
                on_left_out(&path, why);
                return None;
            }
        };
        Some(Ok(document.map_or_else(|why| Found::Bad(shown(&path), why), Found::Document)))
    })))
}

fn note_of_file(name: &Name, look: Look) -> Option<Note> {
    Some(Note::new(name.as_str(), look.bytes, look.stamp()?))
}

async fn records(
    Import { source, prefix, name_field, text_field, quoting, .. }: Import,
    progress: ProgressBar,
) -> Result<All> {
    let is_piped = source == Path::new("-");
    let is_file = !is_piped && source.is_file();
    let shown = if is_piped { "standard input".into() } else { shown(&source) };
    let input: Box<dyn Read + Send> = match is_piped {
        true => cfg_select! {
            unix => Box::new(Unchanging::stdin()?),
            _ => Box::new(std::io::stdin()),
        },
        false => Box::new(progress.wrap_read(Unchanging::open(&source).await.with_context(|| shown.clone())?)),
    };
    let unreadable = move |why: &dyn std::fmt::Display| bad_input!("{shown}: {why}");
    let records = Records::new(input, Layout::new(name_field, text_field), quoting).map_err(|why| unreadable(&why))?;
    let document = move |place, Record { name, text, details, may_be_cut_short }| {
        let (name, bytes) = (Name::new(&format!("{prefix}{name}"))?, text.len() as u64);
        let note = Some(Note::new(name.as_str(), bytes, Digest::of_parts([&encode(&details)[..], text.as_bytes()])));
        Ok(Document { place, name, details, bytes, note, may_be_cut_short, body: Body::Text(text.into()) })
    };
    Ok(Box::new(records.piped(!is_file).map(move |found| {
        let (lines, record) = found.map_err(|why| unreadable(&why))?;
        let document = record.map_err(|why| bad_input!("{why}").into()).and_then(|it| document(lines.to_string(), it));
        Ok(document.map_or_else(|why| Found::Bad(lines.to_string(), why), Found::Document))
    })))
}

impl Document {
    /// For a message that must name it, as a path does and lines do not.
    pub fn title(&self) -> String {
        match self.body {
            Body::File(..) => self.place.clone(),
            Body::Text(_) => format!("{} ({})", self.place, self.name.as_str()),
        }
    }

    /// Its bytes. A file may have changed since it was found, and its length and note then change too.
    pub async fn read(&mut self, limits: Limits) -> Result<Bytes> {
        match &mut self.body {
            Body::File(path, look) => {
                let (bytes, read) = read_checked(path, None, limits).await?;
                (*look, self.bytes, self.note) = (read, read.bytes, note_of_file(&self.name, read));
                Ok(bytes.into())
            }
            Body::Text(text) => Ok(text.clone()),
        }
    }

    /// Its file, if that was read so soon after a change that it must be looked at again.
    pub fn into_fresh_file(self) -> Option<(PathBuf, Look)> {
        match self.body {
            Body::File(path, look) if look.is_fresh() => Some((path, look)),
            _ => None,
        }
    }
}
