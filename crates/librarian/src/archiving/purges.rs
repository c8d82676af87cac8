//! Keeping a purged document from coming back with the folder or the table that it came from.
//!
//! The archive [marks](Archive::purge_marks) each name that was ever purged, and the bytes that it had. A log that came from an
//! export or from an earlier release has no marks, so it is [read through](super::unmarked) for the names.

use std::collections::BTreeSet;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Archive, KeptVersion, NameTag};

/// As many as a splice may add.
const MARKS_IN_A_COMMIT: usize = 4096;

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

        let mut doubted = Purges::new(&archive);
        doubted.doubt();
        assert_eq!(doubted.check(&[tag(0)], ready(Ok([tag(0)].into()))).now_or_never(), Some(Err(Refusal::Purged)));
    }
}
