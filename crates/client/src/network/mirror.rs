//! Keeping the reader's copy of a part of the catalog up to date. Every reader fetches all of the part, whatever it reads.

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use lanternfold_net::gather::history::{self, Progress, Source, Update};
use lanternfold_protocol::catalog::{Contents, Head, Manifest, ReadersPart, SnapshotId};
use lanternfold_protocol::messages::{GetBlob, GetManifests};
use lanternfold_protocol::{Refusal, offload};
use parking_lot::Mutex;

use super::lineage::Lineage;
use crate::state::StateFolder;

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
    state: Option<Arc<StateFolder>>,
    lineage: Arc<Lineage>,
    /// Held by whoever fetches for all.
    fetching: tokio::sync::Mutex<()>,
    /// Held while the copy changes. Counts the changes since its checkpoint.
    updating: Arc<tokio::sync::Mutex<usize>>,
    /// The newest snapshot that those who wait for `fetching` need. Were each to fetch only its own, they would queue
    /// without end whenever commits come faster than round trips.
    awaited: Mutex<SnapshotId>,
    /// How often the copy has been forgotten. An update that began before the last time may lead to a thief's head.
    generation: AtomicU64,
    /// The manifests that came last, once another part [draws level](Self::draw_level) with this one.
    trail: Arc<Mutex<Option<VecDeque<Arc<Manifest>>>>>,
    pub progress: Progress,
}

/// A source whose blobs stay on the device until the download is whole, so that the next can go on from there.
struct Resuming<'a, P> {
    source: &'a dyn Source,
    state: Option<Arc<StateFolder>>,
    part: PhantomData<P>,
}

impl<P: ReadersPart> Mirror<P> {
    pub fn new(state: Option<Arc<StateFolder>>, lineage: Arc<Lineage>) -> Self {
        let (part, changes) = state.as_ref().and_then(|state| state.load()).unzip();
        let updating = Arc::new(changes.unwrap_or(0).into());
        Self {
            current: Arc::new(Mutex::new(part.map(Arc::new))),
            state,
            lineage,
            fetching: Default::default(),
            updating,
            awaited: Mutex::default(),
            generation: AtomicU64::new(0),
            trail: Arc::default(),
            progress: Progress::default(),
        }
    }

    /// The copy as it is now. It never changes.
    pub fn view(&self) -> Option<Arc<P>> {
        self.current.lock().clone()
    }

    pub fn id(&self) -> Option<SnapshotId> {
        self.view().map(|part| part.id())
    }

    pub fn is_far_behind(&self, head: &Head) -> bool {
        self.id().is_none_or(|have| head.number() > have.number + SHORT_CATCH_UP)
    }

    /// Brings the copy up to `target`, unless it is already there or beyond. Others who need the same wait for this
    /// fetch, but only until `patience` ends: their sources may be quicker.
    pub async fn advance(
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
        {
            let mut awaited = self.awaited.lock();
            *awaited = target.max(*awaited);
        }
        let turn = self.fetching.lock().await;
        // Read once: a fetch that has given up its turn may move the copy on at any moment, even past the target.
        let have = self.id();
        if is_current(have)? {
            return Ok(());
        }
        let target = target.max(std::mem::take(&mut self.awaited.lock()));
        let source = Resuming { source, state: self.state.clone(), part: PhantomData::<P> };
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

    /// Applies the manifests that `leader` has fetched since the first call, as far as they lead on from this copy.
    /// It stops at snapshot `limit`, and sends nothing.
    pub async fn draw_level(&self, leader: &Mirror<impl ReadersPart>, limit: u64) {
        let (generation, mut manifests) = (self.generation.load(SeqCst), Vec::new());
        {
            let mut trail = leader.trail.lock();
            let (trail, Some(mut reached)) = (trail.get_or_insert_default(), self.id()) else { return };
            trail.retain(|manifest| manifest.number > reached.number);
            for manifest in &*trail {
                if manifest.parent_id() == reached && manifest.number <= limit {
                    reached = manifest.id();
                    manifests.push(manifest.clone());
                }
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

    /// Drops the copy, so that the next advance begins from a checkpoint.
    pub async fn forget(&self) {
        let _updating = self.updating.lock().await;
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
        if let Some(have) = self.id() {
            update.checkpoint.take_if(|checkpoint| checkpoint.id().number <= have.number);
            update.manifests.retain(|manifest| manifest.number > have.number);
        }
        let (current, state, trail) = (self.current.clone(), self.state.clone(), self.trail.clone());
        let lineage = self.lineage.clone();
        offload(move || {
            if let Some(newest) = update.manifests.last() {
                let stored = state.as_ref().map_or(Ok(()), |state| state.check_history::<P>(&update.manifests));
                stored.and_then(|()| lineage.check(&update.manifests)).inspect_err(|_| lineage.note_fork(newest))?;
                lineage.follow(newest)?;
            }
            // First, so that whoever sees the copy move finds them there.
            if let Some(trail) = &mut *trail.lock() {
                trail.extend(update.manifests.iter().cloned());
                trail.drain(..trail.len().saturating_sub(LONGEST_TRAIL));
            }
            let is_anew = update.checkpoint.is_some();
            let apply = |part: &mut P| update.manifests.iter().try_for_each(|manifest| part.apply(manifest));
            // A reader that follows does this twice a second, so a few changes are made in place if nobody is reading.
            let is_small = !is_anew && update.manifests.len() <= MOST_APPLIED_IN_PLACE;
            let in_place = current.lock().as_mut().filter(|_| is_small).and_then(Arc::get_mut).map(apply);
            if in_place.transpose()?.is_none() {
                let old = current.lock().clone();
                let Some(mut part) = update.checkpoint.or_else(|| old.as_deref().cloned()) else {
                    // It was being forgotten as this update began.
                    return Ok(());
                };
                apply(&mut part)?;
                *current.lock() = Some(Arc::new(part));
            }
            let new: usize = update.manifests.iter().map(|manifest| manifest.names.len().max(1)).sum();
            *changes = if is_anew { new } else { *changes + new };
            // A catalog that cannot be stored costs the next start a download, and this retrieval nothing.
            if let Some(state) = state {
                _ = is_anew.then(|| state.keep_checkpoint::<P>(&update.sections[0]));
                _ = state.keep_manifests::<P>(&update.manifests);
            }
            Ok(())
        })
        .await
    }

    /// Merges a long log into the checkpoint.
    pub async fn tidy(&self) {
        let mut changes = self.updating.clone().lock_owned().await;
        let Some(old) = self.view().filter(|_| *changes > LONGEST_LOG) else { return };
        let (current, state) = (self.current.clone(), self.state.clone());
        offload(move || {
            _ = state.map(|state| state.keep_checkpoint::<P>(&old.to_bytes()));
            let compacted = Arc::new(old.compacted());
            *current.lock() = Some(compacted);
            *changes = 0;
        })
        .await;
    }
}

#[async_trait::async_trait]
impl<P: ReadersPart> Source for Resuming<'_, P> {
    async fn manifests(&self, wanted: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
        self.source.manifests(wanted).await
    }

    async fn outline(&self, newest: SnapshotId) -> Result<(Arc<Manifest>, Option<Contents>), Refusal> {
        self.source.outline(newest).await
    }

    async fn blob(&self, wanted: GetBlob) -> Result<Vec<u8>, Refusal> {
        let Some(state) = self.state.clone() else { return self.source.blob(wanted).await };
        let (reader, name) = (state.clone(), wanted.clone());
        if let Some(plain) = offload(move || reader.blob::<P>(&name)).await {
            return Ok(plain);
        }
        let plain = self.source.blob(wanted.clone()).await?;
        offload(move || {
            _ = state.keep_blob::<P>(&wanted, &plain);
            Ok(plain)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    use lanternfold_protocol::catalog::{Commit, Index, Name};
    use lanternfold_protocol::trust::{Digest, SigningKey};
    use tokio::time::{sleep, timeout};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    async fn patience() {
        sleep(SECOND).await;
    }

    struct Counting {
        chain: Vec<Arc<Manifest>>,
        delay: Duration,
        round_trips: AtomicUsize,
    }

    #[async_trait::async_trait]
    impl Source for Counting {
        async fn manifests(&self, wanted: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
            self.round_trips.fetch_add(1, Relaxed);
            tokio::time::sleep(self.delay).await;
            history::page(&wanted, |id| self.chain.iter().find(|manifest| manifest.id() == id).cloned())
        }

        async fn blob(&self, _: GetBlob) -> Result<Vec<u8>, Refusal> {
            Err(Refusal::Missing)
        }
    }

    fn new_mirror() -> Mirror<Index> {
        let mirror = Mirror::new(None, Arc::new(Lineage::new(None)));
        *mirror.current.lock() = Some(Arc::default());
        mirror
    }

    fn twenty_commits(delay: Duration) -> Counting {
        let mut parent = Digest::default();
        let commit = |number| {
            let manifest = Manifest::new(Commit { number, parent, ..Commit::default() });
            parent = manifest.id().manifest;
            Arc::new(manifest)
        };
        Counting { chain: (1..=20).map(commit).collect(), delay, round_trips: AtomicUsize::new(0) }
    }

    #[tokio::test(start_paused = true)]
    async fn retrievals_that_queue_behind_an_update_share_the_next() {
        let (mirror, source) = (new_mirror(), twenty_commits(SECOND / 2));
        let advances = source.chain.iter().map(|manifest| mirror.advance(&source, manifest.id(), patience()));
        futures::future::try_join_all(advances).await.unwrap();
        assert_eq!(source.round_trips.load(Relaxed), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn an_update_from_a_stalled_relay_holds_nobody_up_and_applies_only_what_is_still_new() {
        for (stalled_target, quick_target) in [(19, 9), (9, 19)] {
            let (mirror, stalled, quick) = (new_mirror(), twenty_commits(60 * SECOND), twenty_commits(Duration::ZERO));
            let (first, second) = tokio::join!(
                biased;
                mirror.advance(&stalled, stalled.chain[stalled_target].id(), patience()),
                timeout(2 * SECOND, mirror.advance(&quick, quick.chain[quick_target].id(), patience())),
            );
            assert!(first.is_ok() && matches!(second, Ok(Ok(()))));
            assert_eq!(mirror.id(), Some(quick.chain[19].id()));
        }
    }

    #[tokio::test]
    async fn a_part_draws_level_with_another_unless_it_has_missed_a_commit_or_that_one_was_forgotten() {
        let (leader, other, source) = (new_mirror(), new_mirror(), twenty_commits(Duration::ZERO));
        let advance = async |mirror: &Mirror<Index>, number: usize| {
            mirror.advance(&source, source.chain[number - 1].id(), patience()).await.unwrap();
        };
        let draw_level = async || {
            other.draw_level(&leader, u64::MAX).await;
            other.id().unwrap().number
        };
        advance(&leader, 2).await;
        assert_eq!(draw_level().await, 0);
        advance(&leader, 5).await;
        assert_eq!(draw_level().await, 0);
        advance(&other, 3).await;
        other.draw_level(&leader, 4).await;
        assert_eq!(other.id().unwrap().number, 4);
        assert_eq!(draw_level().await, 5);
        advance(&leader, 9).await;
        leader.forget().await;
        assert_eq!(draw_level().await, 5);
        assert_eq!(source.round_trips.load(Relaxed), 4);
    }

    /// It may be for a thief's head, and whoever began it may be gone before they can look.
    #[tokio::test(start_paused = true)]
    async fn an_update_that_began_before_the_copy_was_forgotten_is_not_applied_to_the_next() {
        let (mirror, slow) = (new_mirror(), twenty_commits(2 * SECOND));
        let start_afresh = async {
            mirror.forget().await;
            *mirror.current.lock() = Some(Arc::default());
        };
        _ = tokio::join!(biased; mirror.advance(&slow, slow.chain[19].id(), patience()), start_afresh);
        assert_eq!(mirror.id(), Some(SnapshotId::default()));
    }

    #[tokio::test]
    async fn a_longer_history_must_lead_through_the_head_that_another_process_has_stored() {
        let (key, source) = (SigningKey::generate(), twenty_commits(Duration::ZERO));
        let head = |manifest: &Manifest| Head::sign(&key.public(), manifest, &key);
        let (parent, names) = (source.chain[4].id().manifest, vec![(Name::new("rival").unwrap(), None)]);
        let rival = Manifest::new(Commit { number: 6, parent, names, ..Commit::default() });
        for (seen_by_the_other, outcome, reached) in
            [(&*source.chain[5], Ok(()), 9), (&rival, Err(Refusal::Fork(6)), 4)]
        {
            let folder = tempfile::tempdir().unwrap();
            let open = || Arc::new(StateFolder::open(folder.path(), &key.public()).unwrap());
            let (ours, other) = (open(), open());
            let mirror = Mirror { state: Some(ours.clone()), ..new_mirror() };
            let read_at = async |index: usize| {
                let target = ours.raise_head(head(&source.chain[index])).unwrap().id;
                mirror.advance(&source, target, patience()).await
            };
            read_at(4).await.unwrap();
            other.raise_head(head(seen_by_the_other)).unwrap();
            // By the second try, the other's head is no longer in the folder.
            assert_eq!([read_at(8).await, read_at(9).await], [outcome.clone(), outcome.clone()]);
            assert_eq!(mirror.id(), Some(source.chain[reached].id()));
            let restarted = Mirror { state: Some(open()), ..new_mirror() };
            assert_eq!(restarted.advance(&source, source.chain[9].id(), patience()).await, outcome);
        }
    }

    /// These manifests have no terms, so only the hashes can tell.
    #[tokio::test]
    async fn without_a_folder_a_longer_history_must_lead_through_what_the_process_has_written_or_listed() {
        let source = twenty_commits(Duration::ZERO);
        let (parent, names) = (source.chain[4].id().manifest, vec![(Name::new("rival").unwrap(), None)]);
        let rival = Manifest::new(Commit { number: 6, parent, names, ..Commit::default() });
        for (taken, outcome) in [(&*source.chain[5], Ok(())), (&rival, Err(Refusal::Fork(6)))] {
            let mirror = new_mirror();
            mirror.lineage.follow(taken).unwrap();
            mirror.lineage.follow(&source.chain[7]).unwrap();
            assert_eq!(mirror.advance(&source, source.chain[9].id(), patience()).await, outcome);
            mirror.lineage.forget();
            mirror.advance(&source, source.chain[9].id(), patience()).await.unwrap();
        }
    }

    #[test]
    fn an_update_that_lands_just_as_another_begins_does_not_fail_that_one() {
        let (mirror, source) = (new_mirror(), twenty_commits(Duration::ZERO));
        let pause = || std::thread::sleep(SECOND / 10);
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        std::thread::scope(|scope| {
            // The locks stop it after it has found the copy behind, and before it asks for anything.
            let turn = mirror.fetching.blocking_lock();
            let advance = scope.spawn(|| runtime().block_on(mirror.advance(&source, source.chain[9].id(), patience())));
            while mirror.awaited.lock().number == 0 {
                pause();
            }
            let awaited = mirror.awaited.lock();
            drop(turn);
            pause();
            runtime()
                .block_on(
                    mirror.apply(Update { checkpoint: None, sections: Vec::new(), manifests: source.chain.clone() }, 0),
                )
                .unwrap();
            drop(awaited);
            assert_eq!(advance.join().unwrap(), Ok(()));
        });
    }
}
