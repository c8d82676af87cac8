//! A commit's part in the archive: logging its writes, keeping what they displace, and erasing what is purged or expired.

mod deeds;
mod purges;
mod shelving;
mod unmarked;
mod written;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use lanternfold_net::gather::read_volume;
use lanternfold_protocol::catalog::{
    Archive, ArchiveChanges, Catalog, Coded, Commit, CommitAttempt, Item, KeptVersion, LogPage, Loss, Piece, Shelf,
    Splice, Volume,
};
use lanternfold_protocol::keyring::{Keyring, Sealer};
use lanternfold_protocol::messages::Choices;
use lanternfold_protocol::timing::WRITER_PATIENCE_IN_DOUBT;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Recent, Refusal, offload};
use lanternfold_scheme::Scheme;
use parking_lot::Mutex;
use tokio::time::Instant;

pub use self::deeds::Deeds;
use self::deeds::Fetched;
use self::shelving::Shelving;
use self::unmarked::Unmarked;
pub use self::written::Written;
use crate::Calendar;
use crate::seating::Put;
use crate::stripes::Sources;

/// Bounds the volumes that one commit reads for restoring, and those that it rids of purged bytes.
const VOLUMES_IN_A_COMMIT: usize = 4;
/// Keeps its manifest short.
const DROPPED_IN_A_COMMIT: usize = 1024;
/// Commits read back only the last volumes of each shelf, which come to about two full ones, and the end of the log. The
/// rest lie still until a restore or a purge, so a larger cache would only fill up with them.
const FULL_VOLUMES_CACHED: usize = 8;
const LEAST_CACHE_BYTES: usize = 8 << 20;
const MOST_CACHE_BYTES: usize = 64 << 20;

pub struct Archivist {
    pub calendar: Calendar,
    /// The library's age at some moment since which all commits were ours, and none was refused. Counting from there,
    /// we can only fall behind the true age, so a version is never dropped early.
    anchor: Option<(Duration, Instant)>,
    /// An age in milliseconds that the library cannot have been past at some moment. A colleague's count may be a little ahead
    /// of ours, and that allowance does not add up from commit to commit.
    greatest: Option<(u64, Instant)>,
    /// The items of volumes written or read lately, by root.
    cache: Mutex<Recent<Digest, Arc<[Item]>>>,
    unmarked: Unmarked,
}

/// A commit's changes to the archive.
pub struct Archived {
    pub changes: ArchiveChanges,
    /// Of each volume that it writes, by share.
    pub pieces: Vec<Vec<Piece>>,
}

/// What is left of a volume that the servers have lost.
pub struct Remains {
    pub volume: Arc<Volume>,
    pub items: Vec<Item>,
    /// Whether those are all that it had.
    pub is_all: bool,
}

/// Those changes in the making.
struct Draft<'a> {
    archivist: &'a Archivist,
    members: &'a Members,
    attempt: CommitAttempt,
    is_cautious: bool,
    shelving: Shelving,
    /// As the changes so far leave it.
    archive: Archive,
    archived: Archived,
}

impl Archivist {
    pub fn new(calendar: Calendar, scheme: &Scheme) -> Self {
        let bytes =
            (FULL_VOLUMES_CACHED * Archive::full_volume_bytes(scheme)).clamp(LEAST_CACHE_BYTES, MOST_CACHE_BYTES);
        Self {
            calendar,
            anchor: None,
            greatest: None,
            cache: Mutex::new(Recent::new(bytes)),
            unmarked: Unmarked::default(),
        }
    }

    /// Takes in a commit, which has dropped the pieces with these roots.
    pub fn note(&mut self, commit: &Commit, is_ours: bool, dropped: &BTreeSet<Digest>) {
        if !is_ours || self.anchor.is_none() {
            self.anchor = Some((Duration::from_millis(commit.archive.age_ms), Instant::now()));
        }
        let age_ms = commit.archive.age_ms;
        let most = age_ms.saturating_add(WRITER_PATIENCE_IN_DOUBT.as_millis() as u64);
        self.greatest =
            Some((self.greatest.map_or(most, |_| self.greatest_age_ms().clamp(age_ms, most)), Instant::now()));
        self.cache.lock().retain(|root, _| !dropped.contains(root));
        // Pages were given up, so a colleague who reads the log now finds less.
        if commit.archive.splices.iter().any(|splice| splice.shelf == Shelf::Log && splice.drops_items()) {
            self.unmarked = Unmarked::default();
        }
    }

    /// Time in which nothing could be written, and so nothing restored, does not count.
    pub fn stop_counting(&mut self) {
        self.anchor = None;
    }

    /// The greatest age that we would sign. Or a thief could have every earlier version expire at once.
    pub fn greatest_age_ms(&self) -> u64 {
        // No two clocks run at quite the same speed.
        self.greatest.map_or(0, |(age_ms, at)| age_ms.saturating_add(at.elapsed().mul_f64(1.01).as_millis() as u64))
    }

    /// Reads the versions of as many of these entries as one commit should restore.
    pub async fn fetch(
        &self,
        members: &Members,
        keyring: &Arc<Keyring>,
        archive: &Archive,
        entries: BTreeSet<u64>,
    ) -> Fetched {
        let (mut fetched, mut wanted) = (Fetched::new(), BTreeMap::<Digest, (&Volume, Vec<u64>)>::new());
        for entry in entries {
            match archive.holder_of(entry) {
                None => _ = fetched.insert(entry, Err(Refusal::Missing)),
                Some(volume) => wanted.entry(volume.coded.root).or_insert((volume, Vec::new())).1.push(entry),
            }
        }
        let mut reads = Vec::new();
        for (volume, entries) in wanted.into_values().take(VOLUMES_IN_A_COMMIT) {
            reads.push(self.fetch_from(members, keyring.clone(), volume, entries));
        }
        fetched.extend(join_all(reads).await.into_iter().flatten());
        fetched
    }

    async fn fetch_from(
        &self,
        members: &Members,
        keyring: Arc<Keyring>,
        volume: &Volume,
        entries: Vec<u64>,
    ) -> Fetched {
        let (items, scheme) = (self.read(members, volume).await.unwrap_or_default(), members.roster.scheme);
        let version = move |entry: u64| {
            let item = items.iter().find(|item| item.entry == entry);
            let put = item.and_then(|item| Put::of_version(&scheme, &keyring, item.open(&keyring).ok()?));
            put.ok_or_else(|| Refusal::Unavailable("too few servers have that version".into()))
        };
        offload(move || entries.into_iter().map(|entry| (entry, version(entry))).collect()).await
    }

    /// The changes that the commit after `catalog` makes. With `housekeeping` it also goes on with earlier purges.
    pub async fn write(
        &self,
        members: &Members,
        staff: &Sealer,
        catalog: &Catalog,
        &Choices { attempt, age_ms, unix_seconds, housekeeping, is_cautious, .. }: &Choices,
        deeds: Deeds,
        sources: &Sources,
    ) -> Archived {
        let Deeds { first_entry, entries, displaced, purged, purges, remains, .. } = deeds;
        let count = entries.len() as u32;
        let page = LogPage { snapshot: catalog.snapshot() + 1, unix_seconds, entries };
        let page = (count > 0).then(|| Item::seal(staff, first_entry, &page));
        let hashed = page.as_ref().map(|page| (count, Digest::of(&page.bytes)));
        let changes = ArchiveChanges { age_ms, page: hashed, purged, splices: Vec::new() };

        let tags: BTreeMap<_, _> = displaced.iter().map(|(entry, put)| (*entry, put.tag())).collect();
        let version = |(entry, put): (u64, Put)| {
            let version = put.to_version(|occupant| sources.document_of(occupant));
            Item::seal(staff, entry, &version)
        };
        let versions = displaced.into_iter().map(version).collect();

        let mut draft = Draft {
            archivist: self,
            members,
            attempt,
            is_cautious,
            shelving: Shelving::new(&members.roster.scheme, members.roster.keeping, age_ms),
            archive: catalog.archive().clone(),
            archived: Archived { changes, pieces: Vec::new() },
        };
        draft.archive.apply(&draft.archived.changes);
        draft.drop_expired();
        let mut has_lost_pages = false;
        for remains in remains {
            has_lost_pages |= draft.replace_lost(remains).await;
        }
        let loss = Loss { end: catalog.archive().log, snapshot: catalog.snapshot() };
        let mark = || Item::seal(staff, Item::AFTER_A_LOSS, &loss);
        // Those of a volume that was just given up are among them.
        let mut marks = purges.lacking_in(&draft.archive);
        let pages = has_lost_pages.then(mark).into_iter().chain(page).collect();
        draft.append(Shelf::Log, pages, |_| std::mem::take(&mut marks)).await;
        let kept = |item: &Item| KeptVersion { entry: item.entry, tag: tags[&item.entry] };
        draft.append(Shelf::Versions, versions, |run| run.iter().map(kept).collect()).await;
        if housekeeping || !(draft.archived.changes.purged.is_empty() || is_cautious) {
            draft.erase_purged().await;
        }
        if purges.are_all_in(&draft.archive) {
            draft.archived.changes.vouch_for_the_marks();
        }
        draft.archived
    }

    /// A volume's items, if we wrote or read it lately.
    pub fn remembered(&self, volume: &Volume) -> Option<Vec<Item>> {
        Some(self.cache.lock().get(&volume.coded.root)?.to_vec())
    }

    /// The library's age now.
    pub fn age_ms(&mut self, archive: &Archive) -> u64 {
        let now = Instant::now();
        let (age, at) = self.anchor.unwrap_or((Duration::from_millis(archive.age_ms), now));
        // We look at every commit or chore. A gap that no writer would wait out, such as a pause, is an outage from there on.
        let age = age.saturating_add(WRITER_PATIENCE_IN_DOUBT.min(now - at));
        self.anchor = Some((age, now));
        u64::try_from(age.as_millis()).unwrap_or(u64::MAX)
    }

    /// A volume's items, without those that are purged.
    async fn read(&self, members: &Members, volume: &Volume) -> Result<Vec<Item>, Refusal> {
        let cached = self.cache.lock().get(&volume.coded.root);
        let items = match cached {
            Some(items) => items,
            None => self.remember(&volume.coded, read_volume(members, &volume.coded).await?),
        };
        Ok(items.iter().filter(|item| !volume.holds_purged || volume.has_version(item.entry)).cloned().collect())
    }

    fn remember(&self, coded: &Coded, items: Vec<Item>) -> Arc<[Item]> {
        let items: Arc<[Item]> = items.into();
        self.cache.lock().insert(coded.root, items.clone(), coded.bytes as usize + 256);
        items
    }
}

/// Whether the archive needs a commit though nobody writes. Without one now and then, a restart would lose the age.
pub fn has_work(members: &Members, archive: &Archive, age_ms: u64) -> bool {
    let shelving = Shelving::new(&members.roster.scheme, members.roster.keeping, age_ms);
    let versions = archive.shelf(Shelf::Versions);
    archive.holds_purged()
        || shelving.expired(versions) > 0
        || !versions.is_empty() && shelving.is_long_ago(archive.age_ms)
}

/// What the tenant should know before writes are refused for want of room.
pub fn warning(percent: u64) -> Option<String> {
    (percent >= Archive::NEARLY_FULL_PERCENT).then(|| {
        format!("earlier versions take {percent}% of restore_gigabytes; at 100% deleting and replacing are refused")
    })
}

impl Draft<'_> {
    fn drop_expired(&mut self) {
        let expired = self.shelving.expired(self.archive.shelf(Shelf::Versions));
        if expired > 0 {
            self.splice(Shelf::Versions, 0..expired, None, Vec::new());
        }
    }

    /// Puts what is left of a volume in its place. Returns whether the log is the shorter for it.
    async fn replace_lost(&mut self, Remains { volume, mut items, is_all }: Remains) -> bool {
        let position = |shelf| Some((shelf, self.archive.shelf(shelf).iter().position(|it| it.coded == volume.coded)?));
        let Some((shelf, at)) = position(Shelf::Log).or_else(|| position(Shelf::Versions)) else { return false };
        items.retain(|item| shelf == Shelf::Log || volume.has_version(item.entry));
        let coded = if items.is_empty() { None } else { Some(self.encode(items.clone()).await) };
        if is_all || coded.is_none() {
            self.splice(shelf, at..at + 1, coded, Vec::new());
        } else {
            // In two steps, or the new volume would list the lost versions too.
            let is_left = |kept: &&KeptVersion| items.iter().any(|item| item.entry == kept.entry);
            self.splice(shelf, at..at + 1, None, Vec::new());
            self.splice(shelf, at..at, coded, volume.versions.iter().filter(is_left).copied().collect());
        }
        shelf == Shelf::Log && !is_all
    }

    /// Puts new items at the end of a shelf. `listed` gives what the archive lists of each run of them.
    async fn append(&mut self, shelf: Shelf, items: Vec<Item>, mut listed: impl FnMut(&[Item]) -> Vec<KeptVersion>) {
        for run in self.shelving.cut(items) {
            let (volumes, bytes) = (self.archive.shelf(shelf), run.iter().map(|item| item.bytes.len()).sum());
            let absorbed = if self.is_cautious { 0 } else { self.shelving.absorbed(volumes, bytes) };
            let (start, end) = (volumes.len() - absorbed, volumes.len());
            let added = listed(&run);
            // Volumes that cannot be read stay as they are, and do not stop the commit.
            let (replaced, earlier) = match self.read(shelf, start..end).await {
                Ok(earlier) => (start..end, earlier),
                Err(_) => (end..end, Vec::new()),
            };
            let coded = self.encode([earlier, run].concat()).await;
            self.splice(shelf, replaced, Some(coded), added);
        }
    }

    /// Drops the volumes that hold nothing but purged versions, and writes anew a few of those that hold others too.
    async fn erase_purged(&mut self) {
        let (mut dropped, mut read) = (0, 0);
        for at in (0..self.archive.shelf(Shelf::Versions).len()).rev() {
            let volume = &self.archive.shelf(Shelf::Versions)[at];
            if !volume.holds_purged {
                continue;
            }
            if volume.versions.is_empty() {
                if dropped < DROPPED_IN_A_COMMIT {
                    dropped += 1;
                    self.splice(Shelf::Versions, at..at + 1, None, Vec::new());
                }
            } else if read < VOLUMES_IN_A_COMMIT {
                read += 1;
                let Ok(rest) = self.read(Shelf::Versions, at..at + 1).await else { continue };
                let coded = self.encode(rest).await;
                self.splice(Shelf::Versions, at..at + 1, Some(coded), Vec::new());
            }
        }
    }

    async fn read(&self, shelf: Shelf, positions: Range<usize>) -> Result<Vec<Item>, Refusal> {
        let mut reads = Vec::new();
        for volume in &self.archive.shelf(shelf)[positions] {
            reads.push(self.archivist.read(self.members, volume));
        }
        Ok(try_join_all(reads).await?.concat())
    }

    async fn encode(&mut self, items: Vec<Item>) -> Coded {
        let (scheme, attempt, nth) = (self.members.roster.scheme, self.attempt, self.archived.pieces.len() as u32);
        let ((coded, pieces), items) = offload(move || (Coded::encode(&scheme, attempt, nth, &items), items)).await;
        self.archivist.remember(&coded, items);
        self.archived.pieces.push(pieces);
        coded
    }

    fn splice(&mut self, shelf: Shelf, positions: Range<usize>, with: Option<Coded>, added: Vec<KeptVersion>) {
        let splice = Splice { shelf, at: positions.start as u32, replaces: positions.len() as u32, with, added };
        self.archive.splice(&splice);
        self.archived.changes.splices.push(splice);
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_scheme::Settings;

    use super::*;

    /// Bug 451. Versions are kept for days, so no commit drops the volumes that a stream of replacements leaves behind.
    #[test]
    fn volumes_that_lie_still_do_not_pile_up_in_memory() {
        for (slot_bytes, most_bytes) in [(16 << 10, 8 << 20), (256 << 10, 24 << 20)] {
            let scheme = Settings { slot_bytes, ..Settings::default() }.try_into().unwrap();
            let (archivist, full) = (Archivist::new(Box::new(|| 0), &scheme), Archive::full_volume_bytes(&scheme));
            let item = Item { entry: 1, bytes: vec![0; full].into() };
            let roots = Vec::from_iter((0..1000_u32).map(|nth| Digest::of(&nth.to_le_bytes())));
            for &root in &roots {
                archivist.remember(&Coded { bytes: full as u32, root }, vec![item.clone()]);
            }
            let kept = roots.iter().filter(|root| archivist.cache.lock().get(root).is_some()).count();
            assert!(kept * full <= most_bytes, "{kept} volumes of {full} bytes");
            assert!(kept > 4, "there is no room for the ends of both shelves");
        }
    }
}
