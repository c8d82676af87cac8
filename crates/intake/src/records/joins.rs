//! Where another table begins in files that were joined. Its heading must be told from a row with the values `file` and `text`.

use super::Quoting;
use super::cells::Cells;
use super::layout::{Heading, Layout, Title, Use, is_same};
use crate::details::table::SEPARATORS;

/// A cell with more is a text.
const MOST_WORDS_OF_A_TITLE: usize = 4;
const MOST_LETTERS_OF_A_TITLE: usize = 40;

/// What a line is that has the titles of a table.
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
    words.find(|word| layout.is_a_name_or_a_text(word)).filter(|_| line.len() < Heading::MOST_BYTES)?;
    let below = ahead[line.len()..].trim_ascii_start();
    let is_usual = |next: &Heading| [above, below].iter().any(|row| repeats_a_title(row, next));
    let Some(next) = SEPARATORS.into_iter().find_map(|separator| layout.heading(line, separator)) else {
        let next = layout.as_titles(line, last.separator)?;
        return (may_head_other_words(last, &next) && !is_usual(&next)).then_some((Join::Perhaps, line.len()));
    };
    if (next.separator, &next.columns) == (last.separator, &last.columns) {
        return Some((Join::Heading(last.clone()), line.len()));
    }

    let has_only_titles = next.columns.iter().all(|new| new.words.is_empty() || is_a_title(new, last));
    let keeps_titles = last.columns.iter().filter(|old| is_main(old)).all(|old| is_among(old, &next));
    // What it has where a row has its name and its text.
    let mut own = last.columns.iter().zip(&next.columns).filter(|(old, _)| is_main(old)).map(|(_, new)| new);
    let is_heading = match () {
        _ if next.separator == last.separator && is_usual(&next) => false,
        _ if has_only_titles => {
            let could_be_a_row = next.separator == last.separator && last.fits(next.cells);
            if could_be_a_row && !keeps_titles && !own.any(is_main) {
                return Some((Join::Perhaps, line.len()));
            }
            true
        }
        _ if next.separator != last.separator => !line.contains(&last.separator),
        _ if below.is_empty() => false,
        _ if !last.fits(next.cells) => {
            !Cells::read(below, is_all, last.separator, Quoting::Doubled).is_ok_and(|it| last.fits(it.values.len()))
        }
        // A document may be called `file`, and so may a column `Bates No.`
        _ if own.clone().any(is_main) && !keeps_titles && own.clone().any(is_a_sentence) => {
            return Some((Join::Perhaps, line.len()));
        }
        _ if own.clone().any(is_main) => true,
        _ if own.any(is_a_value) => false,
        _ if keeps_titles => true,
        _ => return Some((Join::Perhaps, line.len())),
    };
    is_heading.then_some((Join::Heading(Heading { usual_cells: Some(next.cells), ..next }), line.len()))
}

/// Whether a line that would pass for a row may be a heading with a word of its own for the name or the text, such as `opinion`.
fn may_head_other_words(last: &Heading, next: &Heading) -> bool {
    let known = next.columns.iter().filter(|new| is_a_title(new, last)).count();
    last.fits(next.cells)
        && 2 * known >= next.columns.len()
        && !next.columns.iter().any(|new| !is_a_title(new, last) && (is_a_value(new) || is_a_sentence(new)))
        && next.columns.iter().any(is_main)
        && next.columns.iter().any(|new| is_among(new, last))
        && last.columns.iter().zip(&next.columns).any(|(old, new)| is_main(old) && is_a_title(new, last))
}

/// Whether a bad row, of which this is the end, has the heading of another table stuck to its last cell. It matters only if that
/// has other titles and as many of them, since the rows below are otherwise read rightly, or refused.
pub fn ends_in_another_heading(layout: &Layout, last: &Heading, end: &[u8]) -> bool {
    let end = String::from_utf8_lossy(end);
    let line = end.trim_end().rsplit(['\r', '\n']).next().unwrap_or_default();
    let (cells, in_all) =
        (Vec::from_iter(line.split(last.separator as char)), end.split(last.separator as char).count());
    let is_heading = |tail: &[&str]| {
        let [stuck, others @ ..] = tail else { return false };
        let Some(others) =
            layout.as_titles(others.join(&(last.separator as char).to_string()).as_bytes(), last.separator)
        else {
            return false;
        };
        let starts = stuck.char_indices().rev().take(MOST_LETTERS_OF_A_TITLE).map(|(at, _)| at);
        let firsts = Vec::from_iter(starts.map(|at| &stuck[at..]));
        let is_unchanged = firsts.iter().any(|first| is_same(first, &last.columns[0].words))
            && others.columns.len() + 1 == last.columns.len()
            && others.columns.iter().zip(&last.columns[1..]).all(|(new, old)| is_same(&new.words, &old.words));
        let is_prose = !last.is_padded() && others.is_padded();
        let mains = others.columns.iter().filter(|it| is_main(it)).count()
            + usize::from(firsts.iter().any(|first| layout.is_a_name_or_a_text(first)));
        (in_all + 1 >= 2 * tail.len() || stuck.contains('"'))
            && !(is_unchanged || is_prose)
            && (mains > 1 || mains == 1 && others.columns.iter().any(|it| is_a_title(it, last)))
    };
    (last.columns.len()..=last.most_cells().min(cells.len())).any(|count| is_heading(&cells[cells.len() - count..]))
}

fn is_a_title(new: &Title, last: &Heading) -> bool {
    new.used != Use::None || is_among(new, last)
}

fn is_among(title: &Title, heading: &Heading) -> bool {
    !title.words.is_empty() && heading.columns.iter().any(|other| other.words.eq_ignore_ascii_case(&title.words))
}

fn is_a_sentence(Title { words, .. }: &Title) -> bool {
    words.ends_with('.') && !words.to_lowercase().ends_with("no.") || words.split(' ').count() > MOST_WORDS_OF_A_TITLE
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
