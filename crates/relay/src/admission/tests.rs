use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use lanternfold_protocol::timing::RELAY_QUEUE_WAIT;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::*;

const TICK: Duration = Duration::from_millis(10);

/// Finishes retrievals in the order they came, so many each tick.
struct Library {
    admission: Admission,
    per_tick: AtomicUsize,
    finishing: Semaphore,
    tally: Mutex<Tally>,
}

#[derive(Debug, Default)]
struct Tally {
    finished: usize,
    refused: usize,
    longest_wait: Duration,
    longest_with_servers: Duration,
}

impl Library {
    fn new(capacity: usize) -> Arc<Self> {
        let (admission, per_tick) = (Admission::new(1), (capacity / 100).into());
        Arc::new(Self { admission, per_tick, finishing: Semaphore::new(0), tally: Mutex::default() })
    }

    async fn offer(self: &Arc<Self>, rate: usize, seconds: usize) -> Tally {
        for _ in 0..seconds * 100 {
            (0..rate / 100).for_each(|_| drop(tokio::spawn(self.clone().retrieve())));
            sleep(TICK / 2).await;
            self.finishing.add_permits(self.per_tick.load(Relaxed));
            self.finishing.forget_permits(usize::MAX);
            sleep(TICK / 2).await;
        }
        std::mem::take(&mut self.tally.lock())
    }

    async fn retrieve(self: Arc<Self>) {
        let started = Instant::now();
        let Ok(permit) = self.admission.admit(RELAY_QUEUE_WAIT).await else { return self.tally.lock().refused += 1 };
        self.finishing.acquire().await.unwrap().forget();
        let tally = &mut *self.tally.lock();
        tally.finished += 1;
        tally.longest_wait = tally.longest_wait.max(started.elapsed());
        tally.longest_with_servers = tally.longest_with_servers.max(permit.waited());
        permit.finish(None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_within_capacity_is_never_refused() {
    assert_eq!(Library::new(6000).offer(6000, 5).await.refused, 0);
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_twice_the_capacity_for_two_seconds_is_refused_nothing() {
    for (capacity, before) in [200, 600, 6000].into_iter().flat_map(|c| [(c, 0), (c, c / 2), (c, c)]) {
        let library = Library::new(capacity);
        library.offer(before, 5).await;
        let (burst, after) = (library.offer(2 * capacity, 2).await, library.offer(before, 6).await);
        assert_eq!(burst.refused + after.refused, 0, "{capacity} after {before}: {burst:?} {after:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn at_three_times_capacity_the_library_stays_busy_and_the_wait_settles() {
    for capacity in [200, 600, 6000] {
        let library = Library::new(capacity);
        library.offer(3 * capacity, 5).await;
        let tally = library.offer(3 * capacity, 5).await;
        assert!(tally.finished >= capacity * 5 * 95 / 100, "{capacity}: {tally:?}");
        assert!(tally.longest_with_servers < Duration::from_secs(1), "{capacity}: {tally:?}");
        assert!(tally.longest_wait < Duration::from_secs(4), "{capacity}: {tally:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn two_seconds_after_an_overload_nothing_is_refused_and_the_queue_drains() {
    let library = Library::new(600);
    assert!(library.offer(1800, 10).await.refused > 0);
    library.offer(300, 2).await;
    let draining = library.offer(300, 5).await;
    assert!(draining.refused == 0 && draining.longest_wait < Duration::from_secs(4), "{draining:?}");
    assert_eq!(library.offer(300, 5).await.longest_wait, TICK / 2);
}

#[tokio::test(start_paused = true)]
async fn the_limit_follows_a_library_that_slows_down_and_recovers() {
    let library = Library::new(1200);
    library.offer(900, 5).await;
    library.per_tick.store(3, Relaxed);
    library.offer(900, 8).await;
    let tally = library.offer(900, 3).await;
    assert!(tally.longest_with_servers < Duration::from_secs(1), "{tally:?}");
    assert!(tally.longest_wait < Duration::from_secs(4), "{tally:?}");
    library.per_tick.store(12, Relaxed);
    library.offer(900, 2).await;
    assert_eq!(library.offer(900, 3).await.refused, 0);
}

#[tokio::test(start_paused = true)]
async fn readers_who_give_up_free_their_places() {
    let admission = Admission::new(1);
    for _ in 0..2 {
        let mut permits = Vec::new();
        while let Ok(permit) = admission.admit(Duration::ZERO).await {
            permits.push(permit);
        }
        assert_eq!(permits.len(), BURST as usize);
        sleep(WINDOW).await;
    }
}
