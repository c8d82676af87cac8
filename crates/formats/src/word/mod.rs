//! Word's files (`.docx`), read as if every tracked change had been accepted.

mod formulas;
mod numbering;
mod sections;
mod story;
mod styles;

use std::collections::HashSet;

use self::numbering::Numbering;
use self::sections::Sections;
use self::styles::Styles;
use crate::package::{Element, Package, Step, Then};
use crate::prose::{Gap, Prose};

/// The parts that follow the body, by the ends of their relationships' types.
const ASIDES: [&str; 5] = ["footnotes", "endnotes", "comments", "header", "footer"];

/// What the body and the parts that follow it share.
#[derive(Default)]
struct Document {
    styles: Styles,
    numbering: Numbering,
    sections: Sections,
    /// The ids of those that are on words which are shown.
    comments: HashSet<String>,
}

pub fn read(package: &mut Package, prose: &mut Prose) -> Option<()> {
    let (_, body) = related(package, "", "officeDocument").pop()?;
    let mut document = Document::default();
    for (_, part) in related(package, &body, "styles") {
        document.styles.read(package, &part).unwrap_or_else(|| lack(prose, "styles"));
    }
    for (_, part) in related(package, &body, "numbering") {
        document.numbering.read(package, &part).unwrap_or_else(|| lack(prose, "numbering"));
    }
    for (_, part) in related(package, &body, "settings") {
        document.sections.read_settings(package, &part);
    }
    document.sections.read(package, &body)?;
    // A spreadsheet or a presentation has another root.
    story::read(package, &body, prose, &mut document).filter(|root| root == "document")?;
    for kind in ASIDES {
        for (id, part) in related(package, &body, kind) {
            let is_shown = !matches!(kind, "header" | "footer") || document.sections.shows(&id);
            if is_shown && story::read(package, &part, prose, &mut document).is_none() {
                lack(prose, kind);
            }
        }
    }
    if document.sections.are_numbers_in_doubt() {
        lack(prose, "where the notes' numbers restart on each page");
    }
    Some(())
}

fn lack(prose: &mut Prose, what: &str) {
    prose.look = Default::default();
    prose.gap(Gap::Paragraph);
    prose.unread(what);
    prose.gap(Gap::Paragraph);
}

/// The ids and names of the parts of this kind.
fn related(package: &mut Package, part: &str, kind: &str) -> Vec<(String, String)> {
    let (folder, file) = part.split_at(part.rfind('/').map_or(0, |slash| slash + 1));
    let mut parts = Vec::new();
    package.walk(&format!("{folder}_rels/{file}.rels"), |step| {
        if let Step::Open("Relationship", element) = step
            && element.text("Type").rsplit('/').next() == Some(kind)
            && let Some(target) = element.get("Target")
        {
            let name = target.strip_prefix('/').map_or_else(|| format!("{folder}{target}"), String::from);
            parts.push((element.text("Id"), name));
        }
        Then::Enter
    });
    parts
}

/// Of a switch, which is on unless it says otherwise.
fn is_on(switch: &Element) -> bool {
    switch.flag("val").unwrap_or(true)
}

/// Whether an element has an earlier state of some formatting, or a second copy of something for older programs.
fn is_spare(name: &str) -> bool {
    name.ends_with("Change") || name == "Fallback"
}
