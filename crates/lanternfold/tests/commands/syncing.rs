//! Keeping the library in step with a folder.

use std::fs;
use std::io::Read;
use std::process::Stdio;

use lanternfold_client::{Details, Fields};

use crate::User;

impl User {
    /// The counts of those added, replaced, deleted and unchanged.
    #[track_caller]
    pub fn sync(&self, arguments: &[&str]) -> [u64; 4] {
        let counts = self.run(&[&["sync", "in", "--json"], arguments].concat()).json();
        ["added", "replaced", "deleted", "unchanged"].map(|count| counts[count].as_u64().unwrap())
    }

    fn snapshot(&self) -> u64 {
        self.run(&["search", "--json", "a"]).json()["snapshot"].as_u64().unwrap()
    }

    /// Leaves it no other detail.
    pub fn retitle(&self, name: &str, title: &str) {
        let details = Details::new(&Fields { title: Some(title.into()), ..Fields::default() }).unwrap();
        self.as_a_program(async |client| {
            assert!(client.describe(name.parse().unwrap(), details).await.unwrap().existed)
        });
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
fn two_devices_that_sync_a_file_that_goes_in_chunks_leave_it_alone() {
    let user = User::with_library(0);
    user.write("in/exhibit", crate::random_bytes(5 << 20));
    assert_eq!(user.sync(&[]), [1, 0, 0, 0]);
    for device in [&["--state", "other"][..], &["--state", "other"], &[]] {
        assert_eq!(user.sync(device), [0, 0, 0, 1], "it was stored again");
    }

    let mut changed = fs::read(user.path("in/exhibit")).unwrap();
    *changed.last_mut().unwrap() ^= 1;
    user.write("in/exhibit", changed);
    user.run(&["sync", "in", "--state", "third"]).fails(4, &["conflict"]);
    assert_eq!(user.sync(&["--state", "third", "--overwrite"]), [0, 1, 0, 0]);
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
    user.run(&["sync", "in"]).fails(4, &["conflict", "a.txt"]);
    assert_eq!(user.sync(&["--overwrite"]), [0, 1, 0, 0]);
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
fn a_pattern_that_may_begin_with_the_prefix_or_with_a_folder_is_refused_where_that_matters() {
    let user = User::with_library(0);
    ["in/a/brief", "in/a/sealed/advice"].iter().for_each(|file| user.write(file, file));
    let words = |pattern| ["--prefix", "briefs", "--delete", "--exclude", pattern];
    let refuses = || {
        let said = user.run(&[&["sync", "in"][..], &words("briefs/*/sealed")].concat());
        said.fails(2, &["nothing was changed", "briefs/a/sealed/advice"]);
    };
    assert_eq!(user.sync(&words("briefs/*/sealed")), [1, 0, 0, 0]);
    ["in/briefs/list", "in/briefs/b/sealed/note"].iter().for_each(|file| user.write(file, file));
    refuses();
    assert_eq!(user.run(&["ls"]).lines(), ["briefs/a/brief"]);

    let whole = format!("{}/briefs/*/sealed", fs::canonicalize(user.path("in")).unwrap().display());
    assert_eq!(user.sync(&words(&whole)), [2, 0, 0, 1]);
    fs::remove_dir_all(user.path("in/a/sealed")).unwrap();
    refuses();
    assert_eq!(user.sync(&words(&whole)), [0, 0, 1, 2]);
    assert_eq!(user.sync(&words("briefs/*/sealed")), [0, 0, 0, 2], "both meanings come to the same");
}

#[test]
fn a_document_that_a_pattern_spared_by_the_prefix_is_not_deleted_for_a_new_folder() {
    let user = User::with_library(0);
    user.write("in/a.txt", "Affirmed.");
    user.run(&["put", "in/a.txt", "--name", "briefs/archive/2018.txt"]).succeeds();
    let words = ["sync", "in", "--prefix", "briefs/", "--delete", "--exclude", "briefs/*/2018*"];
    user.run(&words).succeeds();
    user.write("in/briefs/list.txt", "A list.");
    user.run(&words).fails(2, &["nothing was changed", "briefs/archive/2018.txt"]);
}

#[test]
fn a_pattern_that_never_kept_anything_back_by_the_prefix_is_a_path_from_the_top() {
    let user = User::with_library(0);
    for file in ["in/brief.txt", "in/2019/private.eml", "in/mail/notice.eml"] {
        user.write(file, file);
        user.sync(&["--prefix", "2019/", "--exclude", "2019/**/*.eml"]);
    }
    assert_eq!(user.run(&["ls"]).lines(), ["2019/brief.txt", "2019/mail/notice.eml"]);
    for (from, to) in [("in/2019", "away"), ("away", "in/2019")] {
        fs::rename(user.path(from), user.path(to)).unwrap();
        user.sync(&["--prefix", "2019/", "--exclude", "2019/**/*.eml"]);
    }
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
    assert_eq!(user.sync(&["--profile", &member, "--everybody"]), [1, 0, 0, 0]);
    for counts in [[1, 0, 0, 0], [0, 0, 0, 1]] {
        assert_eq!(user.sync(&["--profile", &member, "--collection", "A", "--delete"]), counts);
    }
    user.run(&["sync", "in", "--profile", &member, "--collection", "B"]).fails(6, &[]);
}

#[test]
fn the_same_bytes_do_not_bring_back_a_guess_that_was_taken_off() {
    let user = User::with_library(0);
    user.write("in/1.pdf", crate::search::pdf("10-209 Lafler v. Cooper (03/21/2012)", &[]));
    user.run(&["import", "in"]).succeeds();
    let docket = || user.run(&["search", "", "--json"]).json()["documents"][0]["docket"].clone();
    assert_eq!(docket(), "10-209");
    user.run(&["put", "in", "--clear-details"]).succeeds();
    user.retitle("1.pdf", "L. v. C.");
    assert_eq!(user.sync(&["--state", "other"]), [0, 0, 0, 1]);
    user.run(&["put", "in", "--keep-details", "--state", "third"]).succeeds();
    assert_eq!(user.logged().len(), 2);

    user.write("list.csv", "name,court\n1.pdf,Supreme Court\n");
    user.run(&["put", "in", "--details", "list.csv"]).succeeds();
    user.run(&["put", "in/1.pdf"]).succeeds();
    assert!(docket().is_null());
}

#[test]
fn what_comes_back_or_is_corrected_while_it_runs_is_not_deleted() {
    assert_eq!(kept_beside_a_put_of("theirs/again"), ["again", "back", "corrected"]);
}

#[test]
#[should_panic = "it is deleted"]
fn known_bug_1821_an_unchanged_file_of_a_folder_that_is_put_while_it_runs_is_not_deleted() {
    assert!(kept_beside_a_put_of("theirs").contains(&"again".into()), "it is deleted");
}

/// Of four documents whose files are gone when a sync begins.
fn kept_beside_a_put_of(path: &str) -> Vec<String> {
    let user = User::with_library(0);
    let names = ["again", "back", "corrected", "gone"];
    names.iter().for_each(|name| user.write(&format!("in/{name}"), name));
    user.sync(&[]);
    names.iter().for_each(|name| fs::remove_file(user.path(&format!("in/{name}"))).unwrap());
    // Their cautions fill the pipe, which holds the command between its uploads and its deletions.
    let long = vec!["x".repeat(240); 4].join("/");
    (0..150).for_each(|number| user.write(&format!("in/{long}/{number}.txt"), ""));
    let mut sync = user.command(&["sync", "in", "--delete-most", "--json"]);
    let mut sync = crate::Running(sync.stderr(Stdio::piped()).spawn().unwrap());
    let mut said = sync.0.stderr.take().unwrap();
    said.read_exact(&mut [0]).unwrap();
    user.write("in/back", "back");
    user.retitle("corrected", "Ash v. Elm");
    user.write("theirs/again", "again");
    user.run(&["put", path]).succeeds();
    said.read_to_end(&mut Vec::new()).unwrap();
    assert!(sync.0.wait().unwrap().success());
    user.run(&["ls"]).lines().into_iter().filter(|it| it.len() < 10).collect()
}

#[test]
fn a_sync_that_has_nothing_to_do_still_has_earlier_deletions_settled() {
    let user = User::with_library(0);
    fs::create_dir(user.path("in")).unwrap();
    assert_eq!(user.sync(&["--delete"]), [0; 4]);
    user.nodes().iter().filter(|node| node.role == "librarian").for_each(|node| node.kill());
    user.run(&["sync", "in", "--delete"]).fails(7, &[]);
}

#[test]
fn a_purged_document_comes_back_only_by_itself_even_in_a_library_that_was_founded_from_an_export() {
    let mut user = crate::long::with_long_documents();
    let admin = user.library("admin.toml");
    user.write("in/sealed.txt", "The child's address.");
    user.write("in/deleted first.txt", "The child's name.");
    user.write("in/a.pdf", crate::long::pdf("Sealed.", 2 * crate::SLOT_BYTES));
    user.write("rows.csv", "name,text\nsealed.txt,The child's address.\n");
    user.sync(&[]);
    user.run(&["rm", "deleted first.txt"]).succeeds();
    let profile = lanternfold_client::Profile::load(&admin).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = lanternfold_client::Client::open(&profile, lanternfold_client::Options::forgetful()).unwrap();
        for name in ["sealed.txt", "deleted first.txt", "a.pdf.txt"] {
            client.admin().purge(name.parse().unwrap()).await.unwrap();
        }
    });
    let is_left_out = |user: &User, command: &str| {
        user.run(&Vec::from_iter(command.split(' '))).fails(0, &["sealed.txt", "left out", "purged"])
    };
    for command in ["sync in --state new", "put in/a.pdf in/sealed.txt --keep-details", "import in", "import rows.csv"]
    {
        is_left_out(&user, command);
    }
    is_left_out(&user, "sync in --prefix moved --exclude a.pdf");
    assert_eq!(user.run(&["ls"]).lines(), ["a.pdf"]);

    user.write("redacted.txt", "The child's ███.");
    user.run(&["put", "redacted.txt", "--name", "sealed.txt"]).succeeds();
    user.run(&["--profile", &admin, "export", "backup"]).succeeds();
    user.stop(rustix::process::Signal::TERM);
    fs::remove_dir_all(user.library("")).unwrap();
    user.up(&["--from", "backup", "--long-documents", "--port", &crate::free_ports()]);
    for new in ["in/b.txt", "in/c.txt"] {
        user.write(new, "Affirmed.");
        is_left_out(&user, "put in");
    }
    assert_eq!(user.run(&["ls"]).lines(), ["a.pdf", "b.txt", "c.txt", "sealed.txt"]);
    assert_eq!(user.run(&["get", "sealed.txt"]).bytes(), user.read("redacted.txt"));

    // The new library's own export carries the purges on, and they hold under any name.
    user.run(&["--profile", &admin, "export", "second"]).succeeds();
    user.stop(rustix::process::Signal::TERM);
    fs::remove_dir_all(user.library("")).unwrap();
    user.up(&["--from", "second", "--long-documents", "--port", &crate::free_ports()]);
    user.write("rows.csv", "name,text\nmoved/sealed.txt,The child's address.\n");
    fs::create_dir(user.path("drive")).unwrap();
    fs::rename(user.path("in"), user.path("drive/moved")).unwrap();
    for command in ["put drive", "sync drive", "import rows.csv"] {
        is_left_out(&user, command);
    }
    let moved = Vec::from_iter(user.run(&["ls"]).lines().into_iter().filter(|name| name.starts_with("moved/")));
    assert_eq!(moved, ["moved/a.pdf", "moved/b.txt", "moved/c.txt"]);
}

#[test]
fn a_purge_keeps_out_the_bytes_that_a_slip_had_replaced() {
    let user = User::with_library(0);
    user.write("in/open/sealed.txt", "The child's address.");
    user.sync(&[]);
    for slip in ["Sealed.", "Sealed by order."] {
        user.write("slip", slip);
        user.run(&["put", "slip", "--name", "open/sealed.txt"]).succeeds();
    }
    let profile = lanternfold_client::Profile::load(user.library("admin.toml")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = lanternfold_client::Client::open(&profile, lanternfold_client::Options::forgetful()).unwrap();
        client.admin().purge("open/sealed.txt".parse().unwrap()).await.unwrap();
    });
    fs::rename(user.path("in/open"), user.path("in/closed")).unwrap();
    user.run(&["sync", "in"]).fails(0, &["sealed.txt", "left out", "purged"]);
    assert!(user.run(&["ls"]).lines().is_empty());
}

#[test]
fn output_that_cannot_be_written_neither_stops_it_nor_hides_a_failure_and_no_name_steers_the_terminal() {
    let user = User::with_library(0);
    user.write("in/gone.txt", "Vacated.");
    user.sync(&[]);
    fs::rename(user.path("in/gone.txt"), user.path("in/.draft-0123456789abcdef")).unwrap();
    user.write("in/empty.txt", "");
    let full = fs::File::create("/dev/full").unwrap();
    assert!(user.command(&["sync", "in", "--delete-most"]).stderr(full).output().unwrap().status.success());
    assert_eq!(user.run(&["ls"]).lines(), ["empty.txt"]);

    user.write("in/a.txt", "Affirmed.");
    std::os::unix::fs::symlink("nowhere", user.path("in/b\x1b[2K\n")).unwrap();
    let closed = std::io::pipe().unwrap().1;
    crate::Ran(user.command(&["sync", "in"]).stdout(closed).output().unwrap()).fails(2, &[r"in/b\u{1b}[2K\n: "]);
}

#[test]
fn no_file_is_called_unchanged_while_too_few_servers_hold_it() {
    let user = User::with_library(0);
    user.write("in/a.txt", "Affirmed.");
    user.sync(&[]);
    user.nodes().iter().filter(|node| node.role == "server").take(7).for_each(|node| node.kill());
    user.run(&["put", "in"]).fails(4, &["refused"]);
}

#[test]
fn in_a_large_library_each_prefix_is_kept_in_step_without_the_list_of_names() {
    let mut user = User::new();
    let shape = ["--servers", "10", "--documents", "30", "--sizes", "tiny", "--large-from", "1"];
    user.up(&[&shape[..], &["--port", &crate::free_ports()]].concat());
    let sync = |prefix, more: &[&str]| user.sync(&[&["--prefix", prefix, "--delete"], more].concat());
    let purge =
        |name| user.run(&["purge", name, "--leave-copies", "--profile", &user.library("admin.toml")]).succeeds();
    ["a", "b", "c", "d"].iter().for_each(|name| user.write(&format!("in/{name}"), format!("Of {name}.")));
    assert_eq!([sync("one", &[]), sync("two", &[])], [[4, 0, 0, 0]; 2]);
    // A checkpoint follows, so the names now come from its runs.
    purge("doc-000001");
    let log = user.logged();
    assert_eq!([sync("one", &["--dry-run"]), sync("one", &[]), sync("two", &[])], [[0, 0, 0, 4]; 3]);
    assert_eq!(user.logged(), log);

    user.write("in/a", "Anew.");
    fs::rename(user.path("in/b"), user.path("in/moved")).unwrap();
    user.retitle("two/a", "Corrected");
    assert_eq!(sync("one", &[]), [1, 1, 1, 2]);
    let conflict = user.run(&["sync", "in", "--prefix", "two", "--delete"]).0;
    assert!(conflict.status.code() == Some(4) && String::from_utf8_lossy(&conflict.stderr).contains("\"two/a\""));

    // Most of a small prefix may go, since that is not most of the library.
    ["c", "d", "moved"].iter().for_each(|name| fs::remove_file(user.path(&format!("in/{name}"))).unwrap());
    assert_eq!(sync("one", &[]), [0, 0, 3, 1]);
    user.run(&["mv", "one/", "three/"]).succeeds();
    let names = user.run(&["ls"]).lines();
    assert_eq!(names[29..], ["three/a", "two/a", "two/c", "two/d", "two/moved"]);

    // What a sync of an inner or an outer folder has stored is no news, and no conflict.
    let [outer, inner] =
        [["all", "four"], ["all/inner", "four/inner"]].map(|[folder, prefix]| ["sync", folder, "--prefix", prefix]);
    for (content, storing, other) in [("First.", outer, inner), ("Again.", inner, outer), ("Third.", outer, inner)] {
        user.write("all/inner/a", content);
        user.run(&storing).succeeds();
        assert!(user.run(&[&other[..], &["--dry-run"]].concat()).lines().is_empty());
        user.run(&other).succeeds();
    }

    let state = user.path(".local/share/lanternfold/state");
    let folders = std::iter::once(state.clone()).chain(fs::read_dir(state).unwrap().map(|it| it.unwrap().path()));
    let parts = Vec::from_iter(folders.flat_map(|it| ["index", "listing"].map(|part| (part, it.join(part)))));
    let kept = parts.iter().filter(|(_, folder)| folder.join("checkpoint").exists()).map(|(part, _)| *part);
    assert_eq!(Vec::from_iter(kept), ["index"]);
}
