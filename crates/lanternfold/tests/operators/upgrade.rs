//! Going from one release to another. The planted build stands in for the releases to come, and in the gate a script does.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use futures::future::try_join_all;
use lanternfold_client::Options;
use tokio::runtime::Runtime;

use crate::PROGRAM;
use crate::changes::{DOCUMENTS, Load, document, name};
use crate::guide::Shell;

const READERS: usize = 16;

/// The planted build's switch, and two of its settings.
const VARIABLE: &str = "LANTERNFOLD_PLANT";
const NEXT_RELEASE: &str = "next-release";
const RELEASE_AFTER_NEXT: &str = "release-after-next";

/// Makes a folder with that release's `lanternfold`, and names it as the guide's `NEW`.
fn install(shell: &mut Shell, release: &str) {
    shell.run(&format!(
        r#"NEW=$PWD/{release}; mkdir $NEW
        printf '#!/bin/sh\n{VARIABLE}={release} exec {PROGRAM} "$@"\n' >$NEW/lanternfold; chmod +x $NEW/lanternfold"#
    ));
}

/// How many rows of `status` have these words.
fn nodes_with(shell: &mut Shell, words: &str) -> usize {
    shell.run("lanternfold --profile clerk.toml status").lines().filter(|row| row.contains(words)).count()
}

#[test]
#[ignore = "needs the planted build"]
fn every_operator_upgrades_in_turn_and_goes_back_with_no_failed_retrieval_or_write() {
    let (mut shell, runtime, load) = (Shell::with_library(), Runtime::new().unwrap(), Arc::new(Load::default()));
    let _context = runtime.enter();
    install(&mut shell, NEXT_RELEASE);
    // With only one librarian, the guide allows writes to be refused while it restarts.
    shell.run(
        r#"lanternfold node init librarian-b --library $LIBRARY --librarian --operator Q --address localhost:$((PORT + 92))
        sed -i 's|^data = .*|data = "../librarian/data"|' librarian-b/node.toml
        cp librarian-b/card.toml tenant/cards/librarians/b.toml; sed -i /own_register/d tenant/cards/librarians/*; lanternfold tenant sign
        lanternfold node join librarian-b tenant/roster; start librarian-b; lanternfold tenant publish
        lanternfold node wait librarian-b; lanternfold tenant issue load --rate 100 -o load.toml"#,
    );
    let writer = shell.client("clerk.toml", Options::forgetful());
    for batch in (0..DOCUMENTS).collect::<Vec<_>>().chunks(48) {
        runtime.block_on(try_join_all(batch.iter().map(|&index| writer.put(name(index), document(index, 0))))).unwrap();
    }
    // Those share one stripe, which the load rewrites. These fill others, which stay in the old format.
    shell.run(
        "mkdir full; for n in $(seq 48); do head -c 262144 /dev/urandom >full/$n; done
        lanternfold --profile clerk.toml put full",
    );
    let mut tasks = vec![runtime.spawn(load.clone().write(writer))];
    for (reader, direct) in (0..READERS).map(|reader| (reader, reader % 8 == 7)) {
        let client = shell.client(["clerk.toml", "load.toml"][reader % 2], Options { direct, ..Options::forgetful() });
        tasks.push(runtime.spawn(load.clone().read(format!("reader {reader}, direct: {direct}"), client)));
    }
    // One more reader has the next release all along.
    shell.run(
        "until [ -e over ]; do $NEW/lanternfold --profile ada.toml get iqbal.txt || echo failed; sleep 0.3; done \
         >ada.out 2>&1 & ADA=$!",
    );

    let started = Instant::now();
    shell.follow("Upgrade");
    println!("upgraded in {:?}", started.elapsed());
    assert_eq!(nodes_with(&mut shell, "11-12 the next release"), 43);

    // The folders are now ones that the old program must leave alone.
    shell.run("stop server-0; cp -a server-0/data before-refusal");
    shell.refuses("serve server-0", 1, "it is in format 6, and this version of Lanternfold reads only format 5");
    shell.run("diff -r server-0/data before-refusal; PATH=$NEW:$PATH start server-0; lanternfold node wait server-0");
    let formats = "for piece in server-0/data/piece-*; do od -An -tu1 -N1 $piece || true; done 2>/dev/null | sort -u";
    assert_eq!(shell.run(formats).split_whitespace().collect::<Vec<_>>(), ["5", "6"]);
    assert_eq!(shell.run("grep -l 'mending a damaged file' server-*/log || true"), "");
    shell.run("cp -al server-39/data.before kept");

    let started = Instant::now();
    shell.follow("Go back");
    println!("went back in {:?}", started.elapsed());
    assert_eq!(nodes_with(&mut shell, &format!("11    {}", lanternfold_node::BUILD)), 43);
    assert_eq!(shell.run(formats).trim(), "5");
    assert_ne!(shell.run("find server-39/data -name 'piece-*' -links 2"), "", "going back fetched everything anew");

    load.over.store(true, SeqCst);
    assert_eq!(runtime.block_on(try_join_all(tasks)).unwrap().concat(), [""; 0]);
    assert_eq!(shell.run("touch over; wait $ADA; sort -u ada.out"), "Dismissed.\n");
    println!(
        "{} writes, and {} retrievals by the next release",
        load.acknowledged.load(SeqCst),
        shell.run("wc -l <ada.out").trim()
    );
}

#[test]
#[ignore = "needs the planted build"]
fn releases_with_no_version_in_common_say_who_must_upgrade() {
    let mut shell = Shell::with_library();
    install(&mut shell, RELEASE_AFTER_NEXT);
    let operator = "the node speaks wire version 11 and its caller 12-13, so the node's operator must upgrade";
    for command in ["get iqbal.txt", "get --direct iqbal.txt", "put cases", "status"] {
        shell.prints(&format!("$NEW/lanternfold --profile clerk.toml {command} || true"), operator);
    }

    let caller = "the node speaks wire version 12-13 and its caller 11, so the caller must upgrade";
    shell.run(
        "stop server-5; PATH=$NEW:$PATH start server-5; until grep -q 'must upgrade' server-5/log; do sleep 0.1; done",
    );
    assert_eq!(nodes_with(&mut shell, caller), 1);
    shell.prints("lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");

    // No server runs on that the new ones can speak to, so they wait for a librarian of their own release.
    shell.run("for node in server-* relay librarian; do stop $node; PATH=$NEW:$PATH start $node; done");
    shell.run("for node in server-* relay; do $NEW/lanternfold node wait $node; done");
    shell.run("stop librarian; rm librarian/log; start librarian; until grep -q 'must upgrade' librarian/log; do sleep 0.1; done");
    shell.refuses("--profile ada.toml get iqbal.txt", 4, caller);
    shell.prints("$NEW/lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");
    shell.refuses("--profile clerk.toml put cases", 4, "must upgrade");
}

#[test]
#[ignore = "needs the planted build"]
fn the_guide_leads_to_a_release_with_no_wire_version_in_common() {
    let mut shell = crate::mistakes::small_library(&["Upgrade"]);
    install(&mut shell, RELEASE_AFTER_NEXT);
    shell.follow("Upgrade");
    shell.prints("$NEW/lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");
}

/// Has scripts stand in for this release and the guide's `NEW`, which claims these wire versions. A command that needs the
/// nodes then fails unless it has a version in common with all that have been started.
fn pretend(shell: &mut Shell, wires: &str) {
    shell.run(&format!(
        r#"mkdir old new; NEW=$PWD/new; PATH=$PWD/old:$PATH
        {PROGRAM} --version >old/version; echo "the next release, wire versions {wires}" >new/version
        cat >old/lanternfold <<'END'
#!/bin/bash
wires() {{ grep -oP 'wire versions? \K[0-9-]+' "$1" | tr - '\n'; }}
[[ $1 = --version ]] && exec cat "${{0%/*}}/version"
[[ $1 = serve ]] || for runs in */runs; do grep -qFxf <(wires "${{0%/*}}/version") <(wires $runs) || exit 9; done
exec {PROGRAM} "$@"
END
        chmod +x old/lanternfold; cp old/lanternfold new/
        for node in server-* relay librarian*; do cp old/version $node/runs; done
        eval "really_$(declare -f start)"
        while_it_is_down() {{ :; }}
        start() {{ while_it_is_down $1; lanternfold --version >$1/runs; really_start $1; }}"#
    ));
}

#[test]
fn reads_and_writes_go_on_while_operators_upgrade_in_turn() {
    let mut shell = Shell::with_library();
    pretend(&mut shell, &format!("{}-9999", lanternfold_protocol::Versions::wire().newest));
    shell.run(
        r#"mkdir turns
        while_it_is_down() {
          [[ $1 = server-*[09] ]] || return 0
          turn=$(ls turns | wc -l); echo "Turn $turn, of $1." >turns/$turn.txt
          lanternfold --profile clerk.toml put turns/$turn.txt
          lanternfold --profile ada.toml get $turn.txt | cmp - turns/$turn.txt
        }"#,
    );
    shell.follow("Upgrade");
    assert_eq!(shell.run("cat */runs").matches("the next release").count(), 42);
    assert_eq!(shell.run("ls turns").lines().count(), 8);
    shell.run("for file in turns/*; do lanternfold --profile ada.toml get --direct ${file#*/} | cmp - $file; done");
}

/// Bug 1408. The upgrade before has left copies to discard.
#[test]
fn the_guide_has_no_command_speak_to_nodes_that_share_no_wire_version_with_it() {
    let mut shell = crate::mistakes::small_library(&["Upgrade"]);
    pretend(&mut shell, "9999");
    shell.follow("Upgrade");
    assert_eq!(shell.run("cat */runs server-*/copied-for").matches("the next release").count(), 11 + 9);
    shell.prints("$NEW/lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");
    shell.refuses("--profile ada.toml get iqbal.txt", 9, "");
}
