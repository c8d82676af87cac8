//! What one key may take from a node, over all of its connections. The `costs` module says what counts against it.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternfold_scheme::Scheme;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::trust::{PublicKey, Role};
use crate::{Allowance, Refusal, costs};

/// The most that one key may have set aside for calls. All people together may have twice that.
const LARGEST_ACCOUNT_MIB: usize = 2048;
/// What all callers together may have a node keep for them between calls: the prepared queries of 16,000 devices.
const ALL_KEPT_MIB: usize = 1024;
/// The writes that a librarian takes from one writer at a time. They are enough to keep the commits full.
pub const WRITES_UNDER_WAY: usize = 1024;
/// What a writer may have set aside at least: enough long documents to fill a row, and their texts.
pub const WRITERS_MIB: usize = 128;
/// Enough for one writer to upload faster than a librarian commits.
const COMPUTATIONS_AT_ONCE: usize = 4;
/// A library's only relay sends each server about 1,500 at 600 retrievals a second.
const NODE_MESSAGES_PER_SECOND: f64 = 5000.0;
/// A server that repairs its shard reads 120 MB a second, which is 5 MB from each of 24 peers.
const BYTES_PER_SECOND: f64 = 16e6;
/// Stands for no limit.
const PLENTY: f64 = 1e15;

/// One caller's share of a node. A service is told whose account a request is on, and never who holds it.
pub struct Account {
    id: AccountId,
    holder: Holder,
    common: Common,
    pub(crate) messages: Allowance,
    pub(crate) bytes: Allowance,
    pub(crate) retrievals: Allowance,
    connections: Arc<Semaphore>,
    call_kibibytes: Arc<Semaphore>,
    kept_kibibytes: Arc<Semaphore>,
    writes: Arc<Semaphore>,
    computations: Arc<Semaphore>,
}

/// Tells one node's accounts apart. A caller has the same one for as long as the node holds anything of theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountId(pub u64);

/// Part of an account's memory or places, which is set aside until this is dropped.
pub struct Reservation {
    _own: OwnedSemaphorePermit,
    _common: Option<OwnedSemaphorePermit>,
    account: Arc<Account>,
}

/// All that an account's limits follow from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Holder {
    Person {
        retrievals_per_second: u32,
        role: Role,
    },
    Server,
    Relay,
    /// A librarian, or the node itself.
    Trusted,
}

/// A node's accounts. Only keys that the tenant has vouched for get one, and it lasts only while it is in use.
#[derive(Default)]
pub(crate) struct Accounts {
    /// A person whose rate the tenant changes gets a new one.
    open: BTreeMap<(PublicKey, Holder), Arc<Account>>,
    last_id: u64,
    /// How many were left when the idle ones were last closed.
    in_use: usize,
    common: Common,
}

/// The memory that a node's accounts draw on together.
#[derive(Clone)]
struct Common {
    people_kibibytes: Arc<Semaphore>,
    kept_kibibytes: Arc<Semaphore>,
}

impl Account {
    fn new(id: AccountId, holder: Holder, common: Common) -> Arc<Self> {
        let rate = if let Holder::Person { retrievals_per_second: rate, .. } = holder { rate as usize } else { 0 };
        let (connections, call_mebibytes) = match holder {
            Holder::Person { role, .. } => {
                let least = if role == Role::Writer { WRITERS_MIB } else { 0 };
                (rate.saturating_mul(4).clamp(32, 1 << 16), Self::mebibytes_at(rate).max(least))
            }
            // Some servers may be hostile, and an honest one asks its peers for little at a time.
            Holder::Server => (64, 64),
            Holder::Relay | Holder::Trusted => (256, LARGEST_ACCOUNT_MIB),
        };
        let (messages, bytes) = match holder {
            // Twice as many messages as the cheapest requests that the rate allows, so that a person is told of the rate.
            Holder::Person { .. } => (200.0 * rate.max(5) as f64, BYTES_PER_SECOND * rate.max(10) as f64 / 10.0),
            Holder::Server | Holder::Relay => (NODE_MESSAGES_PER_SECOND, BYTES_PER_SECOND),
            Holder::Trusted => (PLENTY, PLENTY),
        };
        Arc::new(Self {
            id,
            holder,
            common,
            messages: Allowance::new(messages),
            bytes: Allowance::new(bytes),
            retrievals: Allowance::new(if holder.is_person() { rate as f64 } else { PLENTY }),
            connections: semaphore(connections),
            call_kibibytes: semaphore(call_mebibytes * 1024),
            kept_kibibytes: semaphore(rate.saturating_mul(128).clamp(1024, ALL_KEPT_MIB * 1024 / 2)),
            writes: semaphore(WRITES_UNDER_WAY),
            computations: semaphore(COMPUTATIONS_AT_ONCE),
        })
    }

    /// What a node sets aside, at most, for the calls of a person with this rate.
    pub fn mebibytes_at(retrievals_per_second: usize) -> usize {
        retrievals_per_second.clamp(32, LARGEST_ACCOUNT_MIB)
    }

    /// For what a node asks of itself.
    pub fn own() -> Arc<Self> {
        Self::new(AccountId::default(), Holder::Trusted, Common::default())
    }

    /// What to file this caller's things under.
    pub fn id(&self) -> AccountId {
        self.id
    }

    /// Whether it is a person's, or a relay's, which asks on people's behalf.
    pub fn is_for_people(&self) -> bool {
        self.holder.is_person() || self.holder == Holder::Relay
    }

    /// Whether it is a librarian's or an admin's, who save what they can after a loss.
    pub fn may_recover(&self) -> bool {
        matches!(self.holder, Holder::Trusted | Holder::Person { role: Role::Admin, .. })
    }

    /// For a person, the rate that the tenant allows them. It is the measure of their share of anything else.
    pub fn retrievals_per_second(&self) -> Option<u32> {
        if let Holder::Person { retrievals_per_second, .. } = self.holder { Some(retrievals_per_second) } else { None }
    }

    /// Sets memory aside for something that a service keeps for this caller after the call. Refuses with `Throttled`
    /// if the caller has its share already, and with `Busy` if the node has no more for anyone.
    pub fn keep(self: &Arc<Self>, bytes: usize) -> Result<Reservation, Refusal> {
        let own = take_memory(&self.kept_kibibytes, bytes).ok_or(Refusal::Throttled)?;
        let common = take_memory(&self.common.kept_kibibytes, bytes).ok_or(Refusal::Busy)?;
        Ok(self.reservation(own, Some(common)))
    }

    /// Charges for a call that the node makes for this caller. If that leaves a debt, their next requests are refused.
    pub fn charge_for_a_call(&self, scheme: &Scheme) {
        self.retrievals.adjust(costs::of_call_on_behalf(scheme));
    }

    /// One of this writer's places in a librarian's queue.
    pub fn take_write(self: &Arc<Self>) -> Result<Reservation, Refusal> {
        self.take_one(&self.writes)
    }

    /// As [`offload`](crate::offload), a few at a time for each account. Work that has begun cannot be stopped, so it
    /// keeps its turn even if this future is dropped.
    pub async fn offload<T: Send + 'static>(self: &Arc<Self>, work: impl FnOnce() -> T + Send + 'static) -> T {
        let turn = self.take_turn().await;
        crate::offload(move || {
            let _turn = turn;
            work()
        })
        .await
    }

    /// Waits until this account has only a few other computations under way.
    pub async fn take_turn(self: &Arc<Self>) -> Reservation {
        self.reservation(self.computations.clone().acquire_owned().await.expect("it is never closed"), None)
    }

    pub(crate) fn take_connection(self: &Arc<Self>) -> Result<Reservation, Refusal> {
        self.take_one(&self.connections)
    }

    /// Sets memory aside for a call, or for a part of one that has come ahead.
    pub fn reserve(self: &Arc<Self>, bytes: usize) -> Result<Reservation, Refusal> {
        let take = |from| take_memory(from, bytes).ok_or(Refusal::Busy);
        let own = take(&self.call_kibibytes)?;
        let common = self.holder.is_person().then(|| take(&self.common.people_kibibytes)).transpose()?;
        Ok(self.reservation(own, common))
    }

    /// As [`Self::reserve`], whatever other people have taken.
    pub(crate) fn reserve_apart(self: &Arc<Self>, bytes: usize) -> Result<Reservation, Refusal> {
        Ok(self.reservation(take_memory(&self.call_kibibytes, bytes).ok_or(Refusal::Busy)?, None))
    }

    fn take_one(self: &Arc<Self>, of: &Arc<Semaphore>) -> Result<Reservation, Refusal> {
        let permit = of.clone().try_acquire_owned().map_err(|_| Refusal::Throttled)?;
        Ok(self.reservation(permit, None))
    }

    fn reservation(self: &Arc<Self>, own: OwnedSemaphorePermit, common: Option<OwnedSemaphorePermit>) -> Reservation {
        Reservation { _own: own, _common: common, account: self.clone() }
    }

    /// Whether its holder would gain nothing by getting a new one.
    fn is_idle(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) == 1
            && [&self.messages, &self.bytes, &self.retrievals].iter().all(|each| each.is_full())
    }
}

impl Reservation {
    /// The account that it is on.
    pub fn account(&self) -> AccountId {
        self.account.id
    }
}

impl Holder {
    fn is_person(self) -> bool {
        matches!(self, Self::Person { .. })
    }
}

impl Accounts {
    /// This key's account, which is opened if there is none.
    pub fn of(&mut self, key: PublicKey, holder: Holder) -> Arc<Account> {
        if let Some(account) = self.open.get(&(key, holder)) {
            return account.clone();
        }
        // Each time that their number has doubled, so that it takes no timer and a constant time for each account.
        if self.open.len() >= 2 * self.in_use.max(64) {
            self.open.retain(|_, account| !account.is_idle());
            self.in_use = self.open.len();
        }
        self.last_id += 1;
        let account = Account::new(AccountId(self.last_id), holder, self.common.clone());
        self.open.insert((key, holder), account.clone());
        account
    }
}

impl Default for Common {
    fn default() -> Self {
        Self {
            people_kibibytes: semaphore(2 * LARGEST_ACCOUNT_MIB * 1024),
            kept_kibibytes: semaphore(ALL_KEPT_MIB * 1024),
        }
    }
}

fn semaphore(permits: usize) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(permits))
}

fn take_memory(kibibytes: &Arc<Semaphore>, bytes: usize) -> Option<OwnedSemaphorePermit> {
    kibibytes.clone().try_acquire_many_owned(bytes.div_ceil(1024).try_into().ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERSON: Holder = Holder::Person { role: Role::Reader, retrievals_per_second: 10 };

    fn key(number: u16) -> PublicKey {
        PublicKey(std::array::from_fn(|at| number.to_le_bytes()[at % 2]))
    }

    #[test]
    fn an_account_is_closed_once_it_holds_nothing_and_owes_nothing() {
        let mut accounts = Accounts::default();
        let kept = accounts.of(key(0), PERSON).keep(1).unwrap();
        let debtor = accounts.of(key(1), PERSON).id();
        accounts.of(key(1), PERSON).retrievals.adjust(1e6);
        (2..10_000).for_each(|number| _ = accounts.of(key(number), PERSON));

        assert!(accounts.open.len() <= 128);
        assert_eq!([0, 1].map(|number| accounts.of(key(number), PERSON).id()), [kept.account(), debtor]);
    }

    #[test]
    fn what_is_kept_between_calls_is_bounded_for_each_and_in_all_and_leaves_room_for_calls() {
        let (mut accounts, mut kept) = (Accounts::default(), Vec::new());
        let mut keep_all = |number| loop {
            match accounts.of(key(number), PERSON).keep(64 << 10) {
                Ok(reservation) => kept.push(reservation),
                Err(refusal) => return (refusal, kept.len()),
            }
        };
        assert_eq!(keep_all(0), (Refusal::Throttled, 20));
        assert_eq!(keep_all(1), (Refusal::Throttled, 40));
        let mut more = Vec::new();
        for number in 1000..3000 {
            more.extend(accounts.of(key(number), PERSON).keep(1 << 20));
        }
        assert_eq!(more.len(), ALL_KEPT_MIB - 3);
        assert!(accounts.of(key(0), PERSON).reserve(1 << 20).is_ok());
    }
}
