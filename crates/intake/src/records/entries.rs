//! Cutting a stream into records, whose fields have no meaning yet.

use std::collections::BTreeMap;
use std::io::{self, Read};

use super::bare::Signs;
use super::cells::Tally;
use super::input::Input;
use super::joins::{self, Join};
use super::layout::{Heading, Layout};
use super::recovery::{Recovery, WEIGHED_BYTES, begins_with_a_figure};
use super::{Fault, Found, Lines, RecordError, object};
use crate::details::table::{Entry, SEPARATORS};

/// Each of several files that were joined may begin with it.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Entries<R> {
    input: Input<R>,
    /// JSON has none.
    pub heading: Option<Heading>,
    pub tally: Tally,
    pub is_piped: bool,
    /// How many rows of the first table have had each number of cells.
    pub widths: BTreeMap<usize, usize>,
    /// Of the table that is being read, from 0.
    pub table: usize,
    /// For each table.
    pub signs: BTreeMap<usize, Signs>,
    /// Whether the last row lacked its line break.
    pub was_unended: bool,
    /// Whether it had quotes around every value.
    was_all_quoted: Option<bool>,
    /// How it began.
    above: Vec<u8>,
    /// The line that may have been another heading, and whether that was stuck to a row.
    doubt: Option<(u64, bool)>,
    /// Of this table's cells that are not UTF-8.
    code_page: Option<&'static str>,
    is_in_an_array: bool,
}

/// After the outer error nothing has been passed, since the record's end is not known.
type Outcome = Result<Result<Entry, RecordError>, RecordError>;

impl<R: Read> Entries<R> {
    pub fn new(input: Input<R>, heading: Option<Heading>, tally: Tally) -> Self {
        Self {
            input,
            heading,
            tally,
            is_piped: false,
            widths: BTreeMap::new(),
            table: 0,
            signs: BTreeMap::new(),
            was_unended: false,
            was_all_quoted: None,
            above: Vec::new(),
            doubt: None,
            code_page: None,
            is_in_an_array: false,
        }
    }

    pub fn next(&mut self, layout: &Layout) -> io::Result<Option<Found<Entry>>> {
        while self.pass_gap()? {
            let first = self.input.line;
            let read = match self.heading {
                Some(_) => self.row(layout)?,
                None => Some(self.object(layout)?),
            };
            return Ok(Some(match read {
                None => continue,
                Some(Ok(entry)) => (Lines(first, self.input.line), entry),
                Some(Err(why)) if self.heading.is_some() => {
                    let (last, end) = self.pass_bad_row()?;
                    let stuck = self.note_a_stuck_heading(layout, &end, last);
                    (Lines(first, last), Err(stuck.unwrap_or(why)))
                }
                Some(Err(why)) if self.is_in_an_array => {
                    (Lines(first, self.pass_bad_object()?), Err(RecordError::WithItsLine(why.into())))
                }
                Some(Err(why)) => (Lines(first, self.pass_bad_object()?), Err(why)),
            }));
        }
        let end = Lines(self.input.line, self.input.line);
        Ok(std::mem::take(&mut self.is_in_an_array).then_some((end, Err(RecordError::OpenArray))))
    }

    /// Passes what lies between two records, which for JSON may be an array's marks. Returns whether anything follows.
    fn pass_gap(&mut self) -> io::Result<bool> {
        let is_json = self.heading.is_none();
        while self.input.pass_any(if is_json { b"\r\n\x1a\t ," } else { b"\r\n\x1a" })? {
            self.input.look_ahead(BYTE_ORDER_MARK.len())?;
            match self.input.ahead() {
                ahead if ahead.starts_with(BYTE_ORDER_MARK) => self.input.pass(BYTE_ORDER_MARK.len()),
                &[bracket @ (b'[' | b']'), ..] if is_json => {
                    self.is_in_an_array = bracket == b'[';
                    self.input.pass(1);
                }
                _ => return Ok(true),
            }
        }
        Ok(false)
    }

    fn object(&mut self, layout: &Layout) -> io::Result<Outcome> {
        let read = self.input.parse(|ahead, _| object::read(ahead, layout))?;
        Ok(read.inspect(|&(_, bytes)| self.input.pass(bytes)).map(|(entry, _)| entry))
    }

    /// `None` for a row that stands for nothing, or that heads another table.
    fn row(&mut self, layout: &Layout) -> io::Result<Option<Outcome>> {
        let Some(heading) = &self.heading else { return Ok(None) };
        self.input.look_ahead(Heading::MOST_BYTES)?;
        if let Some((join, bytes)) = joins::find(layout, heading, &self.above, self.input.ahead()) {
            self.input.pass(bytes);
            self.table += 1;
            (self.above, self.code_page, self.doubt) = Default::default();
            match join {
                Join::Heading(next) => self.heading = Some(next),
                Join::Perhaps => self.doubt = Some((self.input.line, false)),
            }
            return Ok(self.doubted().map(|why| Ok(Err(why))));
        }
        let cells = match self.input.parse(|ahead, is_all| self.tally.read(ahead, is_all, heading.separator))? {
            Ok(cells) => cells,
            Err(why) => return Ok(Some(Err(why))),
        };
        self.was_unended = cells.bytes == self.input.ahead().len();
        self.was_all_quoted = Some(cells.values.iter().all(|cell| cell.is_quoted || cell.bytes.is_empty()));
        *self.widths.entry(cells.values.len()).or_default() += usize::from(self.table == 0);
        if self.code_page.is_none() && cells.values.iter().any(|cell| str::from_utf8(&cell.bytes).is_err()) {
            self.input.look_ahead(WEIGHED_BYTES)?;
            self.code_page = code_page_of(self.input.ahead(), layout);
        }
        self.input.ahead()[..cells.bytes.min(Heading::MOST_BYTES)].clone_into(&mut self.above);
        let (signs, row) = (self.signs.entry(self.table).or_default(), &self.input.ahead()[..cells.bytes]);
        let may_mean_its_quotes = self.tally.given.is_none() && signs.is_in_doubt(heading, row, &cells);
        let end =
            (!heading.fits(cells.values.len()) || cells.values.len() > heading.columns.len()).then(|| end_of(row));
        self.input.pass(cells.bytes);
        if may_mean_its_quotes {
            return Ok(Some(Ok(Err(RecordError::Quotes))));
        }
        let is_broken_off = self.is_piped && self.was_unended;
        let entry = heading.entry(cells.values, self.code_page).transpose();
        if let (Some(Err(_)), Some(end)) = (&entry, end) {
            self.note_a_stuck_heading(layout, &end, self.input.line);
        }
        let entry = entry.map(|entry| self.doubted().map_or(entry, Err));
        Ok(entry.map(|entry| Ok(if is_broken_off { Err(RecordError::Unended) } else { entry })))
    }

    /// Why no row can be read from here on.
    fn doubted(&self) -> Option<RecordError> {
        self.doubt.map(|(line, is_stuck)| if is_stuck { RecordError::Stuck(line) } else { RecordError::Join(line) })
    }

    /// For the end of a bad row.
    fn note_a_stuck_heading(&mut self, layout: &Layout, end: &[u8], line: u64) -> Option<RecordError> {
        self.heading.as_ref().filter(|heading| joins::ends_in_another_heading(layout, heading, end))?;
        self.doubt = Some((line, true));
        self.doubted()
    }

    /// Returns the number of its last line, and its end.
    fn pass_bad_row(&mut self) -> io::Result<(u64, Vec<u8>)> {
        let quotes_all = self.was_all_quoted == Some(true) && self.input.ahead().starts_with(b"\"");
        let has_figures = [&self.above[..], self.input.ahead()].into_iter().any(begins_with_a_figure);
        let mut end = Vec::new();
        loop {
            let line = self.input.ahead().split(|byte| b"\r\n".contains(byte)).next();
            end = line.filter(|line| !line.is_empty()).map_or(end, end_of);
            self.input.pass_line()?;
            let last = self.input.line;
            let (true, Some(heading)) = (self.pass_gap()?, &self.heading) else { return Ok((last, end)) };
            let recovery = Recovery { heading, tally: self.tally, quotes_all, has_figures };
            self.input.look_ahead(WEIGHED_BYTES)?;
            let next = self.input.parse(|ahead, is_all| match recovery.next_row(ahead, is_all) {
                Err(0) => Err(Fault::Incomplete),
                next => Ok(next),
            })?;
            // A row that is too long to be judged is reported in its turn.
            let next @ (Ok(bytes) | Err(bytes)) = next.unwrap_or(Ok(0));
            let own = self.input.ahead()[..bytes].iter().rposition(|byte| !b"\r\n".contains(byte));
            let Some(own) = own else { return Ok((last, end)) };
            end = end_of(&self.input.ahead()[..=own]);
            self.input.pass(own + 1);
            if next.is_ok() {
                return Ok((self.input.line, end));
            }
        }
    }

    /// Its lines go until one begins a record. Returns the last.
    fn pass_bad_object(&mut self) -> io::Result<u64> {
        // If it is spread over lines, the objects that are indented further are its parts.
        let is_spread = matches!(self.input.ahead(), [b'{', b'\r' | b'\n', ..]);
        let deepest = if is_spread { self.input.column } else { usize::MAX };
        loop {
            self.input.pass_line()?;
            let (last, goes_on) = (self.input.line, self.pass_gap()?);
            // The array's end may have gone with it.
            self.is_in_an_array = false;
            if !goes_on || self.input.ahead().starts_with(b"{") && self.input.column <= deepest {
                return Ok(last);
            }
        }
    }
}

/// As much as could be a heading, after the row's start, which has its first cells.
fn end_of(row: &[u8]) -> Vec<u8> {
    let start = row.len().saturating_sub(Heading::MOST_BYTES);
    [&row[..start.min(Heading::MOST_BYTES)], &row[start..]].concat()
}

/// One cell is too short to tell by, so this goes by many of its table's lines that are not UTF-8.
fn code_page_of(ahead: &[u8], layout: &Layout) -> Option<&'static str> {
    let is_a_row = |line: &&[u8]| SEPARATORS.iter().all(|&separator| layout.heading(line, separator).is_none());
    let lines = ahead
        .split_inclusive(|byte| b"\r\n".contains(byte))
        .take_while(is_a_row)
        .filter(|line| str::from_utf8(line).is_err());
    let letters = lines.flatten().map(|&byte| byte.max(b' ')).take(WEIGHED_BYTES);
    lanternfold_text::decode(&Vec::from_iter(letters))?.assumed
}
