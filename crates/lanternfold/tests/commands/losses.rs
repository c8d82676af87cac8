//! A stripe that too few disks hold: exporting the rest, and giving it up.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;

use crate::{User, eventually, random_bytes};

#[test]
fn an_export_ends_beside_a_lost_stripe_and_giving_that_up_brings_the_rest_back() {
    let mut user = User::with_library(0);
    let admin = user.library("admin.toml");
    let pieces = |data: &PathBuf| -> BTreeSet<_> {
        let names = fs::read_dir(data).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
        names.filter(|name| name.starts_with("piece-")).collect()
    };
    let servers: Vec<_> = user.nodes().into_iter().filter(|node| node.role == "server").map(|node| node.data).collect();
    let put = |name: &str, bytes: Vec<u8>, stripes: usize| {
        user.write(name, bytes);
        user.run(&["put", name]).succeeds();
        eventually("every server has it", || servers.iter().all(|data| pieces(data).len() == stripes));
        pieces(&servers[0])
    };
    let sound = put("ruling", b"Dismissed.".into(), 1);
    let lost = put("brief", random_bytes(50_000), 2).difference(&sound).next().unwrap().clone();
    user.run(&["--profile", &admin, "give-up", "--yes"]).succeeds();
    user.stop(Signal::TERM);
    servers[..17].iter().for_each(|data| fs::remove_file(data.join(&lost)).unwrap());
    let _running: Vec<_> = user.nodes().iter().map(|node| node.start_again()).collect();
    let give_up = |words: &[&str]| user.run(&[&["--profile", &admin, "give-up"], words].concat());
    eventually("the loss is named", || give_up(&[]).0.stdout == b"lost\tbrief\n");
    eventually("writes go on", || user.run(&["put", "ruling", "--name", "first"]).0.status.success());

    let mut export = user.command(&["--profile", &admin, "export", "backup"]);
    let mut export = export.stderr(fs::File::create(user.path("said")).unwrap()).spawn().unwrap();
    let mut names = (0..).map(|number| format!("upload-{number}"));
    eventually("the export ends", || {
        user.run(&["put", "ruling", "--name", &names.next().unwrap()]);
        export.try_wait().unwrap().is_some()
    });
    assert_eq!(export.wait().unwrap().code(), Some(4));
    assert!(String::from_utf8(user.read("said")).unwrap().contains("missing\tbrief\n"));
    assert!(user.path("backup/index.partial.jsonl").exists() && !user.path("backup/index.jsonl").exists());
    assert_eq!(user.read("backup/documents/ruling"), b"Dismissed.");

    user.run(&["give-up", "--yes"]).fails(6, &["admin"]);
    assert_eq!(give_up(&["--yes"]).lines(), ["lost\tbrief"]);
    eventually("the rest is read", || user.run(&["get", "ruling"]).0.stdout == b"Dismissed.");
    user.run(&["get", "brief"]).fails(3, &["no such document"]);
}
