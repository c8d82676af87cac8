//! Rich text (`.rtf`), by the conventions for a reader in its specification, version 1.9.1.

use std::collections::HashMap;

use encoding_rs::{Encoding, MACINTOSH, WINDOWS_1252};
use rtf_grimoire::tokenizer::{Token, read_token};

use crate::prose::{Gap, Look, Prose};

/// Groups with no words of the document's. So is any other that is marked with `\*` and is not known here.
const UNSEEN: &str = "colortbl filetbl info listoverridetable listtable nonesttables nonshppict pict pntxta pntxtb \
    revtbl rsidtbl shprslt sp stylesheet tc xe";
const ASIDES: &str = "annotation footer footerf footerl footerr footnote header headerf headerl headerr";
const LETTERS: &str = "bullet • emdash — endash – ldblquote “ lquote ‘ rdblquote ” rquote ’";
/// A font's `\fcharset`, and its code page.
#[rustfmt::skip]
const CHARSETS: [(i32, u16); 15] = [
    (0, 1252), (77, 10000), (128, 932), (129, 949), (134, 936), (136, 950), (161, 1253), (162, 1254),
    (163, 1258), (177, 1255), (178, 1256), (186, 1257), (204, 1251), (222, 874), (238, 1250),
];

/// What a group inherits, and what is put back at its end.
#[derive(Clone, Copy, Default)]
struct Group {
    is_unseen: bool,
    is_aside: bool,
    is_font_table: bool,
    is_hidden: bool,
    is_deleted: bool,
    look: Look,
    font: Option<i32>,
    /// How many characters follow a Unicode one, for readers that cannot show it. Usually one.
    stand_ins: Option<usize>,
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
    footnotes: usize,
}

pub fn read(mut file: &[u8], prose: &mut Prose) -> Option<()> {
    let mut reader = Reader::default();
    file = &file[file.iter().position(|&byte| byte == b'{')?..];
    while let Ok((rest, token)) = read_token(file) {
        reader.take(token);
        file = if reader.outer.is_empty() { &[] } else { rest };
    }
    reader.flush();
    prose.is_partial |= !reader.outer.is_empty();
    reader.prose.into_iter().for_each(|part| prose.append(part.finish()));
    Some(())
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
                self.stand_ins_left = 0;
                self.outer.push(self.group);
            }
            Token::EndGroup => {
                self.flush();
                (self.group, self.stand_ins_left) = (self.outer.pop().unwrap_or_default(), 0);
            }
        }
    }

    fn obey(&mut self, word: &str, number: Option<i32>) {
        self.flush();
        let (is_optional, is_on) = (std::mem::take(&mut self.follows_star), number != Some(0));
        match word {
            "par" | "sect" | "page" | "shptxt" => self.write(|prose| prose.gap(Gap::Paragraph)),
            "line" => self.write(Prose::break_line),
            "tab" => self.write(|prose| prose.gap(Gap::Tab)),
            "emspace" | "enspace" | "qmspace" => self.write(|prose| prose.gap(Gap::Space)),
            "super" | "sub" | "nosupersub" => self.group.look.is_raised = word == "super" && is_on,
            "strike" | "striked" => self.group.look.is_struck = is_on,
            "cell" | "nestcell" => self.write(Prose::break_cell),
            "trowd" | "row" | "nestrow" => self.write(Prose::break_row),
            "chftn" => {
                self.footnotes += usize::from(!self.group.is_aside);
                let label = self.footnotes.to_string();
                self.write(|prose| prose.mark(&label));
            }
            "uc" => self.group.stand_ins = number.and_then(|count| count.try_into().ok()),
            "v" => self.group.is_hidden = is_on,
            "deleted" => self.group.is_deleted = is_on,
            "plain" => {
                self.group =
                    Group { is_hidden: false, is_deleted: false, look: Look::default(), font: None, ..self.group }
            }
            "f" => self.group.font = number,
            "fonttbl" => self.group.is_font_table = true,
            "fcharset" => {
                let page = CHARSETS.iter().find(|(charset, _)| Some(*charset) == number);
                self.fonts.extend(self.group.font.zip(page.and_then(|&(_, page)| codepage::to_encoding(page))));
            }
            "mac" => self.code_page = Some(MACINTOSH),
            "ansicpg" => self.code_page = number.and_then(|page| codepage::to_encoding(page as u16)),
            // It holds the text of a box.
            "shpinst" => {}
            _ if ASIDES.split(' ').any(|aside| aside == word) => {
                self.group.is_aside = true;
                self.write(|prose| prose.gap(Gap::Paragraph));
                self.write(|prose| prose.words(if word == "annotation" { "Comment: " } else { "" }));
            }
            _ if is_optional || UNSEEN.split(' ').any(|unseen| unseen == word) => self.group.is_unseen = true,
            _ => {
                let letter = LETTERS.split(' ').skip_while(|name| *name != word).nth(1);
                self.write(|prose| prose.words(letter.unwrap_or_default()));
            }
        }
    }

    fn add_bytes(&mut self, bytes: &[u8]) {
        let (stand_ins, bytes) = bytes.split_at(self.stand_ins_left.min(bytes.len()));
        self.stand_ins_left -= stand_ins.len();
        if !bytes.is_empty() && !self.units.is_empty() {
            self.flush();
        }
        if !self.group.is_unseen {
            self.bytes.extend(bytes);
        }
    }

    fn flush(&mut self) {
        let of_font = self.group.font.and_then(|font| self.fonts.get(&font).copied());
        let (bytes, units) = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.units));
        let text = of_font.or(self.code_page).unwrap_or(WINDOWS_1252).decode_without_bom_handling(&bytes).0;
        self.write(|prose| prose.words(&text));
        self.write(|prose| prose.words(&String::from_utf16_lossy(&units)));
    }

    fn write(&mut self, write: impl FnOnce(&mut Prose)) {
        let Group { is_unseen, is_aside, is_font_table, is_hidden, is_deleted, look, .. } = self.group;
        if !(is_unseen || is_font_table || is_hidden || is_deleted) {
            let prose = &mut self.prose[usize::from(is_aside)];
            prose.look = look;
            write(prose);
        }
    }
}
