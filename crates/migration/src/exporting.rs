//! From the old library to a whole export.

use std::path::Path;

use anyhow::Result;
use indicatif::ProgressBar;
use lanternfold_export::{Cover, Deed, Described, Document, Export, Heritage, Lacks, LogItem, Version, Write, Writer};
use lanternfold_format3 as old;
use lanternfold_protocol::catalog::Fields;
use lanternfold_protocol::trust::{Digest, PublicKey, Roster};
use parking_lot::Mutex;

/// Writes all of the library into the new folder `dir`. `roster` is its own, converted.
pub fn export(
    key: PublicKey,
    library: &old::Library,
    roster: &Roster,
    dir: &Path,
    progress: &ProgressBar,
) -> Result<Export> {
    let (writer, old::SnapshotId { number: snapshot, manifest }) = (Writer::create(dir)?, library.snapshot());
    let (documents, versions) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    progress.set_length(library.count() as u64);
    library.documents(|old::Document { name, bytes, details, is_text }, stripes| {
        let (saved, described) = (writer.save_document(&name, is_text, &bytes, None)?, described(details)?);
        let stripes = Vec::from_iter(stripes.into_iter().map(Digest));
        documents.lock().push(Document {
            name,
            saved,
            described,
            long: stripes.len() > 1,
            stripes,
            snapshot,
            hashed: true,
            text_missing: false,
        });
        progress.inc(1);
        Ok(())
    })?;
    library.versions(|old::Version { entry, since_ms, document, text, was_text }| {
        let old::Document { name, bytes, details, is_text } = document;
        let (saved, described) = (writer.save_version(entry, false, &bytes, None)?, described(details)?);
        let text = text.map(|text| writer.save_version(entry, true, &text, None)).transpose()?;
        let volume = Digest::default();
        versions.lock().push(Version { entry, name, saved, described, text, is_text, was_text, since_ms, volume });
        Ok(())
    })?;
    let mut export = Export {
        dir: dir.into(),
        cover: Cover {
            restored: None,
            library: key,
            snapshot,
            manifest: Digest(manifest),
            age_ms: library.age_ms(),
            collections: Vec::new(),
            heritage: Some(Heritage::of(roster)),
            purged: Vec::new(),
        },
        documents: documents.into_inner(),
        log: library.log()?.into_iter().map(log_item).collect(),
        versions: versions.into_inner(),
    };
    export.write_lists(Lacks::default()).map(|()| export)
}

fn described(old::Details { title, date, docket, court, citations, guessed }: old::Details) -> Result<Described> {
    let [title, date, docket, court] = [title, date, docket, court].map(|text| (!text.is_empty()).then_some(text));
    let fields = Fields {
        title,
        citations,
        docket,
        court,
        date: date.map(|date| date.parse()).transpose()?,
        custom: Vec::new(),
    };
    Ok(Described { fields, guessed: guessed.into_iter().map(String::from).collect() })
}

fn log_item(item: old::LogItem) -> LogItem {
    let write = |old::LogEntry { key, holder, name, action, existed }| {
        let deed = match action {
            old::Action::Put(bytes) => Deed::Put { bytes },
            old::Action::Delete => Deed::Delete,
            old::Action::Describe => Deed::Describe,
            old::Action::Restore(before) => Deed::Restore { before },
            old::Action::Purge => Deed::Purge,
        };
        Write { writer: holder, key: PublicKey(key), name, deed, existed }
    };
    match item {
        old::LogItem::Page { first, snapshot, unix_seconds, entries } => {
            LogItem::Page { first, snapshot, unix_seconds, writes: entries.into_iter().map(write).collect() }
        }
        old::LogItem::Loss { entries, hash, snapshot } => LogItem::Loss { entries, hash: Digest(hash), snapshot },
    }
}
