//! Commands that find a folder in another's hands, or are asked to wait long.

use std::fs::{self, File};
use std::process::Stdio;

use crate::{Running, User, eventually};

#[test]
fn a_command_that_waits_for_a_folder_says_so_or_gives_up() {
    let user = User::with_library(1);
    let start = |arguments: &[&str]| {
        let said = File::create(user.path("said")).unwrap();
        Running(user.command(arguments).stdout(Stdio::null()).stderr(said).spawn().unwrap())
    };
    let has_said = |words| String::from_utf8_lossy(&user.read("said")).contains(words);

    // `up` holds the tenant's folder.
    let issuing = start(&["tenant", "--dir", &user.library(""), "issue", "ada", "-o", "ada.toml"]);
    eventually("it says what it waits for", || has_said("Waiting for another command"));
    drop(issuing);

    user.run(&["node", "wait", &user.library("nodes/server-00"), "--for", "500000000000years"]).succeeds();

    // As a `get` that is suspended at the wrong moment does.
    user.run(&["--state", "device", "ls"]).succeeds();
    let state = File::open(fs::read_dir(user.path("device")).unwrap().next().unwrap().unwrap().path()).unwrap();
    state.lock().unwrap();
    let mut getting = start(&["--state", "device", "get", "doc-000000"]);
    eventually("it gives up", || getting.0.try_wait().unwrap().is_some());
    assert!(has_said("another process is using it"));
}
