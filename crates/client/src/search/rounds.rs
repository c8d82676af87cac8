//! The steps of a search of the index between its rounds. Nothing here sends anything, or hides how long it takes.
//!
//! Which rounds there are, their sizes and the pauses before them follow from the index and from which directories the
//! device has kept. So a step that fails asks for no block, the rounds go on, and the failure is told at the end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use lanternfold_protocol::catalog::{BlockNumber, GenerationId, Hands, Listed, Listing, Name, Tally, TextIndex};
use lanternfold_protocol::keyring::{CollectionId, Keyring};
use lanternfold_protocol::queries::Span;
use lanternfold_protocol::runtime::Instant;
use lanternfold_text::{Address, Case, Directory, Found, Header, Keys, Question, SearchPlan, Unreadable};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::shortlist::{RECORDS, Shortlist, can_go_on_by_name, question_by_name};
use super::{Near, Page, Record, SearchRequest, TextPage, page_of};
use crate::{Blocks, Error, Hint, Outage};

/// Without a listing there are more parts, and longer lists (journal/decisions/search-without-a-listing.md).
const BLOCKS_OF_LISTS: usize = Hands::COUNT;
/// No honest index comes near it.
const MOST_DIRECTORY_BLOCKS: usize = 1024;

/// Each is several times what one core needs for the worst words (the same entry): to choose blocks from so many bytes of
/// directories, and to rank a few documents.
const CHOOSING: (Duration, u32) = (Duration::from_millis(3), 20_000);
pub(crate) const RANKING: Duration = Duration::from_millis(10);
/// By so many times. They are only opened, and not gone through for each word.
const FENCES_ARE_QUICKER: u32 = 8;

const PURPOSE: &str = "index of the text";

/// What a search of the index looks for. The [`SearchRequest`] gives the filters and the page in each case.
#[derive(Clone)]
pub enum About {
    /// The query's text, in the documents' text: words, `"quoted phrases"` and citations.
    Words,
    /// The documents that cite this one, which is the one that the client would retrieve by that name.
    Citing(Name),
    /// Those that cite this one of everybody's, whichever collection is searched beside that.
    CitingEverybodys(Name),
    /// The query's text, in names, titles, citations and docket numbers. Only a large library's index has those.
    Names,
}

/// All that a search is about.
pub struct Subject {
    /// Which kind it is.
    pub about: About,
    /// Those of the document that is cited, as far as they are known.
    pub citations: Vec<String>,
    /// The one that is searched beside everybody's.
    pub collection: CollectionId,
    /// The words, the filters and the page.
    pub query: SearchRequest,
}

/// One fetch of blocks, as far as peers can see.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// The blocks are of the index that was switched to at this snapshot.
    pub switched: u64,
    /// That of its last part. A later index that lists this one still has them all.
    pub last: Option<GenerationId>,
    /// How many are fetched.
    pub blocks: usize,
    /// Whether that takes one query for each of the [`Hands`].
    #[serde(default)]
    pub by_hands: bool,
}

/// The directories that a device has fetched. They are sealed, and the same for every reader.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "ByGeneration", into = "ByGeneration")]
pub struct Directories(Arc<Mutex<ByGeneration>>);

type ByGeneration = BTreeMap<GenerationId, Bytes>;

/// A keyring, as the index uses it.
pub struct IndexKeys<'a>(pub &'a Keyring);

/// One search. While there is a [next round](Self::next), take a [step](Self::step), and fetch the blocks that it gives.
pub struct TextSearch {
    index: Arc<TextIndex>,
    header: Header,
    keyring: Arc<Keyring>,
    kept: Directories,
    subject: Subject,
    shortlisting: Duration,
    /// What the last step asked for.
    asked: Option<Wants>,
    plan: Option<SearchPlan>,
    shortlist: Shortlist,
    records: Vec<(Found, Name, Record)>,
    failure: Option<Error>,
}

#[derive(Clone, Copy, PartialEq)]
enum Wants {
    Directories,
    Lists,
    Records,
}

impl From<ByGeneration> for Directories {
    fn from(all: ByGeneration) -> Self {
        Self(Arc::new(all.into()))
    }
}

impl From<Directories> for ByGeneration {
    fn from(kept: Directories) -> Self {
        kept.0.lock().clone()
    }
}

impl Keys for IndexKeys<'_> {
    fn seal(&self, collection: u16, context: &[u8], plain: &[u8]) -> Option<Vec<u8>> {
        Some(self.0.sealer(CollectionId(collection)).ok()?.seal(PURPOSE, context, plain))
    }

    fn open(&self, collection: u16, context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        self.0.open(CollectionId(collection), PURPOSE, context, sealed).ok()
    }
}

impl From<Unreadable> for Error {
    fn from(why: Unreadable) -> Self {
        Outage::TextIndex(why).into()
    }
}

impl About {
    /// One of the two kinds of search for what cites a document.
    pub fn citing(name: Name, is_everybodys: bool) -> Self {
        if is_everybodys { Self::CitingEverybodys(name) } else { Self::Citing(name) }
    }
}

impl Round {
    /// The one round of a search by a device that holds the listing.
    pub fn usual(switched: u64, by_hands: bool) -> Self {
        let blocks = if by_hands { Hands::COUNT } else { TextIndex::BLOCKS_IN_A_SEARCH };
        Self { switched, last: None, blocks, by_hands }
    }

    /// Whether a snapshot with this index has its blocks.
    pub(crate) fn fits(self, index: &TextIndex) -> bool {
        self.switched == index.switched || self.last.is_some_and(|last| index.uses(last))
    }
}

impl TextSearch {
    /// It fails for nothing that depends on the subject.
    pub fn new(
        index: Arc<TextIndex>,
        keyring: Arc<Keyring>,
        kept: Directories,
        subject: Subject,
    ) -> Result<Self, Error> {
        let mut header = Header::open(&index.header, &IndexKeys(&keyring))?;
        for (part, generation) in header.parts.iter_mut().zip(&index.generations) {
            if let Some(directory) = kept.0.lock().get(&generation.id) {
                part.directory = Directory::Here(directory.clone());
            }
        }
        let shortlisting = if header.has_records { time_to_shortlist() } else { Duration::ZERO };
        let (asked, plan, shortlist, records, failure) = Default::default();
        Ok(Self { index, header, keyring, kept, subject, shortlisting, asked, plan, shortlist, records, failure })
    }

    /// Whether it ends with [records](Self::take_records). Otherwise it ends with [a listing](Self::rank).
    pub fn has_records(&self) -> bool {
        self.header.has_records
    }

    /// The snapshot that the records are of. The indexer may have yet to read some of its documents.
    pub fn described_at(&self) -> u64 {
        self.header.snapshot
    }

    pub(crate) fn index(&self) -> &TextIndex {
        &self.index
    }

    /// Takes the cited document's citations from these listings, if they have it.
    pub(crate) fn learn_citations(&mut self, listings: &[Arc<Listing>]) {
        let listed = self.cited().and_then(|name| listed_in(listings, name));
        self.subject.citations = listed.iter().flat_map(|listed| listed.details.citations()).map(Into::into).collect();
    }

    /// The round that follows the next step, and how long a pause that step needs.
    pub fn next(&self) -> Option<(Round, Duration)> {
        let bytes = self.header.parts.iter().map(|part| {
            let all = match &part.directory {
                Directory::Here(bytes) => bytes.len() as u32,
                Directory::InBlocks(bytes, _) => *bytes,
            };
            all.saturating_sub(part.fence_bytes) + part.fence_bytes.min(all) / FENCES_ARE_QUICKER
        });
        let choosing = CHOOSING.0 * bytes.fold(0, u32::saturating_add).max(CHOOSING.1) / CHOOSING.1;
        let by_hands = self.wants()? == Wants::Lists && self.header.is_dealt();
        let (blocks, pause) = match self.wants()? {
            Wants::Directories => (self.lacking().count().next_multiple_of(Span::Blocks.slots()), Duration::ZERO),
            Wants::Lists if self.has_records() || by_hands => (BLOCKS_OF_LISTS, choosing),
            Wants::Lists => (TextIndex::BLOCKS_IN_A_SEARCH, choosing),
            // A filter by court goes through the directory again.
            Wants::Records => (RECORDS, self.shortlisting + choosing),
        };
        let last = self.index.generations.get(self.header.parts.len() - 1).filter(|_| self.has_records());
        let last = last.map(|generation| generation.id);
        Some((Round { switched: self.index.switched, last, blocks, by_hands }, pause))
    }

    fn wants(&self) -> Option<Wants> {
        match self.asked {
            None if self.lacking().next().is_some() => Some(Wants::Directories),
            None | Some(Wants::Directories) => Some(Wants::Lists),
            Some(Wants::Lists) if self.has_records() => Some(Wants::Records),
            Some(_) => None,
        }
    }

    /// The blocks of the directories that are not at hand.
    fn lacking(&self) -> impl Iterator<Item = Address> {
        let each = self.header.parts.iter().enumerate().flat_map(|(part, it)| {
            let blocks = if let Directory::InBlocks(_, blocks) = &it.directory { blocks.clone() } else { 0..0 };
            blocks.map(move |block| Address { part, block })
        });
        each.take(MOST_DIRECTORY_BLOCKS)
    }

    /// Takes what the last round brought, which is nothing at first, and chooses the blocks of the next.
    pub fn step(&mut self, brought: Result<Blocks, Error>) -> Vec<BlockNumber> {
        self.asked = self.wants();
        let chosen = brought.and_then(|blocks| match self.asked {
            Some(Wants::Lists) => Ok(self.choose_lists(&blocks)?),
            Some(Wants::Records) => Ok(self.choose_records(&blocks)?),
            _ => Ok(self.lacking().collect()),
        });
        self.noting(chosen).into_iter().map(|at| BlockNumber { generation: at.part, block: at.block }).collect()
    }

    fn noting<T: Default>(&mut self, outcome: Result<T, Error>) -> T {
        outcome.map_err(|error| _ = self.failure.get_or_insert(error)).unwrap_or_default()
    }

    fn choose_lists(&mut self, mut blocks: &[Vec<u8>]) -> Result<Vec<Address>, Unreadable> {
        let mut directories = Vec::new();
        for (part, generation) in self.header.parts.iter().zip(&self.index.generations) {
            directories.push(match &part.directory {
                Directory::Here(bytes) => bytes.clone(),
                Directory::InBlocks(_, at) => {
                    let bytes = Bytes::from(blocks.split_off(..at.len()).ok_or(Unreadable::Format)?.concat());
                    let mut kept = self.kept.0.lock();
                    kept.retain(|&id, _| self.index.uses(id));
                    kept.entry(generation.id).or_insert(bytes).clone()
                }
            });
        }
        let Subject { about, citations, collection, query } = &self.subject;
        let shelves = self.header.shelves(&directories, collection.0, &IndexKeys(&self.keyring))?;
        let room = if self.has_records() { BLOCKS_OF_LISTS } else { TextIndex::BLOCKS_IN_A_SEARCH };
        let plan = match about {
            About::Words => SearchPlan::new(shelves, &Question::typed(&query.text), room),
            About::Names => SearchPlan::new(shelves, &question_by_name(&query.text), room),
            About::Citing(name) | About::CitingEverybodys(name) => {
                SearchPlan::citing(shelves, name.collection().0, name.as_str(), citations, room)
            }
        };
        Ok(self.plan.insert(plan).blocks.clone())
    }

    fn choose_records(&mut self, blocks: &[Vec<u8>]) -> Result<Vec<Address>, Unreadable> {
        self.plan.iter_mut().for_each(|plan| plan.do_without_missed(blocks));
        let Some(plan) = &self.plan else { return Ok(Vec::new()) };
        let ranking = plan.rank(blocks, &IndexKeys(&self.keyring))?;
        // As many names are located as records fetched, and the cited document is among them.
        let most = RECORDS - usize::from(self.cited().is_some());
        self.shortlist = Shortlist::new(plan, ranking, &self.subject.query, self.is_by_name(), most);
        self.shortlist.best.iter().map(|found| plan.block_of_record(found)).collect()
    }

    /// After the last round of a search with records. Returns their names, and then that of the cited document.
    pub fn take_records(&mut self, brought: Result<Blocks, Error>) -> Vec<Name> {
        let read = |(found, block): (&Found, Vec<u8>)| {
            let plan = self.plan.as_ref().expect("it found something");
            let collection = CollectionId(plan.shelves[usize::from(found.shelf)].collection);
            let record = Record::parse(&plan.record(found, &block, &IndexKeys(&self.keyring))?);
            Ok(record.map(|record| record.within(collection)).map(|record| (*found, record.name(), record)))
        };
        let records =
            brought.and_then(|blocks| self.shortlist.best.iter().zip(blocks).map(read).flatten_ok().collect());
        self.records = self.noting(records);
        self.names()
    }

    /// Those again.
    pub fn names(&self) -> Vec<Name> {
        self.records.iter().map(|(_, name, _)| name).chain(self.cited()).cloned().collect()
    }

    /// The results, given for each of those names its hint at `snapshot`, and the library's `tally` once those had come.
    /// It also says for each result which of the names it has.
    pub fn page(
        mut self,
        snapshot: u64,
        tally: Option<Tally>,
        hints: &[Hint],
    ) -> Result<(TextPage, Vec<usize>), Error> {
        self.check()?;
        if self.is_by_name() && !can_go_on_by_name(&self.subject.query) {
            return Err(crate::Mistake::OtherCursor.into());
        }
        let (all, mut each, cited) = (self.names(), hints.iter(), self.cited().cloned());
        self.records.retain_mut(|(_, name, record)| {
            let Some(hint) = each.next().filter(|hint| hint.exists()) else { return false };
            record.is_outdated = hint.is_redescribed_since(self.header.snapshot);
            Some(&*name) != cited.as_ref()
        });
        let (mut page, names) = self.shortlist.page(&self.records, &self.subject.query, self.is_by_name());
        let places = names.iter().filter_map(|name| all.iter().position(|other| other == name)).collect_vec();
        page.documents.iter_mut().zip(&places).for_each(|(hit, &at)| hit.hint = hints.get(at).cloned());
        let of_cited = each.next();
        if of_cited.is_some_and(|hint| hint.is_redescribed_since(self.header.snapshot)) {
            // What the index has under its name may be about another case.
            page.documents.iter_mut().for_each(|hit| hit.near = hit.near.or(Some(Near::Details)));
            (page.found, page.cut_short) = (0, true);
        }
        let is_cited_gone = of_cited.is_some_and(|hint| !hint.exists());
        // No record counts here, or the count would tell which words a deleted document had.
        let indexed = tally_of(&self.header);
        let writes = tally.and_then(|now| now.writes_after(indexed));
        page.cut_short |= writes.is_none();
        let unsearched = writes.or(tally.map(|now| now.writes)).unwrap_or(0) as usize;
        Ok((self.text_page(Page { snapshot, ..page }, unsearched, is_cited_gone), places))
    }

    /// Fails if any step has. Call it only when no round is left.
    pub fn check(&mut self) -> Result<(), Error> {
        self.keyring.holds(self.subject.collection).then_some(()).ok_or(self.keyring.lack())?;
        self.failure.take().map_or(Ok(()), Err)
    }

    /// After the last round of a search without records, and a [check](Self::check). Ranks those wanted documents of
    /// the `listings` that its blocks name.
    pub fn rank(
        mut self,
        blocks: &[Vec<u8>],
        listings: &[Arc<Listing>],
        is_wanted: impl Fn(&Listed) -> bool,
    ) -> Result<TextPage, Error> {
        self.plan.iter_mut().for_each(|plan| plan.do_without_missed(blocks));
        let plan = self.plan.as_ref().ok_or(Unreadable::Format)?;
        let cited = self.cited();
        let is_wanted = |collection, listed: &Listed| {
            cited.is_none_or(|it| (it.collection(), it.as_str()) != (collection, listed.name)) && is_wanted(listed)
        };
        let listed = cited.and_then(|name| listed_in(listings, name));
        let keys = IndexKeys(&self.keyring);
        let ranking = match listed {
            Some(it) => plan.rank_citers((it.collection.0, it.serial, &case_of(it)), blocks, &keys)?,
            None => plan.rank(blocks, &keys)?,
        };
        let (page, unsearched) = page_of(plan, ranking, listings, is_wanted, &self.subject.query);
        Ok(self.text_page(page, unsearched, cited.is_some() && listed.is_none()))
    }

    fn text_page(&self, mut page: Page, unsearched: usize, lacks_cited: bool) -> TextPage {
        let plan = self.plan.as_ref().expect("no step has failed");
        page.not_understood.extend(plan.not_understood.iter().cloned());
        let (without_text, left_out) = (plan.without_text() as u32, plan.left_out.clone());
        let unsearched = unsearched + if self.is_by_name() { 0 } else { plan.unread() as usize };
        TextPage { page, indexed: Some(self.header.read), without_text, unsearched, left_out, lacks_cited }
    }

    fn cited(&self) -> Option<&Name> {
        if let About::Citing(name) | About::CitingEverybodys(name) = &self.subject.about { Some(name) } else { None }
    }

    fn is_by_name(&self) -> bool {
        matches!(self.subject.about, About::Names)
    }
}

/// What the index takes from a document's details.
pub fn case_of(Listed { name, details, .. }: Listed) -> Case {
    Case {
        name: name.into(),
        title: details.title().map(Into::into),
        court: details.court().map(Into::into),
        year: details.date().map(|date| date.year()),
        day: details.date().and_then(|date| date.month_and_day()),
        docket: details.docket().map(Into::into),
        citations: details.citations().map(Into::into).collect(),
    }
}

/// Whether there is an index, and not only one that an earlier program made and that an indexer has yet to make anew.
pub fn is_searchable(index: &TextIndex) -> bool {
    index.exists() && !Header::is_of_an_earlier_format(&index.header)
}

/// Whether the lists of this index are fetched by [`Hands`].
pub fn is_dealt(index: &TextIndex, keyring: &Keyring) -> bool {
    Header::open(&index.header, &IndexKeys(keyring)).is_ok_and(|header| header.is_dealt())
}

/// That of the snapshot which a large library's index was made from.
pub fn tally_of(header: &Header) -> Tally {
    header.tally.map_or(Tally::beginning_at(header.snapshot), |(since, writes)| Tally { since, writes })
}

/// A relay sees when the round of records leaves, so on a slow device the pause before it must be long enough from the
/// start. It is set by timing made-up work before the first round, and never by a real search.
fn time_to_shortlist() -> Duration {
    let (rehearse, least) = (SearchPlan::rehearsal(), 8 * RANKING);
    let timed = |_| (Instant::now(), rehearse()).0.elapsed();
    let needed = (0..3).map(timed).min().unwrap_or_default() * 3 * BLOCKS_OF_LISTS as u32;
    least * (needed.div_duration_f64(least).ceil() as u32).next_power_of_two()
}

fn listed_in<'a>(listings: &'a [Arc<Listing>], name: &Name) -> Option<Listed<'a>> {
    listings.iter().filter_map(|listing| listing.get(name.as_str())).find(|it| it.collection == name.collection())
}
