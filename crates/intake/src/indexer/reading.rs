//! Turns a document's bytes into what the index keeps of it.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::offload;
use lanternfold_protocol::trust::Digest;
use lanternfold_text::{Extent, Text};
use sha2::{Digest as _, Sha256};

use crate::indexer::cache::Cache;
use crate::pdf::{self, Sandbox};

/// What one document's bytes came to.
pub struct Reading {
    /// The hash of its bytes, under which the cache has its text if it has any words.
    pub content: Digest,
    pub fingerprint: [u8; 16],
    pub extent: Extent,
    pub is_pdf: bool,
    /// Why the sandbox gave no verdict. The document has no text until it is read again.
    pub failure: Option<Arc<io::Error>>,
}

/// What a reader tells one version of a document from another by. Browsers have this hash built in.
pub fn fingerprint(document: &[u8]) -> [u8; 16] {
    Sha256::digest(document).as_slice().as_chunks().0[0]
}

/// A PDF that was found unreadable is tried again only when all documents are, as by `index`.
pub async fn read(document: Vec<u8>, cache: Arc<Cache>, pdfs: Arc<Sandbox>) -> io::Result<Reading> {
    let (document, own_cache) = (Bytes::from(document), cache.clone());
    let is_pdf = pdf::may_be(&document);
    let (content, fingerprint) = (Digest::of(&document), fingerprint(&document));
    // Tesseract may have been installed since.
    let may_have_more =
        |text: &Text| is_pdf && pdfs.reads_scans() && text.extent().lacks_text && !text.is_machine_read();
    if let Some(text) = offload(move || own_cache.get(content)).await.filter(|text| !may_have_more(text)) {
        return Ok(Reading { content, fingerprint, extent: text.extent().clone(), is_pdf, failure: None });
    }
    let inspection = async {
        let Some(mut read) = pdfs.inspect(document.clone(), pdf::MAX_PAGES).await? else { return Ok(None) };
        let is_machine_read = is_pdf && pdfs.read_scans(&document, &mut read).await?;
        // What lies beyond the pages counts as one more that was not read.
        read.are_scans.push(read.is_partial || read.is_too_long);
        io::Result::Ok(Some((read, is_machine_read)))
    };
    let pdf = match inspection.await {
        Ok(pdf) => pdf,
        Err(error) => {
            return Ok(Reading {
                content,
                fingerprint,
                extent: Text::new("").extent().clone(),
                is_pdf,
                failure: Some(error.into()),
            });
        }
    };
    offload(move || {
        let text = match pdf {
            Some((pdf, true)) => Text::of_pdf(&pdf.pages, &pdf.are_scans, document.len()).machine_read(),
            Some((pdf, false)) if is_pdf => Text::of_pdf(&pdf.pages, &pdf.are_scans, document.len()),
            Some((read, false)) => {
                Text::of_extract(&read.pages.concat(), read.are_scans.contains(&true), document.len())
            }
            // A text may speak of `%PDF-`, but the source of a PDF that cannot be read is no text.
            None if document.starts_with(b"%PDF-") => Text::new(""),
            None => Text::of_bytes(&document),
        };
        if text.extent().words > 0 {
            cache.put(content, &text)?;
        }
        Ok(Reading { content, fingerprint, extent: text.extent().clone(), is_pdf, failure: None })
    })
    .await
}
