//! OpenDocument text (`.odt`), as LibreOffice saves it.

use crate::package::{Package, Step, Then};
use crate::prose::{Gap, Prose};

pub const CONTENT: &str = "content.xml";
/// It has the pages' headers and footers.
const STYLES: &str = "styles.xml";

pub fn read(package: &mut Package, body: &mut Prose) -> Option<()> {
    let (mut notes, mut is_text) = (Prose::default(), false);
    for part in [CONTENT, STYLES] {
        // How many paragraphs, and how many notes or comments, are open.
        let (mut paragraphs, mut asides, mut label) = (0, 0, None::<String>);
        let visit = |step: Step| {
            let prose = if asides > 0 { &mut notes } else { &mut *body };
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
