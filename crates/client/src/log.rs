//! The log of writes, and working out from it what to restore. No I/O.

mod lineage;
mod pages;

use std::collections::{BTreeMap, BTreeSet};

use lanternfold_protocol::catalog::{
    Action, Archive, Item, LogEnd, LogEntry, LogPage, Loss, Name, NameTag, Person, Shelf,
};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::encode;

pub use self::lineage::{Lineage, Links, Stay};
pub use self::pages::LogPages;
use crate::Mismatch;

/// Every write since the library began, checked against one snapshot.
#[derive(Default)]
pub struct Log {
    /// The first is number 1. It may have [only some](crate::Admin::log_about).
    pub entries: Vec<Logged>,
    /// What is missing, if an admin has given up pages that the servers had lost.
    pub gap: Option<Gap>,
    /// Where the log ended after each commit.
    ends: Vec<LogEnd>,
    /// The same, by a hash of all that was read. After a gap the manifests' hash no longer vouches for what came before.
    ends_as_read: Vec<LogEnd>,
    /// The number of the last entry that is lost, or 0.
    last_lost: u64,
    pub(crate) read_at: u64,
}

/// Lost pages break the chain of hashes, so the entries that are left from before the loss rest on a librarian's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// How many entries are lost.
    pub lost: u64,
    /// None up to this one is.
    pub intact: u64,
    /// The chain of hashes goes on after this one.
    pub resumed: u64,
}

/// One entry of the [`Log`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Logged {
    /// Its place in the log.
    pub number: u64,
    /// The snapshot that applied it.
    pub snapshot: u64,
    /// By the librarian's clock.
    pub unix_seconds: u64,
    /// Who did what.
    pub write: LogEntry,
    /// Whether the version that it displaced can be restored.
    pub is_kept: bool,
    /// Whether that version is the text of a long PDF.
    pub is_text: bool,
    /// Whether it is marked as a loss that an admin gave up.
    pub is_given_up: bool,
    /// For each of a move's two entries, the name that the other one has.
    pub other_name: Option<Name>,
}

/// Where in the log to begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Since {
    /// At this entry.
    Entry(u64),
    /// At the first that bears this time or a later one. All after it count, in case a clock was then set back.
    UnixSeconds(u64),
}

impl Since {
    /// Whether it is still to come at this entry.
    pub fn is_after(self, one: &Logged) -> bool {
        match self {
            Self::Entry(number) => one.number < number,
            Self::UnixSeconds(seconds) => one.unix_seconds < seconds,
        }
    }
}

/// What undoing some writes comes to, for one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Undo {
    /// Send [`Change::Restore`](crate::Change::Restore) with this, or if [the entry](Log::entry) is of another name,
    /// [`Change::RestoreMoved`](crate::Change::RestoreMoved).
    Restore(Option<u64>),
    /// This entry moved its document, which can come back once it has been taken from the name that it has now.
    Moved(u64),
    /// The name is as it should be.
    Done,
    /// There is no version to go back to.
    NotKept,
    /// Somebody else has written since. What the first of the writes displaced goes by this entry.
    Overwritten(u64),
    /// Likewise, for all that anyone can tell: the log has lost entries after this one.
    Untold(u64),
}

impl Log {
    /// From the items of all the log's volumes, in order. They must lead to the hash that the manifests lead to.
    pub fn verify(
        archive: &Archive,
        keyring: &Keyring,
        pages: impl Iterator<Item = Item> + Clone,
    ) -> Result<Self, Mismatch> {
        let mut entries = Vec::new();
        Self::pass_over(archive, keyring, pages, |one| entries.push(one)).map(|log| Self { entries, ..log })
    }

    /// The same, but it keeps no entries. `each` gets them in order, before the outcome is known.
    pub fn pass_over(
        archive: &Archive,
        keyring: &Keyring,
        pages: impl Iterator<Item = Item> + Clone,
        mut each: impl FnMut(Logged),
    ) -> Result<Self, Mismatch> {
        let versions = archive.shelf(Shelf::Versions).iter().flat_map(|volume| &volume.versions);
        let kept: BTreeMap<_, _> = versions.map(|kept| (kept.entry, kept.tag)).collect();
        let mut log = Self::default();
        let pages = pages.filter(|item| item.entry != Item::AFTER_A_MOVE).enumerate();
        let last_mark = pages.clone().filter(|(_, item)| item.entry == Item::AFTER_A_LOSS).map(|(at, _)| at).max();
        // The manifests hash the sealed pages. What people note down must outlast the keys, so that is of the plain ones.
        let mut committed = LogEnd::default();
        for (at, ref item @ Item { entry, .. }) in pages {
            if entry == Item::AFTER_A_LOSS {
                let Loss { end, .. } = item.open(keyring).map_err(|_| Mismatch::LogPages)?;
                log.skip_to(end, archive)?;
                committed = end;
                continue;
            }
            if Some(at) < last_mark && entry != log.resumed_end().entries + 1 {
                log.skip_to(LogEnd { entries: entry.saturating_sub(1), ..LogEnd::default() }, archive)?;
            }
            let plain: LogPage = item.open(keyring).map_err(|_| Mismatch::LogPages)?;
            let (page, LogPage { snapshot, unix_seconds, entries }) = (Digest::of(&encode(&plain)), plain);
            let (before, count) = (log.resumed_end(), entries.len() as u32);
            committed = committed.after(count, Digest::of(&item.bytes));
            log.ends.push(before.after(count, page));
            log.ends_as_read.push(log.end().after(count, page));
            let other_name = |at: usize| match entries[at].action {
                Action::MovedHere => entries.get(at + 1).map(|away| away.name.clone()),
                Action::MovedAway => entries.get(at.checked_sub(1)?).map(|here| here.name.clone()),
                _ => None,
            };
            let other_names = Vec::from_iter((0..entries.len()).map(other_name));
            let logged = |((number, mut write), other_name): ((u64, LogEntry), _)| {
                let is_text = kept.get(&number).is_some_and(|&tag| tag != NameTag::of(keyring, &write.name, false));
                let is_given_up = write.action == Action::Delete && write.by.holder.ends_with(LogEntry::GIVEN_UP);
                if is_given_up {
                    write.by.holder.truncate(write.by.holder.len() - LogEntry::GIVEN_UP.len());
                }
                let is_kept = kept.contains_key(&number);
                Logged { number, snapshot, unix_seconds, write, is_kept, is_text, is_given_up, other_name }
            };
            (before.entries + 1..).zip(entries).zip(other_names).map(logged).for_each(&mut each);
        }
        if committed == archive.log { Ok(log) } else { Err(Mismatch::LogPages) }
    }

    fn skip_to(&mut self, end: LogEnd, archive: &Archive) -> Result<(), Mismatch> {
        let intact = self.end().entries;
        if !(intact..=archive.log.entries).contains(&end.entries) {
            return Err(Mismatch::LogPages);
        }
        let gap = self.gap.get_or_insert(Gap { lost: 0, intact, resumed: 0 });
        (gap.lost, gap.resumed) = (gap.lost + (end.entries - intact), end.entries);
        if end.entries > intact {
            self.last_lost = end.entries;
        }
        self.ends.push(end);
        self.ends_as_read.push(LogEnd { entries: end.entries, ..self.end().after(0, Digest::of(&encode(&end))) });
        Ok(())
    }

    /// Checks an earlier [`Self::resumed_end`]. One that lies in the [gap](Self::gap) passes, since nothing can tell any more.
    pub(crate) fn may_continue(&self, earlier: LogEnd) -> Result<(), Mismatch> {
        let is_in_gap = self.gap.is_some_and(|gap| (gap.intact + 1..=gap.resumed).contains(&earlier.entries));
        if is_in_gap || self.ends.contains(&earlier) { Ok(()) } else { self.continues(earlier) }
    }

    /// Where it ends, by a hash that begins anew after each gap.
    pub(crate) fn resumed_end(&self) -> LogEnd {
        self.ends.last().copied().unwrap_or_default()
    }

    /// Where it ends. Whoever notes this down can later tell whether the log has only grown.
    pub fn end(&self) -> LogEnd {
        self.ends_as_read.last().copied().unwrap_or_default()
    }

    /// The snapshot that it was read at. What is decided on this log was decided on that.
    pub fn snapshot(&self) -> u64 {
        self.read_at
    }

    /// Checks that it begins with the log that once ended at `earlier`.
    pub fn continues(&self, earlier: LogEnd) -> Result<(), Mismatch> {
        match earlier == LogEnd::default() || self.ends_as_read.contains(&earlier) {
            true => Ok(()),
            false => Err(Mismatch::LogEntries(earlier.entries)),
        }
    }

    /// The entries of those whom `is_chosen` picks, from some moment on.
    pub fn by(&self, is_chosen: impl Fn(&Person) -> bool, since: Since) -> impl Iterator<Item = &Logged> {
        self.entries.iter().filter(move |one| is_chosen(&one.write.by)).skip_while(move |one| since.is_after(one))
    }

    /// That of one name.
    pub fn lineage(&self, name: &Name) -> Lineage {
        let mut links = Links::default();
        self.entries.iter().for_each(|one| links.note(one));
        let mut lineage = links.lineage(vec![name.clone()]);
        self.entries.iter().for_each(|one| lineage.note(one));
        lineage
    }

    /// The entry with this number, unless it is lost.
    pub fn entry(&self, number: u64) -> Option<&Logged> {
        self.entries.binary_search_by_key(&number, |one| one.number).ok().map(|at| &self.entries[at])
    }

    /// The writes that changed what `name` holds, newest first. Those before a move are of the name that its document had then.
    fn changes_of<'a>(&'a self, mut name: &'a Name) -> impl Iterator<Item = &'a Logged> {
        let (mut entries, mut has_moved, mut is_over) = (self.entries.iter().rev(), false, false);
        std::iter::from_fn(move || {
            while !is_over {
                let one = entries.find(|one| one.write.name == *name)?;
                match (one.write.action, &one.other_name) {
                    (Action::Reseal | Action::PurgeVersions, _) => continue,
                    (Action::MovedAway, _) => return None,
                    (Action::MovedHere, Some(from)) => (name, has_moved) = (from, true),
                    // What that name had before this was some other document.
                    (Action::Put(_), _) => is_over = has_moved && !one.write.existed,
                    _ => {}
                }
                if one.write.existed || one.write.action != Action::MovedHere {
                    return Some(one);
                }
            }
            None
        })
        .fuse()
    }

    /// The way back from the last deletion or replacement of `name`. Asking again once that is done changes nothing.
    pub fn undo_last(&self, name: &Name) -> Undo {
        let mut earlier = self.changes_of(name).peekable();
        let restoring = earlier.next_if(|last| matches!(last.write.action, Action::Restore(Some(_))));
        // If the last version is gone, the one before it is not what was asked for.
        // Unless it was lost with its pieces: then that one is the best that is left.
        let is_bare_loss = |one: &Logged| one.is_given_up && !one.is_kept;
        let displacing = || earlier.find(|one| one.write.existed && !is_bare_loss(one)).filter(|one| one.is_kept);
        match restoring.or_else(displacing) {
            None => Undo::NotKept,
            Some(one) if one.number < self.last_lost => Undo::Untold(one.number),
            Some(_) if restoring.is_some() => Undo::Done,
            Some(one) => Undo::Restore(Some(one.number)),
        }
    }

    /// The way back from these entries, for each name that they touch. Nobody else's write is undone with them.
    pub fn undo_all<'a>(&'a self, entries: impl Iterator<Item = &'a Logged>) -> BTreeMap<&'a Name, Undo> {
        let (unwanted, names): (BTreeSet<_>, BTreeSet<_>) = entries.map(|one| (one.number, &one.write.name)).unzip();
        let pdfs: BTreeSet<_> = names.iter().filter_map(|name| name.of_pdf()).collect();
        let mut histories = BTreeMap::<_, Vec<_>>::new();
        for one in self.entries.iter().filter(|one| names.contains(&one.write.name) || pdfs.contains(&one.write.name)) {
            histories.entry(&one.write.name).or_default().push(one);
        }
        let is_unwanted = |one: &Logged| unwanted.contains(&one.number);
        let last_lost = self.last_lost;
        let way_back = |away: &Logged| way_back(away, &histories, is_unwanted);
        // A text is held against what its PDF will be once that has been undone too.
        let is_stray_text = |one: &Logged| {
            let pdf = one.write.name.of_pdf().filter(|_| one.is_text);
            let Some(history) = pdf.and_then(|pdf| histories.get(&pdf)) else { return false };
            let then = match undo(history, last_lost, is_unwanted, |_| false, way_back) {
                Undo::Restore(entry) => entry.and_then(|entry| upload_before(history, entry)),
                _ => upload_before(history, u64::MAX),
            };
            upload_before(history, one.number) != then
        };
        let undo = |name| undo(&histories[name], last_lost, is_unwanted, is_stray_text, way_back);
        names.into_iter().map(|name| (name, undo(name))).collect()
    }

    /// Whether what this entry displaced is the text of another PDF than the one that has the name now.
    pub fn is_stray_text(&self, entry: u64) -> bool {
        let text = self.entries.iter().find(|one| one.number == entry && one.is_text);
        text.and_then(|text| text.write.name.of_pdf()).is_some_and(|pdf| {
            let history: Vec<_> = self.entries.iter().filter(|one| one.write.name == pdf).collect();
            upload_before(&history, entry) != upload_before(&history, u64::MAX)
        })
    }
}

/// The entry that uploaded what a name held just before this one, or 0 if that is from before the log.
fn upload_before(history: &[&Logged], mut before: u64) -> Option<u64> {
    for one in history.iter().rev() {
        match one.write.action {
            _ if one.number >= before => {}
            Action::Describe | Action::Reseal | Action::PurgeVersions => {}
            Action::Restore(Some(entry)) => before = entry,
            Action::Put(_) | Action::MovedHere => return Some(one.number),
            _ => return None,
        }
    }
    Some(0)
}

/// How the document that was moved `away` comes back. A move keeps no version, so it takes the first that was kept afterwards.
fn way_back(away: &Logged, histories: &BTreeMap<&Name, Vec<&Logged>>, is_unwanted: impl Fn(&Logged) -> bool) -> Undo {
    let mut last = away;
    while let Some(name) = last.other_name.as_ref().filter(|_| is_unwanted(last))
        && let Some(history) = histories.get(name)
    {
        let later = &history[history.partition_point(|one| one.number <= last.number)..];
        match later.iter().find(|one| !matches!(one.write.action, Action::Reseal | Action::PurgeVersions)) {
            Some(one) if one.write.action == Action::MovedAway => last = one,
            Some(one) if one.is_kept => return Undo::Restore(Some(one.number)),
            Some(_) => return Undo::NotKept,
            None if *name == away.write.name => return Undo::Done,
            None => return Undo::Moved(away.number - 1),
        }
    }
    Undo::Overwritten(away.number - 1)
}

/// `history` is all the entries of one name.
fn undo(
    history: &[&Logged],
    last_lost: u64,
    is_unwanted: impl Fn(&Logged) -> bool,
    is_stray_text: impl Fn(&Logged) -> bool,
    way_back: impl Fn(&Logged) -> Undo,
) -> Undo {
    // The writes that the present document comes of. A restoring cancels those that it went back over.
    let mut standing: Vec<&Logged> = Vec::new();
    let mut before = u64::MAX;
    for &one in history.iter().rev() {
        match one.write.action {
            _ if one.number >= before => {}
            Action::Restore(entry) if !is_unwanted(one) => {
                // A removal goes back to when the name was last empty, which may have been a thief's doing.
                // A text that arrives with its PDF has no entry, so only the deletion before it may show that.
                let empty_before = |it: &&Logged| match it.write.action {
                    _ if !it.write.existed => Some(it.number),
                    Action::Delete | Action::MovedAway => Some(it.number + 1),
                    _ => None,
                };
                let last_empty = || history.iter().rev().filter(|it| it.number <= one.number).find_map(empty_before);
                let is_undone =
                    |it: &&&Logged| it.write.action == Action::MovedAway && way_back(it) == Undo::Restore(entry);
                before = history.iter().find(is_undone).map(|it| it.number).or(entry).or_else(last_empty).unwrap_or(0);
            }
            Action::Purge if !is_unwanted(one) => break,
            Action::PurgeVersions => {}
            // Without a version there is nothing to go back to, and the document is the same.
            Action::Reseal if !is_unwanted(one) || !one.is_kept => {}
            _ => standing.push(one),
        }
    }
    let Some(earliest) = standing.iter().rfind(|one| is_unwanted(one)) else { return Undo::Done };
    let (latest, earlier) = standing.split_at(standing.iter().take_while(|one| is_unwanted(one)).count());
    // Somebody's correction of details does not mend a forged document.
    let is_forged = earlier.iter().find(|one| one.write.action != Action::Describe).is_some_and(|one| is_unwanted(one));
    let ([last, ..], [.., first], false) = (latest, latest, is_forged) else {
        return Undo::Overwritten(earliest.number);
    };
    // A text leaves no entry when it arrives with its PDF, so the true one may have come between two of these.
    let is_true = |one: &Logged| one.write.existed && !is_stray_text(one);
    let text = latest.iter().rfind(|one| one.is_text && is_true(one));
    let first = text.filter(|_| !is_true(first)).unwrap_or(first);
    // A purge of an empty name still erases what was displaced before, back to the purge before it.
    let before_first = history.iter().rev().filter(|one| one.number < first.number);
    let had_versions = before_first.take_while(|one| one.write.action != Action::Purge).any(|one| one.write.existed);
    let has_erased = had_versions && latest.iter().any(|one| one.write.action == Action::Purge);
    let is_empty = last.write.action.empties();
    if first.write.action == Action::MovedAway && first.number > last_lost {
        return match way_back(first) {
            // Two documents may have changed places.
            Undo::Moved(_) if !is_empty => Undo::Restore(None),
            undo => undo,
        };
    }
    match (is_true(first), first.is_kept) {
        (true, false) if first.write.action != Action::MovedAway => Undo::NotKept,
        // Even if the name is empty again: what was deleted last may have been somebody's upload.
        _ if first.number < last_lost => Undo::Untold(first.number),
        (false, _) if is_empty && has_erased => Undo::NotKept,
        (false, _) if is_empty => Undo::Done,
        (true, _) => Undo::Restore(Some(first.number)),
        (false, _) => Undo::Restore(None),
    }
}

#[cfg(test)]
pub(crate) mod tests;
