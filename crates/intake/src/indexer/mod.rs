//! The indexer reads a library's documents, and stores the index of their text in it.
//!
//! Each [update](Indexer::update) reads what is new, builds blocks, stores them, and then switches readers to them in one
//! commit. Until that commit readers see the old index, so a crash at any moment leaves them a whole one. The indexer
//! keeps only a cache, and can make everything anew from the library.

mod cache;
mod reading;

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use futures::StreamExt;
use lanternfold_client::{Catalog, Client, Listed};
use lanternfold_protocol::catalog::WriteId;
use lanternfold_protocol::trust::Digest;
use lanternfold_text::{Built, Case, Document, Extent, Header, Layout, Library, Main, Text};

use self::cache::Cache;
use self::reading::Reading;
use crate::pdf::Sandbox;

/// How often a following indexer looks for changes.
const LOOKING: Duration = Duration::from_secs(5);
/// Every open reader is sent each new header, so updates that switch begin this far apart. It is also how long an update reads
/// before it publishes what it has, so that a flood of slow PDFs cannot keep the index from being brought up to date.
const SWITCHING: Duration = Duration::from_secs(60);
/// The usual [`Settings::purging`]. Removed words must be gone within an hour, and this leaves half of it for the work.
pub const PURGING: Duration = Duration::from_secs(30 * 60);
/// Rounds in a row that may bring no document before an update gives up.
const FRUITLESS_ROUNDS: u32 = 3;

/// Keeps one library's index up to date.
pub struct Indexer {
    client: Client,
    settings: Settings,
    cache: Arc<Cache>,
    catalog: Option<Catalog>,
    /// The last snapshot with which nothing was left to do.
    done: Option<u64>,
    known: HashMap<String, Known>,
    /// The hashes of the documents for whose text the index has no room. They count as having none.
    left_out: BTreeSet<Digest>,
    /// Until it has read everything once it publishes nothing, which could replace a whole index by part of one.
    has_read_all: bool,
    /// The last index that this process published.
    own: Option<Own>,
}

/// How an [`Indexer`] works.
pub struct Settings {
    /// What parses PDFs.
    pub pdfs: Arc<Sandbox>,
    /// How many documents are worked on at a time.
    pub at_once: usize,
    /// A main part that has held the words of a removed document for so long is made anew.
    pub purging: Duration,
    /// The longest header that it makes. No librarian takes more than `TextIndex::MOST_HEADER_BYTES`.
    pub header_bytes: usize,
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
    /// As [`Self::Exact`], trusting neither the cache nor the index that is there.
    Rebuilt,
}

/// What an update came to.
pub struct Report {
    /// The snapshot that is now indexed.
    pub snapshot: u64,
    /// How many blocks were stored. None are if the index was up to date.
    pub blocks: usize,
    /// How many documents have words.
    pub with_words: usize,
    /// The names of scans, and of other documents in which no text was found.
    pub without_text: Vec<String>,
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
    /// This document's file in the cache is missing or damaged. The next update reads the document again.
    #[error("the indexer's cache has lost {0:?}; try again")]
    Lost(String),
    /// The index was brought up to date without the text of this PDF, and perhaps of others. The next update reads them again.
    #[error("the process that reads PDFs failed ({1}), so the index lacks the text of {0:?}; try again")]
    Unread(String, Arc<io::Error>),
    /// Only test libraries have such slots.
    #[error("this library's slots are too small for an index")]
    SmallSlots,
    /// Even without the text of any document.
    #[error("the index has outgrown its header, which would have {0} bytes")]
    TooLarge(usize),
}

struct Known {
    stripes: Vec<Digest>,
    reading: Reading,
}

struct Own {
    switched: u64,
    main: Main,
    /// Since when `main` has held the words of a removed document.
    outdated_since: Option<Instant>,
}

impl Indexer {
    /// `client` has an indexer's profile or an admin's. No other indexer may use the folder `cache`.
    pub fn new(client: Client, cache: &Path, settings: Settings) -> Result<Self, Error> {
        let cache = Arc::new(Cache::open(cache).map_err(|error| Error::Cache(cache.into(), error))?);
        let (known, left_out) = (HashMap::new(), BTreeSet::new());
        Ok(Self { client, settings, cache, catalog: None, done: None, known, left_out, has_read_all: false, own: None })
    }

    /// Updates the index whenever the library changes, for ever. Failures are logged, and tried again.
    pub async fn follow(&mut self) -> ! {
        loop {
            let (began, mut pause) = (tokio::time::Instant::now(), LOOKING);
            match self.update(Goal::Following).await {
                Ok(Some(Report { snapshot, blocks: blocks @ 1.., with_words, without_text })) => {
                    tracing::info!(snapshot, blocks, with_words, without_text = without_text.len(), "indexed");
                    pause = SWITCHING;
                }
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!(%error, "the index of the text is not up to date");
                    pause = SWITCHING;
                }
            }
            tokio::time::sleep_until(began + pause).await;
        }
    }

    /// Brings the index up to the newest snapshot. It returns `None` if it is following, and nothing has changed.
    /// It needs a runtime with several threads, one of which it takes for as long as building lasts.
    pub async fn update(&mut self, goal: Goal) -> Result<Option<Report>, Error> {
        if goal == Goal::Rebuilt {
            self.known.clear();
            self.clean_cache()?;
        }
        let (began, mut catalog) = (Instant::now(), self.newest_catalog().await?);
        let outdated_since = self.own.as_ref().and_then(|own| own.outdated_since);
        let must_purge =
            goal != Goal::Following || outdated_since.is_some_and(|since| since.elapsed() > self.settings.purging);
        if self.done == Some(catalog.snapshot()) && !must_purge {
            return Ok(None);
        }

        let deadline = (goal == Goal::Following && self.has_read_all).then(|| began + SWITCHING);
        let mut fruitless = 0;
        let is_complete = loop {
            match self.read_changes(&catalog, deadline).await? {
                Round::Complete => break true,
                Round::OutOfTime => break false,
                Round::Failed { read, error } => {
                    fruitless = if read > 0 { 0 } else { fruitless + 1 };
                    if fruitless == FRUITLESS_ROUNDS {
                        return Err(error.into());
                    }
                    catalog = self.newest_catalog().await?;
                }
            }
        };
        self.has_read_all = true;
        self.clean_cache()?;

        let blocks = self.publish(&catalog, goal, must_purge).await.inspect_err(|error| {
            if let Error::Lost(name) = error {
                self.known.remove(name);
            }
        })?;
        // Only once all others have had their turn, and are published: a PDF that fails every time must hold up none.
        let unread = self.known.extract_if(|_, known| is_complete && known.reading.failure.is_some());
        if let Some(error) = unread.filter_map(|(name, it)| Some(Error::Unread(name, it.reading.failure?))).last() {
            self.done = None;
            return Err(error);
        }
        self.done = is_complete.then(|| catalog.snapshot());
        Ok(Some(self.report(catalog.snapshot(), blocks)))
    }

    async fn newest_catalog(&mut self) -> Result<Catalog, Error> {
        let catalog = self.client.admin().catalog(self.catalog.clone()).await?;
        Ok(self.catalog.insert(catalog).clone())
    }

    /// Reads the documents whose stripes have changed, and forgets those that are gone.
    async fn read_changes(&mut self, catalog: &Catalog, deadline: Option<Instant>) -> Result<Round, Error> {
        let Self { client, settings, cache, known, .. } = self;
        // A long PDF is found by its own name, not by that of the copy of its text.
        let is_wanted = |document: &Listed| !document.is_text && !(settings.ignores)(document);
        known.retain(|name, _| catalog.listing().get(name).is_some_and(|document| is_wanted(&document)));
        let mut earlier = HashMap::new();
        for document in catalog.listing().iter().filter(is_wanted) {
            let known = known.get(document.name);
            if known.is_none_or(|known| known.stripes != client.admin().stripes_of(catalog, document.name)) {
                earlier.insert(document.name, known.map(|known| known.reading.clone()));
            }
        }

        let changed = catalog.listing().iter().filter(|document| earlier.contains_key(document.name));
        let readings = client.admin().read_openly(catalog, changed).map(async |outcome| {
            let (document, bytes) = outcome?;
            let earlier = earlier[document.name].clone();
            let reading = reading::read(bytes.unwrap_or_default(), earlier, cache.clone(), settings.pdfs.clone());
            Ok((document.name, reading.await))
        });
        let mut readings = std::pin::pin!(readings.buffer_unordered(settings.at_once));
        let (mut read, mut failure) = (0, None);
        while let Some(outcome) = readings.next().await {
            match outcome {
                Ok((name, reading)) => {
                    let reading = reading.map_err(|error| Error::Cache(cache.folder().into(), error))?;
                    known.insert(name.into(), Known { stripes: client.admin().stripes_of(catalog, name), reading });
                    read += 1;
                }
                Err(error) => failure = Some(error),
            }
            if deadline.is_some_and(|deadline| Instant::now() > deadline) {
                return Ok(Round::OutOfTime);
            }
        }
        Ok(failure.map_or(Round::Complete, |error| Round::Failed { read, error }))
    }

    /// Builds what the library's index lacks, stores it and switches readers to it. Returns the number of new blocks.
    async fn publish(&mut self, catalog: &Catalog, goal: Goal, must_purge: bool) -> Result<usize, Error> {
        let current = catalog.text_index();
        let has_text = self.known.values().any(|known| known.reading.extent.words > 0 || known.reading.is_pdf);
        if goal == Goal::Following && !current.exists() && !has_text {
            return Ok(0);
        }
        // Only who built a main part knows what is in it, and since when it has been due for purging.
        self.own.take_if(|own| own.switched != current.switched);
        let Some((Built { header, blocks }, new_main)) =
            tokio::task::block_in_place(|| self.build_what_fits(catalog, goal, must_purge))?
        else {
            return Ok(0);
        };

        let (count, header_bytes) = (blocks.len(), header.to_bytes());
        let kept = current.generations.first().copied().filter(|_| new_main.is_none());
        let stored = self
            .client
            .admin()
            .store_generation_of(catalog.snapshot(), WriteId::random(), blocks.into_iter().map(Into::into).collect())
            .await?;
        let generations = kept.into_iter().chain([stored]).collect();
        let switched = self
            .client
            .admin()
            .switch_text_index(WriteId::random(), current, header_bytes.into(), generations)
            .await?
            .switched;

        let own = new_main.map(|main| Own { switched, main, outdated_since: None }).or(self.own.take());
        self.own = own.map(|own| {
            let outdated_since = (!header.outdated.is_empty()).then(|| own.outdated_since.unwrap_or_else(Instant::now));
            Own { switched, outdated_since, ..own }
        });
        Ok(count)
    }

    /// As [`Self::build`], but leaves the richest texts out if the header would be too long. One writer could otherwise
    /// keep everybody's uploads out of the index, and what is purged in it.
    fn build_what_fits(
        &mut self,
        catalog: &Catalog,
        goal: Goal,
        must_purge: bool,
    ) -> Result<Option<(Built, Option<Main>)>, Error> {
        if must_purge {
            // What was removed may have made room.
            self.left_out.clear();
        }
        let mut keeps_main = !must_purge;
        loop {
            let built = self.build(catalog, goal, self.own.as_ref().filter(|_| keeps_main).map(|own| &own.main))?;
            let bytes = built.as_ref().map_or(0, |(built, _)| built.header.to_bytes().len());
            match built {
                _ if bytes <= self.settings.header_bytes => return Ok(built),
                Some((_, Some(_))) => self.leave_some_out(bytes)?,
                _ => {}
            }
            keeps_main = false;
        }
    }

    /// For a whole index whose header had so many `bytes`. It aims at three quarters of the limit, to leave room to grow.
    fn leave_some_out(&mut self, bytes: usize) -> Result<(), Error> {
        let readings = self.known.values().map(|known| &known.reading);
        let weighed = readings.filter(|it| self.extent(it).words > 0).map(|it| (it.extent.pairs + 1, it.content));
        let mut weighed: Vec<_> = weighed.collect();
        if weighed.is_empty() {
            return Err(Error::TooLarge(bytes));
        }
        weighed.sort_by_key(|&weighed| Reverse(weighed));
        let mut left: u64 = weighed.iter().map(|&(weight, _)| u64::from(weight)).sum();
        let room = left * self.settings.header_bytes as u64 / bytes as u64 * 3 / 4;
        for (weight, content) in weighed {
            if left > room {
                left -= u64::from(weight);
                self.left_out.insert(content);
            }
        }
        tracing::warn!(documents = self.left_out.len(), "the index is full, and leaves out the text of some");
        Ok(())
    }

    /// What the index takes of a document.
    fn extent<'a>(&self, reading: &'a Reading) -> &'a Extent {
        static NO_TEXT: LazyLock<Text> = LazyLock::new(|| Text::new(""));
        if self.left_out.contains(&reading.content) { NO_TEXT.extent() } else { &reading.extent }
    }

    /// A recent part to go with `main`, or else a whole index and its main part. `None` if the library's will do.
    fn build(
        &self,
        catalog: &Catalog,
        goal: Goal,
        main: Option<&Main>,
    ) -> Result<Option<(Built, Option<Main>)>, Error> {
        let documents = catalog.listing().iter().map(|listed| self.document(listed));
        let library = Library::new(catalog.snapshot(), documents.collect());
        let will_do = |header: Header| library.is_indexed_by(&header) && (header.outdated.is_empty() || main.is_some());
        if goal != Goal::Rebuilt && Header::parse(&catalog.text_index().header).is_ok_and(will_do) {
            return Ok(None);
        }

        let layout = library.layout(self.client.members().roster.scheme.block_bytes());
        if layout.block_bytes < Layout::LEAST_BLOCK_BYTES {
            return Err(Error::SmallSlots);
        }
        let load = |name: &str| match &self.known[name].reading {
            reading if self.extent(reading).words == 0 => Ok(Text::new("")),
            reading => self.cache.get(reading.content).ok_or_else(|| Error::Lost(name.into())),
        };
        if let Some(recent) = main.map(|main| library.recent(main, layout, load)).transpose()?.flatten() {
            return Ok(Some((recent, None)));
        }
        library.whole(layout, load).map(|(built, main)| Some((built, Some(main))))
    }

    fn document<'a>(&'a self, Listed { name, details, serial, .. }: Listed<'a>) -> Document<'a> {
        let reading = self.known.get(name).map(|known| &known.reading);
        let (title, court, year) = (details.title(), details.court(), details.date().map(|date| date.year()));
        let (day, docket) = (details.date().and_then(|date| date.month_and_day()), details.docket());
        let case = Case { name, title, court, year, day, docket, citations: details.citations().collect() };
        let read = reading.map(|reading| (reading.content, self.extent(reading).words));
        let facts = postcard::to_stdvec(&(name, serial, title, court, year, day, docket, &case.citations, read))
            .expect("a vector grows");
        let version = u64::from_le_bytes(Digest::of(&facts).0.as_chunks().0[0]);
        Document { case, serial, version, extent: reading.map(|reading| self.extent(reading)) }
    }

    fn report(&self, snapshot: u64, blocks: usize) -> Report {
        let lacking = self.known.iter().filter(|(_, known)| self.extent(&known.reading).lacks_text);
        let mut without_text: Vec<String> = lacking.map(|(name, _)| name.clone()).collect();
        without_text.sort();
        let with_words = self.known.values().filter(|known| self.extent(&known.reading).words > 0).count();
        Report { snapshot, blocks, with_words, without_text }
    }

    fn clean_cache(&self) -> Result<(), Error> {
        let contents = self.known.values().map(|known| known.reading.content);
        self.cache.keep_only(contents).map_err(|error| Error::Cache(self.cache.folder().into(), error))
    }
}

/// How one go at reading a snapshot's changes ended.
enum Round {
    Complete,
    OutOfTime,
    /// Some stripe could not be read, perhaps because a write has replaced it.
    Failed {
        read: usize,
        error: lanternfold_client::Error,
    },
}
