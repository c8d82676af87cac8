//! A searchable copy of the catalog. It holds no handle to the library, so typing can send nothing.

use std::sync::Arc;

use lanternfold_client::search::{Page, SearchRequest};
use lanternfold_client::{FixedDelay, Form, Names};
use parking_lot::Mutex;
use serde::Serialize;

use crate::library::Library;

#[derive(Default)]
pub struct SearchIndex {
    /// Locked only to copy or replace the pointer, so that no search waits for an update.
    index: Mutex<Option<Arc<Names>>>,
    updating: Mutex<()>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Indexed {
    pub snapshot: u64,
    pub documents: usize,
}

impl SearchIndex {
    pub fn indexed(&self) -> Option<Indexed> {
        self.index().map(|names| Indexed { snapshot: names.index.snapshot(), documents: names.index.documents() })
    }

    /// Whether it is of a history that the device has since given up.
    pub fn is_lost(&self, library: &dyn Library) -> bool {
        self.index().is_some_and(|names| library.has_given_up(names.index.listing()))
    }

    /// Follows the library's local catalog, if that has changed. Blocks.
    pub fn update(&self, library: &dyn Library) {
        let _turn = self.updating.lock();
        if let Some(new) = library.names(self.index()) {
            *self.index.lock() = Some(new);
        }
    }

    /// With a pause that began before the search. `None` until there is a catalog. Blocks.
    pub fn search(&self, query: &SearchRequest) -> Option<(FixedDelay, Page)> {
        Some(self.index()?.search(query, Form::Json))
    }

    fn index(&self) -> Option<Arc<Names>> {
        self.index.lock().clone()
    }
}
