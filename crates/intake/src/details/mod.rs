//! Where a document's details come from when it is uploaded: a writer's [`List`], and otherwise its heading, which the
//! librarian reads.

mod list;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use lanternfold_client::Heading;

pub use self::list::{EntryError, List, ListError, Row, split_citations};
use crate::pdf::Sandbox;

/// The start of the document as text. A PDF is parsed in the [`Sandbox`] alone, and one that cannot be read has none.
pub async fn heading(document: &Bytes, pdfs: &Sandbox) -> Option<Heading> {
    let (pdf_title, mut text) = match pdfs.inspect(document.clone(), Heading::PAGES).await {
        Some(pdf) => (Some(pdf.title.unwrap_or_default()), pdf.pages.concat()),
        None if document.starts_with(b"%PDF-") => return None,
        None => {
            let start = &document[..document.len().min(Heading::MAX_TEXT_BYTES)];
            (None, start.utf8_chunks().next()?.valid().to_owned())
        }
    };
    text.truncate(text.floor_char_boundary(Heading::MAX_TEXT_BYTES));
    Some(Heading { pdf_title, text })
}
