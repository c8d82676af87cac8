//! Folders as file servers and old disks have them, and jobs that are stopped.

use std::ffi::OsStr;
use std::fs;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::process::Stdio;

use crate::User;

#[test]
fn a_deleted_file_leaves_the_library_though_a_file_server_keeps_it() {
    let user = User::with_library(0);
    ["a", "b", "clients/intake"].iter().for_each(|name| user.write(&format!("in/{name}"), name));
    user.sync(&[]);
    fs::remove_file(user.path("in/clients/intake")).unwrap();
    for store in ["#recycle/clients", "clients/.snapshot/hourly.0", ".stversions"] {
        user.write(&format!("in/{store}/intake"), "clients/intake");
    }
    // Nobody can read this, not even root.
    symlink("nowhere", user.path("in/lost+found")).unwrap();
    assert_eq!(user.sync(&["--delete"]), [0, 0, 1, 2]);
    ["put", "import"].iter().for_each(|command| user.run(&[command, "in"]).succeeds());
    assert_eq!(user.run(&["ls"]).lines(), ["a", "b"]);
}

#[test]
fn the_documents_of_an_inner_drive_that_is_away_stay_and_others_go() {
    let (user, drive) = (User::with_library(0), tempfile::tempdir_in("/dev/shm").unwrap());
    for (folder, count) in [("letters", 30), ("closed", 11), ("bare", 11)] {
        (0..count).for_each(|number| user.write(&format!("in/{folder}/{number}"), format!("{folder} {number}")));
    }
    fs::write(drive.path().join("scan"), "A scan.").unwrap();
    symlink(drive.path(), user.path("in/scans")).unwrap();
    user.sync(&[]);
    ["closed", "bare", "scans"].iter().for_each(|name| fs::remove_dir_all(user.path("in").join(name)).unwrap());
    fs::create_dir(user.path("in/bare")).unwrap();
    user.write("in/scans/stray", "Saved while the drive was away.");
    assert_eq!(user.sync(&[]), [1, 0, 0, 30]);

    let ran = user.run(&["sync", "in", "--delete"]).0;
    let said = String::from_utf8(ran.stderr).unwrap();
    assert!(
        ran.status.code() == Some(2) && said.contains("in/bare may be") && said.contains("in/scans may be"),
        "{said}"
    );
    assert_eq!(["closed/", "bare/", "scans/"].map(|prefix| user.run(&["ls", prefix]).lines().len()), [0, 11, 2]);
    assert_eq!(user.sync(&["--delete-most"]), [0, 0, 12, 31]);
}

#[test]
fn a_drive_is_known_however_its_accents_are_spelled_and_after_a_run_that_excluded_it() {
    let (user, drive) = (User::with_library(0), tempfile::tempdir_in("/dev/shm").unwrap());
    let (bare, scans) = ("in/Pen\u{303}a", "in/Mun\u{303}oz");
    for (folder, count) in [("in/letters", 15), (bare, 11)] {
        (0..count).for_each(|number| user.write(&format!("{folder}/{number}"), format!("{folder} {number}")));
    }
    ["one", "two"].iter().for_each(|name| fs::write(drive.path().join(name), name).unwrap());
    symlink(drive.path(), user.path(scans)).unwrap();
    user.sync(&[]);
    fs::remove_file(drive.path().join("one")).unwrap();
    assert_eq!(user.sync(&["--delete"]), [0, 0, 1, 27]);

    user.sync(&["--exclude", "Muñoz"]);
    [bare, scans].iter().for_each(|folder| fs::remove_dir_all(user.path(folder)).unwrap());
    fs::create_dir(user.path(bare)).unwrap();
    user.run(&["sync", "in", "--delete"]).fails(2, &["Peña may be", "Muñoz may be", "0 deleted"]);
}

#[test]
fn a_name_that_only_a_disk_allows_is_made_readable_and_can_be_excluded() {
    let user = User::with_library(0);
    for folder in [&b"Ib\xe1\xf1ez"[..], b"a\tb"] {
        let folder = user.path("in").join(OsStr::from_bytes(folder));
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("letter"), "About the deposit.").unwrap();
    }
    assert_eq!(user.sync(&["--exclude", "ibáñez"]), [1, 0, 0, 0]);
    ["put", "import"].iter().for_each(|command| user.run(&[command, "in"]).succeeds());
    assert_eq!(user.sync(&["--delete"]), [0, 0, 0, 2]);
    assert_eq!(user.run(&["ls"]).lines(), ["Ibáñez/letter", "a%09b/letter"]);
}

#[test]
fn what_a_killed_sync_has_stored_is_not_sent_again_and_is_no_conflict() {
    let user = User::with_library(0);
    // Their cautions fill the pipe, which holds the command once their receipts have come.
    let long = vec!["x".repeat(240); 4].join("/");
    (0..150).for_each(|number| user.write(&format!("in/{long}/{number}.txt"), ""));
    let mut sync = crate::Running(user.command(&["sync", "in"]).stderr(Stdio::piped()).spawn().unwrap());
    sync.0.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    drop(sync);
    user.write(&format!("in/{long}/0.txt"), "Affirmed.");
    assert_eq!(user.sync(&["--dry-run"]), [0, 1, 0, 149]);
}

#[test]
fn a_writer_is_told_when_readers_will_be_refused_a_long_document() {
    for (user, is_told) in [(User::with_library(0), true), (crate::long::with_long_documents(), false)] {
        for command in ["put", "sync", "import"] {
            user.write(&format!("{command}/{command}"), crate::random_bytes(2 * crate::SLOT_BYTES));
            let ran = user.run(&[command, command]).0;
            let said = String::from_utf8(ran.stderr).unwrap();
            assert!(ran.status.success() && said.contains("readers will be refused") == is_told, "{said}");
        }
    }
}
