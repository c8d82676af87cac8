//! The areas that a page fills, and which of them are letters that were turned into outlines.

use std::collections::{BTreeMap, BTreeSet};

use hayro::hayro_interpret::FillRule;
use hayro::kurbo::{BezPath, PathEl, Point, Rect, Shape as _};

/// In points.
const LARGEST_LETTER: f64 = 30.0;
/// A line of writing has so many outlines on one baseline, of so many widths. A dotted rule has one width.
const LETTERS_IN_LINE: usize = 15;
const WIDTHS_IN_LINE: usize = 6;

/// An area of the page, in points.
pub struct Shape {
    /// Each is closed, and has its bounds.
    outlines: Vec<(BezPath, Rect)>,
    rule: FillRule,
    pub bounds: Rect,
}

/// The small shapes of a page, which may be its letters.
#[derive(Default)]
pub struct Specks {
    pub count: usize,
    /// How many of them look like letters, and their widths in tenths of a point.
    by_baseline: BTreeMap<i32, (usize, BTreeSet<u16>)>,
}

impl Shape {
    pub fn new(path: &BezPath, rule: FillRule) -> Self {
        let outlines = path.elements().chunk_by(|_, next| !matches!(next, PathEl::MoveTo(_)));
        let outlines = outlines.filter(|steps| matches!(steps, [PathEl::MoveTo(_), _, ..])).map(|steps| {
            let end = Some(PathEl::ClosePath).filter(|end| steps.last() != Some(end));
            let outline = BezPath::from_iter(steps.iter().copied().chain(end));
            let bounds = outline.bounding_box();
            (outline, bounds)
        });
        let outlines = Vec::from_iter(outlines);
        let bounds = outlines.iter().map(|(_, bounds)| *bounds).reduce(|all, one| all.union(one)).unwrap_or_default();
        Self { outlines, rule, bounds }
    }

    pub fn contains(&self, point: Point) -> bool {
        let around = self.outlines.iter().filter(|(_, bounds)| bounds.contains(point));
        let winding: i32 = around.map(|(outline, _)| outline.winding(point)).sum();
        if self.rule == FillRule::EvenOdd { winding % 2 != 0 } else { winding != 0 }
    }

    pub fn is_rectangle(&self) -> bool {
        matches!(&self.outlines[..], [(only, bounds)] if only.area().abs() >= 0.999 * bounds.area())
    }

    pub fn pieces(&self) -> impl Iterator<Item = Rect> {
        self.outlines.iter().map(|(_, bounds)| *bounds)
    }

    /// The bounds of those of its pieces that are neither boxes nor ovals.
    pub fn figures(&self) -> impl Iterator<Item = Rect> {
        let is_figure = |(outline, bounds): &&(BezPath, Rect)| {
            outline.elements().len() > 6 && outline.area().abs() < 0.75 * bounds.area()
        };
        self.outlines.iter().filter(is_figure).map(|(_, bounds)| *bounds)
    }
}

impl From<Rect> for Shape {
    fn from(area: Rect) -> Self {
        Self::new(&area.to_path(0.1), FillRule::NonZero)
    }
}

pub fn is_letter_sized(bounds: &Rect) -> bool {
    bounds.size().max_side() < LARGEST_LETTER
}

impl Specks {
    pub fn note(&mut self, shape: &Shape) {
        self.count += shape.pieces().filter(is_letter_sized).count();
        for letter in shape.figures().filter(is_letter_sized) {
            let (count, widths) = self.by_baseline.entry(letter.y1.round() as i32).or_default();
            *count += 1;
            widths.insert((letter.width() * 10.0).round() as u16);
        }
    }

    pub fn lines_of_writing(&self) -> usize {
        let lines = self.by_baseline.values();
        lines.filter(|(count, widths)| *count >= LETTERS_IN_LINE && widths.len() >= WIDTHS_IN_LINE).count()
    }
}
