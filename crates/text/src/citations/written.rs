//! A citation as it is written, to be shown or stored.

use super::forms::Parser;
use super::tokens::{Kind, Token};

/// The tokens' text, tidied, and where it ends.
pub fn of(parser: &Parser, first: usize, last: usize) -> (String, usize) {
    let (mut written, mut end) = (String::new(), 0);
    for at in (first..=last).filter(|&at| at == first || at == last || !parser.is_interruption(at)) {
        let token = &parser.tokens[at];
        let after = if at < last { token.after } else { closing(&written, token) };
        let signs = after.chars().filter(|one| at == last || !"*[{|".contains(*one) || after.len() == 1);
        written.extend(token.text.chars().chain(signs).map(|one| if one.is_whitespace() { ' ' } else { one }));
        end = token.end() + after.len();
    }
    // `U. S.` and `F. 3d` are closed up, and `S. Ct.` is not.
    let is_letter = |word: &str| word.len() == 2 && word.ends_with('.');
    let is_short = |word: &str| {
        is_letter(word) || word.len() <= 3 && word.ends_with(['d', 'h']) && word.starts_with(char::is_numeric)
    };
    let (mut tidy, mut previous) = (String::new(), "");
    for word in written.split_whitespace() {
        if !(tidy.is_empty() || is_letter(previous) && is_short(word)) {
            tidy.push(' ');
        }
        tidy += word;
        previous = word;
    }
    (tidy, end)
}

/// What follows a citation's last token and belongs to it: an abbreviation's period, and the end of an open parenthesis.
fn closing<'a>(so_far: &str, last: &Token<'a>) -> &'a str {
    let is_open = so_far.rfind(['(', '[']) > so_far.rfind([')', ']']);
    let bracket = last.after.find([')', ']']).filter(|&at| is_open && at <= 1).map(|at| at + 1);
    let is_abbreviation = last.kind == Kind::Letters && last.is_capitalised() && last.before.contains([' ', '.']);
    &last.after[..bracket.unwrap_or(usize::from(is_abbreviation && last.after.starts_with('.')))]
}
