//! How a device comes by its keyring: from its profile, from its store, from a spare in the roster, or from a librarian.
//!
//! Only the roster's edition decides when a librarian is asked, and that moves for everybody at once. A key that turns out
//! to be missing causes nothing, since asking for it would show what was read.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use lanternfold_protocol::keyring::{CollectionId, Keyring};
use lanternfold_protocol::messages::MayWrite;
use lanternfold_protocol::runtime::Instant;
use lanternfold_protocol::timing::{CONNECT_LIMIT, LINK_PATIENCE, NODE_PATIENCE, WATCH_PAUSE};
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::warrant::AnyWrite;
use lanternfold_protocol::{LineClock, Members, Peer, Refusal};

use super::NetworkHalf;
use super::key_holder::{Asking, Outcome};

impl NetworkHalf {
    pub fn keyring(&self) -> Arc<Keyring> {
        // Another call may have brought a roster since this one began.
        self.keys.take_spare(&self.members());
        self.keys.doubt_if_outdated(&self.members());
        self.keys.ring()
    }

    /// Asks before a write leaves, so that its writer is told no and not left in doubt.
    pub(super) async fn check_may_write(&self, librarian: &Peer, write: &AnyWrite) -> Result<(), Refusal> {
        for destination in write.destinations() {
            let members = self.members();
            let may_be_refused = match destination {
                Some(collection) => collection != CollectionId::EVERYBODY,
                None => {
                    members.roster.keys.collection_count() > 0
                        || self.keys.librarians_roster.load(Relaxed) > members.roster.version
                }
            };
            let is_known = self.keys.writable.lock().get(&destination).is_some_and(|at| at.elapsed() < WATCH_PAUSE);
            if may_be_refused && (write.is_settled() || !is_known) {
                let reply = librarian.call_within(NODE_PATIENCE, MayWrite { destination, by: None }).await;
                reply.unwrap_or(Err(Refusal::Unreachable))?;
                self.keys.writable.lock().insert(destination, Instant::now());
            }
        }
        Ok(())
    }

    /// Of any collection that the tenant has made, as far as the device knows.
    pub(crate) fn is_a_member(&self) -> bool {
        self.keys.ring().collections().next().is_some()
    }

    pub(crate) fn has_outdated_keys(&self) -> bool {
        self.keys.ring().edition() < self.members().roster.keys.edition
    }

    /// Asks a librarian if the roster has a later edition than our ring, and waits briefly for the reply.
    pub(crate) async fn keep_keys_current(&self) {
        let (members, keys) = (self.members(), &self.keys);
        let edition = members.roster.keys.edition;
        if keys.ring().edition() >= edition || keys.role == Role::Backup {
            return;
        }
        keys.take_spare(&members);
        let Asking { is_repeat, wait, .. } = {
            let mut asking = keys.asking.lock();
            asking.take_if(|last| last.edition != edition);
            let is_in_need = !keys.has_everybodys(&members);
            let is_over = |last: &mut Asking| {
                (is_in_need || last.began.elapsed() > NODE_PATIENCE) && last.outcome.clone().now_or_never().is_some()
            };
            let is_repeat = asking.take_if(is_over).is_some();
            let begin = || {
                let began = Instant::now();
                let ask = keys.clone().ask(members.clone(), self.options.home, began, self.network.clone());
                let outcome = self.rosters.detached(ask).shared();
                let wait = self.rosters.detached(briefly(outcome.clone(), members.clone(), self.network.clock()));
                Asking { edition, began, is_repeat, outcome, wait: wait.shared() }
            };
            asking.get_or_insert_with(begin).clone()
        };
        // Reads go on while every librarian is down, so they wait only for the first try.
        if !(is_repeat && keys.has_everybodys(&members)) {
            _ = wait.await;
        }
    }
}

/// Waits for the `keys` for as long as they may hold an operation up.
async fn briefly(mut keys: Outcome, members: Arc<Members>, clock: Arc<LineClock>) -> Result<(), Refusal> {
    let outcome = match clock.within(LINK_PATIENCE, &mut keys).await {
        // A distant librarian has by now only let us connect, and needs one more round trip.
        None if members.librarians.iter().any(|it| it.health().is_up()) => clock.within(CONNECT_LIMIT, keys).await,
        outcome => outcome,
    };
    outcome.unwrap_or(Err(Refusal::TimedOut))
}
