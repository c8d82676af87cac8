//! The numbers and words that a style sheet puts before and after an element, as CSS Lists 3 and CSS Content 3 have them.

use super::elements::Element;
use super::is_one_of;
use crate::numerals;

/// No page that people read has more at once.
const MOST_COUNTERS: usize = 1000;
/// The counter of a list's items, which its element keeps.
pub const LIST_ITEM: &str = "list-item";
/// Signs that say something, as bullets, arrows and quotation marks do not.
const TELLING_SIGNS: &str = "§¶$€£%☐☑☒✓✗";

/// Those that are in scope, the outermost first.
#[derive(Default)]
pub struct Counters(Vec<Counter>);

struct Counter {
    name: String,
    /// How many elements are around the one that made it.
    depth: usize,
    value: i32,
}

/// What `content` comes to.
pub struct Generated {
    /// `None` if it has a number that cannot be worked out.
    pub text: Option<String>,
    pub has_number: bool,
}

/// The names in a property such as `counter-reset`, each with its number, or else the `usual` one.
pub fn changes<'a>(element: &'a Element, property: &str, usual: i32) -> impl Iterator<Item = (&'a str, i32)> {
    let mut words = element.style(property).unwrap_or_default().split_ascii_whitespace().peekable();
    let all = std::iter::from_fn(move || Some((words.next()?, words.next_if_map(|it| it.parse().or(Err(it))))));
    all.filter(|(name, _)| *name != "none").map(move |(name, number)| (name, number.unwrap_or(usual)))
}

impl Counters {
    /// For each element that is laid out, and each part of one, in the page's order.
    pub fn count(&mut self, element: &Element, depth: usize) {
        // One that an earlier sibling made goes on, unless an ancestor has one of that name.
        self.0.truncate(self.0.partition_point(|it| it.depth <= depth));
        let first_of_siblings = self.0.partition_point(|it| it.depth < depth);
        let mut of_siblings = self.0.split_off(first_of_siblings);
        of_siblings.retain(|own| self.0.iter().all(|outer| outer.name != own.name));
        self.0.append(&mut of_siblings);

        for (name, value) in changes(element, "counter-reset", 0) {
            self.0.retain(|it| it.depth < depth || it.name != name);
            self.make(name, depth, value);
        }
        for (property, usual) in [("counter-increment", 1), ("counter-set", 0)] {
            for (name, number) in changes(element, property, usual) {
                match self.0.iter_mut().rfind(|it| it.name == name) {
                    Some(counter) => counter.value = counter.value.saturating_mul(usual).saturating_add(number),
                    None => self.make(name, depth, number),
                }
            }
        }
    }

    fn make(&mut self, name: &str, depth: usize, value: i32) {
        if self.0.len() < MOST_COUNTERS {
            self.0.push(Counter { name: name.into(), depth, value });
        }
    }

    /// For a part of the last of the `open` elements. `None` if it says nothing.
    pub fn generate(&self, content: &str, open: &[Element]) -> Option<Generated> {
        let (mut rest, mut text, mut has_number, mut is_known) = (content, String::new(), false, true);
        loop {
            if let Some(words) = string(&mut rest) {
                text += &words;
                continue;
            }
            let Some((name, after)) = rest.split_once('(') else { break };
            let name = name.rsplit(' ').next().unwrap_or_default().to_ascii_lowercase();
            rest = after;
            let arguments = arguments(&mut rest);
            let argument = |at: usize| arguments.get(at).map_or("", String::as_str);
            if name == "attr" {
                text += open.last()?.get(&argument(0).to_ascii_lowercase()).unwrap_or_default();
            } else if is_one_of("counter counters", &name) {
                let is_nested = name == "counters";
                let style = Some(argument(1 + usize::from(is_nested))).filter(|it| !it.is_empty()).unwrap_or("decimal");
                if is_one_of("none disc circle square", style) {
                    continue;
                }
                let format = numerals::beginning_with(&style.to_ascii_lowercase());
                let values = self.values(&argument(0).to_ascii_lowercase(), open);
                let shown = &values[if is_nested { 0 } else { values.len() - 1 }..];
                let spelled = shown.iter().map(|&value| numerals::spelled_in_columns(value?, format));
                match spelled.collect::<Option<Vec<_>>>() {
                    Some(numbers) => text += &numbers.join(argument(1)),
                    None => is_known = false,
                }
                has_number = true;
            }
        }
        let says_something = has_number || text.contains(|it: char| it.is_alphanumeric() || TELLING_SIGNS.contains(it));
        says_something.then(|| Generated { text: is_known.then_some(text), has_number })
    }

    /// At least one, the outermost first.
    fn values(&self, name: &str, open: &[Element]) -> Vec<Option<u32>> {
        let values = match name {
            LIST_ITEM => Vec::from_iter(open.iter().filter(|it| it.is_list()).map(|list| list.count)),
            _ if self.0.len() == MOST_COUNTERS => vec![None],
            _ => Vec::from_iter(self.0.iter().filter(|it| it.name == name).map(|it| it.value.try_into().ok())),
        };
        if values.is_empty() { vec![Some(0)] } else { values }
    }
}

/// What follows a function's `(`.
fn arguments(rest: &mut &str) -> Vec<String> {
    let mut all = Vec::new();
    loop {
        let quoted = string(rest);
        let (word, after) = rest.split_at(rest.find([',', ')']).unwrap_or(rest.len()));
        all.push(quoted.unwrap_or_else(|| word.trim().into()));
        *rest = after.get(1..).unwrap_or_default();
        if !after.starts_with(',') {
            return all;
        }
    }
}

/// The one that comes next, without its escapes.
fn string(rest: &mut &str) -> Option<String> {
    let start = rest.trim_start();
    let quote = start.chars().next().filter(|&first| "\"'".contains(first))?;
    let (mut letters, mut text) = (start[1..].chars(), String::new());
    while let Some(letter) = letters.next().filter(|&letter| letter != quote) {
        let after = letters.as_str();
        let (digits, later) = after.split_at(after.bytes().take(6).take_while(u8::is_ascii_hexdigit).count());
        match u32::from_str_radix(digits, 16) {
            _ if letter != '\\' => text.push(letter),
            Ok(code) => {
                text.extend(char::from_u32(code));
                letters = later.strip_prefix(' ').unwrap_or(later).chars();
            }
            Err(_) => text.extend(letters.next()),
        }
    }
    *rest = letters.as_str();
    Some(text)
}
