//! What the page works out from an open document: its pictures, its words and what is found in them.
//!
//! A document chooses how much that takes, and a tab that runs out of memory tells a relay who opened it. So this is a
//! module of its own, which imports nothing but a memory of fixed size. When that is used up it traps, and the page
//! starts it afresh in the same memory. `wasm-bindgen` is not used, since its bindings can do neither.

#![warn(missing_docs)]

mod finding;

use std::cell::RefCell;

use lanternfold_pdf::{Inspection, Pages, Pdf, Progress};
use serde::Deserialize;
use serde_json::{Value, json};

/// web/room/src/viewer/questions.ts has the same, with the answers. Pages count from 0.
#[derive(Deserialize)]
#[serde(tag = "ask", rename_all = "camelCase")]
enum Question {
    /// The document is in the attachment. An instance is given one, and ends with it.
    Load,
    Decode,
    Extract,
    Sizes,
    Inspect {
        pages: usize,
        #[serde(default)]
        from: Progress,
    },
    Read {
        page: usize,
    },
    /// The pixels are left in the attachment.
    Draw {
        page: usize,
        scale: f32,
    },
    /// There are at most `most` in all the texts together.
    Citations {
        texts: Vec<String>,
        most: usize,
    },
    /// Whether each case is surely of the court that a citation has.
    Courts {
        forum: lanternfold_text::Forum,
        cases: Vec<finding::Listed>,
    },
    Find {
        text: String,
        query: String,
        most: usize,
    },
}

#[derive(Default)]
struct Desk {
    /// A question or its answer in JSON, and the bytes that go with it.
    buffers: [Vec<u8>; 2],
    /// Until it is opened as a PDF.
    document: Vec<u8>,
    open: Option<(&'static Pdf, Pages<'static>)>,
    has_unread_parts: bool,
}

/// The standard library's takes only memory that it has grown.
#[cfg(target_family = "wasm")]
#[global_allocator]
static ALLOCATOR: dlmalloc::GlobalDlmalloc = dlmalloc::GlobalDlmalloc;

thread_local!(static DESK: RefCell<Desk> = RefCell::default());

impl Desk {
    /// `None` for a document that is damaged, locked or of another kind.
    fn answer(&mut self) -> Option<Value> {
        let [question, attachment] = std::mem::take(&mut self.buffers);
        Some(match serde_json::from_slice(&question).ok()? {
            Question::Load => {
                self.document = attachment;
                json!(true)
            }
            // Markup with no words in it is shown as it is written.
            Question::Decode => match lanternfold_formats::read(&self.document) {
                Some(extract) if !extract.text.is_empty() => {
                    json!({ "text": extract.text, "isPartial": extract.is_partial })
                }
                _ => {
                    let decoded = lanternfold_text::decode(&self.document)?;
                    json!({ "text": decoded.text, "isPartial": decoded.garbled_word().is_some() })
                }
            },
            Question::Sizes => json!(Vec::from_iter(self.pdf()?.1.sizes())),
            Question::Extract => json!(Inspection::from(lanternfold_formats::read(&self.document)?)),
            Question::Inspect { pages, from } => {
                let (part, rest) = Inspection::part(self.pdf()?.0, pages, from);
                let mut part = json!(part);
                part["rest"] = json!(rest);
                part
            }
            Question::Read { page } => {
                let text = self.pdf()?.1.text(page)?;
                json!({ "rows": text.rows(), "undrawn": text.undrawn })
            }
            Question::Draw { page, scale } => {
                let picture = self.pdf()?.1.draw(page, scale)?;
                self.buffers[1] = picture.pixels;
                json!({ "width": picture.width, "hasGap": picture.has_gap || self.has_unread_parts })
            }
            Question::Courts { forum, cases } => json!(Vec::from_iter(cases.iter().map(|it| it.is_surely_of(&forum)))),
            Question::Citations { texts, mut most } => {
                let links = texts.iter().map(|text| {
                    let links = Vec::from_iter(finding::links(text).take(most));
                    most -= links.len();
                    links
                });
                json!(Vec::from_iter(links))
            }
            Question::Find { text, query, most } => json!(Vec::from_iter(finding::matches(&text, &query).take(most))),
        })
    }

    fn pdf(&mut self) -> Option<&(&'static Pdf, Pages<'static>)> {
        if self.open.is_none() {
            let pdf = &*Box::leak(Box::new(Pdf::new(std::mem::take(&mut self.document)).ok()?));
            self.has_unread_parts = lanternfold_pdf::has_unread_parts(pdf);
            self.open = Some((pdf, Pages::of(pdf)));
        }
        self.open.as_ref()
    }
}

/// The module's exports. A name that is not mangled is unsafe only if another has it, and nothing else is linked.
#[allow(unsafe_code)]
mod exports {
    use super::DESK;

    #[unsafe(no_mangle)]
    extern "C" fn buffer_resize(buffer: usize, length: usize) {
        DESK.with_borrow_mut(|desk| desk.buffers[buffer] = vec![0; length]);
    }

    #[unsafe(no_mangle)]
    extern "C" fn buffer_start(buffer: usize) -> *mut u8 {
        DESK.with_borrow_mut(|desk| desk.buffers[buffer].as_mut_ptr())
    }

    #[unsafe(no_mangle)]
    extern "C" fn buffer_length(buffer: usize) -> usize {
        DESK.with_borrow(|desk| desk.buffers[buffer].len())
    }

    #[unsafe(no_mangle)]
    extern "C" fn answer_question() {
        DESK.with_borrow_mut(|desk| desk.buffers[0] = desk.answer().unwrap_or_default().to_string().into_bytes());
    }
}
