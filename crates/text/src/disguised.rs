//! Tells English that a font has mapped, letter by letter, to another alphabet.

use itertools::Itertools;

use crate::words::is_common;

const FEWEST_WORDS: usize = 12;
/// A page is judged by so many words.
const MOST_WORDS: usize = 2000;

pub fn is_disguised(page: &str) -> bool {
    let foreign = || page.chars().filter(|one| !one.is_ascii());
    // The space may have been mapped too, and is then the commonest sign.
    let Some(&commonest) = by_count(foreign()).first() else { return false };
    [' ', commonest].into_iter().any(|space| {
        let words = page.split(|one: char| one.is_ascii() || one == space).filter(|word| !word.is_empty());
        let words = words.take(MOST_WORDS).map(|word| word.chars().collect_vec()).collect_vec();
        words.iter().filter(|word| word.len() > 1).count() >= FEWEST_WORDS && is_english(&words)
    })
}

/// Whatever its letters, English has `the`.
fn is_english(words: &[Vec<char>]) -> bool {
    let of_three = by_count(words.iter().filter_map(|word| <[char; 3]>::try_from(&word[..]).ok()));
    of_three.iter().take(10).any(|&word| is_shifted(words, word) || word == ['τ', 'η', 'ε'])
        || of_three.first().is_some_and(|&word| is_article(words, word))
}

/// Whether the shift that makes a common word of this one makes many more.
fn is_shifted(words: &[Vec<char>], word: [char; 3]) -> bool {
    "tafw".chars().any(|first| {
        let shift = u32::from(word[0]) - u32::from(first);
        let shifted = |word: &[char]| -> Option<String> {
            word.iter().map(|&one| char::from_u32(u32::from(one).checked_sub(shift)?)).collect()
        };
        let common = words.iter().filter_map(|word| shifted(word)).filter(|word| word.len() > 1 && is_common(word));
        shifted(&word).is_some_and(|word| is_common(&word))
            && 6 * common.clone().count() >= words.len()
            && common.unique().count() >= 3
    })
}

/// Whether it is as common as `the`, and its letters make `to` and `of`, `that`, or `a` and `at`.
fn is_article(words: &[Vec<char>], article @ [t, h, e]: [char; 3]) -> bool {
    let letters = by_count(words.iter().flatten().copied());
    let is_among = |letter, commonest| letters.iter().take(commonest).contains(&letter);
    let of_two = by_count(words.iter().filter_map(|word| <[char; 2]>::try_from(&word[..]).ok()));
    let of_two = &of_two[..of_two.len().min(8)];
    let is_other = |letter: char| !article.contains(&letter);
    let has_to = |o: char| is_other(o) && of_two.contains(&[t, o]);
    let is_borne_out = of_two.iter().any(|&[o, f]| has_to(o) && is_other(f))
        || words.iter().any(|word| match word[..] {
            [a] => is_other(a) && of_two.contains(&[a, t]),
            [_, _, a, _] => is_other(a) && word[..] == [t, h, a, t],
            _ => false,
        });
    let count = words.iter().filter(|word| word[..] == article).count();
    count >= 3 && 25 * count >= words.len() && is_among(e, 2) && is_among(t, 6) && t != e && is_borne_out
}

/// The commonest first.
fn by_count<Thing: Ord>(things: impl Iterator<Item = Thing>) -> Vec<Thing> {
    let counted = things.sorted_unstable().dedup_with_count();
    counted.sorted_by_key(|(count, _)| std::cmp::Reverse(*count)).map(|(_, thing)| thing).collect()
}
