use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use lanternfold_protocol::catalog::{BlockNumber, Head, Listing, Tally, TextIndex};
use lanternfold_protocol::trust::{Roster, Signed};

use crate::search::{Round, SearchRequest, is_dealt};
use crate::{About, Blocks, Client, Delivery, Error, TextDelivery, Traffic, Wanted};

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
    /// Where the index [is dealt](is_dealt), so does one whose two hands are needed for blocks before it.
    ///
    /// After [`Error::Superseded`], which depends on no block, get the [new index](Self::text_index) and ask again.
    pub async fn get_blocks(self, index: &TextIndex, numbers: &[BlockNumber]) -> Result<Blocks, Error> {
        if numbers.len() > TextIndex::BLOCKS_IN_A_SEARCH {
            return Err(crate::Mistake::TooManyBlocks.into());
        }
        self.get_round(index, Round::usual(index.switched, is_dealt(index, &self.0.keyring())), numbers).await
    }

    /// The same for any round.
    pub async fn get_round(self, index: &TextIndex, round: Round, numbers: &[BlockNumber]) -> Result<Blocks, Error> {
        let wanted = Wanted::round(index, round, numbers)?;
        let mut blocks = self.0.fetch_and_open(vec![wanted], Delivery::open_blocks).await.remove(0)?;
        blocks.truncate(numbers.len());
        Ok(blocks)
    }

    /// Merges the catalog's changes into it, if there are enough to slow the next start. Sends nothing.
    pub async fn tidy(self) {
        _ = self.0.ask(|network| async move { network.tidy().await }).await;
    }

    /// The newest snapshot that this device has heard to be a purge, or that may have been one, or else 0. What a program has
    /// derived from an earlier one should go. Sends nothing.
    pub async fn last_purge(self) -> u64 {
        self.0.ask(|network| async move { network.state.last_purge().await }).await.unwrap_or(0)
    }

    /// The highest number that this device has seen in a history whose loss it has accepted, or else 0. A number up to that which
    /// a program has noted may stand for a lost snapshot. Sends nothing.
    pub async fn last_lost(self) -> Result<u64, Error> {
        self.0.ask(|network| async move { network.state.last_lost().await }).await?
    }

    /// Brings the [listing](Client::listing) up to [`Self::seen_snapshot`] by the commits that the index has taken in since
    /// the first call. Sends nothing, so the listing stays behind if the index was downloaded anew.
    pub async fn level_listing(self) {
        let mark = self.0.marks.last().map(|mark| mark.id).unwrap_or_default();
        _ = self.0.ask(|network| async move { network.level_listing(mark).await }).await;
    }

    /// Closes every connection, for all clones and for good. Blocks until they are closed.
    pub fn disconnect(self) {
        self.0.threads.disconnect();
    }

    /// The snapshot of the local index, once there is one.
    pub fn snapshot(self) -> Option<u64> {
        self.0.network.index.id().map(|id| id.number)
    }

    /// A large library's at that snapshot.
    pub fn tally(self) -> Option<Tally> {
        self.0.network.index.view()?.tally()
    }

    /// The newest snapshot of the index that no later retrieval goes back behind. The index may be further by a relay's
    /// news, and so must not be shown.
    pub fn seen_snapshot(self) -> Option<u64> {
        Some(self.snapshot()?.min(self.0.marks.last()?.number()))
    }

    /// The newest head that any process on the device has seen. It reads the state folder.
    pub fn newest_head(self) -> Option<Head> {
        self.0.marks.newest(&self.0.members().roster).now_or_never()?.ok()?
    }

    /// Whether the device has gone back behind this listing, as when a loss is accepted. Its number then proves nothing.
    pub fn has_given_up(self, listing: &Listing) -> bool {
        self.newest_head().is_some_and(|mark| mark.number() <= listing.snapshot() && mark.id != listing.id())
    }

    /// Carries out a request of a page that [shares](crate::store::Shared) this client's store. Sends nothing.
    pub async fn share_store(self, request: Bytes) -> Bytes {
        crate::store::serve(self.0.network.state.store(), &request).await
    }

    /// Adopts a roster that another reader on this device was given, if the tenant published it and it is newer. Sends nothing.
    pub async fn note_roster(self, roster: Signed<Roster>) {
        _ = self.0.ask(|network| async move { network.note_roster(roster).await }).await;
    }

    /// The client's keys, once it has asked a librarian if its roster has later ones.
    pub async fn current_keys(self) -> std::sync::Arc<lanternfold_protocol::keyring::Keyring> {
        _ = self.0.ask(|network| async move { network.keep_keys_current().await }).await;
        self.0.keyring()
    }

    /// The bytes that the client has sent and received.
    pub fn traffic(self) -> &'a Traffic {
        &self.0.network.traffic
    }
}
