//! Libraries with enough stripes for their shards to be packed.

use super::*;

/// Runs one of 200 stripes, and returns how many nodes of this role have packed some of them.
fn run_packed(arguments: &str, faults: &str, role: &str) -> (Trial, usize) {
    let (_turn, folder) = (turn(), tempfile::tempdir().unwrap());
    let (dir, history) = (folder.path().join("library"), folder.path().join("history"));
    let library = "--documents 4800 --slot-bytes 3456 --sizes full --settling-ms=0";
    let load = "--rate 12 --writes 4 --clients 8 --readers 2 --within-capacity --timeline";
    let mut run = command(&format!("run {library} {load} {arguments}"));
    run.args(faults.split_whitespace().flat_map(|fault| ["--fault", fault]));
    let output = run.arg("--dir").arg(&dir).arg("--history").arg(&history).output().unwrap();
    let trial = Trial { summary: summary(&output), history: read_history(&history) };
    assert_eq!(trial.summary["violations"], 0);
    let logs = std::fs::read_dir(dir.join("logs")).unwrap().map(|log| log.unwrap().path());
    let logs = logs.filter(|log| log.file_name().unwrap().to_string_lossy().starts_with(role));
    (trial, logs.filter(|log| std::fs::read_to_string(log).unwrap().contains("packed more of the shard")).count())
}

/// Those that come back empty are rebuilt from pieces that their peers read back out of packs.
#[test]
fn packed_servers_answer_take_writes_and_rebuild_one_another() {
    let (trial, packed) = run_packed("--seconds 8", "1:wipe:0-1 1:kill:2-5 2:start:0-5", "server");
    trial.assert_nothing_failed();
    assert!(packed >= 38, "only {packed} servers packed");
}

#[test]
fn workers_pack_their_parts() {
    let (trial, packed) = run_packed("--seconds 5 --workers 1", "1:kill:0-5", "worker");
    trial.assert_nothing_failed();
    assert!(packed >= 34, "only {packed} workers packed");
}
