//! What a document cites, as the index keeps it.

use std::ops::Range;

use foldhash::HashSet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::citations::{Citation, Cited, Volume, find_citations, find_unreported};
use crate::courts::Forum;
use crate::words::{self, Word};

/// On each side of a page's end, to hold a case's name, its citations and its year.
const SEAM_WORDS: usize = 30;
const LEAST_SEAMS: usize = 500;
/// A year ends no further after the pages that a citation points at.
const MOST_BYTES_TO_YEAR: usize = 40;
/// No case is cited in more reporters at once.
const MOST_PARALLEL: usize = 6;
/// They end many parties' names, and tell none from another.
const ENDINGS: [&str; 16] =
    ["jr", "sr", "inc", "co", "corp", "llc", "llp", "ltd", "et", "al", "l", "p", "c", "n", "a", "s"];
/// A surname may begin with one.
const PARTICLES: [&str; 6] = ["van", "von", "de", "del", "la", "st"];
const MOST_WORDS_OF_A_PERSON: usize = 5;

/// A place where a document cites a case.
#[derive(Serialize, Deserialize)]
pub struct Mention {
    /// `None` for a companion case, which is cited as `ante` or `post`, and for one that is cited by its docket number.
    pub citation: Option<Citation>,
    pub caption: Option<Caption>,
    pub year: Option<u16>,
    pub day: Option<(u8, u8)>,
    pub forum: Forum,
    /// What the same place gives the case in other reporters.
    pub parallel: Vec<Citation>,
    pub is_in_table: bool,
    /// It is not in the text as that stands. It finds the document, but says nothing of whose citation it is.
    pub is_guess: bool,
}

/// Enough of a case's name to look it up: the words on each side of the `v.`, or of the `re`.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Caption {
    before: String,
    after: String,
}

impl Mention {
    /// Whether it has only the citing ruling to tell its court and its year by.
    pub fn is_of_a_companion(&self) -> bool {
        self.citation.is_none() && (self.year.is_none() || self.forum == Forum::default())
    }
}

impl Caption {
    /// Of a case as a citation names it. Words that are written out are preferred, since a title has those too.
    fn cited(parties: &str) -> Option<Self> {
        let parties = words::without_unseen(parties);
        let words = words::split(&parties);
        let (first, second) = sides(&words)?;
        let is_short = |word: &Word| word.gap.starts_with(['.', '’', '\'']) || word.before.ends_with(['’', '\'']);
        let is_plain = |word: &Word| word.is_letters() && !words::is_common(&word.text) && word.text != "ex";
        let before = first.iter().max_by_key(|word| (!is_ending(word), is_plain(word), !is_short(word)))?;
        Some(Self { before: before.text.clone(), after: second.first()?.text.clone() })
    }

    /// Those that a title may be cited by. A citation may shorten the first party to any of its words, the second to a
    /// surname, and either to its initials.
    pub fn all_of(title: &str) -> Vec<Self> {
        let title = words::without_unseen(title);
        let words = words::split(&title);
        let Some((first, second)) = sides(&words) else { return Vec::new() };
        let before = first.iter().map(|word| word.text.clone()).chain(initials(first));
        let name = leader(second);
        let particle = name.iter().find(|word| PARTICLES.contains(&&*word.text));
        let surname = name.iter().rfind(|word| !is_ending(word) && word.before.contains(' '));
        let of_person = [particle, surname].into_iter().flatten().filter(|_| name.len() <= MOST_WORDS_OF_A_PERSON);
        let after = second.first().into_iter().chain(of_person).map(|word| word.text.clone()).chain(initials(second));
        before.cartesian_product(after).map(|(before, after)| Self { before, after }).collect()
    }

    /// On either side, since an appeal may turn them round. `None` if the title names no parties.
    pub fn shares_a_party_with(&self, title: &str) -> Option<bool> {
        Some(Self::parties_of(title)?.iter().any(|word| self.words().contains(&word.as_str())))
    }

    /// Every word that may stand for one of a title's parties, if it names any.
    pub fn parties_of(title: &str) -> Option<Vec<String>> {
        let title = words::without_unseen(title);
        let words = words::split(&title);
        let (first, second) = sides(&words)?;
        Some(words.iter().map(|word| word.text.clone()).chain(initials(first)).chain(initials(second)).collect())
    }

    pub fn words(&self) -> [&str; 2] {
        [&self.before, &self.after]
    }
}

/// The words before the `v.` or the `re`, and those after it.
fn sides<'a>(words: &'a [Word<'a>]) -> Option<(&'a [Word<'a>], &'a [Word<'a>])> {
    let position = |among: [&str; 2]| words.iter().position(|word| among.contains(&&*word.text));
    let versus = position(["v", "vs"]).or_else(|| position(["re", "parte"]))?;
    Some((&words[..versus], &words[versus + 1..]))
}

/// The first party of one side.
fn leader<'a>(side: &'a [Word<'a>]) -> &'a [Word<'a>] {
    side.split_inclusive(|word| word.gap.contains([',', '(', ';'])).next().unwrap_or_default()
}

/// `fcc` for the Federal Communications Commission.
fn initials(side: &[Word]) -> Option<String> {
    let telling = leader(side).iter().filter(|word| !is_ending(word) && !words::is_common(&word.text));
    Some(String::from_iter(telling.filter_map(|word| word.text.chars().next()))).filter(|all| all.len() >= 3)
}

fn is_ending(word: &Word) -> bool {
    ENDINGS.contains(&&*word.text)
}

/// The volume in which a document says that it will appear, and all that it cites, also across the ends of its pages.
/// Only what begins `within` these bytes counts.
pub fn read(
    text: &str,
    within: &Range<usize>,
    words: &[Word],
    seams: &[(usize, usize)],
) -> (Option<Volume>, Vec<Mention>) {
    let is_within = |it: &Cited| within.contains(&it.parties.as_ref().map_or(&it.range, |it| &it.range).start);
    let (own, others): (Vec<_>, Vec<_>) = find_citations(text).into_iter().partition(|cited| cited.is_own);
    let (inner, outer): (Vec<_>, Vec<_>) = others.into_iter().partition(is_within);
    let mut mentions = of(&inner, false);
    mentions.extend(of(&find_unreported(text).into_iter().filter(is_within).collect_vec(), false));
    let forms = |it: &Mention| {
        [None, it.caption.clone().map(|name| (name, it.year, it.forum.clone()))]
            .map(|named| (it.citation.clone(), named))
    };
    let mut known: HashSet<_> = mentions.iter().chain(&of(&outer, false)).flat_map(forms).collect();
    // A real page has far more words than seams, so only a text that was made to be slow loses any.
    for &(end, start) in
        seams.iter().filter(|it| within.contains(&words[it.0].range.start)).take(LEAST_SEAMS + words.len() / 4)
    {
        for guess in of(&across(text, words, end, start), true) {
            let before = known.len();
            known.extend(forms(&guess));
            // However its pages are cut, it adds no more to the index than it has words.
            if known.len() > before && mentions.len() < words.len() {
                mentions.push(guess);
            }
        }
    }
    (own.into_iter().find_map(|cited| Some(cited.citation?.volume)), mentions)
}

fn of(found: &[Cited], is_guess: bool) -> Vec<Mention> {
    let named_at = |cited: &Cited| cited.parties.as_ref().map(|parties| parties.range.start);
    let mut mentions = Vec::new();
    for of_one_case in found.chunk_by(|one, next| named_at(one).is_some() && named_at(one) == named_at(next)) {
        let caption = of_one_case[0].parties.as_ref().and_then(|parties| Caption::cited(&parties.text));
        let all = of_one_case.iter().flat_map(Cited::citations).take(MOST_PARALLEL);
        for cited @ &Cited { year, day, is_in_table, .. } in of_one_case {
            for citation in [cited.citation.clone()].into_iter().chain(cited.other_half.clone().map(Some)) {
                let is_other = |it: &&Citation| citation.iter().all(|own| own.volume.reporter != it.volume.reporter);
                let parallel = all.clone().filter(is_other).cloned().collect();
                let (caption, forum) = (caption.clone(), cited.forum.clone());
                mentions.push(Mention { citation, caption, year, day, forum, parallel, is_in_table, is_guess });
            }
        }
    }
    mentions
}

/// What is cited where the word at `start` follows the one at `end`.
fn across(text: &str, words: &[Word], end: usize, start: usize) -> Vec<Cited> {
    let (first, last) = (&words[end.saturating_sub(SEAM_WORDS)], &words[(start + SEAM_WORDS).min(words.len() - 1)]);
    let lines = ['\n', '\r', '\x0c'];
    let closing = words[end].gap.split(lines).next().unwrap_or_default();
    let opening = words[start].before.rsplit(lines).next().unwrap_or_default();
    let before = &text[first.range.start..words[end].range.end + closing.len()];
    let joined = [before, " ", opening, &text[words[start].range.start..last.range.end + last.gap.len()]].concat();
    let is_likely = |cited: &Cited| {
        let from = cited.parties.as_ref().map_or(cited.range.start, |parties| parties.range.start);
        // A page's own number is no page of a report.
        let is_closed = joined[cited.range.end..].trim_start().starts_with(['.', ',', ';', ':', '(', ')', '[', ']']);
        (from..cited.pinned_end + MOST_BYTES_TO_YEAR).contains(&before.len()) && is_closed && !cited.is_own
    };
    find_citations(&joined).into_iter().filter(is_likely).collect()
}
