//! A page's annotations. Where one has no appearance, viewers draw it from what it says of itself.

use hayro::hayro_interpret::TransformExt;
use hayro::hayro_interpret::util::RectExt;
use hayro::hayro_syntax::object::{self, Array, Dict, Name};
use hayro::hayro_syntax::page::Page;
use hayro::hayro_syntax::xref::XRef;
use hayro::kurbo::{Line, Point, Rect};

use crate::coats::{self, Colour, OPAQUE};

/// Among an annotation's flags: hidden, and not shown on a screen.
const UNSEEN: u32 = 1 << 1 | 1 << 5;
/// Enough to scribble out every line of a page.
const MOST_DABS: usize = 500_000;

pub fn catalog(objects: &XRef) -> Dict<'_> {
    objects.get(objects.root_id()).unwrap_or_default()
}

/// Those that are shown, each after its kind.
pub fn of<'pdf>(page: &Page<'pdf>) -> Vec<(Name<'pdf>, Dict<'pdf>)> {
    let all = page.raw().get::<Array<'_>>("Annots");
    let all = all.iter().flat_map(Array::filter_iter::<Dict<'_>>);
    let shown = all.filter(|note| note.get::<u32>("F").unwrap_or(0) & UNSEEN == 0);
    shown.filter_map(|note| Some((note.get("Subtype")?, note))).collect()
}

/// As the PDF measures it, from the bottom left corner.
pub fn area(note: &Dict<'_>) -> Option<Rect> {
    Some(note.get::<object::Rect>("Rect")?.to_kurbo().abs())
}

/// Whether a file, a recording or a comment opens from the page.
pub fn has_unread(page: &Page<'_>) -> bool {
    of(page).iter().any(|(kind, note)| match &**kind {
        b"Text" => note.get::<object::String<'_>>("Contents").is_some_and(|words| !words.as_bytes().is_empty()),
        kind => matches!(kind, b"FileAttachment" | b"Sound" | b"Movie" | b"RichMedia"),
    })
}

/// The filled boxes, black markers and thick lines that are left to the viewer to draw.
pub fn covers(page: &Page<'_>) -> Vec<(Rect, Colour)> {
    let mut covers = Vec::new();
    for (kind, note) in opaque(page) {
        let (areas, colour) = match &*kind {
            b"Square" | b"Circle" | b"Polygon" => (marked(page, &note), colour(&note, "IC")),
            b"Highlight" => (marked(page, &note), colour(&note, "C").filter(|&colour| coats::is_dark(colour))),
            b"Line" | b"Ink" => (level_strokes(page, &note), colour(&note, "C")),
            _ => continue,
        };
        covers.extend(areas.into_iter().filter_map(|area| Some((area, colour?))));
    }
    covers
}

/// Likewise what was drawn by hand, with the width and the colour of its pen.
pub fn drawings(page: &Page<'_>) -> Vec<(Vec<Line>, f64, Colour)> {
    let inked = opaque(page).filter(|(kind, _)| &**kind == b"Ink");
    inked.filter_map(|(_, note)| Some((strokes(page, &note), pen_width(&note), colour(&note, "C")?))).collect()
}

/// The small squares that make up those drawings.
pub fn dabs(page: &Page<'_>) -> impl Iterator<Item = (Rect, Colour)> {
    let dabs = drawings(page).into_iter().flat_map(|(strokes, width, colour)| {
        let side = width.clamp(0.5, 20.0);
        strokes.into_iter().flat_map(move |Line { p0, p1 }| {
            let steps = ((2.0 * p0.distance(p1) / side) as usize).clamp(1, MOST_DABS);
            let middles = (0..=steps).map(move |step| p0.lerp(p1, step as f64 / steps as f64));
            middles.map(move |middle| (Rect::from_center_size(middle, (side, side)), colour))
        })
    });
    dabs.take(MOST_DABS)
}

/// Likewise the lines through words.
pub fn strikes(page: &Page<'_>) -> Vec<Rect> {
    let areas = undrawn(page).filter(|(kind, _)| &**kind == b"StrikeOut").flat_map(|(_, note)| marked(page, &note));
    areas.map(|area| Rect::from_center_size(area.center(), (area.width(), 1.0))).collect()
}

fn opaque<'pdf>(page: &Page<'pdf>) -> impl Iterator<Item = (Name<'pdf>, Dict<'pdf>)> {
    undrawn(page).filter(|(_, note)| note.get("CA").unwrap_or(1.0) * 255.0 >= f32::from(OPAQUE))
}

fn undrawn<'pdf>(page: &Page<'pdf>) -> impl Iterator<Item = (Name<'pdf>, Dict<'pdf>)> {
    of(page).into_iter().filter(|(_, note)| !note.contains_key("AP"))
}

fn points(page: &Page<'_>, numbers: Option<Array<'_>>) -> Vec<Point> {
    let numbers = Vec::from_iter(numbers.iter().flat_map(Array::filter_iter::<f64>));
    let to_page = page.initial_transform(true).to_kurbo();
    numbers.as_chunks().0.iter().map(|&[x, y]| to_page * Point::new(x, y)).collect()
}

/// Each stretch of a line that it marks, or else all of its area.
fn marked(page: &Page<'_>, note: &Dict<'_>) -> Vec<Rect> {
    let corners = points(page, note.get("QuadPoints"));
    let stretches = corners.as_chunks().0.iter().map(|&[a, b, c, d]| Rect::from_points(a, b).union_pt(c).union_pt(d));
    let whole = area(note).filter(|_| corners.is_empty());
    stretches.chain(whole.map(|area| page.initial_transform(true).to_kurbo().transform_rect_bbox(area))).collect()
}

fn pen_width(note: &Dict<'_>) -> f64 {
    note.get::<Dict<'_>>("BS").and_then(|style| style.get("W")).unwrap_or(1.0)
}

fn strokes(page: &Page<'_>, note: &Dict<'_>) -> Vec<Line> {
    let (inked, mut strokes) = (note.get::<Array<'_>>("InkList"), Vec::new());
    for line in inked.iter().flat_map(Array::filter_iter).chain(note.get("L")) {
        strokes.extend(points(page, Some(line)).array_windows().map(|&[from, to]| Line::new(from, to)));
    }
    strokes
}

fn level_strokes(page: &Page<'_>, note: &Dict<'_>) -> Vec<Rect> {
    let (steps, width) = (strokes(page, note).into_iter().map(|it| Rect::from_points(it.p0, it.p1)), pen_width(note));
    let level = steps.filter(|step| step.height() < width);
    level.map(|step| Rect::from_center_size(step.center(), (step.width(), width))).collect()
}

fn colour(note: &Dict<'_>, key: &str) -> Option<Colour> {
    let parts = match Vec::from_iter(note.get::<Array<'_>>(key)?.filter_iter::<f32>())[..] {
        [grey] => [grey; 3],
        [red, green, blue] => [red, green, blue],
        [cyan, magenta, yellow, black] => [cyan, magenta, yellow].map(|ink| (1.0 - ink) * (1.0 - black)),
        _ => return None,
    };
    Some(parts.map(|part| (part * 255.0) as u8))
}
