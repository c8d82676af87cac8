//! Word's and OpenDocument's files are both ZIP archives of XML.

use std::io::{BufReader, Cursor, Read};

use quick_xml::events::{BytesStart, Event};
use zip::ZipArchive;

use crate::prose::Prose;
use crate::{open_document, word};

/// No more of one part is unpacked. Markup takes some ten times the room of its text.
const MAX_PART_BYTES: u64 = 192 << 20;

pub struct Package<'a>(ZipArchive<Cursor<&'a [u8]>>);

/// Names have no prefix, since a file may choose its own.
pub enum Step<'a> {
    Open(&'a str, Element<'a>),
    Close(&'a str),
    Text(&'a str),
}

pub struct Element<'a>(&'a BytesStart<'a>);

/// What to do with the element that was just opened.
#[derive(PartialEq)]
pub enum Then {
    Enter,
    Skip,
}

pub fn read(file: &[u8], prose: &mut Prose) -> Option<()> {
    let mut package = Package(ZipArchive::new(Cursor::new(file)).ok()?);
    let read = if package.has(open_document::CONTENT) { open_document::read } else { word::read };
    read(&mut package, prose)
}

impl Package<'_> {
    pub fn has(&self, part: &str) -> bool {
        self.0.index_for_name(part).is_some()
    }

    /// `None` if the part is missing, damaged or too long. No entity that the file defines is followed.
    pub fn walk(&mut self, part: &str, mut visit: impl FnMut(Step) -> Then) -> Option<()> {
        let part = self.0.by_name(part).ok()?.take(MAX_PART_BYTES);
        let mut xml = quick_xml::Reader::from_reader(BufReader::new(part));
        xml.config_mut().expand_empty_elements = true;
        let (mut buffer, mut depth, mut skipped) = (Vec::new(), 0_usize, None);
        loop {
            buffer.clear();
            match xml.read_event_into(&mut buffer).ok()? {
                Event::Start(start) => {
                    let step = Step::Open(start.local_name().into_inner(), Element(&start));
                    skipped = skipped.or_else(|| (visit(step) == Then::Skip).then_some(depth));
                    depth += 1;
                }
                Event::End(end) => {
                    depth = depth.checked_sub(1)?;
                    if skipped.is_none() {
                        visit(Step::Close(end.local_name().into_inner()));
                    }
                    skipped.take_if(|at| *at == depth);
                }
                Event::Eof => return (depth == 0).then_some(()),
                _ if skipped.is_some() => {}
                Event::Text(text) => _ = visit(Step::Text(&text)),
                Event::CData(text) => _ = visit(Step::Text(&text)),
                Event::GeneralRef(name) => {
                    visit(Step::Text(&quick_xml::escape::unescape(&format!("&{};", &*name)).ok()?));
                }
                _ => {}
            }
        }
    }
}

impl Element<'_> {
    /// As it is written.
    pub fn get(&self, name: &str) -> Option<String> {
        let mut attributes = self.0.attributes();
        let found = attributes.with_checks(false).flatten().find(|it| it.key.local_name().into_inner() == name)?;
        Some(found.value.into())
    }

    pub fn number(&self, name: &str) -> Option<u32> {
        self.get(name)?.parse().ok()
    }
}
