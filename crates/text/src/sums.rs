//! Sums of money. Their words alone would not tell `$500` from page 500, or from `$500,000`.

use crate::words::Word;

pub const MULTIPLES: [&str; 4] = ["thousand", "million", "billion", "trillion"];
pub const CURRENCIES: [char; 4] = ['$', '€', '£', '¥'];
/// Of three digits each.
const MOST_GROUPS: usize = 6;

/// The sign of the sum that this word begins.
pub fn currency(word: &Word) -> Option<char> {
    word.before.trim_end().chars().next_back().filter(|sign| CURRENCIES.contains(sign) && is_digits(word))
}

fn is_digits(word: &Word) -> bool {
    !word.is_raised && word.text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Each way to read the sum that begins here, the likeliest last: its key, and the place of its last word. `$5000`, `$5,000`
/// and `$5,000.00` have one key.
pub fn at(words: &[Word], first: usize) -> Vec<(String, usize)> {
    let Some(currency) = currency(&words[first]) else { return Vec::new() };
    let is_group = |word: &&Word| word.before == "," && word.text.len() == 3 && is_digits(word);
    let mut last = first + words[first + 1..].iter().take(MOST_GROUPS).take_while(is_group).count();
    let mut key = String::from(currency) + &String::from_iter(words[first..=last].iter().map(|word| &*word.text));
    let mut readings = Vec::new();
    // Also that of `$1.5M`.
    let is_fraction = |word: &Word| !word.is_raised && word.text.starts_with(|first: char| first.is_ascii_digit());
    if let Some(cents) = words.get(last + 1).filter(|word| word.before == "." && is_fraction(word)) {
        // In `$500.12 The` they may be a footnote's mark. Two that end a line are cents, as in a table.
        let (next, ends_line) = (words.get(last + 2), last + 2 == words.len() || cents.gap.contains('\n'));
        let ends_sentence = cents.gap.trim().is_empty() && next.is_none_or(Word::is_capitalised);
        let may_be_mark = is_digits(cents) && ends_sentence && !(ends_line && cents.text.len() == 2);
        readings.extend(may_be_mark.then(|| (key.clone(), last)));
        key += format!(".{}", cents.text).trim_end_matches('0').trim_end_matches('.');
        last += 1;
    }
    let is_multiple = |word: &&Word| ["", "-"].contains(&word.before.trim()) && MULTIPLES.contains(&&*word.text);
    if let Some(word) = words.get(last + 1).filter(is_multiple) {
        (key, last) = (key + &word.text, last + 1);
    }
    readings.push((key, last));
    readings
}
