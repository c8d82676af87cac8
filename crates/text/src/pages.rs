//! Where a sentence may go on after a page's end. Nothing marks footnotes and running heads, so each place where one page's
//! text may end is tried with each where the next one's may begin.

use itertools::Itertools;

use crate::words::{Word, is_common};

/// A page's number, running head or foot may take up so many lines at its start, and so many at its end.
const HEAD_LINES: usize = 5;
const FOOT_LINES: usize = 2;
/// A line with so many uncommon words in lower case is neither.
const LEAST_PROSE: usize = 4;
/// So many of a page's lines are tried as the start of its footnotes.
const FOOTNOTE_STARTS: usize = 4;

/// The places of a word on one page, and of one on the next that may follow it. They ascend.
pub fn seams(words: &[Word]) -> Vec<(usize, usize)> {
    let (mut seams, mut first) = (Vec::new(), 0);
    for (page, next) in words.split_inclusive(Word::ends_page).tuple_windows() {
        let feet =
            margins(page.split_inclusive(Word::ends_line).rev().take(FOOT_LINES)).map(|words| page.len() - words);
        let heads = margins(next.split_inclusive(Word::ends_line).take(HEAD_LINES));
        let (feet, heads) = (feet.collect_vec(), heads.collect_vec());
        let of_body = feet.iter().copied().chain(footnote_starts(page)).cartesian_product(heads);
        let of_notes = feet.iter().copied().cartesian_product(rests_of_a_note(page, next));
        let within = of_body.chain(of_notes).filter(|&(end, start)| end > 0 && start < next.len());
        seams.extend(within.map(|(end, start)| (first + end - 1, first + page.len() + start)));
        first += page.len();
    }
    seams.into_iter().sorted_unstable().dedup().collect()
}

/// How many words a head or a foot may have, given the lines from the page's edge inwards.
fn margins<'a>(lines: impl Iterator<Item = &'a [Word<'a>]>) -> impl Iterator<Item = usize> {
    let is_prose =
        |word: &&Word| !word.is_capitalised() && word.text.starts_with(char::is_alphabetic) && !is_common(&word.text);
    let lines = lines.take_while(move |line| line.iter().filter(is_prose).count() < LEAST_PROSE);
    [0].into_iter().chain(lines.scan(0, |words, line| {
        *words += line.len();
        Some(*words)
    }))
}

/// After a rule, or else at a line that begins as in `2 See`, and not as in `556 U. S.`
fn footnote_starts(page: &[Word]) -> Vec<usize> {
    let is_numbered = |&at: &usize| match page[at].number() {
        Some(number) => {
            number < 1000 && page.get(at + 1).is_some_and(|next| next.is_capitalised() && !next.gap.contains('.'))
        }
        None => page[at].text.starts_with(|first: char| first.is_ascii_digit()),
    };
    let ruled = ruled(page);
    if ruled.is_empty() { last_lines(page).filter(is_numbered).take(FOOTNOTE_STARTS).collect() } else { ruled }
}

/// After a rule, or else where a line takes up a sentence though the line above has ended one.
fn rests_of_a_note(page: &[Word], next: &[Word]) -> Vec<usize> {
    let ruled = ruled(next);
    if !ruled.is_empty() || footnote_starts(page).is_empty() {
        return ruled;
    }
    let takes_up = |&at: &usize| {
        let (above, first) = (&next[at - 1], &next[at]);
        above.gap.starts_with('.') && above.text.len() > 3 && first.is_letters() && !first.is_capitalised()
    };
    last_lines(next).filter(takes_up).take(FOOTNOTE_STARTS).collect()
}

fn ruled(page: &[Word]) -> Vec<usize> {
    let is_ruled = |&at: &usize| ["——", "---", "________"].iter().any(|rule| page[at].before.contains(rule));
    last_lines(page).filter(is_ruled).take(FOOTNOTE_STARTS).collect()
}

fn last_lines(page: &[Word]) -> impl Iterator<Item = usize> {
    (1..page.len()).rev().filter(|&at| page[at].starts_line())
}
