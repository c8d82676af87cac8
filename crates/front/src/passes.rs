//! From a pass to the person who shows it, in the form that the access control knows: a credential.

use std::sync::Arc;

use lanternfold_net::transport::Visitor;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Credential, Digest, Pass, PublicKey, Voucher};
use lanternfold_protocol::{Members, Membership, Recent, Refusal};
use parking_lot::Mutex;

use super::provider::Provider;
use super::respond::Rejection;
use super::tokens::Fault;

/// Room for some 60,000 passes.
const CHECKED_BYTES: usize = 16 << 20;

pub struct Passes {
    node: PublicKey,
    membership: Arc<Membership>,
    pub provider: Arc<Provider>,
    /// By the versions of the roster and of the provider's keys, since a change to either may change the verdict.
    checked: Mutex<Recent<(u64, u64, Digest), Credential>>,
}

impl Passes {
    pub fn new(node: PublicKey, membership: Arc<Membership>, provider: Arc<Provider>) -> Self {
        Self { node, membership, provider, checked: Mutex::new(Recent::new(CHECKED_BYTES)) }
    }

    /// Only a pass that is new here costs a signature check. The credential may have expired.
    pub async fn check(&self, pass: &[u8], visitor: &Visitor) -> Result<Credential, Rejection> {
        let members = self.membership.members();
        let id = (members.roster.version, self.provider.keys().version, Digest::of(pass));
        let known = self.checked.lock().get(&id);
        if let Some(credential) = known {
            return Ok(credential);
        }
        visitor.pay(1.0).await;
        let credential = self.open(&members, decode(pass).map_err(Refusal::from)?).await?;
        self.checked.lock().insert(id, credential.clone(), 256 + credential.holder.len());
        Ok(credential)
    }

    async fn open(&self, members: &Members, pass: Pass) -> Result<Credential, Rejection> {
        let not_ours = |_| Rejection::forbidden("this pass is forged, or was made for another node or library");
        pass.verify(members.library, self.node).map_err(not_ours)?;
        let mut credential = match &pass.voucher {
            Voucher::Credential(signed) => members.credential_of(pass.key, signed).map_err(Rejection::forbidden)?,
            Voucher::Provider { id_token, renewal } => {
                self.provider.vouched_for(members, pass.key, id_token, renewal.as_deref()).await?
            }
        };
        credential.expires_unix_seconds = credential.expires_unix_seconds.min(pass.until_unix_seconds);
        Ok(credential)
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
