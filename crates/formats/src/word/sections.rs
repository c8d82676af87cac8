//! What each section of a Word file says of its notes' numbers, and which headers and footers it shows.

use std::collections::{HashMap, HashSet};

use super::{is_on, is_spare};
use crate::numerals::spelled;
use crate::package::{Element, Package, Step, Then};

/// Pairs are for footnotes and for endnotes.
#[derive(Default)]
pub struct Sections {
    /// From the document's settings.
    usual: [Rule; 2],
    has_even_pages: bool,
    /// Whether Word has noted where its pages end.
    has_page_ends: bool,
    rules: Vec<[Rule; 2]>,
    /// The ids of the headers and footers that are in use.
    shown: HashSet<String>,
    /// How many sections have been read.
    at: usize,
    /// How many notes were called since their numbers last started, and in all.
    counts: [u32; 2],
    calls: usize,
    /// By the id of each note that is called. It is empty for one with a mark of its own, such as `*`.
    labels: [HashMap<String, Option<String>>; 2],
}

#[derive(Clone, Default)]
struct Rule {
    format: Option<String>,
    start: Option<u32>,
    restart: String,
}

/// Takes the next step of some settings. `open` is the kind of notes whose rule is being given.
fn note_rule(rules: &mut [Rule; 2], open: &mut Option<usize>, step: &Step) {
    match (step, *open) {
        (Step::Open(name @ ("footnotePr" | "endnotePr"), _), _) => *open = Some(kind(name)),
        (Step::Close("footnotePr" | "endnotePr"), _) => *open = None,
        (Step::Open("numFmt", given), Some(kind)) => rules[kind].format = given.get("val"),
        (Step::Open("numStart", given), Some(kind)) => rules[kind].start = given.number("val"),
        (Step::Open("numRestart", given), Some(kind)) => rules[kind].restart = given.text("val"),
        _ => {}
    }
}

fn kind(name: &str) -> usize {
    name.starts_with("end").into()
}

impl Sections {
    pub fn read_settings(&mut self, package: &mut Package, part: &str) {
        let mut open = None;
        package.walk(part, |step| {
            note_rule(&mut self.usual, &mut open, &step);
            self.has_even_pages |= matches!(step, Step::Open("evenAndOddHeaders", switch) if is_on(&switch));
            Then::Enter
        });
    }

    /// A section says all this only at its end, so the body is gone through twice.
    pub fn read(&mut self, package: &mut Package, body: &str) -> Option<()> {
        let (mut rules, mut open, mut has_title_page) = (self.usual.clone(), None, false);
        // Each holds until a later section names another for its place.
        let mut ids = HashMap::new();
        package.walk(body, |step| {
            note_rule(&mut rules, &mut open, &step);
            match step {
                Step::Open(name, _) if is_spare(name) => return Then::Skip,
                Step::Open("lastRenderedPageBreak", _) => self.has_page_ends = true,
                Step::Open("titlePg", switch) => has_title_page = is_on(&switch),
                Step::Open(name @ ("headerReference" | "footerReference"), given) => {
                    let pages = ["first", "even"].iter().position(|pages| *pages == given.text("type"));
                    ids.insert((name.starts_with("header"), pages), given.text("id"));
                }
                Step::Close("sectPr") => {
                    let are_apart = [std::mem::take(&mut has_title_page), self.has_even_pages];
                    let shown = ids.iter().filter(|((_, pages), _)| pages.is_none_or(|pages| are_apart[pages]));
                    self.shown.extend(shown.map(|(_, id)| id.clone()));
                    self.rules.push(std::mem::replace(&mut rules, self.usual.clone()));
                }
                _ => {}
            }
            Then::Enter
        })
    }

    pub fn shows(&self, id: &str) -> bool {
        self.shown.contains(id)
    }

    pub fn end_section(&mut self) {
        self.at += 1;
        self.restart("eachSect");
    }

    pub fn end_page(&mut self) {
        self.restart("eachPage");
    }

    pub fn are_numbers_in_doubt(&self) -> bool {
        !self.has_page_ends && self.calls > 1 && self.rules.iter().any(|[rule, _]| rule.restart == "eachPage")
    }

    /// Counts a note where it is called. A hidden one counts too.
    pub fn call(&mut self, name: &str, call: &Element, is_hidden: bool) {
        let (kind, mut label) = (kind(name), Some(String::new()));
        if call.flag("customMarkFollows") != Some(true) {
            let rule = self.rule(kind);
            let format = rule.format.as_deref().unwrap_or(["decimal", "lowerRoman"][kind]);
            label = spelled(rule.start.unwrap_or(1).saturating_add(self.counts[kind]), format);
            self.counts[kind] += 1;
            self.calls += 1;
        }
        if !is_hidden {
            self.labels[kind].insert(call.text("id"), label);
        }
    }

    /// `None` if nothing that is shown calls the note. Within that, `None` if its number cannot be worked out.
    pub fn label(&self, name: &str, note: &Element) -> Option<Option<&str>> {
        self.labels[kind(name)].get(&note.text("id")).map(Option::as_deref)
    }

    fn rule(&self, kind: usize) -> &Rule {
        &self.rules.get(self.at).unwrap_or(&self.usual)[kind]
    }

    fn restart(&mut self, when: &str) {
        self.counts = [0, 1].map(|kind| if self.rule(kind).restart == when { 0 } else { self.counts[kind] });
    }
}
