//! The guide to collections, up to the loss of everything but the recovery keys and 30 disks.

use crate::guide::Shell;

#[test]
fn members_come_and_go_and_the_recovery_keys_and_any_30_disks_give_back_everything() {
    let mut shell = Shell::with_library();
    let made = shell.follow("Make a collection");
    assert!(made.contains("read  holder \"ada\"") && made.contains("no less than the deposit"), "{made}");
    shell.refuses("--profile ada.toml get advice.txt", 3, "");
    shell.refuses("--profile ada.toml ls --collection Family", 6, "not a member");
    for (mistake, words) in [
        ("create housing", "already"),
        ("create ' padded'", "no space at either end"),
        ("add Nowhere ada", "no collection"),
        ("add Family nobody", "has no credential"),
        ("add Family ada --write", "no writer's credential"),
        ("add Family --group staff", "no sign-in provider"),
        ("remove Housing,Family ada", "not a member"),
    ] {
        shell.refuses(&format!("tenant collection {mistake}"), 2, words);
    }
    shell.run("lanternfold tenant issue ben --role writer -o ben.toml; lanternfold tenant collection add Housing ben");
    shell.refuses("--profile ben.toml rm --collection Housing advice.txt", 6, "may not write");
    shell.prints(&Shell::commands("Remove a member"), "refused, with exit code 6");

    // A second secret, and under it an earlier version, and a write that only 24 of the 30 disks have.
    shell.follow("Replace a librarian");
    shell.run(
        "lanternfold --profile clerk.toml put --collection Housing offer.txt --name advice.txt
        for node in server-{34..39}; do stop $node; done
        echo 'The last word.' >last.txt; lanternfold --profile clerk.toml put --collection Family last.txt
        lanternfold --profile registrar.toml export expected
        rm -r old-librarian",
    );
    shell.follow("If the librarians and the tenant's folder are all gone");
    shell.run("diff -r expected salvaged");
    shell.run("for words in deposit half 'last word'; do grep -rq \"$words\" salvaged; done");
    shell.refuses("salvage server-*/data --recovery tenant-recovery/1.toml -o more", 2, "it takes 2 different");
    shell.refuses("salvage server-{0..22}/data --recovery tenant-recovery/* -o more", 2, "takes at least 24");
}

#[test]
fn a_long_document_that_is_restored_after_a_removal_gets_a_new_key() {
    let mut shell = crate::mistakes::small_library(&["Make a collection"]);
    shell.run(
        r#"housing() { lanternfold --profile $1.toml --collection Housing "${@:2}"; }
        head -c 400K /dev/urandom >bundle; housing clerk put bundle; housing clerk rm bundle
        lanternfold tenant collection remove Housing ada; housing registrar restore bundle
        lanternfold --profile registrar.toml export all; cmp bundle $(find all -path '*documents/bundle')"#,
    );
    shell.prints("housing registrar log bundle | tail -1", "reseal");
    shell.prints("housing registrar restore bundle", "It is restored already.");
}

fn kept_keys_open_after(commands: &str) -> bool {
    let issue = "lanternfold tenant issue ada --key $KEY -o again; lanternfold profile accept ada.toml again";
    keys_open_after("ada.toml", &format!("{issue}; {commands}"))
}

/// Whether an earlier document opens after these `commands`, with the keys of the `leaver`'s profile in a visitor's.
fn keys_open_after(leaver: &str, commands: &str) -> bool {
    let mut shell = crate::mistakes::small_library(&["Make a collection"]);
    shell.run(&format!("{commands}; lanternfold tenant issue visitor -o visitor.toml"));
    let [kept, visitor] = [leaver, "visitor.toml"].map(|it| lanternfold_client::Profile::load(shell.path(it)).unwrap());
    std::fs::write(shell.path("visitor.toml"), lanternfold_client::Profile { keys: kept.keys, ..visitor }.to_toml())
        .unwrap();
    shell.prints("lanternfold --profile clerk.toml get advice.txt --collection Housing", "deposit");
    let got = shell.run(
        "stop librarian; lanternfold --profile visitor.toml --state own get advice.txt --collection Housing || true",
    );
    got.contains("deposit")
}

#[test]
fn kept_keys_open_no_earlier_document_after_a_removal_or_a_revocation() {
    assert!(kept_keys_open_after("lanternfold tenant collection remove Family clerk"));
    assert!(!kept_keys_open_after("lanternfold tenant collection remove Housing ada"));
    assert!(!kept_keys_open_after("lanternfold tenant revoke ada"));
}

#[test]
fn kept_keys_open_no_earlier_document_after_an_admin_or_an_indexer_is_revoked() {
    for commands in [
        "lanternfold tenant issue eve --role admin -o eve.toml; lanternfold tenant revoke eve",
        "cp -a tenant twin; EVE=$(lanternfold profile new eve.toml)
        lanternfold tenant --dir twin issue eve --role indexer --key $EVE -o eves; lanternfold profile accept eve.toml eves
        lanternfold tenant revoke $EVE",
    ] {
        assert!(!keys_open_after("eve.toml", commands), "{commands}");
    }
}

/// Ada's keys stand for those that a member of the group was handed, which are the same.
#[test]
fn kept_keys_open_no_earlier_document_after_a_member_of_a_group_is_revoked() {
    assert!(!kept_keys_open_after(
        r#"printf '%s\n' 'issuer = "https://login.quillmarsh.example"' 'client_id = "lanternfold"' 'scope = "openid"' \
          'roles_claim = "roles"' 'readers = ["caseworker"]' 'writers = []' 'retrievals_per_second = 10' >tenant/sign-in.toml
        lanternfold tenant sign; lanternfold tenant publish; lanternfold tenant collection add Housing --group housing
        lanternfold tenant revoke --subject dora"#
    ));
}

const WITHOUT_A_LIBRARIAN: &str = "stop librarian; lanternfold tenant collection remove Housing ada; start librarian; lanternfold node wait librarian";

#[test]
fn the_next_roster_finishes_a_removal_that_found_no_librarian() {
    assert!(!kept_keys_open_after(&format!("{WITHOUT_A_LIBRARIAN}; lanternfold tenant collection create Debt")));
}

#[test]
#[should_panic(expected = "she opens an earlier document")]
fn known_bug_1064_kept_keys_open_earlier_documents_if_no_librarian_ran_at_the_removal() {
    assert!(!kept_keys_open_after(WITHOUT_A_LIBRARIAN), "she opens an earlier document");
}

#[test]
fn a_document_of_several_chunks_is_sealed_afresh_and_its_writer_can_still_be_undone() {
    let mut shell = Shell::with_library();
    shell.run(
        "head -c 7M /dev/urandom >exhibit; lanternfold --profile clerk.toml put exhibit
        lanternfold tenant issue mallory --role writer -o mallory.toml
        head -c 7M /dev/urandom >forged; lanternfold --profile mallory.toml put forged --name exhibit
        lanternfold tenant revoke mallory
        lanternfold --profile registrar.toml reseal",
    );
    shell.prints("lanternfold --profile registrar.toml log exhibit", "reseal");
    shell.run(
        "lanternfold --profile registrar.toml export sealed; cmp forged sealed/documents/exhibit
        lanternfold --profile registrar.toml restore --writer mallory --since 1
        lanternfold --profile registrar.toml export undone; cmp exhibit undone/documents/exhibit",
    );
}
