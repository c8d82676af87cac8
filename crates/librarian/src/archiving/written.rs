//! Which names have been written lately, as the log has it. A write that was decided before that must not be applied.

use std::collections::{BTreeMap, BTreeSet};

use lanternfold_protocol::catalog::{Action, Archive, Catalog, Item, LogEntry, LogPage, Loss, Name, NameTag, Shelf};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::{HistoryId, Seen};
use lanternfold_protocol::{Members, Refusal};

use super::Archivist;

/// Bounds what one commit reads of the log. A write that was decided before so many others must be decided again.
const MOST_ENTRIES: usize = 1 << 15;

/// The end of the log.
pub struct Written {
    /// The last snapshot that wrote each name.
    last: BTreeMap<Name, u64>,
    /// For each name, the snapshots and the entries that took a document from it.
    displacements: BTreeMap<Name, Vec<(u64, u64)>>,
    /// The names whose last write was a move, each with the name that its document went to.
    moved: BTreeMap<Name, Name>,
    /// Where the log ends.
    newest: Seen,
    /// No write after this snapshot is missing from those.
    since: u64,
    /// What a write is told that was decided before that.
    beyond: Refusal,
}

impl Written {
    /// Fails unless `name` is known to have had no write after snapshot `seen`.
    pub fn check(&self, name: &Name, Seen { snapshot: seen, history }: Seen) -> Result<(), Refusal> {
        match self.last.get(name) {
            _ if history != self.newest.history || seen > self.newest.snapshot => Err(Refusal::Changed),
            Some(&last) if last > seen => Err(Refusal::Changed),
            _ if seen < self.since => Err(self.beyond.clone()),
            _ => Ok(()),
        }
    }

    /// Whether the last write to both names was a move from the one to the other.
    pub fn has_moved(&self, from: &Name, to: &Name) -> bool {
        self.moved.get(from) == Some(to) && self.last.get(from) == self.last.get(to)
    }

    /// Fails if a write to `pdf` may have taken its text away after snapshot `seen`. The log has no entry for that. But only
    /// a long document has a text, and a long version has a row for as long as it is kept.
    pub fn check_text_of(&self, pdf: &Name, seen: Seen, catalog: &Catalog) -> Result<(), Refusal> {
        let key = catalog.keyring().tag(pdf).short();
        let has_a_row = || catalog.wide().with_key(key).next().is_some();
        let mut later = self.displacements.get(pdf).into_iter().flatten().filter(|&&(at, _)| at > seen.snapshot);
        let may_have = later.any(|&(_, entry)| catalog.archive().holder_of(entry).is_none() || has_a_row());
        if may_have { Err(Refusal::Changed) } else { Ok(()) }
    }
}

fn unreadable() -> Refusal {
    Refusal::Unavailable("part of the log cannot be read; look again, and repeat it".into())
}

impl Archivist {
    /// Those of these names that are known to have had a document. One that was moved away has left no version, so only the log
    /// tells of it.
    pub async fn used_among(
        &self,
        members: &Members,
        keyring: &Keyring,
        archive: &Archive,
        names: BTreeSet<&Name>,
    ) -> Result<BTreeSet<Name>, Refusal> {
        if names.is_empty() {
            return Ok(BTreeSet::new());
        }
        let by_tag = BTreeMap::from_iter(names.iter().map(|&name| (NameTag::of(keyring, name, false), name)));
        let mut used =
            BTreeSet::from_iter(archive.versions().filter_map(|kept| by_tag.get(&kept.tag).copied()).cloned());
        let mut count = 0;
        for volume in archive.shelf(Shelf::Log).iter().rev() {
            let items = self.read(members, volume).await.map_err(|_| unreadable())?;
            for item in
                items.iter().rev().filter(|item| ![Item::AFTER_A_MOVE, Item::AFTER_A_LOSS].contains(&item.entry))
            {
                let LogPage { entries, .. } = item.open(keyring).map_err(|_| unreadable())?;
                count += entries.len();
                let moved = entries.into_iter().filter(|it| it.action == Action::MovedAway && names.contains(&it.name));
                used.extend(moved.map(|it| it.name));
                if count >= MOST_ENTRIES {
                    return Ok(used);
                }
            }
        }
        Ok(used)
    }

    /// Reads the log back to snapshot `oldest`, or as far as it can.
    pub async fn written_since(
        &self,
        members: &Members,
        keyring: &Keyring,
        catalog: &Catalog,
        oldest: Option<u64>,
    ) -> Written {
        let (last, displacements, moved) = Default::default();
        let newest = Seen { snapshot: catalog.snapshot(), history: HistoryId::of(members) };
        let mut written =
            Written { last, displacements, moved, newest, since: newest.snapshot, beyond: Refusal::Changed };
        let Some(oldest) = oldest.filter(|&oldest| oldest < written.since) else { return written };
        let mut count = 0;
        for volume in catalog.archive().shelf(Shelf::Log).iter().rev() {
            let Ok(items) = self.read(members, volume).await else {
                return Written { beyond: unreadable(), ..written };
            };
            for item in items.iter().rev() {
                if item.entry == Item::AFTER_A_MOVE {
                    return Written { since: 0, ..written };
                }
                // What came before this may be among the pages that were given up.
                if item.entry == Item::AFTER_A_LOSS {
                    let since = item.open(keyring).map_or(written.since, |loss: Loss| loss.snapshot);
                    return Written { since, ..written };
                }
                let Ok(LogPage { snapshot, entries, .. }) = item.open(keyring) else {
                    return Written { beyond: unreadable(), ..written };
                };
                count += entries.len();
                for [here, away] in entries.array_windows().filter(|[_, away]| away.action == Action::MovedAway) {
                    if !written.last.contains_key(&away.name) {
                        written.moved.insert(away.name.clone(), here.name.clone());
                    }
                }
                for (nth, LogEntry { name, action, existed, .. }) in (0..).zip(entries) {
                    if existed && !matches!(action, Action::Describe | Action::PurgeVersions) {
                        let entry = item.entry.saturating_add(nth);
                        written.displacements.entry(name.clone()).or_default().push((snapshot, entry));
                    }
                    written.last.entry(name).or_insert(snapshot);
                }
                written.since = snapshot.saturating_sub(1);
                if written.since <= oldest || count >= MOST_ENTRIES {
                    return written;
                }
            }
        }
        Written { since: 0, ..written }
    }
}
