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
/// It fails as [`Sandbox::inspect`] does.
pub async fn heading(document: &Bytes, pdfs: &Sandbox) -> std::io::Result<Option<Heading>> {
    let (pdf_title, mut text) = match pdfs.inspect(document.clone(), Heading::PAGES).await? {
        Some(pdf) => (Some(pdf.title.unwrap_or_default()), pdf.pages.concat()),
        None if document.starts_with(b"%PDF-") => return Ok(None),
        None => {
            let start = &document[..document.len().min(Heading::MAX_TEXT_BYTES)];
            let Some(run) = start.utf8_chunks().next() else { return Ok(None) };
            (None, run.valid().to_owned())
        }
    };
    text.truncate(text.floor_char_boundary(Heading::MAX_TEXT_BYTES));
    Ok(Some(Heading { pdf_title, text }))
}
