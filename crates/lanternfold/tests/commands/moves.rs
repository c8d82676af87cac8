//! `mv`, and how the log, restoring, purging and `sync` follow it.

mod story;

use std::collections::BTreeSet;

use super::*;
use crate::long::pdf;

/// Small slots make long documents cheap. One of over 16 goes in chunks.
const SLOT: usize = 16 << 10;

fn library(more: &[&str]) -> User {
    let mut user = User::new();
    let usual = ["--documents", "0", "--settling-ms", "0", "--long-documents", "--slot-bytes", &SLOT.to_string()];
    user.up(&[&usual[..], &["--port", &free_ports()], more].concat());
    user
}

/// Runs a line of words with that person's profile, and a state of their own.
fn run(user: &User, who: &str, line: &str) -> Ran {
    Ran(command(user, who, line).output().unwrap())
}

fn command(user: &User, who: &str, line: &str) -> Command {
    let own = ["--profile", &user.library(&format!("{who}.toml")), "--state", &format!("state-{who}")];
    user.command(&Vec::from_iter(line.split_whitespace().chain(own)))
}

fn put(user: &User, who: &str, place: &str, bytes: impl AsRef<[u8]>) {
    user.write("upload", bytes);
    run(user, who, &format!("put upload --name {place}")).succeeds();
}

fn get(user: &User, place: &str) -> Vec<u8> {
    run(user, "admin", &format!("get {place} --long=64")).bytes()
}

/// The action and the names of each entry.
fn log(user: &User, arguments: &str) -> Vec<String> {
    let words = |line: String| Vec::from_iter(line.split('\t').skip(4).filter(|&it| it != "restorable")).join(" ");
    run(user, "admin", &format!("log {arguments}")).lines().into_iter().map(words).collect()
}

fn catalog(user: &User) -> lanternfold_client::Catalog {
    let profile = lanternfold_client::Profile::load(user.library("admin.toml")).unwrap();
    let client = lanternfold_client::Client::open(&profile, lanternfold_client::Options::forgetful()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(client.admin().catalog(None)).unwrap()
}

/// The bytes of every document and version.
fn exported(user: &User, folder: &str) -> BTreeSet<Vec<u8>> {
    run(user, "admin", &format!("export {folder}")).succeeds();
    let files = walkdir::WalkDir::new(user.path(folder)).into_iter().map(Result::unwrap);
    files.filter(|it| it.file_type().is_file()).map(|it| fs::read(it.path()).unwrap()).collect()
}

#[test]
fn a_move_keeps_details_and_history_overwrites_nothing_unasked_and_can_be_repeated() {
    let user = library(&["--librarians", "3"]);
    for (name, text) in [("a", "First."), ("a", "Second."), ("taken", "Another.")] {
        put(&user, "writer", name, text);
    }
    run(&user, "writer", "mv a taken").fails(2, &["has the new name already", "--overwrite"]);
    run(&user, "writer", "mv absent b").fails(3, &[]);
    run(&user, "writer", "mv absent taken").fails(3, &[]);
    run(&user, "writer", "mv a a").fails(2, &["has that name already"]);
    run(&user, "reader", "mv a b").fails(6, &[]);
    for _ in 0..2 {
        run(&user, "writer", "mv a b").succeeds();
    }
    put(&user, "writer", "a", "Unrelated.");
    run(&user, "writer", "mv b old/").succeeds();
    assert_eq!(log(&user, "old/b"), ["put a", "replace a", "move b from a", "move old/b from b"]);
    run(&user, "admin", "restore b").fails(3, &["moved to \"old/b\""]);
    for _ in 0..2 {
        run(&user, "admin", "restore old/b").succeeds();
        assert_eq!(get(&user, "old/b"), b"First.");
    }
    run(&user, "admin", "restore taken --before 2").fails(2, &["no version is kept"]);

    user.retitle("old/b", "Ash v. Elm");
    run(&user, "writer", "mv old/b taken --overwrite").succeeds();
    assert_eq!(run(&user, "reader", "search Elm").lines(), ["taken"]);
    run(&user, "admin", "restore taken").succeeds();
    assert_eq!([get(&user, "taken"), get(&user, "a")], [&b"Another."[..], b"Unrelated."]);
}

#[test]
fn a_prefix_moves_whole_or_not_at_all_with_its_long_documents_and_their_texts_in_a_large_library() {
    let user = library(&["--large-from", "0"]);
    let mut files =
        vec![("scan.pdf".to_owned(), pdf("The tenant prevails", 3 * SLOT)), ("huge".into(), random_bytes(40 * SLOT))];
    files.extend((0..30).map(|nth| (format!("long/{nth}"), random_bytes(2 * SLOT - nth))));
    files.extend((0..200).map(|nth| (format!("short/{nth}"), random_bytes(20 * nth))));
    files.iter().for_each(|(name, bytes)| user.write(&format!("in/m/{name}"), bytes));
    run(&user, "writer", "put in").succeeds();
    put(&user, "writer", "more", "It only begins alike.");
    put(&user, "writer", "n/short/7", "In the way.");
    let before = run(&user, "reader", "ls").lines();
    run(&user, "writer", "mv m/ n/").fails(2, &["\"n/short/7\" is there already", "nothing was moved"]);
    run(&user, "writer", "mv m/ n").fails(2, &["end the new one in /"]);
    run(&user, "writer", "mv x/ n/").fails(3, &[]);
    run(&user, "writer", "mv m/scan.pdf.txt x").fails(2, &["moves with that"]);
    assert_eq!(run(&user, "reader", "ls").lines(), before);

    for line in ["mv m/ n/ --overwrite", "mv m/ n/", "mv n/ n/n/", "mv n/ n/n/"] {
        run(&user, "writer", line).succeeds();
    }
    let expected = before.iter().filter_map(|name| Some(format!("n/n/{}", name.strip_prefix("m/")?)));
    assert!(run(&user, "reader", "ls").lines().into_iter().eq(["more".into()].into_iter().chain(expected)));
    for (name, bytes) in [0, 1, 2, 31, 32, 231].map(|at| &files[at]) {
        assert!(get(&user, &format!("n/n/{name}")) == *bytes, "{name}");
    }
    assert!(String::from_utf8(get(&user, "n/n/scan.pdf.txt")).unwrap().contains("tenant prevails"));
    let all = exported(&user, "out");
    assert!(files.iter().all(|(_, bytes)| all.contains(bytes)));
    assert_eq!(user.read("out/history/versions.jsonl").lines().count(), 1, "only what was overwritten is kept");
}

#[test]
fn a_move_between_collections_takes_a_writer_of_both_and_leaves_no_key_and_no_word_behind() {
    let user = library(&["--collections", "A,B", "--librarians", "3"]);
    let (draft, scan) = (pdf("A draft", 2 * SLOT), pdf("The landlord retaliated", 20 * SLOT));
    [&draft, &scan].iter().for_each(|bytes| put(&user, "writer-A", "scan.pdf --everybody", bytes));
    run(&user, "admin", "index").succeeds();
    let rows =
        || BTreeSet::from_iter(catalog(&user).wide().iter().map(|(_, row)| (row.lodgers[0].stub, row.roots.clone())));
    let before = rows();
    run(&user, "writer-A", "mv scan.pdf x.pdf").fails(2, &["--everybody"]);
    run(&user, "writer-A", "mv scan.pdf x.pdf --everybody").succeeds();
    assert!(rows() == before, "within its collection it stays in its row");
    run(&user, "writer", "mv x.pdf x.pdf --to-collection A").fails(6, &[]);
    run(&user, "writer-A", "mv x.pdf x.pdf --everybody --to-collection A").succeeds();
    let stubs = BTreeSet::from_iter(rows().into_iter().chain(before).map(|(stub, _)| stub));
    assert_eq!((rows().len(), stubs.len()), (2, 3), "it has other cipher text, and the old is gone");
    run(&user, "writer-A", "mv x.pdf x.pdf --collection A --to-collection B").fails(6, &[]);
    run(&user, "writer-B", "mv x.pdf x.pdf --collection A --to-everybody").fails(6, &[]);
    run(&user, "writer-A", "mv x.pdf y.pdf --collection A").succeeds();
    assert!(run(&user, "reader", "ls").lines().is_empty());
    assert!(run(&user, "reader", "search --text retaliated").0.stdout.is_empty());
    run(&user, "admin", "index").succeeds();
    assert!(run(&user, "reader-A", "search --text retaliated --collection A").lines()[0].starts_with("y.pdf"));
    assert!(get(&user, "y.pdf --collection A") == scan);

    run(&user, "admin", "restore y.pdf --collection A").succeeds();
    assert!(get(&user, "y.pdf --collection A") == draft);
    put(&user, "writer-A", "y.pdf --collection A", "Redacted.");
    run(&user, "writer-A", "mv / / --collection A --to-everybody").succeeds();
    run(&user, "admin", "restore y.pdf").fails(2, &["--everybody"]);
    assert_eq!(get(&user, "y.pdf"), b"Redacted.");

    put(&user, "writer-A", "scan.pdf --collection A", "Only a namesake.");
    run(&user, "admin", "purge y.pdf --collection A").succeeds();
    assert!(exported(&user, "out").is_disjoint(&[draft, scan, b"Redacted.".into()].into()));
    assert_eq!(get(&user, "scan.pdf --collection A"), b"Only a namesake.");
}

#[test]
fn a_version_stays_out_of_the_collection_that_its_document_went_to_unless_it_is_named() {
    let user = library(&["--servers", "10", "--collections", "A,B"]);
    ["Privileged.", "Redacted."].iter().for_each(|text| put(&user, "writer-A", "memo --collection A", text));
    run(&user, "writer-A", "mv memo memo --collection A --to-everybody").succeeds();
    run(&user, "writer-B", "mv memo memo --everybody --to-collection B").succeeds();
    run(&user, "admin", "restore memo --collection B").fails(2, &["another collection", "--before 2"]);
    assert_eq!(get(&user, "memo --collection B"), b"Redacted.");
    run(&user, "admin", "restore memo --collection B --before 2").succeeds();
    assert_eq!(get(&user, "memo --collection B"), b"Privileged.");
}

#[test]
fn a_thiefs_moves_are_undone_whatever_she_did_next() {
    let user = library(&["--collections", "A"]);
    let long = random_bytes(3 * SLOT);
    let names = ["chain", "deleted", "forged", "left", "over", "right", "under"];
    names.iter().for_each(|name| put(&user, "writer", name, name));
    put(&user, "writer", "long", &long);
    for line in [
        "mv chain x",
        "mv x y",
        "mv deleted d",
        "rm d",
        "mv forged f",
        "put upload --name f",
        "put upload --name forged",
        "mv left t",
        "mv right left",
        "mv t right",
        "mv over under --overwrite",
        "mv long hers --to-collection A",
    ] {
        run(&user, "writer-A", &format!("{line} --everybody")).succeeds();
    }
    let entry: Value = serde_json::from_str(run(&user, "admin", "log --json").lines().last().unwrap()).unwrap();
    let undo = format!("restore --writer {} --since 9", entry["key"].as_str().unwrap());
    run(&user, "admin", &format!("{undo} --collection A")).succeeds();
    assert!(get(&user, "long") == long);
    for _ in 0..2 {
        run(&user, "admin", &undo).succeeds();
        names.iter().for_each(|name| assert_eq!(get(&user, name), name.as_bytes()));
        assert!(get(&user, "long") == long);
        assert_eq!(run(&user, "admin", "ls").lines().len(), names.len() + 1);
        assert!(run(&user, "admin", "ls --collection A").lines().is_empty());
    }
}

#[test]
fn a_purge_follows_a_document_through_an_export_and_spares_others_that_had_its_names() {
    let mut user = library(&[]);
    let [first, second, third, other, newer] = [2 * SLOT, 40, 3 * SLOT, 40, 41].map(random_bytes);
    for (line, bytes) in [("mv draft kept", &other), ("", &first), ("mv draft filed", &second)] {
        put(&user, "writer", "draft", bytes);
        if !line.is_empty() {
            run(&user, "writer", line).succeeds();
        }
    }
    put(&user, "writer", "filed", &third);
    run(&user, "writer", "mv filed closed").succeeds();
    [&b"Older."[..], &newer].iter().for_each(|bytes| put(&user, "writer", "draft", bytes));
    assert!(exported(&user, "before").is_superset(&[first.clone(), second.clone(), third.clone()].into()));
    user.stop(Signal::TERM);
    fs::remove_dir_all(user.library("")).unwrap();
    user.up(&[
        "--from",
        "before",
        "--settling-ms",
        "0",
        "--long-documents",
        "--slot-bytes",
        &SLOT.to_string(),
        "--port",
        &free_ports(),
    ]);

    run(&user, "admin", "purge filed").succeeds();
    let left = exported(&user, "after");
    assert!(left.is_disjoint(&[first, second.clone(), third].into()));
    assert!(left.is_superset(&[other, b"Older.".into(), newer].into()));
    assert_eq!(run(&user, "reader", "ls").lines(), ["draft", "kept"]);
    user.write("in/elsewhere", second);
    assert_eq!(user.sync(&[]), [0; 4]);
    run(&user, "admin", "purge draft").fails(4, &["once had this name", "\"kept\""]);
}

#[test]
fn a_purge_reports_the_same_bytes_elsewhere_until_they_are_erased_and_tells_no_writer_of_them() {
    let user = library(&["--collections", "A,B"]);
    let [memo, scan, alike, innocent] = [500, 20 * SLOT, 500, 7].map(random_bytes);
    [&scan, &memo].iter().for_each(|bytes| put(&user, "writer-A", "memo --collection A", bytes));
    put(&user, "writer-B", "copy --collection B", &scan);
    [&alike, &memo, &innocent].iter().for_each(|bytes| put(&user, "writer-A", "form --collection A", bytes));
    let copies = ["remain as \"copy\" in B.", "remain as \"form\" in A, as it was before entry 6"];
    run(&user, "admin", "purge memo --collection A").fails(4, &copies);
    run(&user, "admin", "get memo --collection A").fails(3, &[]);
    fs::remove_dir_all(user.path("state-admin")).unwrap();
    run(&user, "admin", "purge memo --collection A").fails(4, &copies);

    user.write("in/guess", &memo);
    run(&user, "writer-B", "put in --collection B").succeeds();
    assert_eq!(get(&user, "guess --collection B"), memo);
    run(&user, "admin", "purge memo --collection A --with-copies").succeeds();
    let left = exported(&user, "out");
    assert!(left.is_disjoint(&[memo, scan].into()) && left.is_superset(&[alike, innocent].into()));
}

#[test]
fn a_sync_moves_a_renamed_folder_and_undoes_no_deletion_move_or_correction_on_any_device() {
    let user = library(&[]);
    (0..12).for_each(|nth| user.write(&format!("in/old/{nth}"), format!("Text {nth}.")));
    user.sync(&[]);
    fs::rename(user.path("in/old"), user.path("in/new")).unwrap();
    assert_eq!(user.sync(&["--delete"]), [12, 0, 12, 0]);
    assert_eq!(log(&user, "new/3"), ["put old/3", "move new/3 from old/3"]);
    fs::rename(user.path("in/new/3"), user.path("in/old-3")).unwrap();
    assert_eq!(user.sync(&["--delete", "--state", "second"]), [1, 0, 1, 11]);
    assert_eq!(log(&user, "old-3").len(), 3);
    assert_eq!(user.sync(&["--delete"]), [0, 0, 0, 12]);

    run(&user, "writer", "rm new/0").succeeds();
    put(&user, "writer", "new/1", "Text X.");
    put(&user, "writer", "new/2", "A longer correction.");
    for device in [&[][..], &[], &["--state", "third"], &["--state", "third"]] {
        let conflicts = ["\"new/0\" was deleted", "\"new/1\" was changed", "\"new/2\" was changed", "3 of 12"];
        user.run(&[&["sync", "in", "--delete"], device].concat()).fails(4, &conflicts);
    }
    run(&user, "writer", "mv new/4 filed").succeeds();
    user.run(&["sync", "in", "--delete"]).fails(4, &["\"new/4\" was deleted or moved"]);
    assert_eq!([get(&user, "new/1"), get(&user, "filed")], [b"Text X.", b"Text 4."]);
    run(&user, "reader", "get new/0").fails(3, &[]);

    // Once the file has gone too, another of its name is new.
    fs::remove_file(user.path("in/new/0")).unwrap();
    assert_eq!(user.sync(&["--delete", "--overwrite"]), [1, 2, 1, 8]);
    user.write("in/new/0", "Another.");
    assert_eq!(user.sync(&[]), [1, 0, 0, 11]);
}

#[test]
fn a_sync_deletes_no_document_that_somebody_has_moved_while_its_file_was_edited() {
    let user = library(&["--servers", "10"]);
    (0..4).for_each(|nth| user.write(&format!("in/{nth}"), format!("Text {nth}.")));
    user.sync(&[]);
    run(&user, "writer", "mv 3 filed").succeeds();
    user.write("in/3", "Edited meanwhile.");
    user.run(&["sync", "in", "--delete"]).fails(4, &["\"3\" was deleted or moved", "\"filed\" was changed"]);
    fs::remove_file(user.path("in/3")).unwrap();
    user.run(&["sync", "in", "--delete"]).fails(4, &["\"filed\" was changed"]);
    assert_eq!(get(&user, "filed"), b"Text 3.");
    user.write("in/filed", "Text 3.");
    assert_eq!(user.sync(&["--delete"]), [0, 0, 0, 4]);
}

#[test]
fn a_purge_leaves_no_row_of_a_long_document_that_left_a_name_with_many_versions() {
    let user = library(&["--servers", "10"]);
    (0..34).for_each(|nth| put(&user, "writer", "scan", format!("Scan {nth}.")));
    run(&user, "writer", "rm scan").succeeds();
    put(&user, "writer", "scan", random_bytes(3 * SLOT));
    run(&user, "writer", "mv scan filed").succeeds();
    run(&user, "admin", "purge filed").succeeds();
    let left = catalog(&user);
    assert_eq!((left.wide().iter().count(), left.archive().versions().count()), (0, 34));
}
