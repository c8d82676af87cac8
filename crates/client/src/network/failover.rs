//! Runs the attempts that a [`Plan`] calls for, side by side, until one succeeds or the deadline passes.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::trust::Role;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use super::NetworkHalf;
use super::plan::{Next, Plan, Progress, Stage};
use super::route::Route;
use crate::Error;

/// Downloading the catalog does not count against the deadline while its bytes keep coming, up to this long.
pub const LONGEST_DOWNLOAD: Duration = Duration::from_secs(600);
const SLOWEST_BYTES_PER_SECOND: f64 = 8e3;
/// How long a relay may go on sending an attempt back to its start.
const AFRESH_LIMIT: Duration = Duration::from_secs(1);
/// A long retrieval may pass the deadline while its slots keep coming at most this far apart, but not the second limit.
const BETWEEN_SLOTS: Duration = Duration::from_millis(1500);
const LONGEST_OVERRUN: Duration = Duration::from_secs(15);
/// How often the plan is consulted while a pin is out, and otherwise.
const PIN_TICK: Duration = Duration::from_millis(10);
const TICK: Duration = Duration::from_millis(50);

pub struct Failover<'a> {
    half: &'a NetworkHalf,
    plan: Mutex<Plan>,
    /// When a slot of a long retrieval last came.
    progressed: Mutex<Option<Instant>>,
}

/// One route's try at the operation, and its way to tell the plan how far it has come.
#[derive(Clone)]
pub struct Attempt<'a> {
    pub route: Route,
    failover: &'a Failover<'a>,
    number: usize,
}

/// Why an attempt ended without an outcome.
pub enum AttemptError {
    /// Start again by the same route, with a new pin and new randomness.
    Afresh,
    Overtaken,
    Refused(Refusal),
    /// No other route would do better.
    Final(Error),
}

impl<'a> Failover<'a> {
    pub fn new(half: &'a NetworkHalf) -> Self {
        Self {
            half,
            progressed: Mutex::default(),
            plan: Mutex::new(Plan::new(half.relays.next_turn(), half.options.direct)),
        }
    }

    pub async fn run<T, F>(&'a self, steps: impl Fn(Attempt<'a>) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let outcome = self.until_one_succeeds(&steps).await;
        let (plan, relays) = (self.plan.lock(), &self.half.relays);
        let winner = outcome.as_ref().ok().map(|&(winner, _)| winner);
        let losers = plan.attempts.iter().enumerate().filter(|&(number, _)| Some(number) != winner);
        for (loser, relay) in losers.filter_map(|(_, loser)| Some((loser, loser.route.relay()?))) {
            if loser.is_running() && !loser.is_heard() {
                relays.note_fault(relay);
            } else if loser.is_running() && loser.is_overdue() {
                relays.note_wait(relay, loser.since.elapsed());
                relays.note_unserved(relay);
            }
        }
        outcome.map(|(_, value)| value)
    }

    async fn until_one_succeeds<T, F>(&'a self, steps: &impl Fn(Attempt<'a>) -> F) -> Result<(usize, T), Error>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let (due, received) = (Instant::now() + self.half.options.deadline, self.half.network.received_bytes());
        let (mut deadline, mut downloading, mut running) = (due, Duration::ZERO, FuturesUnordered::new());
        while Instant::now() < self.with_overrun(deadline) {
            let next = self.plan.lock().next(&self.half.members(), &self.half.relays);
            match next {
                Next::Try(route) => running.push(self.begin(route).persist(steps)),
                Next::GiveUp(refusal) => return Err(refusal.into()),
                Next::CheckRoster => {
                    _ = timeout_at(deadline, self.half.check_roster()).await;
                    self.plan.lock().knows_roster = true;
                }
                Next::Wait => {
                    let (from, tick) = (Instant::now(), if self.is_any(Stage::Pinning) { PIN_TICK } else { TICK });
                    if let Ok(Some(Some(outcome))) =
                        timeout_at(self.with_overrun(deadline).min(from + tick), running.next()).await
                    {
                        return outcome;
                    }
                    if self.is_any(Stage::Downloading) {
                        downloading += from.elapsed();
                        deadline = due + downloading.min(self.earned_since(received));
                    }
                }
            }
        }
        Err(self.plan.lock().reason_at_the_deadline().into())
    }

    /// How far the bytes that have come may put off the deadline: by what the slowest link would have needed beyond it.
    /// A network that does not count them is trusted.
    fn earned_since(&self, received: Option<u64>) -> Duration {
        let Some((now, then)) = self.half.network.received_bytes().zip(received) else { return LONGEST_DOWNLOAD };
        let needed = Duration::from_secs_f64((now - then) as f64 / SLOWEST_BYTES_PER_SECOND);
        needed.saturating_sub(self.half.options.deadline).min(LONGEST_DOWNLOAD)
    }

    fn with_overrun(&self, deadline: Instant) -> Instant {
        self.progressed.lock().map_or(deadline, |at| (at + BETWEEN_SLOTS).clamp(deadline, deadline + LONGEST_OVERRUN))
    }

    fn begin(&'a self, route: Route) -> Attempt<'a> {
        let attempts = &mut self.plan.lock().attempts;
        attempts.push(Progress { route: route.clone(), stage: Stage::Pinning, since: Instant::now() });
        Attempt { route, failover: self, number: attempts.len() - 1 }
    }

    fn is_any(&self, stage: Stage) -> bool {
        self.plan.lock().attempts.iter().any(|attempt| attempt.stage == stage)
    }
}

impl Attempt<'_> {
    /// The first attempt to pin carries the operation, and the others stand back unless it is late.
    pub fn note_pinned(&self, servers_are_busy: bool) -> Result<(), AttemptError> {
        {
            let mut plan = self.failover.plan.lock();
            (plan.knows_roster, plan.servers_are_busy) = (true, servers_are_busy);
            if plan.attempts[self.number].stage == Stage::Pinning && plan.has_a_leader() {
                return Err(AttemptError::Overtaken);
            }
        }
        self.reach(Stage::Working);
        Ok(())
    }

    /// Whether another relay is still at work on the operation. One that refused it does not count, or its word would
    /// be final whenever the next has a queue.
    pub fn is_a_second_try(&self) -> bool {
        self.failover.plan.lock().attempts[..self.number].iter().any(Progress::is_at_work)
    }

    /// One slot of a long retrieval has come, so long after the first was asked for. If `is_timely`, the time until the
    /// attempt is late starts anew.
    pub fn note_progress(&self, after: Duration, is_timely: bool) {
        // Slots that come quickly need no more time. If the deadline is near, something else has used it up.
        if after > BETWEEN_SLOTS {
            *self.failover.progressed.lock() = Some(Instant::now());
        }
        if is_timely {
            self.failover.plan.lock().attempts[self.number].since = Instant::now();
        }
    }

    pub fn note_served(&self) {
        self.route.relay().inspect(|relay| self.failover.half.relays.note_served(relay, self.elapsed()));
    }

    /// Starting afresh within a stage does not restart its clock, or a relay could keep an attempt from being late.
    pub fn reach(&self, stage: Stage) {
        let progress = &mut self.failover.plan.lock().attempts[self.number];
        if progress.stage != stage {
            (progress.stage, progress.since) = (stage, Instant::now());
        }
    }

    fn elapsed(&self) -> Duration {
        self.failover.plan.lock().attempts[self.number].since.elapsed()
    }

    /// Takes the steps, and again while that is worth it. Returns the operation's outcome if this route settles it.
    async fn persist<T, F>(self, steps: &impl Fn(Self) -> F) -> Option<Result<(usize, T), Error>>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let (half, relay) = (self.failover.half, self.route.relay());
        let is_listed = || relay.is_none_or(|relay| half.members().role_of(&relay.node.key) == Some(Role::Relay));
        let (began, mut tries) = (Instant::now(), 0);
        let refusal = loop {
            let pause = match steps(self.clone()).await {
                Ok(value) => return Some(Ok((self.number, value))),
                Err(AttemptError::Final(error)) => return Some(Err(error)),
                Err(AttemptError::Overtaken) => {
                    self.reach(Stage::Overtaken);
                    return None;
                }
                Err(AttemptError::Afresh | AttemptError::Refused(Refusal::Expired(_))) => {
                    if relay.is_some() && tries > 0 && self.elapsed() > AFRESH_LIMIT {
                        break Refusal::Broken;
                    }
                    Duration::from_millis(10) * tries
                }
                Err(AttemptError::Refused(Refusal::Throttled)) if tries < 4 => Duration::from_millis(150),
                Err(AttemptError::Refused(Refusal::Retired)) if half.learn_successors(&self.route).await => {
                    Duration::ZERO
                }
                Err(AttemptError::Refused(refusal)) => break refusal,
            };
            sleep(pause).await;
            tries += 1;
            if !is_listed() {
                break Refusal::Retired;
            }
        };
        if let (Some(relay), Refusal::Unavailable(_)) = (relay, &refusal)
            && half.confirms_outage(relay, began.elapsed()).await
        {
            return Some(Err(refusal.into()));
        }
        self.reach(Stage::Refused(refusal));
        let is_full = self.failover.plan.lock().attempts[self.number].is_full();
        relay.inspect(|relay| if is_full { half.relays.note_unserved(relay) } else { half.relays.note_fault(relay) });
        None
    }
}

impl From<Refusal> for AttemptError {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}
