//! A page's letters in their places, and what those that lie on one another spell.

use hayro::kurbo::{Point, Rect, Vec2};
use serde::Serialize;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

/// A letter that is drawn again within this part of its size is one letter, made bold or given a shadow.
const OVERPRINT: f64 = 0.1;
/// The width of a usual letter, as a part of its size.
pub const LETTER_WIDTH: f64 = 0.5;
/// A wider gap than this part of the size is a space.
pub const WORD_GAP: f64 = 0.15;

/// Lengths are in points, from the top left corner.
#[derive(Clone)]
pub struct Glyph {
    pub text: String,
    pub start: Point,
    pub end: Point,
    /// The way that it is written, which need not be from left to right. Its length is 1.
    pub direction: Vec2,
    pub size: f64,
    pub is_struck: bool,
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

impl Glyph {
    pub fn is_blank(&self) -> bool {
        self.text.trim().is_empty()
    }

    pub fn middle(&self) -> Point {
        self.start.midpoint(self.end) - self.direction.turn_90() * self.size / 3.0
    }

    pub fn bounds(&self) -> Rect {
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
            Glyph { text: letter.into(), start, end: start + step, direction, size: self.size, is_struck: false }
        })
    }
}

/// Keeps the first of each letter that is drawn several times in one place.
pub fn drop_overprints(glyphs: &mut Vec<Glyph>) {
    /// So many letters that begin about as far left are compared. Only a page that was made for it has more.
    const MOST_IN_COLUMN: usize = 500;
    let mut from_left = Vec::from_iter(glyphs.iter().enumerate());
    from_left.sort_by(|(_, one), (_, other)| one.start.x.total_cmp(&other.start.x));
    let mut are_kept = vec![true; glyphs.len()];
    for (rank, &(at, one)) in from_left.iter().enumerate() {
        let reach = (one.size * OVERPRINT).min(one.start.distance(one.end) / 2.0);
        let near = from_left[rank + 1..].iter().take_while(|(_, other)| other.start.x - one.start.x <= reach);
        for &(other_at, other) in near.take(MOST_IN_COLUMN) {
            are_kept[at.max(other_at)] &= (one.start.y - other.start.y).abs() > reach || one.text != other.text;
        }
    }
    let mut are_kept = are_kept.into_iter();
    glyphs.retain(|_| are_kept.next() == Some(true));
}

/// Makes one letter of an accent and the letter that it is drawn on, just before or after.
pub fn join_accents(glyphs: Vec<Glyph>) -> Vec<Glyph> {
    let mut joined: Vec<Glyph> = Vec::with_capacity(glyphs.len());
    for glyph in glyphs {
        match joined.last_mut() {
            Some(last) if let Some(both) = accented(last, &glyph).or_else(|| accented(&glyph, last)) => *last = both,
            _ => joined.push(glyph),
        }
    }
    joined
}

fn accented(letter: &Glyph, accent: &Glyph) -> Option<Glyph> {
    let mark = match accent.text.parse().ok()? {
        '`' | 'ˋ' => '\u{300}',
        'ˊ' => '\u{301}',
        '^' | 'ˆ' => '\u{302}',
        '~' => '\u{303}',
        'ˉ' => '\u{304}',
        'ˇ' => '\u{30c}',
        sign @ ('´' | '¨' | '¯' | '¸' | '˘'..='˝') => sign.nfkd().find(|&part| is_combining_mark(part))?,
        _ => return None,
    };
    let base = letter.text.parse::<char>().ok().filter(|base| base.is_lowercase() || base.is_uppercase())?;
    let apart = accent.start.midpoint(accent.end) - letter.start.midpoint(letter.end);
    let is_on_it = letter.direction.dot(apart).abs() < letter.start.distance(letter.end) / 2.0
        && letter.direction.cross(apart).abs() < letter.size * 0.6;
    let text = [if base == 'ı' { 'i' } else { base }, mark].into_iter().nfc().collect();
    is_on_it.then(|| Glyph { text, ..letter.clone() })
}

/// Notes the letters that a level rule strikes out. One that runs on beyond them belongs to a table or a form.
pub fn strike(glyphs: &mut [Glyph], rule: Rect, all_rules: &[Rect]) {
    let is_crossed = |glyph: &Glyph| {
        (0.18..0.45).contains(&((glyph.start.y - rule.center().y) / glyph.size))
            && (rule.x0..rule.x1).contains(&glyph.middle().x)
            && glyph.direction.x > 0.99
            && rule.height() <= (glyph.size / 9.0).max(2.0)
    };
    let crossed = Vec::from_iter(glyphs.iter().filter(|glyph| is_crossed(glyph)));
    let begins = crossed.iter().any(|glyph| (glyph.start.x - rule.x0).abs() < glyph.size / 2.0);
    let ends = crossed.iter().any(|glyph| (glyph.end.x - rule.x1).abs() < glyph.size / 2.0);
    let width: f64 = crossed.iter().map(|glyph| glyph.end.x - glyph.start.x).sum();
    let has_word = crossed.iter().any(|glyph| glyph.text.contains(char::is_alphanumeric));
    let size = crossed.iter().map(|glyph| glyph.size).fold(0.0, f64::max);
    if begins && ends && has_word && width > rule.width() * 0.6 && !is_an_underline(rule, size, glyphs, all_rules) {
        glyphs.iter_mut().filter(|glyph| is_crossed(glyph)).for_each(|glyph| glyph.is_struck = true);
    }
}

/// Whether a rule through letters of this size goes on under a larger one beside them. They are then a subscript.
fn is_an_underline(rule: Rect, size: f64, glyphs: &[Glyph], all_rules: &[Rect]) -> bool {
    let level = rule.center().y;
    let beside = glyphs.iter().filter(|glyph| {
        let gap = (rule.x0 - glyph.end.x).max(glyph.start.x - rule.x1);
        glyph.size > size * 1.05
            && gap < glyph.size / 2.0
            && (0.0..0.3).contains(&((level - glyph.start.y) / glyph.size))
    });
    beside.take(4).any(|glyph| {
        let is_under = |other: &Rect| (other.x0..other.x1).contains(&glyph.middle().x);
        all_rules.iter().any(|other| is_under(other) && (other.center().y - level).abs() < glyph.size / 10.0)
    })
}
