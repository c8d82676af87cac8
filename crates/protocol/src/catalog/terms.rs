//! What ties a snapshot to those before it once their manifests are gone.
//!
//! A librarian's first commit after each start begins a term, and every manifest lists the last terms. No librarian follows
//! the register back, so after a library has gone back to a backup the next commit begins one. The snapshots that were
//! lost are then in other terms than those that take their numbers.

use serde::{Deserialize, Serialize};

use crate::catalog::{Commit, Fork};

/// So many of the last terms are listed in a manifest.
pub const TERMS_KEPT: usize = 32;

/// The commits from one librarian's first after its start until the next such, whoever made them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term {
    /// The number of its first snapshot.
    pub first: u64,
    /// The low half of the [author](crate::catalog::CommitAttempt::author) of that commit.
    pub author: u32,
}

/// A snapshot that a device has seen, and the term that it was in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sighting {
    /// The snapshot's number.
    pub number: u64,
    term: Term,
}

impl Commit {
    /// The terms of the commit that `author` makes after this one.
    pub fn terms_of_next(&self, author: u64) -> Vec<Term> {
        let (own, mut terms) = (Term { first: self.number + 1, author: author as u32 }, self.terms.clone());
        if terms.iter().all(|term| term.author != own.author) {
            terms.push(own);
        }
        terms.split_off(terms.len().saturating_sub(TERMS_KEPT))
    }

    /// Later commits only add later terms and drop the first, so all that descend from a snapshot say the same or nothing.
    fn term_of(&self, snapshot: u64) -> Option<Term> {
        self.terms.iter().rfind(|term| term.first <= snapshot).copied()
    }
}

impl Sighting {
    /// None for a commit from before the first term, such as the genesis.
    pub fn of(commit: &Commit) -> Option<Self> {
        Some(Self { number: commit.number, term: commit.term_of(commit.number)? })
    }

    /// Whether `commit` is this snapshot, or shows that it comes after it.
    pub fn is_held_by(&self, commit: &Commit) -> bool {
        commit.number >= self.number && commit.term_of(self.number) == Some(self.term)
    }

    /// Fails if `commit` has a snapshot of this number in its history, and lists another term for it.
    pub fn check(&self, commit: &Commit) -> Result<(), Fork> {
        let is_rival = commit.number >= self.number && commit.term_of(self.number).is_some_and(|it| it != self.term);
        if is_rival { Err(Fork(self.number)) } else { Ok(()) }
    }

    /// As [`check`](Self::check), but if this is the one that was `contradicted` before, a `commit` whose terms no longer
    /// reach back to it fails too.
    pub fn check_again(&self, commit: &Commit, contradicted: Option<Self>) -> Result<(), Fork> {
        let is_still_lost = contradicted == Some(*self) && commit.number >= self.number && !self.is_held_by(commit);
        if is_still_lost { Err(Fork(self.number)) } else { self.check(commit) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::Manifest;
    use crate::trust::encoding::{FORMAT, encode_after};

    /// `start`, and then a commit by each of `authors`.
    fn history(start: &Commit, authors: impl IntoIterator<Item = u64>) -> Vec<Commit> {
        let mut commits = vec![start.clone()];
        for author in authors {
            let parent = commits.last().unwrap();
            let next = Commit { number: parent.number + 1, terms: parent.terms_of_next(author), ..Commit::default() };
            commits.push(Commit::clone(&Manifest::parse(Manifest::new(next).bytes().clone()).unwrap()));
        }
        commits
    }

    #[test]
    fn no_two_snapshots_of_one_history_contradict_each_other_whoever_commits_and_whatever_a_thief_has_listed() {
        let forged = [(9, 1), (0, 2), (500, 3), (1, 4)].map(|(first, author)| Term { first, author });
        for terms in [Vec::new(), forged.into()] {
            let authors = (0..300).map(|at| if at % 3 == 0 { at % 2 } else { at / 4 });
            let commits = history(&Commit { number: 1, terms, ..Commit::default() }, authors);
            for seen in commits.iter().filter_map(Sighting::of) {
                assert!(commits.iter().all(|commit| seen.check(commit).is_ok()), "{seen:?}");
            }
        }
    }

    #[test]
    fn librarians_that_take_turns_begin_one_term_each() {
        assert_eq!(history(&Commit::default(), (0..100).map(|at| at % 3))[100].terms.len(), 3);
    }

    /// Goes back to snapshot 3 of 6. Returns which of the 6 are found to be left out after so many starts.
    fn left_out_after(starts: u64) -> Vec<u64> {
        let lost = history(&Commit::default(), [1, 1, 1, 1, 2, 1]);
        let newest = history(&lost[3], (0..starts).flat_map(|start| [10 + start; 4])).pop().unwrap();
        let seen = lost.iter().filter_map(Sighting::of);
        seen.filter_map(|seen| seen.check(&newest).err()).map(|Fork(number)| number).collect()
    }

    #[test]
    fn exactly_the_snapshots_after_a_backup_are_found_to_be_left_out() {
        for starts in 1..=TERMS_KEPT as u64 {
            assert_eq!(left_out_after(starts), [4, 5, 6]);
        }
    }

    #[test]
    #[should_panic(expected = "the fork is no longer found")]
    fn known_bug_493_a_fork_is_found_however_often_librarians_have_started_since() {
        assert!(!left_out_after(TERMS_KEPT as u64 + 1).is_empty(), "the fork is no longer found");
    }

    /// It was cut off from before the backup until after the restoring, and so saw none of what was lost.
    #[test]
    #[should_panic(expected = "the fork is not found")]
    fn known_bug_493_a_fork_is_found_that_a_librarian_begins_without_having_been_started_again() {
        let lost = history(&Commit::default(), [1, 2, 2, 2]);
        let newest = history(&lost[2], [1; 4]).pop().unwrap();
        assert!(Sighting::of(&lost[4]).unwrap().check(&newest).is_err(), "the fork is not found");
    }

    /// Settling asks just this of the newest manifest. The librarian is cut off as above.
    #[test]
    #[should_panic(expected = "a lost write is settled")]
    fn known_bug_640_a_lost_write_is_not_settled_by_a_librarian_that_has_not_been_started_again() {
        let lost = history(&Commit::default(), [1, 2, 2, 2]);
        let newest = history(&lost[2], [1; 4]).pop().unwrap();
        assert!(!Sighting::of(&lost[4]).unwrap().is_held_by(&newest), "a lost write is settled");
    }

    #[test]
    fn terms_follow_the_commit_if_there_are_any_and_have_one_encoding() {
        let commit = Commit { number: 300, ..Commit::default() };
        let bare = encode_after(vec![FORMAT], &commit);
        let parse = |more: &[u8]| Manifest::parse([&bare, more].concat().into()).map(|it| it.terms.clone()).ok();
        let terms = vec![Term { first: 300, author: 7 }];
        assert_eq!(Manifest::new(commit.clone()).bytes(), &bare);
        assert_eq!(Manifest::new(Commit { terms: terms.clone(), ..commit }).bytes()[bare.len()..], [1, 0xac, 2, 7]);
        assert_eq!((parse(&[]), parse(&[1, 0xac, 2, 7])), (Some(Vec::new()), Some(terms)));
        let too_many = [&[TERMS_KEPT as u8 + 1][..], &[1; 2 * TERMS_KEPT + 2]].concat();
        assert!([&[0][..], &[1, 1], &[1, 1, 1, 1], &too_many].into_iter().all(|more| parse(more).is_none()));
    }
}
