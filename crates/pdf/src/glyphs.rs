//! Gathers the glyphs of a page, and tells those that can be seen from those that cannot.
//!
//! The Supreme Court's opinions have a second running head, unseen, that names another opinion than the printed one.

use hayro::hayro_interpret::font::{Glyph as Drawn, GlyphId, GlyphRun, OutlineGlyph};
use hayro::hayro_interpret::hayro_cmap::BfString;
use hayro::hayro_interpret::pattern::Pattern;
use hayro::hayro_interpret::{
    BlendMode, ClipPath, Context, Device, DrawMode, DrawProps, Image, ImageDrawProps, InterpreterCache, Paint,
    SoftMask, TransformExt, interpret_page,
};
use hayro::hayro_syntax::page::Page;
use hayro::kurbo::{BezPath, Point, Rect, Shape, Vec2};
use serde::Serialize;

/// Glyphs are measured in thousandths of their font's size.
const GLYPH_UNITS: f64 = 1000.0;
/// A run that is drawn again within this part of its size is one run, made bold.
const OVERPRINT: f64 = 0.08;
/// In points. A thinner box is a rule, or strikes words through, and hides nothing.
const THINNEST_COVER: f64 = 4.0;
/// The width of a usual letter, as a part of its size.
pub const LETTER_WIDTH: f64 = 0.5;

/// Lengths are in points, from the top left corner.
#[derive(Clone)]
pub struct Glyph {
    pub text: String,
    pub start: Point,
    pub end: Point,
    /// The way that it is written, which need not be from left to right. Its length is 1.
    pub direction: Vec2,
    pub size: f64,
}

/// Words to be written on a page in any font. Lengths are in points, from the top left corner.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Lettering {
    pub(crate) text: String,
    pub(crate) x: f64,
    pub(crate) y: f64,
    /// In radians, clockwise.
    pub(crate) angle: f64,
    pub(crate) size: f64,
}

#[derive(Default)]
pub struct Printed {
    /// Each with whether it leaves a mark. What has been painted over is not here.
    glyphs: Vec<(Glyph, bool)>,
    last_run: Vec<Glyph>,
    pub undrawn: Vec<Lettering>,
    /// Where a box is drawn for a letter that its font lacks.
    pub stand_ins: Vec<Rect>,
    /// The area of its pictures.
    pub pictured: f64,
    /// Where the paper is no longer white.
    coloured: Vec<Rect>,
    /// The bounds of what can be painted, and whether all that is within them can.
    clips: Vec<(Rect, bool)>,
    /// For each open group, whether it hides what lies beneath.
    groups: Vec<bool>,
}

pub fn of<'pdf>(page: &Page<'pdf>, cache: &InterpreterCache<'pdf>) -> Printed {
    let (width, height) = page.render_dimensions();
    let area = Rect::new(0.0, 0.0, width.into(), height.into());
    let to_page = page.initial_transform(true).to_kurbo();
    let mut printed = Printed { clips: vec![(area, true)], ..Default::default() };
    interpret_page(page, &mut Context::new(to_page, area, cache, page.xref(), Default::default()), &mut printed);
    printed
}

impl Glyph {
    pub fn is_blank(&self) -> bool {
        self.text.trim().is_empty()
    }

    fn middle(&self) -> Point {
        self.start.midpoint(self.end) - self.direction.turn_90() * self.size / 3.0
    }

    fn bounds(&self) -> Rect {
        Rect::from_points(self.start, self.end - self.direction.turn_90() * self.size * 0.7)
    }
}

impl Lettering {
    /// In about the places that they will have.
    pub(crate) fn glyphs(&self) -> impl Iterator<Item = Glyph> {
        let direction = Vec2::from_angle(self.angle);
        let step = direction * self.size * LETTER_WIDTH;
        self.text.chars().zip(0..).map(move |(letter, at)| {
            let start = Point::new(self.x, self.y) + step * f64::from(at);
            Glyph { text: letter.into(), start, end: start + step, direction, size: self.size }
        })
    }
}

impl Printed {
    /// Unseen glyphs count only as the reading of a scan, or of letters that are drawn as shapes, and never where
    /// others are printed.
    pub fn legible(self, is_picture: bool) -> impl Iterator<Item = Glyph> {
        let letters = self.glyphs.iter().filter(|(glyph, _)| !glyph.is_blank());
        let seen: Vec<_> = letters.clone().filter(|(_, is_seen)| *is_seen).map(|(glyph, _)| glyph.bounds()).collect();
        let is_reading = is_picture || letters.count() > 2 * seen.len();
        let counts = move |glyph: &Glyph| is_reading && !seen.iter().any(|bounds| bounds.contains(glyph.middle()));
        self.glyphs.into_iter().filter_map(move |(glyph, is_seen)| (is_seen || counts(&glyph)).then_some(glyph))
    }

    pub fn has_unseen(&self) -> bool {
        self.glyphs.iter().any(|(glyph, is_seen)| !is_seen && !glyph.is_blank())
    }

    fn clip(&self) -> (Rect, bool) {
        *self.clips.last().expect("the page's own is never removed")
    }
}

/// The bounds of what is drawn in place of a letter that the font lacks, which may be nothing. hayro also looks for
/// WinAnsi's second hyphen and space under names that few fonts have, and many opinions end their lines with that hyphen.
fn stand_in(glyph: &OutlineGlyph, text: &str) -> Option<Rect> {
    if text.is_ascii() || text.contains(char::REPLACEMENT_CHARACTER) {
        return None;
    }
    let outline = glyph.outline();
    let is_lacking =
        glyph.glyph_id() == GlyphId::NOTDEF || (outline.is_empty() && text.contains(char::is_alphanumeric));
    is_lacking.then(|| outline.bounding_box())
}

fn is_white(paint: &Paint<'_>) -> bool {
    matches!(paint, Paint::Color(colour) if colour.to_rgba().to_rgba8() == [255; 4])
}

fn is_rectangle(path: &BezPath) -> bool {
    // Two rectangles that make a frame have more elements, and may well have the area of one.
    path.elements().len() <= 6 && path.area().abs() >= 0.999 * path.bounding_box().area()
}

impl Device<'_> for Printed {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, '_>, props: DrawProps<'_>, mode: &DrawMode) {
        let (mut glyphs, mut undrawn) = (Vec::new(), Vec::new());
        let is_clear = matches!(&props.paint, Paint::Color(colour) if colour.to_rgba().to_rgba8()[3] == 0);
        let (leaves_mark, is_white) = (!is_clear && !matches!(mode, DrawMode::Invisible), is_white(&props.paint));
        for glyph in run.glyphs() {
            let text: String = match glyph.as_unicode() {
                Some(BfString::Char(character)) => character.into(),
                Some(BfString::String(text)) => text,
                None => char::REPLACEMENT_CHARACTER.into(),
            };
            let (advance, stand_in) = match &**glyph {
                Drawn::Outline(glyph) => (glyph.advance_width(), stand_in(glyph, &text)),
                Drawn::Type3(glyph) => (glyph.advance_width(), None),
            };
            let to_page = props.transform * glyph.transform();
            let start = to_page * Point::ZERO;
            let end = to_page * Point::new(advance.map_or(GLYPH_UNITS * LETTER_WIDTH, f64::from), 0.0);
            // Not from its start to its end, since an accent has no width.
            let angle = (to_page * Point::new(GLYPH_UNITS, 0.0) - start).atan2();
            let size = (to_page * Point::new(0.0, GLYPH_UNITS)).distance(start);
            if let Some(bounds) = stand_in.filter(|_| leaves_mark && !is_white) {
                undrawn.push(Lettering { text: text.replace('\u{ad}', "-"), x: start.x, y: start.y, angle, size });
                self.stand_ins.extend((bounds.area() > 0.0).then(|| to_page.transform_rect_bbox(bounds)));
            }
            glyphs.push(Glyph { text, start, end, direction: Vec2::from_angle(angle), size });
        }
        // Text that is both filled and stroked, as bold may be, is drawn twice in one place.
        let is_same = |(one, other): (&Glyph, &Glyph)| {
            one.text == other.text && one.start.distance(other.start) <= one.size * OVERPRINT
        };
        let is_again = glyphs.len() == self.last_run.len() && glyphs.iter().zip(&self.last_run).all(is_same);
        let is_seen = |glyph: &Glyph| {
            leaves_mark && (!is_white || self.coloured.iter().any(|area| area.contains(glyph.middle())))
        };
        // A line that runs off the page, or out of its cell, is read to its end.
        let is_within = glyphs.iter().any(|glyph| self.clip().0.overlaps(glyph.bounds()));
        let kept: Vec<_> = glyphs.iter().filter(|_| is_within).map(|glyph| (glyph.clone(), is_seen(glyph))).collect();
        if is_again && self.glyphs.last().is_some_and(|(_, was_seen)| *was_seen) {
            return;
        }
        self.glyphs.extend(kept);
        self.undrawn.extend(undrawn);
        self.last_run = glyphs;
    }

    fn draw_image(&mut self, image: Image<'_, '_>, props: ImageDrawProps<'_>) {
        let pixels = Rect::new(0.0, 0.0, image.width().into(), image.height().into());
        self.pictured += props.transform.determinant().abs() * pixels.area();
        self.coloured.push(props.transform.transform_rect_bbox(pixels));
    }

    fn draw_path(&mut self, path: &BezPath, props: DrawProps<'_>, mode: &DrawMode) {
        if !matches!(mode, DrawMode::Fill(_) | DrawMode::FillAndStroke(..)) {
            return;
        }
        let (path, (clip, is_all_of_it)) = (props.transform * path, self.clip());
        let bounds = path.bounding_box().intersect(clip);
        // A picture may be painted as a pattern's tile.
        if matches!(&props.paint, Paint::Pattern(pattern) if matches!(**pattern, Pattern::Tiling(_))) {
            self.pictured += path.area().abs();
        }
        if bounds.size().min_side() < THINNEST_COVER {
            return;
        }
        if !is_white(&props.paint) {
            self.coloured.push(bounds);
        }
        let is_opaque = matches!(&props.paint, Paint::Color(colour) if colour.to_rgba().to_rgba8()[3] == 255)
            && props.blend_mode == BlendMode::Normal
            && props.soft_mask.is_none()
            && !self.groups.contains(&false);
        if is_opaque && is_all_of_it && is_rectangle(&path) {
            self.glyphs.retain(|(glyph, _)| !bounds.contains(glyph.middle()));
            self.undrawn.retain(|letter| !bounds.contains(Point::new(letter.x, letter.y)));
            self.last_run.clear();
        }
    }

    fn push_clip_path(&mut self, clip: &ClipPath) {
        let (outer, is_all_of_it) = self.clip();
        self.clips.push((outer.intersect(clip.path.bounding_box()), is_all_of_it && is_rectangle(&clip.path)));
    }

    fn pop_clip(&mut self) {
        self.clips.truncate((self.clips.len() - 1).max(1));
    }

    fn push_transparency_group(&mut self, opacity: f32, mask: Option<SoftMask<'_>>, mode: BlendMode, _: bool, _: bool) {
        self.groups.push(opacity >= 1.0 && mask.is_none() && mode == BlendMode::Normal);
    }

    fn pop_transparency_group(&mut self) {
        self.groups.pop();
    }
}
