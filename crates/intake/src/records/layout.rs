//! Which fields of a record have its name and its text, and where a table says so.

use std::collections::BTreeMap;

use lanternfold_client::{DateHabits, Details};
use lanternfold_text::{Decoded, decode_declared};
use serde_json::Value;

use super::cells::{Cell, Cells};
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
#[derive(Clone)]
pub struct Heading {
    pub separator: u8,
    /// Up to the last that has a title.
    pub columns: Vec<Title>,
    /// With the empty cells after those.
    pub cells: usize,
    /// As many as most of its rows have, if that is known. Some programs end each with a separator.
    pub usual_cells: Option<usize>,
    pub has_quotes: bool,
}

#[derive(Clone, PartialEq)]
pub struct Title {
    pub words: String,
    pub used: Use,
    /// The spaces before it and after it. A table that is typed so has them around its texts too.
    padding: [usize; 2],
}

/// What a field is taken for.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    Name,
    Text,
    Detail,
    None,
}

impl Layout {
    /// The usual fields for a name.
    pub const NAMES: &str = "name,path,file,filename,id";
    /// The usual fields for a text, and then those of CourtListener's opinions and of the Caselaw Access Project's.
    pub const TEXTS: &str = "text,plain_text,body,content,html_with_citations,html_columbia,html_lawbox,xml_harvard,\
        html_anon_2020,html,casebody.opinions.text,casebody.data.opinions.text";

    /// Case, spaces and punctuation in a field's name do not count. In JSON a dot also leads into an object or a list.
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

    /// The fields that lie within this one, each with the rest of the way to it.
    pub(super) fn within<'a>(&'a self, key: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.names.iter().chain(&self.texts).filter_map(move |field| {
            field.split_once('.').filter(|(first, _)| is_same(first, key)).map(|(_, rest)| (field.as_str(), rest))
        })
    }

    pub(super) fn is_a_name_or_a_text(&self, title: &str) -> bool {
        self.names.iter().chain(&self.texts).any(|field| is_same(field, title))
    }

    pub(super) fn heading(&self, line: &[u8], separator: u8) -> Option<Heading> {
        let has = |heading: &Heading, wanted| heading.columns.iter().any(|title| title.used == wanted);
        self.as_titles(line, separator).filter(|heading| has(heading, Use::Name) && has(heading, Use::Text))
    }

    /// Any line, as if it were a heading.
    pub(super) fn as_titles(&self, line: &[u8], separator: u8) -> Option<Heading> {
        let title = |Cell { bytes, is_quoted }: &Cell| {
            let words = String::from_utf8_lossy(bytes).trim().to_owned();
            let is_padding = |byte: &&u8| **byte == b' ' && !is_quoted;
            let padding =
                [bytes.iter().take_while(is_padding).count(), bytes.iter().rev().take_while(is_padding).count()];
            Title { used: self.use_of(&words), words, padding }
        };
        let cells = Cells::read(line, true, separator, Quoting::Doubled).ok()?.values;
        let mut columns = Vec::from_iter(cells.iter().map(title));
        columns.truncate(1 + columns.iter().rposition(|title| !title.words.is_empty())?);
        Some(Heading {
            separator,
            columns,
            cells: cells.len(),
            usual_cells: None,
            has_quotes: cells.iter().any(|cell| cell.is_quoted),
        })
    }

    pub(super) fn use_of(&self, title: &str) -> Use {
        let is_among = |fields: &[String]| fields.iter().any(|field| is_same(field, title));
        match () {
            _ if is_among(&self.texts) => Use::Text,
            _ if is_among(&self.names) => Use::Name,
            _ if Column::headed(title).is_some() || row::custom_label(title).is_some() => Use::Detail,
            _ => Use::None,
        }
    }

    pub(super) fn record(
        &self,
        entry: Entry,
        habits: DateHabits,
        is_of_a_table: bool,
        may_be_cut_short: bool,
    ) -> Result<Record, RecordError> {
        let first_of = |fields: &[String], none: fn(String) -> RecordError| {
            let mut values = fields.iter().flat_map(|field| {
                // A database adds its own `_id` beside a table's `id`.
                let mut alike = Vec::from_iter(entry.iter().filter(|(key, _)| is_same(field, key)));
                alike.sort_by_key(|(key, _)| (!key.eq_ignore_ascii_case(field), key.len()));
                alike
            });
            let first = values.find_map(|(key, value)| match value {
                Value::String(text) if !text.trim().is_empty() => Some(Ok(text.as_str())),
                Value::Array(items) if !items.is_empty() && self.use_of(key) == Use::Text => {
                    let why = format!("`{}` is a list or an object, and no text", key.escape_debug());
                    Some(Err(RecordError::Json(serde::de::Error::custom(why))))
                }
                _ => None,
            });
            first.unwrap_or_else(|| Err(none(fields.join(", "))))
        };
        let (name, text) = (first_of(&self.names, RecordError::Unnamed)?, first_of(&self.texts, RecordError::Empty)?);
        let is_a_text = |text: &str| !text.trim().is_empty() && !table::stands_for_nothing(text);
        if is_of_a_table
            && !is_a_text(text)
            && let Some((other, _)) =
                entry.iter().find(|(key, value)| self.use_of(key) == Use::Text && value.as_str().is_some_and(is_a_text))
        {
            return Err(RecordError::TwoTexts(text.trim().into(), other.escape_debug().to_string()));
        }
        Ok(Record {
            name: name.trim().into(),
            text: text.into(),
            details: Details::new(&row::fields(&entry, habits)?).map_err(EntryError::from)?,
            may_be_cut_short,
        })
    }
}

impl Heading {
    /// No longer line is taken for one in the midst of a table.
    pub const MOST_BYTES: usize = 4 << 10;

    /// The same for a table whose first rows have had each number of cells so many times.
    pub fn over_rows_of(self, widths: &BTreeMap<usize, usize>) -> Self {
        let rows: usize = widths.values().sum();
        let usual = widths.iter().find(|&(_, &count)| count > 1 && 4 * count > 3 * rows);
        Self { usual_cells: Some(usual.map_or(self.cells, |(&cells, _)| cells)), ..self }
    }

    pub fn most_cells(&self) -> usize {
        self.cells.max(self.usual_cells.unwrap_or(self.cells + 1))
    }

    /// Whether a row may have so many cells. One more, even if it is empty, comes of a separator within a value.
    pub fn fits(&self, cells: usize) -> bool {
        (self.columns.len()..=self.most_cells()).contains(&cells)
    }

    pub fn is_padded(&self) -> bool {
        self.columns.iter().any(|title| title.padding[0] > 0)
    }

    /// `None` for an empty row or a rule. What is not UTF-8 is in the `code_page`.
    pub fn entry(&self, cells: Vec<Cell>, code_page: Option<&'static str>) -> Result<Option<Entry>, RecordError> {
        if cells.iter().flat_map(|cell| &cell.bytes).all(|byte| b"-=: \t".contains(byte)) {
            return Ok(None);
        }
        let mut extra = cells.iter().skip(self.columns.len()).map(|cell| cell.bytes.trim_ascii());
        if let Some(extra) = extra.rfind(|cell| !cell.is_empty()) {
            return Err(EntryError::ExtraCell(String::from_utf8_lossy(extra).chars().take(MOST_SHOWN).collect()).into());
        }
        if !self.fits(cells.len()) {
            return Err(RecordError::Width(cells.len(), self.columns.len()));
        }
        let (mut texts, mut titles, mut others) = (Entry::new(), Vec::new(), Vec::new());
        for (title, cell) in self.columns.iter().zip(cells) {
            match (title.used, cell.bytes.trim_ascii()) {
                (Use::None, _) | (Use::Text, b"") => {}
                // A database's dump has these for no value, and puts quotes around a value that reads the same.
                (_, b"NULL" | b"\\N") if !cell.is_quoted => {}
                (Use::Text, _) => {
                    _ = texts.entry(&title.words).or_insert(Value::String(text(title.unpadded(cell), code_page)?))
                }
                (Use::Name | Use::Detail, _) => {
                    titles.push(title.words.clone());
                    others.push(text(cell.bytes, code_page)?.trim().into());
                }
            }
        }
        // `None` or `n/a` may be a note, but not while a column of markup has the text.
        let is_nothing = |text: &Value| text.as_str().is_some_and(table::stands_for_nothing);
        let is_markup = |title: &str| ["html", "xml"].iter().any(|kind| title.to_lowercase().starts_with(kind));
        if texts.iter().any(|(title, text)| is_markup(title) && !is_nothing(text)) {
            texts.retain(|_, text| !is_nothing(text));
        }
        texts.extend(table::entry(&titles, others)?);
        Ok(Some(texts))
    }
}

impl Title {
    fn unpadded(&self, Cell { mut bytes, is_quoted }: Cell) -> Vec<u8> {
        let [before, after] = if is_quoted { [0; 2] } else { self.padding };
        bytes.truncate(bytes.len() - bytes.iter().rev().take(after).take_while(|&&byte| byte == b' ').count());
        bytes.drain(..bytes.iter().take(before).take_while(|&&byte| byte == b' ').count());
        bytes
    }
}

fn text(cell: Vec<u8>, code_page: Option<&'static str>) -> Result<String, RecordError> {
    String::from_utf8(cell).or_else(|other| {
        let decoded =
            decode_declared(other.as_bytes(), code_page).map(|it| Decoded { assumed: it.assumed.or(code_page), ..it });
        Ok(decoded.filter(|decoded| decoded.garbled_word().is_none()).ok_or(RecordError::Garbled)?.text.into())
    })
}

pub fn is_same(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|it| it.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase));
    one.eq(other)
}
