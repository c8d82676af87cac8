use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use lanternfold_client::{Client, Name, Options};
use lanternfold_protocol::catalog::Keeping;
use lanternfold_protocol::trust::Role;
use lanternfold_scheme::Settings;
use lanternfold_testbed::local::Plan;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::process::{Child, Command};
use tokio::time::sleep;

use crate::mistakes::{replace_every_server, small_library, whole_recipe};
use crate::{PROGRAM, block_on, start, turn};

fn begin(library: &Path, role: &str, dir: &Path) -> Child {
    let mut command = Command::new(PROGRAM);
    command.arg("--profile").arg(library.join(format!("{role}.toml"))).arg("--state").arg(library.join("state"));
    command.arg("export").arg(dir).kill_on_drop(true).spawn().unwrap()
}

async fn export(library: &Path, role: &str, dir: &Path) -> Option<i32> {
    begin(library, role, dir).wait().await.unwrap().code()
}

/// An export's snapshot and documents, if they are all the files that it has.
fn read(dir: &Path) -> (u64, BTreeMap<String, Vec<u8>>) {
    let index = std::fs::read_to_string(dir.join("index.jsonl")).unwrap();
    let lines: Vec<Value> = index.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let outside_history = walkdir::WalkDir::new(dir).into_iter().filter_entry(|it| it.path() != dir.join("history"));
    let files = outside_history.filter(|entry| entry.as_ref().unwrap().file_type().is_file());
    assert!(dir.join("index.jsonl.sha256").is_file());
    assert_eq!(files.count(), lines.len() + 2);
    let document = |line: &Value| {
        (line["name"].as_str().unwrap().into(), std::fs::read(dir.join(line["file"].as_str().unwrap())).unwrap())
    };
    (lines[0]["snapshot"].as_u64().unwrap(), lines.iter().map(document).collect())
}

#[test]
fn any_24_servers_give_back_every_document_and_no_name_escapes_the_folder() {
    let (_turn, folder) = (turn(), tempfile::tempdir().unwrap());
    let (dir, outside) = (folder.path().join("library"), folder.path().join("outside"));
    block_on(async {
        let scheme = Settings { slot_bytes: 8192, ..Settings::default() }.try_into().unwrap();
        let mut library = start(Plan { scheme, ..Plan::new(&dir, 200) }).await;
        let generated = library.plan.generated;
        let mut expected: BTreeMap<String, _> =
            (0..200).map(|index| (generated.name(index).as_str().into(), generated.document(&scheme, index))).collect();
        let writer = Client::open(&library.writer().unwrap(), Options::forgetful()).unwrap();
        let (long, absolute) = ("n".repeat(1000), outside.join("absolute").display().to_string());
        for name in ["../x", "../../x", "../index.jsonl", &absolute, &long, ".", "a", "a/b", "a//b", "a/", "é/ü"] {
            writer.put(Name::new(name).unwrap(), name.to_owned()).await.unwrap();
            expected.insert(name.into(), name.into());
        }
        let snapshot = writer.delete(generated.name(7)).await.unwrap().snapshot;
        expected.remove(generated.name(7).as_str());

        library.node(Role::Librarian, 0).unwrap().kill();
        let reader = Client::open(&library.reader().unwrap(), Options::forgetful()).unwrap();
        // A write waits for only 34 servers, and here every one that is left must have it.
        while !reader.status().await.unwrap().nodes[..40].iter().all(|n| n.behind == 0 && n.missing_pieces == 0) {}
        (0..32).step_by(2).for_each(|index| library.node(Role::Server, index).unwrap().kill());
        assert_eq!(export(&dir, "writer", &outside.join("copy")).await, Some(6));
        assert_eq!(export(&dir, "admin", &outside.join("copy")).await, Some(0));
        let (exported, documents) = read(&outside.join("copy"));
        assert!(exported >= snapshot && documents == expected);
        assert_eq!(outside.read_dir().unwrap().count(), 1);
        assert_eq!(export(&dir, "admin", &outside.join("copy")).await, Some(2));

        library.node(Role::Server, 1).unwrap().kill();
        assert_eq!(export(&dir, "admin", &outside.join("short")).await, Some(4));
        assert!(!outside.join("short/index.jsonl").exists());
    });
}

#[test]
fn an_export_from_copies_saves_what_a_stripe_held_two_commits_ago() {
    let mut shell = small_library(&[]);
    shell.run(
        r#"for node in server-*; do lanternfold node wait $node; done
        for node in server-{1..8}; do stop $node; cp -a $node/data $node/copy; start $node; lanternfold node wait $node; done
        # Each write now waits for the one server of which no copy was made.
        stop server-8
        for turn in 1 2 3; do echo $turn >new; lanternfold --profile clerk.toml put new; done
        for node in librarian relay server-{0..7}; do stop $node; done
        for node in server-{1..8}; do rm -r $node/data; mv $node/copy $node/data; done
        for node in server-*; do start $node; done
        # Until the newest head has spread.
        newest=$(ls -v server-0/data | grep ^manifest- | tail -1)
        for node in server-*; do until [ -e $node/data/$newest ]; do sleep 0.1; done; done
        lanternfold tenant declare-loss; lanternfold recover-register librarian; start librarian
        for _ in $(seq 60); do
          rm -rf saved new-state; lanternfold --profile registrar.toml --state new-state export saved || true
          [ -e saved/index.partial.jsonl ] && break; sleep 1
        done
        diff -r cases saved/documents"#,
    );
}

#[test]
fn an_export_finds_the_servers_that_replaced_all_that_it_knew() {
    let mut shell = small_library(&[]);
    shell.run("cp registrar.toml old.toml");
    replace_every_server(&mut shell, "stop $node");
    shell.run("lanternfold --profile old.toml --state old export saved; diff -r cases saved/documents");
}

#[test]
fn an_export_whose_snapshot_a_purge_takes_away_ends_as_exactly_a_newer_one() {
    let (_turn, folder) = (turn(), tempfile::tempdir().unwrap());
    let (dir, copy) = (folder.path().join("library"), folder.path().join("copy"));
    block_on(async {
        let scheme = Settings { slot_bytes: 8192, ..Settings::default() }.try_into().unwrap();
        let library = start(Plan { scheme, ..Plan::new(&dir, 5000) }).await;
        let (generated, writer) =
            (library.plan.generated, Client::open(&library.writer().unwrap(), Options::forgetful()).unwrap());
        let mut expected: BTreeMap<String, _> = (0..5000)
            .map(|index| (generated.name(index).as_str().into(), generated.document(&scheme, index)))
            .collect();
        let files = || copy.join("documents").read_dir().into_iter().flatten().map(|file| file.unwrap().file_name());
        let mut export = begin(&dir, "admin", &copy);
        let pid = Pid::from_raw(export.id().unwrap() as i32).unwrap();
        while files().count() < 4 {
            assert!(export.try_wait().unwrap().is_none());
            sleep(Duration::from_millis(1)).await;
        }
        kill_process(pid, Signal::STOP).unwrap();

        // Some that it has saved, and some from all over the library.
        let saved = files().take(4).map(|name| name.into_string().unwrap());
        for (turn, name) in
            saved.chain(expected.keys().step_by(250).cloned()).collect::<Vec<_>>().into_iter().enumerate()
        {
            if turn % 2 == 0 {
                writer.put(name.parse().unwrap(), "new").await.unwrap();
                expected.insert(name, "new".into());
            } else {
                writer.delete(name.parse().unwrap()).await.unwrap();
                expected.remove(&name);
            }
        }
        let (sealed, _) = expected.pop_last().unwrap();
        let mut purge = Command::new(PROGRAM);
        purge.arg("--profile").arg(dir.join("admin.toml")).arg("--state").arg(dir.join("purging"));
        assert!(purge.args(["purge", &sealed]).status().await.unwrap().success());
        kill_process(pid, Signal::CONT).unwrap();
        let ended = export.wait().await.unwrap();
        assert!(ended.success(), "the export ended with {ended}");
        let (snapshot, documents) = read(&copy);
        assert!(snapshot > 1 && documents == expected);
    });
}

/// Moving on to the newest snapshot would begin it all again, and so for ever while such writes go on.
#[test]
fn an_export_that_writes_outrun_ends_as_exactly_the_snapshot_it_began_with() {
    outrun_an_export(Keeping::default());
}

#[test]
fn an_export_that_writes_outrun_needs_no_earlier_versions() {
    outrun_an_export(Keeping::new(0.0, 240.0));
}

fn outrun_an_export(keeping: Keeping) {
    let (_turn, folder) = (turn(), tempfile::tempdir().unwrap());
    let (dir, copy) = (folder.path().join("library"), folder.path().join("copy"));
    block_on(async {
        let scheme = Settings { slot_bytes: 8192, ..Settings::default() }.try_into().unwrap();
        let library = start(Plan { scheme, keeping, ..Plan::new(&dir, 5000) }).await;
        let (generated, writer) =
            (library.plan.generated, Client::open(&library.writer().unwrap(), Options::forgetful()).unwrap());
        let mut export = begin(&dir, "admin", &copy);
        let pid = Pid::from_raw(export.id().unwrap() as i32).unwrap();
        while !copy.join("documents").exists() {
            assert!(export.try_wait().unwrap().is_none());
            sleep(Duration::from_millis(1)).await;
        }
        kill_process(pid, Signal::STOP).unwrap();

        let (writer, indexes) = (writer.provisional(), Vec::from_iter((0..5000).step_by(10)));
        for batch in indexes.chunks(20) {
            let write = async |&index| match index % 100 {
                0 => writer.delete(generated.name(index)).await,
                _ => writer.put(generated.name(index), "new").await,
            };
            futures::future::try_join_all(batch.iter().map(write)).await.unwrap();
        }
        // Longer than the servers keep a snapshot.
        sleep(Duration::from_secs(12)).await;
        kill_process(pid, Signal::CONT).unwrap();
        let ended = export.wait().await.unwrap();
        assert!(ended.success(), "the export ended with {ended}");
        let first = (0..5000).map(|index| (generated.name(index).as_str().into(), generated.document(&scheme, index)));
        assert!(read(&copy).1 == first.collect(), "it began again");
    });
}

#[test]
fn a_tenant_founds_a_library_that_holds_an_export() {
    let mut shell = small_library(&[]);
    shell.run(
        "lanternfold --profile clerk.toml rm iqbal.txt; lanternfold --profile registrar.toml export backup
        for node in server-* relay librarian; do stop $node; done; mkdir new; cd new",
    );
    let setting_up = whole_recipe("Set up across operators").replace("tenant sign", "tenant sign --from ../backup");
    shell.run(&setting_up);
    shell.run(
        "lanternfold tenant issue heir --role admin -o heir.toml; lanternfold --profile heir.toml restore iqbal.txt",
    );
    shell.run("lanternfold --profile heir.toml export again; diff -r ../cases again/documents");
    shell.refuses("tenant sign --from ../backup", 2, "has begun");
}
