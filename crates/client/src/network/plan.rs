//! Which route to try next, and when. No I/O happens here.
//!
//! - No one relay's word is final. When an attempt is refused or late, another begins by another relay.
//! - A late attempt keeps running. An honest relay may hold a retrieval for seconds in a burst.
//! - The servers are asked directly only when no relay may be merely overloaded. Otherwise the readers that relays turn
//!   away would all fall on the servers, past the admission that protects them. But overload too needs a second
//!   witness: another relay, or the loads that the servers signed in a pin.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::timing::{ATTEMPT_LATE, RELAY_SILENCE};
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::{Members, Peer, Refusal};
use tokio::time::Instant;

use super::relays::Relays;
use super::route::Route;

/// A pin is cheap, so a second relay is asked early. A third is not asked before this.
const SECOND_PIN_LATE: Duration = Duration::from_millis(400);
/// Once so many relays are full or working on it, the trouble is the library's, and another would only add to it.
const MOST_BUSY_RELAYS: usize = 2;
const MOST_RELAYS: usize = 5;

/// The attempts of one operation so far.
pub struct Plan {
    /// Decides which relay comes first.
    turn: usize,
    direct_only: bool,
    pub attempts: Vec<Progress>,
    /// A valid pin shows that our roster is current. So does asking the servers.
    pub knows_roster: bool,
    /// What the servers said in the latest valid pin.
    pub servers_are_busy: bool,
}

pub struct Progress {
    pub route: Route,
    pub stage: Stage,
    /// When it reached that stage.
    pub since: Instant,
}

#[derive(Clone, PartialEq)]
pub enum Stage {
    Pinning,
    /// Fetching the whole catalog, which takes as long as the reader's link makes it.
    Downloading,
    Working,
    /// Another attempt pinned first and carries on. This one's route may be tried again.
    Overtaken,
    Refused(Refusal),
}

pub enum Next {
    Try(Route),
    Wait,
    /// No relay will pin, and they may no longer be on the roster.
    CheckRoster,
    GiveUp(Refusal),
}

impl Plan {
    pub fn new(turn: usize, direct_only: bool) -> Self {
        Self { turn, direct_only, attempts: Vec::new(), knows_roster: false, servers_are_busy: false }
    }

    pub fn next(&self, members: &Members, relays: &Relays) -> Next {
        if let Some(direct) = self.current(members).find(|attempt| attempt.route.relay().is_none()) {
            let is_last = !self.current(members).any(Progress::is_at_work);
            return direct
                .refusal()
                .filter(|_| is_last)
                .map_or(Next::Wait, |refusal| Next::GiveUp(self.reason(refusal)));
        }
        if self.direct_only {
            return Next::Try(Route::Direct);
        }
        let attempts = || self.current(members);
        let pinning = attempts().filter(|attempt| attempt.stage == Stage::Pinning).count();
        let patience = if pinning > 1 { relays.patience().max(SECOND_PIN_LATE) } else { relays.patience() };
        if attempts().any(|attempt| attempt.is_running() && !attempt.is_late(patience)) {
            return Next::Wait;
        }
        if let Some(outage) = self.agreed(|refusal| matches!(refusal, Refusal::Unavailable(_))) {
            return Next::GiveUp(outage);
        }

        let is_tried = |relay: &Arc<Peer>| attempts().any(|attempt| attempt.is_through(relay));
        let untried = relays.in_order(members, self.turn).into_iter().find(|relay| !is_tried(relay));
        let may_be_overloaded = |attempt: &&Progress| {
            let is_stonewalling = attempt.route.relay().is_some_and(|relay| relays.is_stonewalling(relay));
            (attempt.is_full() || (attempt.is_running() && !attempt.is_lost())) && !is_stonewalling
        };
        let overloaded = || attempts().filter(may_be_overloaded);
        match untried.filter(|_| attempts().count() < MOST_RELAYS) {
            Some(relay)
                if overloaded().filter(|attempt| attempt.is_full() || attempt.is_at_work()).count()
                    < MOST_BUSY_RELAYS =>
            {
                Next::Try(Route::Relay(relay))
            }
            _ if overloaded().next().is_none() => Next::Try(Route::Direct),
            _ if !self.knows_roster
                && overloaded().all(|attempt| attempt.is_full() || attempt.is_late(ATTEMPT_LATE)) =>
            {
                Next::CheckRoster
            }
            _ if overloaded().count() == 1
                && !self.servers_are_busy
                && overloaded().all(Progress::has_had_its_time) =>
            {
                Next::Try(Route::Direct)
            }
            _ if overloaded().any(Progress::is_running) => Next::Wait,
            _ => Next::GiveUp(self.reason_at_the_deadline()),
        }
    }

    /// Whether an attempt that has just pinned should leave the rest to another.
    pub fn has_a_leader(&self) -> bool {
        self.attempts.iter().any(|attempt| attempt.has_pinned() && !attempt.is_late(ATTEMPT_LATE))
    }

    pub fn reason_at_the_deadline(&self) -> Refusal {
        let full = self.refusals().find(|refusal| matches!(refusal, Refusal::Busy | Refusal::Throttled));
        full.cloned().unwrap_or(Refusal::TimedOut)
    }

    /// The servers' word counts, unless they could not be asked and two relays agree that we may not read.
    fn reason(&self, of_the_servers: &Refusal) -> Refusal {
        let denial = self.agreed(|refusal| matches!(refusal, Refusal::Denied(_)));
        denial.unwrap_or_else(|| of_the_servers.clone())
    }

    /// A refusal of this kind, if two routes ended in one.
    fn agreed(&self, is_of_the_kind: fn(&Refusal) -> bool) -> Option<Refusal> {
        self.refusals().filter(|refusal| is_of_the_kind(refusal)).nth(1).cloned()
    }

    fn refusals(&self) -> impl Iterator<Item = &Refusal> {
        self.attempts.iter().filter_map(Progress::refusal)
    }

    /// The attempts that still count. Those by a relay that has since left the roster do not.
    fn current(&self, members: &Members) -> impl Iterator<Item = &Progress> {
        let is_listed = |relay: &Arc<Peer>| members.role_of(&relay.node.key) == Some(Role::Relay);
        let attempts = self.attempts.iter().filter(|attempt| attempt.stage != Stage::Overtaken);
        attempts.filter(move |attempt| attempt.route.relay().is_none_or(is_listed))
    }
}

impl Progress {
    pub fn is_running(&self) -> bool {
        self.stage == Stage::Pinning || self.has_pinned()
    }

    /// Its relay turned it away as an overloaded one would.
    pub fn is_full(&self) -> bool {
        matches!(self.refusal(), Some(Refusal::Busy | Refusal::Throttled | Refusal::Behind | Refusal::TimedOut))
    }

    pub fn is_at_work(&self) -> bool {
        self.stage == Stage::Working && self.is_heard()
    }

    pub fn is_heard(&self) -> bool {
        self.route.relay().is_none_or(|relay| relay.health().silence < RELAY_SILENCE)
    }

    /// Whether it has gone on for as long as any stage may.
    pub fn is_overdue(&self) -> bool {
        self.stage != Stage::Downloading && self.since.elapsed() >= ATTEMPT_LATE
    }

    fn has_had_its_time(&self) -> bool {
        self.is_full() || self.is_overdue()
    }

    fn is_late(&self, for_a_pin: Duration) -> bool {
        match self.stage {
            Stage::Pinning => self.since.elapsed() >= for_a_pin,
            _ => self.is_overdue() || !self.is_heard(),
        }
    }

    /// A relay that is only silent may be overloaded. One whose connection has failed as well is not.
    fn is_lost(&self) -> bool {
        !self.is_heard() && self.route.relay().is_some_and(|relay| relay.health().down)
    }

    fn has_pinned(&self) -> bool {
        matches!(self.stage, Stage::Downloading | Stage::Working)
    }

    fn is_through(&self, relay: &Peer) -> bool {
        self.route.relay().is_some_and(|own| own.node.key == relay.node.key)
    }

    fn refusal(&self) -> Option<&Refusal> {
        if let Stage::Refused(refusal) = &self.stage { Some(refusal) } else { None }
    }
}
