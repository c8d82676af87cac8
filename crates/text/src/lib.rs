//! The index of the documents' text, as `docs/search.md` describes it. Nothing here does I/O.
//!
//! The indexer turns each document into a [`Text`], and a [`Library`] turns those into blocks of one size and a small
//! public [`Header`]. A reader turns what was typed into a [`Question`], and that into a [`SearchPlan`] of at most
//! [`BLOCKS_PER_SEARCH`] blocks. It fetches them privately, and ranks on the device.
//!
//! An index has a *main* part, and may have a small *recent* part for the documents written since that was built.

#![warn(missing_docs)]

mod build;
mod cases;
mod citations;
mod hashes;
mod header;
mod library;
mod lists;
mod pairs;
mod question;
mod rank;
mod roll;
mod text;
mod words;

pub use build::Layout;
pub use cases::Case;
pub use header::{Header, Part, UnknownFormat};
pub use library::{Built, Document, Library, Main};
pub use question::Question;
pub use rank::{Address, Found, Identity, SearchPlan};
pub use roll::Numbering;
pub use text::{Extent, Text};

/// Changes with anything that changes the blocks or a [`Text`], the stemmer too.
pub const FORMAT: u8 = 4;

/// The roll takes the last of a main part's blocks, and the first of every search's.
pub const ROLL_BLOCKS: usize = 2;

/// Every search fetches this many blocks, whatever was typed.
pub const BLOCKS_PER_SEARCH: usize = 16;

/// The stems of a document's words in order, which is what a reference ranking should be given.
pub fn stems(text: &str) -> Vec<String> {
    words::of_document(text).iter().filter(|word| !word.is_blank()).map(|word| words::stem(&word.text)).collect()
}

/// The citations in a text, each in the form `566 us 156`.
pub fn citations(text: &str) -> Vec<String> {
    citations::find(&words::of_document(text)).iter().filter_map(|found| found.citation.key()).collect()
}
