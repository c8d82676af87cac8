//! The verdict, and what it is worth.

use std::fmt;

use clap::ValueEnum;
use itertools::Itertools;

use crate::signs::{Tally, noticeable_accuracy};
use crate::view::{FEATURES, View};
use crate::{Condition, Pair, Route};

/// The chance that a run against a reader without leaks raises any alarm. Each test gets an equal part of it.
/// The test suite has three such runs, which together stay below one in a million.
const FALSE_ALARM_RATE: f64 = 3e-7;

/// One pair of targets under one condition.
pub struct Comparison {
    pub route: Route,
    pub condition: Condition,
    pub pair: Pair,
    pub rounds: usize,
    /// Over the visits to both targets. They show that the condition had its effect.
    pub attempts: usize,
    pub failures: usize,
    pub visits_with_further_sums: usize,
    reuses: usize,
    /// One for each feature.
    tallies: Vec<Tally>,
}

pub struct Report {
    pub comparisons: Vec<Comparison>,
    tests: Vec<Test>,
}

struct Test {
    place: String,
    is_pooled: bool,
    rounds: usize,
    feature: &'static str,
    tally: Tally,
}

pub struct Alarm {
    pub feature: &'static str,
    evidence: String,
}

impl Comparison {
    pub(crate) fn new(route: Route, condition: Condition, pair: Pair) -> Self {
        let tallies = vec![Tally::default(); FEATURES.len()];
        Self {
            route,
            condition,
            pair,
            rounds: 0,
            attempts: 0,
            failures: 0,
            visits_with_further_sums: 0,
            reuses: 0,
            tallies,
        }
    }

    pub(crate) fn add(&mut self, views: &[View; 2]) {
        for ((name, measure), tally) in FEATURES.iter().zip(&mut self.tallies) {
            if (self.pair, *name) != (Pair::SpoiledAndSound, "failures") {
                tally.add(measure(&views[0]), measure(&views[1]));
            }
        }
        self.rounds += 1;
        for view in views {
            self.attempts += view.attempts();
            self.failures += view.failures;
            self.visits_with_further_sums += usize::from(view.saw_further_sums);
            self.reuses += usize::from(view.reuses_randomness());
        }
    }

    fn place(&self) -> String {
        format!("{} {} {}", word(self.route), word(self.pair), word(self.condition))
    }
}

impl Report {
    /// Each comparison is tested alone, for leaks that one condition provokes, and pooled over the conditions, for
    /// faint ones that are always there.
    pub(crate) fn new(comparisons: Vec<Comparison>) -> Self {
        let alone = comparisons.iter().map(|comparison| (comparison.place(), vec![comparison]));
        let groups = comparisons.iter().into_group_map_by(|comparison| (comparison.route, comparison.pair));
        let pooled = groups.into_iter().sorted_by_key(|&(key, _)| key).filter(|(_, group)| group.len() > 1);
        let pooled = pooled.map(|((route, pair), group)| (format!("{} {} pooled", word(route), word(pair)), group));
        let mut tests = Vec::new();
        for (place, group) in alone.chain(pooled) {
            let (is_pooled, rounds) = (group.len() > 1, group.iter().map(|comparison| comparison.rounds).sum());
            for (at, (feature, _)) in FEATURES.into_iter().enumerate() {
                let mut tally = Tally::default();
                group.iter().for_each(|comparison| tally.merge(&comparison.tallies[at]));
                tests.push(Test { place: place.clone(), is_pooled, rounds, feature, tally });
            }
        }
        Self { comparisons, tests }
    }

    pub fn alarms(&self) -> Vec<Alarm> {
        let told_apart = self.tests.iter().filter(|test| test.tally.p_value() <= self.threshold());
        let reused = self.comparisons.iter().filter(|comparison| comparison.reuses > 0).map(|comparison| Alarm {
            feature: "reused randomness",
            evidence: format!("{}: {} visits reused randomness", comparison.place(), comparison.reuses),
        });
        told_apart.map(|test| Alarm { feature: test.feature, evidence: test.to_string() }).chain(reused).collect()
    }

    /// With too few rounds not even a perfect guesser could raise an alarm.
    pub fn is_conclusive(&self) -> bool {
        self.tests.iter().all(|test| noticeable_accuracy(test.rounds, self.threshold()).is_some())
    }

    fn threshold(&self) -> f64 {
        FALSE_ALARM_RATE / self.tests.len() as f64
    }

    fn write_power(&self, f: &mut fmt::Formatter, is_pooled: bool) -> fmt::Result {
        let tests = || self.tests.iter().filter(|test| test.is_pooled == is_pooled);
        let Some(rounds) = tests().map(|test| test.rounds).min() else { return Ok(()) };
        let scope = if is_pooled { "pooled over the conditions" } else { "under one condition" };
        let Some(accuracy) = noticeable_accuracy(rounds, self.threshold()) else {
            return writeln!(
                f,
                "Power {scope}: none. {rounds} rounds are too few to raise an alarm; give more --rounds."
            );
        };
        writeln!(f, "Power {scope}, {rounds} rounds or more:")?;
        writeln!(f, "  a guess that is right in {:.1}% of rounds is caught 99 times in 100", 100.0 * accuracy)?;
        for feature in ["time from the last reply to the query", "time from the last reply to closing"] {
            let tallies = tests().filter(|test| test.feature == feature).map(|test| &test.tally);
            let shifts = tallies.filter_map(|tally| tally.noticeable_shift(self.threshold()));
            let shifts = shifts.map(|seconds| 1e3 * seconds).sorted_by(f64::total_cmp).collect_vec();
            let [best, median, worst] = [0, shifts.len() / 2, shifts.len() - 1].map(|at| shifts[at]);
            writeln!(f, "  {feature}: {median:.3} ms more for one target would show ({best:.3} to {worst:.3} ms)")?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let visits: usize = self.comparisons.iter().map(|comparison| 2 * comparison.rounds).sum();
        let (tests, threshold, alarms) = (self.tests.len(), self.threshold(), self.alarms());
        writeln!(f, "{visits} visits, {} comparisons, {tests} tests.", self.comparisons.len())?;
        writeln!(f, "False alarms: at most {FALSE_ALARM_RATE:e} a run, so a test must reach p = {threshold:.1e}.")?;
        self.write_power(f, false)?;
        self.write_power(f, true)?;
        alarms.iter().try_for_each(|alarm| writeln!(f, "LEAK {}", alarm.evidence))?;
        match self.tests.iter().min_by(|one, other| one.tally.p_value().total_cmp(&other.tally.p_value())) {
            Some(closest) if alarms.is_empty() => write!(f, "No leak found. The closest call was {closest}."),
            _ => write!(f, "{} alarms.", alarms.len()),
        }
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { rounds, attempts, failures, .. } = self;
        write!(f, "{:<58} {} visits, {attempts} attempts, {failures} failed", self.place(), 2 * rounds)
    }
}

impl fmt::Display for Test {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Self { place, feature, tally, .. }, (wins, losses)) = (self, self.tally.wins_and_losses());
        write!(f, "{place}: {feature}, {wins} rounds to {losses}, p = {:.1e}", tally.p_value())
    }
}

fn word(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().to_owned()
}
