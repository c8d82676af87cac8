//! A searchable copy of the catalog. It holds no handle to the library, so typing can send nothing.

use std::sync::Arc;

use lanternfold_client::search::{Index, Page, Query};
use parking_lot::Mutex;
use serde::Serialize;

use crate::room::library::Library;

#[derive(Default)]
pub struct Shelf {
    /// Locked only to copy or replace the pointer, so that no search waits for a restocking.
    index: Mutex<Option<Arc<Index>>>,
    restocking: Mutex<()>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Stock {
    pub snapshot: u64,
    pub documents: usize,
}

impl Shelf {
    pub fn stock(&self) -> Option<Stock> {
        self.index().map(|index| Stock { snapshot: index.snapshot(), documents: index.documents() })
    }

    /// Follows the library's local catalog, if that has moved on. Blocks.
    pub fn restock(&self, library: &dyn Library) {
        let (_turn, old) = (self.restocking.lock(), self.index());
        let stocked = old.as_ref().map(|index| index.snapshot());
        let Some(listing) = library.listing().filter(|listing| Some(listing.snapshot()) > stocked) else { return };
        let new = match &old {
            Some(old) => old.updated(listing),
            None => Index::new(listing),
        };
        *self.index.lock() = Some(Arc::new(new));
    }

    /// `None` until there is a catalog. Blocks.
    pub fn search(&self, query: &Query) -> Option<Page> {
        Some(self.index()?.search(query))
    }

    fn index(&self) -> Option<Arc<Index>> {
        self.index.lock().clone()
    }
}
