//! Failures of servers, relays and librarians.

use lanternfold_history::{Action, Outcome, Refusal};

use super::*;

#[test]
fn six_servers_down_in_any_mix_fail_nothing() {
    let faults = "1:kill:0,39 1:pause:7,8 1:cut:20,31 6:start:0,39 6:resume:7,8 6:heal:20,31";
    Trial::run("--seconds 8", faults).assert_nothing_failed();
}

#[test]
fn six_servers_down_fail_nothing_for_a_reader_without_a_relay() {
    Trial::run("--seconds 6 --direct", "1:kill:1,2 1:pause:3,4 1:cut:5,6").assert_nothing_failed();
}

#[test]
fn six_servers_and_a_relay_down_fail_nothing_through_the_fronts() {
    let faults =
        "1:kill:0,39 1:pause:7,8 1:cut:20,31 2:kill:relay0 4:start:relay0 6:cut:relay1 8:heal:relay1 10:pause:relay2";
    Trial::run("--seconds 12 --web --relays 3", faults).assert_nothing_failed();
}

/// Six are down in a mix, and a seventh from 2 s to 11 s.
fn a_seventh(fault: &str, undo: &str) {
    let faults = format!("1:kill:0,1 1:pause:2,3 1:cut:4,5 2:{fault}:6 11:{undo}:6");
    let trial = Trial::run("--seconds 22", &faults);
    let [.., struck, undone] = &trial.history.faults[..5] else { unreachable!() };
    for operation in trial.begun_between(struck.done, undone.began - 5 * SECOND) {
        // Until the loss is noticed, a retrieval may complete from narrower sums. The trial checks that it is right.
        let may_complete = operation.is_get() && operation.called < struck.done + 2 * SECOND;
        assert!(may_complete || !operation.is_answered(), "{operation:?}");
        assert!(operation.returned - operation.called <= 5 * SECOND, "{operation:?}");
        assert!(!matches!(operation.outcome, Outcome::Refused { why: Refusal::Overload, .. }), "{operation:?}");
    }
    trial.assert_service_resumed();
}

#[test]
fn a_seventh_killed_brings_prompt_refusals_until_it_starts() {
    a_seventh("kill", "start");
}

#[test]
fn a_seventh_paused_brings_prompt_refusals_until_it_resumes() {
    a_seventh("pause", "resume");
}

#[test]
fn a_seventh_cut_off_brings_prompt_refusals_until_it_is_healed() {
    a_seventh("cut", "heal");
}

/// At each move only 28 servers hold the latest uploads, and 34 must answer.
#[test]
fn an_outage_that_moves_fails_no_retrieval() {
    let faults = "1:kill:0-5  5:start:0-5 5.2:pause:6-11  9:resume:6-11 9.2:cut:12-17  13:heal:12-17 13.2:kill:18-23";
    Trial::run("--seconds 17", faults).assert_no_retrieval_failed();
}

#[test]
fn wiped_servers_rebuild_and_then_stand_in_for_six_others() {
    Trial::run("--seconds 12", "1:wipe:0-5 3:start:0-5 9:kill:6-11").assert_nothing_failed();
}

#[test]
fn nothing_acknowledged_is_lost_when_everything_is_killed_at_once() {
    let faults = "3:kill:0-39,relay0,librarian0 4:start:0-39,relay0,librarian0";
    Trial::run("--seconds 17 --relays 1", faults).assert_service_resumed();
}

#[test]
fn losing_a_relay_fails_nothing() {
    let faults = "1:kill:relay0 3:start:relay0  5:pause:relay1 8:resume:relay1  10:cut:relay0";
    Trial::run("--seconds 14 --relays 2", faults).assert_nothing_failed();
}

#[test]
fn long_documents_are_whole_or_absent_while_servers_and_a_librarian_fail() {
    let faults =
        "1:kill:0,39 1:pause:7,8 1:cut:20,31 3:kill:librarian0 6:start:0,39,librarian0 6:resume:7,8 6:heal:20,31";
    let trial = Trial::run("--seconds 20 --seed 1 --long-documents --librarians 2", faults);
    trial.assert_no_retrieval_failed();
    let operations = || trial.history.operations.iter();
    let is_long = |digest| operations().any(|put| put.action == Action::PutLong(digest));
    assert!(operations().any(|get| matches!(get.outcome, Outcome::Read { value: Some(read), .. } if is_long(read))));
    assert!(operations().any(|get| matches!(get.outcome, Outcome::Long { .. })));
}

#[test]
fn open_readers_see_every_acknowledged_write_while_servers_a_relay_and_a_librarian_fail() {
    let faults = "4:pause:0-5,relay0 9:resume:0-5,relay0 12:kill:librarian0";
    let trial = Trial::run("--seconds 18 --seed 1 --settling-ms 1000 --warm-reads 1 --relays 2 --librarians 2", faults);
    trial.assert_no_retrieval_failed();
}
