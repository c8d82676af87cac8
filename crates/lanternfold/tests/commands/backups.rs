//! `backup`: a seeded story against a model, what `--check` notices, and what a night costs.

use std::collections::{BTreeMap, BTreeSet};

use lanternfold_protocol::trust::Digest;
use rand::prelude::*;

use super::*;
use crate::long::pdf;

/// Small slots make long documents cheap.
const SLOT: usize = 16 << 10;

/// Each name's versions, oldest first. The last is the document.
type Documents = BTreeMap<String, Vec<Vec<u8>>>;

struct Story {
    user: User,
    dice: StdRng,
    documents: Documents,
    /// The versions of those that were deleted.
    deleted: Vec<Vec<u8>>,
    purged: BTreeSet<Vec<u8>>,
    /// The names that were purged, which no folder's file replaces.
    barred: BTreeSet<String>,
    names: usize,
    /// Both of those, as each night has them.
    nights: BTreeMap<u64, (Documents, Vec<Vec<u8>>)>,
    restarted: BTreeMap<usize, Running>,
}

fn library(more: &[&str]) -> User {
    let (mut user, slot) = (User::new(), SLOT.to_string());
    user.up(&[&["--servers", "10", "--long-documents", "--slot-bytes", &slot, "--port", &free_ports()], more].concat());
    user
}

fn command(user: &User, who: &str, line: &str) -> Command {
    user.command(&Vec::from_iter(line.split_whitespace().chain(["--profile", &user.library(&format!("{who}.toml"))])))
}

fn run(user: &User, who: &str, line: &str) -> Ran {
    Ran(command(user, who, line).output().unwrap())
}

/// By their paths within the folder.
fn files(folder: &Path) -> BTreeMap<String, Vec<u8>> {
    let files = walkdir::WalkDir::new(folder).into_iter().flatten().filter(|it| it.file_type().is_file());
    let files = files.filter(|it| !it.file_name().as_encoded_bytes().starts_with(b"."));
    files
        .map(|it| (it.path().strip_prefix(folder).unwrap().display().to_string(), fs::read(it.path()).unwrap()))
        .collect()
}

impl Story {
    fn new_name(&mut self) -> String {
        self.names += 1;
        format!("name-{}", self.names)
    }

    fn old_name(&mut self) -> String {
        self.documents.keys().choose(&mut self.dice).unwrap().clone()
    }

    fn put(&mut self, names: Vec<String>) {
        for name in BTreeSet::from_iter(names) {
            let mut bytes = vec![0; *[40, 300, 700, 2000, 5000, 3 * SLOT].choose(&mut self.dice).unwrap()];
            self.dice.fill_bytes(&mut bytes);
            self.user.write(&format!("upload/{name}"), &bytes);
            if self.barred.contains(&name) {
                run(&self.user, "writer", &format!("put upload/{name} --name {name}")).succeeds();
            }
            self.documents.entry(name).or_default().push(bytes);
        }
        run(&self.user, "writer", "put upload").succeeds();
        fs::remove_dir_all(self.user.path("upload")).unwrap();
    }

    /// A day's work. The document that is purged has just been moved, so earlier nights have it under another name.
    fn write(&mut self, purges: bool) {
        let names = vec![self.new_name(), self.new_name(), self.old_name(), self.old_name(), self.old_name()];
        self.put(names);
        let name = self.old_name();
        run(&self.user, "writer", &format!("rm {name}")).succeeds();
        self.deleted.extend(self.documents.remove(&name).unwrap());
        let (old, new) = (self.old_name(), self.new_name());
        run(&self.user, "writer", &format!("mv {old} {new}")).succeeds();
        let versions = self.documents.remove(&old).unwrap();
        if purges {
            run(&self.user, "admin", &format!("purge {new}")).succeeds();
            self.purged.extend(versions);
            // Its first name goes to another, which is not purged.
            let bytes = self.dice.random::<[u8; 32]>().to_vec();
            self.user.write(&old, &bytes);
            run(&self.user, "writer", &format!("put {old}")).succeeds();
            self.barred.insert(old.clone());
            self.documents.insert(old, vec![bytes]);
        } else {
            self.documents.insert(new, versions);
        }
    }

    /// The first time it makes a copy, and from then on it goes back to that.
    fn set_a_server_back(&mut self) {
        let at = self.dice.random_range(0..2);
        let (node, copy) = (self.user.nodes().remove(at), self.user.path(&format!("copy-{at}")));
        if self.restarted.remove(&at).is_none() {
            node.kill();
        }
        let [from, to] = if copy.exists() { [&copy, &node.data] } else { [&node.data, &copy] };
        _ = fs::remove_dir_all(to);
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
        self.restarted.insert(at, node.start_again());
    }

    /// The first run is killed once it has changed so many files, and the second must end well.
    fn back_up(&mut self, line: &str) {
        let vault = self.user.path("vault");
        let (before, changes) = (files(&vault), self.dice.random_range(1..20));
        let mut first = Running(command(&self.user, "admin", line).stdout(Stdio::null()).spawn().unwrap());
        self.set_a_server_back();
        let names =
            || BTreeSet::from_iter(walkdir::WalkDir::new(&vault).into_iter().flatten().map(|it| it.into_path()));
        let had = names();
        while first.0.try_wait().unwrap().is_none() && names().symmetric_difference(&had).count() < changes {}
        drop(first);
        if !self.nights.is_empty() {
            self.user.run(&["backup", "--check", "vault"]).succeeds();
        }
        run(&self.user, "admin", line).succeeds();
        if !line.contains("--keep") {
            let after = files(&vault);
            assert!(before.iter().all(|(file, bytes)| file == "contents" || after.get(file) == Some(bytes)));
        }
        let listed = self.user.run(&["backup", "--list", "vault"]).lines();
        let listed = BTreeSet::from_iter(listed.iter().map(|it| it.split([' ', ',']).nth(1).unwrap().parse().unwrap()));
        self.nights.retain(|number, _| listed.contains(number));
        for number in listed {
            self.nights.entry(number).or_insert_with(|| (self.documents.clone(), self.deleted.clone()));
        }
    }

    fn restore_every_night(&self) {
        for (number, (documents, deleted)) in &self.nights {
            _ = fs::remove_dir_all(self.user.path("out"));
            run(&self.user, "admin", &format!("backup vault --restore-to out --night {number}")).succeeds();
            let left = documents.iter().filter(|(_, versions)| !self.purged.contains(&versions[0]));
            let standing = left.clone().map(|(name, versions)| (name.clone(), versions.last().unwrap().clone()));
            assert!(files(&self.user.path("out/documents")) == standing.collect(), "night {number}");
            let earlier = left.flat_map(|(_, versions)| &versions[..versions.len() - 1]).chain(deleted).cloned();
            let restored = BTreeSet::from_iter(files(&self.user.path("out/history/versions")).into_values());
            assert!(restored == earlier.collect(), "the versions of night {number}");
        }
    }
}

#[test]
fn every_night_comes_back_as_its_model_does_through_kills_old_copies_and_purges() {
    let seed = std::env::var("LANTERNFOLD_SEED").map_or(74, |seed| seed.parse().unwrap());
    let (documents, deleted, purged, barred, nights, restarted) = Default::default();
    let dice = StdRng::seed_from_u64(seed);
    let mut story = Story { user: library(&[]), dice, documents, deleted, purged, barred, names: 0, nights, restarted };
    let names = (0..60).map(|_| story.new_name()).collect();
    story.put(names);
    for day in 0..6 {
        story.write(day % 2 == 1);
        story.back_up(if day == 4 { "backup vault --keep 5" } else { "backup vault" });
        if day == 3 {
            story.restore_every_night();
        }
    }
    story.restarted.clear();
    story.user.stop(Signal::TERM);
    story.user.run(&["backup", "--check", "vault"]).succeeds();
    story.restore_every_night();

    // The library that an earlier night founds has a sound log, which tells of the later purges.
    let (first, (documents, _)) = story.nights.first_key_value().unwrap();
    run(&story.user, "admin", &format!("backup vault --restore-to first --night {first}")).succeeds();
    let mut new = User::new();
    new.up(&["--servers", "10", "--from", story.user.path("first").to_str().unwrap(), "--port", &free_ports()]);
    let log = run(&new, "admin", "log").lines();
    assert!(log.iter().any(|line| line.contains("\tmove\t")) && log.last().unwrap().contains("\tpurge\t"), "{log:?}");
    let left = documents.iter().filter(|(_, versions)| !story.purged.contains(&versions[0]));
    assert!(run(&new, "reader", "ls").lines().iter().eq(left.map(|(name, _)| name)));
}

#[test]
fn the_check_names_any_file_that_is_damaged_or_missing_and_the_next_night_mends_it() {
    let user = library(&["--documents", "8"]);
    let sizes = [("short", 100), ("long", 3 * SLOT), ("secret", 3 * SLOT)];
    for night in 0..2 {
        sizes[..3 - night].iter().for_each(|(name, size)| user.write(&format!("{night}/{name}"), random_bytes(*size)));
        run(&user, "writer", &format!("put {night}")).succeeds();
        run(&user, "admin", "backup vault").succeeds();
    }
    let check = || user.run(&["backup", "--check", "vault"]);
    for (file, bytes) in files(&user.path("vault")) {
        let (path, mut flipped) = (format!("vault/{file}"), bytes.clone());
        flipped[bytes.len() / 2] ^= 1;
        for damaged in [&flipped[..], &bytes[..bytes.len() - 1], &[]] {
            user.write(&path, damaged);
            check().fails(5, &[&format!("damaged\t{path}")]);
        }
        fs::remove_file(user.path(&path)).unwrap();
        check().fails(5, &["missing\tvault/", path.rsplit(['/', '-']).next().unwrap()]);
        user.write(&path, bytes);
    }
    check().succeeds();

    // A checksum is no signature. These files are well made, and say that the library had no bytes.
    let hollow = b"lanternfold backup 1\n\0";
    for file in files(&user.path("vault/long")).into_keys() {
        let path = format!("vault/long/{file}");
        let bytes = fs::read(user.path(&path)).unwrap();
        user.write(&path, [&hollow[..], &Digest::of_piece(hollow).0].concat());
        check().fails(5, &[&format!("damaged\t{path}")]);
        user.write(&path, bytes);
    }
    user.run(&["backup", "--check", "0"]).fails(2, &["is not a backup"]);

    // Without the last night nothing tells what is purged.
    run(&user, "admin", "purge secret").succeeds();
    run(&user, "admin", "backup vault").succeeds();
    fs::remove_file(user.path("vault/nights/3")).unwrap();
    run(&user, "admin", "backup vault --restore-to out --night 2").fails(5, &["nights/3 is missing"]);

    let spoiled = files(&user.path("vault")).into_keys().filter(|file| !file.starts_with("long/"));
    spoiled.for_each(|file| user.write(&format!("vault/{file}"), "spoiled"));
    run(&user, "admin", "backup vault --keep 1").succeeds();
    check().succeeds();
    assert_eq!(files(&user.path("vault/long")).len(), 2, "the purged one is erased");
    run(&user, "admin", "backup vault --restore-to out").succeeds();
    run(&user, "admin", "export plain").succeeds();
    for folder in ["documents", "history/versions"] {
        assert!(files(&user.path("out").join(folder)) == files(&user.path("plain").join(folder)));
    }
}

#[test]
fn an_earlier_night_gives_back_no_copy_and_no_text_that_a_purge_would_have_found() {
    let user = library(&["--documents", "0", "--collections", "A", "--restore-days", "0"]);
    let scans = ["Sealed words", "Harmless words"].map(|line| pdf(line, 3 * SLOT));
    let [memo, long] = [100, 3 * SLOT].map(random_bytes);
    for (name, bytes) in [("sealed.pdf", &scans[0]), ("harmless.pdf", &scans[1]), ("memo", &memo), ("long", &long)] {
        user.write(&format!("in/{name}"), bytes);
    }
    for line in [
        "put in --everybody",
        "put in/memo in/long --collection A",
        "backup vault",
        // No copy is left for the purges to find.
        "rm memo --collection A",
        "rm long --collection A",
        "mv sealed.pdf moved.pdf --everybody",
        "mv harmless.pdf harmless.pdf --everybody --to-collection A",
    ] {
        run(&user, if line.starts_with("backup") { "admin" } else { "writer-A" }, line).succeeds();
    }
    let purge = |name| Running(command(&user, "admin", &format!("purge {name} --everybody")).spawn().unwrap());
    for mut purge in ["memo", "long", "moved.pdf.txt"].map(purge) {
        assert!(purge.0.wait().unwrap().success());
    }
    run(&user, "admin", "backup vault").succeeds();
    run(&user, "admin", "backup vault --restore-to out --night 1").succeeds();
    let restored = files(&user.path("out"));
    let left = restored.keys().filter(|file| !file.contains("index.jsonl") && !file.starts_with("history/"));
    assert_eq!(Vec::from_iter(left), ["documents/harmless.pdf", "documents/sealed.pdf", "texts/harmless.pdf.txt"]);
}

#[test]
fn a_night_fetches_and_adds_about_what_has_changed() {
    let mut user = User::new();
    user.up(&["--servers", "10", "--documents", "4000", "--sizes", "texts", "--port", &free_ports()]);
    let night = || {
        let said = run(&user, "admin", "backup vault").lines().remove(0);
        let figure =
            |word| said.split_once(word).unwrap().1.split([' ', '.']).next().unwrap().parse::<usize>().unwrap();
        [figure("fetched "), figure("wrote ")]
    };
    let whole = night();
    for name in run(&user, "reader", "ls").lines().iter().step_by(200) {
        user.write(&format!("new/{name}"), random_bytes(whole[1] / 4000));
    }
    run(&user, "writer", "put new").succeeds();
    let [fetched, wrote] = night();
    assert!(20 * fetched < whole[0] && 20 * wrote < whole[1], "{fetched} and {wrote}, after {whole:?}");
}
