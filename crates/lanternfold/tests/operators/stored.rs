//! What earlier programs of format 4 really stored must open whole. `format-4/make` says what that is.

use std::net::UdpSocket;
use std::ops::Range;

use lanternfold_client::{Options, Profile};
use lanternfold_node::settings::read_roster;
use lanternfold_protocol::catalog::{BlockNumber, TextIndex};
use lanternfold_protocol::trust::Roster;
use lanternfold_testbed::local::claim_ports;

use crate::guide::Shell;
use crate::migrating::{lines, unpack_from, up};

/// What one program stored.
struct Sample {
    archive: &'static str,
    /// Those that its rosters have. They lie below those that the system hands to connections.
    ports: Range<u16>,
}

const OF_28DB192E: Sample = Sample { archive: "format-4/stored", ports: 31400..31412 };
const OF_FF512F66: Sample = Sample { archive: "format-4/ff512f66", ports: 31440..31452 };
/// What a search says of an earlier program's index, until that has been made anew.
const NOT_INDEXED: &str = "has not been indexed yet";

fn shell(sample: &Sample) -> Shell {
    let mut shell = Shell::new();
    unpack_from(sample.archive, &shell.path(""));
    shell.run(r#"as() { lanternfold --profile "$1.toml" --state "devices/$1" "${@:2}"; }"#);
    shell
}

/// Runs the stored library, once no other test has claimed its ports.
fn running(sample: &Sample) -> (Vec<UdpSocket>, Shell) {
    let mut shell = shell(sample);
    let turn = loop {
        match claim_ports(sample.ports.clone()) {
            Ok(turn) => break turn,
            Err(_) => std::thread::sleep(lanternfold_protocol::timing::RETRY_PAUSE),
        }
    };
    shell.run("for node in server-* relay librarian; do start $node; done");
    shell.run("for node in server-* relay librarian; do lanternfold node wait $node; done");
    (turn, shell)
}

/// The library has all that was exported of it, and can bring back its earlier versions.
fn assert_whole(shell: &mut Shell) {
    shell.run("as registrar export after; as registrar log --continues $(cat said/log-end) --json >after.jsonl");
    shell.run("head -$(wc -l <said/log.jsonl) after.jsonl | diff - said/log.jsonl");
    for list in ["index.jsonl", "collections/1-Housing/index.jsonl", "history/versions.jsonl"] {
        let read =
            |export: &str| lines(shell.path(export).join(list), &["name", "sha256", "title", "citations", "entry"]);
        let after = Vec::from_iter(read("after").into_iter().filter(|line| !line.contains("last.txt")));
        assert_eq!(after, read("backup"), "{list}");
    }
    shell.run("as registrar get longer.bin --long=64 | cmp - backup/documents/longer.bin");
    shell.run("as registrar restore long.bin; as registrar get long.bin --long=4 | cmp - said/first-long");
    shell.prints("as registrar restore deleted.txt; as registrar get deleted.txt", "Deleted by mistake.");
    shell.run("as registrar restore advice.txt --collection Housing");
    shell.prints("as registrar get advice.txt --collection Housing", "Ask for half.");
}

fn roster_in(shell: &mut Shell, tenant: &str) -> Roster {
    shell.run(&format!("LANTERNFOLD_TENANT={tenant} lanternfold tenant issue probe -o probe-{tenant}.toml"));
    let library = Profile::load(shell.path(&format!("probe-{tenant}.toml"))).unwrap().library;
    read_roster(&shell.path(tenant).join("roster"), &library).unwrap().1
}

#[test]
fn a_library_its_tenants_folder_and_its_devices_go_on_as_they_were() {
    goes_on_as_it_was(&OF_28DB192E);
}

#[test]
fn so_do_those_that_ff512f66_stored() {
    goes_on_as_it_was(&OF_FF512F66);
}

fn goes_on_as_it_was(sample: &Sample) {
    let (_turn, mut shell) = running(sample);
    shell.prints("as ada get advice.txt --collection Housing", "Settle for the deposit.");
    shell.prints("as ada search 566 U.S. 156", "lafler.txt");
    shell.prints("as ada search --text ineffective 2>&1", NOT_INDEXED);
    shell.refuses("--profile mallory.toml get lafler.txt", 6, "revoked");
    shell.refuses("--profile leaver.toml --state devices/leaver get advice.txt --collection Housing", 6, "member");
    shell.run("as clerk sync orders --prefix orders/ --everybody; as registrar log --json | diff - said/log.jsonl");
    assert_whole(&mut shell);
    shell.prints("as registrar index; as ada search --text ineffective", "lafler.txt");

    shell.prints("lanternfold tenant sign", "It changes nothing.");
    shell.run("lanternfold tenant issue ben -o ben.toml; lanternfold tenant collection add Housing ben");
    shell.run("lanternfold tenant revoke ada; lanternfold tenant replace-root tenant-recovery/{1,2}.toml");
    shell.refuses("--profile ada.toml --state devices/ada get lafler.txt", 6, "");
    shell.prints("as ben get advice.txt --collection Housing", "Ask for half.");
}

#[test]
fn a_library_that_up_made_is_resumed_and_an_export_founds_another() {
    let mut shell = resumed(&OF_28DB192E);
    // As if it had run for 40 days more. Such an export does not say that versions were kept for a year.
    shell.run(r#"cd backup/history; sed -i -E 's/"age_ms":[0-9]+/"age_ms":3456000000/' cover.jsonl"#);
    shell.run("sha256sum cover.jsonl >cover.jsonl.sha256; cd ../..");
    found_another(&mut shell);

    shell.run("as clerk put 2026-05-01/documents --details 2026-05-01/index.jsonl");
    shell.prints("as ada get earlier.txt", "The last write.");
}

#[test]
fn so_are_the_library_and_the_export_that_ff512f66_made() {
    found_another(&mut resumed(&OF_FF512F66));
}

fn resumed(sample: &Sample) -> Shell {
    let mut shell = shell(sample);
    up(&mut shell, "library", "--port $PORT");
    shell.prints("as ada get last.txt", "The last write.");
    assert_whole(&mut shell);

    shell.run("kill $UP; wait $UP; rm -r up.out after");
    shell
}

fn found_another(shell: &mut Shell) {
    up(shell, "new", "--port $PORT --from backup --slot-bytes 4096 --long-documents --settling-ms 0");
    assert_whole(shell);
}

#[test]
fn documents_that_were_stored_after_an_index_get_places_of_their_own_and_are_read_with_its_blocks_throughout() {
    let (mut shell, runtime) = (Shell::new(), tokio::runtime::Runtime::new().unwrap());
    let _context = runtime.enter();
    unpack_from("format-4/indexed", &shell.path("indexed"));
    shell.run(r#"as() { lanternfold --profile "$1.toml" --state "devices/$1" "${@:2}"; }"#);
    shell.run(r#"cd indexed; old() { lanternfold --profile ada.toml --state device "$@"; }"#);
    // The first pass is likely to see the librarian place the stripes. In the second, the servers apply all of it anew.
    for _ in 0..2 {
        up(&mut shell, "library", "--port $PORT");
        let admin = shell.client("indexed/registrar.toml", Options::forgetful());
        let catalog = loop {
            let catalog = runtime.block_on(admin.admin().catalog(None)).unwrap();
            shell.run("for n in 1 20 21 35 50; do old get $n.txt | cmp - documents/$n.txt; done");
            shell.prints("old search --text marker7x 2>&1", NOT_INDEXED);
            let index = catalog.text_index();
            let numbers =
                Vec::from_iter((0..index.generations[0].blocks).map(|block| BlockNumber { generation: 0, block }));
            for numbers in numbers.chunks(TextIndex::BLOCKS_IN_A_SEARCH) {
                let blocks = runtime.block_on(admin.steps().get_blocks(index, numbers)).unwrap();
                assert!(blocks.iter().all(|block| !block.is_empty()));
            }
            if !catalog.has_stripes_to_place() {
                break catalog;
            }
        };
        let narrow = admin.members().roster.scheme.for_blocks().unwrap().answer_bytes() as u32;
        let has_documents = |&at: &usize| catalog.stripes()[at].as_ref().is_some_and(|stripe| stripe.width != narrow);
        assert_eq!(Vec::from_iter((0..catalog.stripes().len()).filter(has_documents)), [0, 5]);
        let (_, (_, index)) = catalog.public().clone().into_parts();
        assert_eq!(index.stripes_at(catalog.id()).unwrap(), Some(2));
        shell.run("kill $UP; wait $UP; rm up.out");
    }
    up(&mut shell, "library", "--port $PORT");
    shell.run("as registrar export after; diff -r after/documents documents; as registrar index");
    shell.prints("old search --text marker7x", "7.txt");
    shell.prints("old search --text marker35x", "35.txt");
    shell.run("as ada get 50.txt | cmp - documents/50.txt");
}

#[test]
fn no_part_of_an_export_is_uploaded_for_those_who_may_not_see_it() {
    let mut shell = shell(&OF_28DB192E);
    up(&mut shell, "library", "--port $PORT --collections Family");
    shell.run("as registrar export marked; rm -r {backup,marked}/documents/orders");
    for export in ["backup", "marked"] {
        shell.run(&format!(
            "rm -rf parts; mkdir -p parts/{{links,alone,one,past}}; cp -r {export} parts/whole; cp -r {export} parts/cut
            find parts/cut -name '*.jsonl*' -delete
            cp -r {export}/collections parts/alone; cp -r {export}/collections/* parts/one; cp -r {export}/history/* parts/past
            ln -sr {export}/collections/*/documents parts/links/folder; ln -sr {export}/collections/*/documents/* parts/links/file
            ln -sr {export}/history/versions parts/links/past"
        ));
        if export == "marked" {
            shell.run("cp -r marked/collections/1-Housing parts/renamed; cp -r marked/history/versions parts/numbers");
        }
        shell.run("as clerk put parts; as clerk sync parts --prefix synced/; as clerk import parts --prefix imported/");
        shell.run("as library/writer-Family put parts --collection Family");
        shell.run(&format!("as clerk put {export}/collections/*/documents/* {export}/history/versions/* || true"));
        let housing = format!("{export}/collections/1-Housing");
        shell.run("as library/writer-Housing rm advice.txt --collection Housing");
        shell.run(&format!(
            "as library/writer-Housing put {housing}/documents --details {housing}/index.jsonl --collection Housing"
        ));
        shell.prints("as registrar get advice.txt --collection Housing", "Settle for the deposit.");
    }
    shell.run("as registrar export after; grep -rq Counsel after/documents/imported/cut; grep -rq Counsel after/collections/2-*");
    let leaked =
        r#"grep -rlE 'Settle|Ask for half|by mistake|"writer"' after/{documents,other} after/collections/2-* || true"#;
    assert_eq!(shell.run(leaked), "");
}

#[test]
fn a_restore_keeps_the_revocations_and_the_time_for_versions_and_takes_no_changed_list() {
    let (_turn, mut shell) = running(&OF_28DB192E);
    assert_eq!(shell.run("umask 022; mkdir after; as registrar export after >/dev/null; find after/* -perm /077"), "");
    shell.run("(cd after; sha256sum --check --quiet index.jsonl.sha256)");
    shell.run(
        r#"again() { LANTERNFOLD_TENANT=again lanternfold tenant "$@"; }; again init Again
        cp -r tenant/{cards,sign-in.toml,library.toml} again; sed -i 's/^restore_days = .*/restore_days = 30/' again/library.toml"#,
    );
    for list in
        ["collections/1-Housing/index.jsonl", "history/versions.jsonl", "history/log.jsonl", "history/cover.jsonl"]
    {
        shell.run(&format!("rm -rf forged; cp -r after forged; sed -i '1s/$/ /' forged/{list}; sha256sum forged/{list} >forged/{list}.sha256"));
        shell.prints("! again sign --from forged", &format!("{list} does not match index.jsonl.sha256"));
        if let Some(folder) = list.strip_suffix("/index.jsonl") {
            let put = format!(
                "--profile clerk.toml put forged/{folder}/documents --details forged/{list} --collection Housing"
            );
            shell.refuses(&put, 2, "forged/index.jsonl.sha256");
        }
    }

    shell.prints("again sign --from after", "restore_days = 365");
    shell.run("grep -q '^restore_days = 365' again/library.toml");
    let (old, new) = (roster_in(&mut shell, "tenant"), roster_in(&mut shell, "again"));
    assert!(new.revoked.contains(&new.web.sign_in.unwrap().person("eve")));
    assert_eq!((new.revoked, new.keeping), (old.revoked, old.keeping));
}

#[test]
#[should_panic(expected = "she can sign in")]
fn known_bug_1062_a_restore_keeps_the_revocations_if_the_provider_has_moved() {
    let (_turn, mut shell) = running(&OF_28DB192E);
    shell.run(
        r#"as registrar export after; lanternfold tenant --dir again init Again
        cp -r tenant/{cards,sign-in.toml,library.toml} again; sed -i 's|^issuer = "https://|&moved.|' again/sign-in.toml
        lanternfold tenant --dir again sign --from after"#,
    );
    let new = roster_in(&mut shell, "again");
    assert!(new.revoked.contains(&new.web.sign_in.unwrap().person("eve")), "she can sign in");
}

#[test]
fn a_device_that_synced_with_ff512f66_leaves_the_corrections_since_then() {
    let (_turn, mut shell) = running(&OF_FF512F66);
    shell.run(
        "echo Fixed. >fix; for n in 1 2; do as clerk put fix --name orders/order-$n.txt --everybody; done
        rm orders/order-{2,3}.txt; echo Amended. >orders/order-4.txt",
    );
    let sync = "--profile clerk.toml --state devices/clerk sync orders --prefix orders/ --everybody --delete";
    shell.refuses(sync, 4, "1 replaced, 1 deleted, 136 unchanged");
    shell.run("for n in 1 2; do as ada get orders/order-$n.txt | cmp - fix; done");
}
