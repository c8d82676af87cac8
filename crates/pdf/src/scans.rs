//! Tells a scanned page whose words have not been read. Courts stamp such pages, so a few words prove nothing.

use crate::lines::Line;
use crate::shapes::Specks;

/// The part of a page that a scan covers at least. A seal or a signature covers less.
pub const SCANNED_PART: f64 = 0.25;
const WHOLE_PAGE: f64 = 0.85;
/// The part of its height, at the top and at the bottom, where stamps usually are.
const MARGIN: f64 = 0.1;
/// Between the margins, stamps have fewer words than the first. Anywhere on a page, they have fewer than the second.
const WORDS_IN_STAMPS: [usize; 2] = [30, 100];
/// A page is written in outlines if it has so many small shapes for each word, or more lines of them than a letterhead.
const SPECKS_A_WORD: usize = 20;
const LINES_IN_LETTERHEAD: usize = 3;

/// `pictured` is the part of the page that pictures cover. The words that a scanner has read are usually unseen.
pub fn is_scan(lines: &[Line], height: f64, pictured: f64, specks: &Specks, has_unseen: bool) -> bool {
    // Numbers do not count, since stamps are full of them.
    let words = |line: &Line| line.words.iter().filter(|word| word.text.contains(char::is_alphabetic)).count();
    let is_inside = |line: &&Line| (MARGIN..1.0 - MARGIN).contains(&(line.base.y / height));
    let [inside, all]: [usize; 2] = [lines.iter().filter(is_inside).map(words).sum(), lines.iter().map(words).sum()];
    let is_outlined = inside < WORDS_IN_STAMPS[0] && specks.count >= SPECKS_A_WORD * (inside + 1)
        || specks.lines_of_writing() > LINES_IN_LETTERHEAD;
    is_outlined && !has_unseen
        || pictured >= SCANNED_PART && inside < WORDS_IN_STAMPS[0] && (!has_unseen || all < WORDS_IN_STAMPS[0])
        || pictured >= WHOLE_PAGE && !has_unseen && all < WORDS_IN_STAMPS[1]
}
