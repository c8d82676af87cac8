//! The page of a citation, in the ways that it is written.

use super::forms::{Parser, YEARS};
use super::tokens::{Kind, has_only};

/// A court, a date and `unpublished` may come before `table`.
const MOST_TOKENS_TO_TABLE: usize = 12;

impl Parser<'_> {
    /// The page after the token at `before`, or `None` for a blank, and the place of its last token.
    pub fn page(&self, before: usize, signs: &str) -> Option<(Option<u32>, usize)> {
        let is_paragraph = self.tokens[before].after.contains('¶');
        let signs = [".)¶", signs].concat();
        // What looks like a line's number is the page after all, if words follow it.
        let at = self.following(before, &signs).filter(|&at| self.tokens[at].kind != Kind::Letters).last()?;
        let token = &self.tokens[at];
        match (token.kind, self.tokens.get(at + 1)) {
            (Kind::Blank, _) => Some((None, at)),
            (Kind::Number(_), _) if token.is_star_page() => None,
            // `111 S.W. 12th St.`
            (Kind::Number(_), Some(next)) if token.after.is_empty() && next.is(&["st", "nd", "rd", "th"]) => None,
            // The number of the document's own next page.
            (Kind::Number(_), _) if token.before.contains('\x0c') && has_only(token.after, "") => None,
            // A loose-leaf service's `¶ 64,689`.
            (Kind::Number(high), Some(low)) if is_paragraph && token.after == "," && low.text.len() == 3 => {
                Some((Some(high.checked_mul(1000)?.checked_add(low.number()?)?), at + 1))
            }
            (Kind::Number(page), _) => Some((Some(page), at)),
            _ => None,
        }
    }

    /// The same in `521 U. S., 507`, unless the number is a year, a line's, or the start of something else.
    pub fn page_after_comma(&self, before: usize) -> Option<(Option<u32>, usize)> {
        let token = self.tokens.get(before + 1).filter(|token| matches!(token.before.trim_end(), ".," | ","))?;
        let next = self.tokens.get(before + 2).filter(|_| has_only(token.after, "-/"));
        let begins_more = next.is_some_and(|next| token.starts_line() || !next.text.starts_with(char::is_lowercase));
        let is_page = !begins_more && (next.is_none() || token.after == " ") && self.ends_abbreviation(before);
        token.number().filter(|&page| is_page && page < YEARS.start).map(|page| (Some(page), before + 1))
    }

    /// The same in `250 Neb. xxiv`.
    pub fn roman_page(&self, before: usize) -> Option<(Option<u32>, usize)> {
        let at = self.next(before, ".").filter(|_| self.ends_abbreviation(before))?;
        // One letter is likelier to be `v.` or an item of a list, and the other two belong to docket numbers.
        let numeral = Some(self.tokens[at].text).filter(|text| text.len() > 1 && !["cv", "civ"].contains(text))?;
        Some((Some(roman(numeral)?), at))
    }

    fn ends_abbreviation(&self, at: usize) -> bool {
        let token = &self.tokens[at];
        token.after.starts_with('.') || token.kind != Kind::Letters || token.text == "US"
    }

    pub fn suffix(&self, page_at: usize) -> Option<String> {
        let token = self.tokens.get(page_at + 1).filter(|token| token.kind == Kind::Letters)?;
        let is_close = match token.before.trim_start_matches(' ') {
            "(" | "[" => token.text.len() == 1 && token.after.starts_with([')', ']']),
            _ => token.before.is_empty() && token.text.len() <= 2 || token.before == "-" && token.text.len() == 1,
        };
        (is_close && !token.is(&["n", "v"])).then(|| token.text.to_lowercase())
    }

    /// Whether one of the parentheses after this token is like `(table)` or `(unpublished table decision)`.
    pub fn is_called_table(&self, last: usize) -> bool {
        let mut is_open = false;
        let within = self.tokens[last + 1..].iter().take(MOST_TOKENS_TO_TABLE).take_while(|token| {
            let bracket = token.before.chars().rfind(|one| "([])".contains(*one));
            is_open = bracket.map_or(is_open, |bracket| "([".contains(bracket));
            is_open
        });
        within.zip(&self.tokens[last..]).any(|(token, before)| {
            token.is(&["table", "tbl", "mem"]) && (token.before.ends_with(['(', '[']) || before.is(&["unpublished"]))
        })
    }
}

/// Below 400, and in lower case.
fn roman(numeral: &str) -> Option<u32> {
    const PLACES: [&str; 3] = [" c cc ccc", " x xx xxx xl l lx lxx lxxx xc", " i ii iii iv v vi vii viii ix"];
    let (value, rest) = PLACES.iter().try_fold((0, numeral), |(value, rest), digits| {
        let read =
            (0..).zip(digits.split(' ')).filter_map(|(digit, it)| Some((10 * value + digit, rest.strip_prefix(it)?)));
        read.min_by_key(|(_, rest)| rest.len())
    })?;
    rest.is_empty().then_some(value)
}
