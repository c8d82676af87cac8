//! Cuts the start of a court's paper into lines, and tells its headings from its sentences.

use lanternfold_protocol::catalog::Heading;

use super::pattern;

/// The heading is over by then. The notices that some courts print above it stay below this many lines of sentences.
const MOST_LINES: usize = 120;
const MOST_PROSE_LINES: usize = 20;

/// Words that are in lower case in a name too.
const SMALL_WORDS: &str = "a an and at by de ex for from in of on re rel the to v";
/// Words with a vowel that are in capitals in a name too.
const INITIALS: &str = "AT&T EEOC EPA FDA FDIC FEC FERC II III INS IRS IV NAACP NASA NCAA SEC US USA";

/// Lines without the rules, borders and line numbers of a caption. Each column is a line of its own.
pub fn of(text: &str) -> Vec<String> {
    let text = text[..text.floor_char_boundary(Heading::MAX_TEXT_BYTES)].replace(['‐', '‑', '–', '−', '\u{ad}'], "-");
    let columns = text.lines().flat_map(|line| pattern!(r"\s{4,}|\t|\s[):§|│┐┘](?:\s|$)|[_*=─-]{4,}x?").split(line));
    let tidy = |column: &str| {
        let column = column.trim_start_matches(|first: char| first.is_whitespace() || "):§|│>*".contains(first));
        column.trim_end_matches(['*', '†', ' ']).split_whitespace().collect::<Vec<_>>().join(" ")
    };
    let is_page_number = |line: &str| line.len() <= 3 && line.bytes().all(|byte| byte.is_ascii_digit());
    columns.map(tidy).filter(|line| line.contains(char::is_alphanumeric) && !is_page_number(line)).collect()
}

/// Those of the lines that the heading can be among.
pub fn head(lines: &[String]) -> &[String] {
    let prose = lines.iter().enumerate().filter(|(_, line)| is_prose(line));
    let end = prose.map(|(at, _)| at).nth(MOST_PROSE_LINES).unwrap_or(lines.len());
    &lines[..end.min(MOST_LINES)]
}

/// Whether the line is part of a sentence.
pub fn is_prose(line: &str) -> bool {
    let words = line.split(' ').map(|word| word.trim_matches(|c: char| !c.is_alphanumeric()));
    let plain = words.filter(|word| word.len() > 1 && word.starts_with(char::is_lowercase));
    plain.filter(|word| !is_among(SMALL_WORDS, word) && !is_among("et al", word)).count() >= 3
}

/// `SUPREME COURT OF OHIO` as `Supreme Court of Ohio`. Words that are not in capitals stay as they are.
pub fn in_title_case(text: &str) -> String {
    let word = |found: &regex::Captures| {
        let (word, is_first) = (&found[0], found.get_match().start() == 0);
        let (prefix, rest) = word.split_at(if word.starts_with("Mc") { 2 } else { 0 });
        let is_initials = is_among(INITIALS, word) || !word.contains(['A', 'E', 'I', 'O', 'U', 'Y']) && word.is_ascii();
        if rest.contains(char::is_lowercase)
            || rest.chars().count() < 2
            || is_initials && !is_among("LTD ST JR SR", word)
        {
            word.to_owned()
        } else if !is_first && is_among(SMALL_WORDS, &word.to_lowercase()) {
            word.to_lowercase()
        } else {
            let (prefix, rest) =
                pattern!("^(?:MC|O['’])").find(rest).map_or((prefix, rest), |it| rest.split_at(it.end()));
            let (first, rest) = rest.split_at(rest.ceil_char_boundary(1));
            [&prefix.replace("MC", "Mc"), first, &rest.to_lowercase()].concat()
        }
    };
    pattern!(r"\pL[\pL&'’]*").replace_all(text, word).into()
}

fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}
