//! The one parser of citations: for documents, queries, names, titles and details.
//!
//! A citation is a volume, a reporter and a page, in whichever order and spelling. One whose reporter is not in
//! `reporters.txt` is found by its shape, and [says so](Citation::is_known).

mod context;
mod dockets;
mod forms;
mod interruptions;
mod pages;
mod reporters;
mod tokens;
mod written;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(crate) use self::context::find_unreported;
pub use self::dockets::{Docket, find_dockets};
use self::forms::{Parser, Style};
use crate::courts::Forum;

/// One volume of a reporter. In a court's own numbering, such as `2021 CO 17`, it is a year.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Volume {
    /// The same for all its spellings: `sct` for `S. Ct.` and `Sup.Ct.`
    pub reporter: String,
    /// Its number.
    pub number: u32,
}

/// Where a case is reported.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Citation {
    /// The book.
    pub volume: Volume,
    /// `None` until the reporter is printed, as in `566 U. S. ___`.
    pub page: Option<u32>,
    paging: Paging,
    is_known: bool,
}

/// One volume may have the pages `24`, `xxiv` and `24(A)`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Paging {
    Plain,
    Roman,
    /// In a table of unreported decisions.
    Lettered(char),
}

/// A place where a text cites a case. Ranges count bytes.
#[derive(Clone)]
pub struct Cited {
    /// From the volume to the page.
    pub range: Range<usize>,
    /// Where the pages that it points at end, as in `156, 162–63` and `17, ¶ 4`.
    pub pinned_end: usize,
    /// As it is written, on one line and without star pages: `566 U.S. 156`.
    pub written: String,
    /// `None` for a case of the same volume that is cited as `ante` or `post`.
    pub citation: Option<Citation>,
    /// The other half of `5 U.S. (1 Cranch) 137`, or what `1 Cranch 137` is in the U.S. Reports.
    pub other_half: Option<Citation>,
    /// In lower case, what ends the page in `110001-U` and `1201(A)`.
    pub suffix: Option<String>,
    /// The case's name, which parallel citations share.
    pub parties: Option<Parties>,
    /// When it was decided.
    pub year: Option<u16>,
    /// The month and day, if it gives them.
    pub day: Option<(u8, u8)>,
    /// What it and its parallel citations say of the court.
    pub forum: Forum,
    /// Its page lists many decisions, as in `141(A)` or before `(table)`, so it does not name one case.
    pub is_in_table: bool,
    /// It follows "Cite as", so it is the document's own.
    pub is_own: bool,
}

/// The name of a case, where a text has it.
#[derive(Clone)]
pub struct Parties {
    /// Without the comma after it.
    pub range: Range<usize>,
    /// On one line: `Lafler v. Cooper`.
    pub text: String,
}

impl Citation {
    /// The first one in a detail. `None` if its form is not understood.
    pub fn parse(text: &str) -> Option<Self> {
        find_typed_citations(text).into_iter().find_map(|cited| cited.citation)
    }

    /// The same for all its spellings: `566 us 156`.
    pub fn key(&self) -> Option<String> {
        let key = format!("{} {} {}", self.volume.number, self.volume.reporter, self.page_word()?);
        Some(if let Paging::Lettered(letter) = self.paging { format!("{key}({letter})") } else { key })
    }

    /// Its page without a table's letter: `24`, or `r24` for `xxiv`.
    pub fn page_word(&self) -> Option<String> {
        self.page.map(|page| if self.paging == Paging::Roman { format!("r{page}") } else { page.to_string() })
    }

    /// Whether its reporter is a known one. If not, it equals only what has the same letters, and may be no case at all.
    pub fn is_known(&self) -> bool {
        self.is_known
    }

    /// Whether its reporter has the cases of the Supreme Court of the United States.
    pub(crate) fn is_of_supreme_court(&self) -> bool {
        reporters::is_of_supreme_court(&self.volume.reporter)
    }

    pub(crate) fn blank(volume: Volume) -> Self {
        Self { volume, page: None, paging: Paging::Plain, is_known: true }
    }
}

impl Cited {
    /// Its citation, and then the other half if it has one.
    pub fn citations(&self) -> impl Iterator<Item = &Citation> + Clone {
        self.citation.iter().chain(&self.other_half)
    }
}

/// The citations in a document's text, in order, with the names and years of their cases.
pub fn find_citations(text: &str) -> Vec<Cited> {
    let tokens = tokens::of(text);
    let mut found = Parser { tokens: &tokens, style: Style::Prose }.all();
    context::add(text, &mut found);
    found
}

/// Those in a query, a name, a title or a detail, where capitals and spaces count for less, and a volume may stand
/// alone. Names and years are not read.
pub fn find_typed_citations(text: &str) -> Vec<Cited> {
    if !may_have_reference(text) {
        return Vec::new();
    }
    Parser { tokens: &tokens::of(text), style: Style::Typed }.all()
}

/// Parts citations that are given as one text, at semicolons and between reports. Nothing else is changed or dropped.
pub fn split_citations(text: &str) -> Vec<String> {
    let mut parts = Vec::new();
    for run in text.split(';') {
        let starts = find_typed_citations(run).into_iter().skip(1).map(|cited| cited.range.start);
        let mut from = 0;
        for start in starts.chain([run.len()]) {
            let part = run[std::mem::replace(&mut from, start)..start].trim_end().trim_end_matches(" and");
            let is_between = |one: char| one.is_whitespace() || ",|/[".contains(one);
            let part = part.trim_end_matches(is_between);
            // The brackets of `[2019] UKSC 5` are its own.
            let has_own_brackets = part.contains("] ");
            parts.push(part.trim_start_matches(|one| is_between(one) && !(one == '[' && has_own_brackets)).to_owned());
        }
    }
    parts.retain(|part| !part.is_empty());
    parts
}

/// Whether a number is followed by a word, or a word is there that can begin a citation or a docket number. A device asks
/// of every name and title, nearly all of which have neither, and this is much quicker than cutting them into tokens.
fn may_have_reference(text: &str) -> bool {
    if !text.bytes().any(|byte| byte.is_ascii_digit()) {
        return false;
    }
    let class = |byte: &u8| (byte.is_ascii_digit(), byte.is_ascii_alphabetic());
    let mut follows_number = false;
    !text.is_ascii()
        || text.as_bytes().chunk_by(|one, next| class(one) == class(next)).any(|run| {
            if !run[0].is_ascii_alphabetic() {
                follows_number = run[0].is_ascii_digit() || follows_number && !matches!(run[0], b'.' | b',');
                return false;
            }
            let is = |word: &&str| run.eq_ignore_ascii_case(word.as_bytes());
            std::mem::take(&mut follows_number) && !is(&"no") || ["t", "tc"].iter().chain(dockets::spellings()).any(is)
        })
}
