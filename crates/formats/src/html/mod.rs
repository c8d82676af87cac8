//! Web pages, and the fragments of them that courts' sites and mail programs save.

mod counters;
mod elements;
mod selectors;
mod sheets;

use std::borrow::Cow;

use html5gum::{DefaultEmitter, StartTag, Token, Tokenizer};
use mail_parser::decoders::base64::base64_decode;

use self::counters::{Counters, Generated, LIST_ITEM, changes};
use self::elements::{Element, Elements, UNSEEN};
use self::selectors::{Family, Part, Truth};
use self::sheets::Sheets;
pub use self::sheets::declarations;
use crate::prose::{Gap, Look, Prose};
use crate::{numerals, pictures, signs};

const BLOCKS: &str = "address article aside blockquote body caption center dd details div dl dt fieldset figcaption \
    figure footer form h1 h2 h3 h4 h5 h6 header hr html legend li main nav ol p pre section summary table ul";
/// A page may begin with one of these too.
const OTHER_STARTS: &str = "a b br em font head i img link meta script span strong style title u";
/// What is in these is not read for tags.
const RAW: &str = "iframe noscript script style textarea title";
/// A picture of unknown size is taken for an ornament if it is called one of these.
const ORNAMENTS: &str = "arrow avatar badge banner bullet button crest icon logo pixel seal signature spacer .svg";

/// Styles of lists that count, apart from those whose names begin with `decimal`, `lower` or `upper`.
const FOREIGN_NUMBERS: &str =
    "arabic-indic armenian cjk-decimal cjk-ideographic devanagari georgian hebrew persian thai";

struct Reader<'a> {
    prose: &'a mut Prose,
    elements: Elements<'a>,
    counters: Counters,
    /// A mail's pictures are judged as its attachments.
    is_mail: bool,
    /// What stands before the next words, which may be in a paragraph within their item.
    number: Option<Option<String>>,
    /// The entries of the open list of choices, each with whether it is chosen.
    options: Vec<(String, bool)>,
}

pub fn is_one_of(names: &str, name: &str) -> bool {
    names.split(' ').any(|one| one.eq_ignore_ascii_case(name))
}

/// Whether the first thing in it is one of HTML's tags.
pub fn begins(start: &[u8]) -> bool {
    // Word saves pages as UTF-16 too.
    if !matches!(start, [b'<', ..] | [0xff, 0xfe, ..] | [0xfe, 0xff, ..]) {
        return false;
    }
    let start = encoding_rs::UTF_8.decode(start).0.to_ascii_lowercase();
    let mut rest = start.trim_start();
    while let Some((_, end)) = [("<?", "?>"), ("<!--", "-->")].iter().find(|(opening, _)| rest.starts_with(opening)) {
        rest = rest.split_once(end).map_or("", |(_, after)| after.trim_start());
    }
    let mut words = rest.strip_prefix('<').unwrap_or_default().split([' ', '\t', '\r', '\n', '/', '>']);
    match words.next().unwrap_or_default() {
        "!doctype" => words.find(|word| !word.is_empty()) == Some("html"),
        // The SEC wraps its filings so.
        "document" | "sec-document" => rest.contains("\n<html"),
        name => is_one_of(BLOCKS, name) || is_one_of(OTHER_STARTS, name),
    }
}

/// The name that XML's declaration or a `<meta>` gives.
pub fn declared_encoding(file: &[u8]) -> Option<String> {
    let after = |text: &[u8], key: &str| {
        let text = String::from_utf8_lossy(text).to_ascii_lowercase();
        let mut words = text.split_once(key)?.1.split(['=', '"', '\'', ' ', ';', '?']);
        words.find(|word| !word.is_empty()).map(String::from)
    };
    tokens(&String::from_utf8_lossy(&file[..file.len().min(64 << 10)])).find_map(|token| match token {
        Token::Comment(declaration) if declaration.starts_with(b"?xml") => after(&declaration, "encoding"),
        Token::StartTag(tag) if *tag.name == b"meta" => {
            let named = tag.attributes.get(&b"charset"[..]).and_then(|name| after(name, ""));
            named.or_else(|| after(tag.attributes.get(&b"content"[..])?, "charset"))
        }
        _ => None,
    })
}

pub fn read(file: &[u8], prose: &mut Prose) -> Option<()> {
    prose.decode(file, declared_encoding(file).as_deref()).map(|page| read_text(&page, prose, false))
}

fn tokens(page: &str) -> impl Iterator<Item = Token> {
    let mut emitter = DefaultEmitter::default();
    emitter.naively_switch_states(true);
    Tokenizer::new_with_emitter(page, emitter).flatten()
}

/// In XHTML `<title/>` is empty. The tokenizer would take all that follows for its text.
fn with_ends(page: &str) -> Cow<'_, str> {
    let (small, mut ends) = (page.to_ascii_lowercase(), Vec::new());
    for name in RAW.split(' ') {
        let tags = small.match_indices(name).map(|(at, _)| at);
        let mut tags = tags.filter(|&at| small[..at].ends_with('<') || small[..at].ends_with("</")).peekable();
        while let Some(at) = tags.next() {
            let next = tags.peek().copied().unwrap_or(small.len());
            let end = small[at..next].find('>').map(|end| at + end + 1);
            let is_unended = |&end: &usize| small[..end].ends_with("/>") && !small[..next].ends_with("</");
            ends.extend(end.filter(is_unended).map(|end| (end, name)));
        }
    }
    if ends.is_empty() {
        return page.into();
    }
    ends.sort_unstable();
    let (mut whole, mut start) = (String::new(), 0);
    for (end, name) in ends {
        whole.extend([&page[start..end], "</", name, ">"]);
        start = end;
    }
    (whole + &page[start..]).into()
}

/// All of them, wherever they stand.
fn sheets_of(page: &str) -> Sheets {
    let (mut sheets, mut holds, mut templates) = (Sheets::default(), Truth::No, 0_usize);
    for token in tokens(page) {
        match token {
            Token::StartTag(tag) if *tag.name == b"template" => templates += 1,
            Token::EndTag(tag) if *tag.name == b"template" => templates = templates.saturating_sub(1),
            Token::StartTag(tag) => {
                let media = tag.attributes.get(&b"media"[..]).map(|it| String::from_utf8_lossy(it)).unwrap_or_default();
                let is_a_sheet = *tag.name == b"style" && templates == 0;
                holds = if is_a_sheet { sheets::holds_on_a_wide_screen(&media) } else { Truth::No };
            }
            Token::String(sheet) if holds > Truth::No => sheets.add(&String::from_utf8_lossy(&sheet), holds),
            _ => holds = Truth::No,
        }
    }
    sheets
}

pub fn read_text(page: &str, prose: &mut Prose, is_mail: bool) {
    let page = &*with_ends(page);
    let (sheets, mut families) = (sheets_of(page), Vec::new());
    if sheets.selectors.looks_ahead() {
        families = read_with(Elements::new(&sheets, families), page, &mut Prose::default(), is_mail);
        sheets.selectors.settle(&mut families);
    }
    read_with(Elements::new(&sheets, families), page, prose, is_mail);
}

/// Returns [`Elements::families`].
fn read_with(elements: Elements, page: &str, prose: &mut Prose, is_mail: bool) -> Vec<Family> {
    let mut reader =
        Reader { prose, elements, counters: Counters::default(), is_mail, number: None, options: Vec::new() };
    for token in tokens(page) {
        match token {
            Token::String(text) => reader.text(&String::from_utf8_lossy(&text)),
            Token::StartTag(tag) => reader.start(&tag),
            Token::EndTag(tag) => reader.end(&String::from_utf8_lossy(&tag.name)),
            _ => {}
        }
    }
    // Where it was never closed, a browser may have guessed at its end.
    let hidden = reader.elements.open.iter().find(|open| open.is_gone || open.has_no_room);
    let is_cut = hidden.is_some_and(|it| !is_one_of("p li dd dt", &it.name));
    reader.add_ends(0);
    let families = reader.elements.families;
    prose.look = Look::default();
    if is_cut {
        prose.unread("the rest");
    }
    families
}

impl Reader<'_> {
    fn text(&mut self, text: &str) {
        self.elements.note_text();
        if self.prose.look.is_hidden && !text.trim().is_empty() && self.elements.find(UNSEEN, "").is_none() {
            self.prose.hidden_stretches += 1;
        }
        let within = self.elements.find("select iframe pre textarea", "").map(|at| &*self.elements.open[at].name);
        match (within, self.options.last_mut()) {
            (Some("select"), Some((entry, _))) => *entry += text,
            (Some("select" | "iframe"), _) => {}
            (None, _) if text.trim().is_empty() => self.prose.words(text),
            (None, _) => self.write(|prose| prose.words(text)),
            (Some(_), _) => self.write(|prose| prose.lines(text)),
        }
    }

    fn write(&mut self, write: impl FnOnce(&mut Prose)) {
        if !self.prose.look.is_hidden {
            self.number.take().inspect(|label| self.prose.number(label.as_deref()));
            write(self.prose);
        }
    }

    fn start(&mut self, tag: &StartTag<()>) {
        self.close_to(self.elements.depth_before(&String::from_utf8_lossy(&tag.name)));
        let depth = self.elements.open.len();
        let joint = self.elements.open.last().map(|parent| match (&*parent.name, parent.children.count) {
            ("mfrac", 0) => " ",
            ("mfrac", 1) => "/",
            ("msub" | "msubsup", 1) => "_",
            ("msup", 1) | ("msubsup", 2) => "^",
            ("msqrt", 0) => "√",
            _ => "",
        });
        self.prose.plain_words(joint.unwrap_or_default());
        self.elements.push(tag);
        self.prose.look = self.elements.look();
        if !self.elements.is_gone() {
            self.counters.count(&self.elements.open[depth], depth);
            self.show(depth);
            self.add(Part::Before);
        }
        let element = &self.elements.open[depth];
        if tag.self_closing && !is_one_of(RAW, &element.name) || element.is_empty() {
            self.close_to(depth);
        }
    }

    /// Whatever the element at this place shows of its own.
    fn show(&mut self, at: usize) {
        let element = &self.elements.open[at];
        if element.is_apart {
            self.prose.gap(Gap::Space);
        }
        match &*element.name {
            "br" => self.prose.break_line(),
            "tr" => self.prose.break_row(),
            "td" | "th" => self.prose.break_cell(),
            "rt" | "text" | "textarea" | "button" => self.prose.gap(Gap::Space),
            "option" => self.options.push((String::new(), element.get("selected").is_some())),
            "input" => {
                let shown = match &*element.get("type").unwrap_or_default().to_ascii_lowercase() {
                    "checkbox" | "radio" => signs::check_box(element.get("checked").is_some()),
                    "hidden" | "password" | "image" | "file" => return,
                    _ => element.get("value").unwrap_or_default(),
                };
                let shown = format!(" {shown} ");
                self.write(|prose| prose.plain_words(&shown));
            }
            name @ ("img" | "iframe" | "frame" | "embed" | "object") if self.may_have_words(element) => {
                let what = if name == "img" { "picture" } else { "embedded file" };
                self.write(|prose| prose.unread(what));
            }
            // Mail programs and social sites show an emoji as a picture of it.
            "img" if let Some(emoji) = element.get("alt").filter(|alt| signs::is_emoji(alt)).map(String::from) => {
                self.write(|prose| prose.plain_words(&emoji));
            }
            name if is_block(element) => {
                self.prose.gap(Gap::Paragraph);
                // A browser gives a summary a triangle, and does not count it.
                if name == "li" || name != "summary" && element.style("display") == Some(LIST_ITEM) {
                    self.number = self.count_item(at);
                    self.add(Part::Marker);
                }
            }
            _ => {}
        }
    }

    /// What the sheets add to the innermost element.
    fn add(&mut self, part: Part) {
        let Some((added, is_in_doubt)) = self.elements.part(part) else { return };
        let open = &self.elements.open;
        let own = &open[open.len() - 1];
        if part == Part::Marker {
            if own.style("display").is_some_and(|it| it != LIST_ITEM) {
                return;
            }
            let is_unknown = is_in_doubt || added.style("content").is_some_and(|it| it.contains("var("));
            if self.number.take().is_some() && is_unknown {
                return self.number = Some(None);
            }
        } else if !is_in_doubt {
            self.counters.count(&added, open.len());
        }
        let generated = self.counters.generate(added.style("content").unwrap_or_default(), open);
        let Some(Generated { text, has_number }) = generated.filter(|_| !added.look.is_hidden) else { return };
        // Words that lie apart, are faint or have a font of their own are tips, icons and signals to scripts.
        let is_set = |name| added.style(name).is_some_and(|it| !is_one_of("static relative inherit", it));
        let fonts = open.iter().rev().find_map(|it| it.style("font-family")).unwrap_or_default();
        let font = fonts.split(',').next().unwrap_or_default();
        let is_an_icon = ["icon", "symbol", "awesome"].iter().any(|kind| font.contains(kind));
        if !has_number && (is_in_doubt || is_an_icon || ["position", "opacity", "font-family"].into_iter().any(is_set))
        {
            return;
        }
        let text = text.filter(|_| !is_in_doubt);
        if part == Part::Marker || part == Part::Before && own.name == "li" && self.number.is_none() {
            return self.number = Some(text);
        }
        // A margin usually parts it from the element's own words.
        let is_apart = !added.look.is_raised && text.as_ref().is_none_or(|it| it.contains(char::is_alphanumeric));
        let (gap, outer) = (if is_apart { Gap::Space } else { Gap::None }, self.prose.look);
        self.write(|prose| {
            prose.gap(gap);
            prose.look = added.look;
            match text {
                Some(text) => prose.plain_words(&text),
                None => prose.unread("number"),
            }
            prose.look = outer;
            prose.gap(gap);
        });
    }

    /// What the sheets add after the open elements from this place on, the innermost first.
    fn add_ends(&mut self, depth: usize) {
        let mut closed = Vec::new();
        while self.elements.open.len() > depth {
            self.prose.look = self.elements.look();
            self.add(Part::After);
            closed.extend(self.elements.open.pop());
        }
        self.elements.open.extend(closed.into_iter().rev());
    }

    fn may_have_words(&self, element: &Element) -> bool {
        let Some(source) = ["src", "data", "srcdoc"].into_iter().find_map(|key| element.get(key)) else { return false };
        let given =
            ["width", "height"].map(|side| element.style(side).or(element.get(side)).and_then(pictures::points));
        let data = source.split_once(";base64,").and_then(|(_, data)| base64_decode(data.as_bytes()));
        match (given, data.as_deref().and_then(pictures::size_of)) {
            _ if self.is_mail && data.is_none() => false,
            ([Some(width), Some(height)], _) | ([None, None], Some([width, height])) => {
                pictures::is_large(width, height)
            }
            ([Some(shown), None], Some([width, height])) => pictures::is_large(shown, shown * height / width),
            ([None, Some(shown)], Some([width, height])) => pictures::is_large(shown * width / height, shown),
            ([Some(side), None] | [None, Some(side)], None) => pictures::is_large(side, side),
            ([None, None], None) => {
                let names = ["src", "alt", "class", "id"].map(|key| element.get(key).unwrap_or_default()).join(" ");
                let names = names.to_ascii_lowercase().replace("sealed", "");
                !ORNAMENTS.split(' ').any(|ornament| names.contains(ornament))
            }
        }
    }

    /// `None` unless it is in a numbered list. Within that, `None` if its number cannot be worked out.
    fn count_item(&mut self, at: usize) -> Option<Option<String>> {
        let list = self.elements.find("ol ul menu", "").filter(|&list| list < at).or(at.checked_sub(1))?;
        let [list, item] = self.elements.open.get_disjoint_mut([list, at]).ok()?;
        item.style("display").is_none_or(|it| it == LIST_ITEM).then_some(())?;
        let number = |element: &Element, key| element.get(key).and_then(|value| value.trim().parse::<u32>().ok());
        let styled = |element: &Element, property, usual| {
            changes(element, property, usual).find(|it| it.0 == LIST_ITEM).map(|it| it.1)
        };
        let step = styled(item, "counter-increment", 1).unwrap_or(if list.get("reversed").is_some() { -1 } else { 1 });
        let first = match styled(list, "counter-reset", 0) {
            Some(before) => before.saturating_add(step).try_into().ok(),
            None => number(list, "start").or(step.try_into().ok()),
        };
        let own = styled(item, "counter-set", 0).and_then(|own| own.try_into().ok()).or(number(item, "value"));
        list.count = own.or(list.count.map_or(first, |last| last.checked_add_signed(step)));
        let is_ordered = list.name == "ol";
        let style =
            [&*item, list].into_iter().find_map(|it| it.style("list-style").or(it.get("type").filter(|_| is_ordered)));
        let style = style.and_then(|style| style.split(' ').find(|word| !word.ends_with("side")));
        let style = style.or(is_ordered.then_some("1"))?;
        let format = numerals::beginning_with(style);
        let has_numbers = match is_ordered {
            true => !is_one_of("none disc circle square", style),
            false => {
                ["decimal", "lower-", "upper-"].iter().any(|start| style.starts_with(start))
                    || is_one_of(FOREIGN_NUMBERS, style)
            }
        };
        has_numbers.then(|| list.count.and_then(|count| Some(numerals::spelled_in_columns(count, format)? + ".")))
    }

    fn end(&mut self, name: &str) {
        let bounds = if is_one_of("table template", name) { "" } else { "table" };
        match self.elements.find(name, bounds) {
            _ if is_one_of("body html", name) => {}
            // As in `<b><p></b>`, where the paragraph goes on.
            Some(at) if is_one_of(OTHER_STARTS, name) && self.elements.open[at + 1..].iter().any(is_block) => {
                self.elements.remove(at);
                self.prose.look = self.elements.look();
            }
            Some(at) => self.close_to(at),
            None if name == "br" && !self.elements.is_gone() => self.prose.break_line(),
            None if is_one_of(BLOCKS, name) && !self.elements.is_gone() => self.prose.gap(Gap::Paragraph),
            None => {}
        }
    }

    fn close_to(&mut self, depth: usize) {
        self.add_ends(depth);
        let closed = self.elements.open.split_off(depth);
        let is_cell = closed.iter().any(|it| is_one_of("td th", &it.name));
        for element in closed.iter().rev().filter(|element| !element.is_gone) {
            self.prose.look = element.look;
            if element.is_apart {
                self.prose.gap(Gap::Space);
            }
            match &*element.name {
                "tr" => self.prose.break_row(),
                "rt" | "textarea" | "button" => self.prose.gap(Gap::Space),
                "select" => {
                    let options = std::mem::take(&mut self.options);
                    let usual =
                        options.first().filter(|_| options.iter().all(|it| !it.1) && element.get("multiple").is_none());
                    for (entry, _) in options.iter().filter(|(_, is_chosen)| *is_chosen).chain(usual) {
                        self.write(|prose| prose.plain_words(&format!(" {entry} ")));
                    }
                }
                name if is_block(element) => {
                    self.number.take_if(|_| name == "li" || element.style("display") == Some(LIST_ITEM));
                    self.prose.gap(Gap::Paragraph);
                }
                _ => {}
            }
        }
        // A browser draws their line on into the next paragraph.
        self.elements
            .reopen(closed.into_iter().skip(1).filter(|it| is_one_of("s strike", &it.name) && !is_cell).take(1));
        self.prose.look = self.elements.look();
    }
}

fn is_block(element: &Element) -> bool {
    is_one_of(BLOCKS, &element.name)
        || element
            .style("display")
            .is_some_and(|display| is_one_of("block flex grid flow-root list-item table table-row", display))
}
