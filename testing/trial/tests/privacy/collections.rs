//! Reads in a reader's own collection, in everybody's, and in one of which it is no member.

use lanternfold_planted::*;
use lanternfold_wiretap::Condition::*;

use super::*;

fn with_collections(test: impl FnOnce(&Stage)) {
    let _turn = turn();
    test(&Stage::start_with_collections(Path::new(TRIAL)).unwrap());
}

#[test]
fn nothing_shows_which_collection_is_read_or_whether_by_a_member() {
    with_collections(|stage| {
        let (pairs, conditions) =
            (vec![Pair::TwoCollections, Pair::MemberAndStranger], vec![Healthy, Refusals, OpenReader]);
        let report = Experiment { rounds: 48, pairs, conditions, ..Experiment::default() }.run(stage, |_| {}).unwrap();
        println!("{report}");
        assert!(report.is_conclusive() && report.alarms().is_empty());
        report.comparisons.iter().for_each(assert_condition_had_its_effect);
    });
}

#[test]
#[ignore = "needs the planted build"]
fn every_planted_leak_of_a_collection_is_caught() {
    with_collections(|stage| {
        let caught =
            |bug, pair, feature| crate::planted::assert_caught(stage, bug, Route::Relayed, pair, Healthy, feature);
        caught(NO_QUERY_WITHOUT_THE_KEY, Pair::MemberAndStranger, "queries");
        caught(DELAY_BY_COLLECTION, Pair::TwoCollections, "time from connecting to the query");
    });
}
