//! Retrieve documents privately, and with a writer's profile put and delete them.
//!
//! ```no_run
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! use lanternfold_client::{Client, Name, Options, Profile};
//!
//! let client = Client::open(&Profile::load("reader.toml")?, Options::default())?;
//! let retrieved = client.get(&Name::new("Ashcroft-v-Iqbal.txt")?).await?;
//! println!("{:?} bytes at snapshot {}", retrieved.bytes.map(|bytes| bytes.len()), retrieved.snapshot);
//! # Ok(()) }
//! ```
//!
//! The rule for all of this crate: whatever leaves the machine (bytes, sizes, counts, order, timing) may depend on the
//! snapshot, on fresh randomness and on what the network did, and never on the name asked for or on how decoding went.

mod delivery;
mod device;
mod error;
mod mirror;
mod relays;
mod retrieval;
mod route;
pub mod state;
mod status;
mod writer;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

pub use delivery::Delivery;
pub use device::{Device, Retrieved, Wanted};
pub use error::{Cause, Error};
use futures::future::join_all;
pub use lanternfold_catalog::{Catalog, Entry, Name, NameError, NameKey, Receipt};
use lanternfold_gather::Standings;
use lanternfold_protocol::{Fleet, Membership, Network};
use lanternfold_scheme::Scheme;
use lanternfold_transport::Dialer;
pub use lanternfold_transport::Traffic;
use lanternfold_trust::Role;
pub use lanternfold_trust::{Profile, ProfileError};
pub use status::{LibraryStatus, NodeStatus};

use crate::mirror::Mirror;
use crate::relays::Relays;
use crate::state::State;

#[derive(Clone, Debug)]
pub struct Options {
    /// Where to keep the newest head, the catalog and the roster. Without it they last only as long as the client.
    pub state: Option<PathBuf>,
    /// Ask the servers themselves, even if the library has relays.
    pub direct: bool,
    /// Which relay and replica to try first. Random, so that readers spread over them.
    pub home: usize,
    /// When to refuse a retrieval, not counting the time that it spends downloading the catalog.
    pub deadline: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self { state: None, direct: false, home: rand::random::<u16>().into(), deadline: Duration::from_millis(4400) }
    }
}

/// A reader of one library. Clones share everything.
#[derive(Clone)]
pub struct Client {
    device: Device,
}

/// What the devices of one client have in common.
struct Shared {
    membership: Arc<Membership>,
    options: Options,
    role: Role,
    mirror: Mirror,
    traffic: Arc<Traffic>,
    /// Readers hold it while queries of theirs are still out.
    unsettled: Arc<tokio::sync::RwLock<()>>,
    standings: Standings,
    relays: Relays,
    /// Servers that claim a newer roster are asked for it in turn, so that a liar among them is not always the one.
    informant: AtomicUsize,
    /// The librarian to try first.
    librarian: AtomicUsize,
    /// A snapshot that a librarian told us of, and when.
    write_base: parking_lot::Mutex<Option<(u64, tokio::time::Instant)>>,
}

impl Client {
    /// Sends nothing yet: a connection that opened now would show how long looking up the name takes.
    pub fn open(profile: &Profile, options: Options) -> Result<Self, Error> {
        let dialer = Dialer::new(profile.secret_key.clone(), Some(profile.credential.clone()));
        Self::build(profile, options, dialer.traffic(), Arc::new(dialer))
    }

    /// As [`Self::open`], over a network of the caller's.
    pub fn open_over(profile: &Profile, options: Options, network: Arc<dyn Network>) -> Result<Self, Error> {
        Self::build(profile, options, Arc::default(), network)
    }

    fn build(
        profile: &Profile,
        options: Options,
        traffic: Arc<Traffic>,
        network: Arc<dyn Network>,
    ) -> Result<Self, Error> {
        let damaged = || Error::Input("the profile is damaged; ask the library's tenant for a new one".into());
        let state =
            options.state.as_deref().map(|folder| State::open(folder, &profile.library)).transpose()?.map(Arc::new);
        let keeper = state.clone();
        let keep = move |roster: &_| keeper.as_ref().map_or(Ok(()), |state| state.keep_roster(roster));
        let version = |roster: &lanternfold_trust::Signed<lanternfold_trust::Roster>| {
            roster.open(&profile.library).ok().map(|roster| roster.version)
        };
        let stored =
            state.as_ref().and_then(|state| state.roster()).filter(|stored| version(stored) > version(&profile.roster));
        let membership =
            Membership::new(profile.library, stored.unwrap_or_else(|| profile.roster.clone()), network, keep)
                .map_err(|_| damaged())?;
        let shared = Shared {
            role: profile.credential.open(&profile.library).map_err(|_| damaged())?.role,
            mirror: Mirror::new(state.clone()),
            standings: Standings::default(),
            relays: Relays::new(options.home),
            informant: AtomicUsize::new(options.home),
            membership,
            options,
            traffic,
            unsettled: Arc::default(),
            librarian: AtomicUsize::new(0),
            write_base: parking_lot::Mutex::default(),
        };
        Ok(Self { device: Device::new(Arc::new(shared), state) })
    }

    /// See [`Device::get`].
    pub async fn get(&self, name: &Name) -> Result<Retrieved, Error> {
        self.device.get(name).await
    }

    /// Several at once. All are looked up before the first message, and none is opened before the last.
    pub async fn get_all(&self, names: &[Name]) -> Vec<Result<Retrieved, Error>> {
        let fetch = async |wanted| Ok::<_, Error>(self.fetch(wanted).await?.settled().await);
        let deliveries = join_all(self.look_up(names).into_iter().map(fetch)).await;
        join_all(deliveries.into_iter().map(async |delivery| delivery?.open().await)).await
    }

    /// Sends nothing. Give it every name before fetching any, or the gaps between retrievals would tell of them.
    pub fn look_up(&self, names: &[Name]) -> Vec<Wanted> {
        names.iter().map(|name| self.device.look_up(name)).collect()
    }

    /// All of [`Self::get`] that the network sees. How long opening takes depends on the document and on what liars
    /// did to it, so a program that is about to fetch another or to disconnect does that first, and opens afterwards.
    pub async fn fetch(&self, wanted: Wanted) -> Result<Delivery, Error> {
        self.device.fetch(wanted).await
    }

    /// Brings the local catalog up to the newest snapshot, and returns that one's number.
    pub async fn refresh(&self) -> Result<u64, Error> {
        self.device.refresh().await
    }

    /// The local catalog, once there is one. Asking sends nothing.
    pub fn catalog(&self) -> Option<Catalog> {
        self.shared().mirror.catalog()
    }

    /// The local catalog's snapshot, which is cheaper to ask for than the catalog.
    pub fn snapshot(&self) -> Option<u64> {
        self.shared().mirror.id().map(|id| id.number)
    }

    /// Parts done and parts in all, while the whole catalog is being downloaded.
    pub fn progress(&self) -> Option<(u64, u64)> {
        self.shared().mirror.progress.get()
    }

    /// Waits for the spare answers of direct retrievals. Call it before exiting, whatever the outcome, so that the
    /// moment at which the connections close does not tell how decoding went.
    pub async fn settle(&self) {
        drop(self.shared().unsettled.write().await);
    }

    /// Merges the catalog's changes into it, if there are enough to slow the next start. Sends nothing.
    pub async fn tidy(&self) {
        self.shared().mirror.tidy().await;
    }

    /// Another reader with a pinned head of its own, kept in memory, that shares our catalog and connections.
    pub fn device(&self) -> Device {
        Device::new(self.device.shared.clone(), None)
    }

    pub fn can_write(&self) -> bool {
        self.shared().role == Role::Writer
    }

    pub fn scheme(&self) -> Scheme {
        self.fleet().roster.scheme
    }

    /// The roster, and a link to each node.
    pub fn fleet(&self) -> Arc<Fleet> {
        self.shared().membership.fleet()
    }

    pub fn traffic(&self) -> &Traffic {
        &self.shared().traffic
    }

    fn shared(&self) -> &Shared {
        &self.device.shared
    }
}
