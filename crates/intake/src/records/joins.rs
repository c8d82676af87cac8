//! Where another table begins in files that were joined. Its heading must be told from a row with the values `file` and `text`.

use super::Quoting;
use super::cells::Cells;
use super::layout::{Heading, Layout, Title, Use};
use crate::details::table::SEPARATORS;

/// A cell with more is a text.
const MOST_WORDS_OF_A_TITLE: usize = 4;

/// What a line is that has the titles of a name and of a text.
pub enum Join {
    Heading(Heading),
    /// It could as well be a row, so the columns of all below it are in doubt.
    Perhaps,
}

/// For the line at the start of `ahead`, with its length, unless it is a row. The `last` table's last row began as `above`.
pub fn find(layout: &Layout, last: &Heading, above: &[u8], ahead: &[u8]) -> Option<(Join, usize)> {
    let (is_all, ahead) = (ahead.len() < Heading::MOST_BYTES, &ahead[..ahead.len().min(Heading::MOST_BYTES)]);
    let line = ahead.split(|byte| b"\r\n".contains(byte)).next()?;
    // Most rows end here.
    let mut words = line.split(|byte| SEPARATORS.contains(byte)).filter_map(|word| str::from_utf8(word).ok());
    words.find(|word| layout.is_a_name(word)).filter(|_| line.len() < Heading::MOST_BYTES)?;
    let next = SEPARATORS.into_iter().find_map(|separator| layout.heading(line, separator))?;
    if (next.separator, &next.columns) == (last.separator, &last.columns) {
        return Some((Join::Heading(last.clone()), line.len()));
    }

    let below = ahead[line.len()..].trim_ascii_start();
    let is_a_title = |new: &Title| new.used != Use::None || last.columns.iter().any(|old| old.words == new.words);
    // What it has where a row has its name and its text.
    let mut own = last.columns.iter().zip(&next.columns).filter(|(old, _)| is_main(old)).map(|(_, new)| new);
    let is_heading = match () {
        _ if next.separator == last.separator && [above, below].iter().any(|row| repeats_a_title(row, &next)) => false,
        _ if next.columns.iter().all(|new| new.words.is_empty() || is_a_title(new)) => true,
        _ if next.separator != last.separator => !line.contains(&last.separator),
        _ if below.is_empty() => false,
        _ if !last.fits(next.cells) => {
            !Cells::read(below, is_all, last.separator, Quoting::Doubled).is_ok_and(|it| last.fits(it.values.len()))
        }
        _ if own.clone().any(is_main) => true,
        _ if own.any(is_a_value) => false,
        _ if last.columns.iter().filter(|old| is_main(old)).all(|old| next.columns.contains(old)) => true,
        _ => return Some((Join::Perhaps, line.len())),
    };
    is_heading.then_some((Join::Heading(Heading { usual_cells: Some(next.cells), ..next }), line.len()))
}

fn is_main(title: &Title) -> bool {
    matches!(title.used, Use::Name | Use::Text)
}

fn is_a_value(Title { words, .. }: &Title) -> bool {
    let has_an_extension = words.rsplit_once('.').is_some_and(|(_, end)| !end.is_empty() && !end.contains(' '));
    has_an_extension
        || words.contains(|c: char| c.is_numeric() || c == '<')
        || words.split(' ').count() > MOST_WORDS_OF_A_TITLE
}

/// Whether a row has the very word that would be the title of its name or text. It is then a usual value of that column.
fn repeats_a_title(row: &[u8], heading: &Heading) -> bool {
    let cells =
        row.split(|byte| b"\r\n".contains(byte)).take(1).flat_map(|line| line.split(|&it| it == heading.separator));
    let is_repeated = |(cell, title): (&[u8], &Title)| {
        is_main(title) && String::from_utf8_lossy(cell).trim().trim_matches('"') == title.words
    };
    cells.zip(&heading.columns).any(is_repeated)
}
