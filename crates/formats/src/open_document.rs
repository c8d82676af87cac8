//! OpenDocument text (`.odt`), as LibreOffice saves it.

use std::collections::HashMap;

use crate::package::{Element, Package, Step, Then};
use crate::prose::{Gap, Look, Prose};

pub const CONTENT: &str = "content.xml";
/// It has the pages' headers and footers.
const STYLES: &str = "styles.xml";

/// What each style says of its letters' look, as far as it says anything.
#[derive(Default)]
struct Styles {
    /// Whether they are struck out, and whether raised.
    by_name: HashMap<String, [Option<bool>; 2]>,
    last: String,
}

impl Styles {
    fn note(&mut self, step: &Step) {
        match step {
            Step::Open("style", style) => {
                self.last = style.get("name").unwrap_or_default();
                self.by_name.insert(self.last.clone(), self.named(style.get("parent-style-name")));
            }
            Step::Close("style") => self.last.clear(),
            Step::Open("text-properties", given) if let Some([struck, raised]) = self.by_name.get_mut(&self.last) => {
                let is_raised =
                    |place: String| place.starts_with("super") || place.starts_with(|it| matches!(it, '1'..='9'));
                *struck = given.get("text-line-through-style").map(|line| line != "none").or(*struck);
                *raised = given.get("text-position").map(is_raised).or(*raised);
            }
            _ => {}
        }
    }

    fn named(&self, name: Option<String>) -> [Option<bool>; 2] {
        name.and_then(|name| self.by_name.get(&name).copied()).unwrap_or_default()
    }

    fn look_of(&self, element: &Element, outer: Look) -> Look {
        let [struck, raised] = self.named(element.get("style-name"));
        Look { is_struck: struck.unwrap_or(outer.is_struck), is_raised: raised.unwrap_or(outer.is_raised) }
    }
}

pub fn read(package: &mut Package, body: &mut Prose) -> Option<()> {
    let (mut notes, mut styles, mut is_text) = (Prose::default(), Styles::default(), false);
    package.walk(STYLES, |step| {
        styles.note(&step);
        Then::Enter
    });
    for part in [CONTENT, STYLES] {
        // How many paragraphs, and how many notes or comments, are open.
        let (mut paragraphs, mut asides, mut label) = (0, 0, None::<String>);
        let mut outer_looks = Vec::new();
        let visit = |step: Step| {
            let prose = if asides > 0 { &mut notes } else { &mut *body };
            match &step {
                Step::Open("p" | "h" | "span", element) => {
                    outer_looks.push(prose.look);
                    prose.look = styles.look_of(element, prose.look);
                }
                Step::Close("p" | "h" | "span") => prose.look = outer_looks.pop().unwrap_or_default(),
                step => styles.note(step),
            }
            match step {
                // What was deleted, numbers of pages, and what is said of a picture or a comment.
                Step::Open("tracked-changes" | "binary-data" | "desc" | "page-number" | "creator-initials", _) => {
                    return Then::Skip;
                }
                Step::Open("creator" | "date", _) if asides > 0 => return Then::Skip,
                Step::Open("text", _) => is_text = true,
                Step::Open("p" | "h", _) => paragraphs += 1,
                Step::Close("p" | "h") => {
                    paragraphs -= 1;
                    prose.gap(Gap::Paragraph);
                }
                Step::Open("text-box", _) => prose.gap(Gap::Paragraph),
                Step::Open("s", _) => prose.gap(Gap::Space),
                Step::Open("tab", _) => prose.gap(Gap::Tab),
                Step::Open("line-break", _) => prose.break_line(),
                Step::Open("table-row", _) | Step::Close("table-row") => prose.break_row(),
                Step::Close("table-cell") => prose.break_cell(),
                Step::Open("note-citation", _) => label = Some(String::new()),
                Step::Close("note-citation") => {
                    let label = label.take().unwrap_or_default();
                    prose.mark(&label);
                    notes.mark(&label);
                    notes.gap(Gap::Space);
                }
                Step::Open("note-body", _) => asides += 1,
                Step::Open("annotation", _) => {
                    asides += 1;
                    notes.words("Comment: ");
                }
                Step::Close("note-body" | "annotation") => asides -= 1,
                Step::Text(text) => match &mut label {
                    Some(label) => *label += text,
                    None if paragraphs > 0 => prose.words(text),
                    None => {}
                },
                _ => {}
            }
            Then::Enter
        };
        if package.has(part) {
            package.walk(part, visit)?;
        }
    }
    body.append(notes.finish());
    is_text.then_some(())
}
