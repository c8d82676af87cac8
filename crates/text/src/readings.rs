//! All the ways in which a text may be meant, as a graph. The index takes its words and pairs from that, and
//! [`crate::find_phrase`] walks it, so the two agree.
//!
//! At each place there may begin several *readings*: `ob-` and `ob-⏎tained`, or `U` and `U. S. C.` And each word may be
//! followed by several places: the next, those past an [aside](crate::asides), and those across a [page's end](crate::pages).

use std::borrow::Cow;

use foldhash::HashSet;

use crate::words::{APOSTROPHES, MOST_CHARACTERS, SOFT_HYPHEN, Word, is_unseen};
use crate::{asides, pages, statutes};

const HYPHENS: [char; 4] = ['-', '\u{2010}', '\u{2011}', SOFT_HYPHEN];
/// In a row.
const MOST_ASIDES: usize = 6;
const MOST_INITIALS: usize = 8;
/// Of one word, as in `[r]etaliat[ed]`.
const MOST_PIECES: usize = 3;
/// After an apostrophe these are words of their own: `we'll` is not `well`.
const CONTRACTED: [&str; 7] = ["s", "t", "d", "m", "ll", "re", "ve"];

pub struct Readings<'a> {
    words: &'a [Word<'a>],
    joins: Vec<Join>,
    /// For each word, the place of the last piece that is likely to be its rest.
    ends: Vec<usize>,
    asides: Vec<u8>,
    seams: Vec<(usize, usize)>,
}

/// A word, as it may be meant.
pub struct Reading<'a> {
    pub text: Cow<'a, str>,
    /// The place of its last piece.
    pub last: usize,
}

/// Whether the next word is the rest of this one.
#[derive(Clone, Copy, Default)]
struct Join {
    is_likely: bool,
    is_in_doubt: bool,
}

impl<'a> Readings<'a> {
    pub fn new(words: &'a [Word<'a>]) -> Self {
        let (joins, mut ends) = (joins(words), Vec::from_iter(0..words.len()));
        (0..words.len()).rev().filter(|&at| joins[at].is_likely).for_each(|at| ends[at] = ends[at + 1]);
        Self { words, joins, ends, asides: asides::lengths(words), seams: pages::seams(words) }
    }

    pub fn seams(&self) -> &[(usize, usize)] {
        &self.seams
    }

    /// The text as it is likeliest to be meant, and where each of its words begins.
    pub fn likeliest(&self) -> impl Iterator<Item = (usize, Reading<'a>)> {
        let mut at = 0;
        std::iter::from_fn(move || {
            let reading = (at < self.words.len()).then(|| self.likeliest_at(at))?;
            Some((std::mem::replace(&mut at, reading.last + 1), reading))
        })
    }

    fn likeliest_at(&self, at: usize) -> Reading<'a> {
        let code = statutes::code_at(self.words, at).map(|(code, last)| Reading { text: code.into(), last });
        code.or_else(|| self.initials(at)).unwrap_or_else(|| self.joined(at, self.ends[at]))
    }

    fn joined(&self, first: usize, last: usize) -> Reading<'a> {
        let text = match &self.words[first..=last] {
            [word] => Cow::Borrowed(&*word.text),
            pieces => pieces.iter().flat_map(|piece| piece.text.chars()).take(MOST_CHARACTERS).collect(),
        };
        Reading { text, last }
    }

    /// `N.Y.C.R.R.` is `NYCRR`. In `N.Y. C.P.L.R.` the space parts two.
    fn initials(&self, at: usize) -> Option<Reading<'a>> {
        let first = &self.words[at];
        let is_initial = |word: &Word| {
            let is_versus = word.text == "v" && word.before != "." && word.gap != ".";
            word.text.len() == 1 && word.is_letters() && word.capital_at == first.capital_at && !is_versus
        };
        (is_initial(first) && first.gap.trim_end() == ".").then_some(())?;
        let goes_on = |next: &&Word| {
            let is_spaced_alike = next.before.trim_end() == "." && (next.before == ".") == (first.gap == ".");
            is_initial(next) && is_spaced_alike && (next.gap.starts_with('.') || first.gap == ".")
        };
        let more = self.words[at + 1..].iter().take(MOST_INITIALS).take_while(goes_on).count();
        (more > 0).then(|| self.joined(at, at + more))
    }

    /// Every reading that begins here. Some may be the same.
    pub fn at(&self, at: usize) -> Vec<Reading<'a>> {
        let (word, join) = (&self.words[at], self.joins[at]);
        let mut readings = vec![self.likeliest_at(at)];
        if readings[0].last > at && (join.is_in_doubt || !join.is_likely) {
            readings.push(self.joined(at, at));
            readings.extend(self.initials(at));
        }
        // `[w]ell-⏎known` may end before its last piece.
        let ends = (at + 1..self.ends[at]).take(MOST_PIECES).filter(|&end| self.joins[end].is_in_doubt);
        readings.extend(ends.map(|end| self.joined(at, end)));
        if join.is_in_doubt {
            readings.push(self.joined(at, at + 1));
            readings.extend(
                (self.joins[at + 1].is_in_doubt || self.joins[at + 1].is_likely).then(|| self.joined(at, at + 2)),
            );
        }
        if word.gap.starts_with(HYPHENS) && word.ends_line() && word.is_letters() {
            // Its rest may come after a line's number or a running head, or have a mark.
            let rests =
                self.after(at).into_iter().filter(|&rest| self.words[rest].text.starts_with(char::is_alphabetic));
            for rest in rests.filter(|&rest| rest > at + 1 || !self.words[rest].is_letters()) {
                let text = word.text.chars().chain(without_mark(&self.words[rest].text).chars());
                readings.push(Reading { text: text.take(MOST_CHARACTERS).collect(), last: rest });
            }
        }
        // A PDF draws its marks as plain digits: `counsel12`, and `13See` where the footnote begins.
        let digits = word.text.bytes().take_while(u8::is_ascii_digit).count();
        let is_glued = (1..=3).contains(&digits) && word.capital_at == Some(digits) && word.starts_line();
        let plain = if is_glued { &word.text[digits..] } else { without_mark(&word.text) };
        readings.extend((plain.len() < word.text.len()).then(|| Reading { text: plain.into(), last: at }));
        let Reading { text, last } = &readings[0];
        if *last > at && without_mark(text) != text {
            readings.push(Reading { text: without_mark(text).to_owned().into(), last: *last });
        }
        readings
    }

    /// The places where the text may go on after this word.
    pub fn after(&self, last: usize) -> Vec<usize> {
        let across = self.seams[self.seams.partition_point(|&(end, _)| end < last)..].iter();
        let across = across.take_while(|&&(end, _)| end == last).map(|&(_, start)| start);
        let mut places = Vec::new();
        for start in across.chain([last + 1]) {
            let past_aside =
                |&at: &usize| self.asides.get(at).filter(|&&length| length > 0).map(|&length| at + usize::from(length));
            places.extend(std::iter::successors(Some(start), past_aside).take(MOST_ASIDES + 1));
        }
        places.retain(|&at| at < self.words.len());
        places.sort_unstable();
        places.dedup();
        places
    }

    /// Whether a word may begin here, and not only the rest of one.
    pub fn may_begin(&self, at: usize) -> bool {
        at.checked_sub(1).is_none_or(|before| self.joins[before].is_in_doubt || !self.joins[before].is_likely)
    }
}

fn without_mark(word: &str) -> &str {
    let letters = word.trim_end_matches(|character: char| character.is_ascii_digit());
    if letters.len() >= 2 && letters.chars().all(char::is_alphabetic) { letters } else { word }
}

enum Break {
    SoftHyphen,
    Hyphen,
    /// Some programs that extract text drop soft hyphens.
    Bare,
    /// A quotation has changed a part of the word, as in `[r]etaliatory` and `impose[s]`.
    Bracket,
    /// As in `O'Brien` and `Hawaiʻi`.
    Apostrophe,
    /// Only signs of no width, so that the two look like one word.
    Unseen,
}

/// Whether `next` may be the rest of this word, and if so what stands between them.
fn break_between([word, next]: &[Word; 2]) -> Option<Break> {
    let has_unseen = !word.gap.is_ascii() && word.gap.contains(is_unseen);
    let gap = if has_unseen { Cow::Owned(word.gap.replace(is_unseen, "")) } else { word.gap.into() };
    if has_unseen && gap.trim_matches(SOFT_HYPHEN).is_empty() {
        return (!word.is_raised && !next.is_raised).then_some(Break::Unseen);
    } else if gap == " " || !word.is_letters() {
        return None;
    } else if !next.is_letters() {
        return (gap == "]" && without_mark(&next.text) != next.text).then_some(Break::Bracket);
    } else if matches!(&*gap, "[" | "]" | "[]") {
        return (next.text != "sic").then_some(Break::Bracket);
    } else if gap.strip_prefix(APOSTROPHES) == Some("") {
        return (!CONTRACTED.contains(&&*next.text)).then_some(Break::Apostrophe);
    } else if !word.ends_line() {
        return None;
    }
    match gap.trim() {
        "-" | "\u{2010}" | "\u{2011}" => Some(Break::Hyphen),
        "\u{ad}" => Some(Break::SoftHyphen),
        "" => Some(Break::Bare),
        _ => None,
    }
}

/// The words after which a remark such as `[struck out: he]` begins or ends. Its brackets are not a quotation's, and join nothing.
fn edges_of_remarks(words: &[Word]) -> Vec<usize> {
    let (mut edges, mut open) = (Vec::new(), 0_usize);
    for (at, [word, next]) in words.array_windows().enumerate() {
        let is_remark = matches!((&*word.text, &*next.text), ("struck", "out") | ("perhaps", "hidden"));
        if is_remark && word.before.ends_with('[') && next.gap.starts_with(':') {
            edges.extend(at.checked_sub(1));
            open = 1;
        } else if open > 0 {
            open = (open + word.gap.matches('[').count()).saturating_sub(word.gap.matches(']').count());
            edges.extend((open == 0).then_some(at));
        }
    }
    edges
}

/// A document's other words decide whether a line's end broke one, as in `ob-` `tained`, or lies between two, as in
/// `well-` `known`.
fn joins(words: &[Word]) -> Vec<Join> {
    let mut breaks: Vec<_> = words.array_windows().map(break_between).chain([None]).collect();
    edges_of_remarks(words).into_iter().for_each(|at| breaks[at] = None);
    let ends = |at: usize| breaks[at].is_none() || words[at + 1].is_capitalised();
    let is_whole = |at: usize| ends(at) && at.checked_sub(1).is_none_or(ends);
    let whole: HashSet<&str> = (0..words.len()).filter(|&at| is_whole(at)).map(|at| &*words[at].text).collect();

    let join = |at: usize| {
        let Some(kind) = &breaks[at] else { return Join::default() };
        let (start, rest) = (&*words[at].text, &*words[at + 1].text);
        let are_two = whole.contains(start) && whole.contains(rest);
        let is_one = whole.contains(&*[start, rest].concat());
        match kind {
            Break::Bracket => Join { is_likely: true, is_in_doubt: start.len().min(rest.len()) > 2 },
            Break::Unseen => Join { is_likely: words[at].is_european && words[at + 1].is_european, is_in_doubt: true },
            Break::Apostrophe => Join { is_likely: true, is_in_doubt: true },
            Break::Bare if words[at + 1].is_capitalised() => Join { is_likely: false, is_in_doubt: is_one },
            _ if words[at + 1].is_capitalised() => Join { is_likely: false, is_in_doubt: true },
            Break::SoftHyphen => Join { is_likely: true, is_in_doubt: are_two || words[at].ends_page() },
            Break::Hyphen => Join { is_likely: is_one || !are_two, is_in_doubt: true },
            Break::Bare => Join { is_likely: is_one && !are_two, is_in_doubt: is_one && !are_two },
        }
    };
    (0..words.len()).map(join).collect()
}
