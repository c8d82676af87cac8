//! Carrying out writes in a plan, and noting what the archive must then take in. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{
    Action, Archive, ArchiveChanges, Destination, Keeping, LogEntry, Name, NameTag, Person,
};
use lanternfold_protocol::trust::Seen;

use super::Remains;
use super::purges::Purges;
use super::written::Written;
use crate::seating::{Edit, Put, SeatingPlan};

/// The versions that were read for one commit, by their entries, or why they cannot be restored.
pub type Fetched = BTreeMap<u64, Result<Put, Refusal>>;

/// What the writes of one commit have done so far.
pub struct Deeds {
    /// The number of the first of `entries`.
    pub first_entry: u64,
    pub entries: Vec<LogEntry>,
    /// The documents that were replaced or deleted, each with the number of the entry that did it.
    pub displaced: Vec<(u64, Put)>,
    pub purged: Vec<NameTag>,
    pub purges: Purges,
    /// The long documents, among those that are sealed afresh, whose rows no earlier version lies in.
    pub unshared: BTreeSet<Name>,
    /// Of the volumes that are given up.
    pub remains: Vec<Remains>,
    fetched: Fetched,
    written: Written,
    keeps_versions: bool,
    is_full: bool,
    /// The archive's room, and how much of it is taken together with what this commit has sealed afresh.
    room: u64,
    taken: u64,
}

impl Deeds {
    pub fn new(archive: &Archive, last: &ArchiveChanges, keeping: Keeping, fetched: Fetched, written: Written) -> Self {
        let keeps_versions = keeping.seconds > 0;
        Self {
            first_entry: archive.log.entries + 1,
            entries: Vec::new(),
            displaced: Vec::new(),
            purged: Vec::new(),
            purges: Purges::new(archive, last),
            unshared: BTreeSet::new(),
            remains: Vec::new(),
            fetched,
            written,
            keeps_versions,
            is_full: archive.percent_of(keeping) >= 100,
            room: keeping.bytes,
            taken: archive.weight(),
        }
    }

    /// Whether this entry's version was looked for. If not, restoring it must wait for a later commit.
    pub fn has_fetched(&self, entry: u64) -> bool {
        self.fetched.contains_key(&entry)
    }

    /// What this edit would store, if anything.
    pub fn put_of<'a>(&'a self, edit: &'a Edit) -> Option<&'a Put> {
        match edit {
            Edit::Put(put) => Some(put),
            Edit::Restore(Some(entry)) => self.fetched.get(entry)?.as_ref().ok(),
            _ => None,
        }
    }

    /// How much the archive must take in. Many writes to one name change few stripes, but each displaces a whole document.
    pub fn displaced_slots(&self) -> usize {
        self.displaced.iter().map(|(_, put)| put.occupants().count()).sum()
    }

    /// Makes one edit in `plan`, and returns whether the name had a document. A refusal changes nothing.
    pub fn write(
        &mut self,
        plan: &mut SeatingPlan,
        by: &Person,
        name: &Name,
        edit: &Edit,
        seen: Option<Seen>,
    ) -> Result<bool, Refusal> {
        let (new, action) = match edit {
            Edit::Put(put) if put.must_be_a_repeat() => return Err(Refusal::Changed),
            Edit::Put(put) if put.is_reseal => (Some(put.clone()), Action::Reseal),
            Edit::Put(put) => (Some(put.clone()), Action::Put(put.length())),
            Edit::Delete => (None, Action::Delete),
            Edit::Describe(_) => (None, Action::Describe),
            Edit::Restore(None) => (None, Action::Restore(None)),
            Edit::Restore(Some(entry)) => (Some(self.version(plan, name, *entry)?), Action::Restore(Some(*entry))),
            // The document stays what it was, so the archive has nothing to take in.
            Edit::Reseal => return Ok(plan.has(name)),
            Edit::Restored(entry, put) => {
                (Some(Self::unless_stranded(plan, put.clone())?), Action::Restore(Some(*entry)))
            }
            Edit::PurgePart(portion) if !portion.has_standing => {
                self.purge_versions(&portion.versions);
                let (name, existed) = (name.clone(), plan.has(name));
                self.entries.push(LogEntry { by: by.clone(), name, action: Action::PurgeVersions, existed });
                return Ok(existed);
            }
            Edit::Purge(_) | Edit::PurgePart(_) => (None, Action::Purge),
            Edit::Move(_) | Edit::RestoreMoved(_) => unreachable!("the draft first seals them for their names"),
        };
        new.as_ref().map_or(Ok(()), |put| check_hashes(plan, put))?;
        new.as_ref().and_then(Put::long).map_or(Ok(()), |long| plan.wide.check(long))?;
        let old = plan.standing(name);
        // A text changes with its PDF. Deleting or describing what is not there overwrites nothing.
        for owner in old.iter().chain(&new).map(Put::owner) {
            seen.map_or(Ok(()), |seen| self.written.check(name, seen).and(self.written.check(&owner, seen)))?;
        }
        if let (None, Some(_), Some(pdf), Some(seen)) = (&old, &new, name.of_pdf(), seen) {
            self.written.check_text_of(&pdf, seen, plan.catalog())?;
        }
        // It brings the text that was seen, which may have been deleted or purged since.
        if let (Action::Reseal, Some(text), Some(seen)) = (action, name.of_text(), seen) {
            self.written.check(&text, seen)?;
        }
        let old = match old.filter(|_| self.keeps_versions) {
            Some(old) if action == Action::Reseal => self.kept_by_resealing(old)?,
            old => old,
        };
        // To make room instead would let a thief push out the very versions that undo the theft.
        if self.is_full && old.is_some() && !matches!(action, Action::Restore(_) | Action::Purge) {
            return Err(Refusal::ArchiveFull);
        }

        let existed = match edit {
            Edit::Describe(details) => plan.describe(name, details.clone()),
            _ => plan.write(name, new, self.next_entry()),
        };
        // What changes nothing costs a writer nothing, so it must not lengthen the log.
        if !existed && matches!(action, Action::Delete | Action::Describe) {
            return Ok(false);
        }
        let entry = self.next_entry();
        match edit {
            Edit::PurgePart(portion) => self.purge_versions(&portion.versions),
            Edit::Purge(_) => {
                let tags = NameTag::purged_with(plan.catalog().keyring(), name);
                self.displaced.retain(|(_, put)| !tags.contains(&put.tag()));
                self.purged.extend(tags);
            }
            _ => self.displaced.extend(old.map(|old| (entry, old))),
        }
        if action == Action::Purge {
            self.purges.note(NameTag::of(plan.catalog().keyring(), name, false));
        }
        self.entries.push(LogEntry { by: by.clone(), name: name.clone(), action, existed });
        Ok(existed)
    }

    /// The purge's own entry is among them, so that every node can tell that the commit has one.
    fn purge_versions(&mut self, entries: &[u64]) {
        let (first, own) = (self.first_entry, self.next_entry());
        let earlier = entries.iter().copied().filter(|&entry| entry < first);
        self.purged.extend(earlier.chain([own]).map(NameTag::of_entry));
    }

    /// Fails unless the `old` document may be moved, as far as that can be told without reading it.
    pub fn check_move(
        &self,
        plan: &SeatingPlan,
        old: &Put,
        to: &Destination,
        seen: Option<Seen>,
    ) -> Result<(), Refusal> {
        if old.is_text() {
            return Err(Refusal::Invalid("this is the text of a long PDF, and moves with that".into()));
        }
        let replaced = plan.standing(&to.name).filter(|_| !old.has(&to.name));
        if replaced.is_some() && !to.overwrites {
            return Err(Refusal::Taken);
        }
        if let Some(seen) = seen {
            // A name that is empty has nothing to lose.
            let mut names = replaced.iter().flat_map(|it| [it.name().clone(), it.owner()]).chain([old.name().clone()]);
            names.try_for_each(|name| self.written.check(&name, seen))?;
        }
        match replaced {
            Some(_) if self.is_full => Err(Refusal::ArchiveFull),
            _ if plan.has_no_room_for_the_text(old, &to.name) => Err(Refusal::Invalid(
                "another document has the name that the PDF's text would get, which is the new one with .txt added"
                    .into(),
            )),
            _ => Ok(()),
        }
    }

    /// Takes the document from a name, and stores it as `new`. The document goes on, so no version is kept of it. Its old row
    /// stays only for the version of the entry that is its `sharer`.
    pub fn move_to(
        &mut self,
        plan: &mut SeatingPlan,
        by: &Person,
        from: &Name,
        new: Put,
        sharer: Option<u64>,
    ) -> Result<(), Refusal> {
        check_hashes(plan, &new)?;
        let (to, entry) = (new.name().clone(), self.next_entry());
        plan.write(from, None, sharer.unwrap_or(entry + 1));
        self.displaced.extend(plan.standing(&to).filter(|_| self.keeps_versions).map(|old| (entry, old)));
        let existed = plan.write(&to, Some(new), entry);
        self.entries.push(LogEntry { by: by.clone(), name: to, action: Action::MovedHere, existed });
        self.entries.push(LogEntry { by: by.clone(), name: from.clone(), action: Action::MovedAway, existed: true });
        Ok(())
    }

    /// The number that the next write will have in the log.
    pub fn next_entry(&self) -> u64 {
        self.first_entry + self.entries.len() as u64
    }

    /// Logs a document that was given up as deleted, and keeps the `earlier` version of it that was found.
    pub fn note_lost(&mut self, by: &Person, name: Name, earlier: Option<Put>) {
        let number = self.next_entry();
        let by = Person { key: by.key, holder: format!("{}{}", by.holder, LogEntry::GIVEN_UP) };
        self.entries.push(LogEntry { by, name, action: Action::Delete, existed: true });
        self.displaced.extend(earlier.filter(|_| self.keeps_versions).map(|earlier| (number, earlier)));
    }

    /// Whether a version that is only a precaution would take the archive beyond half of its room.
    pub fn is_short_of_room_for(&self, old: &Put) -> bool {
        self.keeps_versions && self.taken + u64::from(old.length()) > self.room / 2
    }

    /// The document stays the same, so its version is only a precaution, and must not fill the archive: that stops every writer.
    /// But an earlier version of the name may lie in the same row, which would go with this one.
    fn kept_by_resealing(&mut self, old: Put) -> Result<Option<Put>, Refusal> {
        let taken = self.taken + u64::from(old.length());
        if self.is_short_of_room_for(&old) && self.unshared.contains(old.name()) {
            return Ok(None);
        }
        if taken > self.room / 10 * 9 {
            return Err(Refusal::ArchiveFull);
        }
        self.taken = taken;
        Ok(Some(old))
    }

    fn version(&self, plan: &SeatingPlan, name: &Name, entry: u64) -> Result<Put, Refusal> {
        Self::unless_stranded(plan, Some(self.kept(entry)?).filter(|put| put.name() == name).ok_or(Refusal::Missing)?)
    }

    /// The version of an entry that [was fetched](Self::has_fetched), under the name that it had.
    pub fn kept(&self, entry: u64) -> Result<Put, Refusal> {
        let put = self.fetched[&entry].clone()?;
        let is_purged = [put.tag(), NameTag::of_entry(entry)].iter().any(|tag| self.purged.contains(tag));
        if is_purged { Err(Refusal::Missing) } else { Ok(put) }
    }

    fn unless_stranded(plan: &SeatingPlan, put: Put) -> Result<Put, Refusal> {
        if plan.would_strand(&put) {
            return Err(Refusal::Invalid("this is the text of a PDF that is gone; restore that first".into()));
        }
        Ok(put)
    }
}

fn check_hashes(plan: &SeatingPlan, put: &Put) -> Result<(), Refusal> {
    let why = "another name has too similar a hash; change this one";
    if plan.clashes(put) { Err(Refusal::Invalid(why.into())) } else { Ok(()) }
}
