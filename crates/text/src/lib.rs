//! The index of the documents' text, as `docs/search-internals.md` describes it. Nothing here uses the network, and only
//! a [`Builder`] uses a disk.
//!
//! The indexer turns each document into a [`Text`], and a [`Builder`] turns those into a [`Part`]: sealed blocks of one
//! size, with a [`Shelf`] for each collection. A reader turns what was typed into a [`Question`], and that into a
//! [`SearchPlan`] of a few blocks. It fetches them privately, and ranks on the device. If it holds no listing, it then
//! fetches the [records](SearchPlan::record) of the best.
//!
//! An index has a *main* part, and may have smaller ones for the documents written since that was built. A [`Sweep`]
//! takes documents out of a main part without the texts of the others.

#![warn(missing_docs)]

mod asides;
mod bits;
mod build;
mod cases;
mod citations;
mod citers;
mod compounds;
mod courts;
mod decoding;
mod disguised;
mod folding;
mod garbled;
mod hashes;
mod header;
mod holders;
mod lists;
mod mentions;
mod pages;
mod phrase;
mod plan;
mod question;
mod rank;
mod readings;
mod records;
mod runs;
mod statutes;
mod sums;
mod text;
mod words;

pub use build::{Blocks, Builder, Built, Contents, Document, Fingerprints, Layout, Scratch, Source, Sweep};
pub use cases::Case;
pub use citations::{
    Citation, Cited, Docket, Parties, Volume, find_citations, find_dockets, find_typed_citations, split_citations,
};
pub use courts::{Forum, Place};
pub use decoding::{Decoded, decode, decode_declared};
pub use folding::split_name;
pub use garbled::is_garbled;
pub use header::{Court, Directory, EVERYBODY, Header, Keys, Part, Shelf, Unreadable};
pub use phrase::find_phrase;
pub use plan::{Address, SearchPlan};
pub use question::{Label, Question};
pub use rank::{Doubt, Found, Identity, Ranking};
pub use text::{Extent, Text};
pub use words::without_unseen;

/// Changes with anything after which a reader would misread the blocks, the stemmer too.
pub const FORMAT: u8 = 10;
/// Rises with that, and whenever files are read or cut into words otherwise. An indexer then reads them all anew.
pub const READING: u8 = 12;

/// The stems of a document's words in order, which is what a reference ranking should be given.
pub fn stems(text: &str) -> Vec<String> {
    let words = words::split(text);
    readings::Readings::new(&words).likeliest().map(|(_, reading)| words::stem(&reading.text)).collect()
}
