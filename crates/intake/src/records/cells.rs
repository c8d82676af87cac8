//! One row of a table whose values may be whole documents, with quotes and line breaks of their own.
//!
//! The `csv` crate makes something of any input, so that one stray quote silently joins two documents. Here a row is sound in
//! one way of quoting or it is refused, which is also how the two ways are told apart.

use memchr::{memchr, memchr2, memchr3};

use super::{Fault, RecordError};

/// How a table writes a double quote within a quoted value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quoting {
    /// Twice, as spreadsheets do.
    Doubled,
    /// After a backslash, and a backslash likewise, as CourtListener's bulk files do.
    Backslash,
    /// As it is, since no value is quoted.
    None,
}

#[derive(PartialEq)]
pub struct Cells {
    pub values: Vec<Cell>,
    /// Of the row as it was written, without its line break.
    pub bytes: usize,
}

#[derive(PartialEq)]
pub struct Cell {
    /// All that stands between its quotes, or else between its separators.
    pub bytes: Vec<u8>,
    pub is_quoted: bool,
}

/// What the rows so far have shown of a table's quoting.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    /// By how many rows doubled quotes lead.
    lead: i32,
    pub given: Option<Quoting>,
}

impl Tally {
    /// From here on, rows are read in one way alone.
    const DECISIVE: i32 = 16;

    pub fn new(given: Option<Quoting>) -> Self {
        Self { lead: 0, given }
    }

    /// The row at the start of `input`. A row that is sound only in the way that most are not is refused.
    pub fn read(&mut self, input: &[u8], is_all: bool, separator: u8) -> Result<Cells, Fault> {
        let read = |quoting| Cells::read(input, is_all, separator, quoting);
        if let Some(given) = self.given {
            return read(given);
        } else if self.lead.abs() >= Self::DECISIVE {
            return read(if self.lead > 0 { Quoting::Doubled } else { Quoting::Backslash });
        }
        let (doubled, backslash) = (read(Quoting::Doubled), read(Quoting::Backslash));
        let before = self.lead;
        match (&doubled, &backslash) {
            (Err(Fault::Incomplete), _) | (_, Err(Fault::Incomplete)) => return Err(Fault::Incomplete),
            (Ok(one), Ok(other)) if one != other && before == 0 => return Err(RecordError::Quoting.into()),
            (Ok(_), Err(_)) => self.lead += 1,
            (Err(_), Ok(_)) => self.lead -= 1,
            _ => {}
        }
        if before + self.lead >= 0 { doubled } else { backslash }
    }
}

impl Cells {
    /// The row at the start of `input`, which `is_all` that there is or else goes on.
    pub fn read(input: &[u8], is_all: bool, separator: u8, quoting: Quoting) -> Result<Self, Fault> {
        let (mut values, mut rest) = (Vec::new(), input);
        loop {
            if let Some(inside) = without_spaces(rest).strip_prefix(b"\"").filter(|_| quoting != Quoting::None) {
                let (value, after) = quoted(inside, is_all, quoting)?;
                values.push(Cell { bytes: value, is_quoted: true });
                rest = without_spaces(after);
            } else {
                let (value, after) = rest.split_at(memchr3(separator, b'\n', b'\r', rest).unwrap_or(rest.len()));
                values.push(Cell { bytes: value.into(), is_quoted: false });
                rest = after;
            }
            match rest.first() {
                None if !is_all => return Err(Fault::Incomplete),
                None | Some(b'\n' | b'\r') => return Ok(Self { values, bytes: input.len() - rest.len() }),
                Some(_) if values.len() > Self::MOST => return Err(RecordError::TooLong.into()),
                Some(&byte) if byte == separator => rest = &rest[1..],
                Some(_) => return Err(RecordError::StrayQuote.into()),
            }
        }
    }

    pub fn has_quotes(&self) -> bool {
        self.values.iter().any(|cell| cell.is_quoted)
    }

    /// As many columns as a spreadsheet can have.
    const MOST: usize = 1 << 14;
}

/// Whether some value of a whole row goes on after its closing quote, in either way of quoting.
pub fn has_a_stray_quote(row: &[u8], separator: u8) -> bool {
    let read = |quoting| Cells::read(row, true, separator, quoting);
    matches!(read(Quoting::Doubled), Err(Fault::Wrong(RecordError::StrayQuote))) && read(Quoting::Backslash).is_err()
}

fn without_spaces(bytes: &[u8]) -> &[u8] {
    &bytes[bytes.iter().take_while(|&&byte| byte == b' ').count()..]
}

/// A value from after its opening quote, and what follows the closing one.
fn quoted(mut rest: &[u8], is_all: bool, quoting: Quoting) -> Result<(Vec<u8>, &[u8]), Fault> {
    let (mut value, cut_off) = (Vec::new(), || if is_all { RecordError::CutOff.into() } else { Fault::Incomplete });
    loop {
        let at = match quoting {
            Quoting::Doubled | Quoting::None => memchr(b'"', rest),
            Quoting::Backslash => memchr2(b'"', b'\\', rest),
        };
        let (plain, special) = rest.split_at(at.ok_or_else(cut_off)?);
        value.extend_from_slice(plain);
        match (quoting, special) {
            (Quoting::Doubled, [b'"', byte @ b'"', after @ ..])
            | (Quoting::Backslash, [b'\\', byte @ (b'"' | b'\\'), after @ ..]) => {
                value.push(*byte);
                rest = after;
            }
            (_, [b'"', after @ ..]) => return Ok((value, after)),
            (_, [_]) => return Err(cut_off()),
            _ => return Err(RecordError::StrayQuote.into()),
        }
    }
}
