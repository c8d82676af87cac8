//! The numbers of OpenDocument's lists and headings.

use std::collections::HashMap;

use crate::numerals;
use crate::package::{Element, Step};

const LEVELS: usize = 10;
/// Under this name, which no list style can have, are the rules for headings.
const OUTLINE: &str = " ";

type Counts = [Option<u32>; LEVELS];

#[derive(Default)]
pub struct Lists {
    styles: HashMap<String, [Level; LEVELS]>,
    open_style: String,
    /// One for each list, and those that continue it.
    counts: Vec<Counts>,
    by_id: HashMap<String, usize>,
    last_of_style: HashMap<Option<String>, usize>,
    headings: Counts,
    /// The styles of the lists that are open within one another, and the place of their counts.
    open: Vec<Option<String>>,
    at: usize,
    /// The item whose first paragraph is still to come, with the number that it starts anew from.
    item: Option<Option<u32>>,
}

#[derive(Default)]
struct Level {
    is_bullet: bool,
    format: String,
    repeats_letters: bool,
    prefix: String,
    suffix: String,
    start: Option<u32>,
    /// How many of the levels above it shows too.
    above: usize,
}

impl Lists {
    pub fn note(&mut self, step: &Step) {
        match step {
            Step::Open("list-style", style) => self.open_style = style.text("name"),
            Step::Open("outline-style", _) => self.open_style = OUTLINE.into(),
            Step::Open(name, given) if name.starts_with("list-level-style-") || *name == "outline-level-style" => {
                self.styles.entry(self.open_style.clone()).or_default()[place(given.number("level"))] = Level {
                    is_bullet: name.ends_with("bullet") || name.ends_with("image"),
                    format: given.text("num-format"),
                    repeats_letters: given.flag("num-letter-sync") == Some(true),
                    prefix: given.text("num-prefix"),
                    suffix: given.text("num-suffix"),
                    start: given.number("start-value"),
                    above: place(given.number("display-levels")),
                };
            }
            Step::Open("list", list) => {
                if self.open.is_empty() {
                    self.begin(list);
                }
                self.open.push(list.get("style-name").or(self.open.last().cloned().flatten()));
            }
            Step::Close("list") => _ = self.open.pop(),
            Step::Open("list-item", item) => self.item = Some(item.number("start-value")),
            Step::Open("list-header", _) | Step::Close("list-item") => self.item = None,
            _ => {}
        }
    }

    fn begin(&mut self, list: &Element) {
        let last =
            self.last_of_style.get(&list.get("style-name")).filter(|_| list.flag("continue-numbering") == Some(true));
        self.at = self.by_id.get(&list.text("continue-list")).or(last).copied().unwrap_or(self.counts.len());
        self.counts.resize(self.counts.len().max(self.at + 1), Counts::default());
        self.by_id.extend(list.get("id").map(|id| (id, self.at)));
        self.last_of_style.insert(list.get("style-name"), self.at);
    }

    /// Sets the open lists aside for a note or a text box, which has its own, or takes them up again.
    pub fn swap(&mut self, other: (Vec<Option<String>>, usize)) -> (Vec<Option<String>>, usize) {
        (std::mem::replace(&mut self.open, other.0), std::mem::replace(&mut self.at, other.1))
    }

    /// Counts a paragraph, whose style may name a list style, and returns what stands before it. `None` if it has a
    /// number that cannot be worked out.
    pub fn next(&mut self, name: &str, paragraph: &Element, list_style: Option<&str>) -> Option<String> {
        let is_heading = name == "h" && list_style != Some("") && paragraph.flag("is-list-header") != Some(true);
        let (style, at, counts, restart) = match (self.open.last(), self.item.take()) {
            (Some(style), Some(restart)) => (
                style.as_deref().or(list_style),
                self.open.len().min(LEVELS) - 1,
                self.counts.get_mut(self.at)?,
                restart,
            ),
            (None, _) if is_heading => {
                let restart =
                    paragraph.number("start-value").filter(|_| paragraph.flag("restart-numbering") == Some(true));
                (Some(OUTLINE), place(paragraph.number("outline-level")), &mut self.headings, restart)
            }
            _ => return Some(String::new()),
        };
        let Some(levels) = style.and_then(|style| self.styles.get(style)) else { return Some(String::new()) };
        let start = |at: usize| levels[at].start.unwrap_or(1);
        counts[at] = restart.or(Some(counts[at].map_or(start(at), |count| count.saturating_add(1))));
        (0..at).for_each(|above| _ = counts[above].get_or_insert(start(above)));
        counts[at + 1..].fill(None);
        if levels[at].is_bullet {
            return Some("•".into());
        }
        let shown = (at.saturating_sub(levels[at].above)..=at).filter(|&at| !levels[at].format.is_empty());
        let numbers = shown.map(|at| {
            let spelled = if levels[at].repeats_letters { numerals::spelled } else { numerals::spelled_in_columns };
            spelled(counts[at]?, numerals::beginning_with(&levels[at].format))
        });
        Some([&*levels[at].prefix, &numbers.collect::<Option<Vec<_>>>()?.join("."), &levels[at].suffix].concat())
    }
}

/// Of a level, which files count from 1.
fn place(level: Option<u32>) -> usize {
    (level.unwrap_or(1) as usize).clamp(1, LEVELS) - 1
}
