//! Libraries that the last program of format 3 really made must open whole. `format-3/make` says what they hold.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use lanternfold_node::genesis::Genesis;
use lanternfold_node::settings::read_binary;
use lanternfold_protocol::trust::Digest;
use lanternfold_testbed::local::Plan;
use serde_json::Value;

use crate::PROGRAM;
use crate::guide::Shell;

const GUIDE: &str = include_str!("../../../../docs/migrating.md");
/// Begins both spellings of one name.
const TWINS: &str = "caf";

fn unpack(library: &str, into: &Path) {
    unpack_from(&format!("format-3/{library}"), into);
}

pub fn unpack_from(archive: &str, into: &Path) {
    let archive = format!("{}/tests/operators/{archive}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    fs::create_dir_all(into).unwrap();
    assert!(
        Command::new("tar").args(["-xpf", &archive, "--no-same-owner", "-C"]).arg(into).status().unwrap().success()
    );
}

fn shell_with(library: &str) -> Shell {
    let shell = Shell::new();
    unpack(library, &shell.path(""));
    shell
}

/// Starts `up` with these arguments, and names its profiles as the guide does.
pub fn up(shell: &mut Shell, dir: &str, arguments: &str) -> String {
    shell.run(&format!(
        "lanternfold up --no-indexer --dir {dir} {arguments} >up.out 2>&1 & UP=$!
        until grep -qs ^ready up.out; do kill -0 $UP || {{ cat up.out; false; }}; sleep 0.05; done
        cp {dir}/reader.toml ada.toml; cp {dir}/writer.toml clerk.toml; cp {dir}/admin.toml registrar.toml; cat up.out"
    ))
}

/// A list's lines, with only these fields. Which of the twins keeps its name is not laid down.
pub fn lines(list: PathBuf, fields: &[&str]) -> Vec<String> {
    let line = |line: &str| {
        let mut line: Value = serde_json::from_str(line).unwrap();
        if line["name"].as_str().unwrap().starts_with(TWINS) {
            line["name"] = TWINS.into();
        }
        line["is_text"] = line["file"].as_str().is_some_and(|file| file.starts_with("texts/")).into();
        fields.iter().map(|field| format!("{field}: {} ", line[field])).collect()
    };
    let mut lines: Vec<String> = fs::read_to_string(list).unwrap().lines().map(line).collect();
    lines.sort();
    lines
}

/// The library has all that the old program said, can bring back its earlier versions, and takes writes.
fn assert_whole(shell: &mut Shell) {
    shell.run(
        r#"admin() { lanternfold --profile registrar.toml "$@"; }; reader() { lanternfold --profile ada.toml "$@"; }
        rm -rf after; admin export after; admin log --json >after.jsonl"#,
    );
    let fields = ["name", "sha256", "is_text", "title", "citations", "docket", "court", "date", "guessed"];
    assert_eq!(lines(shell.path("after/index.jsonl"), &fields), lines(shell.path("said/index.jsonl"), &fields));
    let fields = ["entry", "time", "snapshot", "writer", "key", "action", "name", "restorable", "bytes", "before"];
    assert_eq!(lines(shell.path("after.jsonl"), &fields), lines(shell.path("said/log.jsonl"), &fields));

    shell.run("reader get long.bin --long | cmp - after/documents/long.bin");
    shell.prints("reader get scan.pdf.txt", "We affirm.");
    shell.prints("admin restore scan.pdf; reader get scan.pdf.txt", "We reverse.");
    shell.prints("admin restore deleted.txt; reader get deleted.txt", "Deleted by mistake.");
    shell.prints("admin restore lafler.txt; reader get lafler.txt", "The first draft.");
    assert_eq!(shell.run("reader search 566 U.S. 156 | head -1"), "lafler.txt\n");
    shell.prints("echo New. >new; lanternfold --profile clerk.toml put new; reader get new", "New.");
}

#[test]
fn up_migrates_a_library_whole_and_resumes_it() {
    let mut shell = shell_with("local");
    shell.run("cp library/reader.toml handed-out.toml");
    assert!(up(&mut shell, "library", "--port $PORT").contains("Migrated snapshot"));
    assert_whole(&mut shell);

    // Devices that the old program left. Two had seen a history that went on from a copy.
    for device in ["earlier", "current", "another", "later"] {
        let on = format!("--profile ada.toml --state devices/{device}");
        if ["another", "later"].contains(&device) {
            shell.refuses(&format!("{on} get last.txt"), 5, "accept-loss");
            shell.prints(&format!("lanternfold {on} accept-loss"), "moved to a new format");
        }
        shell.prints(&format!("lanternfold {on} get last.txt"), "The last write.");
    }

    let twins = format!("reader ls {TWINS} | while read -r name; do reader get \"$name\"; done | sort");
    assert_eq!(shell.run(&twins), "Composed.\nDecomposed.\n");
    shell.run(&format!("reader ls {TWINS} | while read -r name; do admin restore \"$name\" || true; done"));
    assert_eq!(shell.run(&twins), "Composed.\nDecomposed, first.\n");
    shell.refuses("--profile registrar.toml restore sealed.txt", 3, "no earlier version");
    shell.prints("admin index; reader search --text plausible", "guessed.txt");
    shell.run("lanternfold profile update handed-out.toml library/nodes/relay-00/roster");
    shell.prints("lanternfold --profile handed-out.toml get last.txt", "The last write.");

    shell.run("kill $UP; wait $UP; rm up.out");
    assert!(!up(&mut shell, "library", "").contains("Migrated"));
    shell.prints("reader get new", "New.");
}

#[test]
fn slices_and_replicas_migrate_from_whichever_disks_have_the_pieces() {
    let mut shell = shell_with("cells");
    // No cell of the first slice has enough by itself, and one that is left has rotted.
    shell.run("rm -r library/data/server-{00..19}/* library/data/server-{100..119}/*");
    shell.run("for file in library/data/server-20/{piece,volume,manifest}-*; do printf rot | dd of=$file bs=1 seek=40 conv=notrunc status=none; done");
    let port = Plan { unused_ports: 120, ..Plan::new("", 0) }.on_free_ports().unwrap().port.unwrap();
    up(&mut shell, "library", &format!("--port {port}"));
    assert_whole(&mut shell);
    shell.run("admin log --continues $(cat said/log-end)");
}

/// The old library of 40 operators, on this test's ports, and the guide's steps.
fn operators() -> (Shell, Vec<&'static str>) {
    operators_of("operators")
}

fn operators_of(library: &str) -> (Shell, Vec<&'static str>) {
    let mut shell = shell_with(library);
    shell.run(
        r#"first=$(sed -n 's/^listen = .*:\(.*\)"/\1/p' server-0/node.toml)
        for file in */node.toml tenant/cards/*/*.toml; do
          old=$(sed -En 's/^(listen|address) = .*:(.*)"/\2/p' $file)
          sed -i "s/:$old\"/:$((old - first + PORT))\"/" $file
        done"#,
    );
    (shell, GUIDE.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0).collect())
}

#[test]
fn the_guide_migrates_a_library_across_operators_with_its_credentials_and_revocations() {
    let (mut shell, steps) = operators();
    shell.run(&steps.concat());
    assert_whole(&mut shell);
    // No purge reaches the file that the tenant keeps, so it has no part of the catalog.
    let genesis: Genesis = read_binary(&shell.path("tenant/genesis")).unwrap();
    assert!(genesis.files().iter().all(|(name, _)| !name.starts_with("checkpoint-")));
    shell.run("admin log --continues $(cat said/log-end)");
    shell.run("lanternfold profile update mallory.toml tenant/roster");
    shell.refuses("--profile mallory.toml get last.txt", 6, "revoked");

    // The tenant goes on as before.
    shell.run("lanternfold tenant issue ben -o ben.toml; lanternfold tenant revoke ada");
    shell.refuses("--profile ada.toml get last.txt", 6, "revoked");
    shell.prints("lanternfold --profile ben.toml search --text plausible", "guessed.txt");
}

#[test]
fn of_a_library_across_operators_with_slices_and_replicas_one_server_of_each_share_stays() {
    let (mut shell, steps) = operators_of("operators_cells");
    shell.run("mkdir copies; for node in other-3-*; do cp -r $node/data copies/$node; done");
    shell.run(&steps[..2].concat());
    for _ in 0..2 {
        shell.prints("for node in other-*; do lanternfold migrate node $node moved/tenant; done", "no longer needed");
    }
    shell.run("cd other-2-0; test ! -e roster -a ! -e roster.given -a -e data/before-migration/head-0; cd ..");
    shell.run(&steps[2..].concat());
    assert_whole(&mut shell);

    // The tenant's invitations, and its description with the comments, are as they were.
    shell.prints("lanternfold tenant enrol", "Every invitation is answered");
    shell.run("grep -q '^# A test library' tenant/library.toml; lanternfold tenant sign; lanternfold tenant publish");
}

#[test]
fn a_node_that_has_seen_more_than_the_migration_does_not_switch() {
    let (mut shell, _) = operators();
    let migrate = "migrate library copies/* --register register -o";
    // Copies from before the last write, with a register to match.
    shell.run(
        r#"for node in server-*; do mkdir -p copies; cp -a $node/data copies/$node; done; cp -a server-0 untouched
        last=$(cut -d' ' -f2 librarian/data/register); manifest=$(ls server-0/data | grep ^manifest-$((last - 1))-)
        value="lanternfold-register-3 $(echo $manifest | cut -d- -f2,3 | tr - ' ')"
        echo "$value $(printf %s "$value" | sha256sum | cut -c-16)" >register; rm copies/*/head-*
        mv tenant/published/roster-1000005 tenant/roster ."#,
    );
    shell.run(&format!("cp roster-1000005 tenant/published; lanternfold {migrate} early"));
    for node in ["server-0", "librarian"] {
        shell.refuses(&format!("migrate node {node} early/tenant"), 2, "the migration lacks");
    }
    // A tenant's folder from before the last roster.
    shell
        .run(&format!("cp librarian/data/register .; rm tenant/published/roster-1000005; lanternfold {migrate} stale"));
    shell.refuses("migrate node server-0 stale/tenant", 2, "which the tenant's folder lacked");
    shell.run("diff -r server-0 untouched");

    // One that had not seen the last write has switched meanwhile, and switches again.
    shell.run(
        "rm server-1/data/head-*; lanternfold migrate node server-1 early/tenant; cp roster-1000005 tenant/published",
    );
    shell.run(&format!("lanternfold {migrate} moved; for node in server-{{1,2,2}}; do lanternfold migrate node $node moved/tenant; done"));
    shell.run("diff <(ls server-1/data | grep -v ^library) <(ls server-2/data | grep -v ^library)");
    shell.run("diff -r -x 'head-*' -x roster copies/server-2 server-2/data/before-migration");
}

#[test]
fn a_node_that_went_back_in_any_way_loses_no_old_file_when_it_migrates_again() {
    let (mut shell, _) = operators();
    shell.run(
        r#"lanternfold migrate library server-*/data --register librarian/data/register -o moved
        cp -a server-0 switched; lanternfold migrate node switched moved/tenant
        sums() { find $1/data -type f -exec sha256sum {} + | cut -c-64 | sort -u; }
        old=node/data/before-migration
        empty() { find node/data -maxdepth 1 -type f -delete; }
        rosters() { cp $old/roster node/roster; cp $old/roster node/roster.given; }"#,
    );
    for (going_back, switches) in [
        ("empty; rosters; mv $old/*-* node/data", true),
        ("empty; rosters; mv $old/*-* node/data; rm $old/roster", true),
        ("empty; rosters; cp $old/*-* node/data", true),
        ("empty; rosters", true),
        ("empty; mv $old/*-* node/data", true),
        ("rosters; mv $old/piece-* node/data", false),
    ] {
        shell.run(&format!("rm -rf node; cp -a switched node; {going_back}"));
        if switches {
            shell.run("lanternfold migrate node node moved/tenant; diff -r switched node");
        } else {
            shell.refuses("migrate node node moved/tenant", 2, "Finish going back");
        }
        assert_eq!(shell.run("comm -23 <(sums server-0) <(sums node)"), "", "{going_back}");
    }

    // A corrected parcel is taken, even where going back was only begun. No slip in it shortens the time for versions.
    shell
        .run("sed -i 's/^name = .*/name = \"Corrected\"/; s/^restore_days = .*/restore_days = 0/' tenant/library.toml");
    shell.run("lanternfold migrate library server-*/data --register librarian/data/register -o second");
    shell.run("grep -q '^restore_days = 30' second/tenant/library.toml");
    shell
        .run("rm -r node; cp -a switched node; mv $old/piece-* node/data; lanternfold migrate node node second/tenant");
    assert_eq!(shell.run("cmp node/roster second/tenant/roster; comm -23 <(sums server-0) <(sums node)"), "");
}

#[test]
fn a_shard_that_is_not_whole_is_refused_and_a_node_that_ran_before_the_end_keeps_its_old_files_apart() {
    let (mut shell, _) = operators();
    shell.run(
        "lanternfold migrate library server-*/data --register librarian/data/register -o moved; cp -a server-0 node",
    );
    for (harm, kind) in [("rm", "piece"), ("truncate -s -1", "volume"), ("rm", "checkpoint")] {
        shell
            .run(&format!("rm -rf sent; cp -r moved/tenant sent; {harm} $(ls sent/shards/share-0/{kind}-* | tail -1)"));
        shell.refuses("migrate node node sent", 2, "is missing or damaged");
    }
    shell.run("diff -r node server-0; lanternfold migrate node node moved/tenant; cp -a node ran");
    shell.run("mv ran/data/{before-migration,migrating}; touch ran/data/migrating/unfinished");
    shell.run("lanternfold migrate node ran moved/tenant; diff -r node ran");
}

#[test]
fn a_device_that_read_a_migration_which_was_gone_back_from_reads_the_next() {
    let mut shell = shell_with("local");
    // The library as it was before its last write.
    shell.run(
        r#"cp -a library first; cp library/reader.toml own.toml; register=$(ls first/data/*/register)
        last=$(cut -d' ' -f2 $register); manifest=$(ls first/data/server-00 | grep ^manifest-$((last - 1))-)
        value="lanternfold-register-3 $(echo $manifest | cut -d- -f2,3 | tr - ' ')"
        echo "$value $(printf %s "$value" | sha256sum | cut -c-16)" >$register; rm first/data/*/head-*"#,
    );
    up(&mut shell, "first", "--port $PORT");
    shell.run("lanternfold profile update own.toml first/nodes/relay-00/roster; cmp own.toml.before-migration library/reader.toml");
    shell.refuses("--profile own.toml get last.txt", 3, "");
    shell.run("echo Undone. >undone; lanternfold --profile clerk.toml put undone; kill $UP; wait $UP; rm up.out");

    up(&mut shell, "library", "--port $PORT");
    shell.run("lanternfold profile update own.toml library/nodes/relay-00/roster");
    shell.refuses("--profile own.toml get last.txt", 5, "accept-loss");
    shell.run("lanternfold --profile own.toml accept-loss");
    shell.prints("lanternfold --profile own.toml get last.txt", "The last write.");
}

#[test]
fn what_has_not_been_migrated_is_refused_untouched_with_the_way_to_move_it() {
    let mut shell = shell_with("operators");
    unpack("operators", &shell.path("../before"));
    for (arguments, code) in [
        ("serve server-0", 1),
        ("serve librarian", 1),
        ("node join server-0 server-0/roster", 2),
        ("node discard server-0", 1),
        ("recover-register librarian", 1),
        ("tenant sign", 1),
        ("tenant publish", 1),
        ("tenant issue ben -o ben.toml", 1),
        ("tenant revoke ada", 1),
        ("tenant allow-long-documents", 1),
        ("--profile ada.toml get last.txt", 2),
    ] {
        shell.refuses(arguments, code, "it is in format 3, and this version of Lanternfold reads only format");
        shell.refuses(arguments, code, "docs/migrating.md");
    }
    shell.run("diff -r ../before .");
}

#[test]
fn too_few_disks_or_ones_from_before_the_last_write_migrate_nothing() {
    let mut shell = shell_with("local");
    shell.run("cp -a library whole; rm library/data/server-{00..16}/piece-*; cp -a library before");
    shell.refuses("up --dir library", 1, "it takes 24");
    shell.run("diff -r library before; rm -r library; mv whole library");

    // The register names a snapshot of which these disks know nothing.
    shell.run(
        "rm $(ls -v library/data/server-00/manifest-* | tail -1 | sed 's/server-00/server-*/') library/data/*/head-*",
    );
    shell.refuses("up --dir library", 1, "copies from before");
}

/// Every file below a folder, with its hash.
fn files(folder: &Path) -> BTreeMap<PathBuf, Digest> {
    let files = walkdir::WalkDir::new(folder).into_iter().map(Result::unwrap).filter(|it| it.file_type().is_file());
    files
        .map(|it| (it.path().strip_prefix(folder).unwrap().into(), Digest::of(&fs::read(it.path()).unwrap())))
        .collect()
}

#[test]
fn a_migration_that_is_killed_at_any_step_comes_to_the_same_library() {
    let (home, taken) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    // With its port taken, `up` ends once it has migrated.
    let up = |dir: &Path| {
        let (mut up, port) = (Command::new(PROGRAM), taken.local_addr().unwrap().port().to_string());
        up.args(["up", "--port", &port, "--dir"]).arg(dir).stderr(Stdio::null()).spawn().unwrap()
    };
    let (dir, whole) = (home.path().join("killed/library"), home.path().join("whole/library"));
    [&dir, &whole].into_iter().for_each(|dir| unpack("local", dir.parent().unwrap()));
    let old = files(&dir);
    assert_eq!(up(&whole).wait().unwrap().code(), Some(2));
    let expected = files(&whole);
    for (file, digest) in &old {
        let kept = expected.get(&Path::new("before-migration").join(file)).or(expected.get(file));
        assert_eq!(kept, Some(digest), "{file:?} was lost");
    }

    // Each run takes up what the last one left.
    for sign in ["export", "export/history/versions", "export/index.jsonl", "new/nodes", "new/data/server-39/head-0"] {
        let (mut running, sign) = (up(&dir), dir.join("migrating").join(sign));
        let was_there = sign.exists();
        while sign.exists() == was_there && running.try_wait().unwrap().is_none() {
            std::thread::yield_now();
        }
        running.kill().and_then(|()| running.wait()).unwrap();
    }
    up(&dir).wait().unwrap();
    assert!(files(&dir) == expected);

    // The moves are too quick to aim at, so they are undone by hand: the last one, then the last two, and so on.
    let (before, new) = (dir.join("before-migration"), dir.join("migrating/new"));
    let mut moves = Vec::new();
    for name in ["admin.toml", "data", "nodes", "reader.toml", "writer.toml"] {
        moves.extend([(dir.join(name), before.join(name)), (new.join(name), dir.join(name))]);
    }
    moves.insert(0, (dir.join("library.toml"), before.join("library.toml")));
    moves.push((new.join("library.toml"), dir.join("library.toml")));
    for made in (0..=moves.len()).rev() {
        fs::create_dir_all(&new).unwrap();
        moves[made..].iter().rev().for_each(|(from, to)| fs::rename(to, from).unwrap());
        up(&dir).wait().unwrap();
        assert!(files(&dir) == expected, "after {made} moves");
    }
}

#[test]
fn a_tenant_or_an_operator_that_is_killed_comes_to_the_same_files() {
    let (mut shell, _) = operators();
    shell.run(
        r#"kill_at() { sign=$1; shift; lanternfold "$@" & until [ -e $sign ] || ! kill -0 $!; do :; done; kill -9 $! || true; wait $! || true; }
        library="migrate library $(echo server-*/data) --register librarian/data/register -o"
        lanternfold $library whole
        for sign in unfinished export/documents export/index.jsonl tenant/shards/share-39; do
          rm -rf moved; kill_at moved/$sign $library moved
          [ -e moved/tenant/roster ] && [ ! -e moved/unfinished ] || lanternfold $library moved
          diff -r whole moved
        done

        for node in server-0 librarian; do
          cp -a $node old; lanternfold migrate node $node moved/tenant
          for sign in migrating migrating/unfinished migrating/head-0 before-migration; do
            rm -rf killed; cp -a old killed; kill_at killed/data/$sign migrate node killed moved/tenant
            lanternfold migrate node killed moved/tenant
            diff -r -x '.draft-*' $node killed
          done
          rm -r old
        done"#,
    );
}
