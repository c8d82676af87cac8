//! The numbers that Word puts before paragraphs. A complaint is cited by them, and its file has only the rules for them.

use std::collections::HashMap;

use crate::package::{Element, Package, Step, Then};

const LEVELS: usize = 9;

/// What a paragraph or a style says of its number.
#[derive(Clone, Default)]
pub struct Membership {
    list: Option<u32>,
    level: Option<u32>,
    /// Where what it leaves open is said.
    style: Option<String>,
}

#[derive(Default)]
pub struct Numbering {
    styles: HashMap<String, Membership>,
    lists: HashMap<u32, List>,
    /// Lists with one definition share their counts.
    definitions: HashMap<u32, [Level; LEVELS]>,
}

#[derive(Default)]
struct List {
    definition: u32,
    /// For the first paragraph at each level.
    restarts: [Option<u32>; LEVELS],
    /// It defines a level for itself. That is rare, and no number is better than a wrong one.
    is_irregular: bool,
}

#[derive(Default)]
struct Level {
    start: u32,
    format: String,
    /// Such as `%1.%2`.
    pattern: String,
    /// Whether it writes the levels above it in digits too.
    is_legal: bool,
    /// How many of the top levels make it count afresh, if not all that are above it.
    restarted_by: Option<u32>,
    count: Option<u32>,
}

impl Membership {
    pub fn note(&mut self, name: &str, element: &Element) {
        match name {
            "numId" => self.list = element.number("val"),
            "ilvl" => self.level = element.number("val"),
            "pStyle" | "basedOn" => self.style = element.get("val"),
            _ => {}
        }
    }
}

impl Numbering {
    pub fn read_styles(&mut self, package: &mut Package, part: &str) {
        let mut id = String::new();
        package.walk(part, |step| {
            match step {
                Step::Open("style", style) => id = style.get("styleId").unwrap_or_default(),
                Step::Open(name, element) => self.styles.entry(id.clone()).or_default().note(name, &element),
                _ => {}
            }
            Then::Enter
        });
    }

    pub fn read_lists(&mut self, package: &mut Package, part: &str) {
        let (mut id, mut at, mut is_list) = (0, 0, false);
        package.walk(part, |step| {
            let Step::Open(name, element) = step else { return Then::Enter };
            match name {
                "abstractNum" => (id, is_list) = (element.number("abstractNumId").unwrap_or_default(), false),
                "num" => (id, is_list) = (element.number("numId").unwrap_or_default(), true),
                "lvl" | "lvlOverride" => at = element.number("ilvl").unwrap_or_default() as usize % LEVELS,
                _ => {}
            }
            if is_list {
                let list = self.lists.entry(id).or_default();
                match name {
                    "abstractNumId" => list.definition = element.number("val").unwrap_or_default(),
                    "startOverride" => list.restarts[at] = element.number("val"),
                    "lvl" => list.is_irregular = true,
                    _ => {}
                }
            } else {
                let level = &mut self.definitions.entry(id).or_default()[at];
                match name {
                    "start" => level.start = element.number("val").unwrap_or_default(),
                    "numFmt" => level.format = element.get("val").unwrap_or_default(),
                    "lvlText" => level.pattern = element.get("val").unwrap_or_default(),
                    "lvlRestart" => level.restarted_by = element.number("val"),
                    "isLgl" => level.is_legal = true,
                    _ => {}
                }
            }
            Then::Enter
        });
    }

    /// Counts a paragraph, and returns what stands before it.
    pub fn next(&mut self, paragraph: &Membership) -> Option<String> {
        let chain = std::iter::successors(Some(paragraph), |one| self.styles.get(one.style.as_ref()?)).take(20);
        let list = self.lists.get_mut(&chain.clone().find_map(|one| one.list)?)?;
        let at = chain.clone().find_map(|one| one.level).unwrap_or_default() as usize % LEVELS;
        let levels = self.definitions.get_mut(&list.definition).filter(|_| !list.is_irregular)?;
        let next = levels[at].count.map_or(levels[at].start, |count| count.saturating_add(1));
        levels[at].count = list.restarts[at].take().or(Some(next));
        levels[..at].iter_mut().for_each(|above| above.count = above.count.or(Some(above.start)));
        for below in &mut levels[at + 1..] {
            below.count.take_if(|_| below.restarted_by.is_none_or(|top| at < top as usize));
        }

        let own = &levels[at];
        let mut label = if own.format == "bullet" { "•".into() } else { own.pattern.clone() };
        for (mark, level) in (1..).map(|number| format!("%{number}")).zip(&levels[..=at]) {
            if label.contains(&mark) {
                label =
                    label.replace(&mark, &spelled(level.count?, if own.is_legal { "decimal" } else { &level.format })?);
            }
        }
        Some(label)
    }
}

fn spelled(number: u32, format: &str) -> Option<String> {
    const ROMAN_DIGITS: [&str; 10] = ["", "0", "00", "000", "01", "1", "10", "100", "1000", "02"];
    let small = (1..4000).contains(&number).then_some(number as usize);
    let lower = match format {
        "decimal" | "" => number.to_string(),
        "decimalZero" => format!("{number:02}"),
        "lowerLetter" | "upperLetter" => {
            char::from(b'a' + ((small? - 1) % 26) as u8).to_string().repeat(small?.div_ceil(26))
        }
        "lowerRoman" | "upperRoman" => {
            let number = small?;
            let letters = |place: usize| {
                let digit = ROMAN_DIGITS[number / 10_usize.pow(place as u32) % 10].bytes();
                digit.map(move |sign| char::from(b"ivxlcdm"[2 * place + usize::from(sign - b'0')]))
            };
            (0..4).rev().flat_map(letters).collect()
        }
        _ => return None,
    };
    Some(if format.starts_with("upper") { lower.to_uppercase() } else { lower })
}
