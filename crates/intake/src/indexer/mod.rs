//! The indexer reads a library's documents, and stores the index of their text in it.
//!
//! Each [update](Indexer::update) reads what is new, builds blocks, stores them, and then switches readers to them in one
//! commit. Until that commit readers see the old index, so a crash at any moment leaves them a whole one. The indexer
//! can make everything anew from the library, and what it keeps on disk only saves time.
//!
//! Unless the index is small, an update builds only the recent part. Larger parts are made beside the updates, as
//! [`Job`]s, so new documents go on being published during a purge. A restarted indexer goes on with the parts it has kept.
//! A purge does not wait for a large library's main part to be built. That is swept first, and built later.

mod cache;
mod kept;
mod making;
mod own;
mod reaching;
mod reading;
mod sweeping;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use lanternfold_client::search::{IndexKeys, tally_of};
use lanternfold_client::{Catalog, Client, Listed, Name};
use lanternfold_protocol::catalog::{Generation, GenerationId, Hands, TextIndex, WriteId};
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_text::{Contents, Header};

use self::cache::Cache;
use self::kept::{Circumstances, Kept, Reopened};
use self::making::{Draft, Maker, Order, Stored, row_of};
use self::own::{Dues, Job, Own};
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
/// No recent part is made of more. They wait for a larger part, as in an import.
const MOST_AT_AN_UPDATE: usize = 200_000;
/// The usual size in blocks from which a main part is [swept](Indexer::sweeping_from). A smaller one is built within about a minute.
pub const LEAST_SWEPT: u32 = 2048;
/// Each purge stops the building of a main part. After so many changes it waits for one, or the middle part could grow for ever.
const MOST_SINCE_SWEPT: usize = 2 * MOST_SINCE_MAIN;
/// So it does after so many sweeps have failed, as they will if the library has lost a block.
const MOST_FAILED_SWEEPS: usize = 2;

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
    /// Each name that has changed since its main part, or else since `done`, with a snapshot no earlier than its last change.
    changed: BTreeMap<Name, u64>,
    /// The library's index, if it has the contents of its parts.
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
    /// The main part's blocks could not be read, opened or encoded again.
    #[error("cannot sweep the index of the text: {0}")]
    Sweep(io::Error),
    /// See [`Goal::ResealedWithScans`].
    #[error("the library has scans, and this machine has no Tesseract to read them")]
    Scans,
    /// Only test libraries have such slots.
    #[error("this library's slots are too small for an index")]
    SmallSlots,
}

type Unread = Vec<(Name, Option<Arc<io::Error>>)>;

impl Indexer {
    /// `client` has an indexer's profile or an admin's. No other indexer may use the folder `cache`.
    pub fn new(client: Client, cache: &Path, settings: Settings) -> Result<Self, Error> {
        let cache = Arc::new(Cache::open(cache).map_err(|error| Error::Cache(cache.into(), error))?);
        let maker = Arc::new(Maker {
            client,
            settings,
            kept: Kept::within(cache.folder()),
            cache,
            doubts_cache: false.into(),
            dealt_from: Hands::LEAST_DEALT.into(),
            swept_from: LEAST_SWEPT.into(),
        });
        let (catalog, epochs, done, known, changed, own, lingering, obeyed) = Default::default();
        Ok(Self { maker, catalog, epochs, done, known, known_read: 0, changed, own, lingering, obeyed })
    }

    /// Has it deal lists into [`Hands`] from so many stripes on, in place of the usual number, whenever it makes a main part.
    pub fn dealing_from(self, stripes: usize) -> Self {
        self.maker.dealt_from.store(stripes, Relaxed);
        self
    }

    /// Has it sweep a large library's main part for a purge from so many blocks on, in place of [`LEAST_SWEPT`].
    pub fn sweeping_from(self, blocks: u32) -> Self {
        self.maker.swept_from.store(blocks, Relaxed);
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
                Err(Error::Lost(_) | Error::Library(lanternfold_client::Error::Superseded)) if failures == 1 => {}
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
    /// So it does when a job ends, for which a purge may be waiting.
    async fn rest_until(&self, end: tokio::time::Instant) {
        let (client, was_small) = (&self.maker.client, self.catalog.as_ref().is_some_and(|it| !it.is_large()));
        while was_small && tokio::time::Instant::now() + LOOKING < end {
            tokio::time::sleep(LOOKING).await;
            let has_news = self.own.iter().flat_map(|own| own.jobs.iter().flatten()).any(Job::has_news);
            if has_news || client.refresh().await.is_ok() && client.is_large() {
                return;
            }
        }
        tokio::time::sleep_until(end).await;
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
        self.take_up(&catalog, goal == Goal::Following && order.is_none())?;
        self.tidy(&catalog)?;
        let (blocks, unread);
        if goal == Goal::Following && self.has_large_main() {
            match self.keep_up(&catalog).await? {
                None if self.done == Some(catalog.snapshot()) => {
                    return self.drop_previous(&catalog).await.map(|()| None);
                }
                made => (blocks, unread) = made.unwrap_or_default(),
            }
        } else {
            let is_same = self.done.is_some_and(|done| self.changed_after(done).next().is_none());
            if goal == Goal::Following && is_same {
                return self.drop_previous(&catalog).await.map(|()| None);
            }
            (blocks, unread) = self.make_whole(&catalog, goal).await?;
        }
        if self.own.is_none() {
            self.changed.clear();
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
            (self.catalog, self.done, self.known, self.changed, self.own) = Default::default();
            if may_have_forked {
                catalog = self.maker.client.admin().catalog(None).await;
            }
        }
        let catalog = catalog?;
        let earlier = self.catalog.replace(catalog.clone());
        if let Some(earlier) = &earlier {
            self.changed.extend(changes(&catalog, earlier).map(|name| (name, catalog.snapshot())));
            if earlier.is_large() != catalog.is_large() {
                (self.done, self.own) = (None, None);
            }
            // Searches count even a write that a later one has undone, until the header has the new tally.
            self.done.take_if(|_| earlier.tally() != catalog.tally());
        }
        Ok(catalog)
    }

    /// Sees whether it can build upon the library's index. Only who has the contents of a part knows what a change outdates.
    fn take_up(&mut self, catalog: &Catalog, may_go_on: bool) -> Result<(), Error> {
        let (index, has_large_main) = (catalog.text_index(), self.has_large_main());
        match &mut self.own {
            Some(own) if own.switched == index.switched => return Ok(()),
            // Two followers that went on with one main part would undo each other's switches and jobs for ever.
            Some(own) if own.is_displaced_in(index) => {
                (self.own, self.done) = (None, None);
                return self.maker.kept.keep_only(std::iter::empty()).map_err(|error| self.maker.failure(error));
            }
            Some(own) if may_go_on && has_large_main && own.is_in(index) => {
                own.be_overtaken(index);
                return Ok(());
            }
            Some(_) => (self.own, self.done) = (None, None),
            None => {}
        }
        if !may_go_on || self.done.is_some() {
            return Ok(());
        }
        let Maker { client, kept, .. } = &*self.maker;
        let Ok(header) = Header::open(&index.header, &IndexKeys(&client.keyring())) else { return Ok(()) };
        let parts = header.parts.into_iter().zip(&index.generations);
        let parts = parts.map_while(|(part, &generation)| kept.get(part, generation, self.circumstances(catalog)));
        let (mut own, mut changed) = (Own::new(index, Vec::new(), None), BTreeMap::new());
        for Reopened { stored, is_recent, names } in parts {
            let at = stored.snapshot.max(own.base.last().map_or(0, |before| before.snapshot + 1));
            changed.extend(names.into_iter().map(|name| (name, at)));
            if is_recent { own.recent = Some(stored) } else { own.base.push(stored) }
        }
        let Some(&Stored { snapshot, read, .. }) = own.parts().last() else { return Ok(()) };

        let known = Vec::from_iter(own.parts().map(|part| part.contents.clone()));
        let all = catalog.listings().flat_map(|(_, listing)| listing.iter());
        let compared = Contents::compare(&known, all.map(|it| (it.collection.0, it.name, row_of(it))), |id, name| {
            let name = Name::new(name).map(|name| name.within(CollectionId(id)));
            changed.extend(name.map(|name| (name, catalog.snapshot().max(snapshot + 1))));
        });
        compared.map_err(|error| self.maker.failure(error))?;
        let (switched, dues) = kept.dues().unwrap_or_default();
        own.dues = if switched == index.switched { dues } else { Dues { overtaken: Some(index.switched), ..dues } };
        (self.own, self.changed, self.known, self.known_read) = (Some(own), changed, known, read);
        Ok(())
    }

    /// Removes what it has kept of parts that are out of use.
    fn tidy(&self, catalog: &Catalog) -> Result<(), Error> {
        let own = self.own.as_ref().map(|own| Vec::from_iter(own.generations()));
        let in_use = own.as_ref().unwrap_or(&catalog.text_index().generations).iter().map(|generation| generation.id);
        self.maker.kept.keep_only(in_use).map_err(|error| self.maker.failure(error))
    }

    fn circumstances(&self, catalog: &Catalog) -> Circumstances {
        let reads_scans = self.maker.settings.pdfs.reads_scans();
        Circumstances { epochs: self.epochs, is_large: catalog.is_large(), reads_scans }
    }

    fn changed_after(&self, snapshot: u64) -> impl Iterator<Item = &Name> {
        self.changed.iter().filter(move |(_, at)| **at > snapshot).map(|(name, _)| name)
    }

    fn has_changed_by(&self, part: &Stored, most: usize) -> bool {
        self.changed_after(part.snapshot).nth(most).is_some()
    }

    /// Otherwise each update makes the whole index.
    fn has_large_main(&self) -> bool {
        self.own.as_ref().is_some_and(|own| own.base[0].generation.blocks > SMALL_BLOCKS)
    }

    /// For the part that follows `earlier`.
    fn order(&self, catalog: &Catalog, earlier: &[Stored]) -> Order {
        Order {
            catalog: catalog.clone(),
            earlier: earlier.iter().map(|part| part.contents.clone()).collect(),
            names: earlier.last().iter().flat_map(|last| self.changed_after(last.snapshot)).cloned().collect(),
            known: self.known.clone(),
            known_read: if self.known.is_empty() { 0 } else { self.known_read },
            deadline: None,
            is_recent: false,
            circumstances: self.circumstances(catalog),
        }
    }

    /// Makes an index of a main part alone, unless the library's will do. Returns the number of new blocks.
    async fn make_whole(&mut self, catalog: &Catalog, goal: Goal) -> Result<(usize, Unread), Error> {
        let (is_following, current) = (goal == Goal::Following, catalog.text_index());
        let may_skip = is_following && !current.exists() && !catalog.is_large();
        let deadline = (is_following && !self.known.is_empty()).then(|| Instant::now() + SWITCHING);
        let order = Order { deadline, ..self.order(catalog, &[]) };
        if let Some(done) = self.done.filter(|_| may_skip) {
            let names = self.changed_after(done).cloned().collect();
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
        let will_do = |header: &Header| {
            let is_exact = !header.has_outdated && (is_following || header.parts.len() == current.generations.len());
            header.contents == draft.builder.hash(&[])
                && catalog.tally().is_none_or(|tally| tally == tally_of(header))
                && current.order_to_rebuild().is_none()
                && is_exact
                && matches!(goal, Goal::Following | Goal::Exact)
        };
        let header = Header::open(&current.header, &IndexKeys(&self.maker.client.keyring())).ok().filter(will_do);
        if may_skip && !draft.has_text || header.is_some() {
            let Draft { order, builder, read, .. } = draft;
            let hash = builder.hash(&[]);
            let mut contents = builder.into_contents().map_err(|error| self.maker.failure(error))?;
            // Any indexer numbers the same documents alike, so these are the contents of another's main part too.
            if let Some([part]) = header.as_ref().map(|header| &header.parts[..])
                && let [generation] = current.generations[..]
                && generation.blocks > SMALL_BLOCKS
                && self.own.is_none()
            {
                let (snapshot, tally, part) = (catalog.snapshot(), catalog.tally(), part.clone());
                let mut main = Stored { snapshot, read, hash, tally, part, generation, contents };
                self.maker.kept.put(&mut main, &order).map_err(|error| self.maker.failure(error))?;
                self.maker.kept.note(current.switched, Dues::default());
                self.changed.clear();
                (contents, self.own) = (main.contents.clone(), Some(Own::new(current, vec![main], None)));
            }
            (self.known, self.known_read) = (vec![contents], read);
            return Ok((0, unread));
        }
        let main = self.maker.store(draft, GenerationId::random(catalog.snapshot())).await?;
        let blocks = main.generation.blocks as usize;
        self.switch(catalog, vec![main], None, is_following).await.map(|()| (blocks, unread))
    }

    /// Sees to the jobs, and makes a recent part if one is needed. Returns the number of new blocks if it has switched.
    async fn keep_up(&mut self, catalog: &Catalog) -> Result<Option<(usize, Unread)>, Error> {
        let mut unread = Vec::new();
        // A swept part lacks all that the middle one has, and a recent part with as much would keep new documents waiting.
        let since_main = self.changed_after(self.own.as_ref().expect("it has a main part").base[0].snapshot).count();
        let needs_middle =
            |main: &Stored| main.is_swept() && (MOST_RECENT + 1..=MOST_AT_AN_UPDATE).contains(&since_main);
        let finished = self.own.as_mut().expect("it has a main part").finished_base(&mut unread, needs_middle)?;
        self.changed.extend(unread.into_iter().map(|(name, _)| (name, catalog.snapshot() + 1)));
        if finished.is_none() {
            self.start_jobs(catalog);
        }
        let own = self.own.as_ref().expect("it has a main part");
        // Whoever waits for the new main part must see that it is being made.
        let is_awaited = own.dues.overtaken.is_some() && own.switched_at.is_none_or(|at| at.elapsed() > SWITCHING);
        let must_switch = finished.is_some() || is_awaited;
        let made = finished.iter().flat_map(|base| base.last()).map(|part| part.generation.blocks as usize).sum();
        let (base, recent) = finished.map_or_else(|| (own.base.clone(), own.recent.clone()), |base| (base, None));
        let last = base.last().expect("it has a main part");
        let newest = recent.as_ref().unwrap_or(last);
        let is_behind = newest.tally != catalog.tally() || self.has_changed_by(newest, 0);

        if is_behind && !self.has_changed_by(last, MOST_AT_AN_UPDATE) {
            let deadline = Some(Instant::now() + self.between_switches());
            let mut draft = self.maker.read(Order { deadline, is_recent: true, ..self.order(catalog, &base) }).await?;
            let unread = std::mem::take(&mut draft.unread);
            let recent = self.maker.store(draft, GenerationId::random(catalog.snapshot())).await?;
            let blocks = made + recent.generation.blocks as usize;
            self.switch(catalog, base, Some(recent), true).await.map(|()| Some((blocks, unread)))
        } else if must_switch {
            self.switch(catalog, base, recent, true).await.map(|()| Some((made, Vec::new())))
        } else {
            Ok(None)
        }
    }

    fn start_jobs(&mut self, catalog: &Catalog) {
        let levels: &[usize] = if catalog.is_large() { &[MOST_SINCE_MAIN, MOST_RECENT] } else { &[MOST_RECENT] };
        for (level, &most) in levels.iter().enumerate() {
            let own @ Own { jobs, dues, .. } = self.own.as_ref().expect("it has a main part");
            let base = own.next_main().map_or(&own.base[..], std::slice::from_ref);
            let is_owed = level == 0 && (dues.overtaken.is_some() || own.must_purge(self.maker.settings.purging));
            if jobs[level].is_some() || !is_owed && !self.has_changed_by(&base[level.min(base.len() - 1)], most) {
                continue;
            }
            let job = if level == 0 && dues.overtaken.is_some() && self.may_sweep(own, catalog) {
                Job::sweep(self.maker.clone(), self.order(catalog, &base[..1]), base[0].clone())
            } else {
                // A large library's main part takes longer than that only to look its documents up.
                let is_hurried = !catalog.is_large() || own.next_main().is_some();
                let order = Order {
                    deadline: is_hurried.then(|| Instant::now() + SWITCHING),
                    ..self.order(catalog, &base[..level])
                };
                Job::build(self.maker.clone(), order, base[..level].first().map(|main| main.generation.id))
            };
            self.own.as_mut().expect("it has a main part").jobs[level] = Some(job);
        }
    }

    fn may_sweep(&self, Own { base, failed_sweeps, .. }: &Own, catalog: &Catalog) -> bool {
        catalog.is_large()
            && base[0].generation.blocks >= self.maker.swept_from.load(Relaxed)
            && *failed_sweeps < MOST_FAILED_SWEEPS
            && !self.has_changed_by(&base[0], MOST_SINCE_SWEPT)
    }

    /// Lets the indexes before this one go, once no search can be under way in them.
    async fn drop_previous(&mut self, catalog: &Catalog) -> Result<(), Error> {
        let Some(own) = &self.own else { return Ok(()) };
        let is_other = |listed: &Generation| own.generations().all(|generation| generation != *listed);
        let has_more = catalog.text_index().generations.iter().any(is_other);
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
        let mut new = Own::new(&TextIndex::default(), base, recent);
        self.known = new.parts().map(|part| part.contents.clone()).collect();
        let &Stored { snapshot, read, hash: contents, tally, .. } = new.parts().last().expect("it has a main part");
        self.known_read = read;
        let (has_records, has_outdated) = (catalog.is_large(), self.known.iter().any(Contents::hides_any));
        let parts = new.parts().map(|stored| stored.part.clone()).collect();
        let tally = tally.map(|tally| (tally.since, tally.writes));
        let header = Header { snapshot, contents, has_records, has_outdated, parts, tally, read };
        let header = header.seal(&IndexKeys(&client.keyring())).map_err(lanternfold_client::Error::from)?;

        let go_on = self.own.as_ref().map(|old| old.jobs_beside(&new.base)).unwrap_or_default();
        let jobs = self.own.iter().flat_map(|old| old.jobs.iter().zip(go_on)).filter(|(_, goes_on)| *goes_on);
        let jobs = jobs.flat_map(|(job, _)| job).map(|job| Generation { id: job.id, blocks: 0 });
        let mut generations = Vec::from_iter(new.parts().map(|it| it.generation).chain(jobs));
        let has_same_main = self.own.as_ref().is_some_and(|old| old.base[0].generation == new.base[0].generation);
        // A purge does not wait for searches.
        let is_awaited = |old: &Own| old.dues.overtaken.is_some() && !has_same_main;
        if let Some(old) = self.own.as_ref().filter(|old| keeps_previous && has_records && !is_awaited(old)) {
            // In this order no part goes before one that follows it, so a reader need only look for its last.
            let now = Instant::now();
            let replaced = old.parts().map(|it| (it.generation, now));
            let earlier = old.previous.iter().copied().filter(|(_, since)| now - *since < self.lingering);
            let previous = replaced.filter(|(it, _)| !generations.contains(it)).chain(earlier);
            new.previous = previous.take(TextIndex::MOST_GENERATIONS - generations.len()).collect();
            generations.extend(new.previous.iter().map(|(generation, _)| generation));
        }
        new.listed = generations.iter().map(|generation| generation.id).collect();
        self.own.iter_mut().for_each(|old| old.listed.extend(&new.listed));
        let switch =
            client.admin().switch_text_index(WriteId::random(), catalog.text_index(), header.into(), generations);
        let switched = switch.await;
        if let (Err(lanternfold_client::Error::Superseded), Some(old)) = (&switched, &mut self.own) {
            old.drop_jobs_unlisted_by(catalog.text_index());
        }
        (new.switched, new.switched_at) = (switched?.switched, Some(Instant::now()));

        if let Some(mut old) = self.own.take() {
            new.jobs = [0, 1].map(|level| old.jobs[level].take_if(|_| go_on[level]));
            new.dues = old.dues;
            new.failed_sweeps = if has_same_main { old.failed_sweeps } else { 0 };
        }
        let is_swept = new.base[0].is_swept();
        let outdated_since = new.dues.outdated_since.filter(|_| has_same_main || is_swept);
        new.dues = Dues {
            outdated_since: (has_outdated || is_swept).then(|| outdated_since.unwrap_or_else(SystemTime::now)),
            overtaken: new.dues.overtaken.filter(|&since| new.base[0].generation.id.begun < since),
        };
        self.maker.kept.note(new.switched, new.dues);
        self.changed.retain(|_, at| *at > new.base[0].snapshot);
        self.own = Some(new);
        self.tidy(catalog)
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
