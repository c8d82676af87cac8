//! `put`, `get`, `rm`, `ls` and `search` when all is well.

use std::fs;
use std::io::Write;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::{Ran, SLOT_BYTES, User, random_bytes};

#[test]
fn an_empty_library_takes_empty_and_full_documents_under_any_names() {
    let user = User::with_library(0);
    assert!(user.run(&["ls"]).lines().is_empty() && user.run(&["search", "anything"]).lines().is_empty());
    user.run(&["get", "anything"]).fails(3, &["no such document", "search"]);

    let longest = "é".repeat(512);
    let documents = [("empty", 0), ("full", SLOT_BYTES), ("Müller v. 東京 ⚖", 1), (&longest, 1000), ("../up", 5)];
    let documents = documents.map(|(name, length)| (name, random_bytes(length)));
    for (name, bytes) in &documents {
        user.write("file", bytes);
        user.run(&["put", "file", "--name", name]).succeeds();
    }
    for (name, bytes) in &documents {
        assert!(user.run(&["get", name]).bytes() == *bytes, "{name}");
        assert!(user.run(&["get", name, "--direct"]).bytes() == *bytes, "{name}");
    }
    assert_eq!(user.run(&["ls"]).lines().len(), documents.len());

    documents.iter().for_each(|(name, _)| user.run(&["rm", name]).succeeds());
    assert!(user.run(&["ls"]).lines().is_empty());
    user.run(&["get", "full"]).fails(3, &["no such document"]);
    user.run(&["rm", "full"]).fails(3, &["no such document"]);
}

#[test]
fn files_are_named_by_their_paths_and_can_be_listed_found_and_replaced() {
    let user = User::with_library(2);
    for name in ["cases/2009/Ashcroft-v-Iqbal.txt", "cases/2009/Arizona-v-Gant.txt", "cases/index", "loose/note"] {
        user.write(name, name);
    }
    user.run(&["put", "cases", "loose/note"]).succeeds();
    let rulings = ["2009/Arizona-v-Gant.txt", "2009/Ashcroft-v-Iqbal.txt"];
    assert_eq!(user.run(&["ls"]).lines(), [&rulings[..], &["doc-000000", "doc-000001", "index", "note"]].concat());
    assert_eq!(user.run(&["ls", "2009/"]).lines(), rulings);
    assert_eq!(user.run(&["search", "iqbal", "ASHCROFT"]).lines(), rulings[1..]);

    let mut piped = user.command(&["put", "/dev/stdin", "--name", "note"]);
    let mut piped = piped.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    piped.stdin.take().unwrap().write_all(b"second thoughts").unwrap();
    Ran(piped.wait_with_output().unwrap()).succeeds();
    assert_eq!(user.run(&["get", "note"]).bytes(), b"second thoughts");

    user.run(&["get", rulings[0], "index", "-o", "out"]).succeeds();
    assert_eq!(user.read("out/2009/Arizona-v-Gant.txt"), b"cases/2009/Arizona-v-Gant.txt");
    user.run(&["get", "absent", "note", "-o", "out"]).fails(3, &["absent", "1 of 2 failed"]);
    assert_eq!(user.read("out/note"), b"second thoughts");
}

#[test]
fn json_tells_what_a_retrieval_cost_and_the_relay_makes_it_about_one_slot() {
    let user = User::with_library(30);
    let snapshot = user.status()["snapshot"].clone();
    let [_, relayed, direct] = [&[][..], &[], &["--direct"]].map(|route| {
        let told = user.run(&[&["get", "doc-000007", "-o", "out", "--json"], route].concat()).json();
        assert_eq!((&told["name"], &told["snapshot"]), (&"doc-000007".into(), &snapshot));
        assert_eq!(told["bytes"], user.read("out").len());
        ["sent_bytes", "received_bytes"].map(|key| told[key].as_u64().unwrap() as usize)
    });
    assert!(
        (2000..20_000).contains(&relayed[0]) && (SLOT_BYTES..SLOT_BYTES * 5 / 4).contains(&relayed[1]),
        "{relayed:?}"
    );
    assert!(direct[1] > 11 * SLOT_BYTES, "{direct:?}");
    user.run(&["get", "doc-000007", "--json"]).fails(2, &["--output"]);
}

#[test]
fn a_profile_and_a_state_can_be_named_instead_of_found() {
    let (owner, visitor) = (User::with_library(1), User::new());
    let (profile, expected) = (owner.library("reader.toml"), owner.run(&["get", "doc-000000"]).bytes());
    visitor.run(&["ls"]).fails(2, &["lanternfold up", "--profile"]);
    assert!(visitor.run(&["get", "doc-000000", "--profile", &profile, "--state", "mine"]).bytes() == expected);
    assert!(visitor.path("mine").exists() && !visitor.path(".local").exists());
    assert_eq!(
        Ran(visitor.command(&["ls"]).env("LANTERNFOLD_PROFILE", &profile).output().unwrap()).lines(),
        ["doc-000000"]
    );
    assert!(visitor.path(".local/share/lanternfold/state").exists());
}

#[test]
fn readers_that_share_a_state_see_whole_versions_in_order_while_a_writer_works() {
    let user = User::with_library(30);
    let version = |number: usize| vec![number as u8; 1 + number * 20_000];
    let put = |number| {
        user.write("moving", version(number));
        user.run(&["put", "moving"]).succeeds();
    };
    put(0);
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for route in [&[][..], &[], &["--direct"]] {
            let (user, done) = (&user, &done);
            scope.spawn(move || {
                let mut newest = 0;
                for _ in (0..1000).take_while(|_| !done.load(Relaxed)) {
                    let bytes = user.run(&[&["get", "moving"], route].concat()).bytes();
                    assert!(bytes == version(bytes[0].into()) && bytes[0] >= newest);
                    newest = bytes[0];
                }
            });
        }
        for number in 1..=12 {
            put(number);
            assert!(user.run(&["get", "moving"]).bytes() == version(number));
            user.run(&["rm", &format!("doc-{number:06}")]).succeeds();
        }
        done.store(true, Relaxed);
    });
}

#[test]
fn a_reader_whose_catalog_is_damaged_fetches_it_again() {
    let user = User::with_library(5);
    let names = user.run(&["ls", "--state", "state"]).lines();
    let folder = fs::read_dir(user.path("state")).unwrap().next().unwrap().unwrap().path();
    let document = user.run(&["get", "doc-000000", "--state", "state"]).bytes();
    for file in ["listing/checkpoint", "listing/changes/0", "index/checkpoint", "index/changes/0", "rosters/0"] {
        fs::create_dir_all(folder.join(file).parent().unwrap()).unwrap();
        fs::write(folder.join(file), random_bytes(100)).unwrap();
        assert_eq!(user.run(&["ls", "--state", "state"]).lines(), names);
        assert!(user.run(&["get", "doc-000000", "--state", "state"]).bytes() == document);
    }
    fs::write(fs::read_dir(folder.join("marks")).unwrap().next().unwrap().unwrap().path(), "torn").unwrap();
    user.run(&["get", "doc-000000", "--state", "state"]).fails(1, &["damaged", "remove the folder"]);
}

#[test]
fn the_reader_builds_without_server_code() {
    let mut tree = std::process::Command::new(env!("CARGO"));
    tree.args(["tree", "--offline", "--package", "lanternfold-client", "--edges", "normal", "--prefix", "none"]);
    let crates = Ran(tree.current_dir(env!("CARGO_MANIFEST_DIR")).output().unwrap()).lines();
    let uses = |part: &str| crates.iter().any(|line| line.starts_with(&format!("lanternfold-{part} ")));
    assert!(uses("scheme"));
    assert!(!["server", "relay", "librarian"].into_iter().any(uses));
}

#[test]
fn an_import_takes_nothing_damaged_from_a_backup_and_names_what_is_missing() {
    let user = User::with_library(0);
    let names = ["sound", "altered", "cut", "absent", "deep/one"];
    names.iter().for_each(|name| user.write(&format!("cases/{name}"), "The landlord shall pay 1000 dollars."));
    user.run(&["put", "cases"]).succeeds();
    user.run(&["put", "cases/sound", "--name", "../odd"]).succeeds();
    user.run(&["--profile", &user.library("admin.toml"), "export", "backup"]).succeeds();
    let import = |paths: &[&str]| user.run(&[&["put", "--details", "backup/index.jsonl"], paths].concat());
    import(&["backup/documents", "backup/other"]).succeeds();
    import(&["backup/documents"]).fails(2, &["other/", "not among the files", "1 of 6 failed"]);

    user.write("backup/documents/altered", "The landlord shall pay 9000 dollars.");
    user.write("backup/documents/cut", "The landlord");
    user.write("backup/documents/stray", "Nobody exported this.");
    std::fs::remove_file(user.path("backup/documents/absent")).unwrap();
    let words = ["altered: it is damaged", "cut: it is damaged", "absent: the export's", "stray: the", "4 of 7 failed"];
    import(&["backup/documents", "backup/other"]).fails(2, &words);
    assert_eq!(user.run(&["get", "altered"]).bytes(), b"The landlord shall pay 1000 dollars.");
    import(&["backup/documents/deep", "backup/documents/sound"]).succeeds();

    // An index that is cut to nothing, or to what a crash leaves of a file.
    for index in ["", "\0\0\0\0"] {
        user.write("backup/index.jsonl", index);
        import(&["backup/documents"]).fails(2, &["the index is damaged"]);
    }
    fs::remove_file(user.path("backup/index.jsonl.sha256")).unwrap();
    for index in ["", "\0\0\0\0"] {
        user.write("backup/index.jsonl", index);
        import(&["backup/documents"]).fails(2, &["altered: the export's index does not list it", "5 of 5 failed"]);
    }
}

#[test]
fn a_list_that_names_a_file_has_that_file_and_no_other_stored_under_each_name() {
    let user = User::with_library(0);
    user.write("cases/smith.txt", "Draft.");
    user.write("cases/z-final.txt", "Final.");
    user.write("twice.csv", "file,name\ncases/z-final.txt,one\ncases/z-final.txt,other\n");
    user.run(&["put", "cases", "--details", "twice.csv"]).fails(2, &["entry 2", "the same file"]);

    user.write("list.csv", "file,name,title\ncases/z-final.txt,smith.txt,Smith\n");
    for path in ["cases", "cases/smith.txt"] {
        user.run(&["put", path, "--details", "list.csv"]).fails(2, &["gives its name to another file"]);
        assert_eq!(user.run(&["get", "smith.txt"]).bytes(), b"Final.");
    }
}

#[test]
fn a_draft_that_is_listed_by_its_file_alone_does_not_take_the_name_of_another() {
    let user = User::with_library(0);
    user.write("cases/smith.txt", "Draft.");
    user.write("cases/z-final.txt", "Final.");
    for hash in [String::new(), lanternfold_protocol::trust::Digest::of(b"Final.").to_string()] {
        user.write("list.csv", format!("file,name,sha256\ncases/z-final.txt,smith.txt,{hash}\ncases/smith.txt,,\n"));
        for path in ["cases", "cases/smith.txt"] {
            user.run(&["put", path, "--details", "list.csv"]).fails(2, &["gives its name to another file"]);
            assert_eq!(user.run(&["get", "smith.txt"]).bytes(), b"Final.");
        }
    }
}

#[test]
fn a_draft_that_is_listed_by_its_file_does_not_take_a_name_that_is_listed_with_a_hash() {
    let user = User::with_library(0);
    user.write("cases/smith.txt", "Draft.");
    let hash = lanternfold_protocol::trust::Digest::of(b"Final.");
    user.write("list.csv", format!("file,name,sha256\n,smith.txt,{hash}\ncases/smith.txt,,\n"));
    user.run(&["put", "cases", "--details", "list.csv"]).fails(2, &["gives its name to another file"]);
    user.write("final/smith.txt", "Final.");
    user.run(&["put", "final", "--details", "list.csv"]).succeeds();
}

#[test]
fn an_import_notices_a_name_that_was_altered_in_the_index() {
    let user = User::with_library(0);
    user.write("ruling", "The landlord shall pay 1000 dollars.");
    user.run(&["put", "ruling", "--name", "../smith"]).succeeds();
    user.run(&["--profile", &user.library("admin.toml"), "export", "backup"]).succeeds();
    let index = fs::read_to_string(user.path("backup/index.jsonl")).unwrap();
    user.write("backup/index.jsonl", index.replace("smith", "smyth"));
    let import = user.run(&["put", "--details", "backup/index.jsonl", "backup/other"]);
    assert!(!import.0.status.success(), "the altered index was believed");
    import.fails(2, &["the index is damaged"]);
    let admin = user.library("admin.toml");
    user.run(&["--profile", &admin, "export", "later", "--from", "backup"]).fails(2, &["the index is damaged"]);
}

#[test]
fn an_import_notices_an_index_that_has_lost_a_line_or_its_hash_and_takes_an_older_programs() {
    let user = User::with_library(0);
    ["one", "two"].iter().for_each(|name| user.write(&format!("cases/{name}"), "The landlord shall pay."));
    user.run(&["put", "cases"]).succeeds();
    user.run(&["--profile", &user.library("admin.toml"), "export", "backup"]).succeeds();
    let import = || user.run(&["put", "--details", "backup/index.jsonl", "backup/documents"]);
    let first = fs::read_to_string(user.path("backup/index.jsonl")).unwrap().lines().next().unwrap().to_owned();
    user.write("backup/index.jsonl", &*first);
    fs::remove_file(user.path("backup/documents/two")).unwrap();
    import().fails(2, &["the index is damaged"]);

    // As it advises.
    let mut hash = std::process::Command::new("sha256sum");
    let hash = hash.arg("index.jsonl").current_dir(user.path("backup")).output().unwrap().stdout;
    user.write("backup/index.jsonl.sha256", hash);
    import().succeeds();

    fs::remove_file(user.path("backup/index.jsonl.sha256")).unwrap();
    import().fails(2, &["the index is damaged"]);
    user.write("backup/index.jsonl", first.replace("\"hashed\":true,", ""));
    import().succeeds();
}

#[test]
fn a_filename_beside_a_path_lets_no_draft_take_the_name() {
    let user = User::with_library(0);
    user.write("drafts/jones.txt", "Draft.");
    user.write("final/jones.txt", "Final.");
    user.run(&["put", "final/jones.txt"]).succeeds();
    for list in [
        "name,path,filename\njones.txt,final/jones.txt,jones.txt",
        "name,path,filename\njones.txt,../final,jones.txt",
        "name,path,filename\njones.txt,../final/jones.txt,jones.txt",
        "name,filename,path\njones.txt,jones.txt,../final/jones.txt",
    ] {
        user.write("drafts/list.csv", list);
        let put = user.run(&["put", "drafts/jones.txt", "--details", "drafts/list.csv"]);
        assert!(user.run(&["get", "jones.txt"]).bytes() == b"Final.", "the draft took the listed name: {list}");
        put.fails(2, &[]);
    }
}

#[test]
fn a_list_is_refused_if_a_path_that_spells_the_name_and_a_filename_may_mean_two_files() {
    let user = User::with_library(0);
    for file in ["jones.txt", "scan17.txt", "order.txt", "2023/other.txt"] {
        user.write(file, file);
    }
    for (entry, file) in [
        ("jones.txt,jones.txt,scan17.txt", "jones.txt"),
        ("2023/order.txt,2023,order.txt", "order.txt"),
        // What leads nowhere may be the file that was meant.
        ("jones.txt,jones.txt,scan18.txt", "jones.txt"),
        ("jones.txt,./jones.txt,final/jones.txt", "jones.txt"),
        ("jones.txt,scan17.txt,scan18.txt", "scan17.txt"),
        ("2024/order.txt,2024,order.txt", "order.txt"),
        ("2024/order.txt,2024/order.txt,order.txt", "order.txt"),
    ] {
        user.write("list.csv", format!("name,path,filename\n{entry}"));
        user.run(&["put", file, "--details", "list.csv"]).fails(2, &["entry 1"]);
    }
    for (entry, file) in
        [("jones.txt,jones.txt,./jones.txt", "jones.txt"), ("other.txt,2023/other.txt,other.txt", "2023/other.txt")]
    {
        user.write("list.csv", format!("name,path,filename\n{entry}"));
        user.run(&["put", file, "--details", "list.csv"]).succeeds();
    }
}

#[test]
fn a_path_that_is_a_folder_lets_no_draft_from_elsewhere_take_the_name() {
    let user = User::with_library(0);
    user.write("drafts/jones.txt", "Draft.");
    user.write("final/jones.txt", "Final.");
    user.write("list.csv", "name,path\njones.txt,final");
    user.run(&["put", "final", "--details", "list.csv"]).succeeds();
    user.run(&["put", "drafts", "--details", "list.csv"]).fails(2, &["gives its name to another file"]);
    assert_eq!(user.run(&["get", "jones.txt"]).bytes(), b"Final.");
}

#[test]
fn a_folder_and_a_filename_are_joined_in_a_list_without_names() {
    let user = User::with_library(0);
    user.write("civil/1.txt", "First.");
    user.write("civil/2.txt", "Second.");
    user.write("list.csv", "path,filename,title\ncivil,1.txt,Quagga\ncivil,2.txt,Zebra");
    user.run(&["put", "civil", "--details", "list.csv"]).succeeds();
    assert!(matches!(&user.run(&["search", "zebra"]).lines()[..], [line] if line.contains("2.txt")));
}

#[test]
fn a_path_or_filename_that_only_spells_the_name_again_is_ignored() {
    let user = User::with_library(0);
    user.write("cases/civil/1.txt", "Final.");
    for list in [
        "name,filename\ncivil/1.txt,1.txt",
        "name,path\ncivil/1.txt,./civil/1.txt",
        "name,path,filename\ncivil/1.txt,civil,1.txt",
        "name,path,filename\ncivil/1.txt,cases/civil,1.txt",
        "name,path,filename\ncivil/1.txt,cases/civil/1.txt,1.txt",
    ] {
        user.write("list.csv", list);
        user.run(&["put", "cases", "--details", "list.csv"]).succeeds();
    }
}

#[test]
fn a_path_that_leads_nowhere_lets_no_draft_take_its_name() {
    let user = User::with_library(0);
    user.write("cases/smith.txt", "Draft.");
    user.write("cases/z-final.txt", "Final.");
    user.run(&["put", "cases/z-final.txt", "--name", "smith.txt"]).succeeds();
    for list in [
        "name,path\nsmith.txt,cases/z-final.txt",
        "name,filename\nsmith.txt,z-final.txt",
        "name,path\nsmith.txt,final/smith.txt",
        "name,path,filename\nsmith.txt,final,smith.txt",
        "name,path,filename\nsmith.txt,../cases,z-final.txt",
    ] {
        user.write("elsewhere/list.csv", list);
        for path in ["cases", "cases/smith.txt"] {
            let put = user.run(&["put", path, "--details", "elsewhere/list.csv"]);
            assert!(user.run(&["get", "smith.txt"]).bytes() == b"Final.", "the draft took the listed name: {list}");
            put.fails(2, &["gives its name to another file"]);
        }
    }
}
