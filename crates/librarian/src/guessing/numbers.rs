//! Finds a paper's own docket number, date and citations, as apart from those of the cases that it mentions.

use lanternfold_protocol::catalog::{Date, DateHabits};

use super::lines::is_prose;
use super::pattern;

pub const DATE: &str = r"(?i:(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\.? ?\d{1,2}(?:st|nd|rd|th)?,? \d{4}|\d{1,2} (?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\.?,? \d{4}|\d{4}-\d\d-\d\d|\d{1,2}[/-]\d{1,2}[/-](?:\d{4}|\d\d)\b)";
/// A volume, a reporter and a page, or a court's own citation such as `2019 IL 123456` or `2012-Ohio-1234`.
pub const CITATION: &str = r"(?:\d{4}-[A-Z][A-Za-z]{1,4}-\d+|\d{4} [A-Z]{2,5}(?: App| Slip Op)?(?: \(\w+\))? ?\d+|\d{1,4} [A-Z][A-Za-z]{0,5}\.(?: ?(?:[A-Z][A-Za-z'’]{0,5}\.?|\d(?:d|th)))* \d{1,6})";
const DOCKET: &str = r"(?:[A-Z]{1,4}[- ]?){0,2}\d[\w:/-]*(?:,? (?:Orig\.|(?:Civ|Cr|C|CV|CR)\.? \d+))?";

/// The docket number or numbers that a line of a heading gives.
pub fn docket(line: &str) -> Option<String> {
    let labelled = pattern!(
        r"^\(?(?i:(?:(?:civil|civ\.|criminal|crim\.|action|case|docket|index|record|appeal|appellate|file|cause|bap|",
        r"c\.a\.|supreme court|court of appeals) )*(?:nos?\b|number\b|#)|(?:appellate )?case\b|docket\b)[.:#\s]*(",
        DOCKET,
        r"(?:(?:,|,? and|,? &) \d+-\d+)*)",
    );
    let alone = pattern!(r"^(\d:\d\d-[A-Za-z]{2}-[\w-]+|\d{2,4}-\d{3,5}(?:-[a-z]{2})?|[A-Z]\d{6})$");
    labelled.captures(line).or_else(|| alone.captures(line)).map(|found| found[1].trim_end_matches([':', '-']).into())
}

/// The day of the decision, or failing that of the filing.
pub fn date(head: &[String]) -> Option<Date> {
    let headings: Vec<_> = head.iter().map(|line| if is_prose(line) { "…" } else { line }).collect();
    let text = headings.join("\n");
    let patterns = [
        pattern!(r"(?i:decided|decision date|date of decision)[^\d\n]{0,18}?\s*(", DATE, ")"),
        pattern!(
            r"(?im:(?:^\W?|opinion |date |\d )(?:filed|dated?|entered|issued|released|rendered)(?: on| and \w+)?):?\s*(",
            DATE,
            ")"
        ),
    ];
    let alone = || {
        let is_of_hearing = |line| pattern!(r"(?i)(?:argued|submitted|heard):?$").is_match(line);
        let lines = headings.array_windows().filter(|[before, _]| !is_of_hearing(before));
        lines.filter_map(|[_, line]| pattern!(r"^[\[(]?(", DATE, r")[\])]?\.?$").captures(line)).next()
    };
    day(&patterns.iter().find_map(|pattern| pattern.captures(&text)).or_else(alone)?[1])
}

/// Those that stand on a line of their own in the heading, or after "Cite as" on any page. A slip opinion has none.
pub fn citations(head: &[String], lines: &[String]) -> Vec<String> {
    let alone = pattern!(r"^(", CITATION, r")(?:\(U\)|-U)?(?: \([^)]*\d{4}\))?$");
    let cite_as = pattern!(r"(?i:^\W?cite as|may be cited as):? .*?\b(", CITATION, ")");
    // A brief's table has those of other cases on lines of their own.
    let table = pattern!(
        r"(?i)^(?:(?:\d{1,2}\.?|[ivx]+\.|[a-z]\.) )?",
        r"(?:(?:table|index|list) of (?:\w+ ){0,2}(?:authorit(?:y|ies)|cases|citations|contents)\b|",
        r"(?:federal |state |supreme court |points and )?(?:authorities|cases|case law)",
        r"(?: cited)?:?(?: pages?(?:\(s\))?)?$)",
    );
    let found = head
        .iter()
        .take_while(|line| !table.is_match(line))
        .filter_map(|line| alone.captures(line))
        .chain(lines.iter().filter_map(|line| cite_as.captures(line)));
    let mut citations = Vec::new();
    for citation in found.map(|found| found[1].replace("U. S.", "U.S.")) {
        if !citations.contains(&citation) && !pattern!("^", DATE, "$").is_match(&citation) {
            citations.push(citation);
        }
    }
    citations
}

/// As American courts write it.
pub fn day(text: &str) -> Option<Date> {
    Date::as_written(text, DateHabits { is_day_first: Some(false), last_year: Some(2049) }).ok()
}
