//! Turns a document's bytes into what the index keeps of it.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::offload;
use lanternfold_protocol::trust::Digest;
use lanternfold_text::{Extent, Text};

use crate::indexer::cache::Cache;
use crate::pdf::{self, Sandbox};

/// What one document's bytes came to.
#[derive(Clone)]
pub struct Reading {
    /// The hash of its bytes, under which the cache has its text if it has any words.
    pub content: Digest,
    pub extent: Extent,
    pub is_pdf: bool,
    /// Why the sandbox gave no verdict. The document has no text until it is read again.
    pub failure: Option<Arc<io::Error>>,
}

/// `earlier` is what the same name held before. A PDF that was found unreadable is tried again only after a restart.
pub async fn read(
    document: Vec<u8>,
    earlier: Option<Reading>,
    cache: Arc<Cache>,
    pdfs: Arc<Sandbox>,
) -> io::Result<Reading> {
    let (document, own_cache) = (Bytes::from(document), cache.clone());
    let is_pdf = pdf::may_be(&document);
    let content = Digest::of(&document);
    if let Some(earlier) = earlier.filter(|earlier| earlier.content == content) {
        return Ok(earlier);
    }
    if let Some(text) = offload(move || own_cache.get(content)).await {
        return Ok(Reading { content, extent: text.extent().clone(), is_pdf, failure: None });
    }
    let pdf = match pdfs.inspect(document.clone(), pdf::MAX_PAGES).await {
        Ok(pdf) => pdf,
        Err(error) => {
            return Ok(Reading {
                content,
                extent: Text::new("").extent().clone(),
                is_pdf,
                failure: Some(error.into()),
            });
        }
    };
    offload(move || {
        let text = match pdf {
            Some(pdf) => Text::of_pdf(&pdf.pages, &pdf.are_pictures, document.len()),
            // A text may speak of `%PDF-`, but the source of a PDF that cannot be read is no text.
            None if document.starts_with(b"%PDF-") => Text::new(""),
            None => of_plain(&document),
        };
        if text.extent().words > 0 {
            cache.put(content, &text)?;
        }
        Ok(Reading { content, extent: text.extent().clone(), is_pdf, failure: None })
    })
    .await
}

/// A file that is partly UTF-8 is read both as that and as Latin-1, since no guess is always right.
fn of_plain(document: &[u8]) -> Text {
    let text = as_text(document);
    let is_utf16 = matches!(document, [0xff, 0xfe, ..] | [0xfe, 0xff, ..]);
    let has_wide = || document.utf8_chunks().any(|run| !run.valid().is_ascii());
    if text.is_empty() || is_utf16 || str::from_utf8(document).is_ok() || !has_wide() {
        return Text::new(&text);
    }
    Text::of_either(&text, &if is_utf8(document) { as_latin1(document) } else { as_utf8(document) })
}

fn as_latin1(document: &[u8]) -> String {
    document.iter().copied().map(latin1).collect()
}

/// In fact Windows-1252, which has quotation marks, dashes and a few letters where Latin-1 has controls.
fn latin1(byte: u8) -> char {
    const FROM_0X80: &str = "€\u{81}‚ƒ„…†‡ˆ‰Š‹Œ\u{8d}Ž\u{8f}\u{90}‘’“”•–—˜™š›œ\u{9d}žŸ";
    byte.checked_sub(0x80).and_then(|at| FROM_0X80.chars().nth(at.into())).unwrap_or(byte.into())
}

/// Stray bytes are taken for Latin-1.
fn as_utf8(document: &[u8]) -> String {
    let runs = document.utf8_chunks();
    runs.flat_map(|run| run.valid().chars().chain(run.invalid().iter().copied().map(latin1))).collect()
}

/// UTF-8, UTF-16 with its mark, or else Latin-1. It is empty if it has more control characters than a text would.
fn as_text(document: &[u8]) -> String {
    let utf16 = |units: &[u8], read: fn([u8; 2]) -> u16| {
        String::from_utf16_lossy(&units.as_chunks().0.iter().copied().map(read).collect::<Vec<_>>())
    };
    let text = match document {
        [0xff, 0xfe, units @ ..] => utf16(units, u16::from_le_bytes),
        [0xfe, 0xff, units @ ..] => utf16(units, u16::from_be_bytes),
        _ if is_utf8(document) => as_utf8(document),
        _ => as_latin1(document),
    };
    let controls = text.bytes().filter(|byte| byte.is_ascii_control() && !byte.is_ascii_whitespace()).count();
    if controls * 100 > text.len() { String::new() } else { text }
}

/// But for stray bytes. Latin-1 can look like UTF-8 here and there, though never like its quotation marks and dashes.
fn is_utf8(document: &[u8]) -> bool {
    let wide = || document.utf8_chunks().flat_map(|run| run.valid().chars()).filter(|character| !character.is_ascii());
    let strays: usize = document.utf8_chunks().map(|run| run.invalid().len()).sum();
    wide().take(strays).count() == strays || wide().any(|character| ('‐'..='…').contains(&character))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_read_in_the_usual_encodings_and_other_files_have_none() {
        assert_eq!(as_text("Peña\n".as_bytes()), "Peña\n");
        assert_eq!(as_text(b"Pe\xf1a"), "Peña");
        assert_eq!(as_text(b"\xff\xfeP\0e\0\xf1\0a\0"), "Peña");
        assert_eq!(as_text(b"Pe\xc3\xb1a \xa7 1"), "Peña § 1");
        assert_eq!(as_text(b"Dale\xe2\x80\x99s \xa7\xa7 1"), "Dale’s §§ 1");
        assert_eq!(as_text(b"\xab\xa0lou\xe9\xa0\xbb"), "«\u{a0}loué\u{a0}»");
        assert_eq!(as_text(b"\x93harmless.\x9412 \x8cuvre \x80\x9f"), "“harmless.”12 Œuvre €Ÿ");
        assert_eq!(as_text(&(0..=255).collect::<Vec<u8>>()), "");
    }
}
