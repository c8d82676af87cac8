//! How a device comes by its keyring: from its profile, from its store, from a spare in the roster, or from a librarian.
//!
//! Only the roster's edition decides when a librarian is asked, and that moves for everybody at once. A key that turns out
//! to be missing causes nothing, since asking for it would show what was read.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lanternfold_protocol::keyring::{CollectionId, Keyring};
use lanternfold_protocol::messages::MayWrite;
use lanternfold_protocol::runtime::Instant;
use lanternfold_protocol::timing::{LINK_PATIENCE, NODE_PATIENCE, WATCH_PAUSE};
use lanternfold_protocol::warrant::AnyWrite;
use lanternfold_protocol::{Peer, Refusal};

use super::NetworkHalf;
use super::key_holder::Asking;

impl NetworkHalf {
    pub fn keyring(&self) -> Arc<Keyring> {
        // Another call may have brought a roster since this one began.
        self.keys.take_spare(&self.members());
        self.keys.ring()
    }

    /// Asks before a write leaves, so that its writer is told no and not left in doubt.
    pub(super) async fn check_may_write(&self, librarian: &Peer, write: &AnyWrite) -> Result<(), Refusal> {
        let collection = write.collection();
        let is_known = self.keys.writable.lock().is_some_and(|(it, at)| it == collection && at.elapsed() < WATCH_PAUSE);
        if collection != CollectionId::EVERYBODY && (write.is_settled() || !is_known) {
            let reply = librarian.call_within(NODE_PATIENCE, MayWrite { collection, by: None }).await;
            reply.unwrap_or(Err(Refusal::Unreachable))?;
            *self.keys.writable.lock() = Some((collection, Instant::now()));
        }
        Ok(())
    }

    pub(crate) fn has_outdated_keys(&self) -> bool {
        self.keys.ring().edition() < self.members().roster.keys.edition
    }

    /// Asks a librarian if the roster has a later edition than our ring, and waits briefly for the reply.
    pub(crate) async fn keep_keys_current(&self) {
        let (members, keys) = (self.members(), &self.keys);
        let edition = members.roster.keys.edition;
        if keys.ring().edition() >= edition {
            return;
        }
        keys.take_spare(&members);
        let Asking { began, is_repeat, outcome, .. } = {
            let mut asking = keys.asking.lock();
            asking.take_if(|last| last.edition != edition);
            let is_in_need = !keys.has_everybodys(&members);
            let is_over = |last: &mut Asking| {
                last.began.elapsed() > NODE_PATIENCE || is_in_need && last.outcome.clone().now_or_never().is_some()
            };
            let is_repeat = asking.take_if(is_over).is_some();
            let begin = || {
                let began = Instant::now();
                let ask =
                    keys.clone().ask(members.clone(), self.options.home, began, self.network.stand_in().is_some());
                Asking { edition, began, is_repeat, outcome: self.rosters.detached(ask).shared() }
            };
            asking.get_or_insert_with(begin).clone()
        };
        // Reads go on while every librarian is down, so they wait only for the first try.
        let patience = if is_repeat && keys.has_everybodys(&members) { Duration::ZERO } else { LINK_PATIENCE };
        self.network.clock().within(patience.saturating_sub(began.elapsed()), outcome).await;
    }
}
