//! Failures across slices and replicas. Server `40 * cell + share`; cell `slices * replica + slice`.

use super::*;

#[test]
fn each_slice_survives_six_losses_of_its_own() {
    Trial::run("--seconds 6 --slices 2", "1:kill:0-2,50-52 1:pause:3-5,53-55").assert_nothing_failed();
}

/// Each cell misses uploads on six shares of its own, which must then answer in place of six more.
#[test]
fn laggards_on_different_shares_in_each_cell_fail_no_retrieval() {
    let (first, second) = ("0-5,46-51,92-97,138-143", "24-29,64-69,104-109,144-149");
    let faults = format!("1:pause:{first} 5:resume:{first} 5.2:kill:{second}");
    Trial::run("--seconds 10 --slices 2 --replicas 2", &faults).assert_no_retrieval_failed();
}

#[test]
fn a_whole_replica_cut_off_stops_writes_but_no_retrieval() {
    let trial = Trial::run("--seconds 20 --replicas 2", "2:cut:0-39 9:heal:0-39");
    trial.assert_no_retrieval_failed();
    assert_ne!(trial.summary["writes_refused"], 0);
    trial.assert_service_resumed();
}

/// Each of these servers is, for some writes, the one that its siblings would copy from.
#[test]
fn six_different_losses_in_each_replica_fail_no_write() {
    let faults = "1:kill:0-2,46-48,92-94 1:pause:3-5,49-51,95-97";
    Trial::run("--seconds 6 --replicas 3", faults).assert_nothing_failed();
}
