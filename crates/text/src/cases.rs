//! Tells which of the library's documents a citation means.
//!
//! A slip opinion does not print its own citation, but later ones do: `Lafler v. Cooper, 566 U. S. 156 (2012)`. The
//! parties, the year, the court and all that the document says of its volume must agree, and fit one ruling
//! alone, which may be stored several times. A wrong authority is worse than none.

use foldhash::HashMap;
use itertools::Itertools;

use crate::citations::{Citation, Cited, find_typed_citations};
use crate::courts::Forum;
use crate::hashes::Term;
use crate::mentions::{Caption, Mention};
use crate::text::Extent;
use crate::{hashes, words};

/// A name that more documents of one year have is taken to mean none of them, which bounds the work for a citation.
const MOST_NAMESAKES: usize = 32;
/// A page of a table lists no more decisions.
const MOST_ON_A_PAGE: usize = 64;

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
    /// The month and day, if they are known too.
    pub day: Option<(u8, u8)>,
    /// Its number in that court.
    pub docket: Option<&'a str>,
    /// Those among its details.
    pub citations: Vec<&'a str>,
}

/// Every case in the library.
#[derive(Default)]
pub struct Cases<'a> {
    cases: Vec<Known<'a>>,
    by_name: HashMap<&'a str, usize>,
    by_caption: HashMap<(Caption, u16), Vec<usize>>,
    by_citation: HashMap<Term, Vec<usize>>,
}

/// The documents that a citation means.
#[derive(Default)]
pub struct Meant<'a> {
    /// The copies of one ruling.
    pub surely: Vec<&'a str>,
    /// Nothing speaks against these, but they are several rulings, or the court is not known to be the same.
    pub perhaps: Vec<&'a str>,
}

struct Known<'a> {
    name: &'a str,
    year: Option<u16>,
    day: Option<(u8, u8)>,
    title: Option<&'a str>,
    /// Hashes of their words.
    court: Option<u32>,
    docket: Option<u32>,
    forum: Forum,
    is_in_table: bool,
    /// Those of its details, and the volume that it says it will appear in.
    citations: Vec<Citation>,
    print: Option<u32>,
}

impl<'a> FromIterator<(Case<'a>, Option<&'a Extent>)> for Cases<'a> {
    fn from_iter<I: IntoIterator<Item = (Case<'a>, Option<&'a Extent>)>>(all: I) -> Self {
        let mut cases = Self::default();
        for (at, (case, extent)) in all.into_iter().enumerate() {
            for key in Caption::all_of(case.title.unwrap_or_default()).into_iter().unique().cartesian_product(case.year)
            {
                cases.by_caption.entry(key).or_default().push(at);
            }
            let given = case.citations.iter().flat_map(|citation| find_typed_citations(citation)).collect_vec();
            let own = extent.and_then(|extent| extent.volume.clone()).map(Citation::blank);
            let citations = given.iter().flat_map(Cited::citations).cloned().chain(own).collect_vec();
            let forum = Forum::of(&citations, case.court.unwrap_or_default());
            let is_in_table = given.iter().any(|cited| cited.is_in_table);
            for key in citations.iter().filter_map(Citation::key) {
                cases.by_citation.entry(Term::citation(&key)).or_default().push(at);
            }
            let print = extent.filter(|extent| !extent.lacks_text).map(|extent| extent.print);
            cases.by_name.insert(case.name, at);
            let Case { name, title, year, day, .. } = case;
            let [court, docket] = [case.court, case.docket].map(|detail| detail.map(plain));
            cases.cases.push(Known { name, year, day, title, court, docket, forum, is_in_table, citations, print });
        }
        cases
    }
}

impl<'a> Cases<'a> {
    /// The documents that the one called `by` can mean, unless that may be itself.
    pub(crate) fn meant_by(&self, mention: &Mention, by: &str) -> Meant<'a> {
        let (Some(caption), Some(citing)) = (&mention.caption, self.get(by)) else { return Meant::default() };
        let of_year = |year| self.by_caption.get(&(caption.clone(), year)).filter(|all| all.len() <= MOST_NAMESAKES);
        let named = |years: Vec<u16>| years.into_iter().filter_map(of_year).flatten().map(|&at| &self.cases[at]);
        let mut meant = Meant { surely: self.in_table(mention, caption), perhaps: Vec::new() };
        if mention.citation.is_none() {
            let years = citing.year.into_iter().flat_map(|year| year.saturating_sub(1)..=year + 1);
            meant
                .surely
                .extend(named(years.collect()).filter(|case| case.shares_volume_with(citing)).map(|it| it.name));
        } else if meant.surely.is_empty() {
            for case in named(mention.year.into_iter().collect()) {
                match case.is_meant_by(mention) {
                    Some(true) => meant.surely.push(case.name),
                    None => meant.perhaps.push(case.name),
                    Some(false) => {}
                }
            }
        }
        // A running head can come between a case's name and its citation, and names the document itself.
        if meant.surely.contains(&by) {
            return Meant::default();
        } else if !self.are_copies(&meant.surely) {
            meant.perhaps.append(&mut meant.surely);
        }
        meant.perhaps.retain(|&name| name != by);
        meant
    }

    /// Of the cases on a table's page, those that have the cited parties.
    fn in_table(&self, mention: &Mention, caption: &Caption) -> Vec<&'a str> {
        let on_page = mention.citation.iter().filter_map(|cited| self.by_citation.get(&Term::citation(&cited.key()?)));
        let on_page = on_page.flatten().take(MOST_ON_A_PAGE).map(|&at| &self.cases[at]);
        let is_named = |case: &&Known| Caption::all_of(case.title.unwrap_or_default()).contains(caption);
        on_page.filter(|case| mention.is_in_table || case.is_in_table).filter(is_named).map(|case| case.name).collect()
    }

    /// Whether they are all one ruling.
    pub(crate) fn are_copies(&self, names: &[&str]) -> bool {
        let known = names.iter().filter_map(|name| self.get(name));
        names.len() <= MOST_NAMESAKES
            && known.collect_vec().iter().tuple_combinations().all(|(one, other)| one.is_copy_of(other))
    }

    /// The citations among a document's details.
    pub(crate) fn given(&self, name: &str) -> impl Iterator<Item = String> {
        self.get(name).into_iter().flat_map(|known| &known.citations).filter_map(Citation::key)
    }

    fn get(&self, name: &str) -> Option<&Known<'a>> {
        self.by_name.get(name).map(|&at| &self.cases[at])
    }
}

impl Known<'_> {
    /// Of a case with the cited name and year. `None` if too little is known to say.
    fn is_meant_by(&self, mention: &Mention) -> Option<bool> {
        let mut pairs = self.citations.iter().cartesian_product(mention.citation.iter().chain(&mention.parallel));
        if !pairs.clone().all(|(own, cited)| agree(own, cited)) {
            Some(false)
        } else if pairs.any(|(own, cited)| own.page.is_some() && own == cited) {
            Some(true)
        } else {
            // A court may rule twice in a year on one case. But a ruling may also be filed a day after it is signed.
            self.forum.is_same(&mention.forum).filter(|&is_same| !is_same || same(self.day, mention.day) != Some(false))
        }
    }

    /// As a case that is cited `ante` or `post` does. Where no volume is known, the court and the year stand for it.
    fn shares_volume_with(&self, other: &Self) -> bool {
        let pairs = self.citations.iter().cartesian_product(&other.citations);
        match pairs.filter(|(own, its)| own.volume.reporter == its.volume.reporter).collect_vec()[..] {
            [] => self.year == other.year && same(self.court, other.court) == Some(true),
            ref comparable => comparable.iter().any(|(own, its)| own.volume == its.volume),
        }
    }

    /// Of two that are cited by one name. Nothing may differ, and something must be the same that two rulings seldom share.
    fn is_copy_of(&self, other: &Self) -> bool {
        let (docket, day) = (same(self.docket, other.docket), same(self.day, other.day));
        let mut citations = self.citations.iter().cartesian_product(&other.citations);
        let differs = docket == Some(false)
            || day == Some(false)
            || self.year != other.year
            || self.forum.is_same(&other.forum) == Some(false)
            || !citations.clone().all(|(own, its)| agree(own, its));
        let is_alike = docket == Some(true)
            || day == Some(true) && same(self.title.map(plain), other.title.map(plain)) == Some(true)
            || self.print.is_some() && self.print == other.print
            || citations.any(|(own, its)| own.page.is_some() && own == its);
        is_alike && !differs
    }
}

/// Whether one case can have both.
fn agree(one: &Citation, other: &Citation) -> bool {
    one.volume.reporter != other.volume.reporter
        || one.volume == other.volume && one.page.zip(other.page).is_none_or(|(one, other)| one == other)
}

/// Whether two details are equal, if both are known.
fn same<T: PartialEq>(one: Option<T>, other: Option<T>) -> Option<bool> {
    Some(one? == other?)
}

fn plain(detail: &str) -> u32 {
    let mut words = words::split(detail).into_iter().map(|word| word.text).filter(|word| word != "no");
    hashes::print(words.join(" ").as_bytes())
}
