//! A whole snapshot in little memory, for an export.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternfold_net::gather::history::{self, Peers, Progress, Source, Update};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{
    Catalog, Details, Entry, Head, Name, Part, SealedListing, Section, SnapshotId, Summary, Table,
};
use lanternfold_protocol::keyring::{Keyring, NoKey, Unopened};

use crate::network::NetworkHalf;
use crate::scratch::Scratch;
use crate::{Admin, Error};

/// All that a [`Catalog`] has, with the names still sealed and in a scratch file.
#[derive(Clone, Default)]
pub struct SpooledCatalog {
    /// All but the names.
    pub summary: Summary,
    pub(crate) listing: SealedListing,
    /// How many names the manifest says that there are.
    pub(crate) names: u64,
    pub(crate) keyring: Arc<Keyring>,
    /// Whether that is older than the roster, and so may lack a collection.
    has_old_keys: bool,
}

impl Admin<'_> {
    /// Downloads the newest snapshot's, or what has changed since an `earlier` one. It works with too few servers up to
    /// certify a head, since fewer than that still have every document.
    pub async fn catalog_to_export(self, earlier: Option<SpooledCatalog>) -> Result<SpooledCatalog, Error> {
        let newest = match self.0.refresh_index().await {
            Err(refused @ Error::Refused(_)) => self.uncertified_head().await?.or(Err(refused))?,
            head => head?,
        };
        self.spooled_catalog_at(earlier, newest.id).await
    }

    pub(crate) async fn spooled_catalog_at(
        self,
        earlier: Option<SpooledCatalog>,
        newest: SnapshotId,
    ) -> Result<SpooledCatalog, Error> {
        let keyring = self.0.keyring();
        let (earlier, backup) = (earlier.unwrap_or_default(), self.0.backup.clone());
        let advance = |network: Arc<NetworkHalf>| async move {
            let servers = Peers::new(network.members().servers.iter(), newest.number as usize);
            earlier.advance(backup.as_ref().map_or(&servers as &dyn Source, |backup| backup.history()), newest).await
        };
        let catalog = self.0.ask(advance).await???;
        let has_old_keys = keyring.edition() < self.0.members().roster.keys.edition;
        Ok(SpooledCatalog { keyring, has_old_keys, ..catalog })
    }

    /// The newest head, with as few servers, and with no part of its catalog.
    pub async fn head_to_back_up(self) -> Result<Head, Error> {
        let head = async || {
            let marks = self.0.marks.clone();
            match self.0.ask(|network| async move { network.certified_head(&marks).await }).await? {
                Err(refused @ Error::Refused(_)) => self.uncertified_head().await?.or(Err(refused)),
                head => head,
            }
        };
        // The servers that this device knows may have been retired and switched off.
        let learn = || self.0.ask(|network| async move { network.learn_from_librarians_or_relays().await });
        match head().await {
            Err(_) if learn().await? => head().await,
            head => head,
        }
    }

    /// The outer error is the device's own.
    async fn uncertified_head(self) -> Result<Result<Head, Error>, Error> {
        let marks = self.0.marks.clone();
        self.0.ask(|network| async move { network.uncertified_head(&marks).await }).await
    }
}

impl SpooledCatalog {
    /// Every collection's rows, in order and a few MB at a time. It ends with an error unless they are as many as the
    /// manifest says, so that no backup passes for whole that is not.
    pub fn pages(&self) -> impl Iterator<Item = Result<Table, Error>> {
        let mut pages = self.listing.collections().into_iter().flat_map(|it| self.listing.pages(&self.keyring, it));
        let mut counted = Some(0);
        std::iter::from_fn(move || {
            let page = match pages.next() {
                Some(Err(Unopened::NoKey(NoKey::NotAMember))) if self.has_old_keys => {
                    return Some(Err(NoKey::Behind.into()));
                }
                Some(page) => {
                    page.inspect(|page| counted = counted.map(|it| it + page.len() as u64)).map_err(Refusal::from)
                }
                None => {
                    let (listed, due) = (counted.take().filter(|&listed| listed != self.names)?, self.names);
                    Err(Refusal::Unavailable(format!("the library lists {listed} names, and should have {due}")))
                }
            };
            Some(page.map_err(Error::from))
        })
    }

    /// See [`Catalog::excerpt`].
    pub fn excerpt(&self, documents: &BTreeMap<Name, (Entry, Details)>) -> Catalog {
        Catalog::excerpt(self.keyring.clone(), self.summary.clone(), documents)
    }

    /// The inner error is the device's own.
    async fn advance(mut self, peers: &dyn Source, newest: SnapshotId) -> Result<Result<Self, Error>, Refusal> {
        let have = Some(self.summary.id()).filter(|have| have.number > 0);
        if have == Some(newest) {
            return Ok(Ok(self));
        }
        let Update { checkpoint, manifests, .. } = history::fetch(peers, have, newest, &Progress::default()).await?;
        if let Some((summary, id)) = checkpoint.zip(manifests.last().map(|newest| newest.checkpoint)) {
            let contents = history::fetch_contents(peers, id).await?;
            let download = |section| Scratch::download(peers, id.number, contents.blobs(section));
            (self.summary, self.listing) = match (download(Section::Listing).await?, download(Section::Slots).await?) {
                (Ok(listing), Ok(slots)) => (summary, SealedListing::new(Arc::new(listing), Some(Arc::new(slots)))?),
                (Err(error), _) | (_, Err(error)) => return Ok(Err(error)),
            };
        }
        for manifest in manifests {
            self.summary.apply(&manifest)?;
            self.listing.apply(&manifest)?;
            self.names = manifest.documents;
        }
        Ok(Ok(self))
    }
}
