//! Everything that the reading room sends to the library starts here.
//!
//! There are three causes: the clock, a request for a status, a refresh, a large library's list or a write, and an opening,
//! which is one retrieval and nothing else. None looks at a name that is read, or at how a retrieval ended.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanternfold_client::search::{NamePage, SearchRequest, TextPage};
use lanternfold_client::vetting::Caution;
use lanternfold_client::{
    About, Cause, Class, Details, EarlierDetails, Error, Fields, FixedDelay, Form, Moved, Name, Receipt, Retrieved,
    Seen,
};
use lanternfold_intake::pdf::Sandbox;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until};

use crate::library::{Library, MoveOrder, Status};
use crate::problem::{Kind, Problem};
use crate::search_index::{Indexed, SearchIndex};

/// Without a catalog that is fresh enough nothing can be searched, so one is tried for more often.
const CATALOG_RETRY: Duration = Duration::from_secs(5);
/// So that the page does not go on reporting an outage long after its end.
const OUTAGE_RETRY: Duration = Duration::from_secs(30);
/// How often a search that waits for the clock's refresh looks for it.
const LOOKING: Duration = Duration::from_millis(50);
const NO_CATALOG: &str = "The catalog has not arrived yet. Try again shortly.";

pub struct Backend {
    library: Arc<dyn Library>,
    search_index: Arc<SearchIndex>,
    is_of_a_collection: bool,
    shared: Arc<Shared>,
}

/// What the backends of all collections have in common.
struct Shared {
    pdfs: Sandbox,
    search_indexes: Mutex<BTreeMap<String, Arc<SearchIndex>>>,
    last_status: Mutex<Option<(Instant, Status)>>,
    refresh_problem: Mutex<Option<Problem>>,
    /// [`Library::snapshot`] after the last retrieval that was answered. No older list is searched.
    retrieved_at: Mutex<Option<u64>>,
    /// What the device had seen at the start, or has written, until a refresh succeeds. No older list is searched either.
    owed: Mutex<Option<u64>>,
}

/// What the room knows without asking anyone.
#[derive(Serialize)]
pub struct Overview {
    catalog: Option<Indexed>,
    download: Option<Download>,
    refresh_problem: Option<Problem>,
    can_write: bool,
    collections: Vec<String>,
    slot_bytes: usize,
    document_bytes: usize,
    test: bool,
    status: Option<Status>,
    status_age_seconds: Option<u64>,
}

#[derive(Serialize)]
struct Download {
    parts_done: u64,
    parts: u64,
}

fn changed() -> Problem {
    Problem::new(Kind::Changed, "The document may have been written since that ETag was given. Get it again.")
}

impl Backend {
    pub fn new(library: Arc<dyn Library>, pdfs: Sandbox) -> Arc<Self> {
        let (search_index, search_indexes, last_status, refresh_problem, retrieved_at) = Default::default();
        let owed = library.newest_seen().into();
        let shared = Shared { pdfs, search_indexes, last_status, refresh_problem, retrieved_at, owed }.into();
        Arc::new(Self { library, search_index, is_of_a_collection: false, shared })
    }

    /// The same for the collection with this title.
    pub fn within(&self, title: String) -> Arc<Self> {
        let (library, held) = (self.library.collection(&title), self.library.collections());
        let mut indexes = self.shared.search_indexes.lock();
        indexes.retain(|title, _| held.contains(title));
        Arc::new(Self {
            library,
            search_index: indexes.entry(title).or_default().clone(),
            is_of_a_collection: true,
            shared: self.shared.clone(),
        })
    }

    /// The same for a caller who has chosen everybody's.
    pub fn for_everybody(&self) -> Arc<Self> {
        let (library, search_index) = (self.library.everybodys(), self.search_index.clone());
        Arc::new(Self { library, search_index, is_of_a_collection: false, shared: self.shared.clone() })
    }

    /// Refreshes the catalog and the status now and at every `period`, whether or not a page is open. Never ends.
    pub async fn keep_current(self: Arc<Self>, period: Duration) {
        // A catalog kept from last time can be searched while the library is out of reach, unless the device has seen more.
        self.update().await;
        self.library.level_listing().await;
        loop {
            let (refreshed, status) = tokio::join!(self.refresh(), self.status());
            self.library.tidy().await;
            let answering = refreshed.is_ok() && status.is_ok_and(|status| status.shares_up >= status.shares_needed);
            let wait = match self.search_index.indexed() {
                None if !self.library.is_large() => CATALOG_RETRY,
                _ if !answering => OUTAGE_RETRY,
                _ => period,
            };
            self.rest(wait.min(period)).await;
        }
    }

    /// Ends sooner, though only at a tick of its clock, if the listing has missed commits that the device has seen, or is lost.
    async fn rest(&self, wait: Duration) {
        let (mut tick, end) = (Instant::now(), Instant::now() + wait);
        while tick < end {
            tick = end.min(tick + CATALOG_RETRY);
            sleep_until(tick).await;
            let least = self.least_snapshot().max(self.library.newest_seen());
            self.library.level_listing().await;
            let held = || self.library.listing().filter(|listing| !self.library.has_given_up(listing));
            if !self.library.is_large() && held().map(|listing| listing.snapshot()) < least {
                return;
            }
        }
    }

    /// The index goes back when a loss is accepted.
    fn least_snapshot(&self) -> Option<u64> {
        let retrieved_at = *self.shared.retrieved_at.lock();
        retrieved_at.min(self.library.snapshot()).max(*self.shared.owed.lock())
    }

    pub fn overview(&self) -> Overview {
        let (asked, status) = self.shared.last_status.lock().clone().unzip();
        Overview {
            catalog: self.search_index.indexed(),
            download: self.library.progress().map(|(parts_done, parts)| Download { parts_done, parts }),
            refresh_problem: self.shared.refresh_problem.lock().clone(),
            can_write: self.library.can_write(),
            collections: self.library.collections(),
            slot_bytes: self.library.limits().slot_bytes,
            document_bytes: self.library.limits().document_bytes(),
            test: self.library.is_test(),
            status,
            status_age_seconds: asked.map(|asked| asked.elapsed().as_secs()),
        }
    }

    /// With the pause in which the page is to be passed on.
    pub async fn search(self: Arc<Self>, query: SearchRequest) -> Result<(FixedDelay, NamePage), Problem> {
        if self.library.is_large() {
            let limit = query.limit;
            // It runs to its end even if the caller leaves.
            let found = tokio::spawn(async move { self.library.search_text(About::Names, query).await }).await??;
            let delay = FixedDelay::for_passing_on().with_text_results(limit, Form::Json);
            let why = "This large library's names have not been indexed yet.";
            return found.indexed.map(|_| (delay, found.into())).ok_or_else(|| Problem::new(Kind::NoCatalog, why));
        }
        self.library.require_member()?;
        let (least, seen) = (self.least_snapshot(), self.library.newest_seen());
        if !self.has_reached(least).await || !self.wait_to_reach(seen).await {
            let why = "The catalog has not caught up with what this device has read or written yet. Try again shortly.";
            return Err(Problem::new(Kind::NoCatalog, why));
        }
        self.search_listing(query).await
    }

    /// The same for a request without words. A large library's index has no whole list, so its listing is fetched.
    pub async fn list(self: Arc<Self>, query: SearchRequest) -> Result<(FixedDelay, NamePage), Problem> {
        if !self.library.is_large() || query.follows_the_index() {
            return self.search(query).await;
        }
        // Not for every page, whose number would show the collection's size.
        let held = self.searchable_snapshot();
        let is_due = query.after.is_none() || held.is_none() || held < self.library.newest_seen();
        let least = if is_due { Some(self.library.refresh_listing().await?) } else { held };
        self.library.require_member()?;
        self.update().await;
        // An update keeps the old index if the new listing does not open, as when its keys have not come.
        if self.searchable_snapshot() < least {
            return Err(Problem::new(Kind::NoCatalog, "The newest catalog cannot be opened yet. Try again shortly."));
        }
        self.search_listing(query).await
    }

    async fn search_listing(self: Arc<Self>, query: SearchRequest) -> Result<(FixedDelay, NamePage), Problem> {
        let results = spawn_blocking(move || self.search_index.search(&query)).await?;
        results.map(|(delay, page)| (delay, page.into())).ok_or_else(|| Problem::new(Kind::NoCatalog, NO_CATALOG))
    }

    fn searchable_snapshot(&self) -> Option<u64> {
        let snapshot = self.search_index.indexed()?.snapshot;
        (!self.search_index.is_lost(&*self.library)).then_some(snapshot)
    }

    async fn has_reached(self: &Arc<Self>, snapshot: Option<u64>) -> bool {
        let is_fresh = || self.searchable_snapshot() >= snapshot;
        if !is_fresh() {
            self.library.level_listing().await;
        }
        // The clock keeps only everybody's index up to date.
        if !is_fresh() || self.is_of_a_collection {
            self.update().await;
        }
        is_fresh()
    }

    /// For what the page or another program has seen. A search sends nothing, so it waits for the clock, unless that is in vain.
    async fn wait_to_reach(self: &Arc<Self>, snapshot: Option<u64>) -> bool {
        let end = Instant::now() + 2 * CATALOG_RETRY;
        while !self.has_reached(snapshot).await {
            if self.shared.refresh_problem.lock().is_some() || Instant::now() >= end {
                return false;
            }
            sleep(LOOKING).await;
        }
        true
    }

    pub async fn refresh(self: &Arc<Self>) -> Result<(), Problem> {
        let owed = *self.shared.owed.lock();
        let outcome = self.library.refresh().await.map(drop).map_err(Problem::from);
        *self.shared.refresh_problem.lock() = outcome.clone().err();
        self.update().await;
        // Even if the list is still older, for then the loss of that snapshot has been accepted.
        self.shared.owed.lock().take_if(|now| outcome.is_ok() && Some(*now) == owed);
        outcome
    }

    pub async fn status(&self) -> Result<Status, Error> {
        let status = self.library.status().await;
        *self.shared.last_status.lock() = status.as_ref().ok().map(|status| (Instant::now(), status.clone()));
        status
    }

    /// Starts one retrieval for each name, repeats too. They run to their end even if the caller leaves: only the
    /// network may cut one short. They come with the pause in which they are to be passed on.
    pub fn get_all(
        self: &Arc<Self>,
        names: Vec<Name>,
        class: Class,
    ) -> JoinHandle<(FixedDelay, Vec<Result<Retrieved, Error>>)> {
        let backend = self.clone();
        tokio::spawn(async move {
            let outcomes = backend.library.get_all(&names, class).await;
            let snapshot = backend.library.snapshot();
            backend.library.level_listing().await;
            // Refusals come before any decoding, and the index is the same whatever was asked for.
            if outcomes.iter().any(|outcome| !matches!(outcome, Err(Error::Refused(_) | Error::NotAuthorised(_)))) {
                let mut retrieved_at = backend.shared.retrieved_at.lock();
                *retrieved_at = snapshot.max(*retrieved_at).min(backend.library.snapshot());
            }
            (FixedDelay::for_passing_on().with_documents(names.len(), class, backend.library.limits()), outcomes)
        })
    }

    /// Like a retrieval, it runs to its end even if the caller leaves.
    pub fn search_text(self: Arc<Self>, about: About, query: SearchRequest) -> JoinHandle<Result<TextPage, Error>> {
        tokio::spawn(async move { self.library.search_text(about, query).await })
    }

    pub async fn put(
        self: &Arc<Self>,
        name: Name,
        bytes: Bytes,
        given: Fields,
        earlier: EarlierDetails,
        may_replace: bool,
        seen: Option<Seen>,
    ) -> Result<(Receipt, Vec<Caution>), Problem> {
        self.library.limits().admit(bytes.len() as u64).map_err(|unfit| Problem::new(Kind::TooLarge, unfit))?;
        let details = Details::new(&given).map_err(|why| Problem::new(Kind::BadInput, why))?;
        if seen.is_some() && !may_replace {
            return Err(Problem::new(Kind::BadInput, "Give If-Match or replace=false, not both."));
        }
        let seen = if may_replace { seen } else { Some(self.free_at(&name).await?) };
        let is_pdf = bytes.starts_with(b"%PDF-");
        let stored = self.library.put(name.clone(), bytes, details, earlier, seen, &self.shared.pdfs).await;
        if matches!(stored, Err(Error::Refused(Cause::Changed))) {
            if may_replace {
                return Err(changed());
            }
            self.free_at(&name).await?;
        }
        let (receipt, mut cautions) = stored?;
        self.show(receipt).await;
        let listing = self.library.listing().filter(|listing| is_pdf && listing.snapshot() >= receipt.snapshot);
        cautions.extend(listing.and_then(|listing| Caution::of_displaced_text(&name, &listing)));
        cautions.dedup();
        Ok((receipt, cautions))
    }

    /// A snapshot, as new as any, that lacks this name.
    async fn free_at(&self, name: &Name) -> Result<Seen, Problem> {
        self.library.refresh_listing().await?;
        self.library.require_member()?;
        let listing = self.library.listing().ok_or_else(|| Problem::new(Kind::NoCatalog, NO_CATALOG))?;
        match listing.get(name.as_str()) {
            Some(_) => Err(Problem::new(Kind::Exists, "The library already holds a document of this name.")),
            None => Ok(self.just_seen(listing.snapshot())),
        }
    }

    pub async fn delete(self: &Arc<Self>, name: Name, seen: Option<Seen>) -> Result<Receipt, Problem> {
        match self.library.delete(name, seen).await {
            Err(Error::Refused(Cause::Changed)) => Err(changed()),
            deleted => Ok(self.show(deleted?).await),
        }
    }

    pub async fn move_all(self: &Arc<Self>, order: MoveOrder, seen: Option<Seen>) -> Result<Moved, Problem> {
        if order.to_everybody && order.to_collection.is_some() {
            return Err(Problem::new(Kind::BadInput, "Give to_collection or to_everybody, not both."));
        }
        let moved = match self.library.move_all(order, seen).await {
            Err(Error::Refused(Cause::Changed)) => return Err(changed()),
            moved => moved?,
        };
        self.show(Receipt { snapshot: moved.snapshot, existed: moved.existed }).await;
        Ok(moved)
    }

    /// For the snapshot of a retrieval, a listing or a receipt that has just come.
    pub fn just_seen(&self, snapshot: u64) -> Seen {
        Seen { snapshot, history: self.library.history() }
    }

    /// Lets the next search see a write. It is acknowledged already, so a refresh that fails does not fail it.
    async fn show(self: &Arc<Self>, receipt: Receipt) -> Receipt {
        if self.refresh().await.is_err() {
            let mut owed = self.shared.owed.lock();
            *owed = Some(receipt.snapshot).max(*owed);
        }
        receipt
    }

    async fn update(self: &Arc<Self>) {
        let backend = self.clone();
        // This fails only when the runtime is stopping.
        let _ = spawn_blocking(move || backend.search_index.update(&*backend.library)).await;
    }
}
