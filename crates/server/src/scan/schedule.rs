//! Which jobs go through which unit, and which circle gets the next free thread. No threads, and no clock.
//!
//! Circles share the threads by fair queueing: each has an account of the processor time that it has had, divided by its
//! weight, and the lowest that wants a thread gets it. A circle of chores is one in which each job has a unit to itself.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::scan::Totals;
use crate::scan::turn_time::TurnTime;

pub(crate) type CircleId = u64;

/// What a core carries over a connection, with its cipher and its copies.
const CARRIED_BYTES_A_SECOND: f64 = 1e9;
/// Chores may save up their share of so many seconds, so that the few steps of one commit do not each wait for theirs.
const SAVED_SECONDS: f64 = 0.1;

/// `P` is what a circle does, and `J` a job.
pub(crate) struct Schedule<P, J> {
    threads: usize,
    circles: BTreeMap<CircleId, Round<P, J>>,
    next_id: CircleId,
}

/// One circle's state.
pub(crate) struct Round<P, J> {
    pass: P,
    units: usize,
    is_batched: bool,
    weight: f64,
    /// In seconds of a thread, over the weight.
    account: f64,
    /// What other circles have had since this one's last unit, while it wanted more. That is a part of its turn.
    displaced: Duration,
    /// In the order of joining.
    jobs: Vec<Joined<J>>,
    /// Units are numbered as they start, on and on through the turns.
    started: usize,
    /// The threads that are in a unit.
    working: usize,
    turn_time: TurnTime,
    totals: Totals,
}

struct Joined<J> {
    job: J,
    /// It is in the units of one turn from this number on.
    at: usize,
    unfinished: usize,
}

/// A unit that a thread is to do.
pub(crate) struct Started<P, B> {
    pub unit: Unit,
    pub pass: P,
    pub batch: Vec<B>,
}

#[derive(Clone, Copy)]
pub(crate) struct Unit {
    circle: CircleId,
    number: usize,
    /// Which of the pass's units it is.
    pub place: usize,
}

/// How a unit went.
pub(crate) struct Done {
    /// Of its batch.
    pub size: usize,
    /// Those that it read, or for a chore those that other threads carry.
    pub bytes: u64,
    /// Its thread's processor time, which no pause of the process and no neighbour lengthens.
    pub ran: Duration,
    pub took: Duration,
    /// What its thread will take before the next.
    pub rest: Duration,
}

impl<P: Clone, J> Schedule<P, J> {
    pub fn new(threads: usize) -> Self {
        Self { threads, circles: BTreeMap::new(), next_id: 0 }
    }

    pub fn add(&mut self, pass: P, units: usize, weight: f64) -> CircleId {
        assert!(units > 0 && weight > 0.0, "a circle has units and a weight");
        let (account, displaced, jobs, started, working, totals) = Default::default();
        let turn_time = TurnTime::new(units, self.threads);
        let is_batched = true;
        let round =
            Round { pass, units, is_batched, weight, account, displaced, jobs, started, working, turn_time, totals };
        self.next_id += 1;
        self.circles.insert(self.next_id, round);
        self.next_id
    }

    pub fn add_chores(&mut self, pass: P, weight: f64) -> CircleId {
        let circle = self.add(pass, 1, weight);
        self.circles.get_mut(&circle).expect("it was just added").is_batched = false;
        circle
    }

    pub fn remove(&mut self, circle: CircleId) -> Option<Round<P, J>> {
        self.circles.remove(&circle)
    }

    pub fn join(&mut self, circle: CircleId, job: J) {
        let round = self.circles.get_mut(&circle).expect("jobs join only circles that were added");
        let after = round.jobs.last().filter(|_| !round.is_batched).map_or(0, |last| last.at + 1);
        round.jobs.push(Joined { job, at: round.started.max(after), unfinished: round.units });
    }

    pub fn cancel(&mut self, is_unwanted: impl Fn(&J) -> bool) {
        self.circles.values_mut().for_each(|round| round.jobs.retain(|joined| !is_unwanted(&joined.job)));
    }

    pub fn wants_a_thread(&self) -> bool {
        self.circles.values().any(Round::wants_a_thread)
    }

    /// The next unit, with what `lend` makes of each of its jobs, if one more thread is of use.
    pub fn start<B>(&mut self, lend: impl Fn(&J) -> B) -> Option<Started<P, B>> {
        let wanting = self.circles.iter_mut().filter(|(_, round)| round.wants_a_thread());
        let (&circle, round) = wanting.min_by(|(_, one), (_, other)| one.account.total_cmp(&other.account))?;
        if !round.is_batched {
            // Past the units of those that were cancelled.
            round.started = round.jobs.iter().map(|joined| joined.at).find(|&at| at >= round.started)?;
        }
        let unit = Unit { circle, number: round.started, place: round.started % round.units };
        let in_unit = round.jobs.iter().filter(|joined| joined.is_in(unit.number, round.units));
        let started = Started { unit, pass: round.pass.clone(), batch: in_unit.map(|it| lend(&it.job)).collect() };
        (round.started, round.working) = (round.started + 1, round.working + 1);
        self.level_up_to(circle);
        Some(started)
    }

    /// Charges a circle of chores for so many bytes at once, if it would be the next to get a thread.
    pub fn pay_ahead(&mut self, circle: CircleId, bytes: u64) -> bool {
        let own = &self.circles[&circle];
        let mut busy = self.circles.values().filter(|other| !other.jobs.is_empty());
        let is_next = own.jobs.is_empty() && busy.all(|other| own.account <= other.account);
        if is_next {
            self.level_up_to(circle);
            self.charge(circle, Duration::from_secs_f64(bytes as f64 / CARRIED_BYTES_A_SECOND));
        }
        is_next
    }

    /// Time that a scan did not want is not saved up for it.
    fn level_up_to(&mut self, served: CircleId) {
        let least = self.circles[&served].account;
        for other in self.circles.values_mut() {
            other.account = other.account.max(if other.is_batched { least } else { least - SAVED_SECONDS });
        }
    }

    /// Returns the jobs whose last unit this was.
    pub fn finish(&mut self, unit: Unit, Done { size, bytes, ran, took, rest }: Done) -> Vec<J> {
        let others = self.circles.iter_mut().filter(|(id, other)| **id != unit.circle && other.wants_a_thread());
        others.for_each(|(_, other)| other.displaced += took + rest);
        let Some(round) = self.circles.get_mut(&unit.circle) else { return Vec::new() };
        round.working -= 1;
        let carried = if round.is_batched { 0.0 } else { bytes as f64 / CARRIED_BYTES_A_SECOND };
        round.account += (ran.as_secs_f64() + carried) / round.weight;
        round.turn_time.learn(unit.place, size, took + rest + std::mem::take(&mut round.displaced));
        round.totals.bytes_read += bytes;
        round.totals.multiply_adds += bytes * size as u64;
        round.totals.busy += took;
        let finished = round.jobs.extract_if(.., |joined| {
            joined.unfinished -= usize::from(joined.is_in(unit.number, round.units));
            joined.unfinished == 0
        });
        finished.map(|joined| joined.job).collect()
    }

    /// Counts work that was done for a circle on other threads.
    pub fn charge(&mut self, circle: CircleId, ran: Duration) {
        let round = self.circles.get_mut(&circle).expect("only circles that were added are charged");
        round.account += ran.as_secs_f64() / round.weight;
    }

    pub fn jobs(&self, circle: CircleId) -> usize {
        self.circles[&circle].jobs.len()
    }

    pub fn turn(&self, circle: CircleId, batch: usize) -> Duration {
        self.circles[&circle].turn_time.turn(batch)
    }

    pub fn totals(&self, circle: CircleId) -> Totals {
        self.circles[&circle].totals
    }
}

impl<P, J> Round<P, J> {
    fn wants_a_thread(&self) -> bool {
        if !self.is_batched {
            return self.jobs.last().is_some_and(|newest| newest.at >= self.started);
        }
        self.jobs.last().is_some_and(|newest| newest.is_in(self.started, self.units))
            && self.working < self.turn_time.useful_threads(self.jobs.len())
    }
}

impl<J> Joined<J> {
    fn is_in(&self, number: usize, units: usize) -> bool {
        (self.at..self.at + units).contains(&number)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Threads on a clock of their own. A circle's pass is its units' time in microseconds, and a job is its number.
    struct Machine {
        schedule: Schedule<u64, usize>,
        now: u64,
        /// For each chore.
        carried_bytes: u64,
        running: Vec<(u64, Started<u64, usize>)>,
        /// The places that each job has been through.
        visits: Vec<Vec<usize>>,
    }

    impl Machine {
        fn new(threads: usize) -> Self {
            Self { schedule: Schedule::new(threads), now: 0, carried_bytes: 0, running: Vec::new(), visits: Vec::new() }
        }

        fn join(&mut self, circle: CircleId) -> usize {
            self.schedule.join(circle, self.visits.len());
            self.visits.push(Vec::new());
            self.visits.len() - 1
        }

        /// Goes on to the end of the next unit, if there is one. Returns its circle and the jobs that it finished.
        fn step(&mut self) -> Option<(CircleId, Vec<usize>)> {
            while self.running.len() < self.schedule.threads
                && let Some(started) = self.schedule.start(|&job| job)
            {
                self.running.push((self.now + started.pass, started));
            }
            let next = (0..self.running.len()).min_by_key(|&nth| self.running[nth].0)?;
            let (end, Started { unit, pass, batch }) = self.running.remove(next);
            self.now = end;
            batch.iter().for_each(|&job| self.visits[job].push(unit.place));
            let (took, bytes) = (Duration::from_micros(pass), self.carried_bytes);
            let done = Done { size: batch.len(), bytes, ran: took, took, rest: Duration::ZERO };
            Some((unit.circle, self.schedule.finish(unit, done)))
        }

        /// Gives each circle another job whenever one ends.
        fn keep_busy(&mut self, microseconds: u64) {
            let end = self.now + microseconds;
            while self.now < end {
                let (circle, finished) = self.step().unwrap();
                finished.iter().for_each(|_| _ = self.join(circle));
            }
        }
    }

    #[test]
    fn every_job_goes_through_each_unit_of_its_circle_once() {
        for seed in 0..50 {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut machine = Machine::new(rng.random_range(1..10));
            let mut add =
                |units| (machine.schedule.add(rng.random_range(1..9000), units, rng.random_range(0.1..4.0)), units);
            let circles = [add(1), add(7), add(40), (machine.schedule.add_chores(3000, 0.2), 1)];
            let (mut open, mut finished) = (BTreeMap::new(), 0);
            for step in 0.. {
                if step < 2000 && rng.random_bool(0.2) {
                    let (circle, units) = circles[rng.random_range(0..4)];
                    open.insert(machine.join(circle), units);
                }
                if step < 2000 && rng.random_bool(0.02) {
                    let cancelled = open.pop_last().map(|(job, _)| job);
                    machine.schedule.cancel(|&job| Some(job) == cancelled);
                }
                let done = machine.step();
                if done.is_none() && step >= 2000 {
                    break;
                }
                for job in done.into_iter().flat_map(|(_, jobs)| jobs) {
                    machine.visits[job].sort_unstable();
                    assert_eq!(machine.visits[job], Vec::from_iter(0..open.remove(&job).unwrap()), "seed {seed}");
                    finished += 1;
                }
            }
            assert!(open.is_empty() && finished > 200, "seed {seed}");
        }
    }

    #[test]
    fn busy_circles_share_the_threads_by_weight_and_their_turns_show_it() {
        let mut machine = Machine::new(8);
        let (heavy, light) = (machine.schedule.add(5000, 112, 3.0), machine.schedule.add(2000, 112, 1.0));
        machine.join(heavy);
        // The light one is idle at first, which earns it nothing.
        machine.keep_busy(5_000_000);
        let (alone, before) = (machine.schedule.turn(heavy, 1), machine.schedule.totals(heavy).busy);
        for _ in 0..4 {
            machine.join(light);
            machine.join(heavy);
            machine.keep_busy(17_000);
        }
        machine.keep_busy(5_000_000);
        let ratio =
            (machine.schedule.totals(heavy).busy - before).div_duration_f64(machine.schedule.totals(light).busy);
        assert!((2.7..3.3).contains(&ratio), "{ratio}");
        let slowed = machine.schedule.turn(heavy, 5).div_duration_f64(alone);
        assert!((1.2..1.5).contains(&slowed), "{slowed}");
    }

    /// The chores do next to nothing themselves, and their messages take 2 ms.
    #[test]
    fn chores_get_their_weight_with_their_messages_while_queries_wait_and_every_thread_when_none_does() {
        for threads in [1, 8] {
            let mut machine = Machine { carried_bytes: 2_000_000, ..Machine::new(threads) };
            let (scan, chores) = (machine.schedule.add(5000, 112, 1.0), machine.schedule.add_chores(10, 1.0 / 16.0));
            (0..100).for_each(|_| _ = machine.join(chores));
            machine.keep_busy(10_000);
            assert!(machine.schedule.totals(chores).busy > Duration::from_millis(9) * threads as u32);

            (0..4).for_each(|_| (_, _) = (machine.join(scan), machine.keep_busy(1_017_000)));
            let spent = |machine: &Machine| {
                let [scan, chores] = [scan, chores].map(|circle| machine.schedule.totals(circle));
                [scan.busy.as_secs_f64(), chores.busy.as_secs_f64() + chores.bytes_read as f64 / 1e9]
            };
            let before = spent(&machine);
            machine.keep_busy(20_000_000);
            let ratio = (spent(&machine)[0] - before[0]) / (spent(&machine)[1] - before[1]);
            assert!((15.0..17.0).contains(&ratio), "{ratio}");
        }
    }

    #[test]
    fn a_few_chores_after_a_quiet_time_each_wait_for_one_unit_at_most() {
        let mut machine = Machine::new(1);
        let (scan, chores) = (machine.schedule.add(5000, 14, 1.0), machine.schedule.add_chores(3000, 1.0 / 8.0));
        machine.join(scan);
        machine.keep_busy(1_000_000);
        for _ in 0..4 {
            let (job, joined) = (machine.join(chores), machine.now);
            machine.join(scan);
            while !machine.step().unwrap().1.contains(&job) {}
            assert!(machine.now - joined <= 8000, "{}", machine.now - joined);
        }
    }

    #[test]
    fn paying_ahead_takes_no_more_than_the_share_and_an_idle_time_leaves_no_debt() {
        let mut machine = Machine::new(1);
        let (scan, chores) = (machine.schedule.add(5000, 14, 1.0), machine.schedule.add_chores(0, 1.0 / 8.0));
        assert!((0..10_000).all(|_| machine.schedule.pay_ahead(chores, 1_000_000)));
        machine.join(scan);
        let mut milliseconds = 0;
        while machine.now < 8_000_000 {
            machine.keep_busy(1);
            milliseconds += (0..).take_while(|_| machine.schedule.pay_ahead(chores, 1_000_000)).count();
        }
        assert!((990..1010).contains(&milliseconds), "{milliseconds}");
    }

    #[test]
    fn a_turn_counts_the_chores_beside_it() {
        let mut machine = Machine::new(4);
        let (scan, chores) = (machine.schedule.add(5000, 56, 1.0), machine.schedule.add_chores(1000, 0.5));
        (0..4).for_each(|_| (_, _) = (machine.join(scan), machine.keep_busy(1_017_000)));
        let alone = machine.schedule.turn(scan, 4);
        (0..20).for_each(|_| _ = machine.join(chores));
        machine.keep_busy(5_000_000);
        let slowed = machine.schedule.turn(scan, 4).div_duration_f64(alone);
        assert!((1.4..1.6).contains(&slowed), "{slowed}");
    }

    #[test]
    fn a_short_job_does_not_wait_for_a_turn_of_a_long_one() {
        let mut machine = Machine::new(8);
        let (long, short) = (machine.schedule.add(5000, 112, 1.0), machine.schedule.add(100, 6, 1.0));
        machine.join(long);
        machine.keep_busy(1_000_000);
        let (job, joined) = (machine.join(short), machine.now);
        while !machine.step().unwrap().1.contains(&job) {}
        assert!(machine.now - joined < 12_000, "{}", machine.now - joined);
    }
}
