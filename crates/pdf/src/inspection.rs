//! What a writer wants to know of a PDF before storing it: its metadata and its text.

use hayro::hayro_syntax::object::{self, Array, Dict};
use hayro::hayro_syntax::page::Page;
use serde::{Deserialize, Serialize};

use crate::{MAX_PAGES, MOST_PIXELS, MOST_PIXELS_A_PAGE, Pages, Pdf, notes};

/// The most characters kept of a title.
const TITLE_CHARACTERS: usize = 1000;
/// No PDF holds up an indexer for longer. They hold 350 pages at 300 dots to the inch.
const MOST_THOROUGH_PARTS: usize = 16;

/// What a PDF says of itself. Whoever made the PDF chose every word of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Inspection {
    /// The `Title` of its metadata, on one line.
    pub title: Option<String>,
    /// The text of each page that was asked for, with a line break after every line.
    pub pages: Vec<String>,
    /// For each of those, whether it is a picture whose words have not been read.
    pub are_scans: Vec<bool>,
    /// It [has unread parts](has_unread_parts), or words were left out for a pen's strokes.
    pub is_partial: bool,
    /// Whether it has more than [`MAX_PAGES`].
    pub is_too_long: bool,
}

/// Where the reading of a PDF is to go on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    page: usize,
    parts: usize,
}

impl Inspection {
    /// With the text of up to `most_pages` from its start, read at one go. A long scan's black bars are then not seen.
    pub fn of(pdf: &Pdf, most_pages: usize) -> Self {
        Self::part(pdf, most_pages, Progress { page: 0, parts: MOST_THOROUGH_PARTS }).0
    }

    /// As many more of those pages as can be searched for black areas at one go, and where to go on if any are left.
    /// Each part can then be given a limit on time of its own.
    pub fn part(pdf: &Pdf, most_pages: usize, from: Progress) -> (Self, Option<Progress>) {
        let (all, end, mut pixels) = (Pages::of(pdf), most_pages.min(pdf.pages().len()), 0);
        let texts = (from.page..end).map_while(|page| match from.parts {
            MOST_THOROUGH_PARTS.. => all.text(page),
            _ if pixels + MOST_PIXELS_A_PAGE > MOST_PIXELS => None,
            _ => all.text_within(page, MOST_PIXELS_A_PAGE).inspect(|text| pixels += text.pixels_searched),
        });
        let mut has_scribble = false;
        let texts = texts.inspect(|text| has_scribble |= text.has_scribble);
        let (pages, are_scans): (Vec<_>, _) = texts.map(|text| (text.plain(), text.is_scan)).unzip();
        let rest = Some(Progress { page: from.page + pages.len(), parts: from.parts + 1 }).filter(|it| it.page < end);
        let title = pdf.metadata().title.as_deref().and_then(decode_text);
        let title = title.map(|title| title.chars().take(TITLE_CHARACTERS).collect());
        let (is_partial, is_too_long) = (has_scribble || has_unread_parts(pdf), pdf.pages().len() > MAX_PAGES);
        (Self { title, pages, are_scans, is_partial, is_too_long }, rest)
    }

    /// All pages as one text, a form feed between two. `None` if they have no words, as in a scan.
    pub fn text(&self) -> Option<String> {
        Some(self.pages.join("\x0c")).filter(|text| text.contains(char::is_alphanumeric))
    }
}

/// Whether there is more to a PDF than its pages show: attached files, comments, a form that only Adobe's programs lay
/// out, or what was lost when it was cut off or damaged.
pub fn has_unread_parts(pdf: &Pdf) -> bool {
    let (catalog, file) = (notes::catalog(pdf.xref()), pdf.data().as_ref());
    let last = |mark: &[u8]| file.windows(mark.len()).rposition(|window| window == mark);
    let has_any =
        |within: &Dict<'_>, key| within.get::<Array<'_>>(key).is_some_and(|it| it.raw_iter().next().is_some());
    let attached = catalog.get::<Dict<'_>>("Names").and_then(|names| names.get("EmbeddedFiles")).unwrap_or_default();
    let form = catalog.get::<Dict<'_>>("AcroForm").unwrap_or_default();
    let is_lost = |page: &Page<'_>| {
        let contents = page.raw().get_ref("Contents");
        contents.is_some_and(|contents| pdf.xref().get::<object::Object<'_>>(contents.into()).is_none())
    };
    // No object comes after the last trailer, so a file that has got so far has lost no words.
    last(b"%%EOF").max(last(b"trailer")) < last(b" obj")
        || has_any(&attached, "Names")
        || has_any(&attached, "Kids")
        || form.contains_key("XFA") && (catalog.get("NeedsRendering") == Some(true) || !has_any(&form, "Fields"))
        || pdf.pages().iter().any(|page| is_lost(page) || notes::has_unread(page))
}

/// A text string is UTF-16 or UTF-8 if it begins with their mark, and otherwise in PDFDocEncoding (ISO 32000-2, 7.9.2).
pub(crate) fn decode_text(bytes: &[u8]) -> Option<String> {
    let text = match bytes {
        [0xfe, 0xff, units @ ..] => {
            String::from_utf16_lossy(&units.as_chunks().0.iter().copied().map(u16::from_be_bytes).collect::<Vec<_>>())
        }
        [0xef, 0xbb, 0xbf, text @ ..] => String::from_utf8_lossy(text).into(),
        _ => bytes.iter().copied().map(pdf_doc_character).collect(),
    };
    let words: Vec<_> = text.split(|c: char| c.is_whitespace() || c.is_control()).filter(|w| !w.is_empty()).collect();
    (!words.is_empty()).then(|| words.join(" "))
}

/// PDFDocEncoding is Latin-1 but for these.
fn pdf_doc_character(byte: u8) -> char {
    const FROM_0X80: &str = "•†‡…—–ƒ⁄‹›−‰„“”‘’‚™ﬁﬂŁŒŠŸŽıłœšž €";
    byte.checked_sub(0x80).and_then(|at| FROM_0X80.chars().nth(at.into())).unwrap_or(byte.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_title_is_read_in_each_encoding_and_put_on_one_line() {
        assert_eq!(decode_text(b"Comm\x90n \x85 Pe\xf1a\r\n v.\0X \xa0").unwrap(), "Comm’n – Peña v. X €");
        assert_eq!(decode_text(b"\xfe\xff\0P\0e\0\xf1\0a").unwrap(), "Peña");
        assert_eq!(decode_text("\u{feff}Peña".as_bytes()).unwrap(), "Peña");
        assert_eq!(decode_text(b" \t"), None);
    }
}
