//! Word's files (`.docx`), read as if every tracked change had been accepted.

use std::collections::{HashMap, HashSet};

use crate::numbering::{Membership, Numbering};
use crate::package::{Element, Package, Step, Then};
use crate::prose::{Gap, Look, Prose};

/// The parts that follow the body, by the ends of their relationships' types.
const ASIDES: [&str; 5] = ["/footnotes", "/endnotes", "/comments", "/header", "/footer"];

#[derive(Default)]
struct Numbers {
    /// Of each footnote, and of each endnote, by its id. They count in the order in which they are called.
    notes: [HashMap<String, usize>; 2],
    /// Likewise those that have a mark of their own, such as `*`, and so do not count.
    marked_notes: [HashSet<String>; 2],
    paragraphs: Numbering,
}

/// By the ids of their styles.
type Looks = HashMap<String, Look>;

pub fn read(package: &mut Package, prose: &mut Prose) -> Option<()> {
    let body = related(package, "", "/officeDocument")?.pop()?;
    let (mut numbers, mut looks) = (Numbers::default(), Looks::new());
    for part in related(package, &body, "/styles").unwrap_or_default() {
        numbers.paragraphs.read_styles(package, &part);
        read_looks(package, &part, &mut looks);
    }
    for part in related(package, &body, "/numbering").unwrap_or_default() {
        numbers.paragraphs.read_lists(package, &part);
    }
    // A spreadsheet or a presentation has another root.
    read_part(package, &body, prose, &mut numbers, &looks).filter(|root| root == "document")?;
    for kind in ASIDES {
        for part in related(package, &body, kind).unwrap_or_default() {
            prose.is_partial |= read_part(package, &part, prose, &mut numbers, &looks).is_none();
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

/// Programs that compare two drafts strike words out by a style.
fn read_looks(package: &mut Package, part: &str, looks: &mut Looks) {
    let mut id = String::new();
    package.walk(part, |step| {
        match step {
            Step::Open("style", style) => id = style.get("styleId").unwrap_or_default(),
            Step::Open(name, element) => note_look(looks.entry(id.clone()).or_default(), name, &element),
            _ => {}
        }
        Then::Enter
    });
}

fn note_look(look: &mut Look, name: &str, element: &Element) {
    match name {
        // A style's line is taken off by `strike` alone. Files often say that there is no double one beside a single.
        "strike" => look.is_struck = is_on(element.get("val")),
        "dstrike" => look.is_struck |= is_on(element.get("val")),
        "vertAlign" => look.is_raised = element.get("val").is_some_and(|place| place == "superscript"),
        _ => {}
    }
}

fn is_on(value: Option<String>) -> bool {
    !matches!(value.as_deref(), Some("0" | "false" | "off"))
}

/// A sign from a font of pictures. Forms use these as boxes, and any other at least leaves a trace.
fn symbol(element: &Element) -> &'static str {
    let code = element.get("char").and_then(|code| u16::from_str_radix(&code, 16).ok());
    match (element.get("font").as_deref(), code.map(|code| code as u8)) {
        (Some("Wingdings"), Some(0x6f..=0x72 | 0xa8)) => "☐",
        (Some("Wingdings"), Some(0x78 | 0xfd | 0xfe)) => "☒",
        _ => "\u{fffd}",
    }
}

/// Returns the name of its root element.
fn read_part(
    package: &mut Package,
    part: &str,
    prose: &mut Prose,
    numbers: &mut Numbers,
    looks: &Looks,
) -> Option<String> {
    let (mut root, mut is_in_text, mut is_hidden, mut is_ticked) = (None, false, false, false);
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
            Step::Open("vanish", element) => is_hidden = is_on(element.get("val")),
            Step::Open("r" | "p", _) | Step::Close("r") => (is_hidden, prose.look) = Default::default(),
            _ if is_hidden => {}
            Step::Open("t", _) => is_in_text = true,
            Step::Close("t") => is_in_text = false,
            Step::Text(text) if is_in_text => prose.words(text),
            Step::Close("p") | Step::Open("txbxContent", _) => prose.gap(Gap::Paragraph),
            Step::Open("tab" | "ptab", _) => prose.gap(Gap::Tab),
            Step::Open("br" | "cr", _) => prose.break_line(),
            Step::Open("noBreakHyphen", _) => prose.words("-"),
            Step::Open("sym", element) => prose.words(symbol(&element)),
            Step::Open("default" | "checked", element) => is_ticked = is_on(element.get("val")),
            Step::Open("checkBox", _) => is_ticked = false,
            Step::Close("checkBox") => prose.words(if is_ticked { "☒" } else { "☐" }),
            Step::Open("tr", _) | Step::Close("tr") => prose.break_row(),
            Step::Close("tc") => prose.break_cell(),
            Step::Open("footnote" | "endnote", note) if note.get("type").is_some_and(|kind| kind != "normal") => {
                return Then::Skip;
            }
            Step::Open(name @ ("footnoteReference" | "endnoteReference"), call) => {
                label(name, &call, numbers).inspect(|label| prose.mark(label));
            }
            Step::Open(name @ ("footnote" | "endnote"), note) => {
                label(name, &note, numbers).inspect(|label| prose.mark(label));
                prose.gap(Gap::Space);
            }
            Step::Open("comment", _) => prose.words("Comment: "),
            // A whole file within this one.
            Step::Open("altChunk" | "OLEObject", _) => prose.is_partial = true,
            Step::Open("rStyle", style) => {
                prose.look = style.get("val").and_then(|id| looks.get(&id).copied()).unwrap_or_default();
            }
            Step::Open(name, element) => note_look(&mut prose.look, name, &element),
            _ => {}
        }
        Then::Enter
    })?;
    root
}

fn label(name: &str, note: &Element, numbers: &mut Numbers) -> Option<String> {
    let (is_endnote, id) = (name.starts_with("end"), note.get("id").unwrap_or_default());
    let marked = &mut numbers.marked_notes[usize::from(is_endnote)];
    if marked.contains(&id) || note.get("customMarkFollows").is_some_and(|value| is_on(Some(value))) {
        marked.insert(id);
        return None;
    }
    let numbers = &mut numbers.notes[usize::from(is_endnote)];
    let next = numbers.len() + 1;
    let number = numbers.entry(id).or_insert(next);
    Some(if is_endnote { format!("endnote {number}") } else { number.to_string() })
}
