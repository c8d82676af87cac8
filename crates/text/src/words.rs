//! Cuts text into words, mends those that a line's end broke, and stems them.

use std::sync::LazyLock;

use foldhash::HashSet;
use rust_stemmers::{Algorithm, Stemmer};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

const SOFT_HYPHEN: char = '\u{ad}';
const FOOTNOTE_MARKS: [char; 10] = ['⁰', '¹', '²', '³', '⁴', '⁵', '⁶', '⁷', '⁸', '⁹'];
const BEFORE_A_MARK: [char; 12] = ['.', ',', ';', ':', '?', '!', ')', ']', '"', '\'', '”', '’'];
/// Whether to make two joins.
const WAYS: [[bool; 2]; 4] = [[false, false], [true, true], [false, true], [true, false]];
/// A longer run is cut short. Nobody types one.
const MOST_CHARACTERS: usize = 40;

/// A run of letters and digits in lower case and without accents, or `_` for the blank in `566 U. S. ___`.
#[derive(Clone)]
pub struct Word {
    pub text: String,
    /// What lies between it and the next word.
    gap: String,
    is_capitalised: bool,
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

    /// Whether `next` may be a footnote's mark, as in `counsel,2`, and not a part of a number, as in `1,000`.
    fn may_be_marked_by(&self, next: &Word) -> bool {
        let is_one_number = self.number().is_some() && [".", ","].contains(&&*self.gap);
        let is_close = !self.gap.contains(char::is_whitespace) && self.gap.ends_with(BEFORE_A_MARK);
        is_close && !is_one_number && next.text.len() <= 3 && next.number().is_some()
    }

    /// Whether `next` may be the rest of this word, and if so what stands at the end of the line.
    fn break_before(&self, next: &Word) -> Option<Break> {
        let are_letters = [self, next].iter().all(|word| word.text.chars().all(char::is_alphabetic));
        if !are_letters || !self.gap.contains(['\n', '\r', '\x0c']) {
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
            words.push(Word { text: String::new(), gap: String::new(), is_capitalised: character.is_uppercase() });
        }
        let word = words.last_mut().expect("one was just added");
        word.gap.clear();
        if !word.is_blank() && word.text.chars().count() < MOST_CHARACTERS {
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
            Break::SoftHyphen => Join { is_likely: true, is_in_doubt: false },
            Break::Hyphen => Join { is_likely: is_one || !are_two, is_in_doubt: true },
            Break::Bare => Join { is_likely: is_one && !are_two, is_in_doubt: is_one && !are_two },
        }
    };
    (0..words.len()).map(join).collect()
}

/// The words of a document, as it is likeliest to be meant.
pub fn of_document(text: &str) -> Vec<Word> {
    let words = split(text);
    let joins = joins(&words);
    mend(words, joins.iter().map(|join| join.is_likely))
}

/// The other ways to read it, if any: without its footnote marks, and with any two doubtful joins in a row taken each way.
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
    // One after punctuation may as well be meant, as in `Art.3`, so the text is read with those and without.
    let is_mark = |at: usize| at > 0 && words[at - 1].may_be_marked_by(&words[at]);
    let unmarked = (0..words.len()).any(is_mark).then(|| {
        let kept = (0..words.len()).filter(|&at| !is_mark(at));
        kept.map(|at| words[at].clone()).collect()
    });
    each_way(words, has_marks).chain(unmarked.into_iter().flat_map(|words| each_way(words, true)))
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
