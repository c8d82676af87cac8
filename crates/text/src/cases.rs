//! Tells which of the library's documents a citation means.
//!
//! A slip opinion does not print its own citation, but later ones do: `Lafler v. Cooper, 566 U. S. 156 (2012)`. The
//! parties, the year, the court and all that the document says of its volume must agree, and fit one ruling
//! alone, which may be stored several times. A wrong authority is worse than none.

use foldhash::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::citations::{Citation, Cited, find_typed_citations};
use crate::courts::Forum;
use crate::mentions::{Caption, Mention};
use crate::text::Extent;
use crate::{hashes, words};

/// A name that more documents of one year have is taken to mean none of them, which bounds the work for a citation.
const MOST_NAMESAKES: usize = 32;
/// A page of a table lists no more decisions.
pub const MOST_UNDER_A_KEY: usize = 64;

/// What the catalog says of a document.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Case {
    /// Its name in its collection.
    pub name: String,
    /// Such as `Lafler v. Cooper`.
    pub title: Option<String>,
    /// The court that decided it.
    pub court: Option<String>,
    /// When that was.
    pub year: Option<u16>,
    /// The month and day, if they are known too.
    pub day: Option<(u8, u8)>,
    /// Its number in that court.
    pub docket: Option<String>,
    /// Those among its details.
    pub citations: Vec<String>,
}

/// A way to look cases up.
#[derive(Clone, PartialEq, Eq, Hash, Serialize)]
pub enum Key {
    Named(Caption, u16),
    Cited(String),
}

/// The cases under some keys. There need be no more than [`MOST_UNDER_A_KEY`] for each.
pub struct Cases(pub HashMap<Key, Vec<Known>>);

/// The documents that a citation means.
#[derive(Default)]
pub struct Meant<'a> {
    /// The copies of one ruling.
    pub surely: Vec<&'a Known>,
    /// Nothing speaks against these, but they are several rulings, or the court is not known to be the same.
    pub perhaps: Vec<&'a Known>,
}

/// A document, as far as citations of it go.
#[derive(Clone, Serialize, Deserialize)]
pub struct Known {
    pub collection: u16,
    pub name: String,
    /// On its shelf.
    pub number: u64,
    /// Whether that is the shelf that is being built.
    #[serde(skip)]
    pub is_on_this_shelf: bool,
    year: Option<u16>,
    day: Option<(u8, u8)>,
    title: Option<String>,
    /// Hashes of their words.
    court: Option<u32>,
    docket: Option<u32>,
    forum: Forum,
    is_in_table: bool,
    /// Those of its details, and the volume that it says it will appear in.
    citations: Vec<Citation>,
    print: Option<u32>,
}

impl Case {
    /// Whether it can be cited by its parties and year.
    pub(crate) fn is_named(&self) -> bool {
        self.year.is_some() && !Caption::all_of(self.title.as_deref().unwrap_or_default()).is_empty()
    }

    pub(crate) fn can_be_cited(&self) -> bool {
        !self.citations.is_empty() || self.is_named()
    }

    pub(crate) fn print(&self) -> u32 {
        hashes::print(&crate::header::encode(self))
    }
}

impl Key {
    /// Those under which the cases are that a mention may mean by their parties.
    pub fn named_by(mention: &Mention, citing: &Known) -> impl Iterator<Item = Self> {
        let years = match mention.is_of_a_companion() {
            false => mention.year.map(|year| year..=year),
            true => citing.year.map(|year| year.saturating_sub(1)..=year + 1),
        };
        let years = years.into_iter().flatten();
        mention.caption.iter().cartesian_product(years).map(|(caption, year)| Self::Named(caption.clone(), year))
    }

    /// The one under which those are that have its citation.
    pub fn cited_by(mention: &Mention) -> Option<Self> {
        mention.citation.as_ref()?.key().map(Self::Cited)
    }
}

impl Cases {
    /// The documents that `citing` can mean by their parties, unless that may be itself.
    pub fn meant_by(&self, mention: &Mention, citing: &Known) -> Meant<'_> {
        let Some(caption) = &mention.caption else { return Meant::default() };
        let named = Key::named_by(mention, citing).filter_map(|key| self.0.get(&key));
        let named = named.filter(|all| all.len() <= MOST_NAMESAKES).flatten();
        let mut meant = Meant { surely: self.in_table(mention, caption, citing), perhaps: Vec::new() };
        if mention.is_of_a_companion() {
            meant.surely.extend(named.filter(|case| case.shares_volume_with(citing)));
        } else if meant.surely.is_empty() {
            for case in named {
                match case.is_meant_by(mention) {
                    Some(true) => meant.surely.push(case),
                    None => meant.perhaps.push(case),
                    Some(false) => {}
                }
            }
        }
        // A running head can come between a case's name and its citation, and names the document itself.
        if meant.surely.iter().any(|case| case.is(citing)) {
            return Meant::default();
        } else if !Known::are_copies(&meant.surely) {
            meant.perhaps.append(&mut meant.surely);
        }
        meant.perhaps.retain(|case| !case.is(citing));
        meant
    }

    /// The documents that have the citation among their details. A page of a table may mean another case, and so may any page
    /// that is cited with other parties, unless those are from the running head of `citing`.
    pub fn reported_at(&self, mention: &Mention, citing: &Known) -> Meant<'_> {
        let cases = Key::cited_by(mention).and_then(|key| self.0.get(&key)).into_iter().flatten();
        let is_like = |case: &Known| mention.caption.as_ref()?.shares_a_party_with(case.title.as_deref()?);
        let is_own = || mention.caption.iter().any(|it| citing.captions().contains(it));
        let is_other = |case: &Known| is_like(case) == Some(false) && !is_own();
        let (perhaps, surely) = cases.partition(|case| mention.is_in_table || case.is_in_table || is_other(case));
        Meant { surely, perhaps }
    }

    /// Of the cases on a table's page, those that have the cited parties.
    fn in_table(&self, mention: &Mention, caption: &Caption, citing: &Known) -> Vec<&Known> {
        let is_named = |case: &&Known| case.captions().contains(caption);
        self.reported_at(mention, citing).perhaps.into_iter().filter(is_named).collect()
    }
}

impl Known {
    pub fn new(collection: u16, number: u64, case: &Case, extent: Option<&Extent>) -> Self {
        let given = case.citations.iter().flat_map(|citation| find_typed_citations(citation)).collect_vec();
        let own = extent.and_then(|extent| extent.volume.clone()).map(Citation::blank);
        let citations = given.iter().flat_map(Cited::citations).cloned().chain(own).collect_vec();
        Self {
            collection,
            name: case.name.clone(),
            number,
            is_on_this_shelf: false,
            year: case.year,
            day: case.day,
            title: case.title.clone(),
            court: case.court.as_deref().map(plain),
            docket: case.docket.as_deref().map(plain),
            forum: Forum::of(&citations, case.court.as_deref().unwrap_or_default()),
            is_in_table: given.iter().any(|cited| cited.is_in_table),
            citations,
            print: extent.filter(|extent| !extent.lacks_text).map(|extent| extent.print),
        }
    }

    /// All that it is looked up by.
    pub fn keys(&self) -> Vec<Key> {
        let named = self.captions().into_iter().cartesian_product(self.year);
        named.map(|(caption, year)| Key::Named(caption, year)).chain(self.given().map(Key::Cited)).unique().collect()
    }

    /// Those that its title may be cited by.
    pub fn captions(&self) -> Vec<Caption> {
        Caption::all_of(self.title.as_deref().unwrap_or_default())
    }

    /// The citations among its details.
    pub fn given(&self) -> impl Iterator<Item = String> {
        self.citations.iter().filter_map(Citation::key)
    }

    /// Whether they are all one ruling.
    pub fn are_copies(all: &[&Self]) -> bool {
        all.len() <= MOST_NAMESAKES && all.iter().tuple_combinations().all(|(one, other)| one.is_copy_of(other))
    }

    fn is(&self, other: &Self) -> bool {
        self.collection == other.collection && self.name == other.name
    }

    /// Of a case with the cited name and year. `None` if too little is known to say.
    fn is_meant_by(&self, mention: &Mention) -> Option<bool> {
        let mut pairs = self.citations.iter().cartesian_product(mention.citation.iter().chain(&mention.parallel));
        if !pairs.clone().all(|(own, cited)| agree(own, cited)) {
            Some(false)
        } else if pairs.any(|(own, cited)| own.page.is_some() && own == cited) {
            Some(true)
        } else if mention.citation.is_none() && same(self.day, mention.day).is_none() {
            // It is cited by a docket number, which is not kept, and a court has many such cases of one name in a year.
            self.forum.is_same(&mention.forum).filter(|&is_same| !is_same)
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
            || day == Some(true)
                && same(self.title.as_deref().map(plain), other.title.as_deref().map(plain)) == Some(true)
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
