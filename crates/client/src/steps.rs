use std::sync::Arc;

use lanternfold_protocol::catalog::{BlockNumber, Head, TextIndex};
use lanternfold_protocol::trust::{Roster, Signed};

use crate::search::SearchRequest;
use crate::{About, Blocks, Client, Delivery, Error, Seen, TextDelivery, Traffic, Wanted};

/// For a program that takes the client's steps itself. The command does, so that its own work on documents does not show
/// either: it [fetches](Self::fetch) them all, [disconnects](Self::disconnect), and only then [opens](Delivery::open) them.
#[derive(Clone, Copy)]
pub struct Steps<'a>(&'a Client);

impl Client {
    /// The steps of the other calls, one at a time.
    pub fn steps(&self) -> Steps<'_> {
        Steps(self)
    }
}

impl<'a> Steps<'a> {
    /// Does from now on what [`Options::follow`](crate::Options::follow) would have.
    pub fn follow(self) {
        self.0.follow();
    }

    /// All of [`Client::get`] that the network sees.
    pub async fn fetch(self, wanted: Wanted) -> Result<Delivery, Error> {
        self.0.fetch(wanted).await
    }

    /// All of [`Client::search_text`] that the network sees.
    pub async fn fetch_text(self, about: About, query: SearchRequest) -> Result<TextDelivery, Error> {
        self.0.fetch_text(about, query).await
    }

    /// The index of the text that readers now search. It is public.
    pub async fn text_index(self) -> Result<Arc<TextIndex>, Error> {
        self.0.text_index().await
    }

    /// Fetches up to [`TextIndex::BLOCKS_IN_A_SEARCH`] blocks. Peers see that a search was made, and neither which
    /// blocks nor how many. A number that is out of range gives an empty block. It returns as [`Client::get`] does.
    ///
    /// After [`Error::Superseded`], which depends on no block, get the [new index](Self::text_index) and ask again.
    pub async fn get_blocks(self, index: &TextIndex, numbers: &[BlockNumber]) -> Result<Blocks, Error> {
        let wanted = Wanted::blocks(index, numbers)?;
        let mut blocks = self.0.fetch_and_open(vec![wanted], Delivery::open_blocks).await.remove(0)?;
        blocks.truncate(numbers.len());
        Ok(blocks)
    }

    /// Whether [`Client::put`] would take a document of this length.
    pub async fn admit(self, bytes: u64) -> Result<(), Error> {
        self.0.admit(bytes).await
    }

    /// Merges the catalog's changes into it, if there are enough to slow the next start. Sends nothing.
    pub async fn tidy(self) {
        _ = self.0.ask(|network| async move { network.tidy().await }).await;
    }

    /// Brings the [listing](Client::listing) up to [`Self::seen_snapshot`] by the commits that the index has taken in since
    /// the first call. Sends nothing, so the listing stays behind if the index was downloaded anew.
    pub async fn level_listing(self) {
        let limit = self.seen_snapshot().unwrap_or(0);
        _ = self.0.ask(|network| async move { network.level_listing(limit).await }).await;
    }

    /// Closes every connection, for all clones and for good. Blocks until they are closed.
    pub fn disconnect(self) {
        self.0.threads.disconnect();
    }

    /// The snapshot of the local index, once there is one.
    pub fn snapshot(self) -> Option<u64> {
        self.0.network.index.id().map(|id| id.number)
    }

    /// The newest snapshot of the index that no later retrieval goes back behind. The index may be further by a relay's
    /// news, and so must not be shown.
    pub fn seen_snapshot(self) -> Option<u64> {
        Some(self.snapshot()?.min(self.0.newest.seen()?.number()))
    }

    /// The newest head that the device has seen, for another reader on it to start from. It reads the state folder.
    pub fn newest_head(self) -> Option<Head> {
        let roster = &self.0.members().roster;
        let stored = self.0.network.state.iter().flat_map(|state| {
            [state.shown(), state.head()].into_iter().flatten().filter(|head| !state.is_void(head, roster))
        });
        stored.chain(self.0.newest.seen().filter(|head| !head.is_void(roster))).max_by_key(Head::number)
    }

    /// That head, and what else the state folder knows that every later history must include.
    pub fn seen(self) -> Option<Seen> {
        Some(self.0.network.state.as_ref()?.seen_with(self.newest_head()?))
    }

    /// Holds the device to a head that another reader on it is about to see, if it is valid and the newest. It waits for
    /// nobody, and only [`Self::note_head`] makes it outlast a power cut. Sends nothing.
    pub fn note_shown(self, head: Head) {
        let members = self.0.members();
        if let Some(state) = &self.0.network.state
            && self.newest_head().is_none_or(|newest| newest.number() < head.number())
            && head.verify(&members.library, &members.roster).is_ok()
        {
            state.note_shown(head, &members.roster);
        }
    }

    /// Stores a head that another reader on this device has seen, if it is valid and the newest. Sends nothing.
    pub async fn note_head(self, head: Head) {
        let (members, newest) = (self.0.members(), self.0.newest.clone());
        let is_known =
            newest.seen().is_some_and(|seen| seen.number() >= head.number() && !seen.is_void(&members.roster));
        if !is_known && head.verify(&members.library, &members.roster).is_ok() {
            _ = self.0.ask(|network| async move { network.note_acknowledged(&newest, head).await }).await;
        }
    }

    /// Adopts a roster that another reader on this device was given, if the tenant published it and it is newer. Sends nothing.
    pub async fn note_roster(self, roster: Signed<Roster>) {
        _ = self.0.ask(|network| async move { network.note_roster(roster).await }).await;
    }

    /// The bytes that the client has sent and received.
    pub fn traffic(self) -> &'a Traffic {
        &self.0.network.traffic
    }
}
