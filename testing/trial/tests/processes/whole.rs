//! Libraries that begin with more than short generated documents.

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

#[test]
fn what_an_export_brought_is_no_violation_and_an_empty_library_has_no_such_excuse() {
    cluster::shell(
        r#"up() { lanternfold up --servers 10 --slot-bytes 8192 --no-indexer --port $PORT "$@" >out 2>&1 & UP=$!
            until grep -qs '^ready' out; do kill -0 $UP; sleep 0.1; done; }
        up --dir first --documents 5; lanternfold --profile first/admin.toml export folder; kill $UP; wait $UP; rm out
        up --dir second --from folder
        echo '{"at":0,"client":1,"op":"get","name":"doc-000003"}
            {"at":0,"client":2,"op":"delete","name":"doc-000004"}' >trace
        lanternfold-trial run --profile second/writer.toml --trace trace --readers 1 --history history >report
        grep -q '"completed":2,.*"unexplained_reads":1' report; lanternfold-trial check --complete history
        kill $UP; wait $UP; rm out
        up --dir empty; lanternfold-trial run --profile empty/writer.toml --trace trace --readers 1 --history history
        head -1 history | grep -q '"generated_snapshot":1,'; kill $UP; wait $UP"#,
    );
}
