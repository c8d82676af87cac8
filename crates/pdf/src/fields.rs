//! What was typed into a form, or onto a page, where the PDF leaves it to the viewer to draw that.

use std::iter;

use hayro::hayro_interpret::TransformExt;
use hayro::hayro_syntax::object::{self, Array, Dict, Name};
use hayro::hayro_syntax::page::Page;
use hayro::kurbo::{Point, Rect};

use crate::glyphs::{LETTER_WIDTH, Lettering};
use crate::inspection::decode_text;
use crate::notes;

/// Among a field's flags.
const PASSWORD: u32 = 1 << 13;
const PUSH_BUTTON: u32 = 1 << 16;
/// A field takes its value from the one that it is a part of, which a PDF can make itself.
const MOST_PARENTS: usize = 8;
/// In points.
const LARGEST_TYPE: f64 = 11.0;
const LEADING: f64 = 1.15;

pub struct Field {
    pub area: Rect,
    pub lines: Vec<Lettering>,
    /// It has one, which the PDF says may be out of date.
    pub has_appearance: bool,
    /// A script writes its value, perhaps as a date or a sum.
    pub is_formatted: bool,
}

pub fn of(page: &Page<'_>) -> Vec<Field> {
    let to_page = page.initial_transform(true).to_kurbo();
    let form = notes::catalog(page.xref()).get::<Dict<'_>>("AcroForm");
    let are_outdated = form.and_then(|form| form.get("NeedAppearances")) == Some(true);
    let mut fields = Vec::new();
    for (kind, note) in notes::of(page) {
        let has_appearance = note.contains_key("AP");
        let text = match &*kind {
            b"Widget" if are_outdated || !has_appearance => value_of(&note),
            b"FreeText" if !has_appearance => note.get("Contents").and_then(words),
            _ => None,
        };
        let Some((text, area)) = text.zip(notes::area(&note)) else { continue };
        let mut lines = Vec::new();
        // Small enough for all of it to fit, with a third to spare for the ends of lines.
        let fitting = (area.area() / (1.5 * LETTER_WIDTH * LEADING * text.chars().count() as f64)).sqrt();
        let size = fitting.min(area.height() / LEADING).min(LARGEST_TYPE);
        for (line, number) in wrapped(&text, (area.width() / (size * LETTER_WIDTH)) as usize).into_iter().zip(1..) {
            let start = Point::new(area.x0 + 2.0, area.y1 - size * LEADING * f64::from(number));
            let [Point { x, y }, further] = [start, start + (1.0, 0.0)].map(|point| to_page * point);
            lines.push(Lettering { text: line, x, y, angle: (further - Point::new(x, y)).atan2(), size });
        }
        let is_formatted = family(&note).any(|it| it.get::<Dict<'_>>("AA").is_some_and(|on| on.contains_key("F")));
        fields.push(Field { area: to_page.transform_rect_bbox(area), lines, has_appearance, is_formatted });
    }
    fields
}

fn family<'pdf>(field: &Dict<'pdf>) -> impl Iterator<Item = Dict<'pdf>> {
    iter::successors(Some(field.clone()), |field| field.get("Parent")).take(MOST_PARENTS)
}

fn words(text: object::String<'_>) -> Option<String> {
    decode_text(text.as_bytes())
}

fn value_of(field: &Dict<'_>) -> Option<String> {
    let with = |key| family(field).find(|field| field.contains_key(key)).unwrap_or_default();
    if with("Ff").get::<u32>("Ff").unwrap_or(0) & (PASSWORD | PUSH_BUTTON) != 0 {
        return None;
    } else if with("FT").get::<Name<'_>>("FT").is_some_and(|kind| &*kind == b"Btn") {
        let state = field.get::<Name<'_>>("AS").or_else(|| with("V").get("V"));
        let sign = if state.is_some_and(|state| &*state != b"Off") { "☒" } else { "☐" };
        return (!field.contains_key("AP")).then(|| sign.into());
    }
    // A list keeps a code for what was chosen, and shows the words that are paired with it.
    let options = with("Opt").get::<Array<'_>>("Opt");
    let shown = |value: String| {
        let mut pairs = options.iter().flat_map(Array::filter_iter::<Array<'_>>);
        let paired = pairs.find_map(|pair| {
            let mut pair = pair.filter_iter().map(words);
            pair.next()?.filter(|code| *code == value).and(pair.next()?)
        });
        paired.unwrap_or(value)
    };
    let several = with("V").get::<Array<'_>>("V");
    let values = several.iter().flat_map(Array::filter_iter).chain(with("V").get("V"));
    values.filter_map(words).map(shown).reduce(|all, one| format!("{all}, {one}"))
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
