//! Saved mail (`.eml`), with the text of its attachments.

use lanternfold_pdf::{Inspection, Pdf};
use mail_parser::{Address, Message, MessageParser, MessagePart, MimeHeaders, PartType};

use crate::html;
use crate::prose::{Gap, Prose};

/// A memo may begin with `From:` and `Date:` as well, but is written by hand and has none of these.
const OWN_HEADERS: [&str; 4] = ["mime-version:", "message-id:", "content-type:", "content-transfer-encoding:"];
const MAX_ATTACHED_PAGES: usize = 500;

pub fn begins(start: &[u8]) -> bool {
    let is_header = |line: &&[u8]| {
        let name = line.iter().take_while(|byte| byte.is_ascii_graphic() && **byte != b':').count();
        line.get(name) == Some(&b':') || line.starts_with(b"From ") || matches!(line, [b' ' | b'\t', ..])
    };
    let has = |name: &str| {
        let mut headers = start.split(|&byte| byte == b'\n').take_while(is_header);
        headers.any(|line| line.get(..name.len()).is_some_and(|own| own.eq_ignore_ascii_case(name.as_bytes())))
    };
    ["from:", "to:", "subject:"].into_iter().any(has) && OWN_HEADERS.into_iter().any(has)
}

pub fn read(file: &[u8], prose: &mut Prose) -> Option<()> {
    let file = file.strip_prefix("\u{feff}".as_bytes()).unwrap_or(file).trim_ascii_start();
    MessageParser::default().parse(file).map(|message| read_message(&message, prose))
}

fn read_message(message: &Message, prose: &mut Prose) {
    let headers = [
        ("From", message.from().map(people)),
        ("To", message.to().map(people)),
        ("Cc", message.cc().map(people)),
        ("Bcc", message.bcc().map(people)),
        ("Date", message.date().map(|date| date.to_rfc822())),
        ("Subject", message.subject().map(String::from)),
    ];
    for (name, value) in headers {
        value.inspect(|value| prose.paragraph(&format!("{name}: {value}")));
    }
    // Where a body is there twice, mail programs show its HTML, and the other may be only a stub.
    message.html_bodies().filter(|part| part.is_text()).for_each(|part| read_part(part, prose));
    for part in message.attachments().filter(|part| !is_trimming(part)) {
        prose.paragraph(&format!("Attachment: {}", part.attachment_name().unwrap_or_default()));
        read_part(part, prose);
    }
}

/// A logo in the body, or a digital signature.
fn is_trimming(part: &MessagePart) -> bool {
    const LARGEST_LOGO_BYTES: usize = 50_000;
    part.content_type().is_some_and(|kind| {
        kind.ctype() == "image" && part.content_id().is_some() && part.len() <= LARGEST_LOGO_BYTES
            || kind.subtype().is_some_and(|subtype| subtype.ends_with("-signature"))
    })
}

fn read_part(part: &MessagePart, prose: &mut Prose) {
    prose.gap(Gap::Paragraph);
    match &part.body {
        PartType::Html(page) => html::read_text(page, prose),
        PartType::Text(text) if !text.starts_with("{\\rtf") => prose.lines(text),
        PartType::Message(message) => read_message(message, prose),
        _ => prose.is_partial |= read_attached(part.contents(), prose).is_none(),
    }
}

fn read_attached(file: &[u8], prose: &mut Prose) -> Option<()> {
    if file.starts_with(b"%PDF-") {
        let pdf = Pdf::new(file.to_vec()).ok()?;
        let read = Inspection::of(&pdf, MAX_ATTACHED_PAGES);
        read.pages.iter().for_each(|page| prose.paragraph(page));
        (read.pages.len() == pdf.pages().len() && !read.are_scans.contains(&true)).then_some(())
    } else if crate::is_known(file) {
        crate::read(file).map(|extract| prose.append(extract))
    } else {
        lanternfold_text::decode(file).map(|decoded| prose.lines(&decoded.text))
    }
}

fn people(address: &Address) -> String {
    let people = address.iter().map(|one| match (one.name(), one.address()) {
        (Some(name), Some(address)) => format!("{name} <{address}>"),
        (name, address) => name.or(address).unwrap_or_default().into(),
    });
    Vec::from_iter(people).join(", ")
}
