//! A catalog that holds only the names which an admin's command is about. The rest stay sealed, in a scratch file.

use std::ops::Deref;
use std::sync::Arc;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Catalog, Entry, Sieve, Table};
use lanternfold_protocol::keyring::CollectionId;

use crate::{Admin, Error, SpooledCatalog};

/// A [`Catalog`] with all stripes, rows and volumes, but with no directory, and only the names that it was [sifted](Self::sift) for.
#[derive(Clone)]
pub struct SiftedCatalog {
    spooled: SpooledCatalog,
    /// With the one collection that it is for, if any.
    sieve: Option<(Option<CollectionId>, Arc<Sieve<'static>>)>,
    catalog: Catalog,
}

impl Admin<'_> {
    /// Downloads the newest snapshot's, which has no names yet.
    pub async fn sifted_catalog(self) -> Result<SiftedCatalog, Error> {
        let (spooled, catalog) = (SpooledCatalog::default(), Catalog::empty(self.0.keyring()));
        let mut sifted = SiftedCatalog { spooled, sieve: None, catalog };
        self.refresh(&mut sifted).await.map(|()| sifted)
    }

    /// Brings it up to the newest snapshot. Where it can, it fetches and opens only what has changed.
    pub async fn refresh(self, sifted: &mut SiftedCatalog) -> Result<(), Error> {
        let newest = self.0.refresh_index().await?.id;
        if sifted.id() != newest {
            let spooled = self.spooled_catalog_at(Some(sifted.spooled.clone()), newest).await?;
            sifted.catalog = follow(&sifted.catalog, &spooled, &sifted.sieve)?;
            sifted.spooled = spooled;
        }
        Ok(())
    }
}

impl SiftedCatalog {
    /// From now on it has the names that `keeps` picks, `within` one collection or all. That takes a pass over those, and sends nothing.
    pub fn sift(
        &mut self,
        within: Option<CollectionId>,
        keeps: impl Fn(CollectionId, &str, Entry) -> bool + Send + Sync + 'static,
    ) -> Result<(), Error> {
        let sieve = Some((within, Arc::new(keeps) as Arc<Sieve>));
        self.catalog = follow(&Catalog::empty(self.keyring().clone()), &self.spooled, &sieve)?;
        self.sieve = sieve;
        Ok(())
    }

    /// The same for these names, and those of their texts.
    pub fn sift_names(&mut self, names: impl IntoIterator<Item = crate::Name>) -> Result<(), Error> {
        let mut names = Vec::from_iter(names.into_iter().flat_map(|name| name.of_text().into_iter().chain([name])));
        names.sort();
        let first = names.first().map(|first| first.collection());
        let within = first.filter(|&first| names.iter().all(|name| name.collection() == first));
        self.sift(within, move |collection, name, _| {
            names.binary_search_by(|other| (other.collection(), other.as_str()).cmp(&(collection, name))).is_ok()
        })
    }

    /// All of one collection's rows, in order and a few MB at a time. Stop at the first error.
    pub fn pages(&self, collection: CollectionId) -> impl Iterator<Item = Result<Table, Error>> {
        self.spooled.listing.pages(self.keyring(), collection).map(|page| Ok(page.map_err(Refusal::from)?))
    }

    /// How many names the library has, those of blocks too.
    pub fn all_names(&self) -> u64 {
        self.spooled.names
    }
}

impl Deref for SiftedCatalog {
    type Target = Catalog;

    fn deref(&self) -> &Catalog {
        &self.catalog
    }
}

fn follow(
    earlier: &Catalog,
    SpooledCatalog { summary, listing, keyring, .. }: &SpooledCatalog,
    sieve: &Option<(Option<CollectionId>, Arc<Sieve<'static>>)>,
) -> Result<Catalog, Refusal> {
    let mut catalog = Catalog::excerpt(keyring.clone(), summary.clone(), &Default::default());
    if let Some((within, keeps)) = sieve {
        for collection in within.map_or_else(|| listing.collections(), |only| [only].into()) {
            let own = earlier.listing_of(collection).follow_some(listing, keyring, collection, &**keeps)?;
            catalog.set_listing(collection, own);
        }
    }
    Ok(catalog)
}
