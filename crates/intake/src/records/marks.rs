//! A table may put other marks than double quotes around its values. Its rows would be read with those in them, and cut at
//! each line break, so it is refused whole.

use super::Quoting;
use super::cells::Cells;
use super::layout::{Heading, Use};
use crate::details::table::stands_for_nothing;

/// What they are called, and the opening and the closing one.
const MARKS: [(&str, &str, &str); 12] = [
    ("backticks (`)", "`", "`"),
    ("single quotes (')", "'", "'"),
    ("accents (´)", "´", "´"),
    ("carets (^)", "^", "^"),
    ("tildes (~)", "~", "~"),
    ("bars (|)", "|", "|"),
    ("thorns (þ)", "þ", "þ"),
    ("curly quotes (“ ”)", "“", "”"),
    ("curly quotes (‘ ’)", "‘", "’"),
    ("low quotes („ “)", "„", "“"),
    ("angle quotes (« »)", "«", "»"),
    ("escaped quotes (\\\")", "\\\"", "\\\""),
];
const WEIGHED_LINES: usize = 10_000;

fn is_between(open: &str, close: &str, cell: &str) -> bool {
    cell.strip_prefix(open).is_some_and(|rest| rest.ends_with(close))
}

/// One text may be a quotation. A name is none, and neither is every text.
fn are_all_between(open: &str, close: &str, column: &[&str], is_of_names: bool) -> bool {
    let cells = Vec::from_iter(column.iter().filter(|cell| !cell.is_empty() && !stands_for_nothing(cell)));
    let fewest = if is_of_names || open == "`" { 1 } else { 2 };
    cells.len() >= fewest && cells.iter().all(|cell| is_between(open, close, cell))
}

/// The marks that a list of details has around the values of one `column`. People put curly quotes around titles.
pub(crate) fn around_details(column: &[&str]) -> Option<&'static str> {
    let found =
        MARKS.into_iter().find(|&(_, open, close)| open == close && are_all_between(open, close, column, false));
    found.map(|(called, ..)| called)
}

/// The marks that a table has around its values, by its first `rows`.
pub fn around_values(heading: &Heading, rows: &[u8]) -> Option<&'static str> {
    let cells = |line| {
        let cells = Cells::read(line, true, heading.separator, Quoting::None).map_or(Vec::new(), |it| it.values);
        Vec::from_iter(cells.iter().map(|cell| String::from_utf8_lossy(cell.bytes.trim_ascii()).into_owned()))
    };
    let lines = rows.split(|byte| b"\r\n".contains(byte)).filter(|line| !line.is_empty());
    let lines = Vec::from_iter(lines.take(WEIGHED_LINES).map(cells));
    // From a double quote on, a line may lie within a value.
    let plain = lines.iter().take_while(|cells| !cells.iter().any(|cell| cell.starts_with('"'))).count();
    let is_a_row =
        |cells: &Vec<String>| heading.fits(cells.len()) && cells[heading.columns.len()..].concat().is_empty();
    let fits = |at: usize| lines.get(at).is_none_or(is_a_row);

    let found = MARKS.into_iter().find(|&(_, open, close)| {
        let encloses = |cell: &str| is_between(open, close, cell);
        let has_a_column = heading.columns.iter().enumerate().any(|(column, title)| {
            let cells = (0..plain).filter(|&at| fits(at)).filter_map(|at| lines[at].get(column));
            let cells = Vec::from_iter(cells.map(String::as_str));
            title.used != Use::None && are_all_between(open, close, &cells, title.used == Use::Name)
        });
        // Some programs enclose only a value that has a separator or a line break in it.
        let is_cut = |at: usize| {
            // Its next line may happen to fit. Few texts but such a one begin with their only backtick.
            let is_likely = |cell: &str| !(fits(at) && fits(at + 1)) || open == "`" && cell.matches(open).count() == 1;
            lines[at].iter().any(|cell| cell.starts_with(open) && !encloses(cell) && is_likely(cell))
        };
        let is_closed = |at: usize| lines[at..].iter().flatten().any(|cell| cell.ends_with(close) && !encloses(cell));
        let cut = (0..lines.len().min(plain + 1)).find(|&at| is_cut(at));
        has_a_column || cut.is_some_and(|at| is_closed(at) && (at < plain || lines[at][0].starts_with(open)))
    });
    found.map(|(called, ..)| called)
}
