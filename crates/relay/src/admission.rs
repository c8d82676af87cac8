//! Overload control. A retrieval needs nearly all of the servers, so it is let in whole, made to wait here, or refused.
//!
//! By Little's law, retrievals under way divided by retrievals finished each second is their wait. So as many are let
//! in as have lately been finishing in [`TARGET_TIME_WITH_SERVERS`], which keeps the servers busy whichever part is the
//! bottleneck. The rest wait in the order they came, where they cost nothing, and are refused only if that would take
//! too long.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::timing::{RELAY_QUEUE_OVERRUN, TARGET_TIME_WITH_SERVERS};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// Over this long, finished retrievals are counted.
const WINDOW: Duration = Duration::from_secs(3);
/// And over this long, to see a rate that has just risen.
const LATEST: Duration = Duration::from_millis(750);
/// What all relays together let in before they know how quick the library is.
const BURST: f64 = 384.0;
const SMALLEST_BURST: f64 = 48.0;
const FLOOR: f64 = 4.0;

pub struct Admission {
    burst: f64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    under_way: usize,
    arrivals: u64,
    waiting: BTreeMap<u64, oneshot::Sender<()>>,
    finished: VecDeque<Instant>,
    /// Let in whatever the recent rate, which says little after a lull. Slow retrievals shrink it, quick ones restore it.
    allowance: f64,
    /// A moving average of the time with the servers.
    wait: Duration,
}

/// A retrieval's place in the queue, and then with the servers.
pub struct Permit<'a> {
    admission: &'a Admission,
    arrival: u64,
    admitted: Option<Instant>,
}

impl Admission {
    pub fn new(relays: usize) -> Self {
        Self { burst: (BURST / relays.max(1) as f64).max(SMALLEST_BURST), state: Mutex::default() }
    }

    /// Waits for the retrieval's turn, unless that is likely to take longer than `patience`.
    pub async fn admit(&self, patience: Duration) -> Result<Permit<'_>, Refusal> {
        let (sender, go_ahead) = oneshot::channel();
        let mut permit = {
            let state = &mut *self.state.lock();
            state.forget_old();
            if state.finished.is_empty() && state.under_way == 0 {
                (state.allowance, state.wait) = (self.burst, Duration::ZERO);
            }
            if state.likely_wait() > patience {
                return Err(Refusal::Busy);
            }
            state.arrivals += 1;
            state.waiting.insert(state.arrivals, sender);
            state.let_in();
            Permit { admission: self, arrival: state.arrivals, admitted: None }
        };
        timeout(patience + RELAY_QUEUE_OVERRUN, go_ahead).await.ok().and_then(Result::ok).ok_or(Refusal::Busy)?;
        permit.admitted = Some(Instant::now());
        Ok(permit)
    }
}

impl Permit<'_> {
    pub fn finish(self, refusal: Option<&Refusal>) {
        let (state, waited) = (&mut *self.admission.state.lock(), self.waited());
        match refusal {
            None => {
                state.finished.push_back(Instant::now());
                state.wait = if state.wait.is_zero() { waited } else { (state.wait * 15 + waited) / 16 };
                if waited < TARGET_TIME_WITH_SERVERS {
                    state.allowance = (state.allowance + 1.0).min(self.admission.burst);
                }
            }
            Some(Refusal::Busy) => state.shrink(),
            // An outage says nothing of what the library carries once it is over.
            Some(_) => state.allowance = (state.allowance + 0.5).min(self.admission.burst),
        }
    }

    fn waited(&self) -> Duration {
        self.admitted.map_or(Duration::ZERO, |at| at.elapsed())
    }
}

/// Also when the reader has given up.
impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let state = &mut *self.admission.state.lock();
        if state.waiting.remove(&self.arrival).is_none() {
            state.under_way -= 1;
            if self.waited() >= TARGET_TIME_WITH_SERVERS {
                state.shrink();
            }
            state.forget_old();
            state.let_in();
        }
    }
}

impl State {
    fn forget_old(&mut self) {
        while self.finished.pop_front_if(|at| at.elapsed() > WINDOW).is_some() {}
    }

    /// Retrievals finished each second.
    fn rate(&self) -> f64 {
        self.finished.len() as f64
            / self.finished.front().map_or(WINDOW, Instant::elapsed).max(TARGET_TIME_WITH_SERVERS).as_secs_f64()
    }

    fn let_in(&mut self) {
        while self.under_way < (self.rate() * TARGET_TIME_WITH_SERVERS.as_secs_f64()).max(self.allowance) as usize
            && let Some((_, go_ahead)) = self.waiting.pop_first()
        {
            self.under_way += 1;
            _ = go_ahead.send(());
        }
    }

    /// It goes by the most hopeful of three rates, since a wait is better than a refusal. The usual one is too low for
    /// seconds after a burst begins, the latest for a moment, and the one from Little's law when the limit has shrunk.
    fn likely_wait(&self) -> Duration {
        let by_littles_law = self.under_way as f64 / self.wait.as_secs_f64().max(1e-3);
        let latest = self.finished.len() - self.finished.partition_point(|at| at.elapsed() > LATEST);
        let rate = self.rate().max(by_littles_law).max(latest as f64 / LATEST.as_secs_f64());
        Duration::from_secs_f64(self.waiting.len() as f64 / rate.max(1.0))
    }

    fn shrink(&mut self) {
        self.allowance = (self.allowance - 0.5).max(FLOOR);
    }
}

#[cfg(test)]
mod tests;
