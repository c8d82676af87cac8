//! Reads the paragraphs of one part of a Word file: its body, its notes, its comments, a header or a footer.

use super::formulas::Formula;
use super::numbering::Membership;
use super::styles::Traits;
use super::{Document, is_on, is_spare};
use crate::fields::Field;
use crate::html::declarations;
use crate::package::{Element, Package, Step, Then};
use crate::prose::{Gap, Look, Prose};
use crate::{pictures, signs};

/// The prefixes of what Word has had since 2010 and is read here: shapes, their groups, and formatting.
const KNOWN_KINDS: [&str; 7] = ["", "wps", "wpg", "wpc", "wp14", "w14", "a14"];

struct Story<'a> {
    prose: &'a mut Prose,
    document: &'a mut Document,
    root: String,
    place: Place,
    /// Where the open text boxes are anchored.
    anchors: Vec<Place>,
    table_styles: Vec<Option<String>>,
    /// The shading of the open cell.
    cell_ground: Traits,
    /// Each that is open, with whether its code has ended.
    fields: Vec<(Field, bool)>,
    formula: Formula,
    /// The element that is being left out to its end, since its properties say that it was deleted.
    deleted: Option<&'static str>,
    /// Whether a paragraph has its number. It stays begun past a mark that was deleted.
    is_begun: bool,
    is_in_text: bool,
    /// How much had been read when something of an unknown kind began, of which there is a copy for older programs.
    before_unknown: Option<usize>,
}

/// The paragraph and the run that are open.
#[derive(Default)]
struct Place {
    paragraph: Paragraph,
    is_in_paragraph_properties: bool,
    is_in_run_properties: bool,
    is_in_row_properties: bool,
    is_in_cell_properties: bool,
    /// Whether the paragraph had its number when a text box came.
    was_begun: bool,
    traits: Traits,
    run_style: Option<String>,
    /// In points.
    drawing_size: [f64; 2],
}

#[derive(Default)]
struct Paragraph {
    style: Option<String>,
    membership: Membership,
    /// Of the mark at its end, which its number takes after.
    mark: Traits,
    is_mark_deleted: bool,
    /// Its own shading, which comes before what is said of its mark.
    ground: Traits,
    is_at_mark: bool,
    /// It is only the large first letter of the next one.
    is_dropped_capital: bool,
    ends_section: bool,
}

/// Returns the name of its root element.
pub fn read(package: &mut Package, part: &str, prose: &mut Prose, document: &mut Document) -> Option<String> {
    let (root, place, anchors, table_styles, fields, formula, deleted, is_begun, is_in_text) = Default::default();
    let mut story = Story {
        prose,
        document,
        root,
        place,
        anchors,
        table_styles,
        fields,
        formula,
        deleted,
        is_begun,
        is_in_text,
        cell_ground: Traits::default(),
        before_unknown: None,
    };
    package.walk(part, |step| story.take(step))?;
    story.prose.look = Look::default();
    if story.is_in_code() {
        story.prose.unread("field");
    }
    story.prose.gap(Gap::Paragraph);
    Some(story.root)
}

impl Story<'_> {
    fn take(&mut self, step: Step) -> Then {
        if self.formula.is_open() || matches!(step, Step::Open("oMath", _)) && self.deleted.is_none() {
            let (then, text) = self.formula.take(step);
            text.inspect(|text| self.write(|prose| prose.plain_words(text)));
            return then;
        }
        match step {
            Step::Open(name, _) if self.root.is_empty() => self.root = name.into(),
            Step::Open("Choice", choice) if self.deleted.is_none() => {
                let is_known = choice.text("Requires").split(' ').all(|kind| KNOWN_KINDS.contains(&kind));
                self.before_unknown = (!is_known).then(|| self.prose.bytes());
            }
            Step::Open("Fallback", _) if self.before_unknown.take() == Some(self.prose.bytes()) => {}
            Step::Open(name, _) if self.deleted.is_some() || is_spare(name) => return Then::Skip,
            Step::Close(name) if self.deleted.is_some() => _ = self.deleted.take_if(|deleted| *deleted == name),
            Step::Open(name, element) if self.place.is_in_paragraph_properties => {
                return self.place.paragraph.note(name, &element);
            }
            Step::Open("rStyle", style) => self.place.run_style = style.get("val"),
            Step::Open("del", _) if self.place.is_in_run_properties => self.place.traits.hidden = Some(true),
            Step::Open(name, element) if self.place.is_in_run_properties => self.place.traits.note(name, &element),
            Step::Open(name, element) => return self.open(name, &element),
            Step::Close(name) => self.close(name),
            Step::Text(text) if self.is_in_text => match self.fields.last_mut() {
                Some((field, false)) => field.code += text,
                _ => self.result(text, Prose::words),
            },
            Step::Text(_) => {}
        }
        Then::Enter
    }

    fn open(&mut self, name: &str, element: &Element) -> Then {
        match name {
            "del" if self.place.is_in_row_properties => {
                self.deleted = Some("tr");
                self.place.is_in_row_properties = false;
            }
            "cellDel" => self.deleted = Some("tc"),
            "del" | "moveFrom" | "sdtPr" | "sdtEndPr" | "sectPr" | "background" => return Then::Skip,
            "p" => self.place = Place::default(),
            "pPr" => self.place.is_in_paragraph_properties = true,
            "rPr" => self.place.is_in_run_properties = true,
            "trPr" => self.place.is_in_row_properties = true,
            "t" => self.is_in_text = true,
            "instrText" => self.is_in_text = matches!(self.fields.last(), Some((_, false))),
            "tab" | "ptab" => self.write(|prose| prose.gap(Gap::Tab)),
            "lastRenderedPageBreak" => self.document.sections.end_page(),
            "br" | "cr" => {
                if element.text("type") == "page" {
                    self.document.sections.end_page();
                }
                self.write(Prose::break_line);
            }
            "noBreakHyphen" => self.result("-", Prose::plain_words),
            "rt" => self.result("(", Prose::plain_words),
            "sym" => {
                let code = u32::from_str_radix(&element.text("char"), 16).ok();
                self.result(&signs::picked(&element.text("font"), code), Prose::plain_words);
            }
            "symEx" => {
                let code = u32::from_str_radix(&element.text("char"), 16).ok();
                self.result(&signs::picked("", code), Prose::plain_words);
            }
            "tc" => self.cell_ground = Traits::default(),
            "tcPr" => self.place.is_in_cell_properties = true,
            "shd" if self.place.is_in_cell_properties => self.cell_ground.note(name, element),
            "tbl" => self.table_styles.push(None),
            "tblStyle" => self.table_styles.last_mut().into_iter().for_each(|style| *style = element.get("val")),
            "tr" => self.prose.break_row(),
            "txbxContent" if self.look().is_hidden => return Then::Skip,
            "txbxContent" => {
                // A box may have a fill of its own.
                self.cell_ground = Traits::default();
                self.place.was_begun = std::mem::take(&mut self.is_begun);
                self.anchors.push(std::mem::take(&mut self.place));
                self.prose.gap(Gap::Paragraph);
            }
            "footnoteReference" | "endnoteReference" => {
                self.document.sections.call(name, element, self.look().is_hidden);
                let label = self.document.sections.label(name, element).flatten().map(String::from);
                self.write(|prose| prose.mark(label.as_deref()));
            }
            "footnote" | "endnote" => {
                let Some(label) = self.document.sections.label(name, element) else { return Then::Skip };
                self.prose.look = Look::default();
                self.prose.mark(label);
                self.prose.gap(Gap::Space);
            }
            // Older files give this mark a hidden style.
            "commentReference" if self.place.traits.hidden != Some(true) => {
                self.document.comments.insert(element.text("id"));
            }
            "comment" if !self.document.comments.contains(&element.text("id")) => return Then::Skip,
            "comment" => {
                self.prose.look = Look::default();
                self.prose.words("Comment: ");
            }
            _ => {
                self.note_field(name, element);
                self.note_drawing(name, element);
            }
        }
        Then::Enter
    }

    fn close(&mut self, name: &str) {
        match name {
            "t" | "instrText" => self.is_in_text = false,
            "pPr" => self.place.is_in_paragraph_properties = false,
            "rPr" => self.place.is_in_run_properties = false,
            "trPr" => self.place.is_in_row_properties = false,
            "r" => (self.place.traits, self.place.run_style) = Default::default(),
            "rt" => self.result(")", Prose::plain_words),
            "fldSimple" => self.end_field(),
            "p" => {
                if !(self.place.paragraph.is_mark_deleted || self.place.paragraph.is_dropped_capital) {
                    // The mark of a section's end has no number if it stands alone.
                    self.is_begun |= self.place.paragraph.ends_section;
                    self.begin(false);
                    self.end(|prose| prose.gap(Gap::Paragraph));
                }
                if std::mem::take(&mut self.place).paragraph.ends_section {
                    self.document.sections.end_section();
                }
            }
            "tr" => self.end(Prose::break_row),
            "tcPr" => self.place.is_in_cell_properties = false,
            "tc" => {
                self.cell_ground = Traits::default();
                self.end(Prose::break_cell);
            }
            "tbl" => _ = self.table_styles.pop(),
            "footnote" | "endnote" | "comment" => self.end(|prose| prose.gap(Gap::Paragraph)),
            "txbxContent" => {
                self.place = self.anchors.pop().unwrap_or_default();
                self.is_begun = self.place.was_begun;
            }
            _ => {}
        }
    }

    fn note_field(&mut self, name: &str, element: &Element) {
        match (name, self.fields.last_mut()) {
            ("fldSimple", _) => self.fields.push((Field { code: element.text("instr"), ..Field::default() }, true)),
            ("fldChar", open) => match (&*element.text("fldCharType"), open) {
                ("separate", open) => open.into_iter().for_each(|(_, has_code_ended)| *has_code_ended = true),
                ("end", _) => self.end_field(),
                _ => self.fields.push(Default::default()),
            },
            ("checkBox", Some((field, _))) => field.is_check_box = true,
            ("listEntry", Some((field, _))) => field.entries.push(element.text("val")),
            ("checked" | "result" | "default", Some((field, _))) => {
                let state = if name == "default" { &mut field.default } else { &mut field.chosen };
                *state = element.number("val").or(Some(is_on(element).into()));
            }
            _ => {}
        }
    }

    fn end_field(&mut self) {
        self.fields.pop().inspect(|(field, _)| self.write(|prose| field.write(prose)));
    }

    fn note_drawing(&mut self, name: &str, element: &Element) {
        const UNITS_A_POINT: f64 = 12_700.0;
        let size = &mut self.place.drawing_size;
        let what = match name {
            "extent" => {
                return *size = ["cx", "cy"].map(|side| f64::from(element.number(side).unwrap_or(0)) / UNITS_A_POINT);
            }
            "shape" | "rect" => {
                let style = element.text("style");
                let side =
                    |side| declarations(&style).find(|it| it.name == side).and_then(|it| pictures::points(it.value));
                return *size = ["width", "height"].map(|name| side(name).unwrap_or(0.0));
            }
            "textpath" if let Some(words) = element.get("string") => {
                return self.write(|prose| prose.paragraph(&words));
            }
            // One in a header or a footer is a letterhead or a watermark.
            "blip" | "imagedata" if pictures::is_large(size[0], size[1]) && !matches!(&*self.root, "hdr" | "ftr") => {
                if ["embed", "link", "id", "src"].into_iter().all(|source| element.get(source).is_none()) {
                    return;
                }
                *size = [0.0; 2];
                "picture"
            }
            "chart" => "chart",
            "relIds" => "diagram",
            "contentPart" => "handwriting",
            "control" => "field",
            "altChunk" | "OLEObject" | "objectEmbed" | "subDoc" => "embedded file",
            _ => return,
        };
        self.write(|prose| prose.unread(what));
    }

    fn is_in_code(&self) -> bool {
        /// Word nests no more.
        const MOST_FIELDS: usize = 20;
        self.fields.iter().rev().take(MOST_FIELDS).any(|(_, has_code_ended)| !has_code_ended)
    }

    fn paragraph_style(&self) -> Option<&str> {
        self.place.paragraph.style.as_deref().or(self.document.styles.usual.as_deref())
    }

    fn look_of(&self, traits: Traits, run_style: Option<&str>) -> Look {
        let table_style = self.table_styles.last().and_then(Option::as_deref);
        self.document.styles.look(
            traits,
            [run_style, self.paragraph_style(), table_style],
            [self.place.paragraph.ground, self.cell_ground],
        )
    }

    fn look(&self) -> Look {
        self.look_of(self.place.traits, self.place.run_style.as_deref())
    }

    /// Words that the file has, which are also what an open field shows.
    fn result(&mut self, text: &str, add: fn(&mut Prose, &str)) {
        if let Some((field, _)) = self.fields.last_mut() {
            field.has_result |= !text.trim().is_empty();
        }
        self.write(|prose| add(prose, text));
    }

    /// Unless the open run is not shown.
    fn write(&mut self, write: impl FnOnce(&mut Prose)) {
        let look = self.look();
        if !look.is_hidden && !self.is_in_code() {
            self.begin(true);
            self.prose.look = look;
            write(self.prose);
        }
    }

    /// Counts the paragraph and writes its number, if that is still to do.
    fn begin(&mut self, has_words: bool) {
        if std::mem::replace(&mut self.is_begun, true) {
            return;
        }
        let (look, style) = (self.look_of(self.place.paragraph.mark, None), self.paragraph_style().map(String::from));
        let Document { numbering, styles, .. } = self.document;
        let label = numbering.next(self.place.paragraph.membership, style.as_deref(), styles);
        self.prose.look =
            Look { is_hidden: look.is_hidden && !has_words, is_struck: look.is_struck, ..Look::default() };
        self.prose.number(label.as_deref());
    }

    fn end(&mut self, gap: fn(&mut Prose)) {
        self.is_begun = false;
        self.prose.look = Look::default();
        gap(self.prose);
    }
}

impl Paragraph {
    fn note(&mut self, name: &str, element: &Element) -> Then {
        match name {
            "rPr" => self.is_at_mark = true,
            "shd" if !self.is_at_mark => self.ground.note(name, element),
            "pStyle" => self.style = element.get("val"),
            "del" | "moveFrom" => self.is_mark_deleted = true,
            "framePr" => self.is_dropped_capital = matches!(&*element.text("dropCap"), "drop" | "margin"),
            "sectPr" => {
                self.ends_section = true;
                return Then::Skip;
            }
            _ => {
                self.membership.note(name, element);
                self.mark.note(name, element);
            }
        }
        Then::Enter
    }
}
