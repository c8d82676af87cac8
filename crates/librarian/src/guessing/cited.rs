//! Makes of a caption's name the one that the paper itself uses. A caption is in capitals, breaks words at the ends of its
//! lines, and has people's first names.

use super::lines::{in_title_case, is_prose};
use super::pattern;

const WORD: &str = r"\pL+(?:-\pL+)*";
/// A longer word in capitals is a judge's name or a heading, and no acronym.
const LONGEST_ACRONYM: usize = 5;

pub fn name(title: &str, text: &str) -> String {
    let title = as_in_running_head(title, text).unwrap_or_else(|| title.into());
    let has_acronyms = !has_parties_in_capitals(&title, text);
    let mut witnesses = Vec::new();
    for line in text.lines() {
        let words = pattern!("(?:JUSTICE )?", WORD, r"(?:, (?:C\. )?JJ?\.)?").find_iter(line).map(|word| word.as_str());
        let is_in_prose = std::cell::LazyCell::new(|| is_prose(line));
        witnesses.extend(words.filter(|word| word.contains(char::is_uppercase)).filter_map(|word| {
            let is_as_meant =
                word.contains(char::is_lowercase) || has_acronyms && word.len() <= LONGEST_ACRONYM && *is_in_prose;
            if is_as_meant { Some(word.to_owned()) } else { word.contains('-').then(|| in_title_case(word)) }
        }));
    }
    let respelled = |found: &regex::Captures| {
        let rest_of_party = title[found.get_match().end()..].split(" v. ").next().unwrap_or_default();
        let is_company = pattern!(r"\b(?:Inc|Co|Corp|Company|Corporation|LL[CP]|Ltd)\b").is_match(rest_of_party);
        let (word, capitals) = (&found[0], found[0].to_uppercase());
        let is_broken = !text.contains(&capitals);
        // Ada Coop is named after neither the ADA nor a Co-op.
        let fitting = witnesses.iter().filter(|other| {
            (is_company || other.contains(char::is_lowercase)) && (is_broken || other.to_uppercase() == capitals)
        });
        if text.contains(word) { word.to_owned() } else { spelling(word, fitting, is_company) }
    };
    pattern!(WORD).replace_all(&title, respelled).into()
}

/// Many pleadings have them so in their sentences too, where capitals then tell nothing.
fn has_parties_in_capitals(title: &str, text: &str) -> bool {
    let title = title.to_uppercase();
    let is_partys = |word: &str| word.len() > 1 && title.split([' ', ',', '.']).any(|own| own == word);
    let capitals =
        pattern!(r"(?:(?i:plaintiff|defendant|petitioner|respondent)s?,? )?\b\p{Lu}{2,}(?:,? \p{Lu}{2,})*\b");
    text.lines()
        .filter(|line| is_prose(line))
        .flat_map(|line| capitals.find_iter(line))
        .any(|run| run.len() > LONGEST_ACRONYM && run.as_str().split([' ', ',']).any(is_partys))
}

/// `Regal-Beloit` for `Regalbeloit` if the text's other words agree on that, and `IMS` for a company's `Ims`.
fn spelling<'a>(word: &str, witnesses: impl Iterator<Item = &'a String>, is_company: bool) -> String {
    fn letters(word: &str) -> impl Iterator<Item = char> {
        word.chars().filter(|&letter| letter != '-').flat_map(char::to_lowercase)
    }
    // Few words are a vowel and two consonants, and many acronyms are.
    let is_word = pattern!(
        "^(?:Act|Add|All|Alt|And|Ann|Ant|App|Apt|Ar[ckmt]|As[hks]|Eck|Egg|El[kms]|En[dgt]|Es[qt]|Ex[pt]|Ill|In[cdknstv]|Its|",
        "Off|Old|Or[gr]|Ott|Ow[ln])$"
    );
    let mut others = witnesses.filter(|other| letters(other).eq(letters(word)));
    match others.next() {
        Some(first) if word.starts_with(char::is_uppercase) && others.all(|other| other == first) => first.clone(),
        _ if is_company && pattern!("^[AEIOU][b-z&&[^eiouy]]{2}$").is_match(word) && !is_word.is_match(word) => {
            word.to_uppercase()
        }
        _ => word.into(),
    }
}

/// Each party without the words that the head of a later page leaves off its start.
fn as_in_running_head(title: &str, text: &str) -> Option<String> {
    let head = pattern!(r"\x0c\s*\d{1,3}\s+(\S.*?) v\. (\S+(?: \S+)*)").captures(text)?;
    let shortened = |party: &str, short: &str| {
        let own = pattern!(r",? (?:[JS]r\.|II|III|IV)$").replace(party, "");
        let mut ends = own.match_indices(' ').map(|(at, _)| &own[at + 1..]);
        ends.find(|end| end.to_lowercase() == short.to_lowercase()).unwrap_or(party).to_owned()
    };
    let (first, second) = title.split_once(" v. ")?;
    Some(format!("{} v. {}", shortened(first, &head[1]), shortened(second, &head[2])))
}
