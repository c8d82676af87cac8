//! The clock by which a device judges its peers. It counts only the time in which the device could have heard them.
//!
//! So it stands still while the device is paused, while its line is full, and while its own name server keeps it waiting.
//! The line is full while replies take long to arrive and their bytes keep coming, at [`SLOWEST_LINE`] or more. Many bytes
//! alone do not show that: on a quick line each reply is there at once.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use crate::Health;
use crate::runtime::{Instant, timeout};
use crate::timing::{LINK_PATIENCE, NODE_PATIENCE, SLOWEST_LINE, USUAL_CALL, time_for};

/// Whoever times something by it must read it every [`USUAL_CALL`], since a longer gap is taken for a pause.
pub struct LineClock(Mutex<State>);

struct State {
    counted: Duration,
    read: Instant,
    replies: Excuse,
    names: Excuse,
    /// Some name was found at once, so the wait for another is its operator's fault.
    finds_names: bool,
}

/// It lasts until its time, or until the last of its causes is over.
struct Excuse {
    causes: usize,
    until: Instant,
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
        Self(Mutex::new(State { counted: Duration::ZERO, read, replies, names, finds_names: false }))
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

    /// Brought up to the present.
    fn state(&self) -> MutexGuard<'_, State> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let from = std::mem::replace(&mut state.read, now).max(state.replies.until).max(state.names.until);
        state.counted += now.saturating_duration_since(from).min(Health::DOUBTFUL_AFTER);
        state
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
    use crate::timing::BEAT;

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
}
