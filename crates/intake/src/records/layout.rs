//! Which fields of a record have its name and its text, and where a table says so.

use lanternfold_client::{DateHabits, Details};
use serde_json::Value;

use super::cells::Cells;
use super::{Quoting, Record, RecordError, StreamError};
use crate::details::table::{self, Column, Entry, HEADING_WITHIN_ROWS, SEPARATORS};
use crate::details::{EntryError, row};

/// Of a stream's start, so much is tried as a text before it is called none.
const TRIED_BYTES: usize = 16 << 10;
/// Characters of a cell in a message.
const MOST_SHOWN: usize = 60;

/// The fields that may have a document's name and its text. Of each, the first that is not empty counts.
pub struct Layout {
    names: Vec<String>,
    texts: Vec<String>,
}

/// The first row of a table.
pub struct Heading {
    pub separator: u8,
    columns: Vec<(String, Use)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Use {
    Name,
    Text,
    Detail,
    None,
}

impl Layout {
    /// The usual fields for a name.
    pub const NAMES: &str = "name,path,file,filename,id";
    /// The usual fields for a text, and then those of CourtListener's opinions.
    pub const TEXTS: &str =
        "text,plain_text,body,content,html_with_citations,html_columbia,html_lawbox,xml_harvard,html_anon_2020,html";

    /// Case, spaces and punctuation in a field's name do not count.
    pub fn new(names: Vec<String>, texts: Vec<String>) -> Self {
        Self { names, texts }
    }

    /// A table's heading and where it ends, or `None` for JSON. A title and empty rows may stand above it.
    pub(super) fn heading_of(&self, start: &[u8]) -> Result<Option<(Heading, usize)>, StreamError> {
        let mut end = 0;
        for line in start.split_inclusive(|byte| b"\r\n".contains(byte)).take(2 * HEADING_WITHIN_ROWS) {
            if line.iter().find(|byte| !b"\t [".contains(byte)) == Some(&b'{') {
                return Ok(None);
            }
            end += line.len();
            if let Some(heading) = SEPARATORS.into_iter().find_map(|separator| self.heading(line, separator)) {
                return Ok(Some((heading, end)));
            }
        }
        if start.iter().all(|byte| b"\r\n\t []".contains(byte)) {
            return Ok(None);
        }
        lanternfold_text::decode(&start[..start.len().min(TRIED_BYTES)]).ok_or(StreamError::NoText)?;
        Err(StreamError::NoHeading(self.names.join(", "), self.texts.join(", ")))
    }

    fn heading(&self, line: &[u8], separator: u8) -> Option<Heading> {
        let column = |cell: &Vec<u8>| {
            let title = String::from_utf8_lossy(cell).trim().to_owned();
            let is_among = |fields: &[String]| fields.iter().any(|field| is_same(field, &title));
            let used = match () {
                _ if is_among(&self.texts) => Use::Text,
                _ if is_among(&self.names) => Use::Name,
                _ => Column::headed(&title).map_or(Use::None, |_| Use::Detail),
            };
            (title, used)
        };
        let cells = Cells::read(line, true, separator, Quoting::Doubled).ok()?;
        let columns = Vec::from_iter(cells.values.iter().map(column));
        let has = |wanted| columns.iter().any(|&(_, used)| used == wanted);
        (has(Use::Name) && has(Use::Text)).then_some(Heading { separator, columns })
    }

    pub(super) fn record(&self, entry: Entry, habits: DateHabits) -> Result<Record, RecordError> {
        let first_of = |fields: &[String]| {
            let values = fields.iter().flat_map(|field| entry.iter().filter(|(key, _)| is_same(field, key)));
            let mut texts = values.filter(|(_, value)| !value.is_array()).filter_map(|(_, value)| row::text_of(value));
            texts.find(|text| !text.trim().is_empty()).ok_or_else(|| fields.join(", "))
        };
        Ok(Record {
            name: first_of(&self.names).map_err(RecordError::Unnamed)?.trim().into(),
            text: first_of(&self.texts).map_err(RecordError::Empty)?,
            details: Details::new(&row::fields(&entry, habits)?).map_err(EntryError::from)?,
        })
    }
}

impl Heading {
    pub fn width(&self) -> usize {
        self.columns.len()
    }

    /// `None` for an empty row, a rule, or the heading again.
    pub fn entry(&self, cells: Vec<Vec<u8>>) -> Result<Option<Entry>, RecordError> {
        let is_heading = cells.iter().map(|cell| cell.trim_ascii()).eq(self.columns.iter().map(|it| it.0.as_bytes()));
        if is_heading || cells.iter().flatten().all(|byte| b"-=: ".contains(byte)) {
            return Ok(None);
        }
        if let Some(extra) = cells.iter().skip(self.width()).rfind(|cell| !cell.is_empty()) {
            return Err(EntryError::ExtraCell(String::from_utf8_lossy(extra).chars().take(MOST_SHOWN).collect()).into());
        }
        let (mut texts, mut titles, mut others) = (Entry::new(), Vec::new(), Vec::new());
        for ((title, used), cell) in self.columns.iter().zip(cells) {
            match used {
                Use::Text if !cell.is_empty() => _ = texts.entry(title).or_insert(Value::String(text(cell)?)),
                Use::Name | Use::Detail => {
                    titles.push(title.clone());
                    others.push(text(cell)?.trim().into());
                }
                _ => {}
            }
        }
        texts.extend(table::entry(&titles, others)?);
        Ok(Some(texts))
    }
}

fn text(cell: Vec<u8>) -> Result<String, RecordError> {
    String::from_utf8(cell).or_else(|other| {
        let decoded = lanternfold_text::decode(other.as_bytes()).filter(|decoded| decoded.garbled_word().is_none());
        Ok(decoded.ok_or(RecordError::Garbled)?.text.into())
    })
}

fn is_same(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|it| it.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase));
    one.eq(other)
}
