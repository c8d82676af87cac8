//! Makes words and lines of glyphs, in the order in which they are drawn.

use hayro::kurbo::{Point, Vec2};

use crate::directions;
use crate::glyphs::{Glyph, WORD_GAP};

/// A wider gap than so many times the font's size parts two columns.
const COLUMN_GAP: f64 = 2.0;
/// Letters are spaced out if so many in a row stand apart by a gap in this range. With spaces among them, it may be wider.
const SPACED_LETTERS: usize = 4;
const SPACING: std::ops::Range<f64> = 0.04..0.55;
/// A footnote's mark is at most so large, and raised by at least so much, as parts of the size of what it is beside.
const MARK_SIZE: f64 = 0.85;
const MARK_RISE: f64 = 0.15;
const RAISED_DIGITS: [char; 10] = ['⁰', '¹', '²', '³', '⁴', '⁵', '⁶', '⁷', '⁸', '⁹'];

/// It has at least one word.
pub struct Line {
    pub words: Vec<Word>,
    /// A point on the baseline of its largest letters, and their size and direction.
    pub base: Point,
    pub size: f64,
    pub direction: Vec2,
}

pub struct Word {
    pub text: String,
    pub start: Point,
    pub end: Point,
}

pub fn of(glyphs: impl Iterator<Item = Glyph>) -> Vec<Line> {
    let mut lines: Vec<Vec<Glyph>> = Vec::new();
    for glyph in glyphs {
        match lines.last_mut().filter(|line| line.last().is_some_and(|last| goes_on(last, &glyph))) {
            Some(line) => line.push(glyph),
            None if glyph.is_blank() => {}
            None => lines.push(vec![glyph]),
        }
    }
    let texts = || lines.iter().flatten().map(|glyph| &*glyph.text);
    if texts().any(directions::runs_leftwards) {
        let is_leftwards = directions::mostly_leftwards(texts());
        lines = abutting(lines).into_iter().map(|line| directions::for_reading(line, is_leftwards)).collect();
    }
    lines.into_iter().filter_map(Line::of).collect()
}

/// Joins the pieces of a line that was drawn from right to left.
fn abutting(pieces: Vec<Vec<Glyph>>) -> Vec<Vec<Glyph>> {
    let mut lines: Vec<Vec<Glyph>> = Vec::new();
    let (mut left, mut right) = (0.0_f64, 0.0_f64);
    for piece in pieces {
        let Glyph { start, direction, size, .. } = piece[0];
        let [from, to] = [start, piece[piece.len() - 1].end].map(|point| direction.dot(point.to_vec2()));
        let is_near = (from - right).max(left - to) < size * COLUMN_GAP;
        match lines.last_mut().filter(|line| is_near && direction.cross(line[0].start - start).abs() < size * 0.6) {
            Some(line) => (left, right, _) = (left.min(from), right.max(to), line.extend(piece)),
            None => (left, right, _) = (from, to, lines.push(piece)),
        }
    }
    lines
}

fn goes_on(last: &Glyph, next: &Glyph) -> bool {
    let (size, step) = (last.size.max(next.size), next.start - last.end);
    last.direction.cross(step).abs() < size * 0.6 && (-size..size * COLUMN_GAP).contains(&last.direction.dot(step))
}

impl Line {
    fn of(mut glyphs: Vec<Glyph>) -> Option<Self> {
        let marks = raise_marks(&mut glyphs);
        mark_struck(&mut glyphs);
        let spacings = spacings(&glyphs);
        let mut words: Vec<Word> = Vec::new();
        let mut is_parted = true;
        let last = glyphs.iter().rposition(|glyph| !glyph.is_blank())?;
        for (at, glyph) in glyphs.iter().enumerate() {
            let is_near = |word: &&mut Word| {
                glyph.direction.dot(glyph.start - word.end) <= glyph.size * (WORD_GAP + spacings[at])
            };
            let text = spelling(glyph, at == last);
            match words.last_mut().filter(|word| !is_parted && marks.binary_search(&at).is_err() && is_near(word)) {
                _ if glyph.is_blank() => {}
                Some(word) => (word.end, _) = (glyph.end, word.text.push_str(&text)),
                None => words.push(Word { text, start: glyph.start, end: glyph.end }),
            }
            is_parted = glyph.is_blank();
        }
        words.retain(|word| !word.text.is_empty());
        let letters = glyphs.iter().rev().filter(|glyph| !glyph.is_blank());
        let largest = letters.max_by(|one, other| one.size.total_cmp(&other.size)).filter(|_| !words.is_empty())?;
        Some(Self { words, base: largest.start, size: largest.size, direction: largest.direction })
    }

    pub fn text(&self) -> String {
        self.words.iter().map(|word| &*word.text).collect::<Vec<_>>().join(" ")
    }

    pub fn start(&self) -> Point {
        self.words[0].start
    }

    pub fn is_upright(&self) -> bool {
        self.direction.x > 0.99
    }

    /// Whether both are on one baseline.
    pub fn is_beside(&self, other: &Self) -> bool {
        self.direction.dot(other.direction) > 0.99
            && self.direction.cross(other.base - self.base).abs() < self.size.max(other.size) / 2.0
    }
}

/// For each glyph, how much of the gap before it is only the spacing of letters, as a part of its size.
fn spacings(line: &[Glyph]) -> Vec<f64> {
    let gap = |last: &Glyph, next: &Glyph| next.direction.dot(next.start - last.end) / next.size;
    let is_letter = |at: usize| line.get(at).is_some_and(|glyph| !glyph.is_blank());
    let (mut spacings, mut next) = (vec![0.0; line.len()], 0);
    for run in line.chunk_by(|last, next| gap(last, next) > SPACING.start) {
        // Its first and last glyphs may belong to ordinary words.
        let start = next + usize::from(next > 0 && is_letter(next - 1));
        next += run.len();
        let run = line.get(start..next - usize::from(is_letter(next))).unwrap_or_default();
        if run.iter().filter(|glyph| glyph.text.contains(char::is_alphabetic)).count() >= SPACED_LETTERS {
            let mut gaps = Vec::from_iter(run.array_windows().map(|[last, next]| gap(last, next)));
            gaps.sort_by(f64::total_cmp);
            let usual = gaps[gaps.len() / 2];
            if usual < SPACING.end || run.iter().any(Glyph::is_blank) {
                spacings[start + 1..start + run.len()].fill(usual);
            }
        }
    }
    spacings
}

/// As in other kinds of files, since a reflowed page and a quotation have no line through them.
fn mark_struck(line: &mut [Glyph]) {
    let mut letters = Vec::from_iter(line.iter_mut().filter(|glyph| !glyph.is_blank()));
    for run in letters.chunk_by_mut(|last, next| last.is_struck == next.is_struck).filter(|run| run[0].is_struck) {
        run.iter_mut().for_each(|glyph| glyph.text = spelling(glyph, false));
        run[0].text.insert_str(0, "[struck out: ");
        run[run.len() - 1].text.push(']');
    }
}

/// A soft hyphen stays one at the end of a line. Within a line it is a hyphen if it takes up room, and otherwise nothing.
fn spelling(glyph: &Glyph, ends_line: bool) -> String {
    let spelled = match &*glyph.text {
        "\u{ad}" if !ends_line && glyph.start == glyph.end => "",
        "\u{ad}" if !ends_line => "-",
        "ﬀ" => "ff",
        "ﬁ" => "fi",
        "ﬂ" => "fl",
        "ﬃ" => "ffi",
        "ﬄ" => "ffl",
        text => text,
    };
    spelled.replace(char::is_control, "")
}

/// As plain digits, a footnote's mark would become a part of the word or the number that it touches. Returns where
/// raised letters follow a word, as a trade mark's or an endnote's do.
fn raise_marks(line: &mut [Glyph]) -> Vec<usize> {
    let mut marks = Vec::new();
    let digit = |glyph: &Glyph| glyph.text.parse::<usize>().ok().filter(|_| glyph.text.len() == 1);
    // The mark that begins a note has nothing before it.
    let mut beside = line.iter().position(|glyph| !glyph.is_blank() && digit(glyph).is_none()).unwrap_or(0);
    for at in 0..line.len() {
        let (glyph, other) = (&line[at], &line[beside]);
        let is_raised = glyph.size <= other.size * MARK_SIZE
            && other.direction.cross(other.start - glyph.start) >= other.size * MARK_RISE;
        let are_letters = |glyphs: &[Glyph]| glyphs.iter().all(|glyph| glyph.text.contains(char::is_alphabetic));
        if is_raised && beside + 1 == at && at >= 3 && are_letters(&line[at - 3..=at]) {
            marks.push(at);
        }
        match digit(glyph) {
            Some(digit) if is_raised => line[at].text = RAISED_DIGITS[digit].into(),
            _ if is_raised || glyph.is_blank() => {}
            _ => beside = at,
        }
    }
    marks
}
