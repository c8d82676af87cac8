//! When to try another route, and when to give up. There is no I/O here and no clock: times count from the operation's start.
//!
//! - **It hedges on silence.** An attempt ages, and each byte that is due makes it younger again, by the time that a slow
//!   line needs for it. When every attempt is late or over, another begins. The late ones keep running.
//! - **A relay that [trickles](super::trickle) is left as soon as one that is silent,** for the one that has been quicker.
//! - **An attempt does not age while the servers may still be reading** the wide rows that it has asked for.
//! - **Time in which the device could not hear counts against nobody:** while it is paused, or its line is full of what is
//!   due. An attempt that a pause has spoiled is made again.
//! - **It has a budget:** five relays and then a last resort, each with so many fresh starts. No one party's word is final,
//!   but two witnesses of overload end the hedging, which would only add to it. A witness is a relay that is full or late,
//!   or the loads that the servers sign in a pin. What two have told the device's other reads counts too. A relay serves hedges last, so one that had no room for a hedge is
//!   tried again if all else has ended or is overdue. So, once, is one that was full a whole queue's wait ago.
//! - **It has one cap:** the caller's deadline, which bytes put off in the same way, by at most the time that those due
//!   take on the slowest line.
//! - **One attempt at a time sends megabytes,** for as long as it gets on. The others begin as usual, with a short query,
//!   so a relay that calls for a long one without need holds nobody up. Bytes that are sent put off the cap too.
//! - **A report of an outage stands unless a quorum of the servers sign the roll,** by whichever routes. For a moment after
//!   that, a route need reach only as many as decode.
//!
//! No event comes from the secret half, and the bytes due follow from the class alone.

use std::time::Duration;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::timing::{
    ATTEMPT_LATE, CONNECT_LIMIT, LINK_PATIENCE, OUTAGE_CHECK_LIMIT, OUTAGE_REFUSAL_DUE, QUEUE_WAIT, REFUSAL_DUE,
    RELAY_SILENCE, RETRY_PAUSE, ROLL_CALL_LIMIT, SLOWEST_LINE, USUAL_CALL, time_for,
};

/// Bytes put off the cap by no more than this, however many are due.
pub const LONGEST_DOWNLOAD: Duration = Duration::from_secs(600);
/// Bytes a second. So many make an attempt a second younger, whether or not they fill the line.
const SLOW_LINE: u64 = 48 << 10;

pub const WITNESSES: usize = 2;
const MOST_RELAYS: usize = 5;
/// For each attempt. With the pauses between them they last about as long as the usual deadline.
const FRESH_STARTS: u32 = 24;
/// An attempt begins to age anew once it has pinned, and at each end of a download. Fresh starts give it no more such times.
const STEPS: u32 = 3;

/// One operation's attempts. They are known by their numbers, in the order in which they began.
#[derive(Default)]
pub struct Retries {
    deadline: Duration,
    now: Duration,
    /// How long the first route had been at an earlier part of the operation.
    spent: Duration,
    /// What each attempt has for the servers' pass.
    grace: Duration,
    attempts: Vec<Attempt>,
    /// When to give up, unless more bytes come.
    end: Duration,
    /// The most bytes that the device has awaited at once, and the time spent on downloads, whose length is not known.
    due: u64,
    downloading: Duration,
    /// The bytes of large sets that the device has sent meanwhile.
    uploaded: u64,
    knows_roster: bool,
    /// All the time in which the device could not hear, and the part of it that is news to the attempts' ages.
    excused: Duration,
    newly_excused: Duration,
    /// When a pin or a slot last came, or a roll call showed enough servers.
    progressed: Duration,
    /// When an outage was reported, unless that has been refuted, and the best ground for it.
    reported: Option<Duration>,
    ground: Ground,
    /// From when a roll call that finds too few ends the operation. That takes a refusal by some attempt's route.
    accused: Option<Duration>,
    /// Since when the roll is being called.
    roll_called: Option<Duration>,
    /// What it has found, and whether every route has had its say.
    found: Option<(Refusal, bool)>,
    /// When a quorum last signed it.
    signed: Option<Duration>,
    /// A route that has refuted it, and has yet to be tried.
    has_a_proven_route: bool,
    /// Whether a route that failed has been given another attempt.
    has_forgiven: bool,
}

/// What speaks of an outage, the weakest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ground {
    /// The servers keep us waiting for a pin.
    #[default]
    Waiting,
    /// A relay says that it is blocked, as it also does if it is cut off, or if the servers' disks are full.
    Status,
    /// A route has found too few. No full line puts this off, or a relay could hide an outage behind filler.
    Word,
}

#[derive(Default)]
struct Attempt {
    is_direct: bool,
    phase: Phase,
    /// When it came to that phase.
    reached: Duration,
    has_pinned: bool,
    /// Whether it has started afresh since its last pin.
    pins_again: bool,
    /// When the device last woke from a pause in the middle of it.
    woke: Option<Duration>,
    /// Whether its relay was last asked to serve it after all others.
    is_hedge: bool,
    has_trickled: bool,
    /// Whether a quorum had just signed the roll when it began.
    had_quorum: bool,
    began: Duration,
    age: Duration,
    /// It works for so much longer before it ages.
    grace: Duration,
    /// The bytes that have made it younger.
    credited: u64,
    steps: u32,
    fresh_starts: u32,
    /// How many sets of queries the device is making for it. That time counts against no relay.
    preparing: u32,
    /// Until then no other attempt begins to send a large set.
    has_the_line_until: Duration,
}

/// How far an attempt has come.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Phase {
    /// Waiting for its pin, before it sends anything that costs a scan.
    #[default]
    Pinning,
    /// Fetching the whole catalog.
    Downloading,
    Working,
    Refused(Refusal),
    /// It no longer counts, and its route may be tried again.
    Withdrawn,
}

/// What the device knows beyond this operation.
#[derive(Clone, Default)]
pub struct Situation {
    /// For each attempt.
    pub relays: Vec<Relay>,
    pub has_untried_relay: bool,
    /// The servers themselves or, for a page, a librarian.
    pub has_untried_last_resort: bool,
    pub servers_are_busy: bool,
    /// How many have lately told the device of overload.
    pub witnesses: usize,
    /// An attempt whose reply has begun, and how much longer that may take while a quicker relay is yet to be tried.
    pub until_trickling: Option<(usize, Duration)>,
    pub is_line_full: bool,
    /// How long a pin may take. Pins are cheap, so they are hedged early.
    pub pin_patience: Duration,
}

/// What is known of an attempt's relay.
#[derive(Clone, Copy, Default)]
pub struct Relay {
    /// How long it has owed a sign of life.
    pub silence: Duration,
    pub is_down: bool,
    /// It has served nothing for so long that overload is no explanation.
    pub serves_nothing: bool,
    /// It has served another of our retrievals since this attempt began, so this one is probably in its queue.
    pub serves_others: bool,
}

#[derive(Debug, PartialEq)]
pub enum Next {
    TryRelay,
    TryLastResort,
    /// The one that has refuted the report of an outage.
    TryProvenRoute,
    /// No relay will pin, and they may no longer be on the roster.
    CheckRoster,
    /// Until something happens, but no longer than this.
    Wait(Duration),
    GiveUp,
}

/// What one attempt has shown.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// Nothing is wrong, and nothing will be for this much longer.
    Timely(Duration),
    /// Late, but for this much longer that says nothing of the library's load.
    Late(Duration),
    /// The relay says that it is full, or is as slow as if it were.
    Overloaded,
    Failed,
}

impl Retries {
    pub fn new(deadline: Duration) -> Self {
        Self { deadline, end: deadline, ..Self::default() }
    }

    /// For the next part of the same operation, which has only the time that is left.
    pub fn sequel(&self) -> Self {
        Self { spent: self.now, grace: self.grace, ..Self::new(self.time_left()) }
    }

    /// The servers may need so much longer than usual. The cap leaves that to two attempts, one after the other.
    pub fn allow(&mut self, grace: Duration) {
        (self.deadline, self.end) = (self.deadline.saturating_add(2 * grace), self.end.saturating_add(2 * grace));
        self.grace = grace;
    }

    pub fn has_grace(&self, number: usize) -> bool {
        !self.attempts[number].grace.is_zero()
    }

    /// The device has been paused for this much of the time up to the next [`Self::advance`].
    pub fn excuse_pause(&mut self, span: Duration) {
        (self.deadline, self.end) = (self.deadline.saturating_add(span), self.end.saturating_add(span));
        self.attempts.iter_mut().for_each(|attempt| attempt.woke = Some(self.now + span));
        self.reported.iter_mut().chain(&mut self.accused).for_each(|at| *at += span);
        self.excuse_attempts(span);
    }

    /// Likewise, its line was full or its processor busy.
    pub fn excuse_crowding(&mut self, span: Duration) {
        self.excuse_rumour(span);
        if self.attempts.iter().any(|attempt| self.awaits_bytes(attempt)) {
            self.excuse_attempts(span);
        }
    }

    /// Likewise, no route could have refuted a rumour. Attempts still age, since another route may be easier to reach.
    pub fn excuse_rumour(&mut self, span: Duration) {
        self.reported.iter_mut().filter(|_| self.ground < Ground::Word).for_each(|at| *at += span);
    }

    fn excuse_attempts(&mut self, span: Duration) {
        let times = [&mut self.excused, &mut self.newly_excused, &mut self.progressed].into_iter();
        times
            .chain(&mut self.roll_called)
            .chain(self.attempts.iter_mut().map(|attempt| &mut attempt.began))
            .for_each(|it| *it += span);
    }

    fn awaits_bytes(&self, attempt: &Attempt) -> bool {
        attempt.phase == Phase::Downloading || attempt.is_running() && attempt.credited < self.due
    }

    /// Comes before every other call but the excuses. So many `bytes` have come since the last time, and the device awaits those `due`.
    pub fn advance(&mut self, now: Duration, bytes: u64, due: u64) {
        let span = now - std::mem::replace(&mut self.now, now);
        let counted = span.saturating_sub(std::mem::take(&mut self.newly_excused));
        self.due = self.due.max(due);
        for attempt in self.attempts.iter_mut().filter(|attempt| attempt.is_running()) {
            let credit = if attempt.phase == Phase::Downloading {
                time_for(bytes, SLOWEST_LINE)
            } else {
                let bytes = bytes.min(self.due - attempt.credited);
                attempt.credited += bytes;
                time_for(bytes, SLOW_LINE)
            };
            let waited = if attempt.preparing > 0 { Duration::ZERO } else { counted };
            let forgiven = if attempt.phase == Phase::Working { waited.min(attempt.grace) } else { Duration::ZERO };
            attempt.grace -= forgiven;
            // Once it is late, the bytes may be those of its hedge.
            let least = if attempt.age >= ATTEMPT_LATE { ATTEMPT_LATE } else { Duration::ZERO };
            attempt.age = (attempt.age + waited - forgiven).saturating_sub(credit).max(least);
        }
        if self.attempts.iter().any(|attempt| attempt.phase == Phase::Downloading) {
            self.downloading += span;
        }
        let allowed = (time_for(self.due + self.uploaded, SLOWEST_LINE) + self.downloading).min(LONGEST_DOWNLOAD);
        let latest = self.deadline.saturating_add(allowed.min(now));
        // Without a pin nothing is due, however many refusals the servers send.
        let bytes = if self.attempts.iter().any(|it| it.has_pinned && !it.pins_again) { bytes } else { 0 };
        self.end = self.end.saturating_add(time_for(bytes, SLOWEST_LINE)).min(latest);
    }

    /// Returns the new attempt's number.
    pub fn begin(&mut self, is_direct: bool) -> usize {
        let had_quorum = self.has_seen_quorum();
        self.attempts.push(Attempt { is_direct, had_quorum, began: self.now, grace: self.grace, ..Attempt::default() });
        self.attempts.len() - 1
    }

    pub fn reach(&mut self, number: usize, phase: Phase) {
        let attempt = &mut self.attempts[number];
        let has_just_woken = attempt.woke.is_some_and(|at| self.now < at + RELAY_SILENCE);
        let phase = match phase {
            Phase::Refused(why) if has_just_woken && why.is_passing() => Phase::Withdrawn,
            phase => phase,
        };
        if attempt.is_running() && attempt.phase != phase {
            attempt.steps += 1;
            if attempt.steps <= STEPS && matches!(phase, Phase::Downloading | Phase::Working) {
                attempt.age = Duration::ZERO;
            }
            (attempt.phase, attempt.reached) = (phase, self.now);
            if let Some(Refusal::Unavailable(_)) = attempt.refusal() {
                self.note_rumour(Ground::Word);
                self.accused.get_or_insert(self.now);
            }
        }
        if !self.attempts.iter().any(Attempt::is_running) {
            self.withdraw_hedges_that_had_no_turn();
            // Nobody who was in that queue is there still.
            let was_full =
                |it: &&mut Attempt| it.refusal() == Some(&Refusal::Busy) && self.now - it.reached >= QUEUE_WAIT;
            if let Some(outdated) = self.attempts.iter_mut().find(was_full).filter(|_| !self.has_forgiven) {
                (outdated.phase, self.has_forgiven) = (Phase::Withdrawn, true);
            }
        }
    }

    fn withdraw_hedges_that_had_no_turn(&mut self) {
        self.attempts.iter_mut().filter(|it| it.had_no_turn()).for_each(|hedge| hedge.phase = Phase::Withdrawn);
    }

    /// Returns whether the attempt goes on. The first to pin carries the operation, and others stand back unless it is late.
    pub fn note_pinned(&mut self, number: usize, situation: &Situation) -> bool {
        // Servers that restart in quick turn make a reader pin again and again, and are seldom all there for a roll call.
        if self.ground == Ground::Waiting && self.attempts[number].has_pinned {
            self.reported = None;
        }
        (self.attempts[number].has_pinned, self.knows_roster) = (true, true);
        (self.attempts[number].pins_again, self.progressed) = (false, self.now);
        let leads = |(other, standing): (&Attempt, _)| {
            other.phase != Phase::Pinning && !other.has_trickled && matches!(standing, Standing::Timely(_))
        };
        let stands_back = self.attempts[number].phase == Phase::Pinning && self.standings(situation).any(leads);
        self.reach(number, if stands_back { Phase::Withdrawn } else { Phase::Working });
        !stands_back
    }

    /// One slot of a long retrieval has come. After the first seconds only its bytes count, or a relay could dawdle over each.
    pub fn note_slot(&mut self, number: usize) {
        self.progressed = self.now;
        let attempt = &mut self.attempts[number];
        let spent = if number == 0 { self.spent } else { Duration::ZERO };
        if spent + self.now - attempt.began < REFUSAL_DUE {
            attempt.age = Duration::ZERO;
        }
    }

    pub fn note_preparing(&mut self, number: usize, begins: bool) {
        let preparing = &mut self.attempts[number].preparing;
        *preparing = if begins { *preparing + 1 } else { *preparing - 1 };
    }

    /// The device is sending so many more bytes of large sets, for this operation or for others on the same line.
    pub fn note_uploaded(&mut self, bytes: u64) {
        self.uploaded += bytes;
        self.end = self.end.saturating_add(time_for(bytes, SLOWEST_LINE));
    }

    /// Whether no attempt but this one is sending a large set, or waiting for the answer to one.
    pub fn is_line_free_for(&self, number: usize) -> bool {
        let has_it = |other: &Attempt| other.is_running() && other.has_the_line_until > self.now;
        !self.attempts.iter().enumerate().any(|(at, other)| at != number && has_it(other))
    }

    /// The attempt will have more to show once so many `bytes` have left.
    pub fn keep_the_line(&mut self, number: usize, bytes: u64) {
        self.attempts[number].has_the_line_until = self.now + time_for(bytes, SLOW_LINE) + ATTEMPT_LATE;
    }

    pub fn note_roster_checked(&mut self) {
        self.knows_roster = true;
    }

    /// The pause after which a try that was refused starts afresh by the same route, if it does.
    pub fn pause_after(&mut self, number: usize, refusal: &Refusal) -> Option<Duration> {
        self.attempts[number].has_the_line_until = Duration::ZERO;
        self.attempts[number].pins_again = true;
        let starts = &mut self.attempts[number].fresh_starts;
        let before = std::mem::replace(starts, *starts + 1);
        match refusal {
            Refusal::Expired(_) | Refusal::UnknownKey if before < FRESH_STARTS => {
                Some(RETRY_PAUSE / 20 * before.pow(2))
            }
            Refusal::Throttled if before < 4 => Some(RETRY_PAUSE * 3 / 2),
            Refusal::Retired if before < FRESH_STARTS => Some(Duration::ZERO),
            _ => None,
        }
    }

    /// A route says at once that it hears from too few servers. So they get the time to show themselves that it has not given them.
    pub fn note_few_heard(&mut self) {
        self.reported.get_or_insert(self.now.max(self.excused + CONNECT_LIMIT));
        self.ground = Ground::Word;
        self.accused.get_or_insert(self.now + CONNECT_LIMIT + OUTAGE_CHECK_LIMIT);
    }

    /// Whether we have turned to the servers while a relay is still at work, and know of no quorum.
    pub fn may_call_the_roll_ahead(&self) -> bool {
        let runs = |is_direct| self.attempts.iter().any(|it| it.is_running() && it.is_direct == is_direct);
        self.now >= ATTEMPT_LATE && runs(true) && runs(false) && self.signed.is_none()
    }

    pub fn note_roll_call(&mut self) {
        self.roll_called = Some(self.now);
    }

    /// Most servers have signed the roll, and yet too few. That `is_final` once every route has had its say.
    pub fn note_few(&mut self, outage: Refusal, is_final: bool) {
        self.found = Some((outage, is_final));
        if self.ground == Ground::Status {
            self.ground = Ground::Word;
        }
    }

    /// Whether one has signed the roll a moment ago.
    pub fn has_seen_quorum(&self) -> bool {
        self.signed.is_some_and(|at| self.now < at + LINK_PATIENCE)
    }

    /// Something speaks of an outage.
    pub fn note_rumour(&mut self, ground: Ground) {
        self.ground = if self.reported.is_some() { self.ground.max(ground) } else { ground };
        self.reported.get_or_insert(self.now);
    }

    /// A quorum has signed the roll. `attempt` is the last by the route that showed most of them, which goes next if it
    /// `is_a_relay`. One that failed before it pinned may have met a moment's silence, and one such route gets another.
    pub fn note_quorum(&mut self, attempt: Option<usize>, is_a_relay: bool) {
        if let Some(attempt) = attempt.map(|number| &mut self.attempts[number])
            && !(attempt.is_running() || attempt.has_pinned || self.has_forgiven)
        {
            (attempt.phase, self.has_forgiven) = (Phase::Withdrawn, true);
        }
        (self.reported, self.accused, self.roll_called, self.found) = Default::default();
        (self.signed, self.progressed) = (Some(self.now), self.now);
        self.has_a_proven_route = is_a_relay && attempt.is_none_or(|at| self.attempts[at].phase == Phase::Withdrawn);
    }

    /// The attempt's relay has left the roster, or its roster was a thief's.
    pub fn withdraw(&mut self, number: usize) {
        self.attempts[number].phase = Phase::Withdrawn;
    }

    pub fn next(&mut self, situation: &Situation) -> Next {
        let is_answered = |it: &Attempt| it.phase == Phase::Working && !it.pins_again && situation.is_line_full;
        if self.ground == Ground::Waiting && self.attempts.iter().any(|it| it.is_direct && is_answered(it)) {
            self.reported = None;
        }
        let trickle = situation.until_trickling.filter(|&(number, _)| self.attempts[number].may_trickle());
        if let Some((number, Duration::ZERO)) = trickle.filter(|_| self.attempts.len() < MOST_RELAYS) {
            self.attempts[number].has_trickled = true;
            return Next::TryRelay;
        }
        let until_trickling = trickle.map(|(_, left)| left).filter(|left| !left.is_zero());
        let (left, standings) = (self.time_left(), Vec::from_iter(self.standings(situation)));
        let wait = |longest: Duration| Next::Wait(longest.min(left).min(until_trickling.unwrap_or(left)));
        let by_relays = || standings.iter().filter(|(attempt, _)| !attempt.is_direct);
        let timely =
            standings.iter().filter_map(|(_, it)| if let Standing::Timely(left) = it { Some(*left) } else { None });
        let late = by_relays().filter_map(|(_, it)| if let Standing::Late(left) = it { Some(*left) } else { None });
        let overloaded = by_relays().filter(|(_, standing)| *standing == Standing::Overloaded).count();
        let is_any_running = standings.iter().any(|(attempt, _)| attempt.is_running());
        let is_any_hopeful = standings.iter().any(|(attempt, it)| attempt.is_running() && *it != Standing::Failed);
        let direct = standings.iter().find(|(attempt, _)| attempt.is_direct).map(|(attempt, _)| &attempt.phase);
        let is_queued = |(attempt, relay): (&Attempt, &Relay)| {
            let is_waiting = attempt.phase == Phase::Working && attempt.fresh_starts == 0;
            is_waiting && relay.serves_others && attempt.age < 2 * ATTEMPT_LATE
        };

        let is_queued_behind_others =
            by_relays().any(|(it, standing)| it.is_running() && *standing == Standing::Overloaded);
        let is_overload_known = situation.witnesses >= WITNESSES;
        let may_try_relay = by_relays().count() < MOST_RELAYS
            && overloaded < WITNESSES
            && !(is_overload_known && is_queued_behind_others);
        // Readers whom an overloaded relay turns away must not fall on the servers, or on a librarian.
        let may_try_last_resort =
            overloaded == 0 || !is_overload_known && overloaded + usize::from(situation.servers_are_busy) < WITNESSES;
        let were_all_reset = self.now < self.excused + OUTAGE_REFUSAL_DUE
            && standings.iter().all(|(it, _)| matches!(it.refusal(), Some(Refusal::Broken | Refusal::Unreachable)));
        // Whatever still runs will never end, and the next attempt is no hedge.
        let is_held = !self.attempts.iter().any(Attempt::is_at_work) && self.now >= self.progressed + QUEUE_WAIT;
        let check_left = self.reported.and_then(|at| (at + 2 * OUTAGE_CHECK_LIMIT).checked_sub(self.now));

        if left.is_zero() {
            Next::GiveUp
        } else if let Some(left) = timely.min().or(check_left.filter(|left| !left.is_zero())) {
            wait(left)
        } else if self.has_a_proven_route {
            self.has_a_proven_route = false;
            Next::TryProvenRoute
        } else if is_held && self.attempts.iter().any(Attempt::had_no_turn) {
            self.withdraw_hedges_that_had_no_turn();
            wait(Duration::ZERO)
        } else if situation.has_untried_relay && may_try_relay {
            Next::TryRelay
        } else if let Some(left) = late.min() {
            wait(left)
        } else if overloaded > 0 && !self.knows_roster {
            Next::CheckRoster
        } else if overloaded > 0 && self.attempts.iter().zip(&situation.relays).any(is_queued) {
            wait(Duration::MAX)
        } else if situation.has_untried_last_resort && may_try_last_resort {
            Next::TryLastResort
        } else if is_any_hopeful || self.reported.is_some() {
            wait(Duration::MAX)
        } else if matches!(direct, Some(Phase::Refused(why)) if !matches!(why, Refusal::Unavailable(_))) {
            // The servers themselves have refused, and a relay that takes so long will not do better.
            Next::GiveUp
        } else if let Some(last) = self
            .attempts
            .iter()
            .rposition(Attempt::lacked_servers)
            .filter(|&at| !self.has_forgiven && !self.attempts[at].had_quorum)
        {
            // With a quorum's signatures, fewer will do.
            match self.signed {
                Some(_) => (self.attempts[last].phase, self.has_forgiven) = (Phase::Withdrawn, true),
                None => self.note_few_heard(),
            }
            wait(Duration::ZERO)
        } else if direct.is_none() && self.attempts.iter().any(Attempt::is_forgotten) {
            // A page's request may have gone into a dead connection, while others to the same relay show it alive.
            self.attempts.iter_mut().filter(|it| it.is_forgotten()).for_each(|it| it.phase = Phase::Withdrawn);
            wait(Duration::ZERO)
        } else if is_any_running {
            wait(Duration::MAX)
        } else if direct.is_none() && were_all_reset && !self.has_forgiven {
            // They may have been restarted in turn, and a page has no other way.
            self.has_forgiven = true;
            self.attempts.iter_mut().for_each(|attempt| attempt.phase = Phase::Withdrawn);
            wait(Duration::ZERO)
        } else {
            Next::GiveUp
        }
    }

    /// Until the cap, or until a report of an outage has stood for long enough.
    pub fn time_left(&self) -> Duration {
        let refusal_due = self.reported.map(|at| {
            // The servers are the last route, so their word comes late. It cannot be timed by a relay.
            let theirs = self.attempts.iter().find(|attempt| attempt.is_direct && attempt.refusal().is_some());
            let is_under_way = self.attempts.iter().any(|attempt| attempt.has_pinned && attempt.is_running());
            let due = at + ROLL_CALL_LIMIT;
            let is_confirmed = matches!(self.found, Some((_, true)));
            let confirmed = self.accused.filter(|_| is_confirmed).unwrap_or(Duration::MAX);
            confirmed.min(match theirs {
                Some(_) if !is_under_way => (self.excused + 2 * OUTAGE_REFUSAL_DUE).clamp(at, due),
                // We have heard from most of them, so no firewall of ours is to blame.
                Some(theirs) if theirs.has_pinned => {
                    let asked = self.roll_called.map_or(at, |asked| asked.min(at));
                    (self.excused + REFUSAL_DUE - USUAL_CALL).clamp(asked + ATTEMPT_LATE, due)
                }
                _ => due,
            })
        });
        refusal_due.map_or(self.end, |due| due.min(self.end)).saturating_sub(self.now)
    }

    pub fn is_outage_reported(&self) -> bool {
        self.reported.is_some()
    }

    /// Whether an outage is reported on no better ground than this, and neither a route nor the roll has borne that out.
    pub fn has_only_a_rumour(&self, ground: Ground) -> bool {
        let is_told = |it: &Attempt| it.lacked_servers() || it.is_direct && it.refusal().is_some();
        self.reported.is_some() && self.ground <= ground && self.found.is_none() && !self.attempts.iter().any(is_told)
    }

    pub fn has_trickled(&self, number: usize) -> bool {
        self.attempts[number].has_trickled
    }

    pub fn is_hedge(&self, number: usize) -> bool {
        self.attempts[number].is_hedge
    }

    pub fn phase(&self, number: usize) -> &Phase {
        &self.attempts[number].phase
    }

    pub fn has_pinned(&self, number: usize) -> bool {
        self.attempts[number].has_pinned
    }

    /// Whether no pin and no slot has come for long, though an attempt is trying to pin, or one `by_the_servers` themselves.
    pub fn lacks_a_pin(&self, by_the_servers: bool) -> bool {
        let waited = self.now.saturating_sub(self.progressed);
        let lacks_it = |it: &&Attempt| match it.phase {
            Phase::Pinning => waited >= OUTAGE_REFUSAL_DUE,
            // What came last may have left the servers well before it arrived.
            _ => it.pins_again && it.is_running() && waited >= ATTEMPT_LATE,
        };
        self.attempts.iter().filter(lacks_it).any(|it| it.is_direct || !by_the_servers)
    }

    pub fn is_late(&self, number: usize) -> bool {
        self.attempts[number].age >= ATTEMPT_LATE
    }

    /// The attempt is about to send queries. Returns whether they are a hedge, as the same work is probably under way by
    /// another route.
    pub fn note_sending(&mut self, number: usize) -> bool {
        let is_hedge = self.attempts[..number].iter().any(Attempt::is_at_work);
        self.attempts[number].is_hedge = is_hedge && !self.attempts[number].is_direct;
        is_hedge
    }

    /// The kind of refusal that the caller is given. One relay's word counts only if it was full, or if no route is left.
    pub fn reason(&self) -> Refusal {
        let refusals = || self.attempts.iter().filter_map(Attempt::refusal);
        let agreed = |is_of_the_kind: fn(&&Refusal) -> bool| refusals().filter(is_of_the_kind).nth(1);
        let is_outage = |refusal: &&Refusal| matches!(refusal, Refusal::Unavailable(_));
        let found = self.found.as_ref().map(|(outage, _)| outage);
        let of_the_servers = self.attempts.iter().filter(|attempt| attempt.is_direct).find_map(Attempt::refusal);
        let unrefuted = Refusal::Unavailable("too few servers are available".into());
        let reason = agreed(|refusal| matches!(refusal, Refusal::Denied(_)))
            .or(of_the_servers)
            .or(self.reported.map(|_| refusals().find(is_outage).or(found).unwrap_or(&unrefuted)))
            .or(agreed(is_outage))
            .or(refusals().find(|refusal| matches!(refusal, Refusal::Busy | Refusal::Throttled)));
        let last_word = || {
            use Refusal::*;
            // A route that misses servers has taken the credential.
            let is_admitted = self.attempts.iter().any(Attempt::lacked_servers);
            let is_telling = |why: &&Refusal| match why {
                Denied(_) => !is_admitted,
                _ => matches!(why, Malformed | Fork(_) | Incompatible(_) | Behind | FewWhole | TimedOut),
            };
            match refusals().find(is_telling) {
                _ if self.attempts.iter().any(Attempt::is_running) => TimedOut,
                telling => telling.cloned().unwrap_or(Unavailable("no relay could be used".into())),
            }
        };
        reason.cloned().unwrap_or_else(last_word)
    }

    /// Of the attempts that count.
    fn standings<'a>(&'a self, situation: &'a Situation) -> impl Iterator<Item = (&'a Attempt, Standing)> {
        // A pin is cheap, so a second relay is asked early. A third is not.
        let pinning = self.attempts.iter().filter(|attempt| attempt.phase == Phase::Pinning).count();
        let pin_patience = situation.pin_patience.max(if pinning > 1 { 2 * USUAL_CALL } else { Duration::ZERO });
        let counted = self.attempts.iter().zip(&situation.relays).filter(|(it, _)| it.phase != Phase::Withdrawn);
        counted.map(move |(attempt, relay)| (attempt, self.standing(attempt, relay, situation, pin_patience)))
    }

    fn standing(&self, attempt: &Attempt, relay: &Relay, situation: &Situation, pin_patience: Duration) -> Standing {
        let until_silent = RELAY_SILENCE.saturating_sub(relay.silence);
        let until_overdue = ATTEMPT_LATE.saturating_sub(attempt.age);
        let until_late = match &attempt.phase {
            Phase::Pinning => pin_patience.saturating_sub(self.now - attempt.began),
            // However late its reply began, another would only share the line with it.
            Phase::Working if situation.is_line_full && self.awaits_bytes(attempt) => until_silent,
            Phase::Downloading | Phase::Working => until_silent.min(until_overdue),
            Phase::Refused(Refusal::Busy | Refusal::Throttled) if !relay.serves_nothing => return Standing::Overloaded,
            Phase::Refused(why) if is_overload(why) && situation.servers_are_busy && !relay.serves_nothing => {
                return Standing::Overloaded;
            }
            Phase::Refused(_) | Phase::Withdrawn => return Standing::Failed,
        };
        // Overload is no explanation of a silence if the connection has failed, or a pin has just shown idle servers.
        let is_silence_failure = relay.is_down || (self.knows_roster && !situation.servers_are_busy);
        let until_lost = if is_silence_failure { until_silent } else { Duration::MAX };
        if !until_late.is_zero() {
            Standing::Timely(until_late)
        } else if until_lost.is_zero() || relay.serves_nothing || attempt.age >= REFUSAL_DUE {
            // However full it is, an honest relay has answered or refused by then.
            Standing::Failed
        } else if !until_overdue.is_zero() {
            Standing::Late(until_overdue.min(until_lost))
        } else {
            Standing::Overloaded
        }
    }
}

impl Attempt {
    fn is_running(&self) -> bool {
        self.phase.is_running()
    }

    /// Whether an honest route could still be at its queries.
    fn is_at_work(&self) -> bool {
        self.phase == Phase::Working && self.age < REFUSAL_DUE
    }

    fn had_no_turn(&self) -> bool {
        self.is_hedge && matches!(self.refusal(), Some(Refusal::Busy | Refusal::TimedOut))
    }

    /// Whether hardly a byte has come, by when an honest relay has answered or refused. A scan is repeated less readily than a pin.
    fn is_forgotten(&self) -> bool {
        let patience = if self.has_pinned { REFUSAL_DUE + ATTEMPT_LATE } else { REFUSAL_DUE };
        self.is_running()
            && self.age >= patience
            && self.credited < 2 * SLOWEST_LINE
            && self.has_the_line_until.is_zero()
    }

    fn may_trickle(&self) -> bool {
        self.phase == Phase::Working && self.preparing == 0 && self.grace.is_zero() && !self.has_trickled
    }

    fn lacked_servers(&self) -> bool {
        matches!(self.refusal(), Some(Refusal::Unavailable(_) | Refusal::FewHeard))
    }

    fn refusal(&self) -> Option<&Refusal> {
        if let Phase::Refused(refusal) = &self.phase { Some(refusal) } else { None }
    }
}

impl Phase {
    pub fn is_running(&self) -> bool {
        !matches!(self, Self::Refused(_) | Self::Withdrawn)
    }
}

/// Whether an overloaded relay would refuse in this way.
pub fn is_overload(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Busy | Refusal::Throttled | Refusal::Behind | Refusal::TimedOut)
}

#[cfg(test)]
mod tests;
