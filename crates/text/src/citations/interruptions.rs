//! Steps over the star pages, and the numbers of lines and pages, that may stand within a citation.

use super::forms::Parser;
use super::tokens::has_only;

/// Star pages and lines' numbers in a row.
const MOST_INTERRUPTIONS: usize = 3;
/// The numbers of two lines are no further apart than so many tokens.
const MOST_LINE_TOKENS: usize = 60;

impl Parser<'_> {
    /// The place of the next token of a citation, if only these signs, star pages and lines' numbers come before it.
    pub fn next(&self, from: usize, signs: &str) -> Option<usize> {
        self.following(from, signs).last()
    }

    /// The places of any interruptions after a token, and then that of the token after them.
    pub fn following(&self, from: usize, signs: &str) -> impl Iterator<Item = usize> {
        let places = (from + 1..self.tokens.len()).take(MOST_INTERRUPTIONS + 1);
        places.take_while(move |&at| {
            let token = &self.tokens[at];
            let gap = if token.is_star_page() { token.before.trim_end_matches(['*', '[', '{']) } else { token.before };
            // Only space may follow one, or the 1 of `392 U.S. 1 (1968)` would be one whenever it begins a line.
            if at == from + 1 { has_only(gap, signs) } else { has_only(gap, "]}|") && self.is_interruption(at - 1) }
        })
    }

    pub fn is_interruption(&self, at: usize) -> bool {
        let token = &self.tokens[at];
        if token.may_number_page() {
            return true;
        }
        let Some(number) = token.as_line_number() else { return token.is_star_page() };
        // In a list of citations, each line may begin with the next volume.
        let counts = |other: usize, wanted: u32| {
            let next = self.tokens.get(other + 1).filter(|next| next.after.starts_with('.') && next.text.len() == 1);
            self.tokens[other].as_line_number() == Some(wanted)
                && next.is_none_or(|next| next.text != self.tokens.get(at + 1).map_or("", |own| own.text))
        };
        let starts_line = |&other: &usize| self.tokens[other].starts_line();
        let mut above = (0..at).rev().take(MOST_LINE_TOKENS).filter(starts_line).take(2);
        let mut below = (at + 1..self.tokens.len()).take(MOST_LINE_TOKENS).filter(starts_line).take(2);
        above.any(|other| counts(other, number.wrapping_sub(1))) || below.any(|other| counts(other, number + 1))
    }
}
