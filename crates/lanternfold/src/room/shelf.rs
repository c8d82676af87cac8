//! A searchable copy of the catalog. It holds no handle to the library, so typing can send nothing.

use lanternfold_client::search::Index;
use lanternfold_client::{Listed as Document, Name};
use parking_lot::{Mutex, RwLock};
use serde::Serialize;

use crate::room::library::Library;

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
    sizes: Vec<Size>,
}

#[derive(Clone, Copy)]
struct Size {
    bytes: u32,
    slots: u8,
    has_text: bool,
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
    slots: u8,
    /// For a long PDF, the name of the document that holds its text.
    text: Option<Name>,
}

impl Shelf {
    pub fn stock(&self) -> Option<Stock> {
        *self.stock.lock()
    }

    /// Follows the library's local catalog, if that has moved on. Blocks.
    pub fn restock(&self, library: &dyn Library) {
        let Contents { index, sizes } = &mut *self.contents.write();
        let stocked = self.stock().map(|stock| stock.snapshot);
        let Some(listing) = library.listing().filter(|listing| Some(listing.snapshot()) > stocked) else { return };
        sizes.clear();
        let size = |&Document { name, bytes, parts, .. }: &Document| {
            let text = || listing.get(text_name(name)?.as_str());
            Size { bytes, slots: parts as u8, has_text: parts > 1 && text().is_some_and(|text| text.is_text) }
        };
        index.update(listing.iter().inspect(|listed| sizes.push(size(listed))).map(|listed| listed.name));
        *self.stock.lock() = Some(Stock { snapshot: listing.snapshot(), documents: sizes.len() });
    }

    /// `None` until there is a catalog. Blocks.
    pub fn search(&self, typed: &str, limit: usize) -> Option<Results> {
        let Contents { index, sizes } = &*self.contents.read();
        let snapshot = self.stock()?.snapshot;
        let found = index.search(typed, limit);
        let listed = found.hits.iter().map(|hit| {
            let Size { bytes, slots, has_text } = sizes[hit.position];
            Listed { name: hit.name.to_owned(), bytes, slots, text: text_name(hit.name).filter(|_| has_text) }
        });
        Some(Results { snapshot, total: found.total, partial: found.partial, documents: listed.collect() })
    }
}

fn text_name(name: &str) -> Option<Name> {
    Name::new(name).ok()?.of_text()
}
