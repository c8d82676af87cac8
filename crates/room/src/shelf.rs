//! A searchable copy of the catalog. It holds no handle to the library, so typing can send nothing.

use lanternfold_search::Index;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;

use crate::library::Library;

#[derive(Default)]
pub struct Shelf {
    contents: RwLock<Contents>,
    /// Apart from the contents, so that asking for it never waits for a restocking.
    stock: Mutex<Option<Stock>>,
}

#[derive(Default)]
struct Contents {
    index: Index,
    /// In the order of the index's names.
    lengths: Vec<u32>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Stock {
    pub snapshot: u64,
    pub documents: usize,
}

#[derive(Serialize)]
pub struct Results {
    snapshot: u64,
    total: usize,
    partial: bool,
    documents: Vec<Listed>,
}

#[derive(Serialize)]
struct Listed {
    name: String,
    bytes: u32,
}

impl Shelf {
    pub fn stock(&self) -> Option<Stock> {
        *self.stock.lock()
    }

    /// Follows the library's local catalog, if that has moved on. Blocks.
    pub fn restock(&self, library: &dyn Library) {
        let Contents { index, lengths } = &mut *self.contents.write();
        if library.snapshot() <= self.stock().map(|stock| stock.snapshot) {
            return;
        }
        let Some(catalog) = library.catalog() else { return };
        lengths.clear();
        index.update(catalog.iter().inspect(|(_, entry)| lengths.push(entry.length)).map(|(name, _)| name));
        *self.stock.lock() = Some(Stock { snapshot: catalog.snapshot(), documents: lengths.len() });
    }

    /// `None` until there is a catalog. Blocks.
    pub fn search(&self, typed: &str, limit: usize) -> Option<Results> {
        let Contents { index, lengths } = &*self.contents.read();
        let snapshot = self.stock()?.snapshot;
        let found = index.search(typed, limit);
        let listed = found.hits.iter().map(|hit| Listed { name: hit.name.to_owned(), bytes: lengths[hit.position] });
        Some(Results { snapshot, total: found.total, partial: found.partial, documents: listed.collect() })
    }
}
