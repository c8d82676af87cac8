//! The last minute's calls, second by second, and which servers they show to be slow. There is no I/O here, and no clock.
//!
//! A call is *overdue* once it has taken half as long again as the middle answer of its own retrieval, and a little more.
//! So whatever delays all servers, such as the load or the relay's own line, counts against none. What is added up is the
//! *time* for which a server had such a call out. A count of calls would hide a stall, since relays ask others meanwhile.
//!
//! journal/decisions/slow-servers.md has the other rules that were weighed.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use lanternfold_protocol::runtime::Instant;
use lanternfold_protocol::timing::QUICK_CALL;
use lanternfold_protocol::waits::{Pace, Waits, middle};

/// Older seconds are forgotten.
const SECONDS: u64 = 60;
/// A server is judged by so many seconds, the latest in which it was timed. One that relays avoid is timed in few.
const JUDGED: usize = 20;
/// It is slow if so many of those were bad, so that one long stall is not enough. Where most have a bad one, it takes two more.
const BAD: usize = 6;
/// So many are enough to clear it.
const CLEARING: usize = 4;

pub struct Minute {
    began: Instant,
    /// Those in which something happened, the oldest first.
    seconds: VecDeque<Second>,
    servers: Vec<Server>,
    /// The last outcome, and the second in which it was worked out.
    told: Option<(u64, Vec<Waits>)>,
}

/// One query.
#[derive(Clone, Copy)]
pub struct Call {
    pub share: usize,
    pub asked: Instant,
    pub ended: Instant,
    /// Whether that is its whole wait, and not only as much as somebody cared to see.
    pub is_whole: bool,
}

struct Second {
    number: u64,
    retrievals: u64,
    /// By share.
    counts: Vec<Counts>,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    asked: u64,
    last: u64,
    missed: u64,
    bytes: u64,
    /// How many waits are known, and their total.
    timed: u32,
    waited: Duration,
    longest: Duration,
    overdue: Duration,
}

#[derive(Clone, Copy, Default)]
struct Server {
    /// Up to here its overdue calls have been counted.
    counted_until: Option<Instant>,
    /// Its missed calls since the last that was followed. The next one stands for them.
    unfollowed: u32,
    is_followed: bool,
    rests_until: Option<Instant>,
}

impl Minute {
    pub fn new(now: Instant) -> Self {
        Self { began: now, seconds: VecDeque::new(), servers: Vec::new(), told: None }
    }

    pub fn note_bytes(&mut self, share: usize, bytes: usize, now: Instant) {
        self.counts(share, now).bytes += bytes as u64;
    }

    /// Takes in a retrieval that is over. Returns how long its calls could take without being overdue, unless too few
    /// were answered to say.
    pub fn note_retrieval(&mut self, calls: &[Call], last: Option<usize>, now: Instant) -> Option<Duration> {
        let whole = || calls.iter().filter(|call| call.is_whole);
        let usual = middle(whole().map(Call::wait)).filter(|_| 2 * whole().count() > calls.len())?;
        let allowed = usual * 3 / 2 + QUICK_CALL;
        self.second(now).retrievals += 1;
        for call in calls {
            let counts = self.counts(call.share, now);
            counts.asked += 1;
            counts.last += u64::from(last == Some(call.share));
            counts.missed += u64::from(!call.is_whole);
            match call.is_whole || call.wait() > allowed {
                true => self.note_wait(*call, 1, allowed, now),
                false => self.server(call.share).unfollowed += 1,
            }
        }
        Some(allowed)
    }

    /// Whether to follow this server's unneeded call. One is followed at a time, and for at most half of the time.
    pub fn begin_following(&mut self, share: usize, now: Instant) -> bool {
        let server = self.server(share);
        server.rests_until.is_none_or(|until| until <= now) && !std::mem::replace(&mut server.is_followed, true)
    }

    pub fn end_following(&mut self, call: Call, allowed: Duration) {
        let server = self.server(call.share);
        (server.is_followed, server.rests_until) = (false, Some(call.ended + call.wait()));
        let weight = std::mem::take(&mut server.unfollowed).max(1);
        if call.is_whole {
            self.note_wait(call, weight, allowed, call.ended);
        }
    }

    /// By share. The present second is left out, so that the outcome changes by the clock and never with a retrieval.
    pub fn waits(&mut self, now: Instant) -> Vec<Waits> {
        let present = (now - self.began).as_secs();
        if self.told.as_ref().is_none_or(|(second, _)| *second != present) {
            self.told = Some((present, self.waits_before(present)));
        }
        self.told.as_ref().map(|(_, waits)| waits.clone()).unwrap_or_default()
    }

    fn waits_before(&self, present: u64) -> Vec<Waits> {
        let recent = present.saturating_sub(SECONDS)..present;
        let seconds = || self.seconds.iter().filter(|second| recent.contains(&second.number));
        let shares = 0..seconds().map(|second| second.counts.len()).max().unwrap_or(0);
        let counts = |share: usize| seconds().filter_map(move |second| second.counts.get(share));
        let worst_first = |share: usize| {
            let judged = counts(share).rev().filter(|counts| counts.timed > 0).take(JUDGED);
            let mut overdue = Vec::from_iter(judged.map(|counts| counts.overdue));
            overdue.sort_unstable_by_key(|&time| Reverse(time));
            overdue
        };
        let overdue = Vec::from_iter(shares.clone().map(worst_first));
        // On a busy machine all have bad seconds. One counts if it is twice as bad as most servers' second worst.
        let usual = middle(overdue.iter().filter_map(|seconds| seconds.get(1).copied())).unwrap_or_default();
        let limit = QUICK_CALL.max(usual * 2);
        let bad_among = |seconds: &Vec<Duration>| seconds.iter().filter(|&&time| time > limit).count();
        let too_many = BAD + 2 * middle(overdue.iter().map(bad_among)).unwrap_or(0);

        let retrievals = seconds().map(|second| second.retrievals).sum();
        let waits = |share: usize| {
            let total = |count: fn(&Counts) -> u64| counts(share).map(count).sum::<u64>();
            let (asked, bad) = (total(|it| it.asked), bad_among(&overdue[share]));
            let waited_micros = total(|it| it.waited.as_micros() as u64);
            Waits {
                wait_ms: waited_micros.checked_div(total(|it| it.timed.into())).map(in_ms),
                longest_ms: counts(share).map(|it| in_ms(it.longest.as_micros() as u64)).max().unwrap_or(0),
                asked_percent: percent(asked, retrievals),
                last_percent: percent(total(|it| it.last), asked),
                missed_percent: percent(total(|it| it.missed), asked),
                bytes_a_second: total(|it| it.bytes) / (recent.end - recent.start),
                pace: match overdue[share].len() {
                    _ if bad >= too_many => Pace::Slow,
                    timed if timed >= CLEARING && bad * JUDGED < too_many * timed => Pace::Usual,
                    _ => Pace::Unknown,
                },
            }
        };
        shares.map(waits).collect()
    }

    fn note_wait(&mut self, call: Call, weight: u32, allowed: Duration, now: Instant) {
        let (server, due) = (self.server(call.share), call.asked + allowed);
        let overdue = call.ended.saturating_duration_since(server.counted_until.map_or(due, |until| until.max(due)));
        if !overdue.is_zero() {
            server.counted_until = Some(call.ended);
        }
        let counts = self.counts(call.share, now);
        counts.timed = counts.timed.saturating_add(weight);
        counts.waited += call.wait() * weight;
        counts.longest = counts.longest.max(call.wait());
        counts.overdue += overdue;
    }

    fn second(&mut self, now: Instant) -> &mut Second {
        let number = (now - self.began).as_secs();
        if self.seconds.back().is_none_or(|second| second.number < number) {
            self.seconds.retain(|second| second.number + SECONDS >= number);
            self.seconds.push_back(Second { number, retrievals: 0, counts: Vec::new() });
        }
        self.seconds.back_mut().expect("there is one now")
    }

    fn counts(&mut self, share: usize, now: Instant) -> &mut Counts {
        of_share(&mut self.second(now).counts, share)
    }

    fn server(&mut self, share: usize) -> &mut Server {
        of_share(&mut self.servers, share)
    }
}

impl Call {
    fn wait(&self) -> Duration {
        self.ended - self.asked
    }
}

fn of_share<T: Clone + Default>(all: &mut Vec<T>, share: usize) -> &mut T {
    all.resize(all.len().max(share + 1), T::default());
    &mut all[share]
}

fn in_ms(micros: u64) -> u16 {
    micros.div_ceil(1000).try_into().unwrap_or(u16::MAX)
}

/// Rounded up, so that only never is 0.
fn percent(part: u64, whole: u64) -> u8 {
    (100 * part).div_ceil(whole.max(1)).min(100) as u8
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    #[test]
    fn the_figures_are_those_of_a_plain_list_of_the_last_whole_seconds() {
        let (mut rng, began) = (StdRng::seed_from_u64(1), Instant::now());
        let (mut minute, mut now, mut all) = (Minute::new(began), began + ms(1000), Vec::new());
        for _ in 0..600 {
            let longest_pause = if rng.random_bool(0.01) { 100_000 } else { 500 };
            now += ms(rng.random_range(0..longest_pause));
            let call = |share| Call { share, asked: now - ms(rng.random_range(1..900)), ended: now, is_whole: true };
            let mut calls = Vec::from_iter((0..6).map(call));
            calls.swap_remove(rng.random_range(0..5));
            let last = calls[rng.random_range(0..5)].share;
            calls.iter().for_each(|call| minute.note_bytes(call.share, 43_000, now));
            minute.note_retrieval(&calls, Some(last), now).unwrap();

            let present = (now - began).as_secs();
            all.push((present, calls, last));
            let recent = Vec::from_iter(all.iter().filter(|(second, ..)| (1..=SECONDS).contains(&(present - second))));
            let told = minute.waits(now);
            assert_eq!(told.len(), if recent.is_empty() { 0 } else { 6 });
            for (share, told) in told.into_iter().enumerate() {
                let own = Vec::from_iter(recent.iter().flat_map(|it| &it.1).filter(|call| call.share == share));
                let (asked, waited) = (own.len() as u64, own.iter().map(|call| call.wait()).sum::<Duration>());
                let expected = Waits {
                    wait_ms: (asked > 0).then(|| (waited.as_micros() as u64 / asked).div_ceil(1000) as u16),
                    longest_ms: own.iter().map(|call| call.wait().as_millis() as u16).max().unwrap_or(0),
                    asked_percent: percent(asked, recent.len() as u64),
                    last_percent: percent(recent.iter().filter(|it| it.2 == share).count() as u64, asked),
                    missed_percent: 0,
                    bytes_a_second: 43_000 * asked / present.min(SECONDS),
                    pace: told.pace,
                };
                assert_eq!(told, expected);
            }
        }
    }

    /// The shares that are ever called slow in five minutes of ten reads a second, if a call of each takes so long in each second.
    fn ever_slow(mut takes: impl FnMut(usize, u64) -> u64) -> Vec<usize> {
        let (began, mut slow) = (Instant::now(), std::collections::BTreeSet::new());
        let mut minute = Minute::new(began);
        for tenth in 0..3000 {
            let asked = began + ms(100 * tenth);
            let call = |share| Call { share, asked, ended: asked + ms(takes(share, tenth / 10)), is_whole: true };
            minute.note_retrieval(&Vec::from_iter((0..40).map(call)), None, asked);
            let waits = minute.waits(asked).into_iter().enumerate();
            slow.extend(waits.filter(|(_, waits)| waits.pace == Pace::Slow).map(|(share, _)| share));
        }
        slow.into_iter().collect()
    }

    #[test]
    fn only_servers_that_stand_out_again_and_again_are_slow() {
        let mut rng = StdRng::seed_from_u64(2);
        // Stalls of any length up to 400 ms, in so many of the calls.
        let mut stall = |chance| if rng.random_bool(chance) { rng.random_range(0..400) } else { 0 };
        for chance in [0.001, 0.003, 0.01, 0.03, 0.1, 0.3] {
            assert_eq!(ever_slow(|_, _| 20 + stall(chance)), [0; 0], "at {chance}");
        }
        assert_eq!(ever_slow(|share, _| 20 + stall(if share < 10 { 0.2 } else { 0.003 })), Vec::from_iter(0..10));
        assert_eq!(ever_slow(|share, _| if share == 7 { 450 } else { 200 }), [7]);
        // A little further away, the whole library in an overload, and one long stall.
        assert_eq!(ever_slow(|share, _| if share == 7 { 35 } else { 10 }), [0; 0]);
        assert_eq!(ever_slow(|_, second| if second > 100 { 3000 } else { 10 }), [0; 0]);
        assert_eq!(ever_slow(|share, second| if share == 7 && second / 5 == 9 { 3000 } else { 10 }), [0; 0]);
    }
}
