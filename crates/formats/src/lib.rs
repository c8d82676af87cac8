//! Finds the text of the files that an office writes: Word, OpenDocument, RTF, HTML and mail. Nothing here does I/O.
//!
//! What comes out is plain text, so showing it runs and loads nothing. A file chooses how much time and memory [`read`]
//! takes, so that runs only where PDFs are read: in `lanternfold-intake`'s sandbox, and as `lanternfold-viewer` in the page.

#![warn(missing_docs)]

mod fields;
mod html;
mod mail;
mod numerals;
mod open_document;
mod package;
mod pictures;
mod prose;
mod rtf;
mod signs;
#[cfg(test)]
mod tests;
mod word;
mod xml;

use lanternfold_pdf::Inspection;

use self::prose::Prose;

/// The words of a file, as whoever opens it would see them.
#[derive(Debug, PartialEq, Eq)]
pub struct Extract {
    /// A paragraph to a line, with an empty line between two. Notes follow the body.
    pub text: String,
    /// Whether something was left unread, such as an attachment or the end of a very long text. The text says where.
    pub is_partial: bool,
}

/// Whether a file begins as one of these formats does. This takes little time, whatever the file, and needs no sandbox.
pub fn is_known(file: &[u8]) -> bool {
    reader_of(file).is_some()
}

/// `None` if the file is damaged, locked or of another kind. Its bytes tell its kind, and not its name.
pub fn read(file: &[u8]) -> Option<Extract> {
    let mut prose = Prose::default();
    reader_of(file)?(file, &mut prose)?;
    Some(prose.finish())
}

type Reader = fn(&[u8], &mut Prose) -> Option<()>;

fn reader_of(file: &[u8]) -> Option<Reader> {
    let start = &file[..file.len().min(64 << 10)];
    let start = start.strip_prefix("\u{feff}".as_bytes()).unwrap_or(start).trim_ascii_start();
    if file.starts_with(b"PK\x03\x04") {
        Some(package::read)
    } else if start.starts_with(b"{\\rtf") {
        Some(rtf::read)
    } else if html::begins(start) {
        Some(html::read)
    } else if mail::begins(start) {
        Some(mail::read)
    } else {
        xml::begins(start).then_some(xml::read)
    }
}

/// As one page, which counts as a scan if there is more to the file than its text.
impl From<Extract> for Inspection {
    fn from(Extract { text, is_partial }: Extract) -> Self {
        Self { pages: vec![text], are_scans: vec![is_partial], ..Self::default() }
    }
}
