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

#[derive(Default)]
pub struct Sheets {
    pub selectors: Selectors,
    /// In the page's order, with only the declarations that matter here.
    rules: Vec<(Vec<Selector>, String)>,
}

/// Those of a `style` attribute. One that cannot be read does not spoil the next.
pub fn declarations(style: &str) -> impl Iterator<Item = Declaration<'_>> {
    style.split(';').filter_map(|one| DeclarationTokenizer::from(one).next())
}

impl Sheets {
    pub fn add(&mut self, sheet: &str) {
        let mut pieces = sheet.split("/*");
        let first = pieces.next().into_iter();
        let sheet = String::from_iter(first.chain(pieces.filter_map(|piece| Some(piece.split_once("*/")?.1))));
        let (sheet, mut open) = (sheet.replace("<!--", "").replace("-->", ""), Vec::<(&str, bool)>::new());
        for piece in sheet.split_inclusive(['{', '}']) {
            if let Some(head) = piece.strip_suffix('{') {
                let head = head.rsplit(';').next().unwrap_or_default().trim();
                let is_for_screen = head.strip_prefix("@media").is_some_and(holds_on_a_wide_screen);
                let outer_holds = open.last().is_none_or(|(outer, holds)| *holds && outer.starts_with('@'));
                open.push((
                    head,
                    outer_holds && (is_for_screen || head.starts_with("@layer") || !head.starts_with('@')),
                ));
            } else if let Some((selectors, true)) = open.pop() {
                let matters = |one: &&str| declarations(one).any(|it| is_one_of(PROPERTIES, it.name));
                let kept = Vec::from_iter(piece.split([';', '}']).filter(matters)).join(";");
                if !kept.is_empty() {
                    self.rules.push((self.selectors.add(selectors), kept));
                }
            }
        }
    }

    /// Those for an element, the weakest first. Of a rule that perhaps applies, only what shows words counts, so that none is lost.
    pub fn declarations(&self, passed: &Passed) -> impl Iterator<Item = Declaration<'_>> {
        let applying = self.rules.iter().filter_map(|(selectors, body)| {
            let (truth, specificity) = selectors.iter().map(|&it| (passed.has(it), it.specificity)).max()?;
            (truth > Truth::No).then_some((specificity, truth, body))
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

/// Whether a list of media queries is known to.
pub fn holds_on_a_wide_screen(queries: &str) -> bool {
    queries.to_ascii_lowercase().replace(['(', ')', '\n', '\t'], " ").split(',').any(|query| {
        let query = query.trim().trim_start_matches("only ");
        let mut choices = query.trim_start_matches("not ").split(" or ");
        choices.any(|terms| terms.split(" and ").all(|term| holds(&term.replace(' ', "")))) != query.starts_with("not ")
    })
}

/// For a term such as `screen`, `min-width:40em` or `400px<width<=900px`.
fn holds(term: &str) -> bool {
    let term = term.replace("device-", "");
    let Some(((before, after), side)) = SIDES.iter().find_map(|&(name, side)| Some((term.split_once(name)?, side)))
    else {
        return is_one_of(OF_THE_SCREEN, &term);
    };
    // `sign` is 1 where the screen's side stands on the left.
    let compares = |text: &str, sign: f64| {
        let pixels = pictures::points(text.trim_matches(['<', '=', '>'])).map(|points| points / 0.75);
        let order = pixels.and_then(|pixels| (sign * (side - pixels)).partial_cmp(&0.0));
        text.is_empty() || order.is_some_and(|order| text.contains(['<', '=', '>'][(order as i8 + 1) as usize]))
    };
    match (before, after.strip_prefix(':')) {
        ("min-", Some(length)) => compares(&format!(">={length}"), 1.0),
        ("max-", Some(length)) => compares(&format!("<={length}"), 1.0),
        _ => compares(before, -1.0) && compares(&after.replace(':', "="), 1.0),
    }
}
