//! From a file's bytes to its text. Lists of details, headings and the index all take it from here.

use std::borrow::Cow;

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use encoding_rs::{Encoding, WINDOWS_1252};
use itertools::Itertools;

use crate::garbled;

/// The text of a file.
pub struct Decoded<'a> {
    /// Without a byte order mark.
    pub text: Cow<'a, str>,
    /// The encoding that it was read in, unless it is sound Unicode. Nothing in a file says which code page it has.
    pub assumed: Option<&'static str>,
}

/// Reads a file as a browser would: as UTF-8, UTF-16 with its mark, or a code page such as Windows-1252.
/// `None` if it has more control characters than a text would.
pub fn decode(file: &[u8]) -> Option<Decoded<'_>> {
    decode_declared(file, None)
}

/// The same for a web page or a part of a mail, which may name its encoding. Templates often name the wrong one, so the
/// bytes have the say on whether it is UTF-8.
pub fn decode_declared<'a>(file: &'a [u8], name: Option<&str>) -> Option<Decoded<'a>> {
    let is_credible = |named: &&'static Encoding| match named.output_encoding() == encoding_rs::UTF_8 {
        true => *named == encoding_rs::UTF_8 && file.utf8_chunks().any(|chunk| !chunk.valid().is_ascii()),
        false => file.is_ascii() || str::from_utf8(file).is_err(),
    };
    let named = name.and_then(|name| Encoding::for_label(name.as_bytes())).filter(is_credible);
    let declared = Encoding::for_bom(file).map(|(encoding, _)| encoding).or(named);
    // Guessing takes 20 ms for a slot's worth, so it is kept for what could be a text in a code page.
    let encoding = match declared {
        Some(encoding) => encoding,
        None if str::from_utf8(file).is_ok() => encoding_rs::UTF_8,
        // No byte becomes more than three.
        None if !has_few_controls(file, 3 * file.len()) => return None,
        None if is_a_mixture(file) => {
            let runs = file
                .utf8_chunks()
                .map(|run| run.valid().to_owned() + &WINDOWS_1252.decode_without_bom_handling(run.invalid()).0);
            let text = String::from_iter(runs);
            let assumed = Some(WINDOWS_1252.name());
            return has_few_controls(text.as_bytes(), text.len()).then(|| Decoded { text: text.into(), assumed });
        }
        None => {
            let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
            detector.feed(file, true);
            // Where the bytes leave it open, a file is taken to come from an American office.
            detector.guess(Some(b"us"), Utf8Detection::Allow)
        }
    };
    let (text, encoding, has_errors) = encoding.decode(file);
    let is_guess = named.is_none() && encoding.output_encoding() != encoding_rs::UTF_8;
    let assumed = (has_errors || is_guess).then(|| encoding.name());
    has_few_controls(text.as_bytes(), text.len()).then_some(Decoded { text, assumed })
}

/// Whether it is Western text in UTF-8 with bytes of Windows text among it. A code page can look like UTF-8 here and there, as
/// `É’` does, but not like its small accented letters or its punctuation.
fn is_a_mixture(file: &[u8]) -> bool {
    let wide = || file.utf8_chunks().flat_map(|run| run.valid().chars()).filter(|sign| !sign.is_ascii());
    let strays: usize = file.utf8_chunks().map(|run| run.invalid().len()).sum();
    // `IRMÃ»` would read `IRMû`.
    let is_sure = |(before, sign, after): (char, char, char)| {
        matches!(sign, '‐'..='…') || matches!(sign, 'à'..='ÿ') && (before.is_lowercase() || after.is_lowercase())
    };
    file.utf8_chunks().any(|run| [' '].into_iter().chain(run.valid().chars()).chain([' ']).tuple_windows().any(is_sure))
        && (wide().all(|sign| matches!(sign, '\u{a0}'..='ſ' | '‐'..='™')) || wide().count() > 4 * strays)
        && file.iter().filter(|byte| byte.is_ascii_alphabetic()).count() > strays
}

fn has_few_controls(bytes: &[u8], length: usize) -> bool {
    bytes.iter().filter(|byte| byte.is_ascii_control() && !byte.is_ascii_whitespace()).nth(length / 100).is_none()
}

impl Decoded<'_> {
    /// The first word that speaks against the assumed encoding, such as `JosŽ`, after the number of its line.
    pub fn garbled_word(&self) -> Option<(usize, &str)> {
        self.assumed?;
        let opens_no_quote = !self.text.contains(['‘', '`', '\'']);
        let may_open_alike = self.text.contains(" ’");
        let is_garbled = |word: &&str| {
            garbled::is_misspelt(word) || opens_no_quote && garbled::must_close_a_quote(word, may_open_alike)
        };
        let mut lines = (1..).zip(self.text.lines().flat_map(|line| line.split('\r')));
        lines.find_map(|(number, line)| {
            let mut words = line.split([' ', '\t', ',', ';', '|', '"']);
            let is_spanish = |&(before, word): &(&str, &str)| garbled::is_a_spanish_noun(before, word);
            let spanish = words.clone().tuple_windows().find(is_spanish).map(|(_, word)| word);
            Some((number, words.find(is_garbled).or(spanish)?))
        })
    }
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
                let decoded = decode(&file).unwrap();
                assert_eq!((&*decoded.text, decoded.garbled_word()), (text, None));
            }
        }
        assert!(decode(&(0..=255).collect::<Vec<u8>>()).is_none());
    }

    #[test]
    fn stray_bytes_of_windows_text_do_not_spoil_utf8() {
        for (file, text) in [
            (&b"Pe\xc3\xb1a \xa7 1"[..], "Peña § 1"),
            (b"Dale\xe2\x80\x99s \xa7\xa7 1", "Dale’s §§ 1"),
            (b"Jos\xc3\xa9 Pe\xf1a", "José Peña"),
            (b"it\xe2\x80\x99s \xa7 5", "it’s § 5"),
            (b"\xab\xa0lou\xe9\xa0\xbb", "«\u{a0}loué\u{a0}»"),
            (b"A IRM\xc3\x92S de Jo\xe3o", "A IRMÃ’S de João"),
            (b"\xabA minha IRM\xc3\xbb fez a a\xe7\xe3o", "«A minha IRMÃ» fez a ação"),
        ] {
            let decoded = decode(file).unwrap();
            assert_eq!((&*decoded.text, decoded.garbled_word()), (text, None));
        }
    }

    #[test]
    fn a_code_page_that_no_browser_knows_and_a_mixture_show_in_a_garbled_word() {
        let names = "José|Muñoz|Peña|García|López|Ramón|Rodríguez|O’Hare|Müller|François|Sánchez|Émile|“The end”|§ 5|\
            Martín|Joaquín|Víctor|Raúl|Jesús|Björn|Noël|Zoë|señor|acción";
        let macintosh = names.split('|').map(|name| encoding_rs::MACINTOSH.encode(name).0.into_owned());
        let dos = [
            &b"Jos\x82"[..],
            b"Mu\xa4oz",
            b"Garc\xa1a",
            b"L\xa2pez",
            b"M\x81ller",
            b"Bj\x94rn",
            b"S\xa0nchez",
            b"Tom\xa0s",
        ];
        let mixed = [&b"Jos\xc3\xa9 Pe\x96a"[..], b"it\xe2\x80\x99s Mu\xa4oz"];
        for name in macintosh.chain(dos.into_iter().chain(mixed).map(Vec::from)) {
            let file = [b"name,title\ra.txt,", &name[..], b" v. Ash\r"].concat();
            let decoded = decode(&file).unwrap();
            assert_eq!(decoded.garbled_word().map(|(line, _)| line), Some(2), "{}", decoded.text);
        }
        assert_eq!(decode(b"\xef\xbb\xbfAna Pe\xf1a").unwrap().garbled_word(), Some((1, "Pe\u{fffd}a")));
    }

    #[test]
    fn the_punctuation_of_a_windows_text_is_not_garbled() {
        let text = "The Court—a body—held “O’Hare’s Ass’n” and the Comm’r to the Attorney–client rule…in Hawai‘i, \
            §\u{a0}5, ¶¶ 2–3, Acme® and Hart–Scott, for MUÑOZ, d’Été and McÉwan at 5°C.† ¿Qué? ½ £5 €6";
        assert_eq!(decode(&encoding_rs::WINDOWS_1252.encode(text).0).unwrap().garbled_word(), None);
    }
}
