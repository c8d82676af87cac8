//! Lays out the text of every format in one way.

use std::borrow::Cow;
use std::ops::Range;

use lanternfold_text::Decoded;

use crate::Extract;
use crate::signs::SignFont;

/// Some 5,000 pages. A small file can unpack to any length.
pub const MAX_BYTES: usize = 15 << 20;
const RAISED_DIGITS: [char; 10] = ['⁰', '¹', '²', '³', '⁴', '⁵', '⁶', '⁷', '⁸', '⁹'];

#[derive(Default)]
pub struct Prose {
    text: String,
    /// What stands before the next word, if there is one.
    gap: Gap,
    /// Whether the row of a table has taken more than a line so far.
    is_tall_row: bool,
    is_in_row: bool,
    /// Of the letters to come, and of the last one.
    pub look: Look,
    last_look: Look,
    /// Where the last raised letters are, until it is known how they read.
    raised: Option<Range<usize>>,
    /// Nothing more of this paragraph is shown.
    is_paragraph_hidden: bool,
    /// Whether the encoding of some of it had to be guessed.
    is_guessed: bool,
    is_partial: bool,
    /// How often words of a web page were left out since they are hidden.
    pub hidden_stretches: usize,
}

/// As much of the formatting as changes what the words say.
#[derive(Clone, Copy, Default)]
pub struct Look {
    pub is_hidden: bool,
    /// It cannot be worked out whether they are.
    pub may_be_hidden: bool,
    pub is_struck: bool,
    /// A footnote's mark must not lengthen the number before it, though `9th` is one word.
    pub is_raised: bool,
    /// They are moved up. That raises them only close after others, since whole lines and cells are moved so too.
    pub is_lifted: bool,
    pub font: Option<SignFont>,
}

impl Look {
    /// Whether letters that are moved up by so much are lifted. Less only evens out a line.
    pub fn lifts(points: f64) -> bool {
        points >= 2.5
    }

    /// What opens the brackets that such letters stand in, if they do.
    fn remark(self) -> Option<&'static str> {
        match (self.is_struck, self.may_be_hidden) {
            (true, _) => Some("[struck out: "),
            (_, true) => Some("[perhaps hidden: "),
            _ => None,
        }
    }
}

/// Of several gaps together, the widest counts.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gap {
    #[default]
    None,
    Space,
    Tab,
    Line,
    Paragraph,
}

impl Prose {
    /// A run of white space is one space. A soft hyphen is not seen, and would split its word.
    pub fn words(&mut self, text: &str) {
        for letter in text.chars() {
            let letter = self.look.font.map_or(letter, |font| font.sign(letter));
            match letter {
                _ if self.look.is_hidden || self.is_paragraph_hidden => {}
                _ if letter.is_whitespace() => self.gap(Gap::Space),
                '\u{ad}' | '\u{200b}' | '\u{2060}' | '\u{feff}' => {}
                _ if letter.is_control() => {}
                _ => self.letter(letter),
            }
        }
    }

    /// The same, whatever the font.
    pub fn plain_words(&mut self, text: &str) {
        let font = self.look.font.take();
        self.words(text);
        self.look.font = font;
    }

    /// Stands for something that the file's own program shows here, and marks the file as partly read.
    pub fn unread(&mut self, what: &str) {
        self.is_partial |= !self.look.is_hidden && !self.is_paragraph_hidden;
        self.plain_words(&format!(" [unread: {what}] "));
    }

    /// The text of a file or of a part of it, which may name its encoding.
    pub fn decode<'a>(&mut self, bytes: &'a [u8], encoding: Option<&str>) -> Option<Cow<'a, str>> {
        let decoded = lanternfold_text::decode_declared(bytes, encoding)?;
        // A letter that could not be read speaks for itself, if it is shown at all.
        self.is_guessed |= decoded.assumed.is_some_and(|assumed| assumed != "UTF-8");
        Some(decoded.text)
    }

    pub fn bytes(&self) -> usize {
        self.text.len()
    }

    /// Text that keeps its lines.
    pub fn lines(&mut self, text: &str) {
        for (at, line) in text.split('\n').enumerate() {
            if at > 0 {
                self.break_line();
            }
            self.words(line);
        }
    }

    pub fn paragraph(&mut self, text: &str) {
        self.gap(Gap::Paragraph);
        self.lines(text);
        self.gap(Gap::Paragraph);
    }

    pub fn gap(&mut self, gap: Gap) {
        if !self.look.is_raised {
            self.settle_raised(false);
        }
        self.gap = self.gap.max(gap);
        self.is_paragraph_hidden &= gap < Gap::Paragraph;
    }

    /// Takes back what there is of it, and leaves out the rest.
    pub fn hide_paragraph(&mut self) {
        if self.gap < Gap::Tab {
            self.text.truncate(self.text.rfind("\n\n").unwrap_or(0));
            (self.gap, self.last_look, self.raised) = (Gap::Paragraph, Look::default(), None);
        }
        self.is_paragraph_hidden = true;
    }

    /// Two in a row end a paragraph.
    pub fn break_line(&mut self) {
        self.gap = if self.gap >= Gap::Line { Gap::Paragraph } else { Gap::Line };
    }

    /// The mark of a note, both where it is called and before the note. `None` if it cannot be worked out.
    pub fn mark(&mut self, label: Option<&str>) {
        match label {
            None => self.unread("number"),
            Some("") => {}
            // Or it would be taken for a quotation's change to its word, as in `impose[d]`.
            Some(label) if label.starts_with(char::is_alphabetic) => self.plain_words(&format!(" [{label}]")),
            Some(label) => self.plain_words(&format!("[{label}]")),
        }
    }

    /// Likewise what stands before a paragraph of a list.
    pub fn number(&mut self, label: Option<&str>) {
        match label {
            None => self.unread("number"),
            Some("") => {}
            Some(label) => self.plain_words(&format!("{label} ")),
        }
    }

    /// At either end of a table's row.
    pub fn break_row(&mut self) {
        (self.gap, self.is_tall_row, self.is_in_row) = (Gap::Paragraph, false, false);
    }

    /// Short cells stand side by side, and long ones, such as the halves of a caption, below one another.
    pub fn break_cell(&mut self) {
        self.gap = if self.is_in_row && !self.is_tall_row { Gap::Tab } else { Gap::Paragraph };
    }

    pub fn append(&mut self, other: Extract) {
        self.look = Look::default();
        self.gap(Gap::Paragraph);
        other.text.trim_end().chars().for_each(|letter| self.letter(letter));
        self.gap(Gap::Paragraph);
        self.is_partial |= other.is_partial;
    }

    pub fn finish(mut self) -> Extract {
        self.settle_raised(false);
        if self.is_guessed && (Decoded { text: (&self.text).into(), assumed: Some("") }).garbled_word().is_some() {
            self.look = Look::default();
            self.gap(Gap::Paragraph);
            self.unread("some letters, in an unknown encoding");
        }
        self.text += if self.last_look.remark().is_some() { "]" } else { "" };
        Extract { text: if self.text.is_empty() { self.text } else { self.text + "\n" }, is_partial: self.is_partial }
    }

    /// Whether a letter that is the first to be raised, or the first after those, begins another word. It does in
    /// `Acme TM`, and does not in `9th` or `McKay`.
    fn is_parted(&self, letter: char) -> bool {
        let follows_digit = self.text.ends_with(|last: char| last.is_ascii_digit());
        if !self.look.is_raised {
            return follows_digit && letter.is_alphanumeric();
        }
        let follows_word = self.text.chars().rev().take_while(|last| last.is_alphabetic()).nth(2).is_some();
        let is_ordinal = follows_digit && "stnrdeoSTNRD".contains(letter);
        letter.is_alphabetic() && !is_ordinal && (follows_digit || follows_word || letter.is_uppercase())
    }

    /// Numbers that are raised by themselves stay so, as in a PDF, since they are marks or a power. Those of a fraction
    /// or among raised words are plain, and stand apart from what is before them.
    fn settle_raised(&mut self, is_before_digit: bool) {
        let Some(run) = self.raised.take() else { return };
        let (before, letters) = (&self.text[..run.start], &self.text[run.clone()]);
        let is_numerator = run.end < self.text.len() && is_before_digit;
        let raised = letters.chars().map(|letter| match letter {
            ',' | ' ' => Some(letter),
            '-' | '–' | '−' => Some('⁻'),
            _ => letter.to_digit(10).map(|digit| RAISED_DIGITS[digit as usize]),
        });
        let is_joined = before.ends_with(|last: char| !last.is_whitespace());
        match raised.collect::<Option<String>>() {
            Some(raised) if raised.contains(RAISED_DIGITS) && !is_numerator => self.text.replace_range(run, &raised),
            _ if is_joined && letters.starts_with(|first: char| first.is_ascii_digit()) => {
                self.text.insert(run.start, ' ')
            }
            _ => {}
        }
    }

    fn letter(&mut self, letter: char) {
        if self.text.len() >= MAX_BYTES {
            return self.is_partial = true;
        }
        let follows_closely = self.gap == Gap::None && !self.text.is_empty();
        self.look.is_raised |=
            self.look.is_lifted && follows_closely && (self.last_look.is_raised || !self.last_look.is_lifted);
        let (look, last) = (self.look, std::mem::replace(&mut self.last_look, self.look));
        self.is_partial |= letter == char::REPLACEMENT_CHARACTER || look.may_be_hidden;
        if look.is_raised != last.is_raised && self.is_parted(letter) {
            self.gap(Gap::Space);
        }
        let gap = std::mem::take(&mut self.gap);
        // What follows a slash tells `2 1/2` from `m²/s`.
        let goes_on = if look.is_raised { gap < Gap::Tab } else { gap == Gap::None && "/⁄".contains(letter) };
        if !(last.is_raised && goes_on && look.remark() == last.remark()) {
            self.settle_raised(gap == Gap::None && letter.is_numeric());
        }
        // Each paragraph says so for itself, since one may be quoted alone.
        let has_its_remark = look.remark() == last.remark() && gap < Gap::Paragraph;
        if last.remark().is_some() && !has_its_remark {
            self.text += "]";
        }
        if !self.text.is_empty() {
            self.text += ["", " ", "\t", "\n", "\n\n"][gap as usize];
        }
        self.text.extend(look.remark().filter(|_| !has_its_remark));
        self.is_tall_row |= self.is_in_row && gap >= Gap::Line;
        self.is_in_row = true;
        let at = self.text.len();
        self.text.push(letter);
        if look.is_raised {
            self.raised.get_or_insert(at..at).end = self.text.len();
        }
    }
}
