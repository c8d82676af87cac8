//! A searchable copy of the catalog. It holds no handle to the library, so typing can send nothing.

use std::sync::Arc;

use lanternfold_client::search::{NameSearch, Page, SearchRequest};
use lanternfold_client::{FixedDelay, Form, Listing};
use parking_lot::Mutex;
use serde::Serialize;

use crate::library::Library;

#[derive(Default)]
pub struct SearchIndex {
    /// Locked only to copy or replace the pointer, so that no search waits for an update.
    index: Mutex<Option<Arc<NameSearch>>>,
    updating: Mutex<()>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Indexed {
    pub snapshot: u64,
    pub documents: usize,
}

impl SearchIndex {
    pub fn indexed(&self) -> Option<Indexed> {
        self.index().map(|index| Indexed { snapshot: index.snapshot(), documents: index.documents() })
    }

    /// Follows the library's local catalog, if that has changed. Blocks.
    pub fn update(&self, library: &dyn Library) {
        let (_turn, old) = (self.updating.lock(), self.index());
        // Not only a higher number: the library goes back when a thief's snapshots are disowned.
        let is_new = |listing: &Arc<Listing>| old.as_ref().is_none_or(|old| !old.is_of(listing));
        let Some(listing) = library.listing().filter(is_new).and_then(|_| library.searched_listing()) else { return };
        let new = match &old {
            Some(old) => old.updated(listing),
            None => NameSearch::new(listing),
        };
        *self.index.lock() = Some(Arc::new(new));
    }

    /// With a pause that began before the search. `None` until there is a catalog. Blocks.
    pub fn search(&self, query: &SearchRequest) -> Option<(FixedDelay, Page)> {
        let index = self.index()?;
        let names = index.documents();
        Some((FixedDelay::for_search_by_name(names).with_results(query.limit, names, Form::Json), index.search(query)))
    }

    fn index(&self) -> Option<Arc<NameSearch>> {
        self.index.lock().clone()
    }
}
