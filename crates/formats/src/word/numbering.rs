//! The numbers that Word puts before paragraphs. A complaint is cited by them, and its file has only the rules for them.

use std::collections::HashMap;

use super::styles::Styles;
use super::{is_on, is_spare};
use crate::numerals::spelled;
use crate::package::{Element, Package, Step, Then};
use crate::signs::SignFont;

const LEVELS: usize = 9;

/// What a paragraph or a style says of its number.
#[derive(Clone, Copy, Default)]
pub struct Membership {
    list: Option<u32>,
    level: Option<u32>,
}

#[derive(Default)]
pub struct Numbering {
    lists: HashMap<u32, List>,
    definitions: HashMap<u32, Definition>,
}

#[derive(Default)]
struct Definition {
    levels: [Level; LEVELS],
    /// Its lists share them.
    counts: [Option<u32>; LEVELS],
    /// The list style that it defines, and the one whose definition it stands for.
    style: Option<String>,
    stands_for: Option<String>,
}

#[derive(Default)]
struct List {
    definition: u32,
    /// Where it differs from its definition.
    levels: [Option<Level>; LEVELS],
    starts: [Option<u32>; LEVELS],
    /// Only its first paragraph restarts a count that is under way.
    is_begun: bool,
}

#[derive(Default)]
struct Level {
    start: u32,
    format: String,
    /// Such as `%1.%2`.
    pattern: String,
    /// Whether it writes the levels above it in digits too.
    is_legal: bool,
    is_hidden: bool,
    font: Option<SignFont>,
    /// How many of the top levels make it count afresh, if not all that are above it.
    restarted_by: Option<u32>,
    /// The paragraphs of this style are at this level.
    style: Option<String>,
}

impl Membership {
    pub fn note(&mut self, name: &str, element: &Element) {
        match name {
            "numId" => self.list = element.number("val"),
            "ilvl" => self.level = element.number("val"),
            _ => {}
        }
    }
}

impl Level {
    fn note(&mut self, name: &str, element: &Element) {
        match name {
            "start" => self.start = element.number("val").unwrap_or_default(),
            "numFmt" => self.format = element.get("format").unwrap_or_else(|| element.text("val")),
            "lvlText" => self.pattern = element.text("val"),
            "lvlRestart" => self.restarted_by = element.number("val"),
            "isLgl" => self.is_legal = is_on(element),
            "vanish" => self.is_hidden = is_on(element),
            "rFonts" => self.font = SignFont::named(&element.text("ascii")),
            "pStyle" => self.style = element.get("val"),
            _ => {}
        }
    }

    /// A list of boxes is a form, and other bullets say nothing.
    fn bullet(&self) -> String {
        let sign = self.pattern.chars().next().map(|sign| self.font.map_or(sign, |font| font.sign(sign)));
        sign.filter(|&sign| "☐☑☒✓✗".contains(sign)).unwrap_or('•').into()
    }
}

impl Numbering {
    pub fn read(&mut self, package: &mut Package, part: &str) -> Option<()> {
        let (mut id, mut at, mut is_list) = (0, 0, false);
        package.walk(part, |step| {
            let Step::Open(name, element) = step else { return Then::Enter };
            match name {
                _ if is_spare(name) => return Then::Skip,
                "abstractNum" => (id, is_list) = (element.number("abstractNumId").unwrap_or_default(), false),
                "num" => (id, is_list) = (element.number("numId").unwrap_or_default(), true),
                "lvl" | "lvlOverride" => at = element.number("ilvl").unwrap_or_default() as usize % LEVELS,
                _ => {}
            }
            if is_list {
                let list = self.lists.entry(id).or_default();
                match name {
                    "abstractNumId" => list.definition = element.number("val").unwrap_or_default(),
                    "startOverride" => list.starts[at] = element.number("val"),
                    "lvl" => list.levels[at] = Some(Level::default()),
                    _ => list.levels[at].iter_mut().for_each(|level| level.note(name, &element)),
                }
            } else {
                let definition = self.definitions.entry(id).or_default();
                match name {
                    "styleLink" => definition.style = element.get("val"),
                    "numStyleLink" => definition.stands_for = element.get("val"),
                    _ => definition.levels[at].note(name, &element),
                }
            }
            Then::Enter
        })
    }

    /// Counts a paragraph, and returns what stands before it. `None` if it has a number that cannot be worked out.
    pub fn next(&mut self, own: Membership, style: Option<&str>, styles: &Styles) -> Option<String> {
        let inherited = styles.memberships(style);
        let id = own.list.or_else(|| inherited.clone().find_map(|(_, it)| it.list)).filter(|&id| id != 0);
        let Some(id) = id.filter(|id| self.lists.contains_key(id)) else { return Some(String::new()) };
        let definition = self.definition_of(id, styles)?;
        let (list, Definition { levels, counts, .. }) =
            (self.lists.get_mut(&id)?, self.definitions.get_mut(&definition)?);
        let levels: [&Level; LEVELS] = std::array::from_fn(|at| {
            list.levels[at].as_ref().filter(|own| own.format.len() + own.pattern.len() > 0).unwrap_or(&levels[at])
        });
        let level_of = |(style, said): (&str, Membership)| {
            said.level.map(|at| at as usize).or(levels.iter().position(|level| level.style.as_deref() == Some(style)))
        };
        let at = own.level.map(|at| at as usize).or_else(|| inherited.clone().find_map(level_of)).unwrap_or(0) % LEVELS;

        let start = |at: usize| list.starts[at].unwrap_or(levels[at].start);
        let restarts = !std::mem::replace(&mut list.is_begun, true) && list.starts[at].is_some();
        counts[at] = Some(counts[at].filter(|_| !restarts).map_or(start(at), |count| count.saturating_add(1)));
        (0..at).for_each(|above| _ = counts[above].get_or_insert(start(above)));
        for below in at + 1..LEVELS {
            counts[below].take_if(|_| levels[below].restarted_by.is_none_or(|top| at < top as usize));
        }

        let mut label = match levels[at] {
            Level { is_hidden: true, .. } => String::new(),
            own if own.format == "bullet" => own.bullet(),
            own => own.pattern.clone(),
        };
        for (above, mark) in (0..LEVELS).map(|above| (above, format!("%{}", above + 1))) {
            if label.contains(&mark) {
                let format = &*levels[above].format;
                let format = if levels[at].is_legal && format != "decimalZero" { "decimal" } else { format };
                label = label.replace(&mark, &spelled(counts[above].unwrap_or(start(above)), format)?);
            }
        }
        Some(label)
    }

    fn definition_of(&self, list: u32, styles: &Styles) -> Option<u32> {
        let own = self.lists.get(&list)?.definition;
        let Some(style) = &self.definitions.get(&own)?.stands_for else { return Some(own) };
        let of_style = styles.memberships(Some(style)).find_map(|(_, said)| self.lists.get(&said.list?));
        let linked =
            || self.definitions.iter().filter(|(_, it)| it.style.as_ref() == Some(style)).map(|(&id, _)| id).min();
        of_style.map(|list| list.definition).filter(|&other| other != own).or_else(linked)
    }
}
