//! Failures that no trace can express: of librarians, the register, disks and clocks. Each test runs real processes
//! under the trial's load, waits for what it needs to see rather than for a time, and has the history judged.

mod disks;
mod etcd;
mod librarians;
mod readers;
mod register;
mod scene;
mod space;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use lanternfold_history::{FaultKind::*, History, Node, Operation, Outcome};
use lanternfold_testbed::local::Plan;
use lanternfold_trial::trace::Verb;
use tokio::time::{Instant, sleep};

use crate::etcd::Etcd;
use crate::scene::Scene;

const PUT: Verb = Verb::Put { size: 3000 };

/// Polls for something that must come about. The limit only ends a test that has already failed.
async fn until(what: &str, mut happened: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while !happened().await {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        sleep(Duration::from_millis(100)).await;
    }
}

fn servers(indices: impl IntoIterator<Item = usize>) -> Vec<Node> {
    indices.into_iter().map(Node::Server).collect()
}

fn assert_no_retrieval_failed(history: &History) {
    for get in history.operations.iter().filter(|operation| operation.is_get()) {
        assert!(matches!(get.outcome, Outcome::Read { .. }), "{get:?}");
    }
}

fn assert_nothing_failed(history: &History) {
    assert_no_retrieval_failed(history);
    for write in history.operations.iter().filter(|operation| !operation.is_get()) {
        assert!(write.is_acknowledged(), "{write:?}");
    }
}

/// Runs a helping program, and returns what it printed.
fn run(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}; scripts/test installs it"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Makes `to` a copy of `from`, whatever it held.
fn copy_folder(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    run(Command::new("cp").arg("-a").arg(from).arg(to));
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// In place, as rot would. Does nothing if the file has just been removed.
fn flip_a_bit(path: &Path) {
    use std::os::unix::fs::FileExt;
    let Ok(file) = fs::File::options().read(true).write(true).open(path) else { return };
    let (middle, mut byte) = (file.metadata().unwrap().len() / 2, [0]);
    file.read_exact_at(&mut byte, middle).unwrap();
    file.write_all_at(&[byte[0] ^ 0x10], middle).unwrap();
}
