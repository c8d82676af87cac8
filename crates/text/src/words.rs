//! Cuts text into words, mends those that a line's end broke, and stems them.

use std::sync::LazyLock;

use foldhash::HashSet;
use itertools::Itertools;
use rust_stemmers::{Algorithm, Stemmer};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

const SOFT_HYPHEN: char = '\u{ad}';
/// Raised signs, which would become a part of the word that they follow.
const FOOTNOTE_MARKS: [char; 12] = ['⁰', '¹', '²', '³', '⁴', '⁵', '⁶', '⁷', '⁸', '⁹', '™', '℠'];
const BEFORE_A_MARK: [char; 12] = ['.', ',', ';', ':', '?', '!', ')', ']', '"', '\'', '”', '’'];
/// Whether to make two joins.
const WAYS: [[bool; 2]; 4] = [[false, false], [true, true], [false, true], [true, false]];
/// A longer run is cut short. Nobody types one.
const MOST_CHARACTERS: usize = 40;
/// A page's number, running head or foot may take up so many lines at its start, and so many at its end.
const HEAD_LINES: usize = 5;
const FOOT_LINES: usize = 2;
/// A line with so many uncommon words in lower case is neither.
const LEAST_PROSE: usize = 4;
/// So many of a page's lines are tried as the start of its footnotes.
const FOOTNOTE_STARTS: usize = 4;
/// On each side of a page's end, to hold the pairs that cross it.
pub const SEAM_WORDS: usize = 8;

/// A run of letters and digits in lower case and without accents, or `_` for the blank in `566 U. S. ___`.
#[derive(Clone)]
pub struct Word {
    pub text: String,
    /// What lies between it and the next word.
    gap: String,
    is_capitalised: bool,
    /// Where in `text` its first capital was.
    capital_at: Option<usize>,
}

impl Word {
    pub fn is_blank(&self) -> bool {
        self.text == "_"
    }

    pub fn number(&self) -> Option<u32> {
        self.text.parse().ok()
    }

    pub fn ends_parenthesis(&self) -> bool {
        self.gap.contains(')')
    }

    /// Whether no punctuation follows it.
    pub fn is_bare(&self) -> bool {
        !self.gap.contains(['.', ',', ';', ':', '(', ')', '[', ']'])
    }

    /// Whether `next` may be a footnote's mark, as in `counsel,2` and `1984.2 Then`, and not a part of a number, as in
    /// `1,000` and `1.5 acres`.
    fn may_be_marked_by(&self, next: &Word, after: Option<&Word>) -> bool {
        let is_one_number = self.number().is_some()
            && match &*self.gap {
                "," => next.text.len() == 3 && self.text.len() <= 3,
                "." => !after.is_some_and(|after| after.is_capitalised && next.gap.trim().len() < next.gap.len()),
                _ => false,
            };
        let is_close = !self.gap.contains(char::is_whitespace) && self.gap.ends_with(BEFORE_A_MARK);
        is_close && !is_one_number && next.text.len() <= 3 && next.number().is_some()
    }

    /// Whether it is a number that may go on, as in `12,13` and `10.2`.
    fn may_go_on(&self) -> bool {
        self.number().is_some() && [".", ","].contains(&&*self.gap)
    }

    fn ends_line(&self) -> bool {
        self.gap.contains(['\n', '\r', '\x0c'])
    }

    fn ends_page(&self) -> bool {
        self.gap.contains('\x0c')
    }

    /// Whether `next` may be the rest of this word, and if so what stands at the end of the line.
    fn break_before(&self, next: &Word) -> Option<Break> {
        let are_letters = [self, next].iter().all(|word| word.text.chars().all(char::is_alphabetic));
        if !are_letters || !self.ends_line() {
            return None;
        }
        match self.gap.trim() {
            "-" | "\u{2010}" => Some(Break::Hyphen),
            "\u{ad}" => Some(Break::SoftHyphen),
            "" => Some(Break::Bare),
            _ => None,
        }
    }
}

enum Break {
    SoftHyphen,
    Hyphen,
    /// Some programs that extract text drop soft hyphens.
    Bare,
}

/// The words as they stand. A soft hyphen within a word is ignored.
pub fn split(text: &str) -> Vec<Word> {
    let mut words: Vec<Word> = Vec::new();
    for character in text.nfkd().filter(|&character| !is_combining_mark(character)) {
        let is_blank = character == '_';
        if !is_blank && !character.is_alphanumeric() {
            words.last_mut().into_iter().for_each(|last| last.gap.push(character));
            continue;
        }
        let goes_on = |last: &Word| last.is_blank() == is_blank && last.gap.chars().all(|gap| gap == SOFT_HYPHEN);
        if !words.last().is_some_and(goes_on) {
            let is_capitalised = character.is_uppercase();
            words.push(Word { text: String::new(), gap: String::new(), is_capitalised, capital_at: None });
        }
        let word = words.last_mut().expect("one was just added");
        word.gap.clear();
        if !word.is_blank() && word.text.chars().count() < MOST_CHARACTERS {
            word.capital_at = word.capital_at.or(character.is_uppercase().then_some(word.text.len()));
            word.text.extend(character.to_lowercase());
        }
    }
    words
}

/// Whether the next word is the rest of this one.
#[derive(Clone, Copy)]
struct Join {
    is_likely: bool,
    is_in_doubt: bool,
}

/// A document's other words decide whether a line's end broke one, as in `ob-` `tained`, or lies between two, as in
/// `well-` `known`.
fn joins(words: &[Word]) -> Vec<Join> {
    let breaks: Vec<_> = words.array_windows().map(|[word, next]| word.break_before(next)).chain([None]).collect();
    let ends = |at: usize| breaks[at].is_none() || words[at + 1].is_capitalised;
    let is_whole = |at: usize| ends(at) && at.checked_sub(1).is_none_or(ends);
    let whole: HashSet<&str> = (0..words.len()).filter(|&at| is_whole(at)).map(|at| &*words[at].text).collect();

    let join = |at: usize| {
        let Some(kind) = &breaks[at] else { return Join { is_likely: false, is_in_doubt: false } };
        let (start, rest) = (&*words[at].text, &*words[at + 1].text);
        let are_two = whole.contains(start) && whole.contains(rest);
        let is_one = whole.contains(&*[start, rest].concat());
        match kind {
            Break::Bare if words[at + 1].is_capitalised => Join { is_likely: false, is_in_doubt: is_one },
            _ if words[at + 1].is_capitalised => Join { is_likely: false, is_in_doubt: true },
            Break::SoftHyphen => Join { is_likely: true, is_in_doubt: are_two || words[at].ends_page() },
            Break::Hyphen => Join { is_likely: is_one || !are_two, is_in_doubt: true },
            Break::Bare => Join { is_likely: is_one && !are_two, is_in_doubt: is_one && !are_two },
        }
    };
    (0..words.len()).map(join).collect()
}

/// The words of a document, as it is likeliest to be meant.
pub fn of_document(text: &str) -> Vec<Word> {
    mended(split(text))
}

fn mended(words: Vec<Word>) -> Vec<Word> {
    let joins = joins(&words);
    mend(words, joins.iter().map(|join| join.is_likely))
}

/// Its words without the marks that are raised, if it has any.
pub fn without_raised_marks(text: &str) -> Option<Vec<Word>> {
    text.contains(FOOTNOTE_MARKS).then(|| of_document(&text.replace(FOOTNOTE_MARKS, " ")))
}

/// The other ways to read it, if any: without its footnote marks and the numbers of its lines, and with any
/// two doubtful joins in a row taken each way.
pub fn other_readings(text: &str) -> impl Iterator<Item = Vec<Word>> {
    let (mut words, mut has_marks) = (split(&text.replace(FOOTNOTE_MARKS, " ")), text.contains(FOOTNOTE_MARKS));
    // A PDF draws its marks as plain digits.
    for word in &mut words {
        let letters = word.text.trim_end_matches(|character: char| character.is_ascii_digit());
        if (2..word.text.len()).contains(&letters.len()) && letters.chars().all(char::is_alphabetic) {
            word.text.truncate(letters.len());
            has_marks = true;
        }
    }
    let unglued = unglued(&words).into_iter().flat_map(|words| each_way(words, true));
    // One after punctuation may as well be meant, as in `Art.3`, so the text is read with those and without.
    let numbers = line_numbers(&words);
    let marks = (1..words.len()).filter(|&at| words[at - 1].may_be_marked_by(&words[at], words.get(at + 1)));
    let marks = marks.collect_vec();
    // Leaving them all out may lose one that is meant, as the 13 in `(Rules 12,13)4`, so fewer are left out too.
    let surer = marks.iter().copied().filter(|&at| !words[at - 1].may_go_on()).collect_vec();
    let choices = [marks, surer, Vec::new()].into_iter().cartesian_product([numbers, HashSet::default()]);
    let choices = choices.map(|(marks, numbers)| marks.into_iter().chain(numbers).sorted().dedup().collect_vec());
    let mut choices = choices.filter(|left_out| !left_out.is_empty()).unique();
    let unmarked = choices.next().map(|left_out| without(&words, &left_out));
    let all = words.clone();
    let others = choices.map(move |left_out| mended(without(&all, &left_out)));
    let unmarked = unmarked.into_iter().flat_map(|words| each_way(words, true));
    each_way(words, has_marks).chain(unmarked).chain(others).chain(unglued)
}

/// Without the numbers of footnotes that touch their first words, if any may. A line may as well begin with `3M`.
fn unglued(words: &[Word]) -> Option<Vec<Word>> {
    let mut unglued = None;
    for at in (0..words.len()).filter(|&at| at == 0 || words[at - 1].ends_line()) {
        let digits = words[at].text.bytes().take_while(u8::is_ascii_digit).count();
        if (1..=3).contains(&digits) && words[at].capital_at == Some(digits) {
            unglued.get_or_insert_with(|| words.to_vec())[at].text.drain(..digits);
        }
    }
    unglued
}

/// The places that are `left_out` are in order.
fn without(words: &[Word], left_out: &[usize]) -> Vec<Word> {
    (0..words.len()).filter(|at| left_out.binary_search(at).is_err()).map(|at| words[at].clone()).collect()
}

/// Where the numbers are that count the lines of pleading paper. Each may have a line of its own.
fn line_numbers(words: &[Word]) -> HashSet<usize> {
    let lines = (0..words.len()).filter(|&at| at == 0 || words[at - 1].ends_line()).enumerate();
    let bare = lines.filter(|&(_, at)| words[at].gap.chars().next().is_none_or(char::is_whitespace));
    let numbered = bare.filter_map(|(line, at)| Some((line, words[at].number().filter(|&number| number < 100)?, at)));
    let in_a_row = numbered.tuple_windows().filter(|(one, next)| next.0 - one.0 <= 2 && next.1 == one.1 + 1);
    in_a_row.flat_map(|(one, next)| [one.2, next.2]).collect()
}

/// So many words on each side of each page's end, without what may be its footnotes and the next one's running head.
/// Nothing marks those, so each place where the body may end is tried with each where it may go on.
pub fn seams(words: &[Word], reach: usize) -> impl Iterator<Item = Vec<Word>> {
    let pages = words.split_inclusive(Word::ends_page);
    pages.clone().zip(pages.skip(1)).flat_map(move |(page, next)| {
        let foot = page.split_inclusive(Word::ends_line).rev().take(FOOT_LINES);
        let ends = margins(foot).map(|words| page.len() - words).chain(footnote_starts(page));
        let ends = ends.filter(|&end| end > 0).unique().collect_vec();
        let starts = margins(next.split_inclusive(Word::ends_line).take(HEAD_LINES));
        let starts = starts.filter(|&start| start < next.len()).collect_vec();
        ends.into_iter().cartesian_product(starts).flat_map(move |(end, start)| {
            seam(&page[end.saturating_sub(reach)..end], &next[start..next.len().min(start + reach)])
        })
    })
}

/// How many words a head or a foot may have, given the lines from the page's edge inwards.
fn margins<'a>(lines: impl Iterator<Item = &'a [Word]>) -> impl Iterator<Item = usize> {
    let is_prose =
        |word: &&Word| !word.is_capitalised && word.text.starts_with(char::is_alphabetic) && !is_common(&word.text);
    let lines = lines.take_while(move |line| line.iter().filter(is_prose).count() < LEAST_PROSE);
    [0].into_iter().chain(lines.scan(0, |words, line| {
        *words += line.len();
        Some(*words)
    }))
}

/// After a rule, or else at a line that begins as in `2 See`, and not as in `556 U. S.`
fn footnote_starts(page: &[Word]) -> Vec<usize> {
    let lines = (1..page.len()).rev().filter(|&at| page[at - 1].ends_line());
    let is_ruled = |&at: &usize| ["——", "---"].iter().any(|rule| page[at - 1].gap.contains(rule));
    let is_numbered = |&at: &usize| match page[at].number() {
        Some(number) => {
            number < 1000 && page.get(at + 1).is_some_and(|next| next.is_capitalised && !next.gap.contains('.'))
        }
        None => page[at].text.starts_with(|first: char| first.is_ascii_digit()),
    };
    let ruled = lines.clone().filter(is_ruled).take(FOOTNOTE_STARTS).collect_vec();
    if ruled.is_empty() { lines.filter(is_numbered).take(FOOTNOTE_STARTS).collect() } else { ruled }
}

/// The two in a row, and also with a word joined that a hyphen may have broken.
fn seam(before: &[Word], after: &[Word]) -> impl Iterator<Item = Vec<Word>> + use<> {
    let (words, last) = ([before, after].concat(), before.len() - 1);
    let has_hyphen = words[last].gap.starts_with(['-', '\u{2010}', SOFT_HYPHEN]);
    let is_rest =
        after[0].is_capitalised <= words[last].is_capitalised && after[0].text.starts_with(char::is_alphabetic);
    let joined = (has_hyphen && is_rest).then(|| mend(words.clone(), (0..).map(|at| at == last)));
    [words].into_iter().chain(joined)
}

fn each_way(words: Vec<Word>, is_new: bool) -> impl Iterator<Item = Vec<Word>> {
    let joins = joins(&words);
    let readings = match joins.iter().filter(|join| join.is_in_doubt).count() {
        0 => is_new.into(),
        1 => 2,
        _ => WAYS.len(),
    };
    WAYS.into_iter().take(readings).map(move |way| {
        let mut by_turns = way.into_iter().cycle();
        let is_made = |join: &Join| if join.is_in_doubt { by_turns.next() == Some(true) } else { join.is_likely };
        mend(words.clone(), joins.iter().map(is_made))
    })
}

fn mend(words: Vec<Word>, broken: impl Iterator<Item = bool>) -> Vec<Word> {
    let (mut mended, mut goes_on) = (Vec::<Word>::with_capacity(words.len()), false);
    for (word, is_broken) in words.into_iter().zip(broken) {
        match mended.last_mut().filter(|_| goes_on) {
            Some(last) => {
                // Cut as a word on one line is. Each citation may copy it, and the stemmer's time is quadratic.
                let room = MOST_CHARACTERS.saturating_sub(last.text.chars().count());
                last.text.extend(word.text.chars().take(room));
                last.gap = word.gap;
            }
            None => mended.push(word),
        }
        goes_on = is_broken;
    }
    mended
}

/// Snowball's English stem. Words with digits or other alphabets stay as they are.
pub fn stem(word: &str) -> String {
    if word.bytes().all(|byte| byte.is_ascii_lowercase()) {
        Stemmer::create(Algorithm::English).stem(word).into()
    } else {
        word.into()
    }
}

/// Common words are indexed like any other. But no pair begins or ends with one, and they are the last to
/// get one of a search's blocks.
pub fn is_common(word: &str) -> bool {
    static COMMON: LazyLock<HashSet<&str>> = LazyLock::new(|| include_str!("common.txt").split_whitespace().collect());
    COMMON.contains(word)
}
