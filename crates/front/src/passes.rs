//! From a pass to the person who shows it, in the form that the access control knows: a credential.

use std::convert::Infallible;
use std::sync::Arc;

use lanternfold_net::gather::quorum::any_of;
use lanternfold_net::transport::Visitor;
use lanternfold_protocol::messages::GetRoster;
use lanternfold_protocol::timing::{BEAT, LARGE_CALL, NODE_PATIENCE};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{
    Credential, Digest, Grounds, Pass, PublicKey, Role, Roster, SignedIn, Voucher, unix_seconds,
};
use lanternfold_protocol::{Members, Membership, Recent, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::provider::Provider;
use super::respond::Rejection;
use super::signers::Heard;
use super::tokens::Fault;

/// Room for some 60,000 passes.
const CHECKED_BYTES: usize = 24 << 20;

pub struct Passes {
    node: PublicKey,
    membership: Arc<Membership>,
    pub provider: Arc<Provider>,
    signers: Heard,
    /// By the versions of the roster and of the provider's keys, since a change to either may change the verdict.
    checked: Mutex<Recent<(u64, u64, Digest), Vouched>>,
    /// When the librarians were last called, and whether one replied.
    librarians: tokio::sync::Mutex<Option<(Instant, bool)>>,
}

/// Whom a pass shows.
#[derive(Clone)]
pub struct Vouched {
    pub credential: Credential,
    pub signed_in: Option<Arc<SignedIn>>,
    /// Until when it counts while no librarian could renew it.
    ends_unix_seconds: u64,
    ticket: Option<Grounds>,
}

impl Passes {
    pub fn new(node: PublicKey, membership: Arc<Membership>, provider: Arc<Provider>) -> Self {
        let (checked, librarians) = (Mutex::new(Recent::new(CHECKED_BYTES)), Default::default());
        Self { node, membership, provider, signers: Heard::default(), checked, librarians }
    }

    pub async fn keep_current(&self) -> Infallible {
        if self.is_librarian() {
            std::future::pending().await
        } else {
            self.signers.keep_current(&self.membership).await
        }
    }

    fn is_librarian(&self) -> bool {
        self.membership.given().role_of(&self.node) == Some(Role::Librarian)
    }

    /// The credential may have expired.
    pub async fn check(&self, pass: &[u8], visitor: &Visitor) -> Result<Vouched, Rejection> {
        let members = self.membership.members();
        let mut vouched = self.remembered(&members, pass, visitor).await?;
        if vouched.ticket.is_some_and(|it| self.signers.has_withdrawn(&it)) {
            return Err(Fault::KeyWithdrawn.into());
        }
        // Reads go on while every librarian is down.
        let overtime = vouched.credential.expires_unix_seconds..vouched.ends_unix_seconds;
        if overtime.contains(&unix_seconds()) && !self.is_a_librarian_up(&members).await {
            vouched.credential.expires_unix_seconds = overtime.end;
        }
        Ok(vouched)
    }

    /// Only a pass that is new here costs a signature check.
    async fn remembered(&self, members: &Members, pass: &[u8], visitor: &Visitor) -> Result<Vouched, Rejection> {
        let id = (members.roster.version, self.provider.keys().version, Digest::of(pass));
        let known = self.checked.lock().get(&id);
        if let Some(vouched) = known {
            return Ok(vouched);
        }
        visitor.pay(1.0).await;
        let vouched = self.open(members, decode(pass).map_err(Refusal::from)?).await?;
        let groups: usize = vouched.signed_in.iter().flat_map(|it| &it.groups).map(|group| 24 + group.len()).sum();
        self.checked.lock().insert(id, vouched.clone(), 384 + vouched.credential.holder.len() + groups);
        Ok(vouched)
    }

    async fn open(&self, members: &Members, pass: Pass) -> Result<Vouched, Rejection> {
        let not_ours = |_| Rejection::forbidden("this pass is forged, or was made for another node or library");
        pass.verify(members.library, self.node).map_err(not_ours)?;
        let (mut credential, signed_in, ticket) = match (&pass.voucher, self.is_librarian()) {
            (Voucher::Credential(signed), _) => {
                (members.credential_of(pass.key, signed).map_err(Rejection::forbidden)?, None, None)
            }
            (Voucher::Provider { id_token, renewal }, true) => {
                let vouched = self.provider.vouched_for(members, pass.key, id_token, renewal.as_deref()).await;
                vouched.map(|(credential, signed_in)| (credential, Some(signed_in.into()), None))?
            }
            (Voucher::Ticket(ticket), false) => {
                let opened = ticket.open(pass.key, &members.library, &members.roster);
                let (credential, grounds) = opened.ok_or_else(|| Rejection::expired("this ticket does not count"))?;
                (credential, None, Some(grounds))
            }
            _ => return Err(Rejection::forbidden("tokens are for librarians, and tickets for relays")),
        };
        credential.expires_unix_seconds = credential.expires_unix_seconds.min(pass.until_unix_seconds);
        let ends_unix_seconds = ticket.map_or(0, |it| it.ends_unix_seconds).min(pass.until_unix_seconds);
        Ok(Vouched { credential, signed_in, ends_unix_seconds, ticket })
    }

    /// Whether one that pages can call has lately replied. Callers share each look.
    async fn is_a_librarian_up(&self, members: &Members) -> bool {
        let mut last = self.librarians.lock().await;
        if let Some((_, is_up)) = last.filter(|&(at, is_up)| at.elapsed() < if is_up { BEAT } else { NODE_PATIENCE }) {
            return is_up;
        }
        let Roster { web, revoked, .. } = &members.roster;
        let serves_pages = |key| web.fronts.contains_key(key) && !revoked.contains(key);
        let librarians = members.librarians.iter().filter(|librarian| serves_pages(&librarian.node.key));
        let ask = any_of(Vec::from_iter(librarians), BEAT, |peer| peer.call(GetRoster::newer_than(u64::MAX)));
        let is_up = matches!(timeout(LARGE_CALL, ask).await, Ok(Ok(_)));
        last.insert((Instant::now(), is_up)).1
    }
}

impl From<Fault> for Rejection {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::TooOld | Fault::KeyWithdrawn => Self::expired(&fault.to_string()),
            _ => Self::forbidden(&fault.to_string()),
        }
    }
}
