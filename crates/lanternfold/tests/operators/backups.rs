//! The tenant works from a backup of its folder that is older than a change of machines.

use crate::mistakes::{replace_every_server, small_library};

const REPLACE: &str = "tenant replace-root --stolen safe-1/key.toml safe-2/key.toml";

#[test]
fn a_new_root_key_does_not_take_the_library_back_to_replaced_servers() {
    let mut shell = small_library(&["Be ready"]);
    replace_every_server(&mut shell, ":");
    shell.run("for node in server-*; do stop $node; done");
    shell.run("echo New. >iqbal.txt; lanternfold --profile clerk.toml put iqbal.txt");
    shell.run("mv tenant tenant.suspect; tar xzf tenant-backup.tgz; cp tenant/tenant.toml old-key");

    shell.run("for node in server-*; do start $node; done");
    shell.run("for node in server-*; do until [[ $(lanternfold node wait $node --for 1s 2>&1) != *connect* ]]; do :; done; done");
    shell.refuses(REPLACE, 2, "could lose everything that was written since");
    shell.run("cmp tenant/tenant.toml old-key");

    // As it advises.
    shell.run(&format!("cp server-8/roster tenant/published/ours; lanternfold {REPLACE}"));
    shell.prints("lanternfold --profile ada.toml get iqbal.txt", "New.");
}

#[test]
fn the_tenant_can_go_back_to_servers_that_a_thief_replaced() {
    let mut shell = small_library(&["Be ready"]);
    replace_every_server(&mut shell, ":");
    shell.run("mv tenant loot; tar xzf tenant-backup.tgz");
    shell.refuses(REPLACE, 2, "Only if a thief made it, add --stolen --abandon-writes");
    shell.run(&format!("lanternfold {REPLACE} --abandon-writes"));
    shell.run("for node in server-*; do lanternfold node wait $node; done; lanternfold recover-register librarian");
    shell.run("lanternfold node wait librarian; lanternfold --profile clerk.toml put cases");
    shell.prints("lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");
}

#[test]
fn servers_that_were_added_after_the_backup_serve_nothing_stale_once_the_root_key_is_replaced() {
    let mut shell = small_library(&["Be ready"]);
    replace_every_server(&mut shell, ":");
    shell.run("cp ada.toml away.toml; lanternfold profile update away.toml tenant/roster");
    shell.run("mv tenant tenant.suspect; tar xzf tenant-backup.tgz");
    shell.run(&format!("lanternfold {REPLACE} --abandon-writes"));
    shell.run("for node in server-*; do lanternfold node wait $node; done; lanternfold recover-register librarian");
    shell.run("lanternfold node wait librarian; echo New. >iqbal.txt; lanternfold --profile clerk.toml put iqbal.txt");

    shell.run("for node in server-* relay; do stop $node; done");
    shell.refuses("--profile away.toml --state away get iqbal.txt", 4, "");
}

/// Every node that the backup names and that runs was declared gone, so none has the roster that replaced it.
#[test]
fn a_new_root_key_does_not_take_the_library_back_to_servers_that_were_declared_gone() {
    let mut shell = small_library(&["Be ready"]);
    replace_every_server(&mut shell, "stop $node");
    shell.run(
        "echo New. >iqbal.txt; for _ in $(seq 20); do lanternfold --profile clerk.toml put iqbal.txt && break; done",
    );
    shell.run("stop relay; stop librarian; mv tenant tenant.suspect; tar xzf tenant-backup.tgz");
    shell.run("cp tenant/tenant.toml old-key; for node in server-*; do start $node; done");
    shell.run("for node in server-*; do until [[ $(lanternfold node wait $node --for 1s 2>&1) != *connect* ]]; do :; done; done");
    shell.refuses(REPLACE, 2, "could lose everything that was written since");

    // Nor while their heirs are down.
    shell.run("for node in heir-*; do stop $node; done");
    shell.refuses(REPLACE, 2, "could lose everything that was written since");
    shell.run("cmp tenant/tenant.toml old-key");
}

#[test]
fn a_new_root_key_erases_no_version_that_was_kept_for_longer_after_the_backup() {
    let mut shell = small_library(&[]);
    let keep = |days| {
        let edit = format!("sed -i 's/^restore_days.*/restore_days = {days}/' tenant/library.toml");
        format!("{edit}; lanternfold tenant sign; lanternfold tenant publish")
    };
    shell.run(&format!("{}; cp -a tenant backup", keep(0)));
    shell.run(&format!("lanternfold tenant allow-long-documents; {}", keep(365)));
    shell.run("lanternfold tenant issue keeper --role admin -o keeper.toml; cp tenant/issued.toml backup");
    shell.run("for words in True. Forged.; do echo $words >ruling; lanternfold --profile clerk.toml put ruling; done");

    shell.run("lanternfold tenant --dir backup replace-root --stolen tenant-recovery/[12].toml 2>warned");
    shell.run("lanternfold recover-register librarian; lanternfold node wait librarian");
    shell.run("lanternfold --profile clerk.toml put cases; lanternfold --profile keeper.toml restore ruling");
    shell.prints("lanternfold --profile ada.toml get ruling", "True.");
    shell.run("grep 'restore_days = 365 stays' warned; grep 'long_documents = true stays' warned; grep restore_gigabytes warned");
}

#[test]
fn a_new_root_key_keeps_the_room_for_versions_that_was_added_after_the_backup() {
    let mut shell = small_library(&[]);
    let room = |gigabytes| {
        let edit = format!("sed -i 's/^restore_gigabytes.*/restore_gigabytes = {gigabytes}/' tenant/library.toml");
        format!("{edit}; lanternfold tenant sign; lanternfold tenant publish")
    };
    shell.run(&format!("{}; cp -a tenant backup; {}", room("0.000001"), room("10")));
    shell
        .run("for _ in 1 2 3; do head -c 3000 /dev/urandom >ruling; lanternfold --profile clerk.toml put ruling; done");

    shell.run("lanternfold tenant --dir backup replace-root --stolen tenant-recovery/[12].toml 2>warned");
    shell.run("lanternfold recover-register librarian; lanternfold node wait librarian");
    shell.run("lanternfold --profile clerk.toml put ruling; grep 'restore_gigabytes = 10 stays' warned");
}
