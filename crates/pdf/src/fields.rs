//! What was typed into a form, or onto a page, where the PDF leaves it to the viewer to draw that.

use std::iter;

use hayro::hayro_interpret::TransformExt;
use hayro::hayro_interpret::util::RectExt;
use hayro::hayro_syntax::object::{self, Array, Dict, Name};
use hayro::hayro_syntax::page::Page;
use hayro::kurbo::{Point, Rect};

use crate::glyphs::{LETTER_WIDTH, Lettering};
use crate::inspection::decode_text;

/// Among an annotation's flags: hidden, and not shown on a screen.
const UNSEEN: u32 = 1 << 1 | 1 << 5;
const PASSWORD: u32 = 1 << 13;
/// A field takes its value from the one that it is a part of, which a PDF can make itself.
const MOST_PARENTS: usize = 8;
/// In points.
const LARGEST_TYPE: f64 = 11.0;
const LEADING: f64 = 1.15;

pub fn of(page: &Page<'_>) -> Vec<Lettering> {
    let to_page = page.initial_transform(true).to_kurbo();
    let mut lettering = Vec::new();
    for note in page.raw().get::<Array<'_>>("Annots").iter().flat_map(Array::filter_iter::<Dict<'_>>) {
        let Some((text, area)) = words_of(&note).zip(note.get::<object::Rect>("Rect")) else { continue };
        let area: Rect = area.to_kurbo().abs();
        // Small enough for all of it to fit, with a third to spare for the ends of lines.
        let fitting = (area.area() / (1.5 * LETTER_WIDTH * LEADING * text.chars().count() as f64)).sqrt();
        let size = fitting.min(area.height() / LEADING).min(LARGEST_TYPE);
        for (line, number) in wrapped(&text, (area.width() / (size * LETTER_WIDTH)) as usize).into_iter().zip(1..) {
            let start = Point::new(area.x0 + 2.0, area.y1 - size * LEADING * f64::from(number));
            let [Point { x, y }, further] = [start, start + (1.0, 0.0)].map(|point| to_page * point);
            lettering.push(Lettering { text: line, x, y, angle: (further - Point::new(x, y)).atan2(), size });
        }
    }
    lettering
}

fn words_of(note: &Dict<'_>) -> Option<String> {
    let family = || iter::successors(Some(note.clone()), |field| field.get("Parent")).take(MOST_PARENTS);
    let is_secret = family().find_map(|field| field.get::<u32>("Ff")).unwrap_or(0) & PASSWORD != 0;
    if note.contains_key("AP") || note.get::<u32>("F").unwrap_or(0) & UNSEEN != 0 || is_secret {
        return None;
    }
    let words = match &*note.get::<Name<'_>>("Subtype")? {
        b"Widget" => family().find_map(|field| field.get::<object::String<'_>>("V")),
        b"FreeText" => note.get("Contents"),
        _ => None,
    };
    decode_text(words?.as_bytes())
}

fn wrapped(text: &str, letters_a_line: usize) -> Vec<String> {
    let mut lines: Vec<String> = Vec::new();
    for word in text.split(' ') {
        match lines.last_mut().filter(|line| line.chars().count() + word.chars().count() < letters_a_line) {
            Some(line) => line.extend([" ", word]),
            None => lines.push(word.into()),
        }
    }
    lines
}
