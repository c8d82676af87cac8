//! What ties a snapshot to those before it once their manifests are gone.
//!
//! A librarian's first commit after each start begins a term, and every manifest lists the last terms. No librarian follows
//! the register back, so after a library has gone back to a backup the next commit begins one. The snapshots that were
//! lost are then in other terms than those that take their numbers.
//!
//! A librarian that was cut off all the while begins none. So each term also says when its author last committed. The author
//! of a lost snapshot commits no more under that name, and the new history shows that it had stopped before that snapshot.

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
    /// How many commits have followed that author's last, at least. In a manifest these follow the list of terms.
    #[serde(skip)]
    pub idle: u32,
}

/// A snapshot that a device has seen, and the term that it was in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sighting {
    /// The snapshot's number.
    pub number: u64,
    term: Term,
    /// Who committed it, if its terms tell.
    author: Option<u32>,
}

impl Commit {
    /// The terms of the commit that `author` makes after this one.
    pub fn terms_of_next(&self, author: u64) -> Vec<Term> {
        let (own, mut terms) = (Term { first: self.number + 1, author: author as u32, idle: 0 }, self.terms.clone());
        for term in &mut terms {
            term.idle = if term.author == own.author { 0 } else { term.idle.saturating_add(1) };
        }
        if terms.iter().all(|term| term.author != own.author) {
            terms.push(own);
        }
        terms.split_off(terms.len().saturating_sub(TERMS_KEPT))
    }

    /// Later commits only add later terms and drop the first, so all that descend from a snapshot say the same or nothing.
    fn term_of(&self, snapshot: u64) -> Option<Term> {
        self.terms.iter().rfind(|term| term.first <= snapshot).map(|&term| Term { idle: 0, ..term })
    }

    /// If a thief has listed an author twice, the last counts, since that leaves the list last.
    fn idle_of(&self, author: u32) -> Option<u32> {
        self.terms.iter().rfind(|term| term.author == author).map(|term| term.idle)
    }
}

impl Sighting {
    /// None for a commit from before the first term, such as the genesis.
    pub fn of(commit: &Commit) -> Option<Self> {
        let author = commit.terms.iter().map(|term| term.author).rfind(|&author| commit.idle_of(author) == Some(0));
        Some(Self { number: commit.number, term: commit.term_of(commit.number)?, author })
    }

    /// Whether `commit` is this snapshot, or shows that it comes after it.
    pub fn is_held_by(&self, commit: &Commit) -> bool {
        commit.number >= self.number && commit.term_of(self.number).is_some() && self.check(commit).is_ok()
    }

    /// Fails if `commit` has a snapshot of this number in its history, and lists another term for it, or shows that this
    /// one's author had made its last commit before.
    pub fn check(&self, commit: &Commit) -> Result<(), Fork> {
        let Some(since) = commit.number.checked_sub(self.number) else { return Ok(()) };
        let had_stopped = self.author.and_then(|it| commit.idle_of(it)).is_some_and(|idle| u64::from(idle) > since);
        let is_rival = had_stopped || commit.term_of(self.number).is_some_and(|it| it != self.term);
        if is_rival { Err(Fork(self.number)) } else { Ok(()) }
    }

    /// As [`check`](Self::check), but if this is the one that was `contradicted` before, a `commit` whose terms no longer
    /// reach back to it, or to its author, fails too.
    pub fn check_again(&self, commit: &Commit, contradicted: Option<Self>) -> Result<(), Fork> {
        let is_shown = self.is_held_by(commit) && self.author.is_none_or(|author| commit.idle_of(author).is_some());
        let is_still_lost = contradicted == Some(*self) && commit.number >= self.number && !is_shown;
        if is_still_lost { Err(Fork(self.number)) } else { self.check(commit) }
    }
}

/// As devices noted it before it had its author.
impl From<(u64, Term)> for Sighting {
    fn from((number, term): (u64, Term)) -> Self {
        Self { number, term, author: None }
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
        let term = |(first, author, idle)| Term { first, author, idle };
        let forged = [(9, 1, 0), (0, 2, 0), (500, 3, 0), (1, 4, 0)].map(term);
        let twice = [(0, 900, 0), (1, 900, u32::MAX), (1, 901, 7)].map(term);
        for terms in [Vec::new(), forged.into(), twice.into()] {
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

    /// Its terms are then those of a history that has lost nothing.
    #[test]
    #[should_panic(expected = "the fork is no longer found")]
    fn known_bug_493_a_fork_is_found_however_often_librarians_have_started_since() {
        assert!(!left_out_after(TERMS_KEPT as u64 + 1).is_empty(), "the fork is no longer found");
    }

    /// Librarians 1 to 3 take turns in every order. Whichever saw none of what was lost may have run on, cut off. Settling
    /// asks `is_held_by`.
    #[test]
    fn so_they_are_if_a_librarian_goes_on_without_having_been_started_again() {
        for order in 0..3_u64.pow(6) {
            let authors = Vec::from_iter((0..6).map(|at| 1 + order / 3_u64.pow(at) % 3));
            let lost = history(&Commit::default(), authors.clone());
            for backup in 1..6 {
                for cut_off in (1..=3).filter(|author| !authors[backup..].contains(author)) {
                    let newest =
                        history(&lost[backup], [cut_off, cut_off, cut_off, cut_off, cut_off, 9]).pop().unwrap();
                    for seen in lost.iter().filter_map(Sighting::of) {
                        let is_kept = seen.number <= backup as u64;
                        assert_eq!(
                            [seen.check(&newest).is_ok(), seen.is_held_by(&newest)],
                            [is_kept; 2],
                            "{authors:?}"
                        );
                    }
                }
            }
        }
    }

    #[test]
    fn a_fork_that_was_found_by_its_author_stays_so_when_that_has_left_the_list() {
        let lost = history(&Commit::default(), [1, 2, 1]);
        let (seen, rival) = (Sighting::of(&lost[3]).unwrap(), history(&lost[2], [2].into_iter().chain(10..50)));
        assert!(rival[1..].iter().all(|commit| seen.check_again(commit, Some(seen)).is_err()));
        assert!(history(&lost[3], [2, 3]).iter().all(|commit| seen.check_again(commit, Some(seen)).is_ok()));
    }

    /// Earlier builds wrote no `idle`, whoever had committed.
    #[test]
    fn a_history_that_began_without_counts_has_no_fork() {
        let mut commits = history(&Commit::default(), [1, 2, 3, 1, 2]);
        commits.iter_mut().flat_map(|commit| &mut commit.terms).for_each(|term| term.idle = 0);
        commits.extend(history(&commits[5], [1, 1, 4, 2]));
        for seen in commits.iter().filter_map(Sighting::of) {
            assert!(commits.iter().all(|commit| commit.number < seen.number || seen.is_held_by(commit)), "{seen:?}");
        }
    }

    #[test]
    fn terms_follow_the_commit_if_there_are_any_and_have_one_encoding() {
        let commit = Commit { number: 300, ..Commit::default() };
        let bare = encode_after(vec![FORMAT], &commit);
        let parse = |more: &[u8]| Manifest::parse([&bare, more].concat().into()).map(|it| it.terms.clone()).ok();
        let terms = vec![Term { first: 300, author: 7, idle: 0 }];
        assert_eq!(Manifest::new(commit.clone()).bytes(), &bare);
        assert_eq!(Manifest::new(Commit { terms: terms.clone(), ..commit }).bytes()[bare.len()..], [1, 0xac, 2, 7]);
        assert_eq!((parse(&[]), parse(&[1, 0xac, 2, 7])), (Some(Vec::new()), Some(terms)));
        let too_many = [&[TERMS_KEPT as u8 + 1][..], &[1; 2 * TERMS_KEPT + 2]].concat();
        assert!([&[0][..], &[1, 1], &[1, 1, 1, 1], &too_many].into_iter().all(|more| parse(more).is_none()));

        let terms = vec![Term { first: 1, author: 7, idle: 300 }, Term { first: 2, author: 8, idle: 0 }];
        let both = Manifest::new(Commit { number: 300, terms: terms.clone(), ..Commit::default() });
        assert_eq!(both.bytes()[bare.len()..], [2, 1, 7, 2, 8, 2, 0xac, 2, 0]);
        assert_eq!(parse(&both.bytes()[bare.len()..]), Some(terms));
        for counts in [&[0][..], &[1, 1], &[2, 0, 0], &[3, 1, 1, 1], &[2, 1, 1, 1]] {
            assert_eq!(parse(&[&[2, 1, 7, 2, 8], counts].concat()), None);
        }
    }
}
