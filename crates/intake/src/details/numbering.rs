//! Another name for a document whose own is taken.

use lanternfold_client::Name;

/// With its dot, an extension is shorter.
const EXTENSION_BYTES: usize = 8;

/// `brief (2).pdf` for `brief.pdf`, cut short if it must be.
pub fn numbered(text: &str, number: usize, parse: impl Fn(&str) -> Option<Name>) -> Option<Name> {
    let dot = text.rfind('.').filter(|&dot| text.len() - dot < EXTENSION_BYTES && !text[dot..].contains('/'));
    let (stem, extension) = text.split_at(dot.unwrap_or(text.len()));
    let ends = stem.char_indices().map(|(at, _)| at).chain([stem.len()]).rev();
    let mut names = ends.filter_map(|end| parse(&format!("{} ({number}){extension}", &stem[..end])));
    names.find(|name| name.of_text().is_some())
}

