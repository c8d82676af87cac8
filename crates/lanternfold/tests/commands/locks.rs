//! Commands that find a folder in another's hands, or are asked to wait long.

use std::fs::{self, File};
use std::process::Stdio;

use crate::{Running, User, eventually};

#[test]
fn a_command_that_waits_for_a_folder_says_so_and_a_read_waits_for_none() {
    let user = User::with_library(1);
    let start = |arguments: &[&str]| {
        let said = File::create(user.path("said")).unwrap();
        Running(user.command(arguments).stdout(Stdio::null()).stderr(said).spawn().unwrap())
    };
    let has_said = |words| String::from_utf8_lossy(&user.read("said")).contains(words);

    let issuing = start(&["tenant", "--dir", &user.library(""), "issue", "ada", "-o", "ada.toml"]);
    eventually("it does not wait for a folder that it could never use", || has_said("was made by `up`"));
    drop(issuing);

    user.command(&["tenant", "init", "Test"]).env("LANTERNFOLD_PASSPHRASE", "only for this test").output().unwrap();
    let tenants = File::open(user.path("tenant")).unwrap();
    tenants.lock().unwrap();
    let issuing = start(&["tenant", "issue", "ada", "-o", "ada.toml"]);
    eventually("it says what it waits for", || has_said("Waiting for another command"));
    drop(issuing);

    user.run(&["node", "wait", &user.library("nodes/server-00"), "--for", "500000000000years"]).succeeds();

    // A device's folder has no lock to wait for, so a suspended command holds up no other.
    user.run(&["--state", "device", "ls"]).succeeds();
    let state = File::open(fs::read_dir(user.path("device")).unwrap().next().unwrap().unwrap().path()).unwrap();
    state.lock().unwrap();
    user.run(&["--state", "device", "get", "doc-000000"]).succeeds();
}
