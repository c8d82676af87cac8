//! When to try another route. It is a hedged request, as two pure functions: [`standing`] says what one attempt has shown,
//! and [`next`] what to do about all of them.
//!
//! - When every attempt is late or over, another begins by another relay. The late ones keep running, since an honest
//!   relay may hold a retrieval for seconds in a burst.
//! - No one party's word is final. It takes two witnesses to show that the trouble is the library's, which another
//!   attempt would only add to. A witness is a relay, or for overload also the loads that the servers sign in a pin.
//! - The servers themselves are the last route. Readers whom an overloaded relay turns away must not fall on them.
//!   Even a lone witness is waited for while it serves our other retrievals, or its whole queue would be scanned twice.

use std::time::Duration;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::timing::{ATTEMPT_LATE, RELAY_SILENCE};

const WITNESSES: usize = 2;
const MOST_RELAYS: usize = 5;

/// How far an attempt has come.
#[derive(Clone, Debug, PartialEq)]
pub enum Phase {
    /// Waiting for its pin, before it sends anything that costs a scan.
    Pinning,
    /// Fetching the whole catalog, which takes as long as the reader's link makes it.
    Downloading,
    Working,
    Refused(Refusal),
}

/// What is known of one attempt through a relay.
pub struct Facts<'a> {
    pub phase: &'a Phase,
    /// How long it has been at that phase.
    pub age: Duration,
    /// How much longer the operation can afford to wait for it alone.
    pub grace: Duration,
    /// How long a pin may take. Pins are cheap, so they are hedged early.
    pub pin_patience: Duration,
    /// How long the relay has owed a sign of life.
    pub silence: Duration,
    /// Whether overload is no explanation of a silence: the connection has failed, or a pin has just shown idle servers.
    pub is_silence_failure: bool,
    /// False once it has served nothing for so long that overload is no explanation.
    pub is_believed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    /// Nothing is wrong, and nothing will be for this much longer.
    Timely(Duration),
    /// Late, but for this much longer that says nothing of the library's load.
    Late(Duration),
    /// The relay says that it is full, or is as slow as if it were.
    Overloaded,
    /// The relay says that too few servers are up.
    Outage,
    Failed,
}

/// What is known of the operation as a whole.
#[derive(Clone, Copy, Default)]
pub struct Situation {
    pub has_untried_relay: bool,
    /// A valid pin shows that our roster is current. So does asking the servers.
    pub knows_roster: bool,
    pub servers_are_busy: bool,
    /// While a relay has the queries and has since served others: how much longer the servers can be left alone.
    pub time_to_spare: Option<Duration>,
    /// Whether any attempt may yet succeed.
    pub is_any_running: bool,
}

#[derive(Debug, PartialEq)]
pub enum Next {
    TryRelay,
    TryServers,
    /// No relay will pin, and they may no longer be on the roster.
    CheckRoster,
    /// Until an attempt reports something, but no longer than this.
    Wait(Duration),
    GiveUp,
}

pub fn standing(facts: &Facts) -> Standing {
    let until_silent = RELAY_SILENCE.saturating_sub(facts.silence);
    let until_overdue = ATTEMPT_LATE.saturating_sub(facts.age).min(facts.grace);
    let until_late = match facts.phase {
        Phase::Pinning => facts.pin_patience.saturating_sub(facts.age).min(facts.grace),
        Phase::Downloading => until_silent.min(facts.grace),
        Phase::Working => until_silent.min(until_overdue),
        Phase::Refused(Refusal::Unavailable(_)) => return Standing::Outage,
        Phase::Refused(refusal) if is_overload(refusal) && facts.is_believed => return Standing::Overloaded,
        Phase::Refused(_) => return Standing::Failed,
    };
    let until_lost = if facts.is_silence_failure { until_silent } else { Duration::MAX };
    if !until_late.is_zero() {
        Standing::Timely(until_late)
    } else if until_lost.is_zero() || !facts.is_believed {
        Standing::Failed
    } else if !until_overdue.is_zero() {
        Standing::Late(until_overdue.min(until_lost))
    } else {
        Standing::Overloaded
    }
}

/// `attempts` are those through relays. It is not consulted once the servers themselves have been asked.
pub fn next(attempts: &[Standing], situation: Situation) -> Next {
    let count = |wanted| attempts.iter().filter(|&&standing| standing == wanted).count();
    let timely = attempts.iter().filter_map(|one| if let Standing::Timely(left) = one { Some(*left) } else { None });
    let late = attempts.iter().filter_map(|one| if let Standing::Late(left) = one { Some(*left) } else { None });
    let overloaded = count(Standing::Overloaded);

    if let Some(left) = timely.min() {
        Next::Wait(left)
    } else if count(Standing::Outage) >= WITNESSES {
        Next::GiveUp
    } else if situation.has_untried_relay && attempts.len() < MOST_RELAYS && overloaded < WITNESSES {
        Next::TryRelay
    } else if let Some(left) = late.min() {
        Next::Wait(left)
    } else if overloaded > 0 && !situation.knows_roster {
        Next::CheckRoster
    } else if let Some(left) = situation.time_to_spare.filter(|left| overloaded > 0 && !left.is_zero()) {
        Next::Wait(left.min(RELAY_SILENCE))
    } else if overloaded == 0 || overloaded + usize::from(situation.servers_are_busy) < WITNESSES {
        Next::TryServers
    } else if situation.is_any_running {
        Next::Wait(Duration::MAX)
    } else {
        Next::GiveUp
    }
}

/// Whether an overloaded relay would refuse in this way.
pub fn is_overload(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Busy | Refusal::Throttled | Refusal::Behind | Refusal::TimedOut)
}

#[cfg(test)]
mod tests {
    use Standing::*;

    use super::*;

    const fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    #[test]
    fn an_attempt_stands_as_its_stage_its_age_and_its_link_say() {
        let (busy, outage) = (Phase::Refused(Refusal::Busy), Phase::Refused(Refusal::Unavailable(String::new())));
        // The phase, its age, the silence, whether a silence is a failure, whether the relay is believed.
        let cases = [
            (&Phase::Pinning, 10, 10, false, true, Timely(ms(40))),
            (&Phase::Pinning, 50, 50, false, true, Late(ms(1450))),
            (&Phase::Pinning, 50, 50, true, true, Late(ms(750))),
            (&Phase::Pinning, 1500, 0, false, true, Overloaded),
            (&Phase::Working, 100, 100, false, true, Timely(ms(700))),
            (&Phase::Working, 1400, 0, false, true, Timely(ms(100))),
            (&Phase::Working, 900, 800, false, true, Late(ms(600))),
            (&Phase::Working, 900, 800, true, true, Failed),
            (&Phase::Working, 1500, 0, false, true, Overloaded),
            (&Phase::Working, 100, 0, false, false, Timely(ms(800))),
            (&Phase::Working, 1500, 0, false, false, Failed),
            (&Phase::Downloading, 60_000, 0, false, true, Timely(ms(800))),
            (&busy, 0, 0, false, true, Overloaded),
            (&busy, 0, 0, false, false, Failed),
            (&outage, 0, 0, false, true, Outage),
            (&Phase::Refused(Refusal::Malformed), 0, 0, false, true, Failed),
        ];
        for (phase, age, silence, is_silence_failure, is_believed, expected) in cases {
            let facts = Facts {
                phase,
                age: ms(age),
                grace: Duration::MAX,
                pin_patience: ms(50),
                silence: ms(silence),
                is_silence_failure,
                is_believed,
            };
            assert_eq!(standing(&facts), expected, "{phase:?} for {age} ms");
        }
    }

    #[test]
    fn the_next_step_follows_from_the_standings() {
        let last = Situation { knows_roster: true, ..Situation::default() };
        let more = Situation { has_untried_relay: true, ..last };
        let busy = Situation { servers_are_busy: true, ..last };
        let cases: [(&[Standing], Situation, Next); 16] = [
            (&[], more, Next::TryRelay),
            (&[], last, Next::TryServers),
            (&[Failed, Timely(ms(7))], more, Next::Wait(ms(7))),
            (&[Late(ms(9))], more, Next::TryRelay),
            (&[Late(ms(9))], last, Next::Wait(ms(9))),
            (&[Failed; 5], more, Next::TryServers),
            (&[Outage], more, Next::TryRelay),
            (&[Outage, Outage], more, Next::GiveUp),
            (&[Overloaded], Situation { has_untried_relay: true, ..busy }, Next::TryRelay),
            (&[Overloaded], Situation { time_to_spare: Some(ms(9)), ..last }, Next::Wait(ms(9))),
            (&[Overloaded], last, Next::TryServers),
            (&[Overloaded], busy, Next::GiveUp),
            (&[Failed], busy, Next::TryServers),
            (&[Overloaded, Overloaded], more, Next::GiveUp),
            (&[Overloaded, Overloaded], Situation { is_any_running: true, ..more }, Next::Wait(Duration::MAX)),
            (&[Overloaded, Overloaded], Situation::default(), Next::CheckRoster),
        ];
        for (attempts, situation, expected) in cases {
            assert_eq!(next(attempts, situation), expected, "{attempts:?}");
        }
    }
}
