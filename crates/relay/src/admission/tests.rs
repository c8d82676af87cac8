use super::*;

const TICK: Duration = Duration::from_millis(10);

/// Finishes retrievals in the order they came, so many each tick.
struct Library<'a> {
    admission: &'a Admission,
    per_tick: usize,
    queue: VecDeque<Pass<'a>>,
}

#[derive(Debug, Default)]
struct Tally {
    finished: usize,
    refused: usize,
    longest_wait: Duration,
}

impl<'a> Library<'a> {
    fn new(admission: &'a Admission, capacity: usize) -> Self {
        Self { admission, per_tick: capacity / 100, queue: VecDeque::new() }
    }

    async fn offer(&mut self, rate: usize, seconds: usize) -> Tally {
        let mut tally = Tally::default();
        for _ in 0..seconds * 100 {
            for _ in 0..rate / 100 {
                match self.admission.admit() {
                    Some(pass) => self.queue.push_back(pass),
                    None => tally.refused += 1,
                }
            }
            tokio::time::advance(TICK).await;
            for pass in self.queue.drain(..self.per_tick.min(self.queue.len())) {
                tally.finished += 1;
                tally.longest_wait = tally.longest_wait.max(pass.since.elapsed());
                pass.finish(None);
            }
        }
        tally
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_within_capacity_is_never_refused() {
    let admission = Admission::new(1);
    assert_eq!(Library::new(&admission, 6000).offer(6000, 5).await.refused, 0);
}

#[tokio::test(start_paused = true)]
async fn at_three_times_capacity_the_library_stays_busy_and_the_wait_settles() {
    for capacity in [200, 600, 6000] {
        let admission = Admission::new(1);
        let mut library = Library::new(&admission, capacity);
        library.offer(3 * capacity, 5).await;
        let tally = library.offer(3 * capacity, 5).await;
        assert!(tally.finished >= capacity * 5 * 95 / 100, "{capacity}: {tally:?}");
        assert!(tally.longest_wait < Duration::from_secs(1), "{capacity}: {tally:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn two_seconds_after_an_overload_nothing_is_refused_or_kept_waiting() {
    let admission = Admission::new(1);
    let mut library = Library::new(&admission, 600);
    assert!(library.offer(1800, 10).await.refused > 0);
    library.offer(300, 2).await;
    let tally = library.offer(300, 5).await;
    assert_eq!((tally.refused, tally.longest_wait), (0, TICK));
}

#[tokio::test(start_paused = true)]
async fn the_limit_follows_a_library_that_slows_down_and_recovers() {
    let admission = Admission::new(1);
    let mut library = Library::new(&admission, 1200);
    library.offer(900, 5).await;
    library.per_tick /= 4;
    library.offer(900, 8).await;
    assert!(library.offer(900, 3).await.longest_wait < Duration::from_secs(1));
    library.per_tick *= 4;
    library.offer(900, 2).await;
    assert_eq!(library.offer(900, 3).await.refused, 0);
}

#[tokio::test(start_paused = true)]
async fn readers_who_give_up_free_their_places() {
    let admission = Admission::new(1);
    let passes: Vec<_> = std::iter::from_fn(|| admission.admit()).collect();
    assert_eq!(passes.len(), BURST as usize);
    tokio::time::advance(WINDOW).await;
    drop(passes);
    assert_eq!(std::iter::from_fn(|| admission.admit()).collect::<Vec<_>>().len(), BURST as usize);
}

/// The spares of each retrieval in the first 5 s of a library that always takes this long.
async fn spares(ticks_apart: usize, wait_ms: u64, relays: usize) -> Vec<usize> {
    let admission = Admission::new(relays);
    let (mut queue, mut spares) = (VecDeque::<Pass>::new(), Vec::new());
    for tick in 0..500 {
        while let Some(pass) = queue.pop_front_if(|pass| pass.since.elapsed() >= Duration::from_millis(wait_ms)) {
            pass.finish(None);
        }
        if tick % ticks_apart == 0 {
            let pass = admission.admit().unwrap();
            spares.push(pass.spare_queries(6, relays as f64));
            queue.push_back(pass);
        }
        tokio::time::advance(TICK).await;
    }
    spares
}

#[tokio::test(start_paused = true)]
async fn every_share_is_asked_only_while_waits_are_long_and_batches_small() {
    assert_eq!(spares(5, 300, 1).await.last(), Some(&6));
    assert_eq!(spares(5, 50, 1).await.last(), Some(&2), "the wait is short anyway");
    assert_eq!(spares(5, 300, 8).await.last(), Some(&0), "other relays fill the batch");
    assert_eq!(spares(5, 700, 1).await.last(), Some(&0), "the library is near its limit");
}

#[tokio::test(start_paused = true)]
async fn a_library_that_is_busy_from_the_first_request_is_never_asked_for_every_share() {
    let spares = spares(1, 300, 1).await;
    assert_eq!((spares.iter().max(), spares.last()), (Some(&2), Some(&0)));
}
