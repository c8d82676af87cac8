//! The course of a retrieval: look up, pin, catch up, query. Decoding comes after, and apart.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_catalog::{Fork, Head, Name, NameKey};
use lanternfold_gather::quorum::any_of;
use lanternfold_protocol::{Health, Refusal, offload};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::retrieval::Target;
use crate::route::Route;
use crate::state::State;
use crate::{Delivery, Error, Shared};

/// After catching up for longer than this, the pin is old enough to be worth making again.
const LONG_CATCH_UP: Duration = Duration::from_secs(2);
/// Fetching up to this many commits is part of any retrieval. More is a download, which the deadline waits for.
const SHORT_CATCH_UP: u64 = 32;
const LONGEST_CATCH_UP: Duration = Duration::from_secs(600);

/// One reader: it never accepts an older snapshot than one it has seen.
#[derive(Clone)]
pub struct Device {
    pub(crate) shared: Arc<Shared>,
    newest: Arc<Mutex<Option<Head>>>,
    state: Option<Arc<State>>,
}

/// A name that has been hashed, in a time that depends on its length. Fetching it takes none that depends on it.
#[derive(Clone, Copy)]
pub struct Wanted(NameKey);

/// The verified outcome of a retrieval.
pub struct Retrieved {
    pub snapshot: u64,
    /// `None` if the snapshot has no such document.
    pub bytes: Option<Vec<u8>>,
    /// The addresses of servers whose wrong answers were corrected.
    pub liars: Vec<String>,
}

/// Why an attempt ended without an outcome. All are known before any answer is decoded.
pub(crate) enum Setback {
    /// Start again, with a new pin and new randomness.
    Afresh,
    Refused(Refusal),
    /// Nothing more may be sent.
    Final(Error),
}

impl Device {
    pub(crate) fn new(shared: Arc<Shared>, state: Option<Arc<State>>) -> Self {
        Self { shared, newest: Arc::default(), state }
    }

    /// Retrieves a document so that no coalition of servers within the library's limit learns which.
    /// A name that does not exist costs a retrieval like any other, and nothing is ever answered from a cache.
    pub async fn get(&self, name: &Name) -> Result<Retrieved, Error> {
        self.fetch(self.look_up(name)).await?.open().await
    }

    pub(crate) fn look_up(&self, name: &Name) -> Wanted {
        Wanted(name.key())
    }

    pub(crate) async fn fetch(&self, wanted: Wanted) -> Result<Delivery, Error> {
        self.persist(Some(wanted)).await?.1.ok_or_else(|| Error::Input("no query was sent".into()))
    }

    pub(crate) async fn refresh(&self) -> Result<u64, Error> {
        Ok(self.persist(None).await?.0)
    }

    async fn persist(&self, wanted: Option<Wanted>) -> Result<(u64, Option<Delivery>), Error> {
        let deadline = Deadline::after(self.shared.options.deadline);
        let mut route = Route::first(&self.shared);
        for tries in 0u32.. {
            let outcome = match route.pin(deadline.at()).await {
                Ok(pinned) => route.while_heard(self.attempt(&route, pinned, wanted, &deadline)).await,
                Err(setback) => Err(setback),
            };
            let pause = match outcome {
                Ok(outcome) => return Ok(outcome),
                Err(Setback::Final(error)) => return Err(error),
                Err(Setback::Afresh | Setback::Refused(Refusal::Expired(_))) => Duration::from_millis(10) * tries,
                Err(Setback::Refused(Refusal::Throttled)) if tries < 4 => Duration::from_millis(150),
                Err(Setback::Refused(Refusal::Retired)) if self.learn_successors().await => Duration::ZERO,
                Err(Setback::Refused(refusal)) => {
                    route = route.next_after(refusal)?;
                    Duration::ZERO
                }
            };
            sleep(pause.max(Duration::from_millis(2))).await;
            if Instant::now() >= deadline.at() {
                break;
            }
        }
        Err(Refusal::Behind.into())
    }

    async fn attempt(
        &self,
        route: &Route<'_>,
        pinned: Head,
        wanted: Option<Wanted>,
        deadline: &Deadline,
    ) -> Result<(u64, Option<Delivery>), Setback> {
        let mirror = &self.shared.mirror;
        let head = self.raise(pinned).await.map_err(Setback::Final)?;

        let started = Instant::now();
        let is_near = mirror.id().is_some_and(|have| head.number() <= have.number + SHORT_CATCH_UP);
        let patience = if is_near { self.shared.relays.patience() } else { LONGEST_CATCH_UP };
        deadline.allow(is_near, mirror.advance(&route.history(), head.id, patience)).await?;
        let Some(Wanted(name)) = wanted else { return Ok((head.number(), None)) };
        let scheme = self.shared.membership.fleet().roster.scheme;
        let found = mirror.find(&scheme, &name, head.id).map_err(Refusal::from)?;
        let found = found.filter(|_| started.elapsed() < LONG_CATCH_UP).ok_or(Setback::Afresh)?;
        let delivery = route.retrieve(Target::new(head, found), deadline.at()).await?;
        Ok((head.number(), Some(delivery)))
    }

    /// Asks servers that have retired for the roster that replaced them. Returns whether one came.
    async fn learn_successors(&self) -> bool {
        let (membership, old) = (&self.shared.membership, self.shared.membership.fleet());
        let learn = async |peer| {
            membership.learn_from(peer).await?;
            if membership.fleet().roster.version > old.roster.version { Ok(()) } else { Err(Refusal::Missing) }
        };
        let learning = any_of(old.servers(), Health::BEAT, learn);
        tokio::time::timeout(Duration::from_millis(500), learning).await.is_ok_and(|learned| learned.is_ok())
    }

    /// The later of `pinned` and the newest head seen before, which it stores before anything is done with it.
    async fn raise(&self, pinned: Head) -> Result<Head, Error> {
        let stored = match self.state.clone() {
            Some(state) => offload(move || state.raise_head(pinned)).await?,
            None => pinned,
        };
        let mut newest = self.newest.lock();
        let head = newest.filter(|newest| newest.number() >= stored.number()).unwrap_or(stored);
        if head.number() == pinned.number() && head.id != pinned.id {
            return Err(Error::Verification(Fork(head.number()).to_string()));
        }
        Ok(*newest.insert(head))
    }
}

/// When to refuse. Downloading the catalog takes as long as the link makes it, so that has a limit of its own.
struct Deadline {
    at: Mutex<Instant>,
    at_the_latest: Instant,
}

impl Deadline {
    fn after(limit: Duration) -> Self {
        Self { at: Mutex::new(Instant::now() + limit), at_the_latest: Instant::now() + limit + LONGEST_CATCH_UP }
    }

    fn at(&self) -> Instant {
        self.at_the_latest.min(*self.at.lock())
    }

    async fn allow(&self, counts: bool, work: impl Future<Output = Result<(), Refusal>>) -> Result<(), Refusal> {
        if counts {
            return timeout_at(self.at(), work).await.unwrap_or(Err(Refusal::Behind));
        }
        let started = Instant::now();
        timeout_at(self.at_the_latest, work).await.unwrap_or(Err(Refusal::Behind))?;
        *self.at.lock() += started.elapsed();
        Ok(())
    }
}

impl From<Refusal> for Setback {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

/// Even a length would tell the document.
impl fmt::Debug for Retrieved {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Retrieved").field("snapshot", &self.snapshot).finish_non_exhaustive()
    }
}
