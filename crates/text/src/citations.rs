//! Finds citations among words: a volume, a known reporter and a page.

use std::ops::Range;
use std::sync::LazyLock;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use crate::words::Word;

/// As in `U. S. Dist. LEXIS` or `N. Y. S. 2d`.
const MOST_REPORTER_WORDS: usize = 5;
const SERIES: [&str; 4] = ["2d", "3d", "4th", "5th"];
/// Other ways to begin a reporter's name.
const SHORTER: [(&str, &str); 4] = [("supct", "sct"), ("fedapp", "fapp"), ("fedsupp", "fsupp"), ("lawed", "led")];

/// One volume of a reporter.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Volume {
    /// Its words run together, so that `S. Ct.` and `S.Ct.` are the same.
    pub(crate) reporter: String,
    pub(crate) number: u32,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Citation {
    pub volume: Volume,
    /// `None` until the reporter is printed, as in `566 U. S. ___`.
    pub page: Option<u32>,
}

pub struct Placed {
    pub citation: Citation,
    pub words: Range<usize>,
}

impl Citation {
    /// The same for all its spellings: `566 us 156`.
    pub fn key(&self) -> Option<String> {
        self.page.map(|page| format!("{} {} {page}", self.volume.number, self.volume.reporter))
    }
}

pub fn find(words: &[Word]) -> Vec<Placed> {
    let (mut found, mut at) = (Vec::new(), 0);
    while at < words.len() {
        match at_start(&words[at..]) {
            Some((citation, length)) => {
                found.push(Placed { citation, words: at..at + length });
                at += length;
            }
            None => at += 1,
        }
    }
    found
}

/// The citation that these words begin with, and how many of them it takes.
fn at_start(words: &[Word]) -> Option<(Citation, usize)> {
    let number = words[0].number()?;
    let is_page = |word: &Word| word.is_blank() || word.number().is_some();
    let page_at = 1 + words[1..].iter().take(MOST_REPORTER_WORDS + 1).position(is_page)?;
    let reporter = reporter(words[1..page_at].iter().map(|word| &*word.text).collect())?;
    Some((Citation { volume: Volume { number, reporter }, page: words[page_at].number() }, page_at + 1))
}

fn reporter(joined: String) -> Option<String> {
    static KNOWN: LazyLock<HashSet<&str>> =
        LazyLock::new(|| include_str!("reporters.txt").split_whitespace().collect());
    let shortened = SHORTER.iter().find_map(|(long, short)| Some([short, joined.strip_prefix(long)?].concat()));
    let reporter = shortened.unwrap_or(joined);
    let without_series = SERIES.iter().find_map(|series| reporter.strip_suffix(series)).unwrap_or(&reporter);
    KNOWN.contains(without_series).then_some(reporter)
}
