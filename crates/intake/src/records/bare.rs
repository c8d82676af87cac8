//! Many programs write a table of tabs or bars with no quoting at all. Quotes around a cell are then a part of its text.

use super::Quoting;
use super::cells::{Cell, Cells};
use super::layout::{Heading, Use};

/// What the rows of such a table have shown of whether it quotes.
#[derive(Clone, Copy, Default)]
pub struct Signs {
    /// Some row makes sense only if it does.
    quotes: bool,
    /// Some cell has a double quote, or a comma, and no quotes around it.
    has_bare_quote: bool,
    has_bare_comma: bool,
}

impl Signs {
    /// Notes a `row` that was read as these `cells`, and returns whether it could as well mean its quotes.
    pub fn is_in_doubt(&mut self, heading: &Heading, row: &[u8], cells: &Cells) -> bool {
        if !b"\t|".contains(&heading.separator) || heading.has_quotes {
            return false;
        }
        let is_bare = |sign| cells.values.iter().any(|cell| !cell.is_quoted && cell.bytes.contains(&sign));
        self.has_bare_quote |= is_bare(b'"');
        self.has_bare_comma |= is_bare(b',');
        let quoted = heading.columns.iter().zip(&cells.values);
        let quoted = quoted.filter(|(_, cell)| cell.is_quoted && !cell.bytes.is_empty());
        let breaks = |cell: &Cell| memchr::memchr2(b'\r', b'\n', &cell.bytes).is_some();
        let is_a_row = |line: &[u8]| {
            let has_a_name = |cells: &[Cell]| {
                heading.columns.iter().zip(cells).any(|(title, cell)| title.used == Use::Name && !cell.bytes.is_empty())
            };
            let read = Cells::read(line, true, heading.separator, Quoting::None);
            line.is_empty() || read.is_ok_and(|it| heading.fits(it.values.len()) && has_a_name(&it.values))
        };
        if quoted.clone().all(|(title, cell)| title.used == Use::None && !breaks(cell)) {
            return false;
        }
        // Two stray quotes enclose the rows between them, so nothing in those can show that the table quotes.
        let lines = row.split(|byte| b"\r\n".contains(byte)).filter(|line| !line.is_empty());
        let rows = lines.clone().filter(|line| is_a_row(line)).count();
        let has_a_quotation = quoted.clone().any(|(_, cell)| memchr::memchr_iter(b'"', &cell.bytes).count() > 1);
        let may_enclose_rows = rows > 1 && lines.clone().next_back().is_some_and(is_a_row);
        if may_enclose_rows && (2 * rows > lines.count() && !has_a_quotation || self.has_bare_quote) {
            return self.has_bare_quote || !self.quotes;
        }
        if quoted.clone().any(|(title, cell)| title.used == Use::Name || cell.bytes.contains(&b'"'))
            || !row.split(|byte| b"\r\n".contains(byte)).all(is_a_row)
        {
            self.quotes = true;
            return false;
        }
        // A spreadsheet quotes each cell that has a comma, whatever its separator is.
        let is_for_commas = quoted.clone().all(|(_, cell)| cell.bytes.contains(&b',') && !breaks(cell));
        self.has_bare_quote || !(self.quotes || is_for_commas && !self.has_bare_comma)
    }
}
