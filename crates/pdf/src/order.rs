//! Mends the two usual ways in which a page is drawn in another order than it is read.

use std::mem;

use crate::lines::Line;

/// As parts of the page's height: a head is above the first, and a foot below the second.
const HEAD: f64 = 0.12;
const FOOT: f64 = 0.88;
/// Two columns are told from a caption or a table by having so many rows of so many words, and sentences that run on.
const FEWEST_ROWS: usize = 3;
const FEWEST_WORDS_A_ROW: usize = 4;

pub fn for_reading(lines: &mut Vec<Line>, height: f64) {
    move_head_and_foot(lines, height);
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

/// Word draws a page's foot before its body, and a court's stamp is added to its head after all else.
fn move_head_and_foot(lines: &mut Vec<Line>, height: f64) {
    let is_in_body = |line: &Line| line.direction.x < 0.99 || (HEAD..FOOT).contains(&(line.base.y / height));
    let Some((first, last)) = lines.iter().position(is_in_body).zip(lines.iter().rposition(is_in_body)) else { return };
    let place = |(at, line): &(usize, Line)| match line.base.y < HEAD * height {
        true if *at > last => 0,
        false if *at < first => 2,
        _ => 1,
    };
    let mut placed: Vec<_> = mem::take(lines).into_iter().enumerate().collect();
    placed.sort_by_key(place);
    lines.extend(placed.into_iter().map(|(_, line)| line));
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
