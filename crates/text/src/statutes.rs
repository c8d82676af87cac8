//! The federal codes, whose names are written in many ways.

use crate::words::Word;

/// As in `U. S. C. A.` and `Code of Federal Regulations`.
const MOST_WORDS: usize = 4;
const MOST_IN_A_LIST: usize = 24;
pub const SECTION: [&str; 5] = ["section", "sections", "sec", "secs", "ss"];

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

/// The places of the numbers of sections, as in `§ 1983`, `42 USC 1983` and `sections 1981(a), 1983 and 1985`. `after` gives
/// the places that may follow one.
pub fn sections(words: &[Word], after: impl Fn(usize) -> Vec<usize>) -> Vec<usize> {
    let is_number = |at: &usize| words[*at].text.starts_with(|first: char| first.is_ascii_digit());
    let mut places = Vec::from_iter(words.first().filter(|first| first.before.contains('§')).map(|_| 0));
    for (at, word) in words.iter().enumerate() {
        let sign = (word.gap.contains('§') || SECTION.contains(&&*word.text)).then_some(at);
        places.extend(sign.or_else(|| Some(code_at(words, at)?.1)).into_iter().flat_map(&after));
    }
    let with_others = |first: usize| {
        let are_several = words[first].before.contains("§§")
            || first.checked_sub(1).is_some_and(|before| ["sections", "secs", "ss"].contains(&&*words[before].text));
        let goes_on = move |at: &usize| {
            let Word { text, before, .. } = &words[*at];
            let is_part = before.ends_with('(');
            are_several
                && !before.contains(';')
                && !before.contains(". ")
                && if is_part {
                    text.len() <= 3
                } else {
                    is_number(at) || ["and", "or", "to", "through"].contains(&&**text)
                }
        };
        [first].into_iter().chain((first + 1..words.len()).take(MOST_IN_A_LIST).take_while(goes_on))
    };
    places.into_iter().filter(is_number).flat_map(with_others).filter(is_number).collect()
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
