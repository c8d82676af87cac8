//! What a relay hears from the librarians of the provider's keys, so that a ticket ends with the key that it rests on.
//!
//! It asks by the clock, since a call that followed a pass would tell a librarian when somebody reads.

use std::collections::BTreeMap;
use std::convert::Infallible;

use futures::future::join_all;
use lanternfold_protocol::Membership;
use lanternfold_protocol::messages::GetSigners;
use lanternfold_protocol::timing::NODE_PATIENCE;
use lanternfold_protocol::trust::{Grounds, PublicKey, Signers};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

/// Each librarian's last word. It counts only for that one's tickets, so that a stolen one can shut nobody else out.
#[derive(Default)]
pub struct Heard(Mutex<BTreeMap<PublicKey, Signers>>);

impl Heard {
    pub fn has_withdrawn(&self, grounds: &Grounds) -> bool {
        self.0.lock().get(&grounds.librarian).is_some_and(|signers| signers.have_withdrawn(grounds))
    }

    pub async fn keep_current(&self, membership: &Membership) -> Infallible {
        loop {
            let members = membership.members();
            let librarians = members.librarians.iter().filter(|_| members.roster.web.sign_in.is_some());
            let calls = librarians.map(|librarian| async move {
                Some((librarian.node.key, timeout(NODE_PATIENCE, librarian.call(GetSigners)).await.ok()?.ok()?))
            });
            let (replies, ()) = tokio::join!(join_all(calls), sleep(NODE_PATIENCE));
            self.0.lock().extend(replies.into_iter().flatten());
        }
    }
}
