//! Finds a PDF's lines of text.

use hayro::hayro_interpret::font::{Glyph, GlyphRun};
use hayro::hayro_interpret::hayro_cmap::BfString;
use hayro::hayro_interpret::pattern::Pattern;
use hayro::hayro_interpret::{
    BlendMode, ClipPath, Context, Device, DrawMode, DrawProps, Image, ImageDrawProps, InterpreterCache, Paint,
    SoftMask, TransformExt, interpret_page,
};
use hayro::hayro_syntax::page::Page;
use hayro::kurbo::{BezPath, Point, Rect, Shape, Vec2};

/// Glyphs are measured in thousandths of their font's size.
const GLYPH_UNITS: f64 = 1000.0;
/// Gaps, as parts of the font's size: wider than the first is a space, wider than the second is another column.
const WORD_GAP: f64 = 0.15;
const COLUMN_GAP: f64 = 2.0;
/// The part of a page that a scan covers at least. A seal or a signature covers less.
const SCANNED_PART: f64 = 0.25;
/// A footnote's mark is at most so large, and raised by at least so much, as parts of the size of what it follows.
const MARK_SIZE: f64 = 0.85;
const MARK_RISE: f64 = 0.15;
const RAISED_DIGITS: [char; 10] = ['⁰', '¹', '²', '³', '⁴', '⁵', '⁶', '⁷', '⁸', '⁹'];

#[derive(Default)]
struct PageText {
    lines: Vec<Line>,
    last_run: Vec<Line>,
    /// The last glyph, apart from a mark that follows it.
    last_glyph: Option<Line>,
    /// The area of its pictures.
    pictured: f64,
}

/// Lengths are in points, from the top left corner.
#[derive(Clone, PartialEq)]
struct Line {
    text: String,
    start: Point,
    end: Point,
    /// The way that it is written at its end, which need not be from left to right. Its length is 1.
    direction: Vec2,
    size: f64,
}

/// The text of each page, and whether it shows enough of pictures to be a scan.
pub fn of<'pdf>(pages: &'pdf [Page<'pdf>]) -> (Vec<String>, Vec<bool>) {
    let cache = InterpreterCache::new();
    let text_of = |page: &'pdf Page<'pdf>| {
        let (width, height) = page.render_dimensions();
        let area = Rect::new(0.0, 0.0, width.into(), height.into());
        let to_page = page.initial_transform(true).to_kurbo();
        let mut text = PageText::default();
        interpret_page(page, &mut Context::new(to_page, area, &cache, page.xref(), Default::default()), &mut text);
        (text.plain(), text.pictured >= SCANNED_PART * area.area())
    };
    pages.iter().map(text_of).collect()
}

impl PageText {
    /// The lines alone. A soft hyphen that was drawn is a hyphen.
    fn plain(&self) -> String {
        let shown = |character| if character == '\u{ad}' { '-' } else { character };
        let line =
            |line: &Line| line.text.trim().chars().filter(|c| !c.is_control()).map(shown).collect::<String>() + "\n";
        self.lines.iter().map(line).collect()
    }

    /// Adds one glyph to the line it goes on from, or starts a line with it.
    fn add(&mut self, mut glyph: Line) {
        let before = self.last_glyph.replace(glyph.clone());
        let gap = |line: &Line| line.direction.dot(glyph.start - line.end);
        let goes_on = |line: &&mut Line| {
            let size = line.size.max(glyph.size);
            line.direction.cross(glyph.start - line.end).abs() < size / 2.0
                && (-size..size * COLUMN_GAP).contains(&gap(line))
        };
        let Some(line) = self.lines.last_mut().filter(goes_on) else {
            self.lines.extend((!glyph.text.trim().is_empty()).then_some(glyph));
            return;
        };
        if gap(line) > glyph.size * WORD_GAP && !line.text.ends_with(' ') && glyph.text != " " {
            line.text.push(' ');
        }
        // As plain digits, a mark would make another number of the one that it follows.
        let is_marked = |before: &Line| {
            line.text.ends_with(|last: char| last.is_ascii_digit() || RAISED_DIGITS.contains(&last))
                && glyph.size <= before.size * MARK_SIZE
                && before.direction.cross(before.end - glyph.start) >= before.size * MARK_RISE
        };
        if let (Some(before), &[digit @ b'0'..=b'9']) = (before.filter(is_marked), glyph.text.as_bytes()) {
            glyph.text = RAISED_DIGITS[usize::from(digit - b'0')].into();
            self.last_glyph = Some(before);
        }
        line.text += &glyph.text;
        (line.end, line.direction) = (glyph.end, glyph.direction);
    }
}

impl Device<'_> for PageText {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, '_>, props: DrawProps<'_>, _: &DrawMode) {
        let mut glyphs = Vec::new();
        for glyph in run.glyphs() {
            let text = match glyph.as_unicode() {
                Some(BfString::Char(character)) => character.into(),
                Some(BfString::String(text)) => text,
                None => char::REPLACEMENT_CHARACTER.into(),
            };
            let advance = match &**glyph {
                Glyph::Outline(glyph) => glyph.advance_width(),
                Glyph::Type3(glyph) => glyph.advance_width(),
            };
            let to_page = props.transform * glyph.transform();
            let start = to_page * Point::ZERO;
            let end = to_page * Point::new(advance.map_or(GLYPH_UNITS / 2.0, f64::from), 0.0);
            // Not from its start to its end, since an accent has no width.
            let direction = Vec2::from_angle((to_page * Point::new(GLYPH_UNITS, 0.0) - start).atan2());
            let size = (to_page * Point::new(0.0, GLYPH_UNITS)).distance(start);
            glyphs.push(Line { text, start, end, direction, size });
        }
        // Text that is both filled and stroked, as bold may be, is drawn twice in one place.
        if glyphs != self.last_run {
            glyphs.iter().for_each(|glyph| self.add(glyph.clone()));
            self.last_run = glyphs;
        }
    }

    fn draw_image(&mut self, image: Image<'_, '_>, props: ImageDrawProps<'_>) {
        self.pictured += props.transform.determinant().abs() * f64::from(image.width()) * f64::from(image.height());
    }

    /// A picture may be painted as a pattern's tile.
    fn draw_path(&mut self, path: &BezPath, props: DrawProps<'_>, mode: &DrawMode) {
        let is_tiled = matches!(&props.paint, Paint::Pattern(pattern) if matches!(**pattern, Pattern::Tiling(_)));
        if is_tiled && matches!(mode, DrawMode::Fill(_) | DrawMode::FillAndStroke(..)) {
            self.pictured += (props.transform.determinant() * path.area()).abs();
        }
    }

    fn push_clip_path(&mut self, _: &ClipPath) {}
    fn pop_clip(&mut self) {}
    fn push_transparency_group(&mut self, _: f32, _: Option<SoftMask<'_>>, _: BlendMode, _: bool, _: bool) {}
    fn pop_transparency_group(&mut self) {}
}

#[cfg(test)]
mod tests {
    use hayro::hayro_syntax::Pdf;

    fn read(drawn: &str, rotate: u32) -> Vec<String> {
        let file = format!(
            "%PDF-1.4\n1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj\n\
             2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj\n\
             3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Rotate {rotate}/Contents 4 0 R\
             /Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>> endobj\n\
             4 0 obj <</Length {}>> stream\n{drawn}\nendstream endobj\ntrailer <</Root 1 0 R>>",
            drawn.len()
        );
        let pdf = Pdf::new(file.into_bytes()).unwrap();
        super::of(pdf.pages()).0
    }

    #[test]
    fn words_that_are_filled_and_stroked_are_read_once() {
        for mode in 0..4 {
            let drawn = format!(
                "BT /F 11 Tf 72 700 Td (He owes ) Tj {mode} Tr ($12,500 for negli) Tj (gence) Tj (.) Tj (.) Tj ET"
            );
            assert_eq!(read(&drawn, 0), ["He owes $12,500 for negligence..\n"], "{mode}");
        }
    }

    #[test]
    fn a_raised_mark_does_not_become_a_part_of_the_number_before_it() {
        for (style, number) in
            [("7 Tf 4 Ts", "1983¹⁴"), ("7 Tf", "198314"), ("11 Tf 2 Ts", "198314"), ("7 Tf -2 Ts", "198314")]
        {
            for rotate in [0, 90, 180, 270] {
                let drawn =
                    format!("BT /F 11 Tf 72 700 Td (Section 1983) Tj /F {style} (14) Tj /F 11 Tf 0 Ts ( has 2) Tj ET");
                assert_eq!(read(&drawn, rotate), [format!("Section {number} has 2\n")], "{style}, {rotate}");
            }
        }
    }

    #[test]
    fn lines_are_read_whichever_way_the_text_or_its_page_is_turned() {
        for matrix in ["1 0 0 1", "0 1 -1 0", "-1 0 0 -1", "0 -1 1 0", "0.8 0.6 -0.6 0.8", "1 0 0.3 1"] {
            for rotate in [0, 90, 180, 270] {
                let drawn = format!(
                    "BT /F 11 Tf 14 TL {matrix} 300 400 Tm [(The land) 20 (lord) -300 (sued) -3000 (Page 2)] TJ (for rent.) ' ET"
                );
                assert_eq!(read(&drawn, rotate), ["The landlord sued\nPage 2\nfor rent.\n"], "{matrix}, {rotate}");
            }
        }
    }
}
