//! A server that is given the wrong folder.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::io::Read;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::{Node, Running, User, eventually};

fn contents(folder: &Path) -> BTreeMap<OsString, Vec<u8>> {
    let files = fs::read_dir(folder).unwrap().map(Result::unwrap);
    files.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect()
}

fn first_server_of(user: &mut User) -> Node {
    let server = user.nodes().remove(0);
    user.stop(Signal::TERM);
    server
}

/// What it says as it refuses to start.
fn refusal_of(server: &Node) -> String {
    let command = Command::new(&server.command[0]).args(&server.command[1..]).stderr(Stdio::piped()).spawn();
    let (mut running, mut said) = (Running(command.unwrap()), String::new());
    eventually("the server refuses its folder", || running.0.try_wait().unwrap().is_some());
    running.0.stderr.take().unwrap().read_to_string(&mut said).unwrap();
    said
}

#[test]
fn another_librarys_folder_is_refused_untouched_even_without_its_mark_or_its_heads() {
    let mut other = User::with_library(3);
    let theirs = first_server_of(&mut other).data;
    let mut user = User::with_library(3);
    let server = first_server_of(&mut user);
    fs::remove_dir_all(&server.data).unwrap();
    fs::rename(theirs, &server.data).unwrap();

    for (lost, words) in [("nothing", "another library"), ("library-", "nothing in it"), ("head-", "nothing in it")] {
        let names = contents(&server.data).into_keys().filter(|name| name.to_str().unwrap().starts_with(lost));
        names.for_each(|name| fs::remove_file(server.data.join(name)).unwrap());
        let before = contents(&server.data);
        let said = refusal_of(&server);
        assert!(said.contains(words) && said.contains("nothing was changed"), "{said}");
        user.run(&["node", "discard", server.command.last().unwrap()]).fails(2, &["not marked as this server's"]);
        assert!(contents(&server.data) == before);
    }
}
