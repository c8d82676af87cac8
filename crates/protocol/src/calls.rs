//! The calls on one link, and what they show of its health. A network adds only the connection that carries them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use crate::timing::{BEAT, CONNECT_LIMIT, LINK_PATIENCE, REDIAL_PAUSE};
use crate::{Health, LineClock, Refusal};

/// A sign of life shows that its node was there so long after it was asked for, at the most. One that is read later may
/// have lain in a buffer while we ourselves were paused.
const LONGEST_CREDITED: Duration = BEAT.saturating_mul(5);

/// The calls that are waiting on one link.
#[derive(Default)]
pub struct Calls {
    state: Mutex<State>,
    queued: Notify,
    begun: Notify,
}

/// The called end owes a sign of life within [`BEAT`] for either, even if it does not know the call.
pub enum Outgoing {
    /// A call's number and its request.
    Call(u64, Bytes),
    /// The number of a call that was sent, and whose caller has gone.
    Cancel(u64),
}

#[derive(Default)]
struct State {
    last: u64,
    last_sent: u64,
    waiting: BTreeMap<u64, oneshot::Sender<Result<Bytes, Refusal>>>,
    unsent: VecDeque<Outgoing>,
    silent_since: Option<Instant>,
    /// A device's clock, and what it showed then.
    clock: Option<(Arc<LineClock>, Duration)>,
    /// When the node was last known to be there, and when we read what showed it.
    heard_at: Option<Instant>,
    read_at: Option<Instant>,
    /// Whether calls were still waiting then, so that it has owed another sign ever since.
    owes_more: bool,
    backlog: Option<Backlog>,
    connected_at: Option<Instant>,
    down: bool,
    /// It has failed in a way that our own line does not explain, so all of its silence counts.
    is_gone: bool,
    closed: bool,
}

/// A sign of life was read late. What is read just after it may have lain in the same buffer.
#[derive(Clone, Copy)]
struct Backlog {
    found: Instant,
    late_by: Duration,
    /// The reply to any later call is fresh.
    last_call: u64,
}

impl Calls {
    /// For a link whose silence counts by this clock.
    pub fn timed_by(clock: Arc<LineClock>) -> Self {
        Self { state: State { clock: Some((clock, Duration::ZERO)), ..State::default() }.into(), ..Self::default() }
    }

    /// As [`Link::call`](crate::Link::call).
    pub async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        let (sender, receiver) = oneshot::channel();
        let _cancel = {
            let state = &mut *self.state.lock();
            if state.closed {
                return Err(Refusal::Unreachable);
            }
            state.last += 1;
            state.waiting.insert(state.last, sender);
            state.unsent.push_back(Outgoing::Call(state.last, request));
            state.begin_silence();
            CancelOnDrop { calls: self, call: state.last }
        };
        self.queued.notify_one();
        self.begun.notify_one();
        receiver.await.unwrap_or(Err(Refusal::Broken))
    }

    /// What the calls so far show of the link.
    pub fn health(&self) -> Health {
        let state = self.state.lock();
        let now = Instant::now();
        let (silence, was_excused) = state.silence().unwrap_or_default();
        Health {
            down: state.down,
            silence: if was_excused { silence.min(LINK_PATIENCE) } else { silence },
            unheard: state.heard_at.map_or(Duration::MAX, |at| now - at),
        }
    }

    /// Waits until there is something to send, or in other words a reason to connect.
    pub async fn until_queued(&self) {
        while self.state.lock().unsent.is_empty() {
            self.queued.notified().await;
        }
    }

    /// Takes the next thing that the connection should send, if there is one.
    pub fn next_to_send(&self) -> Option<Outgoing> {
        let mut state = self.state.lock();
        let next = state.unsent.pop_front()?;
        if let Outgoing::Call(call, _) = next {
            state.last_sent = call;
        }
        Some(next)
    }

    /// Notes that a connection has opened.
    pub fn note_connected(&self) {
        let mut state = self.state.lock();
        (state.down, state.silent_since, state.connected_at) = (false, None, Some(Instant::now()));
        (state.backlog, state.is_gone) = (None, false);
    }

    /// Anything at all has come from the node.
    pub fn note_heard(&self) {
        let mut state = self.state.lock();
        let now = Instant::now();
        let asked = state.silent_since.take().filter(|_| !state.owes_more);
        let owed_since = asked.max(state.read_at.replace(now)).max(state.connected_at).unwrap_or(now);
        state.backlog = match (now - owed_since).checked_sub(LONGEST_CREDITED) {
            Some(late_by) => Some(Backlog { found: now, late_by, last_call: state.last }),
            None => state.backlog.filter(|backlog| now - backlog.found < BEAT),
        };
        state.heard_at = Some(now - state.backlog.map_or(Duration::ZERO, |backlog| backlog.late_by));
        state.owes_more = !state.waiting.is_empty();
    }

    /// Hands a call's outcome to its caller, if that still waits.
    pub fn note_reply(&self, call: u64, outcome: Result<Bytes, Refusal>) {
        let mut state = self.state.lock();
        if state.backlog.take_if(|backlog| call > backlog.last_call).is_some() {
            state.heard_at = state.read_at;
        }
        if let Some(caller) = state.waiting.remove(&call) {
            _ = caller.send(outcome);
        }
        state.owes_more = !state.waiting.is_empty();
    }

    /// Watches over a connection, and resolves when it is to be given up.
    pub async fn until_silent(&self) {
        let mut beats = interval_at(Instant::now() + BEAT, BEAT);
        beats.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            beats.tick().await;
            let silence = {
                let mut state = self.state.lock();
                if !state.waiting.is_empty() {
                    state.begin_silence();
                }
                state.silence()
            };
            match silence {
                Some((silence, _)) if silence > LINK_PATIENCE => return,
                Some(_) => {}
                None => self.begun.notified().await,
            }
        }
    }

    /// The connection, or the try at one, has ended; with the node's `verdict` if it turned us away. Fails every
    /// call, and waits until it is decent to dial again.
    pub async fn hang_up(&self, verdict: Option<Refusal>) {
        self.state.lock().fail_calls(verdict);
        sleep(REDIAL_PAUSE).await;
    }

    /// Nothing will carry calls any more. Fails those that wait, and all later ones.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.closed = true;
        state.fail_calls(None);
    }
}

impl State {
    fn begin_silence(&mut self) {
        if self.silent_since.is_none() {
            self.silent_since = Some(Instant::now());
            self.clock.iter_mut().for_each(|(clock, then)| *then = clock.now());
        }
    }

    /// Also whether the clock has stood still for much of it.
    fn silence(&self) -> Option<(Duration, bool)> {
        let whole = self.silent_since?.elapsed();
        let counted = self.clock.as_ref().filter(|_| !self.is_gone).map_or(whole, |(clock, then)| clock.now() - *then);
        Some((counted, whole > counted + Health::DOUBTFUL_AFTER))
    }

    fn fail_calls(&mut self, verdict: Option<Refusal>) {
        match self.silence().filter(|&(silence, _)| silence >= CONNECT_LIMIT) {
            // Once a full line has lost its packets, TCP waits for as long again. Only a new connection shows the truth.
            Some((_, true)) => {
                self.silent_since = None;
                self.begin_silence();
            }
            timed_out => self.is_gone = self.down || timed_out.is_some(),
        }
        self.down = true;
        self.unsent.clear();
        for (call, caller) in std::mem::take(&mut self.waiting) {
            let lost = if call > self.last_sent { Refusal::Unreachable } else { Refusal::Broken };
            _ = caller.send(Err(verdict.clone().unwrap_or(lost)));
        }
    }
}

struct CancelOnDrop<'a> {
    calls: &'a Calls,
    call: u64,
}

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        let mut state = self.calls.state.lock();
        if state.waiting.remove(&self.call).is_none() {
            return;
        }
        if self.call > state.last_sent {
            state.unsent.retain(|unsent| !matches!(unsent, Outgoing::Call(call, _) if *call == self.call));
            // The silence that this call began can end only if the node is sent something. If nothing else is on its
            // way, that is the needless cancellation.
            if state.silent_since.is_none() || !state.unsent.is_empty() {
                return;
            }
        }
        state.unsent.push_back(Outgoing::Cancel(self.call));
        self.calls.queued.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_fell_silent_while_we_could_not_hear_is_lost_only_once_a_new_connection_is_silent_too() {
        let calls = Calls::timed_by(Arc::default());
        for (pause, is_lost) in [(10 * LINK_PATIENCE, false), (Duration::ZERO, true)] {
            calls.note_connected();
            timeout(BEAT, calls.call(Bytes::new())).await.unwrap_err();
            tokio::time::advance(pause).await;
            calls.until_silent().await;
            assert_eq!(calls.health().is_lost(), is_lost);
            calls.hang_up(None).await;
            assert_eq!(calls.health().is_lost(), is_lost);
        }
    }

    /// Seed 90 with hostile nodes and open readers: a relay that had been paused answered during an outage.
    #[tokio::test(start_paused = true)]
    async fn replies_that_waited_through_our_own_pause_do_not_show_that_a_node_is_up() {
        let calls = Calls::default();
        calls.note_connected();
        timeout(Duration::from_secs(3), calls.call(Bytes::new())).await.unwrap_err();
        (0..30).for_each(|_| calls.note_heard());
        assert!(!calls.health().is_up());

        timeout(BEAT, calls.call(Bytes::new())).await.unwrap_err();
        calls.note_heard();
        assert_eq!(calls.health().unheard, Duration::ZERO);
    }
}
