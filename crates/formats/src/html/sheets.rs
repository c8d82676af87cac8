//! The rules of a page's style sheets that hold on a wide screen.

use std::rc::Rc;

use simplecss::{Declaration, DeclarationTokenizer};

use super::is_one_of;
use super::selectors::{Part, Passed, Selector, Selectors, Truth};
use crate::pictures;

const PROPERTIES: &str = "display visibility text-decoration text-decoration-line vertical-align font-family \
    list-style list-style-type width height color background background-color position left clip opacity top bottom float \
    right inset transform margin-left padding-left content counter-reset counter-increment counter-set \
    overflow overflow-x overflow-y max-height max-width";
/// What may give a box more room than its height or its width says. Properties that begin so matter too.
const GIVERS_OF_ROOM: [&str; 5] = ["padding", "min-", "flex", "animation", "aspect-ratio"];
/// The screen, in pixels.
const SIDES: [(&str, f64); 2] = [("width", 1280.0), ("height", 800.0)];
const OF_THE_SCREEN: &str =
    " all screen color hover hover:hover pointer:fine orientation:landscape prefers-color-scheme:light";
const OF_OTHERS: &str =
    "print speech handheld hover:none pointer:coarse orientation:portrait prefers-color-scheme:dark";
/// Whether a rule within one of these holds is not worked out, nor whether one in a layer's layer wins.
const UNWEIGHED: [&str; 3] = ["@layer", "@supports", "@container"];
/// That is 999 pixels.
const OFF_THE_SCREEN_POINTS: f64 = -749.0;
/// Each level of rules within rules can multiply the length of their selectors.
const MOST_NESTED_BYTES: usize = 4096;

#[derive(Default)]
pub struct Sheets {
    pub selectors: Selectors,
    /// In the page's order.
    rules: Vec<Rule>,
    /// Their names, the weakest first.
    layers: Vec<String>,
    /// Whether any rule has `content`.
    pub has_content: bool,
}

struct Rule {
    selectors: Vec<Selector>,
    holds: Truth,
    /// A rule in no layer comes after all.
    layer: usize,
    /// Only those that matter here.
    declarations: String,
}

/// What goes for all between two braces.
#[derive(Clone)]
struct Block {
    selectors: Option<Rc<str>>,
    holds: Truth,
    layer: Option<usize>,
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
        let sheet = sheet.replace("<!--", "").replace("-->", "");
        let mut open = vec![Block { selectors: None, holds: media, layer: None }];
        for piece in sheet.split_inclusive(['{', '}']) {
            let outer = open.last().expect("the sheet's own stays").clone();
            if let Some(piece) = piece.strip_suffix('{') {
                let (before, head) = piece.rsplit_once(';').unwrap_or(("", piece));
                self.add_statements(before, &outer);
                open.push(self.block(head.trim(), outer));
            } else {
                self.add_statements(piece, &outer);
                open.truncate((open.len() - 1).max(1));
            }
        }
    }

    fn block(&mut self, head: &str, outer: Block) -> Block {
        let within = |holds| Block { holds: outer.holds.min(holds), ..outer.clone() };
        let layer = head.strip_prefix("@layer").filter(|name| outer.layer.is_none() && !name.contains('.'));
        match (head.strip_prefix("@media"), layer, &outer.selectors) {
            (Some(queries), ..) => within(holds_on_a_wide_screen(queries)),
            (_, Some(name), _) => Block { layer: Some(self.layer(name.trim())), ..outer },
            _ if UNWEIGHED.iter().any(|it| head.starts_with(it)) => within(Truth::Perhaps),
            _ if head.starts_with('@') => within(Truth::No),
            (.., None) => Block { selectors: Some(head.into()), ..outer },
            (.., Some(parents)) if parents.len() * head.split([',', '&']).count() > MOST_NESTED_BYTES => {
                within(Truth::No)
            }
            (.., Some(parents)) => Block { selectors: Some(nested(head, parents).into()), ..outer },
        }
    }

    /// Its place among the layers. Each that has no name is a new one.
    fn layer(&mut self, name: &str) -> usize {
        self.layers.iter().position(|known| known == name && !name.is_empty()).unwrap_or_else(|| {
            self.layers.push(name.into());
            self.layers.len() - 1
        })
    }

    /// Declarations, and the names of layers.
    fn add_statements(&mut self, statements: &str, block: &Block) {
        let statements = statements.split([';', '}']).filter(|_| block.holds > Truth::No);
        let layers =
            statements.clone().filter_map(|it| it.trim().strip_prefix("@layer")).filter(|_| block.layer.is_none());
        layers.flat_map(|names| names.split(',')).for_each(|name| _ = self.layer(name.trim()));
        let matters = |one: &&str| {
            declarations(one).any(|it| {
                // A font of icons has thousands of these rules, each with a letter for private use.
                let is_an_icon =
                    it.value.len() == 7 && matches!(it.value.get(1..3), Some("\\e" | "\\f" | "\\E" | "\\F"));
                is_one_of(PROPERTIES, it.name) && !is_an_icon
                    || GIVERS_OF_ROOM.iter().any(|own| it.name.starts_with(own))
            })
        };
        let kept = Vec::from_iter(statements.filter(matters)).join(";");
        if let Some(selectors) = block.selectors.as_ref().filter(|_| !kept.is_empty()) {
            let (selectors, layer) = (self.selectors.add(selectors), block.layer.unwrap_or(usize::MAX));
            self.has_content |= declarations(&kept).any(|it| is_one_of("content", it.name));
            self.rules.push(Rule { selectors, holds: block.holds, layer, declarations: kept });
        }
    }

    /// Those for an element or a part of it, the weakest first. Of a rule that perhaps applies, only what shows words counts if they are to be
    /// taken as shown, and otherwise only what hides them.
    pub fn declarations(
        &self,
        passed: &Passed,
        part: Option<Part>,
        is_shown: bool,
    ) -> impl Iterator<Item = Declaration<'_>> {
        let applying = self.rules.iter().filter_map(|rule| {
            let each = rule
                .selectors
                .iter()
                .filter(|it| it.part == part)
                .map(|&it| (passed.has(it), it.specificity, it.is_narrow));
            let (truth, specificity, is_narrow) = each.max()?;
            // A test that is not known may pass for every element of a page, which must not all be in doubt.
            let is_shown = is_shown || truth == Truth::Perhaps && !is_narrow;
            let counts = move |it: &Declaration| {
                truth.min(rule.holds) == Truth::Yes
                    || !is_shown && is_one_of("content", it.name)
                    || is_one_of("display visibility position left clip max-height max-width", it.name)
                        && hides(it.name, it.value) != is_shown
            };
            // Among important ones, the order of the layers is reversed.
            let weight = move |is_important: bool| (if is_important { !rule.layer } else { rule.layer }, specificity);
            // One that perhaps gives a box room stands for a least size, so that the box is not taken for shut.
            let counted = move |it| match counts(&it) {
                true => Some(it),
                false => (is_shown && may_give_room(&it)).then_some(Declaration { name: "min-size", value: "1", ..it }),
            };
            (truth > Truth::No)
                .then(|| declarations(&rule.declarations).filter_map(counted).map(move |it| (weight(it.important), it)))
        });
        let mut applying = Vec::from_iter(applying.flatten());
        applying.sort_by_key(|&(weight, _)| weight);
        applying.into_iter().map(|(_, declaration)| declaration)
    }
}

/// Whether a declaration may open a box that others have shut.
fn may_give_room(&Declaration { name, value, .. }: &Declaration) -> bool {
    is_one_of("height width", name) && pictures::points(value) != Some(0.0)
        || is_one_of("overflow overflow-x overflow-y", name) && !is_one_of("hidden clip", value)
        || adds_room(name, value)
}

/// Whether a declaration may give a box more room than its height or its width says.
pub fn adds_room(name: &str, value: &str) -> bool {
    GIVERS_OF_ROOM.iter().any(|own| name.starts_with(own)) && !is_one_of("0 0px none", value)
}

/// Whether a declaration hides its element. `left` and `clip` do so only together with such a `position`.
pub fn hides(name: &str, value: &str) -> bool {
    match &*name.to_ascii_lowercase() {
        "position" => is_one_of("absolute fixed", value),
        "max-height" | "max-width" => pictures::points(value) == Some(0.0),
        "left" => pictures::points(value).is_some_and(|points| points <= OFF_THE_SCREEN_POINTS),
        "clip" => value.strip_prefix("rect(").is_some_and(|sides| {
            let mut sides = sides.split([',', ' ', ')']).filter(|side| !side.is_empty());
            sides.all(|side| pictures::points(side).is_some_and(|points| points <= 1.0))
        }),
        _ => is_one_of("none hidden collapse", value),
    }
}

/// The selectors of a rule within a rule for `parents`.
fn nested(list: &str, parents: &str) -> String {
    let mut depth = 0;
    let own = list.split(|sign| {
        depth += i32::from("([".contains(sign)) - i32::from(")]".contains(sign));
        sign == ',' && depth == 0
    });
    let own = own.map(|one| if one.contains('&') { one.into() } else { format!("& {one}") });
    Vec::from_iter(own).join(",").replace('&', &format!(":is({parents})"))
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
