//! OpenDocument text (`.odt`), as LibreOffice saves it.

mod lists;
mod styles;

use std::collections::{HashMap, HashSet};

use self::lists::Lists;
use self::styles::Styles;
use crate::fields::Field;
use crate::package::{Element, Package, Step, Then};
use crate::prose::{Gap, Look, Prose};
use crate::{pictures, signs};

pub const CONTENT: &str = "content.xml";
/// It has the pages' headers and footers.
const STYLES: &str = "styles.xml";
/// What was deleted, numbers that are worked out anew, and what is said of a picture or a comment.
const UNSEEN: [&str; 6] = ["tracked-changes", "binary-data", "desc", "page-number", "number", "creator-initials"];

#[derive(Default)]
struct Reader {
    /// The body, and the notes.
    prose: [Prose; 2],
    styles: Styles,
    lists: Lists,
    outer_lists: Vec<(Vec<Option<String>>, usize)>,
    outer_looks: Vec<Look>,
    /// How many paragraphs, and how many notes or comments, are open.
    paragraphs: usize,
    asides: usize,
    /// Of the note that is being called.
    label: Option<String>,
    field: Option<Field>,
    /// What each of a form's controls shows, by its id, and the id of the last one.
    controls: HashMap<String, String>,
    control: String,
    /// Whether the open frame has room for a picture of words, and has not been called unread yet.
    is_frame_large: bool,
    /// The page styles, each with the one that follows it, and those that the body asks for.
    pages: Vec<(String, String)>,
    pages_in_use: HashSet<String>,
    is_text: bool,
    is_in_body: bool,
}

pub fn read(package: &mut Package, prose: &mut Prose) -> Option<()> {
    let mut reader = Reader::default();
    package.walk(STYLES, |step| {
        reader.styles.note(&step);
        reader.lists.note(&step);
        if let Step::Open("master-page", page) = step {
            reader.pages.push((page.text("name"), page.text("next-style-name")));
        }
        Then::Enter
    });
    package.walk(CONTENT, |step| reader.take(step))?;
    let mut next = HashMap::<String, String>::from_iter(reader.pages.clone());
    for mut page in reader.pages_in_use.clone() {
        while let Some(following) = next.remove(&page) {
            reader.pages_in_use.insert(following.clone());
            page = following;
        }
    }
    if package.has(STYLES) {
        package.walk(STYLES, |step| reader.take(step))?;
    }
    reader.prose.into_iter().for_each(|part| prose.append(part.finish()));
    reader.is_text.then_some(())
}

impl Reader {
    fn prose(&mut self) -> &mut Prose {
        &mut self.prose[usize::from(self.asides > 0)]
    }

    fn take(&mut self, step: Step) -> Then {
        if matches!(&step, Step::Open(name, element) if self.is_unseen(name, element)) {
            return Then::Skip;
        }
        self.styles.note(&step);
        self.lists.note(&step);
        match step {
            Step::Open(name, element) => self.open(name, &element),
            Step::Close(name) => self.close(name),
            Step::Text(text) => match &mut self.label {
                Some(label) => *label += text,
                None if self.paragraphs > 0 => self.prose().words(text),
                None => {}
            },
        }
        Then::Enter
    }

    fn is_unseen(&mut self, name: &str, element: &Element) -> bool {
        match name {
            // The document's own title is a field of the same name.
            "title" => !element.has_prefix("text"),
            "creator" | "date" => self.asides > 0 && !element.has_prefix("text"),
            "section" => element.text("display") == "none" || element.flag("is-hidden") == Some(true),
            "hidden-text" => element.flag("is-hidden") == Some(true),
            "master-page" => !self.pages_in_use.contains(&element.text("name")),
            "note" | "annotation" | "frame" => self.prose().look.is_hidden,
            _ if name.starts_with("header") || name.starts_with("footer") => element.flag("display") == Some(false),
            _ => UNSEEN.contains(&name),
        }
    }

    fn open(&mut self, name: &str, element: &Element) {
        match name {
            "text" if element.get("id").is_none() => (self.is_text, self.is_in_body) = (true, true),
            "table" => self.note_page(element),
            "p" | "h" | "span" => {
                let (style, outer) = (element.text("style-name"), self.prose().look);
                self.outer_looks.push(outer);
                self.prose().look = self.styles.look(&style, outer);
                if name != "span" {
                    self.paragraphs += 1;
                    self.note_page(element);
                    let label = self.lists.next(name, element, self.styles.get(&style, "list-style-name"));
                    self.prose().number(label.as_deref());
                }
            }
            "hidden-paragraph" if element.flag("is-hidden") == Some(true) => self.prose().hide_paragraph(),
            "s" => self.prose().words(" "),
            "tab" => self.prose().gap(Gap::Tab),
            "line-break" => self.prose().break_line(),
            "table-row" => self.prose().break_row(),
            "ruby-text" => self.prose().words("("),
            "note-citation" => self.label = Some(String::new()),
            "text-box" | "custom-shape" | "note-body" | "annotation" => {
                self.outer_lists.push(self.lists.swap(Default::default()));
                self.asides += usize::from(matches!(name, "note-body" | "annotation"));
                match name {
                    "annotation" => self.prose().words("Comment: "),
                    "note-body" => {}
                    _ => self.prose().gap(Gap::Paragraph),
                }
            }
            "frame" => {
                let [width, height] =
                    ["width", "height"].map(|side| pictures::points(&element.text(side)).unwrap_or(0.0));
                self.is_frame_large = self.is_in_body && pictures::is_large(width, height);
            }
            "image" if !self.is_frame_large => {}
            "image" | "object" | "object-ole" | "plugin" | "floating-frame" => {
                self.is_frame_large = false;
                self.prose().unread(if name == "image" { "picture" } else { "embedded file" });
            }
            _ => self.note_form(name, element),
        }
    }

    fn close(&mut self, name: &str) {
        match name {
            "body" => self.is_in_body = false,
            "p" | "h" | "span" => {
                self.prose().look = self.outer_looks.pop().unwrap_or_default();
                if name != "span" {
                    self.paragraphs -= 1;
                    self.prose().gap(Gap::Paragraph);
                }
            }
            "table-row" => self.prose().break_row(),
            "table-cell" => self.prose().break_cell(),
            "ruby-text" => self.prose().words(")"),
            "note-citation" => {
                let label = self.label.take();
                self.prose().mark(label.as_deref());
                self.prose[1].mark(label.as_deref());
                self.prose[1].gap(Gap::Space);
            }
            "text-box" | "custom-shape" | "note-body" | "annotation" => {
                self.lists.swap(self.outer_lists.pop().unwrap_or_default());
                self.asides -= usize::from(matches!(name, "note-body" | "annotation"));
            }
            "fieldmark" => _ = self.field.take().inspect(|field| field.write(self.prose())),
            _ => {}
        }
    }

    fn note_page(&mut self, element: &Element) {
        let own = self.styles.get(&element.text("style-name"), "master-page-name").filter(|page| !page.is_empty());
        let usual = || {
            let page = self.pages.iter().find(|(name, _)| name == "Standard").or(self.pages.first());
            page.map_or("", |(name, _)| name)
        };
        let page = own.or_else(|| self.pages_in_use.is_empty().then(usual)).map(String::from);
        self.pages_in_use.extend(page);
    }

    fn note_form(&mut self, name: &str, element: &Element) {
        let is_selected = || element.flag("current-selected") == Some(true);
        let shown = match name {
            "fieldmark" => {
                let code = element.text("type").rsplit('.').next().unwrap_or_default().into();
                return self.field = Some(Field { code, ..Field::default() });
            }
            "param" if let Some(field) = &mut self.field => {
                return match &*element.text("name") {
                    "Dropdown_ListEntry" => field.entries.push(element.text("value")),
                    "Dropdown_Selected" => field.chosen = element.number("value"),
                    "Checkbox_Checked" => field.chosen = element.flag("value").map(u32::from),
                    _ => {}
                };
            }
            "control" => {
                let shown = self.controls.get(&element.text("control")).cloned().unwrap_or_default();
                return self.prose().plain_words(&format!(" {shown} "));
            }
            "checkbox" | "radio" => {
                signs::check_box(element.text("current-state") == "checked" || is_selected()).into()
            }
            "option" if is_selected() => element.text("label"),
            "password" | "hidden" => return,
            _ if element.has_prefix("form") && element.get("id").is_some() => {
                ["current-value", "label", "value"].into_iter().find_map(|key| element.get(key)).unwrap_or_default()
            }
            _ => return,
        };
        self.control = element.get("id").unwrap_or(std::mem::take(&mut self.control));
        self.controls.entry(self.control.clone()).or_default().extend([" ", &shown]);
    }
}
