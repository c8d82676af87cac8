//! Lays a page's lines out in rows, for a viewer to put over its picture or to reflow.

use std::f64::consts::FRAC_PI_2;

use serde::Serialize;

use crate::directions;
use crate::lines::Line;

/// In points. A row is indented by one space for each of these that it starts right of the leftmost row.
const SPACE_WIDTH: f64 = 5.0;
const DEEPEST_INDENT: f64 = 100.0;
/// A drop of more than so many times the type's size is a blank line.
const WIDEST_LEADING: f64 = 1.75;

/// The words on one baseline. Lengths are in points, from the top left corner.
#[derive(Debug, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Row {
    /// Where the baseline starts.
    pub(crate) x: f32,
    pub(crate) y: f32,
    /// In radians, clockwise.
    pub(crate) angle: f32,
    pub(crate) size: f32,
    /// As a text file would have it, in spaces.
    pub(crate) indent: u8,
    pub(crate) follows_blank: bool,
    /// Each with how far along the baseline it starts and ends.
    pub(crate) words: Vec<(String, f32, f32)>,
}

pub fn of(lines: &[Line]) -> Vec<Row> {
    let left_of = |line: &Line| line.direction.dot(line.start().to_vec2());
    let turns_of = |line: &Line| (line.direction.atan2() / FRAC_PI_2).round() as i32 as usize % 4;
    let mut margins = [f64::INFINITY; 4];
    for line in lines {
        margins[turns_of(line)] = margins[turns_of(line)].min(left_of(line));
    }
    let mut above: Option<&Line> = None;
    let row = |side_by_side| {
        // A page's number is often drawn before the running head that stands left of it.
        let mut pieces: Vec<&Line> = Vec::from_iter(side_by_side);
        pieces.sort_by(|one, other| left_of(one).total_cmp(&left_of(other)));
        let first = pieces[0];
        let size = pieces.iter().map(|line| line.size).fold(0.0, f64::max);
        let origin = first.base + first.direction * first.direction.dot(first.start() - first.base);
        let along = |point| first.direction.dot(point - origin) as f32;
        let is_apart = |above: &Line| {
            turns_of(above) != turns_of(first) || first.direction.cross(first.base - above.base) > WIDEST_LEADING * size
        };
        let placed = |line: &Line, shift: f32| {
            Vec::from_iter(
                line.words.iter().map(|it| (it.text.clone(), along(it.start) + shift, along(it.end) + shift)),
            )
        };
        let end_of = |line: &Line| along(line.words[line.words.len() - 1].end);
        let mirrored =
            |line: &&Line| placed(line, end_of(pieces[pieces.len() - 1]) - end_of(line) - along(line.start()));
        let words = if directions::mostly_leftwards(pieces.iter().flat_map(|line| &line.words).map(|it| &*it.text)) {
            pieces.iter().rev().flat_map(mirrored).collect()
        } else {
            pieces.iter().flat_map(|line| placed(line, 0.0)).collect()
        };
        Row {
            x: origin.x as f32,
            y: origin.y as f32,
            angle: first.direction.atan2() as f32,
            size: size as f32,
            indent: ((left_of(first) - margins[turns_of(first)]) / SPACE_WIDTH).round().min(DEEPEST_INDENT) as u8,
            follows_blank: above.replace(first).is_some_and(is_apart),
            words,
        }
    };
    lines.chunk_by(Line::is_beside).map(row).collect()
}
