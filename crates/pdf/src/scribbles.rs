//! Tells words that are scribbled out with a thin pen from those that a line only crosses.

use hayro::kurbo::{Line, ParamCurveNearest, Point, Shape as _, Vec2};

use crate::glyphs::Glyph;

/// A letter is looked at in a square of so many spots each way, whose side is this part of the letter's size.
const SPOTS: u32 = 8;
const SIDE: f64 = 0.6;
/// A scribble is at least so many times as long as the letters' size. A frame's corner is shorter.
const SHORTEST: f64 = 1.2;

/// What thin pens have drawn over a letter.
#[derive(Clone, Copy, Default)]
pub struct Ink {
    spots: u64,
    /// However many steps a curve is drawn in, it is one stroke until it turns back.
    strokes: u8,
    /// Where the pen last was, and which way it was going when its stroke was counted.
    pen: Point,
    heading: Option<Vec2>,
}

impl Ink {
    pub fn add(&mut self, glyph: &Glyph, stroke: Line, width: f64) {
        let (middle, reach) = (glyph.middle(), width / 2.0 + SIDE * glyph.size);
        let is_within = |spot: Point, reach: f64| stroke.nearest(spot, 0.0).distance_sq <= reach * reach;
        if !stroke.bounding_box().inflate(reach, reach).contains(middle) || !is_within(middle, reach) {
            return;
        }
        let along = glyph.direction * glyph.size * SIDE;
        // Askew, so that no upright or level hatching can miss them all.
        let part = |step: u32, other: u32| (f64::from(step * SPOTS + other) + 0.5) / f64::from(SPOTS * SPOTS) - 0.5;
        let spots = (0..SPOTS * SPOTS).map(|at| (at % SPOTS, at / SPOTS));
        let spots = spots.map(|(x, y)| middle + along * part(x, y) + along.turn_90() * part(y, x));
        let inked = spots.fold(0, |inked, spot| inked << 1 | u64::from(is_within(spot, width / 2.0)));
        let (step, was_lifted) = (stroke.p1 - stroke.p0, std::mem::replace(&mut self.pen, stroke.p1) != stroke.p0);
        self.heading.take_if(|heading| was_lifted || heading.dot(step) <= 0.0);
        if self.heading.is_none() && inked & !self.spots != 0 {
            (self.strokes, self.heading) = (self.strokes.saturating_add(1), Some(step));
        }
        self.spots |= inked;
    }

    /// Whether it counts as a part of a scribble that is dense beside it.
    pub fn is_heavy(self) -> bool {
        self.strokes >= 2 && 3 * self.spots.count_ones() > u64::BITS
    }

    pub fn is_dense(self) -> bool {
        let quarters = 4 * self.spots.count_ones() / u64::BITS;
        self.strokes >= 3 && quarters >= 2 || self.strokes == 2 && quarters >= 3
    }
}

/// Whether dense ink from one glyph to another makes a scribble.
pub fn is_long(first: &Glyph, last: &Glyph) -> bool {
    first.start.distance(last.end) >= SHORTEST * first.size
}
