//! Many documents in one stream: JSON objects, or a table with a heading. Each has its name, its text and any details in
//! fields. A record that cannot be read is reported, and the rest go on.

mod cells;
mod input;
mod layout;
#[cfg(test)]
mod tests;

use std::fmt;
use std::io::{self, Read};

use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};
use lanternfold_client::{DateHabits, Details};

pub use self::cells::Quoting;
use self::cells::Tally;
use self::input::Input;
use self::layout::Heading;
pub use self::layout::Layout;
use crate::details::table::Entry;
use crate::details::{EntryError, row};

/// The records of a stream. It holds a few MB of that at a time, or one record if that is longer.
pub struct Records<R> {
    entries: Entries<DecodeReaderBytes<R, Vec<u8>>>,
    layout: Layout,
    habits: DateHabits,
}

/// One document.
#[derive(Debug, PartialEq)]
pub struct Record {
    /// As the stream has it.
    pub name: String,
    /// The whole document.
    pub text: String,
    /// Those that the stream gives.
    pub details: Details,
}

/// The first and the last line of a record, or of what was passed over with a bad one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lines(pub u64, pub u64);

/// Why nothing of a stream can be read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum StreamError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(
        "it is not a text in a known encoding. If it is compressed, pipe it in, as with `bzcat FILE | lanternfold import -`. Save a workbook as \"CSV UTF-8\""
    )]
    NoText,
    #[error(
        "it is neither JSON lines nor a table whose heading has a name ({0}) and a text ({1}); --name-field and --text-field choose others"
    )]
    NoHeading(String, String),
}

/// What is wrong with one record.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RecordError {
    #[error("it has no name in any of the fields {0}; --name-field chooses another")]
    Unnamed(String),
    #[error("it has no text in any of the fields {0}; --text-field chooses another")]
    Empty(String),
    #[error("it has a double quote or a backslash that is not escaped as in the other rows, or lacks a closing quote")]
    StrayQuote,
    #[error(
        "its backslashes may be escapes or part of the text; say which with --quoting backslash or --quoting doubled"
    )]
    Quoting,
    #[error("the input ends in the middle of it")]
    CutOff,
    #[error("no line break ends it, so the pipe may have broken off; if it is whole, add one, or import the file")]
    Unended,
    #[error("it is longer than 256 MiB, or has more than 16,384 cells")]
    TooLong,
    #[error("some of its letters come out garbled, since its encoding is not known; save it as UTF-8")]
    Garbled,
    #[error("it is not a JSON object: {0}")]
    Json(serde_json::Error),
    #[error(transparent)]
    Entry(#[from] EntryError),
}

/// Why the bytes at hand are no record.
enum Fault {
    Incomplete,
    Wrong(RecordError),
}

impl From<RecordError> for Fault {
    fn from(why: RecordError) -> Self {
        Self::Wrong(why)
    }
}

/// A stream that is cut into records, whose fields have no meaning yet.
struct Entries<R> {
    input: Input<R>,
    /// JSON has none.
    heading: Option<Heading>,
    tally: Tally,
    is_piped: bool,
}

type Found<T> = (Lines, Result<T, RecordError>);

impl<R: Read> Records<R> {
    /// Tells the stream's form, its quoting and the order in its dates from its first few MB.
    pub fn new(reader: R, layout: Layout, quoting: Option<Quoting>) -> Result<Self, StreamError> {
        let mut input = Input::new(DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(reader))?;
        let heading = layout.heading_of(input.ahead())?.map(|(heading, end)| {
            input.pass(end);
            heading
        });
        let tally = quoting.map(Tally::given).unwrap_or_default();
        let mut start = Entries { input: Input::new(input.ahead())?, heading, tally, is_piped: false };
        let mut dated = Vec::new();
        while let Some((_, entry)) = start.next()? {
            dated.extend(entry.iter().flat_map(row::dates).map(str::to_owned));
        }
        let habits = DateHabits::shown_by(dated.iter().map(String::as_str));
        let Entries { heading, tally, .. } = start;
        Ok(Self { entries: Entries { input, heading, tally, is_piped: false }, layout, habits })
    }

    /// A spreadsheet may leave out a file's last line break. In a pipe, that is the only sign that its feeder has failed.
    pub fn piped(mut self, is_piped: bool) -> Self {
        self.entries.is_piped = is_piped;
        self
    }
}

impl<R: Read> Iterator for Records<R> {
    type Item = io::Result<Found<Record>>;

    fn next(&mut self) -> Option<Self::Item> {
        let found = self.entries.next().transpose()?;
        Some(found.map(|(lines, entry)| (lines, entry.and_then(|entry| self.layout.record(entry, self.habits)))))
    }
}

impl<R: Read> Entries<R> {
    fn next(&mut self) -> io::Result<Option<Found<Entry>>> {
        while self.pass_gap()? {
            let first = self.input.line;
            let Some(entry) = self.read()? else { continue };
            let entry = match entry {
                Ok(entry) => return Ok(Some((Lines(first, self.input.line), entry))),
                Err(why) => Err(why),
            };
            // Where it ends is not known, so its lines go until one begins a record.
            loop {
                self.input.pass_line()?;
                let last = self.input.line;
                if !self.pass_gap()? || self.is_at_a_record()? {
                    return Ok(Some((Lines(first, last), entry)));
                }
            }
        }
        Ok(None)
    }

    /// Passes what lies between two records, which for JSON may be an array's marks. Returns whether anything follows.
    fn pass_gap(&mut self) -> io::Result<bool> {
        self.input.pass_any(if self.heading.is_some() { b"\r\n\x1a" } else { b"\r\n\x1a\t [,]" })
    }

    /// `None` for a row that stands for nothing. After the outer error nothing has been passed.
    fn read(&mut self) -> io::Result<Option<Result<Result<Entry, RecordError>, RecordError>>> {
        let read = match &self.heading {
            None => self.input.parse(|ahead, _| object(ahead))?.map(|(entry, bytes)| (Some(Ok(entry)), bytes)),
            Some(heading) => {
                let cells = self.input.parse(|ahead, is_all| self.tally.read(ahead, is_all, heading.separator))?;
                let ahead = self.input.ahead();
                cells.map(|cells| {
                    let is_unended = self.is_piped && cells.bytes == ahead.len();
                    let entry = heading.entry(cells.values).transpose();
                    (entry.map(|entry| if is_unended { Err(RecordError::Unended) } else { entry }), cells.bytes)
                })
            }
        };
        Ok(read.inspect(|&(_, bytes)| self.input.pass(bytes)).map(|(entry, _)| entry).transpose())
    }

    /// A line of prose may have as many commas as a row. It hardly has a quoted value between two of them too.
    fn is_at_a_record(&mut self) -> io::Result<bool> {
        let Some(heading) = &self.heading else { return Ok(self.input.ahead().starts_with(b"{")) };
        let cells = self.input.parse(|ahead, is_all| self.tally.clone().read(ahead, is_all, heading.separator))?;
        Ok(cells.is_ok_and(|cells| cells.has_quotes && cells.values.len() == heading.width()))
    }
}

/// The object at the start of `input`, and its length.
fn object(input: &[u8]) -> Result<(Entry, usize), Fault> {
    let mut values = serde_json::Deserializer::from_slice(input).into_iter();
    match values.next() {
        Some(Ok(entry)) => Ok((entry, values.byte_offset())),
        Some(Err(why)) if !why.is_eof() => Err(RecordError::Json(why).into()),
        _ => Err(Fault::Incomplete),
    }
}

impl fmt::Display for Lines {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.0 == self.1 { write!(f, "line {}", self.0) } else { write!(f, "lines {} to {}", self.0, self.1) }
    }
}
