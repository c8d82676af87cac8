//! One round of votes for each head, however many readers want its certificate.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use lanternfold_net::gather::certify;
use lanternfold_protocol::catalog::{Certificate, Head, SnapshotId};
use lanternfold_protocol::{Account, Recent, Refusal};
use parking_lot::Mutex;

use crate::Relay;

/// Far more snapshots than servers answer from at any time.
const KEPT: usize = 1024;

type Round = Shared<BoxFuture<'static, Result<Certificate, Refusal>>>;

/// By snapshot and by the version of the roster, since a new one may have replaced a voter.
pub struct Certificates(Mutex<Recent<(SnapshotId, u64), Round>>);

impl Default for Certificates {
    fn default() -> Self {
        Self(Mutex::new(Recent::new(KEPT)))
    }
}

impl Relay {
    pub(crate) async fn certify(&self, account: &Arc<Account>, head: Head) -> Result<Certificate, Refusal> {
        let members = self.membership.members();
        members.verify(&head)?;
        let key = (head.id, members.roster.version);
        // Otherwise a reader could go round more old heads than are kept, at our cost.
        if head.number().saturating_add(KEPT as u64) < self.status.lock().applied {
            (0..members.roster.scheme.servers).for_each(|_| account.charge_for_a_call(&members.roster.scheme));
        }
        let round = {
            let mut rounds = self.certificates.0.lock();
            let known = rounds.get(&key).filter(|round| !matches!(round.peek(), Some(Err(_))));
            if known.is_none() {
                self.check_hearing(&members, members.roster.scheme.vote_quorum())?;
            }
            known.unwrap_or_else(|| {
                // In a task of its own, so that it ends whether or not its first reader stays.
                let round = async move { certify(&members, head).await }.boxed().shared();
                tokio::spawn(round.clone());
                rounds.insert(key, round.clone(), 1);
                round
            })
        };
        round.await
    }
}
