//! The wiretap's silence means something only if it catches these, each by the sign that gives it away.

use lanternfold_planted::*;
use lanternfold_wiretap::Condition::{self, *};
use lanternfold_wiretap::Pair::{self, *};
use lanternfold_wiretap::Route::{self, *};
use lanternfold_wiretap::{Experiment, Stage};

use crate::{time_hang_ups, with_stage};

#[test]
#[ignore = "needs the planted build"]
fn every_planted_leak_is_caught() {
    with_stage(|stage| {
        for route in [Direct, Relayed] {
            let caught = |bug, pair, condition, feature| assert_caught(stage, bug, route, pair, condition, feature);
            caught(REUSED_RANDOMNESS, FirstAndLastSlot, Refusals, "reused randomness");
            caught(REUSED_PADS, FirstAndLastSlot, Refusals, "reused randomness");
            caught(LOW_DEGREE, FirstAndLastSlot, Healthy, "target by interpolation");
            caught(NO_QUERY_IF_MISSING, PresentAndMissing, Healthy, "queries");
            caught(DELAY_BY_NAME, PresentAndMissing, Healthy, "time from connecting to the query");
            caught(RETRY_AFTER_FAILED_HASH, SpoiledAndSound, SixDown, "queries");
            caught(UNCHECKED_FILLER, FirstAndLastSlot, ServersAimAtFiller, "failures");
            caught(BARE_LONG_AIM, FirstAndLastSlot, FewWhole, "where the aim is least");
            caught(REPARKED_SET, FirstReadAndReread, FewWhole, "reused randomness");
        }
        assert_caught(stage, DELAY_BY_NAME, Relayed, PresentAndMissing, OpenReader, "time from the pin to the query");
        assert_caught(stage, LOW_DEGREE, Relayed, FirstAndLastSlot, OpenReader, "target by interpolation");
        assert_caught(stage, REUSED_RANDOMNESS, Relayed, FirstAndLastSlot, Timeouts, "reused randomness");
        assert_caught(stage, UNCHECKED_FILLER, Relayed, FirstAndLastSlot, RelayAimsAtFiller, "failures");
    });
}

#[test]
#[ignore = "needs the planted build"]
fn a_reader_that_does_not_verify_its_documents_neighbours_is_caught() {
    with_stage(|stage| {
        assert_caught(stage, UNCHECKED_NEIGHBOURS, Direct, Neighbours, ServersAimAtPadding, "failures");
        assert_caught(stage, UNCHECKED_NEIGHBOURS, Relayed, Neighbours, RelayAimsAtPadding, "failures");
    });
}

/// The structure alone must hide decoding, also if that were to take longer for one seat again.
#[test]
#[ignore = "needs the planted build"]
fn uneven_decoding_shows_only_on_a_shared_thread_or_with_an_early_return() {
    with_stage(|stage| {
        let signs = |bug| {
            let _bug = plant(bug);
            time_hang_ups(stage, 64).alarms().iter().map(|alarm| alarm.feature).collect::<Vec<_>>()
        };
        assert_eq!(signs(UNEVEN_DECODING), [""; 0]);
        assert!(signs(DECODING_ON_THE_NETWORK_THREAD).contains(&"time from hanging up to closing"));
        assert!(signs(RETURN_WHEN_DECODED).contains(&"time from the last reply to closing"));
    });
}

pub fn assert_caught(stage: &Stage, bug: &'static str, route: Route, pair: Pair, condition: Condition, feature: &str) {
    let _bug = plant(bug);
    let (pairs, conditions, routes) = (vec![pair], vec![condition], vec![route]);
    let report = Experiment { rounds: 64, pairs, conditions, routes, ..Experiment::default() }.run(stage, |_| {});
    let report = report.unwrap();
    println!("{bug}: {report}");
    assert!(report.alarms().iter().any(|alarm| alarm.feature == feature), "{bug} went unnoticed");
}
