//! Saved mail (`.eml`), mailboxes and web archives (`.mht`), with the text of their attachments.

use std::borrow::Cow;

use lanternfold_pdf::{Inspection, Pdf};
use mail_parser::decoders::base64::base64_decode;
use mail_parser::decoders::quoted_printable::quoted_printable_decode;
use mail_parser::{Address, Encoding, HeaderName, Message, MessageParser, MessagePart, MimeHeaders, PartType};

use crate::prose::{Gap, Prose};
use crate::{html, pictures};

/// A memo may begin with `From:` and `Date:` as well, but is written by hand and has none of these.
const OWN_HEADERS: [&str; 4] = ["mime-version:", "message-id:", "content-type:", "content-transfer-encoding:"];
const MAX_ATTACHED_PAGES: usize = 500;
/// A picture in the body is a logo if it has no more bytes than this, and a side of no more points.
const LARGEST_LOGO_BYTES: usize = 50_000;
const LARGEST_LOGO_SIDE: f64 = 300.0;

pub fn begins(start: &[u8]) -> bool {
    let start = with_line_feeds(start);
    has_headers(&start) || has_headers(after_first_line(&start))
}

/// Old Macintosh programs end their lines with a carriage return alone.
fn with_line_feeds(file: &[u8]) -> Cow<'_, [u8]> {
    match file.iter().position(|byte| b"\r\n".contains(byte)).map(|end| &file[end..]) {
        Some([b'\r', next, ..]) if !b"\r\n".contains(next) => {
            file.iter().map(|&byte| if byte == b'\r' { b'\n' } else { byte }).collect()
        }
        _ => file.into(),
    }
}

fn after_first_line(text: &[u8]) -> &[u8] {
    text.splitn(2, |&byte| byte == b'\n').nth(1).unwrap_or_default()
}

fn has_headers(start: &[u8]) -> bool {
    let has = |name| has_header(start, name);
    ["from:", "to:", "subject:"].into_iter().any(has) && OWN_HEADERS.into_iter().any(has)
        || has("mime-version:") && has("content-type:")
}

fn has_header(start: &[u8], name: &str) -> bool {
    let is_header = |line: &&[u8]| {
        let name = line.iter().take_while(|byte| byte.is_ascii_graphic() && **byte != b':').count();
        line.get(name) == Some(&b':') || matches!(line, [b' ' | b'\t', ..])
    };
    let mut headers = start.split(|&byte| byte == b'\n').take_while(is_header);
    headers.any(|line| line.get(..name.len()).is_some_and(|own| own.eq_ignore_ascii_case(name.as_bytes())))
}

pub fn read(file: &[u8], prose: &mut Prose) -> Option<()> {
    let file = with_line_feeds(file.strip_prefix("\u{feff}".as_bytes()).unwrap_or(file).trim_ascii_start());
    let (is_mailbox, mut rest) = (file.starts_with(b"From "), &*file);
    if !has_headers(rest) {
        rest = after_first_line(rest);
        if !is_mailbox && !file.starts_with(b"+OK") {
            prose.decode(&file[..file.len() - rest.len()], None).inspect(|line| prose.paragraph(line));
        }
    }
    while !rest.is_empty() {
        let is_next =
            |&at: &usize| rest[at..].starts_with(b"\nFrom ") && begins_a_message(after_first_line(&rest[at + 1..]));
        let end = if is_mailbox { (0..rest.len()).find(is_next) } else { None };
        let (message, later) = rest.split_at(end.map_or(rest.len(), |end| end + 1));
        read_message(&MessageParser::default().parse(message)?, prose);
        rest = after_first_line(later);
    }
    Some(())
}

fn begins_a_message(start: &[u8]) -> bool {
    has_header(start, "from:") || has_headers(start) || has_header(start, "to:") && has_header(start, "subject:")
}

fn read_message(message: &Message, prose: &mut Prose) {
    let Some(root) = message.parts.first() else { return prose.unread("attachment") };
    with_headers(message, root, prose, |own, prose| {
        let all = |name: HeaderName<'static>| {
            let lines = own.headers().iter().filter(|line| line.name == name);
            let lines = Vec::from_iter(lines.filter_map(|line| line.value.as_address()).map(people));
            (!lines.is_empty()).then(|| lines.join(", "))
        };
        let headers = [
            ("From", all(HeaderName::From)),
            ("To", all(HeaderName::To)),
            ("Cc", all(HeaderName::Cc)),
            ("Bcc", all(HeaderName::Bcc)),
            // As it is written, since programs write it in many ways that a parser gets wrong.
            ("Date", own.header_raw("Date").map(|date| date.replace(['\r', '\n'], ""))),
            ("Subject", own.subject().map(String::from)),
        ];
        for (name, value) in headers {
            value.inspect(|value| prose.paragraph(&format!("{name}: {value}")));
        }
    });
    // Where a body is there twice, mail programs show its HTML, and the other may be only a stub.
    let (before, hidden_before) = (prose.bytes(), prose.hidden_stretches);
    message.html_bodies().filter(|part| part.is_text()).for_each(|part| read_part(message, part, prose));
    if prose.bytes() == before {
        let mut plain = message.text_bodies().filter(|part| part.is_text() && !part.is_text_html());
        if prose.hidden_stretches == hidden_before {
            plain.for_each(|part| read_part(message, part, prose));
        } else if plain.any(|part| !part.contents().trim_ascii().is_empty()) {
            // It has the words that the HTML hides.
            prose.unread("plain copy");
        }
    }
    for part in message.attachments().filter(|part| !is_trimming(message, part)) {
        prose.paragraph("");
        prose.words("Attachment: ");
        with_headers(message, part, prose, |own, prose| prose.words(own.attachment_name().unwrap_or_default()));
        read_part(message, part, prose);
    }
}

/// The parser takes headers for UTF-8, and older programs write them in the encoding of the body.
fn with_headers(message: &Message, part: &MessagePart, prose: &mut Prose, read: impl FnOnce(&Message, &mut Prose)) {
    let written = message.raw_message.get(part.offset_header as usize..part.offset_body as usize).unwrap_or_default();
    let text =
        prose.decode(written, message.html_bodies().find_map(charset)).unwrap_or(String::from_utf8_lossy(written));
    MessageParser::default().parse_headers(format!("{text}\n\n").as_bytes()).inspect(|own| read(own, prose));
}

fn charset<'a>(part: &'a MessagePart) -> Option<&'a str> {
    part.content_type()?.attribute("charset")
}

/// A logo in the body, a digital signature, or what a web archive keeps to lay its page out.
fn is_trimming(message: &Message, part: &MessagePart) -> bool {
    let Some(kind) = part.content_type() else { return false };
    let is_attached = part.content_disposition().is_some_and(|it| it.is_attachment());
    let is_of_page = part.content_location().is_some() && !is_attached;
    if kind.ctype() != "image" {
        let is_document =
            part.is_text_html() || part.contents().starts_with(b"%PDF-") || part.attachment_name().is_some();
        return kind.subtype().is_some_and(|subtype| subtype.ends_with("-signature")) || is_of_page && !is_document;
    }
    let is_called = |id: &str| {
        let mut bodies = message.html_bodies().filter_map(MessagePart::text_contents);
        bodies.any(|body| body.contains(&format!("cid:{id}")))
    };
    (is_of_page || part.content_id().is_some_and(|id| !is_attached || is_called(id)))
        && part.len() <= LARGEST_LOGO_BYTES
        && pictures::size_of(part.contents()).is_none_or(|[width, height]| width.min(height) <= LARGEST_LOGO_SIDE)
}

fn read_part(message: &Message, part: &MessagePart, prose: &mut Prose) {
    prose.gap(Gap::Paragraph);
    let says = |name, value: &str| {
        part.content_type().and_then(|it| it.attribute(name)).is_some_and(|it| it.eq_ignore_ascii_case(value))
    };
    let read = match &part.body {
        PartType::Message(inner) => return read_message(inner, prose),
        PartType::Html(parsed) | PartType::Text(parsed) => match bytes_of(message, part) {
            Some(file) if file.starts_with(b"{\\rtf") || file.starts_with(b"%PDF-") || file.starts_with(b"PK\x03") => {
                read_attached(&file, prose)
            }
            file => text_of(part, file.as_deref(), parsed, prose).map(|text| match &part.body {
                PartType::Html(_) => html::read_text(&text, prose, true),
                _ if says("format", "flowed") => prose.lines(&unfolded(&text, says("delsp", "yes"))),
                _ => prose.lines(&text),
            }),
        },
        _ => read_attached(part.contents(), prose),
    };
    if part.text_contents().is_some_and(|text| text.lines().any(|line| line == "-----BEGIN PGP MESSAGE-----")) {
        prose.unread("encrypted message");
    } else if read.is_none() {
        prose.unread("attachment");
    } else if part.is_encoding_problem {
        prose.unread("damaged part");
    }
}

/// Those of a text, before the parser took them for letters.
fn bytes_of(message: &Message, part: &MessagePart) -> Option<Vec<u8>> {
    let written = message.raw_message.get(part.offset_body as usize..part.offset_end as usize)?;
    match part.encoding {
        Encoding::None => Some(written.into()),
        Encoding::Base64 => base64_decode(written),
        Encoding::QuotedPrintable => quoted_printable_decode(written),
    }
}

fn text_of<'a>(part: &MessagePart, file: Option<&'a [u8]>, parsed: &'a str, prose: &mut Prose) -> Option<Cow<'a, str>> {
    // Browsers do not read these two by their names, and mail programs do.
    let is_only_in_mail = |name: &str| ["utf-7", "utf-16"].iter().any(|own| name.to_ascii_lowercase().contains(own));
    let Some(file) = file.filter(|_| !charset(part).is_some_and(is_only_in_mail)) else { return Some(parsed.into()) };
    let own = part.is_text_html().then(|| html::declared_encoding(file)).flatten();
    let text = prose.decode(file, charset(part).or(own.as_deref()));
    text.or(charset(part).map(|_| parsed.into()))
}

/// In flowed text, a line that ends in a space goes on in the next (RFC 3676).
fn unfolded(text: &str, drops_space: bool) -> String {
    let (mut whole, mut open) = (String::new(), None);
    for line in text.lines() {
        let (quotes, words) = line.split_at(line.len() - line.trim_start_matches('>').len());
        let words = words.strip_prefix(' ').unwrap_or(words);
        if open != Some(quotes) {
            whole.extend(["\n", quotes, " "]);
        }
        open = (words.ends_with(' ') && words != "-- ").then_some(quotes);
        whole += &words[..words.len() - usize::from(open.is_some() && drops_space)];
    }
    whole
}

fn read_attached(file: &[u8], prose: &mut Prose) -> Option<()> {
    if file.starts_with(b"%PDF-") {
        let pdf = Pdf::new(file.to_vec()).ok()?;
        let read = Inspection::of(&pdf, MAX_ATTACHED_PAGES);
        for (page, &is_scan) in read.pages.iter().zip(&read.are_scans) {
            prose.paragraph(page);
            if is_scan || lanternfold_text::is_garbled(page) {
                prose.unread("page");
            }
        }
        (read.pages.len() == pdf.pages().len() && !read.is_partial && read.text().is_some()).then_some(())
    } else if let Some(extract) = crate::read(file) {
        (!extract.text.is_empty()).then(|| prose.append(extract))
    } else {
        prose.decode(file, None).map(|text| prose.lines(&text))
    }
}

fn people(address: &Address) -> String {
    let people = address.iter().map(|one| match (one.name(), one.address()) {
        (Some(name), Some(address)) => format!("{name} <{address}>"),
        (name, address) => name.or(address).unwrap_or_default().into(),
    });
    Vec::from_iter(people).join(", ")
}
