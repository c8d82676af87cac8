//! Where a document's details come from when it is uploaded: a writer's [`List`], and otherwise its heading, which the
//! librarian reads.

pub(crate) mod dates;
mod list;
pub(crate) mod row;
pub(crate) mod table;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use lanternfold_client::vetting::{self, FirstPages, Vetted};
use lanternfold_client::{Heading, Name};
use lanternfold_protocol::offload;

pub use self::list::{List, ListError};
pub use self::row::{EntryError, Row};
pub use self::table::Place;
use crate::pdf::{Inspection, MAX_PAGES, Sandbox};

/// [Looks at](vetting::vet) a document. A PDF is parsed in the [`Sandbox`] alone. It fails as [`Sandbox::inspect`] does.
pub async fn vet(name: &Name, document: &Bytes, pdfs: &Sandbox) -> std::io::Result<Vetted> {
    let mut pdf = pdfs.inspect(document.clone(), Heading::PAGES).await?;
    // Apart from the first pages, since a later one that is too hard to read does not make the file useless.
    if let Some(first) = pdf.take_if(|first| first.pages.len() == Heading::PAGES) {
        pdf = pdfs.inspect(document.clone(), MAX_PAGES).await?.or(Some(Inspection { is_partial: true, ..first }));
    }
    let pdf = pdf.map(|Inspection { title, pages, are_scans, is_partial, is_too_long }| FirstPages {
        title,
        pages,
        are_scans,
        is_partial,
        is_too_long,
    });
    let (name, document) = (name.clone(), document.clone());
    Ok(offload(move || vetting::vet(name.as_str(), &document, pdf)).await)
}
