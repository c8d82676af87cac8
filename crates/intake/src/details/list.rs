//! A writer's list of details: a table with a heading, a JSON array, or JSON lines such as an export's `index.jsonl`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use lanternfold_client::Name;
use lanternfold_protocol::trust::Digest;

use super::dates::DateOrders;
use super::row::{self, EntryError, Row, resolved};
use super::table::{self, Entry, Place};

/// Characters of a word in a message.
const MOST_SHOWN: usize = 60;

/// The details of some documents, each checked.
#[derive(Default)]
pub struct List {
    rows: Vec<Row>,
    by_name: HashMap<String, usize>,
    by_file: HashMap<PathBuf, usize>,
    /// The list's own folder, if it is an export's index.
    export: Option<PathBuf>,
    /// The folder in which that was named. It is another if the index is a link.
    named_in: Option<PathBuf>,
    /// Whether that is from a program that may have put texts into other/.
    is_older: bool,
    renamed: BTreeMap<String, Name>,
    unread_columns: Vec<String>,
    assumed_encoding: Option<&'static str>,
}

/// Why a list cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ListError {
    /// It is not there, or not readable.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// It is a workbook, or some other file that is no text.
    #[error(
        "it is not a text in a known encoding, but perhaps a workbook, or UTF-16 with no byte order mark; save it from the spreadsheet as \"CSV UTF-8\""
    )]
    NoText,
    /// It is not Unicode, and this word on this line cannot be what was meant.
    #[error(
        "line {0}: `{1}` looks garbled, since the list's encoding is not known (Macintosh, MS-DOS or a mixture); save it from the spreadsheet as \"CSV UTF-8\""
    )]
    Garbled(usize, String),
    /// No row of it could be the heading of a table.
    #[error(
        "it has no heading with a column `name` or `file`; the columns may be separated by commas, semicolons, tabs or bars"
    )]
    NoHeading,
    /// These marks would become a part of its details.
    #[error("it has {0} around its values, and only double quotes are read so; save it with those, or as JSON")]
    OtherQuotes(&'static str),
    /// It is not JSON.
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    /// It is an export's index, and this file with its hash is missing or has another.
    #[error(
        "the index is damaged, or {0} is. Use another copy. If you changed the index yourself, or have read it \
         through, write its new hash into that file with sha256sum"
    )]
    Altered(PathBuf),
    /// An entry is wrong.
    #[error("{0}: {1}")]
    Entry(Place, EntryError),
}

impl List {
    /// Reads and checks a whole list. A `file` in it is a path from the list's own folder, or else a document's name.
    pub fn read(path: &Path) -> Result<Self, ListError> {
        let (file, mut list) = (std::fs::read(path)?, Self::default());
        // Damage is named as that, before whatever else it has made of the file.
        check_hash(path, &file, &[])?;
        // A crash may leave only zeros of a file.
        let written = if file.iter().all(|&byte| byte == 0) { &[][..] } else { &file };
        let decoded = lanternfold_text::decode(written).ok_or(ListError::NoText)?;
        if let Some((line, word)) = decoded.garbled_word() {
            return Err(ListError::Garbled(line, word.chars().take(MOST_SHOWN).flat_map(char::escape_debug).collect()));
        }
        list.assumed_encoding = decoded.assumed;
        let (places, entries): (Vec<_>, Vec<_>) = table::entries(&decoded.text)?.into_iter().unzip();
        check_hash(path, &file, &entries)?;
        let is_exported = |entry: &Entry| entry.contains_key("stripes") && entry.contains_key("snapshot");
        // An index that was cut to nothing has only its name to show what it is.
        let is_named_so = path.ends_with("index.jsonl") || path.ends_with("index.partial.jsonl");
        if entries.iter().any(is_exported) || (entries.is_empty() && is_named_so) {
            list.export = resolved(path).and_then(|path| Some(path.parent()?.into()));
            list.named_in = path.with_file_name(".").canonicalize().ok();
        }
        list.is_older = list.export.is_some() && !entries.iter().any(|entry| entry.contains_key("hashed"));
        if list.export.is_none() {
            list.unread_columns = row::unread_columns(&entries);
        }
        let mut orders = DateOrders::default();
        places.iter().zip(&entries).for_each(|(place, entry)| _ = orders.note(place.table, entry));
        let spellings = BTreeSet::from_iter(
            entries.iter().filter(|_| list.export.is_some()).filter_map(|it| it.get("name")?.as_str()),
        );
        for (at, entry) in entries.iter().enumerate() {
            let wrong = |why| ListError::Entry(places[at], why);
            let mut row = Row::read(entry, path, orders.habits(places[at].table, entry)).map_err(wrong)?;
            // That is how somebody says that it is a text.
            let moved = list.in_other(&row).map(|hash| format!("other-texts/{hash}"));
            row.file = moved.filter(|moved| path.with_file_name(moved).is_file()).or(row.file);
            if let Some(name) = row.name.as_mut().filter(|_| list.export.is_some())
                && let Some(new) = list.other_name(name, &spellings)
            {
                list.renamed.insert(std::mem::replace(name, new.as_str().into()), new);
            }
            let file = row.file.clone();
            let key = row.name.clone().or(file.clone()).ok_or(wrong(EntryError::Unnamed))?;
            if list.by_name.insert(Name::composed(&key).into(), at).is_some() {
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

    /// An earlier release could hold two `spellings` of what is now one name. The composed one keeps it, or else the first.
    fn other_name(&self, name: &str, spellings: &BTreeSet<&str>) -> Option<Name> {
        let is_taken = |it: &str| it != name && spellings.contains(it) || self.by_name.contains_key(it);
        let as_a_text = name.strip_suffix(".txt").and_then(|pdf| self.renamed.get(pdf)?.of_text());
        (as_a_text.is_some() || Name::composed(name) != name && is_taken(&Name::composed(name))).then_some(())?;
        let others = (2..).map_while(|number| Name::numbered(name, number, |text| Name::new(text).ok()));
        as_a_text.into_iter().chain(others).find(|new| !is_taken(new.as_str()))
    }

    /// The new names of those documents of an older export that another spelling has displaced.
    pub fn renamed(&self) -> &BTreeMap<String, Name> {
        &self.renamed
    }

    /// The code page that it was read in, if it is not Unicode. Its writer should be told, since that is a guess.
    pub fn assumed_encoding(&self) -> Option<&'static str> {
        self.assumed_encoding
    }

    /// Reads an export's index as text, once it is seen to have its hash.
    pub fn read_index(path: &Path) -> Result<String, ListError> {
        let text = std::fs::read_to_string(path)?;
        let first = text.lines().take(1).map(serde_json::from_str).collect::<Result<Vec<_>, _>>()?;
        check_hash(path, text.as_bytes(), &first).map(|()| text)
    }

    /// Where an export keeps the hash of its `index`, as `sha256sum` writes it.
    pub fn hash_file(index: &Path) -> PathBuf {
        index.with_added_extension("sha256")
    }

    /// The headings of the columns that mean nothing here. A list may serve other ends too, so they are no mistake.
    pub fn unread_columns(&self) -> &[String] {
        &self.unread_columns
    }

    /// The row for the file at `path`, which would get `name` without a list.
    pub fn find(&self, path: &Path, name: Option<&str>) -> Option<&Row> {
        let by_file = || self.by_file.get(&resolved(path)?);
        let by_name =
            || self.by_name.get(&*Name::composed(name.filter(|name| self.file_to_be(name, path, None).is_none())?));
        let at = (!self.by_file.is_empty()).then(by_file).flatten().or_else(by_name)?;
        Some(&self.rows[*at])
    }

    /// Which other file is to get this name, if the list refuses it to the one at `path`, with the row `own`. Where it
    /// gives a hash, any copy that has no row will do.
    pub fn file_to_be(&self, name: &str, path: &Path, own: Option<&Row>) -> Option<String> {
        let row = &self.rows[*self.by_name.get(&*Name::composed(name))?];
        let is_inside = |folder: &PathBuf| resolved(path).is_some_and(|path| path.starts_with(folder));
        let may_be = || row.sha256.is_some() || row.folder.as_ref().is_some_and(is_inside);
        let is_other = own.map_or_else(|| !may_be(), |own| own.name != row.name);
        let row = Some(row).filter(|row| row.name.is_some() && is_other)?;
        let by_path = row.file.as_ref().map(|file| format!("at {file} from the list's folder"));
        let by_folder = || Some(format!("in {}", row.folder.as_ref()?.display()));
        by_path.or_else(by_folder).or_else(|| Some(format!("with the SHA-256 {}", row.sha256?)))
    }

    /// Whether this is an export's index, and `path` lies in that export or leads through it. Whoever changed an export
    /// may have put links in it.
    pub fn is_in_export(&self, path: &Path) -> bool {
        let Some((export, named)) = self.export.as_ref().zip(std::path::absolute(path).ok()) else { return false };
        let folders = named.ancestors().skip(1).take_while(|folder| !folder.ends_with(".."));
        let mut places = resolved(path).into_iter().chain(folders.filter_map(|folder| folder.canonicalize().ok()));
        places.any(|place| place.starts_with(export) || Some(&place) == self.named_in.as_ref())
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
fn check_hash(path: &Path, text: &[u8], entries: &[Entry]) -> Result<(), ListError> {
    let (file, is_exported) = (List::hash_file(path), |entry: &Entry| entry.contains_key("stripes"));
    let is_marked = entries.iter().any(|entry| is_exported(entry) && entry.contains_key("hashed"));
    let is_sound = match std::fs::read(&file) {
        Ok(hash) => hash.starts_with(Digest::of(text).to_string().as_bytes()),
        Err(error) => error.kind() == std::io::ErrorKind::NotFound && !is_marked,
    };
    if is_sound { check_as_collections(path, text) } else { Err(ListError::Altered(file)) }
}

/// A collection's index must also be as the hash file of its whole export has it, which is the one that is kept elsewhere.
/// An older export's has only one line.
fn check_as_collections(path: &Path, text: &[u8]) -> Result<(), ListError> {
    let objecting = |path: PathBuf| {
        let collections = path.parent()?.parent().filter(|folder| folder.ends_with("collections"))?;
        let file = List::hash_file(&collections.with_file_name(path.file_name()?));
        let (folder, name) = (path.parent()?.file_name()?.to_str()?, path.file_name()?.display());
        let line = format!("{}  collections/{}/{name}", Digest::of(text), Name::composed(folder));
        let hashes = std::fs::read_to_string(&file).ok()?;
        (hashes.lines().count() > 1 && hashes.lines().all(|other| other != line)).then_some(file)
    };
    // Also as it was named, since whoever changed the export may have put a link in it.
    let paths = [std::path::absolute(path).ok(), resolved(path)];
    paths.into_iter().flatten().find_map(objecting).map_or(Ok(()), |file| Err(ListError::Altered(file)))
}
