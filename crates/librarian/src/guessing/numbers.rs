//! Finds a paper's own docket number, date and citations, as apart from those of the cases that it mentions.

use lanternfold_protocol::catalog::{Date, DateHabits, Details};
use lanternfold_text::{Cited, find_citations};
use regex::Regex;

use super::courts::{Court, speaks_of_court_below};
use super::lines::{Line, is_prose};
use super::pattern;

pub const DATE: &str = r"(?i:\b(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\.? ?\d{1,2}(?:st|nd|rd|th)?,? \d{4}|\b\d{1,2} (?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\.?,? \d{4}|\b\d{4}-\d\d-\d\d\b|\b\d{1,2}[/-]\d{1,2}[/-](?:\d{4}|\d\d)\b)";
/// One token, and the further ones that some courts add: `1408 EDA 2019`, `318, 2021`, `45, September Term, 2020`.
const DOCKET: &str = r"(?:[A-Z]{1,4}[-. ]{0,2}){0,2}\d(?:[\w:/-]|[,.]\d)*(?: (?:[A-Z][A-Z.-]{0,6}|Civ\.?|Cr\.?) \d[\w-]*|,? \w+ Term,? \d{4}|, (?:19|20)\d\d(?:$|\b[^-])|,? Orig\b\.?)?";
const SUPREME_COURT: &str = "Supreme Court of the United States";
/// What a heading says of the court below takes no more lines.
const LINES_ON_COURT_BELOW: usize = 4;

/// How near a line is to what the heading says of the court below.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Nearness {
    Far,
    /// Only an empty row is between.
    Near,
    Within,
}

fn nearness(head: &[Line], at: usize, court: Option<&Court>) -> Nearness {
    let is_related = |&before: &usize| head[before].is_beside == head[at].is_beside || head[before].row == head[at].row;
    let mut is_apart = head[at].is_apart;
    for before in (0..at).rev().filter(is_related).take(LINES_ON_COURT_BELOW) {
        if court.is_some_and(|own| own.lines.contains(&before)) {
            break;
        }
        if speaks_of_court_below(head, before, court) {
            return if is_apart && head[before].row != head[at].row { Nearness::Near } else { Nearness::Within };
        }
        is_apart |= head[before].is_apart;
    }
    Nearness::Far
}

/// The docket number or numbers that a line of a heading gives.
pub fn docket_in(line: &str) -> Option<String> {
    let labelled = pattern!(
        r"^\(?(?i:(?:(?:civil|civ\.|criminal|crim\.|action|case|docket|index|record|appeal|appellate|file|cause|bap|",
        r"c\.a\.|supreme court|court of appeals) )*(?:nos?\b|number\b|#)|(?:appellate )?case\b|docket\b)[.:#\s]*(",
        DOCKET,
        r"(?:(?:,|,? and|,? &) [A-Z]{0,3}\d+-[\w-]+)*)(.*)",
    );
    let alone = pattern!(
        r"^(\d:\d\d-[A-Za-z]{2}-[\w-]+|\d\d(?:\d\d)?-\d{3,5}(?:-[a-z]{2})?|[A-HS]\d{6}|[AS]-\d\d-\d{3,4}|A\d\d-\d{4}|",
        r"SJC-\d{5}|(?:ED|SD|WD|SC)\d{5,6}|DA \d\d-\d{4}|[AS]\d\d[A-Z]\d{4})(?:\.(?: .*)?)?()$"
    );
    let found = labelled.captures(line).or_else(|| alone.captures(line))?;
    // Either the number goes on in a way that is not known, or it is an opinion's in a running head.
    let is_doubtful = pattern!(r"^(?:[ ,]+(?:[A-Z]{1,4} )?\d|,? of \d)").is_match(&found[2])
        || found[1].len() <= 3 && pattern!(r"^ ", DATE).is_match(&found[2]);
    (!is_doubtful).then(|| found[1].trim_end_matches([':', '-', ' ', ',', ')']).into())
}

pub fn docket(head: &[Line], court: Option<&Court>) -> Option<String> {
    let is_supreme = court.is_some_and(|court| head[court.lines.start].text.to_lowercase().contains("supreme"));
    let is_appellate = court.is_some_and(|it| {
        head[it.lines.clone()].iter().any(|line| pattern!("(?i)appe(?:al|llate)").is_match(&line.text))
    });
    let mut numbers = (0..head.len()).filter_map(|at| {
        let (line, next) = (&head[at], head[at + 1..].iter().find(|next| next.is_beside == head[at].is_beside));
        let is_broken = |next: &&Line| {
            pattern!(r"(?i)\bnos?\.:?$").is_match(&line.text)
                || pattern!(r"\. \d{1,4},?$").is_match(&line.text)
                    && pattern!(r"(?i)^\w+ term,? \d{4}$").is_match(&next.text)
        };
        let whole = next.filter(is_broken).map_or(line.text.clone(), |next| format!("{} {}", line.text, next.text));
        let is_a_rest = at > 0 && pattern!(r"(?i)\bnos?\.:?$").is_match(&head[at - 1].text);
        let is_of_appeals = is_supreme && pattern!(r"(?i)^\(?court of appeals").is_match(&whole);
        let is_of_trial = is_appellate && pattern!(r"(?i)^\(?(?:index|civil action)\b").is_match(&whole);
        // A running head has the opinion's number and its day.
        let is_in_head =
            at == 0 && head.get(1).is_some_and(|next| next.row == line.row && pattern!("^", DATE).is_match(&next.text));
        let is_anothers =
            |number: &String| is_a_rest || is_of_appeals || is_of_trial || is_in_head && number.len() <= 3;
        let number = docket_in(&whole).filter(|number| !is_anothers(number))?;
        let has_judge = |line: &Line| pattern!(r"(?i)\b(?:judge|chancellor)\b").is_match(&line.text);
        let has_judge_at = |at: usize| head.iter().any(|line| line.row == head[at].row && has_judge(line));
        match nearness(head, at, court) {
            // That court gives no number but its own.
            _ if court.is_some_and(|it| it.name.as_deref() == Some(SUPREME_COURT)) => Some((number, Nearness::Far)),
            Nearness::Far => Some((number, Nearness::Far)),
            _ if has_judge_at(at) => None,
            // The judge's name ends what is said of the court below.
            Nearness::Within if has_judge(&head[at - 1]) && docket_in(&head[at - 1].text).is_some() => {
                Some((number, Nearness::Near))
            }
            nearness => (nearness == Nearness::Near).then_some((number, nearness)),
        }
    });
    let (first, nearness) = numbers.next()?;
    (nearness == Nearness::Far || numbers.all(|(other, _)| other == first)).then_some(first)
}

/// Adds the numbers of the cases that a slip opinion's first note says are decided together with it, as far as they fit.
pub fn with_companions(mut all: String, text: &str) -> String {
    let note = pattern!(r"(?m)^ *\*\s*Together with Nos?\. [^\x0c]{0,600}").find(text).map_or("", |note| note.as_str());
    for found in pattern!(r"Nos?\.\s+(\d+)[–-]\s*(\d+)").captures_iter(note) {
        let number = format!("{}-{}", &found[1], &found[2]);
        if !all.contains(&number) && all.len() + ", ".len() + number.len() <= Details::MAX_DOCKET_BYTES {
            all = format!("{all}, {number}");
        }
    }
    all
}

/// The day of the decision, or failing that of the filing.
pub fn date(head: &[Line], court: Option<&Court>, this_year: u16) -> Option<Date> {
    let is_of_court_below = |at: usize| {
        let is_of_a_judgment = || pattern!(r"^(?:\p{Ll}|(?i:entered|dated))|^", DATE).is_match(&head[at].text);
        let has_own = pattern!(r"(?i)\bdecided\b").is_match(&head[at].text);
        !has_own && speaks_of_court_below(head, at, court)
            || is_of_a_judgment() && nearness(head, at, court) == Nearness::Within
    };
    let is_of_hearing =
        |at: usize| head[at + 1..].iter().take(3).any(|next| pattern!(r"(?i)^time:").is_match(&next.text));
    let is_outdated = |at: usize| {
        pattern!(r"(?i)\b(?:withdrawn|re-?filed|(?:prior|original|former|previous) opinion)\b").is_match(&head[at].text)
    };
    let is_passed_over =
        |at: usize| is_prose(&head[at].text) || is_outdated(at) || is_of_court_below(at) || is_of_hearing(at);
    let headings: Vec<_> = (0..head.len()).map(|at| if is_passed_over(at) { "…" } else { &head[at].text }).collect();
    let text = headings.join("\n");
    // Labels that stand side by side are a table's, whose dates follow in the same order.
    let table = pattern!(r"((?:(?i:(?:re)?(?:argued|submitted)|heard|decided|filed):?\s+){2,})((?:", DATE, r"\s*)*)");
    let in_table = table.captures_iter(&text).find_map(|table| {
        let labels: Vec<_> = table.get(1)?.as_str().split_whitespace().collect();
        let dates: Vec<_> = pattern!(DATE).find_iter(table.get(2)?.as_str()).collect();
        let at = labels.iter().position(|label| pattern!("(?i)decided|filed").is_match(label))?;
        (labels.len() == dates.len()).then(|| dates[at].as_str())
    });
    let labelled = table.replace_all(&text, "…\n");
    let decided =
        pattern!(r"(?i:decided|decision date|date of decision)(?i: on| and \w+)?:?\s*(?:\w+day, )?(", DATE, ")");
    let filed = pattern!(
        r"(?im:(?:^\W?|opinion |date |\d |[—-] ?|officially )",
        r"(?:filed|dated?|entered|issued|released|rendered|announced|delivered)(?: on| and \w+)?):?\s*(",
        DATE,
        ")"
    );
    let alone = || {
        let is_labelled = |line| pattern!(r"(?i)(?:argued|submitted|heard|denied|argument|:|\bon|…)$").is_match(line);
        let is_supreme_courts =
            |line: &str| line.starts_with('[') && court.is_some_and(|it| it.name.as_deref() == Some(SUPREME_COURT));
        let lines = headings.array_windows().filter(|[before, line]| is_supreme_courts(line) || !is_labelled(before));
        let dates = lines.filter_map(|[_, line]| pattern!(r"^[\[(]?(", DATE, r")[\])]?\.?$").captures(line));
        dates.map(|found| day(&found[1], this_year)).collect()
    };
    let after = |label: &Regex| Vec::from_iter(label.captures_iter(&labelled).map(|found| day(&found[1], this_year)));
    let kinds = [Vec::from_iter(in_table.map(|date| day(date, this_year))), after(decided), after(filed), alone()];
    // Of two days with the same kind of label, either may be another paper's.
    let days = kinds.into_iter().find(|days| !days.is_empty())?;
    let own = days[0].filter(|_| days.iter().all(|other| *other == days[0]))?;
    let mut all = head.iter().flat_map(|line| pattern!(DATE).find_iter(&line.text));
    let may_be_replaced = (0..head.len()).any(|at| is_outdated(at) && !is_prose(&head[at].text));
    (!may_be_replaced || all.all(|other| day(other.as_str(), this_year) <= Some(own))).then_some(own)
}

/// As American courts write it. None has ruled in the future.
pub fn day(text: &str, this_year: u16) -> Option<Date> {
    let habits = DateHabits { is_day_first: Some(false), last_year: Some(this_year) };
    Date::as_written(text, habits).ok().filter(|date| date.year() <= this_year)
}

/// Those in a line whose reporter is known.
pub fn citations_in(line: &str) -> impl Iterator<Item = Cited> {
    find_citations(line)
        .into_iter()
        .filter(|cited| cited.citation.as_ref().is_some_and(|it| it.is_known() && it.page.is_some()))
}

pub fn has_citation(line: &str) -> bool {
    line.contains(|c: char| c.is_ascii_digit()) && citations_in(line).next().is_some()
}

/// Those that stand on a line of their own in the heading, or after "Cite as" on any page. A slip opinion has none.
pub fn citations(head: &[Line], lines: &[Line], court: Option<&Court>) -> Vec<String> {
    // A brief's table has those of other cases on lines of their own.
    let table = pattern!(
        r"(?i)^(?:(?:\d{1,2}\.?|[ivx]+\.|[a-z]\.) )?",
        r"(?:(?:table|index|list) of (?:\w+ ){0,2}(?:authorit(?:y|ies)|cases|citations|contents)\b|",
        r"(?:federal |state |supreme court |points and )?(?:authorities|cases|case law)",
        r"(?: cited)?:?(?: pages?(?:\(s\))?)?$)",
    );
    let alone = (0..head.len()).take_while(|&at| !table.is_match(&head[at].text)).filter_map(|at| {
        let (text, is_in_sentence) = (&head[at].text, at > 0 && !head[at].is_apart && is_prose(&head[at - 1].text));
        let cited = citations_in(text).next().filter(|cited| cited.range.start == 0 && !is_in_sentence)?;
        let is_all = pattern!(r"^(?: \([^)]*\d{4}\))?$").is_match(&text[cited.range.end..]);
        (is_all && nearness(head, at, court) == Nearness::Far).then_some(cited)
    });
    let told = lines.iter().filter(|line| pattern!(r"(?i)^\W?cite as|may be cited as").is_match(&line.text));
    let mut citations = Vec::new();
    for cited in alone.chain(told.filter_map(|line| citations_in(&line.text).next())) {
        let citation = cited.written.replace("U. S.", "U.S.");
        if !citations.contains(&citation) {
            citations.push(citation);
        }
    }
    citations
}
