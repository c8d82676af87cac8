//! Getting a second librarian's signature on a commit, and giving ours.
//!
//! The second is sent only the choices. It [drafts](super::draft) the commit from the writes that it has
//! [witnessed](crate::witness), while the first does the same, and signs what it has made itself. So it signs no byte that a
//! thief could have chosen, and need only see that each choice is harmless.

use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{join_all, maybe_done};
use lanternfold_net::gather::check_built;
use lanternfold_net::gather::quorum::any_of;
use lanternfold_protocol::catalog::{Approval, Commit, Manifest};
use lanternfold_protocol::messages::{Choices, Countersign, Naming, OfferRoster, Verdict};
use lanternfold_protocol::timing::{LARGE_CALL, STAGING_CALL_LIMIT};
use lanternfold_protocol::trust::{Digest, PublicKey, Signature};
use lanternfold_protocol::{Members, Peer, Refusal};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::draft::{Draft, Drafted};
use super::{Committer, Current};
use crate::witness::{Testimonies, Witnessed};
use crate::{Librarian, watch};

/// A colleague's proposal, and that colleague waiting.
pub struct Proposal {
    pub choices: Choices,
    pub reply: oneshot::Sender<Result<Verdict, Refusal>>,
}

/// What the colleagues had against a commit that none of them signed.
#[derive(Default)]
pub(super) struct Dissent {
    doubted: Vec<Digest>,
    is_too_old: bool,
}

pub(super) type Answer = Result<(PublicKey, Signature), Dissent>;

/// Finishes `draft` while a colleague makes the same. Returns it, and the colleagues' answer, which may still be to come.
/// The one that signed `last` is asked first, since it has the latest stripes in memory.
pub(super) async fn finish_and_ask(
    librarian: &Arc<Librarian>,
    members: &Arc<Members>,
    draft: Draft<'_>,
    choices: &Choices,
    testimonies: Vec<Testimonies>,
    last: &Manifest,
) -> Result<(Drafted, impl Future<Output = Answer> + use<>), Refusal> {
    let mut colleagues = Vec::from_iter(librarian.colleagues(members).cloned());
    colleagues.sort_by_key(|peer| last.signatures.iter().all(|(key, _)| *key != peer.node.key));
    let (tell, approval) = futures::channel::oneshot::channel();
    let asking = ask(librarian.clone(), members.clone(), colleagues, choices.clone(), testimonies, approval);
    let mut asking = maybe_done(asking.boxed());
    let drafted = tokio::select! {
        biased;
        never = (&mut asking).then(|()| std::future::pending()) => never,
        drafted = draft.finish(choices) => drafted?,
    };
    _ = tell.send(drafted.commit.approval(&members.library));
    Ok((drafted, async move {
        (&mut asking).await;
        pin!(asking).take_output().expect("it has ended")
    }))
}

async fn ask(
    librarian: Arc<Librarian>,
    members: Arc<Members>,
    colleagues: Vec<Arc<Peer>>,
    choices: Choices,
    testimonies: Vec<Testimonies>,
    approval: futures::channel::oneshot::Receiver<Approval>,
) -> Answer {
    let (approval, dissent) = (approval.shared(), Mutex::new(Dissent::default()));
    let (librarian, members, choices, testimonies, approval, noted) =
        (&librarian, &members, &choices, &testimonies, &approval, &dissent);
    let signed = any_of(&colleagues, LARGE_CALL, move |peer| async move {
        let key = peer.node.key;
        join_all(Vec::from_iter(testimonies.iter().filter_map(|of_one| of_one.get(&key).cloned()))).await;
        let mut verdict = peer.call(Countersign(choices.clone().into())).await;
        if matches!(verdict, Err(Refusal::Behind)) {
            librarian.membership.learn_from(peer).await?;
            _ = peer.call(OfferRoster(members.signed.clone())).await;
            verdict = peer.call(Countersign(choices.clone().into())).await;
        }
        match verdict.inspect_err(|refusal| tracing::debug!(%refusal, peer.node.address, "no countersignature"))? {
            Verdict::Signed(signature) => {
                if key.verify(&approval.clone().await.map_err(|_| Refusal::Broken)?, &signature).is_ok() {
                    return Ok((key, signature));
                }
                tracing::warn!(peer.node.address, "a commit came out differently at another librarian");
            }
            Verdict::Doubts(writes) => noted.lock().doubted.extend(writes),
            Verdict::TooOld => noted.lock().is_too_old = true,
        }
        Err(Refusal::Malformed)
    });
    let signed = timeout(STAGING_CALL_LIMIT, signed).await;
    signed.ok().and_then(Result::ok).ok_or_else(|| std::mem::take(&mut *noted.lock()))
}

impl Committer {
    /// Waits for `answer`, and signs `commit` too. Returns whether it has both signatures, and can still be made.
    pub(super) async fn sign(
        &mut self,
        members: &Members,
        commit: &mut Commit,
        answer: impl Future<Output = Answer>,
    ) -> bool {
        let mut answer = pin!(answer);
        // The colleague may be waiting for our signature on a commit of its own.
        let answer = loop {
            tokio::select! {
                biased;
                answer = &mut answer => break answer,
                Some(proposal) = self.proposals.recv() => self.judge(proposal).await,
            }
        };
        if self.current.as_ref().is_none_or(|current| current.manifest.id().manifest != commit.parent) {
            return false;
        }
        self.is_cautious = answer.is_err();
        match answer {
            Ok(theirs) => {
                commit.signatures = vec![(self.librarian.key.public(), self.approve(members, commit)), theirs];
            }
            Err(Dissent { doubted, is_too_old }) => {
                self.checkpoints.note_refusal(commit.checkpoint);
                if is_too_old {
                    self.archivist.stop_counting();
                }
                let doubted = self.pending.extract_if(.., |one| doubted.contains(&one.known.digest));
                doubted.for_each(|one| _ = one.reply.send(Err(Refusal::OtherLibrarian)));
            }
        }
        !self.is_cautious
    }

    /// Answers a colleague's proposal.
    pub(super) async fn judge(&mut self, Proposal { choices, mut reply }: Proposal) {
        let members = self.librarian.membership.members();
        let verdict = tokio::select! {
            biased;
            () = reply.closed() => return,
            verdict = self.countersign(&members, &choices) => verdict,
            refusal = watch::until_servers_are_lost(&members, Instant::now()) => Err(refusal),
        };
        if matches!(verdict, Ok(Verdict::Signed(_))) && !choices.applied.is_empty() {
            self.standing_back_until = Instant::now() + STAGING_CALL_LIMIT;
        }
        _ = reply.send(verdict);
    }

    async fn countersign(&mut self, members: &Arc<Members>, choices: &Choices) -> Result<Verdict, Refusal> {
        let roster = &members.roster;
        if roster.version != choices.roster || roster.is_draft || roster.is_declaring_a_loss() {
            return Err(Refusal::Behind);
        }
        let have = self.current.as_ref().map(|current| current.manifest.id());
        if have != Some(choices.parent) {
            self.follow_register_to(members, choices.parent).await?;
        }
        let keyring = self.take_up_keys(members)?;
        let parent = self.current.as_ref().filter(|current| current.manifest.id() == choices.parent);
        let parent = parent.ok_or(Refusal::OtherLibrarian)?;

        let (mut writes, mut doubted) = (Vec::new(), Vec::new());
        for digest in choices.applied.iter().chain(&choices.turned_down) {
            match self.librarian.witnessed.lock().get(digest) {
                Some(write) if write.still_counts(roster) && is_undecided(parent, &write) => writes.push(write),
                _ => doubted.push(*digest),
            }
        }
        if !doubted.is_empty() {
            return Ok(Verdict::Doubts(doubted));
        }
        if !(parent.seating.catalog.archive().age_ms..=self.archivist.greatest_age_ms()).contains(&choices.age_ms) {
            return Ok(Verdict::TooOld);
        }
        let require = |holds: bool| holds.then_some(()).ok_or(Refusal::Invalid("no commit is made so".into()));
        if let Some(Naming { checkpoint, .. }) = choices.naming {
            require((parent.manifest.checkpoint.number + 1..=parent.manifest.number).contains(&checkpoint.number))?;
            check_built(members, checkpoint).await?;
        }

        let (applied, turned_down) = writes.split_at(choices.applied.len());
        let subjects = Vec::from_iter(applied.iter().map(|write| &write.subject));
        let gives_up = subjects.iter().any(|subject| subject.roots_to_give_up().is_some());
        require(!gives_up || subjects.len() == 1 && !choices.housekeeping)?;
        let mut draft =
            Draft::begin(members, keyring, parent, &mut self.stripe_cache, &self.archivist, choices, &subjects).await;
        for write in applied {
            require(!draft.must_wait(write.known.id, &write.subject))?;
            draft.apply(choices, write.known.id, &write.subject).await?.map_or(Ok(()), Err)?;
        }
        for write in turned_down {
            require(!draft.has(write.known.id))?;
            draft.turned_down.push(write.known.id);
        }
        draft.tidy(choices);
        let commit = draft.finish(choices).await?.commit;
        Ok(Verdict::Signed(self.approve(members, &commit)))
    }

    fn approve(&mut self, members: &Members, commit: &Commit) -> Signature {
        self.approved.get_or_insert_with(Instant::now);
        self.librarian.key.sign(&commit.approval(&members.library))
    }
}

/// Whether it is certain that no commit has applied this write, or turned it down.
fn is_undecided(current: &Current, write: &Witnessed) -> bool {
    let known = write.known;
    current.can_tell(known.after)
        && known.after <= current.manifest.number
        && [known.id, known.id.turned_down()].iter().all(|&id| current.receipt(id, known.after).is_none())
}
