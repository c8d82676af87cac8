//! A listing that is opened away from the network half. How long that takes shows the size of the chosen collection, so
//! the thread that sends hands over only sealed runs, which are the same for every device.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternfold_protocol::catalog::{Listing, SealedListing};
use lanternfold_protocol::keyring::{CollectionId, Keyring, NoKey, Unopened};
use lanternfold_protocol::trust::encoding::{Malformed, decode};

/// What a name with few details takes of a sealed list.
const BYTES_OF_A_SHORT_ROW: usize = 16;
/// Names that differ only by a number compress to less than a byte each.
const MOST_ROWS_IN_A_BYTE: usize = 8;

/// What the [updates](crate::apart::Apart::update_of_listing) so far have brought. Clones share nearly all of it.
#[derive(Clone, Default)]
pub struct PostedListing {
    sealed: SealedListing,
    keyring: Keyring,
    chosen: CollectionId,
    /// Everybody's and the chosen one, as far as they were last opened.
    opened: BTreeMap<CollectionId, Listing>,
    /// Of all collections, as the manifest counts them.
    names: Option<usize>,
    /// Of the runs that the last update brought.
    new_bytes: usize,
}

impl PostedListing {
    /// With the next update. It opens nothing.
    pub fn updated(&self, update: &[u8]) -> Result<Self, Malformed> {
        let (keyring, chosen, runs, names): (_, _, Bytes, _) = decode(update)?;
        let mut opened = self.opened.clone();
        opened.retain(|collection, _| [CollectionId::EVERYBODY, chosen].contains(collection));
        Ok(Self { sealed: self.sealed.updated(&runs)?, keyring, chosen, opened, names, new_bytes: runs.len() })
    }

    /// Everybody's documents, which take every device as long to open.
    pub fn open_everybodys(&mut self) -> Result<Listing, Unopened> {
        self.follow(CollectionId::EVERYBODY)
    }

    /// Beside everybody's `shared` names: about the most that any collection has, and the most that the last update changed.
    pub fn most_names(&self, shared: usize) -> [usize; 2] {
        let most = most_in_a_collection(&self.sealed, self.names, shared);
        [most, most.min(MOST_ROWS_IN_A_BYTE.saturating_mul(self.new_bytes))]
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

/// About the most names that a collection has, of `all` in the library, if everybody has `shared`. It takes no collection's key.
pub(crate) fn most_in_a_collection(sealed: &SealedListing, all: Option<usize>, shared: usize) -> usize {
    let bytes = sealed.most_bytes_of_a_titled_collection();
    all.map_or(bytes / BYTES_OF_A_SHORT_ROW, |all| {
        MOST_ROWS_IN_A_BYTE.saturating_mul(bytes).min(all.saturating_sub(shared))
    })
}
