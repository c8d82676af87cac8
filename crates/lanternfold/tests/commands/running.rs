//! `up` and `status`, and the library through the loss of servers and a restart.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use rustix::process::Signal;
use walkdir::WalkDir;

use crate::{Running, SLOT_BYTES, User, eventually, free_ports, random_bytes};

#[test]
fn documents_come_back_exactly_with_six_servers_killed_and_after_a_restart_but_seven_is_refused() {
    let mut user = User::with_library(0);
    let names: Vec<String> = (0..180).map(|number| format!("Case-No-{number}.txt")).collect();
    for name in &names {
        user.write(&format!("opinions/{name}"), random_bytes(rand::random_range(0..=SLOT_BYTES)));
    }
    user.run(&["put", "opinions"]).succeeds();
    let come_back = |user: &User, folder: &str, every: usize, route: &[&str]| {
        let names: Vec<&str> = names.iter().map(String::as_str).step_by(every).collect();
        user.run(&[&["get", "-o", folder], route, &names].concat()).succeeds();
        let is_same = |name| user.read(&format!("{folder}/{name}")) == user.read(&format!("opinions/{name}"));
        assert!(names.iter().all(is_same));
    };
    come_back(&user, "healthy", 1, &[]);

    let mut servers: Vec<_> = user.nodes().into_iter().filter(|node| node.role == "server").collect();
    servers.shuffle(&mut rand::rng());
    println!("killing servers {:?}", servers[..7].iter().map(|node| node.index).collect::<Vec<_>>());
    servers[..6].iter().for_each(|server| server.kill());
    come_back(&user, "six down", 1, &[]);
    come_back(&user, "six down, direct", 9, &["--direct"]);

    servers[6].kill();
    for route in [&[][..], &["--direct"]] {
        let started = Instant::now();
        user.run(&[&["get", &names[0], "-o", "refused"], route].concat()).fails(4, &["33 of 40", "lanternfold status"]);
        assert!(started.elapsed() < Duration::from_secs(5) && !user.path("refused").exists());
    }
    user.write("late", "text");
    user.run(&["put", "late"]).fails(4, &["refused"]);

    user.stop(Signal::TERM);
    user.up(&[]);
    come_back(&user, "restarted", 1, &[]);
    assert_eq!(user.run(&["ls"]).lines().len(), 180);
}

#[test]
fn a_pilot_has_ten_servers_of_which_two_may_be_down_and_resumes_as_a_pilot() {
    let (mut user, document) = (User::new(), random_bytes(SLOT_BYTES));
    user.run(&["up", "--servers", "12"]).fails(2, &["10, 40"]);
    user.up(&["--servers", "10", "--port", &free_ports()]);
    user.write("ruling", &document);
    user.run(&["put", "ruling"]).succeeds();
    user.stop(Signal::TERM);
    user.up(&[]);

    let servers: Vec<_> = user.nodes().into_iter().filter(|node| node.role == "server").collect();
    assert_eq!(servers.len(), 10);
    eventually("every server is ready", || user.status()["spare_failures"] == 2);
    servers[..2].iter().for_each(|server| server.kill());
    assert_eq!(user.run(&["get", "ruling"]).bytes(), document);
    servers[2].kill();
    user.run(&["get", "ruling"]).fails(4, &["7 of 10"]);
}

#[test]
fn nodes_json_lists_every_process_and_its_command_brings_back_a_wiped_server() {
    let (mut user, port) = (User::new(), free_ports());
    user.up(&["--documents", "30", "--port", &port]);
    let nodes = user.nodes();
    let roles = (0..40).map(|index| ("server", index)).chain([("relay", 0), ("librarian", 0)]);
    assert!(nodes.iter().map(|node| (node.role.as_str(), node.index)).eq(roles));
    let addresses = (port.parse::<u16>().unwrap()..).take(42).map(|port| format!("127.0.0.1:{port}"));
    assert!(addresses.eq(nodes.iter().map(|node| node.address.clone())));
    assert_eq!(nodes.iter().filter(|node| node.is_running()).map(|node| node.pid).collect::<BTreeSet<_>>().len(), 42);
    let expected = user.run(&["get", "doc-000029"]).bytes();
    assert_eq!(user.status()["spare_failures"], 6);

    nodes[0].kill();
    fs::remove_dir_all(&nodes[0].data).unwrap();
    let status = user.status();
    assert_eq!((&status["nodes"][0]["state"], &status["spare_failures"]), (&"down".into(), &5.into()));
    assert_eq!((&status["nodes"][1]["state"], &status["nodes"][1]["snapshot"]), (&"ready".into(), &status["snapshot"]));
    let table = user.run(&["status"]).lines();
    assert!(table[1].contains("down") && table.last().unwrap().contains("5 more server failures"), "{table:?}");

    let _again = nodes[0].start_again();
    eventually("the server is whole again", || {
        let server = &user.status()["nodes"][0];
        server["state"] == "ready" && server["missing_pieces"] == 0
    });
    nodes[1..7].iter().for_each(|node| node.kill());
    assert!(user.run(&["get", "doc-000029"]).bytes() == expected, "the server that came back is needed, and right");
    assert_eq!(user.status()["spare_failures"], 0, "up restarts no node");
    assert!(user.up.as_mut().unwrap().0.try_wait().unwrap().is_none());
}

/// glibc begins every heap but the first at a multiple of 64 MiB, and reserves the rest of that behind it.
#[cfg(target_env = "gnu")]
#[test]
fn a_server_does_not_grow_a_heap_for_each_thread() {
    let user = User::with_library(200);
    let span = |line: &str| {
        let (start, rest) = line.split_once('-')?;
        let (end, access) = rest.split_once(' ')?;
        Some((u64::from_str_radix(start, 16).ok()?, u64::from_str_radix(end, 16).ok()?, access.starts_with("---p")))
    };
    let server = &user.nodes()[0];
    // At a start it reads many files at once. It has one thread for messages.
    server.kill();
    let again = server.start_again();
    eventually("it is back", || user.status()["nodes"][0]["state"] == "ready");

    let maps = fs::read_to_string(format!("/proc/{}/maps", again.0.id())).unwrap();
    let spans: Vec<_> = maps.lines().filter_map(span).collect();
    let is_heap = |pair: &&[(u64, u64, bool)]| {
        pair[0].0.is_multiple_of(64 << 20) && !pair[0].2 && pair[1].2 && pair[1].1 == pair[0].0 + (64 << 20)
    };
    assert!(spans.windows(2).filter(is_heap).count() <= 1, "{maps}");
}

#[test]
fn a_node_runs_though_its_log_cannot_be_written() {
    let user = User::with_library(2);
    let server = &user.nodes()[0];
    server.kill();
    let (mut command, full) = (std::process::Command::new(&server.command[0]), fs::File::create("/dev/full").unwrap());
    let mut again =
        Running(command.args(&server.command[1..]).env_remove("LANTERNFOLD_LOG").stderr(full).spawn().unwrap());
    eventually("it is back", || {
        assert_eq!(again.0.try_wait().unwrap(), None);
        user.status()["nodes"][0]["state"] == "ready"
    });
}

#[test]
fn ctrl_c_and_sigterm_stop_every_node_and_the_library_resumes_as_it_was() {
    let mut user = User::with_library(2);
    let profile = user.read(&user.library("reader.toml"));
    for (name, signal) in [("first", Signal::INT), ("second", Signal::TERM)] {
        user.write(name, name);
        user.run(&["put", name]).succeeds();
        let nodes = user.nodes();
        nodes[3].signal(Signal::STOP);
        user.stop(signal);
        assert!(!nodes.iter().any(|node| node.is_running()));
        user.up(&["--documents", "50"]);
        assert_eq!(user.run(&["get", name]).bytes(), name.as_bytes());
    }
    assert_eq!(user.run(&["ls"]).lines(), ["doc-000000", "doc-000001", "first", "second"]);
    assert_eq!(user.read(&user.library("reader.toml")), profile);
}

#[test]
fn nodes_end_with_an_up_that_is_killed_and_resume_on_other_ports() {
    let mut user = User::with_library(2);
    let (nodes, expected) = (user.nodes(), user.run(&["get", "doc-000001"]).bytes());
    // A retrieval does not bring the names.
    user.run(&["ls"]).succeeds();
    user.up = None;
    eventually("the nodes end", || !nodes.iter().any(|node| node.is_running()));

    user.run(&["get", "doc-000001"]).fails(4, &["refused"]);
    // The catalog is on the device, but a script must not take it for the newest.
    let shown = |words: &[&str]| {
        let output = user.run(words).0;
        assert_eq!(output.status.code(), Some(4));
        assert!(String::from_utf8_lossy(&output.stderr).contains("this device's catalog"));
        String::from_utf8(output.stdout).unwrap()
    };
    assert_eq!(shown(&["ls"]), "doc-000000\ndoc-000001\n");
    assert!(shown(&["search", "000001"]).starts_with("doc-000001\n"));
    // Nor one that stops reading early, as `head` does.
    for words in [&["ls"][..], &["search", "000001"], &["search", "--json", "000001"]] {
        let (_, unread) = std::io::pipe().unwrap();
        let output = user.command(words).stdout(unread).output().unwrap();
        assert_eq!(output.status.code(), Some(4), "{words:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("this device's catalog"));
    }

    user.up(&["--port", &free_ports()]);
    assert!(user.run(&["get", "doc-000001"]).bytes() == expected);
}

#[test]
fn an_up_that_was_killed_while_it_made_a_library_begins_again() {
    let mut user = User::new();
    let slow_to_make = ["up", "--documents", "5000000", "--slot-bytes", "64", "--port", &free_ports()];
    let up = Running(user.command(&slow_to_make).spawn().unwrap());
    eventually("it has written profiles", || fs::exists(user.library("admin.toml")).unwrap());
    drop(up);
    user.up(&["--documents", "1", "--port", &free_ports()]);
    assert_eq!(user.run(&["ls"]).lines(), ["doc-000000"]);
}

#[test]
fn keys_are_their_owners_alone_and_a_node_refuses_any_that_are_not() {
    let mut user = User::new();
    user.up(&["--dir", "chosen", "--port", &free_ports()]);
    let files = WalkDir::new(user.path("chosen")).into_iter().flatten();
    let settings: Vec<_> = files.filter(|file| file.path().extension().is_some_and(|end| end == "toml")).collect();
    assert!(settings.len() > 84);
    assert!(settings.iter().all(|file| file.metadata().unwrap().permissions().mode() & 0o077 == 0));

    fs::set_permissions(user.path("chosen/nodes/server-00/keys.toml"), fs::Permissions::from_mode(0o644)).unwrap();
    user.run(&["serve", "chosen/nodes/server-00/node.toml"]).fails(1, &["chmod 600"]);
}

#[test]
fn the_demo_shows_a_private_retrieval() {
    let mut demo = std::process::Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/demo"));
    demo.env("LANTERNFOLD", env!("CARGO_BIN_EXE_lanternfold")).env("PORT", free_ports());
    let lines = crate::Ran(demo.output().unwrap()).lines();
    assert!(lines.iter().any(|line| line.contains("bytes were verified")));
    assert!(lines.last().unwrap().starts_with("http://127.0.0.1:"), "it ends with the page's address");
}
