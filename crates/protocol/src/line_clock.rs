//! The clock by which a device judges its peers. It counts only the time in which the device could have heard them.
//!
//! So it stands still while the device is paused, while its line is full, and while its own name server keeps it waiting.
//! The line is full while replies take long to arrive and their bytes keep coming, at [`SLOWEST_LINE`] or more. Many bytes
//! alone do not show that: on a quick line each reply is there at once.
//!
//! A device that has one thread for its connections and its timers also hears nothing while that thread is *held up*, by its
//! own work or for want of a processor. It tells the clock of that by [`LineClock::watch_the_thread`].

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use crate::Health;
use crate::runtime::{Instant, sleep, timeout, timeout_at};
use crate::timing::{BEAT, LINK_PATIENCE, NODE_PATIENCE, SLOWEST_LINE, USUAL_CALL, time_for};

/// Whoever times something by it must read it every [`USUAL_CALL`], since a longer gap is taken for a pause.
pub struct LineClock(Mutex<State>);

struct State {
    counted: Duration,
    read: Instant,
    replies: Excuse,
    names: Excuse,
    /// Some name was found at once, so the wait for another is its operator's fault.
    finds_names: bool,
    /// While the thread is watched: it is held up from then on, until its timers next have their turn.
    held_up_from: Option<Instant>,
    /// What a [`Stopwatch`] leaves out.
    held_up: Duration,
    /// When the device's name server last gave a late answer.
    found_late: Option<Instant>,
    quickest_handshake: Option<Duration>,
}

/// It lasts until its time, or until the last of its causes is over.
struct Excuse {
    causes: usize,
    until: Instant,
}

/// For limits that a full line must not put off. It leaves out the time in which the thread was held up, and that which
/// the device's own name server took to find a name.
pub struct Stopwatch {
    clock: Arc<LineClock>,
    began: Instant,
    held_up_before: Duration,
}

/// A reply that has begun to arrive. Drop it at its end.
pub struct Arrival {
    clock: Arc<LineClock>,
    began: Instant,
}

/// The wait for the addresses of a name. Drop it at its end.
pub struct NameWait<'a> {
    clock: &'a LineClock,
    began: Instant,
}

impl Default for LineClock {
    fn default() -> Self {
        let read = Instant::now();
        let [replies, names] = [(); 2].map(|()| Excuse { causes: 0, until: read });
        let (counted, finds_names, held_up_from, held_up, found_late, quickest_handshake) = Default::default();
        Self(Mutex::new(State {
            counted,
            read,
            replies,
            names,
            finds_names,
            held_up_from,
            held_up,
            found_late,
            quickest_handshake,
        }))
    }
}

impl LineClock {
    /// All that it has counted.
    pub fn now(&self) -> Duration {
        self.state().counted
    }

    /// The outcome of `work`, unless this clock counts `limit` first.
    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let (end, mut work) = (self.now().saturating_add(limit), pin!(work));
        loop {
            match timeout(end.saturating_sub(self.now()).min(USUAL_CALL), &mut work).await {
                Ok(outcome) => return Some(outcome),
                Err(_) if self.now() >= end => return None,
                Err(_) => {}
            }
        }
    }

    /// Finds when this thread is held up, for as long as the future is kept. There is one at a time.
    pub async fn watch_the_thread(&self) {
        struct Watching<'a>(&'a LineClock);
        impl Drop for Watching<'_> {
            fn drop(&mut self) {
                self.0.state().held_up_from = None;
            }
        }
        let _watching = Watching(self);
        loop {
            self.state().held_up_from = Some(Instant::now() + BEAT);
            sleep(BEAT / 2).await;
        }
    }

    /// One that starts now.
    pub fn stopwatch(self: &Arc<Self>) -> Stopwatch {
        Stopwatch { clock: self.clone(), began: Instant::now(), held_up_before: self.held_up() }
    }

    /// A handshake with some node has taken this long.
    pub fn note_handshake(&self, took: Duration) {
        let quickest = &mut self.0.lock().quickest_handshake;
        *quickest = Some(quickest.map_or(took, |quickest| quickest.min(took)));
    }

    /// The three round trips of a first call, even to the nearest node. It is zero until a handshake has shown more.
    pub fn time_for_a_first_call(&self) -> Duration {
        3 * self.0.lock().quickest_handshake.unwrap_or_default()
    }

    /// Whether replies are filling the line.
    pub fn is_full(&self) -> bool {
        let state = self.state();
        state.replies.until > state.read
    }

    /// Whether it stands still for the device's name server.
    pub fn awaits_names(&self) -> bool {
        let state = self.state();
        state.names.until > state.read
    }

    /// A reply begins to arrive.
    pub fn begin_arrival(self: &Arc<Self>) -> Arrival {
        self.state().replies.causes += 1;
        Arrival { clock: self.clone(), began: Instant::now() }
    }

    /// A name is asked for. A system gives a dead name server 5 s before it turns to the next.
    pub fn begin_name_wait(&self) -> NameWait<'_> {
        let mut state = self.state();
        state.names.causes += 1;
        if !state.finds_names {
            state.names.until = state.read + NODE_PATIENCE;
        }
        NameWait { clock: self, began: state.read }
    }

    /// A name is late, so one that was found is asked for again. Until that is answered, it is as if none had been found.
    pub fn begin_doubt_of_names(&self) -> Option<NameWait<'_>> {
        let found_names = std::mem::take(&mut self.state().finds_names);
        found_names.then(|| self.begin_name_wait())
    }

    fn held_up(&self) -> Duration {
        let State { held_up, held_up_from, read, .. } = *self.0.lock();
        held_up + held_up_from.map_or(Duration::ZERO, |from| from.max(read).elapsed())
    }

    /// Brought up to the present.
    fn state(&self) -> MutexGuard<'_, State> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let read = std::mem::replace(&mut state.read, now);
        let until = state.held_up_from.map_or(now, |from| from.max(read).min(now));
        let from = read.max(state.replies.until).max(state.names.until);
        state.counted += until.saturating_duration_since(from).min(Health::DOUBTFUL_AFTER);
        state.held_up += now - until;
        state
    }
}

impl Stopwatch {
    /// All that it has counted.
    pub fn elapsed(&self) -> Duration {
        self.start().elapsed()
    }

    /// The outcome of `work`, unless it has counted `end` first.
    pub async fn before<T>(&self, end: Duration, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        loop {
            match timeout_at(self.start() + end, &mut work).await {
                Ok(outcome) => return Some(outcome),
                Err(_) if self.elapsed() >= end => return None,
                Err(_) => {}
            }
        }
    }

    fn start(&self) -> Instant {
        self.began + self.clock.held_up().saturating_sub(self.held_up_before)
    }
}

impl Excuse {
    fn end_a_cause(&mut self) {
        self.causes -= 1;
        if self.causes == 0 {
            self.until = self.until.min(Instant::now());
        }
    }
}

impl Arrival {
    /// So many more of its bytes have come. They come in bursts, so they may also speak for a gap after them.
    pub fn note(&self, bytes: usize) {
        let taken = self.began.elapsed();
        if taken > Health::DOUBTFUL_AFTER {
            let State { replies, read, .. } = &mut *self.clock.state();
            let paid_for = replies.until.max(*read) + time_for(bytes as u64, SLOWEST_LINE);
            replies.until = replies.until.max(paid_for.min(*read + taken.min(LINK_PATIENCE)));
        }
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.clock.state().replies.end_a_cause();
    }
}

impl NameWait<'_> {
    /// The name has addresses.
    pub fn note_found(self) {
        if self.began.elapsed() < LINK_PATIENCE {
            let mut state = self.clock.state();
            (state.finds_names, state.names.until) = (true, state.read);
        } else if let state @ State { finds_names: false, .. } = &mut *self.clock.state() {
            // Several names are asked for at once.
            let from = state.found_late.replace(state.read).map_or(self.began, |last| last.max(self.began));
            state.held_up += state.read - from;
        }
    }
}

impl Drop for NameWait<'_> {
    fn drop(&mut self) {
        self.clock.state().names.end_a_cause();
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::{advance, sleep};

    use super::*;

    /// How many whole seconds a limit of 2 s lasts while this goes on.
    async fn patience_beside(events: impl AsyncFnOnce(&Arc<LineClock>)) -> u64 {
        let (clock, began) = (Arc::<LineClock>::default(), Instant::now());
        let wait = async {
            clock.within(LINK_PATIENCE, pending::<()>()).await;
            began.elapsed().as_secs()
        };
        tokio::join!(biased; wait, events(&clock)).0
    }

    async fn receive(clock: &Arc<LineClock>, replies: usize, beats_each: usize, bytes_a_beat: usize) {
        for _ in 0..replies {
            let arrival = clock.begin_arrival();
            for _ in 0..beats_each {
                sleep(BEAT).await;
                arrival.note(bytes_a_beat);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn it_stands_still_for_a_full_line_but_not_for_a_busy_one_or_a_drip() {
        assert_eq!(patience_beside(async |clock| receive(clock, 1, 100, 3000).await).await, 11);
        assert_eq!(patience_beside(async |clock| receive(clock, 100, 1, 300_000).await).await, 2);
        assert_eq!(patience_beside(async |clock| receive(clock, 1, 100, 100).await).await, 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_that_stops_half_way_excuses_little() {
        let stop = async |clock: &Arc<LineClock>| {
            let arrival = clock.begin_arrival();
            sleep(10 * BEAT).await;
            arrival.note(1 << 20);
            sleep(600 * BEAT).await;
        };
        assert_eq!(patience_beside(stop).await, 3);
    }

    #[tokio::test(start_paused = true)]
    async fn it_does_not_count_a_pause() {
        assert_eq!(patience_beside(async |_| advance(600 * BEAT).await).await, 61);
    }

    #[tokio::test(start_paused = true)]
    async fn a_turn_of_a_watched_thread_counts_as_one_beat_however_often_the_clock_is_read_in_it() {
        let clock = Arc::<LineClock>::default();
        let (stopwatch, mut watch) = (clock.stopwatch(), Box::pin(clock.watch_the_thread()));
        for _ in 0..3 {
            assert!(futures::poll!(&mut watch).is_pending());
            for _ in 0..20 {
                advance(BEAT).await;
                clock.now();
            }
        }
        assert_eq!((clock.now(), stopwatch.elapsed()), (3 * BEAT, 3 * BEAT));
        drop(watch);
        advance(2 * BEAT).await;
        assert_eq!((clock.now(), stopwatch.elapsed()), (5 * BEAT, 5 * BEAT));
    }

    #[tokio::test(start_paused = true)]
    async fn a_stopwatch_leaves_out_the_wait_for_names_once_and_only_if_they_are_found() {
        for (are_found, expected) in [(true, BEAT), (false, BEAT + NODE_PATIENCE)] {
            let clock = Arc::<LineClock>::default();
            let stopwatch = clock.stopwatch();
            sleep(BEAT).await;
            let waits = [clock.begin_name_wait(), clock.begin_name_wait()];
            sleep(NODE_PATIENCE).await;
            waits.into_iter().filter(|_| are_found).for_each(NameWait::note_found);
            assert_eq!(stopwatch.elapsed(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn it_waits_for_a_second_name_server_unless_the_first_has_found_some_name() {
        for (has_found_one, seconds) in [(false, 7), (true, 2)] {
            let ask = async |clock: &Arc<LineClock>| {
                let _silent = clock.begin_name_wait();
                has_found_one.then(|| clock.begin_name_wait().note_found());
                sleep(600 * BEAT).await;
            };
            assert_eq!(patience_beside(ask).await, seconds);
        }
    }

    /// Bug 2182.
    #[tokio::test(start_paused = true)]
    async fn it_waits_for_a_second_name_server_if_the_first_no_longer_finds_what_it_found() {
        for (finds_it_again, seconds) in [(false, 7), (true, 2)] {
            let ask = async |clock: &Arc<LineClock>| {
                let _silent = clock.begin_name_wait();
                clock.begin_name_wait().note_found();
                sleep(USUAL_CALL).await;
                let mut doubt = clock.begin_doubt_of_names();
                assert!(clock.begin_doubt_of_names().is_none());
                doubt.take_if(|_| finds_it_again).into_iter().for_each(NameWait::note_found);
                sleep(600 * BEAT).await;
            };
            assert_eq!(patience_beside(ask).await, seconds);
        }
    }
}
