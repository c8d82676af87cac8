//! Every document's name and details. All devices fetch the same sealed bytes, and each opens what it can afterwards.

use std::sync::Arc;

use futures::FutureExt;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Listing, Part, SealedListing};
use lanternfold_protocol::keyring::CollectionId;

use crate::network::NetworkHalf;
use crate::{Client, Error};

impl Client {
    /// Brings the [listing](Self::listing) up to the newest snapshot, and returns that one's number. Nothing else
    /// fetches it. Others see that this device lists or searches, so never make the call depend on what was read.
    pub async fn refresh_listing(&self) -> Result<u64, Error> {
        let marks = self.marks.clone();
        let refresh = |network: Arc<NetworkHalf>| async move {
            network.load_listing().await;
            Ok(network.refresh(&network.listing, &marks).await?.number())
        };
        self.ask(refresh).await?
    }

    /// The same, except that a [large](Self::is_large) library's listing is not fetched, which gives `None`.
    pub async fn refresh_listing_unless_large(&self) -> Result<Option<u64>, Error> {
        let marks = self.marks.clone();
        let refresh = |network: Arc<NetworkHalf>| async move {
            network.load_listing().await;
            Ok(network.refresh_listing_unless_large(&marks).await?.map(|head| head.number()))
        };
        self.ask(refresh).await?
    }

    /// The newest listing, to be passed over [page by page](SealedListing::pages) in little
    /// memory, however large the library is. Each call downloads all of it into a scratch file.
    pub async fn spool_listing(&self) -> Result<SealedListing, Error> {
        let marks = self.marks.clone();
        self.ask(|network| async move { network.spool_listing(&marks).await }).await?
    }

    /// Every document's name and details as of the last refresh, by any process that shares our state. Asking sends
    /// nothing, but the first call reads and opens the device's copy. [`Listing::changes_since`] compares two.
    ///
    /// It is also `None` if that does not open, and [`Self::listing_of`] then says why.
    pub fn listing(&self) -> Option<Arc<Listing>> {
        self.listing_of(self.scope()).ok()?
    }

    /// What a search covers: that listing [among](Listing::among) everybody's.
    pub fn searched_listing(&self) -> Result<Option<Arc<Listing>>, Error> {
        loop {
            let (own, everybodys) = (self.listing_of(self.scope())?, self.listing_of(CollectionId::EVERYBODY)?);
            match own.zip(everybodys) {
                Some((own, everybodys)) if own.id() != everybodys.id() => {}
                Some((own, everybodys)) if !Arc::ptr_eq(&own, &everybodys) => {
                    return Ok(Some(own.among(&everybodys).into()));
                }
                both => return Ok(both.map(|(own, _)| own)),
            }
        }
    }

    /// The same for any collection. How long it takes shows that collection's size.
    pub fn listing_of(&self, collection: CollectionId) -> Result<Option<Arc<Listing>>, Error> {
        let mirror = &self.network.listing;
        let (is_loaded, mut opened) = (mirror.load().now_or_never(), self.opened.lock());
        let Some(sealed) = is_loaded.and(mirror.view()) else { return Ok(None) };
        self.keyring().sealer(collection)?;
        let listing = opened.entry(collection).or_default();
        if listing.id() != sealed.id() {
            *listing = listing.follow(&sealed, &self.keyring(), collection).map_err(Refusal::from)?.into();
        }
        Ok(Some(listing.clone()))
    }
}
