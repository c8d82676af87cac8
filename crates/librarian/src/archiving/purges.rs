//! Keeping a purged document from coming back with the folder or the table that it came from.
//!
//! The archive [marks](Archive::purge_marks) each name that was ever purged, and the bytes that it had. A log that came from an
//! export or from an earlier release has no marks, so it is read through for the names when they are first needed.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternfold_protocol::catalog::{Action, Archive, Item, KeptVersion, LogPage, NameTag, Shelf, Volume};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::{Members, Refusal};

use super::Archivist;

/// As many as a splice may add.
const MARKS_IN_A_COMMIT: usize = 4096;
/// So much of the log's end is looked over after a start.
const VOLUMES_LOOKED_OVER: usize = 24;

/// The marks of purges, as one commit knows them.
pub struct Purges {
    /// What the archive should have marked after it.
    due: BTreeSet<NameTag>,
    /// What the log gave, if it had to be read.
    logged: Option<Result<BTreeSet<NameTag>, Refusal>>,
}

impl Purges {
    pub fn new(archive: &Archive) -> Self {
        let is_new = archive.log.entries == 0;
        Self { due: archive.purge_marks().chain(is_new.then_some(NameTag::NO_OTHERS)).collect(), logged: None }
    }

    /// Has the log read, even if the archive says that its marks are all.
    pub fn doubt(&mut self) {
        self.due.remove(&NameTag::NO_OTHERS);
    }

    /// Takes in a mark of a purge in this commit.
    pub fn note(&mut self, mark: NameTag) {
        self.due.insert(mark);
    }

    /// Whether it is among the marks, without reading the log.
    pub fn has(&self, mark: NameTag) -> bool {
        self.due.contains(&mark)
    }

    /// Fails unless no purge has ever left any of these `marks`.
    pub async fn check(
        &mut self,
        marks: &[NameTag],
        read_log: impl Future<Output = Result<BTreeSet<NameTag>, Refusal>>,
    ) -> Result<(), Refusal> {
        let check = |purged: &BTreeSet<_>| match marks.iter().any(|mark| purged.contains(mark)) {
            true => Err(Refusal::Purged),
            false => Ok(()),
        };
        check(&self.due)?;
        if marks.is_empty() || self.due.contains(&NameTag::NO_OTHERS) {
            return Ok(());
        }
        let logged = match self.logged.take() {
            Some(logged) => logged,
            None => read_log.await,
        };
        check(self.logged.insert(logged).as_ref().map_err(Refusal::clone)?)
    }

    /// Has the commit mark what the log gave. Call it only when a put that was checked has been applied: a librarian that
    /// countersigns does not try the others, and so has not read the log for them.
    pub fn keep_what_was_read(&mut self) {
        if let Some(Ok(logged)) = self.logged.take_if(|logged| logged.is_ok()) {
            self.due.extend(logged.into_iter().chain([NameTag::NO_OTHERS]));
        }
    }

    /// The marks that `archive` lacks. The one that says that there are no others comes last.
    pub fn lacking_in(&self, archive: &Archive) -> Vec<KeptVersion> {
        let marked = BTreeSet::from_iter(archive.purge_marks());
        let lacking = self.due.iter().rev().filter(|tag| !marked.contains(tag));
        lacking.take(MARKS_IN_A_COMMIT).map(|&tag| KeptVersion { entry: 0, tag }).collect()
    }
}

impl Archivist {
    /// An earlier release may have run since the marks were all, and have purged. It cannot run beside this one, so one look
    /// after a start is enough. A volume that cannot be read stops no write.
    pub async fn has_unmarked_purges(&self, members: &Members, keyring: &Keyring, archive: &Archive) -> bool {
        self.has_unmarked_purges_by(|volume| self.read(members, volume), keyring, archive).await
    }

    async fn has_unmarked_purges_by<'a, F: Future<Output = Result<Vec<Item>, Refusal>>>(
        &self,
        read: impl Fn(&'a Volume) -> F,
        keyring: &Keyring,
        archive: &'a Archive,
    ) -> bool {
        if self.unmarked.lock().is_none() {
            let log = archive.shelf(Shelf::Log);
            let end = &log[log.len().saturating_sub(VOLUMES_LOOKED_OVER)..];
            let found = Self::purges_in(read, keyring, end, false).await;
            *self.unmarked.lock() = Some(found.unwrap_or_default());
        }
        let mut unmarked = self.unmarked.lock();
        let Some(unmarked) = unmarked.as_mut().filter(|it| !it.is_empty()) else { return false };
        archive.purge_marks().for_each(|mark| _ = unmarked.remove(&mark));
        !unmarked.is_empty()
    }

    /// Reads the whole log for the names that were purged. One that never had a document was misspelled, and is left out.
    pub async fn purges_in_the_log(
        &self,
        members: &Members,
        keyring: &Keyring,
        archive: &Archive,
    ) -> Result<BTreeSet<NameTag>, Refusal> {
        let purged =
            Self::purges_in(|volume| self.read(members, volume), keyring, archive.shelf(Shelf::Log), true).await?;
        // The others were misspelled, which only the whole log shows.
        self.unmarked.lock().iter_mut().for_each(|unmarked| unmarked.retain(|mark| purged.contains(mark)));
        Ok(purged)
    }

    async fn purges_in<'a, F: Future<Output = Result<Vec<Item>, Refusal>>>(
        read: impl Fn(&'a Volume) -> F,
        keyring: &Keyring,
        volumes: &'a [Arc<Volume>],
        needs_all: bool,
    ) -> Result<BTreeSet<NameTag>, Refusal> {
        let unreadable = |why: &dyn std::fmt::Display| {
            Refusal::Unavailable(format!("cannot tell whether it was purged, as part of the log cannot be read: {why}"))
        };
        let (mut purged, mut removed) = (BTreeSet::new(), BTreeSet::new());
        let (mut next, mut has_a_gap) = (1, false);
        for volume in volumes {
            let items = match read(volume).await {
                Err(_) if !needs_all => continue,
                items => items.map_err(|why| unreadable(&why))?,
            };
            for item in items.iter().filter(|item| item.entry < Item::AFTER_A_MOVE) {
                let LogPage { entries, .. } = item.open(keyring).map_err(|why| unreadable(&why))?;
                has_a_gap |= std::mem::replace(&mut next, item.entry + entries.len() as u64) != item.entry;
                for entry in entries
                    .iter()
                    .filter(|it| matches!(it.action, Action::Delete | Action::Restore(None) | Action::Purge))
                {
                    let tag = NameTag::of(keyring, &entry.name, false);
                    removed.extend(entry.existed.then_some(tag));
                    purged.extend(
                        (entry.action == Action::Purge && (has_a_gap || removed.contains(&tag))).then_some(tag),
                    );
                }
            }
        }
        Ok(purged)
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;
    use lanternfold_protocol::catalog::{Coded, LogEntry, Name, Person, Splice};
    use lanternfold_protocol::keyring::CollectionId;
    use lanternfold_protocol::trust::SigningKey;

    use super::*;

    fn tag(name: usize) -> NameTag {
        NameTag::of(&Keyring::from_seed([1; 32], &[]), &Name::new(&name.to_string()).unwrap(), false)
    }

    #[test]
    fn a_purge_that_left_no_mark_after_the_marks_were_all_is_noticed_unless_it_was_misspelled() {
        let (keyring, coded) = (Keyring::from_seed([1; 32], &[]), Coded { bytes: 1, root: Default::default() });
        let mark = |archive: &mut Archive, added| {
            archive.splice(&Splice { shelf: Shelf::Log, at: 0, replaces: 1, with: Some(coded.clone()), added });
        };
        let (deleted, misspelled) = ((Action::Delete, true), (Action::Purge, false));
        for (writes, is_a_purge) in
            [(vec![(Action::Purge, true)], true), (vec![deleted, misspelled], true), (vec![misspelled], false)]
        {
            let (by, name) =
                (Person { key: SigningKey::generate().public(), holder: "".into() }, Name::new("1").unwrap());
            let entry = |(action, existed)| LogEntry { by: by.clone(), name: name.clone(), action, existed };
            let page = LogPage { snapshot: 2, unix_seconds: 0, entries: writes.into_iter().map(entry).collect() };
            let item = Item::seal(&keyring.sealer(CollectionId::STAFF).unwrap(), 1, &page);
            let (archivist, mut archive) = (Archivist::new(Box::new(|| 0), &Default::default()), Archive::default());
            let notices = |archive: &Archive| {
                archivist.has_unmarked_purges_by(|_| ready(Ok(vec![item.clone()])), &keyring, archive).now_or_never()
            };
            mark(&mut archive, vec![KeptVersion { entry: 0, tag: NameTag::NO_OTHERS }]);
            assert_eq!(notices(&archive), Some(is_a_purge));

            let mut purges = Purges::new(&archive);
            purges.doubt();
            assert_eq!(purges.check(&[tag(1)], ready(Ok([tag(1)].into()))).now_or_never(), Some(Err(Refusal::Purged)));
            purges.keep_what_was_read();
            let lacking = purges.lacking_in(&archive);
            mark(&mut archive, lacking);
            assert_eq!(notices(&archive), Some(false));
        }
    }

    #[test]
    fn a_log_without_marks_is_read_until_all_its_purges_are_marked_and_then_no_more() {
        let mut archive = Archive::default();
        archive.log.entries = 1;
        let unreadable = Purges::new(&archive).check(&[tag(0)], ready(Err(Refusal::Missing))).now_or_never();
        assert_eq!(unreadable, Some(Err(Refusal::Missing)));

        let logged = BTreeSet::from_iter((1..=MARKS_IN_A_COMMIT + 1).map(tag));
        for _ in 0..2 {
            let mut purges = Purges::new(&archive);
            assert_eq!(purges.check(&[tag(0)], ready(Ok(logged.clone()))).now_or_never(), Some(Ok(())));
            assert_eq!(purges.check(&[tag(1)], pending()).now_or_never(), Some(Err(Refusal::Purged)));
            assert!(purges.lacking_in(&archive).is_empty());
            purges.keep_what_was_read();
            let (with, added) = (Some(Coded { bytes: 1, root: Default::default() }), purges.lacking_in(&archive));
            archive.splice(&Splice { shelf: Shelf::Log, at: 0, replaces: 1, with, added });
        }
        assert_eq!(archive.purge_marks().count(), logged.len() + 1);
        assert_eq!(Purges::new(&archive).check(&[tag(0)], pending()).now_or_never(), Some(Ok(())));
    }
}
