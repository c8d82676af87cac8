//! `log`, `restore`, `purge`, and exports that build on an earlier one.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use lanternfold_protocol::catalog::{Item, Limits, Manifest, Name, Opened, Part, Piece, SealedListing, Version};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::encoding::{decode, decode_start};
use lanternfold_scheme::Scheme;

use super::*;
use crate::long::pdf;

impl User {
    fn admin(&self, arguments: &[&str]) -> Ran {
        self.run(&[&["--profile", &self.library("admin.toml")], arguments].concat())
    }

    fn put(&self, name: &str, bytes: impl AsRef<[u8]>) {
        self.write("upload", bytes);
        self.run(&["put", "upload", "--name", name]).succeeds();
    }

    fn log(&self, arguments: &[&str]) -> Vec<Value> {
        let lines = self.admin(&[&["log", "--json"], arguments].concat()).lines();
        lines.iter().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    fn admins_keyring(&self) -> Arc<Keyring> {
        let profile = lanternfold_client::Profile::load(self.library("admin.toml")).unwrap();
        let client = lanternfold_client::Client::open(&profile, lanternfold_client::Options::forgetful()).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(client.refresh()).unwrap();
        client.keyring()
    }

    /// Whether the files of these servers decode to anything with `marker` in it. It goes by no catalog, and tries
    /// every stripe and volume of which enough of them have a piece, both as it is and with what it has of `name` opened.
    fn disks_hold(&self, servers: &[Node], name: &str, marker: &[u8]) -> bool {
        let (keyring, name) = (self.admins_keyring(), Name::new(name).unwrap());
        let (scheme, mut files) = (Scheme::default(), BTreeMap::<_, Vec<_>>::new());
        for node in servers {
            for (name, path) in coded_files(node) {
                let piece = fs::read(path).ok().and_then(|file| decode::<Piece>(&file[1..]).ok());
                files.entry(name).or_default().extend(piece.map(|piece| (node.index, piece.data)));
            }
        }
        files.values().filter(|pieces| pieces.len() >= scheme.seats).any(|pieces| {
            let known: Vec<_> = pieces[..scheme.seats].iter().map(|(share, data)| (*share, &data[..])).collect();
            let seats = scheme.extract(&known, &vec![pieces[0].1.len(); scheme.seats]);
            // A volume's seats lie end to end, and a stripe's are dealt out.
            let orders = [seats.concat(), seats.iter().flat_map(|lanes| scheme.collect(lanes)).collect()];
            let opened = opened_from(&keyring, &name, &orders);
            orders.iter().chain(&opened).any(|bytes| bytes.windows(marker.len()).any(|window| window == marker))
        })
    }
}

/// Every version of `name` in some decoded pieces, taken as a volume's and as a stripe's.
fn opened_from(keyring: &Keyring, name: &Name, [volume, stripe]: &[Vec<u8>; 2]) -> Vec<Vec<u8>> {
    let items: Vec<Item> = decode_start(volume).unwrap_or_default();
    let kept = items.iter().filter_map(|item| Some(item.open::<Version>(keyring).ok()?.seat.to_vec()));
    // A record is a length, a tag and a body. The short form of a tag differs in its first byte.
    let tag = keyring.tag(name).short().to_le_bytes();
    let records = stripe.windows(12).enumerate().filter(|(_, start)| start[5..] == tag[1..]);
    let seated = records.filter_map(|(at, start)| {
        let length = u32::from_be_bytes([0, start[1], start[2], start[3]]) as usize;
        Some(stripe.get(at + Scheme::RECORD_BYTES..)?.get(..length)?.to_vec())
    });
    let limits = Limits { slot_bytes: SLOT_BYTES };
    kept.chain(seated)
        .filter_map(|seat| Opened::new(keyring, limits, name, &seat).ok()?.unpack(Vec::new()).ok())
        .collect()
}

fn coded_files(node: &Node) -> BTreeMap<String, PathBuf> {
    let files = fs::read_dir(&node.data).unwrap().map(|entry| entry.unwrap());
    let files = files.map(|entry| (entry.file_name().into_string().unwrap(), entry.path()));
    files.filter(|(name, _)| name.starts_with("piece-") || name.starts_with("volume-")).collect()
}

fn user_with(arguments: &[&str]) -> User {
    let mut user = User::new();
    user.up(&[&["--port", &free_ports(), "--settling-ms", "0"], arguments].concat());
    user
}

#[test]
fn a_deletion_and_a_replacement_are_logged_and_undone_after_a_restart() {
    let mut user = user_with(&["--long-documents"]);
    let long = random_bytes(3 * SLOT_BYTES);
    user.write("list.csv", "name,title\nlong,Marsh v. Lindqvist\n");
    user.write("long", &long);
    user.run(&["put", "long", "--details", "list.csv"]).succeeds();
    user.put("brief", "first");
    user.put("brief", "second");
    user.run(&["rm", "long"]).succeeds();
    user.stop(Signal::TERM);
    user.up(&[]);

    let lines = user.admin(&["log"]).lines();
    let fields: Vec<Vec<_>> = lines.iter().map(|line| line.split('\t').collect()).collect();
    let deeds: Vec<_> = fields.iter().map(|fields| fields[4..].join(" ")).collect();
    assert_eq!(deeds, ["put long", "put brief", "replace brief restorable", "delete long restorable"]);
    let age = humantime::parse_rfc3339(fields[3][1]).unwrap().elapsed().unwrap();
    assert!(age < Duration::from_secs(600) && fields[3][2].contains("writer"), "{lines:?}");

    // Whether the log is whole is said last, and also to one who stops reading early.
    let (_, unread) = std::io::pipe().unwrap();
    let admin = user.library("admin.toml");
    let said = user.command(&["log"]).arg("--profile").arg(admin).stdout(unread).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("Verified the whole log"));

    user.run(&["log"]).fails(6, &["admin"]);
    user.run(&["restore", "brief"]).fails(6, &["admin"]);
    user.run(&["restore", "brief", "--before", "3"]).fails(6, &["admin"]);
    user.run(&["purge", "brief"]).fails(6, &["admin"]);
    user.admin(&["restore", "never there"]).fails(3, &["no earlier version"]);
    user.admin(&["restore", "brief", "--before", "4"]).fails(2, &["no version"]);

    for _ in 0..2 {
        user.admin(&["restore", "long"]).succeeds();
        user.admin(&["restore", "brief"]).succeeds();
        assert_eq!(user.run(&["get", "brief"]).bytes(), b"first");
    }
    assert_eq!(user.run(&["get", "long", "--long"]).bytes(), long);
    assert_eq!(user.run(&["search", "lindqvist"]).lines(), ["long"]);

    // Restoring can be undone too.
    let last = user.log(&["brief"]).pop().unwrap();
    assert_eq!((&last["action"], &last["entry"]), (&"restore".into(), &6.into()));
    user.admin(&["restore", "brief", "--before", "6"]).succeeds();
    assert_eq!(user.run(&["get", "brief"]).bytes(), b"second");
    user.admin(&["log", "--continues", &format!("4:{}", "0".repeat(64))]).fails(5, &["rewritten"]);
}

/// The librarian is paused until the admin has read the log, and the admin then until the clerk has written.
#[test]
fn undoing_a_thief_leaves_an_upload_that_comes_after_the_log_was_read() {
    let user = user_with(&["--librarians", "1"]);
    user.put("ruling", "true");
    user.put("ruling", "forged");
    let thief = user.log(&[])[0]["writer"].as_str().unwrap().to_owned();
    let librarian = user.nodes().into_iter().find(|node| node.role == "librarian").unwrap().pid;
    let signal = |pid, signal| kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();

    signal(librarian, Signal::STOP);
    let mut restore = user.command(&["--profile", &user.library("admin.toml"), "--state", "admin"]);
    let mut admin = Running(restore.args(["restore", "--writer", &thief, "--since", "2"]).spawn().unwrap());
    let files = || walkdir::WalkDir::new(user.path("admin")).into_iter().flatten();
    eventually("the log is read", || {
        files().any(|file| file.path().parent().is_some_and(|it| it.ends_with("log-ends")))
    });
    signal(admin.0.id() as i32, Signal::STOP);
    signal(librarian, Signal::CONT);
    user.put("ruling", "mended");
    signal(admin.0.id() as i32, Signal::CONT);
    admin.0.wait().unwrap();
    assert_eq!(user.run(&["get", "ruling"]).bytes(), b"mended");
}

#[test]
fn undoing_a_thief_reports_a_forgery_that_a_clerk_uploaded_again() {
    let user = user_with(&[]);
    user.write("tenant/tenant.toml", user.read(&user.library("tenant.toml")));
    for file in ["tenant/roster", "tenant/published/roster-1"] {
        user.write(file, user.read(&user.library("nodes/librarian-00/roster")));
    }
    user.run(&["tenant", "--dir", "tenant", "issue", "thief", "--role", "writer", "-o", "thief.toml"]).succeeds();
    user.put("ruling", "true");
    user.write("forged", "forged");
    user.run(&["--profile", "thief.toml", "put", "forged", "--name", "ruling"]).succeeds();
    user.put("ruling", "forged");
    user.run(&["--profile", "thief.toml", "rm", "ruling"]).succeeds();
    let said = user.admin(&["restore", "--writer", "thief", "--since", "1"]).lines();
    assert_eq!(said, ["left\truling\tsomebody else wrote it after entry 2"]);
}

#[test]
fn undoing_a_thief_gives_a_pdf_its_own_text_back() {
    let user = user_with(&["--long-documents"]);
    let names = ["deleted.pdf", "replaced.pdf"];
    for line in ["We affirm.", "We reverse."] {
        names.iter().for_each(|name| user.put(name, pdf(line, 2 * SLOT_BYTES)));
    }
    user.run(&["rm", "deleted.pdf.txt"]).succeeds();
    user.put("replaced.pdf.txt", "We vacate.");
    let thief = user.log(&[])[0]["writer"].as_str().unwrap().to_owned();
    for _ in 0..2 {
        assert!(user.admin(&["restore", "--writer", &thief, "--since", "3"]).lines().is_empty());
        names.iter().for_each(|name| assert_eq!(user.run(&["get", &format!("{name}.txt")]).lines(), ["We affirm."]));
    }
    user.admin(&["restore", "deleted.pdf.txt"]).fails(2, &["restore that PDF"]);
    user.admin(&["restore", "deleted.pdf.txt", "--before", "5"]).fails(2, &["restore that PDF"]);
}

#[test]
fn a_purge_of_a_text_takes_its_earlier_versions() {
    let user = user_with(&["--long-documents"]);
    user.put("a.pdf", pdf("We affirm.", 2 * SLOT_BYTES));
    user.run(&["rm", "a.pdf.txt"]).succeeds();
    user.admin(&["purge", "a.pdf.txt"]).succeeds();
    user.admin(&["restore", "a.pdf.txt", "--before", "2"]).fails(2, &["no version"]);
}

#[test]
fn a_text_whose_name_is_no_path_still_goes_with_its_pdf_after_an_import() {
    let user = user_with(&["--long-documents"]);
    user.put("a//b.pdf", pdf("We affirm.", 2 * SLOT_BYTES));
    user.admin(&["export", "copy"]).succeeds();
    user.run(&["rm", "a//b.pdf"]).succeeds();
    user.run(&["put", "copy/other", "--details", "copy/index.jsonl"]).succeeds();
    assert_eq!(user.run(&["ls"]).lines(), ["a//b.pdf", "a//b.pdf.txt"]);
    user.run(&["rm", "a//b.pdf"]).succeeds();
    assert!(user.run(&["ls"]).lines().is_empty());
}

#[test]
fn a_purge_takes_every_version_off_every_disk_even_of_servers_that_were_down() {
    let user = user_with(&["--documents", "30"]);
    let servers: Vec<_> = user.nodes().into_iter().filter(|node| node.role == "server").collect();
    let [first, second, third, other] = [(); 4].map(|()| random_bytes(4000));
    let is_held = |document: &[u8]| {
        user.disks_hold(&servers, if document == other { "other" } else { "sealed" }, &document[2000..2032])
    };
    user.put("other", &other);
    user.put("sealed", &first);
    user.put("sealed", &second);
    user.run(&["rm", "other"]).succeeds();
    user.put("sealed", &third);
    assert!([&first, &second, &third, &other].into_iter().all(|document| is_held(document)));

    servers[..3].iter().for_each(Node::kill);
    let Ran(purged) = user.admin(&["purge", "sealed"]);
    let said = String::from_utf8(purged.stderr).unwrap();
    assert!(purged.status.success() && said.contains("37 servers") && said.contains(&servers[0].address), "{said}");
    assert!(![&first, &second, &third].into_iter().any(|document| is_held(document)));
    assert!(is_held(&other));
    user.run(&["get", "sealed"]).fails(3, &[]);
    user.admin(&["restore", "sealed"]).fails(3, &[]);
    user.admin(&["restore", "sealed", "--before", "3"]).fails(2, &[]);

    // Three pieces decode to nothing, so these are judged by having just the files that the others have.
    let names = |node| Vec::from_iter(coded_files(node).into_keys());
    assert_ne!(names(&servers[0]), names(&servers[39]));
    let _back: Vec<_> = servers[..3].iter().map(Node::start_again).collect();
    eventually("all disks are alike", || servers.iter().all(|node| names(node) == names(&servers[39])));
    user.admin(&["restore", "other"]).succeeds();
    assert_eq!(user.run(&["get", "other"]).bytes(), other);
}

#[test]
fn a_purge_that_succeeds_has_taken_the_title_and_the_indexed_words_too() {
    let user = user_with(&[]);
    let servers: Vec<_> = user.nodes().into_iter().filter(|node| node.role == "server").collect();
    user.write("list.csv", "name,title\nsealed,Quixotic v. Zephyr\nopen,Lafler v. Cooper");
    user.write("in/sealed", "The witness is Rumpelstiltskin.");
    user.write("in/open", "The judgment is vacated.");
    user.run(&["put", "in", "--details", "list.csv"]).succeeds();
    user.admin(&["index"]).succeeds();
    let on_disks = |start: &str| {
        let files = servers.iter().flat_map(|node| fs::read_dir(&node.data).unwrap().map(Result::unwrap));
        let files = files.filter(|file| file.file_name().to_str().unwrap().starts_with(start));
        Vec::from_iter(files.map(|file| file.path()))
    };
    let keyring = user.admins_keyring();
    // Each file by itself, so that no later run hides a row.
    let is_titled = |title: &str| {
        let logged = on_disks("manifest-").into_iter().map(|file| fs::read(file).unwrap());
        let logged = logged.map(|bytes| SealedListing::of(&Manifest::parse(bytes.into()).unwrap()));
        let blobs =
            on_disks("checkpoint-").into_iter().map(|file| zstd::decode_all(&fs::read(file).unwrap()[..]).unwrap());
        let mut runs = logged.chain(blobs.filter_map(|blob| SealedListing::parse(&[blob.into()]).ok()));
        runs.any(|run| {
            let pages = Vec::from_iter(run.pages(&keyring, Default::default()).flatten());
            pages
                .iter()
                .flat_map(|page| page.iter())
                .any(|listed| listed.details.title().is_some_and(|it| it.contains(title)))
        })
    };
    // Words lie in blocks as hashes, so all that can be seen is that no block of that index is left.
    let pieces = on_disks("piece-");
    assert!(is_titled("Quixotic"));

    user.admin(&["purge", "sealed"]).succeeds();
    assert!(!is_titled("Quixotic") && is_titled("Lafler"));
    assert!(!pieces.iter().any(|piece| piece.exists()));
    assert_eq!(user.run(&["search", "--text", "vacated"]).lines(), ["open"]);
    assert!(user.admin(&["index"]).lines()[0].contains("up to date"));
    assert_eq!(user.run(&["ls", "--state", "new-device"]).lines(), ["open"]);
}

#[test]
fn a_purge_overtakes_whoever_is_making_the_very_first_index() {
    use lanternfold_client::{Client, Error, Options, Profile};
    use lanternfold_protocol::catalog::WriteId;

    let user = user_with(&[]);
    user.put("sealed", "The witness is Rumpelstiltskin.");
    user.put("open", "The judgment is vacated.");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let client = Client::open(&Profile::load(user.library("admin.toml")).unwrap(), Options::forgetful()).unwrap();
    let (indexer, words) = (client.admin(), || vec!["Rumpelstiltskin".into()]);
    let then = runtime.block_on(indexer.catalog(None)).unwrap();
    let store = || runtime.block_on(indexer.store_generation_of(then.snapshot(), WriteId::random(), words()));
    let stored = store().unwrap();

    user.admin(&["purge", "sealed"]).succeeds();
    let switch = indexer.switch_text_index(WriteId::random(), then.text_index(), "header".into(), vec![stored]);
    assert!(matches!((runtime.block_on(switch), store()), (Err(Error::Superseded), Err(Error::Superseded))));
    let servers: Vec<_> = user.nodes().into_iter().filter(|node| node.role == "server").collect();
    assert!(!user.disks_hold(&servers, "sealed", b"Rumpelstiltskin"));
    assert!(!runtime.block_on(indexer.catalog(None)).unwrap().text_index().exists());
    user.admin(&["index"]).succeeds();
    assert_eq!(user.run(&["search", "--text", "vacated"]).lines(), ["open"]);
}

#[test]
fn a_snapshot_that_is_held_is_read_exactly_after_every_kind_of_write_until_a_purge() {
    use futures::StreamExt;
    use lanternfold_client::{Client, Options, Profile};

    let user = long::with_long_documents();
    let pdfs = ["replaced.pdf", "deleted.pdf", "untexted.pdf", "left.pdf"];
    pdfs.iter().for_each(|name| user.put(name, pdf(name, 2 * SLOT_BYTES)));
    ["twice", "restored", "left"].iter().for_each(|name| user.put(name, "zero"));
    user.put("restored", "once");
    user.admin(&["export", "before"]).succeeds();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let client = Client::open(&Profile::load(user.library("admin.toml")).unwrap(), Options::forgetful()).unwrap();
    let then = runtime.block_on(client.admin().catalog(None)).unwrap();
    let read = async || {
        let documents = client.admin().read_openly(&then, then.listing().iter()).collect::<Vec<_>>().await;
        let check = |(listed, bytes): (lanternfold_client::Listed, _)| {
            let folder = if listed.is_text { "texts" } else { "documents" };
            assert!(bytes == Some(user.read(&format!("before/{folder}/{}", listed.name))), "{}", listed.name);
            listed.name.to_owned()
        };
        Vec::from_iter(documents.into_iter().flatten().map(check))
    };

    let writes = async {
        user.put("replaced.pdf", pdf("REPLACED.PDF", 2 * SLOT_BYTES));
        ["deleted.pdf", "untexted.pdf.txt"].iter().for_each(|name| user.run(&["rm", name]).succeeds());
        user.put("untexted.pdf", pdf("UNTEXTED.PDF", 2 * SLOT_BYTES));
        ["once", "more"].iter().for_each(|bytes| user.put("twice", bytes));
        user.admin(&["restore", "restored"]).succeeds();
        assert_eq!(read().await.len(), 11);

        user.admin(&["purge", "twice", "--leave-copies"]).succeeds();
        assert!(!read().await.contains(&"twice".into()));
    };
    runtime.block_on(client.admin().holding(then.snapshot(), writes)).unwrap();
}

#[test]
fn an_export_takes_what_is_unchanged_and_sound_from_an_earlier_one() {
    let user = user_with(&["--documents", "120", "--sizes", "full"]);
    user.admin(&["export", "monday"]).succeeds();
    user.put("doc-000001", "changed");
    user.run(&["rm", "doc-000002"]).succeeds();
    user.admin(&["export", "whole"]).succeeds();
    (100..110).for_each(|number| user.write(&format!("monday/documents/doc-000{number}"), "rotted"));

    user.admin(&["export", "tuesday", "--from", "monday"]).succeeds();
    let mut diff = Command::new("diff");
    assert!(diff.arg("-r").args([user.path("whole"), user.path("tuesday")]).status().unwrap().success());
    let files = fs::read_dir(user.path("tuesday/documents")).unwrap();
    let linked = files.filter(|file| file.as_ref().unwrap().metadata().unwrap().nlink() == 2).count();
    // The writes change three stripes at most.
    assert!((120 - 10 - 3 * 24..=108).contains(&linked), "{linked}");
    user.admin(&["export", "wednesday", "--from", "nowhere"]).fails(2, &["not a whole export"]);
}

#[test]
fn a_large_library_is_listed_and_exported_from_its_runs_and_its_log() {
    let user = user_with(&["--documents", "30", "--sizes", "tiny", "--large-from", "0"]);
    user.put("doc-000010b", "added");
    user.run(&["rm", "doc-000011"]).succeeds();
    assert_eq!(user.run(&["ls", "doc-00001"]).lines()[..3], ["doc-000010", "doc-000010b", "doc-000012"]);
    assert_eq!(user.run(&["ls", "doc-00001"]).lines().len(), 10);
    user.admin(&["export", "all"]).succeeds();
    assert_eq!(fs::read_dir(user.path("all/documents")).unwrap().count(), 30);
    assert_eq!(user.read("all/documents/doc-000010b"), b"added");
}

#[test]
fn a_purge_succeeds_when_it_is_repeated_and_a_misspelled_one_never_does() {
    let user = User::with_library(0);
    user.write("sealed", "Under seal.");
    user.run(&["put", "sealed"]).succeeds();
    let purge = |name| user.admin(&["purge", name, "--state", &format!("state-{name}")]);
    for _ in 0..2 {
        purge("sealed").succeeds();
    }
    purge("seeled").fails(3, &["spelling"]);
}
