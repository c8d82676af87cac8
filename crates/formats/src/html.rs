//! Web pages, and the fragments of them that courts' sites and mail programs save.

use html5gum::{DefaultEmitter, StartTag, Token, Tokenizer};

use crate::prose::{Gap, Look, Prose};

const BLOCKS: &str = "address article aside blockquote body caption center dd details div dl dt fieldset figcaption \
    figure footer form h1 h2 h3 h4 h5 h6 header hr html legend li main nav ol option p pre section summary table ul";
/// A page may begin with one of these too.
const OTHER_STARTS: &str = "a b br em font head i img link meta script span strong style title u";
const UNSEEN: &str = "iframe noembed noframes script style template title xml";
/// They have no end, or need none.
const UNCLOSED: &str = "area base body br col dd dt embed hr html img input li link meta option source track wbr";

fn is_one_of(names: &str, name: &[u8]) -> bool {
    names.split(' ').any(|one| one.as_bytes().eq_ignore_ascii_case(name))
}

/// Whether the first thing in it is one of HTML's tags.
pub fn begins(start: &[u8]) -> bool {
    // Word saves pages as UTF-16 too.
    if !matches!(start, [b'<', ..] | [0xff, 0xfe, ..] | [0xfe, 0xff, ..]) {
        return false;
    }
    let start = encoding_rs::UTF_8.decode(&start[..start.len().min(4096)]).0.to_ascii_lowercase();
    let mut rest = start.trim_start();
    while let Some((_, end)) = [("<?", "?>"), ("<!--", "-->")].iter().find(|(opening, _)| rest.starts_with(opening)) {
        rest = rest.split_once(end).map_or("", |(_, after)| after.trim_start());
    }
    let mut words = rest.strip_prefix('<').unwrap_or_default().split([' ', '\t', '\r', '\n', '/', '>']);
    match words.next().unwrap_or_default() {
        "!doctype" => words.next() == Some("html"),
        name => is_one_of(BLOCKS, name.as_bytes()) || is_one_of(OTHER_STARTS, name.as_bytes()),
    }
}

pub fn read(file: &[u8], prose: &mut Prose) -> Option<()> {
    lanternfold_text::decode(file).map(|decoded| read_text(&decoded.text, prose))
}

pub fn read_text(page: &str, prose: &mut Prose) {
    let mut emitter = DefaultEmitter::default();
    emitter.naively_switch_states(true);
    let ([mut unseen, mut struck, mut raised], mut is_preformatted) = (<[Within; 3]>::default(), false);
    for Ok(token) in Tokenizer::new_with_emitter(page, emitter) {
        if unseen.has(&token, is_unseen) {
            continue;
        }
        prose.look.is_struck = struck.has(&token, is_struck);
        prose.look.is_raised = raised.has(&token, |tag| is_one_of("sup", &tag.name));
        let (name, is_start) = match token {
            Token::String(text) => {
                let add = if is_preformatted { Prose::lines } else { Prose::words };
                add(prose, &String::from_utf8_lossy(&text));
                continue;
            }
            Token::StartTag(tag) => (tag.name, true),
            Token::EndTag(tag) => (tag.name, false),
            _ => continue,
        };
        match &name[..] {
            b"br" => prose.break_line(),
            b"tr" => prose.break_row(),
            b"td" | b"th" if is_start => prose.break_cell(),
            name if is_one_of(BLOCKS, name) => prose.gap(Gap::Paragraph),
            _ => {}
        }
        if name[..] == *b"pre" {
            is_preformatted = is_start;
        }
    }
    // Where it was never closed, a browser would have guessed at its end.
    prose.is_partial |= unseen.0.is_some();
    prose.look = Look::default();
}

/// The outermost open element of some kind, and how many of its name are open.
#[derive(Default)]
struct Within(Option<(Vec<u8>, usize)>);

impl Within {
    /// Takes the next token, and says whether it is a part of such an element.
    fn has(&mut self, token: &Token, is_of_kind: fn(&StartTag<()>) -> bool) -> bool {
        match (&mut self.0, token) {
            (None, Token::StartTag(tag)) if !tag.self_closing && is_of_kind(tag) => {
                self.0 = Some((tag.name.to_vec(), 1));
            }
            (None, _) => return false,
            (Some((name, open)), Token::StartTag(tag)) if *tag.name == *name => *open += 1,
            (Some((name, open)), Token::EndTag(tag)) if *tag.name == *name => *open -= 1,
            _ => {}
        }
        self.0.take_if(|(_, open)| *open == 0);
        true
    }
}

fn has_style(tag: &StartTag<()>, wanted: &str) -> bool {
    let style = tag.attributes.get(&b"style"[..]);
    style.is_some_and(|style| String::from_utf8_lossy(style).to_ascii_lowercase().replace(' ', "").contains(wanted))
}

fn is_struck(tag: &StartTag<()>) -> bool {
    is_one_of("del s strike", &tag.name) || has_style(tag, "line-through") && !is_one_of(UNCLOSED, &tag.name)
}

fn is_unseen(tag: &StartTag<()>) -> bool {
    let is_hidden = tag.attributes.contains_key(&b"hidden"[..]) || has_style(tag, "display:none");
    is_one_of(UNSEEN, &tag.name) || is_hidden && !is_one_of(UNCLOSED, &tag.name)
}
