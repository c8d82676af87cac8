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
//!
//! The rule holds by structure. The `secret` half knows the name and has no I/O. The `network` half holds the
//! connections, and never sees a name, a slot or a decoded byte. `handover` is all that passes between them, and
//! `threads` keeps them off each other's threads and off the caller's. To follow a retrieval, read
//! [`Device::get_all_as`] and then `network/retrieval.rs`.

#![warn(missing_docs)]

mod admin;
mod bulk;
mod device;
mod error;
mod handover;
mod log;
mod network;
pub mod search;
mod secret;
// Public only so that the format of its log can be fuzzed.
#[doc(hidden)]
pub mod state;
mod text_index;
mod text_search;
mod threads;
mod writes;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

pub use device::Device;
pub use error::{Cause, Error};
pub use handover::{Class, Course};
use lanternfold_net::transport::Dialer;
pub use lanternfold_net::transport::Traffic;
pub use lanternfold_protocol::catalog::{
    BlockNumber, Catalog, Change, Date, Details, DetailsError, Entry, Fields, Generation, GenerationId, Heading,
    Limits, Listed, Listing, MAX_PARTS, Name, NameError, NameKey, Receipt, TextIndex,
};
use lanternfold_protocol::timing::READER_DEADLINE;
use lanternfold_protocol::trust::Role;
pub use lanternfold_protocol::trust::{Profile, ProfileError};
use lanternfold_protocol::{Members, Network};
use lanternfold_scheme::Scheme;
pub use log::{Log, Logged, Rewritten, Since, Undo};
pub use network::{LibraryStatus, NodeStatus};
pub use secret::{Blocks, Delivery, FixedDelay, Retrieved, Wanted};
pub use text_search::{About, TextDelivery};
pub use writes::EarlierDetails;

use crate::network::{NetworkHalf, NewestHead};
use crate::state::State;
use crate::threads::Threads;

/// How a [`Client`] works. The default suits one person, but keeps nothing on disk.
#[derive(Clone, Debug)]
pub struct Options {
    /// Where to keep the newest head, the catalog and the roster. Without it they last only as long as the client.
    pub state: Option<PathBuf>,
    /// Ask the servers themselves, even if the library has relays.
    pub direct: bool,
    /// From its first retrieval or refresh on, keep the catalog current, with two small calls a second to a relay. Retrievals
    /// then take one round trip. A program that makes one retrieval and ends has no use for it.
    pub follow: bool,
    /// While following, also leave a set of queries with that relay, so that a retrieval sends 4 KB and not 69.
    pub prepare: bool,
    /// Which relay and replica to try first. Random, so that readers spread over them.
    pub home: usize,
    /// When to refuse a retrieval, not counting the time that it spends downloading the catalog.
    pub deadline: Duration,
    /// How many threads carry messages, and how many others make queries. One of each is enough for a person.
    pub threads: usize,
    /// For load generators alone. A retrieval ends with a pause that hides its decoding, and that keeps a core busy.
    /// Sleeping through it takes as long and spares the core, but lets a peer time the decoding.
    pub sleep_through_pauses: bool,
}

impl Default for Options {
    fn default() -> Self {
        let (home, deadline) = (rand::random::<u16>().into(), READER_DEADLINE);
        Self {
            state: None,
            direct: false,
            follow: true,
            prepare: true,
            home,
            deadline,
            threads: 2,
            sleep_through_pauses: false,
        }
    }
}

/// A reader of one library. Clones share everything.
#[derive(Clone)]
pub struct Client {
    device: Device,
    role: Role,
    is_provisional: bool,
}

impl Client {
    /// Starts the client's threads, which end with its last clone. Sends nothing yet.
    pub fn open(profile: &Profile, options: Options) -> Result<Self, Error> {
        let dialer = Dialer::new(profile.secret_key.clone(), Some(profile.credential.clone()));
        let traffic = dialer.traffic();
        let (threads, network) = Threads::start(&options, dialer)
            .map_err(|error| Error::unavailable(format!("cannot start a thread: {error}")))?;
        Self::build(profile, options, threads, network, traffic)
    }

    /// For simulations alone: as [`Self::open`], over a network of the caller's and all on the caller's runtime. The
    /// halves then share threads, so a peer with a real clock could time the decoding.
    pub fn open_over(profile: &Profile, options: Options, network: Arc<dyn Network>) -> Result<Self, Error> {
        Self::build(profile, options, Threads::Simulated, network, Arc::default())
    }

    fn build(
        profile: &Profile,
        options: Options,
        threads: Threads,
        network: Arc<dyn Network>,
        traffic: Arc<Traffic>,
    ) -> Result<Self, Error> {
        let damaged = || Error::Input("the profile is damaged; ask the library's tenant for a new one".into());
        let role = profile.credential.open(&profile.library).map_err(|_| damaged())?.role;
        let state =
            options.state.as_deref().map(|folder| State::open(folder, &profile.library)).transpose()?.map(Arc::new);
        let follows = options.follow;
        let network = NetworkHalf::new(profile, options, state.clone(), network, traffic).map_err(|_| damaged())?;
        let network = Arc::new(network);
        let (newest, upkeep) = (NewestHead::new(state).into(), Arc::default());
        let client =
            Self { device: Device { network, threads: threads.into(), newest, upkeep }, role, is_provisional: false };
        if follows {
            client.follow();
        }
        Ok(client)
    }

    /// Does from now on what [`Options::follow`] would have. A direct reader has no relay to follow.
    pub fn follow(&self) {
        let Device { network, threads, upkeep, .. } = &self.device;
        if !network.options.direct {
            let network = network.clone();
            upkeep.get_or_init(|| threads.on_network(async move { network.keep_up().await }).until_dropped());
        }
    }

    /// See [`Device::get`].
    pub async fn get(&self, name: &Name) -> Result<Retrieved, Error> {
        self.device.get(name).await
    }

    /// See [`Device::get_all`].
    pub async fn get_all(&self, names: &[Name]) -> Vec<Result<Retrieved, Error>> {
        self.device.get_all(names).await
    }

    /// See [`Device::get_as`].
    pub async fn get_as(&self, name: &Name, class: Class) -> Result<Retrieved, Error> {
        self.device.get_as(name, class).await
    }

    /// See [`Device::get_all_as`].
    pub async fn get_all_as(&self, names: &[Name], class: Class) -> Vec<Result<Retrieved, Error>> {
        self.device.get_all_as(names, class).await
    }

    /// Prepares names for [`Self::fetch`]. Sends nothing.
    pub fn look_up(&self, names: &[Name], class: Class) -> Vec<Wanted> {
        names.iter().map(|name| Wanted::new(name, class)).collect()
    }

    /// All of [`Self::get`] that the network sees. It is for a program whose own work on the documents should not show
    /// either: that fetches them all, calls [`Self::disconnect`], and only then opens them.
    pub async fn fetch(&self, wanted: Wanted) -> Result<Delivery, Error> {
        self.device.fetch(wanted).await
    }

    /// Closes every connection, for all clones and for good. Blocks until they are closed.
    pub fn disconnect(&self) {
        self.device.threads.disconnect();
    }

    /// Brings the index, which is all that retrieving needs, up to the newest snapshot. Returns that one's number.
    pub async fn refresh(&self) -> Result<u64, Error> {
        self.device.refresh().await
    }

    /// The snapshot of the local index, once there is one.
    pub fn snapshot(&self) -> Option<u64> {
        self.device.network.index.id().map(|id| id.number)
    }

    /// Brings the [listing](Self::listing) up to the newest snapshot, and returns that one's number. Nothing else
    /// fetches it. Others see that this device lists or searches, so never make the call depend on what was read.
    pub async fn refresh_listing(&self) -> Result<u64, Error> {
        self.device.refresh_listing().await
    }

    /// Every document's name and details as of the last refresh, by any process that shares our state. Asking sends
    /// nothing, but the first call reads the device's copy. [`Listing::changes_since`] compares two.
    pub fn listing(&self) -> Option<Arc<Listing>> {
        self.device.network.listing().view()
    }

    /// Blobs done and blobs in all, while the whole index or listing is being downloaded.
    pub fn progress(&self) -> Option<(u64, u64)> {
        self.device.network.progress()
    }

    /// Merges the catalog's changes into it, if there are enough to slow the next start. Sends nothing.
    pub async fn tidy(&self) {
        _ = self.device.ask(|network| async move { network.tidy().await }).await;
    }

    /// Every node's state. A relay answers for them all, unless [`Options::direct`] is set or no relay will.
    pub async fn status(&self) -> Result<LibraryStatus, Error> {
        self.device.ask(|network| async move { network.status().await }).await?
    }

    /// Another reader with a pinned head of its own, kept in memory, that shares our catalog and connections.
    pub fn device(&self) -> Device {
        Device { newest: NewestHead::new(None).into(), ..self.device.clone() }
    }

    /// Whether the profile is a writer's.
    pub fn can_write(&self) -> bool {
        self.role == Role::Writer
    }

    /// The library's parameters.
    pub fn scheme(&self) -> Scheme {
        self.members().roster.scheme
    }

    /// The roster, and a link to each node.
    pub fn members(&self) -> Arc<Members> {
        self.device.network.members()
    }

    /// The bytes that this client has sent and received.
    pub fn traffic(&self) -> &Traffic {
        &self.device.network.traffic
    }
}
