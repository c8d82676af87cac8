//! The elements of a web page that are open, and what its style sheets say of them.

use std::collections::BTreeMap;

use html5gum::StartTag;
use simplecss::Declaration;

use super::selectors::{Children, Family, Part, Passed};
use super::sheets::{Sheets, adds_room, declarations, hides};
use super::{BLOCKS, is_one_of};
use crate::pictures;
use crate::prose::Look;
use crate::signs::SignFont;

pub const UNSEEN: &str = "datalist desc metadata annotation noembed noframes script style template title xml";
/// They have no end.
const EMPTY: &str = "area base br col embed frame hr img input link meta param source track wbr";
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
    /// In small letters, but for `content`.
    style: BTreeMap<String, String>,
    /// Whether it is hidden if the rules that perhaps apply to it do so.
    may_be_hidden: bool,
    /// Neither it nor anything within it is laid out.
    pub is_gone: bool,
    /// It is within a box that has no room for anything, or is one.
    pub has_no_room: bool,
    /// Whether it would be hidden if it had room.
    is_veiled: bool,
    /// It is a box of its own, whose words do not run into its neighbours'.
    pub is_apart: bool,
    pub look: Look,
    /// The colour of its letters, as it is written.
    ink: Option<String>,
    /// The page's first is 1.
    number: usize,
    pub passed: Passed,
    pub children: Children,
    /// For a list, the number of its last item.
    pub count: Option<u32>,
}

pub struct Elements<'a> {
    sheets: &'a Sheets,
    /// Those that are within no other.
    outermost: Children,
    /// What the page and each of its elements has in it, as far as this reading or an earlier one has come.
    pub families: Vec<Family>,
    begun: usize,
    /// A number for each name.
    names: BTreeMap<String, u32>,
    /// The outermost first.
    pub open: Vec<Element>,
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

    pub fn is_list(&self) -> bool {
        is_one_of("ol ul menu", &self.name)
    }

    /// Whether it is a block of no height or no width, which cuts off what it holds.
    fn is_shut(&self, is_an_item: bool) -> bool {
        let is_nought = |name| self.style(name).and_then(pictures::points) == Some(0.0);
        let cuts = |name| self.style(name).is_some_and(|it| is_one_of("hidden clip", it));
        // An item may grow from nothing.
        let is_shut = |[side, most, overflow]: [&'static str; 3]| {
            (is_nought(most) || is_nought(side) && !is_an_item) && (cuts(overflow) || cuts("overflow"))
        };
        let is_a_block = self.style("display").map_or(is_one_of(BLOCKS, &self.name) && self.name != "table", |it| {
            is_one_of("block inline-block flex grid flow-root list-item", it)
        });
        [["height", "max-height", "overflow-y"], ["width", "max-width", "overflow-x"]].into_iter().any(is_shut)
            && is_a_block
            && !self.style.iter().any(|(name, value)| adds_room(name, value))
    }

    /// By how many points it is moved up within its line.
    fn lift(&self) -> Option<f64> {
        let length = |name| self.style(name).and_then(pictures::points);
        let shift = length("top").map(|top| -top).or(length("bottom"));
        length("vertical-align").or(shift.filter(|_| self.style("position") == Some("relative")))
    }

    fn inherit(&mut self, parent: Option<&Self>) {
        let (is_outer_gone, outer) = parent.map(|parent| (parent.is_gone, parent.look)).unwrap_or_default();
        // A page that hides all of itself shows it by a script.
        let can_hide = !is_one_of("html body", &self.name);
        let is_closed = self.get("hidden").is_some() || self.name == "dialog" && self.get("open").is_none();
        let is_gone = self.style("display").map_or(is_closed, |display| display == "none") || is_put_away(&self.style);
        self.is_gone = is_outer_gone || is_one_of(UNSEEN, &self.name) || is_gone && can_hide;
        let display = self.style("display").unwrap_or_default();
        let is_an_item = parent
            .and_then(|it| it.style("display"))
            .is_some_and(|it| is_one_of("flex grid inline-flex inline-grid", it));
        // Without a width it may be one letter of a word, as a large first one is.
        let is_wider = |least| {
            let width = self.style("width").filter(|&width| width != "auto");
            width.is_some_and(|width| pictures::points(width).is_none_or(|points| points > least))
        };
        let is_a_box =
            display.starts_with("inline-") && is_wider(24.0) || self.style("float") == Some("left") && is_wider(96.0);
        self.is_apart = display == "table-cell" || is_an_item || is_a_box || self.style("float") == Some("right");
        let is_invisible = self.style("visibility").filter(|_| can_hide).map(|it| is_one_of("hidden collapse", it));
        // Only for a highlight on a few words. What is within a block may well have another colour.
        let inherited = parent.filter(|it| is_one_of("font span", &it.name)).and_then(|it| it.ink.as_deref());
        self.ink = self.style("color").or(self.get("color")).or(inherited).map(String::from);
        let ink = self
            .ink
            .as_deref()
            .filter(|ink| is_one_of("font mark span", &self.name) && !is_one_of("inherit initial unset", ink));
        // A script may fade it in, or what is within it have a size of its own, as is usual for a block.
        let is_nought = |name| self.style(name).and_then(pictures::points) == Some(0.0);
        let is_faded = is_one_of("font span", &self.name) && (is_nought("opacity") || is_nought("font-size"));
        let has_line = self.style("text-decoration").map(|lines| lines.split(' ').any(|line| line == "line-through"));
        self.is_veiled = self.is_gone
            || is_invisible.unwrap_or(parent.is_some_and(|it| it.is_veiled))
            || ink.is_some() && ink == self.style("background");
        let may_escape = self.style("position").is_some_and(|it| hides("position", it));
        self.has_no_room =
            parent.is_some_and(|it| it.has_no_room) && !may_escape || can_hide && self.is_shut(is_an_item);
        self.look = Look {
            is_hidden: self.is_veiled || self.has_no_room,
            may_be_hidden: outer.may_be_hidden || self.may_be_hidden && can_hide || is_faded,
            is_struck: outer.is_struck || has_line.unwrap_or(is_one_of("del s strike", &self.name)),
            is_raised: outer.is_raised || self.name == "sup" || self.style("vertical-align") == Some("super"),
            is_lifted: outer.is_lifted || self.lift().is_some_and(Look::lifts),
            font: self.style("font-family").or(self.get("face")).map_or(outer.font, SignFont::named),
        };
    }
}

impl<'a> Elements<'a> {
    pub fn new(sheets: &'a Sheets, families: Vec<Family>) -> Self {
        let outermost = Children::of(families.first().copied());
        Self { sheets, outermost, families, begun: 0, names: BTreeMap::new(), open: Vec::new() }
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
        self.begun += 1;
        let (number, children) = (self.begun, Children::of(self.families.get(self.begun).copied()));
        let element = Element { name: text(&tag.name), attributes, number, children, ..Element::default() };
        let mut siblings = std::mem::take(self.siblings());
        let passed = self.sheets.selectors.test(&element, &self.open, &mut siblings);
        self.families.resize(self.families.len().max(number + 1), Family::default());
        self.families[self.open.last().map_or(0, |parent| parent.number)].children = siblings.count as u32;
        *self.siblings() = siblings;
        let (count, family) = (self.names.len() as u32, &mut self.families[number]);
        family.namesakes = *self.names.entry(element.name.clone()).or_insert(count);
        (family.depth, family.links) = (self.open.len() as u16, self.sheets.selectors.links_of(&passed));

        let (style, hiding) = (self.style(&element, &passed, None, true), self.style(&element, &passed, None, false));
        let may_be_hidden = ["display", "visibility"].into_iter().any(|name| {
            let is_closed = name == "display" && element.get("hidden").is_some();
            hiding.get(name) != style.get(name) && hiding.get(name).map_or(is_closed, |value| hides(name, value))
        }) || is_put_away(&hiding) && !is_put_away(&style);
        self.reopen([Element { style, may_be_hidden, passed, ..element }].into_iter());
    }

    /// What the sheets add to the innermost, as if it were one more element within it. And whether they only perhaps do.
    pub fn part(&self, part: Part) -> Option<(Element, bool)> {
        let own = self.open.last().filter(|own| self.sheets.has_content && !own.is_gone && !own.is_empty())?;
        let has_content =
            |style: &BTreeMap<String, String>| style.get("content").is_some_and(|it| !is_one_of("none normal", it));
        let styles =
            [true, false].into_iter().map(|is_shown| (self.style(own, &own.passed, Some(part), is_shown), !is_shown));
        let (style, is_in_doubt) = styles.into_iter().find(|(style, _)| has_content(style))?;
        let mut element = Element { style, ..Element::default() };
        element.inherit(Some(own));
        (!element.is_gone).then_some((element, is_in_doubt))
    }

    /// Notes that the innermost has letters or spaces of its own.
    pub fn note_text(&mut self) {
        if let Some(innermost) = self.open.last() {
            self.families[innermost.number].has_text = true;
        }
    }

    /// `is_shown` is as for [`Sheets::declarations`].
    fn style(
        &self,
        element: &Element,
        passed: &Passed,
        part: Option<Part>,
        is_shown: bool,
    ) -> BTreeMap<String, String> {
        let own = declarations(element.get("style").filter(|_| part.is_none()).unwrap_or_default());
        let mut all = Vec::from_iter(self.sheets.declarations(passed, part, is_shown).chain(own));
        all.sort_by_key(|declaration| declaration.important);
        let style = all.iter().map(|Declaration { name, value, .. }| {
            let name = name.to_ascii_lowercase();
            let short = match &*name {
                "text-decoration-line" => "text-decoration",
                "list-style-type" => "list-style",
                "background-color" => "background",
                name => name,
            };
            (short.into(), if short == "content" { String::from(*value) } else { value.to_ascii_lowercase() })
        });
        style.collect()
    }

    fn siblings(&mut self) -> &mut Children {
        self.open.last_mut().map_or(&mut self.outermost, |parent| &mut parent.children)
    }
}

/// Whether it lies far beyond the screen's left edge, or is clipped to nothing, as words for the blind are.
fn is_put_away(style: &BTreeMap<String, String>) -> bool {
    let [is_placed, is_far, is_clipped] =
        ["position", "left", "clip"].map(|name| style.get(name).is_some_and(|value| hides(name, value)));
    let points = |name| style.get(name).map(|length: &String| pictures::points(length));
    // A strip of slides reaches back onto the screen.
    let ends_there = match (points("left").flatten(), points("width")) {
        (Some(left), Some(Some(width))) => left + width <= 0.0,
        (_, width) => width.is_none() || style["width"] == "auto",
    };
    let is_set = |name: &&str| style.get(*name).is_some_and(|value| !is_one_of("auto none", value));
    let may_come_back = ["right", "inset", "transform"].iter().any(is_set)
        || ["margin-left", "padding-left"].into_iter().filter(is_set).any(|name| points(name) != Some(Some(0.0)));
    is_placed && (is_far && ends_there && !may_come_back || is_clipped)
}
