//! The half of a reader that holds the connections. It never sees a name that is read, a slot or a decoded byte, and
//! never learns whether a retrieval verified. So whatever it does follows from timeouts and refusals alone.
//!
//! [`retrieval`] has the steps of the protocol. A [`route`] is the way that they take, through a relay or straight to
//! the servers. A [`failover`] tries them by one route after another as its [`plan`] says, and [`relays`] remembers how
//! each relay did. Between retrievals, [`upkeep`] keeps the reader ready for the next.

mod endorsement;
mod failover;
mod first_catch_up;
mod following;
#[cfg(test)]
mod fork_cases;
mod given_roster;
mod history;
mod long;
mod mirror;
mod newest;
mod pin;
mod plan;
mod relays;
mod retrieval;
mod route;
mod second_opinion;
mod status;
mod upkeep;
mod writer;

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};

use lanternfold_net::gather::ServerRecords;
use lanternfold_net::transport::Traffic;
use lanternfold_protocol::catalog::{Index, Listing};
use lanternfold_protocol::trust::Profile;
use lanternfold_protocol::{Members, Membership, Network, Refusal};
pub use newest::NewestHead;
use parking_lot::Mutex;
pub use status::{LibraryStatus, NodeStatus};
use tokio::time::Instant;

use self::following::Following;
use self::mirror::Mirror;
use self::relays::Relays;
use crate::Options;
use crate::state::State;

/// What the devices of one client have in common.
pub struct NetworkHalf {
    pub traffic: Arc<Traffic>,
    pub index: Mirror<Index>,
    /// Read from the device at first use, which a retrieval never makes.
    listing: OnceLock<Mirror<Listing>>,
    /// The version of the roster whose endorsement those two are later than, or 0.
    catalog_since: tokio::sync::Mutex<u64>,
    pub(crate) state: Option<Arc<State>>,
    membership: Arc<Membership>,
    network: Arc<dyn Network>,
    pub options: Options,
    /// The credential's, in retrievals a second.
    rate: u32,
    records: ServerRecords,
    relays: Relays,
    following: Following,
    /// Held by the retrieval that makes the [first catch-up](first_catch_up), so that others do not download it too.
    first_catch_up: tokio::sync::Mutex<()>,
    /// Servers that claim a newer roster are asked for it in turn, so that a liar among them is not always the one.
    informant: AtomicUsize,
    /// When the servers were last asked for the roster because no relay would pin.
    roster_checked: Mutex<Option<Instant>>,
    /// When the servers of the profile's roster were last asked for a newer one. Held while they are.
    given_servers_asked: tokio::sync::Mutex<Option<Instant>>,
    /// The librarian to try first.
    librarian: AtomicUsize,
    /// When a writer last asked for the roster. Held while it asks.
    librarians_checked: tokio::sync::Mutex<Option<Instant>>,
    /// A snapshot that a librarian told us of, and when.
    write_base: Mutex<Option<(u64, Instant)>>,
}

impl NetworkHalf {
    /// Fails if the profile's roster is not sound.
    pub fn new(
        profile: &Profile,
        options: Options,
        state: Option<Arc<State>>,
        network: Arc<dyn Network>,
        traffic: Arc<Traffic>,
    ) -> Result<Self, Refusal> {
        let keeper = state.clone();
        let keep = move |roster: &_| keeper.as_ref().map_or(Ok(()), |state| state.keep_roster(roster));
        let membership = Membership::new(profile.library, profile.roster.clone(), network.clone(), keep)?;
        // One that is damaged is fetched again.
        _ = state.as_ref().and_then(|state| state.roster()).map(|stored| membership.resume(stored));
        Ok(Self {
            index: Mirror::new(state.clone()),
            listing: OnceLock::new(),
            catalog_since: state.as_ref().map_or(0, |state| state.catalog_since()).into(),
            state,
            records: ServerRecords::default(),
            relays: Relays::new(options.home),
            following: Following::default(),
            first_catch_up: Default::default(),
            informant: AtomicUsize::new(options.home),
            roster_checked: Mutex::default(),
            given_servers_asked: Default::default(),
            librarian: AtomicUsize::new(0),
            librarians_checked: Default::default(),
            write_base: Mutex::default(),
            membership,
            network,
            options,
            rate: profile.credential.open(&profile.library)?.retrievals_per_second,
            traffic,
        })
    }

    pub fn members(&self) -> Arc<Members> {
        self.membership.members()
    }

    /// The first call blocks while it reads the stored listing.
    pub fn listing(&self) -> &Mirror<Listing> {
        self.listing.get_or_init(|| Mirror::new(self.state.clone()))
    }

    /// Of whichever part is being downloaded.
    pub fn progress(&self) -> Option<(u64, u64)> {
        self.index.progress.get().or_else(|| self.listing.get()?.progress.get())
    }

    pub async fn tidy(&self) {
        self.index.tidy().await;
        if let Some(listing) = self.listing.get() {
            listing.tidy().await;
        }
    }

    fn home_first(&self, mut cells: Vec<usize>) -> Vec<usize> {
        let first = self.options.home % cells.len();
        cells.rotate_left(first);
        cells
    }
}
