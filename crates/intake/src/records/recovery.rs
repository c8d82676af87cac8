//! Where a table goes on after a row whose quotes are wrong. The lines below it may be sound rows, which must not be lost, or
//! more of its own text, which must not become documents.

use super::cells::Tally;
use super::layout::Heading;

/// So much after the bad row's first line is weighed at once.
pub const WEIGHED_BYTES: usize = 1 << 20;
/// Once lines that look like rows lead by so many, they are rows.
const DECISIVE: i32 = 8;

/// What is known of the table.
pub struct Recovery<'a> {
    pub heading: &'a Heading,
    pub tally: Tally,
    /// Whether it quotes every value, so that a line without quotes is no row.
    pub quotes_all: bool,
    /// Whether its rows [begin as a figure does](begins_with_a_figure).
    pub has_figures: bool,
}

impl Recovery<'_> {
    /// Where the next row begins in `ahead`, which begins with a line. `Err` is how much can be passed without one.
    pub fn next_row(&self, ahead: &[u8], is_all: bool) -> Result<usize, usize> {
        let (mut at, mut first, mut lead) = (0, None, 0);
        for line in ahead.split(|byte| b"\r\n".contains(byte)) {
            if at > WEIGHED_BYTES / 2 || lead >= DECISIVE {
                break;
            }
            if !line.is_empty() {
                let cells = self.tally.clone().read(&ahead[at..], is_all, self.heading.separator);
                match cells {
                    Ok(cells) if cells.has_quotes() && self.heading.fits(cells.values.len()) => {
                        return Ok(first.unwrap_or(at));
                    }
                    // It may be a long row, which the caller reads to its end.
                    Err(super::Fault::Incomplete) => break,
                    _ => {}
                }
                if self.closes_a_value(line) && lead <= 0 {
                    (first, lead) = (None, 0);
                } else if self.looks_like_a_row(line) {
                    (first, lead) = (first.or(Some(at)), lead + 1);
                } else {
                    lead -= 1;
                }
            }
            at = ahead.len().min(at + line.len() + 1);
        }
        first.ok_or(at)
    }

    /// A line of prose may have as many commas as a row. But it has spaces after them, or they part thousands.
    fn looks_like_a_row(&self, line: &[u8]) -> bool {
        let cells = Vec::from_iter(line.splitn(self.heading.most_cells() + 1, |&byte| byte == self.heading.separator));
        let [first, second, ..] = cells[..] else { return false };
        let is_a_sum = second.starts_with(b"0")
            || first.iter().rfind(|it| !it.is_ascii_digit()).is_some_and(|it| *it == b'$' || !it.is_ascii());
        let is_a_figure =
            self.heading.separator == b',' && (!self.has_figures || is_a_sum) && begins_with_a_figure(line);
        let is_prose = second.starts_with(b" ") && !second.starts_with(b"  ") && !self.heading.is_padded();
        // Another bad row, whose quoted values may have separators in them.
        let opens_a_value = cells.len() > self.heading.most_cells() && cells.iter().any(|cell| cell.starts_with(b"\""));
        (self.heading.fits(cells.len()) || opens_a_value)
            && !(is_prose || is_a_figure)
            && (!self.quotes_all || line.starts_with(b"\""))
    }

    /// Whether it has a quote that ends a value which began on an earlier line.
    fn closes_a_value(&self, line: &[u8]) -> bool {
        let mut cells = line.split(|&byte| byte == self.heading.separator).map(<[u8]>::trim_ascii_end);
        let is_odd = line.iter().filter(|&&byte| byte == b'"').count() % 2 == 1;
        let opens = |cell: &[u8]| cell.len() > 1 && cell.starts_with(b"\"") && !cell.starts_with(b"\"\"");
        // The next table's heading may be stuck to that quote.
        let mut words = cells.clone().filter_map(|cell| cell.rsplit(|&byte| byte == b'"').next());
        let has_a_title = words.any(|word| {
            !word.is_empty() && self.heading.columns.iter().any(|it| word.eq_ignore_ascii_case(it.words.as_bytes()))
        });
        let closes = |cell: &[u8]| cell.ends_with(b"\"") || has_a_title && cell.contains(&b'"');
        is_odd && cells.find(|cell| opens(cell) || closes(cell)).is_some_and(|cell| !opens(cell))
    }
}

/// Whether the first comma could part thousands, as in `paid $1,000 to`. But so could that of `Exhibit 7,566 U.S. 7`.
pub fn begins_with_a_figure(line: &[u8]) -> bool {
    let Some(comma) = memchr::memchr3(b',', b'\r', b'\n', line).filter(|&at| line[at] == b',') else { return false };
    let (first, digits) = (&line[..comma], line[comma + 1..].iter().take_while(|byte| byte.is_ascii_digit()).count());
    first.contains(&b' ') && first.last().is_some_and(u8::is_ascii_digit) && digits == 3
}
