//! Plain letters for accented and foreign ones. The search of names, the search of the text and Find share one table.

use crate::words::without_unseen;

/// `ss` for `ß`, and `L` for `Ł`. An ideograph stays as it is, since in a text too many share one sound.
pub fn plain_letters(letter: char) -> impl Iterator<Item = char> {
    let is_spelled = |plain: &&str| !plain.ends_with(' ') && plain.contains(|one: char| one.is_ascii_alphanumeric());
    let plain = if letter.is_ascii() { None } else { deunicode::deunicode_char(letter).filter(is_spelled) };
    plain.unwrap_or_default().chars().filter(char::is_ascii_alphanumeric).chain(plain.is_none().then_some(letter))
}

/// How an ordinal may end, and how it is kept: lawyers write both 2nd and 2d.
const ORDINALS: [(&str, &str); 5] = [("st", "st"), ("nd", "d"), ("rd", "d"), ("d", "d"), ("th", "th")];

/// Calls `found` with each word of a name and the text that follows it. A word is a run of letters in lower-case ASCII, a number
/// without its leading zeros, or an ordinal such as `9th`.
pub fn split_name(text: &str, mut found: impl FnMut(&str, &str)) {
    let text = without_unseen(text);
    // They would become letters.
    let text = if text.is_ascii() { text } else { text.replace(['§', '¶'], " ").into() };
    let text = deunicode::deunicode_with_tofu_cow(&text, " ");
    let bytes = text.as_bytes();
    let end_of = |start: usize, is_in: fn(&u8) -> bool| start + bytes[start..].iter().take_while(|b| is_in(b)).count();
    let (mut at, mut word) = (0, String::with_capacity(32));
    while let Some(&first) = bytes.get(at) {
        let start = at;
        word.clear();
        if first.is_ascii_alphabetic() {
            // O'Brien and Ass'n are one word each.
            at = end_of(start, |byte| byte.is_ascii_alphabetic() || *byte == b'\'');
            word.extend(bytes[start..at].iter().filter(|&&b| b != b'\'').map(|b| char::from(b.to_ascii_lowercase())));
            found(if matches!(&*word, "vs" | "versus") { "v" } else { &word }, &text[at..]);
        } else if first.is_ascii_digit() {
            at = end_of(start, u8::is_ascii_digit);
            word.push_str(&text[end_of(start, |byte| *byte == b'0').min(at - 1)..at]);
            let letters = &text[at..end_of(at, u8::is_ascii_alphabetic)];
            if let Some((_, ending)) = ORDINALS.iter().find(|(written, _)| letters.eq_ignore_ascii_case(written)) {
                word.push_str(ending);
                at += letters.len();
            }
            found(&word, &text[at..]);
        } else {
            at += 1;
            if first == b'&' {
                found("and", &text[at..]);
            }
        }
    }
}
