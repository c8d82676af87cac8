//! The elements of a web page that are open, and what its style sheets say of them.

use std::collections::BTreeMap;

use html5gum::StartTag;
use simplecss::{AttributeOperator, Declaration, DeclarationTokenizer, PseudoClass, StyleSheet};

use super::{BLOCKS, is_one_of};
use crate::prose::Look;
use crate::signs::SignFont;

const UNSEEN: &str = "datalist desc metadata annotation noembed noframes script style template title xml";
/// They have no end.
const EMPTY: &str = "area base br col embed frame hr img input link meta param source track wbr";
const PROPERTIES: &str = "display visibility text-decoration text-decoration-line vertical-align font-family \
    list-style list-style-type width height color background background-color";
/// A tag of the first kind ends an open element of the second, unless one of the third was opened since.
const IMPLIED_ENDS: [(&str, &str, &str); 8] = [
    ("li", "li", "ol ul menu table"),
    ("dd dt", "dd dt", "dl table"),
    ("option optgroup", "option", "select"),
    ("td th tr tbody tfoot", "td th", "table"),
    ("tr tbody tfoot", "tr", "table"),
    ("tbody tfoot", "thead tbody", "table"),
    ("body", "head", ""),
    (BLOCKS, "p", "table button"),
];
/// Browsers nest no deeper either.
const MOST_DEPTH: usize = 512;

#[derive(Default)]
pub struct Element {
    pub name: String,
    attributes: BTreeMap<String, String>,
    /// In small letters.
    style: BTreeMap<String, String>,
    /// Neither it nor anything within it is laid out.
    pub is_gone: bool,
    pub look: Look,
    /// The colour of its letters, as it is written.
    ink: Option<String>,
    /// How many elements it has so far.
    pub children: usize,
    is_first_child: bool,
    /// For a list, the number of its last item.
    pub count: Option<u32>,
}

pub struct Elements<'a> {
    sheet: StyleSheet<'a>,
    /// The outermost first.
    pub open: Vec<Element>,
}

/// An element, after those that it is within.
struct Path<'a>(&'a [Element]);

/// Those of a `style` attribute. One that cannot be read does not spoil the next.
pub fn declarations(style: &str) -> impl Iterator<Item = Declaration<'_>> {
    style.split(';').filter_map(|one| DeclarationTokenizer::from(one).next())
}

/// The rules of a style sheet that hold on a wide screen, with only the declarations that matter here. simplecss skips
/// `@media`, and the rest of a rule after a value such as `12px/1.5`.
pub fn plain_rules(sheet: &str) -> String {
    let mut pieces = sheet.split("/*");
    let first = pieces.next().into_iter();
    let sheet = String::from_iter(first.chain(pieces.filter_map(|piece| Some(piece.split_once("*/")?.1))));
    let (mut rules, mut open) = (String::new(), Vec::<(&str, bool)>::new());
    let sheet = sheet.replace("<!--", "").replace("-->", "");
    for piece in sheet.split_inclusive(['{', '}']) {
        if let Some(head) = piece.strip_suffix('{') {
            let head = head.rsplit(';').next().unwrap_or_default().trim();
            let is_for_screen = head.strip_prefix("@media").is_some_and(holds_on_a_wide_screen);
            let outer_holds = open.last().is_none_or(|(outer, holds)| *holds && outer.starts_with('@'));
            open.push((head, outer_holds && (is_for_screen || !head.starts_with('@'))));
        } else if let Some((selectors, true)) = open.pop() {
            let kept = piece.split([';', '}']).filter(|one| declarations(one).any(|it| is_one_of(PROPERTIES, it.name)));
            let kept = Vec::from_iter(kept).join(";");
            let selectors = match declarations(&kept).any(shows) {
                true => &Vec::from_iter(selectors.split(',').filter_map(widened)).join(","),
                false => selectors,
            };
            // What a function such as `:not(a, b)` selects is not known.
            if !kept.is_empty() && !selectors.is_empty() && !selectors.contains('(') {
                rules.extend([selectors, "{", &kept, "}"]);
            }
        }
    }
    rules
}

/// Whether a list of media queries is known to.
pub fn holds_on_a_wide_screen(queries: &str) -> bool {
    let holds = |term: &str| matches!(term, "" | "all" | "screen" | "only screen") || term.starts_with("(min-");
    queries.to_ascii_lowercase().split(',').any(|query| query.split(" and ").map(str::trim).all(holds))
}

fn shows(declaration: Declaration) -> bool {
    is_one_of("display visibility", declaration.name) && !is_one_of("none hidden collapse", declaration.value)
}

/// One that simplecss can match, and that selects no less. To skip a rule that shows words again would lose them.
fn widened(selector: &str) -> Option<String> {
    let plain = selector.split(":not(").next()?;
    let plain = if plain.contains('[') { plain } else { plain.rsplit(['+', '~']).next()? }.trim();
    match plain.strip_prefix('.').filter(|class| class.contains('\\') && !class.contains([' ', '"'])) {
        _ if plain.is_empty() || plain.contains(['(', ')']) => None,
        Some(class) => Some(format!("[class~=\"{}\"]", class.replace('\\', ""))),
        None => Some(plain.into()),
    }
}

impl Element {
    pub fn get(&self, attribute: &str) -> Option<&str> {
        self.attributes.get(attribute).map(String::as_str)
    }

    pub fn style(&self, property: &str) -> Option<&str> {
        self.style.get(property).map(String::as_str)
    }

    pub fn is_empty(&self) -> bool {
        is_one_of(EMPTY, &self.name)
    }

    fn inherit(&mut self, parent: Option<&Self>) {
        let (is_outer_gone, outer) = parent.map(|parent| (parent.is_gone, parent.look)).unwrap_or_default();
        // A page that hides all of itself shows it by a script.
        let can_hide = !is_one_of("html body", &self.name);
        let is_closed = self.get("hidden").is_some() || self.name == "dialog" && self.get("open").is_none();
        let is_gone = self.style("display").map_or(is_closed, |display| display == "none");
        self.is_gone = is_outer_gone || is_one_of(UNSEEN, &self.name) || is_gone && can_hide;
        let is_invisible = self.style("visibility").filter(|_| can_hide).map(|it| is_one_of("hidden collapse", it));
        // Only for a highlight on a few words. What is within a block may well have another colour.
        let inherited = parent.filter(|it| is_one_of("font span", &it.name)).and_then(|it| it.ink.as_deref());
        self.ink = self.style("color").or(self.get("color")).or(inherited).map(String::from);
        let ink = self
            .ink
            .as_deref()
            .filter(|ink| is_one_of("font mark span", &self.name) && !is_one_of("inherit initial unset", ink));
        let has_line = self.style("text-decoration").map(|lines| lines.split(' ').any(|line| line == "line-through"));
        self.look = Look {
            is_hidden: self.is_gone
                || is_invisible.unwrap_or(outer.is_hidden)
                || ink.is_some() && ink == self.style("background"),
            is_struck: outer.is_struck || has_line.unwrap_or(is_one_of("del s strike", &self.name)),
            is_raised: outer.is_raised || self.name == "sup" || self.style("vertical-align") == Some("super"),
            font: self.style("font-family").or(self.get("face")).map_or(outer.font, SignFont::named),
        };
    }
}

impl<'a> Elements<'a> {
    /// With [`plain_rules`].
    pub fn new(rules: &'a str) -> Self {
        Self { sheet: StyleSheet::parse(rules), open: Vec::new() }
    }

    /// How many stay open when this tag comes.
    pub fn depth_before(&self, name: &str) -> usize {
        let rules = IMPLIED_ENDS.iter().filter(|(tags, ..)| is_one_of(tags, name));
        let ended = rules.filter_map(|(_, ended, bounds)| self.find(ended, bounds));
        ended.min().unwrap_or(self.open.len()).min(MOST_DEPTH)
    }

    /// The place of the innermost of one kind, unless one of another kind is open within it.
    pub fn find(&self, wanted: &str, bounds: &str) -> Option<usize> {
        let at = self.open.iter().rposition(|open| is_one_of(wanted, &open.name) || is_one_of(bounds, &open.name))?;
        is_one_of(wanted, &self.open[at].name).then_some(at)
    }

    pub fn look(&self) -> Look {
        self.open.last().map(|open| open.look).unwrap_or_default()
    }

    pub fn is_gone(&self) -> bool {
        self.open.last().is_some_and(|open| open.is_gone)
    }

    /// Closes one, and leaves those within it open.
    pub fn remove(&mut self, at: usize) {
        let inner = self.open.split_off(at).into_iter().skip(1);
        self.reopen(inner);
    }

    pub fn reopen(&mut self, elements: impl Iterator<Item = Element>) {
        for mut inner in elements {
            inner.inherit(self.open.last());
            self.open.push(inner);
        }
    }

    pub fn push(&mut self, tag: &StartTag<()>) {
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let attributes = tag.attributes.iter().map(|(name, value)| (text(name), text(value))).collect();
        let is_first_child = self.open.last().is_none_or(|parent| parent.children == 0);
        self.open.last_mut().into_iter().for_each(|parent| parent.children += 1);
        self.open.push(Element { name: text(&tag.name), attributes, is_first_child, ..Element::default() });

        let at = self.open.len() - 1;
        let rules = self.sheet.rules.iter().filter(|rule| rule.selector.matches(&Path(&self.open)));
        let own = declarations(self.open[at].get("style").unwrap_or_default());
        let mut all = Vec::from_iter(rules.flat_map(|rule| rule.declarations.iter().copied()).chain(own));
        all.sort_by_key(|declaration| declaration.important);
        let style = all.iter().map(|Declaration { name, value, .. }| {
            let name = name.to_ascii_lowercase();
            let short = match &*name {
                "text-decoration-line" => "text-decoration",
                "list-style-type" => "list-style",
                "background-color" => "background",
                name => name,
            };
            (short.into(), value.to_ascii_lowercase())
        });
        self.open[at].style = style.collect();
        let (outer, own) = self.open.split_at_mut(at);
        own[0].inherit(outer.last());
    }
}

impl simplecss::Element for Path<'_> {
    fn parent_element(&self) -> Option<Self> {
        self.0.split_last().map(|(_, outer)| Self(outer)).filter(|outer| !outer.0.is_empty())
    }

    fn prev_sibling_element(&self) -> Option<Self> {
        None
    }

    fn has_local_name(&self, name: &str) -> bool {
        self.0.last().is_some_and(|own| own.name.eq_ignore_ascii_case(name))
    }

    fn attribute_matches(&self, name: &str, operator: AttributeOperator<'_>) -> bool {
        self.0.last().and_then(|own| own.get(name)).is_some_and(|value| operator.matches(value))
    }

    fn pseudo_class_matches(&self, class: PseudoClass<'_>) -> bool {
        class == PseudoClass::FirstChild && self.0.last().is_some_and(|own| own.is_first_child)
    }
}
