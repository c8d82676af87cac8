use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use lanternfold_protocol::catalog::{Blob, Catalog, Commit, Index, Part, SealedListing};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::Digest;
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
    let mirror = Mirror::new(State::in_memory(), Arc::default());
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
    let (leader, source) = (new_mirror(), twenty_commits(Duration::ZERO));
    let other = Mirror { lineage: leader.lineage.clone(), ..new_mirror() };
    let advance = async |mirror: &Mirror<Index>, number: usize| {
        mirror.advance(&source, source.chain[number - 1].id(), patience()).await.unwrap();
    };
    let draw_level = async || {
        other.draw_level(&leader, leader.id().unwrap_or(source.chain[8].id())).await;
        other.id().unwrap().number
    };
    advance(&leader, 2).await;
    assert_eq!(draw_level().await, 0);
    advance(&leader, 5).await;
    assert_eq!(draw_level().await, 0);
    advance(&other, 3).await;
    other.draw_level(&leader, SnapshotId { number: 4, ..SnapshotId::default() }).await;
    assert_eq!(other.id().unwrap().number, 3, "it followed news that does not lead to the mark");
    other.draw_level(&leader, source.chain[3].id()).await;
    assert_eq!(other.id().unwrap().number, 4);
    assert_eq!(draw_level().await, 5);
    advance(&leader, 9).await;
    leader.forget(source.chain[8].id()).await;
    assert_eq!(draw_level().await, 5);
    assert_eq!(source.round_trips.load(Relaxed), 4);
}

/// It may be for a thief's head, and whoever began it may be gone before they can look.
#[tokio::test(start_paused = true)]
async fn an_update_that_began_before_the_copy_was_forgotten_is_not_applied_to_the_next() {
    let (mirror, slow) = (new_mirror(), twenty_commits(2 * SECOND));
    let start_afresh = async {
        mirror.forget(SnapshotId::default()).await;
        *mirror.current.lock() = Some(Arc::default());
    };
    _ = tokio::join!(biased; mirror.advance(&slow, slow.chain[19].id(), patience()), start_afresh);
    assert_eq!(mirror.id(), Some(SnapshotId::default()));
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

#[tokio::test]
async fn a_listing_on_which_manifests_have_piled_up_gives_way_to_a_checkpoint() {
    struct Library(Vec<Arc<Manifest>>, Vec<Blob>);

    #[async_trait::async_trait]
    impl Source for Library {
        async fn manifests(&self, wanted: GetManifests) -> Result<Vec<Arc<Manifest>>, Refusal> {
            history::page(&wanted, |id| self.0.iter().find(|manifest| manifest.id() == id).cloned())
        }

        async fn blob(&self, wanted: GetBlob) -> Result<Vec<u8>, Refusal> {
            Ok(self.1.iter().find(|blob| blob.digest == wanted.digest).ok_or(Refusal::Missing)?.open()?)
        }
    }

    let (mut catalog, mut library) =
        (Catalog::empty(Keyring::from_seed([0; 32], &[]).into()), Library(Vec::new(), Vec::new()));
    let mut checkpoint = Default::default();
    for bytes in [Blob::MAX_BYTES, 0, 0] {
        let named = [&[0; 2][..], &(bytes as u32).to_le_bytes(), &vec![0; bytes]].concat().into();
        library.0.push(Manifest::new(Commit { named, checkpoint, ..catalog.next_commit() }).into());
        catalog.apply(library.0.last().unwrap()).unwrap();
        if bytes > 0 {
            (checkpoint, library.1) = catalog.to_checkpoint().to_blobs();
        }
    }
    let mirror = Mirror::<SealedListing>::new(State::in_memory(), Arc::default());
    *mirror.current.lock() = Some(Arc::default());
    // It hears of the checkpoint with the second.
    for (manifest, is_long) in library.0.iter().zip([true, true, false]) {
        mirror.advance(&library, manifest.id(), patience()).await.unwrap();
        let listing = mirror.view().unwrap();
        assert_eq!((listing.id(), listing.to_bytes().len() > Blob::MAX_BYTES), (manifest.id(), is_long));
    }
}

#[tokio::test]
async fn whichever_part_hears_of_a_purge_the_store_keeps_its_title_in_neither() {
    const TITLE: &[u8] = b"Marrowby v. Quince";
    let mut parent = Digest::default();
    let commit = |number| {
        let mut commit = Commit { number, parent, ..Commit::default() };
        commit.named = if number == 1 { TITLE.into() } else { Bytes::new() };
        commit.archive.purged.extend((number == 2).then(lanternfold_protocol::catalog::NameTag::default));
        Some(Arc::new(Manifest::new(commit))).inspect(|manifest| parent = manifest.id().manifest)
    };
    let source = Counting { chain: (1..=3).filter_map(commit).collect(), ..twenty_commits(Duration::ZERO) };
    for is_the_index in [true, false] {
        let state = State::new(Arc::new(crate::store::MemoryStore::default()));
        let index = Mirror { state: state.clone(), ..new_mirror() };
        let listing = Mirror::<SealedListing>::new(state.clone(), Arc::default());
        *listing.current.lock() = Some(Arc::default());
        let holders = async || {
            let mut values = Vec::new();
            for prefix in ["index/checkpoint", "index/changes/", "listing/checkpoint", "listing/changes/"] {
                values.extend(state.store().get_all(prefix).await.unwrap());
            }
            values.iter().filter(|value| value.windows(TITLE.len()).any(|part| part == TITLE)).count()
        };
        let [first, last] = [0, 2].map(|at| source.chain[at].id());
        index.advance(&source, first, patience()).await.unwrap();
        listing.advance(&source, first, patience()).await.unwrap();
        assert_eq!(holders().await, 2);
        if is_the_index {
            index.advance(&source, last, patience()).await.unwrap();
        } else {
            listing.advance(&source, last, patience()).await.unwrap();
            *listing.updating.lock().await = LONGEST_LOG + 1;
            listing.tidy().await;
        }
        assert_eq!((holders().await, state.last_purge().await), (0, 2));
        assert_eq!(state.part::<Index>().await.is_some(), is_the_index);
    }
}
