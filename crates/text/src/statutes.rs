//! The federal codes, whose names are written in many ways.

use crate::words::Word;

/// As in `U. S. C. A.` and `Code of Federal Regulations`.
const MOST_WORDS: usize = 4;
const SECTION: [&str; 5] = ["section", "sections", "sec", "secs", "ss"];

/// Each code's spellings, with their letters run together. The first stands for all.
const CODES: [&[&str]; 2] = [
    &["usc", "usca", "uscs", "uscode", "unitedstatescode", "uscodeann", "unitedstatescodeannotated"],
    &["cfr", "codeoffederalregulations", "codefedregs", "codeoffedregs"],
];

fn code(letters: &str) -> Option<&'static str> {
    CODES.iter().find(|spellings| spellings.contains(&letters)).map(|spellings| spellings[0])
}

pub fn is_code(letters: &str) -> bool {
    code(letters).is_some()
}

/// The code that is named here after a title's number, and the place of the last word before its section's number.
pub fn code_at(words: &[Word], at: usize) -> Option<(&'static str, usize)> {
    words[at].text.starts_with(['u', 'c']).then_some(())?;
    words[at.checked_sub(1)?].number()?;
    let letters = |last: usize| words[at..=last].iter().map(|word| &*word.text).collect::<String>();
    let (code, last) =
        (at..words.len().min(at + MOST_WORDS)).rev().find_map(|last| Some((code(&letters(last))?, last)))?;
    Some((code, last + usize::from(words.get(last + 1).is_some_and(|next| SECTION.contains(&&*next.text)))))
}
