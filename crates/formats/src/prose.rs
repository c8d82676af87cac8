//! Lays out the text of every format in one way.

use crate::Extract;

/// Some 5,000 pages. A small file can unpack to any length.
pub const MAX_BYTES: usize = 15 << 20;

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
    pub is_partial: bool,
}

/// As much of the formatting as changes what the words say.
#[derive(Clone, Copy, Default)]
pub struct Look {
    pub is_struck: bool,
    /// A footnote's mark must not lengthen the number before it, though `9th` is one word.
    pub is_raised: bool,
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
            match letter {
                _ if letter.is_whitespace() => self.gap(Gap::Space),
                '\u{ad}' | '\u{200b}' | '\u{2060}' | '\u{feff}' => {}
                _ if letter.is_control() => {}
                _ => self.letter(letter),
            }
        }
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
        self.gap = self.gap.max(gap);
    }

    /// Two in a row end a paragraph.
    pub fn break_line(&mut self) {
        self.gap = if self.gap >= Gap::Line { Gap::Paragraph } else { Gap::Line };
    }

    /// The mark of a footnote, both where it is called and before the note.
    pub fn mark(&mut self, label: &str) {
        self.words(&format!("[{label}]"));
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
        self.text += if self.last_look.is_struck { "]" } else { "" };
        Extract { text: if self.text.is_empty() { self.text } else { self.text + "\n" }, is_partial: self.is_partial }
    }

    fn letter(&mut self, letter: char) {
        if self.text.len() >= MAX_BYTES {
            return self.is_partial = true;
        }
        let (look, last) = (self.look, std::mem::replace(&mut self.last_look, self.look));
        if look.is_raised && !last.is_raised && letter.is_ascii_digit() {
            self.gap(Gap::Space);
        }
        let gap = std::mem::take(&mut self.gap);
        // Each paragraph says so for itself, since one may be quoted alone.
        let is_still_struck = look.is_struck && last.is_struck && gap < Gap::Paragraph;
        if last.is_struck && !is_still_struck {
            self.text += "]";
        }
        if !self.text.is_empty() {
            self.text += ["", " ", "\t", "\n", "\n\n"][gap as usize];
        }
        if look.is_struck && !is_still_struck {
            self.text += "[struck out: ";
        }
        self.is_tall_row |= self.is_in_row && gap >= Gap::Line;
        self.is_in_row = true;
        self.text.push(letter);
    }
}
