//! Many documents in one stream: JSON objects, or a table with a heading. Each has its name, its text and any details in
//! fields. A record that cannot be read is reported, and the rest go on.

mod bare;
mod cells;
mod entries;
mod input;
mod joins;
mod layout;
mod marks;
mod object;
mod recovery;
#[cfg(test)]
mod tests;

use std::fmt;
use std::io::{self, Read};

use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};
use lanternfold_client::Details;

pub use self::cells::Quoting;
use self::cells::Tally;
pub(crate) use self::cells::has_a_stray_quote;
use self::entries::Entries;
use self::input::Input;
pub use self::layout::Layout;
pub(crate) use self::marks::around_details;
use crate::details::EntryError;
use crate::details::dates::DateOrders;

/// The records of a stream. It holds a few MB of that at a time, or one record if that is longer.
pub struct Records<R> {
    entries: Entries<DecodeReaderBytes<R, Vec<u8>>>,
    layout: Layout,
    orders: DateOrders,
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
    /// Whether it is a file's last row, and lacks a line break. A spreadsheet may leave that out, and so does a cut.
    pub may_be_cut_short: bool,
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
    #[error(
        "it has {0} around its values, and only double quotes are read so; save it with those, or as JSON lines. If the marks are a part of the values, add --quoting none"
    )]
    OtherQuotes(&'static str),
}

/// What is wrong with one record.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RecordError {
    #[error("it has no name in any of the fields {0}; --name-field chooses another")]
    Unnamed(String),
    #[error("it has no text in any of the fields {0}; --text-field chooses another")]
    Empty(String),
    #[error(
        "it has a double quote or a backslash that is not escaped as in the other rows, or lacks a closing quote; if no value of the table is quoted, add --quoting none"
    )]
    StrayQuote,
    #[error(
        "its backslashes may be escapes or part of the text; say which with --quoting backslash or --quoting doubled"
    )]
    Quoting,
    #[error(
        "its double quotes may enclose a value or be part of it; say which with --quoting doubled or --quoting none"
    )]
    Quotes,
    #[error("{0:?} may be its text or stand for none, and `{1}` has another; --text-field chooses one")]
    TwoTexts(String, String),
    #[error(
        "the date {0:?} has its day and month in another order than those above it, so one such as 4/5/2012 may have been \
         misread there; write them all as 2012-03-21, and import them again"
    )]
    DateOrder(String),
    #[error("the input ends in the middle of it")]
    CutOff,
    #[error("no line break ends it, so the pipe may have broken off; if it is whole, add one, or import the file")]
    Unended,
    #[error("it is longer than 256 MiB, or has more than 16,384 cells")]
    TooLong,
    #[error("some of its letters come out garbled, since its encoding is not known; save it as UTF-8")]
    Garbled,
    #[error(
        "it has {0} cells and the heading has {1}, so its text may not be in its place; give each column a cell, even an empty \
         one, and put double quotes around a value that has the separator in it"
    )]
    Width(usize, usize),
    #[error("the input ends before its array is closed, so records may be missing")]
    OpenArray,
    #[error(
        "line {0} may be a row or the heading of another table, so the columns from there on are in doubt; import each \
         table by itself, or use JSON lines"
    )]
    Join(u64),
    #[error(
        "line {0} seems to end in the heading of another table, so the columns from there on are in doubt; put a line break \
         between files that are joined, or import each by itself"
    )]
    Stuck(u64),
    #[error("{0}. Any further records on that line were not read")]
    WithItsLine(Box<Self>),
    #[error("it is not a sound JSON object: {0}")]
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

type Found<T> = (Lines, Result<T, RecordError>);

impl<R: Read> Records<R> {
    /// Tells the stream's form, its quoting and the order in its dates from its first few MB.
    pub fn new(reader: R, layout: Layout, quoting: Option<Quoting>) -> Result<Self, StreamError> {
        let mut input = Input::new(DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(reader))?;
        let heading = layout.heading_of(input.ahead())?.map(|(heading, end)| {
            input.pass(end);
            heading
        });
        let may_quote = heading.as_ref().filter(|_| quoting != Some(Quoting::None));
        if let Some(marks) = may_quote.and_then(|heading| marks::around_values(heading, input.ahead())) {
            return Err(StreamError::OtherQuotes(marks));
        }
        let mut start = Entries::new(Input::new(input.ahead())?, heading.clone(), Tally::new(quoting));
        let mut orders = DateOrders::default();
        while let Some((_, entry)) = start.next(&layout)? {
            entry.iter().for_each(|entry| _ = orders.note(start.table, entry));
        }
        let Entries { widths, tally, signs, .. } = start;
        let heading = heading.map(|heading| heading.over_rows_of(&widths));
        let mut entries = Entries::new(input, heading, tally);
        entries.signs = signs;
        Ok(Self { entries, layout, orders })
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
        let found = self.entries.next(&self.layout).transpose()?;
        let record = |entry| match self.orders.note(self.entries.table, &entry) {
            Some(date) => Err(RecordError::DateOrder(date.into())),
            None => {
                let habits = self.orders.habits(self.entries.table, &entry);
                self.layout.record(entry, habits, self.entries.heading.is_some(), self.entries.was_unended)
            }
        };
        Some(found.map(|(lines, entry)| (lines, entry.and_then(record))))
    }
}

impl fmt::Display for Lines {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.0 == self.1 { write!(f, "line {}", self.0) } else { write!(f, "lines {} to {}", self.0, self.1) }
    }
}
