//! Words that may be no part of the sentence that they stand in: footnotes' marks, star pages, lines' numbers and markup.

use foldhash::HashSet;
use itertools::Itertools;

use crate::words::Word;

const BEFORE_A_MARK: [char; 12] = ['.', ',', ';', ':', '?', '!', ')', ']', '"', '\'', '”', '’'];
/// With its attributes.
const MOST_TAG_WORDS: usize = 60;

/// For each word that may begin an aside, how many words that takes. It is 0 for the others.
pub fn lengths(words: &[Word]) -> Vec<u8> {
    let mut lengths = Vec::with_capacity(words.len());
    for page in words.split_inclusive(Word::ends_page) {
        let is_note = |[number, next]: &&[Word; 2]| number.starts_line() && next.is_capitalised();
        let notes: HashSet<u32> = page.array_windows().filter(is_note).filter_map(|[word, _]| word.number()).collect();
        for word in page {
            let (before, rest) = words.split_at(lengths.len());
            let is_number = word.number().is_some_and(|number| {
                let is_small = word.text.len() <= 3;
                word.before.ends_with('*')
                    || is_small && word.before.ends_with('[') && word.gap.starts_with(']')
                    || is_small && !word.starts_line() && word.before == " " && notes.contains(&number)
                    || is_small && before.last().is_some_and(|last| is_mark(last, word, rest.get(1)))
            });
            lengths.push(if word.is_raised || is_number || is_endnote(word) { 1 } else { markup(rest) as u8 });
        }
    }
    line_numbers(words).for_each(|at| lengths[at] = 1);
    lengths
}

/// As in `laches [iv]`, and not in `[i]t`.
fn is_endnote(word: &Word) -> bool {
    let is_bracketed = word.before.ends_with('[') && word.gap.starts_with(']') && word.gap != "]";
    is_bracketed && word.text.bytes().all(|letter| b"ivxlc".contains(&letter))
}

/// As in `counsel,2` and `1984.2 Then`, and not a part of a number, as in `1,000` and `1.5 acres`.
fn is_mark(last: &Word, mark: &Word, next: Option<&Word>) -> bool {
    let is_one_number = last.number().is_some()
        && match last.gap {
            "," => mark.text.len() == 3 && last.text.len() <= 3,
            "." => !next.is_some_and(|next| next.is_capitalised() && mark.gap.trim().len() < mark.gap.len()),
            _ => false,
        };
    !last.gap.contains(char::is_whitespace) && last.gap.ends_with(BEFORE_A_MARK) && !is_one_number
}

/// How many words the tag, the entity or Westlaw's `[FN2]` has that these begin with.
fn markup(words: &[Word]) -> usize {
    let Word { text, before, gap, .. } = &words[0];
    if before.ends_with('<') || before.ends_with("</") {
        words.iter().take(MOST_TAG_WORDS).position(|word| word.gap.contains('>')).map_or(0, |last| last + 1)
    } else {
        let is_entity = (before.ends_with('&') || before.ends_with("&#")) && gap.starts_with(';');
        usize::from(is_entity || text.strip_prefix("fn").is_some_and(|number| number.parse::<u16>().is_ok()))
    }
}

/// Where the numbers are that count the lines of pleading paper. Each may have a line of its own.
fn line_numbers(words: &[Word]) -> impl Iterator<Item = usize> {
    let lines = (0..words.len()).filter(|&at| words[at].starts_line()).enumerate();
    let bare = lines.filter(|&(_, at)| words[at].gap.chars().next().is_none_or(char::is_whitespace));
    let numbered = bare.filter_map(|(line, at)| Some((line, words[at].number().filter(|&number| number < 100)?, at)));
    let in_a_row = numbered.tuple_windows().filter(|(one, next)| next.0 - one.0 <= 2 && next.1 == one.1 + 1);
    in_a_row.flat_map(|(one, next)| [one.2, next.2])
}
