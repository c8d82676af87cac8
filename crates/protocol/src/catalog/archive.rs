//! Which volumes the archive has. The archive is where the log and the earlier versions of documents lie.
//!
//! A volume is coded like a stripe, but lies on the servers' disks alone: no query scans it, and no reader's part of the
//! catalog mentions it. Volumes never change. A commit replaces a run of them with a new one, or with none.

use std::sync::Arc;

use lanternfold_scheme::Scheme;
use serde::{Deserialize, Serialize};

use crate::catalog::{Name, NameKey};
use crate::keyring::{CollectionId, Keyring};
use crate::trust::Digest;
use crate::trust::encoding::at_most;

/// Several times what the largest commit has of any list here.
const MOST_ITEMS: usize = 4096;

/// The archive at one snapshot. Clones share their volumes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Archive {
    /// How long librarians have seen the library run. Versions expire by this, so no clock's date can hasten it.
    pub age_ms: u64,
    /// Where the log ends.
    pub log: LogEnd,
    /// By [`Shelf`], oldest first.
    shelves: [Vec<Arc<Volume>>; 2],
    /// Of the long versions, whose volumes have only stubs. It follows from the snapshot's wide rows.
    #[serde(skip)]
    pub(super) wide_bytes: u64,
}

/// The two kinds of volume. They are kept apart so that the log can be read without the documents, and outlast them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shelf {
    /// Each item is a [`LogPage`](crate::catalog::LogPage).
    Log,
    /// Each item is a [`Version`](crate::catalog::Version).
    Versions,
}

/// How many entries the log has, and a hash of them all. Every node works it out from the manifests, so a librarian
/// cannot set it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEnd {
    /// The number of the last entry. The first is 1.
    pub entries: u64,
    /// Of the hash before and the last page's hash, end to end. It begins as zeros.
    pub hash: Digest,
}

/// One volume, as the archive lists it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Volume {
    /// How to fetch it.
    pub coded: Coded,
    /// The library's age when its first item was written.
    pub first_ms: u64,
    /// And when its last was.
    pub last_ms: u64,
    /// The versions in it that can be restored. A volume of the log has [marks](Archive::purge_marks) here, whose entry is 0.
    pub versions: Vec<KeptVersion>,
    /// Whether it also holds the bytes of purged ones, and so must be written anew.
    pub holds_purged: bool,
}

/// What names a volume's pieces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coded {
    /// The volume's length before coding.
    pub bytes: u32,
    /// The hash of the label on its pieces.
    pub root: Digest,
}

/// An earlier version of a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptVersion {
    /// The entry of the log that replaced or deleted it.
    pub entry: u64,
    /// The name that it is purged with.
    pub tag: NameTag,
}

/// The first 16 bytes of a name's keyed hash: too many for anyone to find a name that is purged with another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameTag(pub(crate) [u8; 16]);

/// What one commit does to the archive, in the order of the fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveChanges {
    /// The library's age at this commit.
    pub age_ms: u64,
    /// How many entries it adds to the log, and the hash of the page that holds them.
    pub page: Option<(u32, Digest)>,
    /// The names whose versions can no longer be restored, and [single versions](NameTag::of_entry).
    #[serde(deserialize_with = "at_most::<MOST_ITEMS, _, _>")]
    pub purged: Vec<NameTag>,
    /// The volumes that it writes and drops.
    #[serde(deserialize_with = "at_most::<MOST_ITEMS, _, _>")]
    pub splices: Vec<Splice>,
}

/// Replaces a run of volumes, which may be empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Splice {
    /// Where they stand.
    pub shelf: Shelf,
    /// The position of the first.
    pub at: u32,
    /// How many there are.
    pub replaces: u32,
    /// A volume with all their items that are not purged, and then any new ones. Without one, their items are gone.
    pub with: Option<Coded>,
    /// The new versions.
    #[serde(deserialize_with = "at_most::<MOST_ITEMS, _, _>")]
    pub added: Vec<KeptVersion>,
}

/// For how long, and up to what size, a library keeps the versions that are deleted or replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeping {
    /// At 0 none is kept.
    pub seconds: u64,
    /// When they [weigh](Archive::weight) this much, deletions and replacements are refused. Nothing is pushed out.
    pub bytes: u64,
}

impl Default for Keeping {
    /// With 24 seats, that is up to 10 GB on each server's disk.
    fn default() -> Self {
        Self::new(30.0, 240.0)
    }
}

impl Keeping {
    const DAY_SECONDS: f64 = 86_400.0;

    /// From the units that the tenant sets it in. Both are cut to what a browser's numbers hold.
    pub fn new(days: f64, gigabytes: f64) -> Self {
        let whole = |number: f64| number.round().min(1e15) as u64;
        Self { seconds: whole(days * Self::DAY_SECONDS), bytes: whole(gigabytes * 1e9) }
    }

    /// For how long.
    pub fn days(self) -> f64 {
        self.seconds as f64 / Self::DAY_SECONDS
    }

    /// Up to what size.
    pub fn gigabytes(self) -> f64 {
        self.bytes as f64 / 1e9
    }
}

impl Archive {
    /// What a version weighs beyond its bytes. It bounds their number, and so the memory that nodes list them in.
    pub const VERSION_WEIGHT: u64 = 64_000;
    /// From [so much of its room](Self::percent_of) on, the tenant is warned.
    pub const NEARLY_FULL_PERCENT: u64 = 80;

    /// A volume of this size is left alone. Few are over twice as large, which is a full stripe.
    pub fn full_volume_bytes(scheme: &Scheme) -> usize {
        scheme.seats * scheme.slot_bytes.max(1024) / 2
    }

    /// The volumes of one kind, oldest first.
    pub fn shelf(&self, shelf: Shelf) -> &[Arc<Volume>] {
        &self.shelves[shelf as usize]
    }

    /// Every volume.
    pub fn volumes(&self) -> impl Iterator<Item = &Arc<Volume>> {
        self.shelves.iter().flatten()
    }

    /// The volume with the version that this entry of the log replaced or deleted, if that can be restored.
    pub fn holder_of(&self, entry: u64) -> Option<&Arc<Volume>> {
        self.shelf(Shelf::Versions).iter().find(|volume| volume.has_version(entry))
    }

    /// Every version that can be restored, oldest first.
    pub fn versions(&self) -> impl DoubleEndedIterator<Item = KeptVersion> {
        self.shelf(Shelf::Versions).iter().flat_map(|volume| &volume.versions).copied()
    }

    /// The tag of each [name](NameTag::of) that has been purged, and of the [bytes](Keyring::mark_of) that it had last.
    /// Unless the last commit [says that they are all](ArchiveChanges::marks_every_purge), the log may tell of more names.
    pub fn purge_marks(&self) -> impl Iterator<Item = NameTag> {
        self.shelf(Shelf::Log).iter().flat_map(|volume| &volume.versions).map(|mark| mark.tag)
    }

    /// What counts against [`Keeping::bytes`].
    pub fn weight(&self) -> u64 {
        let weight = |one: &Arc<Volume>| u64::from(one.coded.bytes) + one.versions.len() as u64 * Self::VERSION_WEIGHT;
        self.shelf(Shelf::Versions).iter().map(weight).sum::<u64>() + self.wide_bytes
    }

    /// How much of its room that is. From 100 on, deletions and replacements are refused.
    pub fn percent_of(&self, keeping: Keeping) -> u64 {
        if keeping.seconds == 0 { 0 } else { self.weight().saturating_mul(100) / keeping.bytes.max(1) }
    }

    /// Whether any volume still holds purged bytes.
    pub fn holds_purged(&self) -> bool {
        self.volumes().any(|volume| volume.holds_purged)
    }

    /// Moves on by one commit. Returns the volumes that went.
    pub fn apply(&mut self, changes: &ArchiveChanges) -> Vec<Arc<Volume>> {
        self.age_ms = changes.age_ms;
        if let Some((entries, page)) = changes.page {
            self.log = self.log.after(entries, page);
        }
        changes.purged.iter().for_each(|&tag| self.purge(tag));
        changes.splices.iter().flat_map(|splice| self.splice(splice)).collect()
    }

    fn purge(&mut self, tag: NameTag) {
        let entry = tag.entry();
        let goes = |version: &KeptVersion| version.tag == tag || Some(version.entry) == entry;
        for volume in &mut self.shelves[Shelf::Versions as usize] {
            if entry.map_or_else(|| volume.versions.iter().any(goes), |entry| volume.has_version(entry)) {
                let volume = Arc::make_mut(volume);
                volume.versions.retain(|version| !goes(version));
                volume.holds_purged = true;
            }
        }
    }

    /// Returns the volumes that went.
    pub fn splice(&mut self, splice: &Splice) -> Vec<Arc<Volume>> {
        let (shelf, now) = (&mut self.shelves[splice.shelf as usize], self.age_ms);
        let start = shelf.len().min(splice.at as usize);
        let end = shelf.len().min(start + splice.replaces as usize);
        let old = &shelf[start..end];
        let new = splice.with.clone().map(|coded| Volume {
            coded,
            first_ms: old.first().map_or(now, |first| first.first_ms),
            last_ms: old.last().filter(|_| splice.added.is_empty()).map_or(now, |last| last.last_ms),
            versions: old.iter().flat_map(|volume| &volume.versions).chain(&splice.added).copied().collect(),
            holds_purged: false,
        });
        shelf.splice(start..end, new.map(Arc::new)).collect()
    }
}

impl Volume {
    /// Whether the version that this entry replaced or deleted can be restored from here.
    pub fn has_version(&self, entry: u64) -> bool {
        self.versions.binary_search_by_key(&entry, |version| version.entry).is_ok()
    }
}

impl LogEnd {
    /// Where the log ends with one more page, which has so many entries and this hash.
    pub fn after(self, entries: u32, page: Digest) -> Self {
        let hash = Digest::of_parts([&self.hash.0[..], &page.0]);
        Self { entries: self.entries.saturating_add(entries.into()), hash }
    }
}

impl ArchiveChanges {
    /// The volumes that the commit writes.
    pub fn written(&self) -> impl Iterator<Item = &Coded> {
        self.splices.iter().filter_map(|splice| splice.with.as_ref())
    }

    /// Whether every purge up to this commit has its [mark](Archive::purge_marks). Each commit says so anew, since an earlier
    /// release would carry along whatever the archive said. It does so by a splice that changes nothing, which those take too.
    pub fn marks_every_purge(&self) -> bool {
        self.splices.iter().any(Splice::is_idle)
    }

    /// Has it say so.
    pub fn vouch_for_the_marks(&mut self) {
        self.splices.push(Splice { shelf: Shelf::Log, at: 0, replaces: 0, with: None, added: Vec::new() });
    }
}

impl Splice {
    /// Whether it changes nothing.
    pub fn is_idle(&self) -> bool {
        self.replaces == 0 && self.with.is_none()
    }

    /// Whether the items of some volumes are gone with it.
    pub fn drops_items(&self) -> bool {
        self.replaces > 0 && self.with.is_none()
    }
}

impl NameTag {
    /// The tag of this name. A long PDF's text has another than a document that somebody uploaded under its name.
    pub fn of(keyring: &Keyring, name: &Name, is_text: bool) -> Self {
        Self::of_key(keyring.tag(name), is_text)
    }

    /// The tags of all that a purge of this name erases: the document, its text, and itself if it is a text.
    pub fn purged_with(keyring: &Keyring, name: &Name) -> Vec<Self> {
        let text = name.of_text().map(|text| Self::of(keyring, &text, true));
        [false, true].into_iter().map(|is_text| Self::of(keyring, name, is_text)).chain(text).collect()
    }

    /// The mark that earlier releases left of a purged [content](crate::catalog::Opened::content). Unlike
    /// [today's](Keyring::mark_of), it cannot be carried into another library.
    pub fn of_content(keyring: &Keyring, CollectionId(collection): CollectionId, content: Digest) -> Self {
        Self::of(keyring, &Name::reserved(format!("{collection} {content}")).within(CollectionId::STAFF), false)
    }

    /// What a commit purges the version of one entry by, whatever its name. No hash begins with so many zeros.
    pub fn of_entry(entry: u64) -> Self {
        Self(u128::from(entry).to_be_bytes())
    }

    /// The entry that it is [of](Self::of_entry), unless it is a name's.
    pub fn entry(self) -> Option<u64> {
        u64::try_from(u128::from_be_bytes(self.0)).ok()
    }

    /// As [`Self::of`], for a name that has been hashed.
    pub fn of_key(key: NameKey, is_text: bool) -> Self {
        let digest = if is_text { Digest::of(&key.0.0) } else { key.0 };
        Self(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}
