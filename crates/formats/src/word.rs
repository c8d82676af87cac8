//! Word's files (`.docx`), read as if every tracked change had been accepted.

use std::collections::HashMap;

use crate::numbering::{Membership, Numbering};
use crate::package::{Element, Package, Step, Then};
use crate::prose::{Gap, Prose};

/// The parts that follow the body, by the ends of their relationships' types.
const ASIDES: [&str; 5] = ["/footnotes", "/endnotes", "/comments", "/header", "/footer"];

#[derive(Default)]
struct Numbers {
    /// Of each footnote, and of each endnote, by its id. They count in the order in which they are called.
    notes: [HashMap<String, usize>; 2],
    paragraphs: Numbering,
}

pub fn read(package: &mut Package, prose: &mut Prose) -> Option<()> {
    let body = related(package, "", "/officeDocument")?.pop()?;
    let mut numbers = Numbers::default();
    for part in related(package, &body, "/styles").unwrap_or_default() {
        numbers.paragraphs.read_styles(package, &part);
    }
    for part in related(package, &body, "/numbering").unwrap_or_default() {
        numbers.paragraphs.read_lists(package, &part);
    }
    // A spreadsheet or a presentation has another root.
    read_part(package, &body, prose, &mut numbers).filter(|root| root == "document")?;
    for kind in ASIDES {
        for part in related(package, &body, kind).unwrap_or_default() {
            prose.is_partial |= read_part(package, &part, prose, &mut numbers).is_none();
        }
    }
    Some(())
}

fn related(package: &mut Package, part: &str, kind: &str) -> Option<Vec<String>> {
    let (folder, file) = part.split_at(part.rfind('/').map_or(0, |slash| slash + 1));
    let mut parts = Vec::new();
    package.walk(&format!("{folder}_rels/{file}.rels"), |step| {
        if let Step::Open("Relationship", element) = step
            && element.get("Type").is_some_and(|own| own.ends_with(kind))
            && let Some(target) = element.get("Target")
        {
            parts.push(target.strip_prefix('/').map_or_else(|| format!("{folder}{target}"), String::from));
        }
        Then::Enter
    })?;
    Some(parts)
}

/// Returns the name of its root element.
fn read_part(package: &mut Package, part: &str, prose: &mut Prose, numbers: &mut Numbers) -> Option<String> {
    let (mut root, mut is_in_text, mut is_hidden) = (None, false, false);
    // Only within a paragraph's properties.
    let mut paragraph = None::<Membership>;
    package.walk(part, |step| {
        if let Step::Open(name, _) = step {
            root.get_or_insert_with(|| name.to_owned());
        }
        match step {
            // Earlier states, tab stops, and the second copy of a text box.
            Step::Open("rPrChange" | "pPrChange" | "tabs" | "Fallback", _) => return Then::Skip,
            Step::Open("del" | "moveFrom", _) => {
                paragraph = None;
                return Then::Skip;
            }
            Step::Open("pPr", _) => paragraph = Some(Membership::default()),
            Step::Close("pPr") => {
                let label = paragraph.take().and_then(|paragraph| numbers.paragraphs.next(&paragraph));
                label.inspect(|label| prose.words(&format!("{label} ")));
            }
            Step::Open(name, element) if let Some(paragraph) = &mut paragraph => paragraph.note(name, &element),
            Step::Open("vanish", element) => {
                is_hidden = !matches!(element.get("val").as_deref(), Some("0" | "false" | "off"));
            }
            Step::Open("r" | "p", _) | Step::Close("r") => is_hidden = false,
            _ if is_hidden => {}
            Step::Open("t", _) => is_in_text = true,
            Step::Close("t") => is_in_text = false,
            Step::Text(text) if is_in_text => prose.words(text),
            Step::Close("p") | Step::Open("txbxContent", _) => prose.gap(Gap::Paragraph),
            Step::Open("tab" | "ptab", _) => prose.gap(Gap::Tab),
            Step::Open("br" | "cr", _) => prose.break_line(),
            Step::Open("noBreakHyphen", _) => prose.words("-"),
            Step::Open("tr", _) | Step::Close("tr") => prose.break_row(),
            Step::Close("tc") => prose.break_cell(),
            Step::Open("footnote" | "endnote", note) if note.get("type").is_some_and(|kind| kind != "normal") => {
                return Then::Skip;
            }
            Step::Open(name @ ("footnoteReference" | "endnoteReference"), call) => {
                prose.mark(&label(name, &call, numbers));
            }
            Step::Open(name @ ("footnote" | "endnote"), note) => {
                prose.mark(&label(name, &note, numbers));
                prose.gap(Gap::Space);
            }
            Step::Open("comment", _) => prose.words("Comment: "),
            // A whole file within this one.
            Step::Open("altChunk" | "OLEObject", _) => prose.is_partial = true,
            _ => {}
        }
        Then::Enter
    })?;
    root
}

fn label(name: &str, note: &Element, numbers: &mut Numbers) -> String {
    let is_endnote = name.starts_with("end");
    let numbers = &mut numbers.notes[usize::from(is_endnote)];
    let next = numbers.len() + 1;
    let number = numbers.entry(note.get("id").unwrap_or_default()).or_insert(next);
    if is_endnote { format!("endnote {number}") } else { number.to_string() }
}
