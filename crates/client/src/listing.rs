//! Every document's name and details. All devices fetch the same sealed bytes, and each opens what it can afterwards.

use std::sync::Arc;

use futures::FutureExt;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Listing, Name, Part, SealedListing};
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_protocol::trust::Role;

use crate::network::{NetworkHalf, Place};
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

    /// The newest listing with only the names that start with `prefix`, for which it fetches a few MB however large the library
    /// is. With an `earlier` one of that prefix, it fetches what has changed. It is for writers: others see about where the prefix lies.
    pub async fn listing_under(&self, prefix: &str, earlier: Option<&Listing>) -> Result<Listing, Error> {
        let collection = self.scoped(Name::new("-").expect("that is a name")).await?.collection();
        let earlier = earlier.into_iter().cloned().collect();
        Ok(self.listings_under(vec![(collection, prefix.into())], earlier).await?.swap_remove(0))
    }

    pub(crate) async fn listings_under(
        &self,
        places: Vec<Place>,
        earlier: Vec<Listing>,
    ) -> Result<Vec<Listing>, Error> {
        self.require(Role::Writer, "writing")?;
        let (marks, sought) = (self.marks.clone(), places.clone());
        let found = self.ask(|network| async move { network.listings_under(&marks, &sought, &earlier).await }).await?;
        // She may have been removed since the last refresh.
        places.iter().try_for_each(|&(collection, _)| self.keyring().sealer(collection).map(drop))?;
        found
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
