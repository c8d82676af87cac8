//! Searches of the text for rare, common, absent and many words.

use lanternfold_planted::*;
use lanternfold_wiretap::Condition::*;

use super::*;

fn with_text(test: impl FnOnce(&Stage)) {
    let _turn = turn();
    test(&Stage::start_with_text(Path::new(TRIAL)).unwrap());
}

#[test]
fn no_search_of_the_text_can_be_told_from_another() {
    with_text(|stage| {
        let conditions = vec![Healthy, OpenReader, RelaySpoilsOneSlot, HastyReader];
        let experiment = Experiment { rounds: 48, conditions, ..Experiment::default() };
        let report = experiment.run(stage, |comparison| println!("{comparison}")).unwrap();
        println!("{report}");
        assert!(report.is_conclusive() && report.alarms().is_empty());
        for comparison @ &Comparison { condition, rounds, attempts, failures, .. } in &report.comparisons {
            let is_spoiled = condition == RelaySpoilsOneSlot;
            assert!(attempts > 16 * rounds && (failures > rounds) == is_spoiled, "{comparison}");
        }
    });
}

#[test]
fn nothing_shows_that_a_documents_stripe_has_another_place_than_its_number() {
    let _turn = turn();
    let stage = Stage::start_with_a_displaced_stripe(Path::new(TRIAL)).unwrap();
    let (pairs, conditions) = (vec![Pair::OwnAndOtherPlace], vec![Healthy]);
    let report = Experiment { rounds: 48, pairs, conditions, ..Experiment::default() }.run(&stage, |_| {}).unwrap();
    assert!(report.is_conclusive() && report.alarms().is_empty(), "{report}");
    report.comparisons.iter().for_each(assert_condition_had_its_effect);
    let targets = [&stage.names.first, &stage.names.displaced];
    assert_eq!(targets.map(|name| stage.is_at_its_own_place(name).unwrap()), [true, false]);
}

#[test]
#[ignore = "needs the planted build"]
fn every_planted_leak_of_a_search_is_caught() {
    with_text(|stage| {
        let caught = |bug, pair, condition, feature| {
            crate::planted::assert_caught(stage, bug, Route::Relayed, pair, condition, feature)
        };
        caught(ONLY_NEEDED_BLOCKS, Pair::OneAndManyWords, Healthy, "queries");
        caught(UNCHECKED_EMPTY_BLOCKS, Pair::OneAndManyWords, RelaySpoilsOneSlot, "failures");
        caught(SLOW_RANKING, Pair::RareAndCommonWord, HastyReader, "time from the last reply to closing");
        caught(SLOW_RANKING, Pair::CommonAndRarePhrase, HastyReader, "time from the last reply to closing");
        caught(REUSED_PADS, Pair::CommonAndAbsentWord, Healthy, "reused randomness");
    });
}

#[test]
fn nor_can_one_without_a_listing_by_its_round_of_records() {
    let _turn = turn();
    let stage = Stage::start_large_with_text(Path::new(TRIAL)).unwrap();
    let (conditions, pairs) =
        (vec![Healthy, RelaySpoilsOneSlot], vec![Pair::CommonAndAbsentWord, Pair::CommonAndRarePhrase]);
    let experiment =
        Experiment { rounds: 48, conditions, pairs, routes: vec![Route::Relayed], ..Experiment::default() };
    let report = experiment.run(&stage, |comparison| println!("{comparison}")).unwrap();
    assert!(report.is_conclusive() && report.alarms().is_empty(), "{report}");
    for comparison @ &Comparison { condition, rounds, attempts, failures, .. } in &report.comparisons {
        // A first round that is spoiled is followed by the second all the same.
        assert!(attempts >= 2 * 36 * rounds && (failures > rounds) == (condition != Healthy), "{comparison}");
    }
}

#[test]
#[ignore = "needs the planted build"]
fn every_planted_leak_of_the_round_of_records_is_caught() {
    let _turn = turn();
    let stage = Stage::start_large_with_text(Path::new(TRIAL)).unwrap();
    for (bug, feature) in
        [(RECORDS_ONLY_IF_FOUND, "queries"), (RECORDS_WHEN_RANKED, "time from the first query to the last")]
    {
        crate::planted::assert_caught(&stage, bug, Route::Relayed, Pair::CommonAndAbsentWord, Healthy, feature);
    }
}
