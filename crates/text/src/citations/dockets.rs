//! The docket numbers of district courts, which each court writes in its own way.

use std::ops::Range;

use super::tokens::{self, Kind, Token, has_only};

/// The kinds of case, and how each is written.
const KINDS: [(&str, &[&str]); 6] = [
    ("cv", &["cv", "civ", "civil", "c"]),
    ("cr", &["cr", "crim", "criminal"]),
    ("mc", &["mc"]),
    ("md", &["md"]),
    ("mj", &["mj", "mag"]),
    ("bk", &["bk"]),
];

/// `1:22-cv-08841-ABC`, `22 Civ. 8841` and `CV 22-8841` are one number.
#[derive(Clone)]
pub struct Docket {
    /// In bytes, with the judges' initials and a defendant's number.
    pub range: Range<usize>,
    /// The court's office, which is often left out.
    pub office: Option<u32>,
    /// Its last two digits.
    pub year: u32,
    /// Such as `cv`.
    pub kind: &'static str,
    /// Its number in that year.
    pub serial: u32,
}

/// The docket numbers of district courts in a query, a name or a detail.
pub fn find_dockets(text: &str) -> Vec<Docket> {
    if !super::may_have_reference(text) {
        return Vec::new();
    }
    let (tokens, mut found) = (tokens::of(text), Vec::<Docket>::new());
    for first in 0..tokens.len() {
        if found.last().is_none_or(|last| last.range.end <= tokens[first].start) {
            found.extend(at(&tokens, first));
        }
    }
    found
}

/// Of the kinds of case.
pub fn spellings<'a>() -> impl Iterator<Item = &'a &'static str> {
    KINDS.iter().flat_map(|(_, spellings)| *spellings)
}

/// The one that begins with this token.
pub fn at(tokens: &[Token], first: usize) -> Option<Docket> {
    let office = tokens[first].number().filter(|&office| office < 10 && tokens[first].after == ":");
    let rest = &tokens[first + usize::from(office.is_some())..];
    let (year, kind, serial, rest) = match rest {
        [year, kind, serial, rest @ ..] if year.number().is_some() => (year, kind, serial, rest),
        [kind, year, serial, rest @ ..] if serial.before == "-" && (kind.text.len() > 1 || kind.after.is_empty()) => {
            (year, kind, serial, rest)
        }
        [kind, no, year, serial, rest @ ..] if no.is(&["no"]) && serial.before == "-" => (year, kind, serial, rest),
        _ => return None,
    };
    // `22 Md. 841` and `22 M.J. 841` are reports.
    let is_joined = office.is_some() || !kind.after.contains([' ', '.']);
    let (name, _) =
        KINDS.iter().find(|(name, spellings)| kind.is(spellings) && (is_joined || name.starts_with('c')))?;
    let is_close = [year.after, kind.after].iter().all(|gap| has_only(gap, "-–._"));
    let number =
        year.number().filter(|&number| is_close && (year.text.len() == 2 || (1950..2100).contains(&number)))?;
    let is_initials = |token: &&Token| {
        let is_set_off = token.before == "-" || token.before.trim() == "(" && token.after.starts_with(')');
        let most = if token.kind == Kind::Letters { 4 } else { 2 };
        token.text.len() <= most && is_set_off && !token.is(&["v"])
    };
    let end = rest.iter().take_while(is_initials).last().unwrap_or(serial).end();
    Some(Docket { range: tokens[first].start..end, office, year: number % 100, kind: name, serial: serial.number()? })
}
