//! Rich text (`.rtf`), by the conventions for a reader in its specification, version 1.9.1.

mod lists;

use std::collections::HashMap;

use encoding_rs::{Encoding, MACINTOSH, WINDOWS_1252};
use rtf_grimoire::tokenizer::{Token, read_token};

use self::lists::{Lists, Membership};
use crate::fields::Field;
use crate::prose::{Gap, Look, Prose};
use crate::signs::SignFont;
use crate::{numerals, pictures};

/// Groups with no words of the document's. So is any other that is marked with `\*` and is not known here.
const UNSEEN: &str = "filetbl info listoverridetable listtable nonesttables nonshppict pntxta pntxtb revtbl \
    rsidtbl shprslt stylesheet tc xe";
/// Groups whose own text is data, though what is within them may be shown.
const WRAPPERS: &str = "do formfield pict shpinst shppict sp upr";
/// And the groups within those that are.
const WRAPPED: &str = "dptxbxtext shptxt ud";
/// How the words for the formats of notes' numbers end.
const NOTE_FORMATS: &str = "nar decimal nalc lowerLetter nauc upperLetter nrlc lowerRoman nruc upperRoman nchi chicago";
/// A form's field has this result if it is left as it was.
const UNCHANGED: u32 = 25;
const LONGEST_FONT_NAME: usize = 64;
const ASIDES: &str = "annotation footer footerf footerl footerr footnote header headerf headerl headerr";
const LETTERS: &str = "bullet • emdash — endash – ldblquote “ lquote ‘ rdblquote ” rquote ’";
/// A font's `\fcharset`, and its code page.
#[rustfmt::skip]
const CHARSETS: [(i32, u16); 15] = [
    (0, 1252), (77, 10000), (128, 932), (129, 949), (134, 936), (136, 950), (161, 1253), (162, 1254),
    (163, 1258), (177, 1255), (178, 1256), (186, 1257), (204, 1251), (222, 874), (238, 1250),
];

/// What a group's text is.
#[derive(Clone, Copy, Default, PartialEq)]
enum Purpose {
    #[default]
    Words,
    Unseen,
    Data,
    FontNames,
    Colours,
    FieldCode,
    Entry,
}

/// How footnotes or endnotes are numbered.
#[derive(Default)]
struct Notes {
    start: Option<u32>,
    format: Option<&'static str>,
    restarts_in_section: bool,
    restarts_on_page: bool,
    count: u32,
}

/// What a group inherits, and what is put back at its end.
#[derive(Clone, Copy, Default)]
struct Group {
    purpose: Purpose,
    is_aside: bool,
    /// It is a header or a footer, where a picture is a letterhead.
    is_margin: bool,
    is_picture: bool,
    /// How many fields are open.
    fields: usize,
    is_deleted: bool,
    look: Look,
    font: Option<i32>,
    /// The places in the table of colours of its letters, their shading and their highlight.
    colours: [Option<u32>; 3],
    /// How many characters follow a Unicode one, for readers that cannot show it. Usually one.
    stand_ins: Option<usize>,
    membership: Membership,
    /// How many notes and text boxes it is within, and whether the paragraph around the innermost had its number.
    stories: usize,
    was_begun: bool,
}

#[derive(Default)]
struct Reader {
    group: Group,
    outer: Vec<Group>,
    /// The body, and the notes.
    prose: [Prose; 2],
    code_page: Option<&'static Encoding>,
    fonts: HashMap<i32, &'static Encoding>,
    /// Text that is not yet decoded, since one character may take several tokens. Only one of the two has any.
    bytes: Vec<u8>,
    units: Vec<u16>,
    stand_ins_left: usize,
    follows_star: bool,
    font_names: HashMap<i32, String>,
    usual_font: Option<i32>,
    /// Red, green and blue, or nothing for the automatic colour. The last is still being read.
    colours: Vec<[Option<u32>; 3]>,
    /// Its code page is one that browsers do not know, such as that of MS-DOS.
    is_code_page_unknown: bool,
    notes: [Notes; 2],
    /// That of the last note, and whether the next is an endnote.
    label: Option<String>,
    is_endnote_next: bool,
    fields: Vec<Field>,
    /// The open picture's width and height in twentieths of a point, and the percentages that it is scaled to.
    picture: [Option<i32>; 4],
    has_title_page: bool,
    has_facing_pages: bool,
    is_dropped_capital: bool,
    /// `None` if the file writes its paragraphs' numbers out.
    lists: Option<Lists>,
    /// Whether the open paragraph has its number.
    is_begun: bool,
}

pub fn read(mut file: &[u8], prose: &mut Prose) -> Option<()> {
    let mut reader = Reader::default();
    file = &file[file.iter().position(|&byte| byte == b'{')?..];
    // A later section may switch on the header of an earlier one.
    let has = |word: &[u8]| file.windows(word.len()).any(|window| window == word);
    (reader.has_title_page, reader.has_facing_pages) = (has(br"\titlepg"), has(br"\facingp"));
    reader.lists = (!has(br"\listtext") && !has(br"\pntext")).then(Lists::default);
    while let Ok((rest, token)) = read_token(file) {
        reader.lists.iter_mut().for_each(|lists| lists.note(&token));
        if matches!(&token, Token::ControlWord { name, .. } if name == "chftn") {
            reader.is_endnote_next = is_endnote_next(rest);
        }
        reader.take(token);
        file = if reader.outer.is_empty() { &[] } else { rest };
    }
    reader.flush();
    reader.prose.iter_mut().for_each(|prose| prose.look = Look::default());
    if !reader.outer.is_empty() {
        reader.prose[0].unread("the rest");
    }
    if reader.notes[0].restarts_on_page && reader.notes[0].count > 1 {
        reader.prose[1].unread("where the notes' numbers restart on each page");
    }
    reader.prose.into_iter().for_each(|part| prose.append(part.finish()));
    Some(())
}

/// A note says of which kind it is only after its mark.
fn is_endnote_next(mut rest: &[u8]) -> bool {
    let tokens = std::iter::from_fn(|| read_token(rest).ok().map(|(after, token)| (rest = after, token).1));
    let is = |token: &Token, word: &str| matches!(token, Token::ControlWord { name, .. } if name == word);
    tokens.take(40).skip_while(|token| !is(token, "footnote")).take(3).any(|token| is(&token, "ftnalt"))
}

impl Notes {
    /// Takes what follows `\ftn` or `\aftn`.
    fn obey(&mut self, word: &str, number: Option<u32>) {
        match word {
            "start" => self.start = number,
            "restart" | "rstpg" | "rstcont" => {
                (self.restarts_in_section, self.restarts_on_page) = (word == "restart", word == "rstpg")
            }
            _ => self.format = NOTE_FORMATS.split(' ').skip_while(|own| *own != word).nth(1).or(self.format),
        }
    }

    fn next(&mut self, usual_format: &str) -> Option<String> {
        self.count += 1;
        numerals::spelled(self.start.unwrap_or(1).saturating_add(self.count - 1), self.format.unwrap_or(usual_format))
    }
}

impl Reader {
    fn take(&mut self, token: Token) {
        match token {
            Token::Newline(_) | Token::ControlBin(_) => {}
            Token::Text(text) => self.add_bytes(&text),
            Token::ControlWord { name, arg: Some(byte) } if name == "'" => self.add_bytes(&[byte as u8]),
            Token::ControlSymbol(symbol @ ('\\' | '{' | '}')) => self.add_bytes(&[symbol as u8]),
            Token::ControlSymbol('~') => self.add_bytes(b" "),
            Token::ControlSymbol('_') => self.add_bytes(b"-"),
            Token::ControlSymbol('\n' | '\r') => self.obey("par", None),
            Token::ControlSymbol(symbol) => self.follows_star = symbol == '*',
            Token::ControlWord { name, arg: Some(unit) } if name == "u" => {
                if !self.bytes.is_empty() {
                    self.flush();
                }
                self.units.push(unit as u16);
                self.stand_ins_left = self.group.stand_ins.unwrap_or(1);
            }
            Token::ControlWord { name, arg } => self.obey(&name, arg),
            Token::StartGroup => {
                self.flush();
                self.stand_ins_left = 0;
                self.outer.push(self.group);
            }
            Token::EndGroup => {
                self.flush();
                let outer = self.outer.pop().unwrap_or_default();
                for field in self.fields.split_off(outer.fields.min(self.fields.len())) {
                    self.write(|prose| field.write(prose));
                }
                if self.group.is_picture && !outer.is_picture {
                    self.end_picture();
                }
                if self.group.stories > outer.stories {
                    self.is_begun = self.group.was_begun;
                }
                (self.group, self.stand_ins_left) = (outer, 0);
            }
        }
    }

    fn obey(&mut self, word: &str, number: Option<i32>) {
        self.flush();
        let (is_optional, is_on) = (std::mem::take(&mut self.follows_star), number != Some(0));
        let count = number.and_then(|number| u32::try_from(number).ok());
        let is_in = |words: &str| words.split(' ').any(|own| own == word);
        match word {
            // They are in a group of their own, and speak of the paragraph around it. Level 11 is a bullet.
            "pnlvlbody" | "pnlvl" if let Some(outer) = self.outer.last_mut() => {
                outer.membership.is_old = count < Some(11)
            }
            _ if self.group.purpose == Purpose::Unseen => {}
            "pard" => self.group.membership = Membership::default(),
            "ls" => self.group.membership.list = number,
            "ilvl" => self.group.membership.level = count.unwrap_or(0),
            "listtext" | "pntext" => {}
            "par" if std::mem::take(&mut self.is_dropped_capital) => {}
            "par" => {
                self.begin();
                self.end(|prose| prose.gap(Gap::Paragraph));
            }
            "page" | "column" => self.write(|prose| prose.gap(Gap::Paragraph)),
            "sect" => {
                self.notes.iter_mut().filter(|notes| notes.restarts_in_section).for_each(|notes| notes.count = 0);
                self.end(|prose| prose.gap(Gap::Paragraph));
            }
            "dropcapli" | "dropcapt" => self.is_dropped_capital = is_on,
            "line" => self.write(Prose::break_line),
            "tab" => self.write(|prose| prose.gap(Gap::Tab)),
            "emspace" | "enspace" | "qmspace" => self.write(|prose| prose.gap(Gap::Space)),
            "super" | "sub" | "nosupersub" => self.group.look.is_raised = word == "super" && is_on,
            "up" | "dn" => {
                self.group.look.is_lifted = word == "up" && Look::lifts(f64::from(number.unwrap_or(6)) / 2.0)
            }
            "strike" | "striked" => self.group.look.is_struck = is_on,
            "cell" | "nestcell" => self.end(Prose::break_cell),
            "trowd" | "row" | "nestrow" => self.write(Prose::break_row),
            "chftn" => {
                if !self.group.is_aside && !self.group.is_deleted {
                    let kind = usize::from(self.is_endnote_next);
                    self.label = self.notes[kind].next(["decimal", "lowerRoman"][kind]);
                }
                let label = self.label.clone();
                self.write(|prose| prose.mark(label.as_deref()));
            }
            "uc" => self.group.stand_ins = number.and_then(|count| count.try_into().ok()),
            "v" => self.group.look.is_hidden = is_on,
            "deleted" | "mvf" => self.group.is_deleted = is_on,
            "plain" => {
                self.group =
                    Group { is_deleted: false, look: Look::default(), font: None, colours: [None; 3], ..self.group }
            }
            "f" => self.group.font = number,
            "cf" => self.group.colours[0] = count,
            "chcbpat" => self.group.colours[1] = count.filter(|_| is_on),
            "highlight" => self.group.colours[2] = count.filter(|_| is_on),
            "colortbl" => (self.group.purpose, self.colours) = (Purpose::Colours, vec![[None; 3]]),
            "red" | "green" | "blue" if let Some(colour) = self.colours.last_mut() => {
                colour[usize::from(word != "red") + usize::from(word == "blue")] = count;
            }
            "deff" => self.usual_font = number,
            "fonttbl" => self.group.purpose = Purpose::FontNames,
            "cpg" => self.fonts.extend(self.group.font.zip(number.and_then(|page| codepage::to_encoding(page as u16)))),
            "fcharset" => {
                let page = CHARSETS.iter().find(|(charset, _)| Some(*charset) == number);
                self.fonts.extend(self.group.font.zip(page.and_then(|&(_, page)| codepage::to_encoding(page))));
            }
            "mac" => self.code_page = Some(MACINTOSH),
            "ansicpg" | "pc" | "pca" => {
                self.code_page = number.and_then(|page| codepage::to_encoding(page as u16));
                self.is_code_page_unknown = self.code_page.is_none() && is_on;
            }
            "field" => {
                self.fields.push(Field::default());
                self.group.fields = self.fields.len();
            }
            "fldinst" => self.group.purpose = Purpose::FieldCode,
            "ffl" | "ffres" | "ffdefres" if let Some(field) = self.fields.last_mut() => match word {
                "ffres" => field.chosen = count.filter(|&chosen| chosen != UNCHANGED),
                "ffdefres" => field.default = count,
                _ => {
                    field.entries.push(String::new());
                    self.group.purpose = Purpose::Entry;
                }
            },
            "picwgoal" => self.picture[0] = number,
            "pichgoal" => self.picture[1] = number,
            "picscalex" => self.picture[2] = number,
            "picscaley" => self.picture[3] = number,
            "object" => self.write(|prose| prose.unread("embedded file")),
            "mmath" => {
                self.write(|prose| prose.unread("formula"));
                self.group.purpose = Purpose::Unseen;
            }
            "headerf" | "footerf" if !self.has_title_page => self.group.purpose = Purpose::Unseen,
            "headerl" | "footerl" if !self.has_facing_pages => self.group.purpose = Purpose::Unseen,
            // What hangs on words that are gone is gone too, however it formats its own.
            _ if (is_in(ASIDES) || is_in(WRAPPERS))
                && (self.group.is_deleted || self.group.look.is_hidden && word != "annotation") =>
            {
                self.group.purpose = Purpose::Unseen;
            }
            _ if is_in(ASIDES) => {
                self.begin_story();
                (self.group.is_aside, self.group.is_margin) = (true, !matches!(word, "footnote" | "annotation"));
                self.write(|prose| prose.gap(Gap::Paragraph));
                self.write(|prose| prose.plain_words(if word == "annotation" { "Comment: " } else { "" }));
            }
            _ if is_in(WRAPPERS) => {
                self.group.purpose = Purpose::Data;
                self.group.is_picture |= word == "pict";
            }
            _ if is_in(WRAPPED) => {
                if word != "ud" {
                    self.begin_story();
                }
                self.group.purpose = Purpose::Words;
                self.write(|prose| prose.gap(if word == "ud" { Gap::None } else { Gap::Paragraph }));
            }
            _ if is_optional || is_in(UNSEEN) => self.group.purpose = Purpose::Unseen,
            _ if let Some((kind @ ("" | "s" | "a" | "sa"), rest)) = word.split_once("ftn") => {
                let notes = &mut self.notes[usize::from(kind.ends_with('a'))];
                notes.obey(rest, count);
                // A section says so at its own start.
                if kind.starts_with('s') && rest == "restart" {
                    notes.count = 0;
                }
            }
            _ => {
                let letter = LETTERS.split(' ').skip_while(|name| *name != word).nth(1);
                letter.inspect(|_| self.begin());
                self.write(|prose| prose.plain_words(letter.unwrap_or_default()));
            }
        }
    }

    fn add_bytes(&mut self, bytes: &[u8]) {
        let (stand_ins, bytes) = bytes.split_at(self.stand_ins_left.min(bytes.len()));
        self.stand_ins_left -= stand_ins.len();
        if !bytes.is_empty() && !self.units.is_empty() {
            self.flush();
        }
        if !matches!(self.group.purpose, Purpose::Unseen | Purpose::Data) {
            self.bytes.extend(bytes);
        }
    }

    fn end_picture(&mut self) {
        let [width, height, across, down] = std::mem::take(&mut self.picture);
        let points = |side: Option<i32>, scale: Option<i32>| {
            f64::from(side.unwrap_or(0)) * f64::from(scale.unwrap_or(100)) / 2000.0
        };
        if !self.group.is_margin && pictures::is_large(points(width, across), points(height, down)) {
            self.group.purpose = Purpose::Words;
            self.write(|prose| prose.unread("picture"));
        }
    }

    fn flush(&mut self) {
        if self.bytes.is_empty() && self.units.is_empty() {
            return;
        }
        let (bytes, units) = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.units));
        let font = self.group.font.or(self.usual_font);
        let name = font.and_then(|font| self.font_names.get(&font)).filter(|_| self.group.purpose == Purpose::Words);
        let encoding = self.group.font.and_then(|font| self.fonts.get(&font).copied()).or(self.code_page);
        let encoding = encoding.or(font.and_then(|font| self.fonts.get(&font).copied()));
        let units = String::from_utf16_lossy(&units);
        let text = match (name.and_then(|name| SignFont::named(name)), encoding) {
            (Some(font), _) => bytes.into_iter().map(char::from).chain(units.chars()).map(|it| font.sign(it)).collect(),
            (None, None) if self.is_code_page_unknown => units + &String::from_utf8_lossy(&bytes),
            (None, encoding) => units + &encoding.unwrap_or(WINDOWS_1252).decode_without_bom_handling(&bytes).0,
        };
        match (self.group.purpose, self.fields.last_mut()) {
            (Purpose::FontNames, _) => {
                let name = self.font_names.entry(font.unwrap_or_default()).or_default();
                name.extend(text.chars().take(LONGEST_FONT_NAME.saturating_sub(name.len())));
            }
            (Purpose::Colours, _) => self.colours.extend(text.matches(';').map(|_| [None; 3])),
            (Purpose::FieldCode, Some(field)) => field.code += &text,
            (Purpose::Entry, Some(field)) => field.entries.last_mut().into_iter().for_each(|entry| *entry += &text),
            (_, field) => {
                field.into_iter().for_each(|field| field.has_result |= !text.trim().is_empty());
                let colour = |place: Option<u32>| {
                    self.colours.get(place? as usize)?.iter().try_fold(0, |all, &part| Some(all << 8 | part?))
                };
                let [ink, shade, marker] = self.group.colours.map(colour);
                let is_blacked_out = marker.map_or(ink.is_some() && ink == shade, |marker| marker == ink.unwrap_or(0));
                if !text.trim().is_empty() {
                    self.begin();
                }
                self.write(|prose| prose.words(if is_blacked_out { " " } else { &text }));
            }
        }
    }

    /// Counts the paragraph and writes its number, if that is still to do.
    fn begin(&mut self) {
        if self.is_shown()
            && !std::mem::replace(&mut self.is_begun, true)
            && let Some(lists) = &mut self.lists
        {
            let label = lists.next(self.group.membership);
            self.write(|prose| {
                prose.look = Look::default();
                prose.number(label.as_deref());
            });
        }
    }

    fn begin_story(&mut self) {
        self.group.stories += 1;
        (self.group.was_begun, self.group.membership) = (std::mem::take(&mut self.is_begun), Membership::default());
    }

    fn end(&mut self, gap: fn(&mut Prose)) {
        self.is_begun &= !self.is_shown();
        self.write(gap);
    }

    fn is_shown(&self) -> bool {
        self.group.purpose == Purpose::Words && !self.group.look.is_hidden && !self.group.is_deleted
    }

    fn write(&mut self, write: impl FnOnce(&mut Prose)) {
        if self.is_shown() {
            let prose = &mut self.prose[usize::from(self.group.is_aside)];
            prose.look = self.group.look;
            write(prose);
        }
    }
}
