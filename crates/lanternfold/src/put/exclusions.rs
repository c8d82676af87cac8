//! The patterns of `sync --exclude`.

use std::path::{MAIN_SEPARATOR, Path};

use anyhow::Result;
use globset::GlobBuilder;
use lanternfold_client::Name;
use regex::{Captures, Regex};

/// One pattern, as it was typed and [in one case](folded). It matches letter by letter, in either case.
/// Brackets and braces also stand for themselves, as in a folder `Doe [sealed]`.
#[derive(Clone)]
pub struct Pattern(Vec<Regex>, Vec<Regex>);

impl Pattern {
    pub fn new(text: &str) -> Result<Self> {
        let text = Name::composed(text.trim_end_matches('/'));
        let rooted = match text.contains('/') {
            true => text.trim_start_matches("./").trim_start_matches('/'),
            false => &format!("**/{text}"),
        };
        let as_itself =
            |found: &Captures| if found[0].len() == 1 { format!("[{}]", &found[0]) } else { found[0].into() };
        let mut readings = vec![rooted.to_owned()];
        for marks in [r"\\.|[\[\]]", r"\\.|[{}]", r"\\.|[\[\]{}]"] {
            readings.push(Regex::new(marks)?.replace_all(rooted, as_itself).into_owned());
        }
        readings.dedup();
        let literal = readings[1..].iter().filter_map(|reading| by_letters(reading).ok());
        let typed = [by_letters(rooted)?].into_iter().chain(literal).collect();
        // Folding may turn a range around, and a range needs none.
        Ok(Self(typed, readings.iter().filter_map(|reading| by_letters(&folded(reading)).ok()).collect()))
    }
}

/// Whether a path below the folder, or a folder that it is in, matches.
pub fn is_excluded(patterns: &[Pattern], path: &Path) -> bool {
    if patterns.is_empty() {
        return false;
    }
    let path = Name::composed(&path.to_string_lossy()).replace(MAIN_SEPARATOR, "/");
    let matches = |pattern: &Regex, path: &str| {
        let mut ends = path.match_indices('/').map(|(at, _)| at).chain([path.len()]);
        ends.any(|end| end > 0 && pattern.is_match(&path[..end]))
    };
    let in_one_case = folded(&path);
    patterns.iter().any(|Pattern(typed, folded)| {
        typed.iter().any(|typed| matches(typed, &path)) || folded.iter().any(|folded| matches(folded, &in_one_case))
    })
}

/// `globset` makes an expression over bytes, in which `?` is half of an `ñ`, and `Ñ` another letter. This is the same over letters.
fn by_letters(glob: &str) -> Result<Regex> {
    let glob = GlobBuilder::new(glob).literal_separator(true).build()?;
    let escapes = Regex::new(r"\\\\|((?:\\x[89a-f][0-9a-f])+)")?;
    let expression = escapes.replace_all(glob.regex().trim_start_matches("(?-u)"), |found: &Captures| {
        let Some(bytes) = found.get(1) else { return found[0].to_owned() };
        let bytes = bytes.as_str().split(r"\x").filter_map(|digits| u8::from_str_radix(digits, 16).ok());
        String::from_utf8_lossy(&Vec::from_iter(bytes)).into_owned()
    });
    Ok(Regex::new(&format!("(?is){expression}"))?)
}

/// For the letters whose other case is not one letter, or depends on the language: `ß` and `SS`, or `İ` and `i`.
fn folded(text: &str) -> String {
    text.to_uppercase().to_lowercase().replace("i\u{307}", "i")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_matches_letters_of_any_alphabet_in_either_case_however_they_are_spelled() {
        let matches = |pattern, path: &str| is_excluded(&[Pattern::new(pattern).unwrap()], path.as_ref());
        for (pattern, path, other) in [
            ("muñoz", "a/MUN\u{303}OZ/b.txt", "a/munoz/b.txt"),
            ("E\u{301}bauches/", "ébauches/plea.txt", "ébauches.txt"),
            ("Pe?a", "PEÑA", "Pe/a"),
            ("Garc[ií]a", "GARCÍA/notes", "Garcéa/notes"),
            ("[!é]t?", "Atë", "Été"),
            ("[а-я]ело", "ДЕЛО", "zело"),
            ("*.{bäk,tmp}", "c/d.BÄK", "c/d.bak"),
            ("./2019/**/草?.eml", "2019/a/b/草案.eml", "old/2019/草案.eml"),
            ("Doe [sealed]", "a/DOE [Sealed]/b.txt", "Doe [open]"),
            ("{old}/[2019] *.pdf", "{old}/[2019] Roe.pdf", "{old}/[2019] Roe.txt"),
            (r"*\[sealed\]*", "Doe [sealed].txt", "Exhibit [A].txt"),
            ("* [sealed].{txt,pdf}", "Doe [sealed].pdf", "Doe [sealed].eml"),
            ("straße", "STRASSE", "strase"),
            ("yıldız-inci", "YILDIZ-İNCİ", "yıldız"),
            (r"a\\xe9", r"a\xe9", "aé"),
        ] {
            assert!(matches(pattern, path) && !matches(pattern, other), "{pattern}");
        }
    }
}
