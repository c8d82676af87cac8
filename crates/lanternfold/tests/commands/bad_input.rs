//! Bad input gets exit code 2 and a reason, and changes nothing.

use std::net::TcpListener;

use crate::{Running, SLOT_BYTES, User, eventually, free_ports, random_bytes};

#[test]
fn a_document_over_the_limit_is_named_with_its_size_and_the_rest_of_its_folder_uploads() {
    let user = User::with_library(0);
    user.write("folder/a", "first");
    std::fs::File::create(user.path("folder/huge")).unwrap().set_len(1024 * SLOT_BYTES as u64 + 1).unwrap();
    user.write(&format!("folder/{}", vec!["x".repeat(250); 5].join("/")), "a name that cannot be");
    user.write("folder/z", "last");
    user.run(&["put", "folder"])
        .fails(2, &["huge", "268435457", "268435456", "limit is 1024", "Stored 2", "2 of 4 failed"]);
    assert_eq!(user.run(&["ls"]).lines(), ["a", "z"]);

    user.run(&["put", "folder/huge", "--name", "a"]).fails(2, &["268435457", "268435456"]);
    user.run(&["put", "/dev/zero", "--name", "a"]).fails(2, &["268435456"]);
    assert_eq!(user.run(&["get", "a"]).bytes(), b"first");
}

#[test]
fn bad_names_and_paths_change_nothing() {
    let user = User::with_library(0);
    let snapshot = user.status()["snapshot"].clone();
    user.write("folder/file", "text");
    for (name, reason) in
        [("", "empty"), (&"x".repeat(1025), "1025"), ("line\nbreak", "control"), ("\x1b[2J", "control")]
    {
        user.run(&["put", "folder/file", "--name", name]).fails(2, &[reason]);
        user.run(&["get", name]).fails(2, &[reason]);
        user.run(&["rm", name]).fails(2, &[reason]);
    }
    user.run(&["put", "absent"]).fails(2, &["absent", "No such file"]);
    user.run(&["put", "folder", "--name", "one"]).fails(2, &["single file"]);
    user.run(&["get", "one", "two"]).fails(2, &["-o"]);
    user.run(&["get"]).fails(2, &["Usage"]);
    assert_eq!(user.status()["snapshot"], snapshot);
}

#[test]
fn no_name_escapes_the_folder_that_documents_are_saved_into() {
    let user = User::with_library(1);
    user.write("file", "text");
    let absolute = user.path("escaped").to_str().unwrap().to_owned();
    for name in ["../escaped", "inside/../../escaped", &absolute, ".", "a//b"] {
        user.run(&["put", "file", "--name", name]).succeeds();
        user.run(&["get", "doc-000000", name, "-o", "out"]).fails(2, &["not a path inside a folder", "-o FILE"]);
    }
    assert!(!user.path("escaped").exists() && !user.path("out").exists());
}

#[test]
fn a_damaged_or_missing_profile_is_reported_without_quoting_its_key() {
    let user = User::with_library(0);
    let text = String::from_utf8(user.read(&user.library("writer.toml"))).unwrap();
    let key = text.lines().find_map(|line| line.strip_prefix("secret_key = \"")).unwrap()[..60].to_owned();
    let at = text.len() - 100;
    let changed = format!("{}{}{}", &text[..at], if &text[at..=at] == "A" { "B" } else { "A" }, &text[at + 1..]);
    let unquoted = text.replace("secret_key = \"", "secret_key = ");
    for damaged in [Vec::new(), text[..at].into(), changed.into(), unquoted.into(), random_bytes(500)] {
        user.write("profile.toml", damaged);
        for command in [&["ls"][..], &["get", "x"], &["put", "profile.toml"], &["rm", "x"], &["status"]] {
            let ran = user.run(&[command, &["--profile", "profile.toml"]].concat());
            assert!(!String::from_utf8_lossy(&ran.0.stderr).contains(&key));
            ran.fails(2, &["profile.toml is damaged", "ask the library's tenant"]);
        }
    }
    user.run(&["ls", "--profile", "absent.toml"]).fails(2, &["absent.toml", "--profile"]);
    user.run(&["ls", "--profile", "/dev/zero"]).fails(2, &["is damaged"]);
}

#[test]
fn a_port_in_use_or_settings_that_cannot_work_leave_no_folder_behind() {
    let (user, first) = (User::new(), free_ports());
    let taken = first.parse::<u16>().unwrap() + 20;
    let _listener = TcpListener::bind(("127.0.0.1", taken)).unwrap();
    user.run(&["up", "--dir", "new", "--port", &first]).fails(2, &[&taken.to_string(), "--port"]);
    user.run(&["up", "--dir", "new", "--port", "65530"]).fails(2, &["--port"]);
    user.run(&["up", "--dir", "new", "--lanes", "25"]).fails(2, &["cannot work"]);
    user.run(&["up", "--dir", "new", "--slices", "0"]).fails(2, &["slices"]);
    assert!(!user.path("new").exists());
}

#[test]
fn up_leaves_alone_a_folder_that_is_not_a_librarys() {
    let user = User::new();
    user.write("mine/data/thesis", "years of work");
    user.run(&["up", "--dir", "mine", "--port", &free_ports()]).fails(2, &["in the way", "--dir"]);
    user.run(&["up", "--dir", "mine/data/thesis", "--port", &free_ports()]).fails(2, &["--dir"]);
    assert_eq!(user.read("mine/data/thesis"), b"years of work");
}

#[test]
fn up_overwrites_no_key_that_it_did_not_make() {
    let user = User::new();
    for (folder, file) in [("a", "reader.toml"), ("b", "writer.toml"), ("c", "admin.toml"), ("d", "tenant.toml")] {
        let path = format!("{folder}/{file}");
        user.write(&path, "the only copy");
        let mut up = Running(user.command(&["up", "--dir", folder, "--port", &free_ports()]).spawn().unwrap());
        eventually("up ends or writes", || up.0.try_wait().unwrap().is_some() || user.read(&path) != b"the only copy");
        assert!(user.read(&path) == b"the only copy", "{file} was overwritten");
        assert_eq!(up.0.wait().unwrap().code(), Some(2));
    }
}

#[test]
fn a_folder_that_another_up_holds_is_refused_and_that_one_goes_on() {
    let user = User::with_library(1);
    let listed = user.read(&user.library("nodes.json"));
    user.run(&["up"]).fails(2, &["another process is using it", "--dir"]);
    user.run(&["up", "--port", &free_ports()]).fails(2, &["another process is using it"]);
    assert_eq!(user.read(&user.library("nodes.json")), listed);
    user.run(&["get", "doc-000000"]).succeeds();
}

#[test]
#[cfg(not(feature = "gpu"))]
fn a_program_without_the_scan_for_a_card_says_where_to_get_it() {
    let user = User::new();
    user.run(&["up", "--dir", "library", "--scan", "gpu"]).fails(2, &["lanternfold-gpu", "--features gpu"]);
    assert!(!user.path("library").exists());
}
