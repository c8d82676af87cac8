//! From a file's bytes to its text. Lists of details, headings and the index all take it from here.

use std::borrow::Cow;

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};

/// The text of a file, as a browser would read it: UTF-8, UTF-16 with its mark, or a code page such as Windows-1252.
/// `None` if it has more control characters than a text would.
pub fn decode(file: &[u8]) -> Option<Cow<'_, str>> {
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
    detector.feed(file, true);
    // Where the bytes leave it open, a file is taken to come from an American office.
    let (text, ..) = detector.guess(Some(b"us"), Utf8Detection::Allow).decode(file);
    let controls = text.bytes().filter(|byte| byte.is_ascii_control() && !byte.is_ascii_whitespace()).count();
    (controls * 100 <= text.len()).then_some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_read_in_the_usual_encodings_and_other_files_have_none() {
        for text in
            ["Peña\n", "René Côté", "NESTLÉ’S brand and Muñoz.", "“harmless.”12 Œuvre § 5", "Søren Åberg", "João"]
        {
            let utf16 = |order: fn(u16) -> [u8; 2]| format!("\u{feff}{text}").encode_utf16().flat_map(order).collect();
            let windows = encoding_rs::WINDOWS_1252.encode(text).0.into();
            let marked = format!("\u{feff}{text}").into();
            for file in [Vec::from(text), marked, windows, utf16(u16::to_le_bytes), utf16(u16::to_be_bytes)] {
                assert_eq!(decode(&file).as_deref(), Some(text));
            }
        }
        assert_eq!(decode(&(0..=255).collect::<Vec<u8>>()), None);
    }
}
