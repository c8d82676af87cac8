//! A writer's list of details: CSV with a heading, a JSON array, or JSON lines such as an export's `index.jsonl`.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use lanternfold_client::{Date, Details, Fields, Name};
use lanternfold_protocol::catalog::DetailsError;
use lanternfold_protocol::trust::Digest;
use regex::Regex;
use serde_json::{Map, Value};

/// The details of some documents, each checked.
#[derive(Default)]
pub struct List {
    rows: Vec<Row>,
    by_name: HashMap<String, usize>,
    by_file: HashMap<PathBuf, usize>,
    /// The list's own folder, if it is an export's index.
    export: Option<PathBuf>,
    /// Whether that is from a program that may have put texts into other/.
    is_older: bool,
}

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
    folder: Option<PathBuf>,
    /// The hash that its bytes must have.
    pub sha256: Option<Digest>,
    /// Whether an export says that it was long, and that any text it had is in the export too.
    pub is_text_settled: bool,
}

/// Why a list cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ListError {
    /// It is not there, or not readable.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// It is not CSV.
    #[error(transparent)]
    Csv(#[from] csv::Error),
    /// It is not JSON.
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    /// It is an export's index, and this file with its hash is missing or has another.
    #[error(
        "the index is damaged, or {0} is. Use another copy. If you changed the index yourself, or have read it \
         through, write its new hash into that file with sha256sum"
    )]
    Altered(PathBuf),
    /// An entry, counted from 1, is wrong.
    #[error("entry {0}: {1}")]
    Entry(usize, EntryError),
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
    #[error("a date is written as 2012-03-21, or as 2012")]
    Date,
    #[error("`sha256` takes 64 hexadecimal digits")]
    Hash,
    #[error(transparent)]
    Details(#[from] DetailsError),
}

type Entry = Map<String, Value>;

impl List {
    /// Reads and checks a whole list. A `file` in it is a path from the list's own folder, or else a document's name.
    pub fn read(path: &Path) -> Result<Self, ListError> {
        let (text, mut list) = (std::fs::read_to_string(path)?, Self::default());
        let entries = entries(text.trim_start_matches('\u{feff}').trim_start())?;
        check_hash(path, &text, &entries)?;
        let is_exported = |entry: &Entry| entry.contains_key("stripes") && entry.contains_key("snapshot");
        // An index that was cut to nothing has only its name to show what it is.
        let is_named_so = path.ends_with("index.jsonl") || path.ends_with("index.partial.jsonl");
        if entries.iter().any(is_exported) || (entries.is_empty() && is_named_so) {
            list.export = resolved(path).and_then(|path| Some(path.parent()?.into()));
        }
        list.is_older = list.export.is_some() && !entries.iter().any(|entry| entry.contains_key("hashed"));
        for (at, entry) in entries.into_iter().enumerate() {
            let wrong = |why| ListError::Entry(at + 1, why);
            let mut row = row(entry, path).map_err(wrong)?;
            // That is how somebody says that it is a text.
            let moved = list.in_other(&row).map(|hash| format!("other-texts/{hash}"));
            row.file = moved.filter(|moved| path.with_file_name(moved).is_file()).or(row.file);
            let file = row.file.clone();
            let key = row.name.clone().or(file.clone()).ok_or(wrong(EntryError::Unnamed))?;
            if list.by_name.insert(key, at).is_some() {
                return Err(wrong(EntryError::Repeated));
            }
            let file = file.and_then(|file| resolved(&path.with_file_name(file)));
            if file.is_some_and(|file| list.by_file.insert(file, at).is_some()) {
                return Err(wrong(EntryError::RepeatedFile));
            }
            list.rows.push(row);
        }
        Ok(list)
    }

    /// Reads an export's index as text, once it is seen to have its hash.
    pub fn read_index(path: &Path) -> Result<String, ListError> {
        let text = std::fs::read_to_string(path)?;
        let first = text.lines().take(1).map(serde_json::from_str).collect::<Result<Vec<_>, _>>()?;
        check_hash(path, &text, &first).map(|()| text)
    }

    /// Where an export keeps the hash of its `index`, as `sha256sum` writes it.
    pub fn hash_file(index: &Path) -> PathBuf {
        index.with_added_extension("sha256")
    }

    /// The row for the file at `path`, which would get `name` without a list.
    pub fn find(&self, path: &Path, name: Option<&str>) -> Option<&Row> {
        let by_file = || self.by_file.get(&resolved(path)?);
        let by_name = || self.by_name.get(name.filter(|name| self.file_to_be(name, path, None).is_none())?);
        let at = (!self.by_file.is_empty()).then(by_file).flatten().or_else(by_name)?;
        Some(&self.rows[*at])
    }

    /// Which other file is to get this name, if the list refuses it to the one at `path`, with the row `own`. Where it
    /// gives a hash, any copy that has no row will do.
    pub fn file_to_be(&self, name: &str, path: &Path, own: Option<&Row>) -> Option<String> {
        let row = &self.rows[*self.by_name.get(name)?];
        let is_inside = |folder: &PathBuf| resolved(path).is_some_and(|path| path.starts_with(folder));
        let may_be = || row.sha256.is_some() || row.folder.as_ref().is_some_and(is_inside);
        let is_other = own.map_or_else(|| !may_be(), |own| own.name != row.name);
        let row = Some(row).filter(|row| row.name.is_some() && is_other)?;
        let by_path = row.file.as_ref().map(|file| format!("at {file} from the list's folder"));
        let by_folder = || Some(format!("in {}", row.folder.as_ref()?.display()));
        by_path.or_else(by_folder).or_else(|| Some(format!("with the SHA-256 {}", row.sha256?)))
    }

    /// Whether this is an export's index, and `path` lies in that export.
    pub fn is_in_export(&self, path: &Path) -> bool {
        self.export.as_ref().zip(resolved(path)).is_some_and(|(export, path)| path.starts_with(export))
    }

    /// Whether this row may be the text of a long PDF as well as an upload, for all that an older export says.
    pub fn may_be_text(&self, row: &Row) -> bool {
        let pdf = || self.by_name.get(Name::new(row.name.as_ref()?).ok()?.of_pdf()?.as_str());
        self.in_other(row).is_some() && pdf().is_some_and(|&pdf| self.rows[pdf].is_text_settled)
    }

    /// What its file is called in an older export's other/.
    fn in_other<'a>(&self, row: &'a Row) -> Option<&'a str> {
        row.file.as_ref().filter(|_| self.is_older)?.strip_prefix("other/")
    }

    /// The text that an export holds of this row's document: its file, and its own row.
    pub fn text_of(&self, row: &Row) -> Option<(PathBuf, &Row)> {
        let name = Name::new(row.name.as_ref()?).ok()?.of_text()?;
        let text = Some(&self.rows[*self.by_name.get(name.as_str())?]).filter(|text| text.is_text())?;
        Some((self.export.as_ref()?.join(text.file.as_ref()?), text))
    }

    /// The rows of an export that importing `folder` is meant to bring back. That is all of them, unless it is some
    /// lesser part of the export. The text of a long PDF is left out if that PDF is there to bring it.
    pub fn expected_of(&self, folder: &Path) -> impl Iterator<Item = &Row> {
        let within = self.export.as_ref().zip(folder.canonicalize().ok());
        let part = within.and_then(|(export, folder)| Some(folder.strip_prefix(export).ok()?.to_owned()));
        let part = part.filter(|part| part != Path::new("documents")).unwrap_or_default();
        let pdf = |text: &Row| self.by_name.get(Name::new(text.name.as_ref()?).ok()?.of_pdf()?.as_str());
        let rows = self.rows.iter().filter(move |row| self.export.is_some() && !(row.is_text() && pdf(row).is_some()));
        rows.filter(move |row| row.file.as_ref().is_some_and(|file| Path::new(file).starts_with(&part)))
    }
}

impl Row {
    /// Whether it is the text of a long PDF, if the list is an export's index.
    fn is_text(&self) -> bool {
        let file = Path::new(self.file.as_deref().unwrap_or_default());
        file.starts_with("texts") || file.starts_with("other-texts")
    }
}

/// An older program's export has no hash. A newer one's says so on each line, so that losing that file turns no check off.
fn check_hash(path: &Path, text: &str, entries: &[Entry]) -> Result<(), ListError> {
    let (file, is_exported) = (List::hash_file(path), |entry: &Entry| entry.contains_key("stripes"));
    let is_marked = entries.iter().any(|entry| is_exported(entry) && entry.contains_key("hashed"));
    let is_sound = match std::fs::read(&file) {
        Ok(hash) => hash.starts_with(Digest::of(text.as_bytes()).to_string().as_bytes()),
        Err(error) => error.kind() == std::io::ErrorKind::NotFound && !is_marked,
    };
    if is_sound { Ok(()) } else { Err(ListError::Altered(file)) }
}

/// A file that is a link stays apart from its target.
fn resolved(path: &Path) -> Option<PathBuf> {
    Some(std::path::absolute(path).ok()?.parent()?.canonicalize().ok()?.join(path.file_name()?))
}

fn entries(text: &str) -> Result<Vec<Entry>, ListError> {
    match text.chars().next() {
        Some('[') => Ok(serde_json::from_str(text)?),
        Some('{') => Ok(serde_json::Deserializer::from_str(text).into_iter().collect::<Result<_, _>>()?),
        _ => {
            let mut reader = csv::Reader::from_reader(text.as_bytes());
            let headings = reader.headers()?.clone();
            let entry = |cells: csv::StringRecord| {
                headings.iter().map(String::from).zip(cells.iter().map(Value::from)).collect()
            };
            Ok(reader.records().map(|cells| cells.map(entry)).collect::<Result<_, _>>()?)
        }
    }
}

/// Columns that mean nothing here are ignored, so a list may serve other ends too.
fn row(entry: Entry, list: &Path) -> Result<Row, EntryError> {
    let (mut name, mut file, mut sha256, mut fields) = (None, None, None, Fields::default());
    let (mut path, mut filename) = (None, None);
    let guessed = entry.get("guessed").filter(|_| entry.contains_key("stripes")).and_then(Value::as_array);
    let guessed = guessed.map(|names| names.iter().filter_map(text_of).collect());
    let is_long = entry.get("stripes").and_then(Value::as_array).is_some_and(|of_parts| of_parts.len() > 1);
    let is_text_settled = is_long && entry.contains_key("snapshot") && !entry.contains_key("text_missing");
    for (key, value) in entry {
        let Some(text) = text_of(&value).filter(|text| !text.is_empty()) else { continue };
        match &*key.trim().to_lowercase().replace([' ', '-'], "_") {
            "name" => name = Some(text),
            "file" => file = Some(text),
            "path" => path = Some(text),
            "filename" => filename = Some(text),
            "sha256" => sha256 = Some(text.to_lowercase().parse().map_err(|_| EntryError::Hash)?),
            "title" | "case_name" => fields.title = Some(text),
            // A citation that a library holds may have commas and semicolons in it.
            "citation" | "citations" => match value.as_array() {
                Some(citations) => fields.citations.extend(citations.iter().filter_map(text_of)),
                None => fields.citations.extend(split_citations(&text)),
            },
            "docket" | "docket_number" => fields.docket = Some(text),
            "court" => fields.court = Some(text),
            "date" | "date_filed" | "year" => {
                fields.date = fields.date.max(Some(Date::as_written(&text).ok_or(EntryError::Date)?));
            }
            _ => {}
        }
    }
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
    Ok(Row { name, fields, guessed, file, folder, sha256, is_text_settled })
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

fn text_of(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()),
        Value::Number(number) => Some(number.to_string()),
        Value::Array(values) => Some(values.iter().filter_map(text_of).collect::<Vec<_>>().join("; ")),
        Value::Null | Value::Bool(_) | Value::Object(_) => None,
    }
}

/// Citations that are given as one text have semicolons between them, or commas as in `566 U.S. 156, 132 S. Ct. 1376`.
pub fn split_citations(text: &str) -> Vec<String> {
    static BETWEEN: LazyLock<Regex> = LazyLock::new(|| Regex::new(r", (\d+ [A-Z])").expect("the pattern is valid"));
    let parted = BETWEEN.replace_all(text, ";$1");
    parted.split(';').map(str::trim).filter(|one| !one.is_empty()).map(String::from).collect()
}
