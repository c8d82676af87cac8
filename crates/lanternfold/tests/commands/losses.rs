//! A stripe that too few disks hold: exporting the rest, and giving it up.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;

use crate::long::pdf;
use crate::{SLOT_BYTES, User, eventually, free_ports, random_bytes};

/// Documents that each fill a seat of the first stripe, so that others must lie in a second.
fn fill_seats(user: &User, seats: usize) {
    (0..seats).for_each(|seat| user.write(&format!("fillers/filler-{seat:02}"), random_bytes(SLOT_BYTES)));
    user.run(&["put", "fillers"]).succeeds();
}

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
    fill_seats(&user, 23);
    let sound = put("ruling", b"Dismissed.".into(), 1);
    let lost = put("brief", random_bytes(SLOT_BYTES), 2).difference(&sound).next().unwrap().clone();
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

#[test]
fn the_text_of_a_lost_pdf_is_named_and_can_be_restored() {
    let mut user = User::new();
    user.up(&["--documents", "0", "--long-documents", "--port", &free_ports()]);
    let admin = user.library("admin.toml");
    user.write("ruling.pdf", pdf("Dismissed.", 2 * SLOT_BYTES));
    let named = "lost\truling.pdf\nolder\truling.pdf.txt\n";
    user.run(&["put", "ruling.pdf"]).succeeds();
    let text = user.run(&["get", "ruling.pdf.txt"]).bytes().to_vec();
    let servers: Vec<_> = user.nodes().into_iter().filter(|node| node.role == "server").map(|node| node.data).collect();
    user.stop(Signal::TERM);
    // The PDF's wide row.
    for file in servers[..17].iter().flat_map(|data| fs::read_dir(data).unwrap()).map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("volume-") && file.metadata().unwrap().len() > 200_000 {
            fs::remove_file(file.path()).unwrap();
        }
    }
    let _running: Vec<_> = user.nodes().iter().map(|node| node.start_again()).collect();
    let as_admin = |words: &[&str]| user.run(&[&["--profile", &admin], words].concat());
    eventually("both are named", || as_admin(&["give-up"]).0.stdout == named.as_bytes());
    eventually("writes go on", || user.run(&["rm", "nothing"]).0.status.code() == Some(3));

    assert_eq!(as_admin(&["give-up", "--yes"]).lines(), Vec::from_iter(named.lines()));
    eventually("the text is gone", || user.run(&["get", "ruling.pdf.txt"]).0.status.code() == Some(3));
    as_admin(&["restore", "ruling.pdf.txt"]).succeeds();
    eventually("it is back", || user.run(&["get", "ruling.pdf.txt"]).0.stdout == text);
}
