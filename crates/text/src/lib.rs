//! The index of the documents' text, as `docs/search.md` describes it. Nothing here does I/O.
//!
//! The indexer turns each document into a [`Text`], and a [`Library`] turns those into blocks of one size and a small
//! public [`Header`]. A reader turns what was typed into a [`Question`], and that into a [`SearchPlan`] of at most
//! [`BLOCKS_PER_SEARCH`] blocks. It fetches them privately, and ranks on the device.
//!
//! An index has a *main* part, and may have a small *recent* part for the documents written since that was built.

#![warn(missing_docs)]

mod asides;
mod build;
mod cases;
mod citations;
mod courts;
mod decoding;
mod folding;
mod garbled;
mod hashes;
mod header;
mod library;
mod lists;
mod mentions;
mod numbering;
mod pages;
mod pairs;
mod phrase;
mod question;
mod rank;
mod readings;
mod statutes;
mod text;
mod words;

pub use build::Layout;
pub use cases::Case;
pub use citations::{
    Citation, Cited, Docket, Parties, Volume, find_citations, find_dockets, find_typed_citations, split_citations,
};
pub use courts::{Forum, Place};
pub use decoding::{Decoded, decode};
pub use folding::split_name;
pub use header::{Header, Part, UnknownFormat};
pub use library::{Built, Document, Library, Main};
pub use numbering::Numbering;
pub use phrase::find_phrase;
pub use question::Question;
pub use rank::{Address, Doubt, Found, Identity, SearchPlan};
pub use text::{Extent, Text};

/// Changes with anything that changes the blocks or a [`Text`], the stemmer too.
pub const FORMAT: u8 = 6;

/// Every search fetches this many blocks, whatever was typed.
pub const BLOCKS_PER_SEARCH: usize = 16;

/// The stems of a document's words in order, which is what a reference ranking should be given.
pub fn stems(text: &str) -> Vec<String> {
    let words = words::split(text);
    readings::Readings::new(&words).likeliest().map(|(_, reading)| words::stem(&reading.text)).collect()
}
