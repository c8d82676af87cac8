//! Keeping a purged document from coming back with the folder or the table that it came from.
//!
//! The archive [marks](Archive::purge_marks) each name that was ever purged, and the bytes that it had. A log that came from an
//! export, or that an earlier release has added to, may lack some names', so it is [read through](super::unmarked) for those.

use std::collections::BTreeSet;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Archive, ArchiveChanges, KeptVersion, NameTag};

/// As many as a splice may add.
const MARKS_IN_A_COMMIT: usize = 4096;

/// The marks of purges, as one commit knows them.
pub struct Purges {
    /// What the archive should have marked after it.
    due: BTreeSet<NameTag>,
    /// Whether the log has no purge but those.
    are_all_known: bool,
    /// What the log gave, if it had to be read.
    logged: Option<Result<BTreeSet<NameTag>, Refusal>>,
}

impl Purges {
    /// `last` is what the commit before did.
    pub fn new(archive: &Archive, last: &ArchiveChanges) -> Self {
        let are_all_known = archive.log.entries == 0 || last.marks_every_purge();
        Self { due: archive.purge_marks().collect(), are_all_known, logged: None }
    }

    /// Whether the log need not be read.
    pub fn are_all_known(&self) -> bool {
        self.are_all_known
    }

    /// Whether `archive` marks every purge that there has been.
    pub fn are_all_in(&self, archive: &Archive) -> bool {
        self.are_all_known && self.lacking_in(archive).is_empty()
    }

    /// Turns down what would need the log. A colleague may not have read it yet, and other writes must not wait for that.
    pub fn leave_the_log_unread(&mut self) {
        let why =
            "cannot tell whether it was purged until two librarians have read the log; repeat this in a few minutes";
        self.logged = Some(Err(Refusal::Unavailable(why.into())));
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
        if marks.is_empty() || self.are_all_known {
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
            self.due.extend(logged);
            self.are_all_known = true;
        }
    }

    /// The marks that `archive` lacks.
    pub fn lacking_in(&self, archive: &Archive) -> Vec<KeptVersion> {
        let marked = BTreeSet::from_iter(archive.purge_marks());
        let lacking = self.due.iter().rev().filter(|tag| !marked.contains(tag));
        lacking.take(MARKS_IN_A_COMMIT).map(|&tag| KeptVersion { entry: 0, tag }).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;
    use lanternfold_protocol::catalog::{Coded, Name, Shelf, Splice};
    use lanternfold_protocol::keyring::Keyring;

    use super::*;

    fn tag(name: usize) -> NameTag {
        NameTag::of(&Keyring::from_seed([1; 32], &[]), &Name::new(&name.to_string()).unwrap(), false)
    }

    #[test]
    fn a_log_without_marks_is_read_until_all_its_purges_are_marked_and_then_no_more() {
        let (mut archive, mut last) = (Archive::default(), ArchiveChanges::default());
        archive.log.entries = 1;
        let unreadable = Purges::new(&archive, &last).check(&[tag(0)], ready(Err(Refusal::Missing))).now_or_never();
        assert_eq!(unreadable, Some(Err(Refusal::Missing)));

        let logged = BTreeSet::from_iter((1..=MARKS_IN_A_COMMIT + 1).map(tag));
        for _ in 0..2 {
            let mut purges = Purges::new(&archive, &last);
            assert_eq!(purges.check(&[tag(0)], ready(Ok(logged.clone()))).now_or_never(), Some(Ok(())));
            assert_eq!(purges.check(&[tag(1)], pending()).now_or_never(), Some(Err(Refusal::Purged)));
            assert!(purges.lacking_in(&archive).is_empty());
            purges.keep_what_was_read();
            let (with, added) = (Some(Coded { bytes: 1, root: Default::default() }), purges.lacking_in(&archive));
            archive.splice(&Splice { shelf: Shelf::Log, at: 0, replaces: 1, with, added });
            if purges.are_all_in(&archive) {
                last.vouch_for_the_marks();
            }
        }
        assert_eq!(archive.purge_marks().count(), logged.len());
        assert_eq!(Purges::new(&archive, &last).check(&[tag(0)], pending()).now_or_never(), Some(Ok(())));

        // Bug 1462. An earlier release has made a commit since, and has carried the marks along.
        let mut doubted = Purges::new(&archive, &ArchiveChanges::default());
        assert!(!doubted.are_all_in(&archive));
        assert_eq!(doubted.check(&[tag(0)], ready(Ok([tag(0)].into()))).now_or_never(), Some(Err(Refusal::Purged)));
    }
}
