//! All that the reading room asks of a library: a [`Client`], or in tests something that records each call.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use lanternfold_client::search::{SearchRequest, TextPage};
use lanternfold_client::vetting::{Caution, Vetted};
use lanternfold_client::{
    About, Class, Client, Details, EarlierDetails, Error, HistoryId, LibraryStatus, Limits, Listing, Moved, Name,
    Names, Receipt, Retrieved, Seen,
};
use lanternfold_intake::details;
use lanternfold_intake::pdf::Sandbox;
use serde::{Deserialize, Serialize};

/// Only `refresh`, `status`, `get_all`, `search_text`, `put`, `move_all` and `delete` use the network. [`Client`] describes them.
#[async_trait]
pub trait Library: Send + Sync + 'static {
    /// See [`Client::collection`].
    fn collection(&self, title: &str) -> Arc<dyn Library>;
    /// See [`Client::everybodys`].
    fn everybodys(&self) -> Arc<dyn Library>;
    /// See [`Client::collections`].
    fn collections(&self) -> Vec<String>;
    /// See [`Client::require_member`].
    fn require_member(&self) -> Result<(), Error>;
    /// See [`Client::names`].
    fn names(&self, old: Option<Arc<Names>>) -> Option<Arc<Names>>;
    /// See [`Client::listing`].
    fn listing(&self) -> Option<Arc<Listing>>;
    /// See [`lanternfold_client::Steps::seen_snapshot`].
    fn snapshot(&self) -> Option<u64>;
    /// The number of [`lanternfold_client::Steps::newest_head`].
    fn newest_seen(&self) -> Option<u64>;
    /// See [`lanternfold_client::Steps::has_given_up`].
    fn has_given_up(&self, listing: &Listing) -> bool;
    /// See [`Client::history`].
    fn history(&self) -> HistoryId;
    /// See [`Client::progress`].
    fn progress(&self) -> Option<(u64, u64)>;
    /// See [`Client::can_write`].
    fn can_write(&self) -> bool;
    /// How large a document may be.
    fn limits(&self) -> Limits;
    /// Whether the roster waives the rule that no operator runs too many shares.
    fn is_test(&self) -> bool;
    /// See [`Client::is_large`].
    fn is_large(&self) -> bool;

    /// Brings what the device knows of the catalog up to the newest snapshot, and returns that one's number.
    async fn refresh(&self) -> Result<u64, Error>;
    /// The same, with the listing even of a large library.
    async fn refresh_listing(&self) -> Result<u64, Error> {
        self.refresh().await
    }
    /// See [`lanternfold_client::Steps::tidy`].
    async fn tidy(&self);
    /// See [`lanternfold_client::Steps::level_listing`].
    async fn level_listing(&self);
    /// See [`Client::status`].
    async fn status(&self) -> Result<Status, Error>;
    /// See [`Client::get_all`].
    async fn get_all(&self, names: &[Name], class: Class) -> Vec<Result<Retrieved, Error>>;
    /// See [`Client::search_text`].
    async fn search_text(&self, about: About, query: SearchRequest) -> Result<TextPage, Error>;
    /// Stores a document. The text of a PDF is extracted in `pdfs`. For `seen`, see [`Client::having_seen_exactly`].
    async fn put(
        &self,
        name: Name,
        bytes: Bytes,
        details: Details,
        earlier: EarlierDetails,
        seen: Option<Seen>,
        pdfs: &Sandbox,
    ) -> Result<(Receipt, Vec<Caution>), Error>;
    /// See [`Client::move_all`].
    async fn move_all(&self, order: MoveOrder, seen: Option<Seen>) -> Result<Moved, Error>;
    /// Removes a document.
    async fn delete(&self, name: Name, seen: Option<Seen>) -> Result<Receipt, Error>;
}

/// What is to be moved, and where to.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MoveOrder {
    /// A name, or a prefix that ends in `/`.
    pub name: String,
    /// Likewise.
    pub to: String,
    /// The title of another collection.
    pub to_collection: Option<String>,
    /// Whether it goes to everybody's.
    #[serde(default)]
    pub to_everybody: bool,
    /// Whether documents that have the new names are replaced.
    #[serde(default)]
    pub replace: bool,
}

/// What `lanternfold status` reports, and what that means for a reader.
#[derive(Clone, Serialize)]
pub struct Status {
    /// How many shares the library has.
    pub shares: usize,
    /// How many of them a retrieval needs.
    pub shares_needed: usize,
    /// A share is up if its server is ready.
    pub shares_up: usize,
    /// Each node's state.
    #[serde(flatten)]
    pub library: LibraryStatus,
}

#[async_trait]
impl Library for Client {
    fn collection(&self, title: &str) -> Arc<dyn Library> {
        Arc::new(self.collection(title))
    }

    fn everybodys(&self) -> Arc<dyn Library> {
        Arc::new(self.everybodys())
    }

    fn collections(&self) -> Vec<String> {
        self.collections()
    }

    fn require_member(&self) -> Result<(), Error> {
        self.require_member()
    }

    fn names(&self, old: Option<Arc<Names>>) -> Option<Arc<Names>> {
        self.names(old).ok()?
    }

    fn listing(&self) -> Option<Arc<Listing>> {
        self.listing()
    }

    fn snapshot(&self) -> Option<u64> {
        self.steps().seen_snapshot()
    }

    fn newest_seen(&self) -> Option<u64> {
        self.steps().newest_head().map(|head| head.number())
    }

    fn has_given_up(&self, listing: &Listing) -> bool {
        self.steps().has_given_up(listing)
    }

    fn history(&self) -> HistoryId {
        self.history()
    }

    fn progress(&self) -> Option<(u64, u64)> {
        self.progress()
    }

    fn can_write(&self) -> bool {
        self.can_write()
    }

    fn limits(&self) -> Limits {
        self.limits()
    }

    fn is_test(&self) -> bool {
        self.members().roster.test
    }

    async fn refresh(&self) -> Result<u64, Error> {
        // The index first, so that a document can be opened by its name while the larger listing is on its way.
        let snapshot = self.refresh().await?;
        Ok(self.refresh_listing_unless_large().await?.unwrap_or(snapshot))
    }

    async fn refresh_listing(&self) -> Result<u64, Error> {
        self.refresh_listing().await
    }

    fn is_large(&self) -> bool {
        self.is_large()
    }

    async fn tidy(&self) {
        self.steps().tidy().await;
    }

    async fn level_listing(&self) {
        self.steps().level_listing().await;
    }

    async fn status(&self) -> Result<Status, Error> {
        let library = self.status().await?;
        let members = self.members();
        let scheme = members.roster.scheme;
        Ok(Status {
            shares: scheme.servers,
            shares_needed: scheme.write_quorum(),
            shares_up: library.shares_up(),
            library,
        })
    }

    async fn get_all(&self, names: &[Name], class: Class) -> Vec<Result<Retrieved, Error>> {
        // Not before, since a page follows the library by itself and never comes here.
        self.steps().follow();
        self.get_all(names, class).await
    }

    async fn put(
        &self,
        name: Name,
        bytes: Bytes,
        details: Details,
        earlier: EarlierDetails,
        seen: Option<Seen>,
        pdfs: &Sandbox,
    ) -> Result<(Receipt, Vec<Caution>), Error> {
        let Vetted { heading, caution } = details::vet(&name, &bytes, pdfs).await.map_err(Error::Unread)?;
        let writer = seen.map_or_else(|| self.clone(), |seen| self.having_seen_exactly(seen));
        let stored = writer.put_with(name, bytes.clone(), details, heading, earlier, pdfs.text(bytes)).await?;
        Ok((stored.receipt, caution.into_iter().chain(stored.withheld).chain(stored.lacks_text).collect()))
    }

    async fn move_all(&self, order: MoveOrder, seen: Option<Seen>) -> Result<Moved, Error> {
        let there = match order.to_collection {
            Some(title) => self.collection(&title),
            None if order.to_everybody => self.everybodys(),
            None => self.clone(),
        };
        let writer = seen.map_or_else(|| self.clone(), |seen| self.having_seen_exactly(seen));
        writer.move_all(&order.name, &there, &order.to, order.replace).await
    }

    async fn delete(&self, name: Name, seen: Option<Seen>) -> Result<Receipt, Error> {
        seen.map_or_else(|| self.clone(), |seen| self.having_seen_exactly(seen)).delete(name).await
    }

    async fn search_text(&self, about: About, query: SearchRequest) -> Result<TextPage, Error> {
        // So that it sees an index that was stored a moment ago.
        self.refresh().await?;
        self.search_text(about, query).await
    }
}
