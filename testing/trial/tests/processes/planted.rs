//! The checkers' silence means something only because they catch these.

use lanternfold_planted::{EARLY_ACKNOWLEDGMENT, LYING_SERVER, STALE_PIN, WRONG_SNAPSHOT};

use super::*;

fn assert_caught(bug: &str, promises: &[&str]) {
    let summary = Trial::with_bug(bug, "--seconds 8", "").summary;
    for promise in promises {
        assert!(summary["violations_by"][promise].as_u64() > Some(0), "{bug} was not caught breaking {promise}");
    }
}

#[test]
#[ignore = "needs the planted build"]
fn an_early_acknowledgment_is_caught() {
    assert_caught(EARLY_ACKNOWLEDGMENT, &["visibility"]);
}

#[test]
#[ignore = "needs the planted build"]
fn a_stale_pin_is_caught() {
    assert_caught(STALE_PIN, &["visibility", "linearizable"]);
}

#[test]
#[ignore = "needs the planted build"]
fn an_answer_from_the_wrong_snapshot_is_caught() {
    assert_caught(WRONG_SNAPSHOT, &["exact_bytes"]);
}

#[test]
#[ignore = "needs the planted build"]
fn retrievals_that_fail_with_every_server_up_are_caught() {
    assert_caught(LYING_SERVER, &["completion"]);
}
