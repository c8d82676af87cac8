//! What people have done in the library outlives the next `sync`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use rand::prelude::*;

use crate::{User, free_ports};

fn user() -> User {
    let mut user = User::new();
    user.up(&["--documents", "0", "--settling-ms", "0", "--port", &free_ports()]);
    user
}

/// The names that a sync calls conflicts.
fn conflicts(user: &User, arguments: &[&str]) -> Vec<String> {
    let ran = user.run(&[&["sync", "in"], arguments].concat()).0;
    let said = String::from_utf8(ran.stderr).unwrap();
    let names = said.lines().filter_map(|line| line.strip_prefix("lanternfold: conflict: \"")?.split('"').next());
    let names = Vec::from_iter(names.map(String::from));
    assert_eq!(ran.status.code(), Some(if names.is_empty() { 0 } else { 4 }), "{said}");
    names
}

fn titles(user: &User) -> BTreeMap<String, String> {
    let found = user.run(&["search", "", "--json"]).json();
    let title = |it: &serde_json::Value| Some((it["name"].as_str()?.into(), it["title"].as_str()?.into()));
    found["documents"].as_array().unwrap().iter().filter_map(title).collect()
}

#[test]
fn a_correction_is_neither_replaced_nor_deleted_until_somebody_settles_it() {
    let user = user();
    let names = ["both", "gone", "kept", "retitled", "retitled-gone"];
    names
        .iter()
        .chain(&["plain", "plain-gone"])
        .for_each(|name| user.write(&format!("in/{name}"), format!("{name} 1")));
    user.sync(&[]);
    // On this very device, and as a folder.
    ["both", "gone", "kept", "new"].iter().for_each(|name| user.write(&format!("fixes/{name}"), format!("{name} 2")));
    user.run(&["put", "fixes"]).succeeds();
    ["retitled", "retitled-gone"].iter().for_each(|name| user.retitle(name, "Ash v. Elm"));
    ["both", "new", "plain", "retitled"].iter().for_each(|name| user.write(&format!("in/{name}"), format!("{name} 3")));
    for name in ["gone", "plain-gone", "retitled-gone"] {
        fs::remove_file(user.path(&format!("in/{name}"))).unwrap();
    }

    let all = ["both", "gone", "kept", "new", "retitled", "retitled-gone"];
    for arguments in [&["--delete", "--dry-run"][..], &["--delete"], &["--delete-most"]] {
        assert_eq!(conflicts(&user, arguments), all);
    }
    assert!(!user.run(&["ls"]).lines().contains(&"plain-gone".into()));
    for text in ["both 2", "gone 2", "kept 2", "new 2", "plain 3", "retitled 1", "retitled-gone 1"] {
        assert_eq!(user.run(&["get", text.split(' ').next().unwrap()]).bytes(), text.as_bytes());
    }

    user.run(&["get", "kept", "-o", "in/kept"]).succeeds();
    user.run(&["put", "in/both"]).succeeds();
    assert_eq!(conflicts(&user, &[]), ["new", "retitled"]);
    user.write("in/kept", "kept 4");
    assert_eq!(conflicts(&user, &[]), ["new", "retitled"]);
    assert_eq!(user.sync(&["--delete", "--overwrite"]), [0, 2, 2, 3]);
    user.run(&["restore", "gone", "--profile", &user.library("admin.toml")]).succeeds();
    assert_eq!(conflicts(&user, &["--delete"]), ["gone"]);
}

#[test]
fn a_seeded_story_of_files_and_corrections_ends_as_its_model_does() {
    let (user, mut dice) = (user(), StdRng::seed_from_u64(69));
    let (mut folder, mut library, mut synced) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    let (mut kinds, mut written) = ([0; 2], BTreeSet::new());
    fs::create_dir(user.path("in")).unwrap();
    user.sync(&[]);
    for step in 0..48 {
        let (name, text) = (dice.random_range(0..4).to_string(), format!("text {step:02}"));
        match dice.random_range(0..6) {
            0 | 1 => {
                user.write(&format!("in/{name}"), &text);
                folder.insert(name, text);
            }
            2 => _ = folder.remove(&name).map(|_| fs::remove_file(user.path(&format!("in/{name}"))).unwrap()),
            3 => {
                user.write("theirs", &text);
                user.run(&["put", "theirs", "--name", &name, "--state", "other"]).succeeds();
                library.insert(name, text);
            }
            4 => {
                _ = library
                    .get(&name)
                    .map(|text| (user.write(&format!("in/{name}"), text), folder.insert(name.clone(), text.clone())))
            }
            _ => {}
        }
        if step % 4 < 3 {
            continue;
        }
        let mut expected = Vec::new();
        for name in (0..4).map(|it| it.to_string()) {
            let [file, held, last] = [&folder, &library, &synced].map(|it| it.get(&name).cloned());
            if held.is_some() && held != last && held != file && (file.is_some() || written.contains(&name)) {
                kinds[usize::from(file.is_some())] += 1;
                expected.push(name);
                continue;
            }
            written.extend(file.as_ref().or(held.as_ref()).map(|_| name.clone()));
            for side in [&mut library, &mut synced] {
                _ = if let Some(file) = file.clone() { side.insert(name.clone(), file) } else { side.remove(&name) };
            }
        }
        assert_eq!(conflicts(&user, &["--delete-most"]), expected, "at step {step}");
        assert!(user.run(&["ls"]).lines().iter().eq(library.keys()), "at step {step}");
    }
    library.iter().for_each(|(name, text)| assert_eq!(user.run(&["get", name]).bytes(), text.as_bytes()));
    assert!(kinds.iter().all(|&count| count > 0), "the story lacks a kind of conflict: {kinds:?}");
}

#[test]
fn details_go_with_a_file_that_is_moved_on_this_device_or_on_a_new_one() {
    let user = user();
    let long = crate::random_bytes(2 * crate::SLOT_BYTES);
    for (name, bytes) in
        [("24-117/form", &b"Blank."[..]), ("24-118/form", b"Blank."), ("a", b"One."), ("b", b"Two."), ("scan", &long)]
    {
        user.write(&format!("in/{name}"), bytes);
    }
    user.sync(&[]);
    ["24-117/form", "24-118/form", "scan"].iter().for_each(|name| user.retitle(name, name));
    let rename = |old: &str, new: &str| fs::rename(user.path("in").join(old), user.path("in").join(new)).unwrap();
    let assert_titles = |expected: [(&str, &str); 3]| {
        assert_eq!(titles(&user), expected.map(|(name, title)| (name.into(), title.into())).into());
    };
    [("24-117", "z closed 24-117"), ("24-118", "24-118 closed")].iter().for_each(|(old, new)| rename(old, new));
    assert_eq!(user.sync(&[]), [2, 0, 0, 3]);
    assert_eq!(user.sync(&["--delete"]), [0, 0, 2, 5]);
    assert_titles([("z closed 24-117/form", "24-117/form"), ("24-118 closed/form", "24-118/form"), ("scan", "scan")]);

    [("24-118 closed/form", "intake"), ("scan", "exhibit")].iter().for_each(|(old, new)| rename(old, new));
    assert_eq!(user.sync(&["--delete", "--state", "new"]), [2, 0, 2, 3]);
    assert_titles([("z closed 24-117/form", "24-117/form"), ("intake", "24-118/form"), ("exhibit", "scan")]);
}

#[test]
fn a_first_sync_leaves_typed_details_and_what_a_sync_of_another_prefix_has_noted() {
    let user = user();
    ["m/fixed", "m/plain", "m/retitled"].iter().for_each(|name| user.write(&format!("top/{name}"), "First."));
    user.run(&["sync", "top"]).succeeds();
    user.write("fix", "Corrected.");
    user.run(&["put", "fix", "--name", "m/fixed"]).succeeds();
    user.retitle("m/retitled", "Ash v. Elm");
    ["fixed", "plain", "retitled"].iter().for_each(|name| user.write(&format!("in/{name}"), "Edited."));
    assert_eq!(conflicts(&user, &["--prefix", "m"]), ["m/fixed", "m/retitled"]);
    assert_eq!(user.run(&["get", "m/plain"]).bytes(), b"Edited.");
    assert_eq!(conflicts(&user, &["--prefix", "m", "--state", "new", "--exclude", "fixed"]), ["m/retitled"]);
}

#[test]
fn a_first_sync_undoes_no_move_and_publishes_nothing_that_was_moved_into_a_collection() {
    let mut user = User::new();
    user.up(&["--documents", "0", "--servers", "10", "--collections", "A", "--port", &free_ports()]);
    let (member, admin) = (user.library("writer-A.toml"), user.library("admin.toml"));
    ["memo", "plain", "renamed", "wanders"].iter().for_each(|name| user.write(&format!("in/{name}"), name));
    user.sync(&[]);
    user.run(&["mv", "memo", "memo", "--everybody", "--to-collection", "A", "--profile", &member]).succeeds();
    user.run(&["mv", "renamed", "better"]).succeeds();
    fs::rename(user.path("in/wanders"), user.path("in/wandered")).unwrap();
    for arguments in [&["--delete", "--state", "new"][..], &["--delete", "--state", "new"], &["--state", "third"]] {
        assert_eq!(conflicts(&user, arguments), ["memo", "renamed"]);
        assert_eq!(user.run(&["ls"]).lines(), ["better", "plain", "wandered"]);
    }
    assert!(user.run(&["log", "wandered", "--profile", &admin]).lines()[1].contains("\tmove\t"));

    // Every device is new to a library that is founded from an export.
    user.run(&["export", "out", "--profile", &admin]).succeeds();
    user.stop(rustix::process::Signal::TERM);
    fs::remove_dir_all(user.library("")).unwrap();
    user.up(&["--from", "out", "--servers", "10", "--port", &free_ports()]);
    assert_eq!(conflicts(&user, &["--delete"]), ["memo", "renamed"]);
    assert_eq!(user.run(&["ls"]).lines(), ["better", "plain", "wandered"]);
    user.sync(&["--delete", "--overwrite", "--state", "fourth"]);
    assert_eq!(user.run(&["ls"]).lines(), ["memo", "plain", "renamed", "wandered"]);
}
