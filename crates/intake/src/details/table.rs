//! Cuts a list of details into entries, whether it is JSON or a table as people and spreadsheets save one.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fmt;
use std::sync::LazyLock;

use regex::Regex;
use serde_json::{Map, Value};

use super::{EntryError, ListError};
use crate::records::{around_details, has_a_stray_quote};

pub const SEPARATORS: [u8; 4] = *b",;\t|";
/// A title, notes and empty rows may stand above the heading.
pub const HEADING_WITHIN_ROWS: usize = 50;
/// What people and programs put in a cell that has no value.
const NOTHING: [&str; 13] = ["\\n", "-", "--", "–", "—", "?", "n/a", "#n/a", "na", "nan", "null", "none", "unknown"];
/// A last row that no list has. It is missed if an open quote has swallowed it.
const END: &str = "\0";

/// The values of one entry, by their headings.
pub type Entry = Map<String, Value>;

/// Where an entry is in its list.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    /// Counted from 1.
    entry: usize,
    /// In a table.
    line: Option<u64>,
    /// It differs for each of several tables that were joined.
    pub(super) table: usize,
}

/// What a column means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Column {
    Name,
    File,
    Path,
    Filename,
    Sha256,
    Title,
    Citations,
    Docket,
    Court,
    Date,
}

/// The headings of each, as letters and digits alone. An earlier one is preferred.
const HEADINGS: [(Column, &str); 10] = [
    (Column::Name, "name"),
    (Column::File, "file"),
    (Column::Path, "path filepath"),
    (Column::Filename, "filename"),
    (Column::Sha256, "sha256"),
    (Column::Title, "title casename casetitle caption casecaption documenttitle nameabbreviation"),
    (Column::Citations, "citations citation cite cites parallelcitation parallelcitations neutralcitation"),
    (Column::Docket, "docket docketnumber docketno docketnum docketnos casenumber caseno"),
    (Column::Court, "court courtname"),
    (Column::Date, "datedecided decided decisiondate dateofdecision opiniondate date datefiled filed filingdate year"),
];

impl Column {
    /// The column that has this heading, and how far the heading is from its plainest.
    pub fn headed(heading: &str) -> Option<(Self, usize)> {
        static KNOWN: LazyLock<HashMap<&str, (Column, usize)>> = LazyLock::new(|| {
            let ranked =
                |(column, all): (_, &'static str)| all.split(' ').zip(0..).map(move |(one, at)| (one, (column, at)));
            HEADINGS.into_iter().flat_map(ranked).collect()
        });
        KNOWN.get(&*heading.to_lowercase().replace(|c: char| !c.is_alphanumeric(), "")).copied()
    }

    pub fn tells_the_document(self) -> bool {
        matches!(self, Self::Name | Self::File | Self::Path | Self::Filename)
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.line {
            Some(line) => write!(f, "line {line} (entry {})", self.entry),
            None => write!(f, "entry {}", self.entry),
        }
    }
}

pub fn entries(text: &str) -> Result<Vec<(Place, Entry)>, ListError> {
    let entries: Vec<Entry> = match text.trim_start().chars().next() {
        None => Vec::new(),
        // A table's title may begin with a bracket too.
        Some('[') => match serde_json::from_str(text) {
            Ok(entries) => entries,
            Err(error) => return of_table(text).map_err(|_| error.into()),
        },
        Some('{') => serde_json::Deserializer::from_str(text).into_iter().collect::<Result<_, _>>()?,
        Some(_) => return of_table(text),
    };
    Ok((1..).map(|entry| Place { entry, line: None, table: 0 }).zip(entries).collect())
}

/// Lists may have been joined, even if their separators differ.
fn of_table(text: &str) -> Result<Vec<(Place, Entry)>, ListError> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n") + "\n";
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    let (mut entries, mut next) = (Vec::new(), Some(first_heading(&lines).ok_or(ListError::NoHeading)?));
    while let Some((start, separator)) = next {
        let mut others = (start + 1..lines.len()).filter(|&at| !lines[at].contains(separator as char));
        next = others.find_map(|at| Some((at, heading_in(lines[at]).filter(|&(known, _)| known > 1)?.1)));
        let table = lines[start..next.map_or(lines.len(), |(end, _)| end)].concat() + END;
        add_entries(table, separator, start as u64, &mut entries)?;
    }
    Ok(entries)
}

/// How many known columns a line has, by the separator that gives the most, if one of them tells the document.
fn heading_in(line: &str) -> Option<(usize, u8)> {
    let readings = SEPARATORS.into_iter().filter_map(|separator| {
        let known = Vec::from_iter(rows(line, separator).next()?.1.iter().filter_map(|cell| Column::headed(cell)));
        known.iter().any(|(column, _)| column.tells_the_document()).then_some((known.len(), separator))
    });
    readings.min_by_key(|&(known, _)| Reverse(known))
}

/// The line that has the most known columns and its separator, unless one further up heads rows of its own.
fn first_heading(lines: &[&str]) -> Option<(usize, u8)> {
    let headings = Vec::from_iter(lines.iter().take(HEADING_WITHIN_ROWS).map(|line| heading_in(line)));
    let most = headings.iter().flatten().map(|&(known, _)| known).max()?;
    // A note such as `Name,Jo,Date,2024` has a figure.
    let heads_rows = |at: usize| {
        let below = (at + 1..headings.len()).find(|&below| lines[below].contains(char::is_alphanumeric));
        let has_a_figure =
            lines[at].split(SEPARATORS.map(char::from)).any(|it| it.trim().starts_with(char::is_numeric));
        below.is_some_and(|below| headings[below].is_none()) && !has_a_figure
    };
    headings.iter().enumerate().find_map(|(at, heading)| {
        heading.filter(|&(known, _)| known == most || known > 1 && heads_rows(at)).map(|(_, separator)| (at, separator))
    })
}

/// Of lists with one separator, from the first one's heading on.
fn add_entries(
    mut table: String,
    separator: u8,
    lines_above: u64,
    entries: &mut Vec<(Place, Entry)>,
) -> Result<(), ListError> {
    let spaced = format!("{} ", separator as char);
    if table.lines().next().is_some_and(|heading| heading.contains(&spaced)) {
        // A quote counts only at the very start of a cell.
        let before_quote = Regex::new(&format!(r#"({}) +("[^"])"#, regex::escape(&spaced[..1]))).expect("it is valid");
        table = before_quote.replace_all(&table, "$1$2").into();
    }

    let is_blank =
        |cells: &[String]| cells == [END] || cells.iter().all(|cell| cell.chars().all(|c| "-=:".contains(c)));
    let rows = Vec::from_iter(rows(&table, separator).filter(|(_, cells, _)| !is_blank(cells)));
    let mut rest = &rows[..];
    while let [(_, headings, _), below @ ..] = rest {
        let own;
        (own, rest) =
            below.split_at(below.iter().take_while(|(_, cells, _)| !is_another_heading(cells, headings)).count());
        // Some programs end every row with a separator. In one row alone, it comes of a separator within a value.
        let fewest = own.iter().map(|(_, cells, _)| cells.len()).min().filter(|_| own.len() > 1);
        let titled = &headings[..headings.iter().rposition(|heading| !heading.is_empty()).map_or(0, |last| last + 1)];
        for (at, _) in headings.iter().enumerate().filter(|(_, heading)| Column::headed(heading).is_some()) {
            let cells = own.iter().filter_map(|(_, cells, _)| Some(cells.get(at)?.as_str()));
            if let Some(marks) = around_details(&Vec::from_iter(cells)) {
                return Err(ListError::OtherQuotes(marks));
            }
        }
        let table = entries.len();
        for (line, cells, written) in own {
            let place = Place { entry: entries.len() + 1, line: Some(lines_above + line), table };
            if has_a_stray_quote(written.as_bytes(), separator) {
                return Err(ListError::Entry(place, EntryError::StrayQuote));
            }
            let fits = cells.len() <= headings.len().max(fewest.unwrap_or(0));
            let entry = entry(titled, cells.clone())
                .and_then(|entry| fits.then_some(entry).ok_or(EntryError::ExtraCell(String::new())));
            entries.push((place, entry.map_err(|why| ListError::Entry(place, why))?));
        }
    }
    Ok(())
}

/// Whether a row has a heading that tells the document, and either one where it should name a file or all of the `last`.
fn is_another_heading(cells: &[String], last: &[String]) -> bool {
    let column = |cell: &String| Column::headed(cell).map(|(column, _)| column);
    let tells = |cell| column(cell).is_some_and(Column::tells_the_document);
    let known = Vec::from_iter(cells.iter().filter_map(column));
    (known.len() > 1 || cells.first() == last.first() && cells.get(1) == last.get(1))
        && cells.iter().any(tells)
        && (last.iter().zip(cells).any(|(old, new)| tells(old) && column(new).is_some())
            || last.iter().filter_map(column).all(|old| known.contains(&old)))
}

/// Each with the number of its line, and as it was written.
fn rows(table: &str, separator: u8) -> impl Iterator<Item = (u64, Vec<String>, &str)> {
    // Where quotes are doubled, none after a backslash is followed by more of the value.
    let goes_on = |after: &str| !after.starts_with([separator as char, '"', '\n']);
    let escape = table.split("\\\"").skip(1).any(goes_on).then_some(b'\\');
    let mut reader = csv::ReaderBuilder::new();
    reader.delimiter(separator).escape(escape).has_headers(false).flexible(true);
    let mut records = reader.from_reader(table.as_bytes()).into_records();
    std::iter::from_fn(move || {
        let row = records.next()?.expect("a text in memory, with rows of any length, is always read");
        let at = row.position().expect("the reader notes it");
        let empty_lines = table[at.byte() as usize..].bytes().take_while(|&byte| byte == b'\n').count();
        let written = &table[at.byte() as usize + empty_lines..records.reader().position().byte() as usize];
        Some((at.line() + empty_lines as u64, row.iter().map(|cell| cell.trim().to_owned()).collect(), written))
    })
}

pub fn stands_for_nothing(cell: &str) -> bool {
    NOTHING.iter().any(|word| word.eq_ignore_ascii_case(cell.trim()))
}

/// Whether an apostrophe before this is for a spreadsheet. That of `'76` or `'76 Corp. v. Ash` is a part of a name or a title.
fn is_guarded(rest: &str, column: Option<Column>) -> bool {
    let is_a_number = rest.len() > 2 && rest.chars().all(|sign| sign.is_ascii_digit() || "-/.:E+".contains(sign));
    rest.starts_with(|first: char| first.is_ascii_digit())
        && (is_a_number || matches!(column, Some(Column::Docket | Column::Date | Column::Citations | Column::Sha256)))
}

pub fn entry(headings: &[String], cells: Vec<String>) -> Result<Entry, EntryError> {
    static RETYPED: LazyLock<Regex> = LazyLock::new(|| {
        let month = "(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)";
        Regex::new(&format!(r"^(?:\d\d?-{month}|{month}-\d+|\d\d?/\d\d?/\d{{4}}|\d[.,]\d+E\+\d+)$"))
            .expect("it is valid")
    });
    if cells.last().is_some_and(|cell| cell.ends_with(END)) {
        return Err(EntryError::OpenQuote);
    }
    if let Some(extra) = cells.iter().skip(headings.len()).rfind(|cell| !cell.is_empty()) {
        return Err(EntryError::ExtraCell(extra.clone()));
    }
    let mut entry = Entry::new();
    for (heading, cell) in headings.iter().zip(cells).filter(|(heading, _)| !heading.is_empty()) {
        // That is how a spreadsheet is told to leave a number alone.
        let bare = cell.strip_prefix("=\"").and_then(|rest| rest.strip_suffix('"'));
        let column = Column::headed(heading).map(|(column, _)| column);
        let cell = bare.or(cell.strip_prefix('\'').filter(|rest| is_guarded(rest, column))).unwrap_or(&cell);
        let value = match column {
            Some(Column::Name) => cell.replace('\\', "/"),
            Some(column) if column.tells_the_document() => cell.into(),
            Some(Column::Docket) if RETYPED.is_match(cell) => return Err(EntryError::DocketAsDate(cell.into())),
            Some(_) if cell.contains("\\\"") || cell.ends_with('\\') => return Err(EntryError::Backslash(cell.into())),
            _ if stands_for_nothing(cell) => String::new(),
            _ => cell.into(),
        };
        // A heading may stand twice, as over two citations.
        let mut heading = heading.clone();
        while entry.contains_key(&heading) {
            heading.push(' ');
        }
        entry.insert(heading, value.into());
    }
    Ok(entry)
}
