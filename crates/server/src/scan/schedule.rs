//! Which jobs go through which unit, and which circle gets the next free thread. No threads, and no clock.
//!
//! Circles share the threads by fair queueing: each has an account of the time that it has had, divided by its weight,
//! and the lowest that wants a thread gets it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::scan::Totals;
use crate::scan::turn_time::TurnTime;

pub(crate) type CircleId = u64;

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
    pub bytes: u64,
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
        let round = Round { pass, units, weight, account, displaced, jobs, started, working, turn_time, totals };
        self.next_id += 1;
        self.circles.insert(self.next_id, round);
        self.next_id
    }

    pub fn remove(&mut self, circle: CircleId) -> Option<Round<P, J>> {
        self.circles.remove(&circle)
    }

    pub fn join(&mut self, circle: CircleId, job: J) {
        let round = self.circles.get_mut(&circle).expect("jobs join only circles that were added");
        round.jobs.push(Joined { job, at: round.started, unfinished: round.units });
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
        let unit = Unit { circle, number: round.started, place: round.started % round.units };
        let in_unit = round.jobs.iter().filter(|joined| joined.is_in(unit.number, round.units));
        let started = Started { unit, pass: round.pass.clone(), batch: in_unit.map(|it| lend(&it.job)).collect() };
        (round.started, round.working) = (round.started + 1, round.working + 1);
        // Time that a circle did not want is not saved up for it.
        let least = round.account;
        self.circles.values_mut().for_each(|other| other.account = other.account.max(least));
        Some(started)
    }

    /// Returns the jobs whose last unit this was.
    pub fn finish(&mut self, unit: Unit, Done { size, bytes, took, rest }: Done) -> Vec<J> {
        let others = self.circles.iter_mut().filter(|(id, other)| **id != unit.circle && other.wants_a_thread());
        others.for_each(|(_, other)| other.displaced += took + rest);
        let Some(round) = self.circles.get_mut(&unit.circle) else { return Vec::new() };
        round.working -= 1;
        // A pause of the process is not the circle's doing, and must not shut it out for as long again.
        let own = round.turn_time.credible(unit.place, size, took + rest);
        round.account += own.as_secs_f64() / round.weight;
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
        running: Vec<(u64, Started<u64, usize>)>,
        /// The places that each job has been through.
        visits: Vec<Vec<usize>>,
    }

    impl Machine {
        fn new(threads: usize) -> Self {
            Self { schedule: Schedule::new(threads), now: 0, running: Vec::new(), visits: Vec::new() }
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
            let done = Done { size: batch.len(), bytes: 0, took: Duration::from_micros(pass), rest: Duration::ZERO };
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
            let circles = [add(1), add(7), add(40)];
            let (mut open, mut finished) = (BTreeMap::new(), 0);
            for step in 0.. {
                if step < 2000 && rng.random_bool(0.2) {
                    let (circle, units) = circles[rng.random_range(0..3)];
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
