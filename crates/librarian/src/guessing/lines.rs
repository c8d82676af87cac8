//! Cuts the start of a court's paper into lines, and tells its headings from its sentences.

use super::parties::{ROLE, is_role};
use super::pattern;

/// The heading is over by then. The notices that some courts print above it stay below this many lines of sentences.
const MOST_LINES: usize = 120;
const MOST_PROSE_LINES: usize = 20;

/// Words that are in lower case in a name too.
const SMALL_WORDS: &str = "a an and at by de ex for from in of on re rel the to v";
/// Words with a vowel that are in capitals in a name too.
const INITIALS: &str = "AFL AT&T CIO EEOC EPA FDA FDIC FEC FERC II III INS IRS IV LPA NAACP NASA NCAA SEC US USA";

/// One column of one row, without the rules, borders and line numbers of a caption.
pub struct Line {
    pub text: String,
    /// It stands to the right of something, as the numbers and the court below do beside the parties.
    pub is_beside: bool,
    /// Its row has the border of a caption.
    pub is_boxed: bool,
    /// An empty row or a rule is between it and the line before in its column.
    pub is_apart: bool,
    pub row: usize,
}

pub fn of(text: &str) -> Vec<Line> {
    // Within a word a soft hyphen is not seen. Elsewhere it is what a PDF's hyphen has become.
    let text = pattern!(r"\u{ad}(\p{Ll})").replace_all(text, "$1").replace(['‐', '‑', '–', '−', '\u{ad}'], "-");
    let text = lanternfold_text::without_unseen(&text).into_owned();
    let text = if text.trim_start().starts_with('<') { without_tags(&text) } else { text };
    let text = pattern!(r"(?m)^( *vs?\.)\)").replace_all(&text, "$1 )");
    let rows: Vec<_> = pattern!(r"\r\n|[\r\n\x0c]").split(&text).collect();
    let line_number = |row: &str| row.split_whitespace().next()?.parse::<u8>().ok();
    let numbers: Vec<_> = rows.iter().filter_map(|row| line_number(row)).collect();
    let is_numbered = numbers.array_windows().filter(|[one, next]| one.checked_add(1) == Some(*next)).count() >= 6;

    let (mut lines, mut are_apart, mut right_edge) = (Vec::new(), [true; 2], None);
    for (row, text) in rows.into_iter().enumerate() {
        let text = if is_numbered { pattern!(r"^\s*\d\d?(?:\s|$)").replace(text, "") } else { text.into() };
        let border = pattern!(r"(?:^|\s)(?:[)}\]:§|│┐┘*]|\)\(|\*\s\*)+(?:\s|$)").find(&text).map(|border| border.end());
        let columns = columns(&text);
        if columns.is_empty() && border.is_none() {
            are_apart = [true; 2];
        }
        for (number, (start, text)) in columns.into_iter().enumerate() {
            let is_indented = right_edge.is_some_and(|(edge, at)| edge >= 24 && start + 2 >= edge && row <= at + 3);
            let is_beside = number > 0 || border.map_or(is_indented && !is_versus(&text), |border| start >= border);
            if is_beside {
                right_edge = Some((start, row));
            }
            let is_apart = std::mem::take(&mut are_apart[usize::from(is_beside)]);
            lines.push(Line { text, is_beside, is_boxed: border.is_some(), is_apart, row });
        }
    }
    lines
}

fn without_tags(page: &str) -> String {
    let rows = pattern!(r"(?i)</?(?:p|div|br|tr|td|h\d|title|center|li)\b[^>]*>").replace_all(page, "\n");
    pattern!(r"<[^>]*>").replace_all(&rows, "").replace("&nbsp;", " ").replace("&amp;", "&")
}

/// Each with where it starts.
fn columns(row: &str) -> Vec<(usize, String)> {
    let between =
        pattern!(r"\s*(?:(?:^|\s)(?:[)}\]:§|│┐┘*]|\)\()+(?:\s+|$)|\s{3}\s*|\t\s*|-+ ?o+[0O]o+ ?-+|[_*=─-]{4,}[xX]?)");
    // A PDF's text may have only a space between its columns.
    let run_together = pattern!(
        r"^(.*?,|(?i:vs?\.?|.*\bcourt)|.* \d{4}\.) ((?i:(?:(?:case|record|docket|appeal|index|civil action|lc) )?nos?\.) ?\S*\d\S{3}.*|",
        r"[A-Z]{1,2}\d{5,6}|(?:[A-Z]-)?\d\d-\d{3,5}(?:-[a-z]{2})?|UNPUBLISHED|FOR PUBLICATION|OPINION\b.*)$",
    );
    let (mut columns, mut start) = (Vec::<(usize, String)>::new(), 0);
    for gap in between.find_iter(row).map(|gap| gap.range()).chain(std::iter::once(row.len()..row.len())) {
        let column = row[start..gap.start].trim_start_matches(['>', '*']).trim_end_matches(['*', '†', ' ']);
        let text = column.split_whitespace().collect::<Vec<_>>().join(" ");
        let is_page_number = text.len() <= 3 && text.bytes().all(|byte| byte.is_ascii_digit());
        let goes_on = |(_, last): &(usize, String)| {
            let is_between_parties = is_versus(&text) || columns.len() == 1 && last.ends_with(" v.");
            is_between_parties
                || is_role(&text) && !last.ends_with(',')
                || pattern!(r"(?i)(?:\bnos?\.|(?:number|filed|decided|re):)$").is_match(last)
        };
        if columns.last().is_some_and(goes_on) {
            columns.last_mut().expect("there is one").1 += format!(" {text}").trim_end();
        } else if let Some(parts) =
            run_together.captures(&text).filter(|parts| !parts[1].to_lowercase().ends_with("county,"))
        {
            columns.extend([(start, parts[1].into()), (start + parts[1].len(), parts[2].into())]);
        } else if text.contains(char::is_alphanumeric) && !is_page_number {
            columns.push((start, text));
        }
        start = gap.end;
    }
    columns
}

fn is_versus(column: &str) -> bool {
    pattern!(r"^(?i:-? ?(?:vs?\.?|versus|against) ?-?)$").is_match(column)
}

/// Those of the lines that the heading can be among.
pub fn head(lines: &[Line]) -> &[Line] {
    let prose = lines.iter().take(MOST_LINES).enumerate().filter(|(_, line)| is_prose(&line.text));
    let end = prose.map(|(at, _)| at).nth(MOST_PROSE_LINES).unwrap_or(lines.len());
    &lines[..end.min(MOST_LINES)]
}

/// Whether the line is part of a sentence.
pub fn is_prose(line: &str) -> bool {
    let words = line.split(' ').map(|word| word.trim_matches(|c: char| !c.is_alphanumeric()));
    let plain = words.filter(|word| word.len() > 1 && word.starts_with(char::is_lowercase));
    let is_of_caption =
        |word| is_among(SMALL_WORDS, word) || is_among("et al vs", word) || pattern!(ROLE).is_match(word);
    plain.filter(|word| !is_of_caption(word)).nth(2).is_some()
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
    pattern!(r"\pL[\pL&'’‘]*").replace_all(text, word).into()
}

fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}
