//! The calls on one link, and what they show of its health. A network adds only the connection that carries them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use crate::timing::{BEAT, CONNECT_LIMIT, LINK_PATIENCE, REDIAL_PAUSE};
use crate::{Health, LineClock, Outbox, Part, Priority, Progress, Refusal};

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

/// The called end owes a sign of life within [`BEAT`] for each, even if it does not know the call.
pub enum Outgoing {
    /// A call's number and its request.
    Call(u64, Bytes),
    /// Some of a request that is too long for one frame.
    Part(Part),
    /// The number of a call that has left, if only in part, and whose caller has gone.
    Cancel(u64),
}

#[derive(Default)]
struct State {
    last: u64,
    waiting: BTreeMap<u64, Waiting>,
    /// Those of them whose progress is counted.
    watched: BTreeMap<u64, Progress>,
    unsent: Outbox,
    cancelled: VecDeque<u64>,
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

struct Waiting {
    caller: oneshot::Sender<Result<Bytes, Refusal>>,
    /// Some of the request has left. If the connection then ends, the call was broken off, and the node was not unreachable.
    is_sent: bool,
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
        self.call_with(Priority::of(&request), request, None).await
    }

    /// The same at any priority, and with its bytes counted in `progress`.
    pub async fn call_with(
        &self,
        priority: Priority,
        request: Bytes,
        progress: Option<&Progress>,
    ) -> Result<Bytes, Refusal> {
        let (caller, receiver) = oneshot::channel();
        let _cancel = {
            let state = &mut *self.state.lock();
            if state.closed {
                return Err(Refusal::Unreachable);
            }
            state.last += 1;
            state.waiting.insert(state.last, Waiting { caller, is_sent: false });
            state.watched.extend(progress.map(|progress| (state.last, progress.clone())));
            state.unsent.push(priority, state.last, request, ());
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
        while self.state.lock().has_nothing_to_send() {
            self.queued.notified().await;
        }
    }

    /// Takes the next thing that the connection should send, if there is one. Requests are whole.
    pub fn next_to_send(&self) -> Option<Outgoing> {
        self.next_frame(usize::MAX)
    }

    /// The same for a connection that cuts requests into parts of so many bytes.
    pub fn next_frame(&self, most_bytes: usize) -> Option<Outgoing> {
        let mut state = self.state.lock();
        if let Some(call) = state.cancelled.pop_front() {
            return Some(Outgoing::Cancel(call));
        }
        let (part, _) = state.unsent.next_part(most_bytes)?;
        state.waiting.entry(part.call).and_modify(|waiting| waiting.is_sent = true);
        state.note_moved(part.call, part.bytes.len(), Progress::note_sent);
        Some(if part.is_whole() { Outgoing::Call(part.call, part.bytes) } else { Outgoing::Part(part) })
    }

    /// Whether a reply to this call is of any use.
    pub fn awaits(&self, call: u64) -> bool {
        self.state.lock().waiting.contains_key(&call)
    }

    /// So many more bytes of a call's reply have come.
    pub fn note_received(&self, call: u64, bytes: usize) {
        self.state.lock().note_moved(call, bytes, Progress::note_received);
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
        if let Some(Waiting { caller, .. }) = state.stop_waiting(call) {
            _ = caller.send(outcome);
            // A node refuses a request that it has no room for as soon as that begins.
            if state.unsent.remove(call) > Some(0) {
                state.cancelled.push_back(call);
                self.queued.notify_one();
            }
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
    fn has_nothing_to_send(&self) -> bool {
        self.unsent.is_empty() && self.cancelled.is_empty()
    }

    fn stop_waiting(&mut self, call: u64) -> Option<Waiting> {
        self.watched.remove(&call);
        self.waiting.remove(&call)
    }

    /// Bytes that nobody waits for excuse nothing, since a node can send any number of those.
    fn note_moved(&self, call: u64, bytes: usize, note_own: fn(&Progress, usize)) {
        if !self.watched.is_empty() && self.waiting.contains_key(&call) {
            for (&watched, progress) in &self.watched {
                if watched == call { note_own(progress, bytes) } else { progress.note_ahead(bytes) }
            }
        }
    }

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
        (self.unsent, self.cancelled, self.watched) = Default::default();
        for Waiting { caller, is_sent } in std::mem::take(&mut self.waiting).into_values() {
            let lost = if is_sent { Refusal::Broken } else { Refusal::Unreachable };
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
        if state.stop_waiting(self.call).is_none() {
            return;
        }
        if state.unsent.remove(self.call) == Some(0) {
            // The silence that this call began can end only if the node is sent something. If nothing else is on its
            // way, that is the needless cancellation.
            if state.silent_since.is_none() || !state.has_nothing_to_send() {
                return;
            }
        }
        state.cancelled.push_back(self.call);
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
