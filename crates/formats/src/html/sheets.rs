//! The rules of a page's style sheets that hold on a wide screen.

use simplecss::{Declaration, DeclarationTokenizer};

use super::is_one_of;
use super::selectors::{Passed, Selector, Selectors, Truth};
use crate::pictures;

const PROPERTIES: &str = "display visibility text-decoration text-decoration-line vertical-align font-family \
    list-style list-style-type width height color background background-color";
/// The screen, in pixels.
const SIDES: [(&str, f64); 2] = [("width", 1280.0), ("height", 800.0)];
const OF_THE_SCREEN: &str =
    " all screen color hover hover:hover pointer:fine orientation:landscape prefers-color-scheme:light";
const OF_OTHERS: &str =
    "print speech handheld hover:none pointer:coarse orientation:portrait prefers-color-scheme:dark";
/// Whether a rule within one of these holds, or wins, is not worked out.
const UNWEIGHED: [&str; 3] = ["@layer", "@supports", "@container"];

#[derive(Default)]
pub struct Sheets {
    pub selectors: Selectors,
    /// In the page's order, with whether their conditions hold, and only the declarations that matter here.
    rules: Vec<(Vec<Selector>, Truth, String)>,
}

/// Those of a `style` attribute. One that cannot be read does not spoil the next.
pub fn declarations(style: &str) -> impl Iterator<Item = Declaration<'_>> {
    style.split(';').filter_map(|one| DeclarationTokenizer::from(one).next())
}

impl Sheets {
    /// `media` is whether the sheet is for this screen.
    pub fn add(&mut self, sheet: &str, media: Truth) {
        let mut pieces = sheet.split("/*");
        let first = pieces.next().into_iter();
        let sheet = String::from_iter(first.chain(pieces.filter_map(|piece| Some(piece.split_once("*/")?.1))));
        let (sheet, mut open) = (sheet.replace("<!--", "").replace("-->", ""), Vec::<(Option<&str>, Truth)>::new());
        for piece in sheet.split_inclusive(['{', '}']) {
            if let Some(head) = piece.strip_suffix('{') {
                let head = head.rsplit(';').next().unwrap_or_default().trim();
                let (selectors, outer) = open.last().copied().unwrap_or((None, Truth::Yes));
                open.push(match head.strip_prefix("@media") {
                    Some(queries) => (selectors, outer.min(holds_on_a_wide_screen(queries))),
                    None if UNWEIGHED.iter().any(|it| head.starts_with(it)) => (selectors, outer.min(Truth::Perhaps)),
                    None if head.starts_with('@') || selectors.is_some() => (None, Truth::No),
                    None => (Some(head), outer),
                });
            } else if let Some((Some(selectors), holds @ (Truth::Perhaps | Truth::Yes))) = open.pop() {
                let matters = |one: &&str| declarations(one).any(|it| is_one_of(PROPERTIES, it.name));
                let kept = Vec::from_iter(piece.split([';', '}']).filter(matters)).join(";");
                if !kept.is_empty() {
                    self.rules.push((self.selectors.add(selectors), holds.min(media), kept));
                }
            }
        }
    }

    /// Those for an element, the weakest first. Of a rule that perhaps applies, only what shows words counts, so that none is lost.
    pub fn declarations(&self, passed: &Passed) -> impl Iterator<Item = Declaration<'_>> {
        let applying = self.rules.iter().filter_map(|(selectors, holds, body)| {
            let (truth, specificity) = selectors.iter().map(|&it| (passed.has(it), it.specificity)).max()?;
            (truth > Truth::No).then_some((specificity, truth.min(*holds), body))
        });
        let mut applying = Vec::from_iter(applying);
        applying.sort_by_key(|&(specificity, ..)| specificity);
        applying
            .into_iter()
            .flat_map(|(_, truth, body)| declarations(body).filter(move |it| truth == Truth::Yes || shows(it)))
    }
}

fn shows(declaration: &Declaration) -> bool {
    is_one_of("display visibility", declaration.name) && !is_one_of("none hidden collapse", declaration.value)
}

/// For a list of media queries.
pub fn holds_on_a_wide_screen(queries: &str) -> Truth {
    let of_query = |query: &str| {
        let query = query.trim().trim_start_matches("only ");
        let of_all = |terms: &str| terms.split(" and ").map(|term| holds(&term.replace(' ', ""))).min();
        let truth = query.trim_start_matches("not ").split(" or ").filter_map(of_all).max()?;
        Some(if query.starts_with("not ") { truth.opposite() } else { truth })
    };
    queries
        .to_ascii_lowercase()
        .replace(['(', ')', '\n', '\t'], " ")
        .split(',')
        .filter_map(of_query)
        .max()
        .unwrap_or_default()
}

/// For a term such as `screen`, `min-width:40em` or `400px<width<=900px`.
fn holds(term: &str) -> Truth {
    let term = term.replace("device-", "");
    let Some(((before, after), side)) = SIDES.iter().find_map(|&(name, side)| Some((term.split_once(name)?, side)))
    else {
        let known = [(OF_THE_SCREEN, Truth::Yes), (OF_OTHERS, Truth::No)];
        return known.into_iter().find(|(terms, _)| is_one_of(terms, &term)).map_or(Truth::Perhaps, |(_, truth)| truth);
    };
    // `sign` is 1 where the screen's side stands on the left.
    let compares = |text: &str, sign: f64| {
        let pixels = pictures::points(text.trim_matches(['<', '=', '>'])).map(|points| points / 0.75);
        match pixels.and_then(|pixels| (sign * (side - pixels)).partial_cmp(&0.0)) {
            Some(order) => Truth::of(text.contains(['<', '=', '>'][(order as i8 + 1) as usize])),
            None => Truth::of(text.is_empty()).max(Truth::Perhaps),
        }
    };
    match (before, after.strip_prefix(':')) {
        ("min-", Some(length)) => compares(&format!(">={length}"), 1.0),
        ("max-", Some(length)) => compares(&format!("<={length}"), 1.0),
        _ => compares(before, -1.0).min(compares(&after.replace(':', "="), 1.0)),
    }
}
