//! Word's and OpenDocument's files are both ZIP archives of XML.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read};

use quick_xml::events::{BytesStart, Event};
use rawzip::{CompressionMethod, ZipArchive, ZipArchiveEntryWayfinder, ZipSliceArchive};

use crate::prose::Prose;
use crate::{open_document, word};

/// No more of one part is unpacked. Markup takes some ten times the room of its text.
const MAX_PART_BYTES: u64 = 192 << 20;

pub struct Package<'a> {
    archive: ZipSliceArchive<&'a [u8]>,
    parts: HashMap<Vec<u8>, (ZipArchiveEntryWayfinder, CompressionMethod)>,
}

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
    let archive = ZipArchive::from_slice(file).ok()?;
    let parts = archive.entries().map_while(Result::ok);
    let parts = parts.map(|part| (part.file_path().as_bytes().into(), (part.wayfinder(), part.compression_method())));
    let mut package = Package { parts: parts.collect(), archive };
    let read = if package.has(open_document::CONTENT) { open_document::read } else { word::read };
    read(&mut package, prose)
}

impl Package<'_> {
    pub fn has(&self, part: &str) -> bool {
        self.parts.contains_key(part.as_bytes())
    }

    /// `None` if the part is missing, damaged or too long.
    pub fn walk(&mut self, part: &str, visit: impl FnMut(Step) -> Then) -> Option<()> {
        let &(place, method) = self.parts.get(part.as_bytes())?;
        let entry = self.archive.get_entry(place).ok()?;
        let unpacked: Box<dyn Read> = match method {
            CompressionMethod::STORE => Box::new(entry.data()),
            CompressionMethod::DEFLATE => Box::new(flate2::bufread::DeflateDecoder::new(entry.data())),
            _ => return None,
        };
        let part = entry.verifying_reader(unpacked).take(MAX_PART_BYTES);
        walk(BufReader::new(part), visit)
    }
}

/// `None` if it is damaged. No entity that it defines is followed.
pub fn walk(source: impl BufRead, mut visit: impl FnMut(Step) -> Then) -> Option<()> {
    let mut xml = quick_xml::Reader::from_reader(source);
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

fn unescaped(value: &str) -> String {
    quick_xml::escape::unescape(value).unwrap_or(value.into()).into()
}

impl Element<'_> {
    pub fn get(&self, name: &str) -> Option<String> {
        let mut attributes = self.0.attributes();
        let found = attributes.with_checks(false).flatten().find(|it| it.key.local_name().into_inner() == name)?;
        Some(unescaped(&found.value))
    }

    /// Empty if it has no such attribute.
    pub fn text(&self, name: &str) -> String {
        self.get(name).unwrap_or_default()
    }

    pub fn flag(&self, name: &str) -> Option<bool> {
        self.get(name).map(|value| !matches!(&*value, "0" | "false" | "off"))
    }

    pub fn values(&self) -> Vec<String> {
        self.0.attributes().with_checks(false).flatten().map(|it| unescaped(&it.value)).collect()
    }

    /// For the few names that mean two things. Programs keep to the usual prefixes.
    pub fn has_prefix(&self, prefix: &str) -> bool {
        self.0.name().prefix().is_some_and(|own| own.into_inner() == prefix)
    }

    pub fn number(&self, name: &str) -> Option<u32> {
        self.get(name)?.parse().ok()
    }
}
