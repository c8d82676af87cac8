//! The queue under load, first as a relay has it and then as a server does.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use lanternfold_protocol::timing::{QUERY_LIFETIME, RELAY_ROUND};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::*;

const TICK: Duration = Duration::from_millis(10);

fn admission() -> Queue<u8> {
    Queue::new(Limits::of_a_door(1))
}

fn claim(line: u8, ticket: u32) -> Claim<u8> {
    Claim { line, ticket, is_hedge: false, deadline: Instant::now() + QUERY_LIFETIME }
}

/// Finishes retrievals in the order they came, so many each tick.
struct Library {
    admission: Queue<u8>,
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
        let (admission, per_tick) = (admission(), (capacity / 100).into());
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
        let Ok(permit) = self.admission.enter(claim(0, 0)).await else { return self.tally.lock().refused += 1 };
        let admitted = Instant::now();
        self.finishing.acquire().await.unwrap().forget();
        let tally = &mut *self.tally.lock();
        tally.finished += 1;
        tally.longest_wait = tally.longest_wait.max(started.elapsed());
        tally.longest_with_servers = tally.longest_with_servers.max(admitted.elapsed());
        permit.finish();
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
async fn a_burst_that_can_just_be_served_before_the_deadline_is_refused_nothing() {
    let library = Library::new(1000);
    let (burst, after) = (library.offer(3000, 2).await, library.offer(0, 6).await);
    assert!(burst.refused + after.refused == 0 && after.longest_wait < QUERY_LIFETIME, "{burst:?} {after:?}");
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
    let admission = admission();
    for _ in 0..2 {
        let mut permits = Vec::new();
        while let Ok(permit) = admission.enter(Claim { deadline: Instant::now(), ..claim(0, 0) }).await {
            permits.push(permit);
        }
        assert_eq!(permits.len(), 64);
        sleep(Duration::from_secs(3)).await;
    }
}

/// A server that scans 100 queries at a time, and takes this long over each.
struct Server {
    queue: Queue<u8>,
    turn: Duration,
}

fn server(turn_ms: u64) -> Arc<Server> {
    let queue = Queue::new(Limits::of_a_scan(64, 100));
    Arc::new(Server { queue, turn: Duration::from_millis(turn_ms) })
}

/// How long the query took, unless it was turned away.
async fn ask(server: Arc<Server>, relay: u8, ticket: u32) -> Option<Duration> {
    let started = Instant::now();
    let place = server.queue.enter(claim(relay, ticket)).await.ok()?;
    sleep(server.turn).await;
    place.finish();
    Some(started.elapsed())
}

/// Sends each query to all of the servers. Returns how many of them all answered.
async fn offer(servers: &[Arc<Server>], per_second: u32, seconds: u32) -> usize {
    let (mut rng, mut retrievals) = (StdRng::seed_from_u64(1), Vec::new());
    for _ in 0..seconds * 100 {
        for ticket in (0..per_second / 100).map(|_| rng.random()) {
            retrievals.push(servers.iter().map(|one| tokio::spawn(ask(one.clone(), 0, ticket))).collect::<Vec<_>>());
        }
        sleep(Duration::from_millis(10)).await;
    }
    let mut answered = 0;
    for answers in retrievals {
        answered += usize::from(futures::future::try_join_all(answers).await.unwrap().iter().all(Option::is_some));
    }
    answered
}

#[tokio::test(start_paused = true)]
async fn at_a_server_too_a_burst_of_twice_the_capacity_for_two_seconds_is_refused_nothing() {
    assert_eq!(offer(&[server(250)], 800, 2).await, 1600);
}

#[tokio::test(start_paused = true)]
async fn overloaded_servers_of_different_speeds_shed_the_same_queries() {
    let servers: Vec<_> = (0..10).map(|at| server(250 - 7 * at)).collect();
    let (together, slowest_alone) = (offer(&servers, 1200, 20).await, offer(&servers[..1], 1200, 20).await);
    assert!(slowest_alone >= 400 * 20 && together >= slowest_alone * 95 / 100, "{together} of {slowest_alone}");
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_floods_with_low_tickets_delays_only_its_own_readers() {
    let (queue, mut honest) = (server(250), Vec::new());
    for _ in 0..1000 {
        (0..20).for_each(|_| drop(tokio::spawn(ask(queue.clone(), 1, 0))));
        honest.push(tokio::spawn(ask(queue.clone(), 2, u32::MAX)));
        sleep(Duration::from_millis(10)).await;
    }
    for wait in futures::future::try_join_all(honest).await.unwrap() {
        assert!(wait.is_some_and(|wait| wait <= Duration::from_millis(510)), "{wait:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn while_work_takes_a_round_a_hedge_waits_for_two_although_there_is_a_place() {
    for (stay, expected) in [(RELAY_ROUND / 2, Duration::ZERO), (RELAY_ROUND, 2 * RELAY_ROUND)] {
        let queue = admission();
        let work = async |begin: u32| {
            sleep(stay * begin / 2).await;
            loop {
                let place = queue.enter(claim(0, 0)).await.unwrap();
                sleep(stay).await;
                place.finish();
            }
        };
        let hedge = async {
            sleep(stay * 40).await;
            let began = Instant::now();
            queue.enter(Claim { is_hedge: true, ..claim(1, 0) }).await.unwrap();
            began.elapsed()
        };
        let waited = tokio::select! {
            waited = hedge => waited,
            never = work(0) => never,
            never = work(1) => never,
        };
        assert!((expected..=expected + stay / 2).contains(&waited), "{waited:?} where work takes {stay:?}");
    }
}
