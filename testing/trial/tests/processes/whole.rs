//! A library as the run of ten million has it: large, with long documents and an index of noise.

use lanternfold_history::{Action, Outcome};

use super::*;

#[test]
fn long_reads_and_searches_of_a_generated_library_bring_its_bytes_while_it_is_written() {
    let (_turn, history) = (turn(), tempfile::NamedTempFile::new().unwrap());
    let library =
        "--documents 9000 --sizes stored --slot-bytes 8192 --long-documents --index-bytes 2000 --large-from 9";
    let load = "--rate 8 --writes 2 --long-reads 1 --searches 1 --seconds 6 --clients 8 --readers 2 --seed 1";
    let mut run = command(&format!("run {library} {load} --within-capacity --program {TRIAL} --history"));
    let summary = summary(&run.arg(history.path()).output().unwrap());
    assert_eq!((&summary["violations"], &summary["refused"]), (&0.into(), &0.into()));

    let history = read_history(history.path());
    let brought = |op: &Operation| matches!(op.outcome, Outcome::Read { value: Some(_), .. });
    let is_long = |op: &Operation| op.action == Action::GetLong && history.long.contains_key(&op.name);
    assert!(history.operations.iter().any(|op| is_long(op) && brought(op)));
    assert!(summary["waits_by"]["search"]["count"].as_u64() > Some(0));
}
