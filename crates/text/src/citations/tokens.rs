//! Cuts text into the pieces of citations. Unlike words, they part letters from digits, as in `146 AD2d 901`.

use crate::words::{APOSTROPHES, is_unseen};

/// Pleading paper counts its lines up to this.
const MOST_LINES: u32 = 99;
const LINE_ENDS: [char; 3] = ['\n', '\r', '\x0c'];

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Letters,
    Number(u32),
    /// `2d`, `2nd` or `4th`.
    Ordinal(u32),
    /// `___`, where a page is not yet known.
    Blank,
}

#[derive(Clone, Copy)]
pub struct Token<'a> {
    pub kind: Kind,
    pub text: &'a str,
    pub start: usize,
    /// What lies between it and the token before.
    pub before: &'a str,
    /// What lies between it and the next.
    pub after: &'a str,
}

impl Token<'_> {
    pub fn end(&self) -> usize {
        self.start + self.text.len()
    }

    pub fn number(&self) -> Option<u32> {
        if let Kind::Number(number) = self.kind { Some(number) } else { None }
    }

    pub fn is(&self, words: &[&str]) -> bool {
        words.iter().any(|word| self.text.eq_ignore_ascii_case(word))
    }

    pub fn is_capitalised(&self) -> bool {
        self.text.starts_with(char::is_uppercase)
    }

    /// As in `*445`, where a printed report began another page.
    pub fn is_star_page(&self) -> bool {
        self.number().is_some() && self.before.ends_with('*')
    }

    pub fn starts_line(&self) -> bool {
        self.start == self.before.len() || self.before.contains(LINE_ENDS)
    }

    /// Whether it is a number with a line to itself, beside an empty line or a page's end.
    pub fn may_number_page(&self) -> bool {
        let lines = |space: &str| {
            space.matches('\n').count().max(space.matches('\r').count()) + 2 * space.matches('\x0c').count()
        };
        self.number().is_some() && self.starts_line() && {
            let above = lines(&self.before[self.before.trim_end().len()..]);
            let below = lines(&self.after[..self.after.len() - self.after.trim_start().len()]);
            above.min(below) > 0 && above.max(below) > 1
        }
    }

    /// Its number, if it stands where a line's would.
    pub fn as_line_number(&self) -> Option<u32> {
        let is_bare = self.after.chars().next().is_none_or(char::is_whitespace);
        self.number().filter(|&number| number <= MOST_LINES && is_bare && self.starts_line())
    }
}

/// A line that can only be a page's number gives none.
pub fn of(text: &str) -> Vec<Token<'_>> {
    let end_of = |start: usize, is_in: fn(char) -> bool| {
        text[start..].find(|one| !is_in(one)).map_or(text.len(), |at| start + at)
    };
    let (mut tokens, mut at, mut last_end) = (Vec::<Token>::with_capacity(text.len() / 4 + 2), 0, 0);
    // From the first to the last such line since the last token.
    let mut passed: Option<(usize, usize)> = None;
    while let Some(first) = text[at..].chars().next() {
        let start = at;
        let kind = if first.is_ascii_digit() {
            at = end_of(start, |one| one.is_ascii_digit());
            let (number, letters) = (text[start..at].parse().ok(), &text[at..end_of(at, char::is_alphabetic)]);
            match number {
                Some(number @ 1..=9)
                    if ["st", "d", "nd", "rd", "th"].iter().any(|it| letters.eq_ignore_ascii_case(it)) =>
                {
                    at += letters.len();
                    Kind::Ordinal(number)
                }
                Some(number) => Kind::Number(number),
                None => Kind::Letters,
            }
        } else if is_letter(first) {
            at = end_of(start, is_letter);
            Kind::Letters
        } else if let Some(blank) = blank(&text[start..]) {
            at += blank;
            Kind::Blank
        } else {
            at += first.len_utf8();
            if let Some(length) = LINE_ENDS.contains(&first).then(|| page_label(&text[at..])).flatten() {
                passed = Some((passed.map_or(at, |(from, _)| from), at + length));
                at += length;
            }
            continue;
        };
        let (from, to) = passed.take().unwrap_or((start, last_end));
        let (after, before) = (&text[last_end..from], &text[to..start]);
        let before = if to > last_end && has_only(before, "") { after } else { before };
        if let Some(last) = tokens.last_mut() {
            last.after = after;
        }
        tokens.push(Token { kind, text: &text[start..at], start, before, after: &text[at..] });
        last_end = at;
    }
    tokens
}

/// The length of the line that `text` begins with, if that is like `- 4 -`, `[4]` or `Page 4 of 12`.
fn page_label(text: &str) -> Option<usize> {
    let line = &text[..text.find(LINE_ENDS)?];
    let label = line.trim();
    let is_number = |text: &str| text.trim().parse::<u16>().is_ok();
    let within = label.strip_prefix(['-', '–', '—', '[']).and_then(|rest| rest.strip_suffix(['-', '–', '—', ']']));
    let counted = label.strip_prefix("Page ").or_else(|| label.strip_prefix("PAGE "));
    (within.is_some_and(is_number) || counted.is_some_and(|it| it.split(" of ").all(is_number))).then_some(line.len())
}

/// The length of the blank that `text` begins with: two underscores or more, or as many dashes as Westlaw prints.
fn blank(text: &str) -> Option<usize> {
    let (stroke, _) =
        [("_", "__"), ("-", "---"), ("–", "–––")].into_iter().find(|(_, least)| text.starts_with(least))?;
    Some(text.len() - text.trim_start_matches(stroke).len())
}

fn is_letter(one: char) -> bool {
    one.is_alphabetic() && !APOSTROPHES.contains(&one)
}

/// Whether a gap has only spaces and these signs.
pub fn has_only(gap: &str, signs: &str) -> bool {
    // A mail puts `>` before each line that it quotes.
    let is_quoting = |one: char| one == '>' && (gap.contains("\n>") || gap.contains("\n >"));
    gap.chars()
        .all(|one| one.is_whitespace() || is_quoting(one) || is_unseen(one) || signs.chars().any(|sign| sign == one))
}
