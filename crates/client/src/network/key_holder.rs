//! A device's keyring, and each way in which a newer one can come. [`super::keys`] decides when.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures::future::{BoxFuture, Shared};
use lanternfold_net::gather::quorum::any_of;
use lanternfold_protocol::keyring::{CollectionId, Keyring, NoKey};
use lanternfold_protocol::messages::GetKeys;
use lanternfold_protocol::runtime::{Instant, sleep, sleep_until};
use lanternfold_protocol::timing::{NODE_PATIENCE, POLL_PAUSE, USUAL_CALL};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Role, SigningKey};
use lanternfold_protocol::{Members, Network, Peer, Refusal};
use parking_lot::Mutex;

use crate::Given;
use crate::state::State;

pub struct KeyHolder {
    ring: Mutex<Arc<Keyring>>,
    /// A page has none that it can read, so it stores no keys and takes no spare.
    owner: Mutex<Option<SigningKey>>,
    pub(super) role: Role,
    state: State,
    pub(super) asking: Mutex<Option<Asking>>,
    /// The destinations that a librarian has said we may write to, and when it last did. The writes of an import share that.
    pub(super) writable: Mutex<BTreeMap<Option<CollectionId>, Instant>>,
    /// The version that a librarian last said it has. A later one than ours may have made the first collection.
    pub(super) librarians_roster: AtomicU64,
}

/// The last call to the librarians.
#[derive(Clone)]
pub(super) struct Asking {
    pub(super) edition: u64,
    pub(super) began: Instant,
    pub(super) is_repeat: bool,
    pub(super) outcome: Outcome,
    /// It ends when operations should no longer wait for that.
    pub(super) wait: Outcome,
}

pub(super) type Outcome = Shared<BoxFuture<'static, Result<(), Refusal>>>;

impl KeyHolder {
    pub fn new(given: &Given, state: State) -> Arc<Self> {
        let ring = Mutex::new(given.keys.clone().into());
        Arc::new(Self {
            ring,
            owner: given.secret_key.clone().into(),
            role: given.role,
            state,
            asking: Mutex::default(),
            writable: Mutex::default(),
            librarians_roster: AtomicU64::default(),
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

    /// Takes up the stored ring, if that is newer, and was not handed out for another role that this key had.
    pub async fn resume(&self, members: &Members) {
        let Some(owner) = &self.owner() else { return };
        let Some(stored) = self.state.keyring(owner).await else { return };
        let (given, keys) = (self.ring(), &members.roster.keys);
        let all = if stored.edition() == keys.edition { keys.collection_count() } else { given.collections().count() };
        let has_enough = !matches!(self.role, Role::Admin | Role::Indexer) || stored.collections().count() >= all;
        let is_for_the_role = has_enough && stored.holds(CollectionId::STAFF) == (self.role == Role::Admin);
        if is_for_the_role && stored.edition() > given.edition() {
            *self.ring.lock() = stored.into();
        }
    }

    /// Whether it can open all that is everybody's.
    pub(super) fn has_everybodys(&self, members: &Members) -> bool {
        let ring = self.ring();
        ring.holds(CollectionId::EVERYBODY) && ring.generation() >= members.roster.keys.generation()
    }

    pub(super) fn take_spare(&self, members: &Members) {
        let owner = self.owner().filter(|_| !self.has_everybodys(members));
        if let Some(ring) = owner.and_then(|owner| members.roster.keys.with_spare_of(&self.ring(), &owner, self.role)) {
            *self.ring.lock() = ring.into();
        }
    }

    /// Until its ring is of the roster's edition, a device cannot tell that a person is no member.
    pub(super) fn doubt_if_outdated(&self, members: &Members) {
        let mut ring = self.ring.lock();
        let is_outdated = ring.edition() < members.roster.keys.edition;
        if is_outdated && ring.lack() == NoKey::NotAMember && matches!(self.role, Role::Reader | Role::Writer) {
            *ring = ring.in_doubt().into();
        }
    }

    pub(super) async fn ask(
        self: Arc<Self>,
        members: Arc<Members>,
        home: usize,
        began: Instant,
        network: Arc<dyn Network>,
    ) -> Result<(), Refusal> {
        let (keys, revoked) = (&members.roster.keys, &members.roster.revoked);
        // The program that passes a page's calls on answers this one itself, with whatever keys it has.
        let is_forwarded = network.stand_in().is_some();
        let nodes = if is_forwarded { &members.relays } else { &members.librarians };
        let mut librarians = Vec::from_iter(nodes.iter().filter(|it| !revoked.contains(&it.node.key)));
        let first = home % librarians.len().max(1);
        librarians.rotate_left(first);
        let ask = async |librarian: &Peer| {
            let padded = fetch(librarian, keys.edition).await?;
            // Checking takes longer the more collections the ring has, and our next request would show that.
            let (checked_by, ring) =
                (Instant::now() + POLL_PAUSE, if is_forwarded { decode(&padded).ok() } else { keys.check(&padded) });
            sleep_until(checked_by).await;
            ring.map(Arc::new).ok_or(Refusal::Malformed)
        };
        let ring = network
            .clock()
            .within(NODE_PATIENCE, any_of(librarians, USUAL_CALL, ask))
            .await
            .ok_or(Refusal::TimedOut)??;
        if self.asking.lock().as_ref().is_some_and(|last| (last.edition, last.began) == (keys.edition, began)) {
            *self.ring.lock() = ring.clone();
            if let Some(owner) = &self.owner() {
                self.state.keep_keyring(&ring, owner).await;
            }
        }
        Ok(())
    }
}

async fn fetch(librarian: &Peer, edition: u64) -> Result<Vec<u8>, Refusal> {
    let mut keys = Vec::new();
    for part in 0..GetKeys::MOST_PARTS {
        let more = loop {
            match librarian.call(GetKeys { edition, part, by: None }).await {
                // The tenant tells the librarians last.
                Err(Refusal::Behind) => sleep(USUAL_CALL).await,
                reply => break reply?,
            }
        };
        keys.extend_from_slice(&more);
        if more.len() < GetKeys::PART_BYTES {
            return Ok(keys);
        }
    }
    Err(Refusal::Malformed)
}
