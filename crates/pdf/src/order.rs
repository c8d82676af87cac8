//! Mends the usual ways in which a page is drawn in another order than it is read.

use crate::lines::Line;

/// As parts of the page's height: a head is above the first, and a foot below the second.
const HEAD: f64 = 0.25;
const FOOT: f64 = 0.88;
/// No head has more pieces.
const MOST_IN_HEAD: usize = 8;
/// Two columns are told from a caption or a table by having so many rows of so many words, and sentences that run on.
const FEWEST_ROWS: usize = 3;
const FEWEST_WORDS_A_ROW: usize = 4;

pub fn for_reading(lines: &mut Vec<Line>, height: f64) {
    move_head(lines, height);
    move_foot(lines, height);
    let mut at = 0;
    while at < lines.len() {
        let rows = rows_of_two(&lines[at..]);
        if are_columns(&lines[at..at + 2 * rows]) {
            let both = lines.drain(at..at + 2 * rows).enumerate();
            let (left, right): (Vec<_>, Vec<_>) = both.partition(|(at, _)| at % 2 == 0);
            lines.splice(at..at, left.into_iter().chain(right).map(|(_, line)| line));
        }
        at += (2 * rows).max(1);
    }
}

/// A court's stamp is drawn after all else, and so is a head that corrects another.
fn move_head(lines: &mut Vec<Line>, height: f64) {
    let goes_up = |[line, next]: &[Line; 2]| next.base.y < line.base.y && !next.is_beside(line);
    let Some(jump) = lines.array_windows().rposition(goes_up) else { return };
    let (earlier, last) = lines.split_at(jump + 1);
    let is_high = |line: &Line| line.is_upright() && line.base.y < HEAD * height;
    // The top of a second column is drawn last too.
    let is_column =
        |line: &Line| earlier.iter().any(|other| other.is_beside(line) && other.words.len() >= FEWEST_WORDS_A_ROW);
    if last.len() > MOST_IN_HEAD || !last.iter().all(is_high) || last.iter().any(is_column) {
        return;
    }
    for line in lines.split_off(jump + 1) {
        let is_below = |other: &Line| other.base.y > line.base.y && !other.is_beside(&line);
        lines.insert(lines.iter().position(is_below).unwrap_or(lines.len()), line);
    }
}

/// Word draws a page's foot before its body.
fn move_foot(lines: &mut Vec<Line>, height: f64) {
    let is_in_margin = |line: &Line| line.is_upright() && !(1.0 - FOOT..FOOT).contains(&(line.base.y / height));
    let Some(body) = lines.iter().position(|line| !is_in_margin(line)) else { return };
    let foot: Vec<_> = lines.extract_if(..body, |line| line.base.y >= FOOT * height).collect();
    lines.extend(foot);
}

/// How many pairs at the start are side by side, with the second of each at about the same margin.
fn rows_of_two(lines: &[Line]) -> usize {
    let is_row = |[left, right]: &&[Line; 2]| {
        left.is_beside(right)
            && left.direction.dot(right.start() - left.start()) > 0.0
            && right.direction.dot(right.start() - lines[1].start()).abs() < 4.0 * right.size
    };
    lines.as_chunks().0.iter().take_while(is_row).count()
}

fn are_columns(lines: &[Line]) -> bool {
    let rows = lines.len() / 2;
    let is_prose = |side: usize| {
        let column = lines.iter().skip(side).step_by(2);
        let running_on = column.clone().filter(|line| line.words[0].text.starts_with(char::is_lowercase)).count();
        column.map(|line| line.words.len()).sum::<usize>() >= FEWEST_WORDS_A_ROW * rows && 3 * running_on >= rows
    };
    rows >= FEWEST_ROWS && is_prose(0) && is_prose(1)
}
