//! Sums of money, and other numbers that have a sign: `$500`, `500 €`, `5%` and `¶ 12`. Their words alone would not tell `$500`
//! from page 500, or from `$500,000`.

use crate::words::Word;

pub const MULTIPLES: [&str; 4] = ["thousand", "million", "billion", "trillion"];
const PARAGRAPH: char = '¶';
const UNITS: [char; 3] = ['%', '‰', '°'];
/// Of three digits each.
const MOST_GROUPS: usize = 6;

/// One in a text.
pub struct Sum {
    /// The places of its first and last words.
    pub first: usize,
    pub last: usize,
    /// It begins with the sign. `$5000`, `$5,000` and `$5,000.00` have one key, and so have `€1.000,50` and `1,000.5 €`.
    pub key: String,
    /// What it is if its cents are a footnote's mark, as they may be in `$500.12 The`.
    pub other_key: Option<String>,
}

/// Its digits, read as `1,000.5` or as `1.000,5`.
struct Number {
    is_continental: bool,
    /// How many words come before its point.
    groups: usize,
    has_fraction: bool,
    has_multiple: bool,
}

/// In order.
pub fn all<'a>(words: &'a [Word]) -> impl Iterator<Item = Sum> + 'a {
    let mut next = 0;
    std::iter::from_fn(move || {
        let sum = (next..words.len()).find_map(|first| at(words, first))?;
        next = sum.last + 1;
        Some(sum)
    })
}

/// The key of a word and the next, if they are numbers as in `3.5`, `9/11` and `10:30`. Their digits alone are in `at 9-11` too.
pub fn pair(word: &Word, next: &Word) -> Option<String> {
    let is_one = [".", "/", ":"].contains(&next.before) && is_digits(word) && is_digits(next);
    is_one.then(|| [&word.text, next.before, &next.text].concat())
}

fn is_currency(sign: char) -> bool {
    matches!(sign, '$' | '¢' | '£' | '¥' | '\u{20a0}'..='\u{20c0}')
}

fn is_digits(word: &Word) -> bool {
    !word.is_raised && word.text.bytes().all(|byte| byte.is_ascii_digit())
}

fn at(words: &[Word], first: usize) -> Option<Sum> {
    let (word, own) = (Some(&words[first]).filter(|word| is_digits(word))?, &words[first..]);
    let follows_digits = words[..first].last().is_some_and(is_digits);
    // As in `$.50` and `.5%`.
    let is_open = |sign: char| is_currency(sign) || sign.is_whitespace() || sign == '(';
    let before_point = word.before.strip_suffix('.').filter(|lead| lead.ends_with(is_open) || first == 0);
    let leading = before_point.unwrap_or(word.before).trim_end().chars().next_back().filter(|&sign| {
        let ends_the_last = follows_digits && word.before.strip_prefix(sign).is_some_and(|rest| !rest.is_empty());
        sign == PARAGRAPH || is_currency(sign) && !ends_the_last
    });
    if follows_digits && [".", ",", "/", "⁄"].contains(&word.before) {
        return None;
    }

    let signed = |is_continental| {
        let number = Number::read(own, is_continental, before_point.is_some());
        let sign = leading.or_else(|| trailing(&own[number.words() - 1..]))?;
        let is_usual = !is_continental || sign == '€' || leading.is_none() && (is_currency(sign) || number.groups == 1);
        is_usual.then_some((sign, number))
    };
    let readings = [false, true].into_iter().filter_map(signed);
    let (sign, number) = readings.max_by_key(|(sign, it)| (it.words(), it.is_continental == (*sign == '€')))?;

    let mut key = String::from(sign) + if number.groups == 0 { "0" } else { "" };
    key.extend(own[..number.groups].iter().map(|word| &*word.text));
    let mut other_key = None;
    if number.has_fraction {
        let (cents, next) = (&own[number.groups], own.get(number.groups + 1));
        // Two that end a line are cents, as in a table.
        let ends_line = next.is_none() || cents.gap.contains('\n');
        let ends_sentence = cents.before == "." && cents.gap.trim().is_empty() && next.is_none_or(Word::is_capitalised);
        let may_be_mark = is_digits(cents) && ends_sentence && !(ends_line && cents.text.len() == 2);
        other_key = may_be_mark.then(|| key.clone());
        let fraction = format!(".{}", cents.text);
        key += if sign == PARAGRAPH { &fraction } else { fraction.trim_end_matches('0').trim_end_matches('.') };
    }
    key.extend(number.has_multiple.then(|| &*own[number.words() - 1].text));
    Some(Sum { first, last: first + number.words() - 1, key, other_key })
}

/// The sign after the first of these words. A currency's that stands between two numbers is the second's, unless it touches only
/// the first, or is the euro's and touches neither.
fn trailing(words: &[Word]) -> Option<char> {
    let (gap, is_before_digits) = (words[0].gap, words.get(1).is_some_and(is_digits));
    let mut signs = gap.trim_start().chars();
    let (sign, rest) = (signs.next()?, signs.as_str());
    let is_between = is_before_digits && rest.trim().len() <= usize::from(rest.ends_with('.'));
    let is_own = !is_between || !rest.is_empty() && (gap.starts_with(sign) || sign == '€');
    (UNITS.contains(&sign) || is_currency(sign) && is_own).then_some(sign)
}

impl Number {
    fn read(words: &[Word], is_continental: bool, begins_with_point: bool) -> Self {
        let may_be_grouped = words[0].text.len() <= 3 && words[0].text != "0";
        let parts_groups = |gap: &str| match is_continental {
            true => may_be_grouped && [".", " ", "\u{a0}", "\u{2009}", "\u{202f}"].contains(&gap),
            false => gap == ",",
        };
        let is_group = |word: &&Word| parts_groups(word.before) && word.text.len() == 3 && is_digits(word);
        let groups = 1 + words[1..].iter().take(MOST_GROUPS).take_while(is_group).count();
        let groups = if begins_with_point { 0 } else { groups };
        // Also that of `$1.5M`.
        let is_fraction = |word: &Word| {
            let has_point =
                if is_continental { word.before == "," && word.text.len() != 3 } else { word.before == "." };
            has_point && !word.is_raised && word.text.starts_with(|first: char| first.is_ascii_digit())
        };
        let has_fraction = begins_with_point || words.get(groups).is_some_and(is_fraction);
        let is_multiple = |word: &Word| ["", "-"].contains(&word.before.trim()) && MULTIPLES.contains(&&*word.text);
        let has_multiple = words.get(groups + usize::from(has_fraction)).is_some_and(is_multiple);
        Self { is_continental, groups, has_fraction, has_multiple }
    }

    fn words(&self) -> usize {
        self.groups + usize::from(self.has_fraction) + usize::from(self.has_multiple)
    }
}
