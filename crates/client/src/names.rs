//! Listing and searching by name on the device, in times that show neither the words nor which collection is chosen.
//!
//! Everybody's list takes every device as long. The work on a chosen one hides in a pause that would do for the largest.

use std::sync::Arc;

use lanternfold_protocol::catalog::Listing;
use lanternfold_protocol::keyring::CollectionId;

use crate::search::{NameSearch, Page, SearchRequest};
use crate::secret::listing::most_in_a_collection;
use crate::{Client, Error, FixedDelay, Form};

/// An index of the names that a client's searches cover.
pub struct Names {
    /// Nothing hides how long its own calls take.
    pub index: NameSearch,
    /// How many names it could have, whichever collection is chosen.
    pub most: usize,
}

impl Names {
    /// With a pause that began before the search, and leaves time to pass its results on in this form.
    pub fn search(&self, query: &SearchRequest, form: Form) -> (FixedDelay, Page) {
        (FixedDelay::for_search_by_name(self.most).with_results(query.limit, self.most, form), self.index.search(query))
    }
}

impl Client {
    /// Indexes the [searched listing](Self::searched_listing), or what has changed since the `old` one. Blocks, and sends nothing.
    pub fn names(&self, old: Option<Arc<Names>>) -> Result<Option<Arc<Names>>, Error> {
        let Some(everybodys) = self.listing_of(CollectionId::EVERYBODY)? else {
            return self.searched_listing().map(|_| None);
        };
        if old.as_ref().is_some_and(|old| old.index.is_of(&everybodys)) {
            return self.listing_of(self.scope()).map(|_| old);
        }
        let (shared, hidden) = self.most_names(&everybodys);
        let common = old.is_none().then(|| NameSearch::new(everybodys));
        let form = if old.is_some() { Form::Name } else { Form::Json };
        // Merging the two lists passes over everybody's too.
        let delay = FixedDelay::for_passing_on().with_results(usize::MAX, hidden + shared / 64, form);
        let index = self.searched_listing().map(|both| match &common {
            Some(common) => Some(common.with_a_collection(both?)),
            None => Some(old?.index.updated(both?)),
        });
        if hidden > 0 {
            std::thread::sleep(delay.rest());
        }
        Ok(index?.map(|index| Names { index, most: shared + hidden }.into()))
    }

    /// A pause, beginning now, that is long enough to open the [listing](Self::listing) and pass on any of its names.
    pub fn pause_for_listing(&self) -> FixedDelay {
        let everybodys = self.listing_of(CollectionId::EVERYBODY).ok().flatten().unwrap_or_default();
        let (shared, hidden) = self.most_names(&everybodys);
        FixedDelay::for_passing_on().with_results(usize::MAX, shared + 3 * hidden, Form::Name)
    }

    /// How many everybody has, and about the most that another collection has. Neither takes a collection's key.
    fn most_names(&self, everybodys: &Listing) -> (usize, usize) {
        let (mirror, shared) = (&self.network.listing, everybodys.iter().count());
        (shared, mirror.view().map_or(0, |sealed| most_in_a_collection(&sealed, mirror.names(), shared)))
    }
}
