//! Regular expressions for the lines of a heading.

use std::sync::OnceLock;

use regex::{Captures, Regex};

/// What most lines beyond ASCII have, and no word does.
const PUNCTUATION: [char; 7] = ['§', '¶', '“', '”', '‘', '’', '—'];

/// A regular expression that is compiled at its first use, from parts that are put end to end.
macro_rules! pattern {
    ($($part:expr),+ $(,)?) => {{
        use $crate::guessing::patterns::Pattern;
        static PATTERN: std::sync::LazyLock<Pattern> = std::sync::LazyLock::new(|| Pattern::new(&[$($part),+].concat()));
        &*PATTERN
    }};
}
pub(super) use pattern;

/// A [`Regex`] with `\b` falls back on its slowest matcher at the first byte beyond ASCII. This one avoids that wherever
/// ASCII's idea of a word gives the same answer.
pub struct Pattern {
    regex: Regex,
    for_ascii_words: OnceLock<Regex>,
}

impl Pattern {
    pub fn new(source: &str) -> Self {
        Self { regex: Regex::new(source).expect("the pattern is valid"), for_ascii_words: OnceLock::new() }
    }

    pub fn captures<'a>(&self, line: &'a str) -> Option<Captures<'a>> {
        self.is_match(line).then(|| self.regex.captures(line))?
    }

    pub fn is_match(&self, line: &str) -> bool {
        if line.is_ascii() || line.contains(|c: char| !c.is_ascii() && !PUNCTUATION.contains(&c)) {
            return self.regex.is_match(line);
        }
        self.for_ascii_words.get_or_init(|| Self::new(&self.as_str().replace(r"\b", r"(?-u:\b)")).regex).is_match(line)
    }
}

impl std::ops::Deref for Pattern {
    type Target = Regex;

    fn deref(&self) -> &Regex {
        &self.regex
    }
}
