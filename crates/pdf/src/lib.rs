//! Draws a PDF's pages and finds their text. Nothing here does I/O.
//!
//! A PDF chooses how much time and memory this takes, and can make it panic. So it runs only where both are limited
//! from outside: in `lanternfold-intake`'s sandbox, and as `lanternfold-viewer` in the page.

#![warn(missing_docs)]

mod coats;
mod directions;
mod fields;
mod glyphs;
mod inspection;
mod lines;
mod notes;
mod order;
mod printed;
mod rows;
mod scans;
mod scribbles;
mod shapes;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hayro::hayro_interpret::{InterpreterCache, InterpreterSettings};
pub use hayro::hayro_syntax::Pdf;
use hayro::kurbo::Rect;
use hayro::vello_cpu::color::palette::css::WHITE;
use hayro::{PixmapSettings, RenderCache};

pub use self::glyphs::Lettering;
pub use self::inspection::{Inspection, Progress, has_unread_parts};
use self::lines::Line;
pub use self::rows::Row;

/// No more of a PDF's pages are searched.
pub const MAX_PAGES: usize = 2000;
/// So many pixels of a PDF's pictures are searched for black areas at one go. That takes a second or two.
const MOST_PIXELS: u64 = 200_000_000;
/// Nor are more than these on one page, which is a sheet of legal paper at 400 dots to the inch.
const MOST_PIXELS_A_PAGE: u64 = 20_000_000;

/// A PDF's pages, counted from 0, with the fonts that they share.
pub struct Pages<'pdf> {
    pdf: &'pdf Pdf,
    for_text: InterpreterCache<'pdf>,
    for_drawing: RenderCache<'pdf>,
}

/// What can be read on a page. Words that are hidden or painted over are not in it, but those of a scan's OCR are.
pub struct PageText {
    lines: Vec<Line>,
    /// What belongs on the page but is not in its [`Picture`], for want of a font: the values of fields that have no
    /// appearance, and letters that no font at hand has.
    pub undrawn: Vec<Lettering>,
    /// Whether it has a picture or outlines whose words have not been read, whatever courts have stamped on it.
    pub is_scan: bool,
    /// Whether words were left out for a pen's strokes, which may be only a signature.
    has_scribble: bool,
    pixels_searched: u64,
}

/// A drawn page.
pub struct Picture {
    /// In pixels.
    pub width: u16,
    /// Red, green, blue and opacity, row by row.
    pub pixels: Vec<u8>,
    /// Whether something was left out, since it is damaged or of an unknown kind.
    pub has_gap: bool,
}

impl<'pdf> Pages<'pdf> {
    /// Reads nothing yet.
    pub fn of(pdf: &'pdf Pdf) -> Self {
        Self { pdf, for_text: InterpreterCache::new(), for_drawing: RenderCache::new() }
    }

    /// The width and height of each, in points, as it is shown.
    pub fn sizes(&self) -> impl ExactSizeIterator<Item = (f32, f32)> {
        self.pdf.pages().iter().map(|page| page.render_dimensions())
    }

    /// `None` if there is no such page. All pages together are searched for no more black areas than can be at one go.
    pub fn text(&self, page: usize) -> Option<PageText> {
        self.text_within(page, (MOST_PIXELS / self.sizes().len().max(1) as u64).min(MOST_PIXELS_A_PAGE))
    }

    fn text_within(&self, page: usize, most_pixels: u64) -> Option<PageText> {
        let page = self.pdf.pages().get(page)?;
        let height = f64::from(page.render_dimensions().1);
        let mut printed = printed::of(page, &self.for_text, most_pixels);
        let pixels_searched = most_pixels - printed.pixels_left + printed.pixels_overspent;
        let (pictured, has_unseen, mut undrawn) = (printed.pictured, printed.has_unseen(), printed.undrawn());
        let (fields, specks) = (std::mem::take(&mut printed.fields), std::mem::take(&mut printed.specks));
        let has_scribble = printed.has_scribble;
        let mut lines = lines::of(printed.legible().into_iter());
        order::for_reading(&mut lines, height);
        lines.extend(lines::of(fields.iter().flat_map(Lettering::glyphs)));
        undrawn.extend(fields);
        let is_scan = scans::is_scan(&lines, height, pictured, &specks, has_unseen);
        Some(PageText { lines, undrawn, is_scan, has_scribble, pixels_searched })
    }

    /// At `scale` pixels to the point, on white. `None` if there is no such page.
    pub fn draw(&self, page: usize, scale: f32) -> Option<Picture> {
        let has_gap = Arc::new(AtomicBool::new(false));
        let noted = has_gap.clone();
        let warning_sink = Arc::new(move |_| noted.store(true, Ordering::Relaxed));
        let page = self.pdf.pages().get(page)?;
        let drawn = hayro::render(
            page,
            &self.for_drawing,
            &InterpreterSettings { warning_sink, ..Default::default() },
            &Default::default(),
            &PixmapSettings { x_scale: scale, y_scale: scale, bg_color: WHITE },
        );
        let pixels = drawn.data_as_u8_slice().to_vec();
        let mut picture = Picture { width: drawn.width(), pixels, has_gap: has_gap.load(Ordering::Relaxed) };
        for bounds in printed::of(page, &self.for_text, 0).stand_ins {
            picture.fill(bounds.scale_from_origin(scale.into()), None);
        }
        for (bounds, [red, green, blue]) in notes::covers(page).into_iter().chain(notes::dabs(page)) {
            picture.fill(bounds.scale_from_origin(scale.into()), Some([red, green, blue, 255]));
        }
        Some(picture)
    }
}

impl Picture {
    /// Gives an area, in pixels, this colour or else the one that is just above it.
    fn fill(&mut self, area: Rect, colour: Option<[u8; 4]>) {
        let (width, pixels) = (usize::from(self.width), self.pixels.as_chunks_mut::<4>().0);
        // Hinting may have moved an edge up or down.
        let area = area.inflate(0.0, 1.0).expand();
        let columns = (area.x0 as usize).min(width)..(area.x1 as usize).min(width);
        let mut rows = pixels.chunks_exact_mut(width.max(1)).take(area.y1 as usize).skip((area.y0 - 1.0) as usize);
        let Some(&above) = rows.next().and_then(|row| row.get(columns.start)) else { return };
        rows.for_each(|row| row[columns.clone()].fill(colour.unwrap_or(above)));
    }
}

impl PageText {
    /// With a line break after every line. A soft hyphen that was drawn is a hyphen.
    pub fn plain(&self) -> String {
        self.lines.iter().map(|line| line.text().replace('\u{ad}', "-") + "\n").collect()
    }

    /// The words in their places.
    pub fn rows(&self) -> Vec<Row> {
        rows::of(&self.lines)
    }
}
