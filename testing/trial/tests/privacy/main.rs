//! Promise 1 on the wire, with real readers, nodes and sockets.

mod collections;
mod history;
mod interfaces;
mod long;
mod look_ups;
mod planted;
mod relay;
mod text;
mod theft;

use std::path::Path;
use std::process::Command;
use std::sync::{Mutex, MutexGuard, PoisonError};

use lanternfold_scheme::Scheme;
use lanternfold_wiretap::{Comparison, Condition, Experiment, Pair, Report, Route, Stage};

const TRIAL: &str = env!("CARGO_BIN_EXE_lanternfold-trial");

/// One library at a time: each is over 40 processes.
fn turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

fn with_stage(test: impl FnOnce(&Stage)) {
    let _turn = turn();
    test(&Stage::start(Path::new(TRIAL), Stage::SMALL_SLOT_BYTES).unwrap());
}

#[test]
fn four_servers_and_the_relay_cannot_tell_any_two_targets_apart() {
    with_stage(|stage| {
        let everything = Experiment { rounds: 48, ..Experiment::default() };
        let report = everything.run(stage, |comparison| println!("{comparison}")).unwrap();
        println!("{report}");
        assert!(report.is_conclusive() && report.alarms().is_empty());
        report.comparisons.iter().for_each(assert_condition_had_its_effect);
    });
}

/// Liars can make correction quicker for one seat, by milliseconds for a slot of the usual size.
#[test]
fn a_server_that_hangs_up_on_a_decoding_reader_learns_nothing_from_its_reaction() {
    let _turn = turn();
    let report = time_hang_ups(&Stage::start(Path::new(TRIAL), Scheme::default().slot_bytes).unwrap(), 200);
    assert!(report.is_conclusive() && report.alarms().is_empty() && report.comparisons[0].failures > 200);
}

fn time_hang_ups(stage: &Stage, rounds: usize) -> Report {
    let (pairs, conditions) = (vec![Pair::FirstAndLastSlot], vec![Condition::ServersTimeAHangUp]);
    let experiment = Experiment { rounds, pairs, conditions, readers: Some(2), ..Experiment::default() };
    experiment.run(stage, |_| {}).inspect(|report| println!("{report}")).unwrap()
}

/// By wide margins, as a busy machine adds retries and refusals of its own.
fn assert_condition_had_its_effect(comparison: &Comparison) {
    use Condition::*;
    let &Comparison { route, condition, pair, rounds, attempts, failures, visits_with_further_sums, .. } = comparison;
    let visits = 2 * rounds;
    let had_effect = match (condition, route) {
        _ if pair == Pair::FirstReadAndReread => attempts > visits,
        (Healthy | SixDown | OpenReader, _) if pair == Pair::SpoiledAndSound => failures > rounds / 2,
        (FewWhole, Route::Relayed) if pair == Pair::SpoiledAndSound => failures > rounds / 2,
        (FewWhole, _) => attempts > visits * 3 / 2 && failures < visits / 2,
        (FewerAtHand, _) => visits_with_further_sums > visits / 10 && failures < visits * 3 / 4,
        (RelayTakesEverySum, _) => visits_with_further_sums > rounds && failures < visits * 3 / 4,
        (Refusals, _) | (Timeouts, Route::Relayed) => attempts > visits,
        (Healthy | SixDown | OpenReader | Timeouts, _) => failures < visits,
        _ => failures > rounds,
    };
    assert!(had_effect, "{comparison}");
}

#[test]
#[ignore = "needs the planted build"]
fn the_command_exits_with_1_for_a_leak_and_with_2_if_it_could_not_have_found_one() {
    let _turn = turn();
    let exit_code = |rounds: &str, bug: &str| {
        let mut command = Command::new(TRIAL);
        command.args("privacy --route relayed --condition healthy --pair first-and-last-slot --rounds".split(' '));
        command.arg(rounds).env("LANTERNFOLD_PLANT", bug).status().unwrap().code()
    };
    assert_eq!(exit_code("10", ""), Some(2));
    assert_eq!(exit_code("64", lanternfold_planted::LOW_DEGREE), Some(1));
}

/// The servers are to have this bug, so it is switched on through the environment that they inherit.
#[test]
#[ignore = "needs the planted build"]
fn a_relay_that_takes_every_sum_catches_servers_that_give_all_widths_one_mask() {
    let _turn = turn();
    let arguments = "privacy --route relayed --condition relay-takes-every-sum --pair empty-and-full --rounds 64";
    let mut command = Command::new(TRIAL);
    let output =
        command.args(arguments.split(' ')).env("LANTERNFOLD_PLANT", lanternfold_planted::ONE_MASK).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.lines().any(|line| line.starts_with("LEAK") && line.contains("masks would cancel")), "{report}");
}

/// Both ends derive the masks, so the servers must have this bug too.
#[test]
#[ignore = "needs the planted build"]
fn a_relay_that_alters_the_aim_catches_masks_that_do_not_depend_on_it() {
    let _turn = turn();
    let arguments = "privacy --route relayed --condition relay-alters-the-aim --pair present-and-missing --rounds 64";
    let mut command = Command::new(TRIAL);
    command.args(arguments.split(' ')).env("LANTERNFOLD_PLANT", lanternfold_planted::UNBOUND_AIM);
    let report = String::from_utf8_lossy(&command.output().unwrap().stdout).into_owned();
    assert!(report.lines().any(|line| line.starts_with("LEAK") && line.contains("failures")), "{report}");
}
