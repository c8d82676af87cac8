//! Overload control. A retrieval needs nearly all of the servers, so it is let in whole or refused at once.
//!
//! By Little's law, retrievals under way divided by retrievals finished each second is their wait. So the limit is
//! what has lately been finishing in [`TARGET`]: no more can be let in without the wait passing that.

use std::collections::VecDeque;
use std::time::Duration;

use lanternfold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The wait at which overload settles.
const TARGET: Duration = Duration::from_millis(750);
/// Over this long, finished retrievals are counted.
const WINDOW: Duration = Duration::from_secs(3);
/// What all relays together let in before they know how quick the library is.
const BURST: f64 = 384.0;
const SMALLEST_BURST: f64 = 48.0;
const FLOOR: f64 = 4.0;
/// With fewer queries than this a server's turn is mostly the reading of its shard, and one more rides almost free.
const SMALL_BATCH: f64 = 16.0;

pub struct Admission {
    burst: f64,
    state: Mutex<State>,
}

struct State {
    under_way: usize,
    finished: VecDeque<Instant>,
    /// Let in whatever the recent rate, which says little after a lull. Slow retrievals shrink it, quick ones restore it.
    allowance: f64,
    /// A moving average.
    wait: Duration,
    /// A moving average of how many retrievals a new one finds under way.
    company: f64,
}

/// One admitted retrieval.
pub struct Pass<'a> {
    admission: &'a Admission,
    since: Instant,
    usual_wait: Duration,
    usual_company: f64,
    company: f64,
}

impl Admission {
    pub fn new(relays: usize) -> Self {
        let burst = (BURST / relays.max(1) as f64).max(SMALLEST_BURST);
        Self {
            burst,
            state: Mutex::new(State {
                under_way: 0,
                finished: VecDeque::new(),
                allowance: burst,
                wait: Duration::ZERO,
                company: 0.0,
            }),
        }
    }

    pub fn admit(&self) -> Option<Pass<'_>> {
        let state = &mut *self.state.lock();
        while state.finished.pop_front_if(|at| at.elapsed() > WINDOW).is_some() {}
        if state.finished.is_empty() && state.under_way == 0 {
            state.allowance = self.burst;
        }
        let span = state.finished.front().map_or(WINDOW, Instant::elapsed).max(TARGET);
        let sustainable = state.finished.len() as f64 * TARGET.div_duration_f64(span);
        (state.under_way < sustainable.max(state.allowance) as usize).then(|| {
            let company = state.under_way as f64;
            state.company = (state.company * 15.0 + company) / 16.0;
            state.under_way += 1;
            Pass {
                admission: self,
                since: Instant::now(),
                usual_wait: state.wait,
                usual_company: state.company,
                company,
            }
        })
    }
}

impl Pass<'_> {
    /// Spare queries cut the slowest answers out of the wait, but each costs a scan, which busy servers cannot afford.
    /// A long wait in a small batch shows a large shard or a slow processor, not a busy server.
    pub fn spare_queries(&self, all: usize, relays_per_replica: f64) -> usize {
        // The other relays are taken to be as busy as this one usually is. A burst of our own counts at once.
        let batch = (self.usual_company * relays_per_replica).max(self.company);
        match self.usual_wait.as_millis() {
            ..100 => 2,
            // Nearer to `TARGET`, even a small batch is all that the servers can carry.
            100..600 if batch < SMALL_BATCH => all,
            100..250 => 1,
            _ => 0,
        }
    }

    pub fn finish(self, refusal: Option<&Refusal>) {
        let (state, waited) = (&mut *self.admission.state.lock(), self.since.elapsed());
        match refusal {
            None => {
                state.finished.push_back(Instant::now());
                state.wait = (state.wait * 15 + waited) / 16;
                if waited < TARGET {
                    state.allowance = (state.allowance + 1.0).min(self.admission.burst);
                }
            }
            Some(Refusal::Busy) => state.shrink(),
            Some(_) => {}
        }
    }
}

/// Also when the reader has given up.
impl Drop for Pass<'_> {
    fn drop(&mut self) {
        let state = &mut *self.admission.state.lock();
        state.under_way -= 1;
        if self.since.elapsed() >= TARGET {
            state.shrink();
        }
    }
}

impl State {
    fn shrink(&mut self) {
        self.allowance = (self.allowance - 0.5).max(FLOOR);
    }
}

#[cfg(test)]
mod tests;
