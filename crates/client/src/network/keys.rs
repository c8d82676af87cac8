//! How a device comes by its keyring: from its profile, from its store, from a spare in the roster, or from a librarian.
//!
//! Only the roster's edition decides when a librarian is asked, and that moves for everybody at once. A key that turns out
//! to be missing causes nothing, since asking for it would show what was read.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use lanternfold_net::gather::quorum::any_of;
use lanternfold_protocol::keyring::{CollectionId, Keyring};
use lanternfold_protocol::messages::{GetKeys, MayWrite};
use lanternfold_protocol::runtime::{Instant, sleep, sleep_until, timeout, timeout_at};
use lanternfold_protocol::timing::{LINK_PATIENCE, NODE_PATIENCE, POLL_PAUSE, RELAY_SILENCE, USUAL_CALL, WATCH_PAUSE};
use lanternfold_protocol::trust::SigningKey;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::warrant::AnyWrite;
use lanternfold_protocol::{Members, Peer, Refusal};
use parking_lot::Mutex;

use super::NetworkHalf;
use crate::Given;
use crate::state::State;

pub struct KeyHolder {
    ring: Mutex<Arc<Keyring>>,
    /// A page has none that it can read, so it stores no keys and takes no spare.
    owner: Mutex<Option<SigningKey>>,
    state: State,
    asking: Mutex<Option<Asking>>,
    /// The collection that a librarian last said we may write to, and when. The writes of an import share that.
    writable: Mutex<Option<(CollectionId, Instant)>>,
}

/// The last call to the librarians.
#[derive(Clone)]
struct Asking {
    edition: u64,
    began: Instant,
    is_repeat: bool,
    outcome: Shared<BoxFuture<'static, Result<(), Refusal>>>,
}

impl KeyHolder {
    pub fn new(given: &Given, state: State) -> Arc<Self> {
        let ring = Mutex::new(given.keys.clone().into());
        Arc::new(Self {
            ring,
            owner: given.secret_key.clone().into(),
            state,
            asking: Mutex::default(),
            writable: Mutex::default(),
        })
    }

    pub fn ring(&self) -> Arc<Keyring> {
        self.ring.lock().clone()
    }

    /// For a page, when somebody signs in or out.
    pub fn start_from(&self, ring: Keyring, owner: Option<SigningKey>) {
        (*self.ring.lock(), *self.owner.lock(), *self.asking.lock()) = (ring.into(), owner, None);
    }

    fn owner(&self) -> Option<SigningKey> {
        self.owner.lock().clone()
    }

    /// Takes up the stored ring, if that is newer.
    pub async fn resume(&self) {
        let Some(owner) = &self.owner() else { return };
        if let Some(stored) = self.state.keyring(owner).await.filter(|it| it.edition() > self.ring().edition()) {
            *self.ring.lock() = stored.into();
        }
    }

    /// Whether it can open all that is everybody's.
    fn has_everybodys(&self, members: &Members) -> bool {
        let ring = self.ring();
        ring.holds(CollectionId::EVERYBODY) && ring.generation() >= members.roster.keys.generation()
    }

    fn take_spare(&self, members: &Members) {
        let owner = self.owner().filter(|_| !self.has_everybodys(members));
        if let Some(ring) = owner.and_then(|owner| members.roster.keys.with_spare(&self.ring(), &owner)) {
            *self.ring.lock() = ring.into();
        }
    }

    async fn ask(
        self: Arc<Self>,
        members: Arc<Members>,
        home: usize,
        began: Instant,
        is_forwarded: bool,
    ) -> Result<(), Refusal> {
        let (keys, revoked) = (&members.roster.keys, &members.roster.revoked);
        // The program that passes a page's calls on answers this one itself, with whatever keys it has.
        let nodes = if is_forwarded { &members.relays } else { &members.librarians };
        let mut librarians = Vec::from_iter(nodes.iter().filter(|it| !revoked.contains(&it.node.key)));
        let first = home % librarians.len().max(1);
        librarians.rotate_left(first);
        let ask = async |librarian: &Peer| {
            let padded = loop {
                match librarian.call(GetKeys { edition: keys.edition, by: None }).await {
                    // The tenant tells the librarians last.
                    Err(Refusal::Behind) => sleep(USUAL_CALL).await,
                    reply => break reply?,
                }
            };
            // Checking takes longer the more collections the ring has, and our next request would show that.
            let (checked_by, ring) =
                (Instant::now() + POLL_PAUSE, if is_forwarded { decode(&padded).ok() } else { keys.check(&padded) });
            sleep_until(checked_by).await;
            ring.map(Arc::new).ok_or(Refusal::Malformed)
        };
        let ring =
            timeout(NODE_PATIENCE, any_of(librarians, USUAL_CALL, ask)).await.map_err(|_| Refusal::TimedOut)??;
        if self.asking.lock().as_ref().is_some_and(|last| (last.edition, last.began) == (keys.edition, began)) {
            *self.ring.lock() = ring.clone();
            if let Some(owner) = &self.owner() {
                self.state.keep_keyring(&ring, owner).await;
            }
        }
        Ok(())
    }
}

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
            let reply = timeout(NODE_PATIENCE, librarian.call(MayWrite { collection, by: None })).await;
            reply.unwrap_or(Err(Refusal::Unreachable))?;
            *self.keys.writable.lock() = Some((collection, Instant::now()));
        }
        Ok(())
    }

    pub(super) fn has_outdated_keys(&self) -> bool {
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
        let patience = match keys.has_everybodys(&members) {
            true if is_repeat => Duration::ZERO,
            true => RELAY_SILENCE,
            false => LINK_PATIENCE,
        };
        _ = timeout_at(began + patience, outcome).await;
    }
}
