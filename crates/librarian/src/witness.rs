//! Passing a signed write on to the other librarians, and checking one that another has passed on.
//!
//! This happens as the write arrives, so that a commit waits neither for the bytes to travel nor for their compression.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lanternfold_protocol::catalog::{Person, WriteId};
use lanternfold_protocol::messages::{Request, Witness};
use lanternfold_protocol::timing::{STAGING_CALL_LIMIT, WRITER_CALL_LIMIT};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Credential, Digest, PublicKey, Roster, Voucher, unix_seconds};
use lanternfold_protocol::warrant::{AnyWrite, Autograph};
use lanternfold_protocol::{Account, Members, Peer, Refusal};
use tokio::time::{Instant, timeout};

use crate::Librarian;
use crate::subject::Subject;

/// What a write is known by.
#[derive(Clone, Copy)]
pub struct Known {
    /// As a manifest lists it.
    pub id: WriteId,
    /// See [`Write::after`](lanternfold_protocol::messages::Write::after).
    pub after: u64,
    /// Of all that goes into a commit with it. Two tries of one write may differ in that.
    pub digest: Digest,
}

/// A write that a colleague may ask us to countersign.
pub struct Witnessed {
    pub known: Known,
    pub subject: Subject,
    stamped: Instant,
    /// The roster that its writer was checked against.
    let_in_by: Arc<Members>,
}

/// What each colleague says of a write that was passed on to it.
pub type Testimonies = BTreeMap<PublicKey, Shared<BoxFuture<'static, Result<(), Refusal>>>>;

impl Known {
    /// Fails if it has a signature that does not match. Whose that is remains to be seen.
    pub fn new(library: PublicKey, witness: &Witness) -> Result<Self, Refusal> {
        let intent = witness.write.intent(library);
        if let Some(Autograph { key, signature, .. }) = witness.write.warrant().autograph.as_deref() {
            key.verify(&intent, signature).map_err(|_| denied("this is not the write that its writer signed"))?;
        }
        Ok(Self { id: intent.listed, after: intent.after, digest: witness.digest(&intent) })
    }
}

impl Witnessed {
    pub fn still_counts(&self, roster: &Roster) -> bool {
        self.stamped.elapsed() < WRITER_CALL_LIMIT && !may_shut_out_more(roster, &self.let_in_by.roster)
    }
}

/// Whether somebody who was let in `then` may be out `now`.
pub fn may_shut_out_more(now: &Roster, then: &Roster) -> bool {
    then.version < now.version
        && (then.revoked != now.revoked
            || then.keys.edition != now.keys.edition
            || then.charters.era() != now.charters.era())
}

impl Librarian {
    /// Returns once one colleague has the write. The calls to the others go on.
    pub(crate) async fn pass_on(&self, members: &Members, witness: Witness) -> Result<Testimonies, Refusal> {
        if !members.roster.checks_commits() {
            return Ok(Testimonies::new());
        }
        let cleared = self.stamps.cleared(&witness.write.warrant().stamps);
        cleared.filter(is_recent).ok_or(Refusal::OtherLibrarian)?;
        let request = bytes::Bytes::from(encode(&Request::from(witness)));
        let send = |peer: &Arc<Peer>| {
            let (key, peer, request) = (peer.node.key, peer.clone(), request.clone());
            let task = tokio::spawn(async move { timeout(STAGING_CALL_LIMIT, peer.call_encoded(request)).await.ok() });
            (key, task.map(|reply| reply.ok().flatten().unwrap_or(Err(Refusal::Broken)).map(drop)).boxed().shared())
        };
        let testimonies = Testimonies::from_iter(self.colleagues(members).map(send));
        let (mut replies, mut refusals) = (FuturesUnordered::from_iter(testimonies.values().cloned()), Vec::new());
        while let Some(reply) = replies.next().await {
            let Err(refusal) = reply else { return Ok(testimonies) };
            refusals.push(refusal);
        }
        Err(match refusals.into_iter().max_by_key(|it| (*it == Refusal::OtherLibrarian, !it.is_passing())) {
            None | Some(Refusal::OtherLibrarian) => Refusal::OtherLibrarian,
            Some(invalid @ Refusal::Invalid(_)) => invalid,
            Some(refusal) => Refusal::Unavailable(format!("no second librarian takes this write: {refusal}")),
        })
    }

    /// Checks a write as if its writer had sent it here, and keeps it.
    pub(crate) async fn witness(&self, account: &Arc<Account>, witness: Witness) -> Result<(), Refusal> {
        let (members, warrant) = (self.membership.members(), witness.write.warrant());
        let autograph = warrant.autograph.as_ref().ok_or_else(|| denied("its writer has not signed it"))?;
        let (Credential { key, holder, role, .. }, _) = self.signer(&members, autograph).await?;
        let by = matches!(witness.write, AnyWrite::Document(_)).then_some(Person { key, holder });
        if !witness.write.is_for(role) || witness.by != by {
            return Err(denied("whoever signed it may not make this write"));
        }
        self.check_member(&members, by.as_ref(), &witness.write).await?;
        // Its writer gets new stamps for the next try.
        let stamped = self.stamps.given(&warrant.stamps).filter(is_recent);
        let stamped = stamped.ok_or(Refusal::OtherLibrarian)?;
        let keyring = self.keyring();
        let check = move || {
            let (known, bytes) = (Known::new(members.library, &witness)?, encode(&witness).len());
            let subject = Subject::new(&members.roster, &keyring, witness)?;
            Ok::<_, Refusal>((Witnessed { known, subject, stamped, let_in_by: members }, bytes))
        };
        let (witnessed, bytes) = account.offload(check).await?;
        self.witnessed.lock().insert(witnessed.known.digest, witnessed.into(), bytes + 1024);
        Ok(())
    }

    /// With their groups, if they have signed in.
    pub(crate) async fn signer(
        &self,
        members: &Members,
        autograph: &Autograph,
    ) -> Result<(Credential, Vec<String>), Refusal> {
        let (credential, groups) = match &autograph.voucher {
            Voucher::Credential(signed) => (members.credential_of(autograph.key, signed).map_err(denied)?, Vec::new()),
            Voucher::Ticket(_) => return Err(denied("a ticket is for reading alone")),
            Voucher::Provider { id_token, renewal } => {
                let sign_ins = self.sign_ins.get().ok_or_else(|| denied("this librarian cannot check a sign-in"))?;
                let (credential, signed_in) = sign_ins.person(autograph.key, id_token, renewal.as_deref()).await?;
                (credential, signed_in.groups)
            }
        };
        // It may have run out since its write was let in.
        let has_expired = credential.expires_unix_seconds.saturating_add(WRITER_CALL_LIMIT.as_secs()) <= unix_seconds();
        match has_expired || members.roster.revoked.contains(&credential.key) {
            true => Err(denied("its writer's credential has expired, or was revoked")),
            false => Ok((credential, groups)),
        }
    }
}

/// Whether a write with a stamp of this time can still wait for a slow commit before its own.
fn is_recent(stamped: &Instant) -> bool {
    stamped.elapsed() + STAGING_CALL_LIMIT < WRITER_CALL_LIMIT
}

fn denied(why: &str) -> Refusal {
    Refusal::Denied(why.into())
}
