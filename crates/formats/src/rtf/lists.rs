//! Works out the numbers of paragraphs for a file that has only the rules for them. Most programs write them out too.

use std::collections::HashMap;

use rtf_grimoire::tokenizer::Token;

use crate::numerals::spelled;

const LEVELS: usize = 9;
/// By `\levelnfc`.
const FORMATS: [(i32, &str); 11] = [
    (0, "decimal"),
    (1, "upperRoman"),
    (2, "lowerRoman"),
    (3, "upperLetter"),
    (4, "lowerLetter"),
    (5, "ordinal"),
    (6, "cardinalText"),
    (7, "ordinalText"),
    (22, "decimalZero"),
    (23, "bullet"),
    (255, "none"),
];

/// What a paragraph says of its number.
#[derive(Clone, Copy, Default)]
pub struct Membership {
    pub list: Option<i32>,
    pub level: u32,
    /// It is numbered as Word did before 1997, which is not worked out.
    pub is_old: bool,
}

#[derive(Default)]
pub struct Lists {
    definitions: HashMap<i32, Definition>,
    /// By the number that paragraphs give.
    uses: HashMap<i32, Use>,
    /// What is being read. Each gives its id last.
    levels: Vec<Level>,
    open_use: Option<Use>,
    is_in_pattern: bool,
}

struct Definition {
    levels: Vec<Level>,
    counts: [Option<u32>; LEVELS],
}

#[derive(Default)]
struct Use {
    definition: i32,
    /// Where it starts each level anew, until its first paragraph.
    starts: Vec<Option<u32>>,
    has_own_formats: bool,
}

#[derive(Default)]
struct Level {
    start: u32,
    format: i32,
    /// Its length, and then letters, among which one below 9 stands for the number of that level.
    pattern: Vec<char>,
    is_legal: bool,
    never_restarts: bool,
}

impl Lists {
    /// Takes every token of the file.
    pub fn note(&mut self, token: &Token) {
        let pattern = self.levels.last_mut().filter(|_| self.is_in_pattern).map(|level| &mut level.pattern);
        match (token, pattern) {
            (Token::EndGroup, _) => self.is_in_pattern = false,
            (Token::Text(text), Some(pattern)) => pattern.extend(text.iter().copied().map(char::from)),
            (Token::ControlWord { name, arg: Some(byte) }, Some(pattern)) if name == "'" => {
                pattern.push(char::from(*byte as u8));
            }
            (Token::ControlWord { name, .. }, Some(pattern)) if name == "u" => {
                pattern.push(char::REPLACEMENT_CHARACTER)
            }
            (Token::ControlWord { name, arg }, _) => self.obey(name, arg.unwrap_or(0)),
            _ => {}
        }
    }

    fn obey(&mut self, word: &str, number: i32) {
        match (word, &mut self.open_use, self.levels.last_mut()) {
            ("listoverride", ..) => self.open_use = Some(Use::default()),
            ("listid", Some(own), _) => own.definition = number,
            ("lfolevel", Some(own), _) => own.starts.push(None),
            ("levelstartat", Some(own), _) => {
                own.starts.last_mut().into_iter().for_each(|start| *start = number.try_into().ok());
            }
            ("listoverrideformat", Some(own), _) => own.has_own_formats = true,
            ("ls", own @ Some(_), _) => self.uses.extend(own.take().map(|own| (number, own))),
            (_, Some(_), _) => {}
            ("listid", ..) => {
                let levels = std::mem::take(&mut self.levels);
                self.definitions.insert(number, Definition { levels, counts: [None; LEVELS] });
            }
            ("listlevel", ..) => self.levels.push(Level { start: 1, ..Level::default() }),
            ("levelstartat", _, Some(level)) => level.start = number.try_into().unwrap_or(0),
            ("levelnfc" | "levelnfcn", _, Some(level)) => level.format = number,
            ("levellegal", _, Some(level)) => level.is_legal = number != 0,
            ("levelnorestart", _, Some(level)) => level.never_restarts = number != 0,
            ("leveltext", ..) => self.is_in_pattern = true,
            _ => {}
        }
    }

    /// Counts a paragraph, and returns what stands before it. `None` if it has a number that cannot be worked out.
    pub fn next(&mut self, member: Membership) -> Option<String> {
        let Some(own) = member.list.and_then(|list| self.uses.get_mut(&list)) else {
            return (!member.is_old).then(String::new);
        };
        let Definition { levels, counts } = self.definitions.get_mut(&own.definition)?;
        let at = member.level as usize % LEVELS;
        let format =
            |at: usize| Some(FORMATS.iter().find(|it| levels.get(at).is_some_and(|own| own.format == it.0))?.1);
        let level = levels.get(at)?;
        let start = |at: usize| levels.get(at).map_or(1, |level| level.start);
        let restart = own.starts.get_mut(at).and_then(Option::take);
        counts[at] = Some(restart.or(counts[at].map(|count| count.saturating_add(1))).unwrap_or(level.start));
        (0..at).for_each(|above| _ = counts[above].get_or_insert(start(above)));
        for (count, below) in counts.iter_mut().zip(&*levels).skip(at + 1) {
            count.take_if(|_| !below.never_restarts);
        }
        if format(at)? == "bullet" {
            return Some("•".into());
        }
        let (&length, letters) = level.pattern.split_first().filter(|_| !own.has_own_formats)?;
        let shown = letters.iter().take(length as usize).map(|&letter| match letter as usize {
            above @ ..LEVELS => {
                spelled(counts[above].unwrap_or(start(above)), if level.is_legal { "decimal" } else { format(above)? })
            }
            // The rest take a font or a code page.
            _ => (letter.is_ascii() || "§¶".contains(letter)).then(|| letter.into()),
        });
        shown.collect()
    }
}
