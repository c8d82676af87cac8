//! Whatever is painted over or under a page's letters, and whether they can be told from it.

use std::rc::Rc;

use hayro::hayro_interpret::{Image, ImageData, LumaData, Paint};
use hayro::kurbo::{Affine, Point, Rect};

use crate::glyphs::Glyph;
use crate::shapes::Shape;

/// Red, green and blue.
pub type Colour = [u8; 3];
pub const WHITE: Colour = [255; 3];
/// Out of 255. Nothing can be read through more.
pub const OPAQUE: u8 = 240;

/// Which of a glyph's [`spots`] are meant, a bit for each.
pub type Spots = u16;
pub const ALL_SPOTS: Spots = (1 << 10) - 1;

pub struct Coat {
    /// It lies where all of these do: its own shape, and those that clip it.
    pub shapes: Vec<Rc<Shape>>,
    pub bounds: Rect,
    pub fill: Fill,
}

pub enum Fill {
    /// Nothing shows through.
    Flat(Colour),
    /// Nor through this.
    Shaded,
    /// It may be a scan, whose words lie under it. So only its black areas hide them.
    Picture(Box<Pixels>),
    /// What is under it may show.
    Sheer,
}

pub struct Pixels {
    colours: Option<ImageData>,
    /// Of a stencil, which has no colours.
    ink: Colour,
    opacity: Option<LumaData>,
    /// From the page to a square of side 1.
    from_page: Affine,
}

pub fn is_dark(colour: Colour) -> bool {
    colour.iter().all(|&part| part <= 48)
}

pub fn are_alike(one: Colour, other: Colour) -> bool {
    one.iter().zip(other).all(|(one, other)| one.abs_diff(other) <= 36)
}

/// With its opacity. `None` for a pattern.
pub fn colour_of(paint: &Paint<'_>) -> Option<(Colour, u8)> {
    let Paint::Color(colour) = paint else { return None };
    let [red, green, blue, opacity] = colour.to_rgba().to_rgba8();
    Some(([red, green, blue], opacity))
}

/// Five pairs, from a letter's foot to its top. A rule that crosses it, either way, meets no more than half.
fn spots(glyph: &Glyph, spread: f64) -> impl Iterator<Item = Point> {
    let (middle, along) = (glyph.middle(), glyph.direction * glyph.size);
    let rows = [-0.3, -0.15, 0.0, 0.15, 0.3].into_iter().map(move |down| middle + along.turn_90() * down);
    rows.flat_map(move |row| [row - along * spread, row + along * spread])
}

/// Whether a glyph cannot be read without these.
pub fn are_most(spots: Spots) -> bool {
    2 * spots.count_ones() > ALL_SPOTS.count_ones()
}

impl Coat {
    pub fn flat(area: Rect, colour: Colour) -> Self {
        Self { shapes: Vec::new(), bounds: area, fill: Fill::Flat(colour) }
    }

    /// Those of a glyph that it lies on.
    pub fn spots(&self, glyph: &Glyph) -> Spots {
        if !self.bounds.inflate(glyph.size, glyph.size).contains(glyph.start) {
            return 0;
        }
        let has = |spot| self.bounds.contains(spot) && self.shapes.iter().all(|shape| shape.contains(spot));
        spots(glyph, 0.09).fold(0, |spots, spot| spots << 1 | Spots::from(has(spot)))
    }

    /// Its colour where this glyph is, if it has but one there.
    pub fn colour_at(&self, glyph: &Glyph) -> Option<Colour> {
        match &self.fill {
            Fill::Flat(colour) => Some(*colour),
            Fill::Picture(pixels) => {
                // Wider than any stroke of a scanned letter.
                let mut spots = [0.2, 0.12, 0.04].into_iter().flat_map(|spread| spots(glyph, spread));
                let colour = pixels.at(pixels.from_page * glyph.middle())?;
                spots.all(|spot| pixels.at(pixels.from_page * spot).is_some_and(is_dark)).then_some(colour)
            }
            Fill::Shaded | Fill::Sheer => None,
        }
    }

    /// The spots of a glyph under it that cannot be seen.
    pub fn hides(&self, glyph: &Glyph) -> Spots {
        let is_opaque = || matches!(self.fill, Fill::Shaded) || self.colour_at(glyph).is_some();
        Some(self.spots(glyph)).filter(|&spots| spots != 0 && is_opaque()).unwrap_or(0)
    }
}

impl Pixels {
    /// `to_page` is from a square of side 1. `None` if the picture is damaged. A smaller `size` may be had sooner.
    pub fn of(image: &Image<'_, '_>, to_page: Affine, size: Option<(u32, u32)>) -> Option<Self> {
        let (mut pixels, from_page) = (None, to_page.inverse());
        match image {
            Image::Raster(image) => image.with_rgba(
                |colours, opacity| pixels = Some(Self { colours: Some(colours), ink: WHITE, opacity, from_page }),
                size,
            ),
            Image::Stencil(image) => image.with_stencil(
                |mask, paint| {
                    let ink = colour_of(paint).filter(|&(_, opacity)| opacity >= OPAQUE);
                    pixels = ink.map(|(ink, _)| Self { colours: None, ink, opacity: Some(mask), from_page });
                },
                None,
            ),
        }
        pixels
    }

    /// How many have a colour of their own.
    pub fn count(&self) -> u64 {
        self.colours.as_ref().map_or(0, |image| u64::from(image.width()) * u64::from(image.height()))
    }

    /// Its colour, if it has one all over.
    pub fn only_colour(&self) -> Option<Colour> {
        let steps = || (0..61).map(|step| (f64::from(step) + 0.5) / 61.0);
        let mut grid = steps().flat_map(|y| steps().map(move |x| Point::new(x, y)));
        let first = self.at(Point::new(0.5, 0.5))?;
        grid.all(|point| self.at(point).is_some_and(|colour| are_alike(colour, first))).then_some(first)
    }

    /// `None` where it is not opaque.
    fn at(&self, point: Point) -> Option<Colour> {
        let step = |part: f64, steps: u32| ((part * f64::from(steps)) as u32).min(steps.saturating_sub(1)) as usize;
        let index = |width, height| step(point.y, height) * width as usize + step(point.x, width);
        if let Some(mask) = &self.opacity {
            mask.data.get(index(mask.width, mask.height)).filter(|&&opacity| opacity >= OPAQUE)?;
        }
        match &self.colours {
            Some(ImageData::Rgb(image)) => image.data.as_chunks().0.get(index(image.width, image.height)).copied(),
            Some(ImageData::Luma(image)) => image.data.get(index(image.width, image.height)).map(|&grey| [grey; 3]),
            None => Some(self.ink),
        }
    }
}
