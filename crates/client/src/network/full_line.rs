//! Telling an outage while the servers' own sums fill the reader's line.
//!
//! Their connections then starve each other, so silence on one shows nothing, and a stopped server's system goes on sending
//! what it was given. So the servers are counted over connections that carry nothing else. If too few answer, that is only an
//! *alarm*: the reader hangs up on every server, which empties the line, and counts again.
//! A false alarm costs the sums that were on their way, and not the read. It shows that the line cannot carry every answer
//! at once, so from then on the servers are asked a few at a time. Nothing here depends on a name.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_net::gather::{Breadth, Gathering, ServerRecords, shortfall, until_enough_are_up};
use lanternfold_protocol::queries::{Aimed, Span};
use lanternfold_protocol::runtime::{Instant, sleep};
use lanternfold_protocol::timing::{ATTEMPT_LATE, BEAT, LARGE_CALL, LINK_PATIENCE, SURVEY_LIMIT};
use lanternfold_protocol::{LineClock, Members, Peer, Refusal, fresh};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, Semaphore};

use super::head_count::{HeadCount, Heard};
use super::retries::LONGEST_DOWNLOAD;

/// So many answers keep a slow line busy, and lose few packets to each other.
const TURNS: usize = 4;

/// What all the operations of a device share, as they do its line.
pub(super) struct FullLine {
    /// Held by the one that counts the servers.
    caller: tokio::sync::Mutex<()>,
    alarm: Notify,
    alarms: Mutex<Option<Alarms>>,
    turns: Arc<Semaphore>,
}

struct Alarms {
    last: Instant,
    /// What the quickest answer took then, which is mostly the wait in the line's queue.
    round_trip: Duration,
    /// How many have followed the first, since an outage was found, or a set of sums came in turns. Each doubles the wait for the next.
    in_vain: u32,
    /// Taking turns has outlasted a snapshot. Only ranges, which have a lease, go on doing so.
    are_turns_too_slow: bool,
}

impl Default for FullLine {
    fn default() -> Self {
        let (caller, alarm, alarms) = Default::default();
        Self { caller, alarm, alarms, turns: Semaphore::new(TURNS).into() }
    }
}

impl FullLine {
    /// Asks every server, until the sums are enough.
    pub async fn gather(
        &self,
        members: &Arc<Members>,
        records: &ServerRecords,
        queries: &Aimed,
    ) -> Result<Gathering, Refusal> {
        // On a full line no server counts as silent. So if too many are doubtful, that is settled first.
        if shortfall(members, |server| !server.health().is_doubtful()).is_some() {
            until_enough_are_up(members, Instant::now()).await?;
        }
        let mut gathering = Gathering::new(members, records, Breadth::Everyone, queries, fresh::random());
        let is_range = matches!(queries.span, Span::Range(_));
        let takes_turns = self.alarms().as_ref().is_some_and(|alarms| is_range || !alarms.are_turns_too_slow);
        if takes_turns {
            gathering.take_turns(self.turns.clone());
        }
        let outcome = gathering.enough().await;
        match (self.alarms().as_mut().filter(|_| takes_turns), &outcome) {
            (Some(alarms), Ok(_)) => alarms.in_vain = 0,
            (Some(alarms), Err(Refusal::Expired(_))) => alarms.are_turns_too_slow |= !is_range,
            _ => {}
        }
        outcome.map(|_| gathering)
    }

    /// Resolves at an alarm. The caller must then drop its calls to the servers, and [settle](Self::settle) it.
    pub async fn until_alarm(&self, members: impl Fn() -> Arc<Members>) {
        let raise = async {
            let _caller = self.caller.lock().await;
            let (mut count, mut round_trip) = (HeadCount::default(), Duration::ZERO);
            let members = loop {
                until_the_line_stays_full(&members().servers[0].clock(), round_trip).await;
                let (members, in_vain) = (members(), self.alarms().as_ref().map_or(0, |alarms| alarms.in_vain));
                let limit =
                    |Heard { first, .. }| (SURVEY_LIMIT + 3 * first).saturating_mul(2u32.saturating_pow(in_vain));
                let apart = |server: &Arc<Peer>| server.apart().into();
                let (outcome, heard) = count.take(&members, apart, |heard| heard.map_or(Duration::MAX, limit)).await;
                round_trip = heard.map_or(round_trip, |heard| heard.first);
                if outcome.is_err() {
                    break members;
                }
            };
            let mut alarms = self.alarms();
            let (in_vain, are_turns_too_slow) =
                alarms.as_ref().map_or((0, false), |it| (it.in_vain + 1, it.are_turns_too_slow));
            *alarms = Some(Alarms { last: Instant::now(), round_trip, in_vain, are_turns_too_slow });
            self.sound_the_alarm(&members);
        };
        tokio::select! {
            biased;
            () = self.alarm.notified() => {}
            () = raise => {}
        }
    }

    /// A line that has caused an alarm can make servers seem lost even while it is not full. So that is only another alarm.
    pub fn is_alarmed_by_losses(&self, members: &Members) -> bool {
        let is_alarmed = self.alarms().is_some() && shortfall(members, |server| !server.health().is_lost()).is_some();
        if is_alarmed {
            self.sound_the_alarm(members);
        }
        is_alarmed
    }

    fn sound_the_alarm(&self, members: &Members) {
        self.alarm.notify_waiters();
        members.servers.iter().for_each(|server| server.hang_up());
    }

    /// Counts the servers after an alarm. It refuses only once the line has drained, and has then brought nothing for a while.
    pub async fn settle(&self, members: &Members) -> Result<(), Refusal> {
        let draining = self.alarms().as_ref().map_or(Duration::ZERO, |alarms| 3 * alarms.round_trip);
        let limit =
            |heard: Option<Heard>| heard.map_or(draining + LINK_PATIENCE, |it| it.last + it.first + ATTEMPT_LATE);
        let (outcome, _) = HeadCount::default().take(members, Arc::clone, limit).await;
        outcome.inspect_err(|_| self.alarms().iter_mut().for_each(|alarms| alarms.in_vain = 0))
    }

    /// Old ones are forgotten, since the device may have another line by now.
    fn alarms(&self) -> MutexGuard<'_, Option<Alarms>> {
        let mut alarms = self.alarms.lock();
        alarms.take_if(|alarms| alarms.last.elapsed() > LONGEST_DOWNLOAD);
        alarms
    }
}

/// It takes longer where the `round_trip` does, so that counting uses little of any line.
async fn until_the_line_stays_full(clock: &LineClock, round_trip: Duration) {
    let mut full_for = Duration::ZERO;
    while full_for < LARGE_CALL.max(round_trip) {
        sleep(BEAT).await;
        full_for = if clock.is_full() { full_for + BEAT } else { full_for.saturating_sub(BEAT) };
    }
}
