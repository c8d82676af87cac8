//! Reads the name of a case before its citation, and its court and year after it.

use super::forms::MONTHS;
use super::tokens::has_only;
use super::{Cited, Parties};
use crate::courts::Forum;

/// A name begins no further before its citation, and a parenthesis with the year is no longer.
const MOST_NAME_BYTES: usize = 240;
const MOST_PARENTHESIS_BYTES: usize = 60;
const MOST_DOCKET_BYTES: usize = 80;
const BESIDE_A_DOCKET: [&str; 8] = ["slip", "op.", "at", "and", "&", "n.", "Civ.", ">"];
const CONNECTIVES: [&str; 14] =
    ["of", "the", "and", "for", "de", "del", "van", "von", "ex", "rel.", "&", "et", "al.", "al.,"];
const VERSUS: [&str; 4] = ["v.", "v", "vs.", "vs"];
const OPENINGS: [[&str; 2]; 3] = [["In", "re"], ["Ex", "parte"], ["Matter", "of"]];
const SIGNALS: [&str; 20] = [
    "See", "Cf.", "Compare", "But", "Accord", "In", "Under", "Like", "As", "Since", "Although", "Because", "After",
    "Before", "When", "While", "And", "Thus,", "Id.", "Ibid.",
];
/// What may follow a comma within a party's name.
const COMPANIES: [&str; 7] = ["Inc", "LLC", "LLP", "Ltd", "L.", "N.", "P."];

/// Gives each its parties and year, and drops an `ante` or `post` that follows no name.
pub fn add(text: &str, found: &mut Vec<Cited>) {
    let mut from = 0;
    // Parallel citations follow one another with only a comma, or California's bracket, between them.
    let ends: Vec<_> = found.iter().map(|cited| cited.citation.is_some()).collect();
    let mut has_citation = ends.array_windows().map(|[one, next]| *one && *next);
    let is_parallel = |one: &Cited, next: &Cited| {
        // Michigan, which writes no periods, parts them with semicolons.
        let reporters = [one, next].map(|cited| cited.citation.as_ref().map(|it| &it.volume.reporter));
        let is_michigans = reporters[0] != reporters[1] && !one.written.contains('.') && !next.written.contains('.');
        let signs = if is_michigans { ",[(;" } else { ",[(" };
        has_citation.next() == Some(true) && has_only(&text[one.pinned_end..next.range.start], signs)
    };
    for parallel in found.chunk_by_mut(is_parallel) {
        let (start, end) = (parallel[0].range.start, parallel[parallel.len() - 1].pinned_end);
        from = text.ceil_char_boundary(start.saturating_sub(MOST_NAME_BYTES)).max(from);
        let (before, year_before) = year_ending(&text[from..start]);
        let own_year = parallel.iter().flat_map(Cited::citations).map(|it| it.volume.number).find(|&it| is_year(it));
        // Georgia has the last in a parenthesis of its own.
        let is_enclosed = parallel.len() > 1 && text[start..end].rfind('(') > text[start..end].rfind(')');
        let after = text[end..].strip_prefix(')').filter(|_| is_enclosed).unwrap_or(&text[end..]);
        let year = year_after(after).or(year_before).or(own_year).map(|year| year as u16);
        let parties = parties_ending(before)
            .map(|at| Parties { range: from + at..from + before.len(), text: tidy(&before[at..]) });
        // California puts the parenthesis first. After a court's own numbering, as in Ohio, it has no year.
        let is_of_court =
            |inside: &&str| year_in(inside).is_some() || own_year.is_some() && inside.starts_with(char::is_numeric);
        let inside = parenthesis(after).filter(is_of_court).or(parenthesis(&text[from + before.len()..start]));
        let (court, day) = court_and_day(inside.unwrap_or_default());
        let forum = Forum::of(parallel.iter().flat_map(Cited::citations), court);
        let is_in_table = parallel[parallel.len() - 1].is_in_table;
        for cited in parallel {
            (cited.parties, cited.year, cited.day, cited.forum) = (parties.clone(), year, day, forum.clone());
            // A database's number beside the table's page is one decision's.
            let is_of_book = cited.citations().all(|it| !is_year(it.volume.number));
            cited.is_in_table = is_of_book && (cited.is_in_table || is_in_table);
        }
        from = end;
    }
    found.retain(|cited| cited.citation.is_some() || cited.parties.is_some());
}

/// The cases that are cited by their parties, a docket number, a court and a year, as a slip opinion is.
pub fn find_unreported(text: &str) -> Vec<Cited> {
    let at_number = |start: usize| {
        let rest = &text[start..text.floor_char_boundary(start + MOST_DOCKET_BYTES)];
        let (number, _) = rest.strip_prefix("No.").or(rest.strip_prefix("Nos."))?.split_once('(')?;
        let is_of_it = |word: &str| word.contains(char::is_numeric) || BESIDE_A_DOCKET.contains(&word);
        number.split_whitespace().all(is_of_it).then_some(())?;
        let end = start + rest.find('(')?;
        let (year, inside) = (year_after(&text[end..])?, parenthesis(&text[end..])?);
        let from = text.ceil_char_boundary(start.saturating_sub(MOST_NAME_BYTES));
        let before = year_ending(&text[from..start]).0;
        let (at, (court, day)) = (parties_ending(before)?, court_and_day(inside));
        Some(Cited {
            range: start..end,
            pinned_end: end,
            written: tidy(&text[start..end]),
            citation: None,
            other_half: None,
            suffix: None,
            parties: Some(Parties { range: from + at..from + before.len(), text: tidy(&before[at..]) }),
            year: Some(year as u16),
            day,
            forum: Some(Forum::of([], court)).filter(|forum| *forum != Forum::default())?,
            is_in_table: false,
            is_own: false,
        })
    };
    text.match_indices("No").filter_map(|(start, _)| at_number(start)).collect()
}

fn is_year(number: u32) -> bool {
    (1750..2100).contains(&number)
}

/// The words of a text and where each begins, without star pages and the numbers of lines.
fn words(text: &str) -> impl DoubleEndedIterator<Item = (usize, &str)> {
    let words = text.split(|one: char| one.is_whitespace() || "([—“\"".contains(one)).filter(|word| !word.is_empty());
    words.map(|word| (word.as_ptr().addr() - text.as_ptr().addr(), word)).filter(|&(at, word)| {
        let is_aside = word.starts_with('*') || word.len() <= 2 && text[..at].trim_end_matches(' ').ends_with('\n');
        !(word.bytes().all(|sign| sign == b'>') || is_aside && word.trim_matches([']', '*']).parse::<u32>().is_ok())
    })
}

/// On one line, with broken words mended.
fn tidy(name: &str) -> String {
    let mut tidy = String::new();
    for (_, word) in words(name) {
        if !tidy.ends_with(['-', '\u{ad}']) {
            tidy.push(' ');
        } else if word.starts_with(char::is_lowercase) {
            tidy.pop();
        }
        tidy += word;
    }
    tidy.trim_start().replace(['\u{ad}', '*'], "")
}

/// The year that ends a parenthesis at the start of `text`.
fn year_after(text: &str) -> Option<u32> {
    year_in(parenthesis(text)?)
}

fn year_in(parenthesis: &str) -> Option<u32> {
    parenthesis.rsplit(|one: char| !one.is_ascii_digit()).next()?.parse().ok().filter(|&year| is_year(year))
}

/// What is inside the one at the start of `text`. Texas has brackets within it: `(Tex. App.—Houston [1st Dist.] 2019)`.
fn parenthesis(text: &str) -> Option<&str> {
    let text = &text[..text.floor_char_boundary(MOST_PARENTHESIS_BYTES)];
    let (gap, rest) = text.split_once(['(', '['])?;
    let closing = if text[gap.len()..].starts_with('(') { ')' } else { ']' };
    Some(rest.split_once(closing)?.0).filter(|_| has_only(gap, ",]_*0123456789"))
}

/// Of `S.D.N.Y. Jan. 3, 2018`.
fn court_and_day(parenthesis: &str) -> (&str, Option<(u8, u8)>) {
    let year_digits = year_in(parenthesis).map_or(0, |_| 4);
    let undated = parenthesis[..parenthesis.len() - year_digits].trim_end().trim_end_matches(',');
    let dated = undated.rsplit_once(char::is_whitespace).and_then(|(rest, day)| {
        let (court, month) = rest.trim_end().rsplit_once(char::is_whitespace).unwrap_or(("", rest));
        let month = MONTHS.iter().position(|name| month.to_lowercase().starts_with(name))?;
        Some((court, Some((month as u8 + 1, day.parse().ok()?))))
    });
    dated.unwrap_or((undated, None))
}

/// The text without its last comma, or without the year that ends it as in `People v. Ames (1999)`.
fn year_ending(text: &str) -> (&str, Option<u32>) {
    let text = text.trim_end_matches(|one: char| one.is_whitespace() || one == ',');
    let dated = text.rfind('(').filter(|_| text.ends_with(')')).and_then(|at| Some((at, year_after(&text[at..])?)));
    dated.map_or((text, None), |(at, year)| (text[..at].trim_end(), Some(year)))
}

/// Where the name of a case begins that ends `text`. It takes words from the end for as long as they could be one.
fn parties_ending(text: &str) -> Option<usize> {
    let mut words = words(text).rev().peekable();
    let (mut start, mut has_versus, mut next) = (None, false, "");
    while let Some((at, word)) = words.next() {
        if OPENINGS.contains(&[word, next]) {
            return Some(at);
        }
        let before = words.peek().map_or("", |(_, before)| before);
        let is_broken = [before, word].iter().any(|half| half.ends_with(['-', '\u{ad}']));
        let is_name = word.chars().take(5).any(char::is_uppercase)
            || (!has_versus || VERSUS.contains(&next)) && word.trim_start_matches('#').starts_with(char::is_numeric);
        let is_versus = VERSUS.contains(&word);
        let is_joining =
            is_versus || is_broken || CONNECTIVES.contains(&word) || OPENINGS.iter().any(|it| it[1] == word);
        // A long word with a period ends a sentence, and a short one is an abbreviation.
        let is_last =
            word.strip_suffix('.').is_some_and(|it| it.chars().rev().take_while(char::is_ascii_lowercase).count() > 6);
        let ends_something = word.ends_with([';', ':', '”'])
            || is_last
            || has_versus && word.ends_with(',') && !COMPANIES.iter().any(|company| next.starts_with(company));
        let is_first_of_party = VERSUS.contains(&next);
        if !is_name && !is_joining
            || !is_first_of_party && (ends_something || has_versus && SIGNALS.contains(&word))
            || is_versus && has_versus
        {
            break;
        }
        if has_versus && is_name {
            start = Some(at);
        }
        has_versus |= is_versus;
        next = word;
    }
    start
}
