//! Keeping the library in step with a folder.

use std::fs;

use crate::User;

impl User {
    /// The counts of those added, replaced, deleted and unchanged.
    #[track_caller]
    fn sync(&self, arguments: &[&str]) -> [u64; 4] {
        let counts = self.run(&[&["sync", "in", "--json"], arguments].concat()).json();
        ["added", "replaced", "deleted", "unchanged"].map(|count| counts[count].as_u64().unwrap())
    }

    fn snapshot(&self) -> u64 {
        self.run(&["search", "--json", "a"]).json()["snapshot"].as_u64().unwrap()
    }

    fn logged(&self) -> Vec<String> {
        self.run(&["log", "--profile", &self.library("admin.toml")]).lines()
    }
}

#[test]
fn an_unchanged_file_costs_no_write_on_this_device_or_on_another() {
    let user = User::with_library(0);
    user.write("in/a.txt", "Affirmed.");
    user.write("in/more/b.txt", "Reversed.");
    user.run(&["put", "in"]).succeeds();
    let (snapshot, log) = (user.snapshot(), user.logged());

    user.run(&["put", "in"]).fails(0, &["Stored 0 documents. 2 more had not changed."]);
    assert_eq!(user.sync(&["--delete"]), [0, 0, 0, 2]);
    assert_eq!(user.snapshot(), snapshot);

    user.run(&["put", "in", "--state", "new"]).succeeds();
    assert_eq!(user.sync(&["--state", "other"]), [0, 0, 0, 2]);
    assert_eq!(user.sync(&["--state", "other", "--dry-run"]), [0, 0, 0, 2]);
    assert_eq!(user.logged(), log);
}

#[test]
fn another_device_stores_a_file_that_goes_in_chunks_once_and_then_no_more() {
    let user = User::with_library(0);
    user.write("in/exhibit", crate::random_bytes(5 << 20));
    assert_eq!(user.sync(&[]), [1, 0, 0, 0]);
    assert_eq!(user.sync(&["--state", "other"]), [0, 1, 0, 0]);
    assert_eq!(user.sync(&["--state", "other"]), [0, 0, 0, 1]);
}

#[test]
#[should_panic(expected = "it was stored again")]
fn known_bug_two_devices_that_sync_a_file_that_goes_in_chunks_leave_it_alone() {
    let user = User::with_library(0);
    user.write("in/exhibit", crate::random_bytes(5 << 20));
    user.sync(&[]);
    user.sync(&["--state", "other"]);
    assert_eq!(user.sync(&[]), [0, 0, 0, 1], "it was stored again");
}

#[test]
fn a_change_of_the_same_length_is_noticed_in_the_folder_and_in_the_library() {
    let user = User::with_library(0);
    user.write("in/a.txt", "Affirmed.");
    assert_eq!(user.sync(&[]), [1, 0, 0, 0]);

    let modified = fs::metadata(user.path("in/a.txt")).unwrap().modified().unwrap();
    user.write("in/a.txt", "Reversed.");
    fs::File::open(user.path("in/a.txt")).unwrap().set_modified(modified).unwrap();
    assert_eq!(user.run(&["sync", "in"]).lines(), ["replaced\ta.txt"]);

    user.write("a.txt", "Remanded.");
    user.run(&["put", "a.txt", "--state", "other"]).succeeds();
    assert_eq!(user.sync(&[]), [0, 1, 0, 0]);
    assert_eq!(user.run(&["get", "a.txt"]).bytes(), b"Reversed.");

    user.write("list.csv", "name,title\na.txt,Ash v. Elm\n");
    user.run(&["put", "in", "--details", "list.csv"]).succeeds();
    assert_eq!(user.run(&["search", "Ash v. Elm"]).lines(), ["a.txt"], "new details are a change");
}

#[test]
fn only_what_has_left_the_folder_is_deleted_and_only_under_the_prefix() {
    let user = User::with_library(6);
    for name in ["a.txt", "gone.txt", "drafts/b.txt", "c/d.BAK", "Thumbs.db", "~$a.docx"] {
        user.write(&format!("in/{name}"), name);
    }
    assert_eq!(user.sync(&["--prefix", "doc"]), [4, 0, 0, 0]);
    fs::remove_dir_all(user.path("in/drafts")).unwrap();
    fs::rename(user.path("in/gone.txt"), user.path("in/moved.txt")).unwrap();
    user.write("in/c/d.BAK", "changed");

    let arguments = ["--prefix", "doc/", "--delete", "--exclude", "drafts/", "--exclude", "*.bak", "--dry-run"];
    let names = user.run(&["ls"]).lines();
    assert_eq!(user.sync(&arguments), [1, 0, 1, 1]);
    assert_eq!(user.run(&["ls"]).lines(), names);
    assert_eq!(user.sync(&arguments[..7]), [1, 0, 1, 1]);
    assert_eq!(user.run(&["ls"]).lines()[6..], ["doc/a.txt", "doc/c/d.BAK", "doc/drafts/b.txt", "doc/moved.txt"]);
}

#[test]
fn nothing_is_deleted_if_a_file_fails_nor_most_of_a_library_unasked() {
    let user = User::with_library(5);
    user.run(&["sync", "in", "--delete"]).fails(2, &["not a folder"]);
    user.write("in/a.txt", "Affirmed.");
    user.run(&["sync", "in", "--profile", &user.library("reader.toml")]).fails(6, &["writer"]);
    user.run(&["sync", "in", "--delete"]).fails(2, &["nothing was changed", "5 of 5", "--delete-most"]);
    assert_eq!(user.run(&["ls"]).lines().len(), 5);

    std::os::unix::fs::symlink("unmounted", user.path("in/drive")).unwrap();
    assert_eq!(user.run(&["sync", "in", "--delete-most"]).0.status.code(), Some(2));
    assert_eq!(user.run(&["ls"]).lines().len(), 6);
    assert_eq!(user.sync(&["--delete-most", "--exclude", "drive"])[2..], [5, 1]);
    assert_eq!(user.run(&["ls"]).lines(), ["a.txt"]);
}

#[test]
fn a_collection_is_synced_apart_from_everybodys_and_only_by_its_members() {
    let mut user = User::new();
    user.up(&["--documents", "3", "--collections", "A,B", "--port", &crate::free_ports()]);
    let member = user.library("writer-A.toml");
    user.write("in/a.txt", "Affirmed.");
    assert_eq!(user.sync(&["--profile", &member]), [1, 0, 0, 0]);
    for counts in [[1, 0, 0, 0], [0, 0, 0, 1]] {
        assert_eq!(user.sync(&["--profile", &member, "--collection", "A", "--delete"]), counts);
    }
    user.run(&["sync", "in", "--profile", &member, "--collection", "B"]).fails(6, &[]);
}
