//! A listing that is opened away from the network half. How long that takes shows the size of the chosen collection, so
//! the thread that sends hands over only sealed runs, which are the same for every device.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternfold_protocol::catalog::{Listing, SealedListing};
use lanternfold_protocol::keyring::{CollectionId, Keyring, NoKey, Unopened};
use lanternfold_protocol::trust::encoding::{Malformed, decode};

/// What the [updates](crate::apart::Apart::update_of_listing) so far have brought. Clones share nearly all of it.
#[derive(Clone, Default)]
pub struct PostedListing {
    sealed: SealedListing,
    keyring: Keyring,
    chosen: CollectionId,
    /// Everybody's and the chosen one, as far as they were last opened.
    opened: BTreeMap<CollectionId, Listing>,
}

impl PostedListing {
    /// With the next update. It opens nothing.
    pub fn updated(&self, update: &[u8]) -> Result<Self, Malformed> {
        let (keyring, chosen, runs): (_, _, Bytes) = decode(update)?;
        let mut opened = self.opened.clone();
        opened.retain(|collection, _| [CollectionId::EVERYBODY, chosen].contains(collection));
        Ok(Self { sealed: self.sealed.updated(&runs)?, keyring, chosen, opened })
    }

    /// The chosen collection's documents [among](Listing::among) everybody's.
    pub fn open(&mut self) -> Result<Listing, Unopened> {
        let everybodys = self.follow(CollectionId::EVERYBODY)?;
        Ok(if self.chosen == CollectionId::EVERYBODY {
            everybodys
        } else {
            self.follow(self.chosen)?.among(&everybodys)
        })
    }

    /// The documents of one collection alone, chosen or not. It fails unless that collection is held.
    pub fn within(&self, title: Option<&str>) -> Result<Result<Listing, Unopened>, NoKey> {
        let collection = title.map_or(Some(CollectionId::EVERYBODY), |title| self.keyring.find(title));
        Ok(self.clone().follow(collection.ok_or(self.keyring.lack())?))
    }

    fn follow(&mut self, collection: CollectionId) -> Result<Listing, Unopened> {
        let listing = self.opened.entry(collection).or_default();
        *listing = listing.follow(&self.sealed, &self.keyring, collection)?;
        Ok(listing.clone())
    }
}
