//! The lines of an export's lists. Later versions must read them, so fields may be added, and none may change.
//!
//! Names are plain text here, exactly as the library had them: a later version may have other rules for names.
//! In the history, one that is not everybody's comes after U+0003 and its collection's number in four digits.

use std::collections::BTreeSet;
use std::path::PathBuf;

use lanternfold_protocol::catalog::{
    Action, Details, DetailsError, Fields, Item, Keeping, LogEnd, LogEntry, LogPage, Loss,
};
use lanternfold_protocol::keyring::{Keyring, Trace, Unopened};
use lanternfold_protocol::trust::{Digest, PublicKey};
use serde::{Deserialize, Serialize};

/// Which library and snapshot an export is of.
#[derive(Serialize, Deserialize)]
pub struct Cover {
    /// The key that names the library.
    pub library: PublicKey,
    /// The snapshot's number.
    pub snapshot: u64,
    /// The hash of its manifest.
    pub manifest: Digest,
    /// How long the library had run. Versions expire by this.
    pub age_ms: u64,
    /// The titles of its collections, from number 1 on.
    #[serde(default)]
    pub collections: Vec<String>,
    /// An older export does not say.
    #[serde(default)]
    pub heritage: Option<Heritage>,
    /// By these a new library knows the bytes that purged documents had last. The log has their names.
    #[serde(default)]
    pub purged: Vec<Trace>,
    /// Only if it came out of a backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored: Option<crate::Restored>,
}

/// What a library that is founded with an export takes from the roster of the one that was exported.
#[derive(Serialize, Deserialize)]
pub struct Heritage {
    /// How long it kept earlier versions, and how many bytes of them.
    pub keeping: Keeping,
    /// The keys that it had revoked, and those that stand for revoked subjects.
    pub revoked: BTreeSet<PublicKey>,
    /// The sign-in provider that those subjects were of.
    pub issuer: Option<String>,
}

/// One file of an export.
#[derive(Clone, Serialize, Deserialize)]
pub struct Saved {
    /// Its path within the export.
    pub file: PathBuf,
    /// Its length.
    pub bytes: usize,
    /// Its hash.
    pub sha256: Digest,
}

/// A document's details.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Described {
    /// The details themselves.
    #[serde(flatten)]
    pub fields: Fields,
    /// The names of those that were only guessed.
    #[serde(default)]
    pub guessed: Vec<String>,
}

/// A line of the index.
#[derive(Clone, Serialize, Deserialize)]
pub struct Document {
    /// The name that it is retrieved by.
    pub name: String,
    /// Where its bytes are.
    #[serde(flatten)]
    pub saved: Saved,
    /// Its title, citations and so on.
    #[serde(flatten)]
    pub described: Described,
    /// The digests of the stripes that it was seated in. While those stay, so does the document.
    pub stripes: Vec<Digest>,
    /// The snapshot that was exported.
    pub snapshot: u64,
    /// Always true. It tells `put` that the index had a hash, so that losing that file turns no check off.
    pub hashed: bool,
    /// Whether it was long. In an older export, that shows only in its having several stripes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub long: bool,
    /// Whether the library has a text of it that could not be saved. An import then makes one anew.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub text_missing: bool,
}

/// A document as it was when it was replaced or deleted.
#[derive(Clone, Serialize, Deserialize)]
pub struct Version {
    /// The entry of the log that did that.
    pub entry: u64,
    /// The document's name.
    pub name: String,
    /// Where its bytes are.
    #[serde(flatten)]
    pub saved: Saved,
    /// Its title, citations and so on.
    #[serde(flatten)]
    pub described: Described,
    /// For a long PDF, its text.
    pub text: Option<Saved>,
    /// Whether it is restored as the text of a long PDF.
    pub is_text: bool,
    /// Whether it is purged as one. The text of a PDF that was given up is, though it is restored as a document.
    pub was_text: bool,
    /// The library's age from which its time is counted.
    pub since_ms: u64,
    /// The root of the volume that it was read from, if a later export can go by that.
    #[serde(default)]
    pub volume: Digest,
}

/// A line of the log.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogItem {
    /// One commit's writes.
    Page {
        /// The number of the first.
        first: u64,
        /// The snapshot that it made.
        snapshot: u64,
        /// By the librarian's clock.
        unix_seconds: u64,
        /// In the order in which they took effect.
        writes: Vec<Write>,
    },
    /// Some earlier pages were lost, and an admin gave them up.
    Loss {
        /// How many entries the log had then.
        entries: u64,
        /// And the hash of them all.
        hash: Digest,
        /// None of the lost pages is of a later snapshot.
        snapshot: u64,
    },
}

/// One entry of the log.
#[derive(Serialize, Deserialize)]
pub struct Write {
    /// The holder of the credential, or a subject at the sign-in provider. A deletion that stands for a lost document
    /// has [`LogEntry::GIVEN_UP`] after it.
    pub writer: String,
    /// The key by which the tenant would revoke them.
    pub key: PublicKey,
    /// The document's name.
    pub name: String,
    /// What was done.
    #[serde(flatten)]
    pub deed: Deed,
    /// Whether the name had a document just before.
    pub existed: bool,
}

/// Each is the [`Action`] of the same name.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Deed {
    Put { bytes: u32 },
    Delete,
    Describe,
    Restore { before: Option<u64> },
    Purge,
    Reseal,
    MovedHere,
    MovedAway,
    PurgeVersions,
}

impl Document {
    /// Whether it is the text of a long PDF.
    pub fn is_text(&self) -> bool {
        let kind = self.saved.file.iter().nth(if self.saved.file.starts_with(crate::collections::COLLECTIONS) {
            2
        } else {
            0
        });
        kind.is_some_and(|kind| kind == "texts" || kind == "other-texts")
    }
}

impl LogItem {
    /// From an item of the log's volumes. The mark that follows an earlier import is left out.
    pub fn of(keyring: &Keyring, item: &Item) -> Result<Option<Self>, Unopened> {
        Ok(Some(match item.entry {
            Item::AFTER_A_MOVE => return Ok(None),
            Item::AFTER_A_LOSS => {
                let Loss { end: LogEnd { entries, hash }, snapshot } = item.open(keyring)?;
                Self::Loss { entries, hash, snapshot }
            }
            first => {
                let LogPage { snapshot, unix_seconds, entries } = item.open(keyring)?;
                Self::Page { first, snapshot, unix_seconds, writes: entries.into_iter().map(Write::from).collect() }
            }
        }))
    }
}

impl Described {
    pub(crate) fn details(&self) -> Result<Details, DetailsError> {
        Ok(Details::new(&self.fields)?.with_guessed(&self.guessed))
    }
}

impl From<&Details> for Described {
    fn from(details: &Details) -> Self {
        Self { fields: details.view().fields(), guessed: details.guessed().into_iter().map(String::from).collect() }
    }
}

impl From<LogEntry> for Write {
    fn from(LogEntry { by, name, action, existed }: LogEntry) -> Self {
        let deed = match action {
            Action::Put(bytes) => Deed::Put { bytes },
            Action::Delete => Deed::Delete,
            Action::Describe => Deed::Describe,
            Action::Restore(before) => Deed::Restore { before },
            Action::Purge => Deed::Purge,
            Action::Reseal => Deed::Reseal,
            Action::MovedHere => Deed::MovedHere,
            Action::MovedAway => Deed::MovedAway,
            Action::PurgeVersions => Deed::PurgeVersions,
        };
        Self { writer: by.holder, key: by.key, name: name.to_stored().into(), deed, existed }
    }
}

impl From<Deed> for Action {
    fn from(deed: Deed) -> Self {
        match deed {
            Deed::Put { bytes } => Self::Put(bytes),
            Deed::Delete => Self::Delete,
            Deed::Describe => Self::Describe,
            Deed::Restore { before } => Self::Restore(before),
            Deed::Purge => Self::Purge,
            Deed::Reseal => Self::Reseal,
            Deed::MovedHere => Self::MovedHere,
            Deed::MovedAway => Self::MovedAway,
            Deed::PurgeVersions => Self::PurgeVersions,
        }
    }
}
