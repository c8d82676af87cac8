//! What one entry of a list says: which document is meant, and its details.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use lanternfold_client::{Date, DateError, DateHabits, Details, DetailsError, Fields};
use lanternfold_protocol::trust::Digest;
use lanternfold_text::split_citations;
use regex::Regex;
use serde_json::Value;
use unicode_normalization::UnicodeNormalization;

use super::table::{Column, Entry};

/// A spreadsheet counts days from 1900, so 7306 is the first day of 1920.
const DAYS_AND_NO_YEARS: Range<f64> = 2101.0..100_000.0;

/// What a list says of one document.
pub struct Row {
    /// Its name in the library, if the list gives one.
    pub name: Option<String>,
    /// Its details, of which any may be absent.
    pub fields: Fields,
    /// Which of those were only guesses, if it is from an export that says. Its details are then complete.
    pub guessed: Option<Vec<String>>,
    /// Its file, as the list has it.
    pub file: Option<String>,
    /// Or the folder that its file lies in or below.
    pub(super) folder: Option<PathBuf>,
    /// The hash that its bytes must have.
    pub sha256: Option<Digest>,
    /// Whether an export says that it was long, and that any text it had is in the export too.
    pub is_text_settled: bool,
}

/// What is wrong with one entry of a list.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum EntryError {
    #[error("it has no `name` and no `file`")]
    Unnamed,
    #[error("an earlier entry is for the same document")]
    Repeated,
    #[error(
        "an earlier entry has the same file; to store it under two names, make a copy of it, or if a column `path` or \
         `filename` means something else, rename it"
    )]
    RepeatedFile,
    #[error(
        "its `path` and its `filename` may mean two files; call the column that leads to the document `file`, or \
         rename the one that means something else"
    )]
    TwoFiles,
    #[error("the date {0:?} {1}")]
    Date(String, DateError),
    #[error(
        "the date {0:?} is no year, and may be a spreadsheet's count of days; format the column as dates, and save it again"
    )]
    DateAsNumber(String),
    #[error(
        "the docket number {0:?} is a date or number that a spreadsheet has made of it; format the column as text, and type it again"
    )]
    DocketAsDate(String),
    #[error(
        "it has more cells than the heading, the last being {0:?}; put double quotes around a value that has the \
         separator in it"
    )]
    ExtraCell(String),
    #[error("a double quote opens a value and is never closed; within a value, write a double quote twice")]
    OpenQuote,
    #[error(
        "a value begins with a double quote and goes on after the next; put double quotes around all of it, and write \
         those within it twice"
    )]
    StrayQuote,
    #[error("{0:?} has a backslash as an escape; put double quotes around the value, and write those within it twice")]
    Backslash(String),
    #[error("`{}` has an object in it whose meaning is not known; give it as plain text", .0.escape_debug())]
    Nested(String),
    #[error("`sha256` takes 64 hexadecimal digits")]
    Hash,
    #[error(transparent)]
    Details(#[from] DetailsError),
}

impl Row {
    /// Checks one entry of the list that lies at `list`.
    pub(super) fn read(entry: &Entry, list: &Path, habits: DateHabits) -> Result<Self, EntryError> {
        let guessed = entry.get("guessed").filter(|_| entry.contains_key("stripes")).and_then(Value::as_array);
        let guessed = guessed.map(|names| names.iter().filter_map(text_of).collect());
        let has_parts = entry.get("stripes").and_then(Value::as_array).is_some_and(|of_parts| of_parts.len() > 1);
        let is_long = has_parts || entry.contains_key("stripes") && entry.get("long") == Some(&Value::Bool(true));
        let is_text_settled = is_long && entry.contains_key("snapshot") && !entry.contains_key("text_missing");

        let cells = cells(entry);
        let text = |wanted| text_in(&cells, wanted);
        let name = text(Column::Name);
        let [mut file, path, filename] = [Column::File, Column::Path, Column::Filename]
            .map(|column| text(column).map(|cell| as_on_disk(cell, list)));
        let sha256 =
            text(Column::Sha256).map(|hash| hash.to_lowercase().parse().map_err(|_| EntryError::Hash)).transpose()?;
        let fields = fields(entry, habits)?;
        Details::new(&fields)?;
        let mut folder = None;
        if file.is_none() {
            let is_alone = path.is_none() || filename.is_none();
            let is_filename = path.is_none();
            file = one_file(name.as_deref(), path, filename, list)?;
            if let Some((name, meant)) = name.as_deref().zip(file.clone()) {
                let place = list.with_file_name(&meant);
                if is_alone && place.is_dir() {
                    (file, folder) = (None, Some(place.canonicalize().unwrap_or(place)));
                } else if !place.is_file() && (is_same(name, &meant) || is_filename && ends_with(name, &meant)) {
                    // It says no more than the name does. Any other may mean a file that is missing, and no other will do.
                    file = None;
                }
            }
        }
        Ok(Self { name, fields, guessed, file, folder, sha256, is_text_settled })
    }
}

/// The details that an entry gives.
pub fn fields(entry: &Entry, habits: DateHabits) -> Result<Fields, EntryError> {
    let is_a_detail = |heading| Column::headed(heading).is_some_and(|(column, _)| !column.tells_the_document());
    let nested = entry.iter().find(|(heading, value)| is_nested(value) && is_a_detail(heading));
    // An export has whatever the library had.
    if let Some((heading, _)) = nested.filter(|_| !entry.contains_key("stripes")) {
        return Err(EntryError::Nested(heading.clone()));
    }
    let cells = cells(entry);
    let text = |wanted| text_in(&cells, wanted);
    let date = |text: String| match text.trim().replace(',', ".").parse::<f64>() {
        Ok(days) if DAYS_AND_NO_YEARS.contains(&days) && !entry.contains_key("stripes") => {
            Err(EntryError::DateAsNumber(text))
        }
        _ => Date::as_written(&text, habits).map_err(|why| EntryError::Date(text, why)),
    };
    let citations = cells.iter().filter(|(column, _)| *column == Column::Citations).flat_map(|(_, value)| {
        // A citation that a library holds may have commas and semicolons in it.
        let as_they_are = value.as_array().map(|citations| citations.iter().filter_map(text_of).collect());
        let listed = || listed_in(value.as_str()?);
        as_they_are.or_else(listed).unwrap_or_else(|| split_citations(&text_of(value).unwrap_or_default()))
    });
    Ok(Fields {
        title: text(Column::Title),
        citations: citations.collect(),
        docket: text(Column::Docket),
        court: text(Column::Court),
        date: text(Column::Date).map(date).transpose()?,
        custom: entry.iter().filter_map(|(heading, value)| custom_field(custom_label(heading)?, value)).collect(),
    })
}

/// Whether it has objects that [`text_of`] cannot read, or is a cell into which a program has printed some.
fn is_nested(value: &Value) -> bool {
    static PRINTED: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r#"^\[?\s*\{\s*['"]\w+['"]\s*:"#).expect("it is valid"));
    match value {
        Value::Object(fields) => !fields.is_empty() && text_of(value).is_none(),
        Value::Array(values) => values.iter().any(is_nested),
        Value::String(cell) => PRINTED.is_match(cell),
        _ => false,
    }
}

/// The texts of a list that a program has printed into a cell, as Python, JSON or PostgreSQL write one. `[2019] UKSC 5` is none.
fn listed_in(cell: &str) -> Option<Vec<String>> {
    static ITEM: LazyLock<Regex> = LazyLock::new(|| Regex::new(r#"'[^']*'|"[^"]*""#).expect("it is valid"));
    let inside = cell.trim().strip_prefix(['[', '{', '('])?.strip_suffix([']', '}', ')'])?;
    let has_only_items = ITEM.split(inside).all(|between| between.trim_matches([' ', ',']).is_empty());
    let text = |item: &str| serde_json::from_str(item).unwrap_or_else(|_| item[1..item.len() - 1].to_owned());
    has_only_items.then(|| ITEM.find_iter(inside).map(|item| text(item.as_str())).collect())
}

/// `Matter` for the heading `Custom: Matter`, and nothing for a plain `Custom`, whose cells have their own labels.
pub fn custom_label(heading: &str) -> Option<&str> {
    let (word, label) = heading.split_once(':').unwrap_or((heading, ""));
    word.trim().eq_ignore_ascii_case("custom").then_some(label.trim())
}

fn custom_field(label: &str, value: &Value) -> Option<String> {
    let text = text_of(value).filter(|text| !text.is_empty())?;
    Some(if label.is_empty() { text } else { format!("{label}: {text}") })
}

fn text_in(cells: &[(Column, &Value)], wanted: Column) -> Option<String> {
    cells.iter().find(|(column, _)| *column == wanted).and_then(|(_, value)| text_of(value))
}

/// Those that mean something and are not empty. Of two that mean the same, the preferred heading comes first.
fn cells(entry: &Entry) -> Vec<(Column, &Value)> {
    let known = entry.iter().filter_map(|(heading, value)| Some((Column::headed(heading)?, heading, value)));
    let mut cells: Vec<_> = known.filter(|(.., value)| text_of(value).is_some_and(|text| !text.is_empty())).collect();
    cells.sort_by_key(|&((_, rank), heading, _)| (rank, heading.len()));
    cells.into_iter().map(|((column, _), _, value)| (column, value)).collect()
}

/// As they were written.
pub fn dates(entry: &Entry) -> impl Iterator<Item = &str> {
    cells(entry).into_iter().filter(|(column, _)| *column == Column::Date).filter_map(|(_, value)| value.as_str())
}

/// Those that mean nothing, and those whose value lost to another in a column of the same meaning.
pub(super) fn unread_columns(entries: &[Entry]) -> Vec<String> {
    let mut unread = BTreeSet::new();
    for entry in entries {
        let cells = cells(entry);
        let has_lost = |column, value| {
            let rivals = || cells.iter().filter(|(other, _)| *other == column).map(|&(_, value)| value);
            column != Column::Citations && rivals().next() != Some(value) && rivals().any(|rival| rival == value)
        };
        let is_unread = |heading, value| {
            custom_label(heading).is_none() && Column::headed(heading).is_none_or(|(column, _)| has_lost(column, value))
        };
        unread.extend(entry.iter().filter(|&(heading, value)| is_unread(heading, value)).map(|(heading, _)| heading));
    }
    unread.into_iter().cloned().collect()
}

/// A path as this disk spells it. Windows parts it with backslashes, and macOS takes accents off their letters.
fn as_on_disk(path: String, list: &Path) -> String {
    let slashed = path.replace('\\', "/");
    let spellings = [path, slashed.nfc().collect(), slashed.nfd().collect()];
    spellings.into_iter().find(|path| list.with_file_name(path).exists()).unwrap_or(slashed)
}

/// A file that is a link stays apart from its target.
pub(super) fn resolved(path: &Path) -> Option<PathBuf> {
    Some(std::path::absolute(path).ok()?.parent()?.canonicalize().ok()?.join(path.file_name()?))
}

/// What `path` and `filename` stand for. If there are both, the one must end with the other, or be the folder that has it.
fn one_file(
    name: Option<&str>,
    path: Option<String>,
    filename: Option<String>,
    list: &Path,
) -> Result<Option<String>, EntryError> {
    let (Some(path), Some(filename)) = (&path, &filename) else { return Ok(path.or(filename)) };
    let [at_path, at_filename] = [path, filename].map(|cell| list.with_file_name(cell));
    let meant = match () {
        _ if at_path.is_dir() => format!("{path}/{filename}"),
        _ if ends_with(path, filename) || at_path.is_file() && resolved(&at_path) == resolved(&at_filename) => {
            path.clone()
        }
        _ if at_path.is_file() || name.is_none_or(|name| is_same(name, path)) => return Err(EntryError::TwoFiles),
        _ => format!("{path}/{filename}"),
    };
    let is_another = at_filename.is_file() && !list.with_file_name(&meant).is_file();
    if is_another { Err(EntryError::TwoFiles) } else { Ok(Some(meant)) }
}

fn is_same(one: &str, other: &str) -> bool {
    Path::new(".").join(one) == Path::new(".").join(other)
}

fn ends_with(path: &str, end: &str) -> bool {
    Path::new(path).ends_with(Path::new(end).strip_prefix(".").unwrap_or(end.as_ref()))
}

pub fn text_of(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()),
        Value::Number(number) => Some(number.to_string()),
        Value::Array(values) => Some(values.iter().filter_map(text_of).collect::<Vec<_>>().join("; ")),
        // As the Caselaw Access Project gives a citation or a court.
        Value::Object(fields) => {
            ["cite", "citation", "name", "full_name"].iter().find_map(|key| fields.get(*key)?.as_str()).map(Into::into)
        }
        Value::Null | Value::Bool(_) => None,
    }
}
