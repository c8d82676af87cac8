//! A large library's look-ups, the retrievals that follow them, and retrievals by hints.

use lanternfold_planted::*;
use lanternfold_wiretap::Condition::*;
use lanternfold_wiretap::Pair::*;

use super::*;

fn with_a_large_library(test: impl FnOnce(&Stage)) {
    let _turn = turn();
    test(&Stage::start_large(Path::new(TRIAL)).unwrap());
}

fn assert_silent(stage: &Stage, pairs: &[Pair], conditions: &[Condition]) {
    let experiment =
        Experiment { rounds: 48, pairs: pairs.into(), conditions: conditions.into(), ..Experiment::default() };
    let report = experiment.run(stage, |comparison| println!("{comparison}")).unwrap();
    assert!(report.is_conclusive() && report.alarms().is_empty(), "{report}");
    for comparison @ &Comparison { condition, pair, route, rounds, attempts, failures, .. } in &report.comparisons {
        // A look-up has two queries, and its retrieval one.
        assert_eq!(attempts > 4 * rounds, !pair.is_of_hints(), "{comparison}");
        let must_fail = condition == RelayAimsAtBucketFiller || pair == SpoiledAndSound && route == Route::Relayed;
        assert!(!must_fail || failures > rounds / 2, "{comparison}");
    }
}

#[test]
fn neither_a_look_up_nor_a_stale_hint_tells_two_targets_apart() {
    with_a_large_library(|stage| {
        assert_silent(stage, &[FirstAndLastBucket, PresentAndMissing, SpoiledAndSound, StaleAndFreshHint], &[Healthy]);
        assert_silent(stage, &[HintsOfMissingAndPresent], &[Healthy]);
        assert_silent(stage, &[PresentAndMissing, FourForShortAndLong], &[SixDown]);
    });
}

#[test]
fn nor_does_a_look_up_that_was_sent_ahead_or_spoiled_by_the_relay() {
    with_a_large_library(|stage| {
        assert_silent(stage, &[FirstAndLastBucket, PresentAndMissing, SpoiledAndSound], &[OpenReader]);
        assert_silent(stage, &[FirstAndLastBucket], &[RelayAimsAtBucketFiller]);
    });
}

#[test]
#[ignore = "needs the planted build"]
fn every_planted_leak_of_a_look_up_is_caught() {
    with_a_large_library(|stage| {
        let caught = |bug, pair, condition, feature| {
            crate::planted::assert_caught(stage, bug, Route::Relayed, pair, condition, feature)
        };
        caught(NO_RETRIEVAL_UNLESS_FOUND, PresentAndMissing, Healthy, "queries");
        caught(NO_RETRIEVAL_UNLESS_FOUND, SpoiledAndSound, Healthy, "queries");
        caught(DELAY_IF_FOUND, PresentAndMissing, Healthy, "time from the first query to the last");
        caught(UNCHECKED_BUCKET_FILLER, FirstAndLastBucket, RelayAimsAtBucketFiller, "failures");
        caught(LOOK_UP_IF_STALE, StaleAndFreshHint, Healthy, "queries");
        caught(LOOK_UP_IF_STALE, HintsOfMissingAndPresent, Healthy, "queries");
    });
}
