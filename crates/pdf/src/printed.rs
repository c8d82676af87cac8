//! Gathers the glyphs of a page, and tells those that can be seen from those that cannot.
//!
//! The Supreme Court's opinions have a second running head, unseen, that names another opinion than the printed one.

use std::ops::Range;
use std::rc::Rc;

use hayro::hayro_interpret::font::{Glyph as Drawn, GlyphId, GlyphRun, OutlineGlyph};
use hayro::hayro_interpret::hayro_cmap::BfString;
use hayro::hayro_interpret::pattern::{Pattern, TilingPattern};
use hayro::hayro_interpret::{
    BlendMode, ClipPath, Context, Device, DrawMode, DrawProps, FillRule, Image, ImageDrawProps, InterpreterCache,
    InterpreterSettings, Paint, RenderContent, SoftMask, StrokeProps, TransformExt, interpret_page,
};
use hayro::hayro_syntax::Filter;
use hayro::hayro_syntax::object::{self, Dict};
use hayro::hayro_syntax::page::Page;
use hayro::kurbo::{self, Affine, BezPath, Line, PathSeg, Point, Rect, Shape as _, Stroke, Vec2};

use crate::coats::{self, ALL_SPOTS, Coat, Colour, Fill, OPAQUE, Pixels, Spots, WHITE};
use crate::glyphs::{self, Glyph, LETTER_WIDTH, Lettering};
use crate::inspection::decode_text;
use crate::scans::SCANNED_PART;
use crate::scribbles::{self, Ink};
use crate::shapes::{self, Shape, Specks};
use crate::{MOST_PIXELS_A_PAGE, directions, fields, notes};

/// Glyphs are measured in thousandths of their font's size.
const GLYPH_UNITS: f64 = 1000.0;
/// In points: what hides nothing since it is so short, or drawn with so thin a pen, and how thick a rule may be.
const SHORTEST_COAT: f64 = 3.0;
/// In points. Words can be read across a thinner line, such as a stamp's frame.
const THINNEST_PEN: f64 = 5.0;
/// That of letters of 72 points. A thicker one is a bar.
const THICKEST_RULE: f64 = 7.2;
/// A path with more steps is a drawing, whose strokes would take long to outline.
const MOST_STROKES: usize = 2000;
/// So often on a page is a thin stroke held against a letter. A page full of scribbles takes a tenth.
const MOST_STROKE_TESTS: usize = 5_000_000;
const MOST_TILES: usize = 200;
const MOST_PIXELS_A_TILE: u64 = 10_000;
/// JPEG 2000 takes so many times as long to decode as other pictures.
const JPEG_2000_COST: u64 = 10;
/// So one with more pixels is decoded at a part of its width and height.
const MOST_JPEG_2000_PIXELS: u64 = 2_000_000;
const JPEG_2000_SHRINK: u32 = 4;

#[derive(Default)]
pub struct Printed {
    letters: Vec<Letter>,
    /// Where the letters of its annotations begin.
    first_of_notes: usize,
    /// For each open stretch of marked content, its first letter and what the PDF says that it spells.
    open_spans: Vec<(usize, Option<String>)>,
    spellings: Vec<(Range<usize>, String)>,
    /// The values of fields, where the PDF leaves it to the viewer to draw them.
    pub fields: Vec<Lettering>,
    /// Where something is drawn that does not belong: a box for a letter that its font lacks, or a field's old value.
    pub stand_ins: Vec<Rect>,
    /// The part of the page that pictures cover.
    pub pictured: f64,
    pub specks: Specks,
    coats: Vec<Coat>,
    rules: Vec<Rect>,
    /// How many more pixels may be decoded.
    pub pixels_left: u64,
    pub pixels_overspent: u64,
    /// How many more tiles of patterns may be looked into.
    tiles_left: usize,
    stroke_tests: usize,
    /// Whether a pen has hidden letters. A scribble cannot be told from a signature over them.
    pub has_scribble: bool,
    /// The bounds of what can be painted, and its shape unless it fills them.
    clips: Vec<(Rect, Option<Rc<Shape>>)>,
    /// For each open group, how it is blended if it is opaque.
    groups: Vec<Option<BlendMode>>,
}

struct Letter {
    glyph: Glyph,
    leaves_mark: bool,
    /// Its font lacks it.
    is_undrawn: bool,
    hidden: Spots,
    ink: Ink,
}

/// Pictures of up to `most_pixels` in all are searched for black areas.
pub fn of<'pdf>(page: &Page<'pdf>, cache: &InterpreterCache<'pdf>, most_pixels: u64) -> Printed {
    let (width, height) = page.render_dimensions();
    let area = Rect::new(0.0, 0.0, width.into(), height.into());
    let to_page = page.initial_transform(true).to_kurbo();
    let mut printed =
        Printed { clips: vec![(area, None)], pixels_left: most_pixels, tiles_left: MOST_TILES, ..Default::default() };
    for render_content in [RenderContent::PAGE, RenderContent::ANNOTATIONS] {
        printed.first_of_notes = printed.letters.len();
        printed.clips.truncate(1);
        let settings = InterpreterSettings { render_content, ..Default::default() };
        interpret_page(page, &mut Context::new(to_page, area, cache, page.xref(), settings), &mut printed);
    }
    for field in fields::of(page) {
        printed.fill_in(field);
    }
    notes::covers(page).into_iter().for_each(|(area, colour)| printed.paint(Coat::flat(area, colour)));
    printed.rules.extend(notes::strikes(page));
    notes::drawings(page).into_iter().for_each(|(strokes, width, _)| printed.scribble(&strokes, width));
    printed.hide_scribbled();
    printed
}

impl Letter {
    fn is_covered(&self) -> bool {
        coats::are_most(self.hidden)
    }
}

impl Printed {
    /// Unseen glyphs count only as the reading of a scan, or of letters that are drawn as shapes, and never where
    /// others are printed.
    pub fn legible(mut self) -> Vec<Glyph> {
        std::mem::take(&mut self.spellings).into_iter().for_each(|(span, text)| self.respell(span, &text));
        let seen = Vec::from_iter(self.uncovered().filter(|it| it.leaves_mark).map(|it| it.glyph.bounds()));
        let is_reading = self.pictured >= SCANNED_PART || self.uncovered().count() > 2 * seen.len();
        let counts = move |glyph: &Glyph| is_reading && !seen.iter().any(|bounds| bounds.contains(glyph.middle()));
        let letters = self.letters.into_iter().filter(|it| !it.is_covered() && (it.leaves_mark || counts(&it.glyph)));
        let mut glyphs = Vec::from_iter(letters.map(|letter| letter.glyph));
        glyphs::drop_overprints(&mut glyphs);
        self.rules.iter().for_each(|&rule| glyphs::strike(&mut glyphs, rule, &self.rules));
        glyphs::join_accents(glyphs)
    }

    pub fn has_unseen(&self) -> bool {
        self.uncovered().any(|letter| !letter.leaves_mark)
    }

    /// The letters that no font at hand has.
    pub fn undrawn(&self) -> Vec<Lettering> {
        let undrawn = self.letters.iter().filter(|letter| letter.is_undrawn && !letter.is_covered());
        let lettering = undrawn.map(|Letter { glyph: Glyph { text, start, direction, size, .. }, .. }| Lettering {
            text: text.replace('\u{ad}', "-"),
            x: start.x,
            y: start.y,
            angle: direction.atan2(),
            size: *size,
        });
        lettering.collect()
    }

    fn uncovered(&self) -> impl Iterator<Item = &Letter> {
        self.letters.iter().filter(|letter| !letter.is_covered() && !letter.glyph.is_blank())
    }

    /// Shares a text out among the glyphs that stand for it, unless it would tell what a covered one says.
    fn respell(&mut self, span: Range<usize>, text: &str) {
        let mut letters = Vec::from_iter(self.letters[span].iter_mut().filter(|letter| !letter.glyph.is_blank()));
        let wanted = Vec::from_iter(text.chars().filter(|letter| !letter.is_whitespace()));
        let is_sound = letters.iter().flat_map(|letter| letter.glyph.text.chars()).eq(wanted.iter().copied());
        let is_turned_round = directions::runs_leftwards(text)
            && letters.iter().rev().flat_map(|letter| letter.glyph.text.chars()).eq(wanted.iter().copied());
        if is_sound || is_turned_round || letters.iter().any(|letter| letter.is_covered()) {
            return;
        }
        // Those at either end that are right keep their places, and so the gaps between words stay where they are.
        let (mut letters, mut wanted) = (&mut letters[..], &wanted[..]);
        let is = |letter: &Letter, wanted: char| letter.glyph.text.chars().eq([wanted]);
        while letters.len() > 1 && wanted.len() > 1 && is(letters[0], wanted[0]) {
            (letters, wanted) = (&mut letters[1..], &wanted[1..]);
        }
        while let ([_, .., letter], [_, .., last]) = (&*letters, wanted)
            && is(letter, *last)
        {
            let count = letters.len() - 1;
            (letters, wanted) = (&mut letters[..count], &wanted[..wanted.len() - 1]);
        }
        match letters {
            _ if letters.len() == wanted.len() => {
                letters.iter_mut().zip(wanted).for_each(|(letter, &wanted)| letter.glyph.text = wanted.into());
            }
            [first, rest @ ..] if rest.is_empty() || !text.contains(' ') => {
                first.glyph.text = String::from_iter(wanted);
                for letter in rest {
                    (first.glyph.end, letter.hidden) = (letter.glyph.end, ALL_SPOTS);
                }
            }
            _ => {}
        }
    }

    /// Its value takes the place of whatever else its appearance shows.
    fn fill_in(&mut self, field: fields::Field) {
        let is_within = |letter: &&mut Letter| !letter.glyph.is_blank() && field.area.contains(letter.glyph.middle());
        let shown = Vec::from_iter(self.letters[self.first_of_notes..].iter_mut().filter(is_within));
        let value = String::from_iter(field.lines.iter().flat_map(|line| line.text.split(' ')));
        if field.has_appearance && !shown.is_empty() {
            if field.is_formatted || value.contains(&String::from_iter(shown.iter().map(|it| &*it.glyph.text))) {
                return;
            }
            shown.into_iter().for_each(|letter| letter.hidden = ALL_SPOTS);
            self.stand_ins.push(field.area);
        }
        self.fields.extend(field.lines);
    }

    fn clip(&self) -> Rect {
        self.clips.last().expect("the page's own is never removed").0
    }

    fn part_of_page(&self, area: f64) -> f64 {
        area / self.clips[0].0.area()
    }

    /// Whether opaque paint hides what it is blended with. A black marker does, and a yellow one does not.
    fn is_hiding(&self, mode: BlendMode, is_dark: bool) -> bool {
        let hides = |mode: &Option<BlendMode>| match mode {
            Some(BlendMode::Multiply | BlendMode::Darken) => is_dark,
            mode => *mode == Some(BlendMode::Normal),
        };
        self.groups.iter().chain([&Some(mode)]).all(hides)
    }

    fn paint(&mut self, coat: Coat) {
        if !matches!(coat.fill, Fill::Sheer) {
            self.letters.iter_mut().for_each(|letter| letter.hidden |= coat.hides(&letter.glyph));
        }
        self.coats.push(coat);
    }

    fn paint_clipped(&mut self, shape: Shape, fill: Fill) {
        let bounds = shape.bounds.intersect(self.clip());
        if bounds.size().max_side() >= SHORTEST_COAT {
            let clips = self.clips.iter().filter_map(|(_, shape)| shape.clone());
            self.paint(Coat { shapes: clips.chain([shape.into()]).collect(), bounds, fill });
        }
    }

    fn note_rules(&mut self, pieces: impl Iterator<Item = Rect>, paint: &Paint<'_>) {
        let (clip, is_seen) = (self.clip(), coats::colour_of(paint).is_some_and(|it| it.0 != WHITE && it.1 > 0));
        let is_rule = |piece: &Rect| piece.height() <= THICKEST_RULE && piece.width() >= SHORTEST_COAT;
        self.rules.extend(pieces.filter(|piece| is_seen && is_rule(piece) && clip.overlaps(*piece)));
    }

    fn fill_of(&self, shape: &Shape, props: &DrawProps<'_>) -> Fill {
        let hides = |is_dark| props.soft_mask.is_none() && self.is_hiding(props.blend_mode, is_dark);
        let is_small = self.part_of_page(shape.bounds.intersect(self.clip()).area()) < SCANNED_PART;
        match (&props.paint, coats::colour_of(&props.paint)) {
            (_, Some((colour, OPAQUE..))) if hides(coats::is_dark(colour)) => Fill::Flat(colour),
            (Paint::Pattern(pattern), _)
                if matches!(&**pattern, Pattern::Shading(it) if it.opacity >= 1.0) && is_small && hides(false) =>
            {
                Fill::Shaded
            }
            _ => Fill::Sheer,
        }
    }

    fn fill(&mut self, path: &BezPath, props: &DrawProps<'_>, rule: FillRule) {
        let path = props.transform * path;
        let shape = Shape::new(&path, rule);
        // A picture may be painted as a pattern's tile.
        if matches!(&props.paint, Paint::Pattern(pattern) if matches!(**pattern, Pattern::Tiling(_))) {
            self.pictured += self.part_of_page(path.area().abs());
        }
        self.specks.note(&shape);
        self.note_rules(shape.pieces(), &props.paint);
        let mut fill = self.fill_of(&shape, props);
        if let Paint::Pattern(pattern) = &props.paint
            && let Pattern::Tiling(tile) = &**pattern
            && self.tiles_left > 0
            && props.soft_mask.is_none()
            && self.is_hiding(props.blend_mode, false)
            && self.part_of_page(shape.bounds.area()) < SCANNED_PART
            && self.letters.iter().any(|letter| shape.bounds.contains(letter.glyph.middle()))
        {
            self.tiles_left -= 1;
            fill = if is_opaque(tile) { Fill::Shaded } else { fill };
        }
        // Words are read through a watermark, and under the outlines of their own letters.
        let is_plain = matches!(fill, Fill::Flat(colour) if coats::is_dark(colour) || colour == WHITE);
        let is_writing = shape.figures().any(|figure| !is_plain || shapes::is_letter_sized(&figure));
        self.paint_clipped(shape, if is_writing { Fill::Sheer } else { fill });
    }

    fn stroke(&mut self, path: &BezPath, props: &DrawProps<'_>, pen: &StrokeProps) {
        let scale = props.transform.as_coeffs()[..4].iter().fold(0.0, |most, part| part.abs().max(most));
        let (width, line) =
            (f64::from(pen.line_width) * scale, Shape::new(&(props.transform * path), FillRule::NonZero));
        self.specks.note(&line);
        self.note_rules(line.pieces().map(|piece| piece.inflate(0.0, width / 2.0)), &props.paint);
        // Letters that are drawn as shapes may lie over their own reading. No scribble ends where it began.
        let is_outline = path.elements().last() == Some(&kurbo::PathEl::ClosePath);
        if width >= THINNEST_PEN && path.elements().len() <= MOST_STROKES && pen.dash_array.is_empty() {
            let style = Stroke::new(pen.line_width.into()).with_caps(pen.line_cap).with_join(pen.line_join);
            let outline = kurbo::stroke(path, &style, &Default::default(), 0.25 / scale);
            let shape = Shape::new(&(props.transform * outline), FillRule::NonZero);
            let fill = self.fill_of(&shape, props);
            self.paint_clipped(shape, fill);
        } else if matches!(self.fill_of(&line, props), Fill::Flat(_)) && pen.dash_array.is_empty() && !is_outline {
            let mut steps = Vec::new();
            kurbo::flatten(props.transform * path, 0.25, |step| steps.push(step));
            let strokes =
                kurbo::segments(steps).filter_map(|step| if let PathSeg::Line(it) = step { Some(it) } else { None });
            self.scribble(&Vec::from_iter(strokes), width);
        }
    }

    fn scribble(&mut self, strokes: &[Line], width: f64) {
        let clip = self.clip();
        for some in strokes.chunks(32) {
            if self.stroke_tests > MOST_STROKE_TESTS {
                return;
            }
            self.stroke_tests += self.letters.len() / 8;
            let bounds = some.iter().fold(some[0].bounding_box(), |all, one| all.union(one.bounding_box()));
            for Letter { glyph, ink, .. } in &mut self.letters {
                let reach = glyph.size + width;
                if bounds.inflate(reach, reach).contains(glyph.start) && clip.contains(glyph.middle()) {
                    some.iter().for_each(|&stroke| ink.add(glyph, stroke, width));
                    self.stroke_tests += some.len();
                }
            }
        }
    }

    fn hide_scribbled(&mut self) {
        for run in self.letters.chunk_by_mut(|last, next| last.ink.is_heavy() == next.ink.is_heavy()) {
            let dense = run.iter().filter(|letter| letter.ink.is_dense()).count();
            if 3 * dense >= run.len() && scribbles::is_long(&run[0].glyph, &run[run.len() - 1].glyph) {
                self.has_scribble |= run.iter().any(|letter| !letter.is_covered() && !letter.glyph.is_blank());
                run.iter_mut().for_each(|letter| letter.hidden = ALL_SPOTS);
            }
        }
    }

    /// `ink` is `None` for a pattern.
    fn letter(&self, glyph: Glyph, ink: Option<Colour>, is_inked: bool) -> Letter {
        let mut spots = 0;
        let under = self.coats.iter().rev().find(|coat| {
            spots |= coat.spots(&glyph);
            coats::are_most(spots)
        });
        let ground = under.map_or(Some(WHITE), |coat| coat.colour_at(&glyph));
        // A scan may yet be laid over its reading and a dark page.
        let is_page = |coat: &Coat| matches!(coat.fill, Fill::Flat(_)) && self.part_of_page(coat.bounds.area()) > 0.9;
        let is_blacked_out = ground.is_some_and(|ground| match ink {
            _ if !is_inked => coats::is_dark(ground) && !under.is_some_and(is_page),
            Some(ink) => coats::are_alike(ink, ground) && ground != WHITE,
            None => false,
        });
        let leaves_mark = is_inked && (ink, ground) != (Some(WHITE), Some(WHITE));
        let hidden = if is_blacked_out { ALL_SPOTS } else { 0 };
        Letter { glyph, leaves_mark, is_undrawn: false, hidden, ink: Ink::default() }
    }
}

/// Whether its tiles leave no gaps, and each would hide all of a letter that filled it.
fn is_opaque(tile: &TilingPattern<'_>) -> bool {
    let area = tile.bbox.abs();
    let glyph = Glyph {
        text: String::new(),
        start: Point::new(0.0, 83.0),
        end: Point::new(40.0, 83.0),
        direction: Vec2::new(1.0, 0.0),
        size: 100.0,
        is_struck: false,
    };
    let page = Rect::new(0.0, 0.0, 1000.0, 1000.0);
    let mut printed = Printed { clips: vec![(page, None)], pixels_left: MOST_PIXELS_A_TILE, ..Default::default() };
    printed.letters.push(printed.letter(glyph, None, true));
    let to_page =
        Affine::scale_non_uniform(40.0 / area.width(), 100.0 / area.height()).pre_translate(-area.origin().to_vec2());
    tile.opacity >= 1.0
        && area.area() > 0.0
        && f64::from(tile.x_step.abs()) <= area.width() * 1.01
        && f64::from(tile.y_step.abs()) <= area.height() * 1.01
        && tile.interpret(&mut printed, to_page).is_some()
        && printed.letters[0].hidden == ALL_SPOTS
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

impl Device<'_> for Printed {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, '_>, props: DrawProps<'_>, mode: &DrawMode) {
        let (ink, opacity) = coats::colour_of(&props.paint).unzip();
        let is_inked = opacity != Some(0) && !matches!(mode, DrawMode::Invisible);
        let mut letters = Vec::new();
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
            let stand_in = stand_in.filter(|_| is_inked && ink != Some(WHITE));
            self.stand_ins.extend(stand_in.filter(|it| it.area() > 0.0).map(|it| to_page.transform_rect_bbox(it)));
            let glyph = Glyph { text, start, end, direction: Vec2::from_angle(angle), size, is_struck: false };
            letters.push(Letter { is_undrawn: stand_in.is_some(), ..self.letter(glyph, ink, is_inked) });
        }
        // Words are also blacked out by typing blocks over them.
        for block in letters.iter().filter(|letter| is_inked && matches!(&*letter.glyph.text, "█" | "■")) {
            self.paint_clipped(block.glyph.bounds().into(), ink.map_or(Fill::Sheer, Fill::Flat));
        }
        // A line that runs off the page, or out of its cell, is read to its end.
        if letters.iter().any(|letter| self.clip().overlaps(letter.glyph.bounds())) {
            self.letters.extend(letters);
        }
    }

    fn draw_image(&mut self, image: Image<'_, '_>, props: ImageDrawProps<'_>) {
        let to_page = props.transform * Affine::scale_non_uniform(image.width().into(), image.height().into());
        let part = self.part_of_page(to_page.determinant().abs());
        self.pictured += part;
        let is_slow = matches!(&image, Image::Raster(it) if it.stream().filters().contains(&Filter::JpxDecode));
        let pixels = u64::from(image.width()) * u64::from(image.height());
        let shrink = if is_slow && pixels > MOST_JPEG_2000_PIXELS { JPEG_2000_SHRINK } else { 1 };
        let cost = |pixels: u64| pixels.saturating_mul(if is_slow { JPEG_2000_COST } else { 1 });
        let size = (image.width() / shrink, image.height() / shrink);
        let (mut fill, before) = (Fill::Sheer, self.pixels_left);
        if let Some(left) = before.checked_sub(cost(u64::from(size.0) * u64::from(size.1)))
            && pixels <= MOST_PIXELS_A_PAGE
            && props.soft_mask.is_none()
            && self.is_hiding(props.blend_mode, true)
        {
            self.pixels_left = left;
            let decoded = Pixels::of(&image, to_page, Some(size).filter(|_| shrink > 1));
            // Not every JPEG 2000 has a smaller picture in it.
            let spent = decoded.as_ref().map_or(0, |it| cost(it.count()));
            self.pixels_overspent += spent.saturating_sub(before);
            self.pixels_left = left.min(before.saturating_sub(spent));
            fill = decoded.map_or(Fill::Sheer, |pixels| match pixels.only_colour() {
                Some(colour) if part < SCANNED_PART && self.is_hiding(props.blend_mode, false) => Fill::Flat(colour),
                _ => Fill::Picture(pixels.into()),
            });
        }
        let outline = to_page * Rect::new(0.0, 0.0, 1.0, 1.0).to_path(0.1);
        self.paint_clipped(Shape::new(&outline, FillRule::NonZero), fill);
    }

    fn draw_path(&mut self, path: &BezPath, props: DrawProps<'_>, mode: &DrawMode) {
        if let DrawMode::Fill(rule) | DrawMode::FillAndStroke(rule, _) = mode {
            self.fill(path, &props, *rule);
        }
        if let DrawMode::Stroke(pen) | DrawMode::FillAndStroke(_, pen) = mode {
            self.stroke(path, &props, pen);
        }
    }

    fn push_clip_path(&mut self, clip: &ClipPath) {
        let shape = Shape::new(&clip.path, clip.fill);
        self.clips.push((self.clip().intersect(shape.bounds), (!shape.is_rectangle()).then(|| shape.into())));
    }

    fn pop_clip(&mut self) {
        self.clips.truncate((self.clips.len() - 1).max(1));
    }

    fn push_transparency_group(&mut self, opacity: f32, mask: Option<SoftMask<'_>>, mode: BlendMode, _: bool, _: bool) {
        self.groups.push((opacity * 255.0 >= OPAQUE.into() && mask.is_none()).then_some(mode));
    }

    fn pop_transparency_group(&mut self) {
        self.groups.pop();
    }

    fn begin_marked_content(&mut self, _: &[u8], properties: Option<&Dict<'_>>) {
        let text = properties.and_then(|properties| properties.get::<object::String<'_>>("ActualText"));
        self.open_spans.push((self.letters.len(), text.and_then(|text| decode_text(text.as_bytes()))));
    }

    fn end_marked_content(&mut self) {
        if let Some((first, Some(text))) = self.open_spans.pop() {
            self.spellings.push((first..self.letters.len(), text));
        }
    }
}
