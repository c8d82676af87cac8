//! The indexer reads a library's documents, and stores the index of their text in it.
//!
//! Each [update](Indexer::update) reads what is new, builds blocks, stores them, and then switches readers to them in one
//! commit. Until that commit readers see the old index, so a crash at any moment leaves them a whole one. The indexer
//! keeps only a cache, and can make everything anew from the library.
//!
//! An update of a large library builds only the recent part. Larger parts are rebuilt beside the updates, as [`Job`]s.

mod cache;
mod making;
mod reading;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use lanternfold_client::search::{IndexKeys, tally_of};
use lanternfold_client::{Catalog, Client, Listed, Name};
use lanternfold_protocol::catalog::{Generation, GenerationId, Hands, TextIndex, WriteId};
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_text::{Contents, Header};
use tokio::sync::oneshot;

use self::cache::Cache;
use self::making::{Draft, Maker, Order, Stored};
use crate::pdf::Sandbox;

/// How often a following indexer looks for changes. In a large library it may switch as often.
const LOOKING: Duration = Duration::from_secs(3);
/// Every open reader is sent each new header, so in a small library updates that switch begin this far apart. Each of these
/// is also how long an update reads before it publishes what it has, so that a flood of slow PDFs cannot hold it up.
const SWITCHING: Duration = Duration::from_secs(60);
/// The usual [`Settings::purging`]. Removed words must be gone within an hour, and this leaves half of it for the work.
pub const PURGING: Duration = Duration::from_secs(30 * 60);
/// A main part of no more blocks is made anew at every change. That is cheap, and leaves searches twice the words.
const SMALL_BLOCKS: u32 = 256;
/// After so many changes the part before the recent one is made anew. In a small library that is the main part.
const MOST_RECENT: usize = 1000;
/// Likewise a large library's main part. Every device downloads the numbers of those that are outdated.
const MOST_SINCE_MAIN: usize = 30_000;
/// So many changed names are remembered. Beyond that, as in an import, changes wait for a new main part.
const MOST_REMEMBERED: usize = 200_000;
/// Another indexer may win the switch, and then this one has to look again.
const MOST_TRIES: usize = 3;

/// Keeps one library's index up to date.
pub struct Indexer {
    maker: Arc<Maker>,
    catalog: Option<Catalog>,
    /// How often the library's history had been cut, after which serials may be given again.
    epochs: usize,
    /// The last snapshot with which nothing was left to do.
    done: Option<u64>,
    /// What it last read, published or not. Until it has read everything once it publishes nothing, which could replace a
    /// whole index by part of one.
    known: Vec<Contents>,
    /// Unless that is empty, it has the text of all that was written by this snapshot.
    known_read: u64,
    /// Each name that has changed since the snapshot `changed_since`, with one that is no earlier than its last change.
    changed: BTreeMap<Name, u64>,
    changed_since: u64,
    /// The last index that this process published.
    own: Option<Own>,
    /// For how long a large library keeps a part that has been replaced, while there is room. A search takes several rounds,
    /// and a follower switches more often than one on a slow line ends.
    lingering: Duration,
    /// The last [order](TextIndex::order_to_rebuild) for which it has emptied its cache.
    obeyed: Option<GenerationId>,
}

/// How an [`Indexer`] works.
pub struct Settings {
    /// What parses PDFs.
    pub pdfs: Arc<Sandbox>,
    /// How many documents are worked on at a time.
    pub at_once: usize,
    /// A main part that has held the words of a removed document for so long is made anew.
    pub purging: Duration,
    /// Documents that need not be read, such as the random bytes that a test library is filled with.
    pub ignores: Box<dyn Fn(&Listed) -> bool + Send + Sync>,
}

/// What an update is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    /// New documents can be found. Removed ones' words may stay a while, and a library without any text gets no index.
    Following,
    /// The index has the words of the library's documents, and no others.
    Exact,
    /// As [`Self::Exact`], and all of it is under the newest keys.
    Resealed,
    /// As [`Self::Resealed`], unless there are scans that this machine cannot read. Another may have read them.
    ResealedWithScans,
    /// As [`Self::Exact`], trusting neither the cache nor the index that is there.
    Rebuilt,
}

/// What an update came to.
pub struct Report {
    /// The snapshot that is now indexed.
    pub snapshot: u64,
    /// How many blocks were stored. None are if the index was up to date.
    pub blocks: usize,
}

/// Why an update failed. But for [`Self::Unread`], readers still have the index that they had.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The library could not be read or written.
    #[error(transparent)]
    Library(#[from] lanternfold_client::Error),
    /// The cache could not be.
    #[error("cannot use the indexer's cache in {}: {}", .0.display(), .1)]
    Cache(PathBuf, io::Error),
    /// This document's file in the cache is missing or damaged. The next update reads all such documents again.
    #[error("the indexer's cache has lost {0:?}; try again")]
    Lost(String),
    /// The index was brought up to date without the text of this PDF, and perhaps of others. The next update reads them again.
    #[error("the process that reads PDFs failed ({1}), so the index lacks the text of {0:?}; try again")]
    Unread(String, Arc<io::Error>),
    /// See [`Goal::ResealedWithScans`].
    #[error("the library has scans, and this machine has no Tesseract to read them")]
    Scans,
    /// Only test libraries have such slots.
    #[error("this library's slots are too small for an index")]
    SmallSlots,
}

struct Own {
    switched: u64,
    /// The main part, and perhaps a middle one.
    base: Vec<Stored>,
    recent: Option<Stored>,
    /// The parts that searches under way may need, and when each was replaced. Later ones come first.
    previous: Vec<(Generation, Instant)>,
    /// What will replace the main part and the middle one.
    jobs: [Option<Job>; 2],
    /// Since when the base has held the words of a removed document.
    outdated_since: Option<Instant>,
}

/// A part that is being made on a thread of its own. Dropping this stops it.
struct Job {
    id: GenerationId,
    outcome: oneshot::Receiver<Result<(Stored, Unread), Error>>,
}

type Unread = Vec<(Name, Option<Arc<io::Error>>)>;

impl Indexer {
    /// `client` has an indexer's profile or an admin's. No other indexer may use the folder `cache`.
    pub fn new(client: Client, cache: &Path, settings: Settings) -> Result<Self, Error> {
        let cache = Arc::new(Cache::open(cache).map_err(|error| Error::Cache(cache.into(), error))?);
        let maker = Arc::new(Maker {
            client,
            settings,
            cache,
            doubts_cache: false.into(),
            dealt_from: Hands::LEAST_DEALT.into(),
        });
        let (catalog, epochs, done, known, changed, changed_since, own, lingering, obeyed) = Default::default();
        Ok(Self { maker, catalog, epochs, done, known, known_read: 0, changed, changed_since, own, lingering, obeyed })
    }

    /// Has it deal lists into [`Hands`] from so many stripes on, in place of the usual number, whenever it makes a main part.
    pub fn dealing_from(self, stripes: usize) -> Self {
        self.maker.dealt_from.store(stripes, std::sync::atomic::Ordering::Relaxed);
        self
    }

    /// Updates the index whenever the library changes, for ever. Failures are logged, and tried again.
    pub async fn follow(&mut self) -> ! {
        self.lingering = SWITCHING / 2;
        let mut failures = 0;
        loop {
            let (began, mut pause) = (tokio::time::Instant::now(), LOOKING);
            let outcome = self.update(Goal::Following).await;
            failures = if outcome.is_ok() { 0 } else { failures + 1 };
            match outcome {
                Ok(Some(Report { snapshot, blocks: blocks @ 1.. })) => {
                    tracing::info!(snapshot, blocks, "indexed");
                    pause = self.between_switches();
                }
                Ok(_) => {}
                Err(Error::Lost(_)) if failures == 1 => {}
                Err(error) => {
                    tracing::warn!(%error, "the index of the text is not up to date");
                    let is_published = matches!(error, Error::Unread(..));
                    pause = SWITCHING.min(self.between_switches() * if is_published { 1 } else { failures });
                }
            }
            self.rest_until(began + pause).await;
        }
    }

    /// It ends early if the library turns large, since nobody can search that by name until it has an index with records.
    async fn rest_until(&self, end: tokio::time::Instant) {
        let (client, was_small) = (&self.maker.client, self.catalog.as_ref().is_some_and(|it| !it.is_large()));
        while was_small && tokio::time::Instant::now() + LOOKING < end {
            tokio::time::sleep(LOOKING).await;
            if client.refresh().await.is_ok() && client.is_large() {
                return;
            }
        }
        tokio::time::sleep_until(end).await;
    }

    /// Updates once, though another indexer may be following the library. It returns `None` if that one did the work.
    ///
    /// A follower can switch to a recent part sooner than anyone can make a whole index. Once it has been
    /// [overtaken](lanternfold_client::Admin::overtake_indexers), here or by the caller, it makes a whole one too.
    /// For [`Goal::Rebuilt`] it is told to empty its cache first, so that its index is as good as this one's.
    pub async fn reach(&mut self, mut goal: Goal, mut overtaken: Option<u64>) -> Result<Option<Report>, Error> {
        let client = self.maker.client.clone();
        for _ in 1..MOST_TRIES {
            match self.update(goal).await {
                Err(Error::Library(lanternfold_client::Error::Superseded)) => {
                    let index = client.steps().text_index().await?;
                    if overtaken.is_some_and(|since| index.is_made_since(since)) {
                        return Ok(None);
                    }
                    if goal == Goal::Rebuilt {
                        let index = client.admin().order_rebuilding().await?;
                        // All that this one's cache has is fresh by now.
                        (goal, overtaken, self.obeyed) =
                            (Goal::Resealed, Some(index.switched), index.order_to_rebuild());
                    } else if overtaken.is_none() {
                        overtaken = Some(client.admin().overtake_indexers().await?);
                    }
                }
                Err(Error::Lost(_)) => {}
                outcome => return outcome,
            }
        }
        self.update(goal).await
    }

    fn between_switches(&self) -> Duration {
        if self.catalog.as_ref().is_some_and(Catalog::is_large) { LOOKING } else { SWITCHING }
    }

    /// Brings the index up to the newest snapshot. It returns `None` if it is following, and nothing has changed.
    pub async fn update(&mut self, goal: Goal) -> Result<Option<Report>, Error> {
        if self.maker.settings.pdfs.has_gained_tesseract().await {
            (self.done, self.known, self.own) = Default::default();
        }
        let catalog = self.newest_catalog().await?;
        let order = catalog.text_index().order_to_rebuild();
        if goal == Goal::Rebuilt || order.is_some() && order != self.obeyed {
            self.known.clear();
            self.maker.cache.keep_only(Vec::new(), SystemTime::now()).map_err(|it| self.maker.failure(it))?;
            (self.done, self.obeyed) = (None, order);
        }
        // Only who built a part knows what is in it, and since when it has been due for purging.
        if self.own.take_if(|own| own.switched != catalog.text_index().switched).is_some() {
            self.done = None;
        }
        let (mut blocks, mut unread) = (0, Vec::new());
        let is_large = catalog.is_large();
        if !self.keeps_base(goal, is_large) {
            let is_same = self.done.and_then(|done| self.changed_after(done)).is_some_and(|names| names.is_empty());
            if goal == Goal::Following && is_same && !self.must_purge() {
                return self.drop_previous(&catalog).await.map(|()| None);
            }
            (blocks, unread) = self.make_whole(&catalog, goal).await?;
        } else {
            let base = self.finished_base(catalog.snapshot())?;
            self.start_jobs(&catalog, base.is_none() && is_large);
            let own = self.own.as_ref().expect("it keeps its base");
            let newest = own.parts().last().expect("it has a main part");
            let is_behind = newest.tally != catalog.tally() || self.changed.values().any(|&at| at > newest.snapshot);
            if base.is_some() || is_behind {
                (blocks, unread) = self.make_recent(&catalog, base.unwrap_or_else(|| own.base.clone())).await?;
            } else if self.done == Some(catalog.snapshot()) {
                return self.drop_previous(&catalog).await.map(|()| None);
            }
        }

        // Only once all others have had their turn, and are published: a PDF that fails every time must hold up none.
        self.done = unread.is_empty().then(|| catalog.snapshot());
        self.changed.extend(unread.iter().map(|(name, _)| (name.clone(), catalog.snapshot() + 1)));
        match unread.into_iter().find_map(|(name, why)| Some(Error::Unread(name.as_str().into(), why?))) {
            Some(error) => Err(error),
            None => Ok(Some(Report { snapshot: catalog.snapshot(), blocks })),
        }
    }

    /// As of the last update, how many documents have words, and the names of the scans and others that lack text.
    pub fn census(&self) -> Result<(usize, Vec<Name>), Error> {
        let (mut with_words, mut without_text) = (0, Vec::new());
        let counted = Contents::each(&self.known, |document| {
            let extent = document.extent.unwrap_or_default();
            with_words += usize::from(extent.words > 0);
            let name = Name::new(&document.case.name).ok().filter(|_| extent.lacks_text);
            without_text.extend(name.map(|name| name.within(CollectionId(document.collection))));
        });
        without_text.sort();
        counted.map(|()| (with_words, without_text)).map_err(|error| self.maker.failure(error))
    }

    /// Why the last update read no scans, although Tesseract is installed.
    pub fn fault_of_tesseract(&self) -> Option<String> {
        self.maker.settings.pdfs.fault_of_tesseract()
    }

    async fn newest_catalog(&mut self) -> Result<Catalog, Error> {
        let mut catalog = self.maker.client.admin().catalog(self.catalog.clone()).await;
        let epochs = self.maker.client.members().roster.epochs.len();
        if std::mem::replace(&mut self.epochs, epochs) != epochs {
            // The new history need not follow from the catalog that we had.
            let may_have_forked = catalog.is_err() && self.catalog.is_some();
            (self.catalog, self.done, self.known, self.own) = Default::default();
            if may_have_forked {
                catalog = self.maker.client.admin().catalog(None).await;
            }
        }
        let catalog = catalog?;
        let earlier = self.catalog.replace(catalog.clone());
        if let Some(earlier) = &earlier {
            let names = changes(&catalog, earlier).take(MOST_REMEMBERED + 1);
            self.changed.extend(names.map(|name| (name, catalog.snapshot())));
            if earlier.is_large() != catalog.is_large() {
                (self.done, self.own) = (None, None);
            }
            // Searches count even a write that a later one has undone, until the header has the new tally.
            self.done.take_if(|_| earlier.tally() != catalog.tally());
        }
        if earlier.is_none() || self.changed.len() > MOST_REMEMBERED {
            (self.changed, self.changed_since) = (BTreeMap::new(), catalog.snapshot());
        }
        Ok(catalog)
    }

    /// Those of the names that have changed after a snapshot, if they are all remembered.
    fn changed_after(&self, snapshot: u64) -> Option<Vec<Name>> {
        let names = self.changed.iter().filter(|(_, at)| **at > snapshot).map(|(name, _)| name.clone());
        (self.changed_since <= snapshot).then(|| names.collect())
    }

    fn has_changed_by(&self, part: &Stored, most: usize) -> bool {
        self.changed_after(part.snapshot).is_none_or(|names| names.len() > most)
    }

    fn must_purge(&self) -> bool {
        let since = self.own.as_ref().and_then(|own| own.outdated_since);
        since.is_some_and(|since| since.elapsed() > self.maker.settings.purging)
    }

    /// Whether this update makes only a recent part.
    fn keeps_base(&self, goal: Goal, is_large: bool) -> bool {
        let main = self.own.as_ref().map(|own| &own.base[0]).filter(|main| main.generation.blocks > SMALL_BLOCKS);
        let will_do = |main| is_large || !self.must_purge() && !self.has_changed_by(main, MOST_RECENT);
        goal == Goal::Following && main.is_some_and(will_do)
    }

    /// For the part that follows `earlier`, unless too much has changed since those.
    fn order(&self, catalog: &Catalog, earlier: &[Stored]) -> Option<Order> {
        let names = earlier.last().map_or(Some(Vec::new()), |last| self.changed_after(last.snapshot))?;
        let earlier = earlier.iter().map(|part| part.contents.clone()).collect();
        let (known, known_read) = (self.known.clone(), if self.known.is_empty() { 0 } else { self.known_read });
        Some(Order { catalog: catalog.clone(), earlier, names, known, known_read, deadline: None })
    }

    /// Makes an index of a main part alone, unless the library's will do. Returns the number of new blocks.
    async fn make_whole(&mut self, catalog: &Catalog, goal: Goal) -> Result<(usize, Unread), Error> {
        let (is_following, current) = (goal == Goal::Following, catalog.text_index());
        let may_skip = is_following && !current.exists() && !catalog.is_large();
        let deadline = (is_following && !self.known.is_empty()).then(|| Instant::now() + SWITCHING);
        let order = Order { deadline, ..self.order(catalog, &[]).expect("it follows nothing") };
        if let Some(names) = self.done.and_then(|done| self.changed_after(done)).filter(|_| may_skip) {
            let only_changes = Order { earlier: self.known.clone(), names, ..order.clone() };
            if matches!(self.maker.read(only_changes).await?, Draft { has_text: false, unread, .. } if unread.is_empty())
            {
                return Ok((0, Vec::new()));
            }
        }

        let mut draft = self.maker.read(order).await?;
        if goal == Goal::ResealedWithScans && draft.has_scans && !self.maker.settings.pdfs.reads_scans() {
            return Err(Error::Scans);
        }
        let unread = std::mem::take(&mut draft.unread);
        let will_do = |header: Header| {
            let is_exact = !header.has_outdated && (is_following || header.parts.len() == current.generations.len());
            !header.is_former
                && header.contents == draft.builder.hash(&[])
                && catalog.tally().is_none_or(|tally| tally == tally_of(&header))
                && current.order_to_rebuild().is_none()
                && is_exact
                && matches!(goal, Goal::Following | Goal::Exact)
        };
        if may_skip && !draft.has_text
            || Header::open(&current.header, &IndexKeys(&self.maker.client.keyring())).is_ok_and(will_do)
        {
            self.known = vec![draft.builder.into_contents().map_err(|error| self.maker.failure(error))?];
            self.known_read = draft.read;
            return Ok((0, unread));
        }
        let main = self.maker.store(draft, GenerationId::random(catalog.snapshot())).await?;
        let blocks = main.generation.blocks as usize;
        self.own.iter_mut().for_each(|own| own.jobs = [None, None]);
        self.switch(catalog, vec![main], None, is_following).await.map(|()| (blocks, unread))
    }

    async fn make_recent(&mut self, catalog: &Catalog, base: Vec<Stored>) -> Result<(usize, Unread), Error> {
        let Some(order) = self.order(catalog, &base) else {
            // The next main part will have the changes. Meanwhile a new base is better than the old.
            if base.iter().any(|part| !catalog.text_index().generations.contains(&part.generation)) {
                self.switch(catalog, base, None, true).await?;
            }
            return Ok((0, Vec::new()));
        };
        let deadline = Some(Instant::now() + self.between_switches());
        let mut draft = self.maker.read(Order { deadline, ..order }).await?;
        let unread = std::mem::take(&mut draft.unread);
        let recent = self.maker.store(draft, GenerationId::random(catalog.snapshot())).await?;
        let blocks = recent.generation.blocks as usize;
        self.switch(catalog, base, Some(recent), true).await.map(|()| (blocks, unread))
    }

    /// The new base, if a job has finished.
    fn finished_base(&mut self, now: u64) -> Result<Option<Vec<Stored>>, Error> {
        let own = self.own.as_mut().expect("it keeps its base");
        for level in 0..own.jobs.len() {
            let Some(outcome) = own.jobs[level].as_mut().and_then(Job::poll) else { continue };
            // A middle part is of no use without the main part that it follows.
            own.jobs[level..].fill_with(|| None);
            let (part, unread) = outcome?;
            self.changed.extend(unread.into_iter().map(|(name, _)| (name, now)));
            return Ok(Some([&own.base[..level], &[part]].concat()));
        }
        Ok(None)
    }

    fn start_jobs(&mut self, catalog: &Catalog, may_start: bool) {
        for (level, most) in [MOST_SINCE_MAIN, MOST_RECENT].into_iter().enumerate().filter(|_| may_start) {
            let Own { base, jobs, .. } = self.own.as_ref().expect("it keeps its base");
            let is_due = self.has_changed_by(&base[level.min(base.len() - 1)], most) || level == 0 && self.must_purge();
            if is_due && jobs[level].is_none() {
                let job = self.order(catalog, &base[..level]).map(|order| Job::start(self.maker.clone(), order));
                self.own.as_mut().expect("it keeps its base").jobs[level] = job;
            }
        }
    }

    /// Lets the indexes before this one go, once no search can be under way in them.
    async fn drop_previous(&mut self, catalog: &Catalog) -> Result<(), Error> {
        let Some(own) = &self.own else { return Ok(()) };
        let has_more = catalog.text_index().generations.len() > own.parts().count() + own.jobs.iter().flatten().count();
        if has_more && own.previous.iter().all(|(_, since)| since.elapsed() >= self.lingering) {
            self.switch(catalog, own.base.clone(), own.recent.clone(), false).await?;
        }
        Ok(())
    }

    /// A search of a large library takes several rounds, and so `keeps_previous` has the indexes before stay a while.
    async fn switch(
        &mut self,
        catalog: &Catalog,
        base: Vec<Stored>,
        recent: Option<Stored>,
        keeps_previous: bool,
    ) -> Result<(), Error> {
        let client = &self.maker.client;
        let mut new = Own { switched: 0, base, recent, previous: Vec::new(), jobs: [None, None], outdated_since: None };
        self.known = new.parts().map(|part| part.contents.clone()).collect();
        let &Stored { snapshot, read, hash: contents, tally, .. } = new.parts().last().expect("it has a main part");
        self.known_read = read;
        let (has_records, has_outdated) = (catalog.is_large(), self.known.iter().any(Contents::hides_any));
        let parts = new.parts().map(|stored| stored.part.clone()).collect();
        let tally = tally.map(|tally| (tally.since, tally.writes));
        let header = Header { snapshot, contents, has_records, has_outdated, parts, tally, read, is_former: false };
        let header = header.seal(&IndexKeys(&client.keyring())).map_err(lanternfold_client::Error::from)?;

        // A generation that is listed, with no blocks as yet, stays open for storing.
        let jobs =
            self.own.iter().flat_map(|own| own.jobs.iter().flatten()).map(|job| Generation { id: job.id, blocks: 0 });
        let mut generations = Vec::from_iter(new.parts().map(|it| it.generation).chain(jobs));
        if let Some(old) = self.own.as_ref().filter(|_| keeps_previous && has_records) {
            // In this order no part goes before one that follows it, so a reader need only look for its last.
            let now = Instant::now();
            let replaced = old.parts().map(|it| (it.generation, now));
            let earlier = old.previous.iter().copied().filter(|(_, since)| now - *since < self.lingering);
            let previous = replaced.filter(|(it, _)| !generations.contains(it)).chain(earlier);
            new.previous = previous.take(TextIndex::MOST_GENERATIONS - generations.len()).collect();
            generations.extend(new.previous.iter().map(|(generation, _)| generation));
        }
        let switch =
            client.admin().switch_text_index(WriteId::random(), catalog.text_index(), header.into(), generations);
        new.switched = switch.await?.switched;

        if let Some(old) = self.own.take() {
            let has_same_main = old.base[0].generation == new.base[0].generation;
            (new.jobs, new.outdated_since) = (old.jobs, old.outdated_since.filter(|_| has_same_main));
        }
        new.outdated_since = has_outdated.then(|| new.outdated_since.unwrap_or_else(Instant::now));
        self.changed.retain(|_, at| *at > new.base[0].snapshot);
        self.changed_since = self.changed_since.max(new.base[0].snapshot);
        self.own = Some(new);
        Ok(())
    }
}

fn changes<'a>(now: &'a Catalog, then: &'a Catalog) -> impl Iterator<Item = Name> + 'a {
    let collections = BTreeSet::from_iter([now, then].into_iter().flat_map(Catalog::listings).map(|(id, _)| id));
    collections.into_iter().flat_map(|id| {
        let changes = now.listing_of(id).changes_since(then.listing_of(id));
        changes.filter_map(move |(name, _)| Some(Name::new(name).ok()?.within(id)))
    })
}

const _: () = assert!(2 * Header::MOST_PARTS + 2 <= TextIndex::MOST_GENERATIONS);

impl Own {
    fn parts(&self) -> impl Iterator<Item = &Stored> {
        self.base.iter().chain(&self.recent)
    }
}

impl Job {
    fn start(maker: Arc<Maker>, order: Order) -> Self {
        let (id, (mut sender, outcome)) = (GenerationId::random(order.catalog.snapshot()), oneshot::channel());
        let runtime = tokio::runtime::Handle::current();
        std::thread::spawn(move || {
            let make = async {
                let mut draft = maker.read(order).await?;
                let unread = std::mem::take(&mut draft.unread);
                Ok((maker.store(draft, id).await?, unread))
            };
            runtime.block_on(async {
                tokio::select! {
                    outcome = make => drop(sender.send(outcome)),
                    () = sender.closed() => {}
                }
            });
        });
        Self { id, outcome }
    }

    fn poll(&mut self) -> Option<Result<(Stored, Unread), Error>> {
        let outcome = self.outcome.try_recv();
        assert!(!matches!(outcome, Err(oneshot::error::TryRecvError::Closed)), "making a part has panicked");
        outcome.ok()
    }
}
