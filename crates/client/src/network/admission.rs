//! Holding the heads of reads, listings, news and writes to the device's [`Marks`], with the proofs that each can get.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanternfold_net::gather::certify;
use lanternfold_net::gather::history::{Peers, Source};
use lanternfold_protocol::catalog::{Ancestry, Head, Manifest};
use lanternfold_protocol::messages::{Certify, GetAncestry, GetBlob, GetManifests};
use lanternfold_protocol::runtime::timeout;
use lanternfold_protocol::timing::WRITER_SHORT_PATIENCE;
use lanternfold_protocol::{Members, Peer, Refusal};

use super::failover::{Attempt, AttemptError};
use super::marks::{Evidence, Objection};
use super::route::Route;
use super::{Marks, NetworkHalf};
use crate::{Doubt, Error, Mismatch};

/// A head that a quorum of servers has voted for, or that is the device's mark already.
pub(super) struct Certified(Head);

impl Attempt<'_> {
    /// What it means that the history of `head` was refused.
    pub(super) fn without_history(&self, head: Head, refusal: Refusal) -> AttemptError {
        match refusal {
            // The servers may have removed a checkpoint, or after a purge the head's own manifest, since the pin.
            Refusal::Missing if self.note_missed(head.id) => AttemptError::Afresh,
            refusal => of_history(refusal),
        }
    }

    fn objecting_to(&self, head: Head, objection: Objection) -> AttemptError {
        match objection {
            Objection::Unproven(refusal) => {
                let error = self.without_history(head, refusal);
                if matches!(error, AttemptError::Refused(Refusal::Missing)) {
                    self.note_lacking_ancestry();
                }
                error
            }
            Objection::Final(error) => AttemptError::Final(error),
        }
    }
}

impl NetworkHalf {
    /// Fails unless `head` is proved to lie in one history with all that the device has seen. The marks stay.
    pub(super) async fn check(&self, marks: &Marks, attempt: &Attempt<'_>, head: Head) -> Result<(), AttemptError> {
        let (members, source) = (self.members_upholding(&head)?, self.history(&attempt.route, false));
        let checked = marks.check(head, Evidence { roster: &members.roster, source: &source }).await;
        checked.map_err(|objection| attempt.objecting_to(head, objection))
    }

    /// Has the servers' word that no revocation will drop `head`, unless the device has gone by it already. That depends on
    /// no name.
    pub(super) async fn certify(&self, marks: &Marks, route: &Route, head: Head) -> Result<Certified, AttemptError> {
        let members = self.members();
        if marks.newest(&members.roster).await.map_err(AttemptError::Final)?.is_some_and(|mark| mark.id == head.id) {
            return Ok(Certified(head));
        }
        let Some(relay) = route.relay() else {
            certify(&members, head).await?;
            return Ok(Certified(head));
        };
        let (certificate, members) = (relay.call(Certify(head)).await?, self.members());
        match certificate.verify(&members.library, &members.roster, head.id) {
            Ok(()) => Ok(Certified(head)),
            // One of us is about to learn that some of the voters were replaced.
            Err(_) if certificate.roster != members.roster.version => Err(AttemptError::Afresh),
            Err(forged) => Err(Refusal::from(forged).into()),
        }
    }

    /// Makes a head the device's mark, unless that has meanwhile moved on in the same history.
    pub(super) async fn admit(
        &self,
        marks: &Marks,
        attempt: &Attempt<'_>,
        Certified(head): Certified,
    ) -> Result<(), AttemptError> {
        let (members, source) = (self.members_upholding(&head)?, self.history(&attempt.route, false));
        self.keep_roster().await;
        let admitted = marks.admit(head, Evidence { roster: &members.roster, source: &source }).await;
        match admitted.map_err(|objection| attempt.objecting_to(head, objection))? {
            mark if mark.id == head.id => Ok(()),
            _ => self.check(marks, attempt, head).await,
        }
    }

    /// Our roster may have become newer than the pin's, or than the news.
    fn members_upholding(&self, head: &Head) -> Result<Arc<Members>, AttemptError> {
        Some(self.members()).filter(|members| members.upholds(head)).ok_or(AttemptError::Afresh)
    }

    /// The head to read or list at. Nothing is proved yet, so nothing may be shown at it.
    pub(super) async fn no_earlier_than_the_mark(&self, marks: &Marks, offered: Head) -> Result<Head, AttemptError> {
        let members = self.members();
        match marks.newest(&members.roster).await.map_err(AttemptError::Final)? {
            Some(mark) if mark.number() > offered.number() => {
                members.verify(&mark).map(|()| mark).map_err(|_| lacking(mark.number()))
            }
            _ => Ok(offered),
        }
    }

    /// Whether the index may follow a relay's news. Nothing is shown at that head, so the mark stays.
    pub(super) async fn check_news(&self, marks: &Marks, head: Head, source: &dyn Source) -> Result<(), Refusal> {
        let roster = &self.members().roster;
        match marks.check(head, Evidence { roster, source }).await {
            Ok(()) => Ok(()),
            Err(Objection::Unproven(refusal)) => Err(refusal),
            // The next retrieval reports it.
            Err(Objection::Final(_)) => Err(Refusal::Behind),
        }
    }

    /// The device has now seen `head`, which holds a write of its own, and must never read a history without it.
    pub(super) async fn note_written(&self, marks: &Marks, head: Head) -> Result<(), Error> {
        let members = self.members();
        let librarians = members.librarians.iter().filter(|it| !members.roster.revoked.contains(&it.node.key));
        let source = Brief::new(librarians, self.librarian.load(Relaxed));
        let noted = marks.add(head, Evidence { roster: &members.roster, source: &source }).await;
        noted.map_err(|error| Error::UnknownOutcome(Doubt::Unremembered(error.to_string())))
    }

    /// Fails unless `head` lies in one history with every provisional write of ours.
    pub(super) async fn confirm_held(&self, librarian: &Peer, head: Head) -> Result<(), Refusal> {
        let members = self.members();
        let source = Brief::new(members.librarians.iter().filter(|it| it.node == librarian.node), 0);
        let newest = self.unsettled.last().map_or(0, |newest| newest.number());
        match self.unsettled.check(head, Evidence { roster: &members.roster, source: &source }).await {
            Ok(()) => Ok(()),
            Err(Objection::Unproven(Refusal::Missing)) if newest > head.number() => Err(Refusal::Fork(newest)),
            Err(Objection::Unproven(Refusal::Fork(_))) => Err(Refusal::Malformed),
            Err(Objection::Unproven(refusal)) => Err(refusal),
            Err(Objection::Final(Error::Verification(Mismatch::Message(fork)))) => Err(fork),
            Err(Objection::Final(_)) => Err(Refusal::Fork(newest)),
        }
    }
}

/// A source of proofs alone, for which a write does not wait long.
struct Brief(Peers, Duration);

impl Brief {
    fn new<'a>(librarians: impl Iterator<Item = &'a Arc<Peer>> + Clone, first: usize) -> Self {
        let behind_uploads = librarians.clone().map(|librarian| librarian.time_to_send(0)).max().unwrap_or_default();
        Self(Peers::new(librarians, first), WRITER_SHORT_PATIENCE + behind_uploads)
    }
}

#[async_trait::async_trait]
impl Source for Brief {
    async fn manifests(&self, _: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
        Err(Refusal::Missing)
    }

    async fn blob(&self, _: GetBlob) -> Result<Vec<u8>, Refusal> {
        Err(Refusal::Missing)
    }

    async fn ancestry(&self, wanted: GetAncestry) -> Result<Ancestry, Refusal> {
        timeout(self.1, self.0.ancestry(wanted)).await.unwrap_or(Err(Refusal::Broken))
    }
}

/// What a refusal of history means for an attempt.
pub(super) fn of_history(refusal: Refusal) -> AttemptError {
    match refusal {
        // History has no such refusals. They would start the attempt afresh, which during a download is never late.
        Refusal::Expired(_) | Refusal::UnknownKey => Refusal::Broken.into(),
        // Only the marks tell a fork.
        Refusal::Fork(_) => Refusal::Malformed.into(),
        refusal => refusal.into(),
    }
}

pub(super) fn lacking(snapshot: u64) -> AttemptError {
    let why = format!(
        "the servers lack snapshot {snapshot}, which this device has seen; if that lasts, tell the library's tenant"
    );
    AttemptError::Final(Refusal::Unavailable(why).into())
}
