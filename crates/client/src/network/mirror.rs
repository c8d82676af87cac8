//! Keeping the reader's copy of a part of the catalog up to date. Every reader fetches all of the part, whatever it reads.
//!
//! The copy is only a cache. If it contradicts a head that a pin has admitted, it is fetched anew.

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lanternfold_net::gather::history::{self, Progress, Source, Update};
use lanternfold_protocol::catalog::{Contents, Head, Manifest, ReadersPart, SnapshotId};
use lanternfold_protocol::messages::{GetBlob, GetManifests};
use lanternfold_protocol::{Refusal, offload};
use parking_lot::Mutex;

use super::lineage::Lineage;
use crate::state::State;

/// Fetching up to this many commits is part of any retrieval. More is a download, which the deadline waits for.
const SHORT_CATCH_UP: u64 = 32;
/// Changes in the stored log, which each start of a process must read, before they are merged into the stored catalog.
const LONGEST_LOG: usize = 4096;
/// More manifests than this are applied to a copy, so that nobody waits for the lock meanwhile.
const MOST_APPLIED_IN_PLACE: usize = 32;
/// Manifests that are kept for another part to apply. One that falls further behind must fetch its own.
const LONGEST_TRAIL: usize = 1024;

pub struct Mirror<P> {
    /// Never changed while anyone else has the pointer. Nobody searches under this lock.
    current: Arc<Mutex<Option<Arc<P>>>>,
    state: State,
    lineage: Arc<Lineage>,
    /// Set once the stored copy has been read.
    loaded: OnceLock<()>,
    /// Held by whoever fetches for all.
    fetching: tokio::sync::Mutex<()>,
    /// Held while the copy changes. Counts the changes since its checkpoint.
    updating: Arc<tokio::sync::Mutex<usize>>,
    /// The newest snapshot that those who wait for `fetching` need. Were each to fetch only its own, they would queue
    /// without end whenever commits come faster than round trips.
    awaited: Mutex<SnapshotId>,
    /// How often the copy has been forgotten. An update that began before the last time may be of the history that it was dropped for.
    generation: AtomicU64,
    /// The copy has no title that was gone at this snapshot.
    clean_at: AtomicU64,
    /// The last purge that the store has been rid of.
    purge: AtomicU64,
    /// The manifests that came last, once another part [draws level](Self::draw_level) with this one.
    trail: Arc<Mutex<Option<VecDeque<Arc<Manifest>>>>>,
    names: Mutex<Option<u64>>,
    pub progress: Progress,
}

/// A source whose blobs stay on the device until the download is whole, so that the next can go on from there.
struct Resuming<'a, P> {
    source: &'a dyn Source,
    state: &'a State,
    /// Whether the library is known to be large.
    is_large: AtomicBool,
    part: PhantomData<P>,
}

impl<P: ReadersPart> Mirror<P> {
    pub(crate) fn new(state: State, lineage: Arc<Lineage>) -> Self {
        Self {
            current: Arc::default(),
            state,
            lineage,
            loaded: Default::default(),
            fetching: Default::default(),
            updating: Arc::default(),
            awaited: Mutex::default(),
            generation: AtomicU64::new(0),
            clean_at: AtomicU64::new(0),
            purge: AtomicU64::new(0),
            trail: Arc::default(),
            names: Mutex::default(),
            progress: Progress::default(),
        }
    }

    /// Reads the stored copy, once and before any other use. That blocks, for up to a second if it is a listing. It yields
    /// only if the store does.
    pub async fn load(&self) {
        if self.is_loaded() {
            return;
        }
        // First, since another process may store a later copy meanwhile.
        let clean_at = if P::KEEPS_TITLES { self.state.clean_at::<P>().await } else { 0 };
        let (stored, names) = (self.state.part::<P>().await, self.state.names::<P>().await);
        self.loaded.get_or_init(|| {
            let Some((part, changes, manifests)) = stored.and_then(|stored| stored.open()) else { return };
            self.lineage.learn(&manifests);
            self.clean_at.store(clean_at, SeqCst);
            *self.names.lock() = manifests.last().map(|last| last.documents).or(names);
            *self.updating.try_lock().expect("nothing else has used it") = changes;
            *self.current.lock() = Some(Arc::new(part));
        });
    }

    pub fn is_loaded(&self) -> bool {
        self.loaded.get().is_some()
    }

    /// The copy as it is now. It never changes.
    pub fn view(&self) -> Option<Arc<P>> {
        self.current.lock().clone()
    }

    pub fn id(&self) -> Option<SnapshotId> {
        self.view().map(|part| part.id())
    }

    /// How many the library has in all its collections, and its blocks.
    pub fn names(&self) -> Option<usize> {
        self.names.lock().map(|names| names as usize)
    }

    pub fn is_far_behind(&self, head: &Head) -> bool {
        self.id().is_none_or(|have| head.number() > have.number + SHORT_CATCH_UP)
    }

    /// Drops a copy that is as far as the admitted head `target` or further, unless it is shown to have come that way.
    pub async fn drop_unless_related(&self, source: &dyn Source, target: SnapshotId) -> Result<(), Refusal> {
        let Some(have) = self.id().filter(|have| have.number >= target.number) else { return Ok(()) };
        match self.lineage.are_related(target, have, source).await {
            Ok(true) => {}
            Ok(false) | Err(Refusal::Missing | Refusal::Behind) => self.forget(have).await,
            Err(refusal) => return Err(refusal),
        }
        Ok(())
    }

    /// Brings the copy up to the admitted head `target`, unless it is already there or beyond. If the two turn out to be
    /// of different histories, it fails and drops the copy.
    ///
    /// Others who need the same wait for this fetch, but only until `patience` ends: their sources may be quicker.
    pub async fn advance(
        &self,
        source: &dyn Source,
        target: SnapshotId,
        patience: impl Future<Output = ()>,
    ) -> Result<(), Refusal> {
        if self.id().is_none_or(|have| have.number < target.number) {
            let mut awaited = self.awaited.lock();
            *awaited = target.max(*awaited);
        }
        let outcome = self.follow(source, target, patience).await;
        // A source may merely say so.
        if let (Err(Refusal::Fork(_)), Some(have)) = (&outcome, self.id())
            && self.lineage.are_related(have, target, source).await == Ok(false)
        {
            self.forget(have).await;
        }
        outcome
    }

    /// The same for a relay's news, which nobody else is made to wait for, and which drops nothing.
    pub async fn follow(
        &self,
        source: &dyn Source,
        target: SnapshotId,
        patience: impl Future<Output = ()>,
    ) -> Result<(), Refusal> {
        let is_current = |have: Option<SnapshotId>| match have {
            Some(have) if have.number == target.number && have != target => Err(Refusal::Fork(have.number)),
            _ => Ok(have.is_some_and(|have| have.number >= target.number)),
        };
        let generation = self.generation.load(SeqCst);
        if is_current(self.id())? {
            return Ok(());
        }
        let turn = self.fetching.lock().await;
        // Read once: a fetch that has given up its turn may move the copy on at any moment, even past the target.
        let have = self.id();
        if is_current(have)? {
            return Ok(());
        }
        let target = target.max(std::mem::take(&mut self.awaited.lock()));
        let have = have.filter(|_| !self.view().is_some_and(|part| part.is_overgrown()));
        let is_large = self.view().is_some_and(|part| part.is_of_a_large_library()).into();
        let source = Resuming { source, state: &self.state, is_large, part: PhantomData::<P> };
        let mut fetch = std::pin::pin!(history::fetch(&source, have, target, &self.progress));
        let update = tokio::select! {
            biased;
            update = &mut fetch => update,
            () = patience => {
                drop(turn);
                fetch.await
            }
        };
        self.apply(update?, generation).await
    }

    /// Applies the manifests that `leader` has fetched since the first call, as far as they lead on from this copy and
    /// are known to lead to `mark`. It sends nothing.
    pub async fn draw_level(&self, leader: &Mirror<impl ReadersPart>, mark: SnapshotId) {
        let (generation, mut manifests) = (self.generation.load(SeqCst), Vec::new());
        {
            let mut trail = leader.trail.lock();
            let (trail, Some(mut reached)) = (trail.get_or_insert_default(), self.id()) else { return };
            trail.retain(|manifest| manifest.number > reached.number);
            for manifest in &*trail {
                if manifest.parent_id() == reached && manifest.number <= mark.number {
                    reached = manifest.id();
                    manifests.push(manifest.clone());
                }
            }
            if self.lineage.known(reached, mark) != Some(true) {
                return;
            }
        }
        if !manifests.is_empty() {
            // A copy that stays behind is seen to be so, and its next advance reports why.
            _ = self.apply(Update { checkpoint: None, sections: Vec::new(), manifests }, generation).await;
        }
    }

    /// The manifests that it has applied since the last call, or the newest of them.
    pub fn take_recent(&self) -> Vec<Arc<Manifest>> {
        self.trail.lock().replace(VecDeque::new()).unwrap_or_default().into()
    }

    /// Drops the copy, so that the next advance begins from a checkpoint. Another may have replaced what was `found` by now.
    async fn forget(&self, found: SnapshotId) {
        let _updating = self.updating.lock().await;
        if self.id() != Some(found) {
            return;
        }
        self.generation.fetch_add(1, SeqCst);
        *self.awaited.lock() = SnapshotId::default();
        self.trail.lock().iter_mut().for_each(VecDeque::clear);
        *self.current.lock() = None;
    }

    /// Applies as much of `update` as is still new.
    async fn apply(&self, mut update: Update<P>, generation: u64) -> Result<(), Refusal> {
        let mut changes = self.updating.clone().lock_owned().await;
        if generation != self.generation.load(SeqCst) {
            return Ok(());
        }
        let reached = update.checkpoint.as_ref().and(update.manifests.last()).map_or(0, |newest| newest.number);
        let is_replaced = |part: &Arc<P>| reached >= part.id().number && part.is_overgrown();
        if let Some(have) = self.view().filter(|part| !is_replaced(part)).map(|part| part.id()) {
            update.checkpoint.take_if(|checkpoint| checkpoint.id().number <= have.number);
            update.manifests.retain(|manifest| manifest.number > have.number);
        }
        self.lineage.learn(&update.manifests);
        if let Some(last) = update.manifests.last() {
            *self.names.lock() = Some(last.documents);
        }
        let (current, trail, manifests) = (self.current.clone(), self.trail.clone(), update.manifests.clone());
        let section = update.checkpoint.as_ref().map(|part| part.id().number).zip(update.sections.pop());
        let purge = manifests.iter().map(|manifest| manifest.purged_up_to()).max().unwrap_or(0);
        // Any of the commits that it passes over may have been one too.
        let log_start = manifests.last().map_or(0, |newest| newest.log_start());
        let unseen =
            if self.id().is_none_or(|have| have.number < log_start) && section.is_some() { log_start } else { 0 };
        if purge.max(unseen) > self.purge.load(SeqCst) {
            self.state.note_purge(purge.max(unseen)).await;
        }
        let _updating = offload(move || {
            // First, so that whoever sees the copy move finds them there.
            if let Some(trail) = &mut *trail.lock() {
                trail.extend(update.manifests.iter().filter(|manifest| manifest.is_whole()).cloned());
                trail.drain(..trail.len().saturating_sub(LONGEST_TRAIL));
            }
            let is_anew = update.checkpoint.is_some();
            let apply = |part: &mut P| update.manifests.iter().try_for_each(|manifest| part.apply(manifest));
            // A reader that follows does this twice a second, so a few changes are made in place if nobody is reading.
            let is_small = !is_anew && update.manifests.len() <= MOST_APPLIED_IN_PLACE;
            let in_place = current.lock().as_mut().filter(|_| is_small).and_then(Arc::get_mut).map(apply);
            if in_place.transpose()?.is_none() {
                let old = current.lock().clone();
                let mut part = update.checkpoint.or_else(|| old.as_deref().cloned()).ok_or(Refusal::Behind)?;
                apply(&mut part)?;
                *current.lock() = Some(Arc::new(part));
            }
            let new: usize = update.manifests.iter().map(|manifest| manifest.moves.len().max(1)).sum();
            *changes = if is_anew { new } else { *changes + new };
            Ok::<_, Refusal>(changes)
        })
        .await?;
        // A catalog that cannot be stored costs the next start a download, and this retrieval nothing.
        if let Some((number, section)) = section {
            self.clean_at.store(number, SeqCst);
            self.purge.store(0, SeqCst);
            self.keep(number, || section).await;
        }
        if self.to_keep().is_some() {
            _ = self.state.keep_manifests::<P>(&manifests).await;
        }
        if unseen > 0 {
            _ = self.state.remove_parts_behind(unseen).await;
        }
        if purge > self.purge.load(SeqCst) {
            self.rid_the_store_of(purge).await;
        }
        Ok(())
    }

    /// An index is stored afresh. A listing cannot be rid of a title here, so the next start downloads it.
    async fn rid_the_store_of(&self, purge: u64) {
        if !P::KEEPS_TITLES && self.state.clean_at::<P>().await < purge {
            self.keep_whole().await;
        }
        if self.state.remove_parts_from_before(purge).await.is_ok() {
            self.purge.store(purge, SeqCst);
        }
    }

    /// The copy and the snapshot at which it is clean, unless it has a purged title.
    fn to_keep(&self) -> Option<(Arc<P>, u64)> {
        let part = self.view()?;
        let clean_at = if P::KEEPS_TITLES { self.clean_at.load(SeqCst) } else { part.id().number };
        (clean_at >= self.purge.load(SeqCst)).then_some((part, clean_at))
    }

    async fn keep_whole(&self) {
        let names = *self.names.lock();
        if let Some(names) = names {
            self.state.keep_names::<P>(names).await;
        }
        if let Some((part, clean_at)) = self.to_keep() {
            self.keep(clean_at, move || part.to_stored().into()).await;
        }
    }

    async fn keep(&self, clean_at: u64, section: impl FnOnce() -> Bytes + Send + 'static) {
        if self.state.keep_checkpoint::<P>(section).await.is_ok() {
            _ = self.state.note_clean_at::<P>(clean_at).await;
        }
    }

    /// Merges a long log into the checkpoint.
    pub async fn tidy(&self) {
        let mut changes = self.updating.clone().lock_owned().await;
        if *changes > LONGEST_LOG {
            self.keep_whole().await;
            *changes = 0;
        }
    }
}

#[async_trait::async_trait]
impl<P: ReadersPart> Source for Resuming<'_, P> {
    async fn manifests(&self, wanted: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
        let takes_fronts = P::TAKES_FRONTS && self.is_large.load(SeqCst);
        let page = if takes_fronts { self.source.fronts(wanted) } else { self.source.manifests(wanted) }.await?;
        self.is_large.fetch_or(page[0].is_large(), SeqCst);
        Ok(page)
    }

    async fn outline(&self, newest: SnapshotId) -> Result<(Arc<Manifest>, Option<Contents>), Refusal> {
        self.source.outline(newest).await.inspect(|(newest, _)| _ = self.is_large.fetch_or(newest.is_large(), SeqCst))
    }

    async fn blob(&self, wanted: GetBlob) -> Result<Vec<u8>, Refusal> {
        if !self.state.is_lasting() {
            return self.source.blob(wanted).await;
        }
        if let Some(plain) = self.state.blob::<P>(&wanted).await {
            return Ok(plain);
        }
        let plain = self.source.blob(wanted.clone()).await?;
        _ = self.state.keep_blob::<P>(&wanted, &plain).await;
        Ok(plain)
    }
}

#[cfg(test)]
mod tests;
