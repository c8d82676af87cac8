//! Tells which of the library's documents a citation means.
//!
//! A slip opinion does not print its own citation, but later ones do: `Lafler v. Cooper, 566 U. S. 156 (2012)`. The
//! parties, the year, the kind of court and all that the document says of its volume must agree, and fit one document
//! alone. A wrong authority is worse than none.

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::citations::{self, Citation, Placed, Volume};
use crate::words::{self, Word};

/// From the `v.` to the citation.
const MOST_PARTY_WORDS: usize = 10;
/// From the citation to its year, past pin pages and parallel citations.
const MOST_WORDS_TO_YEAR: usize = 20;
const SUPREME_COURT_REPORTERS: [&str; 4] = ["us", "sct", "led", "led2d"];
/// They end many parties' names, and tell none from another.
const ENDINGS: [&str; 14] = ["inc", "co", "corp", "llc", "llp", "ltd", "et", "al", "l", "p", "c", "n", "a", "s"];

/// A place where a document cites a case.
#[derive(Serialize, Deserialize)]
pub struct Mention {
    pub citation: Citation,
    caption: Option<Caption>,
    /// It is not in the text as that stands. It finds the document, but says nothing of whose citation it is.
    pub is_guess: bool,
}

/// Enough of a case's name to look it up: the words on each side of the `v.`, and its year.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Caption {
    before: String,
    after: String,
    year: u16,
}

/// What the catalog says of a document.
#[derive(Clone, Default)]
pub struct Case<'a> {
    /// Its name in the library.
    pub name: &'a str,
    /// Such as `Lafler v. Cooper`.
    pub title: Option<&'a str>,
    /// The court that decided it.
    pub court: Option<&'a str>,
    /// When that was.
    pub year: Option<u16>,
    /// Those among its details.
    pub citations: Vec<&'a str>,
}

/// Every case in the library.
#[derive(Default)]
pub struct Cases<'a> {
    cases: Vec<Known<'a>>,
    by_name: HashMap<&'a str, usize>,
    by_caption: HashMap<Caption, Vec<usize>>,
}

struct Known<'a> {
    name: &'a str,
    is_of_supreme_court: bool,
    citations: Vec<Citation>,
}

/// Each case comes with the volume that it says it will appear in.
impl<'a> FromIterator<(Case<'a>, Option<&'a Volume>)> for Cases<'a> {
    fn from_iter<I: IntoIterator<Item = (Case<'a>, Option<&'a Volume>)>>(all: I) -> Self {
        let mut cases = Self::default();
        for (at, (case, volume)) in all.into_iter().enumerate() {
            for caption in case.captions() {
                cases.by_caption.entry(caption).or_default().push(at);
            }
            let court = case.court.unwrap_or_default().to_lowercase();
            let is_of_supreme_court = court.contains("supreme") && court.contains("united states");
            let given = case.citations.iter().flat_map(|citation| citations::find(&words::split(citation)));
            let own = volume.map(|volume| Citation { volume: volume.clone(), page: None });
            let citations = given.map(|found| found.citation).chain(own).collect();
            cases.by_name.insert(case.name, at);
            cases.cases.push(Known { name: case.name, is_of_supreme_court, citations });
        }
        cases
    }
}

impl Case<'_> {
    /// A citation may shorten the first party to any of its words.
    fn captions(&self) -> Vec<Caption> {
        let words = words::split(self.title.unwrap_or_default());
        let Some((versus, year)) = words.iter().position(is_versus).zip(self.year) else { return Vec::new() };
        let Some(after) = words.get(versus + 1) else { return Vec::new() };
        let before = words[..versus].iter().map(|word| &word.text).unique();
        before.map(|before| Caption { before: before.clone(), after: after.text.clone(), year }).collect()
    }
}

impl<'a> Cases<'a> {
    /// The name of the one document that can be meant.
    pub(crate) fn meant_by(&self, mention: &Mention) -> Option<&'a str> {
        let named = self.by_caption.get(mention.caption.as_ref()?)?.iter().map(|&at| &self.cases[at]);
        named.filter(|case| case.may_be(&mention.citation)).exactly_one().ok().map(|case| case.name)
    }

    /// The citations among a document's details.
    pub(crate) fn given(&self, name: &str) -> impl Iterator<Item = String> {
        self.by_name.get(name).into_iter().flat_map(|&at| &self.cases[at].citations).filter_map(Citation::key)
    }
}

impl Known<'_> {
    fn may_be(&self, cited: &Citation) -> bool {
        let agrees = |own: &Citation| {
            own.volume.reporter != cited.volume.reporter
                || own.volume == cited.volume && own.page.zip(cited.page).is_none_or(|(own, cited)| own == cited)
        };
        self.is_of_supreme_court == SUPREME_COURT_REPORTERS.contains(&&*cited.volume.reporter)
            && self.citations.iter().all(agrees)
    }
}

/// The volume in which a document says that it will appear, and all that it cites.
pub fn read(words: &[Word]) -> (Option<Volume>, Vec<Mention>) {
    read_among(words, citations::find(words))
}

/// Adds what it cites across the ends of its pages, and once its raised marks are left out.
pub fn add_guesses(mentions: &mut Vec<Mention>, words: &[Word], unmarked: Option<&[Word]>) {
    let across = words::seams(words, MOST_PARTY_WORDS + MOST_WORDS_TO_YEAR).flat_map(|seam| {
        // The number that ends a footnote is no volume, and a page's own number no page.
        let is_likely = |found: &Placed| seam[found.words.start].is_bare() && !seam[found.words.end - 1].is_bare();
        read_among(&seam, citations::find(&seam).into_iter().filter(is_likely).collect()).1
    });
    let forms = |it: &Mention| [(it.citation.clone(), None), (it.citation.clone(), it.caption.clone())];
    let mut known: HashSet<_> = mentions.iter().flat_map(forms).collect();
    for guess in across.chain(unmarked.into_iter().flat_map(|words| read(words).1)) {
        let before = known.len();
        known.extend(forms(&guess));
        // However its pages are cut, it adds no more to the index than it has words.
        if known.len() > before && mentions.len() < words.len() {
            mentions.push(Mention { is_guess: true, ..guess });
        }
    }
}

fn read_among(words: &[Word], found: Vec<Placed>) -> (Option<Volume>, Vec<Mention>) {
    let (mut own_volume, mut mentions, mut last_end) = (None, Vec::<Mention>::new(), 0);
    for Placed { citation, words: place } in found {
        let between = &words[last_end..place.start];
        if matches!(between, [.., cite, r#as] if cite.text == "cite" && r#as.text == "as") {
            own_volume.get_or_insert(citation.volume);
        } else {
            let is_parallel = between.iter().all(|word| word.number().is_some())
                && !words[last_end.saturating_sub(1)..place.start].iter().any(Word::ends_parenthesis);
            let caption = if is_parallel {
                mentions.last().and_then(|last| last.caption.clone())
            } else {
                caption(between, &words[place.end - 1..])
            };
            mentions.push(Mention { citation, caption, is_guess: false });
        }
        last_end = place.end;
    }
    (own_volume, mentions)
}

fn caption(leading: &[Word], from_page: &[Word]) -> Option<Caption> {
    let versus = (0..leading.len()).rev().take(MOST_PARTY_WORDS + 1).find(|&at| is_versus(&leading[at]))?;
    let before = leading[..versus].iter().rfind(|word| !ENDINGS.contains(&&*word.text))?;
    let after = leading.get(versus + 1)?;
    let year = from_page.iter().take(MOST_WORDS_TO_YEAR).find(|word| word.ends_parenthesis())?.number()?;
    Some(Caption { before: before.text.clone(), after: after.text.clone(), year: year.try_into().ok()? })
}

fn is_versus(word: &Word) -> bool {
    matches!(&*word.text, "v" | "vs")
}
