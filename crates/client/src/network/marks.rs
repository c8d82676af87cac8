//! What holds a device to the history that it has seen.
//!
//! Its *mark* is the newest head that it has read, listed or written at. Every head passes [`Marks::compare`] before it is
//! used, which takes a proof that the two lie in one history. Nothing else tells a fork, and nothing is stored about one:
//! the mark stays where it is, and finds it again. Only the tenant's [`Epoch`] lets a mark go, once a person has accepted that.
//!
//! All of this happens before any answer is opened, so when a mark moves depends on no name.
//!
//! Processes share a store without locks. Each puts its head there, then looks at all the others, and removes only those
//! that it has proved to be earlier. So of two that take rival heads at once, at least one sees the other's.
//! There is a second mark only for that moment, or while a write's own could not be compared.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternfold_net::gather::history::Source;
use lanternfold_protocol::catalog::{Head, SnapshotId};
use lanternfold_protocol::trust::{Epoch, EpochCause, HistoryId, Roster, Seen};
use lanternfold_protocol::{Members, Refusal};
use parking_lot::Mutex;

use super::lineage::Lineage;
use super::sightings::Sightings;
use crate::state::{Mark, State};
use crate::{DeclaredLoss, Error};

pub struct Marks {
    state: State,
    lineage: Arc<Lineage>,
    /// The last head that this process has made sure is on the disk. Held while it does so.
    synced: tokio::sync::Mutex<Option<SnapshotId>>,
    adding: tokio::sync::Mutex<()>,
    /// The last head that it was answered with. That is only a guess at the mark, which other processes move too.
    last: Mutex<Option<Head>>,
    /// The marks whose loss a person has accepted.
    accepted: Mutex<BTreeSet<SnapshotId>>,
    pub(crate) sightings: Sightings,
}

/// Why a head is not taken.
#[derive(Debug)]
pub enum Objection {
    /// The source gave no proof either way. Another may.
    Unproven(Refusal),
    /// The head leaves out a mark, or the store failed.
    Final(Error),
}

/// What the marks are compared with, and by what.
#[derive(Clone, Copy)]
pub struct Evidence<'a> {
    pub roster: &'a Roster,
    pub source: &'a dyn Source,
}

/// Where a mark stands beside a head.
#[derive(PartialEq)]
enum Standing {
    Earlier,
    SameOrLater,
}

impl Marks {
    pub(crate) fn new(state: State, lineage: Arc<Lineage>) -> Self {
        let (synced, adding, last, accepted, sightings) = Default::default();
        Self { state, lineage, synced, adding, last, accepted, sightings }
    }

    /// The last head that this process has read, listed or written at.
    pub fn last(&self) -> Option<Head> {
        *self.last.lock()
    }

    /// The newest head that any process has.
    pub async fn newest(&self, roster: &Roster) -> Result<Option<Head>, Error> {
        let marks = self.state.marks().await?;
        Ok(newest_of(&marks, roster))
    }

    /// The snapshot that a program on this device means by this number. If that may be a lost one, no library has it.
    pub async fn place(&self, snapshot: u64, members: &Members) -> Result<Seen, Error> {
        if let Some(epochs) = self.sightings.of(snapshot) {
            return Ok(Seen { snapshot, history: HistoryId::after(&members.library, &epochs) });
        }
        let marks = self.state.marks().await?;
        let given_up = marks.iter().filter(|mark| is_given_up(mark, &members.roster)).map(|mark| mark.head.number());
        let last_lost = given_up.max().unwrap_or(0).max(self.state.last_lost().await?);
        let is_the_mark = newest_of(&marks, &members.roster).is_some_and(|mark| mark.number() == snapshot);
        let may_be_lost = (1..=last_lost).contains(&snapshot) && !is_the_mark;
        Ok(Seen { snapshot, history: if may_be_lost { HistoryId::default() } else { HistoryId::of(members) } })
    }

    /// The later of `offered` and the mark, once it is proved to hold all that the device has seen, and is on the disk.
    pub async fn admit(&self, offered: Head, evidence: Evidence<'_>) -> Result<Head, Objection> {
        let marks = self.state.marks().await?;
        let head =
            newest_of(&marks, evidence.roster).filter(|mark| mark.number() > offered.number()).unwrap_or(offered);
        self.compare_all(&marks, head, evidence).await?;
        self.store(head, &marks, evidence.roster).await?;

        let earlier = self.compare_all(&self.state.marks().await?, head, evidence).await?;
        self.state.remove_marks(&earlier).await;
        *self.last.lock() = Some(head);
        [offered, head].iter().for_each(|it| self.sightings.note(it.id, &evidence.roster.epochs));
        Ok(head)
    }

    /// Holds a head that no answer rests on to the marks, and leaves them as they are.
    pub async fn check(&self, head: Head, evidence: Evidence<'_>) -> Result<(), Objection> {
        self.compare_all(&self.state.marks().await?, head, evidence).await.map(drop)
    }

    /// For the head of a write, which stands whatever the device has seen. A mark that it cannot be shown to hold stays
    /// beside it, and every later head must hold both.
    pub async fn add(&self, head: Head, evidence: Evidence<'_>) -> Result<(), Error> {
        // The writes of one commit come together, and all but the first find the work done.
        let _turn = self.adding.lock().await;
        let (marks, mut earlier) = (self.state.marks().await?, Vec::new());
        let mut newest = head;
        for &mark in marks.iter().rev().filter(|_| marks.iter().all(|mark| mark.head.id != head.id)) {
            match self.compare(mark, head, evidence).await {
                Ok(Standing::Earlier) => earlier.push(mark),
                Ok(Standing::SameOrLater) => {
                    newest = mark.head;
                    break;
                }
                Err(_) => {}
            }
        }
        self.store(newest, &marks, evidence.roster).await?;
        self.state.remove_marks(&earlier).await;
        *self.last.lock() = Some(newest);
        self.sightings.note(head.id, &evidence.roster.epochs);
        Ok(())
    }

    /// From now on the mark that `loss` is about counts as earlier than any head.
    pub fn accept(&self, loss: &DeclaredLoss) {
        self.accepted.lock().insert(loss.seen);
    }

    /// Returns those that are earlier than `head`.
    async fn compare_all(&self, marks: &[Mark], head: Head, evidence: Evidence<'_>) -> Result<Vec<Mark>, Objection> {
        let mut earlier = Vec::new();
        for &mark in marks {
            if self.compare(mark, head, evidence).await? == Standing::Earlier {
                earlier.push(mark);
            }
        }
        Ok(earlier)
    }

    /// Fails unless the two are proved to lie in one history, or the tenant has given the mark up and a person has accepted that.
    async fn compare(&self, mark: Mark, head: Head, evidence: Evidence<'_>) -> Result<Standing, Objection> {
        // A genesis holds nothing but what the old library had.
        let is_undone = mark.is_abandoned() && mark.head.number() > 1;
        let (since, mark) = (|| evidence.roster.epochs_over(mark.roster), mark.dated());
        let lost = |epoch: &Epoch| match self.accepted.lock().contains(&mark.id) {
            true => Ok(Standing::Earlier),
            false => Err(Error::Verification(DeclaredLoss { seen: mark.id, epoch: *epoch }.into()).into()),
        };
        if mark.id == head.id {
            return Ok(Standing::SameOrLater);
        }
        // The numbers began again, and the tenant vouches that everything up to the snapshot that was kept came along.
        if let Some(epoch) = since().find(|epoch| epoch.cause == EpochCause::Migration) {
            return if is_undone || epoch.drops(&mark) { lost(epoch) } else { Ok(Standing::Earlier) };
        }
        // Otherwise the proof comes first, since honest commits may have raced past what the tenant kept.
        if let Some(epoch) = since().find(|epoch| epoch.drops(&mark) && mark.number() > head.number()) {
            return lost(epoch);
        }
        match self.lineage.are_related(mark.id, head.id, evidence.source).await.map_err(Objection::Unproven)? {
            true if mark.number() < head.number() => Ok(Standing::Earlier),
            true => Ok(Standing::SameOrLater),
            // The library may have gone on past the mark's number before the tenant found out.
            false if let Some(epoch) = since().next_back() => lost(epoch),
            false => Err(Error::from(Refusal::Fork(mark.number().min(head.number()))).into()),
        }
    }

    async fn store(&self, head: Head, marks: &[Mark], roster: &Roster) -> Result<(), Error> {
        let mut synced = self.synced.lock().await;
        let stored = marks.iter().find(|mark| mark.head.id == head.id);
        if *synced != Some(head.id) || stored.is_none() {
            self.state.keep_mark(stored.unwrap_or(&Mark { head, roster: roster.version })).await?;
            *synced = Some(head.id);
        }
        Ok(())
    }
}

fn newest_of(marks: &[Mark], roster: &Roster) -> Option<Head> {
    marks.iter().filter(|mark| !is_given_up(mark, roster)).map(|mark| mark.head).max_by_key(Head::number)
}

/// Whether its number says nothing about today's snapshots.
fn is_given_up(mark: &Mark, roster: &Roster) -> bool {
    roster.epochs_over(mark.roster).any(|epoch| epoch.cause == EpochCause::Migration || epoch.drops(&mark.dated()))
}

impl From<Error> for Objection {
    fn from(error: Error) -> Self {
        Self::Final(error)
    }
}

#[cfg(test)]
mod fork_cases;
#[cfg(test)]
mod histories;
#[cfg(test)]
mod tests;
