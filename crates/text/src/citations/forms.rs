//! The forms that a citation takes, read from tokens. Each looks only a few tokens ahead, so the work is linear.

use super::tokens::{Kind, Token, has_only};
use super::{Citation, Cited, Paging, Volume, dockets, reporters, written};
use crate::courts::Forum;
use crate::statutes;

/// As in `U. S. Dist. LEXIS` or `Fed. Sec. L. Rep. (CCH)`.
const MOST_REPORTER_TOKENS: usize = 9;
const MOST_UNKNOWN_TOKENS: usize = 5;
const MOST_BYTES_TO_ID: usize = 160;
pub const YEARS: std::ops::Range<u32> = 1600..2100;
/// All that is written for an apostrophe.
const TICKS: &str = "'’‘ʻʼʾʿ`´′";
const DASHES: &str = "-‐‑‒–—";
pub const MONTHS: [&str; 13] =
    ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec", "sept"];
/// No reporter has these words.
const OTHER_WORDS: [&str; 10] = ["v", "vs", "no", "nos", "at", "id", "ibid", "see", "cf", "the"];

#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    Prose,
    Typed,
}

pub struct Parser<'a> {
    pub tokens: &'a [Token<'a>],
    pub style: Style,
}

/// A citation as it was read.
struct Form {
    citation: Option<Citation>,
    other_half: Option<Citation>,
    suffix: Option<String>,
    /// The place of its last token.
    last: usize,
}

struct Reporter {
    name: String,
    is_known: bool,
    last: usize,
}

impl Reporter {
    fn at(&self, number: u32, page: Option<u32>) -> Citation {
        Citation {
            volume: Volume { reporter: self.name.clone(), number },
            page,
            paging: Paging::Plain,
            is_known: self.is_known,
        }
    }
}

impl Parser<'_> {
    pub fn all(&self) -> Vec<Cited> {
        let (mut found, mut at) = (Vec::new(), 0);
        while at < self.tokens.len() {
            let form = self.form(at).or_else(|| self.same_reporter(at, found.last()?));
            let Some(Form { citation, other_half, suffix, last }) = form else {
                at += 1;
                continue;
            };
            let (written, end) = written::of(self, at, last);
            let pinned = self.pins(last);
            let is_own = matches!(&self.tokens[..at], [.., cite, r#as] if cite.is(&["cite"]) && r#as.is(&["as"]));
            let (range, pinned_end) = (self.tokens[at].start..end, end.max(self.tokens[pinned].end()));
            let is_lettered = citation.as_ref().is_some_and(|it| matches!(it.paging, Paging::Lettered(_)));
            found.push(Cited {
                range,
                pinned_end,
                written,
                citation,
                other_half,
                suffix,
                parties: None,
                year: None,
                day: None,
                forum: Forum::default(),
                is_in_table: is_lettered || self.is_called_table(pinned),
                is_own,
            });
            at = pinned + 1;
        }
        found
    }

    fn form(&self, at: usize) -> Option<Form> {
        match self.tokens[at].kind {
            Kind::Number(volume) => self.volume_first(at, volume).or_else(|| self.louisiana(at, volume)),
            Kind::Letters => self.tax_court(at).or_else(|| self.companion(at)),
            _ => None,
        }
    }

    /// `566 U.S. 156`, `5 U.S. (1 Cranch) 137` and `2015-NMSC-031`.
    fn volume_first(&self, at: usize, volume: u32) -> Option<Form> {
        let (token, is_typed) = (&self.tokens[at], self.style == Style::Typed);
        let is_dashed = token.after.contains(|one| DASHES.contains(one));
        let is_part = token.before.ends_with(['$', '§'])
            || at > 0 && token.before == "." && self.tokens[at - 1].number().is_some();
        if is_part || volume == 0 || volume > 9999 || is_dashed && !is_typed && !YEARS.contains(&volume) {
            return None;
        }
        // In a text, `1A. 4` and `ED5C` are no citations. Typed, `566US134` is one.
        if !is_typed && (token.after.is_empty() || at > 0 && token.before.is_empty()) {
            return None;
        }
        let signs = if is_dashed {
            DASHES
        } else if token.before.ends_with('[') && YEARS.contains(&volume) {
            "]"
        } else if is_typed {
            "_"
        } else {
            ""
        };
        let first = self.next(at, signs)?;
        if dockets::at(self.tokens, at).is_some() {
            return None;
        }
        // The longest name wins: `F. Supp. 2d` is not `F. Supp.`
        self.reporters(first, signs).into_iter().rev().find_map(|reporter| {
            if !reporter.is_known && (is_dashed && !YEARS.contains(&volume) || token.after.is_empty()) {
                return None;
            }
            let old = self.nominative(reporter.last);
            let before_page = old.as_ref().map_or(reporter.last, |(_, old)| old.last);
            let is_telling = reporter.is_known && reporter.name.len() > 1 && !YEARS.contains(&volume);
            let unusual = || self.page_after_comma(before_page).or_else(|| self.roman_page(before_page));
            let (page, last) = match self.page(before_page, signs).or_else(|| unusual().filter(|_| is_telling)) {
                Some((page, _)) if page.is_none() && !reporter.is_known => return None,
                Some(page) => page,
                None if is_typed && self.may_stand_alone(&reporter, old.is_some()) => (None, before_page),
                None => return None,
            };
            let official = reporters::volume_of_us_reports(&reporter.name, volume);
            let official = official.map(|number| (number, Reporter { name: "us".into(), is_known: true, last }));
            let other_half = old.or(official).map(|(number, other)| other.at(number, page));
            let suffix = page.and_then(|_| self.suffix(last));
            let paging = match suffix.as_ref().and_then(|suffix| suffix.chars().next()) {
                Some(letter) if reporters::has_lettered_tables(&reporter.name) => Paging::Lettered(letter),
                _ if page.is_some() && self.tokens[last].kind == Kind::Letters => Paging::Roman,
                _ => Paging::Plain,
            };
            let citation = Some(Citation { paging, ..reporter.at(volume, page) });
            Some(Form { citation, other_half, last: last + usize::from(suffix.is_some()), suffix })
        })
    }

    /// `83 id. 154`, soon after `80 Ill. 423`.
    fn same_reporter(&self, at: usize, before: &Cited) -> Option<Form> {
        let [volume, id, page, ..] = &self.tokens[at..] else { return None };
        let is_one = id.is(&["id"]) && has_only(id.before, "") && id.after.trim() == ".";
        (is_one && volume.start < before.pinned_end + MOST_BYTES_TO_ID && volume.before.contains([',', ';']))
            .then_some(())?;
        let reporter = before.citation.as_ref().filter(|it| it.is_known)?.volume.reporter.clone();
        let (last, reporter) = (at + 2, Reporter { name: reporter, is_known: true, last: at + 1 });
        let citation = Some(reporter.at(volume.number()?, Some(page.number()?)));
        Some(Form { citation, other_half: None, suffix: None, last })
    }

    /// `T.C. Memo. 2017-141`.
    fn tax_court(&self, at: usize) -> Option<Form> {
        self.tokens[at].is(&["t", "tc"]).then_some(())?;
        let reporter = self.reporters(at, "").into_iter().rfind(|it| it.is_known && it.name.len() > "tcm".len())?;
        let year_at = self.next(reporter.last, ".,")?;
        let year = self.tokens[year_at].number().filter(|year| YEARS.contains(year))?;
        let last = self.next(year_at, DASHES)?;
        let citation = Some(reporter.at(year, Some(self.tokens[last].number()?)));
        Some(Form { citation, other_half: None, suffix: None, last })
    }

    /// `2009-1359 (La. App. 1 Cir. 5/10/10)`. The day is a part of it, but seldom tells two rulings apart.
    fn louisiana(&self, at: usize, year: u32) -> Option<Form> {
        let [_, number, state, rest @ ..] = &self.tokens[at..] else { return None };
        (state.is(&["la"]) && state.before.trim() == "(" && has_only(number.before, DASHES)).then_some(())?;
        let length = rest.iter().take(MOST_REPORTER_TOKENS).position(|token| token.after.contains(')'))?;
        let [court @ .., _, day, _] = &rest[..=length] else { return None };
        (self.tokens[at].text.len() > 1 && day.before == "/" && day.after == "/").then_some(())?;
        let circuit = court.iter().find_map(|token| token.text.chars().next().filter(char::is_ascii_digit));
        let name = circuit.map_or("la".into(), |circuit| format!("laapp{circuit}cir"));
        let year = match year {
            ..50 => year + 2000,
            50..100 => year + 1900,
            _ => year,
        };
        let last = at + 3 + length;
        let citation = Some(Reporter { name, is_known: true, last }.at(year, Some(number.number()?)));
        Some(Form { citation, other_half: None, suffix: None, last })
    }

    /// `Missouri v. Frye, ante`. It counts only if a name is found before it.
    fn companion(&self, at: usize) -> Option<Form> {
        let token = &self.tokens[at];
        let is_one =
            matches!(token.text, "ante" | "post") && token.before.contains(',') && !token.after.starts_with('-');
        (is_one && self.style == Style::Prose).then_some(Form {
            citation: None,
            other_half: None,
            suffix: None,
            last: at,
        })
    }

    /// Each run of tokens from `first` that is a reporter's name, or has the shape of one, shortest first.
    fn reporters(&self, first: usize, signs: &str) -> Vec<Reporter> {
        let (mut found, mut letters, mut series, mut at) = (Vec::new(), String::new(), String::new(), first);
        let (mut is_shaped, mut is_abbreviated) = (true, false);
        if self.style == Style::Prose && !self.tokens[first].is_capitalised() {
            return found;
        }
        let signs = [".&()", TICKS, signs].concat();
        for count in 1..=MOST_REPORTER_TOKENS {
            let token = &self.tokens[at];
            match token.kind {
                Kind::Letters => letters.extend(token.text.chars().flat_map(char::to_lowercase)),
                Kind::Ordinal(number) if count > 1 && series.is_empty() => {
                    series = format!("{number}{}", ["st", "d", "d", "th"][number.min(4) as usize - 1]);
                }
                _ => break,
            }
            // Alone and bare, a letter is far likelier to head a list or a column.
            let is_bare =
                self.style == Style::Prose && count == 1 && letters.len() == 1 && !token.after.starts_with('.');
            let name = reporters::known(&letters, &series).filter(|_| !is_bare);
            let is_contracted = token.before.ends_with(|one| TICKS.contains(one));
            is_shaped &= (token.kind != Kind::Letters || token.is_capitalised() || is_contracted)
                && !token.is(&OTHER_WORDS)
                && !(count == 1 && token.is(&MONTHS));
            is_abbreviated |= token.after.starts_with('.') && token.text.len() <= 6
                || (2..=6).contains(&token.text.len()) && token.text.bytes().all(|byte| byte.is_ascii_uppercase());
            is_shaped &= !statutes::is_code(&letters);
            match name {
                Some(name) => found.push(Reporter { name, is_known: true, last: at }),
                None if is_shaped && is_abbreviated && count <= MOST_UNKNOWN_TOKENS && letters.len() > 1 => {
                    found.push(Reporter { name: [&*letters, &series].concat(), is_known: false, last: at });
                }
                None => {}
            }
            // `Nev., Adv. Op.`
            let past_comma = || self.next(at, ".,").filter(|&next| self.tokens[next].is(&["adv", "advance"]));
            let Some(next) = self.next(at, &signs).or_else(past_comma) else { break };
            is_shaped &= !token.after.contains(['(', ')']) || matches!(self.tokens[next].kind, Kind::Ordinal(_));
            at = next;
        }
        found
    }

    /// The `(1 Cranch)` after a reporter, as a volume and a reporter.
    fn nominative(&self, reporter_last: usize) -> Option<(u32, Reporter)> {
        let at = self.next(reporter_last, ".(").filter(|&at| self.tokens[at].before.contains('('))?;
        let volume = self.tokens[at].number();
        let first = if volume.is_some() { self.next(at, "")? } else { at };
        let words =
            self.tokens[first..].iter().take(MOST_UNKNOWN_TOKENS).take_while(|token| token.kind == Kind::Letters);
        let last = first + words.clone().position(|token| token.after.contains(')'))?;
        let letters: String = words.take(last + 1 - first).map(|token| token.text.to_lowercase()).collect();
        let name = reporters::known(&letters, "");
        let is_known = name.is_some();
        (is_known || volume.is_some())
            .then(|| (volume.unwrap_or(1), Reporter { name: name.unwrap_or(letters), is_known, last }))
    }

    /// As in `566 U.S.` and `372 U.S. at 344`. After `2019 Ohio` there may never come a page.
    fn may_stand_alone(&self, reporter: &Reporter, has_nominative: bool) -> bool {
        let next = self.tokens.get(reporter.last + 1);
        let is_plain =
            ["us", "sct"].contains(&&*reporter.name) || reporter.name.contains(|one: char| one.is_ascii_digit());
        let is_end = next.is_none_or(|next| next.kind != Kind::Letters || !has_only(next.before, "."));
        reporter.is_known && (has_nominative || is_plain && is_end || next.is_some_and(|next| next.is(&["at"])))
    }

    /// The place of the last token of the pages, paragraphs and notes that a citation points at.
    fn pins(&self, last: usize) -> usize {
        let (mut pinned, mut at) = (last, last + 1);
        while let Some(token) = self.tokens.get(at).filter(|token| has_only(token.before, ",.¶*&)]-‐‑‒–—")) {
            let is_typed_page = self.style == Style::Typed && token.number().is_some_and(|it| !YEARS.contains(&it));
            let is_led = at > pinned + 1 || !has_only(token.before, ".)]") || is_typed_page || self.is_interruption(at);
            match token.kind {
                Kind::Letters
                    if at < pinned + 4 && token.is(&["at", "n", "nn", "fn", "p", "pp", "para", "paras", "and"]) => {}
                Kind::Number(_) if self.form(at).is_some() => break,
                Kind::Number(_) | Kind::Blank if is_led => pinned = at,
                _ => break,
            }
            at += 1;
        }
        pinned
    }
}
