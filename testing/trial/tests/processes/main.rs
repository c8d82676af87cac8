//! Libraries of real processes under reads and writes. A failure prints the trial's seed and timeline.

mod cluster;
mod outages;
mod packs;
mod planted;
mod sharing;
mod whole;
mod workers;

use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use std::process::{Command, Output};
use std::sync::{Mutex, MutexGuard, PoisonError};

use lanternfold_history::{FaultKind, History, Micros, Operation, SECOND};
use serde_json::Value;

const TRIAL: &str = env!("CARGO_BIN_EXE_lanternfold-trial");

/// Light enough for two busy cores. With so few names and clients, reads keep meeting writes.
const SMALL: &str = "--documents 100 --slot-bytes 8192 --rate 12 --writes 4 --clients 8 --readers 2";

/// One library at a time: each is over 40 processes.
fn turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

fn command(arguments: &str) -> Command {
    let mut command = Command::new(TRIAL);
    command.args(arguments.split_whitespace());
    command
}

/// The last line, once the exit code is seen to agree with it.
fn summary(output: &Output) -> Value {
    let printed = String::from_utf8_lossy(&output.stdout);
    println!("{}{printed}", String::from_utf8_lossy(&output.stderr));
    let summary: Value = serde_json::from_str(printed.lines().last().expect("the trial was made")).unwrap();
    assert_eq!(output.status.code(), Some(if summary["violations"] == 0 { 0 } else { 1 }));
    summary
}

fn read_history(path: &Path) -> History {
    History::read(BufReader::new(File::open(path).unwrap())).unwrap()
}

struct Trial {
    summary: Value,
    history: History,
}

impl Trial {
    /// Runs a small library under these faults, and requires that no promise is broken. Unless the arguments say
    /// otherwise its writes do not wait to settle, so each name must be linearizable.
    fn run(arguments: &str, faults: &str) -> Self {
        let trial = Self::with_bug("", arguments, faults);
        assert_eq!(trial.summary["violations"], 0);
        trial
    }

    fn with_bug(bug: &str, arguments: &str, faults: &str) -> Self {
        let _turn = turn();
        let history = tempfile::NamedTempFile::new().unwrap();
        let mut run = command(&format!("run {SMALL} --within-capacity --timeline {arguments}"));
        run.args((!arguments.contains("--settling-ms")).then_some("--settling-ms=0"));
        run.args(faults.split_whitespace().flat_map(|fault| ["--fault", fault])).args(["--program", TRIAL]);
        let output = run.arg("--history").arg(history.path()).env("LANTERNFOLD_PLANT", bug).output().unwrap();
        Self { summary: summary(&output), history: read_history(history.path()) }
    }

    fn assert_no_retrieval_failed(&self) {
        assert_eq!(self.summary["gets_refused"], 0);
        assert!(self.summary["writes"].as_u64() > self.summary["writes_refused"].as_u64(), "no upload landed");
    }

    fn assert_nothing_failed(&self) {
        self.assert_no_retrieval_failed();
        assert_eq!(self.summary["writes_refused"], 0);
    }

    /// From 5 s after the last fault was undone, or the first server started by it was ready, everything succeeds.
    fn assert_service_resumed(&self) {
        let (ready, done): (Vec<_>, Vec<_>) =
            self.history.faults.iter().partition(|fault| fault.kind == FaultKind::Ready);
        let undone = done.last().unwrap().done;
        let back = ready.iter().map(|fault| fault.done).filter(|at| *at > undone).min().unwrap_or(undone);
        for operation in self.begun_between(back + 5 * SECOND, Micros::MAX) {
            assert!(operation.is_answered(), "{operation:?}");
        }
    }

    /// Some of them are reads and some writes, or the caller would be testing nothing.
    fn begun_between(&self, from: Micros, until: Micros) -> Vec<&Operation> {
        let begun: Vec<_> = self.history.operations.iter().filter(|op| (from..until).contains(&op.called)).collect();
        let reads = begun.iter().filter(|op| op.is_get()).count();
        assert!(0 < reads && reads < begun.len(), "only {reads} reads among {} operations", begun.len());
        begun
    }
}
